//! Keeps a transaction's records and offsets out of the next transaction, if they arrive late on a
//! connection that their producer has given up.
//!
//! In transactions v1 a producer keeps its epoch. After a commit its late records are duplicates, and
//! are known as such. But after an abort they may have the very sequence that is due, and offsets
//! have no sequence at all. So each abort marker, and each commit of offsets, sets a *barrier*.
//!
//! # Invariant
//!
//! A write is admitted only if it is known to have been sent after its producer's barrier in the
//! partition. That is known if its connection was opened later, if it follows an admitted write on
//! its connection, or if it repeats a write that was refused on that connection since the barrier,
//! because a client that has given a connection up never reads the refusal.
//!
//! A repeat proves that only for a client that sends no copy while it waits for the refusal. So the
//! connection is closed, unless closing would harm its client and a repeat can do none: see
//! [`Proof`]. And no repeat counts that comes too soon to follow from the refusal.
//!
//! An abort leaves one connection trusted, if nothing can still be on its way there: that on which
//! offsets were stored and answered once for each of the transaction's AddOffsetsToTxn. kafka-python 2
//! needs that under a client id of its application's, where it survives neither a refusal nor a closure.
//!
//! KafkaJS can lose records when it retries. So its connection is closed at the abort, and not only at
//! its next write.
//!
//! Nothing here is written to the log. A new leader takes its election for everybody's barrier.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_coordinator::transactions::{MAY_BE_LATE, Software, Source};
use hawser_model::{
    Instant, LeaderEpoch, ProducerEpoch, ProducerId, ProducerIdentity, ReplicaId, Sequence,
};
use hawser_protocol::batch::Outcome;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::transaction::Marker;

use crate::event::{ConnectionId, Effect};
use crate::outbox::Outbox;
use crate::replicas::Leading;

/// With this many barriers, all are replaced by one for everybody.
const MOST_BARRIERS: usize = 200_000;

/// More than any client has in flight to one partition.
const MOST_REFUSED: usize = 16;

/// Asks the client to send the same write again. Handlers turn it into an error that fits their API.
const REPEAT: ErrorCode = ErrorCode::CoordinatorLoadInProgress;

/// A repeat that comes sooner than this was sent before the refusal was read. The refusal of
/// records is held back for this long, so that no client's back-off is too short.
pub const REPEAT_PAUSE: Duration = Duration::from_millis(50);

/// librdkafka replaces a connection of this age without waiting.
const SETTLED_AGE: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct LateWrites {
    barriers: BTreeMap<(ReplicaId, ProducerId), Barrier>,
    forgotten_at: Option<Instant>,
}

/// What a write contains, enough to recognise its repeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Contents {
    Records { sequence: Option<Sequence>, is_kafkajs: bool },
    Offsets { hash: u64 },
}

struct Barrier {
    leader_epoch: LeaderEpoch,
    producer_epoch: ProducerEpoch,
    /// `None` if nothing of this producer epoch can be late.
    at: Option<Instant>,
    /// What has happened since the barrier was set.
    since: Since,
    /// The connection of the last admitted write, if that had records of KafkaJS.
    kafkajs: Option<ConnectionId>,
}

enum Since {
    Nothing,
    /// These writes were refused on this connection, at these times.
    Refused(u64, Vec<(Contents, Instant)>),
    /// The last write was admitted on this connection.
    Admitted(u64, Tally),
}

/// The open transaction's commits of offsets on one connection.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Tally {
    answered: u32,
    /// Whether the latest has failed, or is still being stored.
    is_pending: bool,
}

/// How a client must show that a write is not late.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Proof {
    /// The write is refused, and its repeat is admitted.
    Repeat,
    /// The connection is closed.
    Reconnection,
    /// The write is refused, and the connection is closed once it is owed no answer, or at the
    /// repeat if that comes first.
    LaterReconnection,
}

fn proof(software: Software, connection_age: Duration, contents: Contents) -> Proof {
    match (software, contents) {
        // It is made to take a new epoch after each abort, so none of its epoch's records were aborted.
        // And it waits longer before each reconnection, up to 10 s, unless its last was long ago.
        (Software::Librdkafka, Contents::Records { .. }) if connection_age < SETTLED_AGE => {
            Proof::Repeat
        }
        // KafkaJS sends its offsets again only once they are refused, and never after a closure.
        // aiokafka 0.12 can die when it reconnects to a coordinator.
        (Software::Unnamed | Software::LikeAiokafka, Contents::Offsets { .. }) => Proof::Repeat,
        // It closes a connection before it repeats a request that got no answer. And a closure is
        // fatal to it if it has sent a FindCoordinator behind the write.
        (Software::Aiokafka, _) => Proof::Repeat,
        (Software::LikeAiokafka, Contents::Records { .. }) => Proof::LaterReconnection,
        _ => Proof::Reconnection,
    }
}

impl LateWrites {
    /// `offset_adds` counts the transaction's AddOffsetsToTxn for this partition.
    pub fn note_marker(
        &mut self,
        out: &mut Outbox,
        leading: Leading,
        Marker { producer, outcome, .. }: Marker,
        offset_adds: Option<u32>,
        now: Instant,
    ) {
        let tally = self.tally(leading, producer.id).map(|it| std::mem::take(it.1));
        if outcome == Outcome::Abort {
            let complete = offset_adds.map(|answered| Tally { answered, is_pending: false });
            let barrier = self.barrier(leading, producer, now);
            barrier.at = Some(now);
            barrier.kafkajs.take().into_iter().for_each(|it| out.push(Effect::Close(it)));
            if complete.is_none() || tally != complete {
                barrier.since = Since::Nothing;
            }
        }
    }

    /// The client is being told that all the offsets of its last admitted write are stored.
    pub fn note_answer(&mut self, leading: Leading, producer: ProducerId, source: Source) {
        // Other clients lose nothing by a closure, and librdkafka may have sent a copy meanwhile.
        if matches!(source.software, Software::Unnamed | Software::KafkaPython2)
            && let Some((connection, tally)) = self.tally(leading, producer)
            && connection == source.connection
        {
            tally.answered += u32::from(std::mem::take(&mut tally.is_pending));
        }
    }

    fn tally(&mut self, leading: Leading, producer: ProducerId) -> Option<(u64, &mut Tally)> {
        match &mut self.barriers.get_mut(&(leading.replica_id, producer))?.since {
            Since::Admitted(connection, tally) => Some((*connection, tally)),
            Since::Nothing | Since::Refused(..) => None,
        }
    }

    /// Fails with a retriable error if the client must repeat the write, and with [`MAY_BE_LATE`]
    /// if it must do so on a new connection.
    pub fn admit(
        &mut self,
        leading: Leading,
        producer: ProducerIdentity,
        (Source { connection, opened_at, software }, contents): (Source, Contents),
        now: Instant,
    ) -> Result<(), ErrorCode> {
        let barrier = self.barrier(leading, producer, now);
        let proof = proof(software, now - opened_at, contents);
        match &mut barrier.since {
            _ if Some(opened_at) > barrier.at => {}
            Since::Admitted(last, _) if *last == connection => {}
            _ if proof == Proof::Reconnection => return Err(MAY_BE_LATE),
            Since::Refused(last, refused) if *last == connection => {
                match refused.iter().find(|(it, _)| *it == contents) {
                    Some(&(_, at)) if proof == Proof::Repeat && now - at >= REPEAT_PAUSE => {}
                    None if refused.len() < MOST_REFUSED => {
                        refused.push((contents, now));
                        return Err(REPEAT);
                    }
                    // What is pipelined behind this write must not pass for a repeat either.
                    Some(_) | None => {
                        barrier.since = Since::Nothing;
                        return Err(MAY_BE_LATE);
                    }
                }
            }
            Since::Nothing => {
                barrier.since = Since::Refused(connection, vec![(contents, now)]);
                return Err(REPEAT);
            }
            Since::Admitted(..) | Since::Refused(..) => return Err(MAY_BE_LATE),
        }
        let answered = match barrier.since {
            Since::Admitted(last, tally) if last == connection => tally.answered,
            _ => 0,
        };
        barrier.since = Since::Admitted(connection, Tally { answered, is_pending: true });
        match contents {
            Contents::Offsets { .. } => barrier.at = Some(now),
            Contents::Records { is_kafkajs, .. } => {
                barrier.kafkajs = is_kafkajs.then_some(ConnectionId(connection))
            }
        }
        Ok(())
    }

    fn barrier(
        &mut self,
        leading: Leading,
        producer: ProducerIdentity,
        now: Instant,
    ) -> &mut Barrier {
        if self.barriers.len() >= MOST_BARRIERS {
            *self = Self { barriers: BTreeMap::new(), forgotten_at: Some(now) };
        }
        let (leader_epoch, producer_epoch) = (leading.leader.epoch(), producer.epoch);
        let new =
            |at| Barrier { leader_epoch, producer_epoch, at, since: Since::Nothing, kafkajs: None };
        let unknown = leading.elected_at().max(self.forgotten_at);
        let barrier =
            self.barriers.entry((leading.replica_id, producer.id)).or_insert(new(unknown));
        if barrier.leader_epoch != leader_epoch {
            *barrier = new(unknown);
        } else if barrier.producer_epoch < producer_epoch {
            *barrier = new(None);
        }
        barrier
    }
}
