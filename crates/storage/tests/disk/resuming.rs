//! Damage to a journal that has lost its outline makes the disk lossy.
//! But its logs go on behind a gap, with all that is known to be theirs, if the journal is keyed.

use std::ops::Range;

use hawser_model::{LeaderEpoch, Offset, ReplicaId};
use hawser_protocol::batch::Batch;
use hawser_storage::fs::BLOCK_BYTES;
use hawser_storage::{Change, RecoveredReplica, SavedState, WorkQueue};

use crate::rig::{REPLICA, Rig, batch, batches, offsets, partition, quiet};

const BLOCK: u64 = BLOCK_BYTES as u64;
const SECTOR: usize = 512;

/// In a group commit of its own, with no checkpoint after it.
fn write(rig: &mut Rig, changes: Vec<Change>) {
    rig.queue(changes);
    while rig.work(WorkQueue::Journal) {}
}

fn append(batches: Vec<Batch>, committed: u64) -> Change {
    Change::Append {
        replica_id: REPLICA,
        batches: batches.into(),
        committed: Offset::new(committed),
    }
}

/// As under load, each batch carries the commit of the one before.
fn append_singly(rig: &mut Rig, range: Range<u64>) {
    range.for_each(|n| write(rig, vec![append(batches(n..n + 1), n)]));
}

fn in_epoch(epoch: u32, mut batches: Vec<Batch>) -> Vec<Batch> {
    batches.iter_mut().for_each(|it| it.header.epoch = LeaderEpoch::new(epoch));
    batches
}

fn reopen_without_the_block_of(rig: &mut Rig, offset: u64) -> RecoveredReplica {
    let (name, at) = rig.find(".journal", offset);
    rig.overwrite(&name, at - at % BLOCK, &[0; BLOCK_BYTES]);
    rig.lose_outlines();
    let mut found = rig.restart();
    assert!(found.lossy);
    found.replicas.remove(0)
}

#[test]
fn a_bad_sector_in_a_journal_without_an_outline_costs_only_the_batch_in_it() {
    let mut rig = Rig::new();
    append_singly(&mut rig, 0..30);
    write(&mut rig, vec![append(Vec::new(), 30)]);
    rig.files(".journal").iter().for_each(|name| rig.overwrite(name, 0, &[]));
    rig.lose_outlines();
    assert!(rig.files(".journal").len() > 1);
    let image = rig.memory.image();
    for hit in 0..29 {
        rig.memory.restore(&image);
        let (name, at) = rig.find(".journal", hit);
        rig.overwrite(&name, at - at % BLOCK, &[0; SECTOR]);

        for _ in 0..2 {
            let found = rig.restart();

            assert!(found.lossy);
            assert_eq!(found.replicas[0].missing, [offsets(hit..hit + 1)]);
            assert_eq!(rig.read(hit + 1..30), Ok(batches(hit + 1..30)));
            rig.checkpoint();
        }
        rig.fill(hit..hit + 1);
        rig.append(30..31);
        rig.restart();
        assert_eq!(rig.read(0..31), Ok(batches(0..31)));
    }
}

#[test]
fn the_rest_of_the_group_commit_that_is_hit_is_served_too() {
    let mut rig = Rig::new();
    write(&mut rig, vec![append(batches(0..90), 0)]);
    write(&mut rig, vec![append(batches(90..92), 90)]);

    let replica = reopen_without_the_block_of(&mut rig, 45);

    let [gap] = &replica.missing[..] else { panic!("{replica:?}") };
    let (from, to) = (gap.start.get(), gap.end.get());
    assert!((from + 1..to - 1).all(|n| rig.try_find("", n).is_none()), "{gap:?}");
    assert_eq!(rig.read(0..from), Ok(batches(0..from)));
    assert_eq!(rig.read(to..90), Ok(batches(to..90)));
    assert_eq!(replica.uncommitted, batches(90..92));
}

#[test]
fn a_batch_whose_truncation_is_lost_never_becomes_history() {
    let truncated = batch(Offset::new(2), &[7], b"truncated");
    let truncation = Change::Truncate { replica_id: REPLICA, end: Offset::new(2) };
    let state = SavedState::Full("state".into());
    let save = Change::Save { replica_id: REPLICA, at: Offset::new(4), state };
    let next = append(in_epoch(9, batches(4..5)), 5);
    for (after, committed) in [(append(Vec::new(), 4), 2), (save, 2), (next, 5)] {
        let mut rig = Rig::new();
        append_singly(&mut rig, 0..2);
        write(&mut rig, vec![append(vec![truncated.clone()], 2)]);
        write(&mut rig, vec![truncation.clone(), append(in_epoch(9, batches(2..4)), 2)]);
        write(&mut rig, vec![after]);

        let replica = reopen_without_the_block_of(&mut rig, 2);

        assert_eq!(replica.committed, Offset::new(committed));
        assert_eq!(replica.missing, Vec::from_iter((committed > 2).then(|| offsets(2..4))));
    }
}

#[test]
fn batches_behind_a_gap_that_is_not_known_to_be_committed_are_only_set_aside() {
    let mut rig = Rig::new();
    (0..5).for_each(|n| write(&mut rig, vec![append(batches(n..n + 1), 0)]));

    let replica = reopen_without_the_block_of(&mut rig, 2);

    assert_eq!((replica.committed, replica.uncommitted), (Offset::ZERO, batches(0..2)));
    assert!((3..5).all(|n| rig.try_find(".aside", n).is_some()));
}

#[test]
fn a_replica_that_was_created_after_the_damage_is_whole() {
    let (mut rig, replica_id) = (Rig::new(), ReplicaId::new(99));
    append_singly(&mut rig, 0..3);
    write(&mut rig, vec![Change::Create { replica_id, partition: partition(replica_id) }]);
    let (batches, committed) = (vec![batch(Offset::ZERO, &[7], b"new")], Offset::new(1));
    write(&mut rig, vec![Change::Append { replica_id, batches: batches.into(), committed }]);

    reopen_without_the_block_of(&mut rig, 1);

    let created = rig.restart().replicas.remove(1);
    assert_eq!((created.committed, created.missing), (committed, Vec::new()));
    assert_eq!(created.state.unwrap().replay.len(), 1);
}

/// The model test found this, as seed 1855.
#[test]
fn a_log_that_does_not_go_on_never_serves_the_batches_that_it_left_behind() {
    let (mut rig, replica_id) = (Rig::keeping_in(".journal", quiet()), ReplicaId::new(99));
    let other = |n| Change::Append {
        replica_id,
        batches: batches(n..n + 1).into(),
        committed: Offset::new(n),
    };
    write(&mut rig, vec![Change::Create { replica_id, partition: partition(replica_id) }]);
    let own = |base, value| vec![batch(Offset::new(base), &[7], value)];
    write(&mut rig, vec![append(own(0, b"first"), 1)]);
    write(&mut rig, vec![other(0)]);
    write(&mut rig, vec![append(own(1, b"truncated"), 1), other(1)]);
    write(&mut rig, vec![Change::Truncate { replica_id: REPLICA, end: Offset::new(1) }]);
    reopen_without_the_block_of(&mut rig, 0);

    write(&mut rig, vec![append(own(1, b"second"), 2)]);

    assert_eq!(rig.read_at_once(0..2), Ok([own(0, b"first"), own(1, b"second")].concat()));
}

#[test]
fn a_power_loss_at_any_step_of_recovery_costs_no_more() {
    let mut rig = Rig::new();
    append_singly(&mut rig, 0..30);
    rig.files(".journal").iter().for_each(|name| rig.overwrite(name, 0, &[]));
    let (name, at) = rig.find(".journal", 3);
    rig.overwrite(&name, at - at % BLOCK, &[0; SECTOR]);
    rig.lose_outlines();
    let image = rig.memory.image();
    for operations in 0.. {
        rig.memory.restore(&image);
        let has_died = rig.die_during_recovery(operations);

        let found = rig.restart();

        assert!(found.lossy, "after {operations}");
        assert_eq!(found.replicas[0].missing, [offsets(3..4)], "after {operations}");
        assert_eq!(rig.read(4..29), Ok(batches(4..29)), "after {operations}");
        if !has_died {
            break;
        }
    }
}

#[test]
fn two_bad_sectors_cost_only_the_batches_in_them() {
    let mut rig = Rig::new();
    append_singly(&mut rig, 0..30);
    write(&mut rig, vec![append(Vec::new(), 30)]);
    rig.files(".journal").iter().for_each(|name| rig.overwrite(name, 0, &[]));
    rig.lose_outlines();
    let image = rig.memory.image();
    for hits in (0..29).flat_map(|second| (0..second).map(move |first| [first, second])) {
        rig.memory.restore(&image);
        for (name, at) in hits.map(|hit| rig.find(".journal", hit)) {
            rig.overwrite(&name, at - at % BLOCK, &[0; SECTOR]);
        }

        assert!(rig.restart().lossy);

        for n in (0..30).filter(|n| !hits.contains(n)) {
            assert_eq!(rig.read(n..n + 1), Ok(batches(n..n + 1)), "{hits:?}");
        }
    }
}
