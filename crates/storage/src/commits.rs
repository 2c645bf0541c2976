//! The one write path: decides when the journal takes a group commit, reserves space, or goes on in
//! a new file. Its [`Request`]s are the broker's writes and the results of background work, not
//! Kafka's requests.
//!
//! # Invariant
//!
//! Requests become durable in the order in which they came, and reach the catalog and are answered
//! only then. A request is admitted to a group commit only if space is reserved for it, and the
//! reservation is kept well ahead. So when a disk fills up the broker hears of it while writes can
//! still be taken, the trims and deletes that free space among them. If the reservation is used up
//! even so, those may draw on the [emergency file](crate::emergency).

mod aside;
mod brake;
mod request;
pub mod rewrite;

use std::collections::VecDeque;
use std::io;
use std::mem::take;
use std::time::Duration;

use bytes::BytesMut;
use hawser_format::FeatureLevel;
use hawser_model::{Instant, ReplicaId};

use self::brake::Brake;
pub use self::request::{Answer, Request, Serial};
use crate::catalog::Catalog;
use crate::command::Completion;
use crate::disk_format::DiskFormat;
use crate::emergency;
use crate::files::Files;
use crate::fs::is_full;
use crate::journal::group_commit::{self, Layout};
use crate::journal::{BLOCK, OpenFile, keep_standby};
use crate::name::{JournalId, JournalPosition, Name};
use crate::pacer::Pacer;
use crate::record::{Entry, LogEntry, Record};
use crate::segment::Origin;

/// Keeps a group commit short and its buffer small. A single request may be larger.
const USUAL_GROUP_COMMIT_BYTES: u64 = 4 << 20;
/// Writes wait rather than let recovery have more sealed files to replay than this.
const MOST_FILES_SINCE_CHECKPOINT: usize = 3;
/// Two blocks are kept reserved after each group commit: one for the record that names the next
/// file, and one that stays empty, by which recovery tells the journal's end from a shortened file.
const TRAILING_BYTES: u64 = 2 * BLOCK;

pub struct Commits {
    open: OpenFile,
    opened_at: Instant,
    next_file: JournalId,
    /// Freed journal files that can be reused as the next one, each with the time when it was freed.
    /// Each keeps its index meanwhile, or a read of the batches around it would rebuild that.
    pub spares: VecDeque<(JournalId, Instant)>,
    /// The journal file that was the head's at the last checkpoint. Recovery replays from there.
    pub checkpointed: JournalId,
    waiting: VecDeque<Request>,
    /// The last request that has been submitted.
    submitted: Serial,
    /// The last request that is durable, and so has been applied to the catalog.
    applied: Serial,
    space: Space,
    /// Whether the open file holds anything that makes it worth sealing.
    has_changes: bool,
    /// Whether the disk is full, and much of its journal is no longer needed.
    must_free_space: bool,
    /// The replicas whose uncommitted batches are to be [written again](rewrite).
    pub stranded: Vec<ReplicaId>,
    pub brake: Brake,
    /// The ticks until an idle journal is ended with an empty group commit; see [`Self::tick`]. A
    /// group commit that has changes sets it.
    ticks_to_end_marker: Option<u8>,
    buffer: BytesMut,
    /// The cluster's feature level. No request is written until the disk has reached it.
    level: FeatureLevel,
    /// Becomes the disk's key, unless it has one.
    fresh_secret: [u64; 2],
}

/// What has been learnt about free space since the last tick.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Space {
    Enough,
    /// Reserving ahead has failed.
    Short,
    /// Not even the first waiting request fits.
    None,
}

pub struct Job {
    open: OpenFile,
    head: JournalPosition,
    layout: Layout,
    buffer: BytesMut,
    kind: Kind,
    /// What a job that takes new space must leave in the emergency file.
    emergency_bytes: u64,
    /// What such a job has left free.
    pub free_bytes: Option<u64>,
}

enum Kind {
    Commit(Request),
    /// A group commit of one block, which raises the disk's feature level.
    Raise(DiskFormat),
    /// Makes sure that the open file has space reserved up to this size, in bytes.
    Reserve(u64),
    /// Ends the open file, and goes on in the file `next`.
    Seal {
        next: JournalId,
        /// A freed file to reuse.
        spare: Option<JournalId>,
        headroom_bytes: u64,
        may_use_standby: bool,
    },
}

impl Commits {
    pub fn new(
        open: OpenFile,
        checkpointed: JournalId,
        next_file: JournalId,
        catalog: &Catalog,
        now: Instant,
    ) -> Self {
        Self {
            open,
            opened_at: now,
            next_file,
            spares: VecDeque::new(),
            checkpointed,
            waiting: VecDeque::new(),
            submitted: Serial::default(),
            applied: Serial::default(),
            space: Space::Enough,
            has_changes: catalog.head().byte > BLOCK,
            must_free_space: false,
            stranded: Vec::new(),
            brake: Brake::default(),
            ticks_to_end_marker: None,
            buffer: BytesMut::new(),
            level: catalog.contents.format.level,
            fresh_secret: catalog.options.fixed_secret.unwrap_or_else(rand::random),
        }
    }

    pub fn raise_to(&mut self, level: FeatureLevel) {
        self.level = self.level.max(level);
    }

    pub fn submit(&mut self, mut request: Request) {
        self.submitted.0 += 1;
        request.serial = self.submitted;
        self.waiting.push_back(request);
    }

    /// The last request so far. Once [`Self::has_applied`] holds of it, all of them are durable.
    pub fn submitted(&self) -> Serial {
        self.submitted
    }

    pub fn has_applied(&self, serial: Serial) -> bool {
        serial <= self.applied
    }

    pub fn waiting(&self) -> impl Iterator<Item = &Record> {
        self.waiting.iter().flat_map(|request| &request.records)
    }

    /// Whether a request is waiting for free space.
    pub fn is_out_of_space(&self) -> bool {
        self.space == Space::None
    }

    /// Whether what is left of the reservation should be kept for trims and deletes. The journal
    /// reserves more well before that, if it can.
    pub fn is_nearly_out_of_space(&self, catalog: &Catalog) -> bool {
        self.open.reserved_bytes < catalog.head().byte + catalog.options.headroom_bytes(0) / 4
    }

    pub fn files_since_checkpoint(&self, catalog: &Catalog) -> usize {
        catalog.contents.sealed.range(self.checkpointed..).count()
    }

    pub fn waits_for_checkpoint(&self, catalog: &Catalog) -> bool {
        catalog.head().byte >= catalog.options.journal_file_bytes && !self.may_seal(catalog)
    }

    /// Lets what failed for lack of space be tried again. Without its outline, corruption in the last
    /// group commit looks like a torn write, so a journal that is idle for a tick gets an empty one.
    pub fn tick(&mut self, must_free_space: bool) {
        (self.space, self.must_free_space) = (Space::Enough, must_free_space);
        if self.ticks_to_end_marker == Some(0) && self.has_applied(self.submitted) {
            self.submit(Request::default());
            self.buffer = BytesMut::new();
        }
        self.ticks_to_end_marker = self.ticks_to_end_marker.and_then(|ticks| ticks.checked_sub(1));
    }

    pub fn next_job(&mut self, catalog: &mut Catalog, pacer: &Pacer, now: Instant) -> Option<Job> {
        let rewrite = self.choose_rewrite(catalog);
        let is_rewrite = rewrite.is_some();
        let kind = rewrite.or_else(|| self.choose(catalog, pacer, now))?;
        if let Kind::Seal { spare: Some(spare), .. } = kind {
            catalog.garbage.push(Name::Index(spare));
        }
        let (open, head, buffer) = (self.open.clone(), catalog.head(), take(&mut self.buffer));
        let emergency_bytes = match kind {
            _ if is_rewrite => 0,
            Kind::Reserve(_) | Kind::Seal { .. } => self.emergency_bytes(catalog),
            Kind::Commit(ref group) if self.may_draw_on_emergency(group) => {
                emergency::sorting_share(emergency::whole_bytes(catalog, head.byte))
            }
            Kind::Commit(_) | Kind::Raise(_) => u64::MAX,
        };
        let layout = Layout::default();
        Some(Job { open, head, layout, buffer, kind, emergency_bytes, free_bytes: None })
    }

    /// A file system that copies on write may refuse a group commit although its space is reserved.
    fn may_draw_on_emergency(&self, group: &Request) -> bool {
        !group.asides.is_empty()
            || group.was_put_off && group.records.iter().chain(self.waiting()).any(frees_space)
    }

    fn emergency_bytes(&self, catalog: &Catalog) -> u64 {
        let whole = |more_bytes| emergency::whole_bytes(catalog, catalog.head().byte + more_bytes);
        match self.space == Space::Short && self.waiting().any(frees_space) {
            true => emergency::sorting_share(whole(0)),
            false => whole(self.first_bytes()),
        }
    }

    fn first_bytes(&self) -> u64 {
        self.waiting.front().map_or(0, |first| first.most_bytes)
    }

    /// The journal takes no group commit before this time.
    pub fn next_commit_at(&self, pacer: &Pacer) -> Instant {
        pacer.next_commit_at().max(self.brake.until)
    }

    /// A rewrite frees space as sorting does, so it may use all of the emergency file. A request
    /// that has its space already goes first, since a failed attempt may have left bytes at the head.
    fn choose_rewrite(&mut self, catalog: &Catalog) -> Option<Kind> {
        let needed = |bytes| catalog.head().byte + group_commit_bytes(bytes) + TRAILING_BYTES;
        let reserved_bytes = self.open.reserved_bytes;
        let has_space = |request: &Request| needed(request.most_bytes) <= reserved_bytes;
        if self.stranded.is_empty() || self.waiting.front().is_some_and(has_space) {
            return None;
        }
        let mut request = Request::internal(rewrite::records(catalog, &self.stranded), None);
        if !has_space(&request) {
            return Some(Kind::Reserve(needed(request.most_bytes)));
        }
        self.stranded.clear();
        request.serial = self.applied;
        Some(Kind::Commit(request))
    }

    /// Before any group commit, a file that is due is sealed and the reservation is extended.
    /// Once either has failed for lack of space, only what the first request needs is reserved.
    fn choose(&mut self, catalog: &Catalog, pacer: &Pacer, now: Instant) -> Option<Kind> {
        let (options, head) = (&catalog.options, catalog.head());
        if self.space == Space::None || self.waits_for_checkpoint(catalog) {
            return None;
        }
        let previous_bytes = catalog.contents.sealed.values().next_back().copied().unwrap_or(0);
        let headroom_bytes = options.headroom_bytes(previous_bytes + head.byte);
        let needed = head.byte + group_commit_bytes(self.first_bytes()) + TRAILING_BYTES;
        if self.space == Space::Enough {
            let is_old = self.has_changes && now - self.opened_at >= options.journal_file_age;
            // Deleted batches in the open file cannot be freed until it is sealed.
            let is_in_the_way =
                self.must_free_space && head.byte > BLOCK + options.headroom_bytes(0);
            let is_due = head.byte >= options.journal_file_bytes || is_old || is_in_the_way;
            if is_due && self.may_seal(catalog) {
                let (next, spare) = (self.next_file, self.spares.pop_front().map(|(id, _)| id));
                return Some(Kind::Seal {
                    next,
                    spare,
                    headroom_bytes,
                    may_use_standby: is_in_the_way,
                });
            } else if self.open.reserved_bytes < needed + headroom_bytes / 2 {
                return Some(Kind::Reserve(needed + headroom_bytes));
            }
        }
        let (format, next_file) = (catalog.contents.format, catalog.contents.next_file);
        let must_raise = format.level < self.level;
        if self.waiting.is_empty() && !must_raise || now < self.next_commit_at(pacer) {
            return None;
        } else if self.open.reserved_bytes < needed {
            return Some(Kind::Reserve(needed));
        } else if must_raise {
            let from = head.file.at(head.byte + BLOCK);
            return Some(Kind::Raise(format.raised_to(
                self.level,
                self.fresh_secret,
                from,
                next_file,
            )));
        }
        let free_bytes = self.open.reserved_bytes - head.byte - TRAILING_BYTES;
        let mut group = self.waiting.pop_front()?;
        while group.most_bytes < USUAL_GROUP_COMMIT_BYTES
            && let Some(next) = (self.waiting).pop_front_if(|next| {
                group_commit_bytes(group.most_bytes + next.most_bytes) <= free_bytes
            })
        {
            group.absorb(next);
        }
        Some(Kind::Commit(group))
    }

    fn may_seal(&self, catalog: &Catalog) -> bool {
        self.files_since_checkpoint(catalog) < MOST_FILES_SINCE_CHECKPOINT
    }

    pub fn finish(
        &mut self,
        job: Job,
        catalog: &mut Catalog,
        pacer: &mut Pacer,
        (began_at, took): (Instant, Duration),
        out: &mut Vec<Completion>,
    ) {
        (self.open, self.buffer) = (job.open, job.buffer);
        if !matches!(job.kind, Kind::Commit(_)) && !self.waiting.is_empty() {
            out.push(Completion::Prepared);
        }
        match job.kind {
            Kind::Reserve(_) => {}
            Kind::Raise(format) => {
                let records = vec![Record::bare(Entry::Raise(format))];
                catalog.apply(records, &job.layout).expect("it concerns no replica");
            }
            Kind::Seal { next, .. } => {
                catalog.contents.head.byte = job.layout.end;
                catalog.continue_in(next);
                self.next_file = next.next();
                self.opened_at = began_at;
                self.has_changes = false;
            }
            Kind::Commit(group) => {
                pacer.note_commit(began_at, took, job.layout.end - job.head.byte);
                self.brake.note_commit(began_at, job.layout.end - job.head.byte, &catalog.options);
                if !group.records.is_empty() {
                    self.has_changes = true;
                    self.ticks_to_end_marker = Some(1);
                }
                self.applied = group.serial;
                group.apply(catalog, &job.layout, out);
            }
        }
    }

    /// Takes back a job that found no free space.
    pub fn put_off(&mut self, job: Job) {
        self.stranded.clear();
        self.space = match job.kind {
            Kind::Commit(mut group) => {
                group.was_put_off = true;
                self.waiting.push_front(group);
                Space::None
            }
            _ if self.space == Space::Enough => Space::Short,
            _ => Space::None,
        };
    }
}

/// A new leader serves no end offset until it has adopted its epoch, and starts no deletion.
fn frees_space(record: &Record) -> bool {
    use LogEntry::{Adopt, Delete, Stored, Trim};
    match &record.entry {
        Entry::Replica(_, Stored(_, segment)) => segment.origin == Origin::Compaction,
        entry => matches!(entry, Entry::Replica(_, Adopt(_) | Delete | Trim(_))),
    }
}

fn group_commit_bytes(record_bytes: u64) -> u64 {
    (group_commit::OVERHEAD_BYTES + record_bytes).next_multiple_of(BLOCK)
}

impl Job {
    pub fn run(&mut self, files: &Files) -> io::Result<()> {
        let Self { open, head, layout, buffer, kind, emergency_bytes, free_bytes } = self;
        let takes_space = matches!(kind, Kind::Reserve(_) | Kind::Seal { .. });
        let mut write = |open: &mut OpenFile, records: &[Record]| {
            open.commit(&files.folder, *head, records, buffer)
        };
        match kind {
            Kind::Reserve(bytes) => {
                emergency::keep(&files.folder, *emergency_bytes)?;
                emergency::spend_on(&files.folder, *emergency_bytes, || open.reserve(*bytes))?;
            }
            Kind::Raise(format) => {
                *layout = write(open, &[Record::bare(Entry::Raise(*format))])?;
                files.folder.set_format(*format);
            }
            Kind::Commit(group) => {
                for (replica_id, batches) in &group.asides {
                    let copy = || aside::set_aside(&files.folder, *replica_id, batches);
                    emergency::spend_on(&files.folder, *emergency_bytes, copy)?;
                }
                group.arrange();
                *layout = emergency::spend_on(&files.folder, *emergency_bytes, || {
                    write(open, &group.records)
                })?;
                files.indexes.add(head.file, &group.records, &layout.frames);
            }
            Kind::Seal { next, spare, headroom_bytes, may_use_standby } => {
                let create = |from, bytes| OpenFile::create(&files.folder, *next, from, bytes);
                let usual = match *spare {
                    Some(spare) => create(Some(Name::Journal(spare)), *headroom_bytes),
                    None => emergency::keep(&files.folder, *emergency_bytes)
                        .and_then(|()| create(None, *headroom_bytes)),
                };
                let new = match usual {
                    Err(error) if is_full(&error) && *may_use_standby => {
                        create(Some(Name::Standby), files.options.headroom_bytes(0))?
                    }
                    new => new?,
                };
                *layout = write(open, &[Record::bare(Entry::Continue(*next))])?;
                files.indexes.add(*next, &[], &[]);
                OpenFile::seal(&*std::mem::replace(open, new).file, layout.end)?;
                keep_standby(&files.folder, &files.options)?;
            }
        }
        if takes_space {
            *free_bytes = Some(files.folder.fs.space()?.free_bytes);
        }
        Ok(())
    }
}
