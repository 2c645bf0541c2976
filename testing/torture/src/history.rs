//! What clients sent and got back, what was broken meanwhile, and what the disks held at the end.
//!
//! # Invariant
//!
//! A history holds observations, never conclusions. It is all that passes from the recorder to the
//! checks, so a kept one can be checked again, and a doctored one shows that a check can fail.
//! On disk it is one JSON object a line, which the Java and Python clients write too.

mod log;
mod names;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

pub use log::{Content, Log, Stored};
pub use names::{Moment, PASSING, Partition, Tag};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub at: Moment,
    #[serde(flatten)]
    pub event: Event,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// `number` is how disks name the topic.
    Topic {
        name: String,
        number: u32,
        configs: Configs,
    },
    /// Noted before the request. It names all of the topic's configs that have a bearing on
    /// cleanup.
    ConfigsSent {
        topic: String,
        configs: Configs,
    },
    /// Every broker has described later configs than these. The topic was created with number 0.
    ConfigsReplaced {
        topic: String,
        serial: usize,
    },
    /// What the brokers were set to, if not to a day and a week.
    Expiries {
        producer: Duration,
        offset: Duration,
    },
    /// It was served for the last time before this.
    Deleted {
        topic: String,
    },

    /// Noted before the first attempt. A tombstone has no digest.
    Sent {
        record: Tag,
        partition: Partition,
        key: Option<String>,
        digest: Option<u32>,
        transaction: Option<Tag>,
        /// Of its key and value. The stock clients write to no topic with a limit, and leave it
        /// out.
        #[serde(default)]
        bytes: u64,
    },
    /// Noted again each time that a batch is deliberately repeated.
    Acked {
        record: Tag,
        offset: i64,
    },
    /// A retry was told that the record is in the log, but not where.
    AckedAsDuplicate {
        record: Tag,
    },
    /// The only attempt, or every attempt, got an answer that means "not written".
    Refused {
        record: Tag,
        error: String,
    },
    /// Its delivery timed out, so it may be in the log or not.
    GaveUp {
        record: Tag,
    },
    /// From now on a newer epoch of this writer is in force.
    Fenced {
        writer: String,
    },
    /// The epoch that fenced this writer sent its last batch no earlier than `since`.
    FellSilent {
        writer: String,
        since: Moment,
    },
    /// Noted before a DeleteRecords request.
    DeletionSent {
        partition: Partition,
        before: i64,
    },
    DeletionAcked {
        partition: Partition,
        before: i64,
    },
    TransactionEnded {
        transaction: Tag,
        outcome: Outcome,
    },
    /// Each transaction commits its own number as an offset. This is what a new epoch found there.
    Resumed {
        owner: String,
        number: Option<u64>,
    },

    /// Readers that share a `team` share the topic between them.
    Reader {
        reader: String,
        team: String,
        topic: String,
    },
    /// A group has given the reader this partition, so it may carry on from anywhere.
    Assigned {
        reader: String,
        partition: Partition,
    },
    Read {
        reader: String,
        partition: Partition,
        offset: i64,
        record: Tag,
        digest: Option<u32>,
    },
    /// All that a reader of committed records was given, from a compacted partition's start to
    /// `end`.
    Table {
        reader: String,
        partition: Partition,
        end: i64,
        rows: Vec<Row>,
    },
    /// A new coordinator has known the group's member as it was.
    Stayed {
        group: String,
    },

    StartOffset {
        asked: Moment,
        broker: i32,
        partition: Partition,
        offset: i64,
    },
    EndOffset {
        asked: Moment,
        broker: i32,
        partition: Partition,
        offset: i64,
    },
    Leader {
        partition: Partition,
        epoch: i32,
        broker: i32,
    },
    /// Every attempt at a commit names a higher offset than the last.
    OffsetSent {
        group: String,
        offset: i64,
    },
    OffsetAcked {
        group: String,
        offset: i64,
    },
    /// Its connection had been answered before, and is not used again. So a broker can tell if the
    /// commit arrives after a later one.
    OffsetGivenUp {
        group: String,
        offset: i64,
    },
    OffsetFetched {
        asked: Moment,
        broker: i32,
        group: String,
        offset: Option<i64>,
    },
    /// An answer that a correct client should never get.
    Complaint {
        client: String,
        error: String,
    },
    /// A stock client has had the outcome of its last write.
    Finished {
        client: String,
    },

    /// A step of the fault timeline.
    Note {
        text: String,
    },
    /// From `since` until now, no partition had two replicas that could write.
    Outage {
        since: Moment,
    },
    /// Something that should have happened by itself did not.
    Stuck {
        waiting_for: String,
    },
    Crashed {
        node: u32,
        evidence: String,
    },

    /// A partition as its leader served it at the end, once no transaction was open.
    Served {
        partition: Partition,
        brokers: Vec<i32>,
        log: Log,
    },
    /// A replica as it lay on a stopped broker's disk.
    Replica {
        topic: u32,
        index: i32,
        broker: i32,
        disk: String,
        committed: i64,
        log: Log,
    },
}

/// A topic's configs, by Kafka's names. Those that it leaves out have their defaults.
pub type Configs = BTreeMap<String, String>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Committed,
    /// No commit was asked for while the writer had the right to.
    Aborted,
    /// A commit was asked for, and not confirmed.
    Unknown,
}

/// A record's offset, tag and digest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Row(pub i64, pub Tag, pub Option<u32>);

/// Reads one or more files as one history, in order of time.
pub fn load(paths: &[impl AsRef<Path>]) -> Result<Vec<Entry>> {
    let mut entries: Vec<Entry> = Vec::new();
    for path in paths.iter().map(AsRef::as_ref) {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        for (index, line) in BufReader::new(file).lines().enumerate() {
            let place = || format!("{}, line {}", path.display(), index + 1);
            entries.push(serde_json::from_str(&line?).with_context(place)?);
        }
    }
    entries.sort_by_key(|entry| entry.at);
    Ok(entries)
}

/// The faults and waits of a history, one a line, in seconds from its start.
pub fn timeline(entries: &[Entry]) -> String {
    let line = |entry: &Entry| match &entry.event {
        Event::Note { text } => {
            Some(format!("{:8.3} s  {text}\n", entry.at.since(entries[0].at).as_secs_f64()))
        }
        _ => None,
    };
    entries.iter().filter_map(line).collect()
}
