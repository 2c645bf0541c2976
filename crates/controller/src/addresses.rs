//! Finds the brokers that look for a controller at an address which it has left.
//!
//! # Invariant
//!
//! An address counts as old only if the broker fails to reach it, and the active controller uses another.
//! So neither two names for one machine nor a controller's plain restart degrades the status.

use std::collections::BTreeMap;

use hawser_model::NodeId;
use hawser_model::metadata::{Address, Cluster, Controller};
use hawser_protocol::peer::admin::MetadataWait;

#[derive(Default)]
pub struct Addresses {
    /// The controllers in the active one's configuration, whose addresses override the metadata's.
    pub contacts: Vec<Controller>,
    unreached: BTreeMap<NodeId, Vec<(NodeId, Address)>>,
}

impl Addresses {
    pub fn hear(&mut self, broker: NodeId, unreached: &[(NodeId, Address)]) {
        self.unreached.insert(broker, unreached.to_vec());
    }

    /// A controller that has just taken over has yet to hear them.
    pub fn has_heard_all(&self, cluster: &Cluster) -> bool {
        cluster.brokers().filter(|it| it.is_up()).all(|it| self.unreached.contains_key(&it.id))
    }

    /// Names the first such broker.
    pub fn wait(&self, cluster: &Cluster) -> Option<MetadataWait> {
        let running = self.unreached.iter().filter(|(id, _)| cluster.is_up(**id));
        let mut tries = running.flat_map(|(broker, all)| all.iter().map(move |it| (broker, it)));
        let text = tries.find_map(|(broker, (id, old))| {
            let new = &self.contacts.iter().chain(cluster.controllers()).find(|it| it.id == *id)?.peer;
            (new != old).then(|| {
                format!(
                    "broker {broker} cannot reach controller {id} at {old}, and the active controller \
                     knows it at {new}. Correct `controllers` in every node's file, and restart them one \
                     at a time"
                )
            })
        })?;
        Some(MetadataWait { text, ..MetadataWait::default() })
    }
}
