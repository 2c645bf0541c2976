//! The configs that a topic takes unless it has its own.
//!
//! # Invariant
//!
//! No controller's file changes an existing topic, except on an operator's command. The defaults
//! are recorded when the cluster is founded, and a controller whose file
//! differs from them is only reported.

use std::collections::BTreeMap;

use hawser_model::metadata::{Cluster, Record};
use hawser_model::{NodeId, TOPIC_SETTINGS, TopicSettings};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{Plan, Rejection};

use super::outcome::{Outcome, reject};
use super::pending::PendingImage;
use super::topics::{change_settings, checked};
use crate::heard::HeardControllers;

/// Records this controller's defaults if the cluster has none yet. No topic changes.
pub fn record_first(pending: &mut PendingImage) {
    if pending.cluster().topic_defaults().is_none() {
        record_own(pending);
    }
}

fn record_own(pending: &mut PendingImage) {
    pending.record(Record::TopicDefaults(pending.settings().topic_defaults.clone()));
}

/// The controllers whose files differ from the cluster's defaults.
pub fn differing(cluster: &Cluster, heard: &HeardControllers) -> Vec<NodeId> {
    let Some(recorded) = cluster.topic_defaults() else { return Vec::new() };
    let differing =
        heard.iter().filter(|it| it.topic_defaults.as_ref().is_some_and(|it| it != recorded));
    differing.map(|it| it.id).collect()
}

/// Makes the defaults in the controllers' files those of the cluster, and of every topic.
pub fn apply(pending: &mut PendingImage, heard: &HeardControllers, dry_run: bool) -> Outcome<Plan> {
    let (own, listed) = (&pending.settings().topic_defaults, pending.cluster().controllers());
    let agrees = |id| {
        let is_alike = |configs: &BTreeMap<_, _>| configs == own;
        heard.iter().any(|it| it.id == id && it.topic_defaults.as_ref().is_none_or(is_alike))
    };
    if let Some(other) = listed.iter().find(|it| !agrees(it.id)) {
        let why = format!(
            "controller {} does not answer, is stalled, or has other topic defaults than the \
             active one; give every controller the same [topic] section, and restart it",
            other.id
        );
        return reject(ErrorCode::InvalidConfig, why);
    }
    let defaults = checked(pending, TopicSettings::default().overridden(own.clone()))?;
    let (mut changed, mut counts) = (Vec::new(), BTreeMap::new());
    for topic in pending.cluster().topics() {
        let in_topic = |refusal: Rejection| {
            let message = format!("topic '{}': {}", topic.name, refusal.message);
            Rejection { message, ..refusal }
        };
        let overrides = topic.settings.overrides.clone();
        let settings = checked(pending, defaults.overridden(overrides)).map_err(in_topic)?;
        if settings != topic.settings {
            for change in describe_changes(&topic.settings, &settings) {
                *counts.entry(change).or_insert(0) += 1;
            }
            changed.push((topic.id, settings));
        }
    }
    if !dry_run {
        record_own(pending);
        changed.into_iter().for_each(|(id, settings)| change_settings(pending, id, settings));
    }
    let remarks = counts.iter().map(|(change, count)| format!("{change} on {count} of the topics"));
    let first = "The defaults in the controllers' files become the cluster's.".to_owned();
    Ok(Plan { remarks: [first].into_iter().chain(remarks).collect(), ..Plan::default() })
}

fn describe_changes(old: &TopicSettings, new: &TopicSettings) -> impl Iterator<Item = String> {
    let values = TOPIC_SETTINGS.iter().map(|it| (it.name, it.value_in(old), it.value_in(new)));
    let changed = values.filter(|(_, old, new)| old != new);
    changed.map(|(name, old, new)| format!("{name} changes from {old} to {new}"))
}
