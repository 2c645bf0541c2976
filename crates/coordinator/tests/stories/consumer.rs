//! Groups whose partitions the broker assigns.

use std::collections::BTreeSet;
use std::time::Duration;

use hawser_coordinator::groups::{Client, Committer};
use hawser_coordinator::{Groups, Machine};
use hawser_model::metadata::{
    AccessChange, Acl, Matching, Operation, Pattern, Permission, Record, ResourceKind, Rule,
};
use hawser_model::{ClusterNow, PartitionId, Timestamp, TopicId};
use hawser_protocol::kafka::ErrorCode::{self, *};
use hawser_protocol::kafka::messages::ConsumerGroupHeartbeatRequest as Request;
use hawser_protocol::kafka::messages::consumer_group_heartbeat_request::TopicPartitions;
use proptest::prelude::*;

use crate::classic::{self, GROUP};
use crate::offsets::{CLIENT, NOBODY, producer};
use crate::stage::{METADATA_LOG_ID, SECOND, Stage, at, client, text};

/// Reads every topic whose name begins with "scans", and may take 30 s to revoke a partition.
#[derive(Clone, Default)]
pub struct Member {
    id: String,
    pub instance: Option<&'static str>,
    user: Option<&'static str>,
    pub epoch: i32,
    pub owned: BTreeSet<PartitionId>,
    interval: Duration,
}

impl Member {
    pub fn new(id: impl ToString) -> Self {
        Self { id: id.to_string(), ..Self::default() }
    }

    fn request(&self) -> Request {
        let owned = self.owned.iter().map(|partition| {
            let topic =
                TopicPartitions::default().with_topic_id(partition.topic.to_uuid(METADATA_LOG_ID));
            topic.with_partitions(vec![partition.index as i32])
        });
        Request::default()
            .with_group_id(text(GROUP).into())
            .with_member_id(text(&self.id))
            .with_instance_id(self.instance.map(text))
            .with_member_epoch(self.epoch)
            .with_rebalance_timeout_ms(30_000)
            .with_subscribed_topic_regex(Some(text("scans.*")))
            .with_topic_partitions(Some(owned.collect()))
    }
}

impl Stage<Groups> {
    fn send(&mut self, member: &mut Member, request: &Request) -> Result<(), ErrorCode> {
        let client = Client { user: member.user.map(Into::into), ..client() };
        let response =
            self.act(|groups, context| groups.consumer_heartbeat(context, client, 1, request));
        let response = response.map_err(|rejection| rejection.code)?;
        member.epoch = response.member_epoch;
        member.interval = Duration::from_millis(response.heartbeat_interval_ms as u64);
        member.owned.clear();
        for listed in response.assignment.into_iter().flat_map(|all| all.topic_partitions) {
            let topic = TopicId::from_uuid(listed.topic_id, METADATA_LOG_ID).unwrap();
            member.owned.extend(listed.partitions.iter().map(|index| at(topic, *index as u32)));
        }
        Ok(())
    }

    pub fn call_in(&mut self, member: &mut Member) -> Result<(), ErrorCode> {
        self.send(member, &member.request())
    }

    /// Four heartbeats from each are enough: to join, to be told, to confirm, and to take over.
    fn settle(&mut self, members: &mut [Member]) -> Vec<usize> {
        for _ in 0..4 {
            members.iter_mut().for_each(|member| self.call_in(member).unwrap());
        }
        assert_eq!(self.state(), "Stable");
        members.iter().map(|member| member.owned.len()).collect()
    }
}

pub fn stage_with(partitions: u32) -> Stage<Groups> {
    let mut stage = Stage::new();
    stage.topic("scans", partitions);
    stage
}

#[test]
fn a_partition_is_reassigned_only_after_its_owner_has_revoked_it() {
    let mut stage = stage_with(2);
    let (mut giver, mut taker) = (Member::new("giver"), Member::new("taker"));
    stage.call_in(&mut giver).unwrap();
    stage.call_in(&mut taker).unwrap();

    stage.call_in(&mut giver).unwrap();
    stage.fail_over();
    stage.call_in(&mut taker).unwrap();
    assert_eq!((giver.owned.len(), taker.owned.len()), (1, 0), "told, but not yet confirmed");
    assert!(taker.interval < SECOND, "a member that waits calls in briskly");

    stage.call_in(&mut giver).unwrap();
    stage.call_in(&mut taker).unwrap();
    assert_eq!((taker.owned.len(), taker.interval), (1, 3 * SECOND));
}

#[test]
fn a_partition_that_its_owner_is_just_taking_up_is_given_to_nobody_else() {
    let mut stage = stage_with(2);
    let (mut giver, mut taker) = (Member::new("giver"), Member::new("taker"));
    stage.call_in(&mut giver).unwrap();
    stage.call_in(&mut taker).unwrap();

    let mut earlier = Member { owned: BTreeSet::new(), ..giver.clone() };
    let acknowledgement = earlier.request().with_rebalance_timeout_ms(-1);
    stage.send(&mut earlier, &acknowledgement).unwrap();
    stage.call_in(&mut taker).unwrap();

    assert!(giver.owned.is_disjoint(&taker.owned), "a partition has two owners");
    assert_eq!(stage.settle(&mut [giver, taker]), [1, 1]);
}

#[test]
fn a_member_that_does_not_revoke_is_removed() {
    let mut stage = stage_with(2);
    let (mut hoarder, mut taker) = (Member::new("hoarder"), Member::new("taker"));
    stage.call_in(&mut hoarder).unwrap();
    stage.call_in(&mut taker).unwrap();
    for _ in 0..3 {
        stage.call_in(&mut hoarder.clone()).unwrap();
        stage.pass(10 * SECOND);
    }
    assert_eq!(stage.call_in(&mut hoarder), Err(UnknownMemberId));
    assert_eq!(stage.settle(&mut [taker]), [2]);
}

#[test]
fn a_group_follows_its_topics_as_they_appear_and_grow() {
    let mut stage = stage_with(2);
    let mut members = [Member::new("a"), Member::new("b")];
    assert_eq!(stage.settle(&mut members), [1, 1]);
    stage.topic("scans", 4);
    stage.topic("scans-abroad", 2);
    stage.topic("old-scans", 2);
    assert_eq!(stage.settle(&mut members), [3, 3]);
}

#[test]
fn many_members_that_join_at_once_are_assigned_in_one_run() {
    for is_interrupted in [false, true] {
        let mut stage = stage_with(5000);
        let mut crowd: Vec<_> = (0..200).map(Member::new).collect();
        crowd.iter_mut().for_each(|member| stage.call_in(member).unwrap());
        assert_eq!(stage.state(), "Assigning");
        if is_interrupted {
            stage.fail_over();
        }

        stage.pass(SECOND / 10);
        assert_eq!(stage.settle(&mut crowd), [25; 200]);
        assert!(crowd.iter().all(|member| member.epoch == 2));
    }
}

#[test]
fn a_failover_changes_no_epoch_and_moves_no_partition() {
    let mut stage = stage_with(7);
    let mut members = [Member::new("a"), Member::new("b"), Member::new("c")];
    stage.settle(&mut members);
    let before = stage.machine.describe_consumer(GROUP, &stage.cluster);
    stage.fail_over();
    stage.settle(&mut members);
    assert_eq!(stage.machine.describe_consumer(GROUP, &stage.cluster), before);
}

#[test]
fn a_static_member_finds_its_partitions_waiting_after_a_restart() {
    let mut stage = stage_with(4);
    let fixed = |id| Member { instance: Some("depot-1"), ..Member::new(id) };
    let mut members = [fixed("old"), Member::new("other")];
    stage.settle(&mut members);
    let [old, _] = members;
    assert_eq!(stage.call_in(&mut fixed("new")), Err(UnreleasedInstanceId));

    stage.call_in(&mut Member { epoch: -2, ..old.clone() }).unwrap();
    let mut new = fixed("new");
    stage.call_in(&mut new).unwrap();

    assert_eq!((new.epoch, &new.owned), (old.epoch, &old.owned));
    assert_eq!(stage.call_in(&mut old.clone()), Err(FencedInstanceId));
}

#[test]
fn a_member_that_misses_several_answers_in_a_row_is_not_fenced() {
    let mut stage = stage_with(1);
    let mut members = [Member::new("a")];
    stage.settle(&mut members);
    let [mut member] = members;
    let stale = member.clone();
    for newcomer in ["b", "c", "d"] {
        stage.call_in(&mut Member::new(newcomer)).unwrap();
        stage.pass(10 * SECOND);
        let mut unheard = member.clone();
        stage.call_in(&mut unheard).unwrap();
        assert!(unheard.epoch > member.epoch);
        stage.fail_over();
    }
    assert_eq!(stage.call_in(&mut member), Ok(()));

    stage.call_in(&mut Member::new("e")).unwrap();
    stage.pass(10 * SECOND);
    stage.call_in(&mut member).unwrap();
    assert_eq!(stage.call_in(&mut stale.clone()), Err(FencedMemberEpoch));
}

#[test]
fn a_commit_from_an_older_epoch_counts_only_for_partitions_held_ever_since() {
    let mut stage = stage_with(2);
    let mut members = [Member::new("a"), Member::new("b")];
    stage.call_in(&mut members[0]).unwrap();
    let first_epoch = ("a", members[0].epoch);
    stage.settle(&mut members);
    let [kept, lost] = members.map(|member| *member.owned.first().unwrap());

    assert_eq!(stage.commit(CLIENT, first_epoch, kept, 5), Ok(()));
    assert_eq!(stage.commit(CLIENT, first_epoch, lost, 5), Err(StaleMemberEpoch));
}

#[test]
fn a_member_that_still_has_more_to_revoke_cannot_commit_for_what_it_has_handed_over() {
    let mut stage = stage_with(12);
    let [mut giver, mut taker, mut third] = ["giver", "taker", "third"].map(Member::new);
    stage.call_in(&mut giver).unwrap();
    let owner = ("giver", giver.epoch);
    stage.call_in(&mut taker).unwrap();
    stage.call_in(&mut giver).unwrap();
    let first_kept = giver.owned.clone();
    stage.call_in(&mut third).unwrap();
    stage.call_in(&mut giver).unwrap();
    stage.call_in(&mut taker).unwrap();
    assert_eq!(giver.epoch, owner.1, "it has given up half, and must give up more");

    let handed_over = *taker.owned.first().unwrap();
    let revoking = *first_kept.difference(&giver.owned).next().unwrap();
    let in_transaction = Committer::Transaction(producer(1));
    for _ in 0..2 {
        assert_eq!(stage.commit(CLIENT, owner, handed_over, 5), Err(StaleMemberEpoch));
        assert_eq!(stage.commit(in_transaction, owner, handed_over, 5), Err(IllegalGeneration));
        assert_eq!(stage.commit(CLIENT, owner, revoking, 5), Ok(()));
        stage.fail_over();
    }

    let all = [handed_over, revoking];
    stage.commit(CLIENT, ("taker", taker.epoch), handed_over, 9).unwrap();
    assert_eq!(stage.commit_all(in_transaction, owner, &all, 7), Err(IllegalGeneration));
    assert_eq!(stage.commit_all(CLIENT, owner, &all, 7), Ok(()));
    assert_eq!(all.map(|it| stage.position(it).0), [Some(9), Some(7)]);

    let aside = at(stage.topic("rates", 1), 0);
    for offset in [11, 10] {
        assert_eq!(
            stage.commit_all(CLIENT, owner, &[handed_over, revoking, aside], offset),
            Ok(())
        );
    }
    let stored = [handed_over, revoking, aside].map(|it| stage.position(it).0);
    assert_eq!(stored, [Some(11), Some(10), Some(10)]);
}

#[test]
fn an_empty_group_changes_protocol_and_keeps_its_offsets() {
    let mut stage = stage_with(1);
    let scans = at(stage.topic("scans", 1), 0);
    let [old] = stage.form([classic::Member::new()]);
    stage.commit(CLIENT, (&old.id, old.generation), scans, 5).unwrap();

    stage.leave(&old);
    assert_eq!(stage.settle(&mut [Member::new("a")]), [1]);
    stage.fail_over();
    assert_eq!(stage.machine.position(GROUP, scans, &stage.cluster).committed.unwrap().offset, 5);
}

#[test]
fn a_refused_heartbeat_leaves_no_trace() {
    let mut stage = stage_with(1);
    let mut member = Member::new("a");
    let good = member.request();
    for (request, code) in [
        (good.clone().with_subscribed_topic_regex(None), InvalidRequest),
        (good.clone().with_subscribed_topic_regex(Some(text("a)(b"))), InvalidRegularExpression),
        (good.clone().with_server_assignor(Some(text("lottery"))), UnsupportedAssignor),
        (good.clone().with_member_epoch(3), UnknownMemberId),
    ] {
        assert_eq!(stage.send(&mut member, &request), Err(code));
    }
    assert_eq!((stage.state().as_str(), stage.log.len()), ("Dead", 0));
}

proptest! {
    #[test]
    fn no_partition_has_two_owners_whatever_is_lost(
        steps in proptest::collection::vec((0..5usize, 0..10u8), 0..120),
    ) {
        let mut stage = stage_with(11);
        let mut members: Vec<_> = (0..5).map(Member::new).collect();
        for (who, what) in steps {
            let member = &mut members[who];
            let outcome = match what {
                0 => { stage.fail_over(); Ok(()) }
                1 => stage.call_in(&mut Member { epoch: -1, ..member.clone() }).and(Err(UnknownMemberId)),
                2 | 3 => stage.call_in(&mut member.clone()),
                _ => stage.call_in(member),
            };
            if outcome.is_err() {
                *member = Member::new(who);
            }
            let owned: Vec<_> = members.iter().flat_map(|member| &member.owned).collect();
            prop_assert_eq!(owned.iter().collect::<BTreeSet<_>>().len(), owned.len());
        }
        for (who, member) in members.iter_mut().enumerate() {
            if stage.call_in(member).is_err() {
                *member = Member::new(who);
            }
        }
        let mut shares = stage.settle(&mut members);
        shares.sort();
        prop_assert_eq!(shares, [2, 2, 2, 2, 3]);
    }
}

#[test]
fn offsets_are_kept_from_when_a_member_left_although_a_busy_coordinator_put_off_its_assignor() {
    let mut stage = stage_with(2000);
    stage.settings.offset_retention = 3600 * SECOND;
    let quiet = at(stage.topic("quiet", 1), 0);
    stage.commit(CLIENT, NOBODY, quiet, 10).unwrap();
    let (mut stayer, mut leaver) = (Member::new("stayer"), Member::new("leaver"));
    let mut stay = |stage: &mut Stage<Groups>| {
        stage.call_in(&mut stayer).unwrap();
        stage.pass(20 * SECOND);
    };
    for _ in 0..200 {
        let request = leaver.request().with_subscribed_topic_regex(Some(text("quiet")));
        stage.send(&mut leaver, &request).unwrap();
        stay(&mut stage);
    }

    (stage.commits_nothing, stage.workload.uncommitted_bytes) = (true, 8 << 20);
    leaver.epoch = -1;
    stage.call_in(&mut leaver).unwrap();
    assert_eq!(stage.state(), "Assigning");
    stage.commits_nothing = false;
    stage.fail_over();

    (0..175).for_each(|_| stay(&mut stage));
    assert_eq!(stage.position(quiet).0, Some(10));
    (0..50).for_each(|_| stay(&mut stage));
    assert_eq!(stage.position(quiet).0, None);
}

#[test]
fn offsets_are_kept_from_when_an_acl_hid_their_topic_although_the_assignor_was_put_off() {
    let mut stage = stage_with(2000);
    stage.settings.offset_retention = 3600 * SECOND;
    let quiet = at(stage.topic("scans-of-letters", 1), 0);
    stage.commit(CLIENT, NOBODY, quiet, 10).unwrap();
    let allow = |name: &str| Acl {
        pattern: Pattern {
            kind: ResourceKind::Topic,
            matching: Matching::Literal,
            name: name.into(),
        },
        user: "ann".into(),
        rule: Rule {
            permission: Permission::Allow,
            operation: Operation::Read,
            host: None,
            prefix: None,
        },
    };
    for name in ["scans", "scans-of-letters"] {
        stage.cluster.apply(&Record::Access(AccessChange::AddAcl(allow(name)).into()));
    }
    let mut member = Member { user: Some("ann"), ..Member::new("reader") };
    let mut stay = |stage: &mut Stage<Groups>| {
        stage.call_in(&mut member).unwrap();
        stage.pass(20 * SECOND);
    };
    (0..209).for_each(|_| stay(&mut stage));

    let hide = AccessChange::RemoveAcl(allow("scans-of-letters"));
    stage.cluster.apply(&Record::Access(hide.into()));
    // The next sweep begins with the last bit of its step's time.
    stage.now = ClusterNow::exactly(stage.now.instant + 20 * SECOND, Timestamp::new(4_200_000));
    stage.act(|groups, context| {
        context.workload.done = (8 << 20) - 1;
        groups.wake(context);
    });

    (0..175).for_each(|_| stay(&mut stage));
    assert_eq!(stage.position(quiet).0, Some(10));
    (0..50).for_each(|_| stay(&mut stage));
    assert_eq!(stage.position(quiet).0, None);
}

#[test]
fn a_groups_own_configs_set_its_members_heartbeats_and_sessions() {
    let mut stage = Stage::<Groups>::new();
    stage.topic("scans", 2);
    let configs =
        [("consumer.heartbeat.interval.ms", "20000"), ("consumer.session.timeout.ms", "100000")];
    let values = configs.map(|(name, value)| (name.to_owned(), value.to_owned())).into();
    stage.cluster.apply(&Record::Configs { group: Some(GROUP.to_owned()), values });
    let mut members = [Member::new("a")];
    stage.settle(&mut members);
    let [member] = &mut members;

    stage.pass(99 * SECOND);
    assert_eq!((stage.call_in(member), member.interval), (Ok(()), 20 * SECOND));
    stage.pass(101 * SECOND);
    assert_eq!(stage.call_in(member), Err(UnknownMemberId));
}

#[test]
fn a_group_whose_own_record_was_lost_goes_on_above_its_members_epochs() {
    let mut stage = stage_with(4);
    let mut members = ["first", "second", "third"].map(Member::new);
    stage.settle(&mut members);
    let epoch = members[0].epoch;
    for entry in &mut stage.log {
        if let hawser_coordinator::Entry::Records(records) = entry {
            records.retain(|record| !record.key.starts_with(&3_i16.to_be_bytes()));
        }
    }

    stage.fail_over();

    assert_eq!(stage.settle(&mut members).iter().sum::<usize>(), 4);
    assert!(members.iter().all(|member| member.epoch > epoch));
}
