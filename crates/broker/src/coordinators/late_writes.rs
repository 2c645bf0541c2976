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
//! partition. That is known if its connection was opened later, or if it follows there an admitted
//! write, or a request of the transaction that it would join. Any other connection is closed. A
//! repeat proves nothing, since both copies may be late. Only a client that a closure would harm is
//! probed first, and its write is admitted if it still waits for that and for no later one.
//!
//! Nothing here is written to the log. A new leader takes its election for everybody's barrier,
//! except for the new records of a producer epoch that has never aborted in the partition.

use std::collections::BTreeMap;

use hawser_coordinator::Granted;
use hawser_coordinator::transactions::{MAY_BE_LATE, Source};
use hawser_model::{
    Instant, LeaderEpoch, Map, ProducerEpoch, ProducerId, ProducerIdentity, ReplicaId,
    TransactionSerial,
};
use hawser_protocol::batch::{Outcome, Stamp};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::transaction::Marker;

use crate::event::{ConnectionId, Effect};
use crate::outbox::Outbox;
use crate::replicas::Leading;

/// With this many barriers, all are replaced by one for everybody.
const MOST_BARRIERS: usize = 200_000;

#[derive(Default)]
pub struct LateWrites {
    barriers: BTreeMap<(ReplicaId, ProducerId), Barrier>,
    forgotten_at: Option<Instant>,
    /// The open connections that have carried a request of transactions v1.
    /// With how many requests that was.
    connections: Map<ConnectionId, (Activity, u64)>,
}

/// What was known of a connection when a write came on it. What is learnt while the write waits may
/// come from requests behind it.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    source: Source,
    activity: Activity,
    closes_at_abort: bool,
    number: u64,
}

impl Arrival {
    /// When its connection carried an abort, if that was its last request of a transaction.
    pub fn follows_abort(&self) -> Option<Instant> {
        if let Activity::Aborting(at) = self.activity { Some(at) } else { None }
    }

    /// A probe that began at this time has shown that the client still waits for the write.
    pub fn note_proof(&mut self, at: Instant) {
        self.source.opened_at = at;
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Activity {
    #[default]
    Unknown,
    /// It has carried a request of this transaction.
    In(Granted),
    /// It has carried an abort at this time, so it will carry the next transaction's first request,
    /// unless the coordinator moves.
    Aborting(Instant),
}

struct Barrier {
    leader_epoch: LeaderEpoch,
    producer_epoch: ProducerEpoch,
    /// `None` if nothing of this producer epoch can be late.
    at: Option<Instant>,
    /// The connection of the last write that was admitted since.
    trusted: Option<Trusted>,
}

#[derive(Clone, Copy)]
struct Trusted {
    connection: ConnectionId,
    closes_at_abort: bool,
    tally: Tally,
}

/// The open transaction's commits of offsets on one connection.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Tally {
    answered: u32,
    /// Whether the latest has failed, or is still being stored.
    is_pending: bool,
}

impl LateWrites {
    pub fn arrive(&mut self, source: Source, closes_at_abort: bool) -> Arrival {
        let (activity, count) =
            self.connections.entry(ConnectionId(source.connection)).or_default();
        *count += 1;
        Arrival { source, activity: *activity, closes_at_abort, number: *count }
    }

    /// Whether a probe could settle that a write is not late. It could not if the producer has written
    /// anything else since, here or on another connection, as it would after giving this write up.
    pub fn may_be_awaited(
        &self,
        arrival: &Arrival,
        writer: (ReplicaId, ProducerId),
        epoch: LeaderEpoch,
    ) -> bool {
        let latest = self.connections.get(&ConnectionId(arrival.source.connection));
        let barrier = self.barriers.get(&writer).filter(|it| it.leader_epoch == epoch);
        latest.is_some_and(|(_, count)| *count == arrival.number)
            && barrier.is_none_or(|it| it.trusted.is_none())
    }

    /// Like [`Self::arrive`], for a request that adds partitions to a transaction.
    pub fn watch(&mut self, source: Source) {
        self.arrive(source, false);
    }

    /// A request that has arrived belongs to this transaction. Its connection may have closed since.
    pub fn note_transaction(&mut self, source: Source, transaction: Granted) {
        if let Some((activity, _)) = self.connections.get_mut(&ConnectionId(source.connection)) {
            *activity = Activity::In(transaction);
        }
    }

    pub fn last_transaction(&self, source: Source) -> Option<TransactionSerial> {
        let (activity, _) = self.connections.get(&ConnectionId(source.connection))?;
        if let Activity::In(it) = activity { Some(it.serial) } else { None }
    }

    pub fn note_abort(&mut self, source: Source, now: Instant) {
        let (activity, count) =
            self.connections.entry(ConnectionId(source.connection)).or_default();
        (*activity, *count) = (Activity::Aborting(now), *count + 1);
    }

    pub fn disconnect(&mut self, connection: ConnectionId) {
        self.connections.remove(&connection);
    }

    /// `offset_adds` counts the transaction's AddOffsetsToTxn for this partition. If as many commits
    /// of offsets were answered on one connection, no other is on its way there.
    ///
    /// An abort is answered only once its markers are committed. So its producer learns of a closure
    /// here before it can send anything that would cross it.
    pub fn note_marker(
        &mut self,
        out: &mut Outbox,
        leading: Leading,
        Marker { producer, outcome, .. }: Marker,
        offset_adds: Option<u32>,
        now: Instant,
    ) {
        let tally = self.trusted(leading, producer.id).map(|it| std::mem::take(&mut it.tally));
        if outcome == Outcome::Abort {
            let complete = offset_adds.map(|answered| Tally { answered, is_pending: false });
            let barrier = self.barrier(leading, producer, now);
            barrier.at = Some(now);
            if let Some(suspect) = barrier.trusted.take_if(|_| tally != complete)
                && suspect.closes_at_abort
                && self
                    .connections
                    .get(&suspect.connection)
                    .is_none_or(|it| !matches!(it.0, Activity::Aborting(_)))
            {
                out.push(Effect::Close(suspect.connection));
            }
        }
    }

    /// The client is being told that all the offsets of its last admitted write are stored.
    pub fn note_answer(&mut self, leading: Leading, producer: ProducerId, source: Source) {
        if let Some(Trusted { connection, tally, .. }) = self.trusted(leading, producer)
            && connection.0 == source.connection
        {
            tally.answered += u32::from(std::mem::take(&mut tally.is_pending));
        }
    }

    fn trusted(&mut self, leading: Leading, producer: ProducerId) -> Option<&mut Trusted> {
        self.barriers.get_mut(&(leading.replica_id, producer))?.trusted.as_mut()
    }

    /// Fails with [`MAY_BE_LATE`] if the client must send the write on a new connection. `stamp` has no
    /// sequence for offsets. `serial` names the write's transaction, if its coordinator was asked.
    pub fn admit(
        &mut self,
        (leading, has_lost_records): (Leading, bool),
        Arrival { source, activity, closes_at_abort, .. }: Arrival,
        (stamp, serial): (Stamp, Option<TransactionSerial>),
        now: Instant,
    ) -> Result<(), ErrorCode> {
        let (log, connection) = (leading.log, ConnectionId(source.connection));
        let producer = ProducerIdentity { id: stamp.id, epoch: stamp.epoch };
        let barrier = self.barrier(leading, producer, now);
        let earlier = barrier.trusted.filter(|it| it.connection == connection);
        // Only for its first write here, since later offsets may have overtaken these.
        let follows_its_transaction = |serial| {
            activity == Activity::In(Granted { producer, serial }) && !log.in_transaction(stamp.id)
        };
        let is_timely = earlier.is_some()
            || Some(source.opened_at) > barrier.at
            || serial.is_some_and(follows_its_transaction)
            || !has_lost_records && log.rules_out_earlier_transaction(stamp);
        if !is_timely {
            return Err(MAY_BE_LATE);
        }
        let tally = Tally { answered: earlier.map_or(0, |it| it.tally.answered), is_pending: true };
        barrier.trusted = Some(Trusted { connection, closes_at_abort, tally });
        if stamp.sequence.is_none() {
            barrier.at = Some(now);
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
            (self.barriers, self.forgotten_at) = (BTreeMap::new(), Some(now));
        }
        let (leader_epoch, producer_epoch) = (leading.leader.epoch(), producer.epoch);
        let new = |at| Barrier { leader_epoch, producer_epoch, at, trusted: None };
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
