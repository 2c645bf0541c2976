//! What a leader does with one batch.
//!
//! A retry is recognised before the leader asks whether it could take a new batch, so one that is
//! in the log already is answered even while too few replicas are in sync or the disk is full.

use std::time::Duration;

use hawser_model::{LeaderEpoch, Offset, ReplicaId, TimestampKind};
use hawser_protocol::batch::{Kind, Submitted};
use hawser_protocol::kafka::ErrorCode;
use hawser_replication::Verdict;

use super::reply::Reply;
use crate::Broker;
use crate::lookup::{Leading, Named};

/// How long after an election producers may still be finding their way to the new leader.
const CHANGEOVER: Duration = Duration::from_secs(10);

/// What the leader makes of a batch.
pub enum Decision {
    Append {
        replica_id: ReplicaId,
        timestamps: TimestampKind,
    },
    AlreadyThere {
        replica_id: ReplicaId,
        base: Offset,
    },
    /// Final, if this replica really leads.
    Reject {
        replica_id: ReplicaId,
        code: ErrorCode,
    },
    /// As its predecessor on the connection was.
    TryAgain(ErrorCode),
}

pub fn decide(
    broker: &mut Broker,
    batch: &Submitted,
    reply: &Reply,
) -> Result<Decision, ErrorCode> {
    let now = broker.clock.now();
    let named = broker.find(&reply.topic, reply.index)?;
    check_against_topic(batch, named)?;
    let leading = broker.leading(named.partition)?;
    let (replica_id, partition, timestamps) =
        (leading.replica_id, named.id, named.topic.settings.timestamps);
    let verdict = match leading.log.judge(batch) {
        Verdict::UnknownProducer if may_have_lost_state(reply, named) => Verdict::Unverifiable,
        Verdict::Duplicate(base) if named.partition.has_written_off(base) => Verdict::SequenceUsed,
        verdict => verdict,
    };
    if matches!(verdict, Verdict::OutOfOrder | Verdict::UnknownProducer)
        && let Some(code) = reply.inherited_retriable_error(broker)
    {
        return Ok(Decision::TryAgain(code));
    }
    Ok(match verdict {
        Verdict::Duplicate(base) => Decision::AlreadyThere { replica_id, base },
        Verdict::Fenced => Decision::Reject { replica_id, code: ErrorCode::InvalidProducerEpoch },
        _ if leading.leader.is_cut_off() => {
            broker.connections.note_unconfirmed_leader(now);
            return Err(ErrorCode::NotLeaderOrFollower);
        }
        _ if !leading.leader.meets_min_isr() => return Err(ErrorCode::NotEnoughReplicas),
        _ if let Err(code) = broker.takes_records(replica_id) => return Err(code),
        Verdict::OutOfOrder | Verdict::UnknownProducer if may_have_overtaken(broker, &leading) => {
            return Err(ErrorCode::NotLeaderOrFollower);
        }
        Verdict::OutOfOrder | Verdict::UnknownProducer | Verdict::SequenceUsed => {
            Decision::Reject { replica_id, code: ErrorCode::OutOfOrderSequenceNumber }
        }
        _ if batch.contents.kind == Kind::Plain
            && reply.stamp.is_some_and(|stamp| leading.log.in_transaction(stamp.id)) =>
        {
            Decision::Reject { replica_id, code: ErrorCode::InvalidTxnState }
        }
        Verdict::Unverifiable
            if let Some(stamp) = reply.stamp
                && !broker.resume_points.admit(partition, stamp, reply.connection) =>
        {
            return Err(ErrorCode::NotLeaderOrFollower);
        }
        Verdict::Next | Verdict::Unverifiable => Decision::Append { replica_id, timestamps },
    })
}

/// Whether the producer may have begun its sequence in records that are gone with their producer
/// state: in a deleted topic of the same name, or among those that an unclean election gave up.
fn may_have_lost_state(reply: &Reply, Named { topic, partition, .. }: Named) -> bool {
    partition.written_off.is_some()
        || topic.recreation.zip(reply.stamp).is_some_and(|(it, stamp)| stamp.id.may_predate(it))
}

/// Whether the batches before this one may still be on their way back from an earlier leader.
/// They may even if others have arrived, since each comes back by itself.
fn may_have_overtaken(broker: &Broker, leading: &Leading) -> bool {
    let Leading { replica_id, leader, .. } = *leading;
    let assigned_at = broker.replicas.get(replica_id).map(|hosted| hosted.leading_since);
    leader.epoch() > LeaderEpoch::default()
        && assigned_at.is_some_and(|since| broker.clock.now() - since < CHANGEOVER)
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
