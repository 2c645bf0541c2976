//! Finds the offsets inside compacted batches that have no record.
//!
//! Those are never acquired. librdkafka does not acknowledge a response without a record, and an offset that ran out
//! of attempts would get a dead letter.

use std::ops::Range;

use hawser_model::Offset;
use hawser_protocol::batch::Batch;

/// No further batch is decompressed in one chore, once those before have come to this.
const PLAIN_BYTES: usize = 4 << 20;

pub fn may_have_gaps(batch: &Batch) -> bool {
    batch.header.contents.span > 1 && !batch.is_whole()
}

/// The `batches` end before `end`. Returns the gaps, and the offset up to which they are known. This decompresses.
pub fn find(batches: &[Batch], end: Offset) -> (Vec<Range<Offset>>, Offset) {
    let (mut gaps, mut plain_bytes) = (Vec::new(), 0);
    for batch in batches.iter().filter(|it| may_have_gaps(it)) {
        if plain_bytes >= PLAIN_BYTES {
            return (gaps, batch.header.base);
        }
        // Records that cannot be read here are left to the member.
        let Ok(records) = batch.records() else { continue };
        let mut next = batch.header.base;
        for record in records.iter() {
            gaps.extend((next < record.offset).then_some(next..record.offset));
            (next, plain_bytes) = (record.offset + 1, plain_bytes + record.encoded.len());
        }
        gaps.extend((next < batch.header.end()).then_some(next..batch.header.end()));
    }
    (gaps, end)
}
