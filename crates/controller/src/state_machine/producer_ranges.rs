//! Gives a broker a new range of producer ids, before its own can count no more re-creations of topics.

use hawser_model::NodeId;
use hawser_model::metadata::Broker;

use super::pending::PendingImage;

pub fn renew_if_due(pending: &mut PendingImage, id: NodeId) {
    let (cluster, broker) = (pending.cluster(), pending.broker(id));
    if cluster.reused_names().is_due_for_renewal(broker.producer_range()) {
        let range = cluster.next_producer_range();
        pending.put_broker(Broker { chosen_range: Some(range), ..broker.clone() });
    }
}

pub fn renew_all_due(pending: &mut PendingImage) {
    let brokers = Vec::from_iter(pending.cluster().brokers().map(|it| it.id));
    brokers.into_iter().for_each(|id| renew_if_due(pending, id));
}
