//! Creates the two internal topics on first use, and maps a group id or a transactional id to its
//! partition.

use std::time::Duration;

use hawser_coordinator::partition_for;
use hawser_model::{NodeId, PartitionId};
use hawser_protocol::peer::admin::{Layout, NewTopic, Reply, Request};

use super::Kind;
use crate::Broker;

const WAIT_FOR_CREATION: Duration = Duration::from_secs(2);

/// Small segments are compacted sooner, which shortens the next coordinator's load.
const SETTINGS: [(&str, &str); 2] = [("cleanup.policy", "compact"), ("segment.bytes", "8388608")];

impl Broker {
    /// Calls `then` once the internal topic exists, or an attempt to create it has failed.
    pub(crate) fn with_internal_topic<M: Kind>(
        &mut self,
        then: impl FnOnce(&mut Self) + Send + 'static,
    ) {
        if self.cluster.topic_named(M::TOPIC).is_some() {
            return then(self);
        }
        let waiting = &mut M::shard_set(&mut self.coordinators).awaiting_topic;
        waiting.push(Box::new(|broker, ()| then(broker)));
        if waiting.len() > 1 {
            return;
        }
        let partitions = Some(self.config.settings.coordinator.partitions);
        let topic = NewTopic {
            name: M::TOPIC.to_owned(),
            layout: Layout::Counts { partitions, replicas: None },
            settings: SETTINGS.map(|(name, value)| (name.to_owned(), value.to_owned())).into(),
        };
        let request = Request::CreateTopics { topics: vec![topic], validate_only: false };
        self.ask(request, WAIT_FOR_CREATION, |broker, reply| {
            if let Some(Reply::Created(results)) = reply
                && let [Err(rejection)] = &results[..]
                && broker.cluster.topic_named(M::TOPIC).is_none()
            {
                tracing::warn!("cannot create {} yet: {}", M::TOPIC, rejection.message);
            }
            let waiting = &mut M::shard_set(&mut broker.coordinators).awaiting_topic;
            std::mem::take(waiting).into_iter().for_each(|then| then(broker, ()));
        });
    }

    pub(crate) fn coordinating_partition<M: Kind>(&self, key: &str) -> Option<PartitionId> {
        let topic = self.cluster.topic_named(M::TOPIC)?;
        Some(PartitionId {
            topic: topic.id,
            index: partition_for(key, topic.partitions.len() as u32),
        })
    }

    pub(crate) fn coordinator_of<M: Kind>(&self, key: &str) -> Option<NodeId> {
        self.leader_of(self.coordinating_partition::<M>(key)?)
    }

    pub(super) fn leader_of(&self, partition: PartitionId) -> Option<NodeId> {
        Some(self.cluster.partition(partition)?.leading_replica()?.node)
    }
}
