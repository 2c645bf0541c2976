//! Keeps out the calls that arrive late, on connections that their producer has given up.
//!
//! In transactions v1 a producer keeps its epoch, so nothing in a request says which transaction it
//! belongs to. Its connection does. Requests on one connection stay in order, and none is sent
//! before its connection is open.
//!
//! # Invariant
//!
//! After an EndTxn, a call is taken only on the connection that brought it, or on one that was
//! opened later. So it was sent after that EndTxn. Any other connection is closed: a producer that
//! still uses it repeats the call on a new one, and nobody repeats a late call.
//!
//! A new coordinator does not know which connection that was. On one that is older than its load, it
//! takes a call only if that connection has brought a request of the open transaction, or is
//! [past](Source::is_past) every transaction in which the producer [may have repeated a call](State::last_repeatable_end).
//! A probe stands in for neither, since a proxy feigns it.

use hawser_model::{ClusterNow, Instant, ProducerIdentity, Timestamp};
use hawser_protocol::batch::Outcome;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::transaction::{Ended, Protocol};

use super::state::{Call, State};
use crate::Granted;

/// The request would undo a later one. This code is never sent: the broker closes the connection.
pub const MAY_BE_LATE: ErrorCode = ErrorCode::NetworkException;

/// The call is taken if a probe shows that its client still waits. This is never sent either.
pub const NEEDS_PROBE: ErrorCode = ErrorCode::StaleControllerEpoch;

/// The client's connection on which a request has come.
#[derive(Clone, Copy, Debug, Default)]
pub struct Source {
    pub connection: u64,
    pub opened_at: Instant,
    /// A lower bound on the same moment, in cluster time.
    pub opened_after: Timestamp,
    /// Whether its client aborts without waiting for the answer to its AddPartitionsToTxn.
    pub abort_awaits_add: bool,
    /// Whether its client takes a new epoch after each abort.
    pub renews_epoch: bool,
    /// Whether its client cannot be made to repeat an add safely, as KafkaJS and kafka-python 2 cannot. It sends no
    /// EndTxn behind an add that is unanswered, so a probe is enough for that.
    pub keeps_connections: bool,
    /// Whether a probe has just shown that its client still waits.
    pub is_probed: bool,
    /// The last transaction of which the connection is known to have carried a request.
    pub follows: Option<Granted>,
}

impl Source {
    /// Whether it was opened after a [corrected](ClusterNow::corrected) stamp was made.
    pub fn was_opened_after(self, stamp: Timestamp, now: ClusterNow) -> bool {
        // The cluster time may have gone back since.
        self.opened_after.min(now.latest - (now.instant - self.opened_at)) > stamp
    }

    /// Whether whatever it brings now was sent after that transaction of this producer had ended.
    pub fn is_past(self, producer: ProducerIdentity, ended: Ended, now: ClusterNow) -> bool {
        self.was_opened_after(ended.at, now)
            || self
                .follows
                .is_some_and(|it| it.producer == producer && it.serial.follows(ended.serial))
    }
}

#[derive(Debug, Default)]
pub struct LateCalls {
    /// `None` if the transactional id has had no other coordinator.
    loaded_at: Option<Instant>,
    last_end: Option<End>,
    /// The connection that brought it. That is all that is left of it once the id has been dormant.
    pub ender: Option<u64>,
    /// The connection that has last added partitions.
    adder: Option<u64>,
    /// Whether an add of the open transaction came on another connection than the one before it.
    has_reconnected: bool,
    /// An InitProducerId on a connection that was opened before this may be an earlier try of the
    /// running producer's own, and would fence it.
    newest_start: Instant,
    /// Whether the producer has asked to add a partition since it last asked to commit.
    has_begun: bool,
}

#[derive(Debug)]
struct End {
    producer: ProducerIdentity,
    at: Instant,
    /// When an abort first came that may have overtaken its AddPartitionsToTxn.
    overtaken_at: Option<Instant>,
}

impl LateCalls {
    /// For a new transactional id, whose first InitProducerId has come from `source`.
    pub fn after_start(source: Option<Source>) -> Self {
        Self { newest_start: source.map(|it| it.opened_at).unwrap_or_default(), ..Self::default() }
    }

    pub fn after_load(at: Instant, ender: Option<u64>) -> Self {
        Self { loaded_at: Some(at), ender, ..Self::default() }
    }

    /// Whether an abort is known to be for a later transaction than the last that was committed.
    pub fn has_begun(&self) -> bool {
        self.has_begun
    }

    pub fn note_begun(&mut self) {
        self.has_begun = true;
    }

    /// Calls of any producer but the current one pass, to be refused by their epoch.
    pub fn admit(
        &mut self,
        state: &mut State,
        call: &Call,
        source: Source,
        time: ClusterNow,
    ) -> Result<(), ErrorCode> {
        let (current, now) = (state.producer, time.instant);
        let follows_load = Some(source.opened_at) > self.loaded_at;
        let last_end = self.last_end.as_ref().filter(|end| end.producer == current);
        let own = Some(source.connection);
        let is_unknown = last_end.is_none() && !follows_load && self.ender != own;
        let is_past =
            |it: Ended| source.is_past(current, Ended { at: time.corrected(it.at), ..it }, time);
        match *call {
            Call::Init { former: None, .. } => {
                if !follows_load || source.opened_at < self.newest_start {
                    return Err(MAY_BE_LATE);
                }
                (self.newest_start, self.adder) = (source.opened_at, None);
            }
            Call::Add { producer, .. } | Call::End { producer, .. } if producer != current => {}
            Call::Add { .. } | Call::End { protocol: Protocol::V1, .. }
                if last_end.is_some_and(|end| self.ender != own && source.opened_at <= end.at) =>
            {
                return Err(MAY_BE_LATE);
            }
            Call::Add { .. } | Call::End { protocol: Protocol::V1, .. }
                if is_unknown
                    && !(source.keeps_connections && matches!(call, Call::Add { .. }))
                    && self.adder != own
                    && source.follows != Some(state.granted())
                    && state.last_repeatable_end.is_some_and(|it| !is_past(it)) =>
            {
                return Err(MAY_BE_LATE);
            }
            Call::Add { .. } | Call::End { protocol: Protocol::V1, .. }
                if is_unknown && !source.is_probed =>
            {
                return Err(NEEDS_PROBE);
            }
            Call::Add { .. } => {
                self.has_reconnected |= self.adder.is_some() && self.adder != own;
                (self.has_begun, self.adder) = (true, own);
            }
            Call::End { producer, outcome, protocol } => {
                let has_reconnected =
                    std::mem::take(&mut self.has_reconnected) && !source.keeps_connections;
                if protocol == Protocol::V1 && (self.adder != own || has_reconnected) {
                    state.last_repeatable_end =
                        Some(Ended { serial: state.serial, at: time.latest });
                }
                self.has_begun &= outcome == Outcome::Abort;
                if protocol == Protocol::V1 {
                    if outcome == Outcome::Abort && self.awaits_add(state, source, now) {
                        return Err(ErrorCode::ConcurrentTransactions);
                    }
                    self.last_end = Some(End { producer, at: now, overtaken_at: None });
                    self.ender = own;
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// An AddPartitionsToTxn may be held up on the connection that brought the last commit. Only that
    /// request can show that the abort is not meant for the committed transaction, and a refusal is
    /// fatal.
    fn awaits_add(&mut self, state: &State, source: Source, now: Instant) -> bool {
        let Some(end) = &mut self.last_end else { return false };
        source.abort_awaits_add
            && state.outcome() == Some(Outcome::Commit)
            && !self.has_begun
            && self.ender != Some(source.connection)
            && now - *end.overtaken_at.get_or_insert(now) < state.timeout
    }
}
