//! DescribeCluster: the cluster's name and its brokers.

use hawser_access::Resource;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::describe_cluster_response::DescribeClusterBroker;
use hawser_protocol::kafka::messages::{DescribeClusterRequest, DescribeClusterResponse};

use crate::requests::wire::{broker_id, text};
use crate::{Broker, RequestId};

const BROKER_ENDPOINTS: i8 = 1;

pub fn handle(broker: &mut Broker, id: RequestId, request: DescribeClusterRequest) {
    let is_wanted = request.include_cluster_authorized_operations;
    let response = DescribeClusterResponse::default()
        .with_cluster_authorized_operations(
            broker.rights(id).operations(is_wanted, Resource::Cluster),
        )
        .with_cluster_id(text(&broker.config.cluster))
        .with_controller_id(broker_id(broker.config.id));
    if request.endpoint_type != BROKER_ENDPOINTS {
        let refusal =
            response.with_error_code(ErrorCode::MismatchedEndpointType.code()).with_error_message(
                Some(text("controllers do not serve clients; ask for broker endpoints")),
            );
        return broker.respond(id, refusal);
    }
    let brokers = broker.cluster.brokers().map(|it| {
        DescribeClusterBroker::default()
            .with_broker_id(broker_id(it.id))
            .with_host(text(&it.kafka.host))
            .with_port(it.kafka.port.into())
            .with_rack(it.rack.as_ref().map(text))
            .with_is_fenced(!it.is_up())
    });
    let brokers = brokers.filter(|it| request.include_fenced_brokers || !it.is_fenced).collect();
    broker.respond(id, response.with_brokers(brokers));
}
