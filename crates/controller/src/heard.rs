//! What the controllers tell each other about themselves.

use std::collections::BTreeMap;

use hawser_model::{FeatureLevels, NodeId};

/// The controllers that are neither silent nor stalled, and this one.
pub type HeardControllers = Vec<HeardController>;

/// What a controller's build supports, and what its file says.
pub struct HeardController {
    pub id: NodeId,
    pub levels: FeatureLevels,
    /// `None` for another controller, while the cluster is below feature level 3.
    pub topic_defaults: Option<BTreeMap<String, String>>,
}
