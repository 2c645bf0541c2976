//! Judges the chunks that arrive for one replica, and hands those that it may store to its disk.
//!
//! # Invariant
//!
//! A chunk is judged by the compaction marks, and may change them or make the log discard records. So
//! unless compaction has touched neither replica, a chunk is judged only while the disk is storing no
//! other, and is stored alone.

use std::collections::VecDeque;
use std::ops::Range;

use hawser_model::{CompactionMarks, Offset};
use hawser_protocol::peer::backfill::{Chunk, Provenance, RangeReply};
use hawser_protocol::peer::control::StaleSource;
use hawser_replication::Log;
use hawser_storage::{Command, Priority};

#[derive(Default)]
pub struct Intake {
    /// The replies that have not been judged, each with the number of the lane that asked for it.
    held: VecDeque<(usize, RangeReply)>,
    storing: Vec<Storing>,
    /// The replicas whose last chunk was refused, since they are not compacted far enough.
    pub stale: Vec<StaleSource>,
    /// What the source last said of itself, while its records are replacing stale ones.
    pub replacer: Option<Provenance>,
}

struct Storing {
    range: Range<Offset>,
    bytes: usize,
    is_alone: bool,
}

/// What has become of a reply.
pub enum Verdict {
    /// The command stores its chunk.
    Taken(Command),
    /// Its source must first replace the stale records. The command, if any, mends one batch.
    Deferred(Option<Command>),
    /// Another source must be asked. The command is as above, and the range as [`RangeReply::lacked`].
    Refused(Option<Command>, Option<Range<Offset>>),
}

pub fn is_untouched_by_compaction(log: &Log) -> bool {
    log.marks() == CompactionMarks::default() && log.aborted_listed_from() == Offset::ZERO
}

impl Intake {
    pub fn is_storing(&self) -> bool {
        !self.storing.is_empty()
    }

    pub fn is_holding(&self) -> bool {
        !self.held.is_empty()
    }

    pub fn ranges(&self) -> impl Iterator<Item = Range<Offset>> {
        self.storing.iter().map(|it| it.range.clone())
    }

    /// The size of each chunk that has arrived, and is not stored yet.
    pub fn sizes(&self) -> impl Iterator<Item = usize> {
        let held = self.held.iter().map(|(_, it)| it.chunk.as_ref().map_or(0, Chunk::size));
        held.chain(self.storing.iter().map(|it| it.bytes))
    }

    pub fn hold(&mut self, lane: usize, reply: RangeReply) {
        self.held.push_back((lane, reply));
    }

    pub fn drop_held(&mut self) {
        self.held.clear();
    }

    /// Takes the next reply, if it may be judged now. The last value says whether it is stored alone.
    pub fn next(&mut self, log: &Log) -> Option<(usize, RangeReply, bool)> {
        let is_plain = is_untouched_by_compaction(log)
            && self.held.front()?.1.provenance.marks == CompactionMarks::default();
        let may_go = self.storing.iter().all(|it| is_plain && !it.is_alone);
        self.held.pop_front_if(|_| may_go).map(|(lane, reply)| (lane, reply, !is_plain))
    }

    pub fn judge(&mut self, log: &mut Log, reply: RangeReply, priority: Priority) -> Verdict {
        let RangeReply { request, chunk, lacked, provenance, .. } = reply;
        let replica_id = request.target;
        self.stale.retain(|it| it.replica_id != request.source);
        self.replacer = None;
        let Some(chunk) = chunk else {
            return Verdict::Refused(None, lacked.filter(|it| it.contains(&request.range.start)));
        };
        if let Some(marks) = log.admit_replacement(&chunk, &provenance) {
            self.replacer = Some(provenance);
            return Verdict::Taken(Command::Replace { replica_id, chunk, marks });
        } else if log.admit(&chunk, &provenance) {
            return Verdict::Taken(Command::Fill { replica_id, chunk, priority });
        }
        let before = log.purged_beyond(&provenance);
        self.stale.extend(before.map(|before| StaleSource { replica_id: request.source, before }));
        let first = chunk.batches.into_iter().next().filter(|it| log.may_mend(it));
        let mend = first.map(|batch| Command::Mend { replica_id, batch });
        self.replacer = log.to_replace(&provenance).map(|_| provenance);
        let stale = before.filter(|it| request.range.start < *it).map(|it| Offset::ZERO..it);
        if self.replacer.is_some() {
            Verdict::Deferred(mend)
        } else {
            Verdict::Refused(mend, stale)
        }
    }

    /// Notes a command that is about to go to the disk.
    pub fn note_storing(&mut self, command: &Command, is_alone: bool) {
        assert!(!is_alone || self.storing.is_empty(), "a compacted chunk is stored alone");
        let (range, bytes) = match command {
            Command::Fill { chunk, .. } | Command::Replace { chunk, .. } => {
                (chunk.range.clone(), chunk.size())
            }
            Command::Mend { batch, .. } => (batch.header.base..batch.header.end(), batch.size()),
            _ => unreachable!("only these store a chunk"),
        };
        self.storing.push(Storing { range, bytes, is_alone });
    }

    pub fn finish(&mut self, range: &Range<Offset>) {
        self.storing.extract_if(.., |it| it.range == *range).next();
    }
}
