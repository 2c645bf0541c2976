//! The requests that wait, each as plain data: what it waits for, and what it has so far.
//!
//! # Invariant
//!
//! A request is here exactly as long as one of its waits is not over. So each is answered once, and
//! none waits for nothing.

use std::fmt;

use hawser_protocol::kafka::{ErrorCode, Response};
use slab::Slab;

use super::context::{Context, Progress};
use super::{
    admin, describe_producers, fetch, find_coordinator, group_admin, list_offsets, listing,
    membership, metadata, offset_commit, offset_fetch, offset_for_leader_epoch, produce,
    share_membership, shares, transaction_admin, transactions, write_txn_markers,
};
use crate::event::{Effect, RequestId};
use crate::metrics::WaitingRequests;
use crate::waiter::{Outcome, RequestItem};

#[derive(Default)]
pub struct Purgatory(Slab<Entry>);

impl fmt::Debug for Purgatory {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(&self.0).finish()
    }
}

#[derive(Debug)]
struct Entry {
    id: RequestId,
    waits: usize,
    request: Waiting,
}

/// All but the commonest are boxed, since the enum is moved each time that a request resumes.
#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "nearly all are Produce requests")]
pub enum Waiting {
    Produce(produce::Produce),
    /// A Fetch that is being answered. One that waits for records is kept in its fetch session.
    Fetch(Box<fetch::Answer>),
    ListOffsets(Box<list_offsets::ListOffsets>),
    OffsetForLeaderEpoch(Box<offset_for_leader_epoch::EndOffsets>),
    Metadata(Box<metadata::Awaiting>),
    FindCoordinator(Box<find_coordinator::FindCoordinator>),
    Member(Box<membership::Member>),
    OffsetCommit(Box<offset_commit::OffsetCommit>),
    OffsetFetch(Box<offset_fetch::OffsetFetch>),
    Listing(Box<listing::Listing>),
    DeleteGroups(Box<group_admin::Deletion>),
    Transaction(Box<transactions::Transaction>),
    DeleteRecords(Box<admin::delete_records::DeleteRecords>),
    Admin(Box<admin::Forwarded>),
    Aborts(Box<write_txn_markers::Aborts>),
    /// A ShareFetch or a ShareAcknowledge that is being answered. One that waits for records is kept in its session.
    Share(Box<shares::Answer>),
    ShareOffsets(Box<shares::Description>),
    /// A response that is built, but not yet safe to send. See [`withdraw_if_unsafe`].
    Held(Box<Response>),
}

impl Purgatory {
    /// Runs a request's handler for the first time.
    pub fn begin(
        &mut self,
        cx: &mut Context,
        id: RequestId,
        handle: impl FnOnce(&mut Context) -> Progress<Waiting>,
    ) {
        cx.enter(id, self.0.vacant_key(), 0);
        let progress = handle(cx);
        self.keep_or_respond(cx, id, progress);
    }

    /// Runs a request's handler again, because one of its waits is over.
    pub fn resume(
        &mut self,
        cx: &mut Context,
        item: RequestItem,
        resume: impl FnOnce(&mut Context, Waiting) -> Progress<Waiting>,
    ) {
        let Entry { id, waits, request } = self.0.remove(item.key);
        assert_eq!(self.0.vacant_key(), item.key, "a request's other waits know it by its key");
        cx.enter(id, item.key, waits - 1);
        let progress = resume(cx, request);
        self.keep_or_respond(cx, id, progress);
    }

    fn keep_or_respond(&mut self, cx: &mut Context, id: RequestId, progress: Progress<Waiting>) {
        let waits = cx.waits();
        let request = match progress {
            Progress::Respond(response) if waits == 0 => {
                return cx.out().push(Effect::Respond { id, response });
            }
            Progress::Respond(response) => Waiting::Held(response.into()),
            Progress::Wait(request) => request,
        };
        assert!(waits > 0, "{id:?} has no response, and waits for nothing");
        let key = self.0.insert(Entry { id, waits, request });
        tracing::trace!(?id, key, waits, "a request waits");
    }

    pub fn count(&self) -> WaitingRequests {
        use Waiting::*;
        let mut counts = WaitingRequests::default();
        for (_, entry) in &self.0 {
            *match entry.request {
                Produce(_) => &mut counts.produce,
                Fetch(_) | Share(_) => &mut counts.fetch,
                ListOffsets(_) | OffsetForLeaderEpoch(_) => &mut counts.offsets,
                Metadata(_) | FindCoordinator(_) => &mut counts.metadata,
                Member(_) | OffsetCommit(_) | OffsetFetch(_) | Transaction(_) | Listing(_)
                | DeleteGroups(_) | ShareOffsets(_) | Held(_) => &mut counts.coordinator,
                DeleteRecords(_) | Admin(_) | Aborts(_) => &mut counts.admin,
            } += 1;
        }
        counts
    }
}

/// Replaces a held response's item at `place` with an error, if the wait for that item has failed.
pub fn withdraw_if_unsafe(response: &mut Response, place: usize, outcome: Outcome) {
    let code = match outcome {
        Outcome::Released(Ok(()))
        | Outcome::Confirmed(true)
        | Outcome::Committed(Ok(()))
        | Outcome::Due => return,
        Outcome::Released(Err(code)) => code,
        Outcome::Confirmed(false) => ErrorCode::NotLeaderOrFollower,
        Outcome::Committed(Err(_)) => ErrorCode::RequestTimedOut,
        other => unreachable!("a held response does not wait for {other:?}"),
    };
    match response {
        Response::Heartbeat(it) => it.error_code = code.code(),
        Response::LeaveGroup(it) => *it = membership::refuse_leave(code),
        Response::ConsumerGroupHeartbeat(it) => {
            *it = membership::refuse_heartbeat(code.code(), None)
        }
        Response::DescribeGroups(it) => group_admin::withdraw_classic(&mut it.groups[place], code),
        Response::ConsumerGroupDescribe(it) => {
            group_admin::withdraw_consumers(&mut it.groups[place], code)
        }
        Response::ShareGroupHeartbeat(it) => {
            *it = share_membership::refuse_heartbeat(code.code(), None)
        }
        Response::ShareGroupDescribe(it) => share_membership::withdraw(&mut it.groups[place], code),
        Response::OffsetDelete(it) => *it = group_admin::refuse_offset_delete(code),
        Response::AlterShareGroupOffsets(it) => *it = shares::refuse_alteration(code),
        Response::DeleteShareGroupOffsets(it) => *it = shares::refuse_deletion(code),
        Response::DescribeTransactions(it) => {
            transaction_admin::withdraw(&mut it.transaction_states[place], code)
        }
        Response::DescribeProducers(it) => describe_producers::withdraw(it, place, code),
        Response::WriteTxnMarkers(it) => write_txn_markers::withdraw(it, place, code),
        other => unreachable!("a response like this is never held: {other:?}"),
    }
}
