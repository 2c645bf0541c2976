//! The settings that are changed at run time, among them the defaults of topics.
//!
//! # Invariant
//!
//! No controller's file changes an existing topic. The defaults are recorded when the cluster is
//! founded, and a controller whose file differs from them is only reported. A request changes only
//! the configs that it names, and only on topics that take those from the defaults.

use std::collections::BTreeMap;

use hawser_model::dynamic::{self, Dynamic, Kind, Values};
use hawser_model::metadata::{Cluster, Origin, Record, Topic};
use hawser_model::{FeatureLevel, NodeId, TopicId, TopicSetting, TopicSettings};
use hawser_protocol::kafka::{ErrorCode, MAX_STRING_BYTES};
use hawser_protocol::peer::admin::{Plan, Rejection, SettingsChange};

use super::limits::record_configs;
use super::outcome::{Outcome, reject};
use super::pending::PendingImage;
use super::topics::{change_settings, check_cleanup, checked, serve_each};
use crate::Settings;
use crate::heard::HeardControllers;
use crate::policy::{self, Policy, Shape};

/// A change of min ISR rewrites each partition, all in one step and one entry of the log.
const MOST_REWRITTEN_PARTITIONS: usize = 30_000;

/// Records this controller's defaults if the cluster has none yet. No topic changes.
pub fn record_founding_defaults(pending: &mut PendingImage) {
    if pending.cluster().founding_defaults().is_none() {
        pending.record(Record::TopicDefaults(pending.settings().topic_defaults.clone()));
    }
}

/// The controllers whose files differ from the cluster's defaults, in one that was not set at run time.
pub fn differing(cluster: &Cluster, heard: &HeardControllers) -> Vec<NodeId> {
    let Some(founding) = cluster.founding_defaults() else { return Vec::new() };
    let in_force = |file| defaults(file, cluster.configs().of_cluster()).ok();
    let differs = |file| in_force(file) != in_force(founding);
    let differing = heard.iter().filter(|it| it.topic_defaults.as_ref().is_some_and(differs));
    differing.map(|it| it.id).collect()
}

fn defaults(founding: &Values, values: &Values) -> Result<TopicSettings, String> {
    let parsed = TopicSettings::default().overridden(dynamic::topic_defaults(founding, values))?;
    Ok(TopicSettings { overrides: Values::new(), ..parsed })
}

pub fn alter_all(
    pending: &mut PendingImage,
    changes: &[SettingsChange],
    validate_only: bool,
) -> Vec<Outcome<Plan>> {
    serve_each(pending, changes, |it| &it.group, |pending, it| alter(pending, it, validate_only))
}

fn alter(
    pending: &mut PendingImage,
    change: &SettingsChange,
    validate_only: bool,
) -> Outcome<Plan> {
    let group = change.group.clone();
    let old = pending.cluster().configs().of(group.as_deref());
    let values = change.applied_to(old)?;
    // Kafka's requests cannot carry a longer name, but JSON can. Java's admin client dies of a listing with one.
    let is_misnamed = group.as_ref().is_some_and(|it| !(1..=MAX_STRING_BYTES).contains(&it.len()));
    if is_misnamed && !values.is_empty() {
        let why = format!("a group's name has from 1 to {MAX_STRING_BYTES} bytes");
        return reject(ErrorCode::InvalidRequest, why);
    }
    let mut effects = Effects::default();
    if group.is_none() {
        check_level(pending, &values)?;
        check_together(pending, old, &values)?;
        effects = Effects::on_topics(pending, old, &values)?;
    }
    if !validate_only {
        let configs = (values != *old).then_some(Record::Configs { group, values });
        let throttles = change.throttles.iter().copied().map(Record::Throttle);
        record_configs(pending, throttles.chain(configs).collect())?;
        effects.topics.into_iter().for_each(|(id, new)| change_settings(pending, id, new));
    }
    let remarks = effects.counts.iter().map(|((name, old, new), count)| {
        format!("{name} changes from {old} to {new} on {count} of the topics")
    });
    Ok(Plan { remarks: remarks.collect(), ..Plan::default() })
}

/// A controller of an earlier release would store a policy, and not enforce it.
fn check_level(pending: &PendingImage, values: &Values) -> Outcome {
    const POLICY_SINCE: FeatureLevel = FeatureLevel::new(6);
    match values.keys().find(|key| key.starts_with(policy::KEY_PREFIX)) {
        Some(key) if pending.cluster().feature_level() < POLICY_SINCE => {
            let why =
                format!("{key} needs feature level {POLICY_SINCE}; see `hawser features upgrade`");
            reject(ErrorCode::InvalidConfig, why)
        }
        _ => Ok(()),
    }
}

/// Refuses what a controller would refuse in its file, unless that fault is there already.
fn check_together(pending: &PendingImage, old: &Values, new: &Values) -> Outcome {
    let check = |values| {
        let topic_defaults = dynamic::topic_defaults(founding(pending), values);
        Settings { topic_defaults, ..pending.own_settings().with(values) }.check()
    };
    match check(new) {
        Err(why) if check(old).err().as_ref() != Some(&why) => {
            reject(ErrorCode::InvalidConfig, why)
        }
        _ => Ok(()),
    }
}

fn founding(pending: &PendingImage) -> &Values {
    pending.cluster().founding_defaults().expect("a takeover records them")
}

#[derive(Default)]
struct Effects {
    topics: Vec<(TopicId, TopicSettings)>,
    rewritten_partitions: usize,
    /// How many topics change, by the config and its old and new value.
    counts: BTreeMap<(&'static str, String, String), usize>,
}

impl Effects {
    fn on_topics(pending: &PendingImage, old: &Values, new: &Values) -> Outcome<Self> {
        let defaults = checked(pending, defaults(founding(pending), new))?;
        let changed = Vec::from_iter(dynamic::OF_CLUSTER.iter().filter_map(|it| match it.kind {
            Kind::TopicDefault(config) if old.get(&it.key) != new.get(&it.key) => {
                Some((config, config.value_in(&defaults)))
            }
            _ => None,
        }));
        let (mut effects, policy) = (Self::default(), pending.own_settings().with(new).policy);
        for topic in pending.cluster().topics().take_while(|_| !changed.is_empty()) {
            effects.add(pending, &policy, topic, &changed).map_err(|refusal| {
                let message = format!("topic '{}': {}", topic.name, refusal.message);
                Rejection { message, ..refusal }
            })?;
        }
        if effects.rewritten_partitions > MOST_REWRITTEN_PARTITIONS {
            let why = format!(
                "this would change min.insync.replicas on {} partitions, and the most is \
                 {MOST_REWRITTEN_PARTITIONS}; set it on the largest topics first",
                effects.rewritten_partitions
            );
            return reject(ErrorCode::PolicyViolation, why);
        }
        Ok(effects)
    }

    fn add(
        &mut self,
        pending: &PendingImage,
        policy: &Policy,
        topic: &Topic,
        changed: &[(&'static TopicSetting, String)],
    ) -> Outcome {
        let (own, mut taken) = (&topic.settings, Values::new());
        for (config, new) in changed {
            // A copy has no config of its own where the source's was the same as our default.
            let is_the_sources = topic.mirrored().is_some() && Origin::dictates(config.name);
            let old = config.value_in(own);
            if old != *new && !own.overrides.contains_key(config.name) && !is_the_sources {
                taken.insert(config.name.to_owned(), new.clone());
                *self.counts.entry((config.name, old, new.clone())).or_default() += 1;
            }
        }
        if !taken.is_empty() {
            let settings = checked(pending, own.overridden(taken))?;
            check_cleanup(&topic.name, &settings)?;
            super::tiers::check(pending, Some(topic), &settings)?;
            let shape = Shape::of(topic);
            policy.admit(&topic.name, Some(shape), Shape { settings: &settings, ..shape })?;
            if settings.min_isr != own.min_isr {
                self.rewritten_partitions += topic.partitions.len();
            }
            let overrides = own.overrides.clone();
            self.topics.push((topic.id, TopicSettings { overrides, ..settings }));
        }
        Ok(())
    }
}
