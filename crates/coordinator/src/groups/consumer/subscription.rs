//! Members' subscriptions, and the topics that they resolve to.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;

use hawser_access::Operation::Describe;
use hawser_access::{Resource, Rights};
use hawser_model::TopicId;
use hawser_model::metadata::{AccessVersion, Cluster};

use crate::groups::client::Client;
use crate::memory_budget::of_item;
use crate::pattern::{BadPattern, Pattern};
use crate::{Name, Workload};

/// The work of looking at one topic, besides reading its name, and the memory of keeping its id.
const TOPIC_WORK: usize = 32;
const TOPIC_BYTES: usize = 8;

/// The names of topics, with their estimated memory in bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Topics(usize, Arc<BTreeSet<Name>>);

impl Topics {
    pub fn names(&self) -> &BTreeSet<Name> {
        &self.1
    }

    pub fn bytes(&self) -> usize {
        self.0
    }
}

impl FromIterator<Name> for Topics {
    fn from_iter<I: IntoIterator<Item = Name>>(names: I) -> Self {
        let names = BTreeSet::from_iter(names);
        Self(names.iter().map(|name| of_item(name)).sum(), names.into())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Subscription {
    pub topics: Topics,
    pub pattern: Option<Name>,
    /// The pattern matches only the topics that this user may see from this address.
    pub viewer: Option<(Name, IpAddr)>,
}

impl Subscription {
    /// The subscription as this client makes it, which decides what its pattern may match.
    pub fn made_by(self, client: &Client) -> Self {
        let user = client.user.clone().filter(|_| self.pattern.is_some());
        Self { viewer: user.map(|user| (user, client.host)), ..self }
    }

    /// Finds the subscribed topics. `matching` has those that the pattern matches.
    fn resolve(&self, cluster: &Cluster, matching: &[TopicId]) -> BTreeSet<TopicId> {
        let rights = self.viewer.as_ref().map_or(Rights::UNLIMITED, |(user, host)| {
            Rights::granted(user, *host, cluster.access())
        });
        let named = self.topics.names().iter().filter_map(|name| cluster.topic_named(name));
        let matching = matching.iter().filter_map(|id| cluster.topic(*id));
        let visible = matching.filter(|it| rights.allows(Describe, Resource::Topic(&it.name)));
        named.chain(visible).map(|topic| topic.id).collect()
    }
}

/// A pattern that some member subscribes by.
#[derive(Debug)]
struct Compiled {
    /// `None` if an earlier release accepted the pattern, and this one refuses it.
    pattern: Option<Pattern>,
    /// The topics that match, and the version of the catalog in which they did.
    matching: Option<(u64, Vec<TopicId>)>,
}

impl Compiled {
    fn new(text: &str, workload: &mut Workload) -> Option<Self> {
        let pattern = match Pattern::new(text, workload) {
            Ok(pattern) => Some(pattern),
            Err(BadPattern::Postponed) => return None,
            Err(BadPattern::Invalid(why)) => {
                tracing::warn!("a group member's stored pattern matches no topic: {why}");
                None
            }
        };
        Some(Self { pattern, matching: None })
    }

    fn matching(&mut self, cluster: &Cluster, workload: &mut Workload) -> Option<&[TopicId]> {
        let version = cluster.catalog_version();
        if self.matching.as_ref().is_none_or(|(known, _)| *known != version) {
            workload.admits(cluster.topics().len() * 2 * TOPIC_WORK).then_some(())?;
            let matching = cluster.topics().filter(|topic| {
                workload.spend(TOPIC_WORK + topic.name.len());
                !topic.is_set_aside()
                    && self.pattern.as_ref().is_some_and(|pattern| pattern.matches(&topic.name))
            });
            self.matching = Some((version, matching.map(|topic| topic.id).collect()));
        }
        self.matching.as_ref().map(|(_, topics)| &topics[..])
    }

    fn bytes(&self) -> usize {
        let topics = self.matching.as_ref().map_or(0, |(_, topics)| topics.len());
        self.pattern.as_ref().map_or(0, Pattern::bytes) + topics * TOPIC_BYTES
    }
}

/// Resolves each distinct subscription of a group once for each change to the cluster's topics
/// or ACLs. That may take several steps of the broker.
#[derive(Debug, Default)]
pub struct Resolver {
    version: Option<(u64, AccessVersion)>,
    is_complete: bool,
    patterns: BTreeMap<Name, Compiled>,
    resolved: BTreeMap<Subscription, BTreeSet<TopicId>>,
    bytes: usize,
}

impl Resolver {
    pub fn is_current(&self, cluster: &Cluster) -> bool {
        self.is_complete && self.version == Some(version_of(cluster))
    }

    pub fn has_compiled(&self, pattern: &str) -> bool {
        self.patterns.get(pattern).is_some_and(|it| it.pattern.is_some())
    }

    /// The estimated memory of all that is kept here, in bytes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Resolves as many of these subscriptions as the workload admits, and forgets all others. Returns
    /// whether all are resolved.
    pub fn refresh<'a>(
        &mut self,
        all: impl Iterator<Item = &'a Subscription>,
        cluster: &Cluster,
        workload: &mut Workload,
    ) -> bool {
        let all = BTreeSet::from_iter(all);
        let is_outdated = self.version.replace(version_of(cluster)) != Some(version_of(cluster));
        self.resolved.retain(|subscription, _| !is_outdated && all.contains(subscription));
        let patterns = BTreeSet::from_iter(all.iter().filter_map(|it| it.pattern.as_ref()));
        self.patterns.retain(|text, _| patterns.contains(text));
        self.is_complete = all.into_iter().all(|it| self.add(it, cluster, workload).is_some());
        let topics = self.resolved.values().map(|topics| topics.len() * TOPIC_BYTES);
        self.bytes = self.patterns.values().map(Compiled::bytes).chain(topics).sum();
        self.is_complete
    }

    /// `None` if the workload does not admit that now.
    fn add(
        &mut self,
        subscription: &Subscription,
        cluster: &Cluster,
        workload: &mut Workload,
    ) -> Option<()> {
        if self.resolved.contains_key(subscription) {
            return Some(());
        }
        let matching = match &subscription.pattern {
            Some(text) => match self.patterns.entry(text.clone()) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(new) => new.insert(Compiled::new(text, workload)?),
            }
            .matching(cluster, workload)?,
            None => &[],
        };
        let work = subscription.topics.bytes() + matching.len() * 4 * TOPIC_WORK;
        workload.admits(work).then(|| workload.spend(work))?;
        self.resolved.insert(subscription.clone(), subscription.resolve(cluster, matching));
        Some(())
    }

    pub fn topics(&self, subscription: &Subscription) -> &BTreeSet<TopicId> {
        &self.resolved[subscription]
    }

    pub fn all_topics(&self) -> BTreeSet<TopicId> {
        self.resolved.values().flatten().copied().collect()
    }
}

fn version_of(cluster: &Cluster) -> (u64, AccessVersion) {
    (cluster.catalog_version(), cluster.access().version())
}
