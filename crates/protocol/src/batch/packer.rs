//! Keeps small bodies side by side, in allocations of one size.
//!
//! Batches leave memory in about the order in which they came. So a pack is freed whole, where
//! allocations of many sizes left the heap two thirds larger than its contents (`journal/hand-offs.md`).
//!
//! # Invariant
//!
//! A body that outlives its neighbours keeps at most [`PACK_BYTES`].

use bytes::{Bytes, BytesMut};

const PACK_BYTES: usize = 16 << 10;

#[derive(Default)]
pub struct Packer(BytesMut);

impl Packer {
    /// A larger body would leave too much of a pack unused.
    pub fn takes(body: &[u8]) -> bool {
        body.len() <= PACK_BYTES / 4
    }

    /// Moves a small body to the current pack, and leaves any other where it is.
    pub fn pack(&mut self, body: &mut Bytes) {
        if Self::takes(body) {
            if self.0.capacity() < body.len() {
                self.0 = BytesMut::with_capacity(PACK_BYTES);
            }
            self.0.extend_from_slice(body);
            *body = self.0.split().freeze();
        }
    }

    /// Copies a body that is too large to be packed, if it would keep a far larger buffer alive.
    pub fn detach(body: &mut Bytes, buffer_bytes: usize) {
        if !Self::takes(body) && body.len() * 2 < buffer_bytes {
            *body = Bytes::copy_from_slice(body);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_bodies_lie_side_by_side_and_none_keeps_the_buffer_that_it_came_in() {
        let buffer = Bytes::from_iter((0..100_000_u32).map(|it| (it % 251) as u8));
        let (mut packer, mut bodies) = (Packer::default(), Vec::new());
        for (start, size) in
            [1100, 0, 70, 4096, 4097, 4000, 4000, 4000, 30_000].into_iter().enumerate()
        {
            let mut body = buffer.slice(start..start + size);
            packer.pack(&mut body);
            Packer::detach(&mut body, buffer.len());
            assert_eq!(body, buffer[start..start + size]);
            bodies.push(body);
        }
        assert!(buffer.is_unique());
        let follows = |a: usize, b: usize| bodies[a].as_ptr_range().end == bodies[b].as_ptr();
        assert!(follows(0, 2) && follows(2, 3) && follows(3, 5) && !follows(6, 7));
    }
}
