//! Issues producer ids that are unique, and that no client can guess.
//!
//! A client that knew an id before its producer used it could write in that producer's name, or
//! fence it.
//!
//! # Invariant
//!
//! An id's serial number is a keyed permutation of a counter. So one process never issues the same
//! id twice, and its ids reveal nothing about the next. The key never leaves the process. Another
//! process is given another range of ids when it registers.

use std::fmt;

use hawser_model::metadata::Cluster;
use hawser_model::{ProducerId, ProducerRange};
use siphasher::sip::SipHasher;

/// The last ids of a process's range are reserved for transactional ids whose producer epochs
/// run out, because their producers cannot be sent to another broker.
const RESERVED_IDS: u32 = 1 << 24;

/// The number of Feistel rounds, as in FF1, the standard cipher for small domains.
const ROUNDS: u8 = 10;

/// The secret key of the permutation, drawn at random each time that a process starts.
#[derive(Clone, Copy)]
pub struct ProducerIdKey(pub [u8; 16]);

impl fmt::Debug for ProducerIdKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ProducerIdKey(secret)")
    }
}

pub struct ProducerIds {
    hasher: SipHasher,
    issued: u32,
}

impl ProducerIds {
    pub fn new(key: ProducerIdKey) -> Self {
        Self { hasher: SipHasher::new_with_key(&key.0), issued: 0 }
    }

    pub fn issue(&mut self, range: ProducerRange, cluster: &Cluster) -> ProducerId {
        self.issued += 1;
        ProducerId::issued_by(
            range,
            cluster.reused_names().since_base(range),
            self.permute(self.issued),
        )
    }

    pub fn has_ids_left(&self) -> bool {
        self.issued < u32::MAX - RESERVED_IDS
    }

    /// A Feistel network: each round can be undone, so no two counters give the same result.
    fn permute(&self, counter: u32) -> u32 {
        let (mut left, mut right) = ((counter >> 16) as u16, counter as u16);
        for round in 0..ROUNDS {
            let [high, low] = right.to_be_bytes();
            (left, right) = (right, left ^ self.hasher.hash(&[round, high, low]) as u16);
        }
        u32::from(left) << 16 | u32::from(right)
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::Set;

    use super::*;

    /// This many random 32-bit numbers would contain about ten collisions.
    #[test]
    fn no_id_comes_twice_and_none_is_as_small_as_kafkas() {
        let (mut ids, cluster) = (ProducerIds::new(ProducerIdKey([7; 16])), Cluster::default());
        let issued: Set<_> =
            (0..300_000).map(|_| ids.issue(ProducerRange::new(0), &cluster).to_wire()).collect();
        assert_eq!(issued.len(), 300_000);
        assert!(issued.iter().all(|id| *id >= 1 << 62));
    }
}
