//! Finds the records and offsets that may be an earlier transaction's.
//!
//! In transactions v1 a producer keeps its epoch. After a commit its late records are duplicates, and
//! are known as such. But after an abort they may have the very sequence that is due, and offsets
//! have no sequence at all. So each abort marker, and each commit of offsets, sets a *barrier*.
//!
//! # Invariant
//!
//! A write undoes its producer's barrier, unless it is known to have been sent later. That is known if its
//! connection was opened later, or if it follows there an admitted write, or a request of a later transaction.
//! A producer has one barrier for all its records at this broker, and one in each log of offsets.
//!
//! Nothing here is stored. A new leader takes its election for everybody's barrier, unless the log, or the last abort
//! of which the transaction's coordinator tells, shows that the write is timely.

use hawser_coordinator::Granted;
use hawser_coordinator::transactions::Source;
use hawser_model::metadata::Topic;
use hawser_model::{
    Instant, PartitionId, ProducerEpoch, ProducerId, ProducerIdentity, TransactionSerial,
};
use hawser_protocol::batch::{Outcome, Stamp};
use hawser_protocol::peer::transaction::{Ended, Marker};

use super::Late;
use super::shared::Shared;
use super::table::Conflict;
use crate::event::ConnectionId;
use crate::replicas::Leading;
use crate::view::{Named, View};

/// By producer and log of offsets. `None` stands for its records.
pub type Barriers = Shared<(ProducerId, Option<PartitionId>), Barrier>;

/// What was known of a connection when a write came on it. What is learnt while the write waits may
/// come from requests behind it.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    pub source: Source,
    pub closes_at_abort: bool,
    /// A digest of the offsets that it commits, if their client does not repeat what is refused.
    pub offsets: Option<u64>,
}

#[derive(Default)]
pub struct Barrier {
    epoch: ProducerEpoch,
    /// `None` if nothing of this producer epoch can be late.
    at: Option<Instant>,
    /// The last transaction whose marker this broker has appended.
    ended: Option<TransactionSerial>,
    /// The latest transaction of which the coordinator has told, and the last abort before that.
    told: Option<(Granted, Ended)>,
    /// The connections that have brought any of the producer's writes since, and are to be closed at its next abort.
    writers: Vec<ConnectionId>,
    /// The connection of the last write that was admitted since, and when.
    trusted: Option<(u64, Instant)>,
    /// How many of the open transaction's commits of offsets were answered there, and whether the latest was not.
    tally: (u32, bool),
    /// The digest of the open transaction's last offsets. Their retry is admitted on a connection that was
    /// opened after this time, which is no earlier than their own connection, or the barrier before them.
    retry: Option<(u64, Instant)>,
}

impl Late {
    pub fn note_last_abort(&mut self, open: Granted, abort: Ended, now: Instant) {
        self.barrier(open.producer, (None, None), now).told = Some((open, abort));
    }

    /// Whether a new leader needs the coordinator's word, even for a transaction that has written here.
    pub fn lacks_last_abort(&self, leading: Leading, producer: ProducerId) -> bool {
        let trusted = self.barriers.peek((producer, None)).and_then(|it| it.trusted);
        leading.log.producer(producer).is_some_and(|it| it.may_have_aborted())
            && trusted.map(|it| it.1) <= leading.elected_at()
    }

    /// `offset_adds` counts the transaction's AddOffsetsToTxn for this log of offsets. If as many commits
    /// of offsets were answered on one connection, no other is on its way there.
    ///
    /// Returns the connections that must be closed before the abort is answered.
    pub fn note_marker(
        &mut self,
        (log, leading): (Option<PartitionId>, Leading),
        Marker { producer, outcome, serial }: Marker,
        offset_adds: Option<u32>,
        now: Instant,
    ) -> Vec<ConnectionId> {
        if outcome == Outcome::Commit && self.barriers.peek((producer.id, log)).is_none() {
            return Vec::new();
        }
        let barrier = self.barrier(producer, (log, None), now);
        let is_answered =
            Some(std::mem::take(&mut barrier.tally)) == offset_adds.map(|it| (it, false));
        (barrier.ended, barrier.retry) = (Some(serial), None);
        // Another leader may have taken later offsets of this transaction.
        barrier.trusted.take_if(|it| log.is_some() && Some(it.1) <= leading.elected_at());
        if outcome == Outcome::Commit {
            return Vec::new();
        }
        (barrier.at, barrier.trusted) = (Some(now), barrier.trusted.filter(|_| is_answered));
        std::mem::take(&mut self.barrier(producer, (None, None), now).writers)
    }

    /// It will carry the next transaction's first request, which must not cross a closure.
    pub fn note_abort(&mut self, producer: ProducerId, source: Source) {
        if let Some(barrier) = self.barriers.get((producer, None)) {
            barrier.writers.retain(|it| it.0 != source.connection);
        }
    }

    /// The client is being told that all the offsets of its last admitted write are stored.
    pub fn note_answer(&mut self, log: PartitionId, producer: ProducerId, source: Source) {
        if let Some(Barrier { trusted, tally, .. }) = self.barriers.get((producer, Some(log)))
            && trusted.is_some_and(|it| it.0 == source.connection)
        {
            tally.0 += u32::from(std::mem::take(&mut tally.1));
        }
    }

    /// A write without a conflict must be appended at once. `stamp` has no sequence for offsets. `serial`
    /// names the write's transaction, if its coordinator was asked.
    pub fn conflict_of_write(
        &mut self,
        view: &View,
        (Named { id, topic, partition }, leading): (Named, Leading),
        Arrival { source, closes_at_abort, offsets }: Arrival,
        (stamp, serial): (Stamp, Option<TransactionSerial>),
    ) -> Conflict {
        let (time, log, elected_at) = (view.clock.cluster_now(), leading.log, leading.elected_at());
        let connection = ConnectionId(source.connection);
        let producer = ProducerIdentity { id: stamp.id, epoch: stamp.epoch };
        let is_older_than_topic =
            self.of(connection).is_none_or(|it| it.is_older_than_namesake(topic));
        let user = self.of(connection).map(|it| it.user);
        if closes_at_abort {
            let mut writers =
                std::mem::take(&mut self.barrier(producer, (None, user), time.instant).writers);
            writers.retain(|&it| it != connection && self.of(it).is_some());
            writers.push(connection);
            self.barrier(producer, (None, user), time.instant).writers = writers;
        }
        let lane = (topic.name == Topic::GROUPS).then_some(id);
        let is_forgetful = self.barriers.has_forgotten();
        let barrier = self.barrier(producer, (lane, user), time.instant);

        // Nobody knows whose forgotten barriers a closed connection's write may have to pass.
        if user.is_none() && is_forgetful && barrier.trusted.is_none() {
            return Conflict::Undoes;
        }
        let retry = barrier.retry.filter(|it| Some(it.0) == offsets).map(|it| it.1);
        let since = retry.or(barrier.at).max(elected_at);
        let carried = source.follows.filter(|it| it.producer == producer).map(|it| it.serial);
        let trusted_at = barrier.trusted.filter(|it| it.0 == connection.0).map(|it| it.1);
        let last_marker = log.last_marker(stamp.id).ok().flatten();
        let follows_log = |it: TransactionSerial| last_marker.is_some_and(|last| it.follows(last));
        // Later offsets may have overtaken any but a transaction's first write here.
        let is_first = !log.in_transaction(stamp.id);
        let told = barrier.told.filter(|it| it.0.producer == producer);
        let is_past_abort = told.is_some_and(|(_, abort)| {
            source.is_past(producer, abort, time)
                || barrier.ended == Some(abort.serial) && Some(source.opened_at) > barrier.at
        });
        let is_shown_by_log = || {
            let was_idle = trusted_at.is_some() && [barrier.ended, last_marker] == [carried; 2];
            (partition.written_off.is_none() && partition.retained_skips().next().is_none())
                && (log.rules_out_earlier_transaction(stamp)
                    || carried.is_some_and(|it| was_idle || follows_log(it))
                        && (is_first || stamp.sequence.is_some())
                    // A later abort than the coordinator has told of would have left a marker here.
                    || is_past_abort && told.is_some_and(|it| follows_log(it.0.serial)))
        };
        // A re-created topic's log knows nothing of the aborts in its namesake.
        let may_be_namesakes =
            is_older_than_topic && !log.may_know(stamp.id) && told.is_some() && !is_past_abort;
        let is_timely = is_first && carried.is_some() && carried == serial
            || !may_be_namesakes
                && (trusted_at > elected_at || Some(source.opened_at) > since || is_shown_by_log());
        if !is_timely {
            return Conflict::Undoes;
        }

        barrier.tally = (trusted_at.map_or(0, |_| barrier.tally.0), true);
        barrier.trusted = Some((connection.0, time.instant));
        if stamp.sequence.is_none() {
            barrier.retry = offsets.zip(since.max(Some(source.opened_at)));
            barrier.at = Some(time.instant);
            serial.inspect(|&serial| self.note_transaction(source, Granted { producer, serial }));
        }
        Conflict::None
    }

    fn barrier(
        &mut self,
        of: ProducerIdentity,
        (log, user): (Option<PartitionId>, Option<u64>),
        now: Instant,
    ) -> &mut Barrier {
        let (barrier, forgotten_at) = self.barriers.renew((of.id, log), user, now);
        if barrier.epoch < of.epoch {
            *barrier = Barrier { epoch: of.epoch, ..Barrier::default() };
        }
        barrier.at = barrier.at.max(forgotten_at);
        barrier
    }
}
