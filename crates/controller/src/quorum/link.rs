//! Messages between controllers, tied to one run of each.
//!
//! # Invariant
//!
//! A message is accepted only if it echoes a token that the receiver drew after it first heard
//! from the sender's present run. So an acknowledgement from before a restart, which the disk may
//! no longer honour, is never counted after the restart is known; and a report is never older
//! than the run that reads it.

use std::collections::BTreeMap;

use bytes::Bytes;
use hawser_model::{FeatureLevel, FeatureLevels, Instant, MetadataLogId, Nonce};
use rand::Rng;

use super::message::Body;

pub struct Envelope {
    boot: Nonce,
    token: Nonce,
    echo: Option<Nonce>,
    pub metadata_log_id: Option<MetadataLogId>,
    pub body: Body,
    /// The feature levels that the sender supports.
    levels: FeatureLevels,
    /// Those in the sender's own file.
    topic_defaults: Option<BTreeMap<String, String>>,
    /// The sender's store has stalled.
    is_stalled: bool,
    /// It has no space to grow.
    is_full: bool,
}

/// Our end of the link with one other controller.
pub struct Link {
    our_boot: Nonce,
    our_token: Nonce,
    their_boot: Option<Nonce>,
    their_token: Option<Nonce>,
    pub their_levels: Option<FeatureLevels>,
    pub their_topic_defaults: Option<BTreeMap<String, String>>,
    pub last_heard: Option<Instant>,
    /// The other said last that its store has stalled.
    pub is_stalled: bool,
    pub is_full: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Admission {
    Accepted,
    /// The sender does not know our token yet. Any message to it will tell it.
    Stale,
    /// As stale, and nothing that was known of the sender's log holds any longer.
    Restarted,
}

impl Link {
    pub fn new(our_boot: Nonce) -> Self {
        Self {
            our_boot,
            our_token: our_boot,
            their_boot: None,
            their_token: None,
            their_levels: None,
            their_topic_defaults: None,
            last_heard: None,
            is_stalled: false,
            is_full: false,
        }
    }

    pub fn seal(
        &self,
        metadata_log_id: Option<MetadataLogId>,
        body: Body,
        topic_defaults: &BTreeMap<String, String>,
        (is_stalled, is_full): (bool, bool),
        level: FeatureLevel,
    ) -> Bytes {
        let (boot, token, echo) = (self.our_boot, self.our_token, self.their_token);
        let (levels, topic_defaults) = (FeatureLevels::SUPPORTED, Some(topic_defaults.clone()));
        let envelope = Envelope {
            boot,
            token,
            echo,
            metadata_log_id,
            body,
            levels,
            topic_defaults,
            is_stalled,
            is_full,
        };
        hawser_format::encode(&envelope, level)
    }

    /// The other has died. What it sent before that must not make it look alive.
    pub fn sever(&mut self, rng: &mut impl Rng) {
        self.renew_token(rng);
        self.last_heard = None;
    }

    /// From now on only what the other sends after our next message is accepted.
    pub fn renew_token(&mut self, rng: &mut impl Rng) {
        self.our_token = Nonce::new(rng.random());
    }

    pub fn admit(&mut self, now: Instant, envelope: &Envelope, rng: &mut impl Rng) -> Admission {
        self.their_token = Some(envelope.token);
        if self.their_boot.replace(envelope.boot) != Some(envelope.boot) {
            self.our_token = Nonce::new(rng.random());
            self.their_levels = None;
            return Admission::Restarted;
        }
        if envelope.echo != Some(self.our_token) {
            return Admission::Stale;
        }
        (self.last_heard, self.their_levels) = (Some(now), Some(envelope.levels));
        self.their_topic_defaults.clone_from(&envelope.topic_defaults);
        (self.is_stalled, self.is_full) = (envelope.is_stalled, envelope.is_full);
        Admission::Accepted
    }
}

hawser_format::schema! {
    struct Envelope {
        0 boot: Nonce, 1 token: Nonce, 2 echo: Option<Nonce>,
        3 metadata_log_id: Option<MetadataLogId>, 4 body: Body, 5 levels: FeatureLevels,
        6 topic_defaults: Option<BTreeMap<String, String>> [optional],
        7 is_stalled: bool [optional], 20 is_full: bool [optional],
    }
}
