//! Applies a topic's [`Intake`] to a batch that has been checked.
//!
//! # Invariant
//!
//! The records and their fingerprint stay as they are, and no batch is refused here. So a retry is
//! still recognised after the topic's configs have changed, or its timestamps have grown too old.

use hawser_model::{Intake, Offset, Timestamp};
use kafka_protocol::ResponseError as ErrorCode;

use super::layout::Fields;
use super::{Allowance, Compression, Record, Records, Submitted};

/// A batch that would grow more keeps its producer's codec, so that a small request cannot take much memory.
const MOST_GROWTH: usize = 32;
/// The levels above these can take seconds for a megabyte, and zstd's take over ten times the batch's size in memory.
const QUICK_GZIP_LEVEL: u8 = 6;
const QUICK_ZSTD_LEVEL: i64 = 9;
/// A batch with more plain bytes gets at most a quick level, so that none takes a thread for more than seconds.
const MOST_BYTES_AT_A_SLOW_LEVEL: u32 = 2 << 20;

/// Bounds on what [`Submitted::take_in`] takes.
#[derive(Clone, Copy, Debug, Default)]
pub struct IntakeCost {
    /// In bytes that could be decompressed in that time.
    pub work: usize,
    pub growth_bytes: usize,
}

impl Submitted {
    /// The codec that the batch is to have, and the intake as it applies to it. `None` if there is nothing to do.
    fn fit(&self, mut intake: Intake) -> Option<(Compression, Intake)> {
        let sent_as = self.compression();
        let wanted = intake.compression.map_or(sent_as, |it| Compression::ALL[it as usize]);
        intake.most_record_bytes.take_if(|_| sent_as == Compression::None);
        if self.plain_bytes > MOST_BYTES_AT_A_SLOW_LEVEL {
            intake.gzip_level = intake.gzip_level.min(Some(QUICK_GZIP_LEVEL));
            intake.zstd_level = intake.zstd_level.min(Some(QUICK_ZSTD_LEVEL));
        }
        let has_limits = intake.most_before.or(intake.most_after).is_some()
            || intake.most_record_bytes.is_some();
        (wanted != sent_as || has_limits).then_some((wanted, intake))
    }

    pub fn intake_cost(&self, intake: &Intake) -> IntakeCost {
        let Some((wanted, intake)) = self.fit(*intake) else { return IntakeCost::default() };
        let (plain_bytes, sent_bytes) = (self.plain_bytes as usize, self.body.len());
        let slowness = match wanted {
            _ if wanted == self.compression() => {
                return IntakeCost { work: plain_bytes, growth_bytes: 0 };
            }
            Compression::Gzip if intake.gzip_level > Some(QUICK_GZIP_LEVEL) => 256,
            Compression::Zstd if intake.zstd_level > Some(QUICK_ZSTD_LEVEL) => 256,
            Compression::Gzip | Compression::Zstd => 8,
            Compression::None | Compression::Snappy | Compression::Lz4 => 2,
        };
        let growth_bytes = plain_bytes.min(MOST_GROWTH * sent_bytes).saturating_sub(sent_bytes);
        IntakeCost { work: slowness * plain_bytes, growth_bytes }
    }

    /// This takes as long as decompressing and compressing the batch does.
    pub fn take_in(&mut self, intake: &Intake, now: Timestamp) {
        let Some((wanted, ref intake)) = self.fit(*intake) else { return };
        let (sent_as, most_bytes) = (self.compression(), intake.most_record_bytes);
        let records = Records::of(Offset::ZERO, &self.body).expect("the batch was checked");
        self.objection = records.iter().find_map(|record| {
            if most_bytes.is_some_and(|most| record.encoded.len() > most as usize) {
                return Some(ErrorCode::InvalidRecord);
            }
            is_untimely(&record, intake, now).then_some(ErrorCode::InvalidTimestamp)
        });
        let may_be_compressed = records.plain().len() <= Allowance::BATCH_BYTES;
        if wanted != sent_as && may_be_compressed && self.objection.is_none() {
            let fields = Fields::of_checked(&self.body).0.with_compression(wanted);
            let body = fields.encode_body(&wanted.compress_for(intake, records.plain()));
            if body.len() <= MOST_GROWTH * self.body.len() {
                self.body = body;
            }
        }
    }
}

fn is_untimely(record: &Record, intake: &Intake, now: Timestamp) -> bool {
    const NO_TIMESTAMP: i64 = -1;
    let (time, now) = (record.timestamp.get(), now.get());
    let most = if time < now { intake.most_before } else { intake.most_after };
    time != NO_TIMESTAMP
        && most.is_some_and(|most| u128::from(time.abs_diff(now)) > most.as_millis())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use hawser_model::{Codec, ProducerEpoch, ProducerId, Sequence};

    use super::*;
    use crate::batch::{Builder, Stamp};

    const NOW: Timestamp = Timestamp::new(10_000);

    fn taken_in(codec: Compression, time: i64, value: &[u8], intake: Intake) -> Submitted {
        let (id, epoch) = (ProducerId::new(7), ProducerEpoch::default());
        let builder = Builder::new().producer(Stamp { id, epoch, sequence: Some(Sequence::ZERO) });
        let mut batch =
            builder.compression(codec).record(Timestamp::new(time), None, Some(value)).finish();
        batch.take_in(&intake, NOW);
        batch
    }

    #[test]
    fn any_codec_becomes_any_other_and_the_batch_is_still_the_same_to_a_retry() {
        let value = "parcel-17 ".repeat(100).into_bytes();
        for (from, to) in Compression::ALL.into_iter().flat_map(|it| Codec::ALL.map(|to| (it, to)))
        {
            let stored =
                taken_in(from, 1, &value, Intake { compression: Some(to), ..Intake::default() });
            let mut bytes = Vec::new();
            stored.write(&mut bytes);
            let read = Submitted::check(bytes.into(), &mut Allowance::for_request(0)).unwrap();
            assert_eq!(format!("{:?}", read.compression()), format!("{to:?}"));
            assert_eq!(
                read.fingerprints,
                taken_in(from, 1, &value, Intake::default()).fingerprints
            );
        }
    }

    #[test]
    fn a_batch_that_would_grow_enormously_keeps_its_codec() {
        let intake = Intake { compression: Some(Codec::None), ..Intake::default() };
        assert_eq!(
            taken_in(Compression::Zstd, 1, &[0; 100_000], intake).compression(),
            Compression::Zstd
        );
    }

    #[test]
    fn only_a_batch_that_is_not_huge_is_compressed_at_a_slow_level() {
        let text = String::from_iter((0..400_000_u64).map(|it| (it * it).to_string()));
        let size_at = |level, bytes| {
            let (compression, zstd_level) = (Some(Codec::Zstd), Some(level));
            let intake = Intake { compression, zstd_level, ..Intake::default() };
            taken_in(Compression::None, 1, &text.as_bytes()[..bytes], intake).size()
        };
        assert_ne!(size_at(22, 100_000), size_at(QUICK_ZSTD_LEVEL, 100_000));
        assert_eq!(size_at(22, 3 << 20), size_at(QUICK_ZSTD_LEVEL, 3 << 20));
    }

    #[test]
    fn a_batch_that_no_producer_could_have_sent_compressed_is_not_compressed() {
        let intake = Intake { compression: Some(Codec::Lz4), ..Intake::default() };
        let stored = taken_in(Compression::None, 1, &vec![0; Allowance::BATCH_BYTES], intake);
        assert_eq!(stored.compression(), Compression::None);
    }

    #[test]
    fn a_record_beyond_a_limit_is_objected_to() {
        let [most_before, most_after] = [100, 5].map(|ms| Some(Duration::from_millis(ms)));
        let intake =
            Intake { most_before, most_after, most_record_bytes: Some(50), ..Intake::default() };
        let objection =
            |codec, time, bytes| taken_in(codec, time, &vec![0; bytes], intake).objection;
        for (time, is_taken) in
            [(9899, false), (9900, true), (10_005, true), (10_006, false), (-1, true)]
        {
            let expected = (!is_taken).then_some(ErrorCode::InvalidTimestamp);
            assert_eq!(objection(Compression::None, time, 60), expected, "{time}");
        }
        assert_eq!(objection(Compression::Lz4, 10_000, 60), Some(ErrorCode::InvalidRecord));
        assert_eq!(objection(Compression::Lz4, 10_000, 40), None);
    }
}
