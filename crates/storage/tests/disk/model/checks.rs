//! Judges what a disk says.

use std::ops::Range;

use hawser_model::{Offset, ReplicaId, Timestamp};
use hawser_protocol::peer::backfill::Chunk;
use hawser_storage::{
    Change, Command, Completion, Headers, Priority, ReadError, ReadId, Recovered,
};
use hawser_storage::{RecoveredReplica, SavedState, TimeMatch, TimeQuery, WorkQueue};

use super::reference::{Log, Reference};
use super::work_queues::WorkQueues;
use super::{Trouble, World};
use crate::rig::until_idle;

/// By how much a disk that has lost group commits moves its position on.
const LEAP: u64 = 1 << 32;

fn each(range: &Range<Offset>) -> impl Iterator<Item = Offset> + use<> {
    (range.start.get()..range.end.get()).map(Offset::new)
}

fn covers(ranges: &[(u64, Range<Offset>)], instance: u64, offset: Offset) -> bool {
    ranges.iter().any(|(of, range)| *of == instance && range.contains(&offset))
}

/// A log may go on beyond the damage that made its disk lossy. Its history must then be the committed
/// one, and its tail and adoption ones that it has had since. All else is as it was at the damage.
fn add_sequel(reference: &mut Reference, later: &[Reference], found: &RecoveredReplica) {
    let lives = || {
        let steps = later[1..].iter().flat_map(|it| &it.steps);
        let own = steps.filter(|it| it.0 == found.replica_id).map(|it| &it.1);
        later[0].logs.get(&found.replica_id).into_iter().chain(own)
    };
    let instance = lives().next().expect("there never was such a replica").instance;
    let states = || lives().filter(|it| it.instance == instance);
    let log = reference.logs.entry(found.replica_id).or_insert(Log { instance, ..Log::default() });
    let is_prefix = log.within(log.committed..log.end()).starts_with(&found.uncommitted);
    if is_prefix && (found.committed, found.adopted) == (log.committed, log.adopted) {
        return;
    }
    let last = states().next_back().unwrap();
    assert!((log.committed..=last.committed).contains(&found.committed));
    assert!(found.adopted == log.adopted || states().any(|it| it.adopted == found.adopted));
    let has_tail = |it: &Log| it.within(found.committed..it.end()).starts_with(&found.uncommitted);
    assert!(states().any(has_tail), "it never had that tail");
    log.batches = [last.within(Offset::ZERO..found.committed), found.uncommitted.clone()].concat();
    (log.committed, log.adopted, log.epoch) = (found.committed, found.adopted, last.epoch);
}

impl World {
    pub(super) fn check_recovered(&mut self, recovered: Recovered) {
        // Damage to the journal alone, or to its outlines alone, is mended.
        let may_have_lost = self.has_journal_corrupted && self.has_outline_corrupted;
        assert!(may_have_lost || !recovered.lossy);
        let writes = (recovered.position % LEAP) as usize;
        // A power loss can take one of the two end marks, and damage the other.
        let may_lack_marks = may_have_lost
            || self.has_journal_corrupted && self.has_torn_outline
            || self.has_outline_corrupted && self.has_torn_journal;
        assert!(may_lack_marks || !recovered.damaged_end, "a whole journal passes for damaged");
        self.has_torn_journal &= recovered.damaged_end;
        self.has_torn_outline &= recovered.damaged_end;
        self.rows.extend(&recovered.rows);
        let is_admitted = recovered.lossy || recovered.damaged_end;
        assert!(writes >= self.durable || is_admitted, "a durable write is lost");
        self.check_lost_tails(&recovered, writes);
        let mut reference = self.references[writes].clone();
        if recovered.lossy || recovered.damaged_end {
            reference.closed_by = None;
        }
        if recovered.lossy {
            let later = &self.references[writes..];
            recovered.replicas.iter().for_each(|found| add_sequel(&mut reference, later, found));
        }
        assert_eq!(recovered.closed_by, reference.closed_by);
        assert!(recovered.replicas.iter().map(|it| &it.replica_id).eq(reference.logs.keys()));
        for replica_id in recovered.replicas {
            self.check_recovered_replica(reference.log(replica_id.replica_id), replica_id);
        }
        self.references.splice(writes.., [reference]);
        self.position_at_opening = recovered.position;
        (self.writes_at_opening, self.durable) = (writes, writes);
        self.questions.clear();
        self.fills.clear();
        self.compactions = 0;
    }

    /// A loss is reported until the next write, unless the disk admits a wider one: that it is lossy, or that
    /// a damaged end has taken writes, which may have held the corrupt batch.
    fn check_lost_tails(&mut self, recovered: &Recovered, writes: usize) {
        let lost = recovered.replicas.iter().filter(|it| it.lost_tail);
        let before =
            std::mem::replace(&mut self.lost_tails, lost.map(|it| it.replica_id).collect());
        let is_still_told = before.iter().all(|it| self.lost_tails.contains(it));
        let is_wider = recovered.lossy || recovered.damaged_end && writes < self.writes_at_opening;
        assert!(is_still_told || writes > self.writes_at_opening || is_wider, "a loss is hidden");
    }

    fn check_recovered_replica(&mut self, log: &mut Log, replica_id: RecoveredReplica) {
        assert_eq!(
            (replica_id.start, replica_id.committed, replica_id.adopted),
            (log.start, log.committed, log.adopted)
        );
        assert_eq!(replica_id.marks, log.marks);
        log.epoch = log.epoch.next();
        if replica_id.lost_tail {
            assert!(self.trouble.corrupts());
            let end =
                replica_id.uncommitted.last().map_or(replica_id.committed, |it| it.header.end());
            log.batches.retain(|batch| batch.header.base < end);
        }
        assert_eq!(replica_id.uncommitted, log.within(log.committed..log.end()));
        assert!(replica_id.missing.is_sorted_by(|a, b| a.end <= b.start));
        for range in replica_id.missing {
            assert!(!range.is_empty() && log.start <= range.start && range.end <= log.committed);
            self.note_admitted(replica_id.replica_id, log, range);
        }
        let Some(state) = replica_id.state else {
            let is_excused = self.trouble.corrupts()
                || self.trouble.fills() && !self.is_alive(replica_id.replica_id, log.instance);
            assert!(
                is_excused || covers(&self.admitted, log.instance, log.saved_at),
                "state is lost"
            );
            self.admitted.push((log.instance, log.saved_at..log.committed));
            return;
        };
        assert_eq!(state.saved, log.saved);
        let since_save = log.within(log.saved_at..log.committed);
        assert!(state.replay.iter().eq(since_save.iter().map(|batch| &batch.header)));
    }

    fn note_admitted(&mut self, replica_id: ReplicaId, log: &Log, range: Range<Offset>) {
        let is_excused = |offset| self.trouble.corrupts() || self.may_lack(replica_id, log, offset);
        assert!(each(&range).all(is_excused), "{range:?} of {replica_id:?} is missing");
        self.admitted.push((log.instance, range));
    }

    fn was_let_go(&self, replica_id: ReplicaId, log: &Log, offset: Offset) -> bool {
        !self.is_alive(replica_id, log.instance) || offset < self.latest().logs[&replica_id].start
    }

    fn may_lack(&self, replica_id: ReplicaId, log: &Log, offset: Offset) -> bool {
        let was_jumped_over = log.jumped_over.iter().any(|range| range.contains(&offset));
        let latest = self.latest().logs.get(&replica_id).filter(|it| it.instance == log.instance);
        was_jumped_over && !covers(&self.filled, log.instance, offset)
            || offset < latest.unwrap_or(log).forgotten
            || self.trouble.fills() && self.was_let_go(replica_id, log, offset)
            || self.trouble != Trouble::CrashesOnly && covers(&self.admitted, log.instance, offset)
    }

    pub(super) fn check(&mut self, completion: Completion) {
        match completion {
            Completion::Durable { ticket, position } => {
                assert!(self.writes_at_opening + ticket.0 as usize > self.durable);
                assert_eq!(position, self.position_at_opening + ticket.0);
                self.durable = self.writes_at_opening + ticket.0 as usize;
            }
            Completion::Read { id, result: Ok(Chunk { range, batches }) } if range.is_empty() => {
                assert!(self.fetch_parts.remove(&id) && batches.is_empty());
                self.questions.remove(&id).expect("no such question");
            }
            Completion::Read { id, result } => self.check_answer(id, result, check_chunk),
            Completion::FoundTime { id, result } => self.check_answer(id, result, check_time),
            Completion::Filled { replica_id, range, stored } => {
                let instance = self.fills.remove(&replica_id).expect("no such fill");
                assert!(stored || self.trouble.fills());
                self.filled.extend(stored.then_some((instance, range)));
            }
            Completion::Corrupt { replica_id, range, .. } => {
                let log = self.references[self.durable].logs.get(&replica_id).cloned();
                log.into_iter().for_each(|log| self.note_admitted(replica_id, &log, range.clone()));
            }
            Completion::SaveNeeded { .. } | Completion::Reread { .. } => {
                assert!(self.trouble.corrupts())
            }
            Completion::Full(_) => assert!(self.trouble.fills()),
            Completion::Failed { reason } => assert!(self.fs.has_died(), "{reason}"),
            Completion::Expired { .. } | Completion::Usage { .. } | Completion::CatchingUp => {}
            Completion::Prepared | Completion::Credit(_) | Completion::Metadata(_) => {}
            Completion::Ticked(_) => {}
            Completion::Searching | Completion::Scrubbing(_) | Completion::SaveDue { .. } => {}
            Completion::ReadHeaders { id, result } => self.check_headers(id, result),
            Completion::Compacted { .. } => self.compactions -= 1,
            Completion::Compactable { .. } | Completion::ReadPage { .. } => panic!("unasked for"),
        }
    }

    fn check_headers(&mut self, id: ReadId, result: Result<Headers, ReadError>) {
        let (command, log) = self.questions.remove(&id).expect("no such question");
        let Command::ReadHeaders { replica_id, range, .. } = command else { unreachable!() };
        let Headers { headers, end } = match result {
            _ if !self.is_alive(replica_id, log.instance) => return,
            Ok(headers) => headers,
            Err(_) => return assert!(self.was_let_go(replica_id, &log, range.start)),
        };
        assert!(end > range.start);
        let mut found = headers.into_iter().peekable();
        for header in log.within(range.start..end).into_iter().map(|batch| batch.header) {
            let is_excused = self.trouble.corrupts()
                || self.may_lack(replica_id, &log, header.base.max(range.start));
            assert!(found.next_if_eq(&header).is_some() || is_excused, "{header:?} is left out");
        }
        assert_eq!(found.next(), None);
    }

    fn check_answer<T>(
        &mut self,
        id: ReadId,
        result: Result<T, ReadError>,
        check: fn(&Command, &Log, T),
    ) {
        let (command, log) = self.questions.remove(&id).expect("no such question");
        let (Command::Read { replica_id, ref range, .. }
        | Command::FindTime { replica_id, ref range, .. }) = command
        else {
            unreachable!()
        };
        let was_let_go = self.was_let_go(replica_id, &log, range.start);
        let is_search = matches!(command, Command::FindTime { .. });
        match result {
            _ if !self.is_alive(replica_id, log.instance) || is_search && was_let_go => {}
            Ok(answer) => check(&command, &log, answer),
            Err(ReadError::Gone) => assert!(was_let_go),
            Err(ReadError::Missing) => {
                let mut needed = each(range).take(if is_search { usize::MAX } else { 1 });
                let is_excused = needed.any(|offset| self.may_lack(replica_id, &log, offset));
                assert!(is_excused || self.trouble.corrupts(), "{command:?} found nothing");
            }
        }
    }

    /// Fills only what the disk has admitted to lacking, so it must have admitted all of it.
    pub(super) fn check_that_all_can_be_repaired_and_read(&mut self, work_queues: &WorkQueues) {
        self.settle(work_queues);
        for (replica_id, log) in self.latest().logs.clone() {
            let mut next = log.start;
            let mut failed_at = None;
            while next < log.committed {
                let (range, priority) = (next..log.committed, Priority::Client);
                work_queues.disk.submit(Command::Read {
                    id: ReadId(0),
                    replica_id,
                    range,
                    max_bytes: 9000,
                    priority,
                });
                until_idle(|queue| queue == WorkQueue::Reads && work_queues.work(queue, self.now));
                let mut heard = work_queues.take_heard();
                let answer = heard.iter().position(|it| matches!(it, Completion::Read { .. }));
                let Some(Completion::Read { result, .. }) = answer.map(|at| heard.remove(at))
                else {
                    panic!("no answer")
                };
                heard.into_iter().for_each(|completion| self.check(completion));
                if let Ok(chunk) = result {
                    assert_eq!(chunk.batches, log.within(chunk.range.clone()));
                    next = chunk.range.end;
                    continue;
                }
                self.settle(work_queues);
                assert!(failed_at.replace(next) != Some(next), "a fill did not repair {next:?}");
                let admitted = self.admitted.iter().rev();
                let mut around = admitted.filter(|it| it.0 == log.instance && it.1.contains(&next));
                let range = around.next().expect("corruption was never reported").1.clone();
                self.fill_range(work_queues, replica_id, &log, range);
                self.settle(work_queues);
            }
        }
    }

    pub(super) fn check_that_deleting_leaves_nothing(&mut self, work_queues: &WorkQueues) {
        let mut changes = Vec::new();
        for (&replica_id, log) in &self.latest().logs {
            let state = SavedState::Full("small".into());
            // Severed batches are kept until their replica has a leader.
            changes.push(Change::Adopt { replica_id, epoch: log.epoch });
            changes.push(Change::Save { replica_id, at: log.end(), state });
            changes.push(match replica_id.get() % 2 {
                0 => Change::Delete { replica_id },
                _ => Change::Trim { replica_id, start: log.end() },
            });
        }
        self.write(work_queues, changes, Reference::default());
        self.settle(work_queues);
        // The last journal file is sealed, then its oversized successor, which is a spare for as long again.
        for _ in 0..3 {
            self.now.instant = self.now.instant + self.options.journal_file_age;
            self.settle(work_queues);
        }
        let mut files = self.fs.files();
        files.retain(|(name, _)| {
            ![".checkpoint", ".aside"].iter().any(|kind| name.ends_with(kind))
                && !["scrub", "reserve"].contains(&name.as_str())
        });
        assert!(
            matches!(&files[..], [(head, _), (outline, _)] if *outline == head.replace("journal", "outline")),
            "{files:?}"
        );
    }
}

fn check_chunk(command: &Command, log: &Log, chunk: Chunk) {
    let Command::Read { range, max_bytes, .. } = command else { panic!("not a read") };
    assert!(chunk.range.contains(&range.start));
    assert_eq!(chunk.batches, log.within(chunk.range.clone()));
    let (first, last) = (chunk.batches[0].header, chunk.batches.last().unwrap().header);
    assert_eq!(chunk.range, first.base..last.end());
    assert!(first.end() > range.start && last.base < range.end);
    assert!(chunk.batches.len() == 1 || chunk.size() <= *max_bytes as usize);
}

fn check_time(command: &Command, log: &Log, found: Option<TimeMatch>) {
    let Command::FindTime { range, query, .. } = command else { panic!("not a search") };
    let mut records: Vec<(Offset, Timestamp)> = Vec::new();
    for batch in log.within(range.clone()) {
        records.extend(batch.records().unwrap().iter().map(|it| (it.offset, it.timestamp)));
    }
    records.retain(|(offset, _)| range.contains(offset));
    let time = match *query {
        TimeQuery::AtOrAfter(time) => time,
        TimeQuery::Greatest => records.iter().map(|(_, time)| *time).max().unwrap(),
    };
    let expected = records.into_iter().find(|(_, timestamp)| *timestamp >= time);
    assert_eq!(found.map(|found| (found.offset, found.timestamp)), expected, "{command:?}");
}
