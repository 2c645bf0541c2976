//! Serves many reads of unsorted batches by one pass over the journal.
//!
//! A replica's small batches lie among those of all the others, so by itself it would take a read of
//! the device for each. A sweep begins at the read that is furthest behind, and goes on step by step. It
//! reads neighbouring runs together, and gives each to its walk, which verifies it as if it had read it.
//!
//! A quiet replica's megabyte spans far more of the journal than a busy one's. So that the same stretch
//! is not read again and again, a sweep ends soon after its first read is full, and *holds back* the
//! reads that are ahead of it.
//!
//! # Invariant
//!
//! A read is held back only for one that is less than [`NEAR_FILES`] behind it, and whose reader moves
//! on. Each sweep gets at least one read further. It keeps no more bytes than its reads asked for, but
//! for one run each.

use std::io;
use std::time::Duration;

use bytes::Bytes;

use super::read::Read;
use super::read_ahead::{NEAR_FILES, ReadAhead, Step, Visit};
use super::route::Route;
use crate::files::Files;
use crate::frame::Stretch;
use crate::fs::Access;
use crate::name::{JournalId, Name};
use crate::turn::Turn;
use crate::walk::{Flow, Gathered, Walk};

/// Runs of this size keep a device busy by themselves.
const LARGE_RUN_BYTES: u64 = 64 << 10;
/// How far a sweep goes beyond the step in which a read became full.
const STEPS_OF_LEAD: u64 = 3;
/// Copying this much from the page cache costs as much as another system call.
const LARGEST_GAP_BYTES: u64 = 8 << 10;
/// What is read at once should stay in a core's own cache.
const BUFFER_BYTES: u64 = 256 << 10;
/// While each read takes this long, any gap within the buffer costs less than another read.
const SICK_READ: Duration = Duration::from_millis(50);

pub struct Reading {
    pub read: Read,
    pub walk: Walk,
    pub fate: Fate,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    /// It is for another sweep.
    Untouched,
    /// It is for a walk of its own.
    Solitary,
    HeldBack,
    Walked,
}

/// How far a sweep goes, at most.
#[derive(Clone, Copy)]
pub struct Reach {
    /// For all its reads together.
    pub bytes: u64,
    /// Only a few steps, so that a read which has been answered can soon be followed by the next.
    pub is_short: bool,
}

/// A run to be read, and the number of the reading that it is for.
type Stop = (Stretch, usize);

impl Reading {
    pub fn walk(&mut self, files: &Files) -> io::Result<()> {
        let batches = &mut self.read.batches;
        batches.reserve(self.walk.gathered.len());
        self.fate = Fate::Walked;
        self.walk.run(files, &mut |batch| {
            batches.push(batch);
            Flow::Continue(())
        })
    }
}

/// Sweeps the part of the journal that the first reading is in or near.
pub fn run(
    files: &Files,
    readings: &mut [Reading],
    reach: Reach,
    read_ahead: &mut ReadAhead,
) -> io::Result<()> {
    let turn = Turn::begin(&files.folder);
    let uncached_bytes = files.folder.fs.uncached_bytes();
    let mut routes = find_routes(files, turn, readings)?;
    let Some((hindmost, _)) = routes.iter().min_by_key(|(_, route)| route.position()) else {
        return readings[0].walk(files);
    };
    let (hindmost, mut reached) = (*hindmost, JournalId(0));
    for (number, route) in &routes {
        let read = &mut readings[*number].read;
        read.swept_from = read.swept_from.or(route.position().map(|it| it.file));
        read.is_joining |= !read_ahead.knows(read.replica_id);
    }
    let mut bytes_left = reach.bytes;
    let mut steps_left = if reach.is_short { 1 + STEPS_OF_LEAD } else { u64::MAX };
    let (mut buffer, mut open, mut first_full) = (Vec::new(), None, None);
    while let Some(next) = routes.iter().filter_map(|(_, route)| route.position()).min() {
        let step = Step::around(next, &files.options);
        if first_full.is_some_and(|it| step.steps_beyond(it, &files.options) > STEPS_OF_LEAD) {
            break;
        }
        let (mut stops, mut replicas, mut last) = (Vec::new(), Vec::new(), None);
        for (number, route) in &mut routes {
            let (before, last_file) = (stops.len(), route.last_file());
            while let Some(run) = route.take(files, step.end())? {
                stops.push((run, *number));
            }
            if stops.len() > before {
                replicas.push(route.replica_id);
                // One who reads here and there would not come to what is read ahead.
                let goes_on = route.position().is_some() || readings[*number].read.is_sequel;
                last = last.max(last_file.filter(|_| goes_on));
            }
        }
        reached = step.file;
        if !stops.is_empty() {
            if open.as_ref().is_none_or(|(id, _)| *id != step.file) {
                let file = files.folder.open(Name::Journal(step.file), Access::Buffered)?;
                open = file.map(|file| (step.file, file));
            }
            let Some((_, file)) = &open else { break };
            stops.sort_unstable_by_key(|(run, _)| run.bytes.start);
            let visit = Visit { step, file, replicas: &replicas, last };
            let gathering = Gathering { files, turn, visit, read_ahead, buffer: &mut buffer };
            if gathering.run(&stops, readings, &mut bytes_left)?.is_break() {
                break;
            }
            // A straggler's reader may get only a megabyte each time, so it needs many turns.
            let has_straggler = !reach.is_short && read_ahead.has_straggler(files, step);
            steps_left = if has_straggler { 0 } else { steps_left - 1 };
        }
        if routes.iter().any(|(_, route)| route.is_full) {
            first_full.get_or_insert(step);
        }
        let read_bytes = files.folder.fs.uncached_bytes() - uncached_bytes;
        if steps_left == 0 || turn.is_over() || read_ahead.has_had_its_piece(read_bytes) {
            break;
        }
    }

    let (mut is_followed, is_cold) = (false, files.folder.fs.uncached_bytes() > uncached_bytes);
    for reading in readings.iter_mut().filter(|it| !it.walk.gathered.is_empty()) {
        reading.walk(files)?;
        // A replica's first read is short, so that all have joined the pass before it has gone far.
        reading.read.makes_way |= is_cold && reading.read.is_joining
            || reading.read.swept_from.is_some_and(|it| it.0 + NEAR_FILES / 2 <= reached.0);
        is_followed |= reading.read.is_sequel && reading.walk.range.start > reading.read.reached();
    }
    if readings.iter().all(|it| it.fate != Fate::Walked) {
        return readings[hindmost].walk(files);
    }
    // A reader that asks for the same batches for ever must not use up the bytes of the others.
    if bytes_left == 0 && !is_followed && readings[0].fate != Fate::Walked {
        readings[0].walk(files)?;
    }
    for (number, route) in routes {
        let fate = &mut readings[number].fate;
        match route.position() {
            _ if *fate == Fate::Walked => {}
            None if bytes_left > 0 => *fate = Fate::Solitary,
            Some(at) if is_followed && at.file.0 <= reached.0 + NEAR_FILES => {
                *fate = Fate::HeldBack
            }
            _ => {}
        }
    }
    Ok(())
}

/// The routes of the readings that have small runs and are not far behind the first, with their
/// numbers. There are none unless the first has one.
fn find_routes(
    files: &Files,
    turn: Turn,
    readings: &mut [Reading],
) -> io::Result<Vec<(usize, Route)>> {
    let large_bytes = LARGE_RUN_BYTES.min(files.options.piece_bytes());
    let (mut routes, mut first_file) = (Vec::new(), None);
    for (number, reading) in readings.iter_mut().enumerate() {
        let file = reading.walk.locate(files, turn)?;
        let is_near = |file: &JournalId| file.0 + NEAR_FILES >= first_file.get_or_insert(*file).0;
        if let Some(file) = file.filter(is_near) {
            let mut route = Route::new(&reading.walk, file);
            route.look_up(files)?;
            match route.usual_run_bytes() < Some(large_bytes) && route.position().is_some() {
                true => routes.push((number, route)),
                false => reading.fate = Fate::Solitary,
            }
        }
        if routes.is_empty() || turn.is_over() {
            break;
        }
    }
    Ok(routes)
}

/// Reads one step's runs, and hands them to their walks.
struct Gathering<'a> {
    files: &'a Files,
    turn: Turn<'a>,
    visit: Visit<'a>,
    read_ahead: &'a mut ReadAhead,
    buffer: &'a mut Vec<u8>,
}

impl Gathering<'_> {
    /// Breaks if it has run out of bytes or time, but not before the first run. Each run is copied, or a
    /// response would keep the whole buffer, with what belongs to others.
    fn run(
        self,
        mut stops: &[Stop],
        readings: &mut [Reading],
        bytes_left: &mut u64,
    ) -> io::Result<Flow> {
        let (Visit { step, file, .. }, clock) = (self.visit, &self.files.folder.fs);
        self.read_ahead.come_to(self.files, self.visit)?;
        while let Some(start) = stops.first().map(|(run, _)| run.bytes.start) {
            let is_sick = self.read_ahead.last_read >= SICK_READ;
            let gap_bytes = if is_sick { BUFFER_BYTES } else { LARGEST_GAP_BYTES };
            let is_near = |pair: &&[Stop]| {
                let (last, next) = (&pair[0].0.bytes, &pair[1].0.bytes);
                next.start <= last.end + gap_bytes && next.end - start <= BUFFER_BYTES
            };
            let together;
            (together, stops) = stops.split_at(1 + stops.windows(2).take_while(is_near).count());
            let size = (together[together.len() - 1].0.bytes.end - start) as usize;
            self.buffer.resize(size.max(self.buffer.len()), 0);
            let began_at = clock.stopwatch();
            let read = file.read_at(start, &mut self.buffer[..size])?;
            if !stops.is_empty() && self.read_ahead.doubts_after(began_at..clock.stopwatch()) {
                self.read_ahead.come_to(self.files, self.visit)?;
            }
            for (Stretch { bytes: run, offsets }, number) in together {
                let within = (run.start - start) as usize..(run.end - start) as usize;
                let Some(bytes) = self.buffer[..read].get(within) else {
                    return Ok(Flow::Break(()));
                };
                let (position, bytes) = (step.file.at(run.start), Bytes::copy_from_slice(bytes));
                let gathered = Gathered { position, bytes, end: offsets.end };
                readings[*number].walk.gathered.push(gathered);
                *bytes_left = bytes_left.saturating_sub(run.end - run.start);
                if *bytes_left == 0 {
                    return Ok(Flow::Break(()));
                }
            }
            if self.turn.is_over() {
                return Ok(Flow::Break(()));
            }
        }
        Ok(Flow::Continue(()))
    }
}
