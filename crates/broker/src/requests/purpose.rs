//! Finds the connections on which a producer may call a coordinator, for the sake of
//! [`Callers`](crate::coordinators::Callers).

use hawser_coordinator::Transactions;
use hawser_protocol::kafka::RequestBody;

use super::context::Context;
use super::find_coordinator::TRANSACTION_KEY;
use super::profile::Profile;
use crate::coordinators::coordinating_partition;
use crate::event::ConnectionId;

/// Whether a connection has been used for more than metadata and lookups, which go to any broker.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Purpose {
    #[default]
    Unknown,
    Shown,
}

impl Purpose {
    pub fn note(
        &mut self,
        cx: &mut Context,
        connection: ConnectionId,
        profile: Profile,
        request: &RequestBody,
    ) {
        use RequestBody::{ApiVersions, FindCoordinator, Metadata};
        match (*self, request) {
            (Self::Unknown, Metadata(_) | FindCoordinator(_))
                if profile.closes_at_coordinator_load =>
            {
                cx.callers().note(connection, None)
            }
            (_, Metadata(_) | ApiVersions(_)) | (Self::Shown, _) => {}
            (Self::Unknown, _) => {
                *self = Self::Shown;
                cx.callers().forget(connection);
            }
        }
        if profile.closes_at_coordinator_load
            && let Some(id) = transactional_id(request)
            && let Ok(log) = coordinating_partition::<Transactions>(cx.view, id)
        {
            cx.callers().note(connection, Some(log.index));
        }
    }
}

fn transactional_id(request: &RequestBody) -> Option<&str> {
    use RequestBody::*;
    match request {
        FindCoordinator(it) if it.key_type == TRANSACTION_KEY => Some(&it.key),
        Produce(it) => it.transactional_id.as_deref(),
        InitProducerId(it) => it.transactional_id.as_ref().map(|id| id.as_str()),
        AddPartitionsToTxn(it) => Some(&it.v3_and_below_transactional_id),
        AddOffsetsToTxn(it) => Some(&it.transactional_id),
        TxnOffsetCommit(it) => Some(&it.transactional_id),
        EndTxn(it) => Some(&it.transactional_id),
        _ => None,
    }
}
