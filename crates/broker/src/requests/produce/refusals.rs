//! What a broker remembers of the batches that it has not taken: each producer's [`State`], and what
//! belongs to connections and to searches of the log.

use std::ops::Range;

use hawser_model::{Instant, PartitionId, Sequence};
use hawser_protocol::batch::Stamp;
use hawser_protocol::kafka::ErrorCode;

use super::newcomers::Newcomers;
use super::origin::Origin;
use super::overdue::Overdue;
use super::overtakers::Overtakers;
use super::retriable_errors::{RetriableErrors, Writer};
use super::searches::Searches;
use super::state::{Attempt, Decision, Event, State};
use crate::event::ConnectionId;
use crate::generations::Generations;

#[derive(Default)]
pub struct Refusals {
    /// A producer that has always been in the default state has no entry.
    states: Generations<State>,
    errors: RetriableErrors,
    pub newcomers: Newcomers,
    pub unfinished_searches: Searches,
    pub overtakers: Overtakers,
    pub overdue: Overdue,
}

fn writer(origin: &Origin) -> Option<(Writer, Sequence)> {
    let stamp = origin.stamp?;
    Some((Writer::new(origin.connection, &origin.topic, origin.index, stamp.id), stamp.sequence?))
}

impl Refusals {
    pub fn connect(&mut self, connection: ConnectionId) {
        self.errors.connect(connection);
        self.newcomers.connect(connection);
    }

    pub fn disconnect(&mut self, connection: ConnectionId) {
        self.errors.disconnect(connection);
        self.newcomers.disconnect(connection);
    }

    pub fn record(
        &mut self,
        origin: &Origin,
        partition: Option<PartitionId>,
        code: ErrorCode,
        now: Instant,
    ) {
        let Some(stamp) = origin.stamp.filter(|_| code.is_retriable()) else { return };
        if let Some((writer, sequence)) = writer(origin) {
            self.errors.record(writer, sequence, code, now);
        }
        if let Some((partition, attempt)) = partition.zip(origin.attempt.as_ref()) {
            self.step(partition, (stamp, attempt), &Event::Refused(code));
        }
    }

    /// The batch has to wait. Those behind it inherit a retriable error, and so cannot pass it.
    pub fn hold_back_later_batches(&mut self, origin: &Origin, now: Instant) {
        self.record(origin, None, ErrorCode::NotLeaderOrFollower, now);
    }

    pub fn step(
        &mut self,
        partition: PartitionId,
        (stamp, attempt): (Stamp, &Attempt),
        event: &Event,
    ) -> Decision {
        let writer = (partition, stamp.id, stamp.epoch);
        let stored = match event {
            Event::Arrived(facts) if State::is_irrelevant(attempt, facts) => None,
            _ => self.states.get(writer),
        };
        let (next, decision) = stored.as_deref().copied().unwrap_or_default().step(attempt, event);
        match stored {
            Some(state) => *state = next,
            None if next != State::default() => self.states.insert(writer, next),
            None => {}
        }
        decision
    }

    /// See [`State::is_reused_by`].
    pub fn is_reused_by(
        &self,
        partition: PartitionId,
        (stamp, attempt): (Stamp, &Attempt),
    ) -> bool {
        self.states
            .peek((partition, stamp.id, stamp.epoch))
            .is_some_and(|it| it.is_reused_by(attempt))
    }

    /// See [`State::skip`].
    pub fn skip(
        &mut self,
        partition: PartitionId,
        stamp: Stamp,
        due: Sequence,
        failed: Range<Sequence>,
    ) {
        let writer = (partition, stamp.id, stamp.epoch);
        let state = self.states.get(writer).map(|it| *it).unwrap_or_default();
        if let Some(next) = state.skip(due, failed) {
            self.states.insert(writer, next);
        }
    }

    pub fn inherited(&self, origin: &Origin, now: Instant) -> Option<ErrorCode> {
        let (writer, sequence) = writer(origin)?;
        self.errors.inherited(writer, sequence, now)
    }

    /// Notes that the batch is refused with the error that it has inherited.
    pub fn record_inherited(&mut self, origin: &Origin) {
        if let Some((writer, sequence)) = writer(origin) {
            self.errors.record_inherited(writer, sequence);
        }
    }
}
