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
//! share one. The records are reduced to a [digest](super::digest) where they are parsed, and the fingerprint is a
//! keyed hash of that. Feature level 2 had no secret, and its fingerprints are recognised too.

use hawser_format::Octets;
use hawser_model::metadata::ClusterSecret;
use serde::{Deserialize, Serialize};

/// A hash of a batch's records. It has 40 bits, so that the fingerprints of a producer's last five
/// batches fit in its state. Batches without a sequence number have the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint([u8; 5]);

/// The fingerprints under which a batch that a client has sent may be in the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fingerprints {
    digest: [u8; 16],
    /// The hash of the timestamps. 0 unless the batch is at sequence 0.
    timestamps: [u8; 8],
    /// The hash of the stamp and the first record, without its timestamp.
    first_record: u32,
    /// Without the timestamps, and with them. The default, unless the producer may be from level 2.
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
    /// `unkeyed` is level 2's hash of the records.
    pub(super) fn new(
        digest: [u8; 16],
        unkeyed: Option<u64>,
        timestamps: u64,
        first_record: u32,
    ) -> Self {
        let shortened = |hash: u64| Fingerprint::shortened(&hash.to_le_bytes());
        let unkeyed = unkeyed.map(|it| [it, it ^ timestamps].map(shortened)).unwrap_or_default();
        let timestamps = timestamps.to_le_bytes();
        Self { digest, timestamps, first_record, unkeyed, ..Self::default() }
    }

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

    /// Whether [`Self::key_with`] has something left to do.
    pub(super) fn lack_key(&self) -> bool {
        self.keyed.is_none() && self.digest != [0; 16]
    }

    pub fn key_with(&mut self, secret: &ClusterSecret) {
        if self.lack_key() {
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

    /// Takes the place of another kind of fingerprint of the same batch.
    pub(super) fn replace(&mut self, other: Self) {
        *self = Self { counts_timestamps: self.counts_timestamps, ..other };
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
