//! The floors and ceilings that an operator sets on clients' topics, and the topics that cannot be deleted.
//!
//! # Invariant
//!
//! No client's request takes a topic outside a bound, or further outside. A topic that was there
//! before the bound is left as it is, and can be changed in every other way.

use std::fmt::Display;
use std::time::Duration;

use hawser_model::metadata::Topic;
use hawser_model::{Cleanup, TopicSettings};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::Rejection;

pub const KEY_PREFIX: &str = hawser_model::dynamic::POLICY_PREFIX;

#[derive(Clone, Copy, Debug, Default)]
pub struct Bounds<T> {
    pub min: Option<T>,
    pub max: Option<T>,
}

/// It keeps tenants from making topics that are unsafe or too large. There is none by default, as in
/// Kafka, since only the operator knows the right bounds. Set them on a cluster that teams share. See
/// journal/topic-policy.md.
#[derive(Clone, Debug, Default)]
pub struct Policy {
    pub partitions: Bounds<u32>,
    pub replicas: Bounds<u32>,
    pub min_isr: Bounds<u32>,
    pub retention: Bounds<Duration>,
    pub retention_bytes: Bounds<u64>,
    /// Each is a name, or a prefix followed by `*`.
    pub protected_topics: Vec<String>,
    /// Likewise. No bound applies to them.
    pub exempt_topics: Vec<String>,
}

/// What the bounds apply to.
#[derive(Clone, Copy)]
pub struct Shape<'a> {
    pub partitions: usize,
    pub replicas: usize,
    pub settings: &'a TopicSettings,
}

impl<'a> Shape<'a> {
    pub fn of(topic: &'a Topic) -> Self {
        let replicas = topic.partitions.first().map_or(0, |it| crate::rules::target(it).len());
        Self { partitions: topic.partitions.len(), replicas, settings: &topic.settings }
    }
}

/// One measure of a topic. Endless retention is greater than any number.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Amount<T> {
    Finite(T),
    Endless,
}

impl<T: Copy + Ord> Bounds<T> {
    fn is_ordered(&self) -> bool {
        self.min.zip(self.max).is_none_or(|(min, max)| min <= max)
    }

    /// Returns the end that `new` breaks, and its value, unless `old` was at least as far beyond it.
    fn breach(&self, old: Option<Amount<T>>, new: Amount<T>) -> Option<(&'static str, T)> {
        let below =
            self.min.filter(|&min| new < Amount::Finite(min) && old.is_none_or(|it| new < it));
        let above =
            self.max.filter(|&max| new > Amount::Finite(max) && old.is_none_or(|it| new > it));
        below.map(|min| ("min", min)).or(above.map(|max| ("max", max)))
    }
}

impl Policy {
    pub fn check(&self) -> Result<(), String> {
        let all = [
            ("partitions", self.partitions.is_ordered()),
            ("replicas", self.replicas.is_ordered()),
            ("min_isr", self.min_isr.is_ordered()),
            ("retention", self.retention.is_ordered()),
            ("retention_bytes", self.retention_bytes.is_ordered()),
        ];
        if let Some((name, _)) = all.iter().find(|it| !it.1) {
            return Err(format!("policy.{name}.min must not exceed policy.{name}.max"));
        }
        // A pattern that could match no topic would protect nothing, unnoticed.
        for pattern in self.protected_topics.iter().chain(&self.exempt_topics) {
            let example = pattern.strip_suffix('*').map_or(pattern.clone(), |it| format!("{it}x"));
            Topic::check_name(&example).map_err(|_| {
                format!("the policy's '{pattern}' is neither a topic's name nor a prefix and *")
            })?;
        }
        Ok(())
    }

    /// `old` is `None` for a topic that is being created.
    pub(crate) fn admit(
        &self,
        name: &str,
        old: Option<Shape>,
        new: Shape,
    ) -> Result<(), Rejection> {
        if Topic::is_internal_name(name) || matching(&self.exempt_topics, name).is_some() {
            return Ok(());
        }
        let change = Change { name, old, new };
        let count = |it: usize| Some(Amount::Finite(u32::try_from(it).unwrap_or(u32::MAX)));
        // A topic that is only compacted has no retention. One without any cleanup keeps everything.
        let limit = |Shape { settings, .. }: Shape| match settings.cleanup {
            Cleanup { delete: true, .. } => {
                Some((settings.retention.age, settings.retention.bytes))
            }
            Cleanup { compact: true, .. } => None,
            Cleanup { .. } => Some((None, None)),
        };
        change.check(
            ["partitions", "a partition count"],
            self.partitions,
            |it| count(it.partitions),
            |it| it,
        )?;
        change.check(
            ["replicas", "a replication factor"],
            self.replicas,
            |it| count(it.replicas),
            |it| it,
        )?;
        change.check(
            ["min_isr", "a min.insync.replicas, capped at its replicas,"],
            self.min_isr,
            |it| count(it.replicas.min(it.settings.min_isr.into())),
            |it| it,
        )?;
        change.check(
            ["retention", "a retention.ms"],
            self.retention,
            |it| limit(it).map(|(age, _)| age.map_or(Amount::Endless, Amount::Finite)),
            |it| it.as_millis(),
        )?;
        change.check(
            ["retention_bytes", "a retention.bytes"],
            self.retention_bytes,
            |it| limit(it).map(|(_, bytes)| bytes.map_or(Amount::Endless, Amount::Finite)),
            |it| it,
        )
    }

    pub(crate) fn admit_deletion(&self, name: &str) -> Result<(), Rejection> {
        let names = [name].into_iter().chain(Topic::former_name(name));
        let mut patterns = names.filter_map(|it| matching(&self.protected_topics, it));
        let Some(pattern) = patterns.next() else { return Ok(()) };
        let why = format!(
            "topic '{name}' cannot be deleted: {KEY_PREFIX}protected_topics has '{pattern}'"
        );
        Err(Rejection::new(ErrorCode::PolicyViolation, why))
    }
}

struct Change<'a> {
    name: &'a str,
    old: Option<Shape<'a>>,
    new: Shape<'a>,
}

impl Change<'_> {
    fn check<T: Copy + Ord, Shown: Display>(
        &self,
        [key, what]: [&str; 2],
        bounds: Bounds<T>,
        measure: impl Fn(Shape) -> Option<Amount<T>>,
        show: impl Fn(T) -> Shown,
    ) -> Result<(), Rejection> {
        let Some(new) = measure(self.new) else { return Ok(()) };
        let Some((end, bound)) = bounds.breach(self.old.and_then(&measure), new) else {
            return Ok(());
        };
        let new = match new {
            Amount::Finite(it) => show(it).to_string(),
            Amount::Endless => "-1, which is endless".to_owned(),
        };
        let (name, bound) = (self.name, show(bound));
        let why = format!(
            "topic '{name}' would have {what} of {new}, and {KEY_PREFIX}{key}.{end} is {bound}"
        );
        Err(Rejection::new(ErrorCode::PolicyViolation, why))
    }
}

fn matching<'a>(patterns: &'a [String], name: &str) -> Option<&'a String> {
    patterns.iter().find(|it| it.strip_suffix('*').map_or(*it == name, |it| name.starts_with(it)))
}
