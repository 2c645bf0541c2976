//! The memory that fetch sessions have been granted, in all and for each client.
//!
//! # Invariant
//!
//! A client grows to at most three quarters of what the others have left, so some is left for the next.

use std::collections::BTreeMap;

use crate::requests::connections::Payer;

/// A client may hold this many times as much as stays free.
const HELD_PER_FREE: usize = 3;

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Memory {
    total_bytes: usize,
    bytes_of: BTreeMap<Payer, usize>,
}

impl Memory {
    /// Changes one of the client's grants to `bytes`, unless that is more and does not fit the limit.
    pub fn regrant(
        &mut self,
        payer: &Payer,
        granted_bytes: &mut usize,
        bytes: usize,
        limit_bytes: usize,
    ) -> bool {
        if bytes == *granted_bytes {
            return true;
        }
        let total = self.total_bytes - *granted_bytes + bytes;
        let own = self.bytes_of.get(payer).unwrap_or(&0) - *granted_bytes + bytes;
        if bytes > *granted_bytes && own > HELD_PER_FREE * limit_bytes.saturating_sub(total) {
            return false;
        }
        (self.total_bytes, *granted_bytes) = (total, bytes);
        match own {
            0 => self.bytes_of.remove(payer),
            _ => self.bytes_of.insert(payer.clone(), own),
        };
        true
    }
}
