//! By default a disk sorts only what pays, and what it leaves in the journal costs nothing.

use std::collections::BTreeSet;
use std::time::Duration;

use hawser_format::FeatureLevel;
use hawser_model::{Compaction, Offset, ReplicaId, Retention, Timestamp};
use hawser_protocol::batch::Batch;
use hawser_storage::fs::FileSystem;
use hawser_storage::{Change, Command, Completion, Options, SavedState};

use crate::rig::{REPLICA, Rig, batch, partition, quiet};

const ROUND: Duration = Duration::from_millis(100);
/// Longer than any generation of these tests takes to become calm.
const A_WHILE: Duration = Duration::from_secs(120);
const FOR_A_DAY: Retention = Retention {
    age: None,
    bytes: None,
    segment_age: Duration::from_secs(86_400),
    segment_bytes: u64::MAX,
};

/// A busy disk. In each round, each replica gets a batch of a kilobyte, and a file takes three rounds.
struct Fleet {
    rig: Rig,
    replicas: Vec<ReplicaId>,
    end: u64,
}

fn value(replica_id: ReplicaId, offset: u64) -> String {
    format!("<{replica_id} scan {offset}>{:1000}", "")
}

fn scan(replica_id: ReplicaId, offset: u64) -> Batch {
    let time = (offset * ROUND.as_millis() as u64) as i64;
    batch(Offset::new(offset), &[time], value(replica_id, offset).as_bytes())
}

impl Fleet {
    fn new() -> Self {
        Self::with(Options { sort_delay: None, segment_bytes: 1 << 30, ..quiet() })
    }

    fn with(options: Options) -> Self {
        let mut rig = Rig::at_level(FeatureLevel::NEWEST, options);
        let replicas = Vec::from_iter((0..16).map(|it| ReplicaId::new(REPLICA.get() + it)));
        for &replica_id in &replicas {
            rig.write(Change::Create { replica_id, partition: partition(replica_id) });
            rig.submit(Command::Retain { replica_id, retention: FOR_A_DAY, compaction: None });
        }
        Self { rig, replicas, end: 0 }
    }

    /// `trim` gives the rounds that the replica in that place keeps.
    fn run(&mut self, rounds: u64, trim: impl Fn(usize) -> Option<u64>) {
        for _ in 0..rounds {
            let (mut changes, committed) = (Vec::new(), Offset::new(self.end + 1));
            for (place, &replica_id) in self.replicas.iter().enumerate() {
                let batches = vec![scan(replica_id, self.end)];
                changes.push(Change::Append { replica_id, batches: batches.into(), committed });
                if (self.end + place as u64).is_multiple_of(16) {
                    let state = SavedState::Full("".into());
                    changes.push(Change::Save { replica_id, at: committed, state });
                    let start = trim(place).map(|kept| Offset::new(self.end.saturating_sub(kept)));
                    changes.extend(start.map(|start| Change::Trim { replica_id, start }));
                }
            }
            self.rig.queue(changes);
            self.rig.now.instant = self.rig.now.instant + ROUND;
            self.rig.now.wall = Timestamp::new(self.rig.now.wall.get() + ROUND.as_millis() as i64);
            self.rig.run();
            self.end += 1;
        }
    }

    fn delete(&mut self, count: usize) {
        let deleted = self.replicas.split_off(self.replicas.len() - count);
        self.rig
            .queue(deleted.into_iter().map(|replica_id| Change::Delete { replica_id }).collect());
    }

    fn has(&self, kind: &str, replica_id: ReplicaId, offset: u64) -> bool {
        let wanted = format!("<{replica_id} scan {offset}>").into_bytes();
        let has =
            |name: &String| self.rig.contents(name).windows(wanted.len()).any(|it| it == wanted);
        self.rig.files(kind).iter().any(has)
    }

    #[track_caller]
    fn assert_whole(&mut self) {
        assert!(self.rig.restart().replicas.iter().all(|it| it.missing.is_empty()));
        let all = Vec::from_iter((0..self.end).map(|it| scan(REPLICA, it)));
        assert_eq!(self.rig.read(0..self.end), Ok(all));
    }
}

#[test]
fn a_busy_disk_writes_its_history_once_and_calls_none_of_it_a_backlog() {
    let mut fleet = Fleet::new();
    fleet.run(600, |_| None);
    fleet.rig.pass(A_WHILE);

    assert_eq!(fleet.rig.bytes_in(".segment"), 0);
    let said = |it| {
        if let Completion::Usage { journal_bytes, .. } = it { Some(journal_bytes) } else { None }
    };
    assert_eq!(fleet.rig.take(said).last(), Some(&0));
    fleet.assert_whole();
}

#[test]
fn under_one_retention_files_are_freed_without_a_copy_whether_that_is_short_or_long() {
    for kept in [40, 200, 1000] {
        let mut fleet = Fleet::new();
        fleet.run(kept, |_| Some(kept));
        let retained = fleet.rig.bytes_in(".journal");
        for _ in 0..20 {
            fleet.run(100, |_| Some(kept));
            assert_eq!(fleet.rig.bytes_in(".segment"), 0);
            let slack = 20 * fleet.rig.options.journal_file_bytes;
            assert!(fleet.rig.bytes_in(".journal") < retained / 8 * 9 + slack);
        }
    }
}

#[test]
fn under_mixed_retention_only_what_lasts_is_copied_and_it_gets_one_file() {
    let mut fleet = Fleet::new();
    fleet.run(2000, |place| (place >= 2).then_some(100));

    let lasting = 2 * 2000 * 1100;
    assert!((lasting / 2..lasting).contains(&fleet.rig.bytes_in(".segment")));
    assert_eq!(fleet.rig.files(".segment").len(), 2);
    assert!(fleet.rig.bytes_in(".journal") < 16 * 300 * 1300, "{}", fleet.rig.bytes_in(".journal"));
    fleet.assert_whole();
}

#[test]
fn waste_is_freed_without_a_copy_of_the_older_history_that_has_none() {
    let mut fleet = Fleet::new();
    fleet.run(300, |_| None);
    let own = std::mem::take(&mut fleet.replicas);
    fleet.replicas = Vec::from_iter((100..116).map(ReplicaId::new));
    for &replica_id in &fleet.replicas {
        let (at, state) = (Offset::new(300), SavedState::Full("".into()));
        let jump = Change::Jump { replica_id, at, start: at, state };
        fleet
            .rig
            .queue(vec![Change::Create { replica_id, partition: partition(replica_id) }, jump]);
    }
    fleet.run(300, |_| None);
    let before = fleet.rig.memory.used_bytes();

    fleet.delete(15);
    fleet.rig.pass(A_WHILE);

    assert!(fleet.rig.memory.used_bytes() < before / 3 * 2);
    assert!(fleet.has(".segment", fleet.replicas[0], 450) && !fleet.has(".segment", own[0], 150));
    fleet.end = 300;
    fleet.assert_whole();
}

#[test]
fn a_deleted_replica_that_is_not_worth_a_copy_is_erased_all_the_same() {
    for restarts in [false, true] {
        let mut fleet = Fleet::new();
        fleet.run(100, |_| None);
        fleet.rig.options.journal_file_age = Duration::from_secs(2);
        fleet.rig.restart();
        let (deleted, state) = (fleet.replicas[15], SavedState::Full("".into()));
        let save =
            |&replica_id| Change::Save { replica_id, at: Offset::new(100), state: state.clone() };
        fleet.rig.queue(fleet.replicas.iter().map(save).collect());
        fleet.rig.pass(A_WHILE);

        fleet.delete(1);
        fleet.rig.run();
        if restarts {
            fleet.rig.restart();
        }
        fleet.rig.pass(A_WHILE);

        assert!((0..100).step_by(3).all(|offset| !fleet.has("", deleted, offset)));
        assert!(!fleet.has(".segment", REPLICA, 50));
        fleet.assert_whole();
    }
}

#[test]
fn a_round_of_holes_is_spread_over_its_period_and_writes_each_index_with_its_file() {
    let mut fleet = Fleet::new();
    fleet.run(150, |_| None);
    fleet.rig.options.journal_file_age = 32 * fleet.rig.options.tick;
    fleet.rig.restart();
    let state = SavedState::Full("".into());
    let save =
        |&replica_id| Change::Save { replica_id, at: Offset::new(150), state: state.clone() };
    fleet.rig.queue(fleet.replicas.iter().map(save).collect());
    fleet.rig.pass(A_WHILE);
    let indexes = fleet.rig.files(".index");
    let read =
        |rig: &Rig| BTreeSet::from_iter(indexes.iter().filter_map(|it| rig.memory.read(it).ok()));

    fleet.delete(1);
    let mut before = read(&fleet.rig);
    let rewritten = Vec::from_iter((0..600).map(|_| {
        fleet.rig.pass(fleet.rig.options.tick);
        let earlier = std::mem::replace(&mut before, read(&fleet.rig));
        before.difference(&earlier).count()
    }));

    assert!(rewritten.iter().sum::<usize>() >= 45, "{rewritten:?}");
    assert!(rewritten.iter().all(|&it| it <= 4), "{rewritten:?}");
    assert!(rewritten.iter().filter(|&&it| it > 0).count() <= 32, "{rewritten:?}");
    fleet.assert_whole();
}

#[test]
fn a_load_that_has_just_begun_is_not_sorted_and_takes_little_space_ahead() {
    let mut fleet = Fleet::with(Options { scrub_bytes_per_second: 0, ..Options::default() });
    fleet.run(280, |_| None);

    assert_eq!(fleet.rig.bytes_in(".segment"), 0);
    assert!(fleet.rig.bytes_in(".journal") < 14 << 20, "{}", fleet.rig.bytes_in(".journal"));

    // It has turned out to be a trickle.
    fleet.rig.pass(A_WHILE);
    assert!(fleet.has(".segment", REPLICA, 0) && fleet.has(".segment", REPLICA, 270));
    fleet.assert_whole();
}

#[test]
fn a_trickle_is_sorted_so_that_it_keeps_no_file_for_each_period() {
    let mut rig =
        Rig::with(Options { sort_delay: None, segment_bytes: 1 << 30, ..Options::tiny() });
    rig.submit(Command::Retain { replica_id: REPLICA, retention: FOR_A_DAY, compaction: None });
    for offset in 0..100 {
        rig.append(offset..offset + 1);
        rig.pass(rig.options.journal_file_age);
        assert!(rig.files(".journal").len() < 6);
    }
    assert_eq!(rig.files(".segment").len(), 1);
}

#[test]
fn a_compacted_replica_is_sorted_at_once_and_its_neighbours_are_not() {
    let mut fleet = Fleet::new();
    let (min_age, max_age) = (Duration::MAX, Duration::MAX);
    let compaction =
        Some(Compaction { min_age, max_age, tombstone_age: Duration::MAX, dirty_thousandths: 500 });
    fleet.rig.submit(Command::Retain { replica_id: REPLICA, retention: FOR_A_DAY, compaction });
    fleet.run(300, |_| None);

    assert!(fleet.has(".segment", REPLICA, 0) && fleet.has(".segment", REPLICA, 250));
    assert!((50..300).step_by(50).all(|it| !fleet.has(".segment", fleet.replicas[1], it)));
    let is_own = |name: &String| name.starts_with(&format!("{REPLICA}-"));
    assert_eq!(fleet.rig.files(".segment").into_iter().filter(is_own).count(), 1);
    fleet.assert_whole();
}

#[test]
fn a_replica_that_a_client_reads_alone_from_the_device_is_sorted_from_then_on() {
    for is_cold in [false, true] {
        let mut fleet = Fleet::new();
        fleet.run(100, |_| None);
        fleet.rig.memory.set_least_uncached_read(if is_cold { 16 << 10 } else { 0 });

        fleet.rig.read(0..100).unwrap();
        fleet.run(100, |_| None);

        assert_eq!(fleet.rig.files(".segment").len(), usize::from(is_cold));
        assert_eq!([50, 150].map(|it| fleet.has(".segment", REPLICA, it)), [false, is_cold]);
        fleet.assert_whole();
    }
}

#[test]
fn the_checkpoint_grows_far_more_slowly_than_the_history_that_stays_unsorted() {
    let mut fleet = Fleet::new();
    let mut size_after = |rounds| {
        fleet.run(rounds, |_| None);
        (fleet.rig.files(".journal").len() as u64, fleet.rig.bytes_in("a.checkpoint"))
    };
    let ((files, bytes), (more_files, more_bytes)) = (size_after(1500), size_after(13_000));

    // The last generations then span 512 files.
    assert!(more_files > 4096 + 512, "{more_files}");
    assert!(
        more_files > 8 * files && more_bytes < 3 * bytes + 16 * more_files,
        "{bytes}, {more_bytes}"
    );
    let before = fleet.rig.memory.operations();
    fleet.rig.restart();
    assert!(fleet.rig.memory.operations() - before < more_files / 2, "a restart reads old files");
    fleet.assert_whole();
}
