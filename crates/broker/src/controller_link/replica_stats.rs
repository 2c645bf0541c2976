//! Reports each replica's size, throughput and backfill progress in heartbeats. The controller uses
//! them to place replicas and to report the cluster's status.
//!
//! # Invariant
//!
//! Only replicas whose stats have changed are reported, so an idle broker reports none.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use hawser_model::{Instant, Offset, ReplicaId};
use hawser_protocol::peer::control::{MOST_REPORTED_GAPS, ReplicaReport};
use hawser_replication::{Follower, Log};

use crate::Broker;

const PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct ReplicaStats {
    changed: BTreeSet<ReplicaId>,
    last_taken: Instant,
}

impl ReplicaStats {
    pub fn changed(&mut self, replica_id: ReplicaId) {
        self.changed.insert(replica_id);
    }

    pub fn all_changed(&mut self, replicas: impl Iterator<Item = ReplicaId>) {
        self.changed.extend(replicas);
    }
}

pub fn reported_gaps(log: &Log) -> Vec<Range<Offset>> {
    log.gaps().iter().take(MOST_REPORTED_GAPS).cloned().collect()
}

impl Broker {
    pub(super) fn take_replica_reports(&mut self) -> Vec<ReplicaReport> {
        let replica_stats = &mut self.controller.replica_stats;
        let elapsed = self.clock.now() - replica_stats.last_taken;
        if elapsed < PERIOD {
            return Vec::new();
        }
        replica_stats.last_taken = self.clock.now();
        let changed = std::mem::take(&mut replica_stats.changed);
        changed.into_iter().filter_map(|replica_id| self.report_on(replica_id, elapsed)).collect()
    }

    fn report_on(&mut self, replica_id: ReplicaId, elapsed: Duration) -> Option<ReplicaReport> {
        let hosted = self.replicas.get_mut(replica_id)?;
        let weight = hosted.replica.log.committed_weight();
        let traffic = weight - std::mem::replace(&mut hosted.reported_weight, weight);
        let backfill = self.backfills.report(replica_id, &hosted.replica.log, elapsed);
        // A rate must be reported once more after it has fallen to zero.
        if traffic > 0 || backfill.is_some() {
            self.controller.replica_stats.changed(replica_id);
        }
        Some(ReplicaReport {
            partition: hosted.replica.partition,
            replica_id,
            bytes: hosted.bytes,
            bytes_per_second: (traffic as f64 / elapsed.as_secs_f64()) as u64,
            backfill,
            gaps: reported_gaps(&hosted.replica.log),
            in_conflict: hosted.replica.follower().is_some_and(Follower::is_in_conflict),
        })
    }
}
