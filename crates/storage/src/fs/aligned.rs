//! Memory that direct I/O accepts.

/// What direct I/O is aligned to, and the most that a device tears in one piece.
pub const BLOCK_BYTES: usize = 4096;

/// A reusable buffer that begins on a block boundary.
#[derive(Default)]
pub struct AlignedBuffer {
    storage: Vec<u8>,
}

impl AlignedBuffer {
    /// Room for `size` bytes. They are zero in a new buffer, and otherwise left from earlier use.
    pub fn get(&mut self, size: usize) -> &mut [u8] {
        if self.storage.len() < size + BLOCK_BYTES {
            self.storage = vec![0; size + BLOCK_BYTES];
        }
        let skip = self.storage.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        &mut self.storage[skip..skip + size]
    }

    /// Gives the memory back if there is more of it than `size`.
    pub fn limit(&mut self, size: usize) {
        if self.storage.len() > size + BLOCK_BYTES {
            self.storage = Vec::new();
        }
    }
}
