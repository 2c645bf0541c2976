//! Finds the batch that a retry repeats, reading the log if the producer state does not suffice.
//!
//! # Invariant
//!
//! A batch is called absent only once all of the log that could have it has been read. While a part
//! cannot be read, the answer is the error that means "maybe written".

use std::ops::Range;

use hawser_model::metadata::Partition;
use hawser_model::{LeaderEpoch, Offset, Timestamp, TimestampKind};
use hawser_protocol::batch::{Kind, Stamp, Submitted};
use hawser_protocol::kafka::ErrorCode;
use hawser_replication::{Log, RetrySearch, Verdict};

use crate::generations::Generations;
use crate::view::Named;

/// The most batches that a producer has in flight to one partition.
const MOST_IN_FLIGHT: usize = 5;

pub enum Original {
    At {
        base: Offset,
        log_append_time: Option<Timestamp>,
    },
    Absent,
    /// The search needs the headers of this range.
    Unread(Range<Offset>, Box<RetrySearch>),
}

/// The searches that outlasted their requests. The next retry goes on with its search, so that
/// even a long one ends. But not in another leader epoch, since the log may have been truncated.
#[derive(Default)]
pub struct UnfinishedSearches(Generations<Vec<(LeaderEpoch, RetrySearch)>>);

impl UnfinishedSearches {
    /// Keeps the searches for the last few batches that a producer has retried. A retry that finds
    /// its search taken begins another, so of two the one that is ahead stays.
    pub fn keep(&mut self, named: Named, search: Box<RetrySearch>) {
        let Stamp { id, epoch, .. } = search.stamp();
        let rival = self.take(named, search.stamp()).filter(|it| it.is_ahead_of(&search));
        let mut kept = self.0.get((named.id, id, epoch)).map(std::mem::take).unwrap_or_default();
        kept.drain(..kept.len().saturating_sub(MOST_IN_FLIGHT - 1));
        kept.push((named.partition.epoch, *rival.unwrap_or(search)));
        self.0.insert((named.id, id, epoch), kept);
    }

    pub fn take(&mut self, named: Named, stamp: Stamp) -> Option<Box<RetrySearch>> {
        let kept = self.0.get((named.id, stamp.id, stamp.epoch))?;
        let (epoch, search) = kept.remove(kept.iter().position(|(_, it)| it.stamp() == stamp)?);
        (epoch == named.partition.epoch).then(|| search.into())
    }
}

/// `base` is where the producer state has a batch with the same fingerprint. `search` is what an
/// earlier call returned, and has been given the headers that it needed.
pub fn find_original(
    log: &Log,
    Named { topic, partition, .. }: Named,
    (batch, stamp): (&Submitted, Stamp),
    base: Option<Offset>,
    search: Option<Box<RetrySearch>>,
) -> Result<Original, ErrorCode> {
    let is_stamped = topic.settings.timestamps == TimestampKind::LogAppendTime;
    // A client that stamps a retry anew has one batch in flight. So once another has followed, other
    // timestamps at sequence 0 mean that the sequence has been restarted.
    let must_match_time = |base| {
        !is_stamped
            && batch.fingerprints.ignores_first_timestamps()
            && log.producer(stamp.id).and_then(|it| it.latest_batch()) != Some(base)
    };
    let without_header = |base| Original::At { base, log_append_time: None };
    if let Some(base) = base.filter(|&base| !is_stamped && !must_match_time(base)) {
        return Ok(without_header(base));
    }
    let mut search = search.unwrap_or_else(|| log.begin_retry_search(stamp, base).into());
    if let Some(range) = search.advance(log) {
        return Ok(Original::Unread(range, search));
    }
    match (search.original(batch), base) {
        (Some(found), _) => {
            let time = found.contents.max_timestamp;
            let is_comparable = !batch.fingerprints.was_restamped(found.fingerprint);
            if must_match_time(found.base) && is_comparable && time != batch.contents.max_timestamp
            {
                return Ok(Original::Absent);
            }
            Ok(Original::At { base: found.base, log_append_time: is_stamped.then_some(time) })
        }
        (None, Some(base)) => Ok(without_header(base)),
        (None, None) if is_being_repaired(log, partition) => Err(ErrorCode::RequestTimedOut),
        (None, None) => Ok(Original::Absent),
    }
}

/// Settles a [`Verdict::MayBeginEpoch`], by a search that is over.
pub fn judge_first_batch(
    log: &Log,
    partition: &Partition,
    batch: &Submitted,
    search: &RetrySearch,
) -> Result<Verdict, ErrorCode> {
    match search.judge_first_batch() {
        Verdict::Next if is_being_repaired(log, partition) => Err(ErrorCode::RequestTimedOut),
        // No retry crosses a marker, and a producer is archived only after its transaction's marker.
        Verdict::SequenceUsed if batch.contents.kind != Kind::Plain => Ok(Verdict::OutOfOrder),
        verdict => Ok(verdict),
    }
}

fn is_being_repaired(log: &Log, partition: &Partition) -> bool {
    log.gaps().iter().any(|gap| !partition.has_written_off(gap.start))
}
