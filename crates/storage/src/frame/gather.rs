//! Gathers frames for one vectored write.
//!
//! # Invariant
//!
//! A large batch is neither copied nor checksummed twice: it is written from the buffer that it came in.

use std::ops::Range;

use bytes::{BufMut, BytesMut};

use super::{Salt, encode_header};
use crate::checksum::{long_checksum, long_checksum_of_both};
use crate::record::Entry;

/// A smaller body costs less to copy and to checksum again than to keep apart.
const LEAST_BORROWED_BYTES: usize = 16 << 10;

pub struct Gather<'a> {
    salt: Salt,
    /// Where in the file it begins.
    start: u64,
    /// All but the borrowed bodies.
    pub copied: &'a mut BytesMut,
    borrowed: Vec<Borrowed<'a>>,
}

struct Borrowed<'a> {
    body: &'a [u8],
    checksum: u64,
    /// How many of the copied bytes precede it.
    place: usize,
    /// Where in the file it ends.
    end: u64,
}

impl<'a> Gather<'a> {
    /// What is in `copied` already lies at `start`, and the frames follow that.
    pub fn new(salt: Salt, start: u64, copied: &'a mut BytesMut) -> Self {
        Self { salt, start, copied, borrowed: Vec::new() }
    }

    /// Where in the file it ends.
    pub fn end(&self) -> u64 {
        let (place, position) = self.after(self.borrowed.len());
        position + (self.copied.len() - place) as u64
    }

    /// Adds a frame, and returns where it will lie.
    pub fn push(&mut self, entry: &Entry, body: &'a [u8]) -> Range<u64> {
        let (position, checksum) = (self.end(), long_checksum(body));
        encode_header(self.salt, position, entry, (body.len(), checksum), self.copied);
        if body.len() >= LEAST_BORROWED_BYTES && entry.batch_header().is_some() {
            let (place, end) = (self.copied.len(), self.end() + body.len() as u64);
            self.borrowed.push(Borrowed { body, checksum, place, end });
        } else {
            self.copied.put_slice(body);
        }
        position..self.end()
    }

    /// What it has from this position on, at least up to the next batch's body.
    pub fn bytes_from(&self, position: u64) -> &[u8] {
        let (place, from) = self.after(self.borrowed.partition_point(|it| it.end <= position));
        &self.copied[place + (position - from) as usize..]
    }

    /// The long checksum of all but the first so many bytes, which precede its frames.
    pub fn checksum_after(&self, mut place: usize) -> u64 {
        let mut sum = long_checksum(&[]);
        for next in &self.borrowed {
            let copied = &self.copied[std::mem::replace(&mut place, next.place)..next.place];
            sum = long_checksum_of_both(sum, long_checksum(copied), copied.len());
            sum = long_checksum_of_both(sum, next.checksum, next.body.len());
        }
        let rest = &self.copied[place..];
        long_checksum_of_both(sum, long_checksum(rest), rest.len())
    }

    /// Its bytes, in order.
    pub fn pieces(&self) -> Vec<&[u8]> {
        let (mut pieces, mut place) = (Vec::with_capacity(2 * self.borrowed.len() + 3), 0);
        for next in &self.borrowed {
            pieces.extend([&self.copied[place..next.place], next.body]);
            place = next.place;
        }
        pieces.push(&self.copied[place..]);
        pieces
    }

    /// Where the copied bytes go on after so many borrowed bodies: in `copied`, and in the file.
    fn after(&self, bodies: usize) -> (usize, u64) {
        self.borrowed[..bodies].last().map_or((0, self.start), |last| (last.place, last.end))
    }
}

#[cfg(test)]
mod tests {
    use hawser_format::FeatureLevel;
    use hawser_model::{LeaderEpoch, Offset, Timestamp};
    use hawser_protocol::batch::Builder;

    use super::*;
    use crate::frame::{Key, encode};
    use crate::name::Name;

    #[test]
    fn gathered_frames_have_the_bytes_and_the_checksum_of_copied_ones() {
        let salt = Salt::new(Key { secret: [1, 2] }, FeatureLevel::NEWEST, Name::Reserve);
        let mut builder = Builder::new();
        builder.push(Timestamp::new(0), None, None);
        let batch = builder.finish().place(Offset::ZERO, LeaderEpoch::new(1), Timestamp::new(0));
        let bytes = Vec::from_iter((0..300_000_u32).map(|n| (n.wrapping_mul(n) >> 9) as u8));
        let (mut plain, mut copied) = (BytesMut::from("head"), BytesMut::from("head"));
        let mut gather = Gather::new(salt, 700, &mut copied);

        for size in [20_000, 0, 16_383, 16_384, 299_999, 5, 70_001] {
            for entry in [Entry::Bare, Entry::Sorted(batch.header, 0)] {
                let frame = gather.push(&entry, &bytes[..size]);

                assert_eq!(frame, encode(salt, 700, &entry, &bytes[..size], &mut plain));
                assert_eq!(gather.pieces().concat(), plain);
                assert_eq!(gather.checksum_after(4), long_checksum(&plain[4..]));
                let header = &plain[frame.start as usize - 700..plain.len() - size];
                assert!(gather.bytes_from(frame.start).starts_with(header));
            }
        }
        assert_eq!(gather.borrowed.len(), 4);
    }
}
