//! Tags, which tie a frame's header to the place where it was written.
//!
//! # Invariant
//!
//! A tag is valid only on the disk, in the file and at the position for which it was written. It
//! cannot be made without the disk's key, so a search for the next frame is never fooled by what a
//! client put in a record, nor slowed down by it.

use std::fmt;
use std::hash::Hasher;

use hawser_format::FeatureLevel;
use siphasher::sip::SipHasher24;

use crate::name::Name;

/// A disk's secret. It never changes, and is stored nowhere but on that disk.
#[derive(Clone, Copy)]
pub struct Key {
    pub secret: [u64; 2],
}

hawser_format::schema! {
    struct Key { 0 secret: [u64; 2] }
}

/// All that is needed to write and to verify the frames of one file.
#[derive(Clone, Copy)]
pub struct Salt {
    pub level: FeatureLevel,
    key: Key,
    file_serial: u64,
    /// Follows the tag, and speeds up the search for a frame.
    pub marker: [u8; 2],
}

impl Salt {
    pub fn new(key: Key, level: FeatureLevel, file: Name) -> Self {
        let unmarked = Self { level, key, file_serial: file.serial(), marker: [0; 2] };
        // Neither byte is zero, or padding would be full of markers.
        let [first, second, ..] = unmarked.tag(u64::MAX, &[]).to_le_bytes();
        Self { marker: [first.max(1), second.max(1)], ..unmarked }
    }

    pub fn tag(&self, position: u64, bytes: &[u8]) -> u64 {
        let mut hasher = SipHasher24::new_with_keys(self.key.secret[0], self.key.secret[1]);
        hasher.write(&self.file_serial.to_le_bytes());
        hasher.write(&position.to_le_bytes());
        hasher.write(bytes);
        hasher.finish()
    }
}

/// Keeps the secret out of the logs.
impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Key").finish_non_exhaustive()
    }
}
