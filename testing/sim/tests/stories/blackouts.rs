//! Every holder of a partition crashes, and some come back late, old, empty or not at all.

use std::cell::Cell;
use std::rc::Rc;

use hawser_model::Offset;
use hawser_protocol::batch::Batch;
use hawser_protocol::peer::admin::Place;
use hawser_protocol::peer::control::FromBroker;
use hawser_sim::clients::TopicPlan;
use hawser_sim::clients::requests::{self, NO_EPOCH, Want};

use crate::stage::*;
use crate::unclean::elect_unclean;
use crate::witnesses::back_up_unnoticed;

/// "first" and "second" are acknowledged, the power fails, and the disks of `old` lose the second.
pub fn after_a_blackout(setup: Setup, old: &[NodeId]) -> (Sim, PartitionId, [Bay; 3]) {
    let (mut sim, scans, _) = three_replicas_in(setup);
    let disks = [A, B, C].map(|node| sim.disk_holding(scans, node));
    sim.write(&Parcel::plain(scans, "first"));
    let backups: Vec<_> = old.iter().map(|&it| back_up_unnoticed(&mut sim, scans, it)).collect();
    sim.write(&Parcel::plain(scans, "second"));
    sim.kill(A, Blackout);
    sim.clear_all();
    for (&node, backup) in old.iter().zip(&backups) {
        sim.restore_image(sim.disk_holding(scans, node), backup);
    }
    (sim, scans, disks)
}

pub fn start_all_but(sim: &mut Sim, absent: NodeId) {
    sim.nodes().filter(|&node| node != absent).for_each(|node| sim.start(node));
}

fn advice(sim: &mut Sim) -> String {
    status(sim, A).offline_causes.into_iter().map(|it| it.text).collect()
}

#[test]
fn an_old_disk_does_not_lead_while_the_intact_ones_cannot_be_opened() {
    let (mut sim, scans, disks) = after_a_blackout(Setup::default(), &[A]);
    disks[1..].iter().for_each(|&disk| sim.break_disk(disk, Fault::Eio));
    start_all(&mut sim);
    sim.run_for(seconds(600));
    assert_eq!(sim.leader(scans), None);

    for &disk in &disks[1..] {
        sim.heal_disk(disk);
        sim.reopen(disk);
    }

    assert_eq!(sim.consume(scans), ["first", "second"]);
    assert_eq!(sim.write(&Parcel::plain(scans, "third")), 2);
    sim.audit();
}

#[test]
fn two_old_disks_do_not_outvote_the_intact_one_however_late_it_is() {
    let (mut sim, scans, _) = after_a_blackout(Setup::default(), &[A, B]);
    start_all_but(&mut sim, C);
    sim.run_for(seconds(600));
    assert_eq!(sim.leader(scans), None);

    sim.start(C);

    assert_eq!(sim.consume(scans), ["first", "second"]);
    assert_eq!(sim.write(&Parcel::plain(scans, "third")), 2);
    sim.audit();
}

#[test]
fn the_status_names_the_removal_that_ends_a_wait_and_offers_no_loss() {
    let (mut sim, scans, disks) = after_a_blackout(Setup { brokers: 4, ..Setup::default() }, &[]);
    sim.destroy_disk(disks[1]);
    start_all_but(&mut sim, C);
    assert!(sim.recover_controllers(None));
    sim.run_for(seconds(60));

    let advice = advice(&mut sim);
    assert!(advice.contains("`hawser remove-disk 2 "), "{advice}");
    assert!(advice.contains("`hawser remove-broker 3`") && !advice.contains("unclean"), "{advice}");
    let disk = sim.replica_on(scans, B).unwrap().disk;
    sim.operate(Operation::RemoveDisk(Place { broker: B, disk })).unwrap();
    sim.operate(Operation::RemoveBroker(C)).unwrap();

    assert_eq!(sim.consume(scans), ["first", "second"]);
    assert_eq!(sim.write(&Parcel::plain(scans, "third")), 2);
}

#[test]
fn a_lone_survivor_that_is_said_to_be_restored_uses_no_offset_that_it_may_have_lost() {
    let (mut sim, scans, disks) = after_a_blackout(short_memory(3), &[A]);
    disks[1..].iter().for_each(|&disk| sim.wipe(disk));
    sim.checks.expect_loss_from(scans, Offset::new(1));
    start_all(&mut sim);
    resume_as_restored(&mut sim);
    sim.run_until_settled();

    let end = sim.end_offset_at(A, scans).unwrap();
    let skipped = status(&mut sim, A).skipped_offsets.remove(0);
    assert!(end > 1 << 32 && (skipped.from, skipped.to) == (1, end), "{skipped:?}");
    for from in [1, 2, end / 2, end - 1] {
        let mut position = from;
        while position < end {
            // A client may go by either end of an empty batch.
            let last = sim.fetch_at(A, scans, position).unwrap().pop().unwrap().header;
            assert!(last.base.get() >= position && last.contents.span == 1, "{last:?}");
            position = last.end().get();
        }
    }
    assert_eq!(sim.write(&Parcel::plain(scans, "third")), end);
    assert_eq!(sim.consume(scans), ["first", "third"]);
    sim.audit();
}

/// The first offset of each batch that a sessionless fetch is given, if it takes only 100 bytes.
fn bases_fetched(sim: &mut Sim, scans: PartitionId, offset: u64, version: i16) -> Vec<u64> {
    let want = Want { offset: Offset::new(offset), leader_epoch: NO_EPOCH, max_bytes: 100 };
    let request = requests::fetch(&[(&sim.target(scans), want)], millis(100));
    let data = sim.request(A, &request, version).unwrap().responses.remove(0).partitions.remove(0);
    let batches = Batch::parse_all(data.records.unwrap()).unwrap();
    batches.iter().map(|it| it.header.base.get()).collect()
}

#[test]
fn skipped_offsets_are_sent_as_an_empty_batch_only_at_the_end_and_never_to_kafka_go() {
    for setup in [Setup::default(), short_memory(3)] {
        let (mut sim, scans, disks) = after_a_blackout(setup, &[A]);
        disks[1..].iter().for_each(|&disk| sim.wipe(disk));
        sim.checks.expect_loss_from(scans, Offset::new(1));
        start_all(&mut sim);
        resume_as_restored(&mut sim);
        sim.run_until_settled();

        let end = sim.end_offset_at(A, scans).unwrap();
        assert_eq!(bases_fetched(&mut sim, scans, 1, 11), [end - 1]);
        assert_eq!(bases_fetched(&mut sim, scans, 1, 10), [0; 0]);
        sim.write(&Parcel::plain(scans, &"x".repeat(5000)));
        for version in [10, 11] {
            assert_eq!(bases_fetched(&mut sim, scans, 1, version), [end]);
        }
    }
}

#[test]
fn a_survivor_that_loses_its_skip_does_not_use_the_offsets_after_that_again() {
    let (mut sim, scans, disks) = after_a_blackout(Setup::default(), &[]);
    let backup = sim.back_up(disks[0]);
    disks[1..].iter().for_each(|&disk| sim.wipe(disk));
    start_all(&mut sim);
    resume_as_restored(&mut sim);
    let used = sim.write(&Parcel::plain(scans, "third"));

    let others = [B, C].map(|node| sim.bays(node).collect::<Vec<_>>()).concat();
    sim.kill(A, Blackout);
    others.into_iter().for_each(|disk| sim.wipe(disk));
    sim.restore_image(disks[0], &backup);
    sim.checks.expect_loss_from(scans, Offset::new(2));
    start_all(&mut sim);
    sim.go_on_without_emptied_brokers();
    sim.run_for(seconds(5));
    if sim.leader(scans).is_none() {
        elect_unclean(&mut sim, scans);
    }

    assert!(sim.write(&Parcel::plain(scans, "fourth")) > used + (1 << 32));
}

#[test]
fn a_plain_crash_skips_no_offset_whatever_the_replication_factor() {
    let mut sim = Sim::with_brokers(3);
    let all =
        [sim.create_partition([A]), sim.create_partition([A, B]), sim.create_partition([A, B, C])];
    for round in 0..2 {
        for id in all {
            assert_eq!(sim.write(&Parcel::plain(id, &format!("{round} of {id}"))), round);
        }
        sim.kill(A, Blackout);
        start_all(&mut sim);
    }
}

#[test]
fn an_unclean_election_names_the_offset_from_which_an_old_leader_may_differ() {
    let (mut sim, scans, _) = three_replicas();
    sim.write(&Parcel::plain(scans, "first"));
    sim.run_for(seconds(2));
    for value in ["never", "acknowledged"] {
        strand(&mut sim, A, &Parcel::plain(scans, value));
    }
    sim.kill(A, PowerLoss);
    sim.clear_all();
    assert_eq!(sim.write(&Parcel::plain(scans, "lost")), 1);
    let disks = [B, C].map(|node| sim.disk_holding(scans, node));
    sim.kill(B, Blackout);
    disks.into_iter().for_each(|disk| sim.wipe(disk));
    start_all(&mut sim);
    sim.run_for(seconds(5));

    sim.checks.expect_loss_from(scans, Offset::new(1));
    let told = elect_unclean(&mut sim, scans);

    assert!(told.contains("records from offset 1 on may be lost"), "{told}");
    assert!(sim.write(&Parcel::plain(scans, "new")) > 1 << 32);
}

#[test]
fn a_producer_whose_last_batches_were_skipped_goes_on_but_one_that_skips_a_sequence_does_not() {
    let (mut sim, scans, mut truck) = three_replicas();
    let (mut van, disks) = (sim.sender(scans), [A, B, C].map(|node| sim.disk_holding(scans, node)));
    sim.write(&truck.pack("first"));
    let backup = back_up_unnoticed(&mut sim, scans, A);
    [truck.pack("lost"), van.pack("lost too")].iter().for_each(|parcel| _ = sim.write(parcel));
    sim.kill(A, Blackout);
    sim.clear_all();
    sim.restore_image(disks[0], &backup);
    disks[1..].iter().for_each(|&disk| sim.wipe(disk));
    sim.checks.expect_loss_from(scans, Offset::new(1));
    start_all(&mut sim);
    resume_as_restored(&mut sim);
    sim.run_for(seconds(15));

    for other_records in ["a", "b", "c", "d"] {
        assert!(sim.write_at(A, &{ truck }.pack(other_records)).is_err());
    }
    [truck.pack("next"), van.pack("next too")].iter().for_each(|parcel| _ = sim.write(parcel));

    truck.pack("never sent");
    let refused = sim.write_at(A, &truck.pack("out of order"));
    assert_eq!(refused, Err(ErrorCode::OutOfOrderSequenceNumber));
    assert_eq!(sim.consume(scans), ["first", "next", "next too"]);
}

/// After a blackout only [`C`] has the records.
fn restore_all_but_c(setup: Setup) -> (Sim, PartitionId) {
    let (mut sim, scans, _) = three_replicas_in(setup);
    let backups = [A, B].map(|node| back_up_unnoticed(&mut sim, scans, node));
    // A follower's disk notes each commit with a later batch.
    for value in ["only", "on", "C"] {
        sim.write(&Parcel::plain(scans, value));
    }
    sim.kill(A, Blackout);
    sim.clear_all();
    for (node, backup) in [A, B].into_iter().zip(&backups) {
        sim.restore_image(sim.disk_holding(scans, node), backup);
    }
    (sim, scans)
}

/// A and B have lost three records, and go on without C, since the operator accepts that.
fn with_records_only_on_c(setup: Setup) -> (Sim, PartitionId) {
    let (mut sim, scans) = restore_all_but_c(setup);
    sim.checks.expect_loss_from(scans, Offset::ZERO);
    start_all_but(&mut sim, C);
    resume_as_restored(&mut sim);
    sim.write(&Parcel::plain(scans, "after the skip"));
    (sim, scans)
}

#[test]
fn an_unclean_election_names_the_offsets_that_it_skips_after_an_earlier_skip() {
    let (mut sim, scans) = with_records_only_on_c(Setup::default());
    let first = resumed_at(&sim, scans);
    sim.run_for(seconds(2));
    sim.kill(A, Blackout);
    start_all_but(&mut sim, B);
    sim.run_for(seconds(5));
    sim.checks.expect_loss_from(scans, Offset::new(first + 1));

    let told = elect_unclean(&mut sim, scans);

    let second = sim.write(&Parcel::plain(scans, "after the second skip"));
    assert_eq!(second / 1_000_000_000, 21);
    let skipped = format!("offsets {} to {} are skipped", first + 1, second - 1);
    assert!(told.contains(&skipped), "{told}");
}

#[test]
fn no_replica_is_backfilled_with_the_records_of_one_that_was_passed_over() {
    let (mut sim, scans) = with_records_only_on_c(short_memory(4));
    // The controller would have C's replica rebuilt, if it heard of its conflict.
    sim.lose(|packet| match &packet.message {
        Some(Message::ToController(FromBroker::Heartbeat(it))) => {
            it.replicas.iter().any(|it| it.in_conflict)
        }
        _ => false,
    });
    sim.start(C);
    sim.run_for(seconds(2));

    // Backfill then asks for a whole batch of the skip at once.
    configure(&mut sim, A, scans, "segment.bytes", "2000000000");

    // Only C is left to ask for the offsets that its own records have.
    sim.lose(|packet| {
        matches!(&packet.message, Some(Message::RangeRequest(it)) if it.range.start.get() < 3 && packet.to != C)
    });
    reassign(&mut sim, scans, [A, B, D]);
    sim.run_for(seconds(60));
    sim.clear_all();

    sim.run_until_settled();
    [A, B].into_iter().for_each(|node| sim.stop(node));
    sim.run_until(|sim| sim.leader(scans) == Some(D));
    assert_eq!(sim.consume(scans), ["after the skip"]);
}

#[test]
fn a_replica_that_was_passed_over_follows_again_once_its_offsets_are_deleted() {
    let (mut sim, scans) = with_records_only_on_c(Setup::default());
    let request =
        requests::delete_records(&sim.target(scans), Offset::new(resumed_at(&sim, scans)));
    sim.request(sim.leader(scans).unwrap(), &request.with_timeout_ms(10_000), 2).unwrap();

    sim.start(C);
    sim.run_until_settled();

    assert_eq!(sim.consume(scans), ["after the skip"]);
    sim.audit();
}

#[test]
fn a_replica_that_was_passed_over_is_copied_once_it_leads() {
    let (mut sim, scans) = restore_all_but_c(Setup::default());
    let uncommitted = sim.lose(is_feed);
    start_all_but(&mut sim, C);
    resume_as_restored(&mut sim);
    for node in [A, B] {
        let disk = sim.disk_holding(scans, node);
        sim.kill(node, PowerLoss);
        sim.wipe(disk);
    }
    sim.clear(uncommitted);

    start_all(&mut sim);
    resume_without_empty_disks(&mut sim);
    sim.run_until_settled();

    assert_eq!(sim.consume(scans), ["only", "on", "C"]);
    sim.audit();
}

#[test]
fn a_replica_that_is_no_holder_is_not_cut_back_to_an_older_one_that_is() {
    let (mut sim, scans, _) = three_replicas();
    let disks = [A, B, C].map(|node| sim.disk_holding(scans, node));
    let backup = back_up_unnoticed(&mut sim, scans, B);
    sim.write(&Parcel::plain(scans, "kept"));
    sim.kill(B, PowerLoss);
    sim.clear_all();
    let later = sim.back_up(disks[0]);
    sim.run_for(seconds(5));
    sim.kill(A, Blackout);

    // The controllers can tell that A's disk went back, but not that B's did.
    sim.restore_image(disks[0], &later);
    sim.restore_image(disks[1], &backup);
    sim.wipe(disks[2]);
    start_all(&mut sim);
    resume_without_empty_disks(&mut sim);

    assert_eq!(sim.consume(scans), ["kept"]);
}

#[test]
fn the_only_replica_waits_for_an_operator_if_the_end_of_its_journal_is_damaged() {
    let mut sim = Sim::with(never_sorting(Setup::default()));
    let scans = sim.create_partition([A]);
    let disk = sim.disk_holding(scans, A);
    sim.write(&Parcel::plain(scans, "kept"));
    sim.write(&Parcel::plain(scans, "damaged"));
    sim.kill(A, Crash);

    sim.corrupt_within(disk, ".journal", b"damaged");
    sim.checks.expect_loss_from(scans, Offset::new(1));
    sim.start(A);
    sim.run_for(seconds(60));
    assert_waits(&sim, scans, "`hawser elect-unclean ");
    elect_unclean(&mut sim, scans);

    assert!(sim.write(&Parcel::plain(scans, "new")) > 1 << 32);
    assert_eq!(sim.consume(scans), ["kept", "new"]);
}

#[test]
fn very_many_offline_partitions_are_not_reported_in_every_heartbeat_and_still_get_leaders() {
    let mut sim = Sim::with_brokers(12);
    let mut request = TopicPlan { name: "scans".into(), brokers: vec![A, B], ..Default::default() }
        .request()
        .with_timeout_ms(20_000);
    let assignments = &mut request.topics[0].assignments;
    *assignments = (0..4000).map(|it| assignments[0].clone().with_partition_index(it)).collect();
    assert_eq!(sim.request(A, &request, 7).unwrap().topics[0].error_code, 0);
    sim.run_for(seconds(3));
    [A, B].into_iter().for_each(|node| sim.kill(node, PowerLoss));
    sim.start(A);
    sim.run_for(seconds(5));
    assert_eq!(status(&mut sim, A).totals.offline, 4000);

    let reported = Rc::new(Cell::new(0));
    let count = Rc::clone(&reported);
    sim.lose(move |packet| {
        if let Some(Message::ToController(FromBroker::Heartbeat(it))) = &packet.message {
            count.set(count.get() + it.candidates.len());
        }
        false
    });
    sim.run_for(seconds(4));
    assert!((4000..=12 * 4000).contains(&reported.get()), "{}", reported.get());

    sim.start(B);
    sim.run_for(seconds(5));
    assert_eq!(status(&mut sim, A).totals.offline, 0);
}

#[test]
fn a_disk_is_not_gone_while_it_may_be_at_a_path_that_has_not_opened() {
    for hangs in [false, true] {
        let (mut sim, scans, disks) = after_a_blackout(Setup::default(), &[A, B]);
        let intact = sim.bays(C).find(|&it| it != disks[2]).unwrap();
        sim.swap_disks(C);
        match hangs {
            true => sim.drive(intact).pace = Pace::Hung,
            false => sim.break_disk(intact, Fault::Eio),
        }
        start_all(&mut sim);
        sim.run_for(seconds(60));
        assert_eq!(sim.leader(scans), None, "{hangs}");

        sim.drive(intact).pace = Pace::Normal;
        if !hangs {
            sim.heal_disk(intact);
            sim.reopen(intact);
        }

        assert_eq!(sim.consume(scans), ["first", "second"]);
        assert_eq!(sim.write(&Parcel::plain(scans, "third")), 2);
        sim.audit();
    }
}

#[test]
fn nor_is_a_disk_gone_that_cannot_be_opened_at_another_path_while_an_empty_one_is_at_its_own() {
    let (mut sim, scans, disks) = after_a_blackout(Setup::default(), &[]);
    let intact = sim.bays(C).find(|&it| it != disks[2]).unwrap();
    sim.swap_disks(C);
    sim.wipe(disks[2]);
    sim.break_disk(intact, Fault::Eio);
    start_all(&mut sim);
    sim.run_for(seconds(60));

    assert_eq!(sim.leader(scans), None, "an intact disk counts as gone");
}

#[test]
fn nor_is_a_disk_gone_when_the_one_that_it_replaced_is_mounted_at_its_path() {
    let (mut sim, scans, _) = three_replicas_in(Setup::default());
    sim.kill(C, PowerLoss);
    let bays = Vec::from_iter(sim.bays(C));
    let replaced = Vec::from_iter(bays.iter().map(|&it| sim.back_up(it)));
    bays.iter().for_each(|&it| sim.wipe(it));
    sim.start(C);
    sim.run_for(seconds(60));
    sim.write(&Parcel::plain(scans, "first"));
    sim.kill(A, Blackout);
    start_all_but(&mut sim, C);
    sim.run_for(seconds(60));
    assert_eq!(sim.leader(scans), None);

    bays.iter().zip(&replaced).for_each(|(&bay, disk)| sim.restore_image(bay, disk));
    sim.start(C);
    sim.run_for(seconds(60));

    assert_eq!(sim.leader(scans), None, "an intact disk counts as gone");
}

#[test]
fn an_emptied_disk_that_was_also_swapped_is_called_empty_whichever_opens_first() {
    for late in [0, 1].map(|index| Bay::Data(C, index)) {
        let (mut sim, scans, _) = three_replicas();
        let other = sim.create_partition([A, B, C]);
        let emptied = sim.disk_holding(scans, C);
        assert_ne!(sim.disk_holding(other, C), emptied);
        sim.write(&Parcel::plain(scans, "first"));
        sim.write(&Parcel::plain(scans, "second"));
        sim.kill(A, Blackout);
        sim.wipe(emptied);
        sim.swap_disks(C);
        sim.drive(late).pace = Pace::Hung;
        start_all(&mut sim);
        sim.run_for(seconds(10));
        sim.drive(late).pace = Pace::Normal;
        sim.run_for(seconds(10));

        assert_waits(&sim, scans, "`hawser resume --empty-disks`");
        resume_without_empty_disks(&mut sim);
        assert_eq!(sim.consume(scans), ["first", "second"]);
    }
}
