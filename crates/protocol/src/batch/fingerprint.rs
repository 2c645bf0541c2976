//! Tells a retry from another batch that has the same sequence numbers.
//!
//! # Invariant
//!
//! A fingerprint covers the producer's id, epoch and sequence, and every key, value and header. It
//! leaves out what a client may change when it encodes a retry: the compression and, because
//! KafkaJS reads its clock again, the timestamps.
//!
//! The exception is a batch at sequence 0 from a client that is known to restart its sequences. It
//! may send the same payload again as new records, and then only the timestamps differ. Every
//! restart begins at 0, and a client that is refused there takes a new epoch.

use std::hash::Hasher;

use hawser_format::Octets;
use hawser_model::Timestamp;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash64;

use super::layout::Fields;

/// A hash of a batch's records. It has 40 bits, so that the fingerprints of a producer's last five
/// batches fit in its state. Batches without a sequence number have the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint([u8; 5]);

/// The fingerprints of a batch that a client has sent. They differ only at sequence 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fingerprints {
    /// What the log keeps, if the batch is appended.
    stored: Fingerprint,
    /// What the log has if the batch was appended before, on a connection that the client had
    /// introduced itself on differently.
    alternative: Fingerprint,
}

hawser_format::schema! { converted Fingerprint(Octets<5>) }

impl From<&Fingerprint> for Octets<5> {
    fn from(fingerprint: &Fingerprint) -> Self {
        Self(fingerprint.0)
    }
}

impl From<Octets<5>> for Fingerprint {
    fn from(octets: Octets<5>) -> Self {
        Self(octets.0)
    }
}

impl Fingerprints {
    pub fn stored(self) -> Fingerprint {
        self.stored
    }

    pub fn matches(self, in_log: Fingerprint) -> bool {
        in_log == self.stored || in_log == self.alternative
    }

    /// Stores the fingerprint with timestamps, for a client that never changes them in a retry.
    pub(crate) fn with_timestamps(self) -> Self {
        Self { stored: self.alternative, alternative: self.stored }
    }
}

/// Hashes a batch's records as they are parsed.
pub struct Digest {
    records: XxHash64,
    /// Only for a batch at sequence 0.
    timestamps: Option<XxHash64>,
}

impl Digest {
    /// `None` for a batch without a sequence, which is never taken for a retry.
    pub fn of(fields: &Fields) -> Option<Self> {
        (fields.producer_id >= 0 && fields.base_sequence >= 0).then(|| {
            let mut records = XxHash64::with_seed(fields.producer_id.cast_unsigned());
            records.write(&fields.producer_epoch.to_le_bytes());
            records.write(&fields.base_sequence.to_le_bytes());
            Self { records, timestamps: (fields.base_sequence == 0).then(XxHash64::default) }
        })
    }

    /// Begins a key, a value, or a header's name or value. `None` for a null.
    pub fn begin_field(&mut self, length: Option<usize>) {
        self.records.write(&length.map_or(-1, |length| length as i32).to_le_bytes());
    }

    pub fn write(&mut self, bytes: &[u8]) {
        self.records.write(bytes);
    }

    pub fn end_record(&mut self, timestamp: Timestamp) {
        const NO_FIELDS_LENGTH: i32 = -2;
        self.records.write(&NO_FIELDS_LENGTH.to_le_bytes());
        if let Some(timestamps) = &mut self.timestamps {
            timestamps.write(&timestamp.get().to_le_bytes());
        }
    }

    pub fn finish(self) -> Fingerprints {
        let shorten = |hash: u64| {
            let [low @ .., _, _, _] = hash.to_le_bytes();
            Fingerprint(low)
        };
        let records = self.records.finish();
        let timestamps = self.timestamps.map_or(0, |hasher| hasher.finish());
        Fingerprints { stored: shorten(records), alternative: shorten(records ^ timestamps) }
    }
}
