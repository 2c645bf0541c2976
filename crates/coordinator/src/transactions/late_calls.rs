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
//! after it has loaded, since its predecessors' last EndTxn came before that. A client that a
//! closure would harm is trusted on an older one, if a probe has shown that it still waits.

use hawser_model::{Instant, ProducerIdentity, TransactionSerial};
use hawser_protocol::batch::Outcome;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::transaction::Protocol;

use super::state::{Call, State};

/// The refusal of a request that may be late. It is never sent: the broker closes the connection.
pub const MAY_BE_LATE: ErrorCode = ErrorCode::NetworkException;

/// The client's connection on which a request has come.
#[derive(Clone, Copy, Debug)]
pub struct Source {
    pub connection: u64,
    pub opened_at: Instant,
    /// Whether its client aborts without waiting for the answer to its AddPartitionsToTxn.
    pub abort_awaits_add: bool,
    pub probing: Probing,
}

/// Whether a request that may be late can be vouched for by a probe of its connection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Probing {
    /// Its client can repeat it on a new connection, which is the better proof.
    #[default]
    Needless,
    Possible,
    /// Its client still waits. The connection has last carried a request of this transaction.
    Passed {
        last: Option<TransactionSerial>,
    },
}

#[derive(Debug, Default)]
pub struct LateCalls {
    /// `None` if the transactional id has had no other coordinator.
    loaded_at: Option<Instant>,
    last_end: Option<End>,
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

    /// Calls of any producer but the current one pass, to be refused by their epoch.
    pub fn admit(
        &mut self,
        state: &State,
        call: &Call,
        source: Source,
        now: Instant,
    ) -> Result<(), ErrorCode> {
        let current = state.producer;
        let follows_load = Some(source.opened_at) > self.loaded_at;
        let follows = |end: &End| end.connection == source.connection || source.opened_at > end.at;
        let last_end = self.last_end.as_ref().filter(|end| end.producer == current);
        // A client may keep its connection after a request has timed out. An EndTxn of an earlier
        // transaction would then follow that one's requests.
        let is_vouched_for = matches!(source.probing, Probing::Passed { last }
            if !matches!(call, Call::End { .. }) || last.is_none_or(|it| it == state.serial));
        let is_timely = last_end.map_or(follows_load || is_vouched_for, follows);
        match *call {
            Call::Init { former: None, .. } if is_vouched_for => self.newest_start = now,
            Call::Init { former: None, .. } => {
                if !follows_load || source.opened_at < self.newest_start {
                    return Err(MAY_BE_LATE);
                }
                self.newest_start = source.opened_at;
            }
            Call::Add { producer, .. } | Call::End { producer, protocol: Protocol::V1, .. }
                if producer == current && !is_timely =>
            {
                return Err(MAY_BE_LATE);
            }
            Call::Add { producer, .. } if producer == current => self.has_begun = true,
            Call::End { producer, outcome, protocol } if producer == current => {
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
