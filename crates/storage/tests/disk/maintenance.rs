//! Maintenance's turns, when writes are waiting for it.

use std::time::Duration;

use hawser_model::{Offset, ReplicaId};
use hawser_protocol::peer::backfill::Chunk;
use hawser_storage::{Change, Command, Completion, SavedState, WorkQueue};

use crate::rig::{REPLICA, Rig, batches, offsets, partition};

#[test]
fn no_other_work_comes_before_the_file_that_the_journal_is_waiting_for() {
    let mut rig = Rig::new();
    let (at, start, state) = (Offset::new(10), Offset::ZERO, SavedState::Full("state".into()));
    rig.write(Change::Jump { replica_id: REPLICA, at, start, state });
    let chunk = Chunk { range: offsets(0..10), batches: batches(0..10) };
    rig.submit(Command::Fill { replica_id: REPLICA, chunk });

    // Only a new file will do for the first write. The rest use up the journal, and need
    // checkpoints.
    let large =
        Change::Save { replica_id: REPLICA, at, state: SavedState::Full(vec![7; 64 << 10].into()) };
    for changes in [vec![large]].into_iter().chain(vec![Vec::new(); 200]) {
        rig.queue(changes);
        while !rig.is_all_durable() {
            assert!(rig.work(WorkQueue::Journal) || rig.work(WorkQueue::Maintenance));
        }
    }

    assert!(rig.files(".segment").is_empty(), "the fill went first");
    rig.run();
    assert_eq!(rig.read(0..10), Ok(batches(0..10)));
}

#[test]
fn a_slow_disk_shows_progress_while_it_flushes_many_replicas() {
    const OPERATION: Duration = Duration::from_millis(20);
    let mut rig = Rig::new();
    let replicas = (100..200).map(ReplicaId::new);
    let append = |replica_id, end| Change::Append {
        replica_id,
        batches: batches(end - 1..end),
        committed: Offset::new(end),
    };
    rig.queue(
        replicas
            .clone()
            .map(|replica_id| Change::Create { replica_id, partition: partition(replica_id) })
            .collect(),
    );
    rig.run();
    rig.memory.set_time_per_operation(OPERATION);
    rig.queue(replicas.clone().map(|replica_id| append(replica_id, 1)).collect());
    rig.queue(vec![append(REPLICA, 1)]);
    while !rig.is_all_durable() {
        assert!(rig.work(WorkQueue::Journal) || rig.work(WorkQueue::Maintenance));
    }

    // The backlog is now too long for another batch to be taken.
    rig.queue(vec![append(REPLICA, 2)]);
    while rig.work(WorkQueue::Journal) || !rig.is_all_durable() {
        let before = rig.memory.operations();
        rig.work(WorkQueue::Maintenance);
        let took = OPERATION * (rig.memory.operations() - before) as u32;
        assert!(took < Duration::from_secs(1), "a turn took {took:?}");
    }

    assert!(rig.heard.iter().any(|it| matches!(it, Completion::CatchingUp)));
    rig.checkpoint();
    assert_eq!(rig.files(".segment").len(), 101);
}
