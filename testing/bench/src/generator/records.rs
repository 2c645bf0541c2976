//! Kafka's record batches, as far as the generator needs them: uncompressed and without keys.
//!
//! Hawser's own codec is left out of this, so that it does not vouch for itself. The library's
//! allocates for each record, which would make the generator the limit.

use anyhow::{Context, Result, ensure};
use bytes::{Buf, BufMut, Bytes, BytesMut};
use kafka_protocol::messages::ProducerId;

use super::event::Event;

/// The base offset and the length.
const PREFIX_BYTES: usize = 12;
const CRC_AT: usize = 17;
const CHECKED_FROM: usize = 21;
const HEADER_BYTES: usize = 61;
const MAGIC: u8 = 2;
const NO_KEY: i64 = -1;

/// The most that a record adds to its value.
pub const RECORD_OVERHEAD_BYTES: usize = 13;

/// Who sends a batch, and when by the wall clock.
pub struct Sender {
    pub id: ProducerId,
    pub epoch: i16,
    pub unix_millis: i64,
}

/// Builds a batch of consecutive events, reusing the room in `out`.
pub fn encode(
    sender: &Sender,
    events: impl ExactSizeIterator<Item = Event>,
    event_bytes: usize,
    out: &mut BytesMut,
) -> Bytes {
    let (count, mut events) = (events.len(), events.peekable());
    out.reserve(HEADER_BYTES + count * (event_bytes + RECORD_OVERHEAD_BYTES));
    out.put_bytes(0, PREFIX_BYTES);
    out.put_i32(-1); // The leader's epoch.
    out.put_u8(MAGIC);
    out.put_bytes(0, 6); // The CRC and the attributes.
    out.put_i32(count as i32 - 1);
    out.put_i64(sender.unix_millis);
    out.put_i64(sender.unix_millis);
    out.put_i64(sender.id.0);
    out.put_i16(sender.epoch);
    out.put_u32(events.peek().expect("a batch is never empty").sequence);
    out.put_i32(count as i32);
    for (index, event) in events.enumerate() {
        put_record(out, index as i64, &event, event_bytes);
    }
    let length = (out.len() - PREFIX_BYTES) as u32;
    out[PREFIX_BYTES - 4..PREFIX_BYTES].copy_from_slice(&length.to_be_bytes());
    let crc = crc_fast::crc32_iscsi(&out[CHECKED_FROM..]);
    out[CRC_AT..CHECKED_FROM].copy_from_slice(&crc.to_be_bytes());
    out.split().freeze()
}

fn put_record(out: &mut BytesMut, index: i64, event: &Event, event_bytes: usize) {
    // The attributes and the time since the batch's first record are both zero.
    let fields = [0, 0, index, NO_KEY, event_bytes as i64];
    let length = fields.into_iter().map(varint_bytes).sum::<usize>() + event_bytes + 1;
    put_varint(out, length as i64);
    fields.into_iter().for_each(|field| put_varint(out, field));
    let start = out.len();
    out.resize(start + event_bytes, 0);
    event.write(&mut out[start..]);
    out.put_u8(0); // The number of headers.
}

/// Gives each record's offset and value. A last batch that is cut short is left out.
pub fn decode(mut bytes: &[u8], mut each: impl FnMut(i64, &[u8])) -> Result<()> {
    while let Some(mut prefix) = bytes.get(..PREFIX_BYTES) {
        let (base, length) = (prefix.get_i64(), prefix.get_u32() as usize);
        let Some(batch) = bytes.split_off(..PREFIX_BYTES + length) else { break };
        ensure!(batch.len() >= HEADER_BYTES, "the batch at {base} is too short");
        let crc = crc_fast::crc32_iscsi(&batch[CHECKED_FROM..]);
        ensure!(crc == (&batch[CRC_AT..]).get_u32(), "the batch at {base} fails its CRC");
        let mut records = &batch[HEADER_BYTES..];
        while !records.is_empty() {
            let (index, value) = take_record(&mut records)
                .with_context(|| format!("the batch at {base} is malformed"))?;
            each(base + index, value);
        }
    }
    Ok(())
}

fn take_record<'a>(bytes: &mut &'a [u8]) -> Option<(i64, &'a [u8])> {
    let mut record = take_sized(bytes)?.get(1..)?;
    let (_time, index) = (take_varint(&mut record)?, take_varint(&mut record)?);
    let (_key, value) = (take_sized(&mut record)?, take_sized(&mut record)?);
    Some((index, value))
}

/// Null reads as empty.
fn take_sized<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take_varint(bytes)?.max(0) as usize;
    bytes.split_off(..length)
}

fn take_varint(bytes: &mut &[u8]) -> Option<i64> {
    let mut zigzag = 0u64;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *bytes.split_off_first()?;
        zigzag |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some((zigzag >> 1).cast_signed() ^ -(zigzag & 1).cast_signed());
        }
    }
    None
}

fn put_varint(out: &mut BytesMut, value: i64) {
    let mut rest = zigzag(value);
    while rest >= 0x80 {
        out.put_u8(rest as u8 | 0x80);
        rest >>= 7;
    }
    out.put_u8(rest as u8);
}

fn varint_bytes(value: i64) -> usize {
    (zigzag(value) | 1).ilog2() as usize / 7 + 1
}

fn zigzag(value: i64) -> u64 {
    (value << 1 ^ value >> 63).cast_unsigned()
}

#[cfg(test)]
pub mod tests {
    use kafka_protocol::records::RecordBatchDecoder;

    use super::*;

    /// A batch of one producer's events, as a broker would serve it.
    pub fn batch(base: i64, events: &[Event]) -> Vec<u8> {
        let sender = Sender { id: ProducerId(9), epoch: 0, unix_millis: 1 };
        let mut bytes = encode(&sender, events.iter().copied(), 100, &mut BytesMut::new()).to_vec();
        bytes[..8].copy_from_slice(&base.to_be_bytes());
        bytes
    }

    #[test]
    fn the_library_reads_our_batches_as_we_do() {
        let events =
            Vec::from_iter((5..205).map(|sequence| Event { producer: 1, sequence, due: 2 }));
        let bytes = batch(40, &events);

        let mut ours = Vec::new();
        decode(&bytes, |offset, value| ours.push((offset, Event::read(value).unwrap()))).unwrap();
        let theirs = RecordBatchDecoder::decode(&mut Bytes::from(bytes)).unwrap().records;
        let theirs =
            theirs.into_iter().map(|it| (it.offset, Event::read(&it.value.unwrap()).unwrap()));

        assert_eq!(ours, Vec::from_iter((40..).zip(events)));
        assert_eq!(ours, Vec::from_iter(theirs));
    }
}
