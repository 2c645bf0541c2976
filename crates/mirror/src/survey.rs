//! What a cluster says about its topics and groups, when it is asked over Kafka's protocol.

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::metadata::SourceTopicId;
use hawser_model::{LeaderEpoch, NodeId, Offset};
use hawser_protocol::kafka::messages::MetadataResponse;
use serde::{Deserialize, Serialize};

/// An isolation level of Hawser's own. It reads open and aborted transactions, but none that a loss has torn or left
/// in doubt, since their markers would pass for the truth in a copy.
pub const READ_FOR_MIRROR: i8 = -1;

/// Topics by name.
pub type Catalog = BTreeMap<String, ListedTopic>;
/// A group's offsets, each with its metadata, by topic and partition. A share group's starts have none.
pub type GroupOffsets = BTreeMap<String, BTreeMap<u32, (Offset, Option<String>)>>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListedTopic {
    pub id: SourceTopicId,
    pub is_internal: bool,
    /// By partition. `None` for one that is offline.
    pub leaders: Vec<Option<(NodeId, LeaderEpoch)>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    pub topics: BTreeMap<String, SurveyedTopic>,
    pub groups: BTreeMap<String, GroupOffsets>,
    /// Why some of the groups may be missing.
    pub groups_failure: Option<String>,
    /// What may be missing without such a reason, since no answer to this user would tell.
    #[serde(default)]
    pub blind_spots: Vec<String>,
    /// The groups that the mirror is to copy, and whose members could not work here.
    #[serde(default)]
    pub unserved_groups: BTreeMap<String, GroupKind>,
    /// For each share group, how many records it has finished beyond its starts, if that is known. Only a survey for a
    /// promotion asks.
    #[serde(default)]
    pub finished_early: BTreeMap<String, Option<u64>>,
    /// The groups with offsets in a transaction that is not over. Only a survey for a promotion asks for those.
    pub pending: BTreeSet<String>,
    /// Why the topics and their leaders may be out of date.
    pub doubt: Option<String>,
    /// Why the copy's configs, ACLs or quotas are not those of this source, if they should be.
    pub settings_problem: Option<String>,
}

/// The kinds of groups that cannot go on here as they are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum GroupKind {
    Share,
    /// A share group whose configs differ here, in this way.
    OtherConfigs(String),
    Streams,
}

impl GroupKind {
    /// By the protocol type in ListGroups.
    pub fn of(protocol_type: &str) -> Option<Self> {
        match protocol_type {
            "share" => Some(Self::Share),
            "streams" => Some(Self::Streams),
            _ => None,
        }
    }

    pub fn describe(&self, group: &str) -> String {
        let group = hawser_model::text::escape_line(group);
        match self {
            Self::Share => format!(
                "the share group {group} is left behind, with its state, since this cluster serves none; \
                 `mirror promote` needs --leave-group for it"
            ),
            Self::OtherConfigs(how) => format!(
                "the share group {group} may act otherwise than at the source: {}; unless the mirror copies its \
                 configs, set them here, or give `mirror promote` --leave-group for it",
                hawser_model::text::escape_line(how)
            ),
            Self::Streams => format!(
                "the Streams group {group} brings only its offsets, and its application must change to \
                 group.protocol=classic; `mirror promote` needs --leave-group for it"
            ),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SurveyedTopic {
    pub id: SourceTopicId,
    /// By partition. `None` for one whose leader gave no answer.
    pub ends: Vec<Option<End>>,
    /// The same for the log start offsets.
    pub starts: Vec<Option<Offset>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct End {
    pub high_watermark: Offset,
    pub has_open_transaction: bool,
    /// How many offsets the log has beyond that. Under `min.insync.replicas`, Kafka acknowledges `acks=1` and holds them back.
    #[serde(default)]
    pub uncommitted: u64,
    /// It is asked for after the high watermark, and before the log's end.
    #[serde(default)]
    pub last_stable: Offset,
}

impl Survey {
    /// What it could not see, besides single partitions.
    pub fn unknowns(&self) -> impl Iterator<Item = String> {
        let groups = self
            .groups_failure
            .iter()
            .map(|why| format!("some groups could not be compared: {why}"));
        self.doubt
            .iter()
            .map(|why| format!("the source's leaders are in doubt: {why}"))
            .chain(groups)
    }

    /// Whether it shows all that an earlier survey did, and nothing else. Retention may have gone on.
    pub fn repeats(&self, earlier: &Self) -> bool {
        let [now, then] =
            [self, earlier].map(|it| it.topics.iter().map(|(name, it)| (name, it.id, &it.ends)));
        now.eq(then)
            && (&self.groups, &self.settings_problem)
                == (&earlier.groups, &earlier.settings_problem)
            && self.unknowns().eq(earlier.unknowns())
    }

    pub fn start(&self, topic: &str, index: u32) -> Option<Offset> {
        *self.topics.get(topic)?.starts.get(index as usize)?
    }

    pub fn end(&self, topic: &str, index: u32) -> Option<End> {
        *self.topics.get(topic)?.ends.get(index as usize)?
    }

    /// An offset beyond the log's end counts as that end, since its copy does.
    pub fn committed(&self, group: &str, topic: &str, index: u32) -> Option<Offset> {
        let (offset, _) = self.groups.get(group)?.get(topic)?.get(&index)?;
        Some(self.end(topic, index).map_or(*offset, |end| end.high_watermark.min(*offset)))
    }
}

/// Only a Hawser cluster's id, as a mirror knows it, has a second part.
pub fn is_hawser(cluster: &str) -> bool {
    cluster.contains('/')
}

/// The isolation level at which a mirror fetches from that cluster.
pub fn isolation_at(cluster: &str) -> i8 {
    if is_hawser(cluster) { READ_FOR_MIRROR } else { 0 }
}

/// Leaves out the topics that come with an error, or without an id.
pub fn catalog_of(metadata: MetadataResponse) -> Catalog {
    let usable =
        metadata.topics.into_iter().filter(|it| it.error_code == 0 && !it.topic_id.is_nil());
    let listed = usable.filter_map(|topic| {
        let mut leaders = vec![None; topic.partitions.len()];
        for it in &topic.partitions {
            let leader =
                NodeId::from_wire(*it.leader_id).zip(LeaderEpoch::from_wire(it.leader_epoch));
            *leaders.get_mut(usize::try_from(it.partition_index).ok()?)? = leader;
        }
        let (id, is_internal) = (topic.topic_id.into(), topic.is_internal);
        Some((topic.name?.to_string(), ListedTopic { id, is_internal, leaders }))
    });
    listed.collect()
}
