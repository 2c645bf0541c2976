//! FindCoordinator: finds the leader of the partition that a group id or a transactional id maps
//! to.

use hawser_access::Operation::Describe;
use hawser_access::{Resource, Rights};
use hawser_coordinator::{Groups, Transactions};
use hawser_model::NodeId;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::find_coordinator_response::Coordinator;
use hawser_protocol::kafka::messages::{BrokerId, FindCoordinatorRequest, FindCoordinatorResponse};

use super::context::{Context, Progress};
use super::wire::{broker_id, text};
use crate::coordinators::coordinator_of;
use crate::view::View;

const GROUP_KEY: i8 = 0;
const TRANSACTION_KEY: i8 = 1;

/// From this version on, a request has a list of keys.
const BATCH_VERSION: i16 = 4;

/// A request that may have to wait for the coordinators' internal topic to be created.
#[derive(Debug)]
pub struct AwaitingTopic {
    rights: Rights,
    version: i16,
    request: FindCoordinatorRequest,
}

pub fn handle(
    cx: &mut Context,
    rights: Rights,
    version: i16,
    request: FindCoordinatorRequest,
) -> Progress<AwaitingTopic> {
    match request.key_type {
        GROUP_KEY => cx.create_internal_topic::<Groups>(),
        TRANSACTION_KEY => cx.create_internal_topic::<Transactions>(),
        _ => {}
    }
    cx.complete(AwaitingTopic { rights, version, request }, |it| it.answer(cx.view))
}

impl AwaitingTopic {
    pub fn answer(self, view: &View) -> FindCoordinatorResponse {
        let key_type = self.request.key_type;
        answer(self.version, self.request, |key| {
            let (resource, node) = match key_type {
                GROUP_KEY => (Resource::Group(key), coordinator_of::<Groups>(view, key)),
                TRANSACTION_KEY => {
                    (Resource::TransactionalId(key), coordinator_of::<Transactions>(view, key))
                }
                _ => return refusal(ErrorCode::InvalidRequest),
            };
            self.rights.check(Describe, resource).map_or_else(refusal, |()| locate(view, node))
        })
    }
}

fn locate(view: &View, node: Option<NodeId>) -> Coordinator {
    match node.and_then(|node| view.cluster.broker(node)).filter(|found| found.is_up()) {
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
