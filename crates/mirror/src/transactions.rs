//! Takes a copy's open transactions past those of the source's holes that may have held a marker. A transaction
//! that misses its marker would take the outcome of its producer's next one.
//!
//! Compaction removes a marker only after all its records, so the source is searched backwards for those. An
//! accepted loss can take any marker before [`marked_from`]. But the source sends no aborted record from before
//! that offset, so it is searched ahead for the commits. A missing marker gets a [substitute](Batch::substitute).
//!
//! # Invariant
//!
//! No transaction is committed in the copy unless the source has committed it, nor before its last batch. One whose
//! records are gone is aborted, but only once its [`Crossing`] has been allowed.
//!
//! [`marked_from`]: hawser_model::metadata::Partition::marked_from

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};

use hawser_model::metadata::HaltCause;
use hawser_model::{Offset, ProducerId};
use hawser_protocol::batch::{AppendTimes, Batch, Kind, Outcome};
use hawser_protocol::kafka::fetch::Fetched;
use hawser_protocol::kafka::messages::fetch_response::PartitionData;

/// What is known of the source as of some batches.
#[derive(Clone, Copy, Debug)]
pub struct SourceLog {
    pub end: Offset,
    pub marked_from: Offset,
    /// See [`Fetched::unpurged_from`]. Kafka does not say.
    pub unpurged_from: Option<Offset>,
}

impl SourceLog {
    pub(crate) fn of(row: &PartitionData, end: Offset) -> Self {
        Self {
            end,
            marked_from: marked_from(row),
            unpurged_from: tagged_offset(row, Fetched::UNPURGED_FROM_TAG),
        }
    }

    fn has_every_marker_from(self, offset: Offset) -> bool {
        self.unpurged_from.is_some_and(|it| it.max(self.marked_from) <= offset)
    }
}

/// A hole at the copy's end, in which so many open transactions are to be aborted since their records are gone. A commit
/// whose tombstones have been purged leaves the same log, so a comparison must show that no deleted key would stay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Crossing {
    pub at: Offset,
    pub aborted: usize,
}

/// See [`Fetched::marked_from`].
pub(crate) fn marked_from(row: &PartitionData) -> Offset {
    tagged_offset(row, Fetched::MARKED_FROM_TAG).unwrap_or_default()
}

pub(crate) fn append_times(row: &PartitionData) -> AppendTimes {
    let field = row.unknown_tagged_fields.get(&AppendTimes::TAG.into());
    AppendTimes::read(field.cloned().unwrap_or_default())
}

fn tagged_offset(row: &PartitionData, tag: u8) -> Option<Offset> {
    Offset::from_wire(i64::from_be_bytes(
        *row.unknown_tagged_fields.get(&tag.into())?.first_chunk()?,
    ))
}

#[derive(Default)]
pub struct OpenTransactions {
    all: BTreeMap<ProducerId, Standing>,
    search: Option<Search>,
    /// Whether those that are due have been [`Standing::Gone`].
    has_sought_aborts: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Standing {
    /// The source may have removed its records, which begin at this offset, since they were copied.
    Unchecked(Offset),
    /// The source has kept a record of it, although a hole follows. That holds for one read.
    Kept(Offset),
    /// It is committed, and its marker is being sought. Its batches reach at least to this offset.
    Sought(Offset),
    /// Its producer's next marker is a commit.
    Marked,
    /// Its records, which begin at this offset, are gone. The hole is too small for all substitutes, so its producer's
    /// next marker is being sought.
    Gone(Offset),
    /// That marker is an abort. Whether it ends this transaction or a later one, all records before it are aborted.
    Aborting { first: Offset, marker: Offset },
    /// It needs a substitute for its marker, at this offset or later.
    Due(Outcome, Offset),
}

impl Standing {
    fn lacks_a_marker(self) -> bool {
        !matches!(self, Self::Unchecked(_) | Self::Kept(_) | Self::Marked)
    }
}

/// Goes through the source from `next` to `end`.
struct Search {
    next: Offset,
    end: Offset,
}

impl OpenTransactions {
    /// Takes each producer with the first offset of its transaction.
    pub fn new(open: Vec<(ProducerId, Offset)>) -> Self {
        let all = open.into_iter().map(|(id, first)| (id, Standing::Unchecked(first))).collect();
        Self { all, ..Self::default() }
    }

    /// Where the source must be read, for [`Self::search`], before anything more is copied.
    pub fn search_from(&self) -> Option<Offset> {
        self.search.as_ref().map(|it| it.next)
    }

    /// What must be allowed before a copy that ends `at` this offset is given more, if anything.
    pub fn crossing(&self, at: Offset) -> Option<Crossing> {
        let gone = self.all.values().filter(|it| matches!(it, Standing::Due(Outcome::Abort, _)));
        Some(Crossing { at, aborted: gone.count() }).filter(|it| it.aborted > 0)
    }

    /// Takes all the batches that the source has from [`Self::search_from`] to `reached`.
    pub fn search(&mut self, batches: &[Batch], reached: Offset, source: SourceLog) {
        let Some(Search { next, end }) = self.search.take() else { return };
        for batch in batches.iter().take_while(|it| it.header.base < end) {
            self.learn(batch, source);
        }
        let wanted = self.all.values().filter_map(|it| match *it {
            Standing::Unchecked(first) => Some(first),
            Standing::Sought(_) | Standing::Gone(_) => Some(next),
            _ => None,
        });
        if let Some(next) = wanted.min().map(|it| it.max(next).max(reached)).filter(|&it| it < end)
        {
            self.search = Some(Search { next, end });
            return;
        }
        for it in self.all.values_mut() {
            match *it {
                Standing::Unchecked(first) | Standing::Gone(first) => {
                    *it = Standing::Due(Outcome::Abort, first)
                }
                Standing::Sought(from) => *it = Standing::Due(Outcome::Commit, from),
                _ => {}
            }
        }
    }

    /// Takes the batches of one read, which continue the copy. Returns those that are to be appended now.
    pub fn admit(
        &mut self,
        mut batches: Vec<Batch>,
        source: SourceLog,
    ) -> Result<Vec<Batch>, HaltCause> {
        if self.all.is_empty() && batches.iter().all(|it| producer_of(it).is_none()) {
            return Ok(batches);
        }
        // What begins after the last hole would have to be searched for at the next.
        if let Some(place) = batches.iter().rposition(Batch::is_empty)
            && 2 * place > batches.len()
            && batches.last().is_some_and(|it| it.header.end() < source.end)
        {
            batches.truncate(place + 1);
        }
        let (mut admitted, mut has_passed_hole) = (Vec::with_capacity(batches.len()), false);
        let (mut rest, mut writers) = (VecDeque::from(batches), Vec::new());
        while let Some(mut batch) = rest.pop_front() {
            if !self.all.is_empty() && batch.is_empty() {
                writers.drain(..).for_each(|id| self.keep(id));
                self.search = self.search_before(&batch, &rest, source);
                if self.search.is_some() {
                    break;
                }
                has_passed_hole = true;
                if let Some((id, outcome)) = self.most_due(batch.header.base, &rest) {
                    let remainder;
                    (batch, remainder) = batch.substitute(id, outcome);
                    remainder.into_iter().for_each(|it| rest.push_front(it));
                }
            }
            if let Some(id) = producer_of(&batch) {
                batch = self.apply(id, batch)?;
                writers.push(id);
            }
            admitted.push(batch);
        }
        // Beyond the holes, a new leader would not know that a substitute is due.
        let end = admitted.last().map(|it| it.header.end());
        for it in self.all.values_mut() {
            match *it {
                Standing::Due(Outcome::Abort, _) | Standing::Gone(_) if has_passed_hole => {
                    return Err(HaltCause::Compacted);
                }
                Standing::Due(Outcome::Commit, _) if end >= Some(source.marked_from) => {
                    return Err(HaltCause::Compacted);
                }
                Standing::Kept(first) if has_passed_hole => *it = Standing::Unchecked(first),
                _ => {}
            }
        }
        Ok(admitted)
    }

    /// The search without which this hole cannot be passed, if any.
    fn search_before(
        &mut self,
        hole: &Batch,
        rest: &VecDeque<Batch>,
        source: SourceLog,
    ) -> Option<Search> {
        let at = hole.header.base;
        if source.has_every_marker_from(at) && !self.all.values().any(|it| it.lacks_a_marker()) {
            return None;
        }
        for it in self.all.values_mut() {
            if let Standing::Aborting { first, marker } = *it
                && marker < hole.header.end()
            {
                *it = Standing::Unchecked(first);
            }
        }
        let unchecked = self.all.values().filter_map(|it| match *it {
            Standing::Unchecked(first) => Some(first),
            _ => None,
        });
        if let Some(next) = unchecked.min() {
            self.has_sought_aborts = false;
            return Some(Search { next, end: at });
        }
        let due = self.all.values().filter(|it| matches!(it, Standing::Due(..))).count();
        if at < source.marked_from {
            let kept = self.all.values_mut().filter(|it| matches!(it, Standing::Kept(_)));
            kept.for_each(|it| *it = Standing::Sought(at));
        } else if due > hole.header.contents.span as usize
            && !std::mem::replace(&mut self.has_sought_aborts, true)
        {
            for it in self.all.values_mut() {
                if let Standing::Due(Outcome::Abort, first) = *it {
                    *it = Standing::Gone(first);
                }
            }
        }
        let mut ahead = rest.iter();
        while self.is_seeking() {
            let Some(batch) = ahead.next() else {
                let next = rest.back().unwrap_or(hole).header.end();
                self.search = Some(Search { next, end: source.end });
                self.search(&[], next, source);
                return self.search.take();
            };
            self.learn(batch, source);
        }
        None
    }

    fn is_seeking(&self) -> bool {
        self.all.values().any(|it| matches!(it, Standing::Sought(_) | Standing::Gone(_)))
    }

    /// Takes a batch that a search has found.
    fn learn(&mut self, batch @ Batch { header, .. }: &Batch, source: SourceLog) {
        let Some(it) = producer_of(batch).and_then(|id| self.all.get_mut(&id)) else { return };
        *it = match (*it, header.contents.kind) {
            (Standing::Unchecked(first), Kind::Transactional) if header.base >= first => {
                Standing::Kept(first)
            }
            (Standing::Sought(_), Kind::Transactional) if header.base < source.marked_from => {
                Standing::Sought(header.end())
            }
            (Standing::Sought(from), Kind::Marker { outcome, .. }) => match outcome {
                Outcome::Commit => Standing::Marked,
                Outcome::Abort => Standing::Due(Outcome::Commit, from),
            },
            (Standing::Gone(first), Kind::Marker { outcome, .. }) => match outcome {
                Outcome::Commit => Standing::Due(Outcome::Abort, first),
                Outcome::Abort => Standing::Aborting { first, marker: header.base },
            },
            (standing, _) => standing,
        };
    }

    fn keep(&mut self, id: ProducerId) {
        if let Some(it) = self.all.get_mut(&id)
            && let Standing::Unchecked(first) = *it
        {
            *it = Standing::Kept(first);
        }
    }

    /// The substitute to put at this offset of a hole: that of the producer which writes again soonest. One whose
    /// next batch is a marker comes last.
    fn most_due(&self, at: Offset, rest: &VecDeque<Batch>) -> Option<(ProducerId, Outcome)> {
        let due = self.all.iter().filter_map(|(&id, &it)| {
            let Standing::Due(outcome, from) = it else { return None };
            let mut own = rest.iter().filter(|it| producer_of(it) == Some(id)).map(|it| it.header);
            let urgency = match (from <= at)
                .then(|| own.next())?
                .map(|it| (it.contents.kind, it.base))
            {
                Some((Kind::Marker { outcome: next, .. }, _)) if next == outcome => return None,
                Some((Kind::Marker { .. }, base)) => (true, base),
                next => (false, next.map_or(Offset::MAX, |(_, base)| base)),
            };
            Some((urgency, id, outcome))
        });
        due.min_by_key(|&(urgency, ..)| urgency).map(|(_, id, outcome)| (id, outcome))
    }

    fn apply(&mut self, id: ProducerId, batch: Batch) -> Result<Batch, HaltCause> {
        let Kind::Marker { outcome, .. } = batch.header.contents.kind else {
            let standing = self.all.entry(id).or_insert(Standing::Unchecked(batch.header.base));
            if matches!(*standing, Standing::Due(_, from) if from <= batch.header.base) {
                return Err(HaltCause::Compacted);
            }
            return Ok(batch);
        };
        if id == ProducerId::ALL_COPIED {
            self.all.clear();
        }
        match (self.all.remove(&id), outcome) {
            (Some(Standing::Due(Outcome::Commit, _)), Outcome::Abort) => {
                Ok(batch.substitute(id, Outcome::Commit).0)
            }
            // A substitute would not do here: a new leader that began after the hole would copy this commit.
            (Some(Standing::Due(Outcome::Abort, _)), Outcome::Commit) => Err(HaltCause::Compacted),
            _ => Ok(batch),
        }
    }
}

/// Of copied batches, only a transaction's have one.
fn producer_of(batch: &Batch) -> Option<ProducerId> {
    batch.header.contents.producer.map(|it| it.id)
}
