//! A walk reads a range of one replica's batches in order, from segments or from memory.
//!
//! # Invariant
//!
//! A batch is returned only once its header and body have passed their checksums, and none is
//! skipped silently: a walk that meets corruption reports it, and stops there. Files are read
//! without a lock, so one may be deleted meanwhile; the catalog then says what became of its range.

use std::io;
use std::ops::{ControlFlow, Range};

use hawser_model::{Offset, ReplicaId, Timestamp};
use hawser_protocol::batch::{Batch, BatchHeader, PREFIX_BYTES};

use crate::catalog::Location;
use crate::fs::Access;
use crate::segment::{BEFORE_ALL_TIME, Corruption, Index, Scanner, Segment, Step};
use crate::shared::Shared;
use crate::turn::Turn;
use crate::{ReadError, WorkQueue};

const MOST_READ_AHEAD_BYTES: u64 = 4 << 20;

pub struct Walk<'a> {
    shared: &'a Shared,
    replica_id: ReplicaId,
    /// What is left to go through.
    pub range: Range<Offset>,
    pub access: Access,
    /// The walk stops before exceeding this many bytes, but returns at least one batch. A walk with
    /// such a limit also stops once it has spent long on one segment after another.
    pub max_bytes: u64,
    /// Batches with no record this late are passed over.
    pub earliest: Timestamp,
    /// Whether to include batches before the log start offset that have not been deleted yet.
    pub includes_trimmed: bool,
    bytes: u64,
    pause: Option<Pause<'a>>,
}

/// When a walk that will be resumed stops. The batches that it passes over count too.
struct Pause<'a> {
    /// It does not stop before it has got past this offset.
    from: Offset,
    most_bytes: u64,
    seen_bytes: u64,
    /// Begins at the first batch, since the seek before it is repeated by every piece.
    turn: Option<Turn<'a>>,
}

/// Breaks when the walk is over.
type Flow = ControlFlow<()>;

impl<'a> Walk<'a> {
    pub fn new(shared: &'a Shared, replica_id: ReplicaId, range: Range<Offset>) -> Self {
        Self {
            shared,
            replica_id,
            range,
            access: Access::Buffered,
            max_bytes: u64::MAX,
            earliest: BEFORE_ALL_TIME,
            includes_trimmed: false,
            bytes: 0,
            pause: None,
        }
    }

    /// Makes it stop once it has gone through this many bytes, or has taken long.
    pub fn pause_after(&mut self, most_bytes: u64) {
        self.pause = Some(Pause { from: self.range.start, most_bytes, seen_bytes: 0, turn: None });
    }

    /// All that [`Self::run`] hands over, and how it ended.
    pub fn collect(&mut self) -> io::Result<(Vec<Batch>, Result<(), ReadError>)> {
        let mut batches = Vec::new();
        let walked = self.run(|batch| {
            batches.push(batch);
            Flow::Continue(())
        })?;
        Ok((batches, walked))
    }

    /// Afterwards, all before the start of `range` has been gone through, even on an error.
    pub fn run(
        &mut self,
        mut visit: impl FnMut(Batch) -> Flow,
    ) -> io::Result<Result<(), ReadError>> {
        let turn = Turn::begin(&self.shared.folder);
        while !self.range.is_empty() {
            let flow = match self.locate() {
                Ok(Location::Memory(batches)) => self.walk_memory(batches, &mut visit),
                Ok(Location::Segment { segment, end }) => {
                    self.walk_segment(segment, end, &mut visit)?
                }
                Err(error) => return Ok(Err(error)),
            };
            if flow.is_break() || self.may_stop() && turn.is_over() {
                break;
            }
        }
        Ok(Ok(()))
    }

    fn locate(&self) -> Result<Location, ReadError> {
        let catalog = self.shared.catalog.lock();
        let log = catalog.logs().get(&self.replica_id);
        let log = log.filter(|log| self.includes_trimmed || self.range.start >= log.start);
        let log = log.ok_or(ReadError::Gone)?;
        log.locate(self.range.start, self.wanted_bytes()).ok_or(ReadError::Missing)
    }

    fn wanted_bytes(&self) -> u64 {
        self.max_bytes.saturating_sub(self.bytes).min(MOST_READ_AHEAD_BYTES)
    }

    fn walk_memory(&mut self, batches: Vec<Batch>, visit: &mut impl FnMut(Batch) -> Flow) -> Flow {
        for batch in batches {
            if self.wants(&batch.header, batch.size())? {
                self.hand_over(batch, visit)?;
            }
        }
        Flow::Continue(())
    }

    fn walk_segment(
        &mut self,
        segment: Segment,
        extent_end: Offset,
        visit: &mut impl FnMut(Batch) -> Flow,
    ) -> io::Result<Flow> {
        if segment.greatest_time < self.earliest {
            self.pass(extent_end);
            return Ok(Flow::Continue(()));
        }
        let mut scanner = self.open(segment)?;
        while self.range.start < extent_end.min(self.range.end) {
            scanner.read_ahead_bytes = self.read_ahead_bytes();
            match self.step(&mut scanner, extent_end, visit)? {
                Stride::Taken(Flow::Continue(())) => {}
                Stride::Taken(over) => return Ok(over),
                Stride::Corruption(corruption) => {
                    let range = corruption.range.clone();
                    self.shared.report_corruption(self.replica_id, segment.id, corruption);
                    self.have_scrubbed(segment);
                    if range.end > self.range.start {
                        self.pass(range.start.min(extent_end));
                        break;
                    }
                }
            }
        }
        Ok(Flow::Continue(()))
    }

    fn open(&self, segment: Segment) -> io::Result<Scanner> {
        let folder = &self.shared.folder;
        let mut scanner = Scanner::open(folder, self.replica_id, segment, self.access)?;
        scanner.read_ahead_bytes = self.read_ahead_bytes();
        let mut index = Index::open(folder, self.replica_id, &segment)?;
        scanner.seek(&mut index, |to| {
            to.offset <= self.range.start || to.greatest_time < self.earliest
        })?;
        if index.is_corrupt {
            self.have_scrubbed(segment);
        }
        Ok(scanner)
    }

    /// The scrub rebuilds a corrupt index, and finds whatever else is corrupt in the segment.
    fn have_scrubbed(&self, segment: Segment) {
        self.shared.inbox.lock().suspect_segments.insert((self.replica_id, segment.id));
        self.shared.wake(WorkQueue::Maintenance);
    }

    /// Allows for framing, and for beginning an index interval too early. A search usually ends at
    /// once, so it reads ahead only as much as it has already gone through.
    fn read_ahead_bytes(&self) -> u64 {
        let so_far = self.pause.as_ref().map_or(u64::MAX, |pause| pause.seen_bytes);
        let wanted = self.wanted_bytes().min(so_far);
        wanted + wanted / 16 + self.shared.folder.label.index_interval_bytes
    }

    fn step(
        &mut self,
        scanner: &mut Scanner,
        extent_end: Offset,
        visit: &mut impl FnMut(Batch) -> Flow,
    ) -> io::Result<Stride> {
        let frame = match scanner.step()? {
            Step::Corruption(corruption) => return Ok(Stride::Corruption(corruption)),
            Step::Frame(frame) if frame.header.base < extent_end => frame,
            Step::Frame(_) | Step::End => {
                self.pass(extent_end);
                return Ok(Stride::Taken(Flow::Continue(())));
            }
        };
        let header = frame.header;
        let wanted = self.wants(&header, PREFIX_BYTES + frame.body_bytes as usize);
        if wanted != ControlFlow::Continue(true) {
            return Ok(Stride::Taken(wanted.map_continue(drop)));
        }
        Ok(match scanner.body(&frame)? {
            Some(body) => Stride::Taken(self.hand_over(Batch { header, body }, visit)),
            None => Stride::Corruption(Corruption::of_body(header)),
        })
    }

    fn may_stop(&self) -> bool {
        self.bytes > 0 && self.max_bytes < u64::MAX
    }

    fn is_pause_due(&mut self, next_bytes: usize) -> bool {
        let Some(pause) = &mut self.pause else { return false };
        let turn = pause.turn.get_or_insert_with(|| Turn::begin(&self.shared.folder));
        pause.seen_bytes += next_bytes as u64;
        self.range.start > pause.from && (pause.seen_bytes > pause.most_bytes || turn.is_over())
    }

    /// Whether to hand over the next batch, to pass over it, or to stop before it.
    fn wants(&mut self, header: &BatchHeader, size: usize) -> ControlFlow<(), bool> {
        self.pass(header.base);
        if header.base >= self.range.end
            || self.bytes > 0 && self.bytes + size as u64 > self.max_bytes
            || self.is_pause_due(size)
        {
            return ControlFlow::Break(());
        }
        if header.contents.max_timestamp < self.earliest {
            self.pass(header.end());
        }
        ControlFlow::Continue(header.end() > self.range.start && !self.range.is_empty())
    }

    fn hand_over(&mut self, batch: Batch, visit: &mut impl FnMut(Batch) -> Flow) -> Flow {
        self.bytes += batch.size() as u64;
        self.range.start = batch.header.end();
        visit(batch)
    }

    /// Records that there is nothing more to return before this offset.
    fn pass(&mut self, offset: Offset) {
        self.range.start = self.range.start.max(offset.min(self.range.end));
    }
}

enum Stride {
    Taken(Flow),
    Corruption(Corruption),
}
