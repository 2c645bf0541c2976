//! ListTransactions and DescribeTransactions.

use hawser_access::Operation::Describe;
use hawser_access::Resource;
use hawser_coordinator::transactions::Filter;
use hawser_coordinator::{Context, Transactions};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::describe_transactions_response::TransactionState;
use hawser_protocol::kafka::messages::{
    DescribeTransactionsRequest, DescribeTransactionsResponse, ListTransactionsRequest,
    ListTransactionsResponse, TransactionalId,
};

use super::wire::{code_of, distinct};
use crate::coordinators::Intent;
use crate::gather::Part;
use crate::{Broker, RequestId};

pub fn list(broker: &mut Broker, id: RequestId, request: ListTransactionsRequest) {
    let response = ListTransactionsResponse::default();
    let filter = match Filter::new(&request) {
        Ok(filter) => filter,
        Err(code) => return broker.respond(id, response.with_error_code(code.code())),
    };
    let response = response.with_unknown_state_filters(filter.unknown_states());
    let rights = broker.rights(id);
    broker.call_all_coordinators(
        |transactions: &mut Transactions, context| transactions.list(&filter, context.now.latest),
        move |broker, listed| {
            let response = response.with_error_code(code_of(&listed));
            let mut listed = listed.unwrap_or_default();
            listed.retain(|it| {
                rights.allows(Describe, Resource::TransactionalId(&it.transactional_id))
            });
            broker.respond(id, response.with_transaction_states(listed));
        },
    );
}

pub fn describe(broker: &mut Broker, id: RequestId, request: DescribeTransactionsRequest) {
    let rights = broker.rights(id);
    let begin = |broker: &mut Broker, asked: TransactionalId, part: Part<_>| {
        let name = asked.clone();
        let answer = |broker: &mut Broker, state: Result<TransactionState, ErrorCode>| {
            let refusal =
                |code: ErrorCode| TransactionState::default().with_error_code(code.code());
            part.fill(broker, state.unwrap_or_else(refusal).with_transactional_id(asked));
        };
        let describe = |transactions: &mut Transactions, context: &mut Context| {
            let state = transactions.describe(&name, context.cluster);
            let mut state = state.ok_or(ErrorCode::TransactionalIdNotFound)?;
            state.topics.retain(|it| rights.allows(Describe, Resource::Topic(&it.topic)));
            Ok(state)
        };
        match rights.check(Describe, Resource::TransactionalId(&name)) {
            Ok(()) => broker.call_coordinator(&name, Intent::Read, describe, answer),
            Err(code) => answer(broker, Err(code)),
        }
    };
    let ids = distinct(request.transactional_ids, TransactionalId::clone);
    broker.gather(ids, begin, move |broker, states| {
        broker.respond(id, DescribeTransactionsResponse::default().with_transaction_states(states));
    });
}
