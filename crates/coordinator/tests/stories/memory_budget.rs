//! A coordinator that is full refuses new groups and members, and serves those that it has.

use hawser_coordinator::groups::{Client, Commit, Committed, Committer};
use hawser_coordinator::transactions::Call;
use hawser_coordinator::{Groups, Reply, Transactions};
use hawser_model::PartitionId;
use hawser_protocol::kafka::ErrorCode::{self, *};
use hawser_protocol::kafka::messages::sync_group_request::SyncGroupRequestAssignment;

use crate::offsets::{CLIENT, NOBODY, producer};
use crate::stage::{DAY, SECOND, Stage, at, client, text};
use crate::workload::joining;
use crate::{classic, consumer};

const BUDGET_BYTES: usize = 64 << 10;

fn small_coordinator() -> (Stage<Groups>, PartitionId) {
    let mut stage = Stage::<Groups>::new();
    stage.settings.memory_bytes = BUDGET_BYTES;
    let scans = stage.topic("scans", 2);
    (stage, at(scans, 0))
}

fn commit(stage: &mut Stage<Groups>, group: usize, read: PartitionId) -> Result<(), ErrorCode> {
    commit_as(stage, &format!("group-{group:04}"), read)
}

fn commit_as(stage: &mut Stage<Groups>, group: &str, read: PartitionId) -> Result<(), ErrorCode> {
    let (metadata, at) = (String::new(), stage.now.latest);
    let offsets =
        vec![(read, Committed { offset: 1, leader_epoch: None, metadata, at, retention: None })];
    let commit = Commit { group, member: "", instance: None, generation: -1, by: CLIENT, offsets };
    stage.act(|groups, context| groups.commit(context, commit))
}

/// Returns how many groups there are then.
fn fill(stage: &mut Stage<Groups>, read: PartitionId) -> usize {
    (0..1000).find(|&group| commit(stage, group, read).is_err()).expect("it fills up")
}

fn join(stage: &mut Stage<Groups>, metadata_bytes: usize) -> Result<(), ErrorCode> {
    let mut request = classic::Member::new().join_request();
    request.protocols[0].metadata = vec![0; metadata_bytes].into();
    let ticket = stage.send_join(&request);
    match stage.reply(ticket) {
        Some(Reply::Refused(code)) => Err(*code),
        _ => Ok(()),
    }
}

#[test]
fn a_full_coordinator_takes_no_new_group_and_neither_does_its_successor() {
    let (mut stage, scans) = small_coordinator();
    let groups = fill(&mut stage, scans);
    for _ in 0..2 {
        assert_eq!(commit(&mut stage, groups, scans), Err(InvalidCommitOffsetSize));
        assert_eq!(join(&mut stage, 0), Err(GroupMaxSizeReached));
        assert_eq!(stage.call_in(&mut consumer::Member::new("a")), Err(GroupMaxSizeReached));
        assert_eq!(commit(&mut stage, 0, scans), Ok(()));
        stage.fail_over();
    }
}

#[test]
fn a_member_that_is_in_goes_on_when_its_coordinator_fills_up() {
    let (mut stage, scans) = small_coordinator();
    let mut member = consumer::Member::new("a");
    stage.call_in(&mut member).unwrap();
    fill(&mut stage, scans);

    for _ in 0..1000 {
        stage.pass(3 * SECOND);
        stage.call_in(&mut member).unwrap();
    }
    assert_eq!(member.owned.len(), 2);
}

#[test]
fn all_the_memory_comes_back_as_offsets_and_pending_member_ids_expire() {
    let (mut stage, scans) = small_coordinator();
    let groups = fill(&mut stage, scans);
    stage.pass(8 * DAY);
    assert!((0..1000).any(|_| join(&mut stage, 100) == Err(GroupMaxSizeReached)));
    stage.pass(60 * SECOND);

    assert_eq!(fill(&mut stage, scans), groups);
}

#[test]
fn groups_with_long_ids_that_an_earlier_release_had_room_for_can_grow_and_give_their_room_back() {
    const ID_BYTES: usize = 2000;
    let id = |group: usize| format!("{group:0ID_BYTES$}");
    let mut stage = Stage::<Groups>::new();
    let scans = stage.topic("scans", 2);
    let fitted = BUDGET_BYTES / (2048 + 200 + 2 * ID_BYTES) - 1;
    (0..fitted).for_each(|group| commit_as(&mut stage, &id(group), at(scans, 0)).unwrap());
    stage.settings.memory_bytes = BUDGET_BYTES;
    stage.fail_over();

    assert_eq!(commit_as(&mut stage, &id(fitted), at(scans, 0)), Err(InvalidCommitOffsetSize));
    assert_eq!(commit_as(&mut stage, &id(0), at(scans, 1)), Ok(()));
    let request = classic::Member::new().join_request().with_group_id(text(&id(0)).into());
    let ticket = stage.send_join(&request);
    assert!(!matches!(stage.reply(ticket), Some(Reply::Refused(_))), "no member can join");

    stage.pass(DAY);
    stage.pass(8 * DAY);
    assert_eq!(commit_as(&mut stage, &id(fitted), at(scans, 0)), Ok(()));
}

#[test]
fn one_group_never_outgrows_the_batch_that_saves_it() {
    let mut stage = Stage::<Groups>::new();
    stage.settings.memory_bytes = usize::MAX;
    let mut request = classic::Member::new().join_request();
    request.protocols[0].metadata = vec![0; 15 << 20].into();

    let refused = (0..10).position(|member| {
        request.group_instance_id = Some(member.to_string().into());
        let ticket = stage.send_join(&request);
        matches!(stage.reply(ticket), Some(Reply::Refused(GroupMaxSizeReached)))
    });
    assert_eq!(refused, Some(4));
}

#[test]
fn transactional_ids_are_refused_until_some_expire() {
    let mut stage = Stage::<Transactions>::new();
    stage.settings.memory_bytes = BUDGET_BYTES;
    let is_refused = |stage: &mut Stage<Transactions>, truck: usize| {
        let (id, init) =
            (format!("truck-{truck:04}"), Call::Init { timeout: SECOND, former: None });
        let ticket = stage.ask(|ids, context, ticket| ids.call(context, &id, ticket, None, init));
        matches!(stage.reply(ticket), Some(Reply::Refused(PolicyViolation)))
    };
    let first_refused = (0..10_000).find(|&truck| is_refused(&mut stage, truck)).unwrap();
    stage.fail_over();
    // The quarter of the budget that live ids had may now hold dormant ones.
    let mut more = first_refused..first_refused * 3 / 2;
    let first_refused = more.find(|&truck| is_refused(&mut stage, truck)).unwrap();
    assert!(is_refused(&mut stage, first_refused) && !is_refused(&mut stage, 0));

    stage.pass(8 * DAY);
    assert!(!is_refused(&mut stage, first_refused));
}

#[test]
fn long_transactional_ids_that_an_earlier_release_had_room_for_go_on_and_give_their_room_back() {
    const ID_BYTES: usize = 200;
    let mut stage = Stage::<Transactions>::new();
    let partitions = vec![at(stage.topic("scans", 1), 0)];
    let call = |stage: &mut Stage<Transactions>, number: usize, call| {
        let id = format!("{number:0ID_BYTES$}");
        let ticket = stage.ask(|ids, context, ticket| ids.call(context, &id, ticket, None, call));
        if let Some(Reply::Granted(it)) = stage.reply(ticket) { Some(it.producer) } else { None }
    };
    let init = || Call::Init { timeout: SECOND, former: None };
    let fitted = BUDGET_BYTES / (512 + ID_BYTES);
    let producers = Vec::from_iter((0..fitted).map(|it| call(&mut stage, it, init()).unwrap()));
    stage.settings.memory_bytes = BUDGET_BYTES;
    stage.fail_over();

    let add = Call::Add { producer: producers[0], partitions };
    assert!(call(&mut stage, 0, add).is_some(), "no transaction can begin");

    stage.pass(8 * DAY);
    assert!(call(&mut stage, fitted, init()).is_some());
}

#[test]
fn requests_that_leave_nothing_behind_take_no_memory() {
    let (mut stage, scans) = small_coordinator();
    let [member] = stage.form([classic::Member::new()]);
    let room = fill(&mut stage, scans);
    let (mut stage, scans) = small_coordinator();
    stage.form([classic::Member::new()]);

    for _ in 0..100 {
        let ignored = SyncGroupRequestAssignment::default().with_member_id(text("nobody"));
        stage.send_sync(&member, vec![ignored.with_assignment(vec![0; 1000].into())]);
        stage.join(&mut member.clone());
    }

    assert!(fill(&mut stage, scans) >= room);
}

#[test]
fn a_later_heartbeat_is_charged_for_its_client_id() {
    let (mut stage, _) = small_coordinator();
    let mut send = |id: &str, member: usize, epoch| {
        let request = joining("billing", &member.to_string()).with_member_epoch(epoch);
        let client = Client { id: id.into(), ..client() };
        let answer = stage.act(|all, context| all.consumer_heartbeat(context, client, 1, &request));
        answer.map(|it| it.member_epoch)
    };
    let epochs = Vec::from_iter((0..10).map(|member| send("short", member, 0).unwrap()));

    let long = "c".repeat(32_000);
    let kept = (0..10).filter(|&member| send(&long, member, epochs[member]).is_ok()).count();

    assert_eq!(kept, 2 * BUDGET_BYTES / long.len() - 1);
}

#[test]
fn a_transaction_can_move_an_offset_however_full_its_coordinator_is() {
    let (mut stage, scans) = small_coordinator();
    stage.commit(CLIENT, NOBODY, scans, 1).unwrap();
    stage.settings.memory_bytes = 1;

    assert_eq!(stage.commit(Committer::Transaction(producer(7)), NOBODY, scans, 2), Ok(()));
}

#[test]
fn a_user_that_has_filled_a_coordinator_keeps_no_other_out_and_gains_nothing_from_a_failover() {
    let (mut stage, scans) = small_coordinator();
    stage.user = Some("mallory".into());
    let groups = fill(&mut stage, scans);
    stage.fail_over();
    assert_eq!(commit(&mut stage, groups, scans), Err(InvalidCommitOffsetSize));
    let mut grow = |member: usize| {
        let request = joining("group-0000", &member.to_string());
        stage.act(|all, context| all.consumer_heartbeat(context, client(), 1, &request))
    };
    assert!((0..1000).any(|member| grow(member).is_err()));

    stage.user = Some("billing".into());
    assert_eq!(stage.commit(CLIENT, NOBODY, scans, 1), Ok(()));
    assert_eq!(stage.call_in(&mut consumer::Member::new("a")), Ok(()));
}

#[test]
fn a_user_that_has_filled_a_coordinator_with_transactional_ids_keeps_no_other_out() {
    let mut stage = Stage::<Transactions>::new();
    stage.settings.memory_bytes = BUDGET_BYTES;
    let is_refused = |stage: &mut Stage<Transactions>, user: &str, number: usize| {
        stage.user = Some(user.into());
        let (id, init) =
            (format!("{user}-{number:04}"), Call::Init { timeout: SECOND, former: None });
        let ticket = stage.ask(|ids, context, ticket| ids.call(context, &id, ticket, None, init));
        matches!(stage.reply(ticket), Some(Reply::Refused(PolicyViolation)))
    };
    let refused = (0..10_000).find(|&it| is_refused(&mut stage, "mallory", it)).unwrap();
    stage.fail_over();
    let refused =
        (refused..refused * 3 / 2).find(|&it| is_refused(&mut stage, "mallory", it)).unwrap();

    assert!(is_refused(&mut stage, "mallory", refused) && !is_refused(&mut stage, "billing", 0));
}
