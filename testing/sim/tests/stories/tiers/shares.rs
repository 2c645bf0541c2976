//! A share group reads what only the object store has.

use hawser_protocol::batch::Outcome::{Abort, Commit};
use hawser_protocol::peer::transaction::Protocol;

use super::*;
use crate::shares::{EARLIEST, REJECT, Worker, letters, progress, subscribe, with_share_groups};
use crate::transactions::truck_in;

#[test]
fn a_share_group_reads_and_copies_remote_records_though_the_store_outlasts_each_fetch() {
    let mut sim = Sim::with(with_share_groups(with_store(never_sorting(short_memory(4)))));
    let jobs = sim.create_partition_with([A, B, C], &TIERED);
    let dead = letters::create_topic(&mut sim, &[]);
    subscribe(&mut sim, jobs, &letters::TO_DEAD_LETTERS);
    let mut truck = sim.sender(jobs);
    let values = write_history(&mut sim, &mut truck, 30);
    offload(&mut sim, jobs, 20);
    afflict(&mut sim, Mishap::Slow(seconds(2)), |_, _| true);

    let mut ann = Worker::at(&mut sim, A, "ann", jobs);
    assert!((0..100).any(|_| ann.take(&mut sim, 1) == [(0, 1)]));
    ann.say(&mut sim, REJECT, [0]).unwrap();
    assert!((0..200).any(|_| ann.drain(&mut sim) == values));
    sim.run_for(seconds(10));
    assert_eq!((sim.consume(dead), progress(&mut sim, jobs)), (values[..1].to_vec(), (30, 0)));
}

#[test]
fn under_read_committed_a_share_group_passes_over_aborted_remote_records() {
    let setup = with_share_groups(with_store(never_sorting(crate::groups::setup())));
    let (mut sim, mut truck) = truck_in(setup, Protocol::V2, &TIERED);
    let jobs = truck.scans;
    subscribe(&mut sim, jobs, &[EARLIEST, ("share.isolation.level", "read_committed")]);
    for (value, outcome) in [("aborted", Abort), ("committed", Commit)] {
        truck.write(&mut sim, value).unwrap();
        truck.end(&mut sim, outcome).unwrap();
        sim.run_for(millis(100));
    }
    let mut van = sim.sender(jobs);
    let values = write_history(&mut sim, &mut van, 30);
    offload(&mut sim, jobs, 20);
    let leader = sim.leader(jobs).unwrap();
    let got = Worker::at(&mut sim, leader, "ann", jobs).drain(&mut sim);
    assert_eq!(got, [vec!["committed".into()], values].concat());
}
