//! A budget of memory for fetches, and what each client has of it.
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

/// What one session or response has been granted. It must be given to [`Memory::release`].
#[derive(Debug)]
pub struct Grant {
    payer: Payer,
    bytes: usize,
}

impl Grant {
    pub fn empty(payer: Payer) -> Self {
        Self { payer, bytes: 0 }
    }

    pub fn payer(&self) -> &Payer {
        &self.payer
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

impl Memory {
    /// Returns false, and changes nothing, if the grant would grow and not fit the limit.
    pub fn resize(&mut self, grant: &mut Grant, bytes: usize, limit_bytes: usize) -> bool {
        if bytes == grant.bytes {
            return true;
        }
        let total = self.total_bytes - grant.bytes + bytes;
        let own = self.bytes_of.get(&grant.payer).unwrap_or(&0) - grant.bytes + bytes;
        if bytes > grant.bytes && own > HELD_PER_FREE * limit_bytes.saturating_sub(total) {
            return false;
        }
        (self.total_bytes, grant.bytes) = (total, bytes);
        match own {
            0 => self.bytes_of.remove(&grant.payer),
            _ => self.bytes_of.insert(grant.payer.clone(), own),
        };
        true
    }

    pub fn release(&mut self, grant: &mut Grant) {
        self.resize(grant, 0, 0);
    }
}
