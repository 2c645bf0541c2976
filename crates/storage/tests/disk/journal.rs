//! Group commits: what they cost, and how a torn tail is told from corruption.

use std::time::Duration;

use hawser_model::{BrokerEpoch, Offset, ReplicaId};
use hawser_storage::fs::BLOCK_BYTES;
use hawser_storage::{Change, Completion, Options, WorkQueue};

use crate::rig::{REPLICA, Rig, batch, batches, offsets, partition, quiet};

/// Flips a bit in the header of the group commit that holds this record.
fn corrupt_group_commit(rig: &Rig, offset: u64) {
    // One flipped bit would be corrected.
    let (name, at) = rig.find(".journal", offset);
    (0..2).for_each(|bit| rig.memory.flip_bit(&name, (at - at % BLOCK_BYTES as u64) * 8 + bit));
}

#[test]
fn all_that_has_arrived_takes_one_group_commit() {
    let mut rig = Rig::with(Options::default());
    for replica_id in (100..500).map(ReplicaId::new) {
        rig.queue(vec![Change::Create { replica_id, partition: partition(replica_id) }]);
    }
    rig.run();
    (0..10).for_each(|n| rig.queue(vec![Change::Delete { replica_id: ReplicaId::new(100 + n) }]));
    let before = rig.memory.operations();

    rig.work(WorkQueue::Journal);

    assert!(rig.is_all_durable());
    assert_eq!(
        rig.memory.operations() - before,
        6,
        "a write with its size and an fsync, and the outline's write and fsync"
    );
    assert_eq!(rig.restart().replicas.len(), 391);
    assert_eq!(
        rig.files("").len(),
        2 * rig.files(".journal").len() + 3,
        "empty replicas have no files"
    );
}

#[test]
fn the_journal_starts_small_grows_with_traffic_and_stays_bounded() {
    assert!(Rig::with(Options::default()).bytes_in(".journal") <= 1 << 20);
    let mut rig = Rig::new();
    let file_bytes = rig.options.journal_file_bytes;
    assert!(rig.bytes_in(".journal") <= file_bytes);

    // Each append takes a block, so these fill thirty files.
    for n in 0..500 {
        rig.append(n..n + 1);
        rig.pass(rig.options.tick);
        assert!(rig.bytes_in(".journal") <= 4 * file_bytes);
    }

    assert!(rig.bytes_in(".journal") > file_bytes);
    assert_eq!(rig.restart().replicas[0].committed, Offset::new(500));
    assert_eq!(rig.read(0..500), Ok(batches(0..500)));
}

#[test]
fn a_write_larger_than_a_journal_file_is_stored() {
    let mut rig = Rig::new();
    let huge = vec![batch(Offset::ZERO, &[0], &vec![7; 1 << 20])];
    rig.write(Change::Append {
        replica_id: REPLICA,
        batches: huge.clone().into(),
        committed: Offset::ZERO,
    });

    assert!(rig.is_all_durable());
    assert_eq!(rig.restart().replicas[0].uncommitted, huge);
}

#[test]
fn once_the_disk_has_idled_corruption_in_its_last_write_is_not_a_torn_tail() {
    let mut rig = Rig::new();
    rig.append(0..2);
    rig.pass(Duration::from_secs(1));
    rig.corrupt_record(".journal", 1);

    let found = rig.restart();

    assert_eq!(found.replicas[0].committed, Offset::new(2));
    assert_eq!(found.replicas[0].missing, [offsets(1..2)]);
}

#[test]
fn corruption_in_what_a_recovery_has_reported_is_not_a_torn_tail() {
    for last in 0..12 {
        let mut rig = Rig::new();
        (0..=last).for_each(|n| rig.append(n..n + 1));
        rig.restart();
        rig.corrupt_record(".journal", last);

        let found = rig.restart();

        assert_eq!(found.replicas[0].committed, Offset::new(last + 1));
        assert_eq!(found.replicas[0].missing, [offsets(last..last + 1)]);
    }
}

#[test]
fn a_corrupted_committed_batch_costs_only_itself() {
    let mut rig = Rig::new();
    rig.append(0..3);
    rig.save(3, b"state");
    rig.corrupt_record(".journal", 1);

    let found = rig.restart();

    assert!(!found.lossy && found.replicas[0].state.is_some());
    assert_eq!(found.replicas[0].missing, [offsets(1..2)]);
    rig.fill(1..2);
    assert_eq!(rig.restart().replicas[0].missing, []);
    assert_eq!(rig.read(0..3), Ok(batches(0..3)));
}

#[test]
fn a_corrupted_uncommitted_batch_is_a_lost_tail_until_the_next_write() {
    let mut rig = Rig::new();
    rig.write(Change::Append {
        replica_id: REPLICA,
        batches: batches(0..3).into(),
        committed: Offset::ZERO,
    });
    rig.write(Change::Close { broker_epoch: BrokerEpoch::new(4) });
    rig.corrupt_record(".journal", 1);

    for _ in 0..2 {
        let found = rig.restart();
        assert!(found.replicas[0].lost_tail);
        assert_eq!(found.replicas[0].uncommitted, batches(0..1));
        rig.run();
    }

    rig.append(1..4);
    assert!(!rig.restart().replicas[0].lost_tail);
    assert_eq!(rig.read(0..4), Ok(batches(0..4)));
}

#[test]
fn one_flipped_bit_anywhere_in_a_group_commit_costs_at_most_the_batch_that_it_is_in() {
    let mut rig = Rig::new();
    (0..6).for_each(|n| rig.append(n..n + 1));
    let (image, (name, at)) = (rig.memory.image(), rig.find(".journal", 2));
    for byte in at - at % BLOCK_BYTES as u64..at + 10 {
        rig.memory.restore(&image);
        rig.memory.flip_bit(&name, byte * 8 + byte % 8);

        let mut found = rig.restart();

        let replica = found.replicas.remove(0);
        assert!(!found.lossy && replica.committed == Offset::new(6), "byte {byte}");
        assert!(replica.missing.iter().all(|gap| *gap == offsets(2..3)), "byte {byte}");
        assert_eq!(replica.state.unwrap().replay.len(), 6, "byte {byte}");
    }
}

#[test]
fn one_flipped_bit_costs_nothing_in_the_last_group_commit_or_in_an_uncommitted_batch() {
    let mut rig = Rig::new();
    for range in [0..2, 2..4] {
        rig.write(Change::Append {
            replica_id: REPLICA,
            batches: batches(range).into(),
            committed: Offset::ZERO,
        });
    }
    let image = rig.memory.image();
    for (name, at) in [0, 2].map(|offset| rig.find(".journal", offset)) {
        for byte in at - at % BLOCK_BYTES as u64..at + 10 {
            rig.memory.restore(&image);
            rig.memory.flip_bit(&name, byte * 8 + byte % 8);

            for _ in 0..2 {
                let found = rig.restart();
                assert!(!found.lossy && !found.replicas[0].lost_tail, "byte {byte}");
                assert_eq!(found.replicas[0].uncommitted, batches(0..4), "byte {byte}");
            }
            rig.append(4..5);
            rig.checkpoint();
            assert_eq!(rig.read(0..5), Ok(batches(0..5)), "byte {byte}");
        }
    }
}

#[test]
fn corrupted_framing_that_no_outline_has_makes_the_disk_lossy_until_the_next_write() {
    for corrupted in 0..11 {
        let mut rig = Rig::with(Options { journal_file_bytes: 1 << 20, ..quiet() });
        (0..12).for_each(|n| rig.append(n..n + 1));
        corrupt_group_commit(&rig, corrupted);
        rig.lose_outlines();

        for _ in 0..2 {
            let found = rig.restart();
            assert!(found.lossy && found.position > 13);
            assert_eq!(found.replicas[0].committed, Offset::new(12));
            assert_eq!(rig.read(corrupted + 1..12), Ok(batches(corrupted + 1..12)));
        }

        rig.append(12..13);
        let found = rig.restart();
        assert!(!found.lossy);
        assert_eq!(found.replicas[0].committed, Offset::new(13));
    }
}

#[test]
fn a_journal_file_that_is_deleted_shortened_or_blanked_with_its_outline_is_a_damaged_end() {
    let harms: [fn(&Rig, &str); 3] = [
        |rig, name| rig.remove(name),
        |rig, name| rig.shorten(name, 2 * BLOCK_BYTES as u64),
        |rig, name| rig.overwrite(name, 0, &[0; 32 << 10]),
    ];
    for harm in harms {
        let mut rig = Rig::new();
        (0..9).for_each(|n| rig.append(n..n + 1));
        harm(&rig, &rig.find(".journal", 8).0);
        rig.lose_outlines();
        assert!(rig.restart().damaged_end);
    }
}

#[test]
fn a_close_counts_only_while_it_is_the_last_write() {
    let mut rig = Rig::new();
    let broker_epoch = BrokerEpoch::new(9);
    rig.write(Change::Close { broker_epoch });
    assert_eq!(rig.restart().closed_by, Some(broker_epoch));
    rig.checkpoint();
    assert_eq!(rig.restart().closed_by, Some(broker_epoch));

    rig.append(0..1);
    assert_eq!(rig.restart().closed_by, None);
}

#[test]
fn on_a_slow_device_writes_get_most_turns_and_old_files_are_still_sealed() {
    const OPERATION: Duration = Duration::from_millis(100);
    let journal_file_age = Duration::from_millis(500);
    let mut rig = Rig::with(Options { journal_file_age, ..Options::default() });
    rig.memory.set_time_per_operation(OPERATION);
    let (mut written, mut seals) = (0, 0);
    for _ in 0..100 {
        if rig.is_all_durable() {
            let (batches, committed) = (batches(written..written + 1), Offset::new(written));
            rig.queue(vec![Change::Append {
                replica_id: REPLICA,
                batches: batches.into(),
                committed,
            }]);
            written += 1;
        }
        let before = rig.memory.operations();
        assert!(rig.work(WorkQueue::Journal));
        rig.now.instant = rig.now.instant + OPERATION * (rig.memory.operations() - before) as u32;
        seals += u32::from(!rig.is_all_durable());
        while rig.work(WorkQueue::Maintenance) {}
    }
    assert!((1..10).contains(&seals), "{seals} of 100 turns went to sealing");
}

#[test]
fn slow_fsyncs_do_not_keep_group_commits_small() {
    let mut rig = Rig::with(Options::default());
    rig.memory.set_time_per_operation(Duration::from_millis(20));
    rig.append(0..1);
    for offset in (1..=160).map(Offset::new) {
        let batches = vec![batch(offset, &[0], &[7; 1 << 20])].into();
        rig.queue(vec![Change::Append { replica_id: REPLICA, batches, committed: offset }]);
    }
    rig.run();

    let durable = rig.take(|it| matches!(it, Completion::Durable { .. }).then_some(()));
    assert!(durable.len() < 25, "{} group commits", durable.len());
}

#[test]
fn a_power_loss_at_any_step_of_a_rise_in_feature_level_loses_nothing() {
    let raise = || hawser_storage::Command::SetLevel(hawser_format::FeatureLevel::NEWEST);
    for operations in 0..20 {
        let mut rig = Rig::new();
        rig.append(0..3);
        rig.memory.die_after(operations);
        rig.submit(raise());
        rig.append(3..4);
        let end = if rig.is_all_durable() { 4 } else { 3 };

        assert!(!rig.restart().lossy);
        rig.submit(raise());
        rig.checkpoint();

        assert!(!rig.restart().lossy);
        assert_eq!(rig.read(0..end), Ok(batches(0..end)), "after {operations} operations");
    }
}

#[test]
fn a_journal_that_works_alone_frees_committed_batches_and_a_read_sees_them_all() {
    let (mut rig, value) = (Rig::with(Options::default()), [7; 4000]);
    let mut bodies = Vec::new();
    for offset in 0..200 {
        let batch = batch(Offset::new(offset), &[0], &value);
        bodies.push(batch.body.clone());
        let (batches, committed) = ([batch].into(), Offset::new(offset));
        rig.queue(vec![Change::Append { replica_id: REPLICA, batches, committed }]);
        while rig.work(WorkQueue::Journal) {}
        assert!(rig.is_all_durable());
    }

    let held_bytes: usize = bodies.iter().filter(|it| !it.is_unique()).map(|it| it.len()).sum();
    assert!(held_bytes <= 520 << 10, "{held_bytes}");
    let last = rig.read_at_once(198..200).unwrap();
    assert!(last.iter().map(|it| &it.body).eq(&bodies[198..]));
}
