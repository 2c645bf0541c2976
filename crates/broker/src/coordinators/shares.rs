//! Serves what other brokers ask for share groups: a group's coordinator stores the state of its partitions, and a
//! partition's leader appends dead letters and tells its bounds.
//!
//! # Invariant
//!
//! An answer leaves only once what it says is committed, and its sender is known to have led since the request
//! came. Whoever gets none asks again.

use std::time::Duration;

use hawser_coordinator::{Context, Groups, Reply};
use hawser_model::{NodeId, Offset, PartitionId, ReplicaId, TimestampKind};
use hawser_protocol::batch::{Allowance, Submitted};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::control::AskId;
use hawser_protocol::peer::share::{Answer, Request};

use super::Coordinators;
use super::shard::can_commit;
use crate::chore::{Chore, ChoreResult};
use crate::env::Env;
use crate::group_lag::extent;
use crate::replica_manager::ReplicaManager;
use crate::view::{Named, View};
use crate::waiter::{CoordinatorTask, Outcome, ShareDebt, Waiter};

const COMMIT_TIMEOUT: Duration = Duration::from_secs(2);

pub fn serve(
    coordinators: &mut Coordinators,
    env: &mut Env,
    replicas: &mut ReplicaManager,
    from: NodeId,
    request: Request,
) {
    let waiter = |debt| owed_to(from, debt);
    match request {
        Request::Sync { group, syncs } => {
            let sync = |groups: &mut Groups, context: &mut Context, ticket| {
                let results = groups.sync_shares(context, &group, syncs);
                context.out.replies.push((ticket, Reply::SharesSynced(results)));
            };
            coordinators.call_deferred(
                env,
                replicas,
                &group,
                waiter(ShareDebt::Sync(group.clone())),
                sync,
            )
        }
        Request::Letters { id, partition, batch } => {
            // Without an allowance, only a batch that is not compressed passes.
            if let Ok(batch) = Submitted::check(batch.clone(), &mut Allowance::of(0)) {
                return take_letters(env, replicas, (from, id), partition, Some(batch));
            }
            let check = move || {
                let mut allowance = Allowance::for_request(batch.len());
                ChoreResult::Checked(Submitted::check(batch, &mut allowance).ok().map(Box::new))
            };
            let chore = Chore::new(partition.topic, check);
            env.out.begin_chore(chore, waiter(ShareDebt::Check(id, partition)));
        }
        Request::Bounds { id, partition } => {
            match env.view.cluster.partition(partition).and_then(|it| it.leader) {
                Some(leader) => {
                    replicas.confirm_leader(env, leader, waiter(ShareDebt::Bounds(id, partition)))
                }
                None => env.out.send(from, Answer::Bounds { id, bounds: None }.into()),
            }
        }
    }
}

fn owed_to(to: NodeId, debt: ShareDebt) -> Waiter {
    CoordinatorTask::AnswerShares { to, debt: debt.into() }.into()
}

/// Without a `batch`, the letters were corrupt.
fn take_letters(
    env: &mut Env,
    replicas: &mut ReplicaManager,
    (from, id): (NodeId, AskId),
    partition: PartitionId,
    batch: Option<Submitted>,
) {
    let batch = batch.ok_or(ErrorCode::CorruptMessage);
    match batch.and_then(|it| append(env.view, replicas, partition, it)) {
        Ok((replica_id, base)) => {
            let waiter = owed_to(from, ShareDebt::Letters(id));
            replicas.await_commit(env, replica_id, base, COMMIT_TIMEOUT, waiter)
        }
        Err(code) => env.out.send(from, Answer::Letters { id, code: code.code() }.into()),
    }
}

pub fn answer(
    env: &mut Env,
    replicas: &mut ReplicaManager,
    to: NodeId,
    debt: ShareDebt,
    outcome: Outcome,
) {
    let answer = match (debt, outcome) {
        (ShareDebt::Sync(group), Outcome::Replied(reply)) => match *reply {
            Reply::SharesSynced(results) => Answer::Synced { group, results },
            _ => return,
        },
        (ShareDebt::Check(id, partition), Outcome::Chore(ChoreResult::Checked(batch))) => {
            return take_letters(env, replicas, (to, id), partition, batch.map(|it| *it));
        }
        (ShareDebt::Letters(id), Outcome::Committed(result)) => {
            Answer::Letters { id, code: result.err().map_or(0, |it| it.code().code()) }
        }
        (ShareDebt::Bounds(id, partition), Outcome::Confirmed(leads)) => {
            let extent = extent(env.view, replicas.replicas(), partition).filter(|_| leads);
            Answer::Bounds { id, bounds: extent.map(|it| (it.start, it.end)) }
        }
        other => unreachable!("no wait ends like this: {other:?}"),
    };
    env.out.send(to, answer.into());
}

fn append(
    view: &View,
    replicas: &mut ReplicaManager,
    partition: PartitionId,
    mut batch: Submitted,
) -> Result<(ReplicaId, Offset), ErrorCode> {
    let topic = view.cluster.topic(partition.topic).ok_or(ErrorCode::UnknownTopicOrPartition)?;
    let named = Named::of(topic, partition.index.cast_signed())?;
    named.check_open_to_clients()?;
    let leading = replicas.replicas().leading(view.config.id, named.partition)?;
    let (replica_id, now) = (leading.replica_id, view.clock.cluster_now());
    if leading.leader.is_winding_down() || view.is_leaving {
        return Err(ErrorCode::NotLeaderOrFollower);
    } else if !can_commit(replicas, leading) {
        return Err(ErrorCode::NotEnoughReplicas);
    }
    // The sender has judged its size.
    if topic.settings.cleanup.compact && !batch.keyless.is_empty() {
        return Err(ErrorCode::InvalidRecord);
    }
    if topic.settings.timestamps == TimestampKind::LogAppendTime {
        batch = batch.with_log_append_time(now.wall);
    }
    Ok((replica_id, replicas.append(replica_id, batch, now.latest)))
}
