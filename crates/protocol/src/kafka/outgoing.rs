//! Encoded responses on their way to a socket, for vectored writes.
//!
//! # Invariant
//!
//! A large batch is not copied: it is written from the buffer that it was received or read into.

use std::collections::VecDeque;
use std::io::IoSlice;

use bytes::{Buf, BufMut, Bytes, BytesMut};

/// The bodies of batches that have been left out of a buffer, each with its place in that.
pub(super) type LeftOut = Vec<(usize, Bytes)>;

#[derive(Default)]
pub struct Outgoing {
    /// These go first. None is empty.
    pieces: VecDeque<Bytes>,
    piece_bytes: usize,
    pub(super) last: BytesMut,
}

impl Outgoing {
    pub fn with_capacity(bytes: usize) -> Self {
        Self { last: BytesMut::with_capacity(bytes), ..Self::default() }
    }

    /// Puts bodies into their places in `last`.
    pub(super) fn splice(&mut self, bodies: LeftOut) {
        let mut split_bytes = 0;
        for (place, body) in bodies {
            let before = self.last.split_to(place - std::mem::replace(&mut split_bytes, place));
            self.piece_bytes += before.len() + body.len();
            self.pieces.extend([before.freeze(), body].into_iter().filter(|it| !it.is_empty()));
        }
    }

    pub fn is_shared(&self) -> bool {
        !self.pieces.is_empty()
    }

    /// Copies what is left, and so lets go of the batches.
    pub fn stop_sharing(&mut self) {
        let mut copy = Self::with_capacity(self.remaining());
        copy.last.put(&mut *self);
        *self = copy;
    }

    /// What is left, in order, as far as one system call takes it.
    pub fn slices(&self) -> Vec<IoSlice<'_>> {
        const MOST_SLICES: usize = 1024;
        let all = self.pieces.iter().map(|it| &it[..]).chain([&self.last[..]]);
        all.take(MOST_SLICES).map(IoSlice::new).collect()
    }
}

impl Buf for Outgoing {
    fn remaining(&self) -> usize {
        self.piece_bytes + self.last.len()
    }

    fn chunk(&self) -> &[u8] {
        self.pieces.front().map_or(&self.last, |first| first)
    }

    fn advance(&mut self, mut bytes: usize) {
        self.piece_bytes = self.piece_bytes.saturating_sub(bytes);
        while let Some(written) = self.pieces.pop_front_if(|first| first.len() <= bytes) {
            bytes -= written.len();
        }
        match self.pieces.front_mut() {
            Some(first) => first.advance(bytes),
            None => self.last.advance(bytes),
        }
    }
}
