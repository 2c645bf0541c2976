//! Recognises KafkaJS. It gives no name, so its versions must do.
//!
//! The connections on which it may call a transaction coordinator are noted for the sake of
//! [`Callers`](crate::coordinators::Callers). Its consumers are kept at the leader.

use hawser_coordinator::Transactions;
use hawser_coordinator::transactions::Software;
use hawser_protocol::kafka::messages::FetchRequest;
use hawser_protocol::kafka::{Request, RequestBody, StrBytes};

use super::context::Context;
use super::find_coordinator::TRANSACTION_KEY;
use crate::coordinators::coordinating_partition;
use crate::event::ConnectionId;

/// The newest that it sends, and the first that has a rack.
const FETCH_VERSION: i16 = 11;

/// The newest that it sends.
const PRODUCE_VERSION: i16 = 7;

/// KafkaJS spreads records that have no key anew when it retries a `send`, and leaves out those that
/// then fall to a broker which has answered. So it is spared the retries that can be avoided.
pub fn is_producer(software: Software, version: i16) -> bool {
    (software, version) == (Software::Unnamed, PRODUCE_VERSION)
}

/// Once KafkaJS has been sent to a follower, it asks no other broker for five minutes, even if that
/// one refuses it or has died. Another client that is taken for it only reads from further away.
pub fn ignore_rack(software: Software, version: i16, request: &mut FetchRequest) {
    if (software, version) == (Software::Unnamed, FETCH_VERSION) {
        request.rack_id = StrBytes::default();
    }
}

/// Whether a connection has been used for more than metadata and lookups, which go to any broker.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Unknown,
    Shown,
}

impl Purpose {
    pub fn note(&mut self, cx: &mut Context, connection: ConnectionId, request: &Request) {
        use RequestBody::{ApiVersions, FindCoordinator, Metadata};
        match (*self, &request.body, request.header.version) {
            (Self::Unknown, Metadata(_), 6) | (Self::Unknown, FindCoordinator(_), 2) => {
                cx.callers().note(connection, None)
            }
            (_, Metadata(_) | ApiVersions(_), _) | (Self::Shown, ..) => {}
            (Self::Unknown, ..) => {
                *self = Self::Shown;
                cx.callers().forget(connection);
            }
        }
        if let Some(id) = transactional_id(request)
            && let Ok(log) = coordinating_partition::<Transactions>(cx.view, id)
        {
            cx.callers().note(connection, Some(log.index));
        }
    }
}

/// The transactional id in a request of a version that KafkaJS sends.
fn transactional_id(request: &Request) -> Option<&str> {
    use RequestBody::*;
    match (&request.body, request.header.version) {
        (FindCoordinator(it), ..=2) if it.key_type == TRANSACTION_KEY => Some(&it.key),
        (Produce(it), ..=7) => it.transactional_id.as_deref(),
        (InitProducerId(it), ..=1) => it.transactional_id.as_ref().map(|id| id.as_str()),
        (AddPartitionsToTxn(it), ..=1) => Some(&it.v3_and_below_transactional_id),
        (AddOffsetsToTxn(it), ..=1) => Some(&it.transactional_id),
        (TxnOffsetCommit(it), ..=1) => Some(&it.transactional_id),
        (EndTxn(it), ..=1) => Some(&it.transactional_id),
        _ => None,
    }
}
