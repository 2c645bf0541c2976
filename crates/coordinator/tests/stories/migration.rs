//! Groups whose members change protocol one by one, while the others read on.

use std::collections::BTreeSet;

use hawser_coordinator::{Groups, Reply, Ticket};
use hawser_protocol::kafka::ErrorCode::*;
use hawser_protocol::kafka::consumer::{self as wire, Assignment, Subscription};
use hawser_protocol::kafka::messages::JoinGroupResponse;
use hawser_protocol::kafka::messages::consumer_protocol_assignment::TopicPartition;
use hawser_protocol::kafka::messages::sync_group_request::SyncGroupRequestAssignment;
use proptest::prelude::*;

use crate::classic::{self, GROUP};
use crate::consumer::{self, stage_with};
use crate::offsets::CLIENT;
use crate::stage::{SECOND, Stage, at, text};

const PARTITIONS: i32 = 12;

/// A consumer of either protocol, which does what a stock client would, one request at a time.
enum Reader {
    Classic { member: classic::Member, is_eager: bool, next: Next },
    Modern(consumer::Member),
}

#[derive(Clone, Copy)]
enum Next {
    Join,
    Await(Ticket),
    Heartbeat,
}

impl Reader {
    fn classic(is_eager: bool) -> Self {
        Self::Classic { member: classic::Member::new(), is_eager, next: Next::Join }
    }

    fn modern(id: impl ToString) -> Self {
        Self::Modern(consumer::Member::new(id))
    }

    fn owned(&self) -> Vec<i32> {
        match self {
            Self::Classic { member, .. } => member.owned.clone(),
            Self::Modern(member) => member.owned.iter().map(|it| it.index as i32).collect(),
        }
    }

    fn step(&mut self, stage: &mut Stage<Groups>) {
        let (member, is_eager, next) = match self {
            Self::Modern(member) => return stage.call_in(member).unwrap(),
            Self::Classic { member, is_eager, next } => (member, *is_eager, next),
        };
        *next = match *next {
            Next::Join => {
                member.owned.retain(|_| !is_eager);
                Next::Await(stage.join(member))
            }
            Next::Await(ticket) => take_reply(stage, member, ticket),
            Next::Heartbeat => match stage.beat(member) {
                Ok(()) => Next::Heartbeat,
                Err(RebalanceInProgress) => Next::Join,
                Err(code) => panic!("a member was fenced with {code:?}"),
            },
        };
    }

    fn leave(self, stage: &mut Stage<Groups>) {
        match self {
            Self::Classic { member, .. } => {
                drop(stage.act(|groups, context| {
                    groups.leave(context, GROUP, &[(&member.id, None)], None)
                }));
            }
            Self::Modern(mut member) if member.epoch > 0 => {
                member.epoch = -1;
                stage.call_in(&mut member).unwrap();
            }
            _ => {}
        }
    }

    /// Its connection is gone, and with it any answer that it waited for.
    fn reconnect(&mut self) {
        if let Self::Classic { next: next @ Next::Await(_), .. } = self {
            *next = Next::Join;
        }
    }
}

fn take_reply(stage: &mut Stage<Groups>, member: &mut classic::Member, ticket: Ticket) -> Next {
    match stage.reply(ticket) {
        None => Next::Await(ticket),
        Some(Reply::Joined(joined)) => {
            (member.id, member.generation) = (joined.member_id.to_string(), joined.generation_id);
            Next::Await(stage.send_sync(member, uniform(joined)))
        }
        Some(Reply::Synced(synced)) => {
            let given: Assignment = wire::decode(&synced.assignment).unwrap();
            let given = given.assigned_partitions.into_iter().flat_map(|it| it.partitions);
            let before = std::mem::replace(&mut member.owned, given.collect());
            let has_let_go = before.iter().any(|it| !member.owned.contains(it));
            if has_let_go { Next::Join } else { Next::Heartbeat }
        }
        Some(Reply::Refused(RebalanceInProgress)) => Next::Join,
        // A failover forgets one that has not been given a generation yet.
        Some(Reply::Refused(UnknownMemberId)) if member.generation < 0 => {
            member.id.clear();
            Next::Join
        }
        Some(other) => panic!("a member was told {other:?}"),
    }
}

/// A leader assigns round-robin, but holds back what another member still owns.
fn uniform(joined: &JoinGroupResponse) -> Vec<SyncGroupRequestAssignment> {
    let owned_by = |place: usize| {
        let metadata: Subscription = wire::decode(&joined.members[place].metadata).unwrap();
        metadata.owned_partitions.into_iter().flat_map(|it| it.partitions)
    };
    let count = joined.members.len();
    let part = |place: usize| {
        let taken: Vec<_> = (0..count).filter(|it| *it != place).flat_map(owned_by).collect();
        let share = (place as i32..PARTITIONS).step_by(count).filter(|it| !taken.contains(it));
        let share = TopicPartition::default().with_partitions(share.collect());
        let share = vec![share.with_topic(text("scans").into())];
        SyncGroupRequestAssignment::default()
            .with_member_id(joined.members[place].member_id.clone())
            .with_assignment(wire::encode(
                &Assignment::default().with_assigned_partitions(share),
                0,
            ))
    };
    (0..count).map(part).collect()
}

fn assert_one_reader_each(readers: &[Reader]) {
    let owned: Vec<_> = readers.iter().flat_map(Reader::owned).collect();
    assert_eq!(BTreeSet::from_iter(&owned).len(), owned.len(), "two readers in {owned:?}");
}

/// Returns the group's kind, once every partition is read and the shares are even.
fn settle(stage: &mut Stage<Groups>, readers: &mut [Reader]) -> String {
    for _ in 0..40 {
        for place in 0..readers.len() {
            readers[place].step(stage);
            assert_one_reader_each(readers);
        }
        stage.pass(SECOND / 10);
    }
    assert_eq!(stage.state(), "Stable");
    assert!(readers.iter().all(|it| it.owned().len() == PARTITIONS as usize / readers.len()));
    stage.listed().next().unwrap().group_type.to_string()
}

#[test]
fn a_group_is_upgraded_and_rolled_back_one_member_at_a_time() {
    let mut stage = stage_with(PARTITIONS as u32);
    let mut readers = [true, false, false].map(Reader::classic);
    assert_eq!(settle(&mut stage, &mut readers), "classic");

    let upgrades = ["a", "b", "c"].map(|id| (Reader::modern(id), "consumer"));
    let rollbacks = ["consumer", "consumer", "classic"].map(|kind| (Reader::classic(false), kind));
    for (turn, (successor, kind)) in upgrades.into_iter().chain(rollbacks).enumerate() {
        std::mem::replace(&mut readers[turn % 3], successor).leave(&mut stage);
        assert_eq!(settle(&mut stage, &mut readers), kind);
        stage.fail_over();
        assert_eq!(stage.state(), "Stable");
    }
}

#[test]
fn a_classic_member_commits_by_its_generation_until_it_is_removed_for_not_joining_again() {
    let mut stage = stage_with(PARTITIONS as u32);
    let scans = at(stage.cluster.topic_named("scans").unwrap().id, 0);
    let mut readers = [Reader::classic(false)];
    settle(&mut stage, &mut readers);
    let [Reader::Classic { mut member, .. }] = readers else { unreachable!() };
    let mut newcomer = [Reader::modern("new")];
    newcomer[0].step(&mut stage);

    assert_eq!(stage.commit(CLIENT, (&member.id, member.generation), scans, 5), Ok(()));
    assert_eq!(stage.commit(CLIENT, (&member.id, 99), scans, 6), Err(IllegalGeneration));
    for _ in 0..6 {
        assert_eq!(stage.beat(&member), Err(RebalanceInProgress));
        newcomer[0].step(&mut stage);
        assert!(newcomer[0].owned().is_empty());
        stage.pass(5 * SECOND);
    }
    settle(&mut stage, &mut newcomer);
    let ticket = stage.join(&mut member);
    assert_eq!(stage.refusal(ticket), Some(UnknownMemberId));
}

#[test]
fn a_static_member_keeps_its_partitions_across_its_own_upgrade() {
    let mut stage = stage_with(PARTITIONS as u32);
    let member = classic::Member::fixed("depot-1");
    let fixed = Reader::Classic { member, is_eager: false, next: Next::Join };
    let mut readers = [fixed, Reader::classic(false)];
    settle(&mut stage, &mut readers);
    let before = readers[0].owned();

    let mut upgraded = consumer::Member::new("upgraded");
    upgraded.instance = Some("depot-1");
    stage.call_in(&mut upgraded).unwrap();

    assert_eq!(Reader::Modern(upgraded).owned(), before);
    let Reader::Classic { member, .. } = &readers[0] else { unreachable!() };
    assert_eq!(stage.beat(member), Err(FencedInstanceId));
}

#[test]
fn a_group_whose_assignments_the_broker_cannot_read_stays_as_it_is() {
    let mut stage = stage_with(1);
    let [old] = stage.form([classic::Member::new()]);
    let written = stage.log.len();

    assert_eq!(stage.call_in(&mut consumer::Member::new("new")), Err(GroupIdNotFound));

    assert_eq!((stage.beat(&old), stage.log.len()), (Ok(()), written));
    assert!(stage.machine.describe_classic(GROUP).is_some());
}

proptest! {
    #[test]
    fn no_partition_has_two_readers_whenever_the_protocol_changes(
        steps in proptest::collection::vec((0..4usize, 0..30u8), 0..300),
    ) {
        let mut stage = stage_with(PARTITIONS as u32);
        let mut readers = [true, true, false, false].map(Reader::classic);
        for (turn, (who, what)) in steps.into_iter().enumerate() {
            match what {
                0 => {
                    stage.fail_over();
                    readers.iter_mut().for_each(Reader::reconnect);
                }
                1 => std::mem::replace(&mut readers[who], Reader::modern(turn)).leave(&mut stage),
                2 | 3 => std::mem::replace(&mut readers[who], Reader::classic(what == 2)).leave(&mut stage),
                _ => readers[who].step(&mut stage),
            }
            stage.pass(SECOND / 40);
            assert_one_reader_each(&readers);
        }
        let is_mixed = readers.iter().any(|it| matches!(it, Reader::Modern(_)));
        prop_assert_eq!(settle(&mut stage, &mut readers), if is_mixed { "consumer" } else { "classic" });
    }
}
