//! The scrub: reads the whole disk, slowly and with direct I/O, to find corruption before a reader
//! does.
//!
//! # Invariant
//!
//! A pass covers the checkpoints and all that each replica held when the pass reached it, so it
//! ends however fast the logs grow. Corrupt indexes and checkpoints are repaired here; other
//! corruption is reported. A restart resumes the pass, and the rate grows with the amount of data.

mod bookmark;

use std::collections::BTreeSet;
use std::io;
use std::ops::Bound;

use hawser_model::{Instant, Now, ReplicaId, Timestamp};

use self::bookmark::Bookmark;
use super::checkpointer::Checkpointer;
use crate::catalog::Log;
use crate::checkpoint::CheckpointFiles;
use crate::fs::{Access, BLOCK_BYTES, is_full};
use crate::name::FileId;
use crate::segment::{Corruption, Cursor, Scanner, Segment, Slots, Step};
use crate::shared::Shared;
use crate::{Completion, Options, ScrubProgress};

const BYTES_PER_TURN: u64 = 1 << 20;
/// The cost that is charged for opening a file, in bytes read.
const BYTES_PER_FILE: u64 = BLOCK_BYTES as u64;

/// A crash sets the pass back by at most this many ticks.
const TICKS_PER_BOOKMARK: u32 = 3;

#[derive(Default)]
pub struct Scrub {
    /// The bytes that may still be read in this tick.
    credit_bytes: u64,
    /// The bytes that the disk held when the pass began or was resumed.
    total_bytes: u64,
    bookmark: Bookmark,
    /// What the bookmark's file holds. `None` until that has been read.
    stored: Option<Bookmark>,
    ticks_since_stored: u32,
    completed_at: Option<Timestamp>,
    reported: ScrubProgress,
    resting_until: Instant,
    /// The last replica that this pass has come to, and its segments that are still to be checked.
    replica_id: Option<ReplicaId>,
    segments: Vec<Check>,
    is_underway: bool,
    /// A segment in which, or in whose index, a reader found corruption. It is checked at once,
    /// ignoring the rate limit.
    urgent: Option<Check>,
    /// The segments that were checked urgently in this pass. None is checked so twice, since a
    /// corrupt segment may leave holes in its index.
    hurried: BTreeSet<FileId>,
}

/// A segment, and how far it has been checked.
struct Check {
    replica_id: ReplicaId,
    segment: Segment,
    cursor: Cursor,
}

impl Scrub {
    pub fn new(resting_until: Instant) -> Self {
        Self { resting_until, ..Self::default() }
    }

    /// Renews the read budget for the next tick, stores the bookmark and reports the progress.
    pub fn tick(&mut self, shared: &Shared, out: &mut Vec<Completion>) -> io::Result<()> {
        let rate = bytes_per_second(&shared.options, self.total_bytes);
        self.credit_bytes = (rate * shared.options.tick.as_secs_f64()).ceil() as u64;
        if self.stored.is_some_and(|stored| stored != self.bookmark) {
            self.ticks_since_stored += 1;
            if self.ticks_since_stored >= TICKS_PER_BOOKMARK {
                self.bookmark.store(&shared.folder)?;
                (self.stored, self.ticks_since_stored) = (Some(self.bookmark), 0);
            }
        }
        let progress = ScrubProgress {
            checked_bytes: self.bookmark.checked_bytes,
            total_bytes: self.total_bytes,
            completed_at: self.completed_at,
        };
        if std::mem::replace(&mut self.reported, progress) != progress {
            out.push(Completion::Scrubbing(progress));
        }
        Ok(())
    }

    pub fn work(
        &mut self,
        shared: &Shared,
        now: Now,
        checkpointer: &mut Checkpointer,
        out: &mut Vec<Completion>,
    ) -> io::Result<bool> {
        if let Some(mut check) = self.urgent.take().or_else(|| self.next_urgent(shared)) {
            check.advance(shared, BYTES_PER_TURN)?;
            self.urgent = Some(check).filter(|check| !check.is_done());
            return Ok(true);
        }
        if self.credit_bytes == 0 || now.instant < self.resting_until {
            return Ok(false);
        }
        if !std::mem::replace(&mut self.is_underway, true) {
            self.begin_pass(shared)?;
        }
        let mut spent_bytes = BYTES_PER_FILE;
        if let Some(check) = self.segments.last_mut() {
            let checked_bytes = check.advance(shared, self.credit_bytes.min(BYTES_PER_TURN))?;
            spent_bytes += checked_bytes;
            self.bookmark.checked_bytes += checked_bytes;
            self.bookmark.place = Some((check.replica_id, check.segment.id, check.cursor));
            self.segments.pop_if(|check| check.is_done());
        } else if let Some(replica_id) = self.enter_next_replica(shared) {
            spent_bytes += check_state(shared, replica_id, out)?;
        } else {
            checkpointer.is_wanted |= !CheckpointFiles::are_intact(&*shared.folder.fs)?;
            self.resting_until = now.instant + shared.staggered(shared.options.scrub_pause);
            (self.is_underway, self.completed_at) = (false, Some(now.wall));
            (self.bookmark, self.ticks_since_stored) = (Bookmark::default(), 0);
            self.hurried.clear();
        }
        self.credit_bytes = self.credit_bytes.saturating_sub(spent_bytes);
        Ok(true)
    }

    /// The first pass after the disk is opened goes on from the bookmark.
    fn begin_pass(&mut self, shared: &Shared) -> io::Result<()> {
        self.total_bytes = shared.catalog.lock().logs().values().map(Log::bytes).sum();
        if self.stored.is_none() {
            self.bookmark = Bookmark::load(&shared.folder)?;
            self.stored = Some(self.bookmark);
        }
        let Some((replica_id, segment, cursor)) = self.bookmark.place else {
            self.bookmark = Bookmark::default();
            return Ok(());
        };
        self.replica_id = Some(replica_id);
        if let Some(log) = shared.catalog.lock().logs().get(&replica_id) {
            let rest = log.history.segments().range(segment..).rev();
            self.segments = rest.map(|(_, &segment)| Check::new(replica_id, segment)).collect();
        }
        let begun = self.segments.last_mut().filter(|check| check.segment.id == segment);
        begun.map_or(Ok(()), |check| check.skip_to(shared, cursor))
    }

    fn next_urgent(&mut self, shared: &Shared) -> Option<Check> {
        loop {
            let (replica_id, id) = shared.inbox.lock().suspect_segments.pop_first()?;
            if let Some(segment) = find(shared, replica_id, id).filter(|_| self.hurried.insert(id))
            {
                return Some(Check::new(replica_id, segment));
            }
        }
    }

    fn enter_next_replica(&mut self, shared: &Shared) -> Option<ReplicaId> {
        let catalog = shared.catalog.lock();
        let after = self.replica_id.take().map_or(Bound::Unbounded, Bound::Excluded);
        let mut logs = catalog.logs().range((after, Bound::Unbounded));
        let (&replica_id, log) =
            logs.find(|(_, log)| log.files().next().is_some() || log.saved.corrupt)?;
        let segments = log.history.segments().values().rev();
        self.segments = segments.map(|&segment| Check::new(replica_id, segment)).collect();
        self.replica_id = Some(replica_id);
        self.replica_id
    }
}

/// Twice what ends a pass within `scrub_period`, which leaves time for what the logs gain meanwhile.
fn bytes_per_second(options: &Options, total_bytes: u64) -> f64 {
    if options.scrub_bytes_per_second == 0 {
        return 0.0;
    }
    let needed = total_bytes as f64 / options.scrub_period.max(options.tick).as_secs_f64();
    (2.0 * needed).max(options.scrub_bytes_per_second as f64)
}

fn find(shared: &Shared, replica_id: ReplicaId, segment: FileId) -> Option<Segment> {
    shared.catalog.lock().logs().get(&replica_id)?.history.segments().get(&segment).copied()
}

/// Checks a replica's saved producer state, and returns the number of bytes read.
fn check_state(
    shared: &Shared,
    replica_id: ReplicaId,
    out: &mut Vec<Completion>,
) -> io::Result<u64> {
    let file = shared.catalog.lock().logs().get(&replica_id).and_then(|log| log.saved.file);
    let is_corrupt =
        file.map_or(Ok(false), |it| it.read(&shared.folder, replica_id).map(|it| it.is_none()))?;
    let mut catalog = shared.catalog.lock();
    if is_corrupt && catalog.logs().get(&replica_id).is_some_and(|log| log.saved.file == file) {
        catalog.update(replica_id, |log| log.saved.lose());
    }
    if catalog.logs().get(&replica_id).is_some_and(|log| log.saved.corrupt) {
        out.push(Completion::SaveNeeded { replica_id });
    }
    Ok(file.map_or(0, |file| file.bytes))
}

pub fn check_whole_segment(
    shared: &Shared,
    replica_id: ReplicaId,
    segment: Segment,
) -> io::Result<()> {
    let mut check = Check::new(replica_id, segment);
    while !check.is_done() {
        check.advance(shared, BYTES_PER_TURN)?;
    }
    Ok(())
}

impl Check {
    fn new(replica_id: ReplicaId, segment: Segment) -> Self {
        Self { replica_id, segment, cursor: Cursor::at_start(&segment) }
    }

    /// A crash may have made recovery write the segment's end again, so the cursor is taken only if
    /// a frame still begins there, or the segment ends there.
    fn skip_to(&mut self, shared: &Shared, cursor: Cursor) -> io::Result<()> {
        let mut scanner =
            Scanner::open(&shared.folder, self.replica_id, self.segment, Access::Direct)?;
        scanner.cursor = cursor;
        if !matches!(scanner.step()?, Step::Corruption(_)) {
            self.cursor = cursor;
        }
        Ok(())
    }

    fn is_done(&self) -> bool {
        self.cursor.position >= self.segment.bytes
    }

    /// Checks about this many more bytes, and returns how many it did check.
    fn advance(&mut self, shared: &Shared, bytes: u64) -> io::Result<u64> {
        let (folder, from) = (&shared.folder, self.cursor.position);
        if find(shared, self.replica_id, self.segment.id).is_none() {
            self.cursor.position = self.segment.bytes;
            return Ok(0);
        }
        let mut scanner = Scanner::open(folder, self.replica_id, self.segment, Access::Direct)?;
        scanner.cursor = self.cursor;
        let mut slots = Slots::new(folder, self.segment.id, from);
        let end = from + bytes;
        while self.cursor.position < self.segment.bytes.min(end) {
            scanner.read_ahead_bytes = end - self.cursor.position;
            self.check_frame(shared, &mut scanner, &mut slots)?;
            self.cursor = scanner.cursor;
        }
        if !slots.are_stored(folder, self.replica_id)? {
            slots
                .write(folder, self.replica_id)
                .or_else(|it| if is_full(&it) { Ok(()) } else { Err(it) })?;
        }
        Ok(self.cursor.position - from)
    }

    fn check_frame(
        &self,
        shared: &Shared,
        scanner: &mut Scanner,
        slots: &mut Slots,
    ) -> io::Result<()> {
        let corruption = match scanner.step()? {
            Step::Frame(frame) => {
                let Cursor { position, greatest_time, .. } = self.cursor;
                slots.add(
                    Cursor::at_batch(position, &frame.header, greatest_time),
                    frame.end_position(),
                );
                scanner.body(&frame)?.is_none().then(|| Corruption::of_body(frame.header))
            }
            Step::Corruption(corruption) => Some(corruption),
            Step::End => None,
        };
        corruption.into_iter().for_each(|corruption| {
            shared.report_corruption(self.replica_id, self.segment.id, corruption)
        });
        Ok(())
    }
}
