//! Decides whether a leader appends a batch, treats it as a duplicate, or refuses it.
//!
//! The check for duplicates comes first. So a retry of a batch that is already in the log is
//! answered even while the partition is under min ISR or the disk is full.

use std::time::Duration;

use hawser_model::{Instant, LeaderEpoch, Offset, ReplicaId, TimestampKind};
use hawser_protocol::batch::{Kind, Submitted};
use hawser_protocol::kafka::ErrorCode;
use hawser_replication::Verdict;

use super::refusals::{Origin, Refusals};
use crate::replicas::Leading;
use crate::requests::context::Context;
use crate::view::Named;

/// How long after an election producers may still be resending batches to the new leader.
const CHANGEOVER: Duration = Duration::from_secs(10);

/// What the leader does with a batch.
pub enum Decision {
    Append {
        replica_id: ReplicaId,
        timestamps: TimestampKind,
    },
    /// The batch is a retry of the one that is in the log at `base`.
    Duplicate {
        replica_id: ReplicaId,
        base: Offset,
    },
    /// A final error, which is returned only if this replica is confirmed as the leader.
    Reject {
        replica_id: ReplicaId,
        code: ErrorCode,
    },
    /// The retriable error that an earlier batch of this producer got on the same connection.
    TryAgain(ErrorCode),
}

pub fn decide(
    cx: &mut Context,
    refusals: &mut Refusals,
    batch: &Submitted,
    origin: &Origin,
) -> Result<Decision, ErrorCode> {
    let now = cx.view.now();
    let named = cx.view.find(&origin.topic, origin.index)?;
    check_against_topic(batch, named)?;
    let leading = cx.leading(named.partition)?;
    let (replica_id, partition, timestamps) =
        (leading.replica_id, named.id, named.topic.settings.timestamps);
    let verdict = match leading.log.judge(batch) {
        Verdict::UnknownProducer if may_have_lost_state(origin, named) => Verdict::Unverifiable,
        Verdict::Duplicate(base) if named.partition.has_written_off(base) => Verdict::SequenceUsed,
        verdict => verdict,
    };
    if matches!(verdict, Verdict::OutOfOrder | Verdict::UnknownProducer)
        && let Some(code) = refusals.inherited(origin, now)
    {
        return Ok(Decision::TryAgain(code));
    }
    Ok(match verdict {
        Verdict::Duplicate(base) => Decision::Duplicate { replica_id, base },
        Verdict::Fenced => Decision::Reject { replica_id, code: ErrorCode::InvalidProducerEpoch },
        _ if leading.leader.is_cut_off() => {
            cx.note_unconfirmed_leader();
            return Err(ErrorCode::NotLeaderOrFollower);
        }
        _ if !leading.leader.meets_min_isr() => return Err(ErrorCode::NotEnoughReplicas),
        _ if let Err(code) = cx.takes_records(leading) => return Err(code),
        Verdict::OutOfOrder | Verdict::UnknownProducer if may_have_overtaken(leading, now) => {
            return Err(ErrorCode::NotLeaderOrFollower);
        }
        Verdict::OutOfOrder | Verdict::UnknownProducer | Verdict::SequenceUsed => {
            Decision::Reject { replica_id, code: ErrorCode::OutOfOrderSequenceNumber }
        }
        _ if batch.contents.kind == Kind::Plain
            && origin.stamp.is_some_and(|stamp| leading.log.in_transaction(stamp.id)) =>
        {
            Decision::Reject { replica_id, code: ErrorCode::InvalidTxnState }
        }
        Verdict::Unverifiable if !refusals.begins_retry(origin, partition) => {
            return Err(ErrorCode::NotLeaderOrFollower);
        }
        Verdict::Next | Verdict::Unverifiable => Decision::Append { replica_id, timestamps },
    })
}

/// Whether the producer may have begun its sequence in records that have been lost together with
/// their producer state: in a deleted topic of the same name, or in an unclean election.
fn may_have_lost_state(origin: &Origin, Named { topic, partition, .. }: Named) -> bool {
    partition.written_off.is_some()
        || topic.recreation.zip(origin.stamp).is_some_and(|(it, stamp)| stamp.id.may_predate(it))
}

/// Whether the producer may still have to resend earlier batches that it had sent to the previous
/// leader. That is possible even after some have arrived, since each batch is retried separately.
fn may_have_overtaken(Leading { hosted, leader, .. }: Leading, now: Instant) -> bool {
    leader.epoch() > LeaderEpoch::default() && now - hosted.leading_since < CHANGEOVER
}

pub fn check_against_topic(batch: &Submitted, Named { topic, .. }: Named) -> Result<(), ErrorCode> {
    if topic.is_internal() {
        Err(ErrorCode::InvalidTopicException)
    } else if batch.size() > topic.settings.max_batch_bytes as usize {
        Err(ErrorCode::MessageTooLarge)
    } else if topic.settings.cleanup.compact && !batch.all_keyed {
        Err(ErrorCode::InvalidRecord)
    } else {
        Ok(())
    }
}
