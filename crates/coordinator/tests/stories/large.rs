//! Groups and transactions with very long ids, very many entries or very costly patterns.

use hawser_coordinator::groups::{Commit, Committed};
use hawser_coordinator::transactions::Call;
use hawser_coordinator::{Entry, Groups, Reply, Transactions};
use hawser_model::PartitionId;
use hawser_protocol::kafka::ErrorCode::{self, *};
use hawser_protocol::kafka::messages::ConsumerGroupHeartbeatRequest;

use crate::offsets::CLIENT;
use crate::stage::{DAY, SECOND, Stage, at, client, text};

const OFFSETS: u32 = 200;

fn long_id() -> String {
    "g".repeat(32_767)
}

fn commit(stage: &mut Stage<Groups>, read: PartitionId) -> Result<(), ErrorCode> {
    let (group, metadata, at) = (&long_id(), String::new(), stage.now.latest);
    let offsets =
        vec![(read, Committed { offset: 1, leader_epoch: None, metadata, at, retention: None })];
    let commit = Commit { group, member: "", instance: None, generation: -1, by: CLIENT, offsets };
    stage.act(|groups, context| groups.commit(context, commit))
}

fn with_a_large_group() -> Stage<Groups> {
    let mut stage = Stage::<Groups>::new();
    let scans = stage.topic("scans", OFFSETS);
    (0..OFFSETS).for_each(|index| commit(&mut stage, at(scans, index)).unwrap());
    stage
}

fn delete(stage: &mut Stage<Groups>) {
    stage.act(|groups, context| groups.delete(context, &long_id())).unwrap();
}

fn offsets_left(stage: &Stage<Groups>) -> usize {
    stage.machine.partitions_read(&long_id()).count()
}

#[test]
fn a_large_group_is_deleted_or_expires_in_batches_of_about_a_megabyte() {
    for end in [delete, |stage: &mut Stage<Groups>| stage.pass(8 * DAY)] {
        let mut stage = with_a_large_group();
        end(&mut stage);

        let size = |entry: &Entry| entry.to_batch(stage.now.latest).body.len();
        let largest = stage.log.iter().map(size).max().unwrap();
        assert!(largest < 1_100_000, "a batch has {largest} bytes");
        stage.fail_over();
        assert_eq!(offsets_left(&stage), 0);
    }
}

#[test]
fn a_deletion_that_a_crash_cuts_short_is_finished_by_the_next_coordinator_and_only_once() {
    let mut stage = with_a_large_group();
    let before = stage.log.len();
    delete(&mut stage);
    let (whole, scans) = (stage.log.clone(), stage.topic("scans", OFFSETS));

    for end in before + 1..=whole.len() {
        stage.log = whole[..end].to_vec();
        stage.fail_over();
        assert_eq!((offsets_left(&stage), stage.listed().count()), (0, 0));
        commit(&mut stage, at(scans, 0)).unwrap();
        stage.fail_over();
        assert_eq!(offsets_left(&stage), 1);
    }
}

#[test]
fn a_deletion_whose_last_batch_was_given_up_does_not_erase_later_commits() {
    let mut stage = with_a_large_group();
    delete(&mut stage);
    let (last, scans) = (stage.log.len() - 1, stage.topic("scans", OFFSETS));
    commit(&mut stage, at(scans, 0)).unwrap();

    stage.log.remove(last);
    stage.fail_over();

    assert!(stage.machine.partitions_read(&long_id()).any(|it| it == at(scans, 0)));
}

#[test]
fn a_groups_id_takes_memory_once_for_each_offset_whose_record_repeats_it() {
    let mut stage = Stage::<Groups>::new();
    stage.settings.memory_bytes = 1 << 20;
    let scans = stage.topic("scans", OFFSETS);
    let refused = (0..OFFSETS).find(|&index| commit(&mut stage, at(scans, index)).is_err());
    assert_eq!(refused, Some(30));
}

#[test]
fn a_transactions_partitions_take_memory_until_it_ends() {
    let mut stage = Stage::<Transactions>::new();
    stage.settings.memory_bytes = 64 << 10;
    let scans = stage.topic("scans", 5000);
    let open = |stage: &mut Stage<Transactions>, id: &str| {
        let init = Call::Init { timeout: SECOND, former: None };
        let ticket = stage.ask(|ids, context, ticket| ids.call(context, id, ticket, None, init));
        let Some(&Reply::Granted(granted)) = stage.reply(ticket) else { return false };
        let partitions = (0..5000).map(|index| at(scans, index)).collect();
        let add = Call::Add { producer: granted.producer, partitions };
        let ticket = stage.ask(|ids, context, ticket| ids.call(context, id, ticket, None, add));
        matches!(stage.reply(ticket), Some(Reply::Granted(_)))
    };
    assert!(open(&mut stage, "first") && !open(&mut stage, "second"));

    stage.pass(2 * SECOND);
    while let Some(receipt) = stage.deliveries.pop() {
        stage.act(|ids, context| ids.delivered(context, &receipt));
    }
    assert!(open(&mut stage, "second"));
}

fn subscribe(stage: &mut Stage<Groups>, member: usize, pattern: &str) -> Result<(), ErrorCode> {
    let request = ConsumerGroupHeartbeatRequest::default()
        .with_group_id(text("billing").into())
        .with_member_id(text(&member.to_string()))
        .with_rebalance_timeout_ms(30_000)
        .with_subscribed_topic_regex(Some(text(pattern)))
        .with_topic_partitions(Some(Vec::new()));
    let answer = stage.act(|all, context| all.consumer_heartbeat(context, client(), 1, &request));
    answer.map(drop).map_err(|rejection| rejection.code)
}

#[test]
fn a_pattern_that_cannot_be_matched_in_one_step_for_each_byte_is_refused() {
    let mut stage = Stage::<Groups>::new();
    assert_eq!(subscribe(&mut stage, 0, "(.*a.{200}){5}"), Err(InvalidRegularExpression));
}

#[test]
fn a_group_has_any_number_of_members_but_only_ten_patterns() {
    let mut stage = Stage::<Groups>::new();
    for member in 0..50 {
        subscribe(&mut stage, member, &format!("scans-{}.*", member % 10)).unwrap();
    }
    assert_eq!(subscribe(&mut stage, 50, "routes.*"), Err(GroupMaxSizeReached));
}
