//! Damage to the journal costs only the batches that it hits, and damage at its end is reported.

use std::ops::Range;

use hawser_model::{LeaderEpoch, Offset};
use hawser_storage::fs::BLOCK_BYTES;
use hawser_storage::{Change, Options, SavedState, WorkQueue};

use crate::rig::{REPLICA, Rig, batch, batches, offsets, quiet};

const BLOCK: u64 = BLOCK_BYTES as u64;
pub const SECTOR: u64 = 512;

/// Each batch in a group commit of its own, and no checkpoint among them.
pub fn append_singly(rig: &mut Rig, range: Range<u64>) {
    for n in range {
        let (batches, committed) = (batches(n..n + 1), Offset::new(n + 1));
        rig.queue(vec![Change::Append { replica_id: REPLICA, batches: batches.into(), committed }]);
        while rig.work(WorkQueue::Journal) {}
    }
}

pub fn one_large_file() -> Options {
    Options { journal_file_bytes: 1 << 20, ..quiet() }
}

/// Writes zeros from the start of the block that holds this record.
pub fn blank(rig: &Rig, offset: u64, bytes: u64) {
    let (name, at) = rig.find(".journal", offset);
    let at = at - at % BLOCK;
    rig.overwrite(&name, at, &vec![0; bytes.min(rig.contents(&name).len() as u64 - at) as usize]);
}

/// Writes zeros over the last bytes that have been written to the newest outline.
pub fn blank_outline(rig: &Rig, bytes: usize) {
    let name = rig.files(".outline").pop().unwrap();
    let end = outlined_bytes(rig) as usize;
    rig.overwrite(&name, end.saturating_sub(bytes) as u64, &vec![0; bytes.min(end)]);
}

/// How much of the newest outline has been written to, unless it is a reused one.
pub fn outlined_bytes(rig: &Rig) -> u64 {
    let outline = rig.contents(&rig.files(".outline").pop().unwrap());
    outline.iter().rposition(|&byte| byte != 0).unwrap() as u64 + 1
}

#[test]
fn any_bad_sector_costs_at_most_the_batch_in_it() {
    let mut rig = Rig::with(quiet());
    append_singly(&mut rig, 0..20);
    rig.files(".outline").iter().for_each(|name| rig.overwrite(name, 0, &[]));
    let image = rig.memory.image();
    let sectors = rig.files(".journal").into_iter().flat_map(|name| {
        let size = rig.contents(&name).len() as u64;
        (0..size).step_by(SECTOR as usize).map(move |at| (name.clone(), at))
    });
    for (name, at) in Vec::from_iter(sectors) {
        rig.memory.restore(&image);
        rig.overwrite(&name, at, &[0; SECTOR as usize]);
        let hit = Vec::from_iter((0..20).filter(|&n| rig.try_find(".journal", n).is_none()));

        let mut found = rig.restart();

        let replica = found.replicas.remove(0);
        assert!(!found.lossy && !found.damaged_end && !replica.lost_tail, "{name} at {at}");
        assert_eq!(replica.missing, Vec::from_iter(hit.iter().map(|&n| offsets(n..n + 1))));
        assert_eq!(replica.state.unwrap().replay.len(), 20, "{name} at {at}");
        hit.iter().for_each(|&n| rig.fill(n..n + 1));
        assert_eq!(rig.read(0..20), Ok(batches(0..20)), "{name} at {at}");
    }
}

#[test]
fn a_truncation_an_adoption_and_a_save_outlast_the_blocks_that_held_them() {
    let mut rig = Rig::with(one_large_file());
    append_singly(&mut rig, 0..2);
    let (replica_id, at, epoch) = (REPLICA, Offset::new(2), LeaderEpoch::new(5));
    rig.write(Change::Append {
        replica_id,
        batches: vec![batch(at, &[7, 7], b"other")].into(),
        committed: at,
    });
    rig.write(Change::Truncate { replica_id, end: at });
    rig.write(Change::Adopt { replica_id, epoch });
    rig.write(Change::Save { replica_id, at, state: SavedState::Full("state".into()) });
    append_singly(&mut rig, 2..5);
    blank(&rig, 1, 6 * BLOCK);

    let mut found = rig.restart_after_kill();

    let replica = found.replicas.remove(0);
    assert!(!found.lossy && !found.damaged_end);
    assert_eq!((replica.adopted, replica.missing), (Some(epoch), vec![offsets(1..3)]));
    assert_eq!(replica.state.unwrap().saved, ["state"]);
    assert_eq!(rig.read(3..5), Ok(batches(3..5)));
}

#[test]
fn a_file_that_is_gone_from_the_middle_of_the_journal_costs_only_its_own_batches() {
    let mut rig = Rig::new();
    append_singly(&mut rig, 0..35);
    let name = rig.find(".journal", 20).0;
    let held = Vec::from_iter((0..35).filter(|&n| rig.find(".journal", n).0 == name));
    rig.remove(&name);

    let found = rig.restart_after_kill();

    let (first, end) = (held[0], held[held.len() - 1] + 1);
    assert!(!found.lossy && !found.damaged_end);
    assert_eq!(found.replicas[0].missing, [offsets(first..end)]);
    assert_eq!(rig.read(end..35), Ok(batches(end..35)));
}

#[test]
fn a_bad_sector_just_before_the_checkpoint_does_not_cost_the_producer_state() {
    let mut rig = Rig::keeping_in(".journal", quiet());
    append_singly(&mut rig, 0..5);
    rig.checkpoint();
    blank(&rig, 2, SECTOR);

    let replica = rig.restart().replicas.remove(0);

    assert_eq!(replica.missing, [offsets(2..3)]);
    assert_eq!(replica.state.unwrap().replay.len(), 5);
}

#[test]
fn damage_at_the_end_of_the_journal_costs_only_the_batches_that_it_hits() {
    type Harm = fn(&Rig);
    let harms: [(Harm, u64); 4] = [
        (|rig| rig.corrupt_record(".journal", 19), 19),
        (|rig| blank(rig, 19, SECTOR), 19),
        (|rig| blank(rig, 10, u64::MAX), 10),
        (|rig| blank(rig, 0, u64::MAX), 0),
    ];
    for (harm, kept) in harms {
        let mut rig = Rig::with(one_large_file());
        append_singly(&mut rig, 0..20);
        harm(&rig);

        for _ in 0..2 {
            let found = rig.restart_after_kill();
            assert!(!found.lossy && !found.damaged_end);
            assert_eq!(found.replicas[0].committed, Offset::new(20));
            assert_eq!(found.replicas[0].missing, [offsets(kept..20)]);
        }

        rig.fill(kept..20);
        rig.append(20..21);
        let found = rig.restart();
        assert!(!found.lossy && !found.damaged_end);
        assert_eq!(rig.read(0..20), Ok(batches(0..20)));
    }
}

/// The simulator found this as seed 92702898.
#[test]
fn a_journal_that_is_blank_but_for_its_second_block_does_not_reopen_as_a_new_disk() {
    let mut rig = Rig::with(one_large_file());
    append_singly(&mut rig, 0..20);
    let name = rig.files(".journal").remove(0);
    let second = rig.contents(&name)[BLOCK_BYTES..2 * BLOCK_BYTES].to_vec();
    rig.overwrite(&name, 0, &vec![0; rig.contents(&name).len()]);
    rig.overwrite(&name, BLOCK, &second);
    rig.lose_outlines();

    let found = rig.restart();

    assert!(found.lossy || found.damaged_end);
}

#[test]
fn a_power_loss_at_any_step_of_recovery_does_not_hide_the_damage_or_destroy_what_follows_it() {
    for has_outline in [true, false] {
        let mut rig = Rig::new();
        append_singly(&mut rig, 0..20);
        rig.files(".outline").iter().for_each(|name| rig.overwrite(name, 0, &[]));
        blank(&rig, 3, SECTOR);
        blank(&rig, 19, SECTOR);
        if !has_outline {
            rig.lose_outlines();
        }
        let image = rig.memory.image();
        for operations in 0.. {
            rig.memory.restore(&image);
            let has_died = rig.die_during_recovery(operations);

            let found = rig.restart();
            rig.checkpoint();

            assert_eq!((found.damaged_end, found.lossy), (false, !has_outline));
            let lost = Vec::from_iter((4..19).filter(|&n| rig.try_find("", n).is_none()));
            assert_eq!(lost, [0; 0], "after {operations}");
            if !has_died {
                break;
            }
        }
    }
}

#[test]
fn a_disk_that_is_full_and_has_lost_writes_still_opens() {
    let mut rig = Rig::new();
    append_singly(&mut rig, 0..20);
    blank(&rig, 18, SECTOR);
    rig.lose_outlines();
    rig.memory.set_capacity(Some(rig.memory.used_bytes()));

    assert!(rig.restart().lossy);

    assert_eq!(rig.read(0..18), Ok(batches(0..18)));
    assert!(rig.try_find("", 19).is_some());
}

/// Batches 10 to 59 share the journal's last group commit, which takes several blocks.
fn disk_that_ends_in_a_large_group_commit() -> Rig {
    let mut rig = Rig::with(one_large_file());
    append_singly(&mut rig, 0..10);
    let (batches, committed) = (batches(10..60), Offset::new(60));
    rig.queue(vec![Change::Append { replica_id: REPLICA, batches: batches.into(), committed }]);
    while rig.work(WorkQueue::Journal) {}
    rig
}

#[track_caller]
fn assert_costs_only_the_batches_that_are_hit(mut rig: Rig) {
    let (intact, hit): (Vec<_>, Vec<_>) = (0..60).partition(|&n| rig.try_find("", n).is_some());
    let hit = hit[0]..hit[hit.len() - 1] + 1;
    rig.files(".outline").iter().for_each(|name| rig.overwrite(name, 0, &[]));
    let image = rig.memory.image();
    for operations in 0.. {
        rig.memory.restore(&image);
        let has_died = rig.die_during_recovery(operations);

        let found = rig.restart();

        assert!(!found.lossy && !found.damaged_end, "after {operations}");
        assert_eq!(found.replicas[0].committed, Offset::new(60));
        // The batch on either side may have lost a part of its frame other than its value.
        for &n in intact.iter().filter(|&&n| n + 1 != hit.start && n != hit.end) {
            assert_eq!(rig.read(n..n + 1), Ok(batches(n..n + 1)), "after {operations}");
        }
        if !has_died {
            break;
        }
    }
}

#[test]
fn a_cut_within_a_group_commit_costs_only_the_batches_beyond_it() {
    let rig = disk_that_ends_in_a_large_group_commit();
    let (name, at) = rig.find(".journal", 50);
    rig.shorten(&name, at - at % BLOCK);

    assert_costs_only_the_batches_that_are_hit(rig);
}

#[test]
fn a_bad_sector_in_the_last_group_commit_costs_only_the_batches_in_it() {
    let rig = disk_that_ends_in_a_large_group_commit();
    blank(&rig, 35, SECTOR);

    assert_costs_only_the_batches_that_are_hit(rig);
}

#[test]
fn an_uncommitted_batch_that_is_hit_at_the_end_is_a_lost_tail() {
    for has_adopted in [false, true] {
        let mut rig = Rig::with(one_large_file());
        let (replica_id, committed) = (REPLICA, Offset::ZERO);
        let adoption =
            has_adopted.then_some(Change::Adopt { replica_id, epoch: LeaderEpoch::new(2) });
        rig.queue(vec![Change::Append { replica_id, batches: batches(0..5).into(), committed }]);
        rig.write(adoption.unwrap_or(Change::Trim { replica_id, start: committed }));
        rig.corrupt_record(".journal", 3);

        let found = rig.restart_after_kill();

        assert_eq!(found.replicas[0].uncommitted, batches(0..3));
        assert!(found.replicas[0].lost_tail);
    }
}

#[test]
fn damage_to_the_last_write_of_a_full_disk_does_not_pass_for_a_torn_write() {
    let mut rig = Rig::with(one_large_file());
    rig.take_all_free_space();
    append_singly(&mut rig, 0..5);
    assert!(rig.is_all_durable());
    rig.memory.set_capacity(None);
    let image = rig.memory.image();
    let found = rig.restart();
    assert!(!found.lossy && !found.damaged_end);
    rig.memory.restore(&image);
    blank(&rig, 4, u64::MAX);
    blank_outline(&rig, 100);

    let found = rig.restart();

    assert!(found.lossy || found.damaged_end);
    rig.append(4..5);
    let found = rig.restart();
    assert!(!found.lossy && !found.damaged_end);
}

#[test]
fn nor_after_a_power_loss_at_any_step_of_a_recovery_that_finds_it_full() {
    let mut rig = Rig::with(one_large_file());
    rig.take_all_free_space();
    append_singly(&mut rig, 0..5);
    blank(&rig, 4, u64::MAX);
    blank_outline(&rig, 100);
    let image = rig.memory.image();
    for operations in 0..200 {
        rig.memory.restore(&image);
        rig.take_all_free_space();
        rig.die_during_recovery(operations);
        rig.memory.set_capacity(None);

        assert!(rig.restart().damaged_end, "after {operations}");
    }
}

#[test]
fn a_full_disk_with_a_damaged_journal_opens() {
    let mut rig = Rig::with(one_large_file());
    append_singly(&mut rig, 0..5);
    blank(&rig, 4, u64::MAX);
    blank_outline(&rig, 100);
    rig.take_all_free_space();

    assert!(rig.restart().damaged_end);
    assert_eq!(rig.read(0..4), Ok(batches(0..4)));
}

#[test]
fn so_it_does_after_a_power_loss_at_any_step_of_that_recovery() {
    let mut rig = Rig::with(one_large_file());
    append_singly(&mut rig, 0..5);
    blank(&rig, 4, u64::MAX);
    blank_outline(&rig, 100);
    rig.take_all_free_space();
    let image = rig.memory.image();
    for operations in 0.. {
        rig.memory.restore(&image);
        let has_died = rig.die_during_recovery(operations);

        let found = rig.try_restart().unwrap_or_else(|it| panic!("after {operations}: {it}"));

        assert!(found.damaged_end, "after {operations}");
        assert_eq!(rig.read(0..4), Ok(batches(0..4)));
        if !has_died {
            return;
        }
    }
}

/// A full disk whose journal is damaged, and which has no space set aside any more.
fn damaged_with_nothing_to_spare() -> Rig {
    let mut rig = Rig::with(one_large_file());
    append_singly(&mut rig, 0..5);
    blank(&rig, 4, u64::MAX);
    blank_outline(&rig, 100);
    rig.remove("reserve");
    rig.take_all_free_space();
    rig
}

#[test]
fn a_damaged_disk_with_no_space_at_all_serves_reads_and_takes_writes_once_it_has_some() {
    let mut rig = damaged_with_nothing_to_spare();

    assert!(rig.restart().damaged_end);
    assert_eq!(rig.read(0..4), Ok(batches(0..4)));
    rig.append(4..5);
    rig.pass(5 * rig.options.tick);
    assert!(rig.is_full() && !rig.is_all_durable());

    rig.memory.set_capacity(None);
    rig.pass(5 * rig.options.tick);
    assert!(rig.is_all_durable() && !rig.restart().damaged_end);
    assert_eq!(rig.read(0..5), Ok(batches(0..5)));
}

#[test]
fn a_damaged_disk_that_was_opened_with_no_space_keeps_its_batches_and_reports_the_damage_later() {
    let mut rig = damaged_with_nothing_to_spare();
    (0..3).for_each(|_| drop(rig.try_restart()));
    rig.memory.set_capacity(None);

    assert!(rig.restart().damaged_end);
    assert_eq!(rig.read(0..4), Ok(batches(0..4)));
}
