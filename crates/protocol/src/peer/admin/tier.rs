//! What brokers tell the controller about tiered storage.

use std::time::Duration;

use hawser_model::metadata::{ManifestName, Tiered, TopicFolder};
use hawser_model::{LeaderEpoch, PartitionId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TierChange {
    Advance(Box<TierProposal>),
    /// A dropped folder is empty.
    Purged(TopicFolder),
}

/// A leader's proposal to replace its partition's pointer, if that still names `base`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TierProposal {
    pub partition: PartitionId,
    pub epoch: LeaderEpoch,
    pub base: Option<ManifestName>,
    pub tiered: Tiered,
}

/// How far the uploads of the partitions that one broker leads have come. The broker works this out
/// without the object store, so it is right while that is down.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadLag {
    /// The size of the retained records in the object store.
    pub uploaded_bytes: u64,
    /// About how much is committed and not uploaded.
    pub pending_bytes: u64,
    /// The longest that an upload has been due.
    pub overdue: Duration,
    /// What went wrong, if a command to the store has failed lately.
    pub failure: Option<String>,
}

hawser_format::schema! {
    enum TierChange { 0 Advance(proposal: Box<TierProposal>), 1 Purged(folder: TopicFolder) }
    struct TierProposal {
        0 partition: PartitionId, 1 epoch: LeaderEpoch, 2 base: Option<ManifestName>,
        3 tiered: Tiered,
    }
    struct UploadLag {
        0 uploaded_bytes: u64, 1 pending_bytes: u64, 2 overdue: Duration, 3 failure: Option<String>,
    }
}
