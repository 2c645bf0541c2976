//! Compares one partition's copy with its source, record by record, while both are written, compacted and trimmed.
//!
//! An offset that has a record on both sides must have the same one. Each side compacts by itself, so a record of a
//! compacted topic may be on one side only. Its key is then a *suspect*, and both sides must agree on its latest value.
//!
//! # Invariant
//!
//! A suspect is judged only once the comparison has passed every record that may have replaced it. Compaction can
//! also overtake a pass, so a suspect counts as different only if two passes in a row find the very same.

mod suspects;
#[cfg(test)]
pub(crate) mod tests;

use std::collections::VecDeque;
use std::ops::Range;

use hawser_model::Offset;
use hawser_model::metadata::HaltCause;
use hawser_protocol::batch::Batch;
use hawser_protocol::peer::backfill::Chunk;

use self::suspects::Suspects;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Source,
    Copy,
}

/// What a read has found on one side.
#[derive(Debug)]
pub struct Excerpt {
    /// From the log start offset to the high watermark.
    pub log: Range<Offset>,
    /// `None` if the log has nothing at the offset that was asked for.
    pub chunk: Option<Chunk>,
    /// The source withholds aborted records from before this offset, and may lack markers.
    pub marked_from: Offset,
}

#[derive(Default)]
pub struct Comparison {
    is_compacted: bool,
    /// Whether the source's compaction drops the records that have no key, as Kafka's does.
    pub drops_keyless: bool,
    /// If set, the copy is judged as it would be after a [crossing](crate::transactions::Crossing) at this offset, with
    /// all that the source has beyond.
    pub crossed_at: Option<Offset>,
    /// The later of the two log start offsets. Nothing before it counts.
    start: Offset,
    sides: [Reading; 2],
    /// A record that is missing so far can have been replaced only before this offset.
    horizon: Offset,
    /// The end of the last batch that was compared.
    compared_to: Offset,
    suspects: Suspects,
}

#[derive(Default)]
struct Reading {
    /// Those that have records, and have not been compared.
    batches: VecDeque<Batch>,
    read_to: Offset,
    /// The high watermarks at this pass's first read, and at its latest.
    ends: Option<(Offset, Offset)>,
}

impl Comparison {
    pub fn new(is_compacted: bool) -> Self {
        Self { is_compacted, ..Self::default() }
    }

    pub fn is_compacted(&self) -> bool {
        self.is_compacted
    }

    /// The offset from which this side is to be read now, if it is.
    pub fn wants(&self, side: Side) -> Option<Offset> {
        let reading = &self.sides[side as usize];
        (reading.batches.is_empty() && reading.read_to < Offset::MAX)
            .then(|| reading.read_to.max(self.start))
    }

    /// Whether each side has answered a read of this pass.
    pub fn has_begun(&self) -> bool {
        self.sides.iter().all(|it| it.ends.is_some())
    }

    pub fn take_start(&mut self, start: Offset) {
        self.start = self.start.max(start);
    }

    pub fn take(&mut self, side: Side, Excerpt { log, chunk, marked_from }: Excerpt) {
        self.suspects.marked_from = self.suspects.marked_from.max(marked_from);
        self.take_start(log.start);
        let reading = &mut self.sides[side as usize];
        reading.ends = Some((reading.ends.map_or(log.end, |(first, _)| first), log.end));
        if let Some(Chunk { range, batches }) = chunk {
            let is_new = |it: &Batch| !it.is_empty() && it.header.end() > reading.read_to;
            reading.batches.extend(batches.into_iter().filter(is_new));
            reading.read_to = reading.read_to.max(range.end);
        }
        if let Some(at) = self
            .crossed_at
            .filter(|&at| side == Side::Copy && reading.read_to.max(self.start) >= at)
        {
            reading.batches.retain(|it| it.header.base < at);
            reading.read_to = Offset::MAX;
        }
    }

    /// Compares what has been read. Returns true once the copy is known to equal its source.
    pub fn advance(&mut self) -> Result<bool, HaltCause> {
        let [Some(source), Some(copy)] = self.sides.each_ref().map(|it| it.ends) else {
            return Ok(false);
        };
        let (first_end, latest_end) = (source.0.max(copy.0), source.1.max(copy.1));
        while let Some(mut pair) = self.next_pair() {
            let header = pair.iter().flatten().next().expect("one side has it").header;
            if self.crossed_at.is_some_and(|at| header.base >= at) {
                self.suspects.abort_vanished();
                pair[1] = pair[0].clone();
            }
            let is_whole = pair.iter().all(|it| it.as_ref().is_some_and(Batch::is_whole));
            if !is_whole || header.base > self.compared_to {
                self.horizon = latest_end;
            }
            self.compared_to = header.end();
            self.suspects.take_substitute(&mut pair);
            if pair.iter().any(Option::is_some) {
                self.compare(&pair)?;
            }
        }
        let reached = |it: &Reading| it.batches.front().map_or(it.read_to, |it| it.header.base);
        let reached = reached(&self.sides[0]).min(reached(&self.sides[1])).max(self.start);
        if reached > self.compared_to {
            (self.horizon, self.compared_to) = (latest_end, reached);
        }
        if reached < first_end || reached < self.horizon && !self.suspects.is_empty() {
            return Ok(false);
        }
        let Self { start, drops_keyless, crossed_at, .. } = *self;
        if crossed_at.is_some() {
            self.suspects.abort_vanished();
        }
        let suspects = std::mem::take(&mut self.suspects).judge(start, drops_keyless)?;
        *self = Self { suspects, start, drops_keyless, crossed_at, ..Self::new(self.is_compacted) };
        Ok(self.suspects.is_empty())
    }

    /// The next batch of either side, with the other side's at those offsets, once that is known.
    fn next_pair(&mut self) -> Option<[Option<Batch>; 2]> {
        for side in &mut self.sides {
            while side.batches.pop_front_if(|it| it.header.end() <= self.start).is_some() {}
        }
        let end =
            self.sides.iter().filter_map(|it| Some(it.batches.front()?.header.end())).min()?;
        let is_known = self.sides.iter().all(|it| it.read_to >= end);
        let overlapping = |it: &mut Reading| it.batches.pop_front_if(|it| it.header.base < end);
        is_known.then(|| self.sides.each_mut().map(overlapping))
    }

    fn compare(&mut self, pair: &[Option<Batch>; 2]) -> Result<(), HaltCause> {
        // Compaction changes none of these.
        let shape = |Batch { header, .. }: &Batch| {
            let producer = header.contents.producer.map(|it| it.id);
            (header.base, header.end(), header.contents.kind, producer)
        };
        let may_agree = match pair {
            [Some(source), Some(copy)] => shape(source) == shape(copy),
            [None, Some(copy)] if !self.is_compacted => return self.suspects.take_withheld(copy),
            _ => self.is_compacted,
        };
        let base = pair.iter().flatten().map(|it| it.header.base).min().unwrap_or_default();
        if !may_agree {
            return Err(HaltCause::Truncated(base));
        }
        self.suspects.take(pair, self.start, self.is_compacted)
    }
}
