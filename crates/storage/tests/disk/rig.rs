//! What the tests have in common: batches, and a disk in memory whose work queues they run by hand.

use std::mem::take;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use hawser_format::FeatureLevel;
use hawser_model::metadata::{Position, Witness};
use hawser_model::{AgeAdjustments, ClusterNow, DiskId, Now};
use hawser_model::{
    LeaderEpoch, MetadataLogId, NodeId, Offset, PartitionId, ReplicaId, Timestamp, TopicId,
};
use hawser_protocol::batch::{Batch, Builder};
use hawser_protocol::peer::backfill::Chunk;
use hawser_storage::fs::{Access, FaultyFileSystem, FileSystem, MemoryFileSystem};
use hawser_storage::{Change, Command, Completion, Disk, OpenError, Options, Owner, WorkQueue};
use hawser_storage::{Priority, ReadError, ReadId, Recovered, SavedState, Ticket};

pub const REPLICA: ReplicaId = ReplicaId::new(17);
/// The kinds of file that may hold a committed batch for as long as it is kept.
pub const PLACES: [&str; 2] = [".journal", ".segment"];
/// Longer than any disk that sorts puts that off.
pub const SORTING_TIME: Duration = Duration::from_secs(10);

pub fn owner() -> Owner {
    Owner { cluster: "harbour".into(), node: NodeId::new(1) }
}

pub fn witness() -> Witness {
    let position = Position::default();
    Witness { metadata_log_id: MetadataLogId::new(7), position, last_structural: position }
}

pub fn partition(replica_id: ReplicaId) -> PartitionId {
    PartitionId { topic: TopicId::new(1), index: replica_id.get() as u32 }
}

pub fn offsets(range: Range<u64>) -> Range<Offset> {
    Offset::new(range.start)..Offset::new(range.end)
}

/// A batch with one record for each time.
pub fn batch(base: Offset, times: &[i64], value: &[u8]) -> Batch {
    let mut builder = Builder::new();
    times.iter().for_each(|&time| builder.push(Timestamp::new(time), None, Some(value)));
    builder.finish().place(base, LeaderEpoch::new(1), Timestamp::new(times[0]))
}

/// A batch of one record for each offset, each stamped with that offset as its time.
pub fn batches(range: Range<u64>) -> Vec<Batch> {
    let one = |offset| batch(Offset::new(offset), &[offset as i64], value(offset).as_bytes());
    range.map(one).collect()
}

pub fn value(offset: u64) -> String {
    format!("<parcel {offset}>{:200}", "")
}

pub fn until_idle(mut work: impl FnMut(WorkQueue) -> bool) {
    let mut turns = (0..10_000).map(|_| WorkQueue::ALL.into_iter().any(&mut work));
    assert!(turns.any(|worked| !worked), "the disk never comes to rest");
}

/// The disk does not scrub, and seals a journal file only when that is full.
pub fn quiet() -> Options {
    let journal_file_age = Duration::from_secs(3600);
    Options { scrub_bytes_per_second: 0, journal_file_age, ..Options::tiny() }
}

pub struct Rig {
    pub memory: MemoryFileSystem,
    pub faulty: FaultyFileSystem,
    pub options: Options,
    pub now: Now,
    pub adjustments: AgeAdjustments,
    pub heard: Vec<Completion>,
    disk: Option<Disk>,
    ticket: Ticket,
}

impl Rig {
    /// Holds one empty replica. It neither scrubs nor takes a checkpoint unless it must.
    pub fn new() -> Self {
        Self::with(quiet())
    }

    /// For the journal, a disk that sorts nothing unless it is full.
    pub fn keeping_in(place: &str, options: Options) -> Self {
        const A_YEAR: Duration = Duration::from_secs(365 * 24 * 3600);
        let sort_delay = if place == ".journal" { Some(A_YEAR) } else { options.sort_delay };
        Self::with(Options { sort_delay, ..options })
    }

    /// At the level of a new disk, since a rise would add a block to the layouts that tests count on.
    pub fn with(options: Options) -> Self {
        Self::at_level(FeatureLevel::OLDEST, options)
    }

    pub fn at_level(level: FeatureLevel, options: Options) -> Self {
        let memory = MemoryFileSystem::new();
        let faulty = FaultyFileSystem::new(Arc::new(memory.clone()));
        let (now, adjustments, heard, disk, ticket) = Default::default();
        let mut rig = Self { memory, faulty, options, now, adjustments, heard, disk, ticket };
        rig.restart();
        rig.submit(Command::SetLevel(level));
        rig.write(Change::Create { replica_id: REPLICA, partition: partition(REPLICA) });
        rig
    }

    pub fn try_restart(&mut self) -> Result<Recovered, OpenError> {
        self.disk = None;
        self.memory.power_loss(self.ticket.0);
        let fs = Arc::new(self.faulty.clone());
        let (disk, found) =
            Disk::open(fs, &owner(), DiskId::new(1), self.options.clone(), self.now)?;
        (self.disk, self.ticket) = (Some(disk), Ticket(0));
        self.heard.clear();
        Ok(found)
    }

    /// After a power loss.
    pub fn restart(&mut self) -> Recovered {
        self.try_restart().unwrap()
    }

    /// After the process alone has died, so that what it had not fsynced is still there.
    pub fn restart_after_kill(&mut self) -> Recovered {
        for name in self.files("") {
            self.memory.open(&name, Access::Buffered).unwrap().sync().unwrap();
        }
        self.restart()
    }

    /// Lets the disk die after so many operations of a recovery. False if that needed fewer.
    pub fn die_during_recovery(&mut self, operations: u64) -> bool {
        self.disk = None;
        self.memory.die_after(operations);
        let fs = Arc::new(self.faulty.clone());
        Disk::open(fs, &owner(), DiskId::new(1), self.options.clone(), self.now).is_err()
    }

    /// As if each outline were damaged.
    pub fn lose_outlines(&self) {
        self.files(".outline").iter().for_each(|name| self.shorten(name, 0));
    }

    pub fn submit(&self, command: Command) {
        self.disk.as_ref().unwrap().submit(command);
    }

    pub fn queue(&mut self, changes: Vec<Change>) {
        self.ticket.0 += 1;
        self.submit(Command::Write { ticket: self.ticket, witness: witness(), changes });
    }

    pub fn work(&mut self, work_queue: WorkQueue) -> bool {
        let now = ClusterNow::exactly(self.now.instant, self.now.wall);
        self.submit(Command::SetTime(ClusterNow { adjustments: self.adjustments, ..now }));
        let mut heard = Vec::new();
        let has_worked = self.disk.as_ref().unwrap().work(work_queue, self.now, &mut heard);
        self.heard.extend(heard.into_iter().filter(|it| !matches!(it, Completion::Ticked(_))));
        has_worked
    }

    /// Does all the work that there is, without time passing.
    pub fn run(&mut self) {
        until_idle(|work_queue| self.work(work_queue));
    }

    pub fn pass(&mut self, duration: Duration) {
        for _ in 0..duration.div_duration_f64(self.options.tick).ceil() as u64 {
            self.now.instant = self.now.instant + self.options.tick;
            self.now.wall =
                Timestamp::new(self.now.wall.get() + self.options.tick.as_millis() as i64);
            self.run();
        }
    }

    pub fn is_full(&self) -> bool {
        let said = |it: &Completion| if let Completion::Full(it) = it { Some(*it) } else { None };
        self.heard.iter().rev().find_map(said).unwrap_or(false)
    }

    /// The bytes of batches that a broker could send now.
    pub fn credit(&self) -> u64 {
        let said = |it: &Completion| if let Completion::Credit(it) = it { Some(*it) } else { None };
        self.heard.iter().rev().find_map(said).unwrap_or(0)
    }

    /// Queues writes, `pause` apart, and stops before the disk does anything about being full.
    /// Returns their number.
    pub fn write_until_full(&mut self, pause: Duration, write: impl Fn(&mut Self, u64)) -> u64 {
        let mut count = 0;
        while !self.is_full() {
            write(self, count);
            (count, self.now.instant) = (count + 1, self.now.instant + pause);
            until_idle(|work_queue| !self.is_full() && self.work(work_queue));
        }
        count
    }

    /// As another program would.
    pub fn take_all_free_space(&self) {
        self.memory.set_capacity(Some(self.memory.used_bytes()));
    }

    pub fn is_all_durable(&self) -> bool {
        let is_last =
            |it: &_| matches!(it, Completion::Durable { ticket, .. } if *ticket == self.ticket);
        self.heard.iter().rev().any(is_last)
    }

    pub fn write(&mut self, change: Change) {
        self.queue(vec![change]);
        self.run();
    }

    /// In one group commit, and committed.
    pub fn append(&mut self, range: Range<u64>) {
        let committed = Offset::new(range.end);
        self.write(Change::Append {
            replica_id: REPLICA,
            batches: batches(range).into(),
            committed,
        });
    }

    pub fn save(&mut self, at: u64, state: &[u8]) {
        let state = SavedState::Full(state.to_vec().into());
        self.write(Change::Save { replica_id: REPLICA, at: Offset::new(at), state });
    }

    pub fn fill(&mut self, range: Range<u64>) {
        let chunk = Chunk { range: offsets(range.clone()), batches: batches(range) };
        self.submit(Command::Fill { replica_id: REPLICA, chunk, priority: Priority::Bulk });
        self.run();
    }

    /// Seals the journal's file, so that recovery replays nothing that has been written so far.
    pub fn seal(&mut self) {
        self.pass(self.options.tick);
        self.now.instant = self.now.instant + self.options.journal_file_age;
        self.run();
    }

    /// Seals, sorts and takes a checkpoint. That leaves no committed batch that only the journal
    /// holds, unless the disk is to keep them there.
    pub fn checkpoint(&mut self) {
        self.seal();
        self.now.instant = self.now.instant + SORTING_TIME;
        self.run();
    }

    /// Reads, and then does all the other work that there is.
    pub fn read(&mut self, range: Range<u64>) -> Result<Vec<Batch>, ReadError> {
        let result = self.read_at_once(range);
        self.run();
        result
    }

    pub fn read_at_once(&mut self, range: Range<u64>) -> Result<Vec<Batch>, ReadError> {
        let (mut range, mut batches) = (offsets(range), Vec::new());
        while !range.is_empty() {
            let (id, priority) = (ReadId(0), Priority::Client);
            self.submit(Command::Read {
                id,
                replica_id: REPLICA,
                range: range.clone(),
                max_bytes: 2000,
                priority,
            });
            until_idle(|work_queue| work_queue == WorkQueue::Reads && self.work(work_queue));
            let Some(Completion::Read { result, .. }) = self.heard.pop() else {
                panic!("no answer")
            };
            let chunk = result?;
            range.start = chunk.range.end;
            batches.extend(chunk.batches);
        }
        Ok(batches)
    }

    /// What was heard of one kind, since this was last asked.
    pub fn take<T>(&mut self, pick: impl Fn(Completion) -> Option<T>) -> Vec<T> {
        take(&mut self.heard).into_iter().filter_map(pick).collect()
    }

    pub fn take_corruption(&mut self) -> Vec<Range<Offset>> {
        self.take(|it| if let Completion::Corrupt { range, .. } = it { Some(range) } else { None })
    }

    pub fn files(&self, kind: &str) -> Vec<String> {
        self.memory.list().unwrap().into_iter().filter(|name| name.ends_with(kind)).collect()
    }

    pub fn contents(&self, name: &str) -> Vec<u8> {
        self.memory.read(name).unwrap()
    }

    pub fn bytes_in(&self, kind: &str) -> u64 {
        self.memory.files().iter().filter(|file| file.0.ends_with(kind)).map(|file| file.1).sum()
    }

    /// The file of this kind that holds a record, and where in it the record's value is.
    pub fn find(&self, kind: &str, offset: u64) -> (String, u64) {
        self.try_find(kind, offset).expect("no such record")
    }

    pub fn try_find(&self, kind: &str, offset: u64) -> Option<(String, u64)> {
        let value = value(offset).into_bytes();
        self.files(kind).into_iter().find_map(|name| {
            let at =
                self.memory.read(&name).unwrap().windows(value.len()).position(|it| it == value)?;
            Some((name, at as u64))
        })
    }

    pub fn corrupt_record(&self, kind: &str, offset: u64) {
        let (name, at) = self.find(kind, offset);
        // One flipped bit would be corrected.
        (0..2).for_each(|bit| self.memory.flip_bit(&name, at * 8 + bit));
    }

    pub fn overwrite(&self, name: &str, at: u64, bytes: &[u8]) {
        let file = self.memory.open(name, Access::Buffered).unwrap();
        file.write_at(at, bytes).and_then(|()| file.sync()).unwrap();
    }

    pub fn shorten(&self, name: &str, size: u64) {
        let file = self.memory.open(name, Access::Buffered).unwrap();
        file.resize(size).and_then(|()| file.sync()).unwrap();
    }

    pub fn remove(&self, name: &str) {
        self.memory.remove(name).and_then(|()| self.memory.sync_folder()).unwrap();
    }
}
