//! Tags, which tie a frame's header to the place where it was written.
//!
//! # Invariant
//!
//! A tag is valid only on the disk, in the file and at the position for which it was written. A
//! *keyed* tag cannot be made without the disk's secret, so a search for the next frame is never
//! fooled by what a client put in a record, nor slowed down by it.
//!
//! The tags of feature level 2 are *public*: anyone who knows the disk's id can compute them. So
//! such frames are searched for only to get past corruption.

use std::hash::Hasher;

use hawser_format::FeatureLevel;
use hawser_model::DiskId;
use siphasher::sip::SipHasher24;

use crate::checksum::{checksum, long_checksum};
use crate::disk_format::DiskFormat;
use crate::name::Name;

/// All that is needed to write and to verify the frames of one file.
#[derive(Clone, Copy)]
pub struct Salt {
    pub level: FeatureLevel,
    public: u64,
    /// The position from which the file is keyed, and how.
    keyed: Option<(u64, Keyed)>,
}

/// How the frame at one position is laid out and checked.
#[derive(Clone, Copy)]
pub enum Scheme {
    Public(u64),
    Keyed(Keyed),
}

#[derive(Clone, Copy)]
pub struct Keyed {
    secret: [u64; 2],
    file_serial: u64,
    marker: [u8; 2],
}

impl Salt {
    pub fn new(disk: DiskId, format: DiskFormat, file: Name) -> Self {
        let keyed = format
            .key
            .and_then(|key| Some((key.start_in(file)?, Keyed::new(key.secret, file.serial()))));
        Self { level: format.level, public: scramble(scramble(disk.get()) ^ file.serial()), keyed }
    }

    pub fn scheme(&self, position: u64) -> Scheme {
        match self.keyed {
            Some((from, keyed)) if position >= from => Scheme::Keyed(keyed),
            _ => Scheme::Public(self.public),
        }
    }

    /// Where the scheme of the frame at this position ends.
    pub fn scheme_end(&self, position: u64) -> u64 {
        self.keyed.map(|(from, _)| from).filter(|&from| position < from).unwrap_or(u64::MAX)
    }
}

impl Scheme {
    /// One of each layout.
    pub const ANY: [Self; 2] =
        [Self::Keyed(Keyed { secret: [0; 2], file_serial: 0, marker: [0; 2] }), Self::Public(0)];

    pub fn is_keyed(&self) -> bool {
        matches!(self, Self::Keyed(_))
    }

    /// The size of a tag, and of a body's checksum.
    pub fn sum_bytes(&self) -> usize {
        if self.is_keyed() { 8 } else { 4 }
    }

    /// Follows the tag, and speeds up the search for a frame.
    pub fn marker(&self) -> &[u8] {
        match self {
            Self::Public(_) => &[0xb6],
            Self::Keyed(keyed) => &keyed.marker,
        }
    }

    pub fn tag(&self, position: u64, bytes: &[u8]) -> u64 {
        match self {
            Self::Public(salt) => u64::from(checksum(bytes)) ^ (scramble(salt ^ position) >> 32),
            Self::Keyed(keyed) => keyed.hash(position, bytes),
        }
    }

    pub fn body_checksum(&self, body: &[u8]) -> u64 {
        if self.is_keyed() { long_checksum(body) } else { checksum(body).into() }
    }
}

impl Keyed {
    fn new(secret: [u64; 2], file_serial: u64) -> Self {
        let unmarked = Self { secret, file_serial, marker: [0; 2] };
        // Neither byte is zero, or padding would be full of markers.
        let [first, second, ..] = unmarked.hash(u64::MAX, &[]).to_le_bytes();
        Self { marker: [first.max(1), second.max(1)], ..unmarked }
    }

    fn hash(&self, position: u64, bytes: &[u8]) -> u64 {
        let mut hasher = SipHasher24::new_with_keys(self.secret[0], self.secret[1]);
        hasher.write(&self.file_serial.to_le_bytes());
        hasher.write(&position.to_le_bytes());
        hasher.write(bytes);
        hasher.finish()
    }
}

fn scramble(value: u64) -> u64 {
    const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
    let value = value.wrapping_add(GOLDEN_RATIO);
    (value ^ (value >> 32)).wrapping_mul(GOLDEN_RATIO).rotate_left(29).wrapping_mul(GOLDEN_RATIO)
}
