//! The limit on decompression, which bounds the time that checking one request takes.

/// How many bytes the batches of one request may still decompress to.
#[derive(Debug)]
pub struct Allowance {
    pub(super) bytes: usize,
}

impl Allowance {
    /// No batch may decompress to more.
    pub const BATCH_BYTES: usize = 64 << 20;
    /// Beyond one full batch, a request earns this much for each byte that it sent.
    pub const RATIO: usize = 16;

    pub fn of(bytes: usize) -> Self {
        Self { bytes }
    }

    pub fn bytes_left(&self) -> usize {
        self.bytes
    }

    pub fn is_spent(&self) -> bool {
        self.bytes == 0
    }

    pub fn for_request(request_bytes: usize) -> Self {
        Self { bytes: Self::BATCH_BYTES + Self::RATIO * request_bytes }
    }
}
