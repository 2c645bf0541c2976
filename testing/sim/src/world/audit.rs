//! What must come to hold once faults have stopped.
//!
//! Each function says what does not hold yet. Whatever could never come right panics at once.

use std::sync::Arc;

use hawser_model::metadata::{BrokerState, Replica, ReplicaState};
use hawser_model::{DiskId, NodeId, Offset, PartitionId, ReplicaId};
use hawser_protocol::batch::Batch;
use hawser_storage::fs::MemoryFileSystem;
use hawser_storage::{Command, Completion, Disk, Priority, ReadId, RecoveredReplica, WorkQueue};

use super::{Bay, Pace, Sim};
use crate::checks::{Entry, History, describe};
use crate::setup::owner;

/// A turn of a read that brings no answer reports that it is still searching.
const MOST_TURNS: usize = 100_000;

/// Every broker is live, no move is under way, and every replica is in sync under a leader.
pub fn is_settled(sim: &Sim) -> Result<(), String> {
    for id in sim.setup.brokers().filter(|id| sim.is_running(*id)) {
        let state = sim.cluster().broker(id).map(|broker| broker.state);
        if state != Some(BrokerState::Live) || !sim.is_ready(id) {
            return Err(format!("broker {id} is not serving, and is known as {state:?}"));
        }
    }
    for (id, partition) in sim.cluster().partitions() {
        let is_sound = |replica: &Replica| {
            replica.state == ReplicaState::InSync
                && sim.is_ready(replica.node)
                && sim.bay_of(replica.node, replica.disk).is_some_and(|bay| sim.is_in_use(bay))
        };
        if partition.leader.is_none()
            || partition.moving.is_some()
            || !partition.replicas.iter().all(is_sound)
        {
            return Err(format!("{id} is still {}", describe(partition)));
        }
    }
    Ok(())
}

/// If the power failed now, each disk would hold its replicas and nothing else, and each replica
/// exactly its partition's history, less what compaction may take.
pub fn replicas_agree(sim: &mut Sim) -> Result<(), String> {
    for node in sim.setup.brokers() {
        for bay in sim.bays(node) {
            let drive = sim.drive(bay);
            let never_opens = drive.is_beyond_repair && drive.pace == Pace::Hung;
            if sim.is_in_use(bay) && !never_opens {
                audit_disk(sim, bay).map_err(|lack| format!("on {bay:?}, {lack}"))?;
            }
        }
    }
    Ok(())
}

fn audit_disk(sim: &mut Sim, bay: Bay) -> Result<(), String> {
    let (node, files) = (bay.node(), MemoryFileSystem::new());
    files.restore(&sim.drive(bay).files.image());
    let (options, now) = (sim.setup.storage.clone(), sim.clocks(node));
    let opened = Disk::open(Arc::new(files), &owner(node), DiskId::new(0), options, now);
    let (disk, recovered) = opened.map_err(|error| format!("the disk would not open: {error}"))?;

    let mut replicas = recovered.replicas;
    let held: Vec<ReplicaId> = replicas.iter().map(|found| found.replica_id).collect();
    for (id, partition) in sim.cluster().partitions() {
        let here = |replica: &&Replica| (replica.node, replica.disk) == (node, recovered.disk);
        for replica in partition.replicas.iter().filter(here) {
            let place = replicas.iter().position(|found| found.replica_id == replica.id);
            let place = place.ok_or_else(|| format!("replica {} does not exist", replica.id))?;
            compare(sim, id, node, &disk, &replicas.swap_remove(place))?;
        }
    }
    // One that a lost decision placed is set aside.
    if let Some(orphan) = replicas.iter().find(|it| sim.cluster().has_issued(it.replica_id)) {
        return Err(format!("replica {} is an orphan", orphan.replica_id));
    }
    // The files of a replica are named after it. Only an operator removes those that recovery has
    // set aside.
    let names = sim.drive(bay).files.files().into_iter().map(|(name, _)| name);
    let mut names = names.filter(|name| !name.ends_with(".aside"));
    let owner = |name: &str| name.split_once('-')?.0.parse().ok().map(ReplicaId::new);
    let orphan = names.find(|name| owner(name).is_some_and(|it| !held.contains(&it)));
    orphan.map_or(Ok(()), |name| Err(format!("the file {name} is an orphan")))
}

fn compare(
    sim: &Sim,
    partition: PartitionId,
    node: NodeId,
    disk: &Disk,
    found: &RecoveredReplica,
) -> Result<(), String> {
    let (replica_id, empty) = (found.replica_id, History::default());
    let history = sim.checks.history(partition).unwrap_or(&empty);
    if !found.missing.is_empty() || found.state.is_none() {
        return Err(format!(
            "replica {replica_id} has lost its state or lacks {:?}",
            found.missing
        ));
    }
    let end = found.uncommitted.last().map_or(found.committed, |last| last.header.end());
    if end != history.end() || end < history.told_end || !history.is_gapless() {
        return Err(format!(
            "replica {replica_id} ends at {end}, and {partition} at {}",
            history.end()
        ));
    }
    let mut batches = read_committed(sim, node, disk, found)?;
    batches.extend(found.uncommitted.iter().cloned());
    let entries: Vec<Entry> = batches.iter().map(|it| sim.checks.original(partition, it)).collect();
    assert!(
        found.start <= sim.checks.local_start(partition),
        "replica {replica_id} starts too late: {found:?}"
    );
    let is_due = |it: &&Entry| !sim.checks.may_lack_whole(partition, it) || entries.contains(it);
    let due = history.from(found.start).filter(is_due);
    let lacking = due.clone().find(|it| !entries.contains(it));
    assert!(
        lacking.is_none(),
        "replica {replica_id} lacks {lacking:?} of {partition}, which ends at {end}"
    );
    assert!(entries.iter().eq(due), "replica {replica_id} differs: {entries:?}");
    if sim.checks.is_compacted(partition) {
        sim.checks.check_compacted_replica(partition, found.start, &batches);
    }
    Ok(())
}

fn read_committed(
    sim: &Sim,
    node: NodeId,
    disk: &Disk,
    found: &RecoveredReplica,
) -> Result<Vec<Batch>, String> {
    let (replica_id, mut batches) = (found.replica_id, Vec::new());
    let mut next: Offset = found.start;
    while next < found.committed {
        let (range, priority) = (next..found.committed, Priority::Client);
        disk.submit(Command::Read {
            id: ReadId(next.get()),
            replica_id,
            range,
            max_bytes: 1 << 20,
            priority,
        });
        let mut completions = Vec::new();
        while disk.work(WorkQueue::Reads, sim.clocks(node), &mut completions) {
            assert!(
                completions.len() < MOST_TURNS,
                "a read of replica {replica_id} at {next} never ends"
            );
        }
        let chunk = completions.into_iter().find_map(|completion| match completion {
            Completion::Read { result, .. } => result.ok(),
            _ => None,
        });
        let chunk =
            chunk.ok_or_else(|| format!("replica {replica_id} cannot be read at {next}"))?;
        batches.extend(chunk.batches);
        next = chunk.range.end;
    }
    Ok(batches)
}
