//! Decides whether a leader appends a batch, treats it as a duplicate, or refuses it.
//!
//! The check for duplicates comes first. So a retry of a batch that is already in the log is
//! answered even while the partition is under min ISR, the disk is full, or the topic's settings
//! have come to forbid such a batch.

use std::ops::Range;
use std::time::Duration;

use hawser_model::metadata::ClusterSecret;
use hawser_model::{Instant, Offset, ReplicaId, Sequence, Timestamp, TimestampKind};
use hawser_protocol::batch::{Kind, Stamp, Submitted};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::produce::UNCHANGED_RETRIES_VERSION;
use hawser_replication::{Log, RetrySearch, Verdict};

use super::failed_sends::Attempt;
use super::refusals::{Origin, Refusals};
use super::retries::{Original, find_original, judge_first_batch};
use crate::replicas::Leading;
use crate::requests::context::Context;
use crate::view::Named;

/// How long after an election producers may still be resending batches to the new leader.
const CHANGEOVER: Duration = Duration::from_secs(10);

/// What the leader does with a batch.
pub enum Decision {
    Append(TimestampKind),
    /// The batch is a retry of the one that is in the log at `base`.
    Duplicate {
        base: Offset,
        log_append_time: Option<Timestamp>,
    },
    /// The batch's connection has added too many producers to partitions, and must retry later.
    SlowDown,
    /// The decision waits for a page of the archive.
    AwaitPage,
    /// The decision waits for the headers of this range.
    Read(Range<Offset>, Box<RetrySearch>),
    /// A final error, which is returned only if this replica is confirmed as the leader. It comes
    /// with the attempt if the client may go on to use the same sequence again.
    Reject(ErrorCode, Option<Attempt>),
    /// The retriable error that an earlier batch of this producer got on the same connection.
    TryAgain(ErrorCode),
}

/// `search` is that of an earlier [`Decision::Read`] about this batch.
pub fn decide(
    cx: &mut Context,
    refusals: &mut Refusals,
    batch: &Submitted,
    origin: &Origin,
    mut search: Option<Box<RetrySearch>>,
) -> Result<(ReplicaId, Decision), ErrorCode> {
    let named = cx.view.find(&origin.topic, origin.index)?;
    refuse_internal(named)?;
    let Some(stamp) = origin.stamp else {
        check_against_topic(batch, named)?;
        let replica_id = cx.leading(named.partition)?.replica_id;
        check_writable(cx, named)?;
        return Ok((replica_id, Decision::Append(named.topic.settings.timestamps)));
    };
    let Leading { replica_id, log, .. } = cx.leading(named.partition)?;
    let mut verdict = match log.judge(batch) {
        Verdict::UnknownProducer | Verdict::Forgotten if may_have_lost_state(cx, origin, named) => {
            Verdict::Unverifiable
        }
        // Waiting for the page would let the producer's later batches overtake this one, and be
        // refused. But KafkaJS has no other in flight, and can lose records when it retries. Another
        // client may pass for it, so a batch that is behind another never waits.
        Verdict::Unread(page) => {
            cx.want_archived(replica_id, page, stamp.id);
            let is_first = refusals.inherited(origin, cx.view.now()).is_none();
            if !(origin.is_kafkajs && is_first && batch.contents.kind == Kind::Plain) {
                return Err(ErrorCode::NotLeaderOrFollower);
            }
            refusals.record(origin, None, ErrorCode::NotLeaderOrFollower, cx.view.now());
            return Ok((replica_id, Decision::AwaitPage));
        }
        verdict => verdict,
    };
    let (has_waited, may_begin_epoch) = (search.is_some(), verdict == Verdict::MayBeginEpoch);
    if may_begin_epoch {
        let earlier = search.or_else(|| refusals.unfinished_searches.take(named, stamp));
        let mut own = earlier.unwrap_or_else(|| log.begin_retry_search(stamp, None).into());
        if let Some(range) = own.advance(log) {
            // The batches behind it inherit this. A refusal would make the client take another epoch.
            refusals.record(origin, None, ErrorCode::NotLeaderOrFollower, cx.view.now());
            return Ok((replica_id, Decision::Read(range, own)));
        }
        verdict = judge_first_batch(log, named.partition, batch, &own)?;
        search = Some(own);
    }
    // The transaction may have ended during the search, so the batch must be admitted anew.
    let is_used = matches!(verdict, Verdict::Duplicate(_) | Verdict::SequenceUsed);
    if has_waited && batch.contents.kind == Kind::Transactional && !is_used {
        let finished = search.filter(|_| may_begin_epoch);
        finished.into_iter().for_each(|it| refusals.unfinished_searches.keep(named, it));
        return Err(ErrorCode::RequestTimedOut);
    }
    let attempt = Attempt::of(batch, named.id, origin.connection)
        .filter(|_| origin.version < UNCHANGED_RETRIES_VERSION);
    let reusing = attempt.filter(|_| verdict == Verdict::Forgotten || log.has_passed(stamp));
    let is_reused = reusing.is_some_and(|it| refusals.failed_sends.is_reused(it));

    let base = if let Verdict::Duplicate(base) = verdict { Some(base) } else { None };
    let given_up = base.filter(|&base| named.partition.has_written_off(base));
    if given_up.is_some_and(|base| may_be_appended_again(cx, log, (batch, stamp), base)) {
        verdict = Verdict::Next;
    } else if base.is_some() || verdict == Verdict::SequenceUsed {
        // An archived state does not show whether a given-up batch has been appended again.
        let base = base.filter(|_| given_up.is_none());
        let search = search.or_else(|| {
            let unfinished = refusals.unfinished_searches.take(named, stamp);
            unfinished.filter(|it| base.is_none_or(|base| it.is_for(base)))
        });
        match find_original(log, named, (batch, stamp), base, search)? {
            Original::Unread(range, it) => return Ok((replica_id, Decision::Read(range, it))),
            Original::At { base, log_append_time } if !named.partition.has_written_off(base) => {
                return Ok((replica_id, Decision::Duplicate { base, log_append_time }));
            }
            Original::At { .. } | Original::Absent => verdict = Verdict::SequenceUsed,
        }
    }
    if is_reused {
        verdict = Verdict::Next;
    }
    let decision = match decide_on_new(cx, refusals, (batch, stamp), origin, named, verdict)? {
        Decision::Reject(code, _) => Decision::Reject(code, reusing.filter(|_| !is_reused)),
        decision @ Decision::Append(_) => {
            attempt.into_iter().for_each(|it| refusals.failed_sends.appended(it));
            decision
        }
        decision => decision,
    };
    Ok((replica_id, decision))
}

/// Decides on a batch that has a producer id, and is not in the log.
fn decide_on_new(
    cx: &mut Context,
    refusals: &mut Refusals,
    (batch, stamp): (&Submitted, Stamp),
    origin: &Origin,
    named: Named,
    verdict: Verdict,
) -> Result<Decision, ErrorCode> {
    let now = cx.view.now();
    let is_early =
        matches!(verdict, Verdict::OutOfOrder | Verdict::UnknownProducer | Verdict::Forgotten);
    if verdict == Verdict::Fenced {
        return Ok(Decision::Reject(ErrorCode::InvalidProducerEpoch, None));
    } else if is_early && let Some(code) = refusals.inherited(origin, now) {
        return Ok(Decision::TryAgain(code));
    }
    check_writable(cx, named)?;
    let leading = cx.leading(named.partition)?;
    if leading.log.producer(stamp.id).is_none() {
        let share = cx.view.config.settings.connection_producers;
        if !cx.has_room_for_producer(leading) {
            return Err(ErrorCode::NotEnoughReplicas);
        } else if !refusals.newcomers.admit(origin.connection, share, now) {
            return Ok(Decision::SlowDown);
        }
    }
    let failed_sends = &mut refusals.failed_sends;
    let due = || due_sequence(leading.log, stamp);
    let follows_unfit = is_early && failed_sends.follows_unfit(named.id, stamp, due());
    if let Err(code) = check_against_topic(batch, named) {
        if verdict == Verdict::Next || follows_unfit {
            failed_sends.unfit(named.id, stamp, batch.contents.span, due());
        }
        return Ok(Decision::Reject(code, None));
    }
    let append = Decision::Append(named.topic.settings.timestamps);
    Ok(match verdict {
        _ if is_early && !follows_unfit && may_have_overtaken(leading, now) => {
            return Err(ErrorCode::NotLeaderOrFollower);
        }
        _ if is_early
            && !follows_unfit
            && may_follow_skipped_records(leading.log, named, batch) =>
        {
            if !refusals.repeats_start_of_retry(origin, named.id, &batch.fingerprints) {
                return Err(ErrorCode::NotLeaderOrFollower);
            }
            append
        }
        Verdict::Forgotten if !follows_unfit => {
            Decision::Reject(ErrorCode::UnknownProducerId, None)
        }
        _ if is_early && !follows_unfit || verdict == Verdict::SequenceUsed => {
            if is_early && may_follow_earlier_refusal(leading, origin, batch, due()) {
                failed_sends.unfit(named.id, stamp, batch.contents.span, due());
            }
            Decision::Reject(ErrorCode::OutOfOrderSequenceNumber, None)
        }
        _ if batch.contents.kind == Kind::Plain && leading.log.in_transaction(stamp.id) => {
            Decision::Reject(ErrorCode::InvalidTxnState, None)
        }
        _ if follows_unfit && !failed_sends.confirms_skip(named.id, stamp) => {
            return Err(ErrorCode::NotLeaderOrFollower);
        }
        _ if follows_unfit => {
            failed_sends.moved(named.id, stamp);
            append
        }
        Verdict::Unverifiable if !refusals.begins_retry(origin, named.id) => {
            return Err(ErrorCode::NotLeaderOrFollower);
        }
        _ => append,
    })
}

/// Fails unless the partition's leader is here, and can take new records.
fn check_writable(cx: &Context, named: Named) -> Result<(), ErrorCode> {
    let leading = cx.leading(named.partition)?;
    if leading.leader.is_cut_off() {
        Err(ErrorCode::NotLeaderOrFollower)
    } else if !leading.leader.meets_min_isr() {
        Err(ErrorCode::NotEnoughReplicas)
    } else {
        cx.takes_records(leading)
    }
}

/// A retry of a batch that an unclean election has given up is appended again, if it is among its
/// producer's last five. Builds from before the cluster had a secret would take it for a restart of
/// the sequence.
fn may_be_appended_again(
    cx: &Context,
    log: &Log,
    (batch, stamp): (&Submitted, Stamp),
    base: Offset,
) -> bool {
    log.producer(stamp.id).is_some_and(|it| it.remembers(base, batch.fingerprints.stored()))
        && cx.view.cluster.feature_level() >= ClusterSecret::SINCE
}

fn due_sequence(log: &Log, stamp: Stamp) -> Sequence {
    let producer = log.last_state(stamp.id).filter(|it| it.epoch == stamp.epoch);
    producer.map_or(Sequence::ZERO, |it| it.next_sequence)
}

/// Whether the producer may have begun its sequence in records that have been lost together with
/// their producer state: in a deleted topic of the same name, or in an unclean election.
fn may_have_lost_state(
    cx: &Context,
    origin: &Origin,
    Named { topic, partition, .. }: Named,
) -> bool {
    let names = cx.view.cluster.reused_names();
    partition.written_off.is_some()
        || topic.recreation.zip(origin.sent_id).is_some_and(|(it, id)| names.may_predate(id, it))
}

/// Whether the batches before this one may be among records that an election has skipped. Some
/// clients never write again after a refusal. In a transaction it is right, though: the producer
/// must abort, or it would commit only a part.
fn may_follow_skipped_records(log: &Log, named: Named, batch: &Submitted) -> bool {
    let skip = named.partition.retained_skips().last();
    let Some((skip, stamp)) = skip.zip(batch.contents.producer) else { return false };
    let has_resumed = log.producer(stamp.id).is_some_and(|it| it.latest_batch() >= Some(skip.to));
    batch.contents.kind == Kind::Plain
        && !has_resumed
        && !log.in_transaction(stamp.id)
        && stamp.sequence.is_some_and(|sequence| sequence.is_after(due_sequence(log, stamp)))
}

/// Whether the client may have skipped a batch that an earlier leader refused. It is told of this
/// failure too, and may then go on as after a batch that is unfit here. In a transaction the skipped
/// batch may instead have been lost, and the producer must not commit the rest.
fn may_follow_earlier_refusal(
    leading: Leading,
    origin: &Origin,
    batch: &Submitted,
    due: Sequence,
) -> bool {
    leading.elected_at().is_some()
        && origin.version < UNCHANGED_RETRIES_VERSION
        && batch.contents.kind == Kind::Plain
        && origin.stamp.and_then(|it| it.sequence).is_some_and(|it| it.is_after(due))
}

/// Whether the producer may still have to resend earlier batches that it had sent to the previous
/// leader. That is possible even after some have arrived, since each batch is retried separately.
fn may_have_overtaken(leading: Leading, now: Instant) -> bool {
    leading.elected_at().is_some_and(|at| now - at < CHANGEOVER)
}

pub fn refuse_internal(Named { topic, .. }: Named) -> Result<(), ErrorCode> {
    if topic.is_internal() { Err(ErrorCode::InvalidTopicException) } else { Ok(()) }
}

fn check_against_topic(batch: &Submitted, Named { topic, .. }: Named) -> Result<(), ErrorCode> {
    if batch.size() > topic.settings.max_batch_bytes as usize {
        Err(ErrorCode::MessageTooLarge)
    } else if topic.settings.cleanup.compact && !batch.keyless.is_empty() {
        Err(ErrorCode::InvalidRecord)
    } else {
        Ok(())
    }
}
