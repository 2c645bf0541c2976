//! Writes the history, and keeps just enough of it in mind to know what to wait for.

use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};

use crate::history::{Entry, Event, Moment, Outcome, Partition, Tag};

#[derive(Clone, Debug)]
pub struct Pen(Arc<Mutex<(BufWriter<File>, Progress)>>);

#[derive(Debug, Default)]
pub struct Progress {
    unanswered: HashMap<Tag, (Partition, Moment)>,
    /// When the latest write to be acknowledged had been sent.
    written: HashMap<Partition, Moment>,
    acked_ends: HashMap<Partition, i64>,
    starts: HashMap<Partition, i64>,
    team_of: HashMap<String, String>,
    team_topics: BTreeSet<(String, String)>,
    furthest_read: HashMap<(String, Partition), i64>,
    /// When each team was last given a record of a partition.
    last_reads: HashMap<(String, Partition), Moment>,
    /// When each group that only commits offsets last had one acknowledged.
    last_offset_commits: HashMap<String, Moment>,
    /// When each transactional id last committed.
    last_commits: HashMap<String, Moment>,
    has_complaints: bool,
}

impl Pen {
    pub fn create(path: &Path) -> Result<Self> {
        let file =
            File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self(Arc::new(Mutex::new((BufWriter::new(file), Progress::default())))))
    }

    pub fn write(&self, event: Event) {
        self.write_dated(Entry { at: Moment::now(), event });
    }

    pub fn note(&self, text: impl Into<String>) {
        self.write(Event::Note { text: text.into() });
    }

    /// Takes down an entry that another process has dated.
    pub fn write_dated(&self, entry: Entry) {
        let mut line = serde_json::to_vec(&entry).expect("an entry is plain data");
        line.push(b'\n');
        let (file, progress) = &mut *self.0.lock().unwrap();
        file.write_all(&line).expect("the history cannot be written");
        progress.follow(entry);
    }

    pub fn flush(&self) -> Result<()> {
        Ok(self.0.lock().unwrap().0.flush()?)
    }

    pub fn progress<T>(&self, look: impl FnOnce(&Progress) -> T) -> T {
        look(&self.0.lock().unwrap().1)
    }
}

impl Progress {
    fn follow(&mut self, Entry { at, event }: Entry) {
        match event {
            Event::Sent { record, partition, .. } => {
                self.unanswered.insert(record, (partition, at));
            }
            Event::Acked { record, offset } => {
                let Some((partition, sent)) = self.unanswered.remove(&record) else { return };
                raise(self.written.entry(partition.clone()).or_default(), sent);
                raise(self.acked_ends.entry(partition).or_default(), offset + 1);
            }
            Event::StartOffset { partition, offset, .. } => {
                raise(self.starts.entry(partition).or_default(), offset);
            }
            Event::DeletionAcked { partition, before } => {
                raise(self.starts.entry(partition).or_default(), before);
            }
            Event::Reader { reader, team, topic } => {
                self.team_of.insert(reader, team.clone());
                self.team_topics.insert((team, topic));
            }
            Event::Read { reader, partition, offset, .. } => {
                let team = self.team_of[&reader].clone();
                self.last_reads.insert((team.clone(), partition.clone()), at);
                raise(self.furthest_read.entry((team, partition)).or_default(), offset);
            }
            Event::TransactionEnded { transaction, outcome }
                if outcome == Outcome::Committed || is_careless(&transaction.owner) =>
            {
                self.last_commits.insert(transaction.owner, at);
            }
            Event::OffsetAcked { group, .. } => {
                self.last_offset_commits.insert(group, at);
            }
            Event::Complaint { .. } => self.has_complaints = true,
            _ => {}
        }
    }

    pub fn has_written(&self, partition: &Partition, since: Moment) -> bool {
        self.written.get(partition).is_some_and(|&sent| sent > since)
    }

    pub fn idle_clerk(&self, since: Moment) -> Option<String> {
        let (clerk, _) = self.last_commits.iter().find(|(_, at)| **at <= since)?;
        Some(format!("{clerk} has committed no transaction"))
    }

    pub fn idle_reader(&self, partitions: &[Partition], since: Moment) -> Option<String> {
        self.team_topics.iter().find_map(|(team, topic)| {
            let last_read = |it: &Partition| self.last_reads.get(&(team.clone(), it.clone()));
            let mut of_topic = partitions.iter().filter(|it| it.topic == *topic);
            let idle = of_topic.find(|it| last_read(it) <= Some(&since))?;
            Some(format!("{team} has read nothing of {idle}"))
        })
    }

    pub fn has_committed_offset(&self, group: &str, since: Moment) -> bool {
        self.last_offset_commits.get(group).is_some_and(|&at| at > since)
    }

    /// The greatest that any broker has named.
    pub fn start(&self, partition: &Partition) -> i64 {
        self.starts.get(partition).copied().unwrap_or(0)
    }

    pub fn acked_end(&self, partition: &Partition) -> i64 {
        self.acked_ends.get(partition).copied().unwrap_or(0)
    }

    /// Names a team of readers that has not come to the last visible offset of a partition.
    /// After a complaint the run has failed anyway, and the reader may have given up.
    pub fn laggard(&self, last_visible: &[(Partition, Option<i64>)]) -> Option<String> {
        self.team_topics.iter().filter(|_| !self.has_complaints).find_map(|(team, topic)| {
            let mut of_topic =
                last_visible.iter().filter(|(partition, _)| partition.topic == *topic);
            of_topic.find_map(|(partition, last)| {
                let read = self.furthest_read.get(&(team.clone(), partition.clone())).copied();
                (read < *last).then(|| format!("{team} is at {read:?} of {last:?} in {partition}"))
            })
        })
    }
}

/// Whether this writer aborts by its own dice, any number of times in a row. It need only end transactions.
pub(super) fn is_careless(id: &str) -> bool {
    id.starts_with("latecomer-")
}

fn raise<T: Ord>(known: &mut T, seen: T) {
    if seen > *known {
        *known = seen;
    }
}
