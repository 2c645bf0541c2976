//! A partition loses several markers of one producer, and keeps the records that the first had ended.

use super::*;

/// The partition keeps the records of two transactions. It loses the marker of the second, and all
/// of the `later` ones.
fn lose_markers(protocol: Protocol, kept: [Outcome; 2], later: &[Outcome]) -> (Sim, Truck) {
    let (mut sim, mut truck) = truck_on(SPARED, HARMED);
    truck.protocol = protocol;
    transact(&mut sim, &mut truck, "first", kept[0]);
    begin_with(&mut sim, &mut truck, "second");
    lose_tail(&mut sim, truck.scans, |sim| {
        truck.end(sim, kept[1]).unwrap();
        for (number, &outcome) in later.iter().enumerate() {
            begin_with(sim, &mut truck, &format!("lost {number}"));
            truck.end(sim, outcome).unwrap();
        }
    });
    (sim, truck)
}

#[test]
fn a_skipped_commit_is_not_undone_by_a_later_skipped_abort() {
    for kept in [[Abort, Commit], [Commit, Commit], [Commit, Abort], [Abort, Abort]] {
        for later in [&[Abort][..], &[Commit, Abort, Commit], &[Abort, Commit].repeat(4)] {
            let (mut sim, truck) = lose_markers(Protocol::V1, kept, later);
            sim.clear_all();

            sim.run_for(seconds(11));

            assert_eq!(outcomes(&mut sim, &truck), kept.map(Some), "before {later:?}");
        }
    }
}

#[test]
fn nor_is_it_undone_when_its_producer_goes_on() {
    for kept in [[Abort, Commit], [Commit, Abort]] {
        let (mut sim, mut truck) = lose_markers(Protocol::V2, kept, &[Abort, Commit, Abort]);

        transact(&mut sim, &mut truck, "next", Commit);

        assert_eq!(outcomes(&mut sim, &truck), [kept[0], kept[1], Commit].map(Some));
    }
}

// A known bug: journal/bugs/skipped-commit-takes-a-later-abort.md
#[test]
#[should_panic(expected = "a committed transaction was aborted")]
fn a_skipped_commit_is_not_undone_by_any_number_of_later_skipped_aborts() {
    let (mut sim, truck) = lose_markers(Protocol::V1, [Commit; 2], &[Abort, Commit].repeat(5));
    sim.clear_all();

    sim.run_for(seconds(11));

    let outcomes = outcomes(&mut sim, &truck);
    assert_ne!(outcomes[1], Some(Abort), "a committed transaction was aborted");
    assert_eq!(outcomes, [Some(Commit); 2]);
}
