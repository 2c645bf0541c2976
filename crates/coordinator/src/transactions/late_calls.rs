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
//! Nothing here is written to the log. A new coordinator trusts only the connections that are opened
//! after it has loaded, since its predecessors' last EndTxn came before that.

use hawser_model::{Instant, ProducerIdentity};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::transaction::Protocol;

use super::state::{Call, Phase, State};

/// The refusal of a request that may be late. It is never sent: the broker closes the connection.
pub const MAY_BE_LATE: ErrorCode = ErrorCode::NetworkException;

/// The client's connection on which a request has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Source {
    pub connection: u64,
    pub opened_at: Instant,
}

#[derive(Debug, Default)]
pub struct LateCalls {
    last_end: Option<End>,
    /// An InitProducerId on a connection that was opened before this may be an earlier try of the
    /// running producer's own, and would fence it.
    newest_start: Instant,
}

#[derive(Debug)]
struct End {
    producer: ProducerIdentity,
    at: Instant,
    /// `None` if an earlier coordinator received it.
    source: Option<Source>,
}

impl LateCalls {
    /// For a new transactional id, whose first InitProducerId has come from `source`.
    pub fn after_start(source: Option<Source>) -> Self {
        Self { last_end: None, newest_start: source.map(|it| it.opened_at).unwrap_or_default() }
    }

    pub fn after_load(state: &State, now: Instant) -> Self {
        let has_begun = !matches!(state.phase, Phase::Idle { last: None });
        let end = End { producer: state.producer, at: now, source: None };
        Self { last_end: has_begun.then_some(end), newest_start: now }
    }

    /// Calls of any producer but the `current` one pass, to be refused by their epoch.
    pub fn admit(
        &mut self,
        current: ProducerIdentity,
        call: &Call,
        source: Source,
        now: Instant,
    ) -> Result<(), ErrorCode> {
        match *call {
            Call::Init { former: None, .. } if source.opened_at < self.newest_start => {
                return Err(MAY_BE_LATE);
            }
            Call::Init { former: None, .. } => self.newest_start = source.opened_at,
            Call::Add { producer, .. } if producer == current => self.check(producer, source)?,
            Call::End { producer, protocol: Protocol::V1, .. } if producer == current => {
                self.check(producer, source)?;
                self.last_end = Some(End { producer, at: now, source: Some(source) });
            }
            _ => {}
        }
        Ok(())
    }

    fn check(&self, producer: ProducerIdentity, source: Source) -> Result<(), ErrorCode> {
        let end = self.last_end.as_ref().filter(|end| end.producer == producer);
        let follows = |end: &End| end.source == Some(source) || source.opened_at > end.at;
        end.is_none_or(follows).then_some(()).ok_or(MAY_BE_LATE)
    }
}
