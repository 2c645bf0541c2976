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
/// A longer listing is refused. A row counts as its name and [`ROW_BYTES`].
const MOST_BYTES: usize = 128 << 20;
const ROW_BYTES: usize = 64;

#[derive(Debug)]
pub struct Listing {
    rights: Rights,
    rows: Rows,
    /// The partitions of the internal topic that have more to list.
    cursors: Vec<(u32, Cursor)>,
    bytes: usize,
    error: Option<ErrorCode>,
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
        Self { rights, rows, cursors, bytes: 0, error: None }.resume(cx, Outcome::Due)
    }

    pub fn resume(mut self, cx: &mut Context, outcome: Outcome) -> Progress<Self> {
        // This is the only error after which every client retries on the same broker.
        const RETRY: Option<ErrorCode> = Some(ErrorCode::CoordinatorLoadInProgress);
        if matches!(outcome, Outcome::Released(Err(_))) {
            self.error = self.error.or(RETRY);
        }
        if matches!(outcome, Outcome::Due) && self.error.is_none() {
            for (index, cursor) in &mut self.cursors {
                match self.rows.extend(cx, &self.rights, *index, cursor) {
                    Ok(bytes) => self.bytes += bytes,
                    Err(_) => self.error = RETRY,
                }
            }
            if self.bytes > MOST_BYTES {
                self.error = Some(ErrorCode::PolicyViolation);
            }
            self.cursors.retain(|(_, cursor)| *cursor != Cursor::End);
            if !self.cursors.is_empty() {
                cx.sleep(0, PAUSE_BETWEEN_SLICES);
            }
        }
        cx.complete(self, Self::into_response)
    }

    fn into_response(self) -> Response {
        match (self.rows, self.error) {
            (Rows::Groups(..), Some(code)) => {
                ListGroupsResponse::default().with_error_code(code.code()).into()
            }
            (Rows::Transactions(..), Some(code)) => {
                ListTransactionsResponse::default().with_error_code(code.code()).into()
            }
            (Rows::Groups(_, response), None) => response.into(),
            (Rows::Transactions(_, response), None) => response.into(),
        }
    }
}

impl Rows {
    /// Adds the next slice of one shard, and returns its size.
    fn extend(
        &mut self,
        cx: &mut Context,
        rights: &Rights,
        index: u32,
        cursor: &mut Cursor,
    ) -> Result<usize, ErrorCode> {
        let shard = (index, Intent::Read);
        match self {
            Self::Groups(request, response) => {
                cx.call_shard(0, shard, |it: &mut Groups, context| {
                    let sees_all = rights.allows(Describe, Resource::Cluster);
                    let before = response.groups.len();
                    response.groups.extend(it.list(cursor, context.workload).filter(|group| {
                        passes(&request.states_filter, &group.group_state)
                            && passes(&request.types_filter, &group.group_type)
                            && (sees_all
                                || rights.allows(Describe, Resource::Group(&group.group_id)))
                    }));
                    let rows = response.groups[before..].iter();
                    rows.map(|it| ROW_BYTES + it.group_id.len() + it.protocol_type.len()).sum()
                })
            }
            Self::Transactions(filter, response) => {
                cx.call_shard(0, shard, |it: &mut Transactions, context| {
                    let listed = it.list(context, cursor, filter).into_iter();
                    let before = response.transaction_states.len();
                    response.transaction_states.extend(listed.filter(|it| {
                        rights.allows(Describe, Resource::TransactionalId(&it.transactional_id))
                    }));
                    let rows = response.transaction_states[before..].iter();
                    rows.map(|it| ROW_BYTES + it.transactional_id.len()).sum()
                })
            }
        }
    }
}

fn passes(filter: &[StrBytes], value: &str) -> bool {
    filter.is_empty() || filter.iter().any(|wanted| wanted.trim().eq_ignore_ascii_case(value))
}
