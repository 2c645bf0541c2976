//! Who counts toward commit, and who may lead.

use hawser_protocol::peer::admin::{ConfigChange, Edit, Request};

use hawser_protocol::kafka::messages::ElectLeadersRequest;

use crate::stage::*;

#[test]
fn a_replica_joins_only_with_all_that_earlier_leaders_committed() {
    let (mut sim, scans, mut truck) = three_replicas();
    lose_follower(&mut sim, scans, C);
    sim.write(&truck.pack("kept"));

    // B takes over without knowing that anything has committed.
    sim.kill(A, Crash);
    sim.start(C);
    sim.run_until(|sim| sim.state(scans, C) == Some(InSync));

    assert_eq!(sim.on_disk(scans, C), 1);
}

#[test]
fn commit_waits_for_a_joiner_whose_admission_is_in_doubt() {
    let (mut sim, scans, mut truck) = three_replicas();
    lose_follower(&mut sim, scans, C);
    let proposal = sim.hold(proposes_a_joiner);
    sim.start(C);
    sim.run_until(|sim| !sim.held(proposal).is_empty());

    // The controller admits C, and so could elect it. A does not hear of that.
    sim.lose(|packet| packet.to == A && matches!(packet.message, Some(Message::ToBroker(_))));
    sim.lose(|packet| packet.to == C && is_feed(packet));
    sim.clear(proposal);
    let pending = sim.send(A, &truck.pack("waits"));
    sim.run_for(millis(500));

    assert_eq!(sim.state(scans, C), Some(InSync));
    assert_eq!((sim.on_disk(scans, A), sim.on_disk(scans, B)), (1, 1));
    assert!(!pending.is_answered());
}

#[test]
fn a_late_proposal_does_not_admit_a_broker_that_has_since_lost_its_data() {
    let (mut sim, scans, mut truck) = three_replicas();
    let disk = sim.disk_holding(scans, C);
    let empty_log = sim.back_up(disk);
    lose_follower(&mut sim, scans, C);
    sim.write(&truck.pack("kept"));
    let proposal = sim.hold(proposes_a_joiner);
    sim.start(C);
    sim.run_until(|sim| !sim.held(proposal).is_empty());

    sim.kill(C, Crash);
    sim.restore_image(disk, &empty_log);
    sim.lose(|packet| packet.to == C && is_feed(packet));
    sim.start(C);
    sim.run_until(|sim| sim.is_ready(C));
    sim.clear(proposal);
    sim.run_for(seconds(1));

    assert_eq!(sim.state(scans, C), Some(Behind));
    sim.clear_all();
    sim.audit();
}

#[test]
fn a_leader_that_cannot_hear_resigns_and_evicts_nobody() {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.lose(|packet| packet.to == A && is_pull(packet));
    sim.send(A, &truck.pack("slow"));

    sim.run_until(|sim| {
        assert_eq!([sim.state(scans, B), sim.state(scans, C)], [Some(InSync); 2]);
        sim.leader(scans) != Some(A)
    });
    assert_eq!(sim.consume(scans), ["slow"]);
}

#[test]
fn the_last_in_sync_replica_does_not_win_with_a_shortened_log() {
    let (mut sim, scans, mut truck) = three_replicas();
    let disk = sim.disk_holding(scans, A);
    lose_follower(&mut sim, scans, C);
    let empty_log = sim.back_up(disk);
    sim.write(&truck.pack("kept"));

    // Alone, A takes no writes, so B still has everything.
    sim.kill(B, Crash);
    sim.run_until(|sim| sim.state(scans, B) == Some(Eligible));
    sim.run_for(millis(50));
    assert_eq!(sim.write_at(A, &truck.pack("refused")), Err(ErrorCode::NotEnoughReplicas));

    sim.kill(A, PowerLoss);
    sim.restore_image(disk, &empty_log);
    sim.start(A);
    sim.start(C);
    sim.run_for(seconds(60));
    assert_eq!(sim.leader(scans), None);

    sim.start(B);
    assert_eq!(sim.consume(scans), ["kept"]);
    sim.audit();
}

#[test]
fn lowering_the_minimum_takes_the_claim_from_a_replica_that_is_left_behind() {
    let (mut sim, scans, mut truck) = three_replicas_in(Setup { brokers: 4, ..Setup::default() });
    lose_follower(&mut sim, scans, C);
    sim.kill(B, Crash);
    sim.run_until(|sim| sim.state(scans, B) == Some(Eligible));

    let edits = vec![("min.insync.replicas".to_owned(), Edit::Set("1".to_owned()))];
    let topics = vec![ConfigChange { topic: scans.topic, replace_all: false, edits }];
    sim.ask(A, Request::AlterTopics { topics, validate_only: false });
    sim.write(&truck.pack("only on A"));

    sim.kill(A, Crash);
    sim.start(B);
    sim.run_for(seconds(60));
    assert_eq!((sim.leader(scans), sim.state(scans, B)), (None, Some(Behind)));
}

#[test]
fn neither_a_busy_follower_nor_an_idle_one_is_put_out() {
    // C is within the margin, or it would leave for being much slower than its peers.
    let mut setup = Setup::default();
    setup.broker.slow_replica_margin = millis(500);
    let (mut sim, scans, mut truck) = three_replicas_in(setup);
    let version = sim.partition(scans).version;

    // Writes come faster than C fsyncs, so it is never level with the leader's end.
    let disk = sim.disk_holding(scans, C);
    sim.drive(disk).pace = Pace::Slow(millis(100));
    for number in 0..300 {
        let parcel = sim.sender(scans).pack(&number.to_string());
        sim.send(A, &parcel);
        sim.run_for(millis(20));
    }
    sim.run_for(seconds(60));
    sim.write(&truck.pack("after a rest"));

    assert_eq!(sim.partition(scans).version, version);
}

#[test]
fn the_third_replica_wins_when_two_are_wiped() {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.write(&truck.pack("kept"));
    sim.kill(A, Blackout);
    for node in [A, B] {
        let disk = sim.disk_holding(scans, node);
        sim.wipe(disk);
    }
    start_all(&mut sim);
    resume_without_empty_disks(&mut sim);

    assert_eq!(sim.consume(scans), ["kept"]);
    sim.audit();
}

#[test]
fn a_partition_waits_rather_than_follow_a_replica_that_was_behind() {
    let (mut sim, scans, mut truck) = three_replicas();
    lose_follower(&mut sim, scans, C);
    sim.write(&truck.pack("on A and B"));
    for node in [A, B] {
        let disk = sim.disk_holding(scans, node);
        sim.kill(node, Crash);
        sim.wipe(disk);
    }
    start_all(&mut sim);
    sim.run_for(seconds(60));

    assert_eq!(sim.leader(scans), None);
}

#[test]
fn a_cleanly_stopped_replica_leads_at_once_but_a_crashed_one_is_compared_first() {
    for (clean, state) in [(true, InSync), (false, Doubtful)] {
        let (mut sim, scans, _) = three_replicas();
        lose_follower(&mut sim, scans, C);
        if clean {
            sim.stop(B)
        } else {
            sim.kill(B, Crash)
        }
        sim.run_until(|sim| !sim.is_running(B));
        sim.kill(A, Crash);
        sim.start(B);
        sim.run_for(seconds(5));

        assert_eq!(sim.state(scans, B), Some(state));
    }
}

#[test]
fn a_new_leader_serves_the_gap_of_a_follower_that_knows_more_to_be_committed() {
    let (mut sim, scans, mut truck) = three_replicas_in(short_memory(3));
    lose_follower(&mut sim, scans, C);
    write_history(&mut sim, &mut truck, 5);

    // C jumps to the commit point, which B never hears of, and A dies before filling C's gap.
    sim.lose(|packet| packet.to == B && is_feed(packet) || is_backfill(packet));
    sim.start(C);
    sim.run_until(|sim| sim.on_disk(scans, C) == 5);
    sim.kill(A, Crash);
    sim.clear_all();

    // B can commit nothing without C, and C cannot join without what B has.
    assert_eq!(sim.write(&truck.pack("unstuck")), 5);
}

#[test]
fn kafkas_unclean_election_discards_nothing_while_every_replica_is_down() {
    const UNCLEAN: i8 = 1;
    let (mut sim, scans, mut truck) = three_replicas_in(Setup { brokers: 4, ..Setup::default() });
    sim.write(&truck.pack("kept"));
    [A, B, C].into_iter().for_each(|node| sim.kill(node, Crash));
    sim.run_for(seconds(5));

    let everywhere = ElectLeadersRequest::default().with_topic_partitions(None);
    let response = sim.request(D, &everywhere.with_election_type(UNCLEAN), 2).unwrap();

    let code = response.replica_election_results[0].partition_result[0].error_code;
    assert_eq!(code, ErrorCode::EligibleLeadersNotAvailable.code());
    start_all(&mut sim);
    assert_eq!(sim.consume(scans), ["kept"]);
}

#[test]
fn a_suspect_replica_is_not_let_go_on_the_word_of_one_that_has_died_silently() {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.write(&truck.pack("kept"));
    sim.run_for(seconds(2));
    cut_off(&mut sim, B);
    sim.kill(C, Crash);
    sim.run_for(millis(300));

    for node in [A, B] {
        let disk = sim.disk_holding(scans, node);
        sim.kill(node, PowerLoss);
        sim.wipe(disk);
    }
    sim.clear_all();
    start_all(&mut sim);
    resume_without_empty_disks(&mut sim);

    assert_eq!(sim.consume(scans), ["kept"]);
    sim.audit();
}

/// The simulator found this as seed 1000003300003154.
#[test]
fn joins_that_are_refused_again_and_again_hold_up_no_other() {
    let mut setup = Setup::default();
    setup.broker.slice_replicas = 1;
    let (mut sim, scans, _) = three_replicas_in(setup);
    let billing = sim.create_partition([A, B]);
    // The controller finds C cut off. A last heard that it had caught up, and so keeps proposing it.
    sim.run_for(seconds(1));
    sim.lose(|packet| [(C, A), (C, B), (B, C)].contains(&(packet.from, packet.to)));
    sim.run_until(|sim| sim.state(scans, C) != Some(InSync));
    sim.run_for(seconds(2));

    lose_follower(&mut sim, billing, B);
    sim.start(B);
    sim.run_for(seconds(10));

    assert_eq!(sim.state(billing, B), Some(InSync));
}

#[test]
fn a_write_to_an_idle_partition_does_not_wait_for_its_turn_in_a_large_failover() {
    let mut setup = Setup { disks_per_broker: 1, ..Setup::default() };
    setup.controller.slice_partitions = 1;
    let mut sim = Sim::with(setup);
    let idle = [(); 100].map(|()| sim.create_partition([A, B, C]));
    let scans = sim.create_partition([A, B, C]);
    let mut truck = sim.sender(scans);
    sim.run_for(seconds(3));

    sim.kill(C, Crash);
    sim.run_until(|sim| !sim.cluster().is_up(C));
    sim.write(&truck.pack("urgent"));

    let waiting = idle.into_iter().filter(|&it| sim.state(it, C) == Some(InSync)).count();
    assert!(waiting > 90, "the write waited until only {waiting} partitions were left");
    sim.run_until(|sim| idle.iter().all(|&it| sim.state(it, C) != Some(InSync)));
    assert_eq!(sim.consume(scans), ["urgent"]);
}
