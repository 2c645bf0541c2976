//! The known ways in which a replicated log goes wrong, each told as a story that must end well.
//! `docs/hazards.md` is their index.

mod controllers;
mod disks;
mod groups;
mod in_sync;
mod moves;
mod producers;
mod stage;
mod stalls;
mod transactions;
mod truncation;

#[test]
fn a_seed_replays_exactly_and_another_goes_differently() {
    let [first, again, other] = [1, 1, 2].map(|seed| hawser_sim::run(seed).trace);
    assert_eq!(first, again);
    assert_ne!(first, other);
}
