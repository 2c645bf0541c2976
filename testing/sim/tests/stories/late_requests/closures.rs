//! A proxy holds a request back, and passes its client's closure on behind it, soon or never. The request undoes nothing.

use std::time::Duration;

use hawser_protocol::batch::Outcome::Commit;
use hawser_protocol::kafka::client::Call;
use hawser_protocol::kafka::messages::{DeleteGroupsRequest, DeleteTopicsRequest, MetadataRequest};
use hawser_sim::clients::requests::{self, LIBRDKAFKA};
use hawser_sim::story::Connection;

use super::abandoned::{commit_on, create_anew};
use super::proxied::{BRIEF, WEEK, change};
use super::{connect, lead_elsewhere, under_way};
use crate::groups::{GROUP, billing, commit_offset, commits_of_a_member, fetch_offset};
use crate::stage::*;

/// The closure follows after `delay`, if there is one.
fn deliver<C: Call>(
    sim: &mut Sim,
    (on, delay): (&Connection, Option<Duration>),
    it: &C,
    version: i16,
) {
    sim.begin_on(on, it, version);
    if let Some(delay) = delay {
        sim.run_for(delay);
        sim.close(on);
    }
    sim.run_for(seconds(5));
}

/// Returns what the late requests of that client have undone.
fn undone(software: &'static str, delay: Option<Duration>) -> Vec<&'static str> {
    let has_undone = |what: &&str| {
        let (mut sim, scans, _, coordinator) = billing();
        let (target, leader) = (sim.target(scans), sim.leader(scans).unwrap());
        let on = sim.open_as(if *what == "records" { leader } else { coordinator }, software);
        sim.request_on(&on, &MetadataRequest::default(), 9).unwrap();
        sim.run_for(seconds(5));
        let late = (&on, delay);
        match *what {
            "config" => {
                configure(&mut sim, A, scans, WEEK.0, WEEK.1);
                let settings =
                    |sim: &Sim| sim.cluster().topic(scans.topic).unwrap().settings.clone();
                let (before, request) = (settings(&sim), change(&sim, scans, BRIEF));
                deliver(&mut sim, late, &request, 1);
                settings(&sim) != before
            }
            "topic" => {
                let new = create_anew(&mut sim, scans);
                let deletion = DeleteTopicsRequest::default().with_topic_names(vec![target.topic]);
                deliver(&mut sim, late, &deletion, 4);
                sim.cluster().topic(new.topic).is_none()
            }
            "records" => {
                let mut all = requests::delete_records(&target, Default::default());
                all.topics[0].partitions[0].offset = -1;
                sim.request(leader, &all, 2).unwrap();
                let (start, mut truck) = (sim.start_offset(scans), sim.sender(scans));
                sim.write(&truck.pack("later"));
                deliver(&mut sim, late, &all, 2);
                sim.start_offset(scans) != start
            }
            _ => {
                let deletion = DeleteGroupsRequest::default().with_groups_names(vec![GROUP.into()]);
                sim.request(coordinator, &deletion, 2).unwrap();
                commit_offset(&mut sim, coordinator, scans, 90).unwrap();
                match *what {
                    "group" => deliver(&mut sim, late, &deletion, 2),
                    _ => deliver(&mut sim, late, &requests::offset_commit(&GROUP, &target, 10), 9),
                }
                fetch_offset(&mut sim, coordinator, scans) != Ok(90)
            }
        }
    };
    ["config", "topic", "records", "group", "offset"].into_iter().filter(has_undone).collect()
}

#[test]
fn no_request_undoes_anything_if_its_closure_follows_at_once() {
    for software in [LIBRDKAFKA, "sarama", "kafka-python", ""] {
        assert_eq!(undone(software, Some(millis(20))), [""; 0], "{software}");
    }
}

#[test]
fn nothing_is_destroyed_if_the_closure_follows_within_two_seconds() {
    for software in [LIBRDKAFKA, "sarama", "kafka-python", ""] {
        let undone = undone(software, Some(seconds(2)));
        assert!(undone.iter().all(|&it| it == "offset"), "{software}: {undone:?}");
    }
}

#[test]
fn no_request_of_javas_admin_client_franz_go_or_the_command_line_undoes_anything_without_a_closure()
{
    for software in ["apache-kafka-java", "kgo", "hawser"] {
        assert_eq!(undone(software, None), [""; 0], "{software}");
    }
}

#[test]
fn librdkafkas_second_late_commit_undoes_none_that_its_member_has_made_at_another_coordinator() {
    let (mut sim, scans, offsets, coordinator) = billing();
    let [back, latest] = commits_of_a_member(&mut sim, coordinator, scans);
    let proxied = sim.open_as(coordinator, LIBRDKAFKA);
    lead_elsewhere(&mut sim, offsets, |sim| {
        sim.request(sim.leader(offsets).unwrap(), &latest, 9).unwrap();
    });
    let other = sim.create_partition([A, B, C]);
    let mut harmless = back.clone();
    harmless.topics = requests::offset_commit(&GROUP, &sim.target(other), 5).topics;

    for late in [harmless, back] {
        _ = sim.request_on(&proxied, &late, 9);
    }

    assert_eq!(fetch_offset(&mut sim, coordinator, scans), Ok(101));
}

#[test]
fn a_late_add_at_a_coordinator_that_has_returned_vouches_for_no_end() {
    let (mut sim, mut truck) = under_way();
    let [proxied, next] = [(); 2].map(|()| connect(&mut sim, truck.log));
    let (add, end) = (truck.add_request(&sim), truck.end_request(Commit));
    sim.request_on(&next, &add, 3).unwrap();
    assert_eq!(sim.request_on(&next, &end, 3).unwrap().error_code, 0);
    lead_elsewhere(&mut sim, truck.log, |_| {});
    truck.begin(&mut sim);
    truck.write(&mut sim, "half of the second").unwrap();

    if sim.request_on(&proxied, &add, 3).is_ok() {
        _ = sim.request_on(&proxied, &end, 3);
    }
    sim.run_for(seconds(1));

    assert_eq!(truck.bounds(&mut sim), [2, 3], "half of the second transaction is committed");
}

#[test]
fn a_commit_whose_client_has_gone_is_stored_unless_it_is_overtaken() {
    let (mut sim, scans, _, coordinator) = billing();
    let reader = sim.open(coordinator);
    commit_on(&mut sim, &reader, scans, 10).unwrap();

    sim.abandon(&reader, &requests::offset_commit(&GROUP, &sim.target(scans), 20), 9, seconds(1));
    sim.run_for(seconds(2));

    assert_eq!(fetch_offset(&mut sim, coordinator, scans), Ok(20));
}

#[test]
fn no_commit_whose_closure_follows_undoes_one_at_another_coordinator() {
    for is_member in [false, true] {
        let (mut sim, scans, offsets, coordinator) = billing();
        let [late, latest] = match is_member {
            true => commits_of_a_member(&mut sim, coordinator, scans),
            false => [73, 101].map(|it| requests::offset_commit(&GROUP, &sim.target(scans), it)),
        };
        let proxied = sim.open(coordinator);
        lead_elsewhere(&mut sim, offsets, |sim| {
            sim.request(sim.leader(offsets).unwrap(), &latest, 9).unwrap();
        });

        deliver(&mut sim, (&proxied, Some(millis(20))), &late, 9);

        assert_eq!(fetch_offset(&mut sim, coordinator, scans), Ok(101));
    }
}
