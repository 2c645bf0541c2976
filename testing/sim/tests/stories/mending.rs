//! Every replica of a partition has lost other batches in a crash, and they repair one another.

use std::time::Duration;

use hawser_model::Offset;
use hawser_protocol::peer::admin::{Removal, Request};
use hawser_storage::fs::Damage;

use crate::absent_holders::stop;
use crate::stage::*;
use crate::unclean::elect_unclean;
use crate::write_offs::{PARCELS, corrupt, corrupt_in_journal, crash_with_a_corrupt_tail, find};

#[test]
fn replicas_that_each_have_another_uncommitted_batch_corrupt_repair_one_another() {
    let cases: [[&[usize]; 3]; 5] = [
        [&[2], &[3], &[1]],
        [&[0, 1], &[0, 2], &[1, 2]],
        [&[4], &[1, 4], &[0]],
        [&[3, 4], &[2], &[4]],
        [&[0, 1, 2, 3], &[0, 4], &[1, 2, 3, 4]],
    ];
    for [on_a, on_b, on_c] in cases {
        for (is_gathered, is_blackout) in [(false, false), (true, false), (false, true)] {
            let (mut sim, scans, parcels) = crash_with_a_corrupt_tail(on_c, is_gathered);
            println!(
                "{on_a:?} {on_b:?} {on_c:?}, gathered: {is_gathered}, blackout: {is_blackout}"
            );
            corrupt_in_journal(&mut sim, scans, A, on_a);
            corrupt_in_journal(&mut sim, scans, B, on_b);
            if is_blackout {
                sim.kill(A, Blackout);
            }

            start_all(&mut sim);
            sim.run_for(seconds(10));

            let leader =
                sim.leader(scans).unwrap_or_else(|| panic!("it waits for {}", advice(&mut sim, A)));
            assert_eq!(sim.write_at(leader, &parcels[1]), Ok(1), "a retry is recognised");
            assert_eq!(sim.consume(scans), PARCELS);
            sim.audit();
        }
    }
}

#[test]
fn replicas_that_have_mended_their_tails_skip_no_offset() {
    let (mut sim, scans, _) = crash_with_a_corrupt_tail(&[1], false);
    corrupt_in_journal(&mut sim, scans, A, &[2]);
    corrupt_in_journal(&mut sim, scans, B, &[3]);

    start_all(&mut sim);
    sim.run_until_settled();

    assert_eq!(sim.write(&Parcel::plain(scans, "next")), 5);
}

#[test]
fn a_power_loss_while_the_tails_are_mended_costs_no_batch() {
    for micros in (0..4000).step_by(100) {
        let (mut sim, scans, _) = crash_with_a_corrupt_tail(&[1, 2], false);
        corrupt_in_journal(&mut sim, scans, A, &[2, 3]);
        corrupt_in_journal(&mut sim, scans, B, &[1, 3]);
        let unanswered = sim.hold(is_backfill);
        start_all(&mut sim);
        sim.run_for(seconds(3));

        sim.clear(unanswered);
        sim.run_for(Duration::from_micros(micros));
        [A, B, C].into_iter().for_each(|node| sim.kill(node, PowerLoss));
        start_all(&mut sim);
        sim.run_until_settled();

        assert_eq!(sim.consume(scans), PARCELS);
    }
}

#[test]
fn an_unclean_election_gives_up_only_the_uncommitted_batch_that_is_corrupt_everywhere() {
    let (mut sim, scans, _) = crash_with_a_corrupt_tail(&[0, 2], false);
    corrupt_in_journal(&mut sim, scans, A, &[1, 2]);
    corrupt_in_journal(&mut sim, scans, B, &[2, 3]);
    sim.checks.expect_loss_before(scans, Offset::new(5));
    start_all(&mut sim);
    sim.run_for(seconds(10));

    let told = elect_unclean(&mut sim, scans);
    sim.run_until_settled();

    assert!(told.contains("1 records between offsets 2 and 3 are lost"), "{told}");
    assert_eq!(sim.consume(scans), [0, 1, 3, 4].map(|it| PARCELS[it]));
}

#[test]
fn the_last_intact_replica_is_not_removed_until_another_has_mended_its_tail() {
    for (on_b, is_mended) in [(2, false), (3, true)] {
        let (mut sim, scans, _) = crash_with_a_corrupt_tail(&[2], false);
        corrupt_in_journal(&mut sim, scans, B, &[on_b]);
        [B, C].into_iter().for_each(|node| sim.start(node));
        sim.run_for(seconds(10));

        let removal = sim.operate(Operation::RemoveBroker(A));

        assert_eq!(removal.is_ok(), is_mended, "{removal:?}");
        if !is_mended {
            sim.start(A);
        }
        sim.run_for(seconds(10));
        assert_eq!(sim.consume(scans), PARCELS);
    }
}

#[test]
fn a_broker_is_not_removed_while_it_may_have_a_batch_that_every_running_replica_lacks() {
    for has_leader in [true, false] {
        let (mut sim, scans, mut truck) = three_replicas();
        PARCELS.iter().for_each(|value| _ = sim.write(&truck.pack(value)));
        sim.run_for(seconds(5));
        let batch = sim.consume_batches(scans).remove(2);
        let lost = sim.disk_holding(scans, C);
        if has_leader {
            [A, C, B].into_iter().for_each(|node| {
                sim.stop(node);
                sim.run_until(|sim| !sim.is_running(node));
            });
        } else {
            [A, B, C].into_iter().for_each(|node| sim.kill(node, Crash));
        }
        sim.wipe(lost);
        corrupt(&mut sim, scans, B, &batch, &[0]);
        [B, C].into_iter().for_each(|node| sim.start(node));
        sim.run_for(seconds(20));
        assert_eq!(sim.leader(scans).is_some(), has_leader);

        assert!(!advice(&mut sim, B).contains("no known loss"));
        let refusal = sim.operate(Operation::RemoveBroker(A)).unwrap_err();
        assert!(refusal.message.contains("only complete replica"), "{refusal:?}");
        let former = sim.active_controller();
        sim.kill(former.unwrap(), Crash);
        sim.run_until(|sim| sim.active_controller().is_some_and(|it| Some(it) != former));
        for _ in 0..30 {
            let operations = vec![Operation::RemoveBroker(A)];
            sim.ask(B, Request::Operate { operations, dry_run: false });
            sim.run_for(millis(50));
        }
        assert!(sim.cluster().broker(A).is_some(), "a new active controller removed it");

        start_all(&mut sim);
        resume_without_empty_disks(&mut sim);
        sim.run_until_settled();
        assert_eq!(sim.consume(scans), PARCELS);
    }
}

/// Only [`A`] has all of [`PARCELS`]. The others have reported their gap, and all three are down.
fn all_down_after_a_gap_was_reported() -> (Sim, PartitionId) {
    let (mut sim, scans, mut truck) = three_replicas_in(Setup { brokers: 4, ..Setup::default() });
    stop(&mut sim, D);
    PARCELS.iter().for_each(|value| _ = sim.write(&truck.pack(value)));
    sim.run_for(seconds(5));
    let (batch, lost) = (sim.consume_batches(scans).remove(2), sim.disk_holding(scans, C));
    [A, C, B].into_iter().for_each(|node| stop(&mut sim, node));
    sim.wipe(lost);
    corrupt(&mut sim, scans, B, &batch, &[0]);
    [B, C].into_iter().for_each(|node| sim.start(node));
    sim.run_for(seconds(20));
    [C, B].into_iter().for_each(|node| stop(&mut sim, node));
    sim.start(D);
    sim.run_for(seconds(5));
    (sim, scans)
}

fn is_a_removed(sim: &mut Sim) -> bool {
    let operations = vec![Operation::RemoveBroker(A)];
    sim.ask(D, Request::Operate { operations, dry_run: false });
    sim.run_for(seconds(2));
    sim.cluster().broker(A).is_none()
}

#[test]
fn nor_while_the_replicas_that_lack_it_are_down_until_the_operator_gives_it_up() {
    let (mut sim, scans) = all_down_after_a_gap_was_reported();

    assert!(!is_a_removed(&mut sim), "the only complete replica was removed");

    [B, C].into_iter().for_each(|node| sim.start(node));
    sim.run_for(seconds(20));
    sim.checks.expect_loss_before(scans, Offset::new(3));
    elect_unclean(&mut sim, scans);
    sim.run_for(seconds(5));
    [C, B].into_iter().for_each(|node| stop(&mut sim, node));
    assert!(is_a_removed(&mut sim));
}

#[test]
fn nor_while_only_a_replica_runs_that_was_released_before_that_batch() {
    let (mut sim, scans, mut truck) = three_replicas_in(Setup { brokers: 4, ..Setup::default() });
    [D, C].into_iter().for_each(|node| stop(&mut sim, node));
    PARCELS.iter().for_each(|value| _ = sim.write(&truck.pack(value)));
    sim.run_for(seconds(5));
    let batch = sim.consume_batches(scans).remove(2);
    [A, B].into_iter().for_each(|node| stop(&mut sim, node));
    corrupt(&mut sim, scans, B, &batch, &[0]);
    sim.start(B);
    sim.run_for(seconds(20));
    stop(&mut sim, B);
    [C, D].into_iter().for_each(|node| sim.start(node));
    sim.run_for(seconds(5));

    assert!(!is_a_removed(&mut sim), "the only complete replica was removed");
}

#[test]
fn nor_if_a_replica_that_is_down_and_was_released_had_reported_another_gap() {
    let (mut sim, scans, mut truck) = three_replicas_in(Setup { brokers: 4, ..Setup::default() });
    stop(&mut sim, D);
    sim.lose(is_backfill);
    let mut report_a_gap = |sim: &mut Sim, node, stopping: &[NodeId], offset| {
        PARCELS.iter().for_each(|value| _ = sim.write(&truck.pack(&format!("{value} {offset}"))));
        sim.run_for(seconds(5));
        let batch = sim.consume_batches(scans).remove(offset);
        stopping.iter().for_each(|&node| stop(sim, node));
        corrupt(sim, scans, node, &batch, &[0]);
        sim.start(node);
        sim.run_for(seconds(20));
        stop(sim, node);
    };
    report_a_gap(&mut sim, C, &[C], 2);
    report_a_gap(&mut sim, B, &[A, B], 7);
    sim.start(D);
    sim.run_for(seconds(5));

    assert!(!is_a_removed(&mut sim), "the only complete replica was removed");
}

fn change_active_controller(sim: &mut Sim) {
    let former = sim.active_controller();
    sim.kill(former.unwrap(), Crash);
    sim.run_until(|sim| sim.active_controller().is_some_and(|it| Some(it) != former));
    sim.run_for(seconds(5));
}

#[test]
fn nor_if_the_active_controller_has_changed_since_they_went_down() {
    let (mut sim, _) = all_down_after_a_gap_was_reported();
    change_active_controller(&mut sim);

    assert!(!is_a_removed(&mut sim), "the only complete replica was removed");
}

#[test]
fn nor_if_only_one_of_them_has_reported_its_gap_to_the_new_active_controller() {
    for node in [B, C] {
        let (mut sim, _) = all_down_after_a_gap_was_reported();
        change_active_controller(&mut sim);
        sim.start(node);
        sim.run_for(seconds(10));
        assert!(!is_a_removed(&mut sim), "the only complete replica was removed");

        stop(&mut sim, node);

        assert!(!is_a_removed(&mut sim), "the only complete replica was removed");
    }
}

#[test]
fn nor_if_they_reported_it_while_the_partition_had_no_leader() {
    let (mut sim, scans, mut truck) = three_replicas_in(Setup { brokers: 4, ..Setup::default() });
    PARCELS.iter().for_each(|value| _ = sim.write(&truck.pack(value)));
    sim.run_for(seconds(5));
    let (batch, lost) = (sim.consume_batches(scans).remove(2), sim.disk_holding(scans, C));
    [A, B, C].into_iter().for_each(|node| sim.kill(node, Crash));
    sim.wipe(lost);
    corrupt(&mut sim, scans, B, &batch, &[0]);
    sim.start(B);
    sim.run_for(seconds(20));
    sim.start(C);
    sim.run_for(seconds(5));
    assert_eq!(sim.leader(scans), None);
    [C, B].into_iter().for_each(|node| stop(&mut sim, node));

    assert!(!is_a_removed(&mut sim), "the only complete replica was removed");
}

#[test]
fn one_of_three_dead_holders_is_removed_once_another_has_reported_that_it_lacks_nothing() {
    for has_failed_over in [false, true] {
        let (mut sim, scans, mut truck) =
            three_replicas_in(Setup { brokers: 4, ..Setup::default() });
        PARCELS.iter().for_each(|value| _ = sim.write(&truck.pack(value)));
        sim.run_for(seconds(5));
        [A, B, C].into_iter().for_each(|node| sim.kill(node, Crash));
        sim.run_for(seconds(5));
        if has_failed_over {
            change_active_controller(&mut sim);
            assert!(!is_a_removed(&mut sim));
            sim.start(B);
            sim.run_for(seconds(5));
        }

        assert!(is_a_removed(&mut sim));

        [B, C].into_iter().filter(|&it| it == C || !has_failed_over).for_each(|it| sim.start(it));
        sim.run_for(seconds(20));
        assert_eq!(sim.consume(scans), PARCELS);
    }
}

#[test]
fn a_partition_resumes_without_a_broker_whose_removal_another_partition_holds_up() {
    let (mut sim, scans, mut truck) = three_replicas_in(Setup { brokers: 4, ..Setup::default() });
    sim.create_partition([A]);
    sim.write(&truck.pack("parcel"));
    sim.run_for(seconds(5));
    [A, B, C].into_iter().for_each(|node| sim.kill(node, Crash));
    sim.run_for(seconds(5));
    [B, C].into_iter().for_each(|node| sim.start(node));
    sim.run_for(seconds(5));
    assert_eq!(sim.leader(scans), None);

    let advice = advice(&mut sim, D);

    assert!(!is_a_removed(&mut sim));
    assert!(advice.contains("`hawser resume --without 1`, with no known loss"), "{advice}");
    resume_without(&mut sim, [A]);
    assert_eq!(sim.consume(scans), ["parcel"]);
}

fn advice(sim: &mut Sim, node: NodeId) -> String {
    status(sim, node).under_replicated.into_iter().flat_map(|it| it.waiting_for).collect()
}

/// All of [`PARCELS`] are acknowledged, and only [`A`] has noted that when every broker crashes.
fn crash_before_the_followers_hear_of_the_commit() -> (Sim, PartitionId) {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.run_until_settled();
    let unheard = sim.hold(|packet| packet.to == A && is_pull(packet));
    let parcels = PARCELS.map(|value| truck.pack(value));
    let pending = Vec::from_iter(parcels.iter().zip(1..).map(|(parcel, end)| {
        let pending = sim.send(A, parcel);
        sim.run_until(|sim| sim.on_disk(scans, A) == end);
        pending
    }));
    sim.run_until(|sim| [B, C].iter().all(|&node| sim.on_disk(scans, node) == 5));
    let untold = sim.lose(is_feed);
    sim.clear(unheard);
    pending.iter().for_each(|it| _ = sim.receipt(it).unwrap());
    sim.send(A, &truck.pack("carries the high watermark"));
    sim.run_until(|sim| sim.on_disk(scans, A) == 6);
    [A, B, C].into_iter().for_each(|node| sim.kill(node, Crash));
    sim.clear(untold);
    (sim, scans)
}

#[test]
fn a_leader_fills_its_gap_with_a_batch_that_a_corrupt_one_had_severed_from_a_follower() {
    let (mut sim, scans) = crash_before_the_followers_hear_of_the_commit();
    corrupt_in_journal(&mut sim, scans, A, &[3]);
    corrupt_in_journal(&mut sim, scans, B, &[1]);
    corrupt_in_journal(&mut sim, scans, C, &[0, 3]);

    start_all(&mut sim);
    sim.run_until_settled();

    assert_eq!(sim.consume(scans)[..5], PARCELS);
    sim.audit();
}

#[test]
fn bad_sectors_in_three_journals_without_outlines_cost_no_record() {
    let (mut sim, scans, mut truck) = three_replicas_in(never_sorting(Setup::default()));
    let values = Vec::from_iter((10..22).map(|number| format!("parcel-{number}")));
    values.iter().for_each(|value| _ = sim.write(&truck.pack(value)));
    for (node, place) in [(A, 2), (B, 5), (C, 8)] {
        sim.kill(node, Crash);
        let disk = sim.disk_holding(scans, node);
        let (name, position) = find(&mut sim, disk, ".journal", values[place].as_bytes());
        sim.damage(disk, &name, position as u64, Damage::BlankBlock);
        let outlines = sim.drive(disk).files.files().into_iter().map(|(name, _)| name);
        for name in outlines.filter(|name| name.ends_with(".outline")) {
            sim.damage(disk, &name, 0, Damage::Deletion);
        }
    }
    start_all(&mut sim);
    sim.run_for(seconds(10));

    let told = elect_unclean(&mut sim, scans);
    sim.run_until_settled();

    assert_eq!(sim.consume(scans), values, "{told}");
}

#[test]
fn the_removal_of_a_broker_does_not_end_while_it_has_a_record_that_no_other_can_read() {
    let mut setup = short_memory(4);
    setup.storage.scrub_bytes_per_second = 0;
    let mut sim = Sim::with(setup);
    let scans = sim.create_partition([B, A]);
    let mut truck = sim.sender(scans);
    let written = write_history(&mut sim, &mut truck, 20);
    let batch = sim.consume_batches(scans).remove(3);
    sim.run_for(seconds(5));
    stop(&mut sim, A);
    corrupt(&mut sim, scans, B, &batch, &[0]);
    sim.run_for(seconds(3));

    sim.operate(Operation::RemoveBroker(A)).unwrap();
    sim.run_for(seconds(10));

    let waiting = status(&mut sim, B);
    assert_eq!(waiting.removals, [Removal { broker: A, replicas: 1, held_up: 1 }]);
    let advice = &waiting.under_replicated[0].waiting_for;
    assert!(
        advice.iter().any(|it| it.starts_with("the removed broker 1 to be started")),
        "{advice:?}"
    );

    sim.start(A);
    sim.run_until_settled();
    assert_eq!(status(&mut sim, B).removals, []);
    assert_eq!(sim.consume(scans), written);
}
