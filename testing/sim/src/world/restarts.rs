//! Remembers which disks were in service at each restart of the quorum.
//!
//! The simulator's operator may remove a dead disk that was lost together with another, across such a
//! restart. No controller is asked which disks those are, so one that miscounts gets no help.

use hawser_model::metadata::{Cluster, DiskState};
use hawser_protocol::peer::admin::Place;

use super::Sim;

/// Controllers that may have been restored skip at least this many terms.
const LEAST_TERMS_SKIPPED: u64 = 8;

#[derive(Default)]
pub struct QuorumRestarts {
    has_a_controller_restarted: bool,
    term: u64,
    disks_in_service: Vec<Vec<Place>>,
}

impl QuorumRestarts {
    pub fn note_controller_start(&mut self) {
        self.has_a_controller_restarted |= self.term > 0;
    }

    /// `cluster` is what is known to be committed.
    pub fn follow(&mut self, cluster: &Cluster) {
        let before = std::mem::replace(&mut self.term, cluster.position.term);
        if self.has_a_controller_restarted && before.abs_diff(self.term) > LEAST_TERMS_SKIPPED {
            self.disks_in_service.push(disks_in_service(cluster));
        }
    }
}

/// A disk that is not open and has no replicas was retired, or has failed and been rebuilt.
fn disks_in_service(cluster: &Cluster) -> Vec<Place> {
    let has_replicas = |disk| {
        cluster.partitions().any(|(_, it)| it.replicas.iter().any(|replica| replica.disk == disk))
    };
    let mut places = Vec::new();
    for broker in cluster.brokers() {
        let listed = broker.disks.iter().filter(|(_, it)| it.state != DiskState::Replaced);
        let needed = listed.filter(|&(&disk, it)| it.state.is_in_use() || has_replicas(disk));
        places.extend(needed.map(|(&disk, _)| Place { broker: broker.id, disk }));
    }
    places
}

impl Sim {
    /// Whether this disk, and a disk of another broker that is now dead or emptied, were both in service
    /// when the quorum restarted.
    pub fn is_lost_with_another_across_a_restart(&self, place: Place) -> bool {
        let is_lost = |other: &Place| {
            let mut drives = self.nodes[&other.broker].drives.iter();
            !drives.any(|it| it.id == Some(other.disk) && !it.is_beyond_repair)
        };
        let restarts = self.quorum_restarts.disks_in_service.iter();
        let mut others = restarts.filter(|it| it.contains(&place)).flatten();
        others.any(|it| it.broker != place.broker && is_lost(it))
    }
}
