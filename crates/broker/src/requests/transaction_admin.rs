//! ListTransactions and DescribeTransactions.

use hawser_access::Operation::Describe;
use hawser_access::{Resource, Rights};
use hawser_coordinator::Transactions;
use hawser_coordinator::transactions::Filter;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::describe_transactions_response::TransactionState;
use hawser_protocol::kafka::messages::{
    DescribeTransactionsRequest, DescribeTransactionsResponse, ListTransactionsRequest,
    ListTransactionsResponse, TransactionalId,
};

use super::context::Context;
use super::wire::{code_of, distinct};
use crate::coordinators::Intent;

pub fn list(
    cx: &mut Context,
    rights: &Rights,
    request: ListTransactionsRequest,
) -> ListTransactionsResponse {
    let mut response = ListTransactionsResponse::default();
    let filter = match Filter::new(&request) {
        Ok(filter) => filter,
        Err(code) => return response.with_error_code(code.code()),
    };
    match cx.call_all_coordinators(|it: &mut Transactions, context| {
        it.list(&filter, context.now.latest)
    }) {
        Ok(mut listed) => {
            listed.retain(|it| {
                rights.allows(Describe, Resource::TransactionalId(&it.transactional_id))
            });
            response.transaction_states = listed;
        }
        Err(_) => withdraw_list(&mut response),
    }
    response.with_unknown_state_filters(filter.unknown_states())
}

pub fn withdraw_list(response: &mut ListTransactionsResponse) {
    // This is the only error after which every client retries on the same broker.
    response.error_code = ErrorCode::CoordinatorLoadInProgress.code();
    response.transaction_states.clear();
}

pub fn describe(
    cx: &mut Context,
    rights: &Rights,
    request: DescribeTransactionsRequest,
) -> DescribeTransactionsResponse {
    let ids = distinct(request.transactional_ids, TransactionalId::clone);
    let states = ids.into_iter().enumerate().map(|(place, id)| {
        let state = rights.check(Describe, Resource::TransactionalId(&id)).and_then(|()| {
            cx.call_coordinator(place, &id, Intent::Read, |it: &mut Transactions, context| {
                it.describe(&id, context.cluster, context.now)
                    .ok_or(ErrorCode::TransactionalIdNotFound)
            })
        });
        let code = code_of(&state);
        let mut state = state.unwrap_or_else(|_| TransactionState::default().with_error_code(code));
        state.topics.retain(|it| rights.allows(Describe, Resource::Topic(&it.topic)));
        state.with_transactional_id(id)
    });
    DescribeTransactionsResponse::default().with_transaction_states(states.collect())
}

pub fn withdraw(state: &mut TransactionState, code: ErrorCode) {
    state.transactional_id = std::mem::take(state).transactional_id;
    state.error_code = code.code();
}
