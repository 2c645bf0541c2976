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
//! takes an EndTxn only if that connection has brought a request of the open transaction, or if the producer is
//! [known to have repeated none](State::has_repeated_no_end). Other calls can commit nothing, so a
//! probe is enough for them.

use hawser_model::{Instant, ProducerIdentity};
use hawser_protocol::batch::Outcome;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::transaction::Protocol;

use super::state::{Call, Phase, State};
use crate::Granted;

/// The refusal of a request that may be late. It is never sent: the broker closes the connection.
pub const MAY_BE_LATE: ErrorCode = ErrorCode::NetworkException;

/// The call is taken if a probe shows that its client still waits. This is never sent either.
pub const NEEDS_PROBE: ErrorCode = ErrorCode::StaleControllerEpoch;

/// The client's connection on which a request has come.
#[derive(Clone, Copy, Debug)]
pub struct Source {
    pub connection: u64,
    pub opened_at: Instant,
    /// Whether its client aborts without waiting for the answer to its AddPartitionsToTxn.
    pub abort_awaits_add: bool,
    /// Whether a probe has just shown that its client still waits.
    pub is_probed: bool,
    /// For an EndTxn: the last transaction that is known to have written on the connection.
    pub follows: Option<Granted>,
}

#[derive(Debug, Default)]
pub struct LateCalls {
    /// `None` if the transactional id has had no other coordinator.
    loaded_at: Option<Instant>,
    last_end: Option<End>,
    /// The connection that has opened the latest transaction, and has brought all its calls since.
    opener: Option<u64>,
    /// The connection that has last added partitions.
    adder: Option<u64>,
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
    connection: u64,
    /// When an abort first came that may have overtaken its AddPartitionsToTxn.
    overtaken_at: Option<Instant>,
}

impl LateCalls {
    /// For a new transactional id, whose first InitProducerId has come from `source`.
    pub fn after_start(source: Option<Source>) -> Self {
        Self { newest_start: source.map(|it| it.opened_at).unwrap_or_default(), ..Self::default() }
    }

    pub fn after_load(now: Instant) -> Self {
        Self { loaded_at: Some(now), ..Self::default() }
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
        now: Instant,
    ) -> Result<(), ErrorCode> {
        let current = state.producer;
        let follows_load = Some(source.opened_at) > self.loaded_at;
        let follows = |end: &End| end.connection == source.connection || source.opened_at > end.at;
        let last_end = self.last_end.as_ref().filter(|end| end.producer == current);
        let own = Some(source.connection);
        let is_unknown = last_end.is_none() && !follows_load;
        match *call {
            Call::Init { former: None, .. } if source.is_probed => self.newest_start = now,
            Call::Init { former: None, .. } => {
                if !follows_load || source.opened_at < self.newest_start {
                    return Err(NEEDS_PROBE);
                }
                self.newest_start = source.opened_at;
            }
            Call::Add { producer, .. } | Call::End { producer, .. } if producer != current => {}
            Call::Add { .. } | Call::End { protocol: Protocol::V1, .. }
                if last_end.is_some_and(|end| !follows(end)) =>
            {
                return Err(MAY_BE_LATE);
            }
            Call::End { protocol: Protocol::V1, .. }
                if is_unknown
                    && self.adder != own
                    && source.follows != Some(state.granted())
                    && !state.has_repeated_no_end =>
            {
                return Err(MAY_BE_LATE);
            }
            Call::Add { .. } | Call::End { protocol: Protocol::V1, .. }
                if is_unknown && !source.is_probed =>
            {
                return Err(NEEDS_PROBE);
            }
            Call::Add { .. } => {
                self.adder = own;
                let opens = matches!(state.phase, Phase::Idle { .. });
                (self.has_begun, self.opener) = (true, own.filter(|_| opens || self.opener == own));
            }
            Call::End { producer, outcome, protocol } => {
                self.opener = own.filter(|_| self.opener == own);
                state.has_repeated_no_end &= self.opener.is_some();
                self.has_begun &= outcome == Outcome::Abort;
                if protocol == Protocol::V1 {
                    if outcome == Outcome::Abort && self.awaits_add(state, source, now) {
                        return Err(ErrorCode::ConcurrentTransactions);
                    }
                    let connection = source.connection;
                    self.last_end = Some(End { producer, at: now, connection, overtaken_at: None });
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
            && end.connection != source.connection
            && now - *end.overtaken_at.get_or_insert(now) < state.timeout
    }
}
