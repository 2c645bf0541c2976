//! Gathers the facts on which a leader appends a batch, treats it as a duplicate, or refuses it.
//!
//! The check for duplicates comes first. So a retry of a batch that is already in the log is
//! answered even while the partition is under min ISR, the disk is full, or the topic's settings
//! have come to forbid such a batch.

use std::ops::ControlFlow::{self, Break, Continue};
use std::time::Duration;

use hawser_model::{Instant, Offset, ProducerId, ReplicaId, Sequence};
use hawser_protocol::batch::{Kind, Stamp, Submitted};
use hawser_protocol::kafka::ErrorCode;
use hawser_replication::{Finding, Log, RetrySearch, Verdict};

use super::origin::Origin;
use super::ownership::{Aliases, rename};
use super::refusals::Refusals;
use super::retries::{Found, look_up};
use super::state::{Attempt, Decision, Event, Facts, Missing};
use crate::replicas::Leading;
use crate::requests::context::Context;
use crate::view::Named;

/// How long after an election producers may still be resending batches to the new leader.
const CHANGEOVER: Duration = Duration::from_secs(10);

/// Breaks off if the batch is in the log, or more must be read to tell. `search` is that of an earlier
/// [`Found::UnreadHeaders`] about this batch.
pub fn decide(
    cx: &Context,
    refusals: &mut Refusals,
    named: Named,
    (batch, origin): (&Submitted, &Origin),
    search: Option<Box<RetrySearch>>,
) -> Result<(ReplicaId, ControlFlow<Found, Decision>), ErrorCode> {
    named.check_open_to_clients()?;
    let Some((stamp, attempt)) = origin.stamp.zip(origin.attempt.as_ref()) else {
        named.check_batch(batch)?;
        let leading = cx.leading(named.partition)?;
        return check_writable(cx, refusals, (leading, origin), batch.size())
            .map(|()| (leading.replica_id, Continue(Decision::Append)));
    };
    let leading @ Leading { replica_id, log, .. } = cx.leading(named.partition)?;
    let aliases = origin.aliases.expect("a batch with a stamp has them");
    let is_in_doubt = may_have_lost_state(cx, aliases.sent, named);
    let (mut finding, mut id) = aliases.judge((&cx.view.cluster, log), (batch, stamp), is_in_doubt);
    let is_due = finding == Finding::Judged(Verdict::Next);
    if is_due
        && batch.contents.kind == Kind::Plain
        && let Some(other) = aliases.overtaker((&cx.view.cluster, log), stamp)
    {
        match refusals.overtakers.judge((named.id, log), (origin, stamp), other, cx.view.now())? {
            Break(base) => return Ok((replica_id, Break(Found::UnreadBatch(base)))),
            Continue(true) => (finding, id) = (Finding::Judged(Verdict::SequenceUsed), other),
            Continue(false) => {}
        }
    }
    // The log is searched for one of a producer's batches at a time.
    if finding == Finding::StateLost
        && let Some(code) = refusals.inherited(origin, cx.view.now()).filter(|_| search.is_none())
    {
        return Ok((replica_id, Continue(Decision::Inherit(code))));
    }
    let searches = &mut refusals.unfinished_searches;
    let mut renamed = (id != stamp.id).then(|| batch.clone());
    renamed.iter_mut().for_each(|it| rename(it, id));
    let judged @ (_, known_as) = (renamed.as_ref().unwrap_or(batch), Stamp { id, ..stamp });
    let verdict =
        match look_up((leading, &cx.view.clock), named, judged, finding, (search, searches))? {
            // Other records of another user say nothing about this one's sequence.
            Continue(Verdict::SequenceUsed) if is_due => {
                refusals.overtakers.note_stranger(named.id, stamp);
                Verdict::Next
            }
            Continue(Verdict::SequenceUsed) if id != stamp.id && id.has_family() => {
                Verdict::OutOfOrder
            }
            Continue(verdict) => verdict,
            Break(Found::UnreadHeaders { range, search, .. }) if is_due => {
                return Ok((
                    replica_id,
                    Break(Found::UnreadHeaders { range, search, may_be_new: true }),
                ));
            }
            Break(found) => return Ok((replica_id, Break(found))),
        };

    let now = cx.view.now();
    let mut facts = Facts {
        now,
        verdict,
        due: attempt.sequence,
        is_behind: false,
        // KafkaJS's retry would spread the records without keys anew, even those of other requests.
        is_alone: verdict == Verdict::Unverifiable
            && origin.writes_one_at_a_time
            && is_carried_over(cx, aliases.sent, named)
            && !log.may_know(stamp.id),
        missing: Missing::Unexplained,
        inherited: None,
        obstacle: check_writable(cx, refusals, (leading, origin), batch.size())
            .err()
            .map(Decision::Refuse),
        forbidden: named.check_batch(batch).err(),
        bypasses_transaction: batch.contents.kind == Kind::Plain && log.in_transaction(stamp.id),
    };
    if verdict != Verdict::Next {
        facts.due = due_sequence(log, known_as);
        facts.is_behind = verdict == Verdict::Forgotten || log.has_passed(known_as);
        facts.missing = explain_missing(leading, named, (batch, known_as, attempt), now);
        facts.inherited = refusals.inherited(origin, now);
    }
    let is_turned_away = facts.inherited.is_some() && verdict != Verdict::Unverifiable;
    if facts.obstacle.is_none() && !is_turned_away && log.producer(stamp.id).is_none() {
        let share = cx.view.config.settings.connection_producers;
        if !cx.has_room_for_producer(leading) {
            facts.obstacle = Some(Decision::Refuse(ErrorCode::NotEnoughReplicas));
        } else if !refusals.newcomers.admit(origin.connection, share, now) {
            facts.obstacle = Some(Decision::SlowDown);
        }
    }
    Ok((replica_id, Continue(refusals.step(named.id, (stamp, attempt), &Event::Arrived(facts)))))
}

/// Whether [`decide`] is sure to append the batch. It decides nothing itself.
pub fn would_append(
    cx: &Context,
    refusals: &mut Refusals,
    named: Named,
    (batch, origin): (&Submitted, &Origin),
) -> bool {
    let Ok(leading @ Leading { log, .. }) = cx.leading(named.partition) else { return false };
    let is_due = |refusals: &Refusals,
                  ((stamp, attempt), aliases): ((Stamp, &Attempt), Aliases)| {
        let is_in_doubt = may_have_lost_state(cx, aliases.sent, named);
        match aliases.judge((&cx.view.cluster, log), (batch, stamp), is_in_doubt).0 {
            Finding::Judged(Verdict::Next) => true,
            _ => log.has_passed(stamp) && refusals.is_reused_by(named.id, (stamp, attempt)),
        }
    };
    let sequence = origin.stamp.zip(origin.attempt.as_ref()).zip(origin.aliases);
    named.check_open_to_clients().and(named.check_batch(batch)).is_ok()
        && check_writable(cx, refusals, (leading, origin), 0).is_ok()
        && sequence.is_none_or(|it| is_due(refusals, it))
}

/// Fails unless the leader can take so many bytes of new records.
fn check_writable(
    cx: &Context,
    refusals: &mut Refusals,
    (leading, origin): (Leading, &Origin),
    bytes: usize,
) -> Result<(), ErrorCode> {
    let writer = (leading.replica_id, origin.connection);
    if leading.leader.is_cut_off() || leading.leader.is_winding_down() || cx.view.is_leaving {
        Err(ErrorCode::NotLeaderOrFollower)
    } else if !leading.leader.meets_min_isr() {
        Err(ErrorCode::NotEnoughReplicas)
    } else if refusals.overdue.turns_away(writer, cx.view.now(), |it| is_uncommitted(cx, it)) {
        Err(ErrorCode::KafkaStorageError)
    } else {
        cx.takes_records(leading, bytes)
    }
}

/// Whether a leader still has the batch at this offset waiting.
pub fn is_uncommitted(cx: &Context, (replica_id, offset): (ReplicaId, Offset)) -> bool {
    let leading = cx.replicas().as_leading(replica_id);
    leading.is_some_and(|it| (it.log.committed()..it.log.end()).contains(&offset))
}

pub fn due_sequence(log: &Log, stamp: Stamp) -> Sequence {
    let producer = log.last_state(stamp.id).filter(|it| it.epoch == stamp.epoch);
    producer.map_or(Sequence::ZERO, |it| it.next_sequence)
}

/// Whether the producer may have begun its sequence in records that have been lost together with
/// their producer state: in a deleted topic of the same name, or in an unclean election.
fn may_have_lost_state(cx: &Context, sent_id: ProducerId, named: Named) -> bool {
    named.partition.written_off.is_some() || is_carried_over(cx, sent_id, named)
}

/// Whether the topic may have been re-created since the producer began.
fn is_carried_over(cx: &Context, sent_id: ProducerId, Named { topic, .. }: Named) -> bool {
    topic.recreation.is_some_and(|it| cx.view.cluster.reused_names().may_predate(sent_id, it))
}

/// Some clients never write again after a final error, so they may go on past batches that are gone.
/// But not in a transaction, where the producer must abort, or it would commit only a part.
fn explain_missing(
    leading @ Leading { log, .. }: Leading,
    named: Named,
    (batch, stamp, attempt): (&Submitted, Stamp, &Attempt),
    now: Instant,
) -> Missing {
    let latest = log.producer(stamp.id).and_then(|it| it.latest_batch());
    let skip = named.partition.retained_skips().last();
    // That is possible even after some have arrived, since each batch is retried separately.
    if leading.elected_at().is_some_and(|at| now - at < CHANGEOVER) {
        Missing::InFlight
    } else if batch.contents.kind != Kind::Plain
        || !attempt.sequence.is_after(due_sequence(log, stamp))
    {
        Missing::Unexplained
    } else if skip.is_some_and(|it| latest < Some(it.to)) && !log.in_transaction(stamp.id) {
        Missing::Skipped
    } else if leading.elected_at().is_some() && attempt.may_reuse {
        Missing::Rejected
    } else {
        Missing::Unexplained
    }
}
