//! The catalog: which replicas a disk holds, and where their batches are. It does no I/O.
//!
//! # Invariant
//!
//! Once its batches are [filed](unfiled), the catalog is the result of applying every group commit
//! before [`Contents::head`], in order.
//! Apart from that only the location of data changes: it is sorted into a segment's file, found
//! corrupt, or deleted. A checkpoint is the catalog's [`Contents`], written out.

mod history;
mod log;
mod lost;
mod pages;
mod placing;
mod saved;
mod segments;
mod sequel;
mod survey;
mod transient;
mod unfiled;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use hawser_format::FeatureLevel;
use hawser_model::metadata::Witness;
use hawser_model::{BrokerEpoch, Map, Offset, ReplicaId, Set};
use hawser_protocol::batch::BatchHeader;

use self::log::NewSegments;
pub use self::log::{Log, Source, Uncommitted};
pub use self::lost::Lost;
pub use self::pages::Page;
use self::placing::Demand;
pub use self::sequel::Sequel;
pub use self::survey::{Generation, Punched, Survey};
use self::unfiled::Unfiled;
use crate::command::Completion;
use crate::fs::BLOCK;
use crate::journal::group_commit::Layout;
use crate::metadata_file::MetadataFile;
use crate::name::{FileId, JournalId, JournalPosition, Name};
use crate::options::Options;
use crate::policy::Policy;
use crate::record::{Entry, LogEntry, Record};
use crate::segment::Segment;

/// The durable [`Contents`], and what is kept about them only in memory.
#[derive(Default)]
pub struct Catalog {
    pub contents: Contents,
    pub options: Options,
    pub policies: Map<ReplicaId, Policy>,
    pub demands: Map<ReplicaId, Demand>,
    /// The replicas that have changed since the last tick of maintenance.
    pub changed: Set<ReplicaId>,
    /// Those of them whose log has been deleted, or replaced by an empty one.
    pub emptied: BTreeSet<ReplicaId>,
    /// The replicas that may have batches beyond their last saved producer state, each with the
    /// journal file that holds the first such batch.
    pub unsaved: Map<ReplicaId, JournalId>,
    /// The log start offsets of trims that a full disk has acted on before it could journal them.
    pub early_starts: BTreeMap<ReplicaId, Offset>,
    /// The logs that still have the batches from a corrupt uncommitted one on, each with that batch's
    /// offset. To the broker they end there, so they are truncated before it next changes their end.
    pub severed: BTreeMap<ReplicaId, Offset>,
    /// The ranges that have been found corrupt or readable again, until the journal takes them.
    pub unreported: Vec<Completion>,
    /// The ranges of the [`LogEntry::Suspect`]s that have been replayed, until recovery has read them.
    pub suspects: Vec<(ReplicaId, Range<Offset>)>,
    /// Whether damage has been marked or cleared since the last checkpoint.
    pub has_new_marks: bool,
    /// Files that nothing refers to any more, until maintenance has removed them.
    pub garbage: Vec<Name>,
    /// The segment files that a fill is appending to. Such a file must not be removed even if
    /// retention releases its segment meanwhile.
    pub growing: Vec<Name>,
    /// The sealed journal files that still have an outline.
    pub outlined: BTreeSet<JournalId>,
    /// How many segments there were at the last survey.
    pub segments: u64,
    /// Set while recovery applies the group commits of an earlier run.
    pub is_replaying: bool,
    pub metadata_file: MetadataFile,
    unfiled: Unfiled,
}

#[derive(Clone, Default)]
pub struct Contents {
    /// Where the next group commit goes.
    pub head: JournalPosition,
    /// The journal's files before the head's, and their sizes.
    pub sealed: Arc<BTreeMap<JournalId, u64>>,
    /// Those of them that have been given holes, if they needed any.
    pub punched: Arc<BTreeMap<JournalId, Punched>>,
    /// Every file id that has been given out is less than this, which is even.
    pub next_file: FileId,
    /// The disk's *position*: the number of broker writes that it has applied. It leaps ahead when
    /// writes are lost to corruption.
    pub position: u64,
    /// Identifies the metadata that the last write was decided on.
    pub witness: Option<Witness>,
    /// Set if the last write was a clean shutdown.
    pub closed_by: Option<BrokerEpoch>,
    /// Whether recovery has lost durable writes to corruption. The broker's next write clears it.
    pub lossy: bool,
    /// The replicas whose log recovery has ended at a corrupt uncommitted batch. The broker's next
    /// write clears it.
    pub lost_tails: Vec<ReplicaId>,
    pub logs: BTreeMap<ReplicaId, Log>,
    /// The feature level at which the disk writes. It rises only by an entry in the journal.
    pub level: FeatureLevel,
    /// Whether recovery has found the journal's end damaged. The broker's next write clears it.
    pub damaged_end: bool,
}

hawser_format::schema! {
    struct Contents {
        0 head: JournalPosition, 1 sealed: Arc<BTreeMap<JournalId, u64>>, 2 next_file: FileId,
        3 position: u64, 4 witness: Option<Witness>, 5 closed_by: Option<BrokerEpoch>, 6 lossy: bool,
        7 lost_tails: Vec<ReplicaId>, 8 logs: BTreeMap<ReplicaId, Log>,
        10 damaged_end: bool, 11 punched: Arc<BTreeMap<JournalId, Punched>> [optional],
        17 level: FeatureLevel,
    }
}

/// Batches that a reader has found corrupt. They may have moved or been deleted since it began.
#[derive(Clone, Debug)]
pub struct Corruption {
    pub replica_id: ReplicaId,
    pub site: Site,
    pub offsets: Range<Offset>,
    /// The header, if only one batch is corrupt and its header can still be read.
    pub header: Option<BatchHeader>,
}

/// Where a reader found corrupt batches. They are lost only if the catalog still has them there.
#[derive(Clone, Copy, Debug)]
pub enum Site {
    Segment(FileId),
    /// Frames that begin between these positions, both included.
    Journal(JournalPosition, JournalPosition),
}

/// A record that cannot follow those before it, which points to a bug in whoever sent the change.
#[derive(Debug, thiserror::Error)]
#[error("replica {replica_id} was given a change that {reason}")]
pub struct Illegal {
    replica_id: ReplicaId,
    reason: String,
}

impl Contents {
    pub fn of_new_disk() -> Self {
        Self { head: JournalId(0).at(BLOCK), ..Self::default() }
    }

    /// How many segments and sealed files it has.
    pub fn items(&self) -> u64 {
        let segments = self.logs.values().map(|log| log.history.segments().len());
        (self.sealed.len() + segments.sum::<usize>()) as u64
    }

    /// Whether it keeps the invariants that the rest of the crate relies on. A checksum shows only
    /// that a checkpoint is as it was written, and bad memory may have damaged it before that.
    pub fn is_consistent(&self) -> bool {
        let is_known = |id: &FileId| *id < self.next_file;
        self.head.byte >= BLOCK
            && self.head.byte.is_multiple_of(BLOCK)
            && self.level.admits(self)
            && self.sealed.keys().all(|&file| file < self.head.file)
            && self.logs.values().all(|log| {
                log.is_consistent(self.head) && log.history.segments().keys().all(is_known)
            })
    }
}

impl Catalog {
    pub fn new(contents: Contents, options: Options) -> Self {
        let changed = Set::from_iter(contents.logs.keys().copied());
        let unsaved = changed.iter().map(|&replica_id| (replica_id, JournalId(0))).collect();
        Self { contents, options, changed, unsaved, ..Self::default() }
    }

    pub fn head(&self) -> JournalPosition {
        self.contents.head
    }

    pub fn logs(&self) -> &BTreeMap<ReplicaId, Log> {
        assert!(self.unfiled.is_empty(), "a log is looked at before it has all its batches");
        &self.contents.logs
    }

    /// A copy of what a checkpoint and a [`Survey`] need, so that they can do without the disk's lock. It shares
    /// the maps of segments and of files, each of which is copied only if it changes meanwhile.
    pub fn snapshot(&self) -> Self {
        assert!(self.unfiled.is_empty(), "a log is copied before it has all its batches");
        let (contents, options) = (self.contents.clone(), self.options.clone());
        let (unsaved, outlined) = (self.unsaved.clone(), self.outlined.clone());
        let (policies, demands) = (self.policies.clone(), self.demands.clone());
        Self { contents, options, policies, demands, unsaved, outlined, ..Self::default() }
    }

    /// Whether it has so many segments and files that going through them would hold writes up.
    pub fn is_large(&self) -> bool {
        self.contents.items() >= self.options.large_catalog_items()
    }

    /// Forgets a sealed file. Returns its end, and its holes.
    pub fn drop_file(&mut self, id: JournalId) -> (u64, Option<Punched>) {
        let Contents { sealed, punched, .. } = &mut self.contents;
        let end = Arc::make_mut(sealed).remove(&id).expect("only a checkpoint drops files");
        (end, Arc::make_mut(punched).remove(&id))
    }

    pub fn policy(&self, replica_id: ReplicaId) -> Policy {
        self.policies.get(&replica_id).copied().unwrap_or(Policy::UNKNOWN)
    }

    /// How many segments the disk has. Zero for a replica with under half of the average, so that
    /// another topic's settings do not override its own.
    pub fn crowd_around(&self, replica_id: ReplicaId) -> u64 {
        let own = self.logs().get(&replica_id).map_or(0, |log| log.history.segments().len());
        if 2 * (own * self.logs().len()) as u64 >= self.segments { self.segments } else { 0 }
    }

    /// An id for a file that only a checkpoint will name. These are even.
    pub fn new_file_id(&mut self) -> FileId {
        self.contents.next_file.take_even()
    }

    /// An id for a file that a [`LogEntry::Stored`] will name. These are odd, because recovery
    /// begins segments before it has seen which ids the rest of the journal names.
    pub fn new_stored_file_id(&mut self) -> FileId {
        FileId(self.new_file_id().0 + 1)
    }

    /// Makes sure that no new file gets this id, or a lower one.
    pub fn retire_file_id(&mut self, id: FileId) {
        self.contents.next_file = self.contents.next_file.max(FileId((id.0 | 1) + 1));
    }

    /// Changes a replica's log. Returns `None` if there is no such replica.
    pub fn update<T>(
        &mut self,
        replica_id: ReplicaId,
        change: impl FnOnce(&mut Log) -> T,
    ) -> Option<T> {
        assert!(self.unfiled.is_empty(), "a log is changed before it has all its batches");
        let log = self.contents.logs.get_mut(&replica_id)?;
        let result = change(log);
        self.garbage
            .extend(log.take_garbage(replica_id).filter(|name| !self.growing.contains(name)));
        self.changed.insert(replica_id);
        Some(result)
    }

    /// Applies the group commit at the head.
    pub fn apply(&mut self, records: Vec<Record>, layout: &Layout) -> Result<(), Illegal> {
        self.apply_lazily(records, layout).and_then(|()| self.file())
    }

    /// Like [`Self::apply`], but may leave batches to be [filed](Self::filed).
    pub fn apply_lazily(&mut self, records: Vec<Record>, layout: &Layout) -> Result<(), Illegal> {
        let (file, mut next_file) = (self.head().file, None);
        let mut run_end = None;
        for (record, frame) in records.into_iter().zip(&layout.frames) {
            match record.entry {
                Entry::Appended(replica_id, header, uncommitted) => {
                    let mut batch = Uncommitted::new(header, file, frame.clone(), record.body);
                    batch.continues_run =
                        run_end.replace((replica_id, frame.end)) == Some((replica_id, frame.start));
                    self.unfiled.add(replica_id, batch, uncommitted);
                }
                Entry::Replica(replica_id, _) => {
                    self.file().and_then(|()| self.apply_to(replica_id, record))?
                }
                Entry::Writes(writes) => {
                    let contents = &mut self.contents;
                    contents.position += writes.count;
                    contents.witness = Some(writes.witness);
                    contents.closed_by = writes.closed_by;
                    (contents.lossy, contents.damaged_end) = (false, false);
                    contents.lost_tails.clear();
                }
                Entry::Continue(next) => next_file = Some(next),
                Entry::Raise(level) => self.contents.level = level,
                Entry::Sorted(..) | Entry::GroupCommit | Entry::Bare | Entry::End(_) => {}
            }
        }
        self.contents.head.byte = layout.end;
        if let Some(next) = next_file {
            self.continue_in(next);
        }
        if self.unfiled.is_due() { self.file() } else { Ok(()) }
    }

    /// Applies one [`Entry::Replica`].
    pub fn apply_to(&mut self, replica_id: ReplicaId, record: Record) -> Result<(), Illegal> {
        let Entry::Replica(_, entry) = record.entry else { return Ok(()) };
        match &entry {
            LogEntry::Create(_) | LogEntry::Delete => {
                let deleted = self.contents.logs.remove(&replica_id);
                self.garbage.extend(deleted.iter().flat_map(|log| log.files(replica_id)));
                if let LogEntry::Create(partition) = entry {
                    self.contents.logs.insert(replica_id, Log::new(partition));
                }
                self.changed.insert(replica_id);
                self.emptied.insert(replica_id);
                return Ok(());
            }
            LogEntry::Stored(_, segment) => {
                self.retire_file_id(segment.id);
                self.growing.retain(|&name| name != segment.name(replica_id));
            }
            // The replica may have been deleted since.
            &LogEntry::Suspect(start, end) => {
                self.suspects.extend(self.is_replaying.then_some((replica_id, start..end)));
                return Ok(());
            }
            LogEntry::LostTail(_) => self.contents.lost_tails.push(replica_id),
            _ => {}
        }
        let is_save = matches!(entry, LogEntry::SaveFull(_) | LogEntry::SaveDelta(_));
        self.change_log(replica_id, |log, new| log.apply(entry, record.body, new))?;
        if is_save {
            let first = self.contents.logs[&replica_id].uncommitted.front();
            self.unsaved.insert(replica_id, first.map_or(self.head(), |it| it.position).file);
        }
        Ok(())
    }

    /// Moves the head past frames that have not been applied. Each log's next batch then begins a new
    /// segment, since a reader takes all the log's frames between a segment's first and last.
    pub fn pass_over(&mut self, to: JournalPosition) {
        if to.file > self.head().file {
            self.continue_in(to.file);
        }
        self.contents.head = to;
        self.contents.logs.values_mut().for_each(|log| log.is_truncated = true);
    }

    /// Takes a log on past the breaks in a journal, and creates it if need be.
    pub fn add_sequel(&mut self, replica_id: ReplicaId, sequel: Sequel) -> Result<(), Illegal> {
        self.contents.logs.entry(replica_id).or_insert_with(|| Log::new(sequel.partition));
        self.unsaved.entry(replica_id).or_default();
        self.change_log(replica_id, |log, new| sequel.add_to(log, new))
    }

    /// Seals the head's file, and moves the head to the file `next`.
    pub fn continue_in(&mut self, next: JournalId) {
        let sealed = std::mem::replace(&mut self.contents.head, next.at(BLOCK));
        Arc::make_mut(&mut self.contents.sealed).insert(sealed.file, sealed.byte);
        self.outlined.insert(sealed.file);
    }

    /// Gives up the outlines that recovery has no use for, given a checkpoint in this file.
    /// It reads the batches since each replica's last save, which may lie two files before that.
    pub fn drop_outlines(&mut self, checkpointed: JournalId) -> Vec<Name> {
        let sealed = &self.contents.sealed;
        let oldest = sealed.range(..checkpointed).nth_back(1).map(|(&id, _)| id);
        let is_useless = |id: &JournalId| Some(*id) < oldest || !sealed.contains_key(id);
        self.outlined.extract_if(.., is_useless).map(Name::Outline).collect()
    }

    /// Turns corrupt batches into a gap, unless they have moved since they were read.
    pub fn lose(&mut self, corruption: Corruption) {
        let replica_id = corruption.replica_id;
        let lost = self.update(replica_id, |log| log.lose(corruption)).unwrap_or_default();
        self.has_new_marks |= !lost.is_empty();
        self.unreported
            .extend(lost.into_iter().map(|range| Completion::Corrupt { replica_id, range }));
    }

    /// See [`Log::restore`].
    pub fn restore(&mut self, replica_id: ReplicaId, lost: Lost, read: Segment) {
        if self.update(replica_id, |log| log.restore(lost, read)) == Some(true) {
            self.has_new_marks = true;
            self.unreported.push(Completion::Reread { replica_id, range: read.range() });
        }
    }

    fn change_log(
        &mut self,
        replica_id: ReplicaId,
        change: impl FnOnce(&mut Log, &mut NewSegments) -> Result<(), String>,
    ) -> Result<(), Illegal> {
        let generation_files = self.generation_files();
        let limits = self.policy(replica_id).limits(&self.options, self.crowd_around(replica_id));
        let (is_replaying, next_file) = (self.is_replaying, self.contents.next_file);
        let mut new = NewSegments { limits, generation_files, is_replaying, next_file };
        let changed = self.update(replica_id, |log| change(log, &mut new));
        self.contents.next_file = new.next_file;
        let changed = changed.unwrap_or_else(|| Err("precedes its creation".into()));
        changed.map_err(|reason| Illegal { replica_id, reason })
    }
}
