//! Caches encoded Metadata responses that are the same for every client, because after a failover
//! thousands of clients send the same request at once.
//!
//! # Invariant
//!
//! The cache is cleared whenever the metadata changes in anything but log start offsets, so a
//! cached response always equals a newly built one.

use std::collections::BTreeMap;

use bytes::Bytes;
use hawser_protocol::kafka::Response;

use super::describe::{Audience, Question, describe};
use crate::view::View;

const MOST_BYTES: usize = 16 << 20;
const MOST_ANSWERS: usize = 256;
pub const ENCODES: &str = "it sets no field that a version lacks";

/// A request's version and topics, and whom its answer is for.
pub type Key = (i16, Question, Audience);

#[derive(Default)]
pub struct MetadataCache {
    answers: BTreeMap<Key, Bytes>,
    bytes: usize,
}

impl MetadataCache {
    pub fn get(&self, key: &Key) -> Option<Bytes> {
        self.answers.get(key).cloned()
    }

    pub fn build(&mut self, view: &View, key: Key) -> Bytes {
        let response = Response::from(describe(view, &key.1, &key.2, &BTreeMap::new()));
        let answer = response.encode_body(key.0).expect(ENCODES);
        self.insert(key, answer.clone());
        answer
    }

    pub fn insert(&mut self, key: Key, answer: Bytes) {
        if self.bytes > MOST_BYTES || self.answers.len() >= MOST_ANSWERS {
            *self = Self::default();
        }
        self.bytes += answer.len();
        self.answers.insert(key, answer);
    }
}
