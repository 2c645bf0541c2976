//! A producer asks to commit a transaction of which its coordinator has lost a part.

use super::*;

/// The producer asks to commit its last batch, and may be refused.
fn a_granted_commit_holds(mut sim: Sim, mut truck: Truck) {
    let is_granted = truck.end(&mut sim, Commit).is_ok();
    sim.clear_all();
    sim.run_for(seconds(70));
    let outcome = outcomes(&mut sim, &truck).pop().unwrap();
    assert!(!is_granted || outcome == Some(Commit), "the commit was granted, but got {outcome:?}");
}

#[test]
#[should_panic(expected = "the commit was granted, but got Some(Abort)")]
fn a_commit_is_not_taken_for_a_repeat_by_a_coordinator_that_has_lost_its_transaction() {
    let (mut sim, mut truck) = truck_on(HARMED, SPARED);
    transact(&mut sim, &mut truck, "first", Commit);
    lose_tail(&mut sim, truck.log, |sim| begin_with(sim, &mut truck, "forgotten"));

    a_granted_commit_holds(sim, truck);
}

#[test]
#[should_panic(expected = "the commit was granted, but got Some(Abort)")]
fn a_commit_is_not_taken_for_that_of_the_transaction_before_whose_end_was_skipped() {
    let (mut sim, mut truck) = truck_on(HARMED, SPARED);
    begin_with(&mut sim, &mut truck, "first");
    lose_tail(&mut sim, truck.log, |sim| {
        truck.end(sim, Commit).unwrap();
        sim.run_for(millis(100));
        begin_with(sim, &mut truck, "forgotten");
    });

    a_granted_commit_holds(sim, truck);
}

#[test]
#[should_panic(expected = "the commit was granted, but got Some(Abort)")]
fn a_commit_holds_in_a_partition_whose_addition_the_coordinator_skipped() {
    let (mut sim, mut truck) = truck_on(HARMED, SPARED);
    truck.protocol = Protocol::V2;
    let other = sim.create_partition(SPARED);
    begin_with(&mut sim, &mut truck, "known");
    (truck.scans, truck.sequence) = (other, Default::default());
    lose_tail(&mut sim, truck.log, |sim| begin_with(sim, &mut truck, "forgotten"));

    a_granted_commit_holds(sim, truck);
}
