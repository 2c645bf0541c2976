//! Carries a transaction coordinator's question for the open transactions, after a skip in its log, and
//! answers it for the partitions that this broker leads.
//!
//! # Invariant
//!
//! A leader answers only once it knows of the coordinator's leader epoch, and so of the skip. From then
//! on it asks that coordinator before it lets a transaction write, so the answer has every transaction
//! whose record the skip may have lost.

use std::collections::BTreeMap;

use hawser_coordinator::Transactions;
use hawser_model::{NodeId, PartitionId, ProducerIdentity};
use hawser_protocol::peer::transaction::{Message, OpenTransaction, Surveyor};

use super::topics::partition_at;
use crate::env::Env;
use crate::replica_manager::ReplicaManager;
use crate::replicas::Leading;
use crate::view::View;

/// An answer takes no further partition once it has so many transactions. The rest are asked again.
const MOST_LISTED: usize = 20_000;

pub fn ask(env: &mut Env, surveyor: Surveyor, partitions: Vec<PartitionId>) {
    let mut by_leader = BTreeMap::<_, Vec<_>>::new();
    for partition in partitions {
        if let Some(leader) = env.view.leader_of(partition) {
            by_leader.entry(leader).or_default().push(partition);
        }
    }
    for (leader, partitions) in by_leader {
        env.out.send(leader, Message::ListOpen(surveyor, partitions).into());
    }
}

pub fn answer(
    env: &mut Env,
    replicas: &mut ReplicaManager,
    to: NodeId,
    surveyor: Surveyor,
    partitions: &[PartitionId],
) {
    let coordinating = partition_at::<Transactions>(env.view, surveyor.index);
    if coordinating.is_none_or(|it| it.epoch < surveyor.epoch) {
        return;
    }
    let (mut listed, mut count) = (BTreeMap::new(), 0);
    for &partition in partitions {
        if count < MOST_LISTED
            && let Some(open) = open_in(env.view, replicas, partition)
        {
            count += open.len();
            listed.insert(partition, open);
        }
    }
    env.out.send(to, Message::OpenListed(surveyor, listed).into());
}

/// `None` unless this broker leads the partition, and has read the archived producers that it needs.
fn open_in(
    view: &View,
    replicas: &mut ReplicaManager,
    id: PartitionId,
) -> Option<Vec<OpenTransaction>> {
    let leading = replicas.replicas().leading(view.config.id, view.cluster.partition(id)?);
    let Leading { log, .. } = leading.ok()?;
    let (mut open, mut archived) = (Vec::new(), Vec::new());
    for known in log.producers_in_transaction() {
        let producer = ProducerIdentity { id: known.id, epoch: known.epoch };
        match log.last_marker(known.id) {
            Ok(last) => {
                open.push(OpenTransaction { producer, last_marker: last.unwrap_or_default() })
            }
            Err(_) => archived.push(known.id),
        }
    }
    for &producer in &archived {
        replicas.want_last_marker(view, id, producer);
    }
    archived.is_empty().then_some(open)
}
