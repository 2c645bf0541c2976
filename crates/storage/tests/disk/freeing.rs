//! Deletions and retention free a full disk, whatever has filled it, and a busy disk does not fill
//! with what they have deleted.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use hawser_model::{LeaderEpoch, Offset, ReplicaId, Retention};
use hawser_storage::{Change, Command, Completion, Options, SavedState, WorkQueue};

use crate::rig::{REPLICA, Rig, batch, batches, partition, quiet, value};

pub const NEIGHBOUR: ReplicaId = ReplicaId::new(18);
pub const MIB: u64 = 1 << 20;
const A_WHILE: Duration = Duration::from_secs(10);

/// Holds two empty replicas, and sorts nothing until it lacks space.
pub fn shared_disk(capacity_bytes: u64) -> Rig {
    let (journal_file_bytes, segment_bytes) = (MIB / 4, MIB / 4);
    let options = Options { journal_file_bytes, segment_bytes, ..quiet() };
    let mut rig = Rig::keeping_in(".journal", options);
    rig.memory.set_capacity(Some(capacity_bytes));
    rig.restart();
    rig.write(Change::Create { replica_id: NEIGHBOUR, partition: partition(NEIGHBOUR) });
    rig
}

/// The nth write of so many batches to a replica, with a save after them.
fn nth_write(replica_id: ReplicaId, n: u64, count: u64) -> Vec<Change> {
    let (at, state) = (Offset::new((n + 1) * count), SavedState::Full("state".into()));
    let batches = batches(n * count..at.get());
    vec![
        Change::Append { replica_id, batches: batches.into(), committed: at },
        Change::Save { replica_id, at, state },
    ]
}

pub fn write_both(rig: &mut Rig, n: u64, (own, neighbours): (u64, u64)) {
    rig.queue([nth_write(REPLICA, n, own), nth_write(NEIGHBOUR, n, neighbours)].concat());
}

#[test]
fn a_delete_frees_shared_journal_files_although_there_is_no_free_space_to_sort_them() {
    let mut rig = shared_disk(32 * MIB);
    let count = rig.write_until_full(Duration::ZERO, |rig, n| {
        write_both(rig, n, (750, 250));
        if n == 20 {
            rig.take_all_free_space();
        }
    });

    rig.write(Change::Delete { replica_id: NEIGHBOUR });
    rig.pass(A_WHILE);

    assert!(!rig.is_full() && rig.is_all_durable());
    assert_eq!(rig.read(0..750 * count), Ok(batches(0..750 * count)));
}

#[test]
fn a_delete_frees_a_full_disk_although_it_is_a_small_part_of_the_journal() {
    let mut rig = shared_disk(32 * MIB);
    let count = rig.write_until_full(rig.options.tick, |rig, n| write_both(rig, n, (470, 30)));

    rig.write(Change::Delete { replica_id: NEIGHBOUR });
    rig.pass(A_WHILE);

    assert!(!rig.is_full());
    assert_eq!(rig.read(0..470 * count), Ok(batches(0..470 * count)));
}

#[test]
fn a_delete_or_a_trim_frees_a_disk_behind_a_batch_that_its_reserve_cannot_take() {
    let trim = Change::Trim { replica_id: NEIGHBOUR, start: Offset::new(40_000) };
    for change in [Change::Delete { replica_id: NEIGHBOUR }, trim] {
        for is_sorted in [false, true] {
            let mut rig = shared_disk(32 * MIB);
            if is_sorted {
                rig.options.sort_delay = Some(Duration::ZERO);
                rig.restart();
            }
            for n in 0..80 {
                rig.queue(nth_write(NEIGHBOUR, n, 500));
                rig.run();
            }
            rig.checkpoint();
            for _ in 0..2 {
                rig.take_all_free_space();
                rig.pass(A_WHILE);
            }
            rig.queue(nth_write(REPLICA, 0, 5000));
            rig.pass(A_WHILE);
            assert!(!rig.is_all_durable() && rig.bytes_in("reserve") < 3 * MIB);

            rig.write(change.clone());
            rig.pass(A_WHILE);

            assert!(rig.is_all_durable(), "{change:?}, {is_sorted}");
            assert!(!rig.is_full(), "{change:?}, {is_sorted}");
        }
    }
}

#[test]
fn a_disk_that_fills_between_two_ticks_says_so_while_it_can_still_write() {
    let mut rig = shared_disk(16 * MIB);

    let count = rig.write_until_full(Duration::ZERO, |rig, n| write_both(rig, n, (150, 50)));

    write_both(&mut rig, count, (150, 50));
    rig.run();
    assert!(rig.is_all_durable());
}

/// Has been written to until it gave no more credit, and has no save since offset 0.
fn jammed_without_a_save() -> (Rig, Offset) {
    let (mut rig, mut end) = (shared_disk(32 * MIB), 20_000);
    (0..20).for_each(|n| rig.append(1000 * n..1000 * n + 1000));
    while rig.credit() >= 100 * batches(0..1)[0].size() as u64 {
        rig.take_all_free_space();
        rig.append(end..end + 100);
        rig.pass(A_WHILE);
        end += 100;
    }
    (rig, Offset::new(end))
}

#[test]
fn a_trim_frees_what_follows_the_last_durable_save_on_a_disk_without_credit() {
    let (mut rig, end) = jammed_without_a_save();

    rig.save(end.get(), b"state");
    rig.write(Change::Trim { replica_id: REPLICA, start: end });
    rig.pass(A_WHILE);

    assert!(rig.is_all_durable());
    assert_eq!(rig.try_find("", 1000), None);
}

#[test]
fn a_new_leader_can_adopt_its_epoch_on_a_disk_without_credit() {
    let (mut rig, _) = jammed_without_a_save();

    rig.write(Change::Adopt { replica_id: REPLICA, epoch: LeaderEpoch::new(2) });
    rig.pass(A_WHILE);

    assert!(rig.is_all_durable());
}

/// A disk with no free space is asked to set these batches aside, and then to drop its uncommitted ones.
fn setting_aside_on_a_full_disk(kept: Range<u64>) -> Rig {
    let mut rig = shared_disk(32 * MIB);
    (0..20).for_each(|n| rig.append(1000 * n..1000 * n + 1000));
    let (replica_id, committed) = (REPLICA, Offset::new(20_000));
    rig.write(Change::Append { replica_id, batches: batches(20_000..20_100).into(), committed });
    rig.take_all_free_space();

    rig.submit(Command::SetAside { replica_id, batches: batches(kept) });
    rig.write(Change::Truncate { replica_id, end: committed });
    rig.pass(A_WHILE);
    rig
}

#[test]
fn a_full_disk_still_sets_batches_aside() {
    let rig = setting_aside_on_a_full_disk(20_000..20_100);

    assert!(rig.is_all_durable());
    assert!(rig.try_find(".aside", 20_099).is_some(), "the batches were dropped");
}

#[test]
fn batches_that_cannot_be_set_aside_are_kept_until_a_deletion_has_made_space() {
    let mut rig = setting_aside_on_a_full_disk(8_000..20_100);
    assert!(!rig.is_all_durable(), "the batches were dropped");

    rig.write(Change::Delete { replica_id: REPLICA });
    rig.pass(6 * A_WHILE);

    assert!(rig.is_all_durable() && rig.try_find(".aside", 20_099).is_some());
}

#[test]
fn they_outlive_a_crash_although_the_deletion_of_their_replica_has_freed_its_segments() {
    let mut rig = shared_disk(32 * MIB);
    (0..20).for_each(|n| rig.append(1000 * n..1000 * n + 1000));
    rig.checkpoint();
    let (replica_id, committed, tail) = (REPLICA, Offset::new(20_000), batches(20_000..32_000));
    for part in tail.chunks(1000) {
        rig.write(Change::Append { replica_id, batches: part.to_vec().into(), committed });
    }
    rig.take_all_free_space();
    rig.submit(Command::SetAside { replica_id, batches: tail.clone() });
    rig.write(Change::Delete { replica_id });
    rig.pass(rig.options.tick);

    let left = rig.restart().replicas.into_iter().find(|it| it.replica_id == REPLICA).unwrap();

    assert_eq!(left.missing, [Offset::ZERO..committed]);
    assert!(left.uncommitted == tail);
}

#[test]
fn retention_goes_on_from_a_trim_that_could_not_be_journaled() {
    let mut rig = Rig::new();
    rig.append(0..200);
    rig.save(200, b"state");
    rig.checkpoint();
    rig.memory.set_capacity(Some(0));
    rig.append(200..2000);
    rig.write(Change::Trim { replica_id: REPLICA, start: Offset::new(50) });
    rig.pass(A_WHILE);
    assert!(!rig.is_all_durable());

    let (age, segment_age) = (Some(Duration::from_secs(1)), Duration::from_secs(1));
    let retention = Retention { age, bytes: None, segment_age, segment_bytes: MIB };
    rig.submit(Command::Retain { replica_id: REPLICA, retention, compaction: None });
    rig.pass(A_WHILE);

    let expired = rig.take(|it| match it {
        Completion::Expired { before, .. } => Some(before.get()),
        _ => None,
    });
    assert_eq!(expired.last(), Some(&200));
}

#[test]
fn a_saturated_disk_slows_its_writes_rather_than_fill_with_what_has_expired() {
    const STEP: Duration = Duration::from_millis(5);
    const WRITES_RETAINED: u64 = 150;
    let (mut rig, mut n) = (shared_disk(16 * MIB), 0);
    rig.options.sort_delay = Options::tiny().sort_delay;
    rig.restart();
    rig.write(Change::Adopt { replica_id: REPLICA, epoch: LeaderEpoch::new(1) });

    // The device does one job in each step, and writes go first in nine steps of ten.
    for step in 0..20_000 {
        if rig.is_all_durable() {
            write_both(&mut rig, n, (50, 150));
            let trim = |replica_id, start| Change::Trim { replica_id, start: Offset::new(start) };
            let own = trim(REPLICA, 50 * n.saturating_sub(WRITES_RETAINED));
            rig.queue(vec![own, trim(NEIGHBOUR, 150 * n)]);
            n += 1;
        }
        rig.now.instant = rig.now.instant + STEP;
        if step % 10 == 0 || !rig.work(WorkQueue::Journal) {
            rig.work(WorkQueue::Maintenance);
        }
        assert!(!rig.is_full(), "full after {n} writes");
        rig.heard.retain(|it| matches!(it, Completion::Durable { .. }));
    }

    assert!(n > 1000, "only {n} writes");
}

#[test]
fn writes_are_slowed_for_waste_that_arises_while_a_pass_of_sorting_crawls() {
    let mut rig = shared_disk(16 * MIB);
    for n in 0..40 {
        write_both(&mut rig, n, (250, 750));
        rig.run();
    }
    rig.options.sort_delay = Some(Duration::ZERO);
    rig.restart();
    (0..10).for_each(|_| _ = rig.work(WorkQueue::Maintenance));

    rig.queue(vec![Change::Delete { replica_id: NEIGHBOUR }]);
    while rig.work(WorkQueue::Journal) {}
    rig.now.instant = rig.now.instant + rig.options.tick;
    (0..2).for_each(|_| _ = rig.work(WorkQueue::Maintenance));
    for n in 40..42 {
        rig.queue(nth_write(REPLICA, n, 250));
        while rig.work(WorkQueue::Journal) {}
    }

    assert!(!rig.is_all_durable());
    rig.pass(rig.options.tick);
    assert!(rig.is_all_durable());
}

/// Fills a disk, on which `also` writes too, and deletes a quarter of what it holds.
fn delete_from_a_full_disk(also: impl Fn(&mut Rig, u64)) -> Rig {
    let mut rig = shared_disk(32 * MIB);
    rig.write_until_full(Duration::ZERO, |rig, n| {
        also(rig, n);
        write_both(rig, n, (750, 250));
        if n == 20 {
            rig.take_all_free_space();
        }
    });
    rig.queue(vec![Change::Delete { replica_id: NEIGHBOUR }]);
    rig
}

/// Each write also begins a log with one batch, which is committed up to `committed`.
fn full_of_tiny_logs(committed: Offset) -> Rig {
    delete_from_a_full_disk(|rig, n| {
        let replica_id = ReplicaId::new(100 + n);
        rig.queue(vec![
            Change::Create { replica_id, partition: partition(replica_id) },
            Change::Append { replica_id, batches: batches(0..1).into(), committed },
        ]);
    })
}

fn delete_among_tiny_logs(committed: Offset) -> Rig {
    let mut rig = full_of_tiny_logs(committed);
    rig.pass(6 * A_WHILE);
    rig
}

#[test]
fn a_delete_frees_a_full_disk_although_its_journal_files_hold_many_tiny_logs() {
    assert!(!delete_among_tiny_logs(Offset::new(1)).is_full());
}

/// Restarts the disk, and checks that each tiny log still has its one uncommitted batch.
fn assert_tiny_logs_are_kept(rig: &mut Rig, count: usize) {
    let found = rig.restart();
    let tiny = Vec::from_iter(found.replicas.iter().filter(|it| it.replica_id.get() >= 100));
    assert!(!found.lossy && tiny.len() >= count);
    for log in tiny {
        assert_eq!((log.committed, &log.uncommitted), (Offset::ZERO, &batches(0..1)));
    }
}

#[test]
fn a_delete_frees_a_full_disk_although_its_journal_files_hold_uncommitted_batches() {
    let mut rig = delete_among_tiny_logs(Offset::ZERO);
    assert!(!rig.is_full(), "the disk is still full");
    assert_tiny_logs_are_kept(&mut rig, 21);

    let replica_id = ReplicaId::new(100);
    rig.write(Change::Append {
        replica_id,
        batches: batches(1..2).into(),
        committed: Offset::new(2),
    });
    rig.checkpoint();
    let found = rig.restart().replicas.into_iter().find(|it| it.replica_id == replica_id).unwrap();
    assert_eq!((found.missing, found.state.unwrap().replay.len()), (Vec::new(), 2));
}

/// The oldest journal file has been sorted, and the rewrite is the journal's next group commit.
fn about_to_rewrite() -> Rig {
    let mut rig = full_of_tiny_logs(Offset::ZERO);
    while rig.work(WorkQueue::Journal) {}
    rig.now.instant = rig.now.instant + rig.options.tick;
    while rig.work(WorkQueue::Maintenance) {}
    rig
}

#[test]
fn damage_to_batches_that_were_written_again_is_not_taken_for_the_loss_of_the_last_writes() {
    let mut rig = about_to_rewrite();
    let (head, value) = (rig.files(".journal").pop().unwrap(), value(0));
    let last_copy =
        |rig: &Rig| rig.contents(&head).windows(value.len()).rposition(|it| it == value.as_bytes());
    let before = last_copy(&rig);
    while last_copy(&rig) == before {
        assert!(rig.work(WorkQueue::Journal));
    }
    rig.overwrite(&head, last_copy(&rig).unwrap() as u64, b"damage");

    let found = rig.restart_after_kill();

    assert_eq!(found.replicas.iter().filter(|it| it.lost_tail).count(), 1);
}

#[test]
fn a_power_loss_while_uncommitted_batches_are_written_again_loses_none() {
    let mut has_moved = Vec::new();
    for operations in 0..200 {
        let mut rig = about_to_rewrite();
        let oldest = rig.files(".journal").remove(0);
        rig.memory.die_after(operations);
        rig.pass(A_WHILE);
        has_moved.push(rig.memory.files().iter().all(|(name, _)| *name != oldest));
        assert_tiny_logs_are_kept(&mut rig, 21);
    }
    assert!(has_moved.contains(&false) && has_moved.contains(&true), "{has_moved:?}");
}

#[test]
fn a_lost_tail_is_not_forgotten_by_writing_the_rest_again() {
    // So many that their losses take more of the journal than the rewrite of the first log does.
    const LOGS: u64 = 200;
    const DOOMED: &[u8] = b"doomed";
    let mut rig = delete_from_a_full_disk(|rig, n| {
        for id in (0..LOGS).filter(|_| n == 0) {
            let (replica_id, intact) = (ReplicaId::new(100 + id), u64::from(id == 0));
            let batches = [batches(0..intact), vec![batch(Offset::new(intact), &[0], DOOMED)]];
            rig.queue(vec![
                Change::Create { replica_id, partition: partition(replica_id) },
                Change::Append {
                    replica_id,
                    batches: batches.concat().into(),
                    committed: Offset::ZERO,
                },
            ]);
        }
    });
    // A large write holds up the delete. Without it, small ones use up the journal's reservation.
    rig.restart();
    rig.queue(vec![Change::Delete { replica_id: NEIGHBOUR }]);
    while rig.work(WorkQueue::Journal) {
        if rig.is_all_durable() {
            rig.queue(Vec::new());
        }
    }
    rig.now.instant = rig.now.instant + rig.options.tick;
    while rig.work(WorkQueue::Maintenance) {}
    let oldest = rig.files(".journal").remove(0);
    let bytes = rig.contents(&oldest);
    for at in (0..bytes.len()).filter(|&at| bytes[at..].starts_with(DOOMED)) {
        rig.overwrite(&oldest, at as u64, b"damage");
    }

    // Recovery has no space to record the losses, and the power fails after the journal's next job.
    rig.take_all_free_space();
    rig.restart();
    rig.now.instant = rig.now.instant + rig.options.tick;
    while rig.work(WorkQueue::Maintenance) {}
    rig.work(WorkQueue::Journal);

    let found = rig.restart();
    assert_eq!(found.replicas.iter().filter(|it| it.lost_tail).count() as u64, LOGS);
}

#[test]
fn a_delete_frees_a_full_disk_although_an_uncommitted_tail_is_larger_than_a_journal_file() {
    let (replica_id, committed) = (ReplicaId::new(100), Offset::ZERO);
    let mut rig = delete_from_a_full_disk(|rig, n| {
        let create = Change::Create { replica_id, partition: partition(replica_id) };
        let append = Change::Append {
            replica_id,
            batches: batches(100 * n..100 * n + 100).into(),
            committed,
        };
        rig.queue((n == 0).then_some(create).into_iter().chain([append]).collect());
    });
    rig.pass(6 * A_WHILE);
    assert!(!rig.is_full(), "the disk is still full");
}

/// A full disk on which the batches at `corrupt` have become gaps. The disk has
/// about 80,000 offsets, and 750 in each journal file.
fn full_with_gaps(corrupt: impl Iterator<Item = u64>) -> Rig {
    let (mut rig, corrupt) = (shared_disk(32 * MIB), BTreeSet::from_iter(corrupt));
    rig.write_until_full(Duration::ZERO, |rig, n| write_both(rig, n, (750, 250)));
    for name in rig.files(".journal") {
        let text = String::from_iter(rig.contents(&name).iter().map(|it| char::from(it & 0x7f)));
        for (at, label) in text.match_indices("<parcel ") {
            let offset = text[at + label.len()..].split_once('>').and_then(|it| it.0.parse().ok());
            if offset.is_some_and(|it| corrupt.contains(&it)) {
                (0..2).for_each(|bit| rig.memory.flip_bit(&name, at as u64 * 8 + bit));
            }
        }
    }
    rig.take_all_free_space();
    corrupt.iter().for_each(|&it| assert!(rig.read_at_once(it..it + 1).is_err()));
    rig
}

/// Deletes a quarter of that disk.
fn delete_beside_gaps(corrupt: impl Iterator<Item = u64>) -> Rig {
    let mut rig = full_with_gaps(corrupt);
    rig.queue(vec![Change::Delete { replica_id: NEIGHBOUR }]);
    rig.pass(6 * A_WHILE);
    rig
}

#[test]
fn a_delete_frees_a_full_disk_although_its_later_journal_files_have_gaps() {
    assert!(!delete_beside_gaps((50_000..66_000).step_by(750)).is_full());
}

#[test]
fn so_it_does_if_they_have_thousands() {
    assert!(!delete_beside_gaps((50_000..66_000).step_by(2)).is_full(), "the disk is still full");
}

#[test]
fn the_holes_that_make_room_for_their_checkpoint_cost_no_other_batch_whenever_the_power_fails() {
    for operations in [0, 30, 100, 300, 1000, u64::MAX / 2] {
        let mut rig = full_with_gaps((50_000..66_000).step_by(2));
        rig.pass(rig.options.tick * 3);
        let trim = Change::Trim { replica_id: REPLICA, start: Offset::new(5000) };
        rig.queue(vec![Change::Delete { replica_id: NEIGHBOUR }, trim]);
        rig.memory.die_after(operations);
        rig.pass(rig.options.tick * 5);

        assert!(!rig.restart().lossy);
        for intact in [5000..50_000, 50_001..50_002, 66_000..68_000] {
            let read = rig.read_at_once(intact.clone());
            assert!(
                read == Ok(batches(intact.clone())),
                "{operations}, {intact:?}: {:?}",
                read.err()
            );
        }
    }
}

#[test]
fn a_delete_frees_a_full_disk_whose_oldest_journal_files_have_thousands_of_gaps() {
    let mut rig = full_with_gaps((0..16_000).step_by(2));
    rig.queue(vec![Change::Delete { replica_id: NEIGHBOUR }]);

    // Each gap takes jobs of its own, more than `Rig::pass` allows for.
    for _ in 0..30 {
        rig.now.instant = rig.now.instant + rig.options.tick;
        while WorkQueue::ALL.into_iter().any(|it| rig.work(it)) {}
    }

    assert!(!rig.is_full(), "the disk is still full");
}

#[test]
fn so_it_does_if_its_oldest_journal_files_have_a_gap_each() {
    assert!(!delete_beside_gaps((0..12_000).step_by(750)).is_full(), "the disk is still full");
}

#[test]
fn a_delete_frees_a_full_disk_although_another_program_takes_each_freed_byte() {
    let mut rig = delete_from_a_full_disk(|_, _| {});

    for _ in 0..1000 {
        rig.now.instant = rig.now.instant + rig.options.tick;
        for work_queue in WorkQueue::ALL {
            rig.work(work_queue);
            rig.take_all_free_space();
        }
    }

    assert!(rig.bytes_in(".journal") <= MIB / 4, "the deleted batches are still there");
    rig.memory.set_capacity(Some(rig.memory.used_bytes() + MIB / 4));
    rig.pass(A_WHILE);
    assert!(!rig.is_full(), "the reserve has been lost");
}

#[test]
fn gaps_that_outgrow_the_reserve_keep_a_disk_full_only_until_its_checkpoint_fits() {
    let mut rig = delete_beside_gaps((50_000..66_000).step_by(2));
    assert_eq!(rig.read(0..1000), Ok(batches(0..1000)));

    rig.memory.set_capacity(Some(rig.memory.used_bytes() + 8000 * 250));
    rig.pass(6 * A_WHILE);

    assert!(!rig.is_full() && rig.memory.used_bytes() < 30 * MIB);
}

#[test]
fn an_empty_disk_takes_at_most_16_mb() {
    let mut rig = Rig::with(Options::default());
    rig.pass(6 * A_WHILE);

    assert!(rig.memory.used_bytes() <= 16_000_000, "{:?}", rig.memory.files());
}
