//! Keeps the name of a deleted topic from being used again while a broker may still serve that topic.
//!
//! Most requests know a topic only by its name. So such a broker would show the deleted records as
//! the new topic's, and acknowledge writes that it later deletes.
//!
//! # Invariant
//!
//! A name is given to a new topic only once its deletion is [in force](crate::leases).

use std::collections::BTreeMap;

use hawser_model::metadata::Cluster;
use hawser_protocol::kafka::ErrorCode;

use super::outcome::{Outcome, reject};

const UNPROPOSED: u64 = u64::MAX;

#[derive(Default)]
pub struct HeldNames {
    /// This controller's own deletions, each with its index in the log.
    own: BTreeMap<String, u64>,
    unproposed: Vec<String>,
    /// Those of earlier controllers are at or before this index.
    inherited: Option<u64>,
    in_force: u64,
}

impl HeldNames {
    pub fn inheriting(cluster: &Cluster) -> Self {
        Self { inherited: Some(cluster.position.index).filter(|&it| it > 0), ..Self::default() }
    }

    pub fn hold(&mut self, name: &str) {
        self.own.insert(name.to_owned(), UNPROPOSED);
        self.unproposed.push(name.to_owned());
    }

    /// All that has been decided so far is in the log at this index. Returns whether that includes
    /// a deletion.
    pub fn proposed(&mut self, index: u64) -> bool {
        let has_deletion = !self.unproposed.is_empty();
        self.own.extend(self.unproposed.drain(..).map(|name| (name, index)));
        has_deletion
    }

    pub fn free_up_to(&mut self, in_force: u64) {
        if in_force > std::mem::replace(&mut self.in_force, in_force) {
            self.own.retain(|_, index| *index > in_force);
            self.inherited.take_if(|index| *index <= in_force);
        }
    }

    pub fn check(&self, cluster: &Cluster, name: &str) -> Outcome {
        let may_be_inherited = self.inherited.is_some() && cluster.may_have_deleted(name);
        if !may_be_inherited && !self.own.contains_key(name) {
            return Ok(());
        }
        let why = format!(
            "brokers that are down or cut off may still serve a deleted topic named '{name}'; try \
             again when half of the brokers are up, or after `hawser remove-broker` of those that \
             are gone for good"
        );
        reject(ErrorCode::ReplicaNotAvailable, why)
    }
}
