//! Creating, growing, altering and deleting topics, with Kafka's error codes.
//!
//! # Invariant
//!
//! Each topic of a request is checked in full before anything is recorded for it.

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::metadata::{
    MirrorState, Origin, Partition, Record, Replica, ReplicaState, Topic,
};
use hawser_model::{NodeId, PartitionId, ReplicaId, TopicId, TopicSetting, TopicSettings};
use hawser_protocol::kafka::{ErrorCode, MAX_STRING_BYTES};
use hawser_protocol::peer::admin::{
    ConfigChange, CreatedTopic, Edit, Layout, NewPartitions, NewTopic,
};
use hawser_protocol::peer::admin::{MOST_NEW_PARTITIONS, Place, Rejection};

use super::held_names::HeldNames;
use super::limits::{check_limit_on_configs, check_limit_on_replicas, check_limit_on_topic};
use super::outcome::{Outcome, reject};
use super::pending::PendingImage;
use super::placement::{Placer, has_only_failed_disks, listed_disks, usable_brokers};
use super::reporter::EventText;
use super::{producer_ranges, tiers};
use crate::notes::Note;
use crate::{policy, rules};

/// Partitions with fewer replicas than [`COUNTED_REPLICAS`] take less work, so more of them fit.
const MOST_REPLICAS_AT_ONCE: usize = MOST_NEW_PARTITIONS as usize * COUNTED_REPLICAS;
const COUNTED_REPLICAS: usize = 3;
/// Each topic costs a look at every disk, even one that is then refused. Kafka takes no more.
const MOST_TOPICS_AT_ONCE: usize = 10_000;
/// Any change to a topic's configs writes them all again. This is enough for both lists of
/// throttled replicas at their longest.
const MOST_CONFIG_BYTES_PER_TOPIC: usize = 2 * MAX_STRING_BYTES + 4096;

/// The number and layout of the partitions that a request would add.
struct Shape<'a> {
    partitions: usize,
    replicas: usize,
    assigned: Option<&'a [Vec<NodeId>]>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Maker {
    Client {
        validate_only: bool,
    },
    /// A copy must be like its source, whatever the policy says.
    Mirror,
}

pub fn create_topics(
    pending: &mut PendingImage,
    held: &HeldNames,
    topics: &[NewTopic],
    validate_only: bool,
) -> Vec<Outcome<CreatedTopic>> {
    let mut budget = MOST_REPLICAS_AT_ONCE;
    let create = |pending: &mut PendingImage, it: &NewTopic| {
        refuse_if_reserved(pending, &it.name)?;
        create_topic(pending, held, it, Maker::Client { validate_only }, &mut budget)
    };
    serve_each(pending, topics, |topic| &topic.name, create)
}

/// For a mirror, which may take a reserved name.
pub fn create_copy(
    pending: &mut PendingImage,
    held: &HeldNames,
    topic: &NewTopic,
) -> Outcome<CreatedTopic> {
    create_topic(pending, held, topic, Maker::Mirror, &mut { MOST_REPLICAS_AT_ONCE })
}

fn refuse_if_reserved(pending: &PendingImage, name: &str) -> Outcome {
    let mirror = pending.notes().reserved_for(name).and_then(|it| pending.cluster().mirror(it));
    let Some(mirror) = mirror.filter(|it| it.state != MirrorState::Promoted) else { return Ok(()) };
    let why = format!("the mirror '{}' is about to create '{name}', after a reversal", mirror.name);
    reject(ErrorCode::TopicAlreadyExists, why)
}

fn create_topic(
    pending: &mut PendingImage,
    held: &HeldNames,
    NewTopic { name, layout, settings }: &NewTopic,
    maker: Maker,
    budget: &mut usize,
) -> Outcome<CreatedTopic> {
    let validate_only = maker == Maker::Client { validate_only: true };
    check_name(name)?;
    if pending.cluster().topic_named(name).is_some() {
        return reject(ErrorCode::TopicAlreadyExists, format!("topic '{name}' already exists"));
    }
    if Topic::is_set_aside_name(name) {
        let why =
            format!("only a reversal gives names that begin with {}", Topic::SET_ASIDE_PREFIX);
        return reject(ErrorCode::InvalidTopicException, why);
    }
    held.check(pending.cluster(), name)?;
    let mut overrides = settings.clone();
    if Topic::is_internal_name(name) {
        overrides.entry("cleanup.policy".to_owned()).or_insert("compact".to_owned());
    }
    let settings = checked(pending, defaults(pending)?.overridden(overrides))?;
    check_cleanup(name, &settings)?;
    tiers::check(pending, None, &settings)?;
    let shape = match layout {
        Layout::Assigned(assigned) => Shape::assigned(assigned),
        Layout::Counts { partitions, replicas } => {
            let partitions = partitions.unwrap_or(pending.settings().default_partitions) as usize;
            let replicas =
                replicas.map_or_else(|| default_replication_factor(pending), |it| Ok(it.into()))?;
            Shape { partitions, replicas, assigned: None }
        }
    };
    if maker != Maker::Mirror {
        let (partitions, replicas) = (shape.partitions, shape.replicas);
        let new = policy::Shape { partitions, replicas, settings: &settings };
        pending.settings().policy.admit(name, None, new)?;
    }
    let placer = check_shape(pending, &shape, budget)?;
    // Groups and transactions must work in a cluster that is full.
    if !Topic::is_internal_name(name) {
        check_limit_on_topic(pending)?;
        check_limit_on_configs(pending, settings.config_bytes())?;
        check_limit_on_replicas(pending, shape.partitions * shape.replicas)?;
    }
    let id = (!validate_only).then(|| pending.cluster().next_topic());
    if let Some(id) = id {
        pending.log_event(EventText::topic_created(name, shape.partitions, shape.replicas));
        put_topic(pending, id, name, settings.clone());
        add_partitions(pending, id, &shape, placer);
        producer_ranges::renew_all_due(pending);
        let took_default = matches!(layout, Layout::Counts { replicas: None, .. });
        if took_default && shape.replicas < pending.settings().default_replication_factor.into() {
            pending.note(Note::Growing(id, true));
        }
    }
    let (partitions, replicas) = (shape.partitions as u32, shape.replicas as u16);
    Ok(CreatedTopic { id, partitions, replicas, settings })
}

/// Brokers that have not started yet look just like brokers that there will never be. So only a
/// standalone node, whose configuration says that it may be the whole cluster, uses a lower
/// replication factor.
fn default_replication_factor(pending: &PendingImage) -> Outcome<usize> {
    let (wanted, brokers) =
        (pending.settings().default_replication_factor.into(), usable_brokers(pending).len());
    if brokers < wanted && !pending.settings().is_standalone {
        let why = format!(
            "the default replication factor is {wanted}, and the cluster has brokers for only \
             {brokers}; start or undrain the others and try again, or, if the cluster is meant \
             to be this small, set controller.default_replication_factor on the controllers"
        );
        return reject(ErrorCode::InvalidReplicationFactor, why);
    }
    Ok(brokers.clamp(1, wanted))
}

pub fn grow_topics(
    pending: &mut PendingImage,
    topics: &[NewPartitions],
    validate_only: bool,
) -> Vec<Outcome> {
    let mut budget = MOST_REPLICAS_AT_ONCE;
    let grow = |pending: &mut PendingImage, growth: &NewPartitions| {
        let topic = known_topic(pending, growth.topic)?;
        refuse_if_mirrored(topic)?;
        let old = policy::Shape::of(topic);
        let new = policy::Shape { partitions: old.partitions.max(growth.total as usize), ..old };
        pending.settings().policy.admit(&topic.name, Some(old), new)?;
        grow_topic(pending, growth, validate_only, &mut budget)
    };
    serve_each(pending, topics, |growth| growth.topic, grow)
}

pub fn grow_topic(
    pending: &mut PendingImage,
    growth: &NewPartitions,
    validate_only: bool,
    budget: &mut usize,
) -> Outcome {
    let shape = Shape::of_growth(known_topic(pending, growth.topic)?, growth)?;
    let placer = check_shape(pending, &shape, budget)?;
    check_limit_on_replicas(pending, shape.partitions * shape.replicas)?;
    if !validate_only {
        add_partitions(pending, growth.topic, &shape, placer);
    }
    Ok(())
}

pub fn alter_topics(
    pending: &mut PendingImage,
    topics: &[ConfigChange],
    validate_only: bool,
) -> Vec<Outcome> {
    serve_each(
        pending,
        topics,
        |it| it.topic,
        |pending, it| alter_topic(pending, it, validate_only),
    )
}

fn alter_topic(
    pending: &mut PendingImage,
    alteration: &ConfigChange,
    validate_only: bool,
) -> Outcome {
    let topic = known_topic(pending, alteration.topic)?;
    if let Some(name) = repeated(alteration.edits.iter().map(|(name, _)| name)).first() {
        return reject(ErrorCode::InvalidRequest, format!("the request names {name} twice"));
    }
    let mut overrides = topic.settings.overrides.clone();
    overrides.retain(|_, _| !alteration.replace_all);
    for (name, edit) in &alteration.edits {
        match edited(&topic.settings, name, edit)? {
            Some(value) => overrides.insert(name.clone(), value),
            None => overrides.remove(name),
        };
    }
    let is_changed = |name: &&String| overrides.get(*name) != topic.settings.overrides.get(*name);
    let mut changed = overrides.keys().chain(topic.settings.overrides.keys()).filter(is_changed);
    if changed.any(|name| Origin::dictates(name)) {
        refuse_if_mirrored(topic)?;
    }
    // A config that is not valid is refused as such below.
    if let Ok(settings) = &topic.settings.altered(overrides.clone(), &defaults(pending)?) {
        let old = policy::Shape::of(topic);
        pending.settings().policy.admit(
            &topic.name,
            Some(old),
            policy::Shape { settings, ..old },
        )?;
    }
    override_configs(pending, alteration.topic, overrides, validate_only)
}

/// Only its mirror changes a copy's partition count, and the configs that come from the source.
fn refuse_if_mirrored(topic: &Topic) -> Outcome {
    let Some(Origin { mirror, .. }) = topic.mirrored() else { return Ok(()) };
    let why = match topic.is_set_aside() {
        true => "a reversal has set this topic aside, so it can only be read or deleted".to_owned(),
        false => format!("the mirror '{mirror}' copies this topic; make the change at its source"),
    };
    reject(ErrorCode::PolicyViolation, why)
}

pub fn override_configs(
    pending: &mut PendingImage,
    id: TopicId,
    overrides: BTreeMap<String, String>,
    validate_only: bool,
) -> Outcome {
    let topic = known_topic(pending, id)?;
    let settings = checked(pending, topic.settings.altered(overrides, &defaults(pending)?))?;
    check_cleanup(&topic.name, &settings)?;
    tiers::check(pending, Some(topic), &settings)?;
    let growth = settings.config_bytes().saturating_sub(topic.settings.config_bytes());
    check_limit_on_configs(pending, growth)?;
    if !validate_only {
        change_settings(pending, id, settings);
    }
    Ok(())
}

/// Until the metadata has defaults, this controller's own stand in.
fn defaults(pending: &PendingImage) -> Outcome<TopicSettings> {
    let configs = pending.cluster().topic_defaults().unwrap_or(&pending.settings().topic_defaults);
    checked(pending, TopicSettings::default().overridden(configs.clone()))
}

pub fn checked(
    pending: &PendingImage,
    settings: Result<TopicSettings, String>,
) -> Outcome<TopicSettings> {
    let invalid = |why| Rejection::new(ErrorCode::InvalidConfig, why);
    let settings = settings.map_err(invalid)?;
    hawser_format::check(&settings, pending.cluster().feature_level())
        .map_err(|too_new| invalid(format!("{too_new}; see `hawser features upgrade`")))?;
    let longest = settings.overrides.values().map(String::len).max().unwrap_or(0);
    if longest > MAX_STRING_BYTES || settings.config_bytes() > MOST_CONFIG_BYTES_PER_TOPIC {
        return Err(invalid(format!(
            "a config's value may have {MAX_STRING_BYTES} bytes, and all of a topic's \
             {MOST_CONFIG_BYTES_PER_TOPIC}; for every replica of a topic, write *"
        )));
    }
    Ok(settings)
}

fn check_shape(pending: &PendingImage, shape: &Shape, budget: &mut usize) -> Outcome<Placer> {
    let Shape { partitions, replicas, assigned } = *shape;
    if partitions == 0 {
        return reject(ErrorCode::InvalidPartitions, "a topic needs at least one partition");
    }
    for brokers in assigned.unwrap_or_default() {
        check_brokers(pending, brokers, |_| false)?;
        if brokers.len() != replicas {
            let why =
                format!("every partition must have {replicas} replicas, not {}", brokers.len());
            return reject(ErrorCode::InvalidReplicaAssignment, why);
        }
        if brokers.iter().all(|&id| has_only_failed_disks(pending, id)) {
            let why = "every disk of a partition's brokers has failed; choose another broker";
            return reject(ErrorCode::InvalidReplicaAssignment, why);
        }
    }
    let placer = Placer::new(pending);
    if !(1..=placer.brokers()).contains(&replicas) {
        let why =
            format!("{replicas} replicas cannot be placed on {} usable brokers", placer.brokers());
        return reject(ErrorCode::InvalidReplicationFactor, why);
    }
    if pending.cluster().brokers().all(|it| has_only_failed_disks(pending, it.id)) {
        let why = "every disk that could take a replica has failed; replace one and try again";
        return reject(ErrorCode::InvalidReplicationFactor, why);
    }
    let Some(left) = budget.checked_sub(partitions.saturating_mul(replicas.min(COUNTED_REPLICAS)))
    else {
        let why = format!(
            "one request may create {} such partitions; add the rest with further requests",
            MOST_REPLICAS_AT_ONCE / replicas.min(COUNTED_REPLICAS)
        );
        return reject(ErrorCode::PolicyViolation, why);
    };
    *budget = left;
    Ok(placer)
}

pub fn delete_topic(pending: &mut PendingImage, held: &mut HeldNames, id: TopicId) -> Outcome {
    let Some(topic) = pending.cluster().topic(id) else {
        return reject(ErrorCode::UnknownTopicId, "the topic does not exist");
    };
    if topic.is_internal() {
        return reject(ErrorCode::InvalidRequest, "the brokers' own topics cannot be deleted");
    }
    pending.settings().policy.admit_deletion(&topic.name)?;
    held.hold(&topic.name);
    pending.log_event(EventText::topic_deleted(&topic.name));
    pending.record(Record::RemoveTopic(id));
    Ok(())
}

/// Checks a change of one partition's replication factor against the policy.
pub fn admit_resizing(pending: &PendingImage, id: TopicId, from: usize, to: usize) -> Outcome {
    let topic = known_topic(pending, id)?;
    let [old, new] =
        [from, to].map(|replicas| policy::Shape { replicas, ..policy::Shape::of(topic) });
    pending.settings().policy.admit(&topic.name, Some(old), new)
}

pub fn change_settings(pending: &mut PendingImage, id: TopicId, settings: TopicSettings) {
    let topic = pending.cluster().topic(id).expect("the topic is known");
    if topic.settings != settings {
        // The rules depend on no other config.
        let is_due = topic.settings.min_isr != settings.min_isr;
        let partitions = Vec::from_iter(topic.partitions().take_while(|_| is_due).map(|it| it.0));
        let name = topic.name.clone();
        if topic.is_tiered() && !settings.tiering.is_enabled {
            tiers::delete_remote_records(pending, id);
        }
        put_topic(pending, id, &name, settings);
        pending.review(partitions);
    }
}

fn put_topic(pending: &mut PendingImage, id: TopicId, name: &str, settings: TopicSettings) {
    pending.record(Record::Topic { id, name: name.to_owned(), settings: Box::new(settings) });
}

fn known_topic(pending: &PendingImage, id: TopicId) -> Outcome<&Topic> {
    let unknown = || Rejection::new(ErrorCode::UnknownTopicOrPartition, "the topic does not exist");
    pending.cluster().topic(id).ok_or_else(unknown)
}

fn add_partitions(pending: &mut PendingImage, topic: TopicId, shape: &Shape, mut placer: Placer) {
    let first = pending.cluster().topic(topic).map_or(0, |topic| topic.partitions.len());
    for offset in 0..shape.partitions {
        let id = PartitionId { topic, index: (first + offset) as u32 };
        let brokers = match shape.assigned {
            Some(assigned) => assigned[offset].clone(),
            None => placer.choose_brokers(pending, shape.replicas),
        };
        let disk = |broker| placer.choose_disk(pending, broker).expect("it has a disk");
        let places: Vec<_> = brokers.into_iter().map(disk).collect();
        let mut partition = empty_partition(pending.cluster().next_replica(), &places);
        pending.settle(id, &mut partition);
        pending.record(Record::Partition(id, partition));
        if let Some(assigned) = shape.assigned {
            pending.pin(id, &assigned[offset]);
        }
    }
}

impl<'a> Shape<'a> {
    fn assigned(assigned: &'a [Vec<NodeId>]) -> Self {
        let replicas = assigned.first().map_or(0, Vec::len);
        Self { partitions: assigned.len(), replicas, assigned: Some(assigned) }
    }

    fn of_growth(topic: &Topic, growth: &'a NewPartitions) -> Outcome<Self> {
        let (have, total) = (topic.partitions.len(), growth.total as usize);
        if topic.is_internal() {
            let why = "more partitions would hide groups and transactions from their coordinators";
            return reject(ErrorCode::InvalidRequest, why);
        }
        if total <= have {
            let why = format!("the topic has {have} partitions already, and can only gain more");
            return reject(ErrorCode::InvalidPartitions, why);
        }
        let (partitions, assigned) = (total - have, growth.assigned.as_deref());
        if assigned.is_some_and(|assigned| assigned.len() != partitions) {
            let why = format!("each of the {partitions} new partitions needs one list of brokers");
            return reject(ErrorCode::InvalidReplicaAssignment, why);
        }
        Ok(Self { partitions, replicas: rules::target(&topic.partitions[0]).len(), assigned })
    }
}

/// A new partition. Nothing is committed yet, so every replica starts in the ISR.
fn empty_partition(first_replica: ReplicaId, places: &[Place]) -> Partition {
    let replica = |(replica_id, place): (u64, &Place)| Replica {
        id: ReplicaId::new(replica_id),
        node: place.broker,
        disk: place.disk,
        state: ReplicaState::InSync,
    };
    Partition {
        version: Default::default(),
        epoch: Default::default(),
        leader: Some(first_replica),
        replicas: (first_replica.get()..).zip(places).map(replica).collect(),
        min_isr: 1,
        known_committed: Default::default(),
        start: Default::default(),
        written_off: None,
        evidence: Default::default(),
        skips: Vec::new(),
        leader_gaps: Default::default(),
        tiered: None,
        moving: None,
    }
}

/// Checks an operator's list. A broker that `has_replica` already needs no disk for a new one.
pub fn check_brokers(
    pending: &PendingImage,
    brokers: &[NodeId],
    has_replica: impl Fn(NodeId) -> bool,
) -> Outcome {
    let fault = |&id: &NodeId| match pending.cluster().broker(id) {
        None => Some(format!("there is no broker {id}")),
        Some(broker) if !has_replica(id) && listed_disks(pending, broker).next().is_none() => {
            Some(format!("broker {id} is being drained, or has no disk"))
        }
        Some(_) => None,
    };
    let why = match repeated(brokers.iter()).first() {
        Some(id) => Some(format!("broker {id} is named twice")),
        None if brokers.is_empty() => Some("a partition needs at least one broker".to_owned()),
        None => brokers.iter().find_map(fault),
    };
    why.map_or(Ok(()), |why| reject(ErrorCode::InvalidReplicaAssignment, why))
}

pub fn check_name(name: &str) -> Outcome {
    Topic::check_name(name).or_else(|why| reject(ErrorCode::InvalidTopicException, why))
}

/// Requires the internal topics to be compacted only, whoever creates or alters them. Retention
/// would delete live offsets.
pub fn check_cleanup(name: &str, settings: &TopicSettings) -> Outcome {
    if Topic::is_internal_name(name) && (settings.cleanup.delete || !settings.cleanup.compact) {
        let why = "groups and transactions need their topics compacted, and nothing deleted";
        return reject(ErrorCode::InvalidConfig, why);
    }
    Ok(())
}

/// A setting's new value, or `None` for the default.
fn edited(settings: &TopicSettings, name: &str, edit: &Edit) -> Outcome<Option<String>> {
    let (items, adds) = match edit {
        Edit::Set(value) => return Ok(Some(value.clone())),
        Edit::Delete => return Ok(None),
        Edit::Append(items) => (items, true),
        Edit::Subtract(items) => (items, false),
    };
    let is_list = name == "cleanup.policy" || name.ends_with(".throttled.replicas");
    let Some(setting) = TopicSetting::named(name).filter(|_| is_list) else {
        return reject(ErrorCode::InvalidConfig, format!("{name} is not a list"));
    };
    let split = |list: &str| -> Vec<String> {
        list.split(',').map(str::trim).filter(|it| !it.is_empty()).map(str::to_owned).collect()
    };
    let (mut list, items) = (split(&setting.value_in(settings)), split(items));
    let named: BTreeSet<_> = items.iter().collect();
    list.retain(|item| !named.contains(item));
    list.extend(items.into_iter().filter(|_| adds));
    Ok(Some(list.join(",")))
}

/// Serves as many of a request's topics as one request may have, and refuses the rest.
pub fn serve_each<'a, Asked, Key: Ord + Copy, T>(
    pending: &mut PendingImage,
    topics: &'a [Asked],
    key: impl Fn(&'a Asked) -> Key,
    mut serve: impl FnMut(&mut PendingImage, &Asked) -> Outcome<T>,
) -> Vec<Outcome<T>> {
    let repeated = repeated(topics.iter().map(&key));
    let serve = |topic| match repeated.contains(&key(topic)) {
        true => reject(ErrorCode::InvalidRequest, "the request names this topic twice"),
        false => pending.all_or_nothing(|pending| serve(pending, topic)),
    };
    let mut outcomes: Vec<_> = topics.iter().take(MOST_TOPICS_AT_ONCE).map(serve).collect();
    let why = format!("one request may name {MOST_TOPICS_AT_ONCE} topics; use several");
    outcomes.resize_with(topics.len(), || reject(ErrorCode::PolicyViolation, &why));
    outcomes
}

fn repeated<T: Ord + Copy>(items: impl Iterator<Item = T>) -> BTreeSet<T> {
    let mut seen = BTreeSet::new();
    items.filter(|&item| !seen.insert(item)).collect()
}
