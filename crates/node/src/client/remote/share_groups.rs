//! Asks a cluster for its share groups' starts, lags and configs.
//!
//! Only a start can be read through Kafka's protocol, and not which records beyond it are finished.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use hawser_mirror::groups::config_edits;
use hawser_mirror::survey::{Catalog, GroupOffsets, Survey};
use hawser_model::dynamic::Values;
use hawser_model::share::ShareSettings;
use hawser_model::{NodeId, Offset};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::describe_configs_request::DescribeConfigsResource;
use hawser_protocol::kafka::messages::describe_share_group_offsets_request::DescribeShareGroupOffsetsRequestGroup;
use hawser_protocol::kafka::messages::describe_share_group_offsets_response::{
    DescribeShareGroupOffsetsResponseGroup as DescribedGroup,
    DescribeShareGroupOffsetsResponseTopic as DescribedTopic,
};
use hawser_protocol::kafka::messages::{
    DescribeConfigsRequest, DescribeShareGroupOffsetsRequest, GroupId,
};

use super::{DESCRIBE_CONFIGS_VERSION, GROUPS_AT_ONCE, Remote};
use crate::client::{Resource, check};

/// Kafka 4.1 has the first, and 4.2 the second.
const START_VERSION: i16 = 0;
const LAG_VERSION: i16 = 1;
/// Where a config comes from that has been set on the group itself.
const SET_ON_GROUP: i8 = 8;

fn describe(names: &[GroupId]) -> DescribeShareGroupOffsetsRequest {
    let asked = |name: &GroupId| {
        DescribeShareGroupOffsetsRequestGroup::default()
            .with_group_id(name.clone())
            .with_topics(None)
    };
    DescribeShareGroupOffsetsRequest::default().with_groups(names.iter().map(asked).collect())
}

/// A partition that the group has never read is listed without a start. One that was added under the group is read
/// from its first record, but Kafka does not list it until a member's next heartbeat.
fn starts_in(topic: &DescribedTopic, size: u32) -> BTreeMap<u32, (Offset, Option<String>)> {
    let added =
        (0..size).filter(|_| !topic.partitions.is_empty()).map(|it| (it, Some(Offset::ZERO)));
    let listed = topic.partitions.iter().filter_map(|it| {
        Some((it.partition_index.try_into().ok()?, Offset::from_wire(it.start_offset)))
    });
    let mut all = BTreeMap::from_iter(added);
    all.extend(listed);
    all.into_iter().filter_map(|(index, start)| Some((index, (start?, None)))).collect()
}

impl Remote {
    /// Adds only the groups whose starts are all there.
    pub(super) fn add_starts(
        &mut self,
        broker: NodeId,
        names: &[GroupId],
        groups: &mut BTreeMap<String, GroupOffsets>,
    ) -> Result<()> {
        let (mut outcome, mut described) = (Ok(()), Vec::new());
        for names in names.chunks(GROUPS_AT_ONCE) {
            described.extend(self.describe_all(broker, names)?);
        }
        let topics = described.iter().flat_map(|it| &it.topics).map(|it| it.topic_name.as_str());
        let topics = Vec::from_iter(BTreeSet::from_iter(topics));
        let catalog = if topics.is_empty() { Catalog::new() } else { self.catalog(Some(&topics))? };
        for group in &described {
            let (name, rows) =
                (group.group_id.to_string(), group.topics.iter().flat_map(|it| &it.partitions));
            if let Err(why) = [group.error_code]
                .into_iter()
                .chain(rows.map(|it| it.error_code))
                .try_for_each(check)
            {
                outcome = outcome.and(Err(why.context(format!("share group {name}"))));
                continue;
            }
            let untold = group.topics.iter().flat_map(|topic| {
                let rows = topic.partitions.iter().filter(|it| it.start_offset < 0);
                rows.map(|it| (topic.topic_name.to_string(), it.partition_index.cast_unsigned()))
            });
            self.untold_starts.insert(name.clone(), untold.collect());
            let starts = group.topics.iter().map(|topic| {
                let size = catalog.get(topic.topic_name.as_str()).map_or(0, |it| it.leaders.len());
                (topic.topic_name.to_string(), starts_in(topic, size as u32))
            });
            groups.insert(name, starts.filter(|(_, it)| !it.is_empty()).collect());
        }
        outcome
    }

    /// A coordinator describes only so many partitions at a time, so the groups that it puts off are asked for again.
    fn describe_all(&mut self, broker: NodeId, names: &[GroupId]) -> Result<Vec<DescribedGroup>> {
        let (mut rest, mut described) = (names.to_vec(), Vec::new());
        while !rest.is_empty() {
            let mut groups = self.call(broker, &describe(&rest), START_VERSION)?.groups;
            let is_put_off =
                |it: &DescribedGroup| it.error_code == ErrorCode::CoordinatorLoadInProgress.code();
            let goes_on = groups.iter().filter(|it| is_put_off(it)).count() < rest.len();
            rest = groups
                .extract_if(.., |it| goes_on && is_put_off(it))
                .map(|it| it.group_id)
                .collect();
            described.append(&mut groups);
        }
        Ok(described)
    }

    /// See [`Survey::finished_early`]. The cluster must have stood still since the survey.
    pub fn count_finished_early(&mut self, survey: &Survey) -> BTreeMap<String, Option<u64>> {
        let is_share_group =
            |offsets: &GroupOffsets| offsets.values().flatten().any(|it| it.1.1.is_none());
        let groups = survey.groups.iter().filter(|it| is_share_group(it.1));
        groups.map(|(name, _)| (name.clone(), self.finished_early(survey, name))).collect()
    }

    fn finished_early(&mut self, survey: &Survey, group: &str) -> Option<u64> {
        let coordinator =
            NodeId::from_wire(*self.coordinators(&[group.to_owned()]).ok()?.pop()?.node_id)?;
        let answer = self
            .call(coordinator, &describe(&[GroupId(group.to_owned().into())]), LAG_VERSION)
            .ok()?
            .groups
            .pop()?;
        let mut finished = 0;
        for (topic, starts) in &survey.groups[group] {
            let rows = &answer.topics.iter().find(|it| it.topic_name.as_str() == topic)?.partitions;
            for (&index, &(start, _)) in starts {
                // Nothing has been read of an added partition that is not listed yet.
                let Some(row) = rows.iter().find(|it| it.partition_index == index.cast_signed())
                else {
                    continue;
                };
                let lag = row.lag.try_into().ok()?;
                let (start, end) = (
                    start.max(survey.start(topic, index)?),
                    survey.end(topic, index)?.high_watermark,
                );
                finished += end.get().saturating_sub(start.get()).saturating_sub(lag);
            }
        }
        Some(finished)
    }

    /// The configs that are set on each group itself, or why they cannot be read.
    pub fn group_configs(&mut self, groups: &[String]) -> Result<Vec<(String, Result<Values>)>> {
        let resource = |group: &String| {
            let resource =
                DescribeConfigsResource::default().with_resource_type(Resource::Group as i8);
            resource.with_resource_name(group.clone().into()).with_configuration_keys(None)
        };
        let mut found = Vec::new();
        for groups in groups.chunks(GROUPS_AT_ONCE) {
            let request = DescribeConfigsRequest::default()
                .with_resources(groups.iter().map(resource).collect());
            let mut results = self.call_any(&request, DESCRIBE_CONFIGS_VERSION)?.results;
            results.retain(|it| groups.iter().any(|group| group == it.resource_name.as_str()));
            for result in results {
                let set = result.configs.iter().filter(|it| it.config_source == SET_ON_GROUP);
                let set = set.map(|it| {
                    (it.name.to_string(), it.value.as_deref().unwrap_or_default().to_owned())
                });
                found.push((
                    result.resource_name.to_string(),
                    check(result.error_code).map(|()| set.collect()),
                ));
            }
        }
        Ok(found)
    }

    /// Says which of the configs that are set on the group differ `here`, if any, or why that is not known.
    /// Given this cluster's `settings`, it leaves out those that a mirror would copy.
    pub(super) fn compare_configs(
        &mut self,
        group: &str,
        here: &Values,
        settings: Option<&ShareSettings>,
    ) -> Result<Option<String>> {
        let described = self.group_configs(&[group.to_owned()])?.pop();
        let set = match described.context("no configs were described")?.1 {
            Ok(set) => set,
            Err(why) => {
                return Ok(Some(format!("the mirror's user cannot read its configs ({why:#})")));
            }
        };
        let edits = settings.map(|it| config_edits(it, &set, here)).unwrap_or_default();
        let lacking = set.iter().filter(|(name, value)| {
            here.get(*name).is_none_or(|it| !it.eq_ignore_ascii_case(value))
                && edits.iter().all(|it| it.0 != **name)
        });
        let lacking = Vec::from_iter(lacking.map(|(name, value)| format!("{name}={value}")));
        Ok((!lacking.is_empty()).then(|| format!("here it lacks {}", lacking.join(", "))))
    }
}

#[cfg(test)]
mod tests {
    use hawser_protocol::kafka::messages::describe_share_group_offsets_response::DescribeShareGroupOffsetsResponsePartition as Row;

    use super::*;

    #[test]
    fn a_partition_that_is_not_listed_was_added_and_one_without_a_start_was_never_read() {
        let row =
            |(index, start)| Row::default().with_partition_index(index).with_start_offset(start);
        let topic = DescribedTopic::default().with_partitions([(0, 7), (1, -1)].map(row).into());
        let starts = starts_in(&topic, 3).into_iter().map(|(index, it)| (index, it.0.get()));
        assert_eq!(Vec::from_iter(starts), [(0, 7), (2, 0)]);
    }
}
