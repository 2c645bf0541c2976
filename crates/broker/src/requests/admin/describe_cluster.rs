//! DescribeCluster: the cluster's name and its brokers.

use hawser_access::{Resource, Rights};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::describe_cluster_response::DescribeClusterBroker;
use hawser_protocol::kafka::messages::{DescribeClusterRequest, DescribeClusterResponse};

use crate::config::ListenerId;
use crate::requests::wire::{broker_id, text};
use crate::view::View;

const BROKER_ENDPOINTS: i8 = 1;

pub fn handle(
    view: &View,
    rights: &Rights,
    listener: ListenerId,
    request: DescribeClusterRequest,
) -> DescribeClusterResponse {
    let is_wanted = request.include_cluster_authorized_operations;
    let response = DescribeClusterResponse::default()
        .with_cluster_authorized_operations(rights.operations(is_wanted, Resource::Cluster))
        .with_cluster_id(text(&view.config.cluster))
        .with_controller_id(broker_id(view.config.id));
    if request.endpoint_type != BROKER_ENDPOINTS {
        return response
            .with_error_code(ErrorCode::MismatchedEndpointType.code())
            .with_error_message(Some(text(
                "controllers do not serve clients; ask for broker endpoints",
            )));
    }
    let located = |it| Some((it, view.config.address_of(it, listener)?));
    let brokers = view.cluster.brokers().filter_map(located).map(|(it, address)| {
        DescribeClusterBroker::default()
            .with_broker_id(broker_id(it.id))
            .with_host(text(&address.host))
            .with_port(address.port.into())
            .with_rack(it.rack.as_ref().map(text))
            .with_is_fenced(!it.is_up())
    });
    let brokers = brokers.filter(|it| request.include_fenced_brokers || !it.is_fenced).collect();
    response.with_brokers(brokers)
}
