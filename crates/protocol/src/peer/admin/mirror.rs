//! What operators and brokers ask the controller about a mirror.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hawser_model::metadata::{Acl, Cut, Halt, Mirror, Permits, Source, SourceTopicId};
use hawser_model::{LeaderEpoch, NodeId, Offset, PartitionId, ProducerId, TransactionSerial};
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
    /// From a broker: the same source, with its secrets sealed anew. Ignored unless the mirror has `old`, or if it
    /// would unseal them.
    Reseal {
        old: Box<Source>,
        new: Box<Source>,
    },
    /// From a broker: see [`hawser_model::metadata::Findings::faults`].
    Fault(BTreeMap<String, String>),
    /// From that broker: see [`hawser_model::metadata::Findings::troubles`].
    Trouble {
        broker: NodeId,
        activities: Vec<String>,
    },
    /// From a broker: see [`hawser_model::metadata::Findings::strays`].
    Strays(BTreeMap<String, (u32, Offset)>),
    /// From a broker: the source hides these transactions, since they have lost a batch.
    Hide(BTreeSet<(ProducerId, TransactionSerial)>),
    /// From a broker: see [`hawser_model::metadata::Origin::cuts`]. By the id that each topic has at the source.
    #[serde(skip)]
    Cuts(BTreeMap<SourceTopicId, Vec<Cut>>),
    /// Leaves these copied transactions to an operator, unless they are in doubt or hidden already.
    Doubt(Vec<Doubted>),
    /// The look at the source after the promotion has found this to be missing.
    Conclude(Vec<String>),
    /// A reversal's plan has shown the operator that the topics with these ids would lose that much.
    Show {
        topics: Vec<SourceTopicId>,
        losses: Vec<Unshared>,
    },
    /// That run of a reversal makes the topics with these ids read-only, unless they lose more than was shown.
    Close {
        run: u64,
        topics: Vec<SourceTopicId>,
        #[serde(default)]
        losses: Vec<Unshared>,
    },
    /// It gives up, and makes those that it has closed writable again.
    Reopen {
        run: u64,
    },
    /// It sets them aside, so that the mirror copies them afresh, and removes those rights and quotas.
    Discard {
        run: u64,
        revoked: Permits,
    },
}

/// Committed transactions of a partition that may lack parts in others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubted {
    /// The id that the topic has here.
    pub topic: SourceTopicId,
    pub partition: u32,
    /// See [`hawser_model::metadata::Doubts::transactions`].
    pub transactions: Vec<(ProducerId, Range<Offset>)>,
}

/// Offsets of a partition that the other site cannot be shown to have got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unshared {
    /// The id that the topic has here.
    pub topic: SourceTopicId,
    pub partition: u32,
    pub offsets: Range<Offset>,
}

/// What a promotion has judged. It is refused if any of this has changed since.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Judged {
    pub is_running: bool,
    /// How many partitions have halted, by the id that each copy has here. The forks count its partitions.
    pub halts: Vec<(SourceTopicId, u32)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutOver {
    /// See [`hawser_model::metadata::Origin::forks`]. By the topic's name.
    pub forks: BTreeMap<String, Vec<Offset>>,
    /// Those of [`Permits::bans`] that are to be undone here.
    pub lifted: Vec<Acl>,
    pub judged: Option<Judged>,
    /// See [`hawser_model::metadata::Findings::missing`].
    pub missing: Option<Vec<String>>,
    /// See [`hawser_model::metadata::Origin::tails`]. By the topic's name.
    #[serde(default)]
    pub tails: BTreeMap<String, BTreeSet<u64>>,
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
        20 Fault(faults: BTreeMap<String, String>) [since 5], 21 Conclude(missing: Vec<String>) [since 5],
        22 Close { 0 run: u64, 1 topics: Vec<SourceTopicId>, 2 losses: Vec<Unshared> [since 6] } [since 5],
        23 Reopen { 0 run: u64 } [since 5], 24 Discard { 0 run: u64, 1 revoked: Permits } [since 5],
        25 Trouble { 0 broker: NodeId, 1 activities: Vec<String> } [since 5],
        30 Reseal { 0 old: Box<Source>, 1 new: Box<Source> } [since 5],
        31 Show { 0 topics: Vec<SourceTopicId>, 1 losses: Vec<Unshared> } [since 6],
        32 Strays(topics: BTreeMap<String, (u32, Offset)>) [since 6],
        33 Hide(torn: BTreeSet<(ProducerId, TransactionSerial)>) [since 6],
        140 Cuts(topics: BTreeMap<SourceTopicId, Vec<Cut>>) [since 7], 141 Doubt(partitions: Vec<Doubted>) [since 7],
    }
    struct Doubted { 0 topic: SourceTopicId, 1 partition: u32, 2 transactions: Vec<(ProducerId, Range<Offset>)> }
    struct Unshared { 0 topic: SourceTopicId, 1 partition: u32, 2 offsets: Range<Offset> }
    struct CutOver {
        0 forks: BTreeMap<String, Vec<Offset>>, 1 lifted: Vec<Acl>,
        2 judged: Option<Judged> [since 5, ignorable], 3 missing: Option<Vec<String>> [since 5, ignorable],
        4 tails: BTreeMap<String, BTreeSet<u64>> [since 5, ignorable],
    }
    struct Judged { 0 is_running: bool, 1 halts: Vec<(SourceTopicId, u32)> }
    struct SourceTopic {
        0 name: String, 1 id: SourceTopicId, 2 partitions: u32, 3 configs: BTreeMap<String, String>,
        4 trimmed: BTreeSet<u32>,
    }
}
