//! Scans the log of a replica that may be all that is left of its partition, to prepare it for an
//! unclean election.
//!
//! # Invariant
//!
//! A replica is scanned only if it is not a holder, only while its partition has no leader, and
//! with one read at a time. So only an unclean election ever waits for a scan. If a repair has
//! crossed with that election, the elected replica finishes its scan before it leads.

use std::time::Duration;

use hawser_model::{Offset, ReplicaId};

use crate::disks::{Disks, Query};
use crate::env::Env;
use crate::replicas::{Hosted, Replicas};
use crate::waiter::{Outcome, ReplicaTask};

const RETRY_AFTER: Duration = Duration::from_millis(250);

/// Reads the next batch headers of a replica whose partition has no leader, if it needs them.
pub fn scan_if_due(env: &mut Env, disks: &mut Disks, hosted: &mut Hosted) {
    let (replica_id, range) = (hosted.replica.id, hosted.replica.log.unscanned());
    let partition = env.view.cluster.partition(hosted.replica.partition);
    let is_holder =
        partition.and_then(|it| it.replica(replica_id)).is_none_or(|it| it.state.is_holder());
    let is_needed = !is_holder || hosted.replica.log.producer_state_is_lost();
    if !hosted.is_scanning && !range.is_empty() && is_needed {
        hosted.is_scanning = true;
        let task = ReplicaTask::Scan { replica_id, from: range.start };
        disks.read(env, Some(hosted), range, Query::Headers, task.into());
    }
}

pub fn resume(
    env: &mut Env,
    replicas: &mut Replicas,
    replica_id: ReplicaId,
    from: Offset,
    outcome: Outcome,
) {
    // The disk may have been reopened during the read, and the replica recovered afresh.
    let is_awaited = replicas.log(replica_id).is_some_and(|log| log.unscanned().start == from);
    let found = match outcome {
        Outcome::ReadHeaders(found) if is_awaited => Some(found),
        Outcome::Due => None,
        _ => {
            env.out.set_timer(env.view.now() + RETRY_AFTER, ReplicaTask::Scan { replica_id, from });
            return;
        }
    };
    if let Some(hosted) = replicas.edit(replica_id) {
        let level = env.view.cluster.feature_level();
        found.inspect(|found| hosted.replica.log.take_scan(found, level));
        hosted.is_scanning = false;
    }
}
