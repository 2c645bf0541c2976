//! `hawser consume`: prints a topic's records.
//!
//! # Invariant
//!
//! Each record is printed once and in its partition's order, whoever leads meanwhile. A group's
//! offsets are committed only after the records before them have been printed.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hawser_node::client::Aborted;
use hawser_protocol::batch::Batch;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::fetch_response::PartitionData;

use crate::remote::{self, Brokers, Group, Isolation, Offsets, Position, Target};
use crate::show::Format;

/// One thread fetches from every leader in turn, so it sleeps between polls: a long poll at one
/// leader would hold up the others.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A broker also sends nothing for a moment while it searches its log, or waits for its disk.
const HELD_UP_AFTER: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(after_help = "Example: hawser consume scans --from -5 --format '%p:%o %k %v'")]
pub struct Arguments {
    #[command(flatten)]
    target: Target,
    topic: String,
    #[arg(long, short, default_value = "start", allow_negative_numbers = true)]
    #[arg(value_name = "POSITION", help = format!("Where to begin: {}", Position::HELP))]
    from: Position,
    /// Stop at this position, such as `end` [default: wait for more]
    #[arg(long, short, value_name = "POSITION", allow_negative_numbers = true)]
    until: Option<Position>,
    /// Stop after this many records
    #[arg(long, short = 'n')]
    count: Option<u64>,
    /// Read only these partitions [default: all]
    #[arg(long = "partition", short, value_delimiter = ',', value_name = "PARTITION")]
    partitions: Vec<u32>,
    /// Start from this group's committed offsets, and commit new ones. The group must be empty
    #[arg(long, short)]
    group: Option<String>,
    /// Also show open and aborted transactions (isolation.level=read_uncommitted)
    #[arg(long)]
    uncommitted: bool,
    /// %v value, %k key, %p partition, %o offset, %d date, %h headers, %t tab, %% percent
    #[arg(long, default_value = "%v", conflicts_with = "json")]
    format: Format,
}

struct Reader<'a> {
    arguments: &'a Arguments,
    isolation: Isolation,
    next: Offsets,
    /// The offset at which to stop in each partition. Empty without `--until`.
    ends: Offsets,
    records_left: u64,
    /// Since when each of these partitions has sent nothing, although it has stable records. `None` once that was said.
    held_up: BTreeMap<i32, Option<Instant>>,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let (topic, mut brokers) = (&arguments.topic, Brokers::of(&arguments.target)?);
    let mut reader = Reader::new(arguments, &mut brokers)?;
    let group = arguments.group.as_deref().map(Group);
    if let Some(group) = &group {
        group.ensure_empty(&mut brokers)?;
        let mut committed = group.offsets(&mut brokers)?.remove(topic).unwrap_or_default();
        committed.retain(|index, _| reader.next.contains_key(index));
        reader.next.extend(committed);
    }
    while !reader.unfinished().is_empty() {
        reader.take_up_new_partitions(&mut brokers)?;
        let (before, mut text) = (reader.next.clone(), Vec::new());
        let outcome = brokers.retry(|brokers| reader.read(brokers, &mut text));
        crate::output::write_data(&text)?;
        outcome?;
        match &group {
            _ if reader.next == before => std::thread::sleep(POLL_INTERVAL),
            Some(group) => group.commit(&mut brokers, topic, &reader.next)?,
            None => {}
        }
    }
    Ok(())
}

/// Where a `read_committed` reader stops, and the open transactions that keep it from records before
/// `until`. Those are looked for first, so that one which ends meanwhile is passed, or named.
fn find_ends(
    until: Position,
    mut locate: impl FnMut(Position, Isolation) -> Result<Offsets>,
) -> Result<(Offsets, Offsets)> {
    let wanted = locate(until, Isolation::Everything)?;
    let mut open = locate(Position::END, Isolation::Committed)?;
    open.retain(|index, offset| *offset < wanted[index]);
    Ok((locate(until, Isolation::Committed)?, open))
}

fn report_open_transactions(topic: &str, until: Position, open: &Offsets) {
    let outcome = match until {
        Position::Last(_) => "which counts as the end unless --uncommitted is given",
        _ => "so what follows is shown once it has ended",
    };
    for (index, offset) in open {
        eprintln!("{topic}-{index} has an open transaction at offset {offset}, {outcome}");
    }
}

impl<'a> Reader<'a> {
    fn new(arguments: &'a Arguments, brokers: &mut Brokers) -> Result<Self> {
        let isolation =
            if arguments.uncommitted { Isolation::Everything } else { Isolation::Committed };
        let partitions = brokers.choose(&arguments.topic, &arguments.partitions)?;
        let mut locate = |position, isolation| {
            brokers.retry(|it| it.locate(&arguments.topic, &partitions, position, isolation))
        };
        let next = locate(arguments.from, isolation)?;
        let ends = match arguments.until {
            None => Offsets::new(),
            Some(until) if arguments.uncommitted => locate(until, isolation)?,
            Some(until) => {
                let (ends, open) = find_ends(until, locate)?;
                report_open_transactions(&arguments.topic, until, &open);
                ends
            }
        };
        let records_left = arguments.count.unwrap_or(u64::MAX);
        Ok(Self { arguments, isolation, next, ends, records_left, held_up: BTreeMap::new() })
    }

    /// A partition that was added since the command began is read from its start.
    fn take_up_new_partitions(&mut self, brokers: &mut Brokers) -> Result<()> {
        let Arguments { topic, partitions, until: None, .. } = self.arguments else {
            return Ok(());
        };
        let mut added = brokers.choose_anew(topic, partitions)?;
        added.retain(|index| !self.next.contains_key(index));
        let starts = brokers.retry(|it| it.locate(topic, &added, Position::Start, self.isolation));
        self.next.extend(starts?);
        Ok(())
    }

    fn unfinished(&self) -> Vec<i32> {
        self.next.keys().copied().filter(|index| !self.is_finished(*index)).collect()
    }

    fn is_finished(&self, index: i32) -> bool {
        self.records_left == 0 || self.next[&index] >= self.end(index)
    }

    fn end(&self, index: i32) -> i64 {
        self.ends.get(&index).copied().unwrap_or(i64::MAX)
    }

    /// Sends one Fetch to each leader, and appends the formatted records to `text`.
    fn read(&mut self, brokers: &mut Brokers, text: &mut Vec<u8>) -> Result<()> {
        let topic = &self.arguments.topic;
        for (leader, indexes) in brokers.by_leader(topic, self.unfinished())? {
            let wanted = indexes.into_iter().map(|index| (index, self.next[&index]));
            for fetched in brokers.fetch(leader, topic, wanted, self.isolation)? {
                let index = fetched.partition_index;
                if fetched.error_code == ErrorCode::OffsetOutOfRange.code() {
                    self.skip_what_is_gone(brokers, index)?;
                } else {
                    self.take(fetched, text).with_context(|| format!("{topic}-{index}"))?;
                }
            }
        }
        Ok(())
    }

    fn skip_what_is_gone(&mut self, brokers: &mut Brokers, index: i32) -> Result<()> {
        let (topic, wanted) = (&self.arguments.topic, self.next[&index]);
        let position = Position::Offset(wanted.unsigned_abs());
        let nearest = brokers.locate(topic, &[index], position, self.isolation)?[&index];
        eprintln!("{topic}-{index} has no offset {wanted}; going on from {nearest}");
        self.next.insert(index, nearest);
        Ok(())
    }

    fn take(&mut self, fetched: PartitionData, text: &mut Vec<u8>) -> Result<()> {
        remote::check(fetched.error_code)?;
        let index = fetched.partition_index;
        self.note_progress(&fetched);
        let mut aborted = Aborted::new(fetched.aborted_transactions.unwrap_or_default());
        for batch in Batch::parse_all(fetched.records.unwrap_or_default())? {
            if aborted.shows(&batch.header) {
                self.print(index, &batch, text)?;
            }
            if self.is_finished(index) {
                break;
            }
            self.next.insert(index, batch.header.end().to_wire().min(self.end(index)));
        }
        Ok(())
    }

    /// A transaction in doubt holds readers up before the last stable offset.
    fn note_progress(&mut self, fetched: &PartitionData) {
        let (index, next) = (fetched.partition_index, self.next[&fetched.partition_index]);
        let is_held_up = self.isolation == Isolation::Committed
            && next < fetched.last_stable_offset
            && fetched.records.as_ref().is_none_or(|it| it.is_empty());
        if !is_held_up {
            self.held_up.remove(&index);
            return;
        }
        let since = self.held_up.entry(index).or_insert_with(|| Some(Instant::now()));
        if since.take_if(|it| it.elapsed() > HELD_UP_AFTER).is_some() {
            eprintln!(
                "{}-{index} sends nothing from offset {next} on, as at a transaction in doubt, so this waits; see \
                 `hawser transaction list`, or give --uncommitted",
                self.arguments.topic
            );
        }
    }

    fn print(&mut self, index: i32, batch: &Batch, text: &mut Vec<u8>) -> Result<()> {
        let (records, wanted) = (batch.records()?, self.next[&index]..self.end(index));
        let records = records.iter().filter(|record| wanted.contains(&record.offset.to_wire()));
        for record in records.take(self.records_left as usize) {
            self.arguments.format.write(self.arguments.target.json, index, &record, text);
            self.records_left -= 1;
            self.next.insert(index, record.offset.to_wire() + 1);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_transaction_that_ends_as_the_reader_starts_is_passed_or_named() {
        for questions_while_open in 0..=3 {
            let mut is_open = (0..).map(|it| it < questions_while_open);
            let locate = |_, isolation| {
                let is_held = is_open.next() == Some(true) && isolation == Isolation::Committed;
                Ok(Offsets::from([(0, if is_held { 5 } else { 9 })]))
            };
            let (ends, open) = find_ends(Position::END, locate).unwrap();
            assert!(ends[&0] == 9 || open.contains_key(&0), "{questions_while_open}");
        }
    }
}
