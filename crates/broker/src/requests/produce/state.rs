//! A producer's state at one partition's leader, beyond what the log says of it, and the one function
//! that decides on each batch that is not in the log.
//!
//! # Invariant
//!
//! A batch is appended under any sequence but the one that is due only once its client, having been
//! refused, has shown that it will never send that one. There are two such proofs.
//!
//! - After a retriable error a client starts again from its oldest unacknowledged batch. So a batch
//!   whose sequence is not after any that was refused has nothing older behind it. A refused batch
//!   counts as given up once its client has started again without it for [`GIVEN_UP_AFTER`].
//! - After a final error, other records under the same sequence cannot be a retry.
//!
//! A batch that [is alone](Facts::is_alone) needs neither.
//!
//! The state may be forgotten at any time. That costs the producer one more refusal.

#[cfg(test)]
mod tests;

use std::cmp::Ordering;
use std::ops::Range;
use std::time::Duration;

use hawser_model::{Instant, Sequence, Timestamp};
use hawser_protocol::batch::Fingerprint;
use hawser_protocol::kafka::ErrorCode;
use hawser_replication::Verdict;

use crate::event::ConnectionId;

/// Makes a client start again from its oldest batch.
const AGAIN: Decision = Decision::Refuse(ErrorCode::NotLeaderOrFollower);

const GIVEN_UP_AFTER: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct State {
    /// The newest connection on which a batch that [may reuse](Attempt::may_reuse) a sequence was
    /// appended or rejected. A late batch on an older one says nothing.
    newest: Option<ConnectionId>,
    phase: Phase,
}

const _: () = assert!(size_of::<State>() <= 64, "a broker holds up to 200,000 of these");

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    InOrder,
    /// It has had a final error for a sequence that is used up. KafkaJS gives that to its next batch.
    Rejected(Sequence, Records),
    /// The batches from `due` to `next` have failed for good. aiokafka goes on after them.
    Skipping { due: Sequence, next: Sequence, refusal: Option<Refusal> },
    /// The log has lost its place, and it has been asked to start again.
    Resuming(Refusal),
}

/// The last batch that got a retriable error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Refusal {
    sequence: Sequence,
    connection: ConnectionId,
    /// The batch with which the producer last started again.
    oldest: Option<Fingerprint>,
    /// The lowest sequence that has been refused.
    earliest: Sequence,
    /// When that counts as given up. The default, unless the producer has since started without it.
    given_up_at: Instant,
}

/// One arrival of a batch.
#[derive(Clone, Copy, Debug)]
pub struct Attempt {
    pub connection: ConnectionId,
    pub sequence: Sequence,
    pub span: u32,
    pub records: Records,
    /// Whether its client may use a failed batch's sequence again for other records.
    pub may_reuse: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Records {
    pub fingerprint: Fingerprint,
    pub max_timestamp: Timestamp,
    /// A hash of the first record.
    pub first: u32,
}

#[derive(Clone, Copy, Debug)]
pub enum Event {
    /// The batch has come, and is not in the log.
    Arrived(Facts),
    /// The batch is being answered with a retriable error. Each one counts, whatever its cause.
    Refused(ErrorCode),
    /// The batch is being answered with a [`Decision::Reject`] that frees its sequence.
    Rejected(ErrorCode),
}

/// What the leader knows when it decides. Every lookup is over by then.
#[derive(Clone, Copy, Debug)]
pub struct Facts {
    pub now: Instant,
    pub verdict: Verdict,
    /// The sequence that the log expects.
    pub due: Sequence,
    /// Whether the batch's sequence is before that, or may be.
    pub is_behind: bool,
    /// Whether its client is taken to have no other batch in flight.
    pub is_alone: bool,
    /// What may have become of the batches between that sequence and this batch.
    pub missing: Missing,
    /// The retriable error of a batch that this one was pipelined behind.
    pub inherited: Option<ErrorCode>,
    /// What any new batch of this producer gets just now, in place of being appended.
    pub obstacle: Option<Decision>,
    /// Why the topic's settings forbid this batch.
    pub forbidden: Option<ErrorCode>,
    /// Whether the producer has a transaction open here, and the batch is not part of one.
    pub bypasses_transaction: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Missing {
    /// Nothing that the cluster has done would explain it.
    Unexplained,
    /// They may have gone to the previous leader, and have yet to be sent here.
    InFlight,
    /// They may be among records that an election has skipped.
    Skipped,
    /// An earlier leader may have rejected them.
    Rejected,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    Append,
    /// A retriable error.
    Refuse(ErrorCode),
    /// The retriable error that an earlier batch got on the same connection.
    Inherit(ErrorCode),
    /// The batch's connection has added too many producers to partitions, and must retry later.
    SlowDown,
    /// A final error, which is returned only if this replica is confirmed as the leader.
    Reject {
        code: ErrorCode,
        frees_sequence: bool,
    },
}

impl State {
    /// Whether [`Self::step`] decides the same in every state, so that none need be looked up.
    pub fn is_irrelevant(attempt: &Attempt, facts: &Facts) -> bool {
        facts.verdict == Verdict::Next && !attempt.may_reuse
    }

    pub fn step(mut self, attempt: &Attempt, event: &Event) -> (Self, Decision) {
        let decision = match *event {
            Event::Arrived(ref facts) => self.decide(attempt, facts),
            Event::Refused(code) => Decision::Refuse(code),
            Event::Rejected(code) => {
                if self.newest <= Some(attempt.connection) {
                    let phase = Phase::Rejected(attempt.sequence, attempt.records);
                    self = Self { newest: Some(attempt.connection), phase };
                }
                Decision::Reject { code, frees_sequence: true }
            }
        };
        let Attempt { connection, sequence, .. } = *attempt;
        match (decision, &mut self.phase) {
            (Decision::Append, Phase::Rejected(..)) if self.newest > Some(connection) => {}
            (Decision::Append, _) => {
                let newest = self.newest.max(attempt.may_reuse.then_some(connection));
                self = Self { newest, phase: Phase::InOrder };
            }
            (
                Decision::Refuse(_),
                Phase::Resuming(last) | Phase::Skipping { refusal: Some(last), .. },
            ) if last.connection <= connection => {
                *last = Refusal { sequence, connection, ..*last };
                if !sequence.is_after(last.earliest) {
                    (last.earliest, last.given_up_at) = (sequence, Instant::default());
                }
            }
            (Decision::Reject { .. }, Phase::Resuming(last)) if last.earliest == sequence => {
                last.earliest = sequence.plus(attempt.span);
            }
            _ => {}
        }
        (self, decision)
    }

    /// The state after a batch has `failed` for good without being judged, if that is the one that is
    /// `due`, or follows those that have failed before.
    pub fn skip(self, due: Sequence, failed: Range<Sequence>) -> Option<Self> {
        let follows = matches!(self.phase, Phase::Skipping { due: from, next, .. }
            if (from, next) == (due, failed.start));
        let phase = Phase::Skipping { due, next: failed.end, refusal: None };
        (failed.start == due || follows).then_some(Self { phase, ..self })
    }

    fn decide(&mut self, attempt: &Attempt, facts: &Facts) -> Decision {
        use Verdict::{
            Fenced, Forgotten, Next, OutOfOrder, SequenceUsed, Untraceable, Unverifiable,
        };
        let is_reused = facts.is_behind && self.is_reused_by(attempt);
        let verdict = if is_reused { Next } else { facts.verdict };
        let is_early = matches!(verdict, OutOfOrder | Forgotten);
        let skips = matches!(self.phase, Phase::Skipping { due, next, .. }
            if is_early && (due, next) == (facts.due, attempt.sequence));
        let frees_sequence = attempt.may_reuse && facts.is_behind && !is_reused && !skips;
        let reject = |code| Decision::Reject { code, frees_sequence };
        let next = attempt.sequence.plus(attempt.span);
        let failed = Phase::Skipping { due: facts.due, next, refusal: None };

        match (verdict, facts.missing) {
            (Fenced, _) => reject(ErrorCode::InvalidProducerEpoch),
            _ if is_early && let Some(code) = facts.inherited => Decision::Inherit(code),
            _ if let Some(decision) = facts.obstacle => decision,
            _ if let Some(code) = facts.forbidden => {
                if facts.verdict == Next || skips {
                    self.phase = failed;
                }
                reject(code)
            }
            _ if facts.bypasses_transaction
                && (skips || matches!(verdict, Next | Unverifiable)) =>
            {
                reject(ErrorCode::InvalidTxnState)
            }
            (Next, _) => Decision::Append,
            (Unverifiable, _)
                if facts.is_alone && facts.inherited.is_none() && self.phase == Phase::InOrder =>
            {
                Decision::Append
            }
            (Unverifiable, _) => self.append_if_oldest(attempt, false, facts.now),
            _ if skips => self.append_if_oldest(attempt, false, facts.now),
            (OutOfOrder | Forgotten, Missing::InFlight) => AGAIN,
            // A producer whose batches were lost sends the same records until they are taken. One that
            // has merely left a sequence out need not.
            (OutOfOrder | Forgotten, Missing::Skipped) => {
                self.append_if_oldest(attempt, true, facts.now)
            }
            // After any milder error, a client sends the same records again in a new epoch.
            (Untraceable, _) => reject(ErrorCode::ProducerFenced),
            (Forgotten, _) => reject(ErrorCode::UnknownProducerId),
            (OutOfOrder, Missing::Rejected) => {
                self.phase = failed;
                reject(ErrorCode::OutOfOrderSequenceNumber)
            }
            (OutOfOrder | SequenceUsed, _) => reject(ErrorCode::OutOfOrderSequenceNumber),
        }
    }

    /// Refuses until the producer starts again from this batch, or has done so twice if it `must_insist`.
    /// To take whichever batch comes first would leave an older one unwritable for good.
    fn append_if_oldest(&mut self, attempt: &Attempt, must_insist: bool, now: Instant) -> Decision {
        let Attempt { connection, sequence, records: Records { fingerprint, .. }, .. } = *attempt;
        let first = Refusal {
            sequence,
            connection,
            oldest: None,
            earliest: sequence,
            given_up_at: Instant::default(),
        };
        match &mut self.phase {
            Phase::Resuming(last) | Phase::Skipping { refusal: Some(last), .. } => {
                if connection >= last.connection
                    && !sequence.is_after(last.sequence)
                    && (!must_insist || last.oldest.replace(fingerprint) == Some(fingerprint))
                {
                    if last.given_up_at == Instant::default() {
                        last.given_up_at = now + GIVEN_UP_AFTER;
                    }
                    if !sequence.is_after(last.earliest) || now >= last.given_up_at {
                        return Decision::Append;
                    }
                }
            }
            Phase::Skipping { next, refusal, .. } if *next == sequence => *refusal = Some(first),
            phase => *phase = Phase::Resuming(first),
        }
        AGAIN
    }

    /// On a later connection the client may have missed the error and packed the same records anew, as
    /// sarama does. So there the first record must differ.
    pub fn is_reused_by(&self, attempt: &Attempt) -> bool {
        let Phase::Rejected(sequence, records) = self.phase else { return false };
        (attempt.may_reuse && sequence == attempt.sequence)
            && match Some(attempt.connection).cmp(&self.newest) {
                Ordering::Less => false,
                Ordering::Equal => records != attempt.records,
                Ordering::Greater => records.first != attempt.records.first,
            }
    }
}
