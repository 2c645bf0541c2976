//! Takes in each claim that a batch is committed.
//!
//! # Invariant
//!
//! When the first claim is made of a batch, every replica that may lead has had it on disk, on
//! enough brokers. [`super::producers`] checks that each commits once and in order.

use hawser_model::metadata::Partition;
use hawser_model::{NodeId, PartitionId};
use hawser_protocol::batch::Kind;

use super::{Checks, Entry};

impl Checks {
    /// Someone has claimed that this is committed.
    pub(super) fn committed(&mut self, partition: PartitionId, entry: Entry) {
        let history = self.histories.entry(partition).or_default();
        if history.outliving.contains(&entry) {
            return;
        }
        if let Some(known) = history.from(entry.base).next().filter(|it| it.base < entry.end()) {
            return assert!(*known == entry, "{partition} committed both {known:?} and {entry:?}");
        }
        history.committed.insert(entry.base, entry);
        self.check_durable(partition, &entry);
        while let Some(next) = self.histories.entry(partition).or_default().close_gap() {
            let fate = self.fates.get_mut(&next.fingerprint);
            let earlier = fate.and_then(|fate| fate.committed_at.replace((partition, next.base)));
            // A retry may follow its original into the next life of a re-created topic.
            let earlier = earlier.filter(|(id, _)| *id == partition || !self.has_resumed(&next));
            let earlier = earlier.map(|(_, base)| base);
            self.follow_producer(partition, &next, earlier);
        }
        self.coverage.count("log: batch committed");
        let is_marker = matches!(entry.contents.kind, Kind::Marker { .. });
        self.coverage.count_if(is_marker, "log: marker committed");
    }

    fn check_durable(&mut self, id: PartitionId, entry: &Entry) {
        let Some(partition) = self.metadata.cluster.partition(id) else { return };
        let keepers = self.histories.entry(id).or_default().keepers(entry).clone();
        let mut brokers: Vec<NodeId> = keepers.iter().map(|(node, _)| *node).collect();
        brokers.sort_unstable();
        brokers.dedup();
        assert!(
            brokers.len() >= self.metadata.least_required(id),
            "{entry:?} of {id} committed while only {brokers:?} had it on disk"
        );
        let lacking = |partition: &Partition| {
            let mut holders = partition.replicas.iter().filter(|it| it.state.is_holder()).copied();
            holders.find(|holder| {
                !keepers.contains(&(holder.node, holder.id))
                    && self.reaches.get(&holder.id).is_none_or(|it| it.committed < entry.end())
            })
        };
        // While the metadata has two branches, a leader goes by the holders of the one that it follows.
        // It is among the keepers, so a branch that none of those follows excuses nothing.
        let stray = self.metadata.stray.as_ref().and_then(|it| it.partition(id));
        let followed = keepers.iter().flat_map(|&(_, it)| self.metadata_followed_by(it));
        let branches = followed.map(|it| stray.filter(|_| self.metadata.is_stray(it)));
        let lacks = Vec::from_iter(branches.map(|it| lacking(it.unwrap_or(partition))));
        let holder = if lacks.is_empty() { lacking(partition) } else { lacks[0] };
        let holder = holder.filter(|_| lacks.iter().all(Option::is_some));
        assert!(holder.is_none(), "{entry:?} of {id} committed before {holder:?} had it on disk");
    }
}
