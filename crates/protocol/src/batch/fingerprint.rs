//! Tells a retry from another batch that has the same sequence numbers.
//!
//! # Invariant
//!
//! A fingerprint covers the producer's id, epoch and sequence, and every key, value and header. It
//! leaves out what a client may change when it encodes a retry: the compression and, because
//! KafkaJS reads its clock again, the timestamps.
//!
//! The exception is a batch at sequence 0. A client that restarts its sequences, as franz-go does
//! after a purge, may send the same payload again as new records, and then only the timestamps
//! differ. Every restart begins at 0, and a client that is refused there takes a new epoch.
//!
//! A stored fingerprint is keyed with the cluster's secret, so nobody can make two batches that
//! share one. The records are hashed with SHA-256 where they are parsed, and only that digest is
//! keyed, on the broker's thread. A cluster that has no secret yet stores the XXH64 hash that older
//! builds know. Batches from that time are recognised later too.

use std::hash::Hasher;

use hawser_format::Octets;
use hawser_model::Timestamp;
use hawser_model::metadata::ClusterSecret;
use ring::digest::{Context, SHA256};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash64;

use super::layout::Fields;

/// A hash of a batch's records. It has 40 bits, so that the fingerprints of a producer's last five
/// batches fit in its state. Batches without a sequence number have the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint([u8; 5]);

/// The fingerprints under which a batch that a client has sent may be in the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fingerprints {
    /// The first half of the records' SHA-256 hash.
    digest: [u8; 16],
    /// The hash of the timestamps. 0 unless the batch is at sequence 0.
    timestamps: [u8; 8],
    /// The hash of the stamp and the first record, without its timestamp.
    first_record: u32,
    /// Without the timestamps, and with them.
    unkeyed: [Fingerprint; 2],
    keyed: Option<[Fingerprint; 2]>,
    /// What the log keeps if it would ignore the timestamps at sequence 0, and the leader has
    /// replaced them. A later comparison with the log's timestamps would then mean nothing.
    restamped: Option<Fingerprint>,
    /// Whether the log is to keep the fingerprint that covers the timestamps.
    counts_timestamps: bool,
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

impl Fingerprint {
    fn shortened(hash: &[u8]) -> Self {
        Self(*hash.first_chunk().expect("a hash is longer than a fingerprint"))
    }
}

impl Fingerprints {
    /// What the log keeps, if the batch is appended.
    pub fn stored(&self) -> Fingerprint {
        self.keyed.unwrap_or(self.unkeyed)[usize::from(self.counts_timestamps)]
    }

    pub fn first_record(&self) -> u32 {
        self.first_record
    }

    pub fn matches(&self, in_log: Fingerprint) -> bool {
        let mut all = self.unkeyed.iter().chain(self.keyed.iter().flatten()).chain(&self.restamped);
        in_log != Fingerprint::default() && all.any(|it| *it == in_log)
    }

    pub fn key_with(&mut self, secret: &ClusterSecret) {
        if self.digest != [0; 16] {
            let keyed = |timestamps: &[u8; 8]| {
                Fingerprint::shortened(&secret.hash("fingerprint", &[&self.digest, timestamps]))
            };
            let without = keyed(&[0; 8]);
            let with = if self.timestamps == [0; 8] { without } else { keyed(&self.timestamps) };
            self.keyed = Some([without, with]);
            self.restamped = (with != without).then(|| keyed(&[0xff; 8]));
        }
    }

    /// For a client that never changes the timestamps in a retry.
    pub(crate) fn count_timestamps(&mut self) {
        self.counts_timestamps = self.timestamps != [0; 8];
    }

    pub(super) fn note_restamping(&mut self) {
        if let Some((keyed, restamped)) = self.keyed.as_mut().zip(self.restamped) {
            keyed[0] = restamped;
        }
    }

    /// Whether a matching batch in the log is known to have the leader's timestamps.
    pub fn was_restamped(&self, in_log: Fingerprint) -> bool {
        self.restamped == Some(in_log)
    }

    /// Whether this is a batch at sequence 0 that also matches one with other timestamps.
    pub fn ignores_first_timestamps(&self) -> bool {
        !self.counts_timestamps && self.timestamps != [0; 8]
    }
}

/// Hashes a batch's records as they are parsed.
pub struct Digest {
    records: Context,
    unkeyed: XxHash64,
    first_record: Option<u32>,
    /// Only for a batch at sequence 0.
    timestamps: Option<XxHash64>,
}

impl Digest {
    /// `None` for a batch without a sequence, which is never taken for a retry.
    pub fn of(fields: &Fields) -> Option<Self> {
        (fields.producer_id >= 0 && fields.base_sequence >= 0).then(|| {
            let mut digest = Self {
                records: Context::new(&SHA256),
                unkeyed: XxHash64::with_seed(fields.producer_id.cast_unsigned()),
                first_record: None,
                timestamps: (fields.base_sequence == 0).then(XxHash64::default),
            };
            digest.records.update(&fields.producer_id.to_le_bytes());
            digest.write(&fields.producer_epoch.to_le_bytes());
            digest.write(&fields.base_sequence.to_le_bytes());
            digest
        })
    }

    /// Begins a key, a value, or a header's name or value. `None` for a null.
    pub fn begin_field(&mut self, length: Option<usize>) {
        self.write(&length.map_or(-1, |length| length as i32).to_le_bytes());
    }

    pub fn write(&mut self, bytes: &[u8]) {
        self.records.update(bytes);
        self.unkeyed.write(bytes);
    }

    pub fn end_record(&mut self, timestamp: Timestamp) {
        const NO_FIELDS_LENGTH: i32 = -2;
        self.write(&NO_FIELDS_LENGTH.to_le_bytes());
        self.first_record.get_or_insert_with(|| self.unkeyed.finish() as u32);
        if let Some(timestamps) = &mut self.timestamps {
            timestamps.write(&timestamp.get().to_le_bytes());
        }
    }

    pub fn finish(self) -> Fingerprints {
        let (digest, unkeyed) = (self.records.finish(), self.unkeyed.finish());
        let timestamps = self.timestamps.map_or(0, |hasher| hasher.finish());
        Fingerprints {
            digest: *digest.as_ref().first_chunk().expect("SHA-256 has 32 bytes"),
            timestamps: timestamps.to_le_bytes(),
            first_record: self.first_record.unwrap_or_default(),
            unkeyed: [unkeyed, unkeyed ^ timestamps]
                .map(|hash| Fingerprint::shortened(&hash.to_le_bytes())),
            ..Fingerprints::default()
        }
    }
}
