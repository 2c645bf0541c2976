//! Makes the plan of a migration from an old checkpoint and the journal that follows it.
//!
//! # Invariant
//!
//! Damage never passes for a torn write. If the journal cannot be followed to its end, the new disk
//! reports that it has lost writes, so the controller doubts its replicas.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use hawser_model::{Offset, ReplicaId};
use hawser_protocol::batch::{Batch, BatchHeader};
use hawser_storage::fs::FileSystem;
use hawser_storage::import::{DiskState, Origin};

use crate::old::frames::{Files, Frame, Name, data_files};
use crate::old::journal::{BLOCK, JournalFile};
use crate::old::schema::{self, Checkpoint, Entry, LogEntry, METADATA_COPY, Page, Place, Saved};
use crate::plan::{Log, Part, Plan, Source};

/// How far a disk that has lost writes advances its count of them, so that none is reported twice.
const POSITION_LEAP: u64 = 1 << 32;

#[derive(PartialEq)]
enum Ending {
    /// With the last durable group commit, or with a torn write.
    Whole,
    /// In damage that no group commit follows.
    Damaged,
    Lossy,
}

#[derive(Default)]
struct ReplayedLog {
    log: Log,
    /// The uncommitted batches, each with whether it is the first after a truncation.
    tail: VecDeque<(BatchHeader, Place, bool)>,
    is_truncated: bool,
}

type Logs = BTreeMap<ReplicaId, ReplayedLog>;

pub fn plan(fs: &dyn FileSystem, ((_, label), contents): Checkpoint) -> Result<Plan> {
    let schema::Contents { position, witness, closed_by, lossy, damaged_end, lost_tails, .. } =
        contents;
    let names = data_files(fs)?;
    let above = |kinds: &[&str]| numbered(&names, kinds).max().map_or(0, |id| (id | 1) + 1);
    let mut plan = Plan {
        serial: 0,
        label,
        old_key: contents.format.and_then(|it| it.key),
        new_secret: rand::random(),
        next_file: 0,
        new_journal: above(&["journal", "outline"]),
        state: DiskState { position, witness, closed_by, lossy, damaged_end, lost_tails },
        logs: BTreeMap::new(),
        journal: contents.sealed,
        aside: Default::default(),
        warnings: Vec::new(),
    };
    let mut logs = Logs::from_iter(contents.logs.into_iter().map(|(id, it)| (id, it.into())));
    let (ending, end) = follow(fs, &names, contents.head, &mut plan, &mut logs)?;
    plan.journal.insert(end.0, end.1);
    for (replica_id, log) in logs {
        log.finish(replica_id, fs, &mut plan)?;
    }
    // The plan may name files that are gone.
    let used = [names.clone(), plan.state_files(), Vec::from_iter(plan.sources())].concat();
    plan.next_file = (numbered(&used, &["segment", "state", "twin"]).max().unwrap_or(0) | 1) + 1;

    if ending != Ending::Whole {
        let later = numbered(&names, &["journal"]).filter(|&id| id >= end.0);
        plan.aside.extend(later.map(|id| Name::Journal(id).text()));
        // The part of the journal that is lost may have named them.
        let sources = plan.sources();
        let unknown = names.iter().filter(|it| it.ends_with(".segment") && !sources.contains(*it));
        plan.aside.extend(unknown.cloned());
        plan.state.closed_by = None;
        if ending == Ending::Lossy {
            (plan.state.lossy, plan.state.position) = (true, plan.state.position + POSITION_LEAP);
        } else {
            plan.state.damaged_end = true;
        }
        plan.warnings.push(format!(
            "the journal is damaged, and was not read beyond byte {} of {}; whatever was written \
             after that must come from other replicas",
            end.1,
            Name::Journal(end.0).text()
        ));
    }
    Ok(plan)
}

/// The ids of the files of these kinds.
fn numbered(names: &[String], kinds: &[&str]) -> impl Iterator<Item = u64> {
    names.iter().filter_map(move |name| {
        let (stem, _) = name.split_once('.').filter(|(_, kind)| kinds.contains(kind))?;
        stem.rsplit('-').next()?.parse().ok()
    })
}

/// Applies the group commits from `head` on. Returns how the journal ends, and where.
fn follow(
    fs: &dyn FileSystem,
    names: &[String],
    head: Place,
    plan: &mut Plan,
    logs: &mut Logs,
) -> Result<(Ending, Place)> {
    let mut journal = open_at(plan.files(fs), head)?;
    let mut was_intact = true;
    loop {
        let (files, at, commit) = (plan.files(fs), journal.at, journal.read()?);
        let has_begun = commit.is_some();
        let commit = commit.filter(|it| it.has_every_header());
        let was_durable = commit.as_ref().is_some_and(|it| it.is_intact || it.is_outlined);
        let is_followed = !was_durable && goes_on_after(files, names, at)?;
        let Some(commit) = commit.filter(|_| was_durable || is_followed) else {
            let has_first_block = journal.file.frame_at(0)?.is_some();
            let is_blank = !has_first_block && at <= head.max((at.0, BLOCK));
            let ending = if is_followed || is_blank || journal.file.size < at.1 + BLOCK {
                Ending::Lossy
            } else if !was_intact
                || !has_first_block
                || journal.may_have_gone_on(files, has_begun)?
            {
                Ending::Damaged
            } else {
                Ending::Whole
            };
            return Ok((ending, at));
        };
        journal.pass(&commit);
        was_intact = commit.is_intact;
        for Frame { entry, body, bytes, .. } in commit.frames {
            match entry {
                Entry::Continue(next) => {
                    plan.journal.insert(at.0, commit.end);
                    journal = JournalFile::open(files, next)?;
                }
                Entry::Raise(format) => {
                    plan.old_key = format.key;
                    journal = open_at(plan.files(fs), journal.at)?;
                }
                entry => apply(entry, body, (at.0, bytes.start), &mut plan.state, logs)
                    .with_context(|| format!("byte {} of journal file {}", bytes.start, at.0))?,
            }
        }
    }
}

/// The group commits before `at` are gone through, since they explain the size of the outline.
fn open_at(files: Files, at: Place) -> Result<JournalFile> {
    let mut journal = JournalFile::open(files, at.0)?;
    while journal.at < at
        && let Some(commit) = journal.read()?
    {
        journal.pass(&commit);
    }
    journal.at = at;
    Ok(journal)
}

/// Whether any later block of the journal begins with a header. Nothing is taken from there, so a
/// client that forges one can only make the disk report a loss.
fn goes_on_after(files: Files, names: &[String], at: Place) -> Result<bool> {
    for id in numbered(names, &["journal", "outline"]).filter(|&id| id >= at.0) {
        if id > at.0 && files.open(Name::Outline(id))?.has_header_at(0)? {
            return Ok(true);
        }
        let mut file = files.open(Name::Journal(id))?;
        let from = if id == at.0 { at.1 + BLOCK } else { BLOCK };
        for position in (from..file.size).step_by(BLOCK as usize) {
            // The damage may have taken the entry with the key. These are the two sizes in the header
            // of a keyed group commit.
            let is_keyed = file.bytes(position + 10..position + 15)? == [25, 16, 0, 0, 0][..];
            if file.has_header_at(position)? || is_keyed && files.key.is_none() {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

fn apply(
    entry: Entry,
    body: Option<Bytes>,
    place: Place,
    state: &mut DiskState,
    logs: &mut Logs,
) -> Result<()> {
    match entry {
        Entry::Writes(writes) => {
            let (position, witness) = (state.position + writes.count, Some(writes.witness));
            *state =
                DiskState { position, witness, closed_by: writes.closed_by, ..Default::default() };
        }
        Entry::Replica(id, LogEntry::Create(partition)) => {
            let log = Log { partition, ..Log::default() };
            logs.insert(id, ReplayedLog { log, ..Default::default() });
        }
        Entry::Replica(id, LogEntry::Delete) => _ = logs.remove(&id),
        Entry::Replica(METADATA_COPY, entry) => {
            logs.entry(METADATA_COPY).or_default().apply(entry, body)
        }
        Entry::Replica(id, entry) => {
            state.lost_tails.extend(matches!(entry, LogEntry::LostTail(_)).then_some(id));
            logs.get_mut(&id).context("it changes an unknown replica")?.apply(entry, body);
        }
        Entry::Appended(id, header, uncommitted) => {
            let log = logs.get_mut(&id).context("it appends to an unknown replica")?;
            ensure!(header.base == log.end(), "its batch does not continue the log");
            log.tail.push_back((header, place, std::mem::take(&mut log.is_truncated)));
            log.commit(Offset::new(header.end().get().saturating_sub(uncommitted)));
        }
        _ => {}
    }
    Ok(())
}

impl From<schema::Log> for ReplayedLog {
    fn from(old: schema::Log) -> Self {
        let schema::Log {
            partition, start, committed, adopted, marks, saved, pages, corrupt, ..
        } = old;
        let tail = old.uncommitted.iter().map(|it| (it.header, it.place, it.follows_truncation));
        let mut new = Self {
            log: Log {
                partition,
                start,
                committed,
                adopted,
                marks,
                saved,
                pages,
                corrupt,
                ..Log::default()
            },
            tail: tail.collect(),
            is_truncated: old.is_truncated,
        };
        // A sector may be readable again. Whatever has been repaired since takes precedence.
        old.lost.iter().for_each(|lost| new.store(lost.start..lost.end, &lost.segment, true));
        for (start, (end, segment)) in old.history.extents {
            new.store(start..end, &old.history.segments[&segment], false);
        }
        new
    }
}

impl ReplayedLog {
    fn end(&self) -> Offset {
        self.tail.back().map_or(self.log.committed, |(header, ..)| header.end())
    }

    fn apply(&mut self, entry: LogEntry, body: Option<Bytes>) {
        match entry {
            LogEntry::Commit(offset) => self.commit(offset),
            LogEntry::Truncate(end) | LogEntry::LostTail(end) => {
                while self.tail.pop_back_if(|(header, ..)| header.end() > end).is_some() {
                    self.is_truncated = true;
                }
            }
            LogEntry::Adopt(epoch) => self.log.adopted = Some(epoch),
            LogEntry::SaveFull(at) | LogEntry::SaveDelta(at) => {
                self.commit(at);
                let saved = &mut self.log.saved;
                if matches!(entry, LogEntry::SaveFull(_)) {
                    *saved = Saved::default();
                }
                (saved.at, saved.corrupt) = (at, saved.corrupt || body.is_none());
                saved.inline.extend(body);
            }
            LogEntry::SavePage(number) => {
                self.log.pages.resize(number as usize, Page::Lost);
                self.log.pages.push(body.map_or(Page::Lost, Page::Inline));
            }
            LogEntry::Skip(to) => {
                self.commit(to);
                self.log.committed = to;
            }
            LogEntry::Trim(start) => self.log.start = self.log.start.max(start),
            LogEntry::Forget(before) => self.cut(&(Offset::ZERO..before)),
            LogEntry::Mark(marks) => {
                // Lost batches may have keys whose tombstones have been purged since.
                let old = std::mem::replace(&mut self.log.marks, marks);
                let is_same = (old.purged, old.clean) == (marks.purged, marks.clean);
                self.log.parts.retain(|part| is_same || !part.was_lost);
            }
            LogEntry::Stored(from, segment) => self.store(from..segment.end, &segment, false),
            LogEntry::Create(_) | LogEntry::Delete => unreachable!("they replace the log"),
        }
    }

    /// A truncation begins a new part, so no truncated batch lies between a part's first and last.
    fn commit(&mut self, offset: Offset) {
        while let Some((header, place, follows_truncation)) =
            self.tail.pop_front_if(|(header, ..)| header.end() <= offset)
        {
            self.log.committed = header.end();
            match self.log.parts.last_mut() {
                Some(Part {
                    offsets, source: Source::Journal(_, last), was_lost: false, ..
                }) if offsets.end == header.base && !follows_truncation => {
                    (offsets.end, *last) = (header.end(), place)
                }
                _ => self.add(
                    header.base..header.end(),
                    Source::Journal(place, place),
                    Origin::Append,
                    false,
                ),
            }
        }
    }

    /// Has these offsets read from the segment, in place of whatever held them.
    fn store(&mut self, mut offsets: Range<Offset>, segment: &schema::Segment, was_lost: bool) {
        self.cut(&offsets);
        let is_continued = |part: &mut Part| {
            matches!(part.source, Source::Segment(id, _) if id == segment.id)
                && (part.offsets.end, part.was_lost, was_lost) == (offsets.start, false, false)
        };
        let earlier = self.log.parts.extract_if(.., is_continued).next();
        offsets.start = earlier.map_or(offsets.start, |it| it.offsets.start);
        let sorted_end = segment.sorted.end.clamp(offsets.start, offsets.end);
        let file = Source::Segment(segment.id, segment.sorted.bytes);
        self.add(offsets.start..sorted_end, file, segment.origin, was_lost);
        if let Some(unsorted) = &segment.unsorted {
            let journal = Source::Journal(unsorted.first, unsorted.last);
            self.add(sorted_end..offsets.end, journal, segment.origin, was_lost);
        }
    }

    fn add(&mut self, offsets: Range<Offset>, source: Source, origin: Origin, was_lost: bool) {
        if !offsets.is_empty() {
            self.log.parts.push(Part { offsets, source, origin, continues: None, was_lost });
        }
    }

    fn cut(&mut self, range: &Range<Offset>) {
        let is_hit = |it: &mut Part| it.offsets.start < range.end && range.start < it.offsets.end;
        for part in Vec::from_iter(self.log.parts.extract_if(.., is_hit)) {
            for kept in [part.offsets.start..range.start, range.end..part.offsets.end] {
                self.add(kept, part.source, part.origin, part.was_lost);
            }
        }
    }

    /// Reads the uncommitted batches, up to the first that is corrupt, and adds the log to the plan.
    fn finish(self, replica_id: ReplicaId, fs: &dyn FileSystem, plan: &mut Plan) -> Result<()> {
        let Self { mut log, tail, .. } = self;
        // Recovery replays from the saved producer state, even before the log start offset.
        let needed_from = log.start.min(log.saved.at);
        log.parts.retain(|part| part.offsets.end > needed_from);
        log.parts.sort_by_key(|part| part.offsets.start);
        for &(header, (id, position), _) in &tail {
            let body = plan.files(fs).open(Name::Journal(id))?.body_at(position)?;
            let intact =
                body.map(|(body, _)| Batch { header, body: Bytes::copy_from_slice(&body) });
            let Some(batch) = intact.or_else(|| Batch::marker_with(header)) else { break };
            log.uncommitted.push(batch);
        }
        for &(header, (id, _), _) in tail.range(log.uncommitted.len()..) {
            plan.aside.insert(Name::Journal(id).text());
            log.unreadable.push(header.base..header.end());
        }
        plan.state.lost_tails.extend((log.uncommitted.len() < tail.len()).then_some(replica_id));
        plan.logs.insert(replica_id, log);
        Ok(())
    }
}
