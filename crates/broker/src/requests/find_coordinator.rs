//! FindCoordinator: finds the leader of the partition that a group id or a transactional id maps
//! to.

use hawser_access::Operation::Describe;
use hawser_access::Resource;
use hawser_coordinator::{Groups, Transactions};
use hawser_protocol::kafka::messages::find_coordinator_response::Coordinator;
use hawser_protocol::kafka::messages::{BrokerId, FindCoordinatorRequest, FindCoordinatorResponse};
use hawser_protocol::kafka::{ErrorCode, Response};

use super::wire::{broker_id, text};
use crate::coordinators::Kind;
use crate::{Broker, RequestId};

const GROUP_KEY: i8 = 0;
const TRANSACTION_KEY: i8 = 1;

/// From this version on, a request has a list of keys.
const BATCH_VERSION: i16 = 4;

pub fn handle(broker: &mut Broker, id: RequestId, version: i16, request: FindCoordinatorRequest) {
    if broker.should_send_elsewhere(id.connection) {
        return broker.respond(id, Response::HangUp);
    }
    match request.key_type {
        GROUP_KEY => find::<Groups>(broker, id, version, request),
        TRANSACTION_KEY => find::<Transactions>(broker, id, version, request),
        _ => broker.respond(id, answer(version, request, |_| refusal(ErrorCode::InvalidRequest))),
    }
}

fn find<M: Kind>(
    broker: &mut Broker,
    id: RequestId,
    version: i16,
    request: FindCoordinatorRequest,
) {
    let (rights, kind) = (broker.rights(id), request.key_type);
    broker.with_internal_topic::<M>(move |broker| {
        let response = answer(version, request, |key| {
            let resource =
                if kind == GROUP_KEY { Resource::Group } else { Resource::TransactionalId };
            let permitted = rights.check(Describe, resource(key));
            permitted.map_or_else(refusal, |()| locate::<M>(broker, key))
        });
        broker.respond(id, response);
    });
}

fn locate<M: Kind>(broker: &Broker, key: &str) -> Coordinator {
    let node = broker.coordinator_of::<M>(key).filter(|node| broker.cluster.is_up(*node));
    match node.and_then(|node| broker.cluster.broker(node)) {
        Some(found) => Coordinator::default()
            .with_node_id(broker_id(found.id))
            .with_host(text(&found.kafka.host))
            .with_port(found.kafka.port.into()),
        None => refusal(ErrorCode::CoordinatorNotAvailable),
    }
}

fn refusal(code: ErrorCode) -> Coordinator {
    Coordinator::default().with_error_code(code.code()).with_node_id(BrokerId(-1)).with_port(-1)
}

fn answer(
    version: i16,
    request: FindCoordinatorRequest,
    locate: impl Fn(&str) -> Coordinator,
) -> FindCoordinatorResponse {
    let response = FindCoordinatorResponse::default();
    if version >= BATCH_VERSION {
        let found = request.coordinator_keys.into_iter().map(|key| locate(&key).with_key(key));
        return response.with_coordinators(found.collect());
    }
    let Coordinator { error_code, node_id, host, port, .. } = locate(&request.key);
    response.with_error_code(error_code).with_node_id(node_id).with_host(host).with_port(port)
}
