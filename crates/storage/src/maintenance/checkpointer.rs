//! Takes checkpoints, and with each frees the journal files that nothing refers to any more.
//!
//! A checkpoint has three steps: it stores the indexes of sealed journal files, moves large producer
//! states to files of their own, and writes the catalog. The first two only make the third smaller
//! and recovery quicker, so on a full disk they are left out.
//!
//! A checkpoint grows with what the disk holds, so the larger one is, the longer the next is put off.
//!
//! # Invariant
//!
//! A journal file is freed only once both copies of a checkpoint were taken after it, and do not
//! refer to it. So sorting needs no record in the journal: after a crash, what it did since the
//! last checkpoint is simply done again. The catalog is surveyed and encoded from a copy, outside the
//! lock that writes need. A file that the copy does not need is never needed again.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use hawser_model::{Instant, ReplicaId};

use super::context::Context;
use super::holes::{self, Holes};
use crate::catalog::{Catalog, Log, Punched, Survey};
use crate::checkpoint::{CheckpointFiles, Chunking};
use crate::files::Files;
use crate::name::{JournalId, Name};
use crate::pacer::Cost;
use crate::state_file::{StateFile, names};

/// A producer state that stays in the checkpoint costs no fsync of its own. Each replica may keep an
/// equal share of one piece (usually 1 MiB) there, but at least this much.
const LEAST_INLINE_BYTES: u64 = 2048;
/// Recovery may have this many more files to replay, because a checkpoint was put off.
const MOST_GRACE_FILES: u64 = 7;
/// A freed file is reused only if its holes are at most its size divided by this. They take new space again.
const MOST_HOLES_OF_A_SPARE: u64 = 8;

pub struct Checkpointer {
    files: CheckpointFiles,
    /// Whether to take a checkpoint although no file has been sealed since the last.
    pub is_wanted: bool,
    /// Until then another is taken only if it must be.
    rests_until: Instant,
    step: Option<Step>,
    /// The journal files that the catalog has dropped, until a checkpoint has been written. Each comes
    /// with its end, and its holes.
    freed: Vec<(JournalId, u64, Option<Punched>)>,
    pub holes: Holes,
}

enum Step {
    Indexes,
    /// The replicas that are left.
    States(Vec<ReplicaId>),
}

pub enum Job {
    Index {
        head: JournalId,
        stored: Option<JournalId>,
    },
    State {
        replica_id: ReplicaId,
        file: StateFile,
        pieces: Vec<Bytes>,
    },
    Page {
        replica_id: ReplicaId,
        number: u32,
        file: StateFile,
        body: Bytes,
    },
    Catalog {
        files: CheckpointFiles,
        chunking: Option<Chunking>,
        /// The job works out the other fields from it, while the journal goes on.
        snapshot: Option<Box<(Catalog, Option<holes::Order>)>>,
        unused: Vec<JournalId>,
        bytes: Vec<u8>,
        head: JournalId,
        holes: Option<holes::Plan>,
    },
}

impl Checkpointer {
    pub fn new(files: CheckpointFiles) -> Self {
        Self {
            files,
            is_wanted: false,
            rests_until: Instant::default(),
            step: None,
            freed: Vec::new(),
            holes: Holes::default(),
        }
    }

    pub fn has_work(&self, cx: &Context) -> bool {
        let is_useful = self.is_wanted
            || self.holes.is_due(cx)
            || cx.commits.checkpointed < cx.catalog.head().file;
        let may_rest = cx.now.instant < self.rests_until && !cx.is_space_tight();
        is_useful && !may_rest
            || cx.catalog.has_new_marks
            || self.step.is_some()
            || cx.commits.files_awaiting_checkpoint(cx.catalog) > 0
    }

    pub fn next_job(&mut self, cx: &mut Context) -> Job {
        let head = cx.catalog.head().file;
        let Step::States(replicas) = self.step.get_or_insert(Step::Indexes) else {
            return Job::Index { head, stored: None };
        };
        while let Some(replica_id) = replicas.pop() {
            let log = cx.catalog.logs().get(&replica_id);
            if let Some((number, body)) = log.and_then(|log| log.pages.inline().next()) {
                let body = body.clone();
                let file = StateFile { id: cx.catalog.new_file_id(), bytes: 0 };
                replicas.push(replica_id);
                return Job::Page { replica_id, number, file, body };
            }
            let new = StateFile { id: cx.catalog.new_file_id(), bytes: 0 };
            let job = cx.catalog.update(replica_id, |log| {
                let saved = Some(&mut log.saved).filter(|saved| !saved.inline.is_empty())?;
                let file = *saved.file.get_or_insert(new);
                Some(Job::State { replica_id, file, pieces: saved.inline.clone() })
            });
            if let Some(job) = job.flatten() {
                return job;
            }
        }
        (self.is_wanted, self.step) = (false, None);
        cx.catalog.has_new_marks = false;
        let snapshot = Some((cx.catalog.snapshot(), self.holes.order(cx)).into());
        let (unused, bytes, holes) = Default::default();
        let chunking = (!cx.is_space_tight()).then(|| Chunking::of(&cx.catalog.options));
        Job::Catalog { files: self.files.clone(), chunking, snapshot, unused, bytes, head, holes }
    }

    pub fn finish(&mut self, job: Job, had_space: bool, cx: &mut Context) {
        match job {
            Job::Index { stored: Some(id), .. } => {
                // A reader may have rebuilt the index of a file that has been freed since.
                let is_freed = !cx.catalog.contents.sealed.contains_key(&id);
                cx.catalog.garbage.extend(is_freed.then_some(Name::Index(id)));
            }
            Job::Index { .. } => {
                let logs = cx.catalog.logs();
                let share = cx.catalog.options.piece_bytes() / logs.len().max(1) as u64;
                let large = logs
                    .iter()
                    .filter(|(_, log)| inline_bytes(log) > share.max(LEAST_INLINE_BYTES));
                self.step = Some(Step::States(large.map(|(&replica_id, _)| replica_id).collect()));
            }
            Job::State { replica_id, file, pieces } if had_space => {
                cx.catalog.update(replica_id, |log| log.saved.note_written(pieces.len(), file));
            }
            Job::State { .. } => self.step = Some(Step::States(Vec::new())),
            Job::Page { replica_id, number, file, body } => {
                let note = |log: &mut Log| had_space && log.pages.note_filed(number, body, file);
                if cx.catalog.update(replica_id, note) != Some(true) {
                    cx.catalog.garbage.extend(names(replica_id, file.id));
                }
                if !had_space {
                    self.step = Some(Step::States(Vec::new()));
                }
            }
            Job::Catalog { files, unused, head, bytes, holes, .. } => {
                for id in unused {
                    let (end, punched) = cx.catalog.drop_file(id);
                    self.freed.push((id, end, punched));
                }
                (self.files, self.is_wanted) = (files, self.is_wanted || !had_space);
                if had_space {
                    let outlines = cx.catalog.drop_outlines(head);
                    let options = &cx.catalog.options;
                    let grace = bytes.len() as u64 / options.checkpoint_bytes_per_file;
                    let grace = grace.min(MOST_GRACE_FILES);
                    self.rests_until = cx.now.instant + options.tick * grace as u32;
                    (cx.commits.checkpointed, cx.commits.grace_files) = (head, grace as usize);
                    cx.allocator.checkpoint_bytes = bytes.len() as u64;
                    let with_holes = (self.freed).extract_if(.., |(_, end, punched)| {
                        punched.is_some_and(|it| it.bytes < *end - *end / MOST_HOLES_OF_A_SPARE)
                    });
                    for (id, ..) in with_holes {
                        cx.catalog.garbage.extend([Name::Index(id), Name::Journal(id)]);
                    }
                    let freed = self.freed.drain(..).map(|it| Name::Journal(it.0)).chain(outlines);
                    cx.commits.spares.extend(freed.map(|name| (name, cx.now.instant)));
                    self.holes.begin(holes);
                } else {
                    let contents = &mut cx.catalog.contents;
                    for (id, end, punched) in
                        self.freed.extract_if(.., |it| it.0 < cx.commits.checkpointed)
                    {
                        Arc::make_mut(&mut contents.sealed).insert(id, end);
                        Arc::make_mut(&mut contents.punched).extend(punched.map(|it| (id, it)));
                    }
                    self.holes.begin_without_checkpoint(cx);
                }
            }
        }
    }
}

fn inline_bytes(log: &Log) -> u64 {
    log.saved.inline_bytes() + log.pages.inline().map(|(_, body)| body.len() as u64).sum::<u64>()
}

impl Job {
    pub fn run(&mut self, Files { folder, indexes, .. }: &Files) -> io::Result<Cost> {
        match self {
            Self::Index { head, stored } => {
                let Some((id, bytes)) = indexes.store_one(folder, *head)? else {
                    return Ok(Cost::default());
                };
                *stored = Some(id);
                Ok(Cost::of_write(bytes))
            }
            Self::State { replica_id, file, pieces } => {
                let before = std::mem::replace(file, file.append(folder, *replica_id, pieces)?);
                Ok(Cost::of_write(2 * (file.bytes - before.bytes)))
            }
            Self::Page { replica_id, file, body, .. } => {
                *file = file.append(folder, *replica_id, std::slice::from_ref(body))?;
                Ok(Cost::of_write(2 * body.len() as u64))
            }
            Self::Catalog { files, chunking, snapshot, unused, bytes, holes, .. } => {
                if let Some((mut catalog, order)) = snapshot.take().map(|it| *it) {
                    let survey = Survey::of(&catalog);
                    *holes = order.map(|it| it.plan(&survey, &catalog));
                    *unused = survey.unused;
                    unused.iter().for_each(|&id| _ = catalog.drop_file(id));
                    *bytes = files.encode_in(*chunking, &folder.label, &catalog.contents);
                }
                let written_bytes = files.write(&*folder.fs, bytes)?;
                Ok(Cost { read_bytes: 0, written_bytes, operations: 6 })
            }
        }
    }
}
