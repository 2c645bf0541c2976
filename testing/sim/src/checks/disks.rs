//! A shadow of each disk, kept from the commands that it is given and what it reports.
//!
//! # Invariant
//!
//! A disk reopens with all that it had called durable, followed by a prefix of the rest. If rot
//! has cost it any of that, it says so. It serves exactly the committed history.

use std::collections::{BTreeMap, VecDeque};

use hawser_model::metadata::Position;
use hawser_model::{CopyId, DiskId, LeaderEpoch, NodeId, Nonce, Offset, PartitionId};
use hawser_protocol::peer::backfill::Chunk;
use hawser_storage::{Change, Command, Completion, ReadId, Recovered, RecoveredCopy, Ticket};

use super::shadow_log::{Log, apply, copy_of};
use super::{Checks, Entry};

#[derive(Default)]
pub struct Shadow {
    node: NodeId,
    openings: Vec<Nonce>,
    /// With every change that the disk has been given.
    given: BTreeMap<CopyId, Log>,
    durable: BTreeMap<CopyId, Log>,
    /// Without the last round that it called durable, and then that round's changes.
    last_round: (BTreeMap<CopyId, Log>, Vec<Change>),
    writing: VecDeque<(Ticket, Position, Vec<Change>)>,
    reading: BTreeMap<ReadId, PartitionId>,
    deleted: Vec<CopyId>,
    /// The latest metadata that it has durably noted.
    witnessed: Position,
    tampering: Tampering,
}

/// What has been done to a disk behind its back, mildest first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tampering {
    #[default]
    None,
    /// It may lose data, but must say so.
    Rot,
    /// The same, except for its last round, where rot cannot be told from a torn write.
    JournalRot,
    /// It may hold less than it said, and not know.
    Anything,
}

/// How far a copy has ever come, whatever has befallen it since.
#[derive(Clone, Copy, Default)]
pub struct Reach {
    /// What its disk has durably noted as committed.
    pub committed: Offset,
    /// The end of its durable log when that lacked none of its history.
    pub whole: Offset,
    pub adopted: Option<LeaderEpoch>,
}

impl Shadow {
    fn check_reopening(&self, found: &BTreeMap<CopyId, Log>) {
        let (mut logs, last_round) = match self.tampering {
            Tampering::JournalRot => self.last_round.clone(),
            _ => (self.durable.clone(), Vec::new()),
        };
        let fits = |logs: &BTreeMap<CopyId, Log>, copy| match (logs.get(copy), found.get(copy)) {
            (Some(log), Some(found)) => log.may_reopen_as(found),
            (log, found) => log.is_none() && found.is_none(),
        };
        let mut unexplained: Vec<&CopyId> = self.durable.keys().chain(found.keys()).collect();
        unexplained.retain(|copy| !fits(&logs, copy));
        for change in last_round.iter().chain(self.writing.iter().flat_map(|write| &write.2)) {
            apply(&mut logs, change);
            unexplained.retain(|copy| !fits(&logs, copy));
        }
        if let Some(copy) = unexplained.first() {
            let (was, is) = (self.durable.get(copy), found.get(copy));
            panic!("a disk had called copy {copy} durable as {was:?}, but reopened it as {is:?}");
        }
    }
}

impl Checks {
    pub fn tampered(&mut self, disk: DiskId, tampering: Tampering) {
        let so_far = &mut self.disks.entry(disk).or_default().tampering;
        // A second flaw may hide the round that would have shown up the first.
        let again = (*so_far, tampering) == (Tampering::JournalRot, Tampering::JournalRot);
        *so_far = if again { Tampering::Anything } else { tampering.max(*so_far) };
    }

    /// Whether some disk of this broker has noted the latest metadata.
    pub fn is_witness(&self, node: NodeId) -> bool {
        let disks = self.cluster().broker(node).into_iter().flat_map(|it| it.disks.keys());
        let mut shadows = disks.filter_map(|disk| self.disks.get(disk));
        shadows.any(|shadow| shadow.witnessed >= self.cluster().position)
    }

    /// Every opening of a disk so far.
    pub fn openings(&self, disk: DiskId) -> &[Nonce] {
        self.disks.get(&disk).map_or(&[], |shadow| &shadow.openings)
    }

    /// The end of what a copy's disk has reported durable.
    pub fn durable_end(&self, disk: DiskId, copy: CopyId) -> Option<Offset> {
        self.durable_log(disk, copy).map(Log::end)
    }

    pub(crate) fn given_log(&self, disk: DiskId, copy: CopyId) -> Option<&Log> {
        self.disks.get(&disk)?.given.get(&copy)
    }

    pub(crate) fn durable_log(&self, disk: DiskId, copy: CopyId) -> Option<&Log> {
        self.disks.get(&disk)?.durable.get(&copy)
    }

    /// What a broker may mean by an offset, likeliest first: the committed batch, those in its own
    /// logs, and, since its copy may be gone by the time that it answers, those in any other.
    pub(super) fn batches_at(&self, node: NodeId, id: PartitionId, base: Offset) -> Vec<Entry> {
        let committed = self.history(id).and_then(|history| history.from(base).next());
        let is_holder = |copy| {
            let member = self.cluster().partition(id).and_then(|it| it.member(copy));
            member.is_some_and(|it| it.standing.is_holder())
        };
        let mut logs = Vec::new();
        for shadow in self.disks.values() {
            let given = shadow.given.iter().filter(|(_, log)| log.partition == id);
            logs.extend(given.map(|(copy, log)| ((shadow.node != node, !is_holder(*copy)), log)));
        }
        logs.sort_by_key(|(rank, _)| *rank);
        let uncommitted = logs.into_iter().flat_map(|(_, log)| &log.uncommitted);
        committed.into_iter().chain(uncommitted).filter(|it| it.base == base).copied().collect()
    }

    pub(crate) fn disk_opened(&mut self, node: NodeId, opening: Nonce, recovered: &Recovered) {
        let found = recovered.copies.iter().map(|copy| (copy.copy, Log::recovered(copy)));
        let found: BTreeMap<CopyId, Log> = found.collect();
        let shadow = self.disks.entry(recovered.disk).or_default();
        // A full disk removes a deleted copy's files before it can note the deletion.
        let is_hurt = |copy: &RecoveredCopy| {
            copy.lost_tail || copy.state.is_none() && !shadow.deleted.contains(&copy.copy)
        };
        let hurt = recovered.lossy || recovered.copies.iter().any(is_hurt);
        assert!(!hurt || shadow.tampering > Tampering::None, "a crash alone damaged {recovered:?}");
        if !hurt && shadow.tampering < Tampering::Anything {
            shadow.check_reopening(&found);
        }
        // What was found may again be the journal's last round.
        if shadow.tampering == Tampering::JournalRot {
            shadow.tampering = Tampering::Anything;
        }
        shadow.last_round = (found.clone(), Vec::new());
        shadow.witnessed = recovered.witness.map(|it| it.position).unwrap_or_default();
        self.coverage.count_if(hurt, "disk: reopened with damage");
        self.coverage.count_if(!shadow.writing.is_empty(), "disk: reopened with writes in doubt");
        shadow.node = node;
        shadow.openings.push(opening);
        (shadow.given, shadow.durable) = (found.clone(), found.clone());
        (shadow.writing, shadow.reading) = Default::default();
        for (copy, log) in found {
            self.start_claimed(log.partition, log.start);
            let history = self.histories.entry(log.partition).or_default();
            log.uncommitted.iter().for_each(|entry| history.keepers(entry).push((node, copy)));
            self.note_reach(recovered.disk, copy);
        }
    }

    pub(crate) fn disk_given(&mut self, disk: DiskId, command: &Command) {
        let shadow = self.disks.entry(disk).or_default();
        match command {
            Command::Write { ticket, witness, changes } => {
                shadow.writing.push_back((*ticket, witness.position, changes.clone()));
                changes.iter().for_each(|change| self.change_given(disk, change));
            }
            Command::Read { id, copy, .. } => {
                shadow.reading.extend(shadow.given.get(copy).map(|log| (*id, log.partition)));
            }
            Command::Compact { order, .. } => {
                self.coverage.count_if(order.purge_before > Offset::ZERO, "compaction: purged");
                self.coverage.count_if(!order.aborted.is_empty(), "compaction: met an abort");
            }
            Command::Fill { copy, chunk } => {
                if let Some(partition) = shadow.given.get(copy).map(|log| log.partition) {
                    self.check_chunk(partition, chunk);
                }
            }
            _ => {}
        }
    }

    fn change_given(&mut self, disk: DiskId, change: &Change) {
        let logs = &mut self.disks.entry(disk).or_default().given;
        let Some(copy) = copy_of(change) else { return };
        let cut = logs.get(&copy).map(|log| (log.partition, log.uncommitted.clone()));
        let cut = cut.filter(|_| matches!(change, Change::Truncate { .. }));
        let committed = apply(logs, change);
        let Some(partition) = logs.get(&copy).map(|log| log.partition) else {
            let is_member = self.cluster().partitions().any(|(_, it)| it.member(copy).is_some());
            assert!(!is_member, "copy {copy} was deleted while a member");
            self.disks.entry(disk).or_default().deleted.push(copy);
            return self.coverage.count("log: copy deleted");
        };
        match *change {
            Change::Append { ref batches, .. } => {
                batches.iter().for_each(|batch| self.appended(partition, batch));
            }
            Change::Truncate { end, .. } => {
                let cut = cut.into_iter().flat_map(|(_, entries)| entries);
                self.truncated(partition, copy, cut.filter(|entry| entry.base >= end));
            }
            Change::Jump { start, .. } => self.trimmed(partition, start, "log: jumped"),
            Change::Forget { .. } => self.coverage.count("compaction: stale history forgotten"),
            Change::Trim { start, .. } => self.trimmed(partition, start, "log: trimmed"),
            _ => {}
        }
        committed.into_iter().for_each(|entry| self.committed(partition, entry));
        self.note_reach(disk, copy);
    }

    fn truncated(&mut self, id: PartitionId, copy: CopyId, cut: impl Iterator<Item = Entry>) {
        self.coverage.count("log: truncated");
        let member = self.metadata.cluster.partition(id).and_then(|it| it.member(copy));
        let history = self.histories.entry(id).or_default();
        for entry in cut.filter(|_| member.is_some_and(|it| it.standing.is_holder())) {
            let is_kept = entry.end() > history.start;
            let lost = is_kept && history.from(entry.base).next() == Some(&entry);
            assert!(!lost, "{member:?} of {id} truncated {entry:?}, which is committed");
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
            Completion::Filled { copy, range, stored: true } => {
                let logs = [&mut shadow.given, &mut shadow.durable].map(|it| it.get_mut(copy));
                logs.into_iter().flatten().for_each(|log| log.fill(range.clone()));
                self.note_reach(disk, *copy);
                self.coverage.count("log: backfilled a chunk");
            }
            Completion::Damaged { copy, range } => {
                assert!(
                    shadow.tampering > Tampering::None,
                    "{range:?} of copy {copy} is damaged without cause"
                );
                self.coverage.count("disk: found rot");
            }
            Completion::Compacted { done: Some(_), .. } => self.coverage.count("compaction: done"),
            Completion::Compacted { done: None, .. } => self.coverage.count("compaction: given up"),
            Completion::Full(true) => self.coverage.count("disk: reported full"),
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
            shadow.last_round.1.extend(changes.iter().cloned());
            for change in &changes {
                apply(&mut shadow.durable, change);
                changed.extend(copy_of(change));
                if let Change::Append { copy, batches, .. } = change {
                    let history = self.histories.entry(shadow.durable[copy].partition).or_default();
                    for batch in batches {
                        history.keepers(&Entry::of(batch)).push((shadow.node, *copy));
                    }
                }
            }
        }
        changed.into_iter().for_each(|copy| self.note_reach(disk, copy));
    }

    fn note_reach(&mut self, disk: DiskId, copy: CopyId) {
        let shadow = &self.disks[&disk];
        let (Some(log), Some(given)) = (shadow.durable.get(&copy), shadow.given.get(&copy)) else {
            return;
        };
        let reach = self.reaches.entry(copy).or_default();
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
