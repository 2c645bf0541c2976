//! FindCoordinator: finds the leader of the partition that a group id or a transactional id maps
//! to.

use std::collections::BTreeSet;

use hawser_access::Operation::Describe;
use hawser_access::{Resource, Rights};
use hawser_coordinator::{Groups, Transactions};
use hawser_model::NodeId;
use hawser_model::metadata::{Address, Broker};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::find_coordinator_response::Coordinator;
use hawser_protocol::kafka::messages::{BrokerId, FindCoordinatorRequest, FindCoordinatorResponse};

use super::context::{Context, Progress};
use super::wire::{broker_id, text};
use crate::config::ListenerId;
use crate::coordinators::coordinator_of;
use crate::view::View;

const GROUP_KEY: i8 = 0;
pub const TRANSACTION_KEY: i8 = 1;

/// From this version on, a request has a list of keys.
const BATCH_VERSION: i16 = 4;

/// A request that may have to wait: for the coordinators' internal topic to be created, or for the
/// brokers that it would name to show that they are running.
#[derive(Debug)]
pub struct FindCoordinator {
    rights: Rights,
    listener: ListenerId,
    version: i16,
    request: FindCoordinatorRequest,
}

pub fn handle(
    cx: &mut Context,
    rights: Rights,
    listener: ListenerId,
    version: i16,
    request: FindCoordinatorRequest,
) -> Progress<FindCoordinator> {
    match request.key_type {
        GROUP_KEY => cx.create_internal_topic::<Groups>(),
        TRANSACTION_KEY => cx.create_internal_topic::<Transactions>(),
        _ => {}
    }
    let lookup = FindCoordinator { rights, listener, version, request };
    let keys = match version {
        BATCH_VERSION.. => &lookup.request.coordinator_keys[..],
        _ => std::slice::from_ref(&lookup.request.key),
    };
    let named = keys.iter().filter_map(|key| lookup.find(cx.view, key).ok());
    let others = BTreeSet::from_iter(named.map(|(id, _)| id).filter(|id| *id != cx.view.config.id));
    others.into_iter().for_each(|node| cx.await_pong(node));
    lookup.resume(cx)
}

impl FindCoordinator {
    pub fn resume(self, cx: &Context) -> Progress<Self> {
        cx.complete(self, |it| {
            answer(it.version, &it.request, |key| {
                it.find(cx.view, key).map_or_else(refusal, locate)
            })
        })
    }

    fn find<'a>(&self, view: &'a View, key: &str) -> Result<(NodeId, &'a Address), ErrorCode> {
        let (resource, node) = match self.request.key_type {
            GROUP_KEY => (Resource::Group(key), coordinator_of::<Groups>(view, key)),
            TRANSACTION_KEY => {
                (Resource::TransactionalId(key), coordinator_of::<Transactions>(view, key))
            }
            _ => return Err(ErrorCode::InvalidRequest),
        };
        self.rights.check(Describe, resource)?;
        let found = node.and_then(|node| view.cluster.broker(node));
        let located = |it: &'a Broker| Some((it.id, view.config.address_of(it, self.listener)?));
        found
            .filter(|found| found.is_up())
            .and_then(located)
            .ok_or(ErrorCode::CoordinatorNotAvailable)
    }
}

fn locate((id, address): (NodeId, &Address)) -> Coordinator {
    Coordinator::default()
        .with_node_id(broker_id(id))
        .with_host(text(&address.host))
        .with_port(address.port.into())
}

fn refusal(code: ErrorCode) -> Coordinator {
    Coordinator::default().with_error_code(code.code()).with_node_id(BrokerId(-1)).with_port(-1)
}

fn answer(
    version: i16,
    request: &FindCoordinatorRequest,
    locate: impl Fn(&str) -> Coordinator,
) -> FindCoordinatorResponse {
    let response = FindCoordinatorResponse::default();
    if version >= BATCH_VERSION {
        let found = request.coordinator_keys.iter().map(|key| locate(key).with_key(key.clone()));
        return response.with_coordinators(found.collect());
    }
    let Coordinator { error_code, node_id, host, port, .. } = locate(&request.key);
    response.with_error_code(error_code).with_node_id(node_id).with_host(host).with_port(port)
}
