//! Writes a partition's next manifest, with a new object, start or description, and proposes its name.
//!
//! # Invariant
//!
//! An object continues the committed manifest, and has every batch of its range. Its batches come from
//! the leader's disk, which verifies them and reads across no gap.

use std::ops::Range;

use hawser_model::metadata::{ManifestName, Uploaded};
use hawser_model::{Instant, Offset};
use hawser_protocol::peer::admin::DeletionReason;
use hawser_protocol::peer::backfill::Chunk;
use hawser_replication::Log;
use hawser_storage::Priority;
use hawser_tiering::{
    Aborted, Command, Failure, NewObject, Note, Reply, TopicDescription, Withheld, Write,
};

use super::notes::{self, Notes};
use super::policy::{Backlog, MOST_OBJECT_BYTES, Verdict};
use super::proposals::WAIT_FOR_CONTROLLER;
use super::turns::{Chore, Next};
use super::{Led, Work};
use crate::disks::Query;
use crate::waiter::{Outcome, TierTask, Turn, Waiter};

/// One read holds up the disk's other readers for no longer than this many bytes take.
const READ_BYTES: u64 = 4 << 20;

#[derive(Default)]
pub struct Upload {
    pub backlog: Backlog,
    pub notes: Notes,
    draft: Option<Box<Draft>>,
    /// A manifest that is not committed yet, and the one that it was made from.
    written: Option<Box<(Uploaded, Option<ManifestName>)>>,
    /// Whether the last write may have failed for want of the committed manifest.
    lacks_base: bool,
    /// How far the store shows that objects have been swept, once it has been asked. Of those records, what the disk
    /// lacks is given up, and the rest is uploaded again: the disk may be a backup that was put back for their sake.
    swept_end: Option<Offset>,
    /// The last manifest of that new chain, until it is as long as the committed one.
    redone: Option<ManifestName>,
}

/// What a manifest is made from, as of when it was begun. See [`Write`].
#[derive(Clone)]
struct Base {
    manifest: Option<ManifestName>,
    lost: Option<Uploaded>,
    start: Offset,
    notes: Vec<Note>,
}

/// An object that is being read from the disk, or written.
struct Draft {
    base: Base,
    /// What has been read.
    range: Range<Offset>,
    chunks: Vec<Chunk>,
    bytes: u64,
    most_bytes: u64,
    limit: Offset,
    began: Instant,
}

impl Chore for Upload {
    const TASK: fn(Turn) -> TierTask = TierTask::Upload;

    fn begin(&mut self, work: &mut Work, led: Led, task: TierTask) -> Next {
        let (view, uploaded) = (work.env.view, led.uploaded());
        let hosted = work.parts.replicas.edit(led.replica_id).expect("it leads");
        self.draft = None;
        self.backlog.recount(led, hosted);
        notes::now(view, hosted).into_iter().for_each(|it| self.notes.add(it));
        let has_notes = view.cluster.feature_level() >= Write::NOTES_LEVEL;
        let notes = if has_notes { self.notes.for_write() } else { Vec::new() };
        self.written.take_if(|it| it.1 != uploaded.map(|it| it.manifest));
        if let Some((written, _)) = self.written.as_deref() {
            let log = &hosted.replica.log;
            let expired_end = log.tier().map_or(Offset::ZERO, |it| it.expired_end);
            let local_start = match view.cluster.restores_past_disks(led.topic) {
                true => written.end,
                false => expired_end.max(log.start()),
            };
            work.proposals.advance(led, written, local_start, expired_end);
            return Next::Rest(Some(WAIT_FOR_CONTROLLER));
        }
        let (verdict, log) = (self.backlog.judge(view, led, hosted), &mut hosted.replica.log);
        let (start, earliest) = (
            led.partition.start.offset,
            log.earliest().max(self.swept_end.unwrap_or_default().min(log.start())),
        );
        if earliest > start {
            let (proposer, reason) =
                (Some((&*hosted, led.partition.epoch)), DeletionReason::Forgotten);
            work.parts.starts.propose(work.env.out, proposer, earliest, reason, Waiter::Nobody);
            return Next::Rest(Some(WAIT_FOR_CONTROLLER));
        }
        if is_ahead_of_metadata(led, log) {
            let command = Command::Histories { folder: led.folder, partition: led.id.index };
            work.store.call(work.env, command, task);
            return Next::Wait;
        }
        match uploaded.filter(|it| it.end > start && self.swept_end.is_none()) {
            Some(&Uploaded { manifest, .. }) => {
                work.store.call(work.env, Command::Swept { manifest, start }, task);
                return Next::Wait;
            }
            None => _ = self.swept_end.get_or_insert(start),
        }
        if let Some(&Uploaded { end: limit, .. }) =
            uploaded.filter(|_| self.swept_end > Some(start))
        {
            if log.start() != start || log.stored_end() < limit {
                return Next::Retry;
            }
            let from = self.redone.map_or(start, |it| it.end.max(start));
            let base = Base { manifest: self.redone, lost: None, start, notes };
            let (chunks, bytes, most_bytes, began) = (Vec::new(), 0, MOST_OBJECT_BYTES, view.now());
            let draft = Draft { base, range: from..from, chunks, bytes, most_bytes, limit, began };
            return self.draft.insert(draft.into()).go_on(work, led, task);
        }
        // A manifest that lists only deleted records may be gone. The next then begins a new chain.
        let base = uploaded.filter(|it| !self.lacks_base || it.end > start).map(|it| it.manifest);
        let lost = uploaded.filter(|_| self.lacks_base).cloned();
        let base = Base { manifest: base, lost, start, notes };
        match verdict {
            // A new leader has yet to learn that the records before the start were committed.
            _ if log.start() < start => Next::Retry,
            Verdict::Upload { range: Range { start: from, end: limit }, most_bytes } => {
                let limit =
                    work.parts.replicas.decided_end(&view.cluster, led.replica_id, from..limit);
                if limit <= from {
                    return Next::Retry;
                }
                let range = uploaded.map_or(start, |it| it.end.max(start))..from;
                let (chunks, bytes, began) = (Vec::new(), 0, view.now());
                let draft = Draft { base, range, chunks, bytes, most_bytes, limit, began };
                self.draft.insert(draft.into()).go_on(work, led, task)
            }
            _ if uploaded
                .is_some_and(|it| it.start < start.min(it.end) || is_outdated(led, it)) =>
            {
                write(work, led, task, base, None)
            }
            Verdict::Date(range) => {
                let query = Query::Batches { max_bytes: 1, priority: Priority::Client };
                work.parts.disks.read(work.env, Some(hosted), range, query, task.into());
                Next::Wait
            }
            Verdict::Wait { time, bytes } => {
                if let Some(tier) = log.tier_mut() {
                    tier.awaited_bytes = bytes.map(|it| tier.new_bytes.saturating_add(it));
                }
                Next::Rest(time)
            }
        }
    }

    fn resume(&mut self, work: &mut Work, led: Led, task: TierTask, outcome: Outcome) -> Next {
        let (draft, result) = match (self.draft.take(), outcome) {
            (Some(mut draft), Outcome::Read(chunk)) => {
                draft.range.end = chunk.range.end;
                draft.bytes += chunk.size() as u64;
                draft.chunks.push(chunk);
                return self.draft.insert(draft).go_on(work, led, task);
            }
            (None, Outcome::Read(chunk)) => {
                let (view, oldest) = (work.env.view, chunk.batches.first());
                let age = oldest.map(|it| view.clock.cluster_now().age_of(it.header.appended_at));
                self.backlog.date(age.unwrap_or_default(), view.now());
                return Next::Again;
            }
            (draft, Outcome::Tier(result)) => (draft, *result),
            _ => return Next::Retry,
        };
        let hosted = work.parts.replicas.edit(led.replica_id).expect("it leads");
        let committed_end = led.uploaded().map_or(Offset::ZERO, |it| it.end);
        let is_redone = draft.as_ref().is_some_and(|it| it.limit <= committed_end);
        let written = match result {
            Ok(Reply::Written(written)) if is_redone && written.end < committed_end => {
                self.redone = Some(written.manifest);
                return Next::Again;
            }
            Ok(Reply::Written(written)) if is_redone => {
                (self.redone, self.swept_end, self.lacks_base) = (None, None, false);
                written
            }
            Ok(Reply::Written(written)) => {
                self.lacks_base = false;
                if let Some(Draft { range, bytes, limit, began, .. }) = draft.map(|it| *it) {
                    let began = (range.end >= limit).then_some(began);
                    self.backlog.note_object(work.env.view, hosted, (range, bytes), began);
                }
                written
            }
            Ok(Reply::Histories { histories, .. }) => {
                let log = &hosted.replica.log;
                let found =
                    histories.into_iter().map(|it| it.uploaded).filter(|it| is_later(led, log, it));
                let Some(later) = found.min_by_key(|it| distance(led, log, it)) else {
                    if is_ahead_of_metadata(led, log) {
                        work.store.note_failure(work.env.view, describe_lack(led, log.start()));
                    }
                    return Next::Retry;
                };
                self.backlog.count_from(later.end, 0, hosted);
                later
            }
            Ok(Reply::Swept(end)) => {
                self.swept_end = Some(end);
                return Next::Again;
            }
            Err(Failure::Corrupt(_)) => {
                self.lacks_base |=
                    led.uploaded().is_some_and(|it| it.end > led.partition.start.offset);
                return Next::Retry;
            }
            Err(Failure::NoManifest) => {
                (self.lacks_base, self.swept_end) = (true, None);
                if let Some(it) = led.uploaded().filter(|it| it.end > led.partition.start.offset) {
                    work.store.note_failure(work.env.view, describe_lack(led, it.end));
                }
                return Next::Retry;
            }
            _ => return Next::Retry,
        };
        self.written = Some((written, led.uploaded().map(|it| it.manifest)).into());
        Next::Again
    }
}

impl Draft {
    /// Reads more, or writes the object. Uploads must keep up with the writes, so their reads are not
    /// background work, and they mostly find their batches in the page cache.
    fn go_on(&mut self, work: &mut Work, led: Led, task: TierTask) -> Next {
        let hosted = work.parts.replicas.get(led.replica_id).expect("it leads");
        let unread = self.range.end..self.limit;
        if !unread.is_empty() && self.bytes < self.most_bytes {
            let max_bytes = READ_BYTES.min(self.most_bytes - self.bytes) as u32;
            let query = Query::Batches { max_bytes, priority: Priority::Client };
            work.parts.disks.read(work.env, Some(hosted), unread, query, task.into());
            return Next::Wait;
        }
        let log = &hosted.replica.log;
        let committed = log.batch_ending_at(log.committed()).unwrap_or(log.committed_position());
        let aborted = log.aborted_within(self.range.clone()).into_iter();
        let aborted =
            aborted.map(|(producer, it)| Aborted { producer, first: it.start, marker: it.end });
        let (range, chunks) = (self.range.clone(), std::mem::take(&mut self.chunks));
        write(
            work,
            led,
            task,
            self.base.clone(),
            Some(NewObject { range, chunks, aborted: aborted.collect(), committed }),
        )
    }
}

fn write(
    work: &mut Work,
    led: Led,
    task: TierTask,
    Base { manifest: base, lost: lost_base, start, notes }: Base,
    object: Option<NewObject>,
) -> Next {
    let (partition, (topic, withheld)) = (led.id.index, describe(led));
    let write = Write {
        folder: led.folder,
        partition,
        base,
        lost_base,
        start,
        object,
        topic,
        withheld,
        notes,
    };
    work.store.call(work.env, Command::Write(write.into()), task);
    Next::Wait
}

/// What a restore needs of the metadata.
fn describe(Led { topic, partition, .. }: Led) -> (TopicDescription, Withheld) {
    let topic = TopicDescription {
        name: topic.name.clone(),
        partitions: topic.partitions.len() as u32,
        configs: topic.settings.overrides.clone(),
    };
    let hidden = partition.written_off.iter().flat_map(|it| &it.hidden);
    let hidden = hidden.filter(|it| it.offsets.end > partition.start.offset).cloned().collect();
    let in_doubt = partition.transactions_in_doubt().cloned().collect();
    (topic, Withheld { hidden, in_doubt, marked_from: partition.marked_from() })
}

fn is_outdated(led: Led, uploaded: &Uploaded) -> bool {
    let (topic, withheld) = describe(led);
    topic.checksum_with(&withheld) != uploaded.description
}

/// Whether the disk has given up records by a decision that the controllers have since lost.
fn is_ahead_of_metadata(led: Led, log: &Log) -> bool {
    let local_start = led.partition.tiered.as_ref().map(|it| it.local_start);
    log.start() > local_start.unwrap_or_default().max(led.partition.start.offset)
}

/// Whether a manifest that was found in the store is of this log's history, and later than the
/// metadata's. Two logs that share a batch share all before it.
fn is_later(led: Led, log: &Log, found: &Uploaded) -> bool {
    let last = log.batch_ending_at(found.end).filter(|_| found.end <= log.committed());
    let is_own = found.end <= log.start() || last.is_some_and(|it| it.epoch == found.last_epoch);
    is_own && led.uploaded().is_none_or(|it| (found.end, found.start) > (it.end, it.start))
}

/// Of several histories, the log's own is the one that adjoins the disk's records, and knows of the same
/// deletions. An abandoned one's later start would delete records.
fn distance(led: Led, log: &Log, found: &Uploaded) -> (bool, bool, u64, u64) {
    let (start, end) = (led.partition.start.offset.get(), log.start().get());
    let (own_start, own_end) = (found.start.get(), found.end.get());
    (own_end < end, own_start > start, own_start.abs_diff(start), own_end.abs_diff(end))
}

/// It may be the wrong store, so nothing is given up because a list lacks it.
fn describe_lack(led: Led, before: Offset) -> String {
    format!(
        "the object store lacks records of {}-{} before offset {}. Check tiering.url, or give them \
         up with DeleteRecords",
        led.topic.name, led.id.index, before
    )
}
