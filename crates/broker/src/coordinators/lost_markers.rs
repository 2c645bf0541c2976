//! Decides whether a partition has lost a transaction's marker, as it can under a leader that had to
//! skip offsets.
//!
//! # Invariant
//!
//! Before a transaction first writes to a partition, the partition has every marker that the
//! coordinator names as earlier. So if it lacks one later on, whatever is open there is not that
//! transaction, and must not share its outcome.

use hawser_coordinator::Transactions;
use hawser_model::metadata::{Partition, Topic};
use hawser_model::{LeaderEpoch, PartitionId};
use hawser_protocol::batch::Outcome;
use hawser_protocol::peer::transaction::{EarlierMarker, Marker};

use super::topics::coordinating_partition;
use crate::replicas::Replicas;
use crate::view::View;

/// The latest skips in a partition's log and in its transaction coordinator's.
pub type Skips = [Option<LeaderEpoch>; 2];

pub fn latest_skips(view: &View, partition: PartitionId, transactional_id: &str) -> Skips {
    let coordinating = coordinating_partition::<Transactions>(view, transactional_id).ok();
    let latest = |partition: &Partition| partition.skips.last().map(|skip| skip.epoch);
    [Some(partition), coordinating].map(|id| latest(view.cluster.partition(id?)?))
}

/// What a partition needs before a later transaction may write or end there.
#[derive(Clone, Copy)]
pub enum Need {
    Marker(Marker),
    /// Only the archive knows which transaction ended before the one that is open.
    ArchiveRead,
}

/// `None` unless this broker leads the partition and its log may lack `earlier`.
pub fn need(view: &View, replicas: &Replicas, earlier: &EarlierMarker) -> Option<Need> {
    let EarlierMarker { partition, marker, last_abort } = *earlier;
    let partition = view.cluster.partition(partition)?;
    let log = replicas.leading(view.config.id, partition).ok()?.log;
    let id = marker.producer.id;
    let is_open = log.in_transaction(id);
    // An unclean election has either aborted what it left open, or lost no marker at the log's end.
    // But it may have rebuilt the producer state from a log that no longer has the earlier ones.
    let open_since = log.producer_state().transactions.open_since(id);
    let spans_write_off = is_open
        && partition.skips.iter().any(|skip| {
            skip.is_written_off && open_since.is_some_and(|first| first < skip.from.end)
        });
    let known = log.last_marker(id);
    if spans_write_off || known.is_ok() && !log.awaits_marker(id, marker.serial) {
        return None;
    }
    // Only a skip leaves a transaction open that has ended. A corrupt archive can lose a marker's number too.
    let mut coordinating = view.cluster.topic_named(Topic::TRANSACTIONS)?.partitions.iter();
    if is_open && partition.skips.is_empty() && coordinating.all(|it| it.skips.is_empty()) {
        return None;
    }
    // With nothing open, no write or marker is let in before the archive has been read.
    let Ok(known) = known else { return is_open.then_some(Need::ArchiveRead) };
    if !is_open {
        return Some(Need::Marker(marker));
    }
    // Several markers may be lost, and the first of those would have ended what is open.
    let was_aborted = last_abort.follows(known.unwrap_or_default());
    let outcome = if was_aborted { Outcome::Abort } else { Outcome::Commit };
    Some(Need::Marker(Marker { outcome, ..marker }))
}
