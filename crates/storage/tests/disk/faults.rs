//! Disks that fail, and disks that fill up.

use std::time::Duration;

use hawser_model::{Offset, ReplicaId};
use hawser_storage::fs::{Fault, FileSystem};
use hawser_storage::{Change, Completion, Options, SavedState, WorkQueue};

use crate::rig::{PLACES, REPLICA, Rig, batches, partition, quiet};

const A_MOMENT: Duration = Duration::from_secs(1);

fn take_fullness(rig: &mut Rig) -> Vec<bool> {
    rig.take(|it| if let Completion::Full(is_full) = it { Some(is_full) } else { None })
}

/// With its reserve the disk would free the padding in its journal, and so need no deletion.
fn use_up_all_space(rig: &Rig) {
    rig.memory.rename("reserve", "withheld").unwrap();
    rig.take_all_free_space();
}

/// Holds 200 batches, has no free space at all, and has writes waiting up to offset `end`.
fn jammed(place: &str, end: u64) -> Rig {
    jammed_after(2, place, end)
}

/// Without a checkpoint, the newest batches are still in the open journal file.
fn jammed_after(checkpoints: usize, place: &str, end: u64) -> Rig {
    let mut rig = Rig::keeping_in(place, quiet());
    (0..20).for_each(|n| rig.append(10 * n..10 * n + 10));
    rig.save(200, b"state");
    (0..checkpoints).for_each(|_| rig.checkpoint());
    use_up_all_space(&rig);
    (20..end / 10).for_each(|n| rig.append(10 * n..10 * n + 10));
    rig.pass(A_MOMENT);
    assert!(!rig.is_all_durable());
    assert_eq!(take_fullness(&mut rig), [true]);
    rig
}

#[test]
fn a_failed_write_or_fsync_retires_the_disk_and_is_never_retried() {
    for fault in [Fault::Eio, Fault::FailFsync, Fault::TornWrite, Fault::LoseUnsynced] {
        let mut rig = Rig::new();
        rig.append(0..20);
        rig.heard.clear();
        rig.faulty.inject(fault).unwrap();
        rig.append(20..40);
        rig.faulty.inject(Fault::Heal).unwrap();
        let operations = rig.memory.operations();

        rig.append(40..41);
        rig.pass(A_MOMENT);

        let since_failure = match &rig.heard[..] {
            [Completion::Prepared, rest @ ..] | rest => rest,
        };
        assert!(matches!(since_failure, [Completion::Failed { .. }]), "{:?}", rig.heard);
        assert_eq!(rig.memory.operations(), operations);
        assert!(!rig.restart().lossy);
        assert_eq!(rig.read(0..20), Ok(batches(0..20)));
    }
}

#[test]
fn an_idle_disk_notices_that_its_files_are_gone() {
    let mut rig = Rig::new();
    rig.files("").iter().for_each(|name| rig.remove(name));
    rig.pass(rig.options.tick);
    assert!(matches!(rig.heard.last(), Some(Completion::Failed { .. })));
}

#[test]
fn a_full_disk_serves_reads_and_comes_back_by_itself() {
    for place in PLACES {
        let mut rig = jammed(place, 400);
        assert_eq!(rig.read(0..210), Ok(batches(0..210)));

        rig.memory.set_capacity(None);
        rig.pass(A_MOMENT);

        assert!(rig.is_all_durable());
        assert_eq!(take_fullness(&mut rig), [false]);
        assert_eq!(rig.read(0..400), Ok(batches(0..400)));
    }
}

#[test]
fn a_trim_or_a_delete_frees_a_full_disk_although_writes_are_stuck_ahead_of_it() {
    for (checkpoints, place) in [0, 2].into_iter().flat_map(|count| PLACES.map(|it| (count, it))) {
        for change in [
            Change::Trim { replica_id: REPLICA, start: Offset::new(190) },
            Change::Delete { replica_id: REPLICA },
        ] {
            // The trim frees the space of 182 batches, so the 150 that wait will fit.
            let mut rig = jammed_after(checkpoints, place, 350);
            rig.memory.rename("withheld", "reserve").unwrap();
            rig.write(change);
            rig.pass(A_MOMENT);
            assert!(rig.is_all_durable());
            assert_eq!(rig.try_find("", 100), None);
        }
    }
}

#[test]
fn a_delete_frees_the_open_journal_file_of_a_disk_that_has_no_space_for_the_next() {
    let mut rig = Rig::with(Options { journal_file_bytes: 4 << 20, ..quiet() });
    (0..400).for_each(|n| rig.append(10 * n..10 * n + 10));
    let (open_file, used_bytes) = (rig.files(".journal").pop().unwrap(), rig.bytes_in(".journal"));
    rig.restart();
    rig.take_all_free_space();

    rig.write(Change::Delete { replica_id: REPLICA });
    rig.pass(A_MOMENT);

    assert!(!rig.files(".journal").contains(&open_file));
    assert!(rig.bytes_in(".journal") < used_bytes / 4);
    assert!(rig.restart().replicas.is_empty());
}

#[test]
fn a_trim_that_is_stuck_on_a_full_disk_frees_no_batch_that_recovery_needs() {
    for place in PLACES {
        let mut rig = Rig::keeping_in(place, quiet());
        rig.save(0, b"state");
        (0..20).for_each(|n| rig.append(10 * n..10 * n + 10));
        rig.checkpoint();
        rig.memory.set_capacity(Some(0));
        (20..40).for_each(|n| rig.append(10 * n..10 * n + 10));
        rig.save(400, b"later state");
        rig.write(Change::Trim { replica_id: REPLICA, start: Offset::new(190) });
        rig.pass(A_MOMENT);
        assert!(!rig.is_all_durable());
        rig.memory.sync_folder().unwrap();

        for _ in 0..2 {
            let replica = rig.restart().replicas.remove(0);
            let all = batches(0..replica.committed.get()).into_iter().map(|batch| batch.header);
            assert!(replica.state.expect("its state is lost").replay.into_iter().eq(all));
            rig.memory.set_capacity(None);
            rig.checkpoint();
        }
    }
}

#[test]
fn saves_are_asked_for_in_time_for_a_trim_to_free_a_full_disk() {
    for place in PLACES {
        let mut rig = Rig::keeping_in(place, quiet());
        for end in (10..=1000).step_by(10) {
            rig.append(end - 10..end);
            if !rig.take(|it| matches!(it, Completion::SaveDue { .. }).then_some(())).is_empty() {
                rig.save(end, b"state");
            }
            rig.pass(rig.options.tick);
        }
        use_up_all_space(&rig);
        (100..140).for_each(|n| rig.append(10 * n..10 * n + 10));
        rig.save(1400, b"later state");
        rig.pass(A_MOMENT);
        assert!(!rig.is_all_durable());

        rig.write(Change::Trim { replica_id: REPLICA, start: Offset::new(1000) });
        rig.pass(2 * A_MOMENT);

        assert!(rig.is_all_durable());
    }
}

#[test]
fn a_full_disk_can_be_opened() {
    for place in PLACES {
        let mut rig = jammed(place, 400);
        rig.faulty.inject(Fault::Full).unwrap();

        let committed = rig.restart().replicas[0].committed.get();

        assert!(committed > 200);
        assert_eq!(rig.read(0..committed), Ok(batches(0..committed)));
        assert_eq!(take_fullness(&mut rig), [true]);
    }
}

#[test]
fn a_full_disk_turns_fills_away() {
    let mut rig = Rig::new();
    let (at, start, state) = (Offset::new(10), Offset::ZERO, "state".into());
    rig.write(Change::Jump { replica_id: REPLICA, at, start, state: SavedState::Full(state) });
    rig.faulty.inject(Fault::Full).unwrap();

    rig.fill(0..10);

    assert!(rig.heard.iter().any(|it| matches!(it, Completion::Filled { stored: false, .. })));
}

#[test]
fn a_fill_does_not_take_the_last_of_the_reserve_before_the_disk_knows_that_it_is_full() {
    let mut rig = Rig::new();
    let (at, start, state) = (Offset::new(10), Offset::ZERO, "state".into());
    rig.write(Change::Jump { replica_id: REPLICA, at, start, state: SavedState::Full(state) });
    rig.pass(rig.options.tick);
    rig.memory.set_capacity(Some(rig.memory.used_bytes() + rig.options.journal_file_bytes / 8));

    rig.fill(0..10);

    assert!(rig.heard.iter().any(|it| matches!(it, Completion::Filled { stored: false, .. })));
    assert_eq!(rig.bytes_in(".segment"), 0);
}

#[test]
fn a_trim_frees_a_full_disk_although_writes_wait_for_a_checkpoint_that_does_not_fit() {
    let mut rig = Rig::new();
    (0..100).for_each(|n| rig.append(10 * n..10 * n + 10));
    rig.save(1000, b"state");
    rig.checkpoint();
    rig.checkpoint();
    let (at, state) = (Offset::new(1000), SavedState::Full(vec![7; 200 << 10].into()));
    for n in 1000..1004 {
        let append = Change::Append {
            replica_id: REPLICA,
            batches: batches(n..n + 1).into(),
            committed: at,
        };
        rig.queue(vec![append, Change::Save { replica_id: REPLICA, at, state: state.clone() }]);
        while rig.work(WorkQueue::Journal) {}
    }
    rig.memory.set_capacity(Some(rig.memory.used_bytes()));

    rig.write(Change::Trim { replica_id: REPLICA, start: at });
    rig.pass(2 * A_MOMENT);

    assert!(rig.is_all_durable());
}

#[test]
fn a_disk_that_its_own_data_has_filled_is_freed_by_sorting_what_a_delete_leaves() {
    let neighbour = ReplicaId::new(18);
    let mut rig = Rig::keeping_in(
        ".journal",
        Options { journal_file_bytes: 1 << 20, segment_bytes: 1 << 20, ..quiet() },
    );
    rig.memory.set_capacity(Some(32 << 20));
    rig.restart();
    rig.write(Change::Create { replica_id: neighbour, partition: partition(neighbour) });
    let end = 300
        * rig.write_until_full(rig.options.tick, |rig, n| {
            let (batches, committed) =
                (batches(300 * n..300 * n + 300), Offset::new(300 * n + 300));
            for replica_id in [neighbour, REPLICA] {
                rig.queue(vec![Change::Append {
                    replica_id,
                    batches: batches.clone().into(),
                    committed,
                }]);
            }
        });
    assert_eq!(take_fullness(&mut rig), [true]);
    assert!(rig.bytes_in(".journal") > 8 << 20);

    rig.write(Change::Delete { replica_id: neighbour });
    rig.pass(10 * A_MOMENT);

    assert_eq!(take_fullness(&mut rig), [false]);
    assert_eq!(rig.read(0..end), Ok(batches(0..end)));
}

/// Completions of different queues may overtake each other, and the broker believes the last.
#[test]
fn only_one_work_queue_says_whether_the_disk_is_full() {
    let mut rig = Rig::new();
    rig.memory.set_capacity(Some(rig.memory.used_bytes()));
    let (batches, committed) = (batches(0..1000), Offset::new(1000));
    rig.queue(vec![Change::Append { replica_id: REPLICA, batches: batches.into(), committed }]);

    rig.now.instant = rig.now.instant + rig.options.tick;
    while rig.work(WorkQueue::Maintenance) {}
    assert_eq!(take_fullness(&mut rig), []);

    rig.work(WorkQueue::Journal);
    assert_eq!(take_fullness(&mut rig), [true]);
}
