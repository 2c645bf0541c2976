//! Reads pages of a leader's archive of expired producers: for producers that have come back, and
//! for followers that jump.
//!
//! # Invariant
//!
//! A replica has at most one such read in flight, and it begins only once the page is durable.

use std::time::Duration;

use hawser_model::{LeaderEpoch, ReplicaId};

use crate::disks::Disks;
use crate::env::Env;
use crate::replicas::{Hosted, Replicas};
use crate::waiter::{Outcome, ReplicaTask};

const RETRY_AFTER: Duration = Duration::from_millis(100);

/// The page to read now, and the leader's epoch.
pub fn due_page(hosted: &Hosted) -> Option<(LeaderEpoch, u32)> {
    let (leader, log) = (hosted.replica.leader()?, &hosted.replica.log);
    // Producers ask for a missing page over and over, until a follower has jumped and can take over.
    let urgent = log.has_missing_page().then(|| leader.awaited_page(log)).flatten();
    let wanted = urgent.or_else(|| log.wanted_page()).or_else(|| leader.page_to_read(log));
    let number = wanted.filter(|_| hosted.page_read.is_none() && log.are_pages_durable())?;
    Some((leader.epoch(), number))
}

pub fn read_if_due(env: &mut Env, disks: &mut Disks, hosted: &mut Hosted) {
    if let Some((epoch, number)) = due_page(hosted) {
        hosted.page_read = Some((epoch, number));
        let task = ReplicaTask::ReadPage { replica_id: hosted.replica.id, epoch, number };
        disks.read_page(env, hosted, number, task.into());
    }
}

pub fn resume(
    env: &mut Env,
    replicas: &mut Replicas,
    replica_id: ReplicaId,
    (epoch, number): (LeaderEpoch, u32),
    outcome: Outcome,
) {
    let retry = |env: &mut Env| {
        let task = ReplicaTask::ReadPage { replica_id, epoch, number };
        env.out.set_timer(env.view.now() + RETRY_AFTER, task);
    };
    if let Outcome::ReadFailed(_) = outcome {
        return retry(env);
    }
    let Some(hosted) = replicas.edit(replica_id) else { return };
    // A replica that has followed another meanwhile may have been given other pages.
    if hosted.page_read.take_if(|it| *it == (epoch, number)).is_some()
        && let Outcome::ReadPage(body) = outcome
        && let Some((leader, log)) = hosted.replica.as_leader()
        && leader.epoch() == epoch
    {
        let is_first = !log.has_missing_page();
        let stand_in = (!leader.is_only_replica()).then(|| log.note_if_missing(number, &body));
        let Some(stand_in) = stand_in.flatten() else {
            log.take_page(number, &body);
            return leader.take_page(log, number, &body);
        };
        if is_first {
            tracing::warn!(%replica_id, "a page of archived producers is lost, so this replica will take another's producer state");
        }
        // A follower that jumps is better served by the next leader, if there can be one.
        if !leader.can_hand_over() && leader.awaited_page(log) == Some(number) {
            return leader.take_page(log, number, &stand_in);
        }
        hosted.page_read = Some((epoch, number));
        retry(env);
    }
}
