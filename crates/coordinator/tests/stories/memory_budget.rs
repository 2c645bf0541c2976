//! A coordinator that is full refuses new groups and members, and serves those that it has.

use hawser_coordinator::groups::{Commit, Committed};
use hawser_coordinator::transactions::Call;
use hawser_coordinator::{Groups, Reply, Transactions};
use hawser_model::PartitionId;
use hawser_protocol::kafka::ErrorCode::{self, *};

use crate::offsets::CLIENT;
use crate::stage::{DAY, SECOND, Stage, at};
use crate::{classic, consumer};

const BUDGET_BYTES: usize = 64 << 10;

fn small_coordinator() -> (Stage<Groups>, PartitionId) {
    let mut stage = Stage::<Groups>::new();
    stage.settings.memory_bytes = BUDGET_BYTES;
    let scans = stage.topic("scans", 2);
    (stage, at(scans, 0))
}

fn commit(stage: &mut Stage<Groups>, group: usize, read: PartitionId) -> Result<(), ErrorCode> {
    let (group, metadata, at) = (&format!("group-{group:04}"), String::new(), stage.now.latest);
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
    let first_refused = (0..1000).find(|&truck| is_refused(&mut stage, truck)).unwrap();
    stage.fail_over();
    assert!(is_refused(&mut stage, first_refused) && !is_refused(&mut stage, 0));

    stage.pass(8 * DAY);
    assert!(!is_refused(&mut stage, first_refused));
}
