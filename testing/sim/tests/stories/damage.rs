//! Every disk of a partition is damaged, in any file and in any way. Each batch that is intact on
//! one of them is served, and repairs the others, with no operator.

use std::collections::BTreeSet;
use std::ops::Range;

use hawser_protocol::batch::Batch;
use hawser_storage::fs::{Damage, FileSystem};

use crate::stage::*;

const CASES: u64 = 150;
/// No frame has more bytes than this before its body.
const MOST_HEADER_BYTES: u64 = 255;

#[derive(Clone, Copy, Debug)]
enum Moment {
    WhileRunning,
    AfterCleanStop,
    AfterCrash,
    AfterPowerLoss,
}

/// The offsets of the batches that have a frame in these bytes of a file.
fn batches_in(contents: &[u8], bytes: &Range<u64>, batches: &[Batch]) -> BTreeSet<u64> {
    let is_hit = |batch: &&Batch| {
        let places = contents.windows(batch.body.len()).enumerate();
        places.filter(|(_, it)| *it == batch.body).map(|(at, _)| at as u64).any(|at| {
            at.saturating_sub(MOST_HEADER_BYTES) < bytes.end
                && bytes.start < at + batch.body.len() as u64
        })
    };
    batches.iter().filter(is_hit).map(|batch| batch.header.base.get()).collect()
}

/// Harms one file of each disk, but never so that a batch is hit on all three.
fn strike(sim: &mut Sim, disks: [Bay; 3], batches: &[Batch]) -> String {
    loop {
        let blows = disks.map(|disk| {
            let files = sim.drive(disk).files.clone();
            let (name, _) = sim.dice.pick(files.files()).unwrap();
            let contents = files.read(&name).unwrap();
            let written = contents.iter().rposition(|&byte| byte != 0).unwrap_or(0) as u64;
            let (position, damage) = (sim.dice.number(0..=written), sim.dice.one_of(Damage::ALL));
            (disk, name, position, damage, batches_in(&contents, &damage.reach(position), batches))
        });
        if blows[0].4.iter().all(|it| !blows[1].4.contains(it) || !blows[2].4.contains(it)) {
            let tell = |(disk, name, position, damage, _): (_, String, _, _, _)| {
                sim.damage(disk, &name, position, damage);
                format!("{damage:?} at {position} of {name}; ")
            };
            return blows.map(tell).concat();
        }
    }
}

fn tell(seed: u64, moment: Moment, story: &mut String) {
    let setup =
        if (seed / 4).is_multiple_of(2) { short_memory(3) } else { never_sorting(short_memory(3)) };
    let mut sim = Sim::with_seed(setup, seed);
    let scans = sim.create_partition([A, B, C]);
    let mut truck = sim.sender(scans);
    let records = sim.dice.size(5..=60) as usize;
    let mut history = write_history(&mut sim, &mut truck, records);
    let (batches, idle) = (sim.consume_batches(scans), sim.dice.time(millis(10)..seconds(6)));
    sim.run_for(idle);
    let disks = [A, B, C].map(|node| sim.disk_holding(scans, node));
    for node in [A, B, C] {
        match moment {
            Moment::WhileRunning => {}
            Moment::AfterCleanStop => {
                sim.stop(node);
                sim.run_until(|sim| !sim.is_running(node));
            }
            Moment::AfterCrash => sim.kill(node, Crash),
            Moment::AfterPowerLoss => sim.kill(node, PowerLoss),
        }
    }

    *story = strike(&mut sim, disks, &batches);

    start_all(&mut sim);
    sim.run_for(seconds(10));
    sim.audit();
    sim.write(&truck.pack("after"));
    history.push("after".into());
    assert!(sim.consume(scans) == history);
}

#[test]
fn damage_to_all_three_disks_costs_no_batch_that_is_intact_on_one() {
    use Moment::*;
    let mut failures = Vec::new();
    for seed in (0..CASES).map(|case| Sim::story_seed() * CASES + case) {
        let moment = [WhileRunning, AfterCleanStop, AfterCrash, AfterPowerLoss][seed as usize % 4];
        let mut story = String::new();
        let told = std::panic::AssertUnwindSafe(|| tell(seed, moment, &mut story));
        if let Err(panic) = std::panic::catch_unwind(told) {
            let message = panic.downcast_ref::<String>().map_or("", String::as_str);
            failures.push(format!("seed {seed}, {moment:?}: {story}{message:.300}"));
        }
    }
    assert!(failures.is_empty(), "{} cases failed:\n{}", failures.len(), failures.join("\n"));
}

#[test]
fn the_status_shows_a_gap_of_the_only_replica_as_soon_as_a_new_controller_gives_a_final_one() {
    let mut sim = Sim::with(never_sorting(short_memory(3)));
    let scans = sim.create_partition([A]);
    for value in ["first", "the corrupt parcel", "last"] {
        sim.write(&Parcel::plain(scans, value));
    }
    sim.run_for(seconds(5));
    sim.corrupt_within(sim.disk_holding(scans, A), ".journal", b"the corrupt parcel");
    sim.run_for(seconds(120));
    let is_shown = |sim: &mut Sim| status(sim, A).totals.under_replicated == 1;
    assert!(is_shown(&mut sim), "the gap was not found");

    sim.kill(sim.active_controller().unwrap(), Crash);
    let mut answers = (0..500).map(|_| {
        sim.run_for(millis(10));
        status(&mut sim, A)
    });
    let first_final = answers.find(|it| !it.is_provisional).expect("it stayed provisional");
    let was_shown_at_once = first_final.totals.under_replicated == 1;

    sim.run_for(seconds(5));
    assert!(is_shown(&mut sim), "the gap was forgotten");
    assert!(was_shown_at_once, "the status was late");
}
