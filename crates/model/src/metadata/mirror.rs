//! Mirrors, which copy topics from another cluster at the same offsets.
//!
//! # Invariant
//!
//! A topic has its [`Origin`] from the decision that creates it, and is read-only until one later
//! decision promotes it. A reversal closes writable topics, but with an id that no source's topic
//! has. So no log has a client's record before a copied one.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::{Doubts, Loss, ManifestName, Permits, TopicFolder};
use crate::{
    FeatureLevel, MetadataLogId, NodeId, Offset, ProducerId, SettingValue, TopicId, TopicSetting,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mirror {
    pub name: String,
    pub source: Source,
    /// The id of the cluster that answered when the mirror was created. No other is read.
    pub source_cluster: String,
    pub selection: Selection,
    pub state: MirrorState,
    pub permits: Permits,
    #[serde(default)]
    pub findings: Findings,
}

/// What is known of a copy's shortcomings. It is stored, since it matters most when the source is gone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Findings {
    /// Why each of these topics was not being copied, when the source last answered.
    pub faults: BTreeMap<String, String>,
    /// What each broker has failed at for a while. Only the broker knows why, since that may name anything of the source's.
    pub troubles: BTreeMap<NodeId, Vec<String>>,
    /// What the promotion said may be missing, once it has said so.
    pub missing: Option<Vec<String>>,
    /// For each topic that the source has gone on writing since the promotion, the first partition and offset seen.
    #[serde(default)]
    pub strays: BTreeMap<String, (u32, Offset)>,
}

impl Findings {
    pub const MOST_FAULTS: usize = 500;
    pub const MOST_MISSING_BYTES: usize = 256 << 10;

    /// Keeps the lines that fit into so many bytes, and says how many do not.
    pub fn shortened(mut lines: Vec<String>, mut room: usize) -> Vec<String> {
        let count = lines.len();
        lines.retain(|it| {
            room.checked_sub(it.len() + size_of::<u64>()).map(|it| room = it).is_some()
        });
        lines.extend((lines.len() < count).then(|| format!("and {} more", count - lines.len())));
        lines
    }

    /// Each topic of [`Self::strays`], with what has happened to it.
    pub fn strays_in_words(&self) -> impl Iterator<Item = (&String, String)> {
        self.strays.iter().map(|(topic, (index, at))| {
            let what = format!(
                "the source has taken writes since the promotion, as at offset {at} of partition {index}, and they are not copied"
            );
            (topic, what)
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum MirrorState {
    Running,
    Paused,
    Promoted,
}

/// How to reach the other cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    /// Empty for a restore, whose source is the object store.
    pub bootstrap: Vec<String>,
    pub login: Option<SourceLogin>,
    pub tls: Option<SourceTls>,
    /// Whether the password and the key are encrypted with the node secret.
    #[serde(default)]
    pub is_sealed: bool,
    /// Only restores that a release of feature level 4 began have this set. It has no effect.
    #[serde(default)]
    pub skips_damage: bool,
    /// A restore's plan: the manifest of each partition, if it has any.
    #[serde(default)]
    pub histories: BTreeMap<u32, Option<ManifestName>>,
    /// What those are restored without.
    #[serde(default)]
    pub losses: Vec<Loss>,
    /// What each partition has in doubt once it is promoted.
    #[serde(default)]
    pub doubts: BTreeMap<u32, Doubts>,
}

impl Source {
    pub const SEALED_FROM: FeatureLevel = FeatureLevel::new(5);

    /// The password and the key, as far as it has them.
    pub fn secrets(&mut self) -> impl Iterator<Item = &mut Concealed> {
        let key = self.tls.iter_mut().flat_map(|it| &mut it.identity).map(|(_, key)| key);
        self.login.iter_mut().map(|it| &mut it.password).chain(key)
    }

    /// Whether it has a password or a key that is stored in the clear. Only an earlier release stores one so.
    pub fn is_exposed(&self) -> bool {
        !self.is_sealed && (self.login.is_some() || self.tls.iter().any(|it| it.identity.is_some()))
    }

    pub fn is_restore(&self) -> bool {
        self.bootstrap.is_empty()
    }

    pub fn losses_of(&self, partition: u32) -> impl Iterator<Item = &Loss> {
        self.losses.iter().filter(move |it| it.partition == partition)
    }

    /// The producers whose commit markers a restore appends to what the partition's manifest has.
    pub fn unended_in(&self, partition: u32) -> &[ProducerId] {
        self.doubts.get(&partition).map_or(&[], |it| &it.unended)
    }

    /// Where a restored partition ends.
    pub fn end_of(&self, manifest: ManifestName) -> Offset {
        manifest.end + self.unended_in(manifest.partition).len() as u64
    }

    /// Whether this is the same restore as `earlier`, with at least its losses.
    pub fn continues(&self, earlier: &Self) -> bool {
        self.is_restore()
            && earlier.is_restore()
            && self.histories == earlier.histories
            && self.losses.starts_with(&earlier.losses)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceLogin {
    /// The name of a SASL mechanism.
    pub mechanism: String,
    pub user: String,
    pub password: Concealed,
}

/// The contents of PEM files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceTls {
    pub authorities: Concealed,
    /// A client certificate, and its key.
    pub identity: Option<(Concealed, Concealed)>,
}

/// Bytes that must be stored and sent to brokers, but never printed.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Concealed(pub Vec<u8>);

impl fmt::Debug for Concealed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("[secret]")
    }
}

/// What is copied. Each pattern is a regular expression that must match a whole name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    pub topics: String,
    pub excluded_topics: String,
    pub groups: String,
    pub acls: bool,
    pub quotas: bool,
}

/// The id that a topic has at the source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SourceTopicId(pub (u64, u64));

impl SourceTopicId {
    /// Marks the topics that one run of a reversal has closed to writes.
    pub fn of_closure(run: u64) -> Self {
        Self((0, run))
    }

    pub fn is_closure(self) -> bool {
        self.0.0 == 0
    }
}

/// A restore knows its source by the folder of its objects.
impl From<TopicFolder> for SourceTopicId {
    fn from(TopicFolder { cluster, topic, generation }: TopicFolder) -> Self {
        Self((cluster.get(), u64::from(generation) << 32 | u64::from(topic.get())))
    }
}

impl From<SourceTopicId> for TopicFolder {
    fn from(SourceTopicId((cluster, rest)): SourceTopicId) -> Self {
        let (topic, generation) = (TopicId::new(rest as u32), (rest >> 32) as u32);
        Self { cluster: MetadataLogId::new(cluster), topic, generation }
    }
}

/// Where a topic's records were copied from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The mirror's name. The mirror may have been deleted. It is empty for a topic that is set aside, and for a
    /// promoted one once another mirror has that name.
    pub mirror: String,
    pub source_id: SourceTopicId,
    pub is_promoted: bool,
    /// The partitions that are not being copied any more, by index.
    pub halts: BTreeMap<u32, Halt>,
    /// The partitions whose first records the source may have deleted before their copy was created. Such a copy
    /// begins wherever the source then does, and any other at offset 0.
    pub trimmed: BTreeSet<u32>,
    /// For each partition, the offset up to which it was known to equal its source when it was promoted.
    pub forks: Vec<Offset>,
    /// Digests that name the last batch that each partition copied. They show a reversal that this topic has got all up
    /// to there, also once it has compacted or expired that.
    #[serde(default)]
    pub tails: BTreeSet<u64>,
    /// Until the promotion, by partition. One that has none has the default.
    #[serde(skip)]
    pub cuts: Vec<Cut>,
    /// What its restore has given up, which the restores of its cluster's other topics must know.
    #[serde(default)]
    pub given_up: Vec<Loss>,
}

/// How far a copied partition's transactions are known to have all their batches in the mirror's copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cut {
    /// A transaction with a marker from `settled` on has no batch before this.
    pub from: Offset,
    /// A transaction with a marker before this, in any partition, has all its markers before their `ended`.
    pub settled: Offset,
    /// A transaction with a marker before this, in any partition, has all its batches.
    pub ended: Offset,
}

impl Cut {
    /// What both prove together.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        let Self { from, settled, ended } = other;
        Self {
            from: from.max(self.from),
            settled: settled.max(self.settled),
            ended: ended.max(self.ended),
        }
    }
}

/// Why a partition's copy cannot go on beyond `at`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Halt {
    pub at: Offset,
    pub cause: HaltCause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum HaltCause {
    /// The source has lost records that were copied. The two logs agree at most before this offset.
    Truncated(Offset),
    /// The source has deleted the records before this offset.
    Expired(Offset),
    /// The copy has a key or an open transaction that the source has compacted away.
    Compacted,
    /// The next batch is corrupt, over 100 MiB, or of a format from before Kafka 0.11.
    Unreadable,
    /// An unclean election in this cluster has given up some of the copy.
    LostHere,
}

impl Mirror {
    /// At least its size in bytes when it is encoded.
    pub fn bytes(&self) -> usize {
        let Source { bootstrap, login, tls, .. } = &self.source;
        let Selection { topics, excluded_topics, groups, .. } = &self.selection;
        let texts = [&self.name, &self.source_cluster, topics, excluded_topics, groups].into_iter();
        let texts =
            texts.chain(bootstrap).chain(login.iter().flat_map(|it| [&it.mechanism, &it.user]));
        let Findings { faults, troubles, missing, strays } = &self.findings;
        let texts = texts.chain(troubles.values().flatten()).chain(strays.keys());
        let texts =
            texts.chain(faults.keys()).chain(faults.values()).chain(missing.iter().flatten());
        let identity = tls.iter().flat_map(|it| &it.identity).flat_map(|(chain, key)| [chain, key]);
        let secrets =
            login.iter().map(|it| &it.password).chain(tls.iter().map(|it| &it.authorities));
        let lengths =
            texts.map(String::len).chain(secrets.chain(identity).map(|it| 2 * it.0.len()));
        lengths.map(|bytes| bytes + size_of::<u64>()).sum::<usize>()
            + self.permits.bytes()
            + size_of::<(u32, Offset)>() * strays.len()
            + 2 * size_of::<ManifestName>() * self.source.histories.len()
            + self
                .source
                .doubts
                .values()
                .map(|it| 2 * size_of_val(&it.transactions[..]))
                .sum::<usize>()
            + self.source.losses.iter().map(Loss::bytes).sum::<usize>()
    }
}

impl Origin {
    /// The level from which a reversal sets topics aside. There is no reversal before it.
    pub const REVERSED_FROM: FeatureLevel = FeatureLevel::new(6);

    /// The level that has `cuts` and `given_up`.
    pub const DOUBTS_FROM: FeatureLevel = FeatureLevel::new(7);

    /// The topic config that gives this as JSON, to a DescribeConfigs that asks for nothing else.
    pub const CONFIG: &str = "hawser.origin";

    /// Whether a topic config follows the source's. The others have no effect, or concern replicas.
    pub fn dictates(config: &str) -> bool {
        let is_honoured = |it: &TopicSetting| matches!(it.value, SettingValue::Honoured { .. });
        config != "min.insync.replicas"
            && !crate::Tiering::has_config(config)
            && TopicSetting::named(config).is_some_and(is_honoured)
    }
}

impl From<Uuid> for SourceTopicId {
    fn from(id: Uuid) -> Self {
        Self(id.as_u64_pair())
    }
}

impl From<SourceTopicId> for Uuid {
    fn from(SourceTopicId((high, low)): SourceTopicId) -> Self {
        Self::from_u64_pair(high, low)
    }
}

impl fmt::Display for Halt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "stopped at offset {}: ", self.at)?;
        match self.cause {
            HaltCause::Truncated(agreed) => write!(
                f,
                "the source was truncated, so the copy has records from offset {agreed} on, or from \
                 earlier, that the source has lost"
            ),
            HaltCause::Expired(start) => {
                write!(
                    f,
                    "the source expired the records before offset {start} before they were copied"
                )
            }
            HaltCause::Compacted => f.write_str(
                "the copy has records that the source has cancelled; it may have compacted away tombstones \
                 or markers before they were copied, as when a copy falls behind delete.retention.ms",
            ),
            HaltCause::Unreadable => f.write_str(
                "the source's next batch is corrupt, over 100 MiB, or of a format from before Kafka 0.11",
            ),
            HaltCause::LostHere => {
                f.write_str("an unclean election in this cluster has given up some of the copy")
            }
        }
    }
}

hawser_format::schema! {
    struct Mirror {
        0 name: String, 1 source: Source, 2 source_cluster: String, 3 selection: Selection,
        4 state: MirrorState, 5 permits: Permits, 6 findings: Findings [since 5],
    }
    struct Findings {
        0 faults: BTreeMap<String, String>, 1 troubles: BTreeMap<NodeId, Vec<String>>,
        2 missing: Option<Vec<String>>, 3 strays: BTreeMap<String, (u32, Offset)> [since 6],
    }
    enum MirrorState { 0 Running, 1 Paused, 2 Promoted }
    struct Source {
        0 bootstrap: Vec<String>, 1 login: Option<SourceLogin>, 2 tls: Option<SourceTls>,
        3 skips_damage: bool [optional], 4 histories: BTreeMap<u32, Option<ManifestName>> [optional],
        20 losses: Vec<Loss> [since 5], 21 is_sealed: bool [since 5],
        22 doubts: BTreeMap<u32, Doubts> [since 6],
    }
    struct SourceLogin { 0 mechanism: String, 1 user: String, 2 password: Concealed }
    struct SourceTls { 0 authorities: Concealed, 1 identity: Option<(Concealed, Concealed)> }
    newtype Concealed(Vec<u8>)
    struct Selection {
        0 topics: String, 1 excluded_topics: String, 2 groups: String, 3 acls: bool, 4 quotas: bool,
    }
    newtype SourceTopicId((u64, u64))
    struct Origin {
        0 mirror: String, 1 source_id: SourceTopicId, 2 is_promoted: bool, 3 halts: BTreeMap<u32, Halt>,
        4 trimmed: BTreeSet<u32>, 5 forks: Vec<Offset>, 6 tails: BTreeSet<u64> [since 5],
        140 cuts: Vec<Cut> [since 7], 141 given_up: Vec<Loss> [since 7],
    }
    fixed Cut { from: Offset, settled: Offset, ended: Offset }
    struct Halt { 0 at: Offset, 1 cause: HaltCause }
    enum HaltCause {
        0 Truncated(agreed: Offset), 1 Expired(start: Offset), 2 Compacted, 3 Unreadable, 4 LostHere,
    }
}
