//! Members' subscriptions, and the topics that they resolve to.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;

use hawser_access::Operation::Describe;
use hawser_access::{Resource, Rights};
use hawser_model::TopicId;
use hawser_model::metadata::{AccessVersion, Cluster, Topic};

use crate::Name;
use crate::groups::client::Client;
use crate::pattern::Pattern;

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Subscription {
    pub topics: Arc<BTreeSet<Name>>,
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

    /// Finds the subscribed topics. `matched` caches the topics that each pattern matches.
    fn resolve<'a>(
        &self,
        cluster: &'a Cluster,
        matched: &mut BTreeMap<Name, Vec<&'a Topic>>,
    ) -> BTreeSet<TopicId> {
        let named = self.topics.iter().filter_map(|name| cluster.topic_named(name));
        let mut topics: BTreeSet<_> = named.map(|topic| topic.id).collect();
        if let Some(pattern) = &self.pattern {
            let rights = self.viewer.as_ref().map_or(Rights::UNLIMITED, |(user, host)| {
                Rights::granted(user, *host, cluster.access())
            });
            let matching = matched.entry(pattern.clone()).or_insert_with(|| {
                let Ok(pattern) = Pattern::new(pattern) else { return Vec::new() };
                cluster.topics().filter(|topic| pattern.matches(&topic.name)).collect()
            });
            let is_visible =
                |topic: &&&Topic| rights.allows(Describe, Resource::Topic(&topic.name));
            topics.extend(matching.iter().filter(is_visible).map(|topic| topic.id));
        }
        topics
    }
}

/// Resolves each distinct subscription of a group once for each change to the cluster's topics
/// or ACLs.
#[derive(Debug, Default)]
pub struct Resolver {
    version: Option<(u64, AccessVersion)>,
    resolved: BTreeMap<Subscription, BTreeSet<TopicId>>,
}

impl Resolver {
    pub fn is_current(&self, cluster: &Cluster) -> bool {
        self.version == Some(version_of(cluster))
    }

    /// Resolves these subscriptions, and forgets all others.
    pub fn refresh<'a>(&mut self, all: impl Iterator<Item = &'a Subscription>, cluster: &Cluster) {
        let mut known = std::mem::take(&mut self.resolved);
        if !self.is_current(cluster) {
            known.clear();
            self.version = Some(version_of(cluster));
        }
        let mut matched = BTreeMap::new();
        for subscription in all {
            self.resolved.entry(subscription.clone()).or_insert_with(|| {
                known
                    .remove(subscription)
                    .unwrap_or_else(|| subscription.resolve(cluster, &mut matched))
            });
        }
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
