//! Holders that keep running while the controllers lose decisions, and what they can vouch for.

use hawser_protocol::peer::control::FromController::{Changes, Snapshot};

use crate::salvage::*;
use crate::stage::*;

/// The controllers are emptied and salvage the metadata. No follower catches up until the obstacle is cleared.
fn salvage_without_joins(sim: &mut Sim) -> ObstacleId {
    lose(sim, &CONTROLLERS);
    let unheard = sim.lose(proposes_a_joiner);
    start_all(sim);
    assert!(carries_on(sim));
    unheard
}

/// Has a holder restart with a disk that never opens.
fn fail_disk(sim: &mut Sim, scans: PartitionId, node: NodeId) -> Bay {
    let bay = sim.disk_holding(scans, node);
    sim.kill(node, PowerLoss);
    sim.break_disk(bay, Fault::Eio);
    bay
}

#[test]
fn holders_that_kept_running_need_no_operator_if_their_leader_is_lost_just_after_a_salvage() {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.write(&truck.pack("before"));
    let unheard = salvage_without_joins(&mut sim);
    sim.run_until(|sim| sim.leader(scans).is_some());
    let leader = sim.leader(scans).unwrap();

    sim.kill(leader, PowerLoss);
    sim.clear(unheard);
    sim.run_for(seconds(30));

    assert!(sim.leader(scans).is_some(), "two holders kept running, and neither leads");
    assert_eq!(sim.write(&truck.pack("after")), 1);
    assert_eq!(sim.partition(scans).evidence.forced, []);
}

#[test]
fn a_holder_that_has_crashed_since_the_salvage_vouches_for_nothing() {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.write(&truck.pack("before"));
    let unheard = salvage_without_joins(&mut sim);
    sim.run_until(|sim| sim.leader(scans).is_some());
    let leader = sim.leader(scans).unwrap();
    let crashed = if leader == A { B } else { A };

    [leader, crashed].into_iter().for_each(|node| sim.kill(node, PowerLoss));
    sim.clear(unheard);
    sim.start(crashed);
    sim.run_for(seconds(30));

    assert_waits(&sim, scans, &format!("broker {leader} is down"));
}

/// The simulator found this as seed 1000000880003993.
#[test]
fn holders_that_kept_running_through_two_salvages_need_no_operator() {
    let (mut sim, scans, mut truck) = three_replicas();
    sim.write(&truck.pack("before"));
    let unheard = salvage_without_joins(&mut sim);
    sim.run_until(|sim| sim.leader(scans).is_some());
    sim.run_for(seconds(2));

    let leader = sim.leader(scans).unwrap();
    fail_disk(&mut sim, scans, leader);
    let unheard = [unheard, salvage_without_joins(&mut sim)];
    unheard.into_iter().for_each(|it| sim.clear(it));

    assert_eq!(sim.write(&truck.pack("after")), 1);
    assert_eq!(sim.consume(scans), ["before", "after"]);
}

/// The simulator found this as seed 1000000880003955.
#[test]
fn a_holder_that_was_absent_from_a_salvage_still_is_one_if_the_others_are_lost() {
    let (mut sim, scans, _) = three_replicas();
    sim.write(&Parcel::plain(scans, "scan"));
    lose(&mut sim, &CONTROLLERS);
    let failed = fail_disk(&mut sim, scans, C);
    let unheard = salvage_without_joins(&mut sim);

    black_out_brokers(&mut sim);
    Vec::from_iter(sim.bays(A).chain(sim.bays(B))).into_iter().for_each(|bay| sim.wipe(bay));
    sim.heal_disk(failed);
    sim.clear(unheard);
    start_all(&mut sim);
    resume(&mut sim, &Resume { empty_disks: true, in_sync: true, ..Resume::default() });

    assert_eq!(sim.consume(scans), ["scan"]);
    assert_eq!(sim.state(scans, C), Some(InSync));
}

/// The simulator found this as seed 1000000990003744.
#[test]
fn a_replica_whose_return_to_the_isr_was_lost_leads_at_the_word_of_an_operator() {
    let (mut sim, scans, _) = three_replicas();
    let (_, unheard) = let_go(&mut sim, C, &Parcel::plain(scans, "scan"));
    sim.run_for(seconds(2));
    let untold = sim.lose(|it| {
        it.to == C && matches!(it.message, Some(Message::ToBroker(Changes { .. } | Snapshot(_))))
    });
    sim.clear(unheard);
    sim.run_until(|sim| sim.state(scans, C) == Some(InSync));

    black_out_brokers(&mut sim);
    lose(&mut sim, &CONTROLLERS);
    sim.checks.allow_lost_decisions(true);
    Vec::from_iter(sim.bays(A).chain(sim.bays(B))).into_iter().for_each(|bay| sim.wipe(bay));
    sim.clear(untold);
    start_all(&mut sim);
    assert!(sim.recover_controllers(None));
    sim.run_for(seconds(30));
    assert_eq!(sim.state(scans, C), Some(Behind));
    assert_waits(&sim, scans, "`hawser resume --in-sync`");

    resume(&mut sim, &Resume { in_sync: true, ..Resume::default() });
    assert_eq!(sim.consume(scans), ["scan"]);
}
