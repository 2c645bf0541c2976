//! Asks a cluster for where its logs start and end, and for its topics' configs.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use hawser_mirror::survey::{Catalog, End, ListedTopic, Survey, SurveyedTopic, is_hawser};
use hawser_mirror::torn;
use hawser_model::metadata::{Origin, Topic};
use hawser_model::{NodeId, Offset};
use hawser_protocol::kafka::messages::describe_acls_response::DescribeAclsResource;
use hawser_protocol::kafka::messages::describe_configs_request::DescribeConfigsResource;
use hawser_protocol::kafka::messages::describe_configs_response::{
    DescribeConfigsResourceResult, DescribeConfigsResult,
};
use hawser_protocol::kafka::messages::list_offsets_request::{
    ListOffsetsPartition, ListOffsetsTopic,
};
use hawser_protocol::kafka::messages::{
    BrokerId, DescribeConfigsRequest, ListOffsetsRequest, TopicName,
};

use super::{DESCRIBE_CONFIGS_VERSION, Remote};
use crate::client::{Resource, all_acls, check};

pub(super) const DESCRIBE_ACLS_VERSION: i16 = 2;
const LATEST: i64 = -1;
const EARLIEST: i64 = -2;
/// Replica ids and isolation levels, for the high watermark, the last stable offset and Kafka's log end offset. In this
/// order only an open transaction keeps the second below the first.
const READERS: [(BrokerId, i8); 3] = [(BrokerId(-1), 0), (BrokerId(-1), 1), (BrokerId(-2), 0)];
/// How many topics one request asks about.
pub(super) const NAMES_AT_ONCE: usize = 200;
const RETENTION_CONFIGS: [&str; 3] = ["cleanup.policy", "retention.bytes", "retention.ms"];

/// By topic and partition, for those whose leader has answered.
type Offsets = BTreeMap<String, BTreeMap<i32, Offset>>;

impl Remote {
    /// Groups come first, so that their offsets lie within the end offsets.
    pub fn survey(
        &mut self,
        takes_topic: impl Fn(&str, &ListedTopic) -> bool,
        takes_group: impl Fn(&str) -> bool,
    ) -> Result<Survey> {
        let (mut groups, failure) = self.group_offsets(takes_group)?;
        let mut catalog = self.catalog(None)?;
        catalog.retain(|name, listed| takes_topic(name, listed));
        groups.retain(|_, topics| {
            topics.retain(|name, _| catalog.contains_key(name));
            !topics.is_empty()
        });
        let groups_failure = failure.map(|why| format!("{why:#}"));
        Ok(Survey { topics: self.ends(&catalog), groups, groups_failure, ..Survey::default() })
    }

    pub fn starts(&mut self, catalog: &Catalog) -> Offsets {
        let [starts] = self.offsets(catalog, EARLIEST);
        starts
    }

    /// As each of the first `N` [`READERS`] sees them.
    fn offsets<const N: usize>(&mut self, catalog: &Catalog, which: i64) -> [Offsets; N] {
        let mut asked = BTreeMap::<NodeId, BTreeMap<&str, Vec<_>>>::new();
        for (name, topic) in catalog {
            for (index, &(leader, epoch)) in
                (0..).zip(&topic.leaders).filter_map(|(it, led)| Some((it, led.as_ref()?)))
            {
                let row = ListOffsetsPartition::default().with_partition_index(index);
                let row = row.with_current_leader_epoch(epoch.to_wire()).with_timestamp(which);
                asked.entry(leader).or_default().entry(name).or_default().push(row);
            }
        }
        let mut requests = BTreeMap::from_iter(asked.into_iter().map(|(leader, topics)| {
            let topics = topics.into_iter().map(|(name, rows)| {
                ListOffsetsTopic::default()
                    .with_name(TopicName(name.to_owned().into()))
                    .with_partitions(rows)
            });
            (leader, ListOffsetsRequest::default().with_topics(topics.collect()))
        }));
        let mut found = [const { Offsets::new() }; N];
        for (reader, found) in READERS.into_iter().zip(&mut found) {
            requests.values_mut().for_each(|it| (it.replica_id, it.isolation_level) = reader);
            let answers = self.call_each(&requests, Self::LIST_OFFSETS_VERSION);
            requests.retain(|leader, _| answers.contains_key(leader));
            for topic in answers.into_values().flat_map(|it| it.topics) {
                let rows = topic.partitions.iter().filter(|it| it.error_code == 0);
                let rows =
                    rows.filter_map(|it| Some((it.partition_index, Offset::from_wire(it.offset)?)));
                found.entry(topic.name.to_string()).or_default().extend(rows);
            }
        }
        found
    }

    pub fn ends(&mut self, catalog: &Catalog) -> BTreeMap<String, SurveyedTopic> {
        let starts = self.starts(catalog);
        let found: [_; 3] = self.offsets(catalog, LATEST);
        let surveyed = catalog.iter().map(|(name, topic)| {
            let end = |index| {
                let [high_watermark, stable, log_end] =
                    found.each_ref().map(|it| it.get(name)?.get(&index).copied());
                Some(End {
                    high_watermark: high_watermark?,
                    has_open_transaction: stable? < high_watermark?,
                    last_stable: stable?,
                    uncommitted: log_end?.get().saturating_sub(high_watermark?.get()),
                })
            };
            let ends = (0..).take(topic.leaders.len()).map(end).collect();
            let start = |index| starts.get(name)?.get(&index).copied();
            let starts = (0..).take(topic.leaders.len()).map(start).collect();
            (name.clone(), SurveyedTopic { id: topic.id, ends, starts })
        });
        surveyed.collect()
    }

    pub fn acls(&mut self) -> Result<Vec<DescribeAclsResource>> {
        let answer = self.call_any(&all_acls(), DESCRIBE_ACLS_VERSION)?;
        check(answer.error_code).context(answer.error_message.unwrap_or_default())?;
        Ok(answer.resources)
    }

    /// Of those topics that a mirror has created. Kafka has none.
    pub fn origins(&mut self, topics: &[&str]) -> Result<BTreeMap<String, Origin>> {
        let described = self.describe_topics(topics, Some(&[Origin::CONFIG]))?.into_iter();
        let origins = described.filter_map(|it| {
            let origin = serde_json::from_str(it.configs.first()?.value.as_deref()?).ok()?;
            Some((it.resource_name.to_string(), origin))
        });
        Ok(origins.collect())
    }

    /// The value of [`hawser_mirror::torn::CONFIG`], unless the cluster has none. Any of these topics will do to ask for it.
    pub fn torn_transactions<'a>(
        &mut self,
        topics: impl Iterator<Item = &'a str>,
    ) -> Result<Option<String>> {
        if !is_hawser(self.cluster()) {
            return Ok(None);
        }
        let mut refusal = Ok(());
        for topic in topics {
            let found = self.describe_topics(&[topic], Some(&[torn::CONFIG]))?.remove(0);
            refusal = check(found.error_code);
            if refusal.is_ok() {
                let row = found.configs.into_iter().find(|it| it.name.as_str() == torn::CONFIG);
                return Ok(row.and_then(|it| Some(it.value?.to_string())));
            }
        }
        refusal.map(|()| None)
    }

    /// One result for each topic, which may be an error.
    pub fn topic_configs(&mut self, topics: &[&str]) -> Result<Vec<DescribeConfigsResult>> {
        self.describe_topics(topics, None)
    }

    /// Fails if two brokers would keep a topic's records differently. Each of Kafka's describes its own defaults, and a
    /// copy has those of whichever was asked last.
    pub fn check_agreed_retention(&mut self, catalog: &Catalog) -> Result<()> {
        for names in Vec::from_iter(catalog.keys().map(String::as_str)).chunks(NAMES_AT_ONCE) {
            let request = configs_request(names, Some(&RETENTION_CONFIGS));
            let requests = self.addresses().keys().map(|it| (*it, request.clone())).collect();
            let (answers, mut first) =
                (self.call_each(&requests, DESCRIBE_CONFIGS_VERSION), BTreeMap::new());
            let topics =
                answers.iter().flat_map(|(id, it)| it.results.iter().map(move |it| (id, it)));
            for (broker, DescribeConfigsResult { resource_name, configs, .. }) in topics {
                for it in configs {
                    let key @ (topic, config) = (resource_name.as_str(), it.name.as_str());
                    let (other, value) = *first.entry(key).or_insert((broker, &it.value));
                    ensure!(
                        *value == it.value,
                        "{topic}: the source's brokers {other} and {broker} differ in its {config}; set it on the topic there"
                    );
                }
            }
        }
        Ok(())
    }

    /// Whether the topic is compacted. Only a Hawser also says so of one that was.
    pub fn has_compacted(&mut self, topic: &str) -> Result<bool> {
        let now = self.topic_configs(&[topic])?.remove(0);
        let ever = self.describe_topics(&[topic], Some(&[Topic::EVER_COMPACTED]))?.remove(0);
        check(now.error_code).and(check(ever.error_code))?;
        let says_so = |it: &DescribeConfigsResourceResult| {
            it.name.as_str() == Topic::EVER_COMPACTED && it.value.as_deref() == Some("true")
        };
        Ok(hawser_mirror::topics::is_compacted(&now.configs) || ever.configs.iter().any(says_so))
    }

    fn describe_topics(
        &mut self,
        topics: &[&str],
        only: Option<&[&'static str]>,
    ) -> Result<Vec<DescribeConfigsResult>> {
        let mut described = Vec::new();
        for names in topics.chunks(NAMES_AT_ONCE) {
            let request = configs_request(names, only);
            described.extend(self.call_any(&request, DESCRIBE_CONFIGS_VERSION)?.results);
        }
        ensure!(described.len() == topics.len(), "the broker left some topics' configs out");
        Ok(described)
    }
}

fn configs_request(topics: &[&str], only: Option<&[&'static str]>) -> DescribeConfigsRequest {
    let topic = DescribeConfigsResource::default()
        .with_resource_type(Resource::Topic as i8)
        .with_configuration_keys(only.map(|it| it.iter().map(|&it| it.into()).collect()));
    let asked = topics.iter().map(|&name| topic.clone().with_resource_name(name.to_owned().into()));
    DescribeConfigsRequest::default().with_resources(asked.collect())
}
