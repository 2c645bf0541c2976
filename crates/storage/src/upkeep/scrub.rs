//! Reads everything, slowly and past the page cache, to find rot before a reader does.
//!
//! # Invariant
//!
//! A pass covers the checkpoints and all that each copy held when the pass came to it, so it ends
//! however fast the logs grow. Indexes and checkpoints are mended here; the rest is reported.
//!
//! It reads in order. So it does not follow pointers, but goes through the journal files that they
//! lead to. Only where one of those is flawed are they followed, to learn whose batches have rotted.

use std::collections::BTreeSet;
use std::io;
use std::ops::Bound;

use hawser_model::{CopyId, Instant, Now};

use super::checkpointer::Checkpointer;
use crate::catalog::Census;
use crate::checkpoint::Twins;
use crate::fs::{Access, BLOCK_BYTES, is_full};
use crate::journal::{Audit, Finding};
use crate::name::FileId;
use crate::segment::{Cursor, Scanner, Segment, Slots, Step};
use crate::shared::Shared;
use crate::turn::Turn;
use crate::volume::Generation;
use crate::{Completion, Options};

const BYTES_PER_TURN: u64 = 1 << 20;
/// What opening a file is reckoned to cost.
const BYTES_PER_FILE: u64 = BLOCK_BYTES as u64;

pub struct Scrub {
    credit_bytes: u64,
    resting_until: Instant,
    /// The last copy that this pass has come to, and its segments that are still to be checked.
    copy: Option<CopyId>,
    segments: Vec<Check>,
    /// The journal files that were pointed into when the pass began, and are still to be checked.
    shelved: Vec<(Generation, Audit)>,
    is_underway: bool,
    /// A segment whose index a reader found damaged. It does not wait for credit.
    urgent: Option<Check>,
    /// Not hurried twice in one pass, since damage to the segment may leave gaps in its index.
    hurried: BTreeSet<FileId>,
}

/// A segment, and how far it has been checked.
struct Check {
    copy: CopyId,
    segment: Segment,
    cursor: Cursor,
    follows_pointers: bool,
}

impl Scrub {
    pub fn new(resting_until: Instant) -> Self {
        let (copy, segments, shelved, is_underway, urgent, hurried) = Default::default();
        Self {
            credit_bytes: 0,
            resting_until,
            copy,
            segments,
            shelved,
            is_underway,
            urgent,
            hurried,
        }
    }

    pub fn earn(&mut self, options: &Options) {
        self.credit_bytes =
            (options.scrub_bytes_per_second as f64 * options.tick.as_secs_f64()).ceil() as u64;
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
            self.shelved = files_pointed_into(shared);
        }
        let mut spent_bytes = BYTES_PER_FILE;
        if let Some(check) = self.segments.last_mut() {
            spent_bytes += check.advance(shared, self.credit_bytes.min(BYTES_PER_TURN))?;
            self.segments.pop_if(|check| check.is_done());
        } else if let Some((generation, audit)) = self.shelved.pop() {
            spent_bytes += self.check_shelved(shared, generation, audit)?;
        } else if let Some(copy) = self.enter_next_copy(shared) {
            spent_bytes += check_state(shared, copy, out)?;
        } else {
            checkpointer.is_wanted |= !Twins::are_sound(&*shared.folder.fs)?;
            self.resting_until = now.instant + shared.own_share_of(shared.options.scrub_pause);
            self.is_underway = false;
            self.hurried.clear();
        }
        self.credit_bytes = self.credit_bytes.saturating_sub(spent_bytes);
        Ok(true)
    }

    /// Returns how much it checked.
    fn check_shelved(
        &mut self,
        shared: &Shared,
        generation: Generation,
        mut audit: Audit,
    ) -> io::Result<u64> {
        let from = audit.position;
        let finding = audit.advance(&shared.folder, self.credit_bytes.min(BYTES_PER_TURN))?;
        let checked_bytes = audit.position - from;
        match finding {
            Finding::SoundSoFar => self.shelved.push((generation, audit)),
            Finding::Sound => {}
            Finding::Flawed => {
                self.shelved.retain(|(its_generation, _)| *its_generation != generation);
                self.segments = segments_pointing_into(shared, generation);
            }
        }
        Ok(checked_bytes)
    }

    fn next_urgent(&mut self, shared: &Shared) -> Option<Check> {
        loop {
            let (copy, id) = shared.inbox.lock().damaged_indexes.pop_first()?;
            if let Some(segment) = find(shared, copy, id).filter(|_| self.hurried.insert(id)) {
                return Some(Check::new(copy, segment));
            }
        }
    }

    fn enter_next_copy(&mut self, shared: &Shared) -> Option<CopyId> {
        let catalog = shared.catalog.lock();
        let after = self.copy.take().map_or(Bound::Unbounded, Bound::Excluded);
        let mut logs = catalog.logs().range((after, Bound::Unbounded));
        let (&copy, log) =
            logs.find(|(_, log)| log.files().next().is_some() || log.saved.damaged)?;
        let segments = log.history.segments().values().rev();
        self.segments = segments.map(|&segment| Check::new(copy, segment)).collect();
        self.copy = Some(copy);
        self.copy
    }
}

fn files_pointed_into(shared: &Shared) -> Vec<(Generation, Audit)> {
    let catalog = shared.catalog.lock();
    let census = Census::of(&catalog);
    let files = catalog.shelf.files().iter().map(|(volume, &file)| (volume.generation(), file));
    let needed = files.filter(|&(generation, _)| census.needs(generation));
    needed.map(|(generation, file)| (generation, Audit::of(file))).collect()
}

fn segments_pointing_into(shared: &Shared, generation: Generation) -> Vec<Check> {
    let mut checks = Vec::new();
    for (&copy, log) in shared.catalog.lock().logs() {
        let segments = log.history.pointer_segments().filter(|it| it.0 == generation);
        checks.extend(segments.map(|(_, &segment)| Check::following_pointers(copy, segment)));
    }
    checks
}

fn find(shared: &Shared, copy: CopyId, segment: FileId) -> Option<Segment> {
    shared.catalog.lock().logs().get(&copy)?.history.segments().get(&segment).copied()
}

/// Returns how much it read.
fn check_state(shared: &Shared, copy: CopyId, out: &mut Vec<Completion>) -> io::Result<u64> {
    let file = shared.catalog.lock().logs().get(&copy).and_then(|log| log.saved.file);
    let has_rotted =
        file.map_or(Ok(false), |it| it.read(&shared.folder, copy).map(|it| it.is_none()))?;
    let mut catalog = shared.catalog.lock();
    if has_rotted && catalog.logs().get(&copy).is_some_and(|log| log.saved.file == file) {
        catalog.update(copy, |log| log.saved.lose());
    }
    if catalog.logs().get(&copy).is_some_and(|log| log.saved.damaged) {
        out.push(Completion::SaveNeeded { copy });
    }
    Ok(file.map_or(0, |file| file.bytes))
}

pub fn check_whole_segment(shared: &Shared, copy: CopyId, segment: Segment) -> io::Result<()> {
    let mut check = Check::following_pointers(copy, segment);
    while !check.is_done() {
        check.advance(shared, BYTES_PER_TURN)?;
    }
    Ok(())
}

impl Check {
    fn new(copy: CopyId, segment: Segment) -> Self {
        Self { copy, segment, cursor: Cursor::at_start(&segment), follows_pointers: false }
    }

    fn following_pointers(copy: CopyId, segment: Segment) -> Self {
        Self { follows_pointers: true, ..Self::new(copy, segment) }
    }

    fn is_done(&self) -> bool {
        self.cursor.position >= self.segment.bytes
    }

    /// Checks about this much more, and returns how much it was.
    fn advance(&mut self, shared: &Shared, bytes: u64) -> io::Result<u64> {
        let (folder, from) = (&shared.folder, self.cursor.position);
        if find(shared, self.copy, self.segment.id).is_none() {
            self.cursor.position = self.segment.bytes;
            return Ok(0);
        }
        let mut scanner = Scanner::open(folder, self.copy, self.segment, Access::Direct)?;
        scanner.cursor = self.cursor;
        let mut slots = Slots::new(folder, self.segment.id, from);
        // How much of the log a byte of the file stands for.
        let density = (self.segment.size() / self.segment.bytes.max(1)).max(1);
        let cost_per_byte = if self.follows_pointers { density } else { 1 };
        let end = from + bytes.div_ceil(cost_per_byte);
        let turn = Turn::begin(folder);
        while self.cursor.position < self.segment.bytes.min(end) {
            scanner.read_ahead_bytes = (end - self.cursor.position) * density;
            self.check_frame(shared, &mut scanner, &mut slots)?;
            self.cursor = scanner.cursor;
            if self.follows_pointers && turn.is_over() {
                break;
            }
        }
        if !slots.are_stored(folder, self.copy)? {
            slots
                .write(folder, self.copy)
                .or_else(|it| if is_full(&it) { Ok(()) } else { Err(it) })?;
        }
        Ok((self.cursor.position - from) * cost_per_byte)
    }

    fn check_frame(
        &self,
        shared: &Shared,
        scanner: &mut Scanner,
        slots: &mut Slots,
    ) -> io::Result<()> {
        let damage = match scanner.step()? {
            Step::Frame(frame) => {
                let Cursor { position, greatest_time, .. } = self.cursor;
                slots.add(
                    Cursor::at_batch(position, &frame.header, greatest_time),
                    frame.end_position(),
                );
                let is_read = frame.pointer.is_none() || self.follows_pointers;
                (is_read && scanner.body(&frame)?.is_none())
                    .then(|| frame.header.base..frame.header.end())
            }
            Step::Damage(range) => Some(range),
            Step::End => None,
        };
        damage
            .into_iter()
            .for_each(|range| shared.report_damage(self.copy, self.segment.id, range));
        Ok(())
    }
}
