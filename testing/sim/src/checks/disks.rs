//! A shadow of each disk, kept from the commands that it is given and what it reports.
//!
//! # Invariant
//!
//! A disk reopens with all that it had called durable, followed by a prefix of the rest. If
//! corruption has cost it any of that, it says so, and while its outline is whole that is no more
//! than gaps and the uncommitted batches that are corrupt. It serves exactly the committed history.

use std::collections::{BTreeMap, VecDeque};

use hawser_model::metadata::Position;
use hawser_model::{DiskId, LeaderEpoch, NodeId, Nonce, Offset, PartitionId, ReplicaId};
use hawser_protocol::peer::backfill::Chunk;
use hawser_storage::{Change, Command, Completion, ReadId, Recovered, RecoveredReplica, Ticket};

use super::shadow_log::{Log, apply, replica_of};
use super::{Checks, Entry};

#[derive(Default)]
pub struct Shadow {
    node: NodeId,
    openings: Vec<Nonce>,
    /// With every change that the disk has been given.
    given: BTreeMap<ReplicaId, Log>,
    durable: BTreeMap<ReplicaId, Log>,
    /// Without the last round that it called durable, and then that round's changes.
    last_round: (BTreeMap<ReplicaId, Log>, Vec<Change>),
    writing: VecDeque<(Ticket, Position, Vec<Change>)>,
    reading: BTreeMap<ReadId, PartitionId>,
    deleted: Vec<ReplicaId>,
    /// The latest metadata that it has durably noted.
    witnessed: Position,
    /// The metadata on which its latest write was decided.
    decided_on: Position,
    /// The latest of which it was given a copy, since it was last full or tampered with.
    copied: Position,
    tampering: Tampering,
    /// Whether an outline may lack the last group commits: after a power loss, a failed fsync, a
    /// lack of space, or damage to the outline itself. Only then can damage pass for a torn write.
    may_lack_outline: bool,
    was_ever_full: bool,
}

impl Shadow {
    /// The metadata on which the disk's latest write was decided, if it has this replica.
    pub(super) fn metadata_followed_by(&self, replica_id: ReplicaId) -> Option<Position> {
        self.given.contains_key(&replica_id).then_some(self.decided_on)
    }
}

/// What has been done to a disk behind its back, mildest first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tampering {
    #[default]
    None,
    /// It may lose data, but must say so.
    Corrupt,
    /// The same, and it may have lost what would have shown up corruption in its journal.
    JournalLoss,
    /// The same. Without an outline, corruption in its last round looks like a torn write.
    JournalCorruption,
    /// The same, and one flaw may hide the round that would have shown up another.
    JournalFlaws,
    /// It may hold less than it said, and not know.
    Anything,
}

/// How far a replica has ever come, whatever has befallen it since.
#[derive(Clone, Copy, Default)]
pub struct Reach {
    /// What its disk has durably noted as committed.
    pub committed: Offset,
    /// The end of its durable log when that lacked none of its history.
    pub whole: Offset,
    pub adopted: Option<LeaderEpoch>,
}

impl Shadow {
    fn has_whole_outline(&self) -> bool {
        !self.may_lack_outline && !self.was_ever_full && self.tampering != Tampering::Anything
    }

    /// A replica that has lost its tail or its producer state still has all that was committed.
    fn check_hurt_replicas(&self, found: &BTreeMap<ReplicaId, Log>, hurt: &[ReplicaId]) {
        for (replica_id, was) in self.durable.iter().filter(|it| hurt.contains(it.0)) {
            let is = &found[replica_id];
            assert!(
                is.committed >= was.committed,
                "replica {replica_id} went from {was:?} to {is:?}"
            );
        }
    }

    fn check_reopening(&self, found: &BTreeMap<ReplicaId, Log>, recovered: &Recovered) {
        let (mut logs, last_round) = match self.tampering {
            Tampering::Anything => return,
            _ if self.has_whole_outline() => (self.durable.clone(), Vec::new()),
            Tampering::JournalFlaws => return,
            Tampering::JournalCorruption => self.last_round.clone(),
            _ => (self.durable.clone(), Vec::new()),
        };
        let cut = |id: &ReplicaId| {
            recovered.replicas.iter().find(|it| it.lost_tail && it.replica_id == *id)
        };
        let fits = |logs: &BTreeMap<ReplicaId, Log>, replica_id| match (
            logs.get(replica_id),
            found.get(replica_id),
        ) {
            (Some(log), Some(found)) => match cut(replica_id) {
                Some(replica) => log.may_be_cut_to(found, &replica.severed),
                None => log.may_reopen_as(found),
            },
            (log, found) => log.is_none() && found.is_none(),
        };
        let mut unexplained: Vec<&ReplicaId> = self.durable.keys().chain(found.keys()).collect();
        unexplained.retain(|replica_id| !fits(&logs, replica_id));
        for change in last_round.iter().chain(self.writing.iter().flat_map(|write| &write.2)) {
            apply(&mut logs, change);
            unexplained.retain(|replica_id| !fits(&logs, replica_id));
        }
        if let Some(replica_id) = unexplained.first() {
            let (was, is) = (self.durable.get(replica_id), found.get(replica_id));
            panic!(
                "a disk had called replica {replica_id} durable as {was:?}, but reopened it as {is:?}"
            );
        }
    }
}

impl Checks {
    pub fn tampered(&mut self, disk: DiskId, tampering: Tampering) {
        self.disks.entry(disk).or_default().copied = Position::default();
        let so_far = &mut self.disks.entry(disk).or_default().tampering;
        let again = tampering.min(*so_far) >= Tampering::JournalLoss
            && tampering.max(*so_far) == Tampering::JournalCorruption;
        *so_far = if again { Tampering::JournalFlaws } else { tampering.max(*so_far) };
    }

    pub fn outline_may_be_short(&mut self, disk: DiskId) {
        self.disks.entry(disk).or_default().may_lack_outline = true;
    }

    pub fn disk_filled(&mut self, disk: DiskId) {
        self.disks.entry(disk).or_default().was_ever_full = true;
    }

    /// Whether some disk of this broker has noted the latest metadata.
    pub fn is_witness(&self, node: NodeId) -> bool {
        let disks = self.cluster().broker(node).into_iter().flat_map(|it| it.disks.keys());
        let mut shadows = disks.filter_map(|disk| self.disks.get(disk));
        shadows.any(|shadow| shadow.witnessed >= self.cluster().position)
    }

    /// How far a disk's copy of the metadata goes.
    pub fn metadata_copy(&self, disk: DiskId) -> Position {
        self.disks.get(&disk).map(|shadow| shadow.copied).unwrap_or_default()
    }

    /// Every disk session so far.
    pub fn openings(&self, disk: DiskId) -> &[Nonce] {
        self.disks.get(&disk).map_or(&[], |shadow| &shadow.openings)
    }

    /// The end of what a replica's disk has reported durable.
    pub fn durable_end(&self, disk: DiskId, replica_id: ReplicaId) -> Option<Offset> {
        self.durable_log(disk, replica_id).map(Log::end)
    }

    pub(crate) fn given_log(&self, disk: DiskId, replica_id: ReplicaId) -> Option<&Log> {
        self.disks.get(&disk)?.given.get(&replica_id)
    }

    pub(crate) fn durable_log(&self, disk: DiskId, replica_id: ReplicaId) -> Option<&Log> {
        self.disks.get(&disk)?.durable.get(&replica_id)
    }

    /// What a broker may mean by an offset, likeliest first: the committed batch, those in its own
    /// logs, and, since its replica may be gone by the time that it answers, those in any other.
    pub(super) fn batches_at(&self, node: NodeId, id: PartitionId, base: Offset) -> Vec<Entry> {
        let committed = self.history(id).and_then(|history| history.from(base).next());
        let is_holder = |replica_id| {
            let replica = self.cluster().partition(id).and_then(|it| it.replica(replica_id));
            replica.is_some_and(|it| it.state.is_holder())
        };
        let mut logs = Vec::new();
        for shadow in self.disks.values() {
            let given = shadow.given.iter().filter(|(_, log)| log.partition == id);
            logs.extend(
                given
                    .map(|(replica_id, log)| ((shadow.node != node, !is_holder(*replica_id)), log)),
            );
        }
        logs.sort_by_key(|(rank, _)| *rank);
        let uncommitted = logs.into_iter().flat_map(|(_, log)| &log.uncommitted);
        committed.into_iter().chain(uncommitted).filter(|it| it.base == base).copied().collect()
    }

    pub(crate) fn disk_opened(&mut self, node: NodeId, disk_session: Nonce, recovered: &Recovered) {
        let found =
            recovered.replicas.iter().map(|replica| (replica.replica_id, Log::recovered(replica)));
        let found: BTreeMap<ReplicaId, Log> = found.collect();
        let shadow = self.disks.entry(recovered.disk).or_default();
        // A full disk removes a deleted replica's files before it can note the deletion.
        let is_hurt = |replica: &&RecoveredReplica| {
            replica.lost_tail
                || replica.state.is_none() && !shadow.deleted.contains(&replica.replica_id)
        };
        let hurt_replicas =
            Vec::from_iter(recovered.replicas.iter().filter(is_hurt).map(|it| it.replica_id));
        let has_lost_end = recovered.lossy || recovered.damaged_end;
        let hurt = has_lost_end || !hurt_replicas.is_empty();
        assert!(!hurt || shadow.tampering > Tampering::None, "a crash alone corrupt {recovered:?}");
        if !has_lost_end || shadow.has_whole_outline() {
            shadow.check_reopening(&found, recovered);
            self.coverage.count_if(has_lost_end, "disk: replayed a damaged end from its outline");
        }
        if shadow.has_whole_outline() {
            shadow.check_hurt_replicas(&found, &hurt_replicas);
        }
        // Recovery has completed the outline.
        shadow.may_lack_outline = false;
        // What was found may again be the journal's last round.
        if shadow.tampering == Tampering::JournalCorruption {
            shadow.tampering = Tampering::JournalFlaws;
        }
        shadow.last_round = (found.clone(), Vec::new());
        shadow.witnessed = recovered.witness.map(|it| it.position).unwrap_or_default();
        self.coverage.count_if(hurt, "disk: reopened with damage");
        self.coverage.count_if(!shadow.writing.is_empty(), "disk: reopened with writes in doubt");
        shadow.node = node;
        shadow.openings.push(disk_session);
        (shadow.given, shadow.durable) = (found.clone(), found.clone());
        (shadow.writing, shadow.reading) = Default::default();
        for (replica_id, log) in found {
            self.start_claimed(log.partition, log.start);
            let history = self.histories.entry(log.partition).or_default();
            log.uncommitted
                .iter()
                .for_each(|entry| history.keepers(entry).push((node, replica_id)));
            self.note_reach(recovered.disk, replica_id);
        }
    }

    pub(crate) fn disk_given(&mut self, disk: DiskId, command: &Command) {
        let shadow = self.disks.entry(disk).or_default();
        match command {
            Command::Write { ticket, witness, changes } => {
                shadow.decided_on = witness.position;
                shadow.writing.push_back((*ticket, witness.position, changes.clone()));
                changes.iter().for_each(|change| self.change_given(disk, change));
            }
            Command::Read { id, replica_id, .. } => {
                shadow.reading.extend(shadow.given.get(replica_id).map(|log| (*id, log.partition)));
            }
            Command::Compact { order, .. } => {
                self.coverage.count_if(order.purge_before > Offset::ZERO, "compaction: purged");
                self.coverage.count_if(!order.aborted.is_empty(), "compaction: met an abort");
            }
            Command::Fill { replica_id, chunk } => {
                if let Some(partition) = shadow.given.get(replica_id).map(|log| log.partition) {
                    self.check_chunk(partition, chunk);
                }
            }
            _ => {}
        }
    }

    fn change_given(&mut self, disk: DiskId, change: &Change) {
        let logs = &mut self.disks.entry(disk).or_default().given;
        let Some(replica_id) = replica_of(change) else { return };
        let cut = logs.get(&replica_id).map(|log| (log.partition, log.uncommitted.clone()));
        let cut = cut.filter(|_| matches!(change, Change::Truncate { .. }));
        let committed = apply(logs, change);
        let Some(partition) = logs.get(&replica_id).map(|log| log.partition) else {
            let is_replica =
                self.cluster().partitions().any(|(_, it)| it.replica(replica_id).is_some());
            assert!(
                !is_replica,
                "replica {replica_id} was deleted while its partition still lists it"
            );
            let was_issued = self.cluster().has_issued(replica_id);
            assert!(was_issued, "replica {replica_id} was deleted, although nobody decided that");
            self.disks.entry(disk).or_default().deleted.push(replica_id);
            return self.coverage.count("log: replica deleted");
        };
        match *change {
            Change::Append { ref batches, .. } => {
                batches.iter().for_each(|batch| self.appended(partition, batch));
            }
            Change::Truncate { end, .. } => {
                let cut = cut.into_iter().flat_map(|(_, entries)| entries);
                self.truncated(partition, replica_id, cut.filter(|entry| entry.base >= end));
            }
            Change::Jump { start, .. } => self.trimmed(partition, start, "log: jumped"),
            Change::Forget { .. } => self.coverage.count("compaction: stale history forgotten"),
            Change::Trim { start, .. } => self.trimmed(partition, start, "log: trimmed"),
            _ => {}
        }
        committed.into_iter().for_each(|entry| self.committed(partition, entry));
        self.note_reach(disk, replica_id);
    }

    fn truncated(
        &mut self,
        id: PartitionId,
        replica_id: ReplicaId,
        cut: impl Iterator<Item = Entry>,
    ) {
        self.coverage.count("log: truncated");
        let replica = self.metadata.cluster.partition(id).and_then(|it| it.replica(replica_id));
        let history = self.histories.entry(id).or_default();
        for entry in cut.filter(|_| replica.is_some_and(|it| it.state.is_holder())) {
            let is_kept = entry.end() > history.start;
            let lost = is_kept && history.from(entry.base).next() == Some(&entry);
            assert!(!lost, "{replica:?} of {id} truncated {entry:?}, which is committed");
        }
    }

    fn trimmed(&mut self, partition: PartitionId, start: Offset, event: &'static str) {
        self.coverage.count(event);
        self.start_claimed(partition, start);
    }

    pub(crate) fn disk_completed(&mut self, disk: DiskId, completion: &Completion) {
        let shadow = self.disks.entry(disk).or_default();
        match completion {
            Completion::Durable { ticket, .. } => self.became_durable(disk, *ticket),
            Completion::Read { id, result } => {
                if let (Some(partition), Ok(chunk)) = (shadow.reading.remove(id), result) {
                    self.coverage.count("disk: history read");
                    self.check_chunk(partition, chunk);
                }
            }
            Completion::Filled { replica_id, range, stored: true }
            | Completion::Reread { replica_id, range } => {
                let logs =
                    [&mut shadow.given, &mut shadow.durable].map(|it| it.get_mut(replica_id));
                logs.into_iter().flatten().for_each(|log| log.fill(range.clone()));
                self.note_reach(disk, *replica_id);
                self.coverage.count("log: backfilled a chunk");
            }
            Completion::Corrupt { replica_id, range } => {
                assert!(
                    shadow.tampering > Tampering::None,
                    "{range:?} of replica {replica_id} is corrupt without cause"
                );
                self.coverage.count("disk: found corruption");
            }
            Completion::Compacted { done: Some(_), .. } => self.coverage.count("compaction: done"),
            Completion::Compacted { done: None, .. } => self.coverage.count("compaction: given up"),
            Completion::SaveDue { .. } => self.coverage.count("disk: asked for a save"),
            Completion::Full(true) => {
                shadow.copied = Position::default();
                self.coverage.count("disk: reported full");
            }
            Completion::Failed { .. } => self.coverage.count("disk: retired"),
            _ => {}
        }
    }

    fn became_durable(&mut self, disk: DiskId, through: Ticket) {
        let shadow = self.disks.entry(disk).or_default();
        let mut changed = Vec::new();
        for change in std::mem::take(&mut shadow.last_round.1) {
            apply(&mut shadow.last_round.0, &change);
        }
        while let Some((_, seen, changes)) = shadow.writing.pop_front_if(|it| it.0 <= through) {
            shadow.witnessed = seen;
            if changes.iter().any(|change| matches!(change, Change::SaveMetadata(_))) {
                shadow.copied = seen;
            }
            shadow.last_round.1.extend(changes.iter().cloned());
            for change in &changes {
                apply(&mut shadow.durable, change);
                changed.extend(replica_of(change));
                if let Change::Append { replica_id, batches, .. } = change {
                    let history =
                        self.histories.entry(shadow.durable[replica_id].partition).or_default();
                    for batch in batches {
                        history.keepers(&Entry::of(batch)).push((shadow.node, *replica_id));
                    }
                }
            }
        }
        changed.into_iter().for_each(|replica_id| self.note_reach(disk, replica_id));
    }

    fn note_reach(&mut self, disk: DiskId, replica_id: ReplicaId) {
        let shadow = &self.disks[&disk];
        let (Some(log), Some(given)) =
            (shadow.durable.get(&replica_id), shadow.given.get(&replica_id))
        else {
            return;
        };
        let reach = self.reaches.entry(replica_id).or_default();
        reach.adopted = reach.adopted.max(log.adopted);
        reach.committed = reach.committed.max(log.committed);
        if log.missing.iter().all(|gap| gap.is_empty() || gap.end <= given.start) {
            reach.whole = reach.whole.max(log.end());
        }
    }

    /// A chunk claims to be all that is committed in its range.
    fn check_chunk(&mut self, partition: PartitionId, chunk: &Chunk) {
        let entries: Vec<Entry> =
            chunk.batches.iter().map(|it| self.original(partition, it)).collect();
        entries.iter().for_each(|entry| self.committed(partition, *entry));
        let Some(history) = self.history(partition) else { return };
        let due = history.from(chunk.range.start.max(history.start));
        let skipped = due
            .take_while(|it| it.base < chunk.range.end)
            .find(|it| !entries.contains(it) && !self.may_lack_whole(partition, it));
        assert!(skipped.is_none(), "{:?} of {partition} came without {skipped:?}", chunk.range);
    }
}
