//! A log's *sequel*: what the journal says of it after a *break*, where entries of unknown content
//! are lost.
//!
//! # Invariant
//!
//! A break may have truncated the log. So an uncommitted batch outlives one only if the log's next
//! batch has its epoch: both are then that leader's, and a leader only appends. And a high watermark
//! counts only once a batch has followed the last break. So a truncated batch never becomes history.
//! No replica id is given out twice, so the entries after a break are of the same replica.
//!
//! Saved producer state, compaction marks and stored segments may build on lost entries, and are
//! left as they were before the first break.

use hawser_model::{LeaderEpoch, Offset, PartitionId};

use super::log::{Log, NewSegments, Uncommitted};
use super::transient::Transient;
use crate::name::JournalPosition;
use crate::record::LogEntry;

pub struct Sequel {
    pub partition: PartitionId,
    /// Ascending, with gaps. They begin with those that were uncommitted at the first break.
    batches: Vec<Uncommitted>,
    committed: Offset,
    adopted: Option<LeaderEpoch>,
    /// How many breaks came before its last batch.
    breaks: u64,
    is_truncated: bool,
    is_deleted: bool,
}

impl Sequel {
    pub fn of(log: &Log) -> Self {
        let batches = log.uncommitted.iter().map(|it| Uncommitted { body: Transient(None), ..*it });
        Self {
            partition: log.partition,
            batches: batches.collect(),
            committed: log.committed,
            adopted: log.adopted,
            breaks: 0,
            is_truncated: true,
            is_deleted: false,
        }
    }

    /// `breaks` is how many there have been so far.
    pub fn append(&mut self, mut batch: Uncommitted, uncommitted: u64, breaks: u64) {
        let header = batch.header;
        if header.base < self.committed {
            self.is_truncated = true;
            return;
        }
        if self.breaks < breaks || header.base != self.end() {
            self.drop_while(|it| it.header.epoch != header.epoch || it.header.end() > header.base);
        }
        batch.follows_truncation = std::mem::take(&mut self.is_truncated);
        self.batches.push(batch);
        self.breaks = breaks;
        let committed = Offset::new(header.end().get().saturating_sub(uncommitted));
        self.committed = self.committed.max(committed);
    }

    pub fn apply(&mut self, entry: &LogEntry, breaks: u64) {
        match *entry {
            LogEntry::Create(_) | LogEntry::Delete => self.is_deleted = true,
            LogEntry::Truncate(end) | LogEntry::LostTail(end) => {
                self.drop_while(|it| it.header.end() > end)
            }
            _ if self.breaks < breaks => {}
            LogEntry::Commit(at)
            | LogEntry::SaveFull(at)
            | LogEntry::SaveDelta(at)
            | LogEntry::Skip(at) => self.committed = self.committed.max(at),
            LogEntry::Adopt(epoch) => self.adopted = Some(epoch),
            _ => {}
        }
    }

    /// Drops the uncommitted batches that lie behind a gap, since a log cannot hold those. `None`
    /// unless the rest takes the log further than it was.
    pub fn finish(mut self, log: Option<&Log>) -> Option<Self> {
        let (history, count) = (self.history_count(), self.batches.len());
        let follow = |next: &mut Offset, it: &Uncommitted| {
            (std::mem::replace(next, it.header.end()) == it.header.base).then_some(())
        };
        let tail = self.batches[history..].iter().scan(self.committed, follow).count();
        self.batches.truncate(history + tail);
        if self.batches.len() < count {
            // The adoption may vouch for them.
            self.adopted = log.and_then(|it| it.adopted);
        }
        (!self.is_deleted && self.end() > log.map_or(Offset::ZERO, Log::end)).then_some(self)
    }

    /// The place of the first of the log's uncommitted batches that the sequel has dropped.
    pub fn first_dropped(&self, log: &Log) -> Option<JournalPosition> {
        let is_kept = |at| self.batches.binary_search_by_key(&at, |it| it.position).is_ok();
        log.uncommitted.iter().map(|it| it.position).find(|&at| !is_kept(at))
    }

    pub(super) fn add_to(self, log: &mut Log, new: &mut NewSegments) -> Result<(), String> {
        log.uncommitted.clear();
        for batch in self.batches {
            if batch.header.base > log.end() {
                log.apply(LogEntry::Skip(batch.header.base), None, new)?;
            }
            log.uncommitted.push_back(batch);
        }
        let entry = if self.committed > log.end() { LogEntry::Skip } else { LogEntry::Commit };
        (log.adopted, log.is_truncated) = (self.adopted, true);
        log.apply(entry(self.committed), None, new)
    }

    fn end(&self) -> Offset {
        self.batches.last().map_or(self.committed, |it| it.header.end()).max(self.committed)
    }

    fn history_count(&self) -> usize {
        self.batches.partition_point(|it| it.header.end() <= self.committed)
    }

    /// Drops uncommitted batches from the end.
    fn drop_while(&mut self, is_dropped: impl Fn(&Uncommitted) -> bool) {
        let committed = self.committed;
        while self.batches.pop_if(|it| it.header.end() > committed && is_dropped(it)).is_some() {}
        self.is_truncated = true;
    }
}
