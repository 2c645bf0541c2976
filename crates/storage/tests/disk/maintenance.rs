//! Maintenance's turns, when writes are waiting for it.

use std::ops::Range;
use std::time::Duration;

use hawser_model::{Offset, ReplicaId, Retention};
use hawser_protocol::peer::backfill::Chunk;
use hawser_storage::{Change, Command, Completion, Options, Priority, SavedState, WorkQueue};

use crate::rig::{
    PLACES, REPLICA, Rig, SORTING_TIME, batch, batches, offsets, partition, until_idle,
};

#[test]
fn no_other_work_comes_before_the_checkpoint_that_the_journal_is_waiting_for() {
    let mut rig = Rig::new();
    let (at, start, state) = (Offset::new(10), Offset::ZERO, SavedState::Full("state".into()));
    rig.write(Change::Jump { replica_id: REPLICA, at, start, state });
    let chunk = Chunk { range: offsets(0..10), batches: batches(0..10) };
    rig.submit(Command::Fill { replica_id: REPLICA, chunk, priority: Priority::Bulk });

    // Maintenance gets a turn only when the journal can go no further without a checkpoint.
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
fn a_slow_disk_shows_progress_while_writes_wait_for_a_checkpoint_of_many_replicas() {
    const OPERATION: Duration = Duration::from_millis(20);
    let mut rig = Rig::new();
    let replicas = (100..200).map(ReplicaId::new);
    let create = |replica_id| Change::Create { replica_id, partition: partition(replica_id) };
    rig.queue(replicas.clone().map(create).collect());
    rig.run();
    rig.memory.set_time_per_operation(OPERATION);

    // Each state needs a file of its own, and together they fill more journal than may be replayed.
    for replica_id in replicas {
        let (at, state) = (Offset::new(1), SavedState::Full(vec![7; 5000].into()));
        let append = Change::Append { replica_id, batches: batches(0..1).into(), committed: at };
        rig.queue(vec![append, Change::Save { replica_id, at, state }]);
        while rig.work(WorkQueue::Journal) || !rig.is_all_durable() {
            let has_to_wait = !rig.is_all_durable() && !rig.work(WorkQueue::Journal);
            let before = rig.memory.operations();
            assert!(!has_to_wait || rig.work(WorkQueue::Maintenance));
            let took = OPERATION * (rig.memory.operations() - before) as u32;
            assert!(took < Duration::from_secs(1), "a turn took {took:?}");
        }
    }

    assert!(rig.heard.iter().any(|it| matches!(it, Completion::CatchingUp)));
    rig.checkpoint();
    rig.pass(Duration::from_secs(60));
    assert_eq!(rig.files(".segment").len(), 100);
}

#[test]
fn a_large_file_is_removed_a_little_at_a_time() {
    let always_sorting =
        Options { large_run_bytes: u64::MAX, sort_delay: Some(SORTING_TIME), ..Options::default() };
    let mut rig = Rig::with(Options { scrub_bytes_per_second: 0, ..always_sorting });
    let huge = vec![batch(Offset::ZERO, &[0], &vec![7; 40 << 20])];
    rig.write(Change::Append {
        replica_id: REPLICA,
        batches: huge.into(),
        committed: Offset::new(1),
    });
    rig.checkpoint();
    rig.queue(vec![Change::Delete { replica_id: REPLICA }]);

    let mut sizes = vec![rig.bytes_in(".segment")];
    until_idle(|work_queue| {
        sizes.push(rig.bytes_in(".segment"));
        rig.work(work_queue)
    });

    sizes.dedup();
    assert_eq!(sizes.iter().map(|size| size >> 20).collect::<Vec<_>>(), [40, 24, 8, 0]);
}

#[test]
fn an_idle_disk_comes_to_rest_even_with_an_uncommitted_batch() {
    for place in PLACES {
        let mut rig =
            Rig::keeping_in(place, Options { scrub_bytes_per_second: 0, ..Options::tiny() });
        let committed = Offset::new(90);
        rig.write(Change::Append {
            replica_id: REPLICA,
            batches: batches(0..100).into(),
            committed,
        });
        rig.save(90, b"state");
        rig.pass(Duration::from_secs(20));
        let before = rig.memory.operations();
        rig.heard.clear();

        rig.pass(100 * rig.options.tick);

        assert_eq!(rig.memory.operations() - before, 200, "a tick only looks at the folder");
        // The broker may know the last batches to be committed, so it is still reminded to save.
        assert!(rig.heard.iter().all(|it| matches!(it, Completion::SaveDue { .. })));
    }
}

#[test]
fn a_topic_with_tiny_segments_does_not_make_the_checkpoint_grow_without_bound() {
    let mut rig = Rig::keeping_in(".journal", Options::default());
    let crowd = Vec::from_iter((100..2100).map(ReplicaId::new));
    let (segment_age, segment_bytes) = (Duration::from_millis(1), 1 << 30);
    let retention = Retention { age: None, bytes: None, segment_age, segment_bytes };
    for &replica_id in &crowd {
        rig.queue(vec![Change::Create { replica_id, partition: partition(replica_id) }]);
        rig.submit(Command::Retain { replica_id, retention, compaction: None });
    }
    let mut write_for = |seconds: Range<u64>| {
        for second in seconds {
            let batches = vec![batch(Offset::new(second), &[1000 * second as i64], b"v")];
            let committed = Offset::new(second + 1);
            let append = |&replica_id| Change::Append {
                replica_id,
                batches: batches.clone().into(),
                committed,
            };
            rig.queue(crowd.iter().map(append).collect());
            rig.pass(rig.options.tick);
        }
        rig.seal();
        u64::from_le_bytes(rig.contents("a.checkpoint")[16..24].try_into().unwrap())
    };

    let (early_bytes, late_bytes) = (write_for(0..100), write_for(100..200));

    assert!(late_bytes < early_bytes * 3 / 2, "it grew from {early_bytes} to {late_bytes}");
}
