//! Gives a disk random commands and faults, and compares all that it says with a reference.
//!
//! `SEED=n` runs one seed, and `SEEDS=n` that many.

mod changes;
mod checks;
mod interleaved;
mod reference;
mod wide;
mod work_queues;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::panic::RefUnwindSafe;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use hawser_model::{BrokerEpoch, DiskId, Now, Offset, ReplicaId, Timestamp};
use hawser_protocol::peer::backfill::Chunk;
use hawser_storage::fs::{BLOCK_BYTES, FileSystem, MemoryFileSystem};
use hawser_storage::{
    Change, Command, Disk, FetchPart, Options, Priority, RECOVERY_TABLE, ReadId, Ticket, TimeQuery,
    WorkQueue,
};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use self::changes::between;
use self::interleaved::{Interleaved, Interlude};
use self::reference::{Log, Reference};
use self::work_queues::WorkQueues;
use crate::rig::{owner, until_idle, witness};

const OPENINGS: usize = 6;

type Rows = BTreeSet<&'static str>;

#[derive(Clone, Copy, PartialEq)]
enum Trouble {
    /// Nothing may be missing but what was jumped over.
    CrashesOnly,
    Full,
    Corrupt,
    FullAndCorrupt,
}

impl Trouble {
    fn fills(self) -> bool {
        matches!(self, Self::Full | Self::FullAndCorrupt)
    }

    fn corrupts(self) -> bool {
        matches!(self, Self::Corrupt | Self::FullAndCorrupt)
    }
}

#[test]
fn crashes_lose_nothing_that_was_durable() {
    run_seeds(Trouble::CrashesOnly);
}

#[test]
fn a_disk_that_fills_up_drops_no_write() {
    run_seeds(Trouble::Full);
}

#[test]
fn corruption_is_never_served_and_never_hidden() {
    run_seeds(Trouble::Corrupt);
}

#[test]
fn corruption_is_neither_served_nor_hidden_by_a_disk_that_fills_up() {
    run_seeds(Trouble::FullAndCorrupt);
    run_seeds_widely(Trouble::FullAndCorrupt);
}

/// See journal/bugs/crash-model-fails-on-a-full-corrupt-disk.md.
#[test]
fn that_holds_in_the_seeds_that_once_misled_the_model() {
    for seed in [3438, 5112, 7677] {
        World::new(seed, Trouble::FullAndCorrupt, Options::tiny()).run();
        run_widely(seed, Trouble::FullAndCorrupt);
    }
}

#[test]
fn all_of_that_holds_whether_the_disk_sorts_at_once_or_never() {
    for trouble in [Trouble::CrashesOnly, Trouble::Full, Trouble::Corrupt] {
        for sort_delay in [Some(Duration::ZERO), Some(Duration::from_secs(3600)), None] {
            run_seeds_with(trouble, &Options { sort_delay, ..Options::tiny() }, Duration::ZERO);
        }
    }
}

#[test]
fn all_of_that_holds_among_rare_commands_when_only_what_pays_is_sorted() {
    for trouble in [Trouble::CrashesOnly, Trouble::Full, Trouble::Corrupt, Trouble::FullAndCorrupt]
    {
        for_each_seed(|seed| {
            let options = Options { sort_delay: None, ..Options::tiny() };
            World { is_wide: true, ..World::new(seed, trouble, options) }.run();
        });
    }
}

#[test]
fn all_of_that_holds_when_large_runs_stay_in_the_journal() {
    for trouble in [Trouble::CrashesOnly, Trouble::Full, Trouble::Corrupt, Trouble::FullAndCorrupt]
    {
        for_each_seed(|seed| {
            let large_run_bytes = [1, 500, 2000][seed as usize % 3];
            let options = Options { large_run_bytes, ..Options::tiny() };
            World { is_wide: seed % 2 == 1, ..World::new(seed, trouble, options) }.run();
        });
    }
}

#[test]
fn all_of_that_holds_on_a_disk_so_slow_that_its_work_takes_many_turns() {
    for trouble in [Trouble::CrashesOnly, Trouble::Full, Trouble::Corrupt] {
        run_seeds_with(trouble, &Options::tiny(), Duration::from_millis(100));
    }
}

#[test]
fn crashes_and_failed_fsyncs_lose_nothing_among_rare_commands_on_a_device_that_stalls() {
    run_seeds_widely(Trouble::CrashesOnly);
}

#[test]
fn nor_does_a_disk_that_fills_up() {
    run_seeds_widely(Trouble::Full);
}

#[test]
fn lost_blocks_and_files_are_never_served_and_never_hidden() {
    run_seeds_widely(Trouble::Corrupt);
}

fn run_widely(seed: u64, trouble: Trouble) -> Rows {
    let sort_delay = Some(Duration::from_millis([0, 400, 3000, 3_600_000][seed as usize % 4]));
    let options = Options { sort_delay, ..Options::tiny() };
    World { is_wide: true, ..World::new(seed, trouble, options) }.run()
}

fn run_seeds_widely(trouble: Trouble) {
    let met = Mutex::new(Rows::new());
    for_each_seed(|seed| {
        let rows = run_widely(seed, trouble);
        met.lock().unwrap().extend(rows);
    });
    let met = met.into_inner().unwrap();
    if !trouble.corrupts() {
        assert!(
            met.is_disjoint(&["mended", "damaged end", "bad bodies", "lossy"].into()),
            "{met:?}"
        );
    } else if std::env::var_os("SEED").is_none() {
        let all = Rows::from_iter(RECOVERY_TABLE.iter().map(|row| row.name));
        assert_eq!(met, all, "some row of the recovery table is not covered");
    }
}

fn run_seeds(trouble: Trouble) {
    run_seeds_with(trouble, &Options::tiny(), Duration::ZERO);
}

fn run_seeds_with(trouble: Trouble, options: &Options, time_per_operation: Duration) {
    for_each_seed(|seed| {
        let world = World::new(seed, trouble, options.clone());
        world.fs.set_time_per_operation(time_per_operation);
        world.run();
    });
}

pub fn for_each_seed(run: impl Fn(u64) + RefUnwindSafe) {
    let number = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().unwrap());
    for seed in number("SEED").map_or(0..number("SEEDS").unwrap_or(300), |seed| seed..seed + 1) {
        assert!(std::panic::catch_unwind(|| run(seed)).is_ok(), "SEED={seed} failed");
    }
}

struct World {
    random: SmallRng,
    trouble: Trouble,
    /// Whether it also draws what [`wide`] has.
    is_wide: bool,
    options: Options,
    fs: MemoryFileSystem,
    now: Now,
    /// The reference after each write, so by the disk's position.
    references: Vec<Reference>,
    position_at_opening: u64,
    writes_at_opening: usize,
    durable: usize,
    /// The ranges that fills have been reported to have stored, by replica instance.
    filled: Vec<(u64, Range<Offset>)>,
    /// The replica instance that each unanswered fill is for.
    fills: BTreeMap<ReplicaId, u64>,
    /// How many passes of compaction are unanswered.
    compactions: usize,
    /// Each unanswered question, and the log that it was put to.
    questions: BTreeMap<ReadId, (Command, Log)>,
    /// The questions that may be passed over.
    fetch_parts: BTreeSet<ReadId>,
    /// The ranges that the disk has reported missing, by replica instance.
    admitted: Vec<(u64, Range<Offset>)>,
    has_journal_corrupted: bool,
    has_outline_corrupted: bool,
    /// A power loss has undone some of a write to such a file, since the journal's end was last whole.
    has_torn_journal: bool,
    has_torn_outline: bool,
    /// The disk died while it was being damaged. A later power loss must not undo what recovery has seen.
    has_unsynced_damage: bool,
    /// The rows of the recovery table that have been applied.
    rows: Rows,
    /// The replicas that the last recovery said had lost their tails.
    lost_tails: Vec<ReplicaId>,
}

impl World {
    fn new(seed: u64, trouble: Trouble, options: Options) -> Self {
        Self {
            random: SmallRng::seed_from_u64(seed),
            trouble,
            is_wide: false,
            options,
            fs: MemoryFileSystem::new(),
            now: Now::default(),
            references: vec![Reference::default()],
            position_at_opening: 0,
            writes_at_opening: 0,
            durable: 0,
            filled: Vec::new(),
            fills: BTreeMap::new(),
            compactions: 0,
            questions: BTreeMap::new(),
            fetch_parts: BTreeSet::new(),
            admitted: Vec::new(),
            has_journal_corrupted: false,
            has_outline_corrupted: false,
            has_torn_journal: false,
            has_torn_outline: false,
            has_unsynced_damage: false,
            rows: Rows::new(),
            lost_tails: Vec::new(),
        }
    }

    fn run(mut self) -> Rows {
        for _ in 0..OPENINGS {
            let work_queues = self.open();
            self.fs.die_after(self.random.random_range(0..1500));
            for _ in 0..self.random.random_range(0..1000) {
                self.step(&work_queues);
            }
            self.crash();
            if self.is_wide && self.trouble.corrupts() && self.random.random_bool(0.3) {
                self.damage_the_end();
            }
        }
        let work_queues = self.open();
        self.fs.set_capacity(None);
        self.check_that_all_can_be_repaired_and_read(&work_queues);
        self.check_that_deleting_leaves_nothing(&work_queues);
        self.rows
    }

    fn crash(&mut self) {
        if std::mem::take(&mut self.has_unsynced_damage) {
            return self.lose_power();
        }
        if self.is_wide && self.random.random_bool(0.3) {
            // The last fsync has failed, and the process restarts with the page cache as it was.
            self.fs.mark_clean();
            return self.fs.crash();
        }
        match self.random.random_bool(0.7) {
            true => self.lose_power(),
            false => self.fs.crash(),
        }
    }

    fn lose_power(&mut self) {
        let read = |name: &str| self.fs.peek(name, 0..usize::MAX);
        let before =
            BTreeMap::from_iter(self.fs.files().into_iter().map(|it| (it.0.clone(), read(&it.0))));
        self.fs.power_loss(self.random.random());
        for (name, _) in self.fs.files() {
            let is_torn = before.get(&name).is_some_and(|it| *it != read(&name));
            self.has_torn_journal |= is_torn && name.ends_with(".journal");
            self.has_torn_outline |= is_torn && name.ends_with(".outline");
        }
    }

    fn open(&mut self) -> Arc<WorkQueues> {
        loop {
            if self.random.random_bool(0.4) {
                self.fs.die_after(self.random.random_range(0..80));
            }
            let interlude = Interlude::default();
            let fs = Arc::new(Interleaved(self.fs.clone(), interlude.clone()));
            match Disk::open(
                fs,
                &owner(),
                DiskId::new(self.random.random()),
                self.options.clone(),
                self.now,
            ) {
                Ok((disk, recovered)) => {
                    self.fs.die_after(u64::MAX / 2);
                    self.check_recovered(recovered);
                    return WorkQueues::start(disk, &interlude, self.random.random());
                }
                Err(error) => assert!(self.fs.has_died(), "{error}"),
            }
            self.crash();
        }
    }

    fn step(&mut self, work_queues: &WorkQueues) {
        match self.random.random_range(0..100) {
            _ if self.fs.has_died() => {}
            90.. if self.is_wide => self.step_widely(work_queues),
            0..22 => self.write_at_random(work_queues),
            22..30 => self.ask(work_queues),
            30..35 => self.fill(work_queues),
            35..38 => self.pass_time(),
            38 => self.make_trouble(),
            39 => until_idle(|work_queue| work_queues.work(work_queue, self.now)),
            _ => _ = work_queues.work(*WorkQueue::ALL.choose(&mut self.random).unwrap(), self.now),
        }
        work_queues.take_heard().into_iter().for_each(|completion| self.check(completion));
    }

    fn pass_time(&mut self) {
        self.now.instant =
            self.now.instant + Duration::from_millis(self.random.random_range(0..500));
    }

    fn make_trouble(&mut self) {
        match self.trouble {
            Trouble::CrashesOnly => {}
            Trouble::Full => self.set_capacity(),
            Trouble::FullAndCorrupt if self.random.random_bool(0.7) => self.set_capacity(),
            Trouble::Corrupt | Trouble::FullAndCorrupt => {
                let kinds = [".segment", ".segment", ".index", ".state", ".journal"];
                let kind = *kinds.choose(&mut self.random).unwrap();
                self.has_journal_corrupted |= kind == ".journal";
                for _ in 0..if kind == ".journal" { 30 } else { 6 } {
                    self.fs.flip_random_bit(kind, self.random.random());
                }
                // Most single bits are corrected.
                self.damage_a_file();
            }
        }
    }

    fn set_capacity(&mut self) {
        let capacity = self.fs.used_bytes() + [0, 5000, 50_000].choose(&mut self.random).unwrap();
        self.fs.set_capacity(self.random.random_bool(0.6).then_some(capacity));
    }

    fn latest(&self) -> &Reference {
        self.references.last().unwrap()
    }

    fn write_at_random(&mut self, work_queues: &WorkQueues) {
        let mut next = self.latest().next();
        let count = self.random.random_range(0..4);
        let filler = if self.random.random_bool(0.2) { self.own_frames() } else { Vec::new() };
        let mut changes = Vec::new();
        for _ in 0..count {
            let change = changes::draw(&mut self.random, &mut next, &filler);
            // Damage can hide a deletion together with a creation. No controller gives an id out twice.
            if let (Change::Delete { replica_id }, true) = (&change, self.trouble.corrupts()) {
                next.retired.insert(*replica_id);
            }
            changes.push(change);
        }
        if self.random.random_bool(0.05) {
            changes.push(Change::Close { broker_epoch: BrokerEpoch::new(self.random.random()) });
            next.apply(changes.last().unwrap().clone(), 0);
        }
        self.write(work_queues, changes, next);
    }

    /// The frames of some file of this disk, from the start of a block on.
    fn own_frames(&mut self) -> Vec<u8> {
        let file = self.fs.files().into_iter().choose(&mut self.random);
        let mut bytes = file.and_then(|(name, _)| self.fs.read(&name).ok()).unwrap_or_default();
        bytes.split_off(self.random.random_range(0..=bytes.len()) / BLOCK_BYTES * BLOCK_BYTES)
    }

    fn write(&mut self, work_queues: &WorkQueues, changes: Vec<Change>, next: Reference) {
        let ticket = Ticket((self.references.len() - self.writes_at_opening) as u64);
        self.references.push(next);
        work_queues.disk.submit(Command::Write { ticket, witness: witness(), changes });
    }

    /// A replica that is not about to be deleted, as far as it is durable, and some committed
    /// range.
    fn pick(&mut self) -> Option<(ReplicaId, Log, Range<Offset>)> {
        let (&replica_id, log) =
            self.references[self.durable].logs.iter().choose(&mut self.random)?;
        let start = between(&mut self.random, log.start, log.committed);
        let range = start..between(&mut self.random, start, log.committed);
        (!range.is_empty() && self.is_alive(replica_id, log.instance))
            .then(|| (replica_id, log.clone(), range))
    }

    fn is_alive(&self, replica_id: ReplicaId, instance: u64) -> bool {
        self.latest().logs.get(&replica_id).is_some_and(|log| log.instance == instance)
    }

    fn ask(&mut self, work_queues: &WorkQueues) {
        let Some((replica_id, log, range)) = self.pick() else { return };
        let id = ReadId(self.random.random());
        let time = Timestamp::new(range.start.get() as i64 + self.random.random_range(0..120));
        let max_bytes = self.random.random_range(0..5000);
        let command = match self.random.random_range(0..5) {
            4 => return self.fetch(work_queues, max_bytes),
            0 => Command::FindTime { id, replica_id, range, query: TimeQuery::AtOrAfter(time) },
            1 => Command::FindTime { id, replica_id, range, query: TimeQuery::Greatest },
            2 => Command::Read { id, replica_id, range, max_bytes, priority: Priority::Bulk },
            _ => Command::Read { id, replica_id, range, max_bytes, priority: Priority::Client },
        };
        self.questions.insert(id, (command.clone(), log));
        work_queues.disk.submit(command);
    }

    /// Each part is judged as a read, unless it is passed over.
    fn fetch(&mut self, work_queues: &WorkQueues, max_bytes: u32) {
        let mut parts = Vec::new();
        for (replica_id, log, range) in Vec::from_iter((0..4).filter_map(|_| self.pick())) {
            let (id, max_bytes) = (ReadId(self.random.random()), self.random.random_range(0..5000));
            parts.push(FetchPart { id, replica_id, range: range.clone(), max_bytes });
            let read =
                Command::Read { id, replica_id, range, max_bytes, priority: Priority::Client };
            self.questions.insert(id, (read, log));
            self.fetch_parts.insert(id);
        }
        work_queues.disk.submit(Command::Fetch { parts, max_bytes });
    }

    fn fill(&mut self, work_queues: &WorkQueues) {
        if let Some((replica_id, log, range)) = self.pick() {
            self.fill_range(work_queues, replica_id, &log, range);
        }
    }

    fn fill_range(
        &mut self,
        work_queues: &WorkQueues,
        replica_id: ReplicaId,
        log: &Log,
        range: Range<Offset>,
    ) {
        if self.fills.contains_key(&replica_id) {
            return;
        }
        self.fills.insert(replica_id, log.instance);
        let batches = log.within(range);
        let range = batches[0].header.base..batches.last().unwrap().header.end();
        work_queues.disk.submit(Command::Fill {
            replica_id,
            chunk: Chunk { range, batches },
            priority: Priority::Bulk,
        });
    }

    /// Runs until all has been answered, and for a few ticks more.
    fn settle(&mut self, work_queues: &WorkQueues) {
        // Time passes in small steps, since the pacer may allow only one job in each.
        const STEPS_PER_TICK: u32 = 20;
        // After a stall the pacer may hold work back for seconds.
        let ticks = if self.is_wide { 40 } else { 8 };
        for _ in 0..ticks * STEPS_PER_TICK {
            self.now.instant = self.now.instant + Options::tiny().tick / STEPS_PER_TICK;
            until_idle(|work_queue| work_queues.work(work_queue, self.now));
            work_queues.take_heard().into_iter().for_each(|completion| self.check(completion));
        }
        assert_eq!(self.durable + 1, self.references.len(), "a write is stuck");
        assert!(self.questions.is_empty() && self.fills.is_empty() && self.compactions == 0);
    }
}
