//! The state that leaders store for a share group's partitions, under late messages and failovers.

use hawser_coordinator::{Entry, Groups};
use hawser_model::{LeaderEpoch, Offset, PartitionId};
use hawser_protocol::peer::share::{StateEpoch, Sync, Update, Verdict, Version};
use hawser_share::{Cause, Letters, Snapshot, Stretch};

use crate::classic::GROUP;
use crate::consumer::stage_with;
use crate::share::Worker;
use crate::stage::{DAY, Stage, at};

impl Stage<Groups> {
    /// `version` is a leader epoch and a serial number.
    fn sync_share(
        &mut self,
        partition: PartitionId,
        version: (u32, u64),
        update: Option<(StateEpoch, Snapshot)>,
    ) -> Option<Verdict> {
        let version = Version { leader_epoch: LeaderEpoch::new(version.0), serial: version.1 };
        let update = update.map(|(epoch, snapshot)| Update {
            epoch,
            snapshot,
            activity: Default::default(),
        });
        let syncs = vec![Sync { partition, version, update, terms: None }];
        self.act(|groups, context| groups.sync_shares(context, GROUP, syncs))
            .pop()
            .map(|it| it.verdict)
    }

    fn load(
        &mut self,
        partition: PartitionId,
        version: (u32, u64),
    ) -> (StateEpoch, Option<Snapshot>) {
        match self.sync_share(partition, version, None) {
            Some(Verdict::Loaded(epoch, beginning)) => (epoch, beginning),
            other => panic!("{other:?}"),
        }
    }

    fn store(
        &mut self,
        partition: PartitionId,
        version: (u32, u64),
        epoch: StateEpoch,
        start: u64,
    ) -> Option<Verdict> {
        self.sync_share(partition, version, Some((epoch, Snapshot::at(Offset::new(start)))))
    }

    fn starts(&mut self) -> Vec<u64> {
        let all = self.act(|groups, context| groups.share_progress(context, GROUP)).unwrap();
        all.into_iter().filter_map(|it| Some(it.start()?.get())).collect()
    }
}

/// An empty group that has subscribed to two partitions, and the first of them.
fn subscribed() -> (Stage<Groups>, PartitionId) {
    let (mut stage, mut worker) = (stage_with(2), Worker::new("ann"));
    stage.report(&mut worker).unwrap();
    stage.quit(&worker).unwrap();
    let scans = at(stage.cluster.topic_named("scans").unwrap().id, 0);
    (stage, scans)
}

pub fn life_of_a_share_state() -> Vec<Entry> {
    let (mut stage, scans) = subscribed();
    let (epoch, _) = stage.load(scans, (3, 1));
    let stretches =
        [(2, Some(1)), (1 << 40, None)].map(|(length, count)| Stretch { length, count });
    let letters = [Cause::Rejected, Cause::OutOfAttempts].map(|cause| Letters {
        first: Offset::new(7),
        length: 2,
        count: 5,
        cause,
    });
    let snapshot = Snapshot {
        stretches: stretches.into(),
        letters: letters.into(),
        ..Snapshot::at(Offset::new(9))
    };
    stage.sync_share(scans, (3, 2), Some((epoch, snapshot)));
    stage.act(|groups, context| groups.delete(context, GROUP)).unwrap();
    stage.log
}

#[test]
fn no_late_update_undoes_a_later_one_and_a_deposed_leader_stays_fenced_under_the_next_coordinator()
{
    let (mut stage, scans) = subscribed();
    let (epoch, _) = stage.load(scans, (1, 1));
    assert!(matches!(stage.store(scans, (1, 3), epoch, 30), Some(Verdict::Stored)));
    stage.fail_over();
    assert!(
        stage.store(scans, (1, 2), epoch, 20).is_none()
            && stage.sync_share(scans, (1, 1), None).is_none()
    );

    assert!(matches!(stage.load(scans, (2, 1)), (_, Some(it)) if it.start.get() == 30));
    stage.fail_over();
    assert!(matches!(stage.store(scans, (1, 4), epoch, 40), Some(Verdict::Fenced)));
    assert_eq!(stage.starts(), [30]);
}

#[test]
fn an_update_from_before_a_reset_or_a_deletion_is_refused_and_a_late_load_creates_nothing() {
    let (mut stage, scans) = subscribed();
    let (first, _) = stage.load(scans, (1, 1));
    stage
        .act(|groups, context| {
            groups.reset_shares(context, GROUP, &[(scans, Offset::new(5))].into())
        })
        .unwrap();
    stage.fail_over();
    assert!(matches!(stage.store(scans, (1, 2), first, 20), Some(Verdict::Fenced)));
    assert_eq!(stage.starts(), [5]);

    let (second, _) = stage.load(scans, (1, 3));
    stage
        .act(|groups, context| groups.delete_shares(context, GROUP, [scans.topic].into()))
        .unwrap();
    assert!(matches!(stage.sync_share(scans, (1, 3), None), Some(Verdict::Absent)));
    stage.act(|groups, context| groups.delete(context, GROUP)).unwrap();
    stage.report(&mut Worker::new("bob")).unwrap();
    stage.load(scans, (1, 4));
    for epoch in [first, second] {
        assert!(matches!(stage.store(scans, (1, 5), epoch, 20), Some(Verdict::Fenced)));
    }
}

#[test]
fn a_partition_that_is_added_to_a_subscribed_topic_starts_at_its_first_record() {
    let (mut stage, scans) = subscribed();
    stage.topic("scans", 3);
    stage.fail_over();
    assert_eq!(stage.load(at(scans.topic, 1), (1, 1)).1, None);
    assert_eq!(stage.load(at(scans.topic, 2), (1, 2)).1, Some(Snapshot::at(Offset::ZERO)));
}

#[test]
fn a_state_takes_one_record_however_often_it_changes_and_none_once_its_group_is_deleted() {
    let (mut stage, scans) = subscribed();
    let (epoch, _) = stage.load(scans, (1, 1));
    (2..200).for_each(|it| _ = stage.store(scans, (1, it), epoch, it / 2));
    let written = stage.log.len();
    stage.store(scans, (1, 200), epoch, 99);
    stage.pass(30 * DAY);
    assert_eq!(stage.log.len(), written, "what changes nothing writes nothing");
    stage.fail_over();
    assert_eq!((stage.starts(), stage.log.len() < 5), (vec![99], true));

    stage.act(|groups, context| groups.delete(context, GROUP)).unwrap();
    stage.fail_over();
    assert!(
        stage
            .log
            .iter()
            .all(|it| matches!(it, Entry::Records(all) if all.iter().all(|it| it.value.is_none())))
    );
}

#[test]
fn a_mirror_moves_and_deletes_only_the_starts_that_nobody_here_has_gone_on_from() {
    let mut stage = stage_with(3);
    let topic = stage.cluster.topic_named("scans").unwrap().id;
    let [first, second, third] = [0, 1, 2].map(|it| at(topic, it));
    let copy = |stage: &mut Stage<Groups>, starts: &[(PartitionId, u64)], gone: &[PartitionId]| {
        let starts = starts.iter().map(|it| (it.0, Offset::new(it.1))).collect();
        stage.act(|groups, context| groups.copy_shares(context, GROUP, starts, gone)).unwrap();
        stage.starts()
    };
    assert_eq!(copy(&mut stage, &[(first, 5), (second, 5), (third, 5)], &[]), [5, 5, 5]);
    let (epoch, _) = stage.load(first, (1, 1));
    stage.store(first, (1, 2), epoch, 8);
    stage.fail_over();
    assert_eq!(copy(&mut stage, &[(first, 6), (second, 6)], &[]), [8, 6, 5]);
    assert_eq!(copy(&mut stage, &[], &[first, third]), [8, 6]);
    stage.report(&mut Worker::new("ann")).unwrap();
    assert_eq!(copy(&mut stage, &[(second, 7), (third, 7)], &[]), [8, 6, 7]);
}

#[test]
fn one_step_describes_only_so_many_partitions_whether_or_not_they_have_a_state() {
    for partitions in [10, 10_000] {
        let (mut stage, _) = subscribed();
        stage.topic("scans", partitions);
        let rows: usize = stage.act(|groups, context| {
            let each = std::iter::repeat_with(|| groups.share_progress(context, GROUP));
            each.take(1_000_000 / partitions as usize)
                .map_while(Result::ok)
                .map(|it| it.len())
                .sum()
        });
        assert!((10_000..100_000).contains(&rows), "{rows}");
    }
}

#[test]
fn states_are_charged_for_their_groups_id_and_erased_in_slices() {
    const PARTITIONS: u32 = 1000;
    let (mut stage, group) = (stage_with(10 * PARTITIONS), "g".repeat(32_000));
    let topic = stage.cluster.topic_named("scans").unwrap().id;
    let fill = |stage: &mut Stage<Groups>, slices: u32| {
        (0..slices).try_for_each(|slice| {
            let indexes = slice * PARTITIONS..(slice + 1) * PARTITIONS;
            let starts = indexes.map(|it| (at(topic, it), Offset::ZERO)).collect();
            let result = stage.act(|groups, context| groups.reset_shares(context, &group, &starts));
            stage.log.clear();
            result
        })
    };
    let is_slice = |stage: &Stage<Groups>| stage.workload.done < 12 << 20;

    fill(&mut stage, 1).unwrap();
    let mut tries = 1;
    while stage
        .act(|groups, context| groups.delete_shares(context, &group, [topic].into()))
        .is_err()
    {
        tries += 1;
        assert!(is_slice(&stage) && tries < 10);
    }
    assert!(is_slice(&stage));

    stage.settings.memory_bytes = 48 << 20;
    assert!(fill(&mut stage, 2).is_err());
    stage.act(|groups, context| groups.delete(context, &group)).unwrap();
    assert!(is_slice(&stage));
    stage.pass(DAY);
    assert!(stage.machine.share_topics(&group).is_none());
}
