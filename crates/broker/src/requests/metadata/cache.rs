//! Caches encoded Metadata responses that are the same for every client, because after a failover
//! thousands of clients send the same request at once.
//!
//! # Invariant
//!
//! The cache is cleared whenever the metadata changes in anything but log start offsets, so a
//! cached response always equals a newly built one.

use std::collections::BTreeMap;

use bytes::Bytes;
use hawser_model::NodeId;
use hawser_protocol::kafka::Response;

use super::describe::{Question, describe};
use crate::view::View;

const MOST_BYTES: usize = 16 << 20;
const MOST_ANSWERS: usize = 256;

#[derive(Default)]
pub struct MetadataCache {
    /// Keyed by the request's version and topics, and the brokers that are listed although they are down.
    answers: BTreeMap<(i16, Question, Vec<NodeId>), Bytes>,
    bytes: usize,
}

impl MetadataCache {
    pub fn answer(
        &mut self,
        view: &View,
        version: i16,
        question: Question,
        departed: Vec<NodeId>,
    ) -> Bytes {
        let key = (version, question, departed);
        if let Some(known) = self.answers.get(&key) {
            return known.clone();
        }
        let response = Response::from(describe(view, &key.1, &key.2, &BTreeMap::new()));
        let answer = response.encode_body(version).expect("it sets no field that a version lacks");
        if self.bytes > MOST_BYTES || self.answers.len() >= MOST_ANSWERS {
            *self = Self::default();
        }
        self.bytes += answer.len();
        self.answers.insert(key, answer.clone());
        answer
    }
}
