//! The rarer commands and the worse faults, which only the wide runs draw.

use std::time::Duration;

use hawser_model::{Offset, Retention};
use hawser_storage::fs::{Access, BLOCK_BYTES, Damage, FileSystem};
use hawser_storage::{Change, Command, CompactionOrder, Priority, ReadId};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::World;
use super::changes::between;
use super::work_queues::WorkQueues;

impl World {
    pub(super) fn step_widely(&mut self, work_queues: &WorkQueues) {
        match self.random.random_range(0..20) {
            0..5 => self.retain(work_queues),
            5..9 => self.compact(work_queues),
            9..14 => self.ask_for_headers(work_queues),
            14 => self.forget(work_queues),
            15..18 => {
                let millis = *[0, 0, 0, 3, 30].choose(&mut self.random).unwrap();
                self.fs.set_time_per_operation(Duration::from_millis(millis));
            }
            _ if self.trouble.corrupts() => self.damage_a_file(),
            _ => {}
        }
    }

    /// Recovery does not know these limits, so it ends segments at other offsets.
    fn retain(&mut self, work_queues: &WorkQueues) {
        let Some((replica_id, ..)) = self.pick() else { return };
        let segment_bytes = *[300, 1500, u64::MAX].choose(&mut self.random).unwrap();
        let retention =
            Retention { age: None, bytes: None, segment_age: Duration::MAX, segment_bytes };
        work_queues.disk.submit(Command::Retain { replica_id, retention, compaction: None });
        work_queues.disk.submit(Command::SetCached { replica_id, is_cached: segment_bytes == 300 });
    }

    /// No record has a key, so a pass must rewrite the log and change nothing.
    fn compact(&mut self, work_queues: &WorkQueues) {
        let Some((replica_id, log, range)) = self.pick() else { return };
        let end = log.within(range).last().unwrap().header.end();
        let order = CompactionOrder { dirty: log.start..end, ..CompactionOrder::default() };
        self.compactions += 1;
        work_queues.disk.submit(Command::Compact { replica_id, order });
    }

    fn ask_for_headers(&mut self, work_queues: &WorkQueues) {
        let Some((replica_id, log, range)) = self.pick() else { return };
        let id = ReadId(self.random.random());
        let priority = [Priority::Client, Priority::Bulk][id.0 as usize % 2];
        let command = Command::ReadHeaders { id, replica_id, range, priority };
        self.questions.insert(id, (command.clone(), log));
        work_queues.disk.submit(command);
    }

    fn forget(&mut self, work_queues: &WorkQueues) {
        let Some((replica_id, log, _)) = self.pick() else { return };
        let at = between(&mut self.random, Offset::ZERO, log.saved_at);
        let Some(last) = log.within(Offset::ZERO..at).pop() else { return };
        let change = Change::Forget { replica_id, before: last.header.end() };
        let mut next = self.latest().next();
        next.apply(change.clone(), 0);
        self.admitted.push((log.instance, Offset::ZERO..last.header.end()));
        // A fill that is under way is cancelled, so what it answers counts for no replica.
        self.fills.entry(replica_id).and_modify(|instance| *instance = !log.instance);
        self.write(work_queues, vec![change], next);
    }

    /// Harms the last writes to the newest journal file, to its outline or to both, which damage at
    /// random would seldom hit together.
    pub(super) fn damage_the_end(&mut self) {
        for kind in [".journal", ".outline"] {
            let names = self.fs.files().into_iter().map(|it| it.0);
            let Some(name) = names.filter(|it| it.ends_with(kind)).max() else { return };
            let bytes = self.fs.peek(&name, 0..usize::MAX);
            let written = Vec::from_iter((0..bytes.len()).rev().filter(|&at| bytes[at] != 0));
            let last =
                &written[..written.len().min(*[100, 2000].choose(&mut self.random).unwrap())];
            for _ in 0..self.random.random_range(0..3) {
                let Some(&at) = last.choose(&mut self.random) else { continue };
                match self.random.random_bool(0.5) {
                    true => self.fs.damage(&name, at as u64, Damage::BlankBlock),
                    false => (0..2).for_each(|bit| self.fs.flip_bit(&name, at as u64 * 8 + bit)),
                }
                self.has_journal_corrupted |= kind == ".journal";
                self.has_outline_corrupted |= kind == ".outline";
            }
        }
    }

    /// Deletes or shortens a file, overwrites a few bytes or a block of it, or makes one unreadable.
    pub(super) fn damage_a_file(&mut self) {
        let mut files = self.fs.files();
        files.retain(|(name, size)| !name.ends_with(".checkpoint") && *size > 0);
        let Some((name, size)) = files.choose(&mut self.random) else { return };
        self.has_journal_corrupted |= name.ends_with(".journal");
        self.has_outline_corrupted |= name.ends_with(".outline");
        let at = self.random.random_range(0..*size);
        let block = at - at % BLOCK_BYTES as u64;
        let overwrite = |at: u64, byte, most: usize| {
            let file = self.fs.open(name, Access::Buffered)?;
            file.write_at(at, &vec![byte; most.min((size - at) as usize)])?;
            file.sync()
        };
        let harm = self.random.random_range(0..7);
        // These fail if the disk has just died.
        let outcome = match harm {
            0 => self.fs.remove(name),
            1 => self.fs.open(name, Access::Buffered).and_then(|file| file.resize(at)),
            2 | 3 => overwrite(block, 0, BLOCK_BYTES),
            4 => overwrite(at, 0xff, 4),
            // In memory, space runs out within a block. In a bad one that would fail the disk.
            5 if !self.trouble.fills() => return self.fs.spoil_block(name, at),
            _ => overwrite(block + (at % 200).min(size - 1 - block), 0xff, 4),
        };
        self.has_unsynced_damage |= outcome.is_err();
    }
}
