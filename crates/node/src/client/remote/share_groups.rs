//! Asks a cluster for its share groups' starts, lags and configs.
//!
//! Only a start can be read through Kafka's protocol, and not which records beyond it are finished.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use hawser_mirror::groups::config_edits;
use hawser_mirror::survey::{GroupOffsets, Survey};
use hawser_model::dynamic::Values;
use hawser_model::share::ShareSettings;
use hawser_model::{NodeId, Offset};
use hawser_protocol::kafka::messages::describe_configs_request::DescribeConfigsResource;
use hawser_protocol::kafka::messages::describe_share_group_offsets_request::DescribeShareGroupOffsetsRequestGroup;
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

impl Remote {
    /// Adds only the groups whose starts are all there.
    pub(super) fn add_starts(
        &mut self,
        broker: NodeId,
        names: &[GroupId],
        groups: &mut BTreeMap<String, GroupOffsets>,
    ) -> Result<()> {
        let mut outcome = Ok(());
        for names in names.chunks(GROUPS_AT_ONCE) {
            for group in self.call(broker, &describe(names), START_VERSION)?.groups {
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
                    rows.map(|it| {
                        (topic.topic_name.to_string(), it.partition_index.cast_unsigned())
                    })
                });
                self.untold_starts.insert(name.clone(), untold.collect());
                let starts = group.topics.iter().map(|topic| {
                    let rows = topic.partitions.iter().filter_map(|it| {
                        Some((
                            it.partition_index.try_into().ok()?,
                            (Offset::from_wire(it.start_offset)?, None),
                        ))
                    });
                    (topic.topic_name.to_string(), BTreeMap::from_iter(rows))
                });
                groups.insert(name, starts.filter(|(_, it)| !it.is_empty()).collect());
            }
        }
        outcome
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
                let lag = rows
                    .iter()
                    .find(|it| it.partition_index == index.cast_signed())?
                    .lag
                    .try_into()
                    .ok()?;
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
