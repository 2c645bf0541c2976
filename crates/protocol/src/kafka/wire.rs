//! Kafka's primitive types, for the few messages that we read and write by hand, and for the
//! records of the coordinators' internal topics.
//!
//! From a certain version on, each message is *flexible*: its lengths are varints, offset by one
//! so that 0 can mean null, and each of its structures ends in a list of tagged fields.

use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use uuid::Uuid;

use super::field_limited::mend_text;
use super::{LeaderHint, MAX_STRING_BYTES, StrBytes, TopicRef};
use crate::varint;

/// Every method returns `None` if the bytes run out or make no sense.
pub struct Reader {
    pub bytes: Bytes,
    pub flexible: bool,
}

impl Reader {
    pub fn i8(&mut self) -> Option<i8> {
        self.bytes.try_get_i8().ok()
    }

    pub fn i16(&mut self) -> Option<i16> {
        self.bytes.try_get_i16().ok()
    }

    pub fn i32(&mut self) -> Option<i32> {
        self.bytes.try_get_i32().ok()
    }

    pub fn i64(&mut self) -> Option<i64> {
        self.bytes.try_get_i64().ok()
    }

    pub fn uuid(&mut self) -> Option<Uuid> {
        self.bytes.try_get_u128().ok().map(Uuid::from_u128)
    }

    pub fn nullable_string(&mut self) -> Option<Option<StrBytes>> {
        self.string_after(|bytes| bytes)
    }

    /// For text that names nothing, such as a client id. What is not UTF-8 becomes U+FFFD.
    pub fn nullable_text(&mut self) -> Option<Option<StrBytes>> {
        self.string_after(mend_text)
    }

    fn string_after(&mut self, mend: impl FnOnce(Bytes) -> Bytes) -> Option<Option<StrBytes>> {
        let length = if self.flexible { self.varint()? - 1 } else { self.i16()?.into() };
        match self.take_nullable(length)?.map(mend) {
            Some(bytes) if bytes.len() > MAX_STRING_BYTES => None,
            Some(bytes) => StrBytes::from_utf8(bytes).ok().map(Some),
            None => Some(None),
        }
    }

    pub fn nullable_bytes(&mut self) -> Option<Option<Bytes>> {
        let length = self.length()?;
        self.take_nullable(length)
    }

    /// How many elements an array claims to have.
    pub fn count(&mut self) -> Option<usize> {
        self.length()?.try_into().ok()
    }

    pub fn array<T>(&mut self, mut read: impl FnMut(&mut Self) -> Option<T>) -> Option<Vec<T>> {
        (0..self.count()?).map(|_| read(self)).collect()
    }

    /// Ends a structure that must have the field with this tag and no other, and returns that field.
    pub fn only_tag(&mut self, tag: u8) -> Option<Reader> {
        let (count, found, length) = (self.varint()?, self.varint()?, self.varint()?);
        let bytes = self.take_nullable(length)??;
        (count == 1 && found == i64::from(tag)).then_some(Self { bytes, flexible: true })
    }

    /// Ends a structure that must have no tagged fields.
    pub fn no_tags(&mut self) -> Option<()> {
        (!self.flexible || self.varint()? == 0).then_some(())
    }

    pub fn skip_tags(&mut self) -> Option<()> {
        for _ in 0..if self.flexible { self.varint()? } else { 0 } {
            let (_tag, length) = (self.varint()?, self.varint()?);
            self.take_nullable(length)?;
        }
        Some(())
    }

    fn length(&mut self) -> Option<i64> {
        Some(if self.flexible { self.varint()? - 1 } else { self.i32()?.into() })
    }

    fn varint(&mut self) -> Option<i64> {
        u32::try_from(varint::read(|| self.bytes.try_get_u8().ok())?).ok().map(i64::from)
    }

    fn take_nullable(&mut self, length: i64) -> Option<Option<Bytes>> {
        let Ok(length) = usize::try_from(length) else { return Some(None) };
        (length <= self.bytes.len()).then(|| Some(self.bytes.split_to(length)))
    }
}

pub struct Writer<'a> {
    pub out: &'a mut BytesMut,
    pub flexible: bool,
}

impl Writer<'_> {
    pub fn i8(&mut self, value: i8) {
        self.out.put_i8(value);
    }

    pub fn i16(&mut self, value: i16) {
        self.out.put_i16(value);
    }

    pub fn i32(&mut self, value: i32) {
        self.out.put_i32(value);
    }

    /// Rounded up, so that a client that waits this long has waited enough.
    pub fn milliseconds(&mut self, time: Duration) {
        self.i32(time.as_micros().div_ceil(1000).try_into().unwrap_or(i32::MAX));
    }

    pub fn i64(&mut self, value: i64) {
        self.out.put_i64(value);
    }

    pub fn string(&mut self, text: Option<&str>) {
        if self.flexible {
            self.length(text.map(str::len));
        } else {
            self.i16(text.map_or(-1, |text| text.len() as i16));
        }
        self.out.put_slice(text.unwrap_or_default().as_bytes());
    }

    pub fn uuid(&mut self, id: Uuid) {
        self.out.put_slice(id.as_bytes());
    }

    pub fn bytes(&mut self, bytes: &[u8]) {
        self.length(Some(bytes.len()));
        self.out.put_slice(bytes);
    }

    pub fn array<T>(
        &mut self,
        items: impl IntoIterator<Item = T, IntoIter: ExactSizeIterator>,
        mut write: impl FnMut(&mut Self, T),
    ) {
        let items = items.into_iter();
        self.length(Some(items.len()));
        items.for_each(|item| write(self, item));
    }

    /// Writes the length of an array or of a byte string.
    pub fn length(&mut self, length: Option<usize>) {
        if self.flexible {
            varint::write(self.out, length.map_or(0, |length| length as u64 + 1));
        } else {
            self.i32(length.map_or(-1, |length| length as i32));
        }
    }

    /// Writes a response's partitions, grouping each run of partitions of one topic under that
    /// topic.
    pub fn topics<P>(
        &mut self,
        partitions: &[P],
        topic_of: impl Fn(&P) -> &TopicRef,
        mut write: impl FnMut(&P, &mut Self),
    ) {
        let runs = || partitions.chunk_by(|a, b| topic_of(a) == topic_of(b));
        self.length(Some(runs().count()));
        for run in runs() {
            self.topic(topic_of(&run[0]));
            self.length(Some(run.len()));
            run.iter().for_each(|partition| write(partition, self));
            self.no_tags();
        }
    }

    /// An answer names a topic in the way that its request did.
    fn topic(&mut self, topic: &TopicRef) {
        match topic {
            TopicRef::Name(name) => self.string(Some(name)),
            TopicRef::Id(id) => self.uuid(*id),
        }
    }

    pub fn no_tags(&mut self) {
        if self.flexible {
            self.out.put_u8(0);
        }
    }

    /// Ends a partition's answer, naming its leader if there is a hint.
    pub fn leader_tag(&mut self, tag: u8, hint: Option<&LeaderHint>) {
        let Some(hint) = hint else { return self.no_tags() };
        self.only_tag(tag, |field| {
            field.i32(hint.node.to_wire());
            field.i32(hint.epoch.to_wire());
            field.no_tags();
        });
    }

    /// Ends a response, saying where each of the hinted leaders listens.
    pub fn endpoints_tag<'h>(&mut self, hints: impl Iterator<Item = &'h LeaderHint>) {
        let mut hints: Vec<_> = hints.collect();
        hints.sort_by_key(|hint| hint.node);
        hints.dedup_by_key(|hint| hint.node);
        if hints.is_empty() {
            return self.no_tags();
        }
        self.only_tag(0, |field| field.array(hints, Writer::endpoint));
    }

    pub fn endpoint(&mut self, hint: &LeaderHint) {
        self.i32(hint.node.to_wire());
        self.string(Some(&hint.address.host));
        self.i32(hint.address.port.into());
        self.string(hint.rack.as_deref());
        self.no_tags();
    }

    /// Ends a structure with one tagged field.
    pub fn only_tag(&mut self, tag: u8, write: impl FnOnce(&mut Writer)) {
        self.out.put_u8(1);
        self.tag(tag, write);
    }

    /// One tagged field. Their number comes before them, and their tags ascend.
    pub fn tag(&mut self, tag: u8, write: impl FnOnce(&mut Writer)) {
        let mut field = BytesMut::new();
        write(&mut Writer { out: &mut field, flexible: true });
        self.out.put_u8(tag);
        varint::write(self.out, field.len() as u64);
        self.out.put_slice(&field);
    }
}
