//! Carries a transaction coordinator's questions for open transactions and for traces, after a skip in
//! its log, and answers them for the partitions that this broker leads.
//!
//! # Invariant
//!
//! A leader answers only once it knows of the coordinator's leader epoch, and so of the skip. From then
//! on it asks that coordinator before it lets a transaction write, so the answer has every transaction
//! whose record the skip may have lost.

use std::collections::BTreeMap;

use hawser_coordinator::Transactions;
use hawser_model::{NodeId, PartitionId, ProducerIdentity, Sequence};
use hawser_protocol::peer::transaction::{
    Message, OpenTransaction, Sought, Surveyor, Trace, TraceQuestion,
};

use super::topics::partition_at;
use crate::env::Env;
use crate::replica_manager::ReplicaManager;
use crate::replicas::Leading;
use crate::view::View;

/// An answer takes no further partition once it has so many transactions. The rest are asked again.
const MOST_LISTED: usize = 20_000;

/// How many producers one question for traces names.
const MOST_SOUGHT: usize = 4096;

/// An answer with traces takes no further partition once it has looked up so many producers.
const MOST_LOOKUPS: usize = 100_000;

/// How many archived producers one partition reads for one question.
const MOST_READ: usize = 256;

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
    if !knows(env.view, surveyor) {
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

fn knows(view: &View, surveyor: Surveyor) -> bool {
    partition_at::<Transactions>(view, surveyor.index).is_some_and(|it| it.epoch >= surveyor.epoch)
}

pub fn ask_for_traces(
    env: &mut Env,
    surveyor: Surveyor,
    (all, progress): (Vec<Sought>, BTreeMap<PartitionId, u32>),
) {
    let mut by_leader = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (partition, count) in progress {
        if let Some(leader) = env.view.leader_of(partition) {
            by_leader.entry(leader).or_default().insert(partition, count);
        }
    }
    for (leader, partitions) in by_leader {
        let first = partitions.values().min().copied().unwrap_or_default();
        let sought = all.iter().skip(first as usize).take(MOST_SOUGHT).copied().collect();
        let question = TraceQuestion { first, sought, partitions };
        env.out.send(leader, Message::FindTraces(surveyor, question).into());
    }
}

pub fn answer_with_traces(
    env: &mut Env,
    replicas: &mut ReplicaManager,
    to: NodeId,
    surveyor: Surveyor,
    question: &TraceQuestion,
) {
    if !knows(env.view, surveyor) {
        return;
    }
    let (mut answers, mut lookups, mut listed) = (BTreeMap::new(), 0, 0);
    for (&partition, &from) in &question.partitions {
        let rest =
            from.checked_sub(question.first).and_then(|it| question.sought.get(it as usize..));
        if lookups < MOST_LOOKUPS
            && listed < MOST_LISTED
            && let Some(rest) = rest
            && let Some((count, traces)) = traces_in(env.view, replicas, partition, rest)
        {
            (lookups, listed) = (lookups + rest.len(), listed + traces.len());
            answers.insert(partition, (from.saturating_add(count), traces));
        }
    }
    env.out.send(to, Message::TracesFound(surveyor, answers).into());
}

/// How many of the producers come before the first whose archived state is yet to be read, and their
/// traces. `None` unless this broker leads the partition.
fn traces_in(
    view: &View,
    replicas: &mut ReplicaManager,
    id: PartitionId,
    all: &[Sought],
) -> Option<(u32, Vec<Trace>)> {
    let leading = replicas.replicas().leading(view.config.id, view.cluster.partition(id)?);
    let Leading { log, replica_id, .. } = leading.ok()?;
    let (mut count, mut traces, mut unread) = (0, Vec::new(), Vec::new());
    for Sought { producer, serial } in all {
        match log.newest_state(producer.id) {
            Err(_) if unread.len() == MOST_READ => break,
            Err(page) => unread.push((page, producer.id)),
            Ok(_) if !unread.is_empty() => {}
            Ok(state) => {
                count += 1;
                let state =
                    state.filter(|it| it.epoch > producer.epoch || it.commit() == Some(*serial));
                traces.extend(state.map(|it| Trace {
                    producer: ProducerIdentity { id: it.id, epoch: it.epoch },
                    commit: it.commit(),
                    has_records: it.next_sequence != Sequence::ZERO,
                }));
            }
        }
    }
    for (page, producer) in unread {
        replicas.want_archived(replica_id, page, producer);
    }
    Some((count, traces))
}
