//! Commits the log start offsets that brokers propose.
//!
//! # Invariant
//!
//! Records are deleted only on a proposal from the partition's current leader epoch, and for a reason
//! that holds under the topic's current configuration. A leader that was paused or cut off while
//! `retention.ms` was raised therefore deletes nothing by the old value.
//!
//! A start is first *announced*, by an intent that brokers only store. It takes effect once half of them
//! have, and a recovery carries out the announcements that it finds. So no client is shown a start that
//! a recovery could take back.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hawser_model::metadata::{Cluster, Intent, LogStart, Record};
use hawser_model::{Instant, PartitionId};
use hawser_protocol::peer::admin::{DeletionReason, StartProposal};

use super::pending::PendingImage;

/// Every entry goes to every broker, so starts wait this long to share one with further announcements.
const SHARING_WAIT: Duration = Duration::from_millis(100);
/// For one partition. A further proposal is dropped, and its leader makes it again.
const MOST_ANNOUNCED: usize = 4;

/// The announced starts that have yet to take effect.
#[derive(Default)]
pub struct LogStarts {
    unproposed: Vec<(PartitionId, LogStart)>,
    entries: VecDeque<Announcements>,
    /// The entry that last announced each. One that was withdrawn and made again waits for that.
    last_entry: BTreeMap<(PartitionId, LogStart), u64>,
    next_entry_of_its_own: Instant,
}

struct Announcements {
    index: u64,
    starts: Vec<(PartitionId, LogStart)>,
}

impl LogStarts {
    /// Takes over what earlier controllers have announced, up to the entry at `index`. If the quorum has
    /// restarted since, it may have lost the entries by which those took effect.
    pub fn inheriting(pending: &mut PendingImage, index: u64, follows_restart: bool) -> Self {
        let announced = pending.cluster().intents().starts_from(PartitionId::default()).collect();
        let mut starts = Self { unproposed: announced, ..Self::default() };
        starts.carry_out(pending, index, || if follows_restart { index } else { 0 });
        starts
    }

    pub fn propose(&mut self, pending: &mut PendingImage, proposal: StartProposal) {
        let (StartProposal { partition: id, start, .. }, cluster) = (proposal, pending.cluster());
        let announced = Vec::from_iter(cluster.intents().starts_of(id));
        if !is_justified(cluster, proposal) {
            return;
        }
        if !cluster.brokers_store_everything() {
            pending.record(Record::LogStart(id, start));
        } else if announced.last() < Some(&start) && announced.len() < MOST_ANNOUNCED {
            pending.record(Record::Intent(Intent::Start(id, start), Some(0)));
            self.unproposed.push((id, start));
        }
    }

    /// Call it before the entry at `index` is proposed. Half of the brokers have `stored` up to some index.
    pub fn carry_out(
        &mut self,
        pending: &mut PendingImage,
        index: u64,
        stored: impl FnOnce() -> u64,
    ) {
        let (now, starts) = (pending.now(), std::mem::take(&mut self.unproposed));
        let is_due = !starts.is_empty() || now >= self.next_entry_of_its_own;
        if !starts.is_empty() {
            self.last_entry.extend(starts.iter().map(|&it| (it, index)));
            self.entries.push_back(Announcements { index, starts });
        }
        if self.entries.is_empty() || !is_due {
            return;
        }
        self.next_entry_of_its_own = now + SHARING_WAIT;
        let stored = stored();
        while let Some(entry) = self.entries.pop_front_if(|it| it.index <= stored) {
            for start in entry.starts {
                if self.last_entry.get(&start) == Some(&entry.index) {
                    self.last_entry.remove(&start);
                    put_in_force(pending, start);
                }
            }
        }
    }
}

fn is_announced(cluster: &Cluster, (id, start): (PartitionId, LogStart)) -> bool {
    cluster.intents().starts_of(id).any(|it| it == start)
}

fn put_in_force(pending: &mut PendingImage, (id, start): (PartitionId, LogStart)) {
    if is_announced(pending.cluster(), (id, start)) {
        pending.record(Record::LogStart(id, start));
    }
}

fn is_justified(cluster: &Cluster, proposal: StartProposal) -> bool {
    let StartProposal { partition: id, start, reason } = proposal;
    let Some((topic, partition)) = cluster.topic(id.topic).zip(cluster.partition(id)) else {
        return false;
    };
    let holds = match reason {
        DeletionReason::Retention(limits) => limits == topic.retention(),
        DeletionReason::DeleteRecords => {
            topic.settings.cleanup.delete && topic.mirrored().is_none()
        }
        DeletionReason::Source => topic.mirrored().is_some(),
        DeletionReason::Forgotten => topic.is_tiered(),
    };
    holds && start.epoch == partition.epoch && start > partition.start
}
