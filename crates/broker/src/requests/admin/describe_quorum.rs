//! DescribeQuorum: the controllers, and how far each node has come in the metadata log.
//!
//! An offset here counts the log's entries. As in Kafka, brokers are listed as observers.

use hawser_access::Operation::Describe;
use hawser_access::Resource;
use hawser_model::NodeId;
use hawser_model::metadata::{Controller, ControllerState};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::describe_quorum_response::{
    Listener, Node, PartitionData, ReplicaState, TopicData,
};
use hawser_protocol::kafka::messages::{
    DescribeQuorumRequest as Request, DescribeQuorumResponse as Response, TopicName,
};
use hawser_protocol::peer::admin::{ActiveController, Rejection};

use super::controller::{self, Admin, Checked, MIN_TIMEOUT};
use crate::requests::wire::{broker_id, text};

/// The name under which Kafka's tools ask for the metadata log.
const METADATA_TOPIC: &str = "__cluster_metadata";

pub fn handle(admin: &mut Admin, version: i16, request: &Request) -> Option<Response> {
    let active = match admin.rights.demand(Describe, Resource::Cluster).and(check(request)) {
        Ok(()) => admin.describe_controller(MIN_TIMEOUT)?,
        Err(why) => Err(why),
    };
    let (code, message) = controller::on_the_wire(&active);
    let response = Response::default().with_error_code(code).with_error_message(message);
    let Ok(active) = active else { return Some(response) };
    let controllers = admin.view.cluster.controllers();
    let topic = TopicData::default()
        .with_topic_name(TopicName(text(METADATA_TOPIC)))
        .with_partitions(vec![describe(controllers, active)]);
    let nodes = controllers.iter().filter(|_| version >= 2).map(node);
    Some(response.with_topics(vec![topic]).with_nodes(nodes.collect()))
}

fn check(request: &Request) -> Checked<()> {
    if let [topic] = &request.topics[..]
        && let [partition] = &topic.partitions[..]
        && (topic.topic_name.as_str(), partition.partition_index) == (METADATA_TOPIC, 0)
    {
        return Ok(());
    }
    let why = format!("the only quorum is that of {METADATA_TOPIC}-0");
    Err(Rejection::new(ErrorCode::UnknownTopicOrPartition, why))
}

fn describe(controllers: &[Controller], active: ActiveController) -> PartitionData {
    let ActiveController { id, committed, stored, applied: mut observers, .. } = active;
    observers.extend(&stored);
    let voters = controllers.iter().filter(|it| it.state != ControllerState::Joining).map(|it| {
        observers.remove(&it.id);
        replica(it.id, stored.get(&it.id).copied())
    });
    PartitionData::default()
        .with_leader_id(broker_id(id))
        .with_leader_epoch(committed.term.try_into().unwrap_or(i32::MAX))
        .with_high_watermark(committed.index as i64)
        .with_current_voters(voters.collect())
        .with_observers(observers.into_iter().map(|(id, index)| replica(id, Some(index))).collect())
}

fn replica(id: NodeId, index: Option<u64>) -> ReplicaState {
    let end = index.map_or(-1, |it| it as i64);
    ReplicaState::default().with_replica_id(broker_id(id)).with_log_end_offset(end)
}

fn node(Controller { id, peer, .. }: &Controller) -> Node {
    let listener = Listener::default().with_name(text("CONTROLLER"));
    let listener = listener.with_host(text(&peer.host)).with_port(peer.port);
    Node::default().with_node_id(broker_id(*id)).with_listeners(vec![listener])
}
