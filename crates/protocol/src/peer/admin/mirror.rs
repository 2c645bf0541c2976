//! What operators and brokers ask the controller about a mirror.

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::metadata::{Acl, Halt, Mirror, Permits, SourceTopicId};
use hawser_model::{LeaderEpoch, Offset, PartitionId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MirrorChange {
    Create(Box<Mirror>),
    Pause,
    /// Also lets the partitions that have halted try again.
    Resume,
    /// Ends the copying, and makes all of the mirror's topics writable at once.
    Promote(CutOver),
    /// Forgets the mirror and its secrets. Its topics stay as they are.
    Delete,
    /// From a broker: creates, grows or alters the copies of these topics.
    Follow(Vec<SourceTopic>),
    /// From the leaders of these partitions, in these epochs.
    Halt(Vec<(PartitionId, (LeaderEpoch, Halt))>),
    /// From a broker: the source has these ACLs and quotas now.
    Permit(Permits),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutOver {
    /// See [`hawser_model::metadata::Origin::forks`]. By the topic's name.
    pub forks: BTreeMap<String, Vec<Offset>>,
    /// Those of [`Permits::bans`] that are to be undone here.
    pub lifted: Vec<Acl>,
}

/// What a topic's copy is to be like.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceTopic {
    pub name: String,
    pub id: SourceTopicId,
    pub partitions: u32,
    pub configs: BTreeMap<String, String>,
    /// See [`hawser_model::metadata::Origin::trimmed`].
    pub trimmed: BTreeSet<u32>,
}

hawser_format::schema! {
    enum MirrorChange {
        0 Create(mirror: Box<Mirror>), 1 Pause, 2 Resume,
        3 Promote(cut_over: CutOver), 4 Delete,
        5 Follow(topics: Vec<SourceTopic>),
        6 Halt(halts: Vec<(PartitionId, (LeaderEpoch, Halt))>), 7 Permit(permits: Permits),
    }
    struct CutOver { 0 forks: BTreeMap<String, Vec<Offset>>, 1 lifted: Vec<Acl> }
    struct SourceTopic {
        0 name: String, 1 id: SourceTopicId, 2 partitions: u32, 3 configs: BTreeMap<String, String>,
        4 trimmed: BTreeSet<u32>,
    }
}
