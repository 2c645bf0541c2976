//! `hawser produce`: writes each line of standard input as a record.
//!
//! # Invariant
//!
//! It is an idempotent producer that finishes one round of batches before it begins the next, so
//! through any failover each line lands once and in order. A key goes to the partition that Java's
//! producer would choose.

use std::collections::BTreeMap;
use std::io::{self, BufRead, IsTerminal};
use std::sync::mpsc::{self, Receiver};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use hawser_model::{ProducerIdentity, Sequence, Timestamp};
use hawser_protocol::batch::{Builder, Compression, Stamp, Submitted};
use hawser_protocol::kafka::messages::InitProducerIdRequest;
use hawser_protocol::kafka::{ErrorCode, client};
use serde::Serialize;

use crate::remote::{self, Brokers, Target};
use crate::show;

const INIT_PRODUCER_ID_VERSION: i16 = 4;
const PRODUCE_VERSION: i16 = 9;
/// A round takes the lines that are waiting, as long as they fit in this.
const ROUND_BYTES: usize = 256 << 10;
const WAITING_LINES: usize = 4096;
/// More than a record takes besides its key, value and headers.
const RECORD_OVERHEAD_BYTES: usize = 32;

#[derive(clap::Args)]
#[command(after_help = "Example: echo truck-7=parcel-17 | hawser produce scans --key-separator =")]
pub struct Arguments {
    #[command(flatten)]
    target: Target,
    topic: String,
    /// The key of every record
    #[arg(long, short)]
    key: Option<String>,
    /// Split each line here, into a key and a value. A key alone is a tombstone
    #[arg(long, short = 's', value_name = "TEXT", conflicts_with = "key")]
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    key_separator: Option<String>,
    /// [default: by key, or else each in turn]
    #[arg(long, short)]
    partition: Option<u32>,
    /// Give every record this header
    #[arg(long = "header", short = 'H', value_name = "NAME=VALUE", value_parser = show::parse_pair)]
    headers: Vec<(String, String)>,
    #[arg(long, short = 'z', value_enum, default_value = "none")]
    compression: Codec,
}

/// In the order of [`Compression::ALL`].
#[derive(Clone, Copy, clap::ValueEnum)]
enum Codec {
    None,
    Gzip,
    Snappy,
    Lz4,
    Zstd,
}

/// A batch that is safely written.
#[derive(Serialize)]
struct Receipt {
    partition: i32,
    /// Of its first record. Unknown only if it was a retry that came very late.
    offset: Option<i64>,
    records: u32,
}

struct Producer<'a> {
    asked: &'a Arguments,
    brokers: Brokers<'a>,
    identity: ProducerIdentity,
    /// Those that it may write to.
    partitions: Vec<i32>,
    sequences: BTreeMap<i32, Sequence>,
    rounds: usize,
}

pub fn run(asked: &Arguments) -> Result<()> {
    let (mut producer, is_typed) = (Producer::new(asked)?, io::stdin().is_terminal());
    if is_typed {
        eprintln!("Each line becomes a record in {}. Ctrl-D ends.", asked.topic);
    }
    let (mut lines, mut written) = (Lines::of_standard_input(), 0);
    while let Some(round) = lines.next_round(asked.overhead_bytes())? {
        let receipts = producer.write(&round).with_context(|| {
            format!("the first {written} lines were written, and some of the next may have been")
        })?;
        written += round.len();
        for receipt in receipts.iter().filter(|_| is_typed || asked.target.json) {
            asked.target.print(receipt, |it| {
                format!("  partition {}, offset {}", it.partition, show::list(it.offset))
            });
        }
    }
    if !asked.target.json {
        println!("Wrote {written} record(s) to {}.", asked.topic);
    }
    Ok(())
}

impl Arguments {
    /// What a record takes besides its line.
    fn overhead_bytes(&self) -> usize {
        let headers = self.headers.iter().map(|(name, value)| name.len() + value.len());
        RECORD_OVERHEAD_BYTES + self.key.as_ref().map_or(0, String::len) + headers.sum::<usize>()
    }

    fn key_and_value<'a>(&'a self, line: &'a [u8]) -> (Option<&'a [u8]>, Option<&'a [u8]>) {
        let Some(separator) = self.key_separator.as_deref().map(str::as_bytes) else {
            return (self.key.as_deref().map(str::as_bytes), Some(line));
        };
        match line.windows(separator.len()).position(|window| window == separator) {
            Some(at) => (Some(&line[..at]), Some(&line[at + separator.len()..])),
            None => (Some(line), None),
        }
    }
}

impl<'a> Producer<'a> {
    fn new(asked: &'a Arguments) -> Result<Self> {
        let mut brokers = Brokers::of(&asked.target)?;
        let partitions = brokers.choose(&asked.topic, asked.partition.as_slice())?;
        let request = InitProducerIdRequest::default().with_transactional_id(None);
        let identity = brokers.persist(|brokers| {
            let granted = brokers.call_any(&request, INIT_PRODUCER_ID_VERSION)?;
            remote::check(granted.error_code)?;
            ProducerIdentity::from_wire(*granted.producer_id, granted.producer_epoch)
                .context("the broker gave no producer id")
        })?;
        // Producers that each write one line should not all choose the same partition.
        let rounds = identity.id.get() as usize;
        Ok(Self { asked, brokers, identity, partitions, sequences: BTreeMap::new(), rounds })
    }

    fn write(&mut self, lines: &[Vec<u8>]) -> Result<Vec<Receipt>> {
        let (topic, mut unsent) = (&self.asked.topic, self.batches(lines)?);
        let mut receipts = Vec::new();
        self.brokers.persist(|brokers| {
            for (leader, indexes) in brokers.by_leader(topic, unsent.keys().copied())? {
                let batches = indexes.iter().map(|index| (*index, &unsent[index]));
                let request = client::produce_request(topic, batches);
                let answer = brokers.call(leader, &request, PRODUCE_VERSION)?;
                for row in answer.responses.iter().flat_map(|it| &it.partition_responses) {
                    if row.error_code != ErrorCode::DuplicateSequenceNumber.code() {
                        remote::explain(row.error_code, &row.error_message)?;
                    }
                    let records =
                        unsent.remove(&row.index).context("a stray answer")?.contents.span;
                    let offset = Some(row.base_offset).filter(|offset| *offset >= 0);
                    receipts.push(Receipt { partition: row.index, offset, records });
                }
            }
            anyhow::ensure!(unsent.is_empty(), "the broker left a partition out of its answer");
            Ok(())
        })?;
        Ok(receipts)
    }

    fn batches(&mut self, lines: &[Vec<u8>]) -> Result<BTreeMap<i32, Submitted>> {
        let now = Timestamp::new(UNIX_EPOCH.elapsed()?.as_millis().try_into()?);
        let headers = self.asked.headers.iter();
        let headers: Vec<_> = headers.map(|it| (it.0.as_bytes(), Some(it.1.as_bytes()))).collect();
        let mut builders = BTreeMap::<i32, Builder>::new();
        self.rounds += 1;
        for line in lines {
            let (key, value) = self.asked.key_and_value(line);
            let choice = key.map_or(self.rounds, hash_as_java_does) % self.partitions.len();
            let builder = builders.entry(self.partitions[choice]).or_default();
            builder.push_with_headers(now, key, value, &headers);
        }
        let ProducerIdentity { id, epoch } = self.identity;
        let compression = Compression::ALL[self.asked.compression as usize];
        let batches = builders.into_iter().map(|(index, builder)| {
            let next = self.sequences.entry(index).or_default();
            let sequence = Some(std::mem::replace(next, next.plus(builder.count())));
            (
                index,
                builder.producer(Stamp { id, epoch, sequence }).compression(compression).finish(),
            )
        });
        Ok(batches.collect())
    }
}

fn hash_as_java_does(key: &[u8]) -> usize {
    (murmur2::murmur2(key, murmur2::KAFKA_SEED) & i32::MAX as u32) as usize
}

/// Standard input, read ahead on a thread, so that a typed line goes at once and a file in bulk.
struct Lines {
    waiting: Receiver<io::Result<Vec<u8>>>,
    left_over: Option<Vec<u8>>,
}

impl Lines {
    fn of_standard_input() -> Self {
        let (sender, waiting) = mpsc::sync_channel(WAITING_LINES);
        std::thread::spawn(move || {
            io::stdin().lock().split(b'\n').try_for_each(|it| sender.send(it))
        });
        Self { waiting, left_over: None }
    }

    fn next_round(&mut self, overhead_bytes: usize) -> Result<Option<Vec<Vec<u8>>>> {
        let first = self.left_over.take().map(Ok).or_else(|| self.waiting.recv().ok());
        let (mut round, mut bytes) = (Vec::new(), 0);
        for line in first.into_iter().chain(self.waiting.try_iter()) {
            let line = line.context("cannot read standard input")?;
            bytes += line.len() + overhead_bytes;
            if bytes > ROUND_BYTES && !round.is_empty() {
                self.left_over = Some(line);
                break;
            }
            round.push(line);
        }
        Ok((!round.is_empty()).then_some(round))
    }
}
