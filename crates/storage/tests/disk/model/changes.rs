//! Draws changes that a broker might make.

use bytes::Bytes;
use hawser_model::{CompactionMarks, LeaderEpoch, Offset, ReplicaId};
use hawser_protocol::batch::Batch;
use hawser_storage::{Change, SavedState};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::reference::{Log, Reference};
use crate::rig::{batch, partition};

const REPLICAS: u64 = 5;

/// Also applies it to the reference. Records are filled with `filler`, unless that is empty.
pub fn draw(random: &mut SmallRng, reference: &mut Reference, filler: &[u8]) -> Change {
    let mut ids =
        (random.random_range(0..REPLICAS)..).step_by(REPLICAS as usize).map(ReplicaId::new);
    let replica_id = ids.find(|it| !reference.retired.contains(it)).unwrap();
    let change = match reference.logs.get_mut(&replica_id) {
        None => Change::Create { replica_id, partition: partition(replica_id) },
        Some(log) => draw_for(random, replica_id, log, filler),
    };
    reference.apply(change.clone(), random.random());
    reference.steps.extend(reference.logs.get(&replica_id).map(|it| (replica_id, it.clone())));
    change
}

fn saved_state(random: &mut SmallRng) -> SavedState {
    let kind = if random.random_bool(0.4) { SavedState::Full } else { SavedState::Delta };
    kind(state(random))
}

fn draw_for(random: &mut SmallRng, replica_id: ReplicaId, log: &mut Log, filler: &[u8]) -> Change {
    match random.random_range(0..100) {
        0 => Change::Delete { replica_id },
        1..6 => Change::Truncate { replica_id, end: boundary(random, &log.batches, log.committed) },
        6..9 => Change::Adopt { replica_id, epoch: LeaderEpoch::new(random.random_range(0..100)) },
        9..22 => {
            let at = boundary(random, &log.batches, log.saved_at);
            Change::Save { replica_id, at, state: saved_state(random) }
        }
        22..26 => {
            let (from, skipped) = (log.end(), batches(random, log, 20, filler));
            log.batches.extend(skipped);
            log.jumped_over.push(from..log.end());
            let start =
                if random.random_bool(0.2) { between(random, from, log.end()) } else { log.start };
            Change::Jump { replica_id, at: log.end(), start, state: saved_state(random) }
        }
        29 => {
            Change::Mark { replica_id, marks: CompactionMarks { goal: log.committed, ..log.marks } }
        }
        26..29 => Change::Trim { replica_id, start: between(random, log.start, log.committed) },
        _ => {
            let batches = batches(random, log, 4, filler);
            let all: Vec<Batch> = log.batches.iter().chain(&batches).cloned().collect();
            Change::Append {
                replica_id,
                batches: batches.into(),
                committed: boundary(random, &all, log.committed),
            }
        }
    }
}

pub fn between(random: &mut SmallRng, low: Offset, high: Offset) -> Offset {
    Offset::new(random.random_range(low.get()..=high.get()))
}

/// `least` is a boundary too.
fn boundary(random: &mut SmallRng, batches: &[Batch], least: Offset) -> Offset {
    let ends = batches.iter().map(|batch| batch.header.end()).filter(|end| *end > least);
    *ends.chain([least]).collect::<Vec<_>>().choose(random).unwrap()
}

fn batches(random: &mut SmallRng, log: &Log, most: usize, filler: &[u8]) -> Vec<Batch> {
    let (mut batches, mut base) = (Vec::new(), log.end());
    // Stretches of the log have large batches.
    let usual_size = if base.get() / 60 % 3 == 1 { 1200 } else { 40 };
    for _ in 0..random.random_range(0..=most) {
        let records = random.random_range(1..4);
        let times: Vec<i64> =
            (0..records).map(|_| base.get() as i64 + random.random_range(0..60)).collect();
        let size = match random.random_range(0..200) {
            0 => 20_000,
            1..10 => 1500,
            _ => usual_size,
        };
        let plain = [random.random()];
        let value = if filler.is_empty() { &plain } else { filler }.iter().copied().cycle();
        let mut batch = batch(base, &times, &Vec::from_iter(value.take(size)));
        batch.header.epoch = log.epoch;
        batches.push(batch);
        base = base + records;
    }
    batches
}

fn state(random: &mut SmallRng) -> Bytes {
    vec![random.random(); *[0, 20, 300, 3000].choose(random).unwrap()].into()
}
