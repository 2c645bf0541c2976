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

impl Submitted {
    /// This takes as long as decompressing and compressing the batch does.
    pub fn take_in(&mut self, intake: &Intake, now: Timestamp) {
        let sent_as = self.compression();
        let wanted = intake.compression.map_or(sent_as, |it| Compression::ALL[it as usize]);
        let most_bytes = intake.most_record_bytes.filter(|_| sent_as != Compression::None);
        let has_limits = intake.most_before.or(intake.most_after).is_some() || most_bytes.is_some();
        if wanted == sent_as && !has_limits {
            return;
        }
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
