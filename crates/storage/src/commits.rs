//! The one write path: decides when the journal takes a group commit, or goes on in a new file.
//! Its [`Request`]s are the broker's writes and the results of background work, not
//! Kafka's requests.
//!
//! # Invariant
//!
//! Requests become durable in the order in which they came, and reach the catalog and are answered
//! only then. The broker sends batches only against its credit, and the journal takes space only by
//! a grant of the [allocator](crate::allocator). So a request waits for space only if something else
//! has taken more than the reserve makes up for. The disk is then read-only.

mod aside;
mod brake;
pub mod cadence;
mod findings;
mod order;
mod request;
pub mod rewrite;
pub mod sealing;

use std::collections::VecDeque;
use std::io;
use std::mem::take;
use std::time::Duration;

use bytes::BytesMut;
use hawser_format::FeatureLevel;
use hawser_model::{Instant, ReplicaId};

use self::brake::Brake;
use self::cadence::{Cadence, Commit};
use self::order::Order;
pub use self::request::{Request, Serial};
use self::sealing::Sealing;
use crate::allocator::{Allocator, Class};
use crate::catalog::Catalog;
use crate::command::Completion;
use crate::files::Files;
use crate::fs::BLOCK;
use crate::journal::group_commit::Layout;
use crate::journal::{Draft, OpenFile, Size, Uncached};
use crate::name::{JournalId, JournalPosition, Name};
use crate::pacer::Pacer;
use crate::record::{Entry, Record};
use crate::reserve::Grant;

/// Keeps a group commit short and its buffer small. A single request may be larger.
const USUAL_GROUP_COMMIT_BYTES: u64 = 4 << 20;
/// One may be as much larger as takes this much longer than a small one, so that a device spends less of its time
/// on flushes. Otherwise slow fsyncs would bound its bandwidth.
const LONG_GROUP_COMMIT: Duration = Duration::from_millis(64);
const SMALL_GROUP_COMMIT_BYTES: u64 = 1 << 20;
/// A small one that takes longer has met a stall.
const LONGEST_SMALL_GROUP_COMMIT: Duration = Duration::from_millis(250);
const MOST_GROUP_COMMIT_BYTES: u64 = 16 << 20;
/// A group commit makes room at once for the records of so many requests.
const MOST_FORESEEN_REQUESTS: usize = 64;
/// Writes wait rather than let a checkpoint be later than this, since recovery replays those files.
const MOST_FILES_AWAITING_CHECKPOINT: usize = 3;
/// Sealing a file holds writes up for three to six fsyncs. So for this many times as long as that took, they go
/// ahead of sealing the next for its age. A slow device would otherwise do little else.
const REST_PER_SEALING: u32 = 10;
/// Bounds that rest, since sealing also seems slow if the disk hung meanwhile.
const LONGEST_REST: Duration = Duration::from_secs(30);

pub struct Commits {
    open: OpenFile,
    opened_at: Instant,
    sealing_rests_until: Instant,
    next_file: JournalId,
    pub sealing: Sealing,
    /// Freed journal files and outlines that can be reused, each with the time when it was freed.
    /// Each keeps its index meanwhile, or a read of the batches around it would rebuild that.
    pub spares: VecDeque<(Name, Instant)>,
    /// The journal file that was the head's at the last checkpoint. Recovery replays from there.
    pub checkpointed: JournalId,
    /// How many files may be sealed after that before another checkpoint is due.
    pub grace_files: usize,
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
    pub cadence: Cadence,
    pub uncached: Uncached,
    pub order: Order,
    buffer: BytesMut,
    /// The next group commit takes no more requests once it has this size.
    ample_bytes: u64,
    /// How long the last small one took.
    small_took: Duration,
    /// The cluster's feature level. No request is written until the disk has reached it.
    level: FeatureLevel,
}

/// What has been learnt about free space since the last tick.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Space {
    Enough,
    /// There was no space for a new file.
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
    uncached: Uncached,
    order: Order,
    grant: Grant,
}

enum Kind {
    Commit(Request),
    /// A group commit of one block, which raises the disk's feature level.
    Raise(FeatureLevel),
    /// Ends the open file, and goes on in the file `next`.
    Seal {
        next: JournalId,
        source: Source,
        /// Whether the rest of the open file is erased at once, and not by maintenance.
        erases: bool,
    },
}

/// What the next file is made of.
enum Source {
    Draft(Draft),
    Spares(Vec<Name>, Size),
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
            sealing_rests_until: now,
            next_file,
            sealing: Sealing::default(),
            spares: VecDeque::new(),
            checkpointed,
            grace_files: 0,
            waiting: VecDeque::new(),
            submitted: Serial::default(),
            applied: Serial::default(),
            space: Space::Enough,
            has_changes: catalog.head().byte > BLOCK,
            must_free_space: false,
            stranded: Vec::new(),
            brake: Brake::default(),
            cadence: Cadence::default(),
            uncached: Uncached::new(&catalog.options),
            order: Order::default(),
            buffer: BytesMut::new(),
            ample_bytes: USUAL_GROUP_COMMIT_BYTES,
            small_took: Duration::ZERO,
            level: catalog.contents.level,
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

    /// A checkpoint that does not fit holds up writes as surely as a journal that cannot grow.
    pub fn is_read_only(&self, catalog: &Catalog, allocator: &Allocator) -> bool {
        self.is_out_of_space() || allocator.was_refused() && self.waits_for_checkpoint(catalog)
    }

    /// Whether what is left of the open file should be kept for trims and deletes.
    pub fn is_nearly_out_of_space(&self, catalog: &Catalog) -> bool {
        self.space != Space::Enough && self.is_nearly_used_up(catalog)
    }

    /// A file is sealed with this much room left, so that small changes still fit if that fails.
    fn kept_room(catalog: &Catalog) -> Size {
        let least = Size::least(&catalog.options);
        Size { journal: least.journal / 8, outline: least.outline / 8 }
    }

    fn is_nearly_used_up(&self, catalog: &Catalog) -> bool {
        !self.open.fits(catalog.head().byte, self.first_size() + Self::kept_room(catalog))
    }

    /// Whether recovery's own writes are still waiting for space.
    pub fn is_recovering(&self) -> bool {
        self.applied == Serial::default() && self.open.has_repairs()
    }

    pub fn files_awaiting_checkpoint(&self, catalog: &Catalog) -> usize {
        catalog.contents.sealed.range(self.checkpointed..).skip(self.grace_files).count()
    }

    pub fn waits_for_checkpoint(&self, catalog: &Catalog) -> bool {
        !self.open.fits(catalog.head().byte, self.first_size()) && !self.may_seal(catalog)
    }

    /// Lets what failed for lack of space be tried again.
    pub fn tick(&mut self, must_free_space: bool) {
        (self.space, self.must_free_space) = (Space::Enough, must_free_space);
        // The buffer is released once no group commit has used it for a whole tick.
        if self.buffer.is_empty() {
            self.buffer = BytesMut::new();
        }
        self.buffer.clear();
    }

    pub fn next_job(
        &mut self,
        catalog: &mut Catalog,
        allocator: &Allocator,
        now: Instant,
    ) -> Option<Job> {
        let rewrite = self.choose_rewrite(catalog, allocator);
        let is_rewrite = rewrite.is_some();
        let kind = rewrite.or_else(|| self.choose(catalog, allocator, now))?;
        let (open, head, buffer) = (self.open.clone(), catalog.head(), take(&mut self.buffer));
        let least = Size::least(&catalog.options);
        let frees_open_file = matches!(kind, Kind::Seal { source: Source::Spares(_, size), .. } if size == least)
            && self.is_in_the_way(catalog);
        let class = if is_rewrite || frees_open_file || self.is_recovering() {
            Class::Freeing
        } else {
            Class::Live
        };
        Some(Job {
            open,
            head,
            layout: Layout::default(),
            buffer,
            kind,
            uncached: self.uncached.clone(),
            order: self.order.alternate(),
            grant: allocator.grant(class),
        })
    }

    /// The space that the open file has, used or not.
    pub fn open_file_bytes(&self) -> u64 {
        self.open.size.journal
    }

    /// Deleted batches in the open file cannot be freed until it is sealed.
    fn is_in_the_way(&self, catalog: &Catalog) -> bool {
        self.must_free_space && self.open.is_oversized(&catalog.options) && self.has_changes
    }

    fn first_size(&self) -> Size {
        self.waiting.front().map(|first| first.size).unwrap_or_default()
    }

    /// The journal takes no group commit before this time.
    pub fn next_commit_at(&self) -> Instant {
        self.cadence.next_at.max(self.brake.until)
    }

    /// A rewrite frees space as sorting does, so it may use all of the reserve. A request
    /// that has its space already goes first, since a failed attempt may have left bytes at the head.
    fn choose_rewrite(&mut self, catalog: &mut Catalog, allocator: &Allocator) -> Option<Kind> {
        let has_space = |request: &Request| self.open.fits(catalog.head().byte, request.size);
        if self.stranded.is_empty() || self.waiting.front().is_some_and(has_space) {
            return None;
        }
        let records = rewrite::records(catalog.filed(), &self.stranded);
        let mut request = Request::internal(records, None);
        if !self.open.fits(catalog.head().byte, request.size) {
            let size = Size::least(&catalog.options).holding(request.size);
            return self.seal(catalog, allocator, size);
        }
        self.stranded.clear();
        request.serial = self.applied;
        Some(Kind::Commit(request))
    }

    /// Before any group commit, a file that is due is sealed. Unless there is space to spare, the
    /// next file is only as large as the first request needs.
    fn choose(
        &mut self,
        catalog: &mut Catalog,
        allocator: &Allocator,
        now: Instant,
    ) -> Option<Kind> {
        let (options, head, first) = (&catalog.options, catalog.head().byte, self.first_size());
        if self.space == Space::None || self.waits_for_checkpoint(catalog) {
            return None;
        }
        let least = Size::least(options);
        let is_old = (self.has_changes || self.open.is_oversized(options))
            && now - self.opened_at >= options.journal_file_age
            && (self.waiting.is_empty() || now >= self.sealing_rests_until);
        let is_due = is_old || head > BLOCK && self.is_nearly_used_up(catalog);
        let is_first_try = self.space == Space::Enough;
        if self.may_seal(catalog) {
            if is_first_try && self.is_in_the_way(catalog) {
                return self.seal(catalog, allocator, least);
            } else if is_first_try && is_due || !self.open.fits(head, first) {
                if !allocator.is_tight()
                    && let Some(draft) = self.sealing.take_draft(self.next_file, first)
                {
                    let source = Source::Draft(draft);
                    return Some(Kind::Seal { next: draft.id, source, erases: false });
                }
                let usual = self.open.next_size(head, now - self.opened_at, first, options);
                let has_space = !allocator.is_full() && usual.total() <= allocator.spare_bytes();
                let size = if has_space { usual } else { least.holding(first) };
                return self.seal(catalog, allocator, size);
            }
        }
        if now < self.next_commit_at() {
            return None;
        } else if catalog.contents.level < self.level {
            return Some(Kind::Raise(self.level));
        }
        let mut group = self.waiting.pop_front()?;
        let later = self.waiting.iter().map(|it| it.records.len()).take(MOST_FORESEEN_REQUESTS);
        group.records.reserve_exact(later.sum::<usize>() + 1);
        while group.size.journal < self.ample_bytes
            && let Some(next) =
                self.waiting.pop_front_if(|next| self.open.fits(head, group.size + next.size))
        {
            group.absorb(next);
        }
        Some(Kind::Commit(group))
    }

    fn seal(&mut self, catalog: &mut Catalog, allocator: &Allocator, size: Size) -> Option<Kind> {
        self.may_seal(catalog).then(|| Kind::Seal {
            next: self.next_file,
            source: Source::Spares(self.take_spares(catalog, size), size),
            erases: allocator.is_tight(),
        })
    }

    /// A file of the least size may stay open for ever, so it is never one that holds deleted batches.
    fn take_spares(&mut self, catalog: &mut Catalog, size: Size) -> Vec<Name> {
        let may_reuse = size.journal > Size::least(&catalog.options).journal;
        let spares = [true, false].into_iter().filter(|_| may_reuse).filter_map(|is_journal| {
            let mut spares = self.spares.iter();
            let place = spares.position(|it| matches!(it.0, Name::Journal(_)) == is_journal)?;
            Some(self.spares.remove(place)?.0)
        });
        spares.inspect(|it| catalog.garbage.extend(it.index())).collect()
    }

    fn may_seal(&self, catalog: &Catalog) -> bool {
        self.files_awaiting_checkpoint(catalog) < MOST_FILES_AWAITING_CHECKPOINT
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
            Kind::Raise(level) => {
                let records = vec![Record::bare(Entry::Raise(level))];
                catalog.apply(records, &job.layout).expect("it concerns no replica");
            }
            Kind::Seal { next, erases, .. } => {
                catalog.contents.head.byte = job.layout.end;
                self.sealing.note_sealed((!erases).then(|| catalog.head()), began_at);
                catalog.continue_in(next);
                self.next_file = next.next();
                self.sealing.are_files_filling =
                    began_at - self.opened_at < catalog.options.journal_file_age;
                self.opened_at = began_at;
                self.sealing_rests_until = began_at + (took * REST_PER_SEALING).min(LONGEST_REST);
                self.has_changes = false;
            }
            Kind::Commit(group) => {
                let batches =
                    group.records.iter().filter(|it| matches!(it.entry, Entry::Appended(..)));
                let (bytes, batches) = (job.layout.end - job.head.byte, batches.count());
                pacer.note_commit(began_at, took, bytes, batches);
                let background_bytes = pacer.background_bytes();
                let is_wider = self.cadence.note_commit(Commit {
                    began_at,
                    took,
                    bytes,
                    batches,
                    background_bytes,
                });
                if is_wider {
                    pacer.note_wider_spacing();
                }
                self.brake.note_commit(began_at, bytes, &catalog.options);
                if bytes <= SMALL_GROUP_COMMIT_BYTES {
                    self.small_took = took.min(LONGEST_SMALL_GROUP_COMMIT);
                }
                let growth = (self.small_took + LONG_GROUP_COMMIT).div_duration_f64(took);
                self.ample_bytes = ((bytes as f64 * growth) as u64)
                    .clamp(USUAL_GROUP_COMMIT_BYTES, MOST_GROUP_COMMIT_BYTES);
                self.has_changes |= !group.records.is_empty();
                self.sealing.last_write_at = Some(began_at);
                self.applied = group.serial;
                group.apply(catalog, &job.layout, out);
            }
        }
    }

    /// Takes back a job that found no free space.
    pub fn put_off(&mut self, job: Job) {
        self.stranded.clear();
        self.space = match job.kind {
            Kind::Commit(group) => {
                self.waiting.push_front(group);
                Space::None
            }
            _ if self.space == Space::Enough => Space::Short,
            _ => Space::None,
        };
    }
}

impl Job {
    pub fn run(&mut self, files: &Files) -> io::Result<()> {
        let Self { open, head, layout, buffer, kind, uncached, order, grant } = self;
        let folder = &files.folder;
        let mut write = |open: &mut OpenFile, records: &[Record]| {
            folder
                .reserve
                .spend(*grant, 0, || open.commit(folder, *head, records, uncached, buffer))
        };
        match kind {
            Kind::Raise(level) => {
                *layout = write(open, &[Record::bare(Entry::Raise(*level))])?;
                files.folder.set_level(*level);
            }
            Kind::Commit(group) => {
                for (replica_id, batches) in &group.asides {
                    aside::set_aside(folder, *grant, *replica_id, batches)?;
                }
                group.arrange(order);
                *layout = write(open, &group.records)?;
                files.indexes.add(head.file, &group.records, &layout.frames);
            }
            Kind::Seal { next, source, erases } => {
                let new = match source {
                    Source::Draft(draft) => {
                        folder.reserve.spend(*grant, 0, || OpenFile::of_draft(folder, *draft))?
                    }
                    Source::Spares(spares, size) => {
                        let new_bytes = if spares.is_empty() { size.total() } else { BLOCK };
                        let create = || OpenFile::create(folder, *next, *size, spares);
                        folder.reserve.spend(*grant, new_bytes, create)?
                    }
                };
                *layout = write(open, &[Record::bare(Entry::Continue(*next))])?;
                files.indexes.add(*next, &[], &[]);
                *open = new;
                if *erases {
                    OpenFile::seal(folder, head.file.at(layout.end))?;
                    folder.reserve.replenish(*grant)?;
                }
            }
        }
        Ok(())
    }
}
