//! Remembers which passwords have been found right, so that a client that comes back costs no PBKDF2.
//!
//! # Invariant
//!
//! It keeps only a keyed hash of each password together with the credential that it matched, and
//! only in memory. So an entry means nothing once that credential has been changed or removed.

use std::collections::BTreeSet;
use std::sync::Mutex;

use hawser_model::metadata::{ClusterSecret, Credential};

use crate::Secret;

/// At least this many of the passwords hashed last are remembered, and at most twice as many.
const GENERATION: usize = 100_000;

pub struct Verified {
    key: ClusterSecret,
    /// The current generation, and the one before.
    tags: Mutex<[BTreeSet<[u8; 16]>; 2]>,
}

impl Verified {
    pub fn new(random: [u8; 16]) -> Self {
        Self { key: ClusterSecret::new(random), tags: Mutex::default() }
    }

    pub fn insert(&self, credential: &Credential, password: &Secret) {
        let (tag, mut tags) =
            (self.tag(credential, password), self.tags.lock().expect("nothing panics in it"));
        if tags[0].insert(tag) && tags[0].len() == GENERATION {
            tags[1] = std::mem::take(&mut tags[0]);
        }
    }

    pub fn contains(&self, credential: &Credential, password: &Secret) -> bool {
        let tag = self.tag(credential, password);
        self.tags.lock().expect("nothing panics in it").iter().any(|it| it.contains(&tag))
    }

    fn tag(&self, credential: &Credential, password: &Secret) -> [u8; 16] {
        let iterations = credential.iterations.get().to_le_bytes();
        let Credential { stored_key, salt, .. } = credential;
        self.key.hash("verified password", &[stored_key, salt, &iterations, password.expose()])
    }
}
