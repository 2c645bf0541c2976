//! Which of a user's credentials one listener takes, by Kafka's protocol and over HTTP alike.
//!
//! # Invariant
//!
//! A credential for a SCRAM mechanism that is not offered lets nobody in, unless no SCRAM mechanism is
//! offered at all. `hawser user set` stores one for each mechanism, while Kafka's tools replace or remove
//! only the one that they are told to.

use std::collections::BTreeSet;

use hawser_model::metadata::ScramHash;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mechanism {
    Scram(ScramHash),
    Plain,
    OAuthBearer,
}

impl Mechanism {
    pub const ALL: [Self; 4] = [
        Self::Scram(ScramHash::Sha256),
        Self::Scram(ScramHash::Sha512),
        Self::Plain,
        Self::OAuthBearer,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Scram(ScramHash::Sha256) => "SCRAM-SHA-256",
            Self::Scram(ScramHash::Sha512) => "SCRAM-SHA-512",
            Self::Plain => "PLAIN",
            Self::OAuthBearer => "OAUTHBEARER",
        }
    }

    pub fn takes_password(&self) -> bool {
        *self != Self::OAuthBearer
    }

    pub fn hash(&self) -> Option<ScramHash> {
        if let Self::Scram(hash) = self { Some(*hash) } else { None }
    }

    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|known| known.name().eq_ignore_ascii_case(name))
    }
}

#[derive(Clone, Debug, Default)]
pub struct Offer {
    mechanisms: BTreeSet<Mechanism>,
    /// Those of this listener's SCRAM mechanisms or, if it has none, of the node's other listeners.
    pub(crate) hashes: BTreeSet<ScramHash>,
}

impl Offer {
    pub fn new(own: &BTreeSet<Mechanism>, of_node: &BTreeSet<Mechanism>) -> Self {
        let hashes = |it: &BTreeSet<_>| BTreeSet::from_iter(it.iter().filter_map(Mechanism::hash));
        let hashes = [own, of_node].map(hashes).into_iter().find(|it| !it.is_empty());
        Self { mechanisms: own.clone(), hashes: hashes.unwrap_or_default() }
    }

    /// Empty if only certificates are accepted, or nothing is asked for.
    pub fn mechanisms(&self) -> &BTreeSet<Mechanism> {
        &self.mechanisms
    }
}
