//! `hawser resume`: offline partitions go on without absent holders.
//!
//! # Invariant
//!
//! Unless the operator says that disks were restored, it skips no offset, drops no replica, and
//! accepts no known loss. It gives up only holders that are absent, and only for this election.

use hawser_model::PartitionId;
use hawser_model::metadata::{DiskState, Replica};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{Plan, Resume};

use super::brokers::Sessions;
use super::drain::known_places;
use super::offline::{Wait, wait_given};
use super::outcome::{Outcome, reject};
use super::pending::PendingImage;
use super::progress::ReplicaProgress;
use super::reporter::count;
use super::unclean::{
    elect_survivor, ensure_untiered, further_offsets, skip_beyond, unclean_election_command,
};
use crate::rules;

/// The operator is told of this many partitions one by one.
const MOST_NAMED: usize = 100;

const WHAT_IS_TRUSTED: &str =
    "trusts that no remaining disk, of a broker or a controller, was restored from an older image";

pub fn resume(
    pending: &mut PendingImage,
    sessions: &Sessions,
    progress: &ReplicaProgress,
    asked: &Resume,
) -> Outcome<Plan> {
    if *asked == Resume::default() {
        return reject(ErrorCode::InvalidRequest, "say what to go on without");
    }
    asked.without.iter().try_for_each(|&it| known_places(pending, it, None).map(drop))?;
    let waits = pending
        .elections()
        .keys()
        .map(|&id| (id, wait_given(pending, progress, id, asked.in_sync)));
    let waits = Vec::from_iter(waits);
    let is_settled = sessions.is_settled(pending.now(), pending.cluster())
        && waits.iter().all(|(_, wait)| matches!(wait, Wait::Operator { .. }));
    let (mut resumed, mut losses, mut refusals) = (0, Vec::new(), Vec::new());
    for (id, wait) in waits {
        let Wait::Operator { absent, winner } = wait else { continue };
        if !absent.iter().all(|it| gives_up(pending, asked, it)) {
            continue;
        }
        let outcome = match winner {
            _ if asked.restored
                && let Err(it) = ensure_untiered(pending, id) =>
            {
                Err(it.message)
            }
            Ok(winner) => Ok(elect(pending, id, winner, asked.restored)),
            Err(_) if asked.restored => {
                elect_survivor(pending, progress, id).map(Some).map_err(|it| it.message)
            }
            Err(_) if absent.is_empty() => continue,
            Err(loss) => Err(format!("{loss}; see {}", unclean_election_command(pending, id))),
        };
        resumed += usize::from(outcome.is_ok());
        match outcome {
            Ok(loss) => losses.extend(loss),
            Err(why) => refusals.push(format!("{} stays offline: {why}", pending.name(id))),
        }
    }
    match (resumed, refusals.first()) {
        (0, _) if !is_settled => {
            reject(ErrorCode::CoordinatorLoadInProgress, "brokers have yet to report; try again")
        }
        (0, Some(why)) => reject(ErrorCode::EligibleLeadersNotAvailable, why.clone()),
        _ => {
            let mut remarks = vec![summary(resumed, asked, pending.elections().len())];
            remarks.extend(refusals.into_iter().chain(losses).take(MOST_NAMED));
            Ok(Plan { remarks, ..Plan::default() })
        }
    }
}

fn gives_up(pending: &PendingImage, asked: &Resume, absent: &Replica) -> bool {
    let is_emptied = pending.cluster().disk_state(absent) == Some(DiskState::Replaced);
    let names_nothing = asked.without.is_empty() && !asked.empty_disks;
    asked.without.contains(&absent.node) || (asked.empty_disks && is_emptied) || names_nothing
}

/// Far fewer than a skip passes, which must get beyond forgotten leaps too.
const EPOCHS_LEAPT: u32 = 1 << 8;

/// Returns what is lost, if anything is.
fn elect(
    pending: &mut PendingImage,
    id: PartitionId,
    winner: Replica,
    may_be_restored: bool,
) -> Option<String> {
    let (name, further, mut loss) = (pending.name(id), further_offsets(pending), None);
    pending.revise(id, |partition, view| {
        rules::elect_winner(partition, winner.id, view);
        if let Some(candidate) = view.candidate(&winner).filter(|_| may_be_restored) {
            loss = Some(format!(
                "{name} goes to broker {}, and any acknowledged records from offset {} on may be \
                 lost; {}",
                winner.node,
                candidate.committed.end,
                skip_beyond(partition, Some(candidate), further)
            ));
        } else if let Some(forced) = partition.evidence.forced.last_mut()
            && forced.epoch == partition.epoch
        {
            // Only the absent disks may know of later epochs, and a client that has seen one ignores lower ones.
            partition.epoch = hawser_model::LeaderEpoch::new(partition.epoch.get() + EPOCHS_LEAPT);
            forced.epoch = partition.epoch;
        }
    });
    loss
}

fn summary(resumed: usize, asked: &Resume, offline: usize) -> String {
    let partitions = count(resumed, "partition", "partitions");
    let done = match resumed {
        0 => "no partition waits only for that".to_owned(),
        _ if asked.restored => format!("{partitions} resumed beyond skipped offsets"),
        _ if asked.in_sync => format!(
            "{partitions} resumed at the next offset. That {WHAT_IS_TRUSTED}, and that a remaining \
             replica of each was in sync"
        ),
        _ => format!("{partitions} resumed at the next offset. That {WHAT_IS_TRUSTED}"),
    };
    match offline {
        0 => done,
        _ => format!("{done}; {offline} still offline, see `hawser status`"),
    }
}
