//! Which of the source's topics a mirror copies, what their copies are to be like, and which of the
//! source's brokers each partition is fetched from.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hawser_model::metadata::{Cluster, MirrorState, Origin, Selection, SourceTopicId, Topic};
use hawser_model::{NodeId, SettingValue, TopicSetting, TopicSettings};
use hawser_protocol::batch::SourceSegments;
use hawser_protocol::kafka::messages::describe_configs_response::{
    DescribeConfigsResourceResult, DescribeConfigsResult,
};
use hawser_protocol::peer::admin::SourceTopic;
use regex_lite::Regex;

use crate::calls::Led;
use crate::fetcher::{Key, Task};
use crate::samples::Samples;
use crate::survey::{Catalog, ListedTopic};

/// Kafka's code for a config that is set on the topic itself.
const SET_ON_TOPIC: i8 = 1;

/// A [`Selection`], compiled.
#[derive(Clone, Debug)]
pub struct Selector {
    topics: Regex,
    excluded_topics: Regex,
    groups: Regex,
    /// The topics that the pattern spells out, and [samples](Samples) of the rest.
    pub named_topics: Vec<String>,
    pub sample_topics: Vec<String>,
    /// See [`Samples::prefixes`]. Without any, the pattern matches no topic but those.
    pub topic_prefixes: Vec<String>,
}

impl Selector {
    pub fn new(selection: &Selection) -> Result<Self, String> {
        let compile = |pattern: &str| {
            // By itself first, so that no stray bracket can pair up with the ones around it.
            let whole = Regex::new(pattern).and_then(|_| Regex::new(&format!("^(?s:{pattern})$")));
            whole.map_err(|why| format!("'{pattern}' is not a regular expression: {why}"))
        };
        let (topics, groups) = (compile(&selection.topics)?, compile(&selection.groups)?);
        let excluded_topics = compile(&selection.excluded_topics)?;
        let plain = selection.topics.replace('\\', "");
        let words = BTreeSet::from_iter(plain.split(['|', '(', ')']));
        let Samples { names, prefixes: topic_prefixes, .. } = Samples::of_topics(&selection.topics);
        let (named_topics, sample_topics) = names
            .into_iter()
            .filter(|it| !excluded_topics.is_match(it) && !Topic::is_internal_name(it))
            .partition(|it| words.contains(&**it) && !it.ends_with('.'));
        Ok(Self { topics, excluded_topics, groups, named_topics, sample_topics, topic_prefixes })
    }

    fn takes_topic(&self, name: &str, listed: &ListedTopic) -> bool {
        !listed.is_internal && self.takes_name(name)
    }

    pub fn takes_name(&self, name: &str) -> bool {
        !Topic::is_internal_name(name)
            && !Topic::is_set_aside_name(name)
            && self.topics.is_match(name)
            && !self.excluded_topics.is_match(name)
    }

    /// A copy stays in its mirror, also if that has been created anew with other patterns.
    pub fn covers(
        &self,
        (cluster, mirror): (&Cluster, &str),
        name: &str,
        listed: &ListedTopic,
    ) -> bool {
        let is_over = cluster.mirror(mirror).is_some_and(|it| it.state == MirrorState::Promoted);
        let origin = cluster.topic_named(name).and_then(|it| it.origin.as_ref());
        let origin = origin.filter(|it| it.is_promoted == is_over);
        self.takes_topic(name, listed) || origin.is_some_and(|it| it.mirror == mirror)
    }

    pub fn takes_group(&self, name: &str) -> bool {
        self.groups.is_match(name)
    }
}

/// Why a topic that this cluster has is not being copied, if so. It has an `origin` if it is the mirror's, and a
/// `source_id` if the source lists that name.
pub fn fault(origin: Option<&Origin>, source_id: Option<SourceTopicId>) -> Option<&'static str> {
    Some(match (origin, source_id) {
        (Some(origin), _) if origin.source_id.is_closure() => {
            "stopped, because a reversal was interrupted; run `hawser mirror reverse` again"
        }
        (Some(origin), Some(id)) if origin.source_id == id => return None,
        (Some(_), Some(_)) => "stopped, because the source has deleted and re-created this topic",
        (Some(_), None) => {
            "stopped, because the source has deleted this topic, or hides it from the mirror's user"
        }
        (None, _) => {
            "not copied, because this cluster has another topic of that name; delete it, or exclude it"
        }
    })
}

/// The mirror's topics that are still read-only.
pub fn copies<'a>(
    cluster: &'a Cluster,
    mirror: &str,
) -> impl Iterator<Item = (&'a Topic, &'a Origin)> {
    let all = cluster.topics().filter_map(|it| Some((it, it.mirrored()?)));
    all.filter(move |(_, origin)| origin.mirror == mirror)
}

/// The partitions that the broker `own` is to copy.
pub fn led<'a>(
    cluster: &'a Cluster,
    mirror: &str,
    own: NodeId,
) -> impl Iterator<Item = (&'a Topic, Key, Led)> {
    copies(cluster, mirror).flat_map(move |(topic, origin)| {
        let here = topic.partitions().filter(move |(id, it)| {
            it.leading_replica().is_some_and(|it| it.node == own)
                && !origin.halts.contains_key(&id.index)
        });
        here.map(move |(partition, it)| {
            (topic, (origin.source_id, partition.index), Led { partition, epoch: it.epoch })
        })
    })
}

/// The same, by the broker that leads each at the source. A topic that has been deleted or created anew
/// there has no tasks, and so its copy stays as it is.
pub fn tasks(
    cluster: &Cluster,
    mirror: &str,
    own: NodeId,
    (source, described): (&Catalog, &[DescribeConfigsResult]),
) -> BTreeMap<NodeId, BTreeMap<Key, Task>> {
    let described = described.iter().filter(|it| it.error_code == 0);
    let described =
        BTreeMap::from_iter(described.map(|it| {
            (it.resource_name.as_str(), (is_compacted(&it.configs), segments(&it.configs)))
        }));
    let mut tasks = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (topic, key @ (id, index), led) in led(cluster, mirror, own) {
        let listed = source.get(&topic.name).filter(|it| it.id == id);
        if let Some((leader, source_epoch)) =
            listed.and_then(|it| *it.leaders.get(index as usize)?)
            && let Some(&(is_compacted, segments)) = described.get(topic.name.as_str())
        {
            let task = Task {
                led,
                topic: Arc::from(topic.name.as_str()),
                source_epoch,
                is_compacted: is_compacted || topic.ever_compacted,
                is_purged: is_purged(topic),
                segments,
                was_trimmed: topic.mirrored().is_some_and(|it| it.trimmed.contains(&index)),
                has_loss: topic.partitions[index as usize].losses().next().is_some(),
            };
            tasks.entry(leader).or_default().insert(key, task);
        }
    }
    tasks
}

/// From the source's own configs, since the copy's are out of date after a pause.
pub fn is_compacted(described: &[DescribeConfigsResourceResult]) -> bool {
    value_of(described, "cleanup.policy").is_some_and(|it| it.contains("compact"))
}

fn segments(described: &[DescribeConfigsResourceResult]) -> SourceSegments {
    let number = |name| value_of(described, name).and_then(|it| it.parse().ok()).unwrap_or(0);
    match value_of(described, "message.timestamp.type") {
        // Those timestamps are the true ages.
        Some("LogAppendTime") => SourceSegments::default(),
        _ => SourceSegments {
            bytes: number("segment.bytes"),
            span: Duration::from_millis(number("segment.ms")),
        },
    }
}

fn value_of<'a>(described: &'a [DescribeConfigsResourceResult], name: &str) -> Option<&'a str> {
    described.iter().find(|it| it.name.as_str() == name)?.value.as_deref()
}

/// Kafka Streams deletes the records of its repartition topics a moment after it has read them. Nothing else
/// does, since they have no retention. A mirror would halt on them whenever it was that moment behind.
fn is_purged(Topic { name, settings, .. }: &Topic) -> bool {
    const ENDINGS: [&str; 3] =
        ["-repartition", "-subscription-registration-topic", "-subscription-response-topic"];
    let is_kept = settings.retention.age.is_none() && settings.retention.bytes.is_none();
    is_kept && !settings.cleanup.compact && ENDINGS.iter().any(|it| name.ends_with(it))
}

/// The value of [`Origin::CONFIG`].
pub fn origin_config(topic: &Topic) -> String {
    serde_json::to_string(&topic.origin).expect("its maps have numbers as keys")
}

/// The one broker that looks for new topics and configs. Two that both think so do no harm.
pub fn steward(cluster: &Cluster) -> Option<NodeId> {
    cluster.brokers().find(|it| it.is_up()).map(|it| it.id)
}

/// The copy of a listed topic, if it has one.
pub fn copy_of<'a>(
    cluster: &'a Cluster,
    mirror: &str,
    name: &str,
    listed: &ListedTopic,
) -> Option<&'a Topic> {
    let is_copy = |it: &Origin| it.mirror == mirror && it.source_id == listed.id;
    cluster.topic_named(name).filter(|topic| topic.mirrored().is_some_and(is_copy))
}

/// Whether the controller has anything to do for a topic to be like this.
pub fn differs(cluster: &Cluster, wanted: &SourceTopic) -> bool {
    cluster.topic_named(&wanted.name).is_none_or(|topic| {
        let dictated = topic.settings.overrides.iter().filter(|(name, _)| Origin::dictates(name));
        topic.partitions.len() < wanted.partitions as usize || dictated.ne(&wanted.configs)
    })
}

pub(crate) fn defaults_of(cluster: &Cluster) -> TopicSettings {
    let defaults = cluster.topic_defaults().cloned().unwrap_or_default();
    TopicSettings::default().overridden(defaults).unwrap_or_default()
}

/// A copy's configs, and how it will differ from its source.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Configs {
    pub copied: BTreeMap<String, String>,
    pub remarks: Vec<String>,
}

/// The values in force are to be equal. So a default of the source's is copied too, wherever this cluster's is another,
/// or was when the copy took it.
pub fn configs(
    cluster: &Cluster,
    topic: &str,
    described: &[DescribeConfigsResourceResult],
) -> Configs {
    let copy = cluster.topic_named(topic).map(|it| &it.settings);
    let defaults = defaults_of(cluster);
    let mut configs = Configs::default();
    for row in described {
        let Some(value) = row.value.as_deref() else { continue };
        let (name, is_own) = (row.name.as_str(), row.config_source == SET_ON_TOPIC);
        let Some(setting) = TopicSetting::named(name) else {
            configs.remarks.extend(is_own.then(|| {
                format!("its config {name} is left out, since Hawser has no such config")
            }));
            continue;
        };
        // What no source dictates stays as it is here, also through a reversal.
        let here = setting.value_in(copy.filter(|_| !Origin::dictates(name)).unwrap_or(&defaults));
        let is_usable = || defaults.overridden([(name.to_owned(), value.to_owned())].into());
        let is_in_force = copy.is_none_or(|it| setting.value_in(it) == value);
        match setting.value {
            SettingValue::Needless { .. } => {}
            _ if value == here && (is_in_force && !is_own || !Origin::dictates(name)) => {}
            _ if let Err(why) = is_usable() => {
                configs.remarks.push(format!("its config {name} is left out, since {why}"))
            }
            _ if !Origin::dictates(name) => {
                configs.remarks.push(format!("{name} is {value} at the source, and will be {here}"))
            }
            // Kafka's default would only make compaction and retention coarser.
            _ if name == "segment.bytes" && !is_own => {}
            _ => _ = configs.copied.insert(name.to_owned(), value.to_owned()),
        }
    }
    configs
}

#[cfg(test)]
mod tests {
    use super::*;

    fn selector(topics: &str) -> Result<Selector, String> {
        let (excluded_topics, groups) = ("_.*".to_owned(), ".*".to_owned());
        Selector::new(&Selection {
            topics: topics.to_owned(),
            excluded_topics,
            groups,
            ..Default::default()
        })
    }

    #[test]
    fn a_pattern_must_match_a_whole_name() {
        let listed =
            ListedTopic { id: SourceTopicId((1, 1)), is_internal: false, leaders: Vec::new() };
        let selector = selector("scans|.*bills").unwrap();
        let taken =
            ["scans", "scans-2", "old-bills", "_bills"].map(|it| selector.takes_topic(it, &listed));
        assert_eq!(taken, [true, false, true, false]);
        assert!(self::selector("a)|(b").unwrap_err().contains("not a regular expression"));
    }

    #[test]
    fn a_default_that_differs_is_copied_and_what_cannot_be_is_named() {
        let row = |(name, value, source): (&'static str, &'static str, i8)| {
            let row = DescribeConfigsResourceResult::default().with_name(name.into());
            row.with_value(Some(value.into())).with_config_source(source)
        };
        let described = [
            ("retention.ms", "-1", 4),
            ("retention.bytes", "-1", 5),
            ("cleanup.policy", "delete", SET_ON_TOPIC),
            ("min.insync.replicas", "1", 5),
            ("remote.storage.enable", "true", SET_ON_TOPIC),
            ("flush.ms", "7", SET_ON_TOPIC),
            ("unclean.leader.election.enable", "true", SET_ON_TOPIC),
        ];
        let Configs { copied, remarks } =
            configs(&Cluster::default(), "scans", &described.map(row));

        assert_eq!(Vec::from_iter(copied.keys()), ["cleanup.policy", "retention.ms"]);
        assert_eq!(remarks[1], "remote.storage.enable is true at the source, and will be false");
        assert!(remarks[2].starts_with("its config unclean.leader.election.enable is left out"));
        assert!(remarks.len() == 3 && remarks.iter().all(|it| !it.contains("not copied")));
    }
}
