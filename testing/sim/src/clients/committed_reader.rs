//! A reader of committed records only. It dips into the logs at random, and hides aborted records
//! by the list in each answer, as a stock client does.

use hawser_model::{Offset, PartitionId, ProducerId, Set};
use hawser_protocol::batch::{Batch, Kind, Outcome};
use hawser_protocol::kafka::messages::fetch_response::PartitionData;

use super::requests::{self, NO_EPOCH, Want};
use super::script::{Role, Script};
use crate::agenda::millis;
use crate::checks::{Checks, History};
use crate::dice::Dice;

const READ_COMMITTED: i8 = 1;

pub fn committed_reader(dice: &mut Dice) -> Script {
    Script::new("reader of committed records", dice, async |mut actor| {
        while !actor.is_finishing() {
            let partitions = actor.partitions().await;
            let (id, target) = actor.dice.pick(partitions).expect("there is one");
            let end = actor.with(move |port| port.sim.checks.history(id).map(History::end)).await;
            let offset =
                Offset::new(end.unwrap_or_default().get().saturating_sub(actor.dice.size(1..=200)));
            let want = Want {
                offset,
                leader_epoch: NO_EPOCH,
                max_bytes: actor.dice.size(100..=100_000) as i32,
            };
            let request = requests::fetch(&[(&target, want)], millis(50))
                .with_isolation_level(READ_COMMITTED);
            let version = actor.dice.one_of([4, 11, 16]);
            let response = actor.attempt(&Role::Leader(id), &request, version).await;
            let data = response.and_then(|mut it| it.responses.pop()?.partitions.pop());
            match data.filter(|data| data.error_code == 0) {
                Some(data) => actor.with(move |port| read(&mut port.sim.checks, id, data)).await,
                None => actor.doubt(&Role::Leader(id)),
            }
            actor.rest(millis(200)).await;
        }
    })
}

fn read(checks: &mut Checks, id: PartitionId, data: PartitionData) {
    let mut listed = data.aborted_transactions.unwrap_or_default().into_iter().peekable();
    let mut hidden = Set::default();
    for batch in Batch::parse_all(data.records.unwrap_or_default()).expect("intact") {
        let (end, contents) = (batch.header.end().to_wire(), batch.header.contents);
        assert!(end <= data.last_stable_offset, "a batch beyond the last stable offset was served");
        while let Some(aborted) = listed.next_if(|aborted| aborted.first_offset < end) {
            hidden.insert(ProducerId::from_wire(*aborted.producer_id));
        }
        let producer = contents.producer.map(|stamp| stamp.id);
        match contents.kind {
            Kind::Marker { outcome: Outcome::Abort, .. } => drop(hidden.remove(&producer)),
            Kind::Transactional => {
                let seen =
                    if hidden.contains(&producer) { Outcome::Abort } else { Outcome::Commit };
                checks
                    .coverage
                    .count_if(seen == Outcome::Abort, "transaction: hidden from a reader");
                checks.transactions.batch_read(checks.original(id, &batch).fingerprint, seen);
            }
            Kind::Marker { .. } | Kind::Plain => {}
        }
    }
}
