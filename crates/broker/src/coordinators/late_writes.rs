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
//! write, or a request of a transaction that came later. Any other connection is closed, at
//! once or at the next abort. A repeat on it proves nothing, since both copies may be late. Nor does a
//! probe, since a client may keep its connection after a timeout.
//!
//! Offsets set no barrier against their own retry on a newer connection, which might as well have come first.
//!
//! Nothing here is written to the log. A new leader takes its election for everybody's barrier,
//! except for the new records of a producer epoch that has never aborted in the partition, or on a
//! connection that is past the last abort of which the transaction's coordinator tells. A leader that
//! has returned keeps the barriers of the producers that have been idle meanwhile.

use std::collections::BTreeMap;

use hawser_coordinator::Granted;
use hawser_coordinator::transactions::{MAY_BE_LATE, Source};
use hawser_model::{
    ClusterNow, Instant, LeaderEpoch, Map, ProducerEpoch, ProducerId, ProducerIdentity, ReplicaId,
    TransactionSerial,
};
use hawser_protocol::batch::{Outcome, Stamp};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::transaction::{Ended, Marker};
use hawser_replication::Verdict;

use crate::event::ConnectionId;
use crate::replicas::Leading;

/// With this many barriers, all are replaced by one for everybody.
const MOST_BARRIERS: usize = 200_000;

#[derive(Default)]
pub struct LateWrites {
    barriers: BTreeMap<(ReplicaId, ProducerId), Barrier>,
    forgotten_at: Option<Instant>,
    /// Nothing is admitted for lack of an entry, so any may be forgotten.
    producers: BTreeMap<ProducerId, Producer>,
    /// The open connections that have carried a request of transactions v1.
    connections: Map<ConnectionId, Activity>,
}

/// What is known of a producer, whichever partitions this broker has led.
#[derive(Clone, Copy, Default)]
struct Producer {
    /// Its latest transaction of which its coordinator has told, and its last abort before that.
    told: Option<(Granted, Ended)>,
    /// Its last abort marker that this broker has appended, and when.
    aborted: Option<(TransactionSerial, Instant)>,
    /// The connection of its last write since, if that is to be closed at an abort.
    writer: Option<ConnectionId>,
}

/// What was known of a connection when a write came on it. What is learnt while the write waits may
/// come from requests behind it.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    source: Source,
    activity: Activity,
    closes_at_abort: bool,
    /// A digest of the offsets that it commits, if their client does not repeat what is refused.
    pub offsets: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Activity {
    #[default]
    Unknown,
    /// It has carried a request of this transaction.
    In(Granted),
    /// Likewise, and that has been committed.
    Committed(Granted),
    /// It has carried an abort, so it will carry the next transaction's first request, unless the
    /// coordinator moves.
    Aborting,
    /// Its client has been told to repeat an InitProducerId.
    Starting,
}

impl Activity {
    fn transaction(self) -> Option<Granted> {
        if let Self::In(it) | Self::Committed(it) = self { Some(it) } else { None }
    }
}

struct Barrier {
    leader_epoch: LeaderEpoch,
    producer_epoch: ProducerEpoch,
    /// The producer's last marker, if this broker has appended it.
    last_marker: Option<TransactionSerial>,
    /// `None` if nothing of this producer epoch can be late.
    at: Option<Instant>,
    /// The connection of the last write that was admitted since.
    trusted: Option<Trusted>,
    /// The connection of the last write that was refused since, if it is to be closed at the abort.
    refused: Option<ConnectionId>,
    /// The digest of the open transaction's last offsets. Their retry is admitted on a connection that was
    /// opened after this time, which is no earlier than their own connection, or the barrier before them.
    retry: Option<(u64, Instant)>,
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
        let activity = *self.connections.entry(ConnectionId(source.connection)).or_default();
        Arrival { source, activity, closes_at_abort, offsets: None }
    }

    /// Like [`Self::arrive`], for a request to the transaction coordinator.
    pub fn watch(&mut self, source: Source) {
        self.arrive(source, false);
    }

    /// A request that has arrived belongs to this transaction. Its connection may have closed since.
    pub fn note_transaction(&mut self, source: Source, transaction: Granted) {
        if let Some(activity) = self.connections.get_mut(&ConnectionId(source.connection)) {
            *activity = Activity::In(transaction);
        }
    }

    /// Whether an InitProducerId that may be late is the repeat of one that was refused for that.
    pub fn is_repeated_start(&mut self, source: Source) -> bool {
        self.connections.get_mut(&ConnectionId(source.connection)).is_some_and(|activity| {
            let is_repeat = *activity == Activity::Starting;
            *activity = if is_repeat { Activity::Unknown } else { Activity::Starting };
            is_repeat
        })
    }

    pub fn last_transaction(&self, source: Source) -> Option<Granted> {
        self.connections.get(&ConnectionId(source.connection))?.transaction()
    }

    pub fn note_last_abort(&mut self, open: Granted, abort: Ended) {
        self.producer(open.producer.id).told = Some((open, abort));
    }

    fn producer(&mut self, id: ProducerId) -> &mut Producer {
        if self.producers.len() >= MOST_BARRIERS {
            self.producers.clear();
        }
        self.producers.entry(id).or_default()
    }

    /// Whether a new leader needs the coordinator's word, even for a transaction that has written here.
    pub fn lacks_last_abort(&self, leading: Leading, producer: ProducerId) -> bool {
        let is_settled =
            |it: &Barrier| it.leader_epoch == leading.leader.epoch() && it.trusted.is_some();
        leading.log.producer(producer).is_some_and(|it| it.may_have_aborted())
            && !self.barriers.get(&(leading.replica_id, producer)).is_some_and(is_settled)
    }

    pub fn note_abort(&mut self, source: Source) {
        self.connections.insert(ConnectionId(source.connection), Activity::Aborting);
    }

    pub fn disconnect(&mut self, connection: ConnectionId) {
        self.connections.remove(&connection);
    }

    /// `offset_adds` counts the transaction's AddOffsetsToTxn for this partition. If as many commits
    /// of offsets were answered on one connection, no other is on its way there.
    ///
    /// Returns the connections that must be closed before the abort is answered.
    pub fn note_marker(
        &mut self,
        leading: Leading,
        Marker { producer, outcome, serial }: Marker,
        offset_adds: Option<u32>,
        now: Instant,
    ) -> Vec<ConnectionId> {
        let mut suspects = Vec::new();
        let tally = self.trusted(leading, producer.id).map(|it| std::mem::take(&mut it.tally));
        let (ended, writer) =
            (Granted { producer, serial }, self.trusted(leading, producer.id).copied());
        if outcome == Outcome::Commit
            && let Some(activity) = writer.and_then(|it| self.connections.get_mut(&it.connection))
            && *activity == Activity::In(ended)
        {
            *activity = Activity::Committed(ended);
        }
        if outcome == Outcome::Abort {
            let complete = offset_adds.map(|answered| Tally { answered, is_pending: false });
            let barrier = self.barrier(leading, producer, now);
            barrier.at = Some(now);
            let trusted = barrier.trusted.take_if(|_| tally != complete);
            let trusted = trusted.filter(|it| it.closes_at_abort).map(|it| it.connection);
            suspects.extend(trusted.into_iter().chain(barrier.refused.take()));
            // It may have written only to other partitions, and would be doubted here.
            let known = self.producer(producer.id);
            known.aborted = Some((serial, now));
            suspects.extend(known.writer.take());
            suspects.sort();
            suspects.dedup();
            suspects
                .retain(|it| self.connections.get(it).is_some_and(|it| *it != Activity::Aborting));
        }
        if self.barriers.contains_key(&(leading.replica_id, producer.id)) {
            let barrier = self.barrier(leading, producer, now);
            (barrier.last_marker, barrier.retry) = (Some(serial), None);
        }
        suspects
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
        Arrival { source, activity, closes_at_abort, offsets }: Arrival,
        (stamp, serial): (Stamp, Option<TransactionSerial>),
        time: ClusterNow,
    ) -> Result<(), ErrorCode> {
        let (now, known) =
            (time.instant, self.producers.get(&stamp.id).copied().unwrap_or_default());
        let (log, connection) = (leading.log, ConnectionId(source.connection));
        let producer = ProducerIdentity { id: stamp.id, epoch: stamp.epoch };
        let barrier = self.barrier(leading, producer, now);
        let earlier = barrier.trusted.filter(|it| it.connection == connection);
        // Only for its first write here, since later offsets may have overtaken these.
        let follows_its_transaction = |serial| {
            activity == Activity::In(Granted { producer, serial }) && !log.in_transaction(stamp.id)
        };
        // All of a committed transaction's records are in the log, so no new one can be of that.
        let follows_last_marker = || {
            let (Activity::In(it) | Activity::Committed(it)) = activity else { return false };
            let Ok(Some(last)) = log.last_marker(stamp.id) else { return false };
            let is_later = it.serial.follows(last);
            it.producer == producer
                && match stamp.sequence {
                    Some(_) => {
                        let is_last =
                            activity == Activity::Committed(Granted { producer, serial: last });
                        (is_later || is_last) && !log.has_passed(stamp)
                    }
                    None => is_later && !log.in_transaction(stamp.id),
                }
        };
        // A later abort than the coordinator has told of would have left a marker here, or no write.
        let follows_last_abort = |(open, abort): (Granted, Ended)| {
            let source = Source { follows: activity.transaction(), ..source };
            let is_retry = log.in_transaction(stamp.id)
                && log
                    .producer(stamp.id)
                    .is_some_and(|it| it.judge(stamp) == Verdict::SequenceUsed);
            open.producer == producer
                && log
                    .last_marker(stamp.id)
                    .is_ok_and(|it| it.is_some_and(|it| open.serial.follows(it)))
                && (is_retry || !log.has_passed(stamp))
                && (source.is_past(producer, abort, time)
                    || known
                        .aborted
                        .is_some_and(|(it, at)| it == abort.serial && source.opened_at > at))
        };
        let told = known.told.filter(|_| stamp.sequence.is_some());
        let retry = barrier.retry.filter(|it| Some(it.0) == offsets);
        let is_timely = earlier.is_some()
            || retry.is_some_and(|(_, after)| source.opened_at > after)
            || Some(source.opened_at) > barrier.at
            || serial.is_some_and(follows_its_transaction)
            || !has_lost_records
                && (log.rules_out_earlier_transaction(stamp)
                    || follows_last_marker()
                    || told.is_some_and(follows_last_abort));
        if !is_timely {
            barrier.refused = closes_at_abort.then_some(connection);
            // An abort that it has carried must not spare it at the next.
            if let Some(it @ Activity::Aborting) = self.connections.get_mut(&connection) {
                *it = Activity::Unknown;
            }
            return Err(MAY_BE_LATE);
        }
        let tally = Tally { answered: earlier.map_or(0, |it| it.tally.answered), is_pending: true };
        barrier.trusted = Some(Trusted { connection, closes_at_abort, tally });
        if stamp.sequence.is_none() {
            let before = retry.map(|it| it.1).or(barrier.at).unwrap_or_default();
            barrier.retry = offsets.map(|it| (it, before.max(source.opened_at)));
            barrier.at = Some(now);
        }
        if closes_at_abort && known.writer != Some(connection) {
            self.producer(stamp.id).writer = Some(connection);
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
        let new = |at| Barrier {
            leader_epoch,
            producer_epoch,
            last_marker: None,
            at,
            trusted: None,
            refused: None,
            retry: None,
        };
        let unknown = leading.elected_at().max(self.forgotten_at);
        let barrier =
            self.barriers.entry((leading.replica_id, producer.id)).or_insert(new(unknown));
        let was_idle = || {
            barrier.last_marker.is_some()
                && leading.log.last_marker(producer.id) == Ok(barrier.last_marker)
                && !leading.log.in_transaction(producer.id)
        };
        if std::mem::replace(&mut barrier.leader_epoch, leader_epoch) != leader_epoch && !was_idle()
        {
            *barrier = new(unknown);
        } else if barrier.producer_epoch < producer_epoch {
            *barrier = new(None);
        }
        barrier
    }
}
