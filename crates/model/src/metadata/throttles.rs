//! Replication throttles: an operator's limits on the rate at which requested moves copy old
//! records.
//!
//! # Invariant
//!
//! A throttle is never zero and never applies to live replication, so a throttled move still ends.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

use crate::NodeId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Flow {
    /// From this broker to others.
    Out,
    /// From other brokers to this one.
    In,
    BetweenDisks,
}

/// Sets one throttle, or removes it if `bytes_per_second` is `None`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Throttle {
    /// `None` stands for every broker that has no throttle of its own.
    pub broker: Option<NodeId>,
    pub flow: Flow,
    pub bytes_per_second: Option<NonZeroU64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Throttles(BTreeMap<(Option<NodeId>, Flow), NonZeroU64>);

hawser_format::schema! { newtype Throttles(BTreeMap<(Option<NodeId>, Flow), NonZeroU64>) }

impl Throttles {
    pub fn apply(&mut self, Throttle { broker, flow, bytes_per_second }: Throttle) {
        match bytes_per_second {
            Some(cap) => self.0.insert((broker, flow), cap),
            None => self.0.remove(&(broker, flow)),
        };
    }

    pub(super) fn count(&self) -> usize {
        self.0.len()
    }

    /// The throttle that was set on exactly this broker, or as the default.
    pub fn set_on(&self, broker: Option<NodeId>, flow: Flow) -> Option<NonZeroU64> {
        self.0.get(&(broker, flow)).copied()
    }

    pub fn in_force(&self, broker: NodeId, flow: Flow) -> Option<NonZeroU64> {
        self.set_on(Some(broker), flow).or(self.set_on(None, flow))
    }
}
