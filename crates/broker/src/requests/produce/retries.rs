//! Finds the batch that a retry repeats, reading the log if the producer state does not suffice.
//!
//! # Invariant
//!
//! A batch is called absent only once all of the log that could have it has been read. While a part
//! cannot be read, the answer is the error that means "maybe written".

use std::ops::ControlFlow::{self, Break, Continue};
use std::ops::Range;

use hawser_model::metadata::Partition;
use hawser_model::{
    Offset, ProducerEpoch, ProducerId, ReplicaId, Sequence, Timestamp, TimestampKind,
};
use hawser_protocol::batch::{Batch, Kind, Stamp, Submitted};
use hawser_protocol::kafka::ErrorCode;
use hawser_replication::{Finding, Log, RetrySearch, Verdict};

use super::origin::Origin;
use super::searches::Searches;
use crate::clock::Clock;
use crate::replicas::Leading;
use crate::requests::context::Context;
use crate::view::Named;

pub enum Found {
    /// The batch is a retry of the one that is in the log at `base`.
    Original { base: Offset, log_append_time: Option<Timestamp> },
    /// Nothing can be said until this page of the archive has been read for this id.
    UnreadPage(u32, ProducerId),
    /// Nor until the batch at this offset has been read, which is another login's.
    UnreadBatch(Offset),
    /// The search needs the headers of this range. Unless the batch is known to have a used
    /// sequence, it `may_be_new`.
    UnreadHeaders { range: Range<Offset>, search: Box<RetrySearch>, may_be_new: bool },
}

/// Goes on from what memory has shown, until the batch is found or known not to be in the log. `search`
/// is what an earlier call returned, and has been given the headers that it needed.
pub fn look_up(
    (leading, clock): (Leading, &Clock),
    named: Named,
    (batch, stamp): (&Submitted, Stamp),
    finding: Finding,
    (mut search, unfinished): (Option<Box<RetrySearch>>, &mut Searches),
) -> Result<ControlFlow<Found, Verdict>, ErrorCode> {
    let (log, has_waited) = (leading.log, search.is_some());
    // The finding may have come to rest on another of the producer's logins meanwhile.
    search.take_if(|it| it.stamp() != stamp);
    // Another request may have read on while this one waited for its turn.
    let mut search = search.map(|own| {
        unfinished.take(log, named, (batch, stamp)).filter(|it| it.is_ahead_of(&own)).unwrap_or(own)
    });
    let (verdict, base) = match finding {
        Finding::Unread(page) => return Ok(Break(Found::UnreadPage(page, stamp.id))),
        Finding::Judged(verdict) => (verdict, None),
        Finding::Duplicate(base) if !named.partition.has_written_off(base) => {
            (Verdict::SequenceUsed, Some(base))
        }
        // A batch that an unclean election has given up is appended again, if it is among its
        // producer's last five. An archived state does not show whether that has been done.
        Finding::Duplicate(base) => match log.producer(stamp.id) {
            Some(it) if it.remembers(base, batch.fingerprints.stored()) => (Verdict::Next, None),
            _ => (Verdict::SequenceUsed, None),
        },
        // Its transaction fails, and the next begins in a new epoch.
        Finding::StateLost
            if batch.contents.kind != Kind::Plain && stamp.sequence != Some(Sequence::ZERO) =>
        {
            (Verdict::Forgotten, None)
        }
        Finding::StateLost => {
            let earlier = search.or_else(|| unfinished.take(log, named, (batch, stamp)));
            let mut own = earlier.unwrap_or_else(|| log.begin_retry_search(stamp, None).into());
            if let Some(range) = own.advance(log) {
                return Ok(Break(Found::UnreadHeaders { range, search: own, may_be_new: true }));
            }
            let verdict = judge_by_log((leading, clock), named, batch, &own)?;
            search = Some(own);
            (verdict, None)
        }
    };
    if verdict == Verdict::SequenceUsed {
        let mut search = search.or_else(|| {
            unfinished
                .take(log, named, (batch, stamp))
                .filter(|it| base.is_none_or(|base| it.is_for(base)))
        });
        let was_long = search.is_some();
        let found = find_original(log, named, (batch, stamp), base, &mut search)?;
        search
            .filter(|_| was_long)
            .into_iter()
            .for_each(|it| unfinished.keep_result(named, batch, it));
        return Ok(found.map_or(Continue(verdict), Break));
    }
    // The transaction may have ended during the search, so the batch must be admitted anew.
    if has_waited && batch.contents.kind == Kind::Transactional {
        let finished = search.filter(|_| finding == Finding::StateLost);
        finished.into_iter().for_each(|it| unfinished.keep(named, it));
        return Err(ErrorCode::RequestTimedOut);
    }
    Ok(Continue(verdict))
}

/// `base` is where the producer state has a batch with the same fingerprint. A search that is over
/// stays in `search`.
fn find_original(
    log: &Log,
    Named { topic, partition, .. }: Named,
    (batch, stamp): (&Submitted, Stamp),
    base: Option<Offset>,
    search: &mut Option<Box<RetrySearch>>,
) -> Result<Option<Found>, ErrorCode> {
    let is_stamped = topic.settings.timestamps == TimestampKind::LogAppendTime;
    // A client that stamps a retry anew has one batch in flight. So once another has followed, other
    // timestamps at sequence 0 mean that the sequence has been restarted.
    let must_match_time = |base| {
        !is_stamped
            && batch.fingerprints.ignores_first_timestamps()
            && log.producer(stamp.id).and_then(|it| it.latest_batch()) != Some(base)
    };
    let at = |base, log_append_time| {
        Ok((!partition.has_written_off(base)).then_some(Found::Original { base, log_append_time }))
    };
    // The topic's timestamp type may have changed, and only the batch's body has the old one. Without
    // that, a time that the producer has not sent must be the leader's.
    let append_time = |base: Offset, stored_time: Timestamp| {
        let in_memory = log.in_memory(base..base + 1).and_then(|mut it| it.next());
        let was_stamped = is_stamped || stored_time != batch.contents.max_timestamp;
        in_memory.map_or(was_stamped.then_some(stored_time), Batch::log_append_time)
    };
    if let Some(base) = base.filter(|&it| !must_match_time(it)) {
        let time = log.append_time(stamp.id, base);
        if let Some(time) = time.or((!is_stamped).then_some(batch.contents.max_timestamp)) {
            *search = None;
            return at(base, append_time(base, time));
        }
    }
    let mut own = search.take().unwrap_or_else(|| log.begin_retry_search(stamp, base).into());
    if let Some(range) = own.advance(log) {
        return Ok(Some(Found::UnreadHeaders { range, search: own, may_be_new: false }));
    }
    match (search.insert(own).original(batch), base) {
        (Some(found), _) => {
            let time = found.contents.max_timestamp;
            let is_comparable = !batch.fingerprints.was_restamped(found.fingerprint);
            if must_match_time(found.base) && is_comparable && time != batch.contents.max_timestamp
            {
                return Ok(None);
            }
            at(found.base, append_time(found.base, time))
        }
        (None, Some(base)) => at(base, None),
        (None, None) if is_being_repaired(log, partition) => Err(ErrorCode::RequestTimedOut),
        (None, None) => Ok(None),
    }
}

/// Whether only the disk can tell the timestamp type of the batch at `base`.
pub fn must_read_time(cx: &Context, origin: &Origin, replica_id: ReplicaId, base: Offset) -> bool {
    cx.view.find_topic(&origin.topic).is_ok_and(|it| it.has_mixed_timestamps)
        && cx
            .replicas()
            .as_leading(replica_id)
            .is_some_and(|it| base >= it.log.start() && it.log.in_memory(base..base + 1).is_none())
}

/// Settles a [`Finding::StateLost`], by a search that is over.
fn judge_by_log(
    (Leading { log, hosted, .. }, clock): (Leading, &Clock),
    Named { topic, partition, .. }: Named,
    batch: &Submitted,
    search: &RetrySearch,
) -> Result<Verdict, ErrorCode> {
    let (stamp, is_plain) = (search.stamp(), batch.contents.kind == Kind::Plain);
    let begins = stamp.sequence == Some(Sequence::ZERO);
    let is_compacted = topic.settings.cleanup.compact;
    let is_whole = log.earliest() == Offset::ZERO && !is_compacted;
    // If a new producer's first batch were refused too, the partition would never take one again. But one whose
    // timestamps are older than all that is left may have been here before. If nothing is left, it was here
    // before the loss, which this leader's election has followed.
    let now = clock.cluster_now();
    let elected_on =
        now.wall.plus_millis(-((now.instant - hosted.leading_since).as_millis() as i64));
    let may_be_new = (log.is_index_lost(stamp.id) && stamp.epoch == ProducerEpoch::default())
        && batch.contents.max_timestamp
            > search.earliest_append().map_or(elected_on, |it| now.date_of(it));
    let verdict = match search.judge() {
        // No retry crosses a marker, and a producer is archived only after its transaction's marker.
        // Its coordinator has vouched for its epoch.
        Some(Verdict::SequenceUsed) if !is_plain => Verdict::OutOfOrder,
        None if begins && (!is_plain || is_whole || may_be_new) => Verdict::Next,
        None => Verdict::Untraceable,
        // Its later batches may have been removed.
        Some(Verdict::Next | Verdict::OutOfOrder) if is_plain && is_compacted => {
            Verdict::Untraceable
        }
        Some(verdict) => verdict,
    };
    match verdict {
        Verdict::Fenced | Verdict::SequenceUsed => Ok(verdict),
        _ if is_being_repaired(log, partition) => Err(ErrorCode::RequestTimedOut),
        _ => Ok(verdict),
    }
}

fn is_being_repaired(log: &Log, partition: &Partition) -> bool {
    log.gaps().iter().any(|gap| !partition.has_written_off(gap.start))
}
