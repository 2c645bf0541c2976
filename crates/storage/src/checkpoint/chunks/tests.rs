//! A catalog of generations, of which retention drops the oldest while the newest grows.

use hawser_model::{DiskId, NodeId, PartitionId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::super::CheckpointFiles;
use super::*;
use crate::catalog::Log;
use crate::frame::Key;
use crate::fs::{BLOCK, MemoryFileSystem};
use crate::name::{CHECKPOINT_FILES, FileId};
use crate::opening::Owner;
use crate::segment::{Origin, Unsorted};

const FILES_PER_GENERATION: u64 = 256;

struct Bench {
    memory: MemoryFileSystem,
    files: CheckpointFiles,
    contents: Contents,
    options: Options,
}

fn label() -> Label {
    let owner = Owner { cluster: "c".into(), node: NodeId::new(1) };
    Label { key: Key { secret: [1, 2] }, disk: DiskId::new(1), owner }
}

fn plain(contents: &Contents) -> Bytes {
    hawser_format::encode(contents, contents.level)
}

impl Bench {
    fn new(replicas: u64, generations: u64, options: Options) -> Self {
        let logs = (0..replicas).map(|it| (ReplicaId::new(it), Log::new(PartitionId::default())));
        let contents =
            Contents { level: FIRST_LEVEL, logs: logs.collect(), ..Contents::of_new_disk() };
        let (memory, files) = (MemoryFileSystem::new(), CheckpointFiles::default());
        let mut bench = Self { memory, files, contents, options };
        (0..generations).for_each(|_| bench.add_generation());
        bench
    }

    fn add_generation(&mut self) {
        let Contents { head, sealed, logs, next_file, .. } = &mut self.contents;
        let files = head.file.0..head.file.0 + FILES_PER_GENERATION;
        let unsorted = Some(Unsorted::between(*head, JournalId(files.end - 1).at(BLOCK)));
        *head = JournalId(files.end).at(BLOCK);
        Arc::make_mut(sealed).extend(files.map(|it| (JournalId(it), 1 << 26)));
        for log in logs.values_mut() {
            let (start, end) = (log.committed, Offset::new(log.committed.get() + 100_000));
            let empty = Segment::empty(next_file.take_even(), Origin::Append, start);
            log.history.store(start, Segment { end, unsorted, ..empty });
            log.committed = end;
        }
    }

    fn drop_generation(&mut self) {
        let sealed = Arc::make_mut(&mut self.contents.sealed);
        (0..FILES_PER_GENERATION).for_each(|_| _ = sealed.pop_first());
        for log in self.contents.logs.values_mut() {
            let first = log.history.extents(Offset::ZERO..Offset::MAX).next().map(|it| it.0.end);
            log.history.drop_before(first.unwrap_or_default());
        }
    }

    fn encode(&mut self) -> Vec<u8> {
        self.files.encode_in(Some(Chunking::of(&self.options)), &label(), &self.contents)
    }

    /// Returns the checkpoint's size, and how much of each copy was written.
    fn checkpoint(&mut self) -> (u64, u64) {
        let bytes = self.encode();
        (bytes.len() as u64, self.files.write(&self.memory, &bytes).unwrap() / 2)
    }

    fn loaded(&self) -> Bytes {
        plain(&CheckpointFiles::load(&self.memory).unwrap().unwrap().contents)
    }
}

#[test]
fn a_large_checkpoint_writes_a_small_part_of_itself() {
    let mut bench = Bench::new(500, 90, Options::default());
    let (size, written) = bench.checkpoint();
    assert_eq!(written, size);

    for _ in 0..3 {
        bench.add_generation();
        bench.drop_generation();
        let (size, written) = bench.checkpoint();
        assert!(written < size / 10, "{written} of {size}");
    }
    bench.memory.power_loss(0);
    assert!(bench.loaded() == plain(&bench.contents));
}

#[test]
fn it_shrinks_with_its_catalog() {
    let mut bench = Bench::new(100, 40, Options::tiny());
    let (before, _) = bench.checkpoint();
    (0..36).for_each(|_| bench.drop_generation());

    assert!(bench.checkpoint().0 < before / 4);
}

#[test]
fn an_earlier_level_keeps_its_layout() {
    let mut bench = Bench::new(100, 4, Options::tiny());
    bench.contents.level = FeatureLevel::new(5);

    let bytes = bench.encode();

    assert_eq!(super::super::open_envelope(&bytes).unwrap().0, 3);
}

#[test]
fn the_next_checkpoint_mends_a_part_that_has_not_changed() {
    let mut bench = Bench::new(100, 10, Options::tiny());
    bench.checkpoint();
    CHECKPOINT_FILES.into_iter().for_each(|name| bench.memory.spoil_block(name, 9 * BLOCK));

    let bytes = bench.encode();
    let fs = crate::fs::BadSectorFileSystem::over(Arc::new(bench.memory.clone()));
    bench.files.write(&*fs, &bytes).unwrap();

    assert!(CheckpointFiles::are_intact(&bench.memory).unwrap());
}

#[test]
fn after_any_changes_and_a_power_loss_the_last_checkpoint_or_the_next_is_read() {
    for seed in 0..40 {
        let (mut random, mut bench) =
            (SmallRng::seed_from_u64(seed), Bench::new(20, 3, Options::tiny()));
        for _ in 0..8 {
            bench.checkpoint();
            assert!(bench.loaded() == plain(&bench.contents), "seed {seed}");
            (0..random.random_range(0..3)).for_each(|_| bench.add_generation());
            (0..random.random_range(0..3)).for_each(|_| bench.drop_generation());
            let log = bench.contents.logs.values_mut().nth(random.random_range(0..20)).unwrap();
            let start = Offset::new(random.random_range(0..log.committed.get()));
            log.history.cut(start..Offset::new(start.get() + 10), |_| true);
            let punched = Punched { spans: 1, bytes: random.random(), needed_bytes: 0 };
            let first = bench.contents.sealed.keys().next().map(|&it| (it, punched));
            bench.contents.punched = Arc::new(first.into_iter().collect());
            bench.contents.next_file =
                FileId(bench.contents.next_file.0 + 2 * random.random_range(0..40));
        }
        let last = bench.loaded();
        let bytes = bench.encode();
        bench.memory.die_after(random.random_range(0..20));
        _ = bench.files.write(&bench.memory, &bytes);
        bench.memory.power_loss(seed);

        assert!([last, plain(&bench.contents)].contains(&bench.loaded()), "seed {seed}");
    }
}

#[test]
fn no_damage_within_an_intact_envelope_brings_a_panic() {
    let mut bench = Bench::new(10, 1, Options::tiny());
    let intact = bench.encode();
    let intact = super::super::open_envelope(&intact).unwrap().1;
    let places = (0..intact.len()).filter(|&it| intact[it] != 0 || ROOT_POSITION.contains(&it));
    let is_taken = |place: usize| {
        let mut bytes = intact.to_vec();
        bytes[place] ^= 1 << (place % 8);
        decode(&bytes).is_ok_and(|it| it.is_some_and(|it| it.1.is_consistent()))
    };

    let taken = Vec::from_iter(places.map(is_taken));

    assert!(taken.contains(&true) && taken.contains(&false));
}

#[test]
fn the_stored_format_has_not_changed() {
    let mut bench = Bench::new(2, 1, Options { checkpoint_bytes_per_file: 0, ..Options::tiny() });
    let Contents { sealed, punched, logs, .. } = &mut bench.contents;
    Arc::make_mut(sealed).retain(|id, _| id.0 == 0);
    Arc::make_mut(punched).insert(JournalId(0), Punched { spans: 1, bytes: 2, needed_bytes: 3 });
    logs.values_mut().next().unwrap().history.cut(Offset::new(4)..Offset::new(5), |_| true);

    hawser_golden::check_bytes("chunks/a.checkpoint", &bench.encode());
}
