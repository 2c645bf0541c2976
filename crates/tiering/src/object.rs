//! An object's layout: a [`Head`], and then blocks, each an encoded list of whole batches.
//!
//! Batches keep their whole headers, from which a partition's producer state can be rebuilt.
//!
//! # Invariant
//!
//! What is decoded has passed its checksum, and its offsets ascend and agree with its name.

use std::ops::Range;

use bytes::Bytes;
use hawser_format::{FeatureLevel, Format, Reader};
use hawser_model::metadata::{ManifestName, TopicFolder, Unended, Uploaded};
use hawser_model::{LeaderEpoch, Nonce, Offset, Timestamp};
use hawser_protocol::batch::Batch;
use hawser_storage::checksum::long_checksum;

use crate::command::{Aborted, Failure, TopicDescription, UNKNOWN_TIME, Withheld, Write};
use crate::keys::object_key;
use crate::manifest::{Entry, Summary};

/// More than a batch's encoded header takes beyond its size in Kafka's format.
const HEADER_BYTES: usize = 80;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Head {
    pub(crate) folder: TopicFolder,
    pub(crate) partition: u32,
    pub(crate) topic: TopicDescription,
    /// The process that wrote it, and a count of its writes. They make the name unique, so a write
    /// that lands late replaces no object that has been verified.
    pub(crate) attempt: (Nonce, u64),
    pub(crate) start: Start,
    pub(crate) earlier: Vec<Entry>,
    /// Its range is empty if the object only records a new start or description.
    pub(crate) own: Summary,
    pub(crate) blocks: Vec<Block>,
    pub(crate) aborted: Vec<Aborted>,
    /// The first offset of the last leader epoch before the object, and of each that begins in it.
    pub(crate) epochs: Vec<(LeaderEpoch, Offset)>,
    /// The manifest that it was made from, and how many came before it.
    pub(crate) base: Option<ManifestName>,
    pub(crate) depth: u64,
    pub(crate) unended: Vec<Unended>,
    pub(crate) withheld: Withheld,
    /// `None` before [`Write::NOTES_LEVEL`].
    pub(crate) transactions: Option<TransactionTimes>,
}

/// What a restore needs to know of the history up to an object's end, in cluster time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TransactionTimes {
    /// A transaction that had ended by then, in any partition, has no later batch or marker in this one.
    pub whole_until: Timestamp,
    /// No marker has a later stamp.
    pub last_marked_at: Timestamp,
}

/// The log start offset, and what follows from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Start {
    pub offset: Offset,
    pub epoch: LeaderEpoch,
    /// The size of the batches in the objects that lie wholly before it.
    pub expired_bytes: u64,
}

/// An entry of the index. The blocks cover their object's range without a hole.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    pub end: Offset,
    /// Counted from the end of the head.
    pub position: u32,
    pub bytes: u32,
    pub batches: u32,
    pub greatest_time: Timestamp,
    pub checksum: u64,
}

hawser_format::schema! {
    struct Head {
        0 folder: TopicFolder, 1 partition: u32, 2 topic: TopicDescription,
        3 attempt: (Nonce, u64), 4 start: Start, 5 earlier: Vec<Entry>, 6 own: Summary,
        7 blocks: Vec<Block>, 8 aborted: Vec<Aborted>, 9 epochs: Vec<(LeaderEpoch, Offset)>,
        10 base: Option<ManifestName>, 11 depth: u64, 12 unended: Vec<Unended>, 13 withheld: Withheld,
        140 transactions: Option<TransactionTimes> [since 7],
    }
    fixed TransactionTimes { whole_until: Timestamp, last_marked_at: Timestamp }
    fixed Start { offset: Offset, epoch: LeaderEpoch, expired_bytes: u64 }
    fixed Block {
        end: Offset, position: u32, bytes: u32, batches: u32, greatest_time: Timestamp,
        checksum: u64,
    }
}

pub fn corrupt(name: ManifestName, what: impl std::fmt::Display) -> Failure {
    Failure::about(&object_key(name), what)
}

fn decode<T: Format>(bytes: &[u8], checksum: u64) -> Result<T, String> {
    if long_checksum(bytes) != checksum {
        return Err("fails its checksum".into());
    }
    hawser_format::decode(bytes).map_err(|error| format!("is unreadable: {error}"))
}

impl Head {
    pub(crate) fn encode(&self) -> (ManifestName, Bytes) {
        let level = self.transactions.map_or(FeatureLevel::OLDEST, |_| Write::NOTES_LEVEL);
        let bytes = hawser_format::encode(self, level);
        (self.name(bytes.len() as u32, long_checksum(&bytes)), bytes)
    }

    pub(crate) fn decode(name: ManifestName, bytes: &[u8]) -> Result<Self, String> {
        let head: Self = decode(bytes, name.checksum)?;
        let is_sound = head.name(name.head_bytes, name.checksum) == name && head.is_in_order();
        if is_sound { Ok(head) } else { Err("contradicts its name or itself".into()) }
    }

    /// Its object's name, given the size and the checksum of its encoding.
    fn name(&self, head_bytes: u32, checksum: u64) -> ManifestName {
        let Self { folder, partition, .. } = *self;
        let (start, end) = (self.start.offset, self.own.range.end);
        ManifestName { folder, partition, end, start, head_bytes, checksum }
    }

    pub(crate) fn runs(&self) -> impl Iterator<Item = &Summary> {
        self.earlier.iter().map(|it| &it.summary).chain([&self.own])
    }

    pub(crate) fn last_marked_at(&self) -> Timestamp {
        let last_appended_at =
            self.runs().map(|it| it.last_appended_at).fold(Timestamp::MIN, Timestamp::max);
        self.transactions.map_or(last_appended_at, |it| it.last_marked_at)
    }

    pub(crate) fn greatest_time(&self) -> Option<Timestamp> {
        let times = self.runs().filter(|it| !it.bytes.is_empty()).map(|it| it.greatest_time);
        // That of a lost object is not known.
        times.filter(|&it| it < UNKNOWN_TIME).max()
    }

    pub(crate) fn uploaded(&self, manifest: ManifestName) -> Uploaded {
        let start = self.start;
        Uploaded {
            manifest,
            start: start.offset,
            end: manifest.end,
            bytes: self.own.bytes.end.saturating_sub(start.expired_bytes),
            first_epoch: start.epoch,
            last_epoch: self.own.last_epoch,
            unended: self.unended.clone(),
            description: self.topic.checksum_with(&self.withheld),
        }
    }

    fn is_in_order(&self) -> bool {
        let Range { start, end } = self.own.range;
        let ends = || [start].into_iter().chain(self.blocks.iter().map(|it| it.end));
        self.runs().is_sorted_by(|a, b| !a.range.is_empty() && a.range.end == b.range.start)
            && self.runs().all(|it| it.bytes.start <= it.bytes.end)
            && ends().is_sorted_by(|a, b| a < b)
            && ends().next_back() == Some(end)
            && self.blocks.iter().all(|it| it.bytes > 0)
            && self.start.offset <= end
    }

    /// The manifest, up to the object's own end.
    pub(crate) fn entries(&self, name: ManifestName) -> impl Iterator<Item = Entry> {
        let own = (!self.own.range.is_empty()).then(|| Entry::of_object(name, self.own.clone()));
        self.earlier.iter().cloned().chain(own)
    }

    /// The numbers of the blocks that reach into `range`.
    pub(crate) fn blocks_in(&self, range: &Range<Offset>) -> Range<usize> {
        let last = self.blocks.partition_point(|it| it.end < range.end);
        self.blocks.partition_point(|it| it.end <= range.start)..self.blocks.len().min(last + 1)
    }

    /// The leader epoch at an offset in the object.
    pub(crate) fn epoch_at(&self, offset: Offset) -> LeaderEpoch {
        let begun = self.epochs.iter().rfind(|&&(_, first)| first <= offset);
        begun.or(self.epochs.first()).map(|&(epoch, _)| epoch).unwrap_or_default()
    }
}

impl Block {
    pub fn encode(batches: &[&Batch], end: Offset, position: u32) -> (Self, Bytes) {
        let room = batches.iter().map(|it| it.size() + HEADER_BYTES).sum();
        let encoded = hawser_format::encode_with(FeatureLevel::OLDEST, room, |to| {
            to.list(batches.iter().copied());
        });
        let times = batches.iter().map(|it| it.header.contents.max_timestamp);
        let block = Self {
            end,
            position,
            bytes: encoded.len() as u32,
            batches: batches.len() as u32,
            greatest_time: times.fold(Timestamp::MIN, Timestamp::max),
            checksum: long_checksum(&encoded),
        };
        (block, encoded)
    }

    pub fn decode(&self, name: ManifestName, bytes: &[u8]) -> Result<Vec<Batch>, Failure> {
        let batches: Vec<Batch> = decode(bytes, self.checksum).map_err(|it| corrupt(name, it))?;
        let first = batches.iter().try_rfold(self.end, |end, Batch { header, .. }| {
            let room = end.get().checked_sub(header.base.get())?;
            (1..=room).contains(&header.contents.span.into()).then_some(header.base)
        });
        first.map(|_| batches).ok_or_else(|| corrupt(name, "has batches out of order"))
    }

    /// Where it lies in its object.
    pub fn extent(&self, name: ManifestName) -> Range<u64> {
        let start = u64::from(name.head_bytes) + u64::from(self.position);
        start..start + u64::from(self.bytes)
    }

    /// About the memory that it takes once decoded.
    pub fn memory_bytes(&self) -> usize {
        self.bytes as usize + self.batches as usize * size_of::<Batch>()
    }
}

/// Makes an object's checksums agree with its contents and with the `earlier` objects, so that a fuzzer
/// reaches the code behind them.
pub fn reseal(object: &[u8], earlier: &[ManifestName]) -> Option<(ManifestName, Bytes)> {
    let mut from = Reader::new(object);
    FeatureLevel::read(&mut from).ok()?;
    let (mut head, blocks) = (Head::read(&mut from).ok()?, from.rest());
    for block in &mut head.blocks {
        let bytes = blocks.get(block.position as usize..)?.get(..block.bytes as usize)?;
        block.checksum = long_checksum(bytes);
    }
    for entry in &mut head.earlier {
        if let Some(&name) = earlier.iter().rfind(|it| it.end == entry.summary.range.end) {
            let height = entry.height;
            *entry = Entry::of_object(name, entry.summary.clone());
            entry.height = height;
        }
    }
    let (name, head) = head.encode();
    Some((name, [&head, blocks].concat().into()))
}
