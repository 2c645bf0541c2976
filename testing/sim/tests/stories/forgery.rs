//! A client fills a record with frames made from all that it can learn, and none is believed.
//!
//! The forger runs a twin of the cluster from the same seed, so that its disks have the same ids and
//! files, and differ only in their secret. It copies one of the twin's files into a record, so that
//! each frame lies at the place that it was made for.

use std::panic::catch_unwind;

use hawser_model::Timestamp;
use hawser_protocol::batch::{Batch, Builder};
use hawser_storage::fs::{Damage, FileSystem};

use crate::stage::*;

const CASES: u64 = 24;
const VALUE_BYTES: usize = 20_000;
const SECRET: [u64; 2] = [1, 2];

struct Scene {
    sim: Sim,
    scans: PartitionId,
    /// The leader's.
    disk: Bay,
}

impl Scene {
    /// A cluster in which these values have been written, and lie in a file of this kind.
    fn after(values: &[Vec<u8>], seed: u64, kind: &str, secret: [u64; 2]) -> Self {
        let mut setup = short_memory(3);
        (setup.storage.segment_bytes, setup.storage.fixed_secret) = (1 << 20, Some(secret));
        let setup = if kind == ".journal" { never_sorting(setup) } else { setup };
        let mut sim = Sim::with_seed(setup, seed);
        let scans = sim.create_partition([A, B, C]);
        for value in values {
            let record = Builder::new().record(Timestamp::new(-1), None, Some(value));
            sim.write(&Parcel::of(scans, record.finish()));
        }
        if kind == ".segment" || seed % 4 < 2 {
            sim.run_for(seconds(5));
        }
        Self { disk: sim.disk_holding(scans, A), sim, scans }
    }

    /// The file of this kind that holds the value, and where.
    fn find(&mut self, kind: &str, value: &[u8]) -> (String, usize) {
        let files = &self.sim.drive(self.disk).files;
        let mut named = files.files().into_iter().filter(|(name, _)| name.ends_with(kind));
        let found = named.find_map(|(name, _)| {
            let at = files.read(&name).ok()?.windows(value.len()).position(|it| it == value)?;
            Some((name, at))
        });
        found.expect("some such file holds the value")
    }
}

fn values(count: usize, text: &str) -> Vec<Vec<u8>> {
    (0..count).map(|number| format!("{text} {number:.<1500}").into_bytes()).collect()
}

fn forge(seed: u64, guessed_secret: [u64; 2]) {
    let kind = [".journal", ".segment"][seed as usize % 2];
    let history =
        |value: &[u8]| [values(2, "early"), vec![value.into()], values(8, "late")].concat();
    let probe = [b'V'; VALUE_BYTES];
    let (name, at) = Scene::after(&history(&probe), seed, kind, SECRET).find(kind, &probe);
    let wished = [values(2, "early"), values(16, "forged")].concat();
    let Scene { sim: mut twin, disk, .. } = Scene::after(&wished, seed, kind, guessed_secret);
    let mut forged = twin.drive(disk).files.peek(&name, at..at + VALUE_BYTES);
    assert!(forged.windows(6).any(|it| it == b"forged"), "{seed}: the twin has other files");
    forged.resize(VALUE_BYTES, 0);
    let mut scene = Scene::after(&history(&forged), seed, kind, SECRET);
    assert_eq!(scene.find(kind, &forged), (name.clone(), at), "the frames are out of place");
    let Scene { mut sim, scans, disk } = scene;

    // The damage takes the header of the forger's batch, and often what could stand in for it.
    let death = sim.dice.one_of([Crash, PowerLoss]);
    sim.kill(A, death);
    let damage = sim.dice.one_of([Damage::BlankBlock, Damage::UnreadableBlock]);
    sim.damage(disk, &name, at as u64, damage);
    for ending in [".outline", ".index"] {
        if kind == ".journal" && sim.dice.chance(0.7) {
            sim.damage(disk, &name.replace(".journal", ending), 0, Damage::Deletion);
        }
    }
    sim.start(A);
    sim.run_until_settled();
    lead_again(&mut sim, scans, A);

    let served = sim.consume_batches(scans);
    let value = |it: &Batch| it.records().unwrap().iter().next().unwrap().value.unwrap().to_vec();
    assert!(served.iter().map(value).eq(history(&forged)), "seed {seed} serves other records");
    sim.audit();
}

#[test]
fn frames_made_from_all_that_a_client_can_learn_are_never_believed() {
    (0..CASES).for_each(|number| forge(Sim::story_seed() + number, [3, 4]));
}

/// Shows that the secret is all that the forger lacks.
#[test]
fn frames_made_with_the_disks_own_secret_would_be() {
    for parity in 0..2 {
        let mut seeds = (parity..CASES).step_by(2);
        assert!(seeds.any(|seed| catch_unwind(|| forge(seed, SECRET)).is_err()));
    }
}
