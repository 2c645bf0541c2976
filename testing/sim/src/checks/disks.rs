//! A shadow of each disk, kept from the commands that it is given and what it reports.
//!
//! # Invariant
//!
//! A disk reopens with all that it had called durable, followed by a prefix of the rest, and a restored
//! image as the disk would have when that was taken. Corruption costs it no more than gaps and the
//! uncommitted batches that are corrupt, unless a group commit is harmed in the journal and lacking
//! in the outline too. Then it says so. It serves exactly the committed history.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use hawser_model::metadata::Position;
use hawser_model::{
    DiskId, LeaderEpoch, MetadataLogId, NodeId, Nonce, Offset, PartitionId, ReplicaId,
};
use hawser_protocol::peer::backfill::Chunk;
use hawser_storage::{
    Change, Command, Completion, MetadataChange, MetadataOutcome, ReadId, Recovered,
    RecoveredReplica, Ticket,
};

use super::shadow_log::{Log, apply, replica_of};
use super::traces::{Traces, Written};
use super::{Checks, Entry};

#[derive(Default)]
pub struct Shadow {
    node: NodeId,
    openings: Vec<Nonce>,
    /// With every change that the disk has been given.
    given: BTreeMap<ReplicaId, Log>,
    durable: BTreeMap<ReplicaId, Log>,
    writing: VecDeque<(Ticket, Position, Vec<Change>)>,
    reading: BTreeMap<ReadId, PartitionId>,
    deleted: Vec<ReplicaId>,
    /// The latest metadata that it has durably noted.
    witnessed: Position,
    metadata_log_id: Option<MetadataLogId>,
    /// The metadata on which its latest write was decided.
    decided_on: Position,
    /// How far its copy of the metadata goes, unless it has been tampered with since the last save.
    copied: Position,
    /// Its last save of the metadata, whatever has become of that.
    ever_copied: Position,
    had_no_space_for_copy: bool,
    is_tampered_with: bool,
    traces: Traces,
    /// What has been restored since the disk was last opened.
    restored: Option<ShadowImage>,
}

/// What the checks knew of a disk's contents when an image of it was taken.
#[derive(Clone)]
pub struct ShadowImage {
    durable: BTreeMap<ReplicaId, Log>,
    writing: VecDeque<(Ticket, Position, Vec<Change>)>,
    is_tampered_with: bool,
    traces: Traces,
}

impl Shadow {
    /// The metadata on which the disk's latest write was decided, if it has this replica.
    pub(super) fn metadata_followed_by(
        &self,
        replica_id: ReplicaId,
    ) -> Option<(Option<MetadataLogId>, Position)> {
        self.given.contains_key(&replica_id).then_some((self.metadata_log_id, self.decided_on))
    }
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
        let mut logs = self.durable.clone();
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
        for change in self.writing.iter().flat_map(|write| &write.2) {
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
    /// These bytes of a file have been harmed behind the disk's back.
    pub fn tampered(&mut self, disk: DiskId, name: &str, reach: &Range<u64>) {
        let shadow = self.disks.entry(disk).or_default();
        (shadow.copied, shadow.is_tampered_with) = (Position::default(), true);
        shadow.traces.harm(name, reach);
    }

    pub fn image_of(&self, disk: DiskId) -> Option<ShadowImage> {
        let shadow = self.disks.get(&disk)?;
        let (is_tampered_with, traces) = (shadow.is_tampered_with, shadow.traces.clone());
        Some(match shadow.restored.clone() {
            Some(restored) => ShadowImage { is_tampered_with, traces, ..restored },
            None => ShadowImage {
                durable: shadow.durable.clone(),
                writing: shadow.writing.clone(),
                is_tampered_with,
                traces,
            },
        })
    }

    pub fn image_restored(&mut self, disk: DiskId, image: &ShadowImage) {
        let shadow = self.disks.entry(disk).or_default();
        (shadow.copied, shadow.is_tampered_with) = (Position::default(), image.is_tampered_with);
        (shadow.traces, shadow.restored) = (image.traces.clone(), Some(image.clone()));
    }

    pub(crate) fn journal_written(&mut self, disk: DiskId, written: &[Written]) {
        written.iter().for_each(|it| self.disks.entry(disk).or_default().traces.note(it));
    }

    pub(crate) fn recovery_wrote(&mut self, disk: DiskId, written: &[Written]) {
        written.iter().for_each(|it| self.disks.entry(disk).or_default().traces.note_outline(it));
    }

    /// Whether some disk of this broker has noted the latest metadata.
    pub fn is_witness(&self, node: NodeId) -> bool {
        let disks = self.cluster().broker(node).into_iter().flat_map(|it| it.disks.keys());
        let mut shadows = disks.filter_map(|disk| self.disks.get(disk));
        shadows.any(|shadow| shadow.witnessed >= self.cluster().position)
    }

    pub fn witnessed_by(&self, disk: DiskId) -> Position {
        self.disks.get(&disk).map(|shadow| shadow.witnessed).unwrap_or_default()
    }

    /// The cluster that a disk belongs to, if it has ever been written.
    pub(crate) fn metadata_log_of(&self, disk: DiskId) -> Option<MetadataLogId> {
        self.disks.get(&disk)?.metadata_log_id
    }

    /// How far a disk's copy of the metadata goes.
    pub fn metadata_copy(&self, disk: DiskId) -> Position {
        self.disks.get(&disk).map(|shadow| shadow.copied).unwrap_or_default()
    }

    /// Every disk session so far.
    pub fn openings(&self, disk: DiskId) -> &[Nonce] {
        self.disks.get(&disk).map_or(&[], |shadow| &shadow.openings)
    }

    pub(super) fn is_tampered_with(&self, disk: DiskId) -> bool {
        self.disks.get(&disk).is_some_and(|shadow| shadow.is_tampered_with)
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
        if let Some(ShadowImage { durable, writing, .. }) = shadow.restored.take() {
            (shadow.durable, shadow.writing) = (durable, writing);
            self.coverage.count("disk: compared with its older image");
        }
        // A full disk removes a deleted replica's files before it can note the deletion.
        let is_hurt = |replica: &&RecoveredReplica| {
            replica.lost_tail
                || replica.state.is_none() && !shadow.deleted.contains(&replica.replica_id)
        };
        let hurt_replicas =
            Vec::from_iter(recovered.replicas.iter().filter(is_hurt).map(|it| it.replica_id));
        let has_lost_end = recovered.lossy || recovered.damaged_end;
        let hurt = has_lost_end || !hurt_replicas.is_empty();
        assert!(!hurt || shadow.is_tampered_with, "a crash alone corrupt {recovered:?}");
        if !has_lost_end || !shadow.traces.any_is_lost() {
            shadow.check_reopening(&found, recovered);
        }
        self.coverage.count_if(recovered.rows.contains("mended"), "disk: mended from its outline");
        if !shadow.traces.any_is_lost() {
            shadow.check_hurt_replicas(&found, &hurt_replicas);
        } else if has_lost_end {
            // It has gone on in a new file, after a checkpoint.
            shadow.traces = Traces::default();
        }
        shadow.metadata_log_id = recovered.witness.map(|it| it.metadata_log_id);
        shadow.witnessed = recovered.witness.map(|it| it.position).unwrap_or_default();
        self.coverage.count_if(hurt, "disk: reopened with damage");
        self.coverage.count_if(!shadow.writing.is_empty(), "disk: reopened with writes in doubt");
        (shadow.node, shadow.had_no_space_for_copy) = (node, false);
        shadow.openings.push(disk_session);
        (shadow.given, shadow.durable) = (found.clone(), found.clone());
        (shadow.writing, shadow.reading) = Default::default();
        for (replica_id, log) in found {
            self.local_start_claimed(log.partition, log.start);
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
                shadow.metadata_log_id = Some(witness.metadata_log_id);
                shadow.writing.push_back((*ticket, witness.position, changes.clone()));
                let node = shadow.node;
                let mut own = self.disks.values().filter(|it| it.node == node);
                assert!(
                    own.any(|it| it.ever_copied >= witness.position || it.had_no_space_for_copy),
                    "broker {node} writes before it has a copy of the metadata that it acts on"
                );
                changes.iter().for_each(|change| self.change_given(disk, change));
            }
            Command::Metadata(MetadataChange::Remove) => shadow.copied = Position::default(),
            Command::Read { id, replica_id, .. } => self.read_given(disk, *id, *replica_id),
            Command::Fetch { parts, .. } => {
                parts.iter().for_each(|part| self.read_given(disk, part.id, part.replica_id))
            }
            Command::Compact { order, .. } => {
                self.coverage.count_if(order.purge_before > Offset::ZERO, "compaction: purged");
                self.coverage.count_if(!order.aborted.is_empty(), "compaction: met an abort");
            }
            Command::Fill { replica_id, chunk, .. }
            | Command::Replace { replica_id, chunk, .. } => {
                if let Some(partition) = shadow.given.get(replica_id).map(|log| log.partition) {
                    self.check_chunk(partition, chunk);
                }
            }
            _ => {}
        }
    }

    fn read_given(&mut self, disk: DiskId, id: ReadId, replica_id: ReplicaId) {
        let partition = self.disks[&disk].given.get(&replica_id).map(|log| log.partition);
        // Such a replica is read only to copy aside what the partition has lost.
        let is_passed_over = |id: &PartitionId| {
            self.histories.get(id).is_some_and(|it| it.given_up.is_some())
                && self.cluster().partition(*id).is_some_and(|it| it.replica(replica_id).is_none())
        };
        let read = partition.filter(|it| !is_passed_over(it)).map(|it| (id, it));
        self.disks.entry(disk).or_default().reading.extend(read);
    }

    fn change_given(&mut self, disk: DiskId, change: &Change) {
        let logs = &mut self.disks.entry(disk).or_default().given;
        let Some(replica_id) = replica_of(change) else { return };
        let cut = logs.get(&replica_id).map(|log| (log.partition, log.uncommitted.clone()));
        let cut = cut.filter(|_| matches!(change, Change::Truncate { .. }));
        let committed = apply(logs, change);
        let Some(partition) = logs.get(&replica_id).map(|log| log.partition) else {
            let shadow = &self.disks[&disk];
            let followed = self.metadata.branch_at((shadow.metadata_log_id, shadow.decided_on));
            // Moves that two branches had only begun may have given one id to replicas on two disks.
            let mut listed = followed.partitions().filter_map(|(_, it)| it.replica(replica_id));
            let is_replica = listed.any(|it| it.disk == disk);
            assert!(
                !is_replica,
                "replica {replica_id} was deleted while its partition still lists it"
            );
            let was_issued = followed.has_issued(replica_id);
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
        let local_start = self.local_start(id);
        let history = self.histories.entry(id).or_default();
        for entry in cut.filter(|_| replica.is_some_and(|it| it.state.is_holder())) {
            let is_kept = entry.end() > local_start;
            let lost = is_kept && history.from(entry.base).next() == Some(&entry);
            assert!(!lost, "{replica:?} of {id} truncated {entry:?}, which is committed");
        }
    }

    fn trimmed(&mut self, partition: PartitionId, start: Offset, event: &'static str) {
        self.coverage.count(event);
        self.local_start_claimed(partition, start);
    }

    pub(crate) fn disk_completed(&mut self, disk: DiskId, completion: &Completion) {
        let shadow = self.disks.entry(disk).or_default();
        match completion {
            Completion::Durable { ticket, .. } => self.became_durable(disk, *ticket),
            Completion::Read { id, result } => {
                if let (Some(partition), Ok(chunk)) = (shadow.reading.remove(id), result) {
                    self.coverage.count("disk: history read");
                    // A read that was passed over claims nothing, even from within a batch.
                    if !chunk.range.is_empty() || !chunk.batches.is_empty() {
                        self.check_chunk(partition, chunk);
                    }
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
            Completion::Corrupt { replica_id, range, .. } => {
                assert!(
                    shadow.is_tampered_with,
                    "{range:?} of replica {replica_id} is corrupt without cause"
                );
                self.coverage.count("disk: found corruption");
            }
            Completion::Compacted { done: Some(_), .. } => self.coverage.count("compaction: done"),
            Completion::Compacted { done: None, .. } => self.coverage.count("compaction: given up"),
            Completion::SaveDue { .. } => self.coverage.count("disk: asked for a save"),
            Completion::Metadata(MetadataOutcome::Saved(witness)) => {
                shadow.copied = witness.position;
                shadow.metadata_log_id = Some(witness.metadata_log_id);
                shadow.witnessed = shadow.witnessed.max(witness.position);
                shadow.ever_copied = witness.position;
            }
            Completion::Metadata(MetadataOutcome::NoSpace) => shadow.had_no_space_for_copy = true,
            Completion::Full(true) => self.coverage.count("disk: reported full"),
            Completion::Failed { .. } => self.coverage.count("disk: retired"),
            _ => {}
        }
    }

    fn became_durable(&mut self, disk: DiskId, through: Ticket) {
        let shadow = self.disks.entry(disk).or_default();
        let mut changed = Vec::new();
        while let Some((_, seen, changes)) = shadow.writing.pop_front_if(|it| it.0 <= through) {
            shadow.witnessed = shadow.witnessed.max(seen);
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
    pub(super) fn check_chunk(&mut self, partition: PartitionId, chunk: &Chunk) {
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
