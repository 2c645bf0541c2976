//! Sessions run out although coordinators keep changing.

use hawser_coordinator::{Entry, Groups};

use crate::classic::{self, GROUP};
use crate::consumer;
use crate::offsets::{CLIENT, NOBODY};
use crate::stage::{DAY, SECOND, Stage, at};

#[test]
fn a_dead_classic_member_is_removed_although_no_coordinator_lasts_for_its_session() {
    let mut stage = Stage::<Groups>::new();
    let [live, _dead] = stage.form([classic::Member::new(), classic::Member::new()]);

    for _ in 0..5 {
        stage.fail_over();
        _ = stage.beat(&live);
        stage.pass(3 * SECOND);
    }

    let members = stage.machine.describe_classic(GROUP).unwrap().members;
    assert!(members.iter().map(|it| it.member_id.as_str()).eq([live.id.as_str()]));
}

#[test]
fn a_dead_members_partitions_are_handed_on_although_no_coordinator_lasts_for_its_session() {
    let mut stage = consumer::stage_with(2);
    let (mut dead, mut live) = (consumer::Member::new("dead"), consumer::Member::new("live"));
    stage.call_in(&mut dead).unwrap();

    for _ in 0..7 {
        stage.call_in(&mut live).unwrap();
        stage.fail_over();
        stage.pass(10 * SECOND);
    }

    stage.call_in(&mut live).unwrap();
    assert_eq!(live.owned.len(), 2);
}

#[test]
fn a_member_that_is_heard_from_late_gets_a_whole_session_from_the_next_coordinator() {
    let mut stage = Stage::<Groups>::new();
    let [member] = stage.form([classic::Member::new()]);

    for _ in 0..3 {
        stage.fail_over();
        stage.pass(9 * SECOND);
        assert_eq!(stage.beat(&member), Ok(()));
    }
}

#[test]
fn a_group_that_has_expired_leaves_only_tombstones() {
    let mut stage = Stage::<Groups>::new();
    let scans = at(stage.topic("scans", 1), 0);
    stage.user = Some("billing".into());
    stage.commit(CLIENT, NOBODY, scans, 1).unwrap();
    stage.form([classic::Member::new()]);
    stage.fail_over();
    stage.pass(8 * DAY);
    let batches = stage.log.iter().flat_map(|entry| entry.to_batch(Default::default()).body);
    hawser_golden::check_bytes("consumer-offsets-silence", &Vec::from_iter(batches));

    stage.fail_over();
    let is_erased =
        |it: &Entry| matches!(it, Entry::Records(all) if all.iter().all(|it| it.value.is_none()));
    assert!(stage.log.iter().all(is_erased));
}
