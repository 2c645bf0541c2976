//! No request and no stored state makes a step long, or the log run far ahead of its commits.

use std::collections::BTreeSet;
use std::time::Duration;

use hawser_coordinator::groups::{Commit, Committed};
use hawser_coordinator::transactions::Call;
use hawser_coordinator::{Cursor, Groups, Machine, Reply, Transactions};
use hawser_model::PartitionId;
use hawser_protocol::kafka::ErrorCode::{self, *};
use hawser_protocol::kafka::consumer as wire_format;
use hawser_protocol::kafka::messages::ConsumerGroupHeartbeatRequest as Heartbeat;
use hawser_protocol::kafka::messages::consumer_protocol_subscription::TopicPartition;

use crate::classic::{self, GROUP};
use crate::consumer;
use crate::offsets::CLIENT;
use crate::stage::{SECOND, Stage, at, client, text};

/// A step's allowance and one job beyond it, for jobs of the sizes that are used here.
const MOST_WORK: usize = 20 << 20;
const MOMENT: Duration = Duration::from_millis(10);

pub fn joining(group: &str, member: &str) -> Heartbeat {
    Heartbeat::default()
        .with_group_id(text(group).into())
        .with_member_id(text(member))
        .with_rebalance_timeout_ms(30_000)
        .with_subscribed_topic_names(Some(Vec::new()))
        .with_topic_partitions(Some(Vec::new()))
}

fn send(stage: &mut Stage<Groups>, request: &Heartbeat) -> Result<i32, ErrorCode> {
    let answer = stage.act(|all, context| all.consumer_heartbeat(context, client(), 1, request));
    answer.map(|it| it.member_epoch).map_err(|it| it.code)
}

fn commit(stage: &mut Stage<Groups>, group: &str, read: PartitionId) -> Result<(), ErrorCode> {
    let (metadata, at) = (String::new(), stage.now.latest);
    let offsets =
        vec![(read, Committed { offset: 1, leader_epoch: None, metadata, at, retention: None })];
    let commit = Commit { group, member: "", instance: None, generation: -1, by: CLIENT, offsets };
    stage.act(|groups, context| groups.commit(context, commit))
}

/// Lets time pass, and returns the most work that any step did.
fn longest_step<M: Machine>(stage: &mut Stage<M>, time: Duration) -> usize {
    let (end, mut most) = (stage.now.instant + time, stage.workload.done);
    while let Some(due) = stage.machine.next_wake().filter(|due| *due <= end) {
        stage.now.instant = stage.now.instant.max(due);
        stage.wake();
        most = most.max(stage.workload.done);
    }
    most
}

#[test]
fn stored_patterns_are_compiled_a_few_in_each_step_and_then_kept() {
    let mut stage = consumer::stage_with(2);
    let by_pattern = |number: usize| {
        let pattern = format!("scans.*|.*a.{{8}}x{number}");
        let join = joining(&format!("group-{}", number / 10), &number.to_string());
        join.with_subscribed_topic_regex(Some(text(&pattern)))
    };
    let mut in_all = 0;
    for number in 0..100 {
        send(&mut stage, &by_pattern(number)).unwrap();
        in_all += stage.workload.done;
    }
    assert!(in_all > 4 * MOST_WORK, "these patterns take only {in_all}");
    // A member with a short session makes each group run its assignor when no client is there.
    for group in 0..10 {
        let join = classic::Member::fixed("short").join_request();
        stage.send_join(&join.with_group_id(text(&format!("group-{group}")).into()));
    }
    stage.fail_over();

    assert!(longest_step(&mut stage, 20 * SECOND) < MOST_WORK);

    stage.topic("scans-2", 1);
    send(&mut stage, &by_pattern(0)).unwrap();
    assert!(stage.workload.done < in_all / 1000, "a pattern was compiled again");
    let members = stage.machine.describe_consumer("group-0", &stage.cluster).unwrap().members;
    let targets = members.iter().flat_map(|it| &it.target_assignment.topic_partitions);
    assert_eq!(targets.map(|it| it.partitions.len()).sum::<usize>(), 3);
}

#[test]
fn a_large_static_group_that_restarts_is_written_a_few_times_and_not_once_for_each_member() {
    let mut stage = Stage::<Groups>::new();
    let join_all = |stage: &mut Stage<Groups>| {
        Vec::from_iter((0..100).map(|member| {
            let mut request = classic::Member::new().join_request();
            request.protocols[0].metadata = vec![0; 20_000].into();
            stage.send_join(&request.with_group_instance_id(Some(text(&member.to_string()))))
        }))
    };
    let first = join_all(&mut stage)[0];
    stage.pass(SECOND);
    let Some(Reply::Joined(joined)) = stage.reply(first) else { panic!("it has not joined") };
    let mut leader = classic::Member::new();
    (leader.id, leader.generation) = (joined.leader.to_string(), joined.generation_id);
    stage.send_sync(&leader, Vec::new());

    stage.commits_nothing = true;
    let tickets = join_all(&mut stage);
    stage.pass(SECOND);

    assert!(stage.workload.uncommitted_bytes < 16 << 20);
    assert!(tickets.iter().all(|it| matches!(stage.reply(*it), Some(Reply::Joined(_)))));
    let before = stage.machine.describe_classic(GROUP);
    stage.fail_over();
    assert_eq!((stage.state().as_str(), stage.machine.describe_classic(GROUP)), ("Stable", before));
}

#[test]
fn small_heartbeats_of_a_large_member_wait_for_commits_and_hold_up_no_other_group() {
    let mut stage = consumer::stage_with(2);
    let topics = (0..100).map(|it| text(&format!("{it:032000}")).into()).collect();
    let epoch = send(&mut stage, &joining("large", "m").with_subscribed_topic_names(Some(topics)));
    let beat =
        joining("large", "m").with_subscribed_topic_names(None).with_member_epoch(epoch.unwrap());

    stage.commits_nothing = true;
    let answers = Vec::from_iter((1..60).map(|timeout| {
        stage.pass(SECOND);
        send(&mut stage, &beat.clone().with_rebalance_timeout_ms(timeout))
    }));

    assert!(stage.workload.uncommitted_bytes < 16 << 20);
    assert_eq!(answers.last(), Some(&Err(CoordinatorLoadInProgress)));
    assert_eq!(stage.call_in(&mut consumer::Member::new("other")), Ok(()));
    stage.commits_nothing = false;
    assert_eq!(send(&mut stage, &beat), epoch, "its session went on meanwhile");
}

fn join_with(
    stage: &mut Stage<Groups>,
    member: usize,
    subscription: wire_format::Subscription,
) -> Option<ErrorCode> {
    let mut request = classic::Member::new().join_request();
    request.protocols[0].metadata = wire_format::encode(&subscription, 1);
    let ticket = stage.send_join(&request.with_group_instance_id(Some(text(&member.to_string()))));
    stage.pass(MOMENT);
    stage.refusal(ticket)
}

#[test]
fn a_converted_group_keeps_no_partition_that_does_not_exist() {
    let mut stage = consumer::stage_with(2);
    let owned = TopicPartition::default().with_topic(text("scans").into());
    let owned = vec![owned.with_partitions((0..100_000).collect())];
    join_with(&mut stage, 0, wire_format::Subscription::default().with_owned_partitions(owned));

    stage.call_in(&mut consumer::Member::new("new")).unwrap();

    let members = stage.machine.describe_consumer(GROUP, &stage.cluster).unwrap().members;
    let assigned = members.iter().flat_map(|it| &it.assignment.topic_partitions);
    assert_eq!(assigned.map(|it| it.partitions.len()).sum::<usize>(), 2);
}

#[test]
fn a_classic_subscription_is_charged_for_what_it_takes_once_decoded() {
    let mut stage = Stage::<Groups>::new();
    let subscription = wire_format::Subscription::default().with_topics(vec![text("t"); 250_000]);

    let refusals = Vec::from_iter((0..5).map(|it| join_with(&mut stage, it, subscription.clone())));

    assert_eq!(refusals, [None, None, None, None, Some(GroupMaxSizeReached)]);
    assert_eq!(send(&mut stage, &joining(GROUP, "new")), Err(GroupMaxSizeReached));
}

#[test]
fn a_huge_group_is_gone_at_once_and_erased_in_slices() {
    let (mut stage, id) = (Stage::<Groups>::new(), "g".repeat(32_000));
    let scans = stage.topic("scans", 2000);
    (0..2000).for_each(|index| commit(&mut stage, &id, at(scans, index)).unwrap());

    stage.act(|groups, context| groups.delete(context, &id)).unwrap();

    assert!(stage.workload.done < MOST_WORK);
    assert_eq!((stage.machine.partitions_read(&id).count(), stage.listed().count()), (0, 0));
    assert_eq!(commit(&mut stage, &id, at(scans, 0)), Err(CoordinatorLoadInProgress));
    stage.fail_over();
    assert!(longest_step(&mut stage, SECOND) < MOST_WORK);
    commit(&mut stage, &id, at(scans, 1999)).unwrap();
    stage.fail_over();
    assert!(stage.machine.partitions_read(&id).eq([at(scans, 1999)]));
}

#[test]
fn one_step_tells_all_the_offsets_of_a_large_group_only_so_often_and_a_few_of_them_always() {
    let mut stage = Stage::<Groups>::new();
    let scans = stage.topic("scans", 10_000);
    (0..10_000).for_each(|index| commit(&mut stage, GROUP, at(scans, index)).unwrap());

    stage.act(|groups, context| {
        let told = (0..100).filter(|_| groups.admit_fetch(context, GROUP, None).is_ok()).count();
        assert_eq!((told, groups.admit_fetch(context, GROUP, Some(100))), (6, Ok(())));
    });
}

#[test]
fn many_groups_are_listed_in_slices_and_each_once() {
    let mut stage = Stage::<Groups>::new();
    stage.settings.memory_bytes = 1 << 30;
    let scans = at(stage.topic("scans", 1), 0);
    (0..1000).for_each(|group| commit(&mut stage, &format!("{group:032000}"), scans).unwrap());

    let (mut cursor, mut listed) = (Cursor::Start, Vec::new());
    while cursor != Cursor::End {
        stage.act(|groups, context| listed.extend(groups.list(&mut cursor, context.workload)));
        assert!(stage.workload.done < MOST_WORK);
    }

    assert!(listed.len() == 1000 && listed.is_sorted_by(|a, b| a.group_id < b.group_id));
}

fn open(
    stage: &mut Stage<Transactions>,
    id: &str,
    timeout: Duration,
    partitions: Vec<PartitionId>,
) {
    let init = Call::Init { timeout, former: None };
    let ticket = stage.ask(|ids, context, ticket| ids.call(context, id, ticket, None, init));
    let Some(&Reply::Granted(granted)) = stage.reply(ticket) else { panic!("{id} is refused") };
    let add = Call::Add { producer: granted.producer, partitions };
    stage.ask(|ids, context, ticket| ids.call(context, id, ticket, None, add));
}

#[test]
fn transactions_that_time_out_together_send_a_window_of_markers_and_let_a_narrow_one_pass() {
    let mut stage = Stage::<Transactions>::new();
    let wide = stage.topic("wide", 1000);
    for id in 0..50 {
        open(&mut stage, &id.to_string(), SECOND, (0..1000).map(|it| at(wide, it)).collect());
    }
    open(&mut stage, "narrow", SECOND + MOMENT, vec![at(wide, 0)]);
    stage.pass(SECOND + MOMENT);

    let mut ended = Vec::new();
    while !stage.deliveries.is_empty() {
        assert!(stage.deliveries.iter().map(|it| it.partitions.len()).sum::<usize>() < 4096);
        let receipt = stage.deliveries.remove(0);
        stage.act(|ids, context| ids.delivered(context, &receipt));
        ended.push(receipt.transactional_id);
    }

    assert_eq!((ended.len(), &*ended[3]), (51, "narrow"));
}

#[test]
fn every_marker_is_sent_although_none_is_ever_acknowledged() {
    let mut stage = Stage::<Transactions>::new();
    let wide = stage.topic("wide", 5000);
    for id in ["first", "second"] {
        open(&mut stage, id, SECOND, (0..5000).map(|it| at(wide, it)).collect());
    }

    stage.pass(3 * SECOND);

    let sent = stage.deliveries.iter();
    let sent = sent.flat_map(|it| it.partitions.iter().map(|each| (&it.transactional_id, each)));
    assert_eq!(BTreeSet::from_iter(sent).len(), 10_000);
}
