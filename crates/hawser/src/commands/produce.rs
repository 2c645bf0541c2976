//! `hawser produce`: writes each line of standard input as a record.
//!
//! # Invariant
//!
//! Through any failover each line lands once and in order. A key goes to the partition that Java's
//! producer would choose.

use std::collections::BTreeMap;
use std::io::{self, BufRead, IsTerminal};
use std::sync::mpsc::{self, Receiver};

use anyhow::{Context, Result};
use hawser_protocol::batch::{Builder, Compression};

use super::pair::parse_pair;
use crate::remote::{self, Brokers, Producer, Receipt, Target};
use crate::show;

/// The lines that are waiting are written together, as one chunk of at most this many bytes.
const CHUNK_BYTES: usize = 256 << 10;
const WAITING_LINES: usize = 4096;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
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
    /// Write only to this partition [default: by the key's hash, or else round robin]
    #[arg(long, short)]
    partition: Option<u32>,
    /// Give every record this header
    #[arg(long = "header", short = 'H', value_name = "NAME=VALUE", value_parser = parse_pair)]
    headers: Vec<(String, String)>,
    /// The codec with which batches are compressed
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

/// Chooses each line's partition, and builds the batches.
struct Partitioner<'a> {
    arguments: &'a Arguments,
    /// The partitions that may be written to.
    partitions: Vec<i32>,
    chunks: usize,
    /// The most records in one batch.
    most_records: usize,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let mut brokers = Brokers::of(&arguments.target)?;
    let partitions = brokers.choose(&arguments.topic, arguments.partition.as_slice())?;
    let (mut producer, is_interactive) =
        (Producer::new(brokers, &arguments.topic)?, io::stdin().is_terminal());
    // Producers that each write one line should not all choose the same partition.
    let chunks = producer.identity.id.get() as usize;
    let most_records = CHUNK_BYTES / RECORD_OVERHEAD_BYTES;
    let mut partitioner = Partitioner { arguments, partitions, chunks, most_records };
    if is_interactive {
        eprintln!("Each line becomes a record in {}. Ctrl-D ends.", arguments.topic);
    }
    let (mut lines, mut written) = (Lines::of_standard_input(), 0);
    while let Some(chunk) = lines.next_chunk(arguments.overhead_bytes())? {
        let receipts = partitioner.write(&mut producer, &chunk).with_context(|| {
            format!("the first {written} lines were written, and some of the next may have been")
        })?;
        written += chunk.len();
        for receipt in receipts.iter().filter(|_| is_interactive || arguments.target.json) {
            arguments
                .target
                .print(receipt, |it| format!("  partition {}, offset {}", it.partition, it.offset));
        }
    }
    if !arguments.target.json {
        println!("Wrote {} to {}.", show::count(written, "record"), arguments.topic);
    }
    Ok(())
}

impl Arguments {
    /// The bytes that a record takes in addition to its line.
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

impl Partitioner<'_> {
    /// Writes the lines, in smaller batches from now on if the topic refuses one for its size.
    fn write(&mut self, producer: &mut Producer, lines: &[Vec<u8>]) -> Result<Vec<Receipt>> {
        self.partitions = producer.choose_anew(self.arguments.partition.as_slice())?;
        let (mut unsent, mut receipts) = (self.sort(lines), Vec::new());
        while !unsent.is_empty() {
            let batches = unsent.iter().map(|(&index, lines)| Ok((index, self.batch(lines)?)));
            let written = producer.write(batches.collect::<Result<Vec<_>>>()?)?;
            if written.len() < unsent.len() {
                self.most_records = self.most_records.div_ceil(2);
            }
            for Receipt { partition, records, .. } in &written {
                unsent.entry(*partition).and_modify(|it| _ = it.drain(..*records as usize));
            }
            unsent.retain(|_, lines| !lines.is_empty());
            receipts.extend(written);
        }
        Ok(receipts)
    }

    fn sort<'a>(&mut self, lines: &'a [Vec<u8>]) -> BTreeMap<i32, Vec<&'a [u8]>> {
        let mut sorted = BTreeMap::<_, Vec<&[u8]>>::new();
        self.chunks += 1;
        for line in lines {
            let (key, _) = self.arguments.key_and_value(line);
            let choice = key.map_or(self.chunks, hash_as_java_does) % self.partitions.len();
            sorted.entry(self.partitions[choice]).or_default().push(line);
        }
        sorted
    }

    /// A batch of the first of these lines.
    fn batch(&self, lines: &[&[u8]]) -> Result<Builder> {
        let now = remote::record_time()?;
        let headers = self.arguments.headers.iter();
        let headers: Vec<_> = headers.map(|it| (it.0.as_bytes(), Some(it.1.as_bytes()))).collect();
        let mut batch =
            Builder::new().compression(Compression::ALL[self.arguments.compression as usize]);
        for line in lines.iter().take(self.most_records) {
            let (key, value) = self.arguments.key_and_value(line);
            batch.push_with_headers(now, key, value, &headers);
        }
        Ok(batch)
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
            let mut lines = io::stdin().lock().split(b'\n').enumerate();
            lines.try_for_each(|(number, line)| sender.send(line.map(|it| bare(it, number == 0))))
        });
        Self { waiting, left_over: None }
    }

    fn next_chunk(&mut self, overhead_bytes: usize) -> Result<Option<Vec<Vec<u8>>>> {
        let first = self.left_over.take().map(Ok).or_else(|| self.waiting.recv().ok());
        let (mut chunk, mut bytes) = (Vec::new(), 0);
        for line in first.into_iter().chain(self.waiting.try_iter()) {
            let line = line.context("cannot read standard input")?;
            bytes += line.len() + overhead_bytes;
            if bytes > CHUNK_BYTES && !chunk.is_empty() {
                self.left_over = Some(line);
                break;
            }
            chunk.push(line);
        }
        Ok((!chunk.is_empty()).then_some(chunk))
    }
}

/// Without the carriage return and the byte order mark that editors on Windows add.
fn bare(mut line: Vec<u8>, is_first: bool) -> Vec<u8> {
    line.pop_if(|it| *it == b'\r');
    if is_first && line.starts_with(BYTE_ORDER_MARK) {
        line.drain(..BYTE_ORDER_MARK.len());
    }
    line
}
