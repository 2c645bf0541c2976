//! Batches that a mirror has fetched from another cluster, on their way into a log at the same offsets.
//!
//! # Invariant
//!
//! A copied batch has its source's records and timestamps, and none of its source's claims on this
//! cluster. It gets the leader epoch of the leader that appends it, and keeps the source's in place of a
//! fingerprint. Only a transaction's batches have a producer in their header, under an id that no
//! Hawser cluster issues.

use bytes::{Buf, Bytes};
use hawser_format::Octets;
use hawser_model::{LeaderEpoch, Offset, ProducerId, Timestamp};

use super::layout::{self, Fields};
use super::{
    Batch, BatchHeader, Contents, Fingerprint, Invalid, Kind, Outcome, PREFIX_BYTES, Submitted,
    record,
};

/// The largest batch that a producer could have written here.
const MOST_BYTES: usize = 100 << 20;
/// The most offsets that one batch can cover.
const MOST_SPAN: u64 = i32::MAX as u64;
/// A longer hole, of nine trillion offsets, is taken for corruption.
const MOST_HOLE: u64 = 4096 * MOST_SPAN;
/// The first byte of a fingerprint that holds a source's leader epoch.
const HAS_EPOCH: u8 = 1;
/// The attribute by which Kafka's compaction says that it has dated a batch's tombstones.
const DELETE_HORIZON: u16 = 0x40;
/// No coordinator's marker has it.
const NO_TIMESTAMP: Timestamp = Timestamp::new(-1);

/// Batches that continue a log from a given offset, with empty ones for the source's holes. They
/// have yet to be given a leader epoch and an append time.
#[derive(Debug)]
pub struct Copied {
    pub batches: Vec<Batch>,
    pub end: Offset,
    /// The source's leader epoch of the last offset.
    source_epoch: Option<LeaderEpoch>,
    /// Whether any offset has no record.
    pub has_holes: bool,
}

/// Tells whether a source still has the batch that was copied last. Leader epochs cannot, once the whole
/// source has been restored from a backup and uses them again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Likeness {
    base: Offset,
    /// `None` if compaction has rewritten the batch.
    crc: Option<[u8; 4]>,
    /// It stands for a hole, in which a less compacted replica of the source may have any batch.
    is_hole: bool,
}

impl Likeness {
    pub fn of(batch: &Batch) -> Self {
        let is_hole = batch.is_empty() || batch.is_substitute();
        Self { is_hole, ..Self::at(batch.header.base, &batch.body) }
    }

    fn at(base: Offset, body: &[u8]) -> Self {
        let is_as_written = Fields::split(body).is_ok_and(|(it, _)| {
            it.count.checked_sub(1) == Some(it.last_offset_delta) && !it.has(DELETE_HORIZON)
        });
        Self {
            base,
            crc: body.get(1..).and_then(<[u8]>::first_chunk).copied().filter(|_| is_as_written),
            is_hole: false,
        }
    }

    fn may_be(self, other: Self) -> bool {
        self.base == other.base && self.crc.zip(other.crc).is_none_or(|(one, other)| one == other)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Uncopyable {
    Invalid(Invalid),
    /// The source's batch that begins at this offset is not what the copy has there.
    Differs(Offset),
}

impl From<Invalid> for Uncopyable {
    fn from(invalid: Invalid) -> Self {
        Self::Invalid(invalid)
    }
}

impl BatchHeader {
    /// The leader epoch in which the source wrote this batch. Only for a log that has no client's batch.
    pub fn source_epoch(&self) -> Option<LeaderEpoch> {
        let [tag, epoch @ ..] = Octets::<5>::from(&self.fingerprint).0;
        (tag > 0).then(|| LeaderEpoch::new(u32::from_be_bytes(epoch)))
    }
}

impl Batch {
    /// Empties a batch of an aborted transaction, so that a copy needs no marker to hide it.
    pub fn settle(&mut self, is_aborted: impl FnOnce(ProducerId, Offset) -> bool) {
        let header @ BatchHeader { contents, .. } = self.header;
        let by = contents.producer.filter(|_| contents.kind == Kind::Transactional);
        if by.is_some_and(|by| is_aborted(by.id, header.base)) {
            *self = Self::empty_at(Offset::new(header.end().get() - 1), header.epoch);
            self.header.appended_at = header.appended_at;
        }
    }

    /// Like [`Self::begin_hole_with`], for a marker that a copy makes itself, since its source has none.
    pub fn substitute(self, producer: ProducerId, outcome: Outcome) -> (Self, Option<Self>) {
        let (epoch, serial) = Default::default();
        self.begin_hole_with(Submitted::marker(producer, epoch, outcome, serial, NO_TIMESTAMP))
    }

    pub fn is_substitute(&self) -> bool {
        let Contents { kind, max_timestamp, .. } = self.header.contents;
        matches!(kind, Kind::Marker { .. }) && max_timestamp == NO_TIMESTAMP
    }

    /// Puts `marker` at the first offset of this batch, which fills a hole. Returns it, and the rest if any.
    pub fn begin_hole_with(self, marker: Submitted) -> (Self, Option<Self>) {
        let BatchHeader { base, contents, .. } = self.header;
        let at = |base, Submitted { contents, body, .. }| Self {
            header: BatchHeader { base, contents, ..self.header },
            body,
        };
        (
            at(base, marker),
            (contents.span > 1).then(|| at(base + 1, Submitted::skip(contents.span - 1))),
        )
    }
}

impl Copied {
    /// Reads what a Fetch returned for one partition of the cluster `source`, whose copy ends at `end`.
    /// A fetch from before that offset is compared with the copy's `last` batch.
    ///
    /// It stops before a batch that cannot be copied, and fails only if that is the first.
    pub fn read(
        mut records: Bytes,
        (end, last): (Offset, Option<Likeness>),
        source: &str,
    ) -> Result<Self, Uncopyable> {
        let mut copied = Self::nothing(end);
        loop {
            match copied.read_batch(&mut records, last.filter(|_| copied.end == end), source) {
                Ok(true) => {}
                Err(error) if copied.batches.is_empty() => return Err(error),
                _ => return Ok(copied),
            }
        }
    }

    /// The same from the first batch on, wherever that begins.
    pub fn read_all(records: Bytes, source: &str) -> Result<Self, Uncopyable> {
        let base = layout::read_prefix(&records)?.and_then(|(base, ..)| Offset::from_wire(base));
        Self::read(records, (base.unwrap_or_default(), None), source)
    }

    /// Takes a log that has no records up to its source's log start offset.
    pub fn up_to_start(end: Offset, start: Offset) -> Result<Self, Uncopyable> {
        let mut copied = Self::nothing(end);
        copied.fill(start)?;
        Ok(copied)
    }

    fn nothing(end: Offset) -> Self {
        Self { batches: Vec::new(), end, source_epoch: None, has_holes: false }
    }

    /// Returns false if no whole batch is left.
    fn read_batch(
        &mut self,
        records: &mut Bytes,
        last: Option<Likeness>,
        source: &str,
    ) -> Result<bool, Uncopyable> {
        let Some((base, epoch, body_bytes)) = layout::read_prefix(records)? else {
            return Ok(false);
        };
        records.advance(PREFIX_BYTES);
        let body = records.split_to(body_bytes);
        let (fields, stored) = Fields::verify(&body)?;
        if body_bytes > MOST_BYTES {
            return Err(Invalid::TooLarge.into());
        }
        let span = u64::try_from(fields.last_offset_delta).map_err(|_| Invalid::Offsets)? + 1;
        let count = u64::try_from(fields.count).ok().filter(|it| *it <= span && span <= MOST_SPAN);
        let count = count.ok_or(Invalid::Count)?;
        let base = Offset::from_wire(base).filter(|_| base.checked_add_unsigned(span).is_some());
        let base = base.ok_or(Invalid::Offsets)?;
        if base + span < self.end {
            return Ok(true);
        }
        // What compaction leaves of a batch, or of a marker, may have no record.
        let is_passed = base < self.end && last.is_some_and(|it| it.is_hole);
        let batch = (count > 0 && !is_passed)
            .then(|| detach(body.clone(), fields, stored, source))
            .transpose()?;
        if base + span == self.end {
            let found = batch.map(|(_, body)| Likeness::at(base, &body));
            let is_same = last.zip(found).is_none_or(|(last, found)| last.may_be(found));
            return is_same.then_some(true).ok_or(Uncopyable::Differs(base));
        }
        if batch.is_some() && base < self.end {
            return Err(Uncopyable::Differs(base));
        }
        let filled = if batch.is_some() { base } else { base + span };
        self.check_hole(filled)?;
        self.source_epoch = Some(LeaderEpoch::from_wire(epoch).unwrap_or_default());
        self.fill(filled)?;
        self.has_holes |= count < span;
        batch.into_iter().for_each(|(contents, body)| self.push(contents, body));
        Ok(true)
    }

    fn check_hole(&self, until: Offset) -> Result<(), Invalid> {
        if until > self.end + MOST_HOLE { Err(Invalid::Offsets) } else { Ok(()) }
    }

    fn fill(&mut self, until: Offset) -> Result<(), Invalid> {
        self.check_hole(until)?;
        while self.end < until {
            let empty = Submitted::skip((until - self.end).min(MOST_SPAN) as u32);
            self.push(empty.contents, empty.body);
            self.has_holes = true;
        }
        Ok(())
    }

    fn push(&mut self, contents: Contents, body: Bytes) {
        let fingerprint = self.source_epoch.map_or_else(Fingerprint::default, |epoch| {
            let [a, b, c, d] = epoch.get().to_be_bytes();
            Octets([HAS_EPOCH, a, b, c, d]).into()
        });
        let (base, epoch, appended_at) = (self.end, LeaderEpoch::default(), Timestamp::default());
        let header = BatchHeader { base, epoch, appended_at, contents, fingerprint };
        self.end = header.end();
        self.batches.push(Batch { header, body });
    }
}

/// The batch as this cluster keeps it. Consumers match aborts by the producer id in the body, so a
/// transaction's id must be the same there as in the header.
fn detach(
    body: Bytes,
    fields: Fields,
    stored: &[u8],
    source: &str,
) -> Result<(Contents, Bytes), Invalid> {
    fields.compression()?;
    let mut contents = record::contents(&fields, stored)?;
    contents.producer.take_if(|_| contents.kind == Kind::Plain);
    let Some(stamp) = &mut contents.producer else { return Ok((contents, body)) };
    stamp.id = stamp.id.copied_from(source);
    let body = match contents.kind {
        Kind::Marker { .. } if contents.span > 1 => return Err(Invalid::Offsets),
        // Storage makes a corrupt marker again from its header, and expects these very bytes.
        Kind::Marker { outcome, serial } => {
            stamp.sequence = None;
            Submitted::marker(stamp.id, stamp.epoch, outcome, serial, contents.max_timestamp).body
        }
        _ if stamp.id.to_wire() == fields.producer_id => body,
        _ => Fields { producer_id: stamp.id.to_wire(), ..fields }.encode_body(stored),
    };
    Ok((contents, body))
}

#[cfg(test)]
mod tests {
    use hawser_model::{ProducerEpoch, ProducerRange, Sequence, TransactionSerial};

    use super::*;
    use crate::batch::{Builder, Stamp};

    const TIME: Timestamp = Timestamp::new(17);

    fn pair(builder: Builder) -> Submitted {
        builder.record(TIME, None, Some(b"a")).record(TIME, None, Some(b"b")).finish()
    }

    fn served(batches: impl IntoIterator<Item = (u64, u32, Submitted)>) -> Bytes {
        let mut bytes = Vec::new();
        for (base, epoch, batch) in batches {
            batch.place(Offset::new(base), LeaderEpoch::new(epoch), TIME).write(&mut bytes);
        }
        bytes.into()
    }

    fn read(records: Bytes, end: u64) -> Result<Copied, Uncopyable> {
        Copied::read(records, (Offset::new(end), None), "old")
    }

    #[test]
    fn holes_of_any_size_are_filled_and_take_the_epoch_of_the_batch_after_them() {
        let plain = || pair(Builder::new());
        let copied = read(served([(3, 4, plain()), (3_000_000_000, 6, plain())]), 3).unwrap();

        let place = |it: &Batch| (it.header.base.get(), it.is_empty(), it.header.source_epoch());
        let [four, six] = [4, 6].map(|it| Some(LeaderEpoch::new(it)));
        assert_eq!(
            Vec::from_iter(copied.batches.iter().map(place)),
            [
                (3, false, four),
                (5, true, six),
                (5 + MOST_SPAN, true, six),
                (3_000_000_000, false, six)
            ]
        );
        assert_eq!(copied.batches[0].body, plain().body);
        assert!(copied.has_holes && !read(served([(3, 4, plain())]), 3).unwrap().has_holes);
    }

    #[test]
    fn a_batch_that_straddles_the_end_of_the_copy_shows_that_the_source_has_diverged() {
        let records = served([(3, 0, pair(Builder::new()))]);
        assert_eq!(read(records, 4).unwrap_err(), Uncopyable::Differs(Offset::new(3)));
    }

    #[test]
    fn the_last_batch_is_known_again_after_compaction_and_another_in_its_place_is_not() {
        let copy = read(served([(3, 0, pair(Builder::new()))]), 3).unwrap().batches.remove(0);
        let again = |records| {
            Copied::read(records, (Offset::new(5), Some(Likeness::of(&copy))), "old").err()
        };
        let mut compacted = Vec::new();
        copy.retain(|it| it.value == Some(b"a")).unwrap().write(&mut compacted);
        let other = Builder::new().record(TIME, None, Some(b"x")).record(TIME, None, Some(b"b"));

        assert_eq!(again(served([(3, 0, pair(Builder::new()))])), None);
        assert_eq!(again(compacted.into()), None);
        assert_eq!(
            again(served([(3, 0, other.finish())])),
            Some(Uncopyable::Differs(Offset::new(3)))
        );
    }

    #[test]
    fn what_comes_before_an_old_or_corrupt_batch_is_copied_and_nothing_after_it() {
        for (place, invalid) in [(PREFIX_BYTES, Invalid::Format), (40, Invalid::Checksum)] {
            let mut bad = served([(2, 0, pair(Builder::new()))]).to_vec();
            bad[place] ^= 3;
            let [before, after] = [0, 4].map(|base| served([(base, 0, pair(Builder::new()))]));
            let all = Bytes::from([&before[..], &bad, &after].concat());
            assert_eq!(read(all.clone(), 0).unwrap().end, Offset::new(2));
            assert_eq!(read(all, 2).unwrap_err(), invalid.into());
        }
    }

    #[test]
    fn no_copied_producer_has_an_id_that_hawser_could_issue_in_a_chain_or_on_the_way_back() {
        let (epoch, sequence) = (ProducerEpoch::default(), Some(Sequence::ZERO));
        for id in [ProducerId::new(7), ProducerId::issued_by(ProducerRange::new(1), 0, 7)] {
            let stamp = Stamp { id, epoch, sequence };
            let marker =
                Submitted::marker(id, epoch, Outcome::Abort, TransactionSerial::new(0), TIME);
            let records = served([
                (0, 0, pair(Builder::new().producer(stamp))),
                (2, 0, pair(Builder::new().transactional(stamp))),
                (4, 0, marker),
            ]);
            let [plain, data, marker] = &read(records, 0).unwrap().batches[..] else { panic!() };

            assert_eq!(plain.header.contents.producer, None);
            let [of_data, of_marker] = [data, marker].map(|it| {
                assert_eq!(Contents::of(&it.body), Ok(it.header.contents));
                it.header.contents.producer.unwrap().id
            });
            assert!(of_data == of_marker && !of_data.may_be_issued_here());
            assert_eq!(of_data.copied_from("next"), of_data);
            assert_eq!(Batch::marker_with(marker.header).as_ref(), Some(marker));
        }
    }
}
