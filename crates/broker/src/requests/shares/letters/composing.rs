//! Makes a batch of dead letters. That decompresses and compresses, so it runs as a [chore](crate::chore).

use hawser_coordinator::Name;
use hawser_model::{Offset, Timestamp};
use hawser_protocol::batch::{Batch, Builder, RecordHeader, Records, Submitted};
use hawser_share::Cause;

/// The most that is read for one batch of letters, and that such a batch holds, unless one record is larger.
pub const BATCH_BYTES: usize = 256 << 10;
/// More than fit such a batch.
pub const MOST_LETTERS: usize = BATCH_BYTES / 128;
/// No further batch is decompressed for one batch of letters, once those before have come to this.
const PLAIN_BYTES: usize = 4 << 20;
/// A batch's header, and the most that a record takes beyond its fields.
const FRAMING_BYTES: usize = 160;

pub struct Draft {
    /// The records' topic and partition, and the group.
    pub origin: [Name; 3],
    /// At least one, each with its record's delivery count.
    pub letters: Vec<(Offset, u16, Cause)>,
    /// A record that is not among these is not copied.
    pub batches: Vec<Batch>,
    pub time: Timestamp,
    /// The `max.message.bytes` of the letters' topic.
    pub most_bytes: usize,
}

impl Draft {
    /// As many of the letters as fit a batch. `None` if the first is too large.
    pub fn finish(self) -> Option<Submitted> {
        let first = self.letters[0].0;
        let original =
            self.batches.iter().find(|it| (it.header.base..it.header.end()).contains(&first));
        pack(compose(&self), original, self.most_bytes)
    }
}

/// A letter may exceed the limit if the batch with its record does not. Otherwise its headers could keep the copy of
/// a record out of a topic that is like the record's own.
fn pack(builder: Builder, original: Option<&Batch>, most_bytes: usize) -> Option<Submitted> {
    let is_large = builder.bytes() + FRAMING_BYTES > most_bytes;
    let Some(original) = original.filter(|_| is_large) else { return Some(builder.finish()) };
    let letter = builder.compression(original.compression().ok()?).finish();
    (letter.size().min(original.size()) <= most_bytes).then_some(letter)
}

fn compose(Draft { origin, letters, batches, time, most_bytes }: &Draft) -> Builder {
    let ([topic, partition, group], most_bytes) =
        (origin.each_ref().map(|it| &**it), BATCH_BYTES.min(*most_bytes));
    let (mut builder, mut letters, mut plain_bytes) =
        (Builder::new(), letters.iter().copied().peekable(), 0);
    let batch_of = |offset| {
        let place = batches.partition_point(|it| it.header.end() <= offset);
        Some(place).filter(|&it| batches.get(it).is_some_and(|it| it.header.base <= offset))
    };
    while let Some(place) =
        letters.peek().map(|it| batch_of(it.0)).filter(|_| plain_bytes < PLAIN_BYTES)
    {
        let records = place.and_then(|it| batches[it].records().ok());
        let records = Vec::from_iter(records.iter().flat_map(Records::iter));
        plain_bytes += records.iter().map(|it| it.encoded.len()).sum::<usize>();
        while let Some((offset, count, cause)) = letters.next_if(|it| batch_of(it.0) == place) {
            let record =
                records.binary_search_by_key(&offset, |it| it.offset).ok().map(|it| records[it]);
            let (offset, count) = (offset.to_string(), count.to_string());
            let message = match cause {
                Cause::Rejected => "The record was rejected by a consumer.",
                Cause::OutOfAttempts => "The record has reached the delivery count limit.",
            };
            let own = [
                ("__dlq.errors.topic", topic),
                ("__dlq.errors.partition", partition),
                ("__dlq.errors.offset", &offset),
                ("__dlq.errors.group", group),
                ("__dlq.errors.delivery.count", &count),
                ("__dlq.errors.message", message),
            ];
            let bytes = own.iter().map(|it| it.0.len() + it.1.len()).sum::<usize>()
                + record.map_or(0, |it| it.encoded.len());
            if builder.count() > 0 && builder.bytes() + bytes + FRAMING_BYTES > most_bytes {
                return builder;
            }
            let mut headers: Vec<RecordHeader> = record.map(|it| it.headers()).unwrap_or_default();
            headers.extend(own.map(|(name, value)| (name.as_bytes(), Some(value.as_bytes()))));
            let (key, value) = record.map_or((None, None), |it| (it.key, it.value));
            builder.push_with_headers(*time, key, value, &headers);
        }
    }
    builder
}
