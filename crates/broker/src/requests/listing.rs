//! ListGroups and ListTransactions. They visit all that this broker's coordinators hold, which may
//! take several steps.
//!
//! Whatever exists throughout a listing is listed once. If any slice of it is not safe to send, the
//! whole request is refused. Names are charged to the coordinators so that a listing takes at most an
//! eighth of what they hold. Dormant transactional ids are not, so a listing of too many is refused.

use std::time::Duration;

use hawser_access::Operation::Describe;
use hawser_access::{Resource, Rights};
use hawser_coordinator::transactions::Filter;
use hawser_coordinator::{Cursor, Groups, Transactions};
use hawser_protocol::kafka::messages::{
    ListGroupsRequest, ListGroupsResponse, ListTransactionsRequest, ListTransactionsResponse,
};
use hawser_protocol::kafka::{ErrorCode, Response, Rows, StrBytes};

use super::context::{Context, Progress, respond};
use crate::coordinators::{Intent, Kind, partitions_led};
use crate::waiter::Outcome;

const PAUSE_BETWEEN_SLICES: Duration = Duration::from_millis(1);
/// The rows that fit one of Kafka's frames. With the default settings a listing has under 512 MiB.
const MOST_BYTES: usize = 2000 << 20;
/// Or more, with a larger budget: live ids never take more than four times that.
const MOST_TRANSACTION_BYTES: usize = 512 << 20;
const ENCODES: &str = "a version leaves out the fields that it lacks";

#[derive(Debug)]
pub struct Listing {
    rights: Rights,
    subject: Subject,
    /// The partitions of the internal topic that have more to list.
    cursors: Vec<(u32, Cursor)>,
    error: Option<ErrorCode>,
}

#[derive(Debug)]
enum Subject {
    Groups(ListGroupsRequest, Rows<ListGroupsResponse>),
    Transactions(Box<Filter>, Rows<ListTransactionsResponse>),
}

pub fn groups(
    cx: &mut Context,
    rights: Rights,
    version: i16,
    request: ListGroupsRequest,
) -> Progress<Listing> {
    Listing::begin::<Groups>(cx, rights, Subject::Groups(request, Rows::new(version)))
}

pub fn transactions(
    cx: &mut Context,
    rights: Rights,
    version: i16,
    request: ListTransactionsRequest,
) -> Progress<Listing> {
    match cx.coordinator_work(|workload| Filter::new(&request, workload)) {
        Ok(filter) => {
            let subject = Subject::Transactions(filter.into(), Rows::new(version));
            Listing::begin::<Transactions>(cx, rights, subject)
        }
        Err(code) => respond(ListTransactionsResponse::default().with_error_code(code.code())),
    }
}

impl Listing {
    fn begin<M: Kind>(cx: &mut Context, rights: Rights, subject: Subject) -> Progress<Self> {
        let cursors = partitions_led::<M>(cx.view).map(|index| (index, Cursor::Start)).collect();
        Self { rights, subject, cursors, error: None }.resume(cx, Outcome::Due)
    }

    pub fn resume(mut self, cx: &mut Context, outcome: Outcome) -> Progress<Self> {
        // This is the only error after which every client retries on the same broker.
        const RETRY: Option<ErrorCode> = Some(ErrorCode::CoordinatorLoadInProgress);
        if matches!(outcome, Outcome::Released(Err(_))) {
            self.error = self.error.or(RETRY);
        }
        if matches!(outcome, Outcome::Due) && self.error.is_none() {
            for (index, cursor) in &mut self.cursors {
                let bytes = self.subject.extend(cx, &self.rights, *index, cursor);
                let budget = cx.view.config.settings.coordinator.memory_bytes.saturating_mul(4);
                let has_too_many = matches!(self.subject, Subject::Transactions(..))
                    && bytes.is_ok_and(|it| it > budget.max(MOST_TRANSACTION_BYTES));
                let refusal = has_too_many.then_some(ErrorCode::PolicyViolation);
                self.error = bytes.map_or(RETRY, refusal_of_size).or(refusal).or(self.error);
            }
            self.cursors.retain(|(_, cursor)| *cursor != Cursor::End);
            if !self.cursors.is_empty() {
                cx.sleep(0, PAUSE_BETWEEN_SLICES);
            }
        }
        cx.complete(self, Self::into_response)
    }

    fn into_response(self) -> Response {
        match (self.subject, self.error) {
            (Subject::Groups(..), Some(code)) => {
                ListGroupsResponse::default().with_error_code(code.code()).into()
            }
            (Subject::Transactions(..), Some(code)) => {
                ListTransactionsResponse::default().with_error_code(code.code()).into()
            }
            (Subject::Groups(_, rows), None) => {
                Response::Encoded(rows.finish(&Default::default()).expect(ENCODES))
            }
            (Subject::Transactions(filter, rows), None) => {
                let rest = ListTransactionsResponse::default();
                let rest = rest.with_unknown_state_filters(filter.unknown_states());
                Response::Encoded(rows.finish(&rest).expect(ENCODES))
            }
        }
    }
}

impl Subject {
    /// Adds the next slice of one shard, and returns the size of all rows so far.
    fn extend(
        &mut self,
        cx: &mut Context,
        rights: &Rights,
        index: u32,
        cursor: &mut Cursor,
    ) -> Result<usize, ErrorCode> {
        let shard = (index, Intent::Read);
        match self {
            Self::Groups(request, rows) => cx.call_shard(0, shard, |it: &mut Groups, context| {
                let sees_all = rights.allows(Describe, Resource::Cluster);
                let listed = it.list(cursor, context.workload).filter(|group| {
                    passes(&request.states_filter, &group.group_state)
                        && passes(&request.types_filter, &group.group_type)
                        && (sees_all || rights.allows(Describe, Resource::Group(&group.group_id)))
                });
                listed.for_each(|row| rows.push(&row).expect(ENCODES));
                rows.bytes()
            }),
            Self::Transactions(filter, rows) => {
                cx.call_shard(0, shard, |it: &mut Transactions, context| {
                    let listed = it.list(context, cursor, filter).into_iter().filter(|it| {
                        rights.allows(Describe, Resource::TransactionalId(&it.transactional_id))
                    });
                    listed.for_each(|row| rows.push(&row).expect(ENCODES));
                    rows.bytes()
                })
            }
        }
    }
}

fn refusal_of_size(row_bytes: usize) -> Option<ErrorCode> {
    (row_bytes > MOST_BYTES).then_some(ErrorCode::PolicyViolation)
}

fn passes(filter: &[StrBytes], value: &str) -> bool {
    filter.is_empty() || filter.iter().any(|wanted| wanted.trim().eq_ignore_ascii_case(value))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listing_is_refused_only_if_it_nearly_fills_a_frame() {
        let frame = i32::MAX as usize;
        assert_eq!(refusal_of_size(frame - (64 << 20)), None);
        assert_eq!(refusal_of_size(frame - (32 << 20)), Some(ErrorCode::PolicyViolation));
    }
}
