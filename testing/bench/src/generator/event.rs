//! What an event's bytes are.
//!
//! # Invariant
//!
//! They follow from the event's identity alone. So a retry sends the same bytes without anyone
//! keeping them, a reader can check each one, and no two events have a run of bytes in common.

use bytes::{Buf, BufMut};

use super::Micros;

const WORD_BYTES: usize = 8;
const IDENTITY_BYTES: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Event {
    /// Our own number for the producer, which is never reused.
    pub producer: u32,
    /// Counts that producer's events in this partition.
    pub sequence: u32,
    /// When it should have been sent.
    pub due: Micros,
}

impl Event {
    pub fn write(&self, value: &mut [u8]) {
        let (mut identity, noise) = value.split_at_mut(IDENTITY_BYTES);
        identity.put_u32(self.producer);
        identity.put_u32(self.sequence);
        identity.put_u64(self.due);
        let (words, rest) = noise.as_chunks_mut::<WORD_BYTES>();
        let mut noise = self.noise();
        words.iter_mut().zip(&mut noise).for_each(|(word, noise)| *word = noise);
        rest.iter_mut().zip(noise.flatten()).for_each(|(byte, noise)| *byte = noise);
    }

    /// `None` unless every byte is as it was written.
    pub fn read(value: &[u8]) -> Option<Self> {
        let (mut identity, noise) = value.split_at_checked(IDENTITY_BYTES)?;
        let event = Self {
            producer: identity.get_u32(),
            sequence: identity.get_u32(),
            due: identity.get_u64(),
        };
        let (words, rest) = noise.as_chunks::<WORD_BYTES>();
        let mut noise = event.noise();
        let is_intact = words.iter().zip(&mut noise).all(|(word, noise)| *word == noise)
            && rest.iter().zip(noise.flatten()).all(|(byte, noise)| *byte == noise);
        is_intact.then_some(event)
    }

    /// What its value begins with.
    pub fn key(&self) -> [u8; WORD_BYTES] {
        (u64::from(self.producer) << 32 | u64::from(self.sequence)).to_be_bytes()
    }

    /// Stands for this event being at this offset.
    pub fn fingerprint(&self, offset: i64) -> u64 {
        scramble(self.seed() ^ offset.cast_unsigned())
    }

    fn seed(&self) -> u64 {
        scramble(scramble(u64::from(self.producer) << 32 | u64::from(self.sequence)) ^ self.due)
    }

    fn noise(&self) -> impl Iterator<Item = [u8; WORD_BYTES]> {
        let seed = self.seed();
        (0..).map(move |index| scramble(seed.wrapping_add(index)).to_le_bytes())
    }
}

/// SplitMix64's output function.
fn scramble(value: u64) -> u64 {
    let value = value.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_to_any_byte_is_noticed() {
        let event = Event { producer: 7, sequence: 3, due: 1234 };
        let mut value = [0; 250];
        event.write(&mut value);
        assert_eq!(Event::read(&value), Some(event));
        for at in 0..value.len() {
            let mut corrupt = value;
            corrupt[at] ^= 1;
            assert_eq!(Event::read(&corrupt), None, "byte {at}");
        }
    }
}
