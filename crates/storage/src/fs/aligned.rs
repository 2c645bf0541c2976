//! Memory that direct I/O accepts.

use bytes::Bytes;

/// What direct I/O is aligned to, and the most that a device tears in one piece.
pub const BLOCK_BYTES: usize = 4096;
pub const BLOCK: u64 = BLOCK_BYTES as u64;

/// A reusable buffer that begins on a block boundary.
#[derive(Default)]
pub struct AlignedBuffer {
    storage: Vec<u8>,
}

impl AlignedBuffer {
    /// A slice of `size` bytes. They are zero in a new buffer, and otherwise left from earlier use.
    pub fn get(&mut self, size: usize) -> &mut [u8] {
        if self.storage.len() < size + BLOCK_BYTES {
            self.storage = vec![0; size + BLOCK_BYTES];
        }
        let skip = self.skip();
        &mut self.storage[skip..skip + size]
    }

    /// The first `size` bytes, without copying them.
    pub fn freeze(self, size: usize) -> Bytes {
        let skip = self.skip();
        Bytes::from(self.storage).slice(skip..skip + size)
    }

    fn skip(&self) -> usize {
        self.storage.as_ptr().addr().wrapping_neg() % BLOCK_BYTES
    }
}
