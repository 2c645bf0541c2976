//! Scans the log of a replica that may be all that is left of its partition, to prepare it for an
//! unclean election.
//!
//! # Invariant
//!
//! A replica is scanned only if it has gaps or is not a holder, only while its partition has no leader
//! or it is a leader that cannot fill a gap, and with one read at a time. Only an unclean election
//! ever waits for a scan. If a repair has crossed with that election, the elected replica finishes its
//! scan before it leads.

use std::time::Duration;

use hawser_model::{Offset, ReplicaId};
use hawser_replication::LocalReplica;
use hawser_storage::Priority;

use crate::disks::{Disks, Query};
use crate::env::Env;
use crate::replicas::{Hosted, Replicas};
use crate::view::View;
use crate::waiter::{Outcome, ReplicaTask};

const RETRY_AFTER: Duration = Duration::from_millis(250);

/// Before feature level 5, compaction would let a hidden record replace its key's earlier value. The
/// coordinators, which read the internal topics, hide nothing.
pub fn hides_torn_transactions(view: &View, replica: &LocalReplica) -> bool {
    let topic = view.cluster.topic(replica.partition.topic);
    let is_heeded = view.cluster.brokers_store_everything();
    topic.is_some_and(|it| !it.ever_compacted || is_heeded && !it.is_internal())
}

/// Reads the next batch headers, if an unclean election would need them.
pub fn scan_if_due(env: &mut Env, disks: &mut Disks, hosted: &mut Hosted) {
    let (replica_id, replica) = (hosted.replica.id, &mut hosted.replica);
    let partition = env.view.cluster.partition(replica.partition);
    let is_holder =
        partition.and_then(|it| it.replica(replica_id)).is_none_or(|it| it.state.is_holder());
    let is_needed = !is_holder || replica.log.producer_state_is_lost();
    let unscanned = Some(replica.log.unscanned()).filter(|it| !it.is_empty() && is_needed);
    let searches = hides_torn_transactions(env.view, replica);
    let unsearched = searches.then(|| replica.log.search_for_torn_transactions()).flatten();
    // The scan's reads serve the search too, until that begins again.
    let is_for_scan = unscanned.is_some();
    if let Some(range) = unscanned.or(unsearched).filter(|_| !hosted.is_scanning) {
        hosted.is_scanning = true;
        let task = ReplicaTask::Scan { replica_id, from: range.start, is_for_scan };
        disks.read(env, Some(hosted), range, Query::Headers(Priority::Bulk), task.into());
    }
}

pub fn resume(
    env: &mut Env,
    replicas: &mut Replicas,
    replica_id: ReplicaId,
    from: Offset,
    is_for_scan: bool,
    outcome: Outcome,
) {
    let found = match outcome {
        Outcome::ReadHeaders(found) => Some(found),
        Outcome::Due => None,
        _ => {
            env.out.set_timer(
                env.view.now() + RETRY_AFTER,
                ReplicaTask::Scan { replica_id, from, is_for_scan },
            );
            return;
        }
    };
    if let Some(hosted) = replicas.edit(replica_id) {
        hosted.is_scanning = false;
        let (log, Some(found)) = (&mut hosted.replica.log, found) else { return };
        log.take_headers_for_torn_search(from, &found);
        log.take_headers_for_torn_elsewhere(from, &found);
        // The disk may have been reopened during the read, and the replica recovered afresh.
        if is_for_scan && log.unscanned().start == from {
            log.take_scan(&found);
        }
    }
}
