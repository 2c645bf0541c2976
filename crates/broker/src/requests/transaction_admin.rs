//! DescribeTransactions.

use hawser_access::Operation::Describe;
use hawser_access::{Resource, Rights};
use hawser_coordinator::Transactions;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::describe_transactions_response::TransactionState;
use hawser_protocol::kafka::messages::{
    DescribeTransactionsRequest, DescribeTransactionsResponse, TransactionalId,
};

use super::context::Context;
use super::wire::{code_of, distinct};
use crate::coordinators::Intent;

pub fn describe(
    cx: &mut Context,
    rights: &Rights,
    request: DescribeTransactionsRequest,
) -> DescribeTransactionsResponse {
    let ids = distinct(request.transactional_ids, TransactionalId::clone);
    let states = ids.into_iter().enumerate().map(|(place, id)| {
        let state = rights.check(Describe, Resource::TransactionalId(&id)).and_then(|()| {
            cx.call_coordinator(place, &id, Intent::Read, |it: &mut Transactions, context| {
                it.admit_description(context.workload, &id)?;
                it.describe(&id, context.cluster).ok_or(ErrorCode::TransactionalIdNotFound)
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
