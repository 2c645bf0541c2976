//! OffsetCommit version 1, which Kafka 4 and the library have dropped.
//!
//! sarama sent it by default until 2023, without asking what is served, and says nothing when it
//! fails. It is read and answered as version 2.

use bytes::{Bytes, BytesMut};

use super::wire::{Reader, Writer};

pub const VERSION: i16 = 1;
pub const SUCCESSOR: i16 = 2;
const DEFAULT_RETENTION: i64 = -1;

/// Rewrites a version 1 request as version 2, which has one retention time for the whole request
/// and no timestamp for each partition.
pub fn rewrite(mut old: Reader) -> Option<Bytes> {
    let mut bytes = BytesMut::new();
    let mut new = Writer { out: &mut bytes, flexible: false };
    let (group, generation, member) = (old.nullable_string()?, old.i32()?, old.nullable_string()?);
    new.string(group.as_deref());
    new.i32(generation);
    new.string(member.as_deref());
    new.i64(DEFAULT_RETENTION);
    for _ in 0..copy_count(&mut old, &mut new)? {
        new.string(old.nullable_string()?.as_deref());
        for _ in 0..copy_count(&mut old, &mut new)? {
            let (index, offset, _time) = (old.i32()?, old.i64()?, old.i64()?);
            new.i32(index);
            new.i64(offset);
            new.string(old.nullable_text()?.as_deref());
        }
    }
    Some(bytes.freeze())
}

fn copy_count(old: &mut Reader, new: &mut Writer) -> Option<usize> {
    old.count().inspect(|&count| new.length(Some(count)))
}
