//! Finds the records and offsets that may be an earlier transaction's.
//!
//! In transactions v1 a producer keeps its epoch. After a commit its late records are duplicates, and
//! are known as such. But after an abort they may have the very sequence that is due, and offsets
//! have no sequence at all. So each abort marker, and each commit of offsets, sets a *barrier*.
//!
//! # Invariant
//!
//! A write undoes its producer's barrier in the partition, unless it is known to have been sent later. That is known if
//! its connection was opened later, or if it follows there an admitted write, or a request of a later transaction.
//!
//! Nothing here is stored. A new leader takes its election for everybody's barrier, unless the log, or the last abort
//! of which the transaction's coordinator tells, shows that the write is timely. A leader that has returned keeps the
//! barriers of the producers that have been idle meanwhile.

use std::collections::BTreeMap;

use hawser_coordinator::Granted;
use hawser_coordinator::transactions::Source;
use hawser_model::{
    Instant, LeaderEpoch, ProducerEpoch, ProducerId, ProducerIdentity, ReplicaId, TransactionSerial,
};
use hawser_protocol::batch::{Outcome, Stamp};
use hawser_protocol::peer::transaction::{Ended, Marker};
use hawser_replication::Verdict;

use super::Late;
use super::table::Conflict;
use crate::event::ConnectionId;
use crate::replicas::Leading;
use crate::view::{Named, View};

/// With this many barriers, all are replaced by one for everybody.
const MOST_BARRIERS: usize = 200_000;

#[derive(Default)]
pub struct Writes {
    barriers: BTreeMap<(ReplicaId, ProducerId), Barrier>,
    forgotten_at: Option<Instant>,
    /// Nothing is admitted for lack of an entry, so any may be forgotten.
    producers: BTreeMap<ProducerId, Producer>,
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
    pub source: Source,
    pub closes_at_abort: bool,
    /// Whether its client takes a new epoch at each abort.
    pub renews_epoch: bool,
    /// A digest of the offsets that it commits, if their client does not repeat what is refused.
    pub offsets: Option<u64>,
}

#[derive(Default)]
struct Barrier {
    epochs: (LeaderEpoch, ProducerEpoch),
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
    /// How many of the open transaction's commits of offsets were answered there, and whether the latest was not.
    tally: (u32, bool),
}

impl Late {
    /// With the last transaction of which its connection has carried a request.
    pub fn following(&self, source: Source) -> Source {
        let own = self.of(ConnectionId(source.connection));
        Source { follows: own.and_then(|it| it.transaction), ..source }
    }

    /// A request that has arrived belongs to this transaction. `None` stands for an abort.
    pub fn note_transaction(&mut self, source: Source, transaction: Option<Granted>) {
        self.note(ConnectionId(source.connection), |it| {
            (it.transaction, it.is_aborting) = (transaction, transaction.is_none());
        });
    }

    pub fn note_last_abort(&mut self, open: Granted, abort: Ended) {
        self.writes.producer(open.producer.id).told = Some((open, abort));
    }

    /// Whether a new leader needs the coordinator's word, even for a transaction that has written here.
    pub fn lacks_last_abort(&self, leading: Leading, producer: ProducerId) -> bool {
        let is_settled =
            |it: &Barrier| it.epochs.0 == leading.leader.epoch() && it.trusted.is_some();
        leading.log.producer(producer).is_some_and(|it| it.may_have_aborted())
            && !self.writes.barriers.get(&(leading.replica_id, producer)).is_some_and(is_settled)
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
        let (writes, key) = (&mut self.writes, (leading.replica_id, producer.id));
        if outcome == Outcome::Commit && !writes.barriers.contains_key(&key) {
            return Vec::new();
        }
        let barrier = writes.barrier(leading, producer, now);
        let tally = barrier.trusted.as_mut().map(|it| std::mem::take(&mut it.tally));
        (barrier.last_marker, barrier.retry) = (Some(serial), None);
        if outcome == Outcome::Commit {
            return Vec::new();
        }
        barrier.at = Some(now);
        let trusted = barrier.trusted.take_if(|_| tally != offset_adds.map(|it| (it, false)));
        let trusted = trusted.filter(|it| it.closes_at_abort).map(|it| it.connection);
        let (refused, known) = (barrier.refused.take(), writes.producer(producer.id));
        known.aborted = Some((serial, now));
        // Its last writer may have written only to other partitions, and would be doubted here.
        let suspects = [trusted, refused, known.writer.take()].into_iter().flatten();
        suspects.filter(|&it| self.of(it).is_some_and(|it| !it.is_aborting)).collect()
    }

    /// The client is being told that all the offsets of its last admitted write are stored.
    pub fn note_answer(&mut self, leading: Leading, producer: ProducerId, source: Source) {
        if let Some(barrier) = self.writes.barriers.get_mut(&(leading.replica_id, producer))
            && let Some(Trusted { connection, tally: (answered, is_pending), .. }) =
                &mut barrier.trusted
            && connection.0 == source.connection
        {
            *answered += u32::from(std::mem::take(is_pending));
        }
    }

    /// A write without a conflict must be appended at once. `stamp` has no sequence for offsets. `serial`
    /// names the write's transaction, if its coordinator was asked.
    pub fn conflict_of_write(
        &mut self,
        view: &View,
        (Named { topic, partition, .. }, leading): (Named, Leading),
        Arrival { source, closes_at_abort, renews_epoch, offsets }: Arrival,
        (stamp, serial): (Stamp, Option<TransactionSerial>),
    ) -> Conflict {
        let (time, log) = (view.clock.cluster_now(), leading.log);
        let connection = ConnectionId(source.connection);
        let producer = ProducerIdentity { id: stamp.id, epoch: stamp.epoch };
        let known = self.writes.producers.get(&stamp.id).copied().unwrap_or_default();
        let told = known.told.filter(|it| it.0.producer == producer && stamp.sequence.is_some());
        let is_past = |abort: Ended| {
            let is_later = |(it, at)| it == abort.serial && source.opened_at > at;
            source.is_past(producer, abort, time) || known.aborted.is_some_and(is_later)
        };
        // A re-created topic's log knows nothing of the aborts in its namesake.
        let may_be_namesakes = !renews_epoch
            && self.of(connection).is_none_or(|it| it.is_older_than_namesake(topic))
            && !log.may_know(stamp.id)
            && told.is_some_and(|it| !is_past(it.1));

        let barrier = self.writes.barrier(leading, producer, time.instant);
        let earlier = barrier.trusted.filter(|it| it.connection == connection);
        let retry = barrier.retry.filter(|it| Some(it.0) == offsets);
        let carried = source.follows.filter(|it| it.producer == producer).map(|it| it.serial);
        // Later offsets may have overtaken any but a transaction's first write here.
        let is_first = !log.in_transaction(stamp.id);
        let follows_last_marker = |serial: TransactionSerial| {
            log.last_marker(stamp.id).is_ok_and(|it| it.is_some_and(|it| serial.follows(it)))
        };
        let is_new_or_retry = || {
            let is_used = log.producer(stamp.id).map(|it| it.judge(stamp));
            !log.has_passed(stamp) || !is_first && is_used == Some(Verdict::SequenceUsed)
        };
        let is_shown_by_log = || {
            (partition.written_off.is_none() && partition.retained_skips().next().is_none())
                && (log.rules_out_earlier_transaction(stamp)
                    || carried.is_some_and(follows_last_marker)
                        && stamp.sequence.map_or(is_first, |_| !log.has_passed(stamp))
                    // A later abort than the coordinator has told of would have left a marker here.
                    || told.is_some_and(|(open, abort)| {
                        follows_last_marker(open.serial) && is_new_or_retry() && is_past(abort)
                    }))
        };
        let is_timely = earlier.is_some()
            || is_first && carried.is_some() && carried == serial
            || !may_be_namesakes
                && (Some(source.opened_at) > barrier.at
                    || retry.is_some_and(|(_, after)| source.opened_at > after)
                    || is_shown_by_log());
        if !is_timely {
            barrier.refused = closes_at_abort.then_some(connection);
            // An abort that it has carried must not spare it at the next.
            self.note(connection, |it| it.is_aborting = false);
            return Conflict::Undoes;
        }

        let tally = (earlier.map_or(0, |it| it.tally.0), true);
        barrier.trusted = Some(Trusted { connection, closes_at_abort, tally });
        if stamp.sequence.is_none() {
            let before = retry.map(|it| it.1).or(barrier.at).unwrap_or_default();
            barrier.retry = offsets.map(|it| (it, before.max(source.opened_at)));
            barrier.at = Some(time.instant);
        }
        if closes_at_abort && known.writer != Some(connection) {
            self.writes.producer(stamp.id).writer = Some(connection);
        }
        Conflict::None
    }
}

impl Writes {
    fn producer(&mut self, id: ProducerId) -> &mut Producer {
        if self.producers.len() >= MOST_BARRIERS {
            self.producers.clear();
        }
        self.producers.entry(id).or_default()
    }

    fn barrier(&mut self, leading: Leading, of: ProducerIdentity, now: Instant) -> &mut Barrier {
        if self.barriers.len() >= MOST_BARRIERS {
            (self.barriers, self.forgotten_at) = (BTreeMap::new(), Some(now));
        }
        let (epochs, log) = ((leading.leader.epoch(), of.epoch), leading.log);
        let new = |at| Barrier { epochs, at, ..Barrier::default() };
        let unknown = leading.elected_at().max(self.forgotten_at);
        let barrier = self.barriers.entry((leading.replica_id, of.id)).or_insert(new(unknown));
        let was_idle = |last: Option<_>| {
            last.is_some() && log.last_marker(of.id) == Ok(last) && !log.in_transaction(of.id)
        };
        let has_returned = std::mem::replace(&mut barrier.epochs.0, epochs.0) != epochs.0;
        if has_returned && !was_idle(barrier.last_marker) {
            *barrier = new(unknown);
        } else if barrier.epochs.1 < of.epoch {
            *barrier = new(None);
        }
        barrier
    }
}
