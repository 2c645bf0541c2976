//! ListGroups and ListTransactions. They visit all that this broker's coordinators hold, which may
//! take several steps.
//!
//! Whatever exists throughout a listing is listed once. If any slice of it is not safe to send, the
//! whole request is refused.

use std::time::Duration;

use hawser_access::Operation::Describe;
use hawser_access::{Resource, Rights};
use hawser_coordinator::transactions::Filter;
use hawser_coordinator::{Cursor, Groups, Transactions};
use hawser_protocol::kafka::messages::{
    ListGroupsRequest, ListGroupsResponse, ListTransactionsRequest, ListTransactionsResponse,
};
use hawser_protocol::kafka::{ErrorCode, Response, StrBytes};

use super::context::{Context, Progress, respond};
use crate::coordinators::{Intent, Kind, partitions_led};
use crate::waiter::Outcome;

const PAUSE_BETWEEN_SLICES: Duration = Duration::from_millis(1);

#[derive(Debug)]
pub struct Listing {
    rights: Rights,
    rows: Rows,
    /// The partitions of the internal topic that have more to list.
    cursors: Vec<(u32, Cursor)>,
    has_failed: bool,
}

#[derive(Debug)]
enum Rows {
    Groups(ListGroupsRequest, ListGroupsResponse),
    Transactions(Box<Filter>, ListTransactionsResponse),
}

pub fn groups(cx: &mut Context, rights: Rights, request: ListGroupsRequest) -> Progress<Listing> {
    Listing::begin::<Groups>(cx, rights, Rows::Groups(request, Default::default()))
}

pub fn transactions(
    cx: &mut Context,
    rights: Rights,
    request: ListTransactionsRequest,
) -> Progress<Listing> {
    let response = ListTransactionsResponse::default();
    match cx.coordinator_work(|workload| Filter::new(&request, workload)) {
        Ok(filter) => {
            let response = response.with_unknown_state_filters(filter.unknown_states());
            Listing::begin::<Transactions>(cx, rights, Rows::Transactions(filter.into(), response))
        }
        Err(code) => respond(response.with_error_code(code.code())),
    }
}

impl Listing {
    fn begin<M: Kind>(cx: &mut Context, rights: Rights, rows: Rows) -> Progress<Self> {
        let cursors = partitions_led::<M>(cx.view).map(|index| (index, Cursor::Start)).collect();
        Self { rights, rows, cursors, has_failed: false }.resume(cx, Outcome::Due)
    }

    pub fn resume(mut self, cx: &mut Context, outcome: Outcome) -> Progress<Self> {
        self.has_failed |= matches!(outcome, Outcome::Released(Err(_)));
        if matches!(outcome, Outcome::Due) && !self.has_failed {
            for (index, cursor) in &mut self.cursors {
                self.has_failed |= self.rows.extend(cx, &self.rights, *index, cursor).is_err();
            }
            self.cursors.retain(|(_, cursor)| *cursor != Cursor::End);
            if !self.cursors.is_empty() {
                cx.sleep(0, PAUSE_BETWEEN_SLICES);
            }
        }
        cx.complete(self, Self::into_response)
    }

    fn into_response(self) -> Response {
        // This is the only error after which every client retries on the same broker.
        let code = ErrorCode::CoordinatorLoadInProgress.code();
        match self.rows {
            Rows::Groups(..) if self.has_failed => {
                ListGroupsResponse::default().with_error_code(code).into()
            }
            Rows::Transactions(..) if self.has_failed => {
                ListTransactionsResponse::default().with_error_code(code).into()
            }
            Rows::Groups(_, response) => response.into(),
            Rows::Transactions(_, response) => response.into(),
        }
    }
}

impl Rows {
    /// Adds the next slice of one shard.
    fn extend(
        &mut self,
        cx: &mut Context,
        rights: &Rights,
        index: u32,
        cursor: &mut Cursor,
    ) -> Result<(), ErrorCode> {
        let shard = (index, Intent::Read);
        match self {
            Self::Groups(request, response) => {
                cx.call_shard(0, shard, |it: &mut Groups, context| {
                    let sees_all = rights.allows(Describe, Resource::Cluster);
                    response.groups.extend(it.list(cursor, context.workload).filter(|group| {
                        passes(&request.states_filter, &group.group_state)
                            && passes(&request.types_filter, &group.group_type)
                            && (sees_all
                                || rights.allows(Describe, Resource::Group(&group.group_id)))
                    }));
                })
            }
            Self::Transactions(filter, response) => {
                cx.call_shard(0, shard, |it: &mut Transactions, context| {
                    let listed = it.list(context, cursor, filter).into_iter();
                    response.transaction_states.extend(listed.filter(|it| {
                        rights.allows(Describe, Resource::TransactionalId(&it.transactional_id))
                    }));
                })
            }
        }
    }
}

fn passes(filter: &[StrBytes], value: &str) -> bool {
    filter.is_empty() || filter.iter().any(|wanted| wanted.trim().eq_ignore_ascii_case(value))
}
