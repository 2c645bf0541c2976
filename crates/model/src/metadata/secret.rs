//! The key of the hashes that no client may be able to compute.
//!
//! # Invariant
//!
//! The controllers draw the secret once, and it never changes. It is never logged, and nothing that
//! a client is sent reveals it.

use std::fmt;
use std::hash::Hasher;

use hawser_format::Octets;
use siphasher::sip128::{Hasher128, SipHasher};

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ClusterSecret([u8; 16]);

impl ClusterSecret {
    pub const fn new(random: [u8; 16]) -> Self {
        Self(random)
    }

    /// SipHash-2-4 of the parts. Hashes for different purposes reveal nothing about each other.
    /// They are stored, so this function must never change.
    pub fn hash(&self, purpose: &str, parts: &[&[u8]]) -> [u8; 16] {
        let mut hasher = SipHasher::new_with_key(&self.0);
        for part in [purpose.as_bytes()].iter().chain(parts) {
            hasher.write(&(part.len() as u64).to_le_bytes());
            hasher.write(part);
        }
        hasher.finish128().as_bytes()
    }
}

impl fmt::Debug for ClusterSecret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ClusterSecret(..)")
    }
}

hawser_format::schema! { converted ClusterSecret(Octets<16>) }

impl From<&ClusterSecret> for Octets<16> {
    fn from(secret: &ClusterSecret) -> Self {
        Self(secret.0)
    }
}

impl From<Octets<16>> for ClusterSecret {
    fn from(octets: Octets<16>) -> Self {
        Self(octets.0)
    }
}
