//! The members of share groups.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_coordinator::{Entry, Groups};
use hawser_model::metadata::Record;
use hawser_model::{PartitionId, TopicId};
use hawser_protocol::kafka::ErrorCode::{self, *};
use hawser_protocol::kafka::messages::ShareGroupHeartbeatRequest as Request;
use proptest::prelude::*;

use crate::classic::{self, GROUP};
use crate::consumer::{self, stage_with};
use crate::offsets::{CLIENT, NOBODY};
use crate::stage::{DAY, METADATA_LOG_ID, SECOND, Stage, at, client, text};

/// Like a stock client, it names its topics only when it joins or changes them.
#[derive(Clone, Default)]
pub struct Worker {
    id: String,
    topics: Option<Vec<&'static str>>,
    epoch: i32,
    assigned: BTreeSet<PartitionId>,
    interval: Duration,
}

impl Worker {
    pub fn new(id: impl ToString) -> Self {
        Self::of(id, &["scans"])
    }

    fn of(id: impl ToString, topics: &[&'static str]) -> Self {
        Self { id: id.to_string(), topics: Some(topics.into()), ..Self::default() }
    }
}

impl Stage<Groups> {
    pub fn report(&mut self, worker: &mut Worker) -> Result<(), ErrorCode> {
        let topics = worker.topics.iter().flatten().map(|name| text(name).into());
        let request = Request::default()
            .with_group_id(text(GROUP).into())
            .with_member_id(text(&worker.id))
            .with_member_epoch(worker.epoch)
            .with_subscribed_topic_names(worker.topics.is_some().then(|| topics.collect()));
        let response =
            self.act(|groups, context| groups.share_heartbeat(context, client(), &request));
        let response = response.map_err(|rejection| rejection.code)?;
        (worker.epoch, worker.topics) = (response.member_epoch, None);
        worker.interval = Duration::from_millis(response.heartbeat_interval_ms as u64);
        if let Some(assignment) = response.assignment {
            worker.assigned.clear();
            for listed in assignment.topic_partitions {
                let topic = TopicId::from_uuid(listed.topic_id, METADATA_LOG_ID).unwrap();
                worker.assigned.extend(listed.partitions.iter().map(|it| at(topic, *it as u32)));
            }
        }
        Ok(())
    }

    /// Returns how many partitions each has after two heartbeats, a rebalance apart.
    fn beat_all(&mut self, workers: &mut [Worker]) -> Vec<usize> {
        workers.iter_mut().for_each(|it| self.report(it).unwrap());
        self.pass(SECOND);
        workers.iter_mut().for_each(|it| self.report(it).unwrap());
        workers.iter().map(|it| it.assigned.len()).collect()
    }

    pub fn quit(&mut self, worker: &Worker) -> Result<(), ErrorCode> {
        self.report(&mut Worker { epoch: -1, ..worker.clone() })
    }

    fn first_sizes(&self) -> Vec<(TopicId, u32)> {
        self.machine.share_topics(GROUP).unwrap().clone().into_iter().collect()
    }
}

#[test]
fn the_first_member_reads_at_once_and_a_crowd_after_one_rebalance() {
    let mut stage = stage_with(6);
    let mut workers = Vec::from_iter((0..300).map(Worker::new));
    workers.iter_mut().for_each(|it| stage.report(it).unwrap());
    assert_eq!((workers[0].assigned.len(), workers[1].assigned.len()), (6, 0));
    assert!(workers[1].interval < 2 * SECOND, "it calls again when the assignor has run");

    assert_eq!(stage.beat_all(&mut workers), [1; 300]);
    assert!(workers.iter().all(|it| (it.epoch, it.interval) == (2, 5 * SECOND)));
}

#[test]
fn a_new_coordinator_moves_nothing_and_a_heartbeat_writes_nothing() {
    let mut stage = stage_with(4);
    let mut workers = [0, 1, 2, 3, 4].map(Worker::new);
    stage.beat_all(&mut workers);
    let before = stage.machine.describe_share(GROUP, &stage.cluster);

    stage.fail_over();
    let written = stage.log.len();
    stage.beat_all(&mut workers);
    assert_eq!(stage.machine.describe_share(GROUP, &stage.cluster), before);
    assert_eq!(stage.log.len(), written);
}

#[test]
fn a_member_whose_answer_was_lost_is_told_again_even_by_the_next_coordinator() {
    let mut stage = stage_with(2);
    let [mut first, mut second] = [1, 2].map(Worker::new);
    stage.report(&mut first).unwrap();
    stage.report(&mut second).unwrap();
    stage.pass(SECOND);
    stage.report(&mut first.clone()).unwrap();

    stage.fail_over();
    stage.report(&mut first).unwrap();
    assert_eq!(first.assigned.len(), 1);
}

#[test]
fn a_heartbeat_from_an_epoch_that_its_member_has_left_changes_nothing() {
    let mut stage = stage_with(2);
    stage.topic("other", 1);
    let mut workers = [1, 2].map(Worker::new);
    stage.beat_all(&mut workers);
    stage.beat_all(&mut workers);

    for epoch in [1, 3] {
        let mut late = Worker { epoch, ..Worker::of(1, &["other"]) };
        assert_eq!(stage.report(&mut late), Err(FencedMemberEpoch));
    }
    assert_eq!(stage.report(&mut Worker { epoch: 2, ..Worker::new(3) }), Err(UnknownMemberId));
    assert_eq!(stage.beat_all(&mut workers), [1, 1]);
    let mut again = Worker::new(1);
    stage.report(&mut again).unwrap();
    assert_eq!((again.epoch, &again.assigned), (2, &workers[0].assigned));
}

#[test]
fn the_partitions_of_a_silent_member_go_to_the_others_and_the_empty_group_stays() {
    let mut stage = stage_with(4);
    let mut workers = [1, 2].map(Worker::new);
    stage.beat_all(&mut workers);
    stage.pass(30 * SECOND);
    assert_eq!(stage.beat_all(&mut workers[..1]), [2]);
    stage.pass(15 * SECOND);
    assert_eq!(stage.beat_all(&mut workers[..1]), [4]);

    let delete = |stage: &mut Stage<Groups>| stage.act(|it, context| it.delete(context, GROUP));
    assert_eq!(delete(&mut stage), Err(NonEmptyGroup));
    stage.quit(&workers[0]).unwrap();
    stage.pass(30 * DAY);
    stage.fail_over();
    assert_eq!(stage.state(), "Empty");
    delete(&mut stage).unwrap();
    stage.fail_over();
    let is_gone =
        |it: &Entry| matches!(it, Entry::Records(all) if all.iter().all(|it| it.value.is_none()));
    assert!(stage.log.iter().all(is_gone) && stage.machine.share_topics(GROUP).is_none());
    stage.call_in(&mut consumer::Member::new("heir")).unwrap();
}

#[test]
fn a_partition_that_appears_after_the_subscription_is_known_to_be_new() {
    let mut stage = stage_with(2);
    let mut workers = [Worker::of(1, &["scans", "late"])];
    stage.beat_all(&mut workers);
    stage.fail_over();
    let (scans, late) = (stage.topic("scans", 5), stage.topic("late", 3));
    // The newcomer names the topic before the group has noticed it.
    stage.report(&mut Worker::of(2, &["late"])).unwrap();
    assert_eq!(stage.first_sizes(), [(scans, 2), (late, 0)]);

    stage.cluster.apply(&Record::RemoveTopic(scans));
    let again = stage.topic("scans", 1);
    stage.pass(SECOND);
    stage.beat_all(&mut workers);
    assert!(workers[0].assigned.contains(&at(again, 0)));
    assert!(workers[0].assigned.iter().all(|it| it.topic != scans));
    stage.pass(DAY);
    stage.fail_over();
    assert_eq!(stage.first_sizes(), [(late, 0), (again, 0)]);
}

#[test]
fn a_topic_that_appears_under_a_member_is_new_however_that_member_goes_before_its_next_heartbeat() {
    let partings: [fn(&mut Stage<Groups>, Worker); 3] = [
        |stage, worker| stage.quit(&worker).unwrap(),
        |stage, _| stage.pass(60 * SECOND),
        |stage, it| stage.report(&mut Worker { topics: Some(vec!["none"]), ..it }).unwrap(),
    ];
    for part in partings {
        let (mut stage, mut worker) = (stage_with(1), Worker::of(1, &["late"]));
        stage.report(&mut worker).unwrap();
        let late = stage.topic("late", 3);
        part(&mut stage, worker);
        stage.fail_over();
        stage.report(&mut Worker::of(2, &["late"])).unwrap();
        assert_eq!(stage.first_sizes(), [(late, 0)]);
    }
}

#[test]
fn a_group_has_one_type() {
    let mut stage = stage_with(1);
    let (scans, worker) = (at(stage.topic("scans", 1), 0), Worker::new(1));
    stage.report(&mut worker.clone()).unwrap();
    stage.quit(&worker).unwrap();
    assert_eq!(stage.call_in(&mut consumer::Member::new("reader")), Err(GroupIdNotFound));
    assert!(stage.commit(CLIENT, NOBODY, scans, 7).is_err());
    let join = stage.join(&mut classic::Member::new());
    assert_eq!(stage.refusal(join), Some(InconsistentGroupProtocol));

    let mut stage = stage_with(1);
    stage.commit(CLIENT, NOBODY, scans, 7).unwrap();
    assert_eq!(stage.report(&mut Worker::new(1)), Err(GroupIdNotFound));
}

#[test]
fn a_refused_heartbeat_leaves_nothing_behind() {
    let mut stage = stage_with(1);
    stage.settings.share.max_members = 2;
    for mut flawed in [Worker::new(""), Worker::new("x".repeat(37)), Worker::of(1, &[])] {
        assert_eq!(stage.report(&mut flawed), Err(InvalidRequest));
    }
    assert_eq!(stage.quit(&Worker::new(1)), Err(UnknownMemberId));
    assert!(stage.log.is_empty());

    let results = [1, 2, 3, 2].map(|id| stage.report(&mut Worker::new(id)));
    assert_eq!(results, [Ok(()), Ok(()), Err(GroupMaxSizeReached), Ok(())]);
}

proptest! {
    #[test]
    fn every_subscribed_partition_is_read_after_any_history(
        steps in prop::collection::vec((0..6_u8, 0..6_usize, 1..8_u32), 1..60),
    ) {
        const TOPICS: [&[&str]; 3] = [&["scans"], &["jobs"], &["jobs", "scans"]];
        let mut stage = stage_with(3);
        let mut workers = BTreeMap::new();
        for (step, id, number) in steps {
            let topics = TOPICS[number as usize % 3];
            match (step, workers.get_mut(&id)) {
                (0, _) => stage.fail_over(),
                (1, _) => _ = stage.topic("jobs", number),
                (2, _) => stage.pass(SECOND / 2),
                (3, Some((worker, _))) => {
                    stage.quit(worker).unwrap();
                    workers.remove(&id);
                }
                (4, Some((worker, _))) => stage.report(&mut worker.clone()).unwrap(),
                (_, known) => {
                    let mut worker = known.map_or(Worker::new(id), |it| it.0.clone());
                    worker.topics = Some(topics.into());
                    stage.report(&mut worker).unwrap();
                    workers.insert(id, (worker, topics));
                }
            }
        }
        let (mut workers, topics): (Vec<_>, Vec<_>) = workers.into_values().unzip();
        stage.beat_all(&mut workers);
        let partitions = |names: &[&str]| {
            let topics = names.iter().filter_map(|name| stage.cluster.topic_named(name));
            BTreeSet::from_iter(topics.flat_map(|it| (0..it.partitions.len() as u32).map(|index| at(it.id, index))))
        };
        for (worker, topics) in workers.iter().zip(&topics) {
            prop_assert!(worker.assigned.is_subset(&partitions(topics)));
            prop_assert_eq!(worker.assigned.is_empty(), partitions(topics).is_empty());
        }
        let read = BTreeSet::from_iter(workers.iter().flat_map(|it| it.assigned.clone()));
        prop_assert_eq!(read, partitions(&topics.concat()));
    }
}
