//! A log, and offsets that are small enough to keep millions of.

use hawser_model::metadata::OffsetSkip;
use hawser_model::{LeaderEpoch, LogPosition, Offset};

/// Room for the writes, and for the skips of the elections between them.
const LONGEST_LOG: usize = 5;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Log {
    records: [Record; LONGEST_LOG],
    pub length: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Record {
    pub epoch: u8,
    /// `None` for all the batches of one skip.
    pub value: Option<u8>,
    pub end: SmallOffset,
}

/// An [`Offset`] that is a few records beyond the start of the log, or beyond a skip.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SmallOffset {
    skipped_batches: u8,
    records: u8,
}

/// A [`LogPosition`], packed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position {
    pub epoch: u8,
    pub end: SmallOffset,
}

impl SmallOffset {
    pub fn of(offset: Offset) -> Self {
        let (offset, batch) = (offset.get(), OffsetSkip::BATCH_OFFSETS);
        Self { skipped_batches: (offset / batch) as u8, records: (offset % batch) as u8 }
    }

    pub fn unpack(self) -> Offset {
        let skipped = u64::from(self.skipped_batches) * OffsetSkip::BATCH_OFFSETS;
        Offset::new(skipped + u64::from(self.records))
    }
}

impl Position {
    pub fn of(position: LogPosition) -> Self {
        Self { epoch: position.epoch.get() as u8, end: SmallOffset::of(position.end) }
    }

    pub fn unpack(self) -> LogPosition {
        LogPosition { epoch: LeaderEpoch::new(self.epoch.into()), end: self.end.unpack() }
    }
}

impl Log {
    pub fn records(&self) -> &[Record] {
        &self.records[..self.length.into()]
    }

    /// The epoch and the end of the last record.
    pub fn last(&self) -> Position {
        let last = self.records().last().copied().unwrap_or_default();
        Position { epoch: last.epoch, end: last.end }
    }

    pub fn push(&mut self, record: Record) {
        self.records[usize::from(self.length)] = record;
        self.length += 1;
    }

    pub fn append(&mut self, epoch: u8, value: u8) {
        let end = SmallOffset::of(self.last().end.unpack() + 1);
        self.push(Record { epoch, value: Some(value), end });
    }

    pub fn up_to(mut self, length: u8) -> Self {
        self.length = self.length.min(length);
        self.records[self.length.into()..].fill(Record::default());
        self
    }

    pub fn starts_with(&self, other: Self) -> bool {
        self.records().starts_with(other.records())
    }

    pub fn has_record_ending_at(&self, position: Position) -> bool {
        (0..=self.length).any(|length| self.up_to(length).last() == position)
    }

    /// Where the two part, judged by epochs alone as a real follower must.
    pub fn common_length(&self, other: &Self) -> u8 {
        let pairs = self.records().iter().zip(other.records());
        pairs.take_while(|(ours, theirs)| ours.epoch == theirs.epoch).count() as u8
    }
}
