//! Offsets: who may move them, what transactions do to them, and when they go.

use hawser_coordinator::groups::{Commit, Committed, Committer};
use hawser_coordinator::{Entry, Groups, Machine, partition_for};
use hawser_model::metadata::Record;
use hawser_model::{PartitionId, ProducerIdentity, TransactionSerial};
use hawser_protocol::batch::Outcome;
use hawser_protocol::kafka::ErrorCode::{self, *};
use hawser_protocol::peer::transaction::Marker;

use crate::classic::{GROUP, Member};
use crate::stage::{DAY, SECOND, Stage, at};

pub const CLIENT: Committer = Committer::Client { version: 9 };
pub const NOBODY: (&str, i32) = ("", -1);

pub fn producer(id: i64) -> ProducerIdentity {
    ProducerIdentity::from_wire(id, 0).unwrap()
}

impl Stage<Groups> {
    pub fn commit(
        &mut self,
        by: Committer,
        member: (&str, i32),
        partition: PartitionId,
        offset: i64,
    ) -> Result<(), ErrorCode> {
        self.commit_all(by, member, &[partition], offset)
    }

    pub fn commit_all(
        &mut self,
        by: Committer,
        (member, generation): (&str, i32),
        partitions: &[PartitionId],
        offset: i64,
    ) -> Result<(), ErrorCode> {
        let (metadata, at) = (String::new(), self.now.latest);
        let offset = Committed { offset, leader_epoch: None, metadata, at, retention: None };
        let offsets = partitions.iter().map(|&it| (it, offset.clone())).collect();
        let commit = Commit { group: GROUP, member, instance: None, generation, by, offsets };
        self.act(|groups, context| groups.commit(context, commit))
    }

    fn mark(&mut self, producer: ProducerIdentity, outcome: Outcome) {
        let entry = Entry::Marker(Marker { producer, serial: TransactionSerial::new(1), outcome });
        self.machine.replay(&entry).unwrap();
        self.log.push(entry);
    }

    /// The offset, and whether a transaction may replace it.
    pub fn position(&self, partition: PartitionId) -> (Option<i64>, bool) {
        let position = self.machine.position(GROUP, partition, &self.cluster);
        (position.committed.map(|committed| committed.offset), position.pending)
    }
}

#[test]
fn only_a_current_member_moves_the_offsets_of_a_live_group() {
    let mut stage = Stage::<Groups>::new();
    let scans = at(stage.topic("scans", 1), 0);
    let [member] = stage.form([Member::new()]);
    let zombie = Committer::Transaction(producer(1));

    assert_eq!(stage.commit(CLIENT, (&member.id, 1), scans, 5), Ok(()));
    assert_eq!(stage.commit(CLIENT, (&member.id, 0), scans, 1), Err(IllegalGeneration));
    assert_eq!(stage.commit(zombie, (&member.id, 0), scans, 2), Err(IllegalGeneration));
    assert_eq!(stage.commit(CLIENT, ("stranger", 1), scans, 3), Err(UnknownMemberId));
    assert_eq!(stage.commit(CLIENT, NOBODY, scans, 4), Err(UnknownMemberId));
    stage.fail_over();
    assert_eq!(stage.position(scans), (Some(5), false));

    // Once the group is empty, an operator may reset it.
    stage.leave(&member);
    assert_eq!(stage.commit(CLIENT, NOBODY, scans, 0), Ok(()));
}

#[test]
fn an_offset_in_a_transaction_counts_only_if_that_commits() {
    let mut stage = Stage::<Groups>::new();
    let scans = at(stage.topic("scans", 1), 0);
    stage.commit(CLIENT, NOBODY, scans, 10).unwrap();

    for (outcome, expected) in [(Outcome::Abort, 10), (Outcome::Commit, 20)] {
        stage.commit(Committer::Transaction(producer(1)), NOBODY, scans, 20).unwrap();
        stage.fail_over();
        assert_eq!(stage.position(scans), (Some(10), true));
        stage.mark(producer(1), outcome);
        assert_eq!(stage.position(scans), (Some(expected), false));
    }
}

#[test]
fn a_slow_transaction_does_not_take_an_offset_back() {
    let mut stage = Stage::<Groups>::new();
    let scans = at(stage.topic("scans", 1), 0);
    stage.commit(Committer::Transaction(producer(1)), NOBODY, scans, 10).unwrap();
    stage.commit(Committer::Transaction(producer(2)), NOBODY, scans, 20).unwrap();

    stage.mark(producer(2), Outcome::Commit);
    stage.mark(producer(1), Outcome::Commit);

    assert_eq!(stage.position(scans), (Some(20), false));
    stage.fail_over();
    assert_eq!(stage.position(scans), (Some(20), false));
}

#[test]
fn offsets_are_kept_for_a_week_after_the_last_member_leaves() {
    let mut stage = Stage::<Groups>::new();
    let scans = at(stage.topic("scans", 1), 0);
    stage.commit(CLIENT, NOBODY, scans, 10).unwrap();
    stage.pass(6 * DAY);
    let [member] = stage.form([Member::new()]);
    stage.leave(&member);

    stage.pass(6 * DAY);
    stage.fail_over();
    assert_eq!(stage.position(scans).0, Some(10));

    stage.pass(DAY + 600 * SECOND);
    stage.fail_over();
    assert_eq!((stage.position(scans).0, stage.state().as_str()), (None, "Dead"));
}

/// A group whose offsets are kept for a minute, with one in "quiet" and a member that reads "scans".
fn with_a_quiet_topic() -> (Stage<Groups>, PartitionId, Member) {
    let mut stage = Stage::<Groups>::new();
    stage.settings.offset_retention = 60 * SECOND;
    stage.topic("scans", 1);
    let quiet = at(stage.topic("quiet", 1), 0);
    stage.commit(CLIENT, NOBODY, quiet, 10).unwrap();
    let [stayer] = stage.form([Member::new()]);
    (stage, quiet, stayer)
}

impl Stage<Groups> {
    fn stay(&mut self, member: &Member, seconds: u32) {
        for _ in 0..seconds {
            self.beat(member).unwrap();
            self.pass(SECOND);
        }
    }

    /// Another member joins, and leaves again at once.
    fn visit(&mut self, stayer: Member, visitor: Member) -> Member {
        let [visitor, stayer] = self.form([visitor, stayer]);
        self.leave(&visitor);
        let [stayer] = self.form([stayer]);
        stayer
    }
}

#[test]
fn an_offset_is_kept_for_its_retention_after_the_last_subscriber_to_its_topic_leaves() {
    // The first sweep is after 60 s. The subscriber comes before it, or between it and the next.
    for (quiet_seconds, fails_over) in [(40, false), (40, true), (95, false), (95, true)] {
        let (mut stage, quiet, stayer) = with_a_quiet_topic();
        stage.stay(&stayer, quiet_seconds);
        let stayer = stage.visit(stayer, Member::reading("quiet"));
        if fails_over {
            stage.fail_over();
        }
        stage.stay(&stayer, 50);
        assert_eq!(stage.position(quiet).0, Some(10));
        stage.stay(&stayer, 70);
        assert_eq!(stage.position(quiet).0, None);
    }
}

#[test]
fn members_that_come_and_go_do_not_keep_the_offsets_of_a_topic_that_none_of_them_reads() {
    let (mut stage, quiet, mut stayer) = with_a_quiet_topic();
    for _ in 0..10 {
        stayer = stage.visit(stayer, Member::new());
        stage.stay(&stayer, 15);
    }
    assert_eq!(stage.position(quiet).0, None);
}

#[test]
fn nothing_that_a_member_reads_can_be_deleted() {
    let mut stage = Stage::<Groups>::new();
    let both = [at(stage.topic("scans", 1), 0), at(stage.topic("retired", 1), 0)];
    both.iter().for_each(|partition| stage.commit(CLIENT, NOBODY, *partition, 10).unwrap());
    let [member] = stage.form([Member::new()]);

    let deleted = stage.act(|groups, context| groups.delete_offsets(context, GROUP, &both));
    assert_eq!(deleted, Ok(vec![Err(GroupSubscribedToTopic), Ok(())]));
    assert_eq!(stage.act(|groups, context| groups.delete(context, GROUP)), Err(NonEmptyGroup));
    assert_eq!(both.map(|partition| stage.position(partition).0), [Some(10), None]);

    stage.leave(&member);
    assert_eq!(stage.act(|groups, context| groups.delete(context, GROUP)), Ok(()));
    stage.fail_over();
    assert_eq!(stage.act(|groups, context| groups.delete(context, GROUP)), Err(GroupIdNotFound));
}

#[test]
fn a_topic_that_is_created_again_has_no_offsets_and_keeps_the_ones_that_it_is_given() {
    let mut stage = Stage::<Groups>::new();
    let old = stage.topic("scans", 2);
    (0..2).for_each(|index| stage.commit(CLIENT, NOBODY, at(old, index), 10).unwrap());
    stage.cluster.apply(&Record::RemoveTopic(old));
    let new = stage.topic("scans", 2);
    stage.commit(CLIENT, NOBODY, at(new, 0), 1).unwrap();
    // This request was checked before the topic was deleted.
    stage.commit(CLIENT, NOBODY, at(old, 0), 11).unwrap();

    // The second round is after the sweep that erases the old topic's offsets, under the same name.
    for _ in 0..2 {
        stage.fail_over();
        assert_eq!([0, 1].map(|index| stage.position(at(new, index)).0), [Some(1), None]);
        stage.pass(601 * SECOND);
    }
    assert_eq!(Vec::from_iter(stage.machine.partitions_read(GROUP)), [at(new, 0)]);
}

#[test]
fn a_group_lies_in_the_partition_that_kafka_would_choose() {
    // Java hashes these to 99162322 and to the one number that has no absolute value.
    assert_eq!(partition_for("hello", 50), 22);
    assert_eq!(partition_for("polygenelubricants", 50), 0);
}
