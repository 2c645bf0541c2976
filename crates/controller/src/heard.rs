//! What the controllers tell each other about themselves.

use std::collections::BTreeMap;

use hawser_model::{FeatureLevels, NodeId};

/// The controllers that are neither silent nor stalled, and this one.
pub type HeardControllers = Vec<HeardController>;

/// What a controller's build supports, and what its file says.
pub struct HeardController {
    pub id: NodeId,
    pub levels: FeatureLevels,
    /// `None` if it has not told them.
    pub topic_defaults: Option<BTreeMap<String, String>>,
    /// Its store has no space to grow.
    pub is_full: bool,
}

pub fn full_controllers(heard: &HeardControllers) -> Vec<NodeId> {
    heard.iter().filter(|it| it.is_full).map(|it| it.id).collect()
}
