//! What a request costs under a few fixed loads, counted exactly and kept in `counts.txt`.
//!
//! It is a program of its own, with one test, since it replaces the global allocator and since
//! what a process sets up only once must always be counted in the same place.

mod loads;

use std::fmt::Write;
use std::{env, fs};

use hawser_sim::world::Count;
use hawser_sim::{Dice, Setup, Sim};

use self::loads::{LOADS, Prepare};

const FILE: &str = "tests/counts/counts.txt";
const REGENERATE: &str = "HAWSER_UPDATE_COUNTS=1 cargo test --workspace --test counts";
/// Not counted, so that queues and tables have grown to their working size.
const WARM_UP_ROUNDS: usize = 10;
const ROUNDS: usize = 40;

#[test]
fn each_request_costs_what_is_on_record() {
    let mut actual =
        format!("# Load, count, in all, and for each request. To rewrite: {REGENERATE}\n");
    for (name, prepare) in LOADS {
        let (requests, counts) = count(prepare);
        for (count, total) in Count::ALL.into_iter().zip(counts) {
            assert!(total > 0, "{name} has no {count:?}, so the meter has come loose");
            let (count, each) = (format!("{count:?}"), total as f64 / requests as f64);
            writeln!(actual, "{name:<13}{count:<18}{total:>7}{each:>9.2}").unwrap();
        }
    }
    if env::var_os("HAWSER_UPDATE_COUNTS").is_some() {
        return fs::write(FILE, actual).unwrap();
    }
    let recorded = fs::read_to_string(FILE).unwrap();
    let changed = recorded.lines().zip(actual.lines()).filter(|(old, new)| !agree(old, new));
    let changed = String::from_iter(changed.map(|(old, new)| format!("- {old}\n+ {new}\n")));
    assert!(
        changed.is_empty() && recorded.lines().count() == actual.lines().count(),
        "the counts are not those in {FILE}:\n{changed}If that is intended, run `{REGENERATE}`, \
         and say in the commit why any has risen."
    );
}

/// The record is of the dev profile. The optimiser may remove an allocation, but never adds one.
fn agree(recorded: &str, actual: &str) -> bool {
    let total = |line: &str| line.split_whitespace().nth(2)?.parse::<u64>().ok();
    let may_be_lower = !cfg!(debug_assertions) && actual.contains("Allocations");
    recorded == actual || may_be_lower && total(actual) < total(recorded)
}

/// The requests of a load, and each of [`Count::ALL`].
fn count(prepare: Prepare) -> (usize, [u64; Count::ALL.len()]) {
    let mut setup = Setup::default();
    let fixed_secret = setup.storage.fixed_secret;
    setup.storage = hawser_storage::Options { fixed_secret, ..Default::default() };
    setup.broker.coordinator.partitions = 1;
    let mut sim = Sim::with_seed(setup, 0);
    sim.meter.count_allocations_with(|work| allocation_counter::measure(work).count_total);
    let mut round = prepare(&mut sim);
    // A change to how a cluster starts then deals the load no other delays.
    sim.dice = Dice::new(0);
    (0..WARM_UP_ROUNDS).for_each(|nth| _ = round(&mut sim, nth));
    _ = Count::ALL.map(|count| sim.meter.take(count));
    let requests = (WARM_UP_ROUNDS..).take(ROUNDS).map(|nth| round(&mut sim, nth)).sum();
    let counts = Count::ALL.map(|count| sim.meter.take(count));
    sim.audit();
    (requests, counts)
}
