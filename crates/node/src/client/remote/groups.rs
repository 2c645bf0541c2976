//! Asks a cluster for its groups' offsets.
//!
//! ListGroups leaves out, without an error, the groups that the user may not describe and those whose coordinator is
//! down. So only a group that was asked for by name is known to have no offset.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail};
use hawser_mirror::samples::Samples;
use hawser_mirror::survey::{Catalog, GroupKind, GroupOffsets};
use hawser_model::metadata::{Cluster, Operation, Topic};
use hawser_model::share::ShareSettings;
use hawser_model::{NodeId, Offset};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::offset_fetch_request::{
    OffsetFetchRequestGroup, OffsetFetchRequestTopics,
};
use hawser_protocol::kafka::messages::offset_fetch_response::OffsetFetchResponseGroup;
use hawser_protocol::kafka::messages::{
    DescribeClusterRequest, GroupId, ListGroupsRequest, OffsetFetchRequest, TopicName,
};

use super::{GROUPS_AT_ONCE, METADATA_VERSION, Remote, metadata_request};
use crate::client::check;

const LIST_GROUPS_VERSION: i16 = 4;
const OFFSET_FETCH_VERSION: i16 = 8;
const DESCRIBE_CLUSTER_VERSION: i16 = 0;
/// How many partitions one request names.
const PARTITIONS_AT_ONCE: usize = 10_000;

/// The offsets of as many groups as could be asked, and the first reason why some could not.
pub type Found = (BTreeMap<String, GroupOffsets>, Option<anyhow::Error>);

impl Remote {
    pub fn group_offsets(&mut self, takes_group: impl Fn(&str) -> bool) -> Result<Found> {
        let shards = self.catalog(Some(&[Topic::GROUPS]))?.remove(Topic::GROUPS);
        let (mut groups, mut failure) = Found::default();
        if shards.is_some_and(|it| it.leaders.contains(&None)) {
            failure = Some(anyhow::anyhow!("a partition of {} has no leader", Topic::GROUPS));
        }
        for broker in Vec::from_iter(self.addresses().keys().copied()) {
            let outcome =
                self.groups_of(broker, &takes_group).and_then(|(names, shares, whole)| {
                    let starts = self.add_starts(broker, &shares, &mut groups);
                    whole.and(self.add_offsets(broker, &names, &mut groups)).and(starts)
                });
            failure = failure.or(outcome.with_context(|| format!("broker {broker}")).err());
        }
        Ok((groups, failure))
    }

    /// A group that does not exist is found too, without offsets.
    pub fn named_group_offsets(
        &mut self,
        names: &[String],
        is_share_group: impl Fn(&str) -> bool,
    ) -> Result<Found> {
        let ((mut groups, mut failure), mut by_broker) =
            (Found::default(), BTreeMap::<_, Vec<_>>::new());
        for it in self.coordinators(names)? {
            match check(it.error_code)
                .and(NodeId::from_wire(*it.node_id).context("it has no coordinator"))
            {
                Ok(broker) => by_broker.entry(broker).or_default().push(GroupId(it.key)),
                Err(why) => {
                    failure = failure.or(Some(why.context(format!("group {}", it.key.as_str()))))
                }
            }
        }
        for (broker, names) in by_broker {
            let (shares, names): (Vec<_>, Vec<_>) =
                names.into_iter().partition(|it| is_share_group(it));
            failure = failure.or(self.add_starts(broker, &shares, &mut groups).err());
            failure = failure.or(self.add_offsets(broker, &names, &mut groups).err());
        }
        Ok((groups, failure))
    }

    /// Fails if [`Self::group_offsets`] may have left out a group that matches the pattern, and not said so.
    /// Returns false if it would still leave out one that is denied to the user by name, of which no answer tells.
    pub fn check_sight_of_groups(&mut self, pattern: &str) -> Result<bool> {
        let shards =
            self.call_any(&metadata_request(Some(&[Topic::GROUPS])), METADATA_VERSION)?.topics;
        let sees_leaders =
            shards.iter().all(|it| it.error_code != ErrorCode::TopicAuthorizationFailed.code());
        let lists_all = self.may_describe_cluster()?;
        if sees_leaders && lists_all {
            return Ok(true);
        }
        let samples = Samples::of_groups(pattern);
        for it in self.coordinators(&samples.names)? {
            match ErrorCode::try_from_code(it.error_code) {
                Some(ErrorCode::GroupAuthorizationFailed) => bail!(
                    "the source may hide groups from the mirror's user; allow it Describe on the group '*', or on \
                     the cluster and {}, or else name the groups in --groups",
                    Topic::GROUPS
                ),
                Some(code) if !sees_leaders => bail!("some groups have no coordinator: {code}"),
                _ => {}
            }
        }
        Ok(lists_all || samples.are_all)
    }

    pub(super) fn may_describe_cluster(&mut self) -> Result<bool> {
        let request =
            DescribeClusterRequest::default().with_include_cluster_authorized_operations(true);
        let allowed =
            self.call_any(&request, DESCRIBE_CLUSTER_VERSION)?.cluster_authorized_operations;
        Ok(allowed & 1 << Operation::Describe as i8 != 0)
    }

    /// The groups for which a transaction that is not over has an offset in one of these topics. Each partition is
    /// named, since a group's first offset of a partition is not listed while it is pending.
    pub fn pending_groups(
        &mut self,
        catalog: &Catalog,
        takes_group: impl Fn(&str) -> bool,
    ) -> Result<BTreeSet<String>> {
        let all = catalog
            .iter()
            .flat_map(|(name, it)| (0..).take(it.leaders.len()).map(move |index| (name, index)));
        let (all, mut pending) = (Vec::from_iter(all), BTreeSet::new());
        for broker in Vec::from_iter(self.addresses().keys().copied()) {
            let (names, _, whole) = self.groups_of(broker, &takes_group)?;
            whole?;
            for partitions in all.chunks(PARTITIONS_AT_ONCE) {
                let topics = Vec::from_iter(partitions.chunk_by(|a, b| a.0 == b.0).map(|it| {
                    let topic = OffsetFetchRequestTopics::default()
                        .with_name(TopicName(it[0].0.clone().into()));
                    topic.with_partition_indexes(it.iter().map(|it| it.1).collect())
                }));
                for names in
                    names.chunks((PARTITIONS_AT_ONCE / partitions.len()).min(GROUPS_AT_ONCE))
                {
                    let request = offset_fetch(names, Some(&topics)).with_require_stable(true);
                    for group in self.call(broker, &request, OFFSET_FETCH_VERSION)?.groups {
                        match first_error(&group) {
                            code if code == ErrorCode::UnstableOffsetCommit.code() => {
                                _ = pending.insert(group.group_id.to_string())
                            }
                            code => check(code)
                                .with_context(|| format!("group {}", group.group_id.as_str()))?,
                        }
                    }
                }
            }
        }
        Ok(pending)
    }

    /// Those that could not go on in this cluster as they are. Given its `settings`, as they will be once a mirror
    /// has copied their configs.
    pub fn unserved_groups(
        &mut self,
        (cluster, settings): (&Cluster, Option<&ShareSettings>),
        takes_group: impl Fn(&str) -> bool,
    ) -> Result<BTreeMap<String, GroupKind>> {
        let mut found = BTreeMap::new();
        for broker in Vec::from_iter(self.addresses().keys().copied()) {
            let listed = self.call(broker, &ListGroupsRequest::default(), LIST_GROUPS_VERSION)?;
            check(listed.error_code).with_context(|| format!("broker {broker}"))?;
            let taken = listed.groups.iter().filter(|it| takes_group(&it.group_id));
            found.extend(taken.filter_map(|it| {
                Some((it.group_id.to_string(), GroupKind::of(&it.protocol_type)?))
            }));
        }
        let are_served = self.reads_share_groups;
        for (group, _) in
            Vec::from_iter(found.extract_if(.., |_, it| are_served && *it == GroupKind::Share))
        {
            let difference =
                self.compare_configs(&group, cluster.configs().of(Some(&group)), settings)?;
            found.extend(difference.map(|it| (group, GroupKind::OtherConfigs(it))));
        }
        Ok(found)
    }

    /// The broker's groups that commit offsets, its share groups, and whether those are all.
    fn groups_of(
        &mut self,
        broker: NodeId,
        takes_group: impl Fn(&str) -> bool,
    ) -> Result<(Vec<GroupId>, Vec<GroupId>, Result<()>)> {
        let listed = self.call(broker, &ListGroupsRequest::default(), LIST_GROUPS_VERSION)?;
        let (mut groups, mut shares) = (Vec::new(), Vec::new());
        for it in listed.groups.into_iter().filter(|it| takes_group(&it.group_id)) {
            match GroupKind::of(&it.protocol_type) {
                Some(GroupKind::Share) => {
                    shares.extend(self.reads_share_groups.then_some(it.group_id))
                }
                _ => groups.push(it.group_id),
            }
        }
        Ok((groups, shares, check(listed.error_code)))
    }

    /// Adds only the groups whose offsets are all there.
    fn add_offsets(
        &mut self,
        broker: NodeId,
        names: &[GroupId],
        groups: &mut BTreeMap<String, GroupOffsets>,
    ) -> Result<()> {
        let mut outcome = Ok(());
        for names in names.chunks(GROUPS_AT_ONCE) {
            for group in self.call(broker, &offset_fetch(names, None), OFFSET_FETCH_VERSION)?.groups
            {
                let name = group.group_id.to_string();
                if let Err(why) = check(first_error(&group)) {
                    outcome = outcome.and(Err(why.context(format!("group {name}"))));
                    continue;
                }
                let offsets = group.topics.iter().map(|topic| {
                    let rows = topic.partitions.iter().filter_map(|it| {
                        let metadata = it.metadata.as_deref().unwrap_or_default().to_owned();
                        Some((
                            it.partition_index.try_into().ok()?,
                            (Offset::from_wire(it.committed_offset)?, Some(metadata)),
                        ))
                    });
                    (topic.name.to_string(), BTreeMap::from_iter(rows))
                });
                groups.insert(name, offsets.filter(|(_, it)| !it.is_empty()).collect());
            }
        }
        outcome
    }
}

fn offset_fetch(
    names: &[GroupId],
    topics: Option<&Vec<OffsetFetchRequestTopics>>,
) -> OffsetFetchRequest {
    let asked = |name: &GroupId| {
        OffsetFetchRequestGroup::default().with_group_id(name.clone()).with_topics(topics.cloned())
    };
    OffsetFetchRequest::default().with_groups(names.iter().map(asked).collect())
}

fn first_error(group: &OffsetFetchResponseGroup) -> i16 {
    let codes = group.topics.iter().flat_map(|it| &it.partitions).map(|it| it.error_code);
    [group.error_code].into_iter().chain(codes).find(|it| *it != 0).unwrap_or_default()
}
