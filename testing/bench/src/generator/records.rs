//! Kafka's record batches, as far as the generator needs them: plain or LZ4, and without headers.
//!
//! Hawser's own codec is left out of this, so that it does not vouch for itself. The library's
//! allocates for each record, which would make the generator the limit.

use std::io::{Read, Write};

use anyhow::{Context, Result, ensure};
use bytes::{Buf, BufMut, Bytes, BytesMut};
use kafka_protocol::messages::ProducerId;
use lz4_flex::frame::{FrameDecoder, FrameEncoder};

use super::event::Event;
use crate::load::Load;

/// The base offset and the length.
const PREFIX_BYTES: usize = 12;
const CRC_AT: usize = 17;
const CHECKED_FROM: usize = 21;
const HEADER_BYTES: usize = 61;
const MAGIC: u8 = 2;
const NO_KEY: i64 = -1;
const KEY_BYTES: usize = 8;
/// The low byte of the attributes.
const CODEC_AT: usize = 22;
const CODEC_BITS: u8 = 7;
const LZ4: u8 = 3;
/// The most that a record adds to its key and value.
const RECORD_OVERHEAD_BYTES: usize = 13;

/// Who sends a batch, and when by the wall clock.
pub struct Sender {
    pub id: ProducerId,
    pub epoch: i16,
    pub unix_millis: i64,
}

/// Of one record.
pub fn most_bytes(load: &Load) -> usize {
    load.event_bytes + RECORD_OVERHEAD_BYTES + if load.has_keys { KEY_BYTES } else { 0 }
}

/// Builds a batch of consecutive events, reusing the room in `out`.
pub fn encode(
    sender: &Sender,
    events: impl ExactSizeIterator<Item = Event>,
    load: &Load,
    out: &mut BytesMut,
) -> Bytes {
    let (count, mut events) = (events.len(), events.peekable());
    out.reserve(HEADER_BYTES + count * most_bytes(load));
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
        put_record(out, index as i64, &event, load);
    }
    if load.is_compressed {
        out[CODEC_AT] = LZ4;
        let mut frame = FrameEncoder::new(Vec::new());
        frame.write_all(&out[HEADER_BYTES..]).expect("memory takes all");
        out.truncate(HEADER_BYTES);
        out.put_slice(&frame.finish().expect("memory takes all"));
    }
    let length = (out.len() - PREFIX_BYTES) as u32;
    out[PREFIX_BYTES - 4..PREFIX_BYTES].copy_from_slice(&length.to_be_bytes());
    let crc = crc_fast::crc32_iscsi(&out[CHECKED_FROM..]);
    out[CRC_AT..CHECKED_FROM].copy_from_slice(&crc.to_be_bytes());
    out.split().freeze()
}

fn put_record(out: &mut BytesMut, index: i64, event: &Event, load: &Load) {
    let (key, event_bytes) = (load.has_keys.then(|| event.key()), load.event_bytes);
    // The attributes and the time since the batch's first record are both zero.
    let fields = [0, 0, index, key.map_or(NO_KEY, |it| it.len() as i64)];
    let key = key.as_slice().as_flattened();
    let lengths = fields.into_iter().chain([event_bytes as i64]).map(varint_bytes);
    put_varint(out, (lengths.sum::<usize>() + key.len() + event_bytes + 1) as i64);
    fields.into_iter().for_each(|field| put_varint(out, field));
    out.put_slice(key);
    put_varint(out, event_bytes as i64);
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
        let (mut records, mut opened) = (&batch[HEADER_BYTES..], Vec::new());
        if batch[CODEC_AT] & CODEC_BITS == LZ4 {
            FrameDecoder::new(records).read_to_end(&mut opened)?;
            records = &opened;
        }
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
    let (key, value) = (take_sized(&mut record)?, take_sized(&mut record)?);
    (value.is_empty() || value.starts_with(key)).then_some((index, value))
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
        batch_of(&Load::fleet(3), base, events)
    }

    fn batch_of(load: &Load, base: i64, events: &[Event]) -> Vec<u8> {
        let sender = Sender { id: ProducerId(9), epoch: 0, unix_millis: 1 };
        let mut bytes =
            encode(&sender, events.iter().copied(), load, &mut BytesMut::new()).to_vec();
        bytes[..8].copy_from_slice(&base.to_be_bytes());
        bytes
    }

    #[test]
    fn the_library_reads_our_batches_as_we_do() {
        let events =
            Vec::from_iter((5..205).map(|sequence| Event { producer: 1, sequence, due: 2 }));
        let bytes = batch_of(&Load { has_keys: true, ..Load::fleet(3) }, 40, &events);

        let mut ours = Vec::new();
        decode(&bytes, |offset, value| ours.push((offset, Event::read(value).unwrap()))).unwrap();
        let theirs = RecordBatchDecoder::decode(&mut Bytes::from(bytes)).unwrap().records;
        let theirs =
            theirs.into_iter().map(|it| (it.offset, Event::read(&it.value.unwrap()).unwrap()));

        assert_eq!(ours, Vec::from_iter((40..).zip(events)));
        assert_eq!(ours, Vec::from_iter(theirs));
    }

    #[test]
    fn a_compressed_batch_gives_its_events_back() {
        let event = Event { producer: 1, sequence: 5, due: 2 };
        let bytes = batch_of(&Load { is_compressed: true, ..Load::fleet(3) }, 40, &[event]);

        let mut read = Vec::new();
        decode(&bytes, |offset, value| read.push((offset, Event::read(value)))).unwrap();
        assert_eq!((bytes[CODEC_AT], read), (LZ4, vec![(40, Some(event))]));
    }
}
