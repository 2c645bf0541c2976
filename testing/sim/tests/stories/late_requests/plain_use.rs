//! Without a fault, the guards cost a client nothing but time.

use hawser_model::hash_of;
use hawser_protocol::kafka::messages::create_topics_request::CreatableTopic;
use hawser_protocol::kafka::messages::{
    ApiVersionsRequest, CreateTopicsRequest, DeleteGroupsRequest, DeleteTopicsRequest,
    MetadataRequest, TopicName,
};
use hawser_sim::clients::requests::{self, LIBRDKAFKA};

use super::abandoned::{commit_on, create_anew, create_on};
use super::proxied::{BRIEF, LARGE, SMALL, WEEK, change, set};
use crate::groups::{GROUP, billing, fetch_offset};
use crate::stage::*;

#[test]
fn two_tools_that_take_turns_at_random_chores_meet_no_error_and_no_closure() {
    // The last greets as aiokafka and kafka-go do.
    let greetings =
        [LIBRDKAFKA, "kafka-python", "sarama v1.46.0"].map(|it| (requests::hello(it), 3));
    for (seed, (greeting, version)) in
        greetings.into_iter().chain([(ApiVersionsRequest::default(), 0)]).enumerate()
    {
        let (mut sim, scans, _, coordinator) = billing();
        let pool = [A, B, C, A, B, C].map(|it| (it, sim.open_with_id(it, "tool", version.min(2))));
        pool.iter().for_each(|it| _ = sim.request_on(&it.1, &greeting, version).unwrap());
        let name = TopicName("chores".into());
        create_on(&mut sim, &pool[0].1, &name);
        for turn in 0..60 {
            let draw = |what: &str, count: u64| (hash_of((seed, turn, what)) % count) as usize;
            let tool = &pool[3 * draw("tool", 2)..][..3];
            let (any, at) = (&tool[draw("broker", 3)].1, |node| {
                &tool.iter().find(|it| it.0 == node).unwrap().1
            });
            sim.run_for(seconds(draw("pause", 4) as u64));
            match draw("chore", 5) {
                0 => {
                    let deletion =
                        DeleteTopicsRequest::default().with_topic_names(vec![name.clone()]);
                    assert_eq!(
                        sim.request_on(any, &deletion, 4).unwrap().responses[0].error_code,
                        0
                    );
                    create_on(&mut sim, &tool[draw("creator", 3)].1, &name);
                }
                1 => set(&mut sim, any, scans, [BRIEF, WEEK, SMALL, LARGE][draw("config", 4)])
                    .unwrap(),
                2 => {
                    let offset = draw("offset", 100) as i64;
                    commit_on(&mut sim, at(coordinator), scans, offset).unwrap();
                    assert_eq!(fetch_offset(&mut sim, coordinator, scans), Ok(offset));
                }
                3 => {
                    let deletion =
                        DeleteGroupsRequest::default().with_groups_names(vec![GROUP.into()]);
                    sim.request_on(at(coordinator), &deletion, 2).unwrap();
                    assert_eq!(fetch_offset(&mut sim, coordinator, scans), Ok(-1));
                }
                _ => {
                    let mut all = requests::delete_records(&sim.target(scans), Default::default());
                    all.topics[0].partitions[0].offset = -1;
                    let purged = sim.request_on(at(sim.leader(scans).unwrap()), &all, 1).unwrap();
                    assert_eq!(purged.topics[0].partitions[0].error_code, 0);
                }
            }
            assert!(pool.iter().all(|it| sim.is_open_at_broker(&it.1)), "seed {seed}, turn {turn}");
        }
    }
}

#[test]
fn a_deletion_of_two_topics_is_refused_whole() {
    let (mut sim, orders, _) = three_replicas();
    let (admin, invoices) = (sim.open_as(A, "apache-kafka-java"), TopicName("invoices".into()));
    create_on(&mut sim, &admin, &invoices);
    let names = vec![sim.target(orders).topic, invoices.clone()];
    let deletion = DeleteTopicsRequest::default().with_topic_names(names);
    create_anew(&mut sim, orders);

    assert!(sim.request_on(&admin, &deletion, 4).is_err());

    assert!(sim.cluster().topic_named(&invoices).is_some(), "a part was carried out");
    let repeat = sim.request_on(&admin, &deletion, 4).unwrap();
    assert!(repeat.responses.iter().all(|it| it.error_code == 0));
}

#[test]
fn a_creation_in_several_parts_is_not_refused_at_a_later_one() {
    let (mut sim, scans, _) = three_replicas();
    let (admin, name) = (sim.open_as(A, "apache-kafka-java"), sim.target(scans).topic);
    sim.request(A, &DeleteTopicsRequest::default().with_topic_names(vec![name.clone()]), 4)
        .unwrap();
    sim.run_for(seconds(3));
    let topics = [(TopicName("wide".into()), 2000), (name, 1)].map(|(name, partitions)| {
        let topic = CreatableTopic::default().with_name(name).with_replication_factor(1);
        topic.with_num_partitions(partitions)
    });

    let created =
        sim.request_on(&admin, &CreateTopicsRequest::default().with_topics(topics.into()), 5);

    assert!(created.unwrap().topics.iter().all(|it| it.error_code == 0));
}

#[test]
fn a_client_that_repeats_unseen_is_not_refused_on_each_of_many_old_connections() {
    let (mut sim, scans, _) = three_replicas();
    let pool = [(); 20].map(|()| sim.open_as(B, "kgo"));
    configure(&mut sim, A, scans, SMALL.0, SMALL.1);
    sim.run_for(seconds(3));

    let refusals = pool.iter().position(|it| set(&mut sim, it, scans, LARGE).is_ok());

    assert_eq!(refusals, Some(4));
}

#[test]
fn each_broker_names_itself_as_the_controller_also_to_a_client_that_has_made_a_change() {
    let (mut sim, scans, _) = three_replicas();
    let pool = [A, B, C].map(|it| sim.open_as(it, LIBRDKAFKA));
    set(&mut sim, &pool[2], scans, WEEK).unwrap();
    sim.run_for(seconds(1));

    let named =
        pool.map(|it| *sim.request_on(&it, &MetadataRequest::default(), 9).unwrap().controller_id);

    assert_eq!(named, [A, B, C].map(|it| it.to_wire()));
}

#[test]
fn a_busy_tool_starves_no_others_change() {
    let (mut sim, scans, _) = three_replicas();
    let [patient, busy] = [A, B].map(|it| sim.open_as(it, LIBRDKAFKA));
    set(&mut sim, &busy, scans, SMALL).unwrap();

    let pending = sim.begin_on(&patient, &change(&sim, scans, WEEK), 1);
    for config in [LARGE, SMALL].repeat(20) {
        set(&mut sim, &busy, scans, config).unwrap();
        sim.run_for(millis(20));
    }

    assert!(pending.is_answered());
}
