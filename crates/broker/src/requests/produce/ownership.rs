//! Keeps one user's producers out of every other user's reach.
//!
//! # Invariant
//!
//! Anyone who may read a topic sees its producers' ids, so an id proves nothing. A partition knows
//! an idempotent producer by a keyed hash of its id and its user. A user who writes under another's
//! id is therefore a producer of its own, and can neither fence the other nor use its sequences.
//! Only the batch's header has the hash. Consumers see the id that the client sent.
//!
//! A producer that wrote before the cluster had a secret, or logins, has its state under its plain
//! id. Its batches are checked against that state, but appended under the hash like any other. So
//! whoever else uses that id leaves the state as it is.
//!
//! A transactional producer's id belongs to its transactional id, which the coordinator checks.

use hawser_access::{Proof, User};
use hawser_model::ProducerId;
use hawser_protocol::batch::{Kind, Submitted};
use hawser_protocol::kafka::TopicRef;
use hawser_replication::{Finding, Log, Verdict};

use crate::requests::context::Context;

/// Keys the batch's fingerprints with the cluster's secret, and gives it the producer id under which
/// it is to be checked. Returns the id under which it is to be appended, if that is another.
pub fn seal(
    cx: &Context,
    batch: &mut Submitted,
    user: &User,
    topic: &TopicRef,
    index: i32,
) -> Option<ProducerId> {
    let (plain, secret) = (batch.contents.producer?.id, cx.view.cluster.secret()?);
    batch.key_fingerprints(&cx.view.cluster);
    if batch.contents.kind != Kind::Plain || user.proof == Proof::Nothing {
        return None;
    }
    let bound = plain.bound_to(&user.name, secret);
    rename(batch, bound);
    let log = cx.view.find(topic, index).and_then(|named| cx.leading(named.partition)).ok()?.log;
    let has_moved_on = log.may_know(bound);
    if !began_unbound(log, plain)
        || has_moved_on && log.judge(batch, false) != Finding::Judged(Verdict::OutOfOrder)
    {
        return None;
    }
    rename(batch, plain);
    match log.judge(batch, false) {
        Finding::Duplicate(_) => return None,
        Finding::Judged(Verdict::SequenceUsed) | Finding::Unread(_) => {}
        _ if has_moved_on => rename(batch, bound),
        _ => {}
    }
    Some(bound)
}

pub fn rename(batch: &mut Submitted, id: ProducerId) {
    batch.contents.producer.iter_mut().for_each(|stamp| stamp.id = id);
}

/// Whether an idempotent producer wrote here before the cluster had a secret, or logins.
fn began_unbound(log: &Log, id: ProducerId) -> bool {
    !id.is_bound()
        && log.may_know(id)
        && log.last_state(id).is_none_or(|producer| producer.last_marker().is_none())
        && !log.in_transaction(id)
}

#[cfg(test)]
mod tests {
    use hawser_access::Rights;
    use hawser_coordinator::transactions::Source;
    use hawser_model::metadata::{ClusterSecret, Record};
    use hawser_model::{Offset, ProducerEpoch, Sequence, Timestamp};
    use hawser_protocol::batch::{Builder, Stamp};
    use hawser_protocol::kafka::produce::{PartitionData, Request};

    use super::super::{Producers, Progress, Stage};
    use super::*;
    use crate::coordinators::Coordinators;
    use crate::fixtures::{SECOND, manager, shared};

    #[test]
    fn a_producer_from_before_logins_goes_on_and_cannot_be_fenced_by_another_user() {
        let mut shared = shared();
        shared.view.cluster.apply(&Record::Secret(ClusterSecret::new([7; 16])));
        let (mut manager, mut producers) = (manager(&mut shared), Producers::default());
        let mut coordinators = Coordinators::new(shared.view.config.producer_id_key);
        let (anonymous, opened_at) = (User::anonymous(), shared.view.now());
        let rights = Rights::of(&anonymous, [127, 0, 0, 1].into(), shared.view.cluster.access());
        let [truck, thief] = ["truck", "thief"].map(|name| User {
            name: name.into(),
            proof: Proof::Certificate,
            is_super: true,
        });
        let mut write = |user, epoch, sequence| {
            let (epoch, sequence) = (ProducerEpoch::new(epoch), Some(Sequence::new(sequence)));
            let batch = Builder::new().producer(Stamp { id: ProducerId::new(7), epoch, sequence });
            let batch = Ok(batch.record(Timestamp::new(0), None, Some(b"scan")).finish());
            let topic = TopicRef::Name("scans".into());
            let partitions = vec![PartitionData { topic, index: 0, batch }];
            let request = Request { transactional_id: None, acks: -1, timeout: SECOND, partitions };
            let source = Source { connection: 1, opened_at, abort_awaits_add: false };
            let cx = &mut Context::new(shared.env(), &mut manager, &mut coordinators);
            let sender = (user, rights.as_ref().unwrap());
            let Progress::Wait(it) = producers.handle(
                cx,
                (source, Default::default(), Default::default()),
                sender,
                9,
                request,
            ) else {
                return None;
            };
            if let Stage::Committing { base, .. } = it.batches[0].1 { Some(base) } else { None }
        };
        let at = |offset| Some(Offset::new(offset));
        assert_eq!([0, 1].map(|sequence| write(&anonymous, 0, sequence)), [at(0), at(1)]);

        assert_eq!(write(&thief, 32_000, 0), at(2));

        let results = [1, 2, 0, 2, 3, 5].map(|sequence| write(&truck, 0, sequence));
        assert_eq!(results, [at(1), at(3), at(0), at(3), at(4), None]);
    }
}
