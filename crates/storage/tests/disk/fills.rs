//! Fills that wait together, and so are stored as a group.

use std::ops::Range;

use hawser_model::{Offset, ReplicaId};
use hawser_protocol::batch::Batch;
use hawser_protocol::peer::backfill::Chunk;
use hawser_storage::{Change, Command, Completion, Options, Priority, SavedState, WorkQueue};

use crate::rig::{REPLICA, Rig, batches, offsets, partition, quiet};

/// Groups of up to 256 KiB, written in pieces of 16 KiB, and one segment for each run of chunks.
fn roomy() -> Options {
    Options { segment_bytes: 1 << 20, fill_bytes: 16 << 10, ..quiet() }
}

/// Each replica lacks all offsets before `end`.
fn with_gaps(rig: &mut Rig, replicas: &[ReplicaId], end: u64) {
    for &replica_id in replicas {
        let (at, start, state) = (Offset::new(end), Offset::ZERO, SavedState::Full("state".into()));
        let create = Change::Create { replica_id, partition: partition(replica_id) };
        rig.queue(vec![create, Change::Jump { replica_id, at, start, state }]);
    }
    rig.run();
}

fn offer(rig: &Rig, replica_id: ReplicaId, range: Range<u64>) {
    let chunk = Chunk { range: offsets(range.clone()), batches: batches(range) };
    rig.submit(Command::Fill { replica_id, chunk, priority: Priority::Bulk });
}

fn take_stored(rig: &mut Rig) -> Vec<(ReplicaId, Range<Offset>)> {
    rig.take(|it| match it {
        Completion::Filled { replica_id, range, stored: true } => Some((replica_id, range)),
        _ => None,
    })
}

/// Two lanes take turns, and the lower one runs into the upper one.
const LANES: [Range<u64>; 6] = [0..100, 300..400, 100..200, 400..500, 200..310, 500..600];

#[test]
fn chunks_of_one_replica_may_wait_together_in_any_order_and_overlap() {
    let mut rig = Rig::with(roomy());
    with_gaps(&mut rig, &[REPLICA], 600);

    LANES.into_iter().for_each(|range| offer(&rig, REPLICA, range));
    rig.run();

    assert_eq!(take_stored(&mut rig).len(), LANES.len());
    assert_eq!(rig.files(".segment").len(), 1, "each chunk continues the segment before it");
    assert!(rig.restart().replicas[0].missing.is_empty());
    assert_eq!(rig.read(0..600), Ok(batches(0..600)));
}

#[test]
fn a_power_loss_amid_a_group_loses_no_chunk_that_was_reported_stored() {
    let replicas = [REPLICA, ReplicaId::new(18), ReplicaId::new(19)];
    for operations in 0.. {
        let mut rig = Rig::with(roomy());
        with_gaps(&mut rig, &replicas, 600);
        LANES.into_iter().for_each(|range| offer(&rig, REPLICA, range));
        replicas[1..].iter().for_each(|&other| offer(&rig, other, 0..3));
        rig.memory.die_after(operations);
        rig.run();
        let (stored, has_died) = (take_stored(&mut rig), rig.memory.has_died());

        rig.memory.power_loss(operations);
        let found = rig.restart().replicas;

        for (replica_id, range) in &stored {
            let missing = &found.iter().find(|it| it.replica_id == *replica_id).unwrap().missing;
            assert!(missing.iter().all(|gap| gap.end <= range.start || range.end <= gap.start));
        }
        for gap in found[0].missing.clone() {
            rig.fill(gap.start.get()..gap.end.get());
        }
        assert_eq!(rig.read(0..600), Ok(batches(0..600)), "after {operations} operations");
        if !has_died {
            return assert_eq!(stored.len(), LANES.len() + 2);
        }
    }
}

#[test]
fn many_small_replicas_share_one_group_commit() {
    let (mut rig, replicas) = (Rig::with(roomy()), Vec::from_iter((17..57).map(ReplicaId::new)));
    with_gaps(&mut rig, &replicas, 2);
    replicas.iter().for_each(|&replica_id| offer(&rig, replica_id, 0..2));

    while rig.work(WorkQueue::Maintenance) {}
    while rig.work(WorkQueue::Journal) {}

    assert_eq!(take_stored(&mut rig).len(), replicas.len());
    assert_eq!(rig.read(0..2), Ok(batches(0..2)));
}

#[test]
fn a_replica_that_is_deleted_amid_a_group_leaves_no_file_and_costs_the_others_nothing() {
    let (mut rig, other) = (Rig::with(roomy()), ReplicaId::new(18));
    with_gaps(&mut rig, &[REPLICA, other], 300);
    [other, REPLICA].into_iter().for_each(|replica_id| offer(&rig, replica_id, 0..300));
    while rig.files(".segment").is_empty() {
        assert!(rig.work(WorkQueue::Maintenance));
    }

    rig.write(Change::Delete { replica_id: other });

    assert_eq!(rig.files(".segment").len(), 1);
    assert_eq!(rig.read(0..300), Ok(batches(0..300)));
}

#[test]
fn a_chunk_that_does_not_fit_is_refused_and_its_file_is_removed() {
    let (mut rig, other) = (Rig::with(roomy()), ReplicaId::new(18));
    with_gaps(&mut rig, &[REPLICA, other], 900);
    rig.pass(rig.options.tick);
    let half = batches(0..450).iter().map(Batch::size).sum::<usize>() as u64;
    rig.memory.set_capacity(Some(rig.memory.used_bytes() + half));

    offer(&rig, other, 0..900);
    offer(&rig, REPLICA, 0..2);
    rig.run();

    let heard = rig.take(|it| match it {
        Completion::Filled { replica_id, stored, .. } => Some((replica_id, stored)),
        _ => None,
    });
    assert_eq!((heard.len(), heard[0]), (2, (other, false)));
    assert_eq!(rig.files(".segment").len(), usize::from(heard[1].1));
}
