//! Scans the log of a replica that may be all that is left of its partition, to prepare it for an
//! unclean election.
//!
//! # Invariant
//!
//! A replica is scanned only if it is not a holder, only while its partition has no leader, and
//! with one read at a time. So only an unclean election ever waits for a scan.

use std::time::Duration;

use hawser_model::ReplicaId;

use crate::Broker;

const RETRY_AFTER: Duration = Duration::from_millis(250);

impl Broker {
    pub(super) fn scan_if_due(&mut self, replica_id: ReplicaId) {
        if !self.replicas.offline.contains(&replica_id) {
            return;
        }
        let hosted = self.replicas.hosted.get_mut(&replica_id).expect("it is being settled");
        let replica =
            self.cluster.partition(hosted.replica.partition).and_then(|it| it.replica(replica_id));
        let range = hosted.replica.log.unscanned();
        if hosted.is_scanning || range.is_empty() || replica.is_none_or(|it| it.state.is_holder()) {
            return;
        }
        hosted.is_scanning = true;
        self.read_headers(replica_id, range.clone(), move |broker, found| {
            // The disk may have been reopened during the read, and the replica recovered afresh.
            let is_awaited =
                |hosted: &&mut super::Hosted| hosted.replica.log.unscanned().start == range.start;
            match (broker.replicas.get_mut(replica_id).filter(is_awaited), found) {
                (Some(hosted), Ok(found)) => {
                    hosted.replica.log.take_scan(&found);
                    broker.scan_on(replica_id);
                }
                _ => {
                    let later = broker.clock.now() + RETRY_AFTER;
                    broker.timers.set(later, move |broker| broker.scan_on(replica_id));
                }
            }
        });
    }

    fn scan_on(&mut self, replica_id: ReplicaId) {
        if let Some(hosted) = self.replicas.edit(replica_id) {
            hosted.is_scanning = false;
        }
    }
}
