//! The known ways in which a replicated log goes wrong, each told as a story that must end well.
//! `docs/internals/hazards.md` is their index.

mod absent_holders;
mod aiokafka;
mod backfill;
mod blackouts;
mod branches;
mod clean_restarts;
mod clocks;
mod compaction;
mod consumers;
mod controllers;
mod damage;
mod disks;
mod empty_aborts;
mod forgery;
mod forks;
mod groups;
mod hand_overs;
mod histories;
mod hovering;
mod in_sync;
mod kafka_python;
mod kafkajs;
mod last_copy;
mod last_holder;
mod last_replica;
mod late_holders;
mod late_metadata;
mod late_requests;
mod left_behind;
mod links;
mod lost_pages;
mod lost_time;
mod mending;
mod metadata_copies;
mod moves;
mod namesakes;
mod overload;
mod producer_ids;
mod producers;
mod recovered_changes;
mod reminders;
mod removed_holders;
mod restored_controllers;
mod restored_failovers;
mod resuming;
mod retention;
mod retries;
mod salvage;
mod second_salvage;
mod sequences;
mod shares;
mod sieges;
mod skipped_transactions;
mod skips;
mod slow_reads;
mod slow_replicas;
mod stage;
mod stalls;
mod throttles;
mod tiers;
mod torn_transactions;
mod transactions;
mod truncation;
mod unclean;
mod vouchers;
mod witnesses;
mod write_offs;

use std::fs;
use std::path::Path;

#[test]
fn a_seed_replays_exactly_and_another_goes_differently() {
    let [first, again, other] = [1, 1, 2].map(|seed| hawser_sim::run(seed).trace);
    assert_eq!(first, again);
    assert_ne!(first, other);
}

#[test]
fn every_test_in_the_index_of_hazards_exists() {
    let repository = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let sources = ["crates", "testing/sim"].map(|folder| read_sources(&repository.join(folder)));
    let (sources, index) =
        (sources.concat(), include_str!("../../../../docs/internals/hazards.md"));
    let quoted = index.split('`').skip(1).step_by(2);
    for name in quoted.filter(|text| !text.contains('.')) {
        assert!(sources.contains(&format!("fn {name}()")), "there is no test named {name}");
    }
}

fn read_sources(path: &Path) -> String {
    match fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| read_sources(&entry.unwrap().path())).collect(),
        Err(_) => fs::read_to_string(path).unwrap_or_default(),
    }
}
