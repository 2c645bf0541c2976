//! Answers that are the same for every client, kept already encoded.
//!
//! After a failover thousands of clients ask the same question at once.
//!
//! # Invariant
//!
//! It is emptied whenever the metadata changes in more than log start offsets, so what it holds is
//! what would be said afresh.

use std::collections::BTreeMap;

use bytes::Bytes;
use hawser_protocol::kafka::Response;

use super::describe::{Question, describe};
use crate::Broker;

const MOST_BYTES: usize = 16 << 20;
const MOST_ANSWERS: usize = 256;

#[derive(Default)]
pub struct MetadataCache {
    /// By the request's version, and what it asks.
    answers: BTreeMap<(i16, Question), Bytes>,
    bytes: usize,
}

impl MetadataCache {
    pub fn clear(&mut self) {
        *self = Self::default();
    }

    fn keep(&mut self, key: (i16, Question), answer: Bytes) {
        if self.bytes > MOST_BYTES || self.answers.len() >= MOST_ANSWERS {
            self.clear();
        }
        self.bytes += answer.len();
        self.answers.insert(key, answer);
    }
}

pub fn answer(broker: &mut Broker, version: i16, question: Question) -> Bytes {
    let key = (version, question);
    if let Some(known) = broker.metadata_cache.answers.get(&key) {
        return known.clone();
    }
    let response = Response::from(describe(broker, &key.1, &BTreeMap::new()));
    let answer = response.encode_body(version).expect("it sets no field that a version lacks");
    broker.metadata_cache.keep(key, answer.clone());
    answer
}
