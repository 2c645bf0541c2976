//! Copies the committed batches to new segments, a few old files at a time.
//!
//! # Invariant
//!
//! A batch keeps its offsets, its header and every byte of its body, so replicas stay identical. A new
//! segment covers only offsets that were read. Any others become a gap, and their file is set aside.

use std::collections::BTreeMap;
use std::mem::take;

use anyhow::Result;
use bytes::Bytes;
use hawser_model::{Offset, ReplicaId};
use hawser_protocol::batch::{Batch, BatchHeader};
use hawser_storage::fs::FileSystem;
use hawser_storage::import::{FileId, Import, Segment};

use crate::old::frames::{Frame, Name};
use crate::old::journal::JournalFile;
use crate::old::schema::{Entry, Place};
use crate::plan::{Log, Part, Plan, Source};

/// The most of the journal that is sorted in memory at once. Each such step costs an fsync per replica.
const JOURNAL_STEP_BYTES: u64 = 128 << 20;
/// The most of the segments that is copied between two saves of the plan.
const SEGMENT_STEP_BYTES: u64 = 4 << 30;
const WRITE_BYTES: u64 = 16 << 20;

/// The body is `None` if it is corrupt.
type Read = (BatchHeader, Option<Bytes>);

pub struct Copier<'a> {
    pub fs: &'a dyn FileSystem,
    pub import: &'a Import,
    pub plan: &'a mut Plan,
    /// Is told how many more bytes have been read.
    pub progress: &'a mut dyn FnMut(u64),
}

impl Copier<'_> {
    pub fn copy_segments(&mut self) -> Result<()> {
        let (mut copied, step) = (0, self.step_bytes(SEGMENT_STEP_BYTES)?);
        for replica_id in Vec::from_iter(self.plan.logs.keys().copied()) {
            let mut index = 0;
            while let Some(part) = self.log(replica_id).parts.get(index) {
                let Source::Segment(id, bytes) = part.source else {
                    index += 1;
                    continue;
                };
                if copied > 0 && copied + bytes > step {
                    self.plan.save(self.fs)?;
                    copied = 0;
                }
                let part = self.log(replica_id).parts.remove(index);
                self.copy_segment(replica_id, part, id, bytes)?;
                copied += bytes;
            }
        }
        Ok(self.plan.save(self.fs)?)
    }

    fn copy_segment(
        &mut self,
        replica_id: ReplicaId,
        mut part: Part,
        id: u64,
        bytes: u64,
    ) -> Result<()> {
        let (name, end) = (Name::Segment(replica_id, id), part.offsets.end);
        let mut file = self.plan.files(self.fs).open(name)?;
        let known_losses = self.log(replica_id).unreadable.len();
        let (mut read, mut written, mut position) = (Vec::new(), 0, 0);
        let is_whole = loop {
            if position >= bytes {
                break true;
            }
            let Some(Frame { entry: Entry::Sorted(header, _), body, bytes, .. }) =
                file.frame_at(position)?
            else {
                break false;
            };
            position = bytes.end;
            read.push((header, body));
            if header.end() >= end {
                break true;
            } else if position - written >= WRITE_BYTES {
                self.store(replica_id, &mut part, take(&mut read))?;
                (self.progress)(position - std::mem::replace(&mut written, position));
            }
        };
        self.store(replica_id, &mut part, read)?;
        (self.progress)(position - written);
        if is_whole {
            // Compaction may have left no batch for the last offsets.
            self.append(replica_id, &mut part, &[], end)?;
        }
        self.give_up(replica_id, &mut part, end);
        if self.log(replica_id).unreadable.len() > known_losses {
            self.plan.aside.insert(name.text());
        }
        Ok(())
    }

    pub fn copy_journal(&mut self) -> Result<()> {
        while !self.plan.journal.is_empty() {
            let mut batches = self.read_journal_files()?;
            let unread = self.plan.journal.keys().next().copied().unwrap_or(u64::MAX);
            for replica_id in Vec::from_iter(self.plan.logs.keys().copied()) {
                let own = batches.remove(&replica_id).unwrap_or_default();
                for mut part in take(&mut self.log(replica_id).parts) {
                    let Source::Journal(first, last) = part.source else {
                        unreachable!("the segments are copied first")
                    };
                    let read = own.range(first..=last).map(|(_, it)| it.clone()).collect();
                    self.store(replica_id, &mut part, read)?;
                    let end = part.offsets.end;
                    match last.0 < unread {
                        true => self.give_up(replica_id, &mut part, end),
                        false => self.log(replica_id).parts.push(part),
                    }
                }
            }
            self.plan.save(self.fs)?;
        }
        Ok(())
    }

    /// Takes the next files off the plan, and returns their batches by replica and place.
    fn read_journal_files(&mut self) -> Result<BTreeMap<ReplicaId, BTreeMap<Place, Read>>> {
        let mut batches = BTreeMap::<_, BTreeMap<_, _>>::new();
        let (mut bytes, step) = (0, self.step_bytes(JOURNAL_STEP_BYTES)?);
        while let Some(next) =
            self.plan.journal.first_entry().filter(|it| bytes == 0 || bytes + it.get() <= step)
        {
            let (id, end) = next.remove_entry();
            let (mut journal, mut is_intact) =
                (JournalFile::open(self.plan.files(self.fs), id)?, true);
            while journal.at.1 < end
                && let Some(commit) = journal.read()?
            {
                journal.pass(&commit);
                is_intact &= commit.is_intact;
                for Frame { entry, body, bytes, .. } in commit.frames {
                    if let Entry::Appended(replica_id, header, _) = entry {
                        batches
                            .entry(replica_id)
                            .or_default()
                            .insert((id, bytes.start), (header, body));
                    }
                }
            }
            if !is_intact || journal.at.1 < end {
                self.plan.aside.insert(Name::Journal(id).text());
            }
            (self.progress)(journal.file.size);
            bytes += end;
        }
        Ok(batches)
    }

    /// Copies those of these ascending batches that belong to the part, and moves its start past them.
    fn store(&mut self, replica_id: ReplicaId, part: &mut Part, read: Vec<Read>) -> Result<()> {
        let (mut batches, mut reached) = (Vec::new(), part.offsets.start);
        for (header, body) in read {
            if header.end() <= reached || header.base >= part.offsets.end {
                continue;
            }
            // A segment is read without a break, so only compaction can have left offsets out of it.
            if matches!(part.source, Source::Segment(..)) {
                reached = reached.max(header.base);
            }
            let batch =
                body.map(|body| Batch { header, body }).or_else(|| Batch::marker_with(header));
            let end = header.end().min(part.offsets.end);
            if header.base > reached || batch.is_none() {
                self.append(replica_id, part, &take(&mut batches), reached)?;
                self.give_up(replica_id, part, if batch.is_some() { header.base } else { end });
            }
            match batch {
                Some(batch) => batches.push(batch),
                None => _ = self.log(replica_id).corrupt.insert(header.base, header),
            }
            reached = end;
        }
        self.append(replica_id, part, &batches, reached)
    }

    /// Writes the batches, which are all that the part has before `end`.
    fn append(
        &mut self,
        replica_id: ReplicaId,
        part: &mut Part,
        batches: &[Batch],
        end: Offset,
    ) -> Result<()> {
        if end > part.offsets.start {
            let start = *part.continues.get_or_insert(part.offsets.start);
            let segment = self.log(replica_id).segments.remove(&start).unwrap_or_else(|| {
                self.plan.next_file += 2;
                Segment::empty(FileId(self.plan.next_file - 2), part.origin, start)
            });
            let segment = self.import.append(replica_id, segment, batches, end)?;
            self.log(replica_id).segments.insert(start, segment);
            part.offsets.start = end;
        }
        Ok(())
    }

    /// Leaves a gap for the part's offsets before `end`.
    fn give_up(&mut self, replica_id: ReplicaId, part: &mut Part, end: Offset) {
        if end > part.offsets.start {
            self.log(replica_id).unreadable.push(part.offsets.start..end);
            (part.offsets.start, part.continues) = (end, None);
        }
    }

    fn step_bytes(&self, most: u64) -> Result<u64> {
        Ok(most.min(self.fs.space()?.free_bytes / 4))
    }

    fn log(&mut self, replica_id: ReplicaId) -> &mut Log {
        self.plan.logs.get_mut(&replica_id).expect("no log leaves the plan")
    }
}
