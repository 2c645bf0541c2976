//! A broker that hears no controller names the leaders of the past. A stock client asks the same
//! broker again and again, until its connection closes.

use std::collections::BTreeSet;
use std::time::Duration;

use hawser_model::metadata::Topic;
use hawser_protocol::kafka::messages::{
    ApiVersionsRequest, FindCoordinatorRequest, HeartbeatRequest, MetadataRequest,
};
use hawser_sim::story::Connection;

use crate::groups::{GROUP, coordinate, setup};
use crate::stage::*;

fn cut_off_from_controllers(sim: &mut Sim, node: NodeId) -> ObstacleId {
    let is_controller = |it| setup().controllers().any(|controller| controller == it);
    sim.lose(move |packet| {
        let ends = [packet.from, packet.to];
        ends.contains(&node) && ends.into_iter().any(is_controller)
    })
}

/// Whether it closes the old connections of clients that ask for leaders or for a coordinator.
fn sends_clients_elsewhere(sim: &mut Sim, node: NodeId) -> bool {
    let [for_leaders, for_coordinator] = [node; 2].map(|it| sim.open(it));
    sim.run_for(seconds(5));
    let metadata = MetadataRequest::default();
    let lookup = FindCoordinatorRequest::default().with_key(GROUP);
    let is_closed = sim.request_on(&for_leaders, &metadata, 9).is_err();
    assert_eq!(sim.request_on(&for_coordinator, &lookup, 3).is_err(), is_closed);
    assert!(sim.request(node, &metadata, 9).is_ok(), "a client may reach no other broker");
    is_closed
}

#[test]
fn a_coordinator_that_has_lost_the_controllers_sends_its_clients_elsewhere() {
    let mut sim = Sim::with(setup());
    let offsets = coordinate(&mut sim, Topic::GROUPS);
    let old = sim.leader(offsets).unwrap();
    let cut = cut_off_from_controllers(&mut sim, old);
    sim.run_until_led_by_another_than(offsets, old);
    assert!(sends_clients_elsewhere(&mut sim, old));

    sim.clear(cut);
    assert!(!sends_clients_elsewhere(&mut sim, old));
}

#[test]
fn so_does_a_broker_that_leads_nothing() {
    for cut in [cut_off, cut_off_from_controllers] {
        let mut sim = Sim::with(Setup { brokers: 4, ..Setup::default() });
        sim.create_partition([A, B, C]);
        for follower_or_empty in [C, D] {
            let cut = cut(&mut sim, follower_or_empty);
            sim.run_for(seconds(3));
            assert!(sends_clients_elsewhere(&mut sim, follower_or_empty));
            sim.clear(cut);
            sim.run_until_settled();
        }
    }
}

#[test]
fn so_do_a_leader_and_its_follower_that_are_cut_off_together() {
    // Each is asked before its lease has run out, after which it answers nobody.
    for asked in [A, B] {
        let mut sim = Sim::with(Setup { brokers: 4, ..Setup::default() });
        let scans = sim.create_partition([A, B, C]);
        sim.run_for(seconds(1));
        sim.lose(|packet| {
            let ends = [packet.from, packet.to];
            let is_outside = |it| [C, D].contains(&it) || setup().controllers().any(|id| id == it);
            ends.iter().any(|it| [A, B].contains(it)) && ends.into_iter().any(is_outside)
        });
        sim.run_until(|sim| sim.leader(scans) == Some(C));

        assert!(sends_clients_elsewhere(&mut sim, asked));
    }
}

/// A transaction's write, for one, is refused with a code that makes no client look for a leader.
#[test]
fn a_client_that_asks_for_no_leaders_is_sent_away_too_after_ten_seconds() {
    for cut in [cut_off, cut_off_from_controllers] {
        let (mut sim, _, _) = three_replicas();
        let (connection, heartbeat) = (sim.open(A), HeartbeatRequest::default());
        cut(&mut sim, A);
        sim.run_for(seconds(9));
        assert!(sim.request_on(&connection, &heartbeat, 0).is_ok());
        sim.run_for(seconds(1));
        assert!(sim.request_on(&connection, &ApiVersionsRequest::default(), 0).is_ok());
        assert!(sim.request_on(&connection, &heartbeat, 0).is_err());
    }
}

#[test]
fn aiokafka_gets_its_answer_before_it_is_sent_elsewhere() {
    let mut sim = Sim::with(setup());
    let offsets = coordinate(&mut sim, Topic::GROUPS);
    let old = sim.leader(offsets).unwrap();
    let kept = sim.open_with_id(old, "billing", 0);
    cut_off_from_controllers(&mut sim, old);
    sim.run_until_led_by_another_than(offsets, old);
    sim.run_for(seconds(5));

    let found = sim.request_on(&kept, &FindCoordinatorRequest::default().with_key(GROUP), 1);
    assert!(found.is_ok(), "a lookup gets no answer");
    sim.run_for(millis(100));
    assert!(!sim.is_open(&kept));
}

#[test]
fn no_client_is_sent_elsewhere_because_the_controllers_are_down() {
    let (mut sim, _, mut truck) = three_replicas();
    setup().controllers().for_each(|it| sim.kill(it, Crash));
    sim.write(&truck.pack("without controllers"));
    assert!([A, B, C].into_iter().all(|it| !sends_clients_elsewhere(&mut sim, it)));

    sim.kill(C, Crash);
    assert!(!sends_clients_elsewhere(&mut sim, B));
}

#[test]
fn nor_because_the_only_broker_that_one_replicates_with_is_down_too() {
    let mut sim = Sim::with(Setup { brokers: 4, ..Setup::default() });
    sim.create_partition([A, B]);
    sim.run_for(seconds(1));
    setup().controllers().chain([B]).for_each(|it| sim.kill(it, Crash));

    assert!(!sends_clients_elsewhere(&mut sim, A));
}

/// `None` if the client keeps its connection for 15 s.
fn time_until_a_client_is_sent_away(sim: &mut Sim, client: &Connection) -> Option<Duration> {
    let began = sim.now();
    while sim.now() - began < seconds(15) {
        if sim.request_on(client, &MetadataRequest::default(), 9).is_err() {
            return Some(sim.now() - began);
        }
        sim.run_for(millis(100));
    }
    None
}

#[test]
fn nor_because_the_brokers_that_one_asks_first_are_down_too() {
    let mut sim = Sim::with(Setup { brokers: 60, ..Setup::default() });
    let client = sim.open(A);
    sim.run_for(seconds(1));
    setup().controllers().chain((2..=29).map(NodeId::new)).for_each(|it| sim.kill(it, Crash));

    assert_eq!(time_until_a_client_is_sent_away(&mut sim, &client), None);
}

#[test]
fn a_broker_that_is_cut_off_from_a_large_cluster_finds_out_within_five_seconds() {
    let mut sim = Sim::with(Setup { brokers: 60, ..Setup::default() });
    let client = sim.open(A);
    sim.run_for(seconds(1));
    cut_off(&mut sim, A);

    let took = time_until_a_client_is_sent_away(&mut sim, &client);
    assert!(took.is_some_and(|it| it < seconds(5)), "{took:?}");
}

/// [`B`] leads nothing, and what it sees would be the same if the controllers, [`C`] and [`D`] had died.
#[test]
fn a_broker_that_is_left_behind_with_most_others_sends_its_clients_elsewhere() {
    let mut sim = Sim::with(Setup { brokers: 5, ..Setup::default() });
    let scans = sim.create_partition([A, C, D]);
    sim.run_for(seconds(1));
    sim.lose(|packet| {
        let is_inside = |it| [A, B, E].contains(&it);
        let is_outside = |it| [C, D].contains(&it) || setup().controllers().any(|id| id == it);
        let ends = [packet.from, packet.to];
        ends.into_iter().any(is_inside) && ends.into_iter().any(is_outside)
    });
    sim.run_until_led_by_another_than(scans, A);
    sim.run_for(seconds(10));

    assert!(sends_clients_elsewhere(&mut sim, B), "it keeps its clients");
}

/// Who pings whom, within that time.
fn pinged_links(sim: &mut Sim, time: Duration) -> BTreeSet<(NodeId, NodeId)> {
    let pings = sim.hold(|packet| matches!(packet.message, Some(Message::Ping)));
    sim.run_for(time);
    sim.take_held(pings).iter().map(|ping| (ping.from, ping.to)).collect()
}

#[test]
fn brokers_that_share_nothing_ping_each_other_only_while_no_controller_answers() {
    let mut sim = Sim::with(Setup { brokers: 4, ..Setup::default() });
    sim.create_partition([A, B]);
    setup().controllers().for_each(|it| sim.kill(it, Crash));
    sim.run_for(seconds(3));
    assert_eq!(pinged_links(&mut sim, seconds(1)).len(), 4 * 3);

    setup().controllers().for_each(|it| sim.start(it));
    sim.run_for(seconds(5));
    assert_eq!(pinged_links(&mut sim, seconds(1)), [(A, B), (B, A)].into());
}

#[test]
fn a_short_outage_of_the_controllers_does_not_connect_every_broker_to_every_other() {
    let mut sim = Sim::with(Setup { brokers: 12, ..Setup::default() });
    sim.create_partition([A, B]);
    setup().controllers().for_each(|it| sim.kill(it, Crash));

    let links = pinged_links(&mut sim, seconds(2)).len();
    assert!(links < 12 * 11 * 3 / 4, "{links} links");
    sim.run_for(seconds(1));
    assert_eq!(pinged_links(&mut sim, seconds(1)).len(), 12 * 11);
}
