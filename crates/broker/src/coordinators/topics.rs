//! Creates the two internal topics on first use, and maps a group id or a transactional id to its
//! partition.

use std::time::Duration;

use hawser_coordinator::{Groups, Machine, Transactions, partition_for};
use hawser_model::metadata::{Partition, Topic};
use hawser_model::{NodeId, PartitionId};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{Layout, NewTopic, Rejection, Reply, Request};

use crate::env::Env;
use crate::view::View;
use crate::waiter::{CoordinatorTask, InternalTopic, Outcome, ShardTask, Waiter};

const WAIT_FOR_CREATION: Duration = Duration::from_secs(2);

/// Kafka's default, with which tools may create an internal topic ahead of its first use.
const KAFKAS_PARTITIONS: u32 = 50;

/// Small segments are compacted sooner, which shortens the next coordinator's load.
const SETTINGS: [(&str, &str); 2] = [("cleanup.policy", "compact"), ("segment.bytes", "8388608")];

/// A kind of coordinator (for groups or for transactions), with its internal topic.
pub trait Kind: Machine {
    const TOPIC: &str;
    const ID: InternalTopic;
}

impl Kind for Groups {
    const TOPIC: &str = Topic::GROUPS;
    const ID: InternalTopic = InternalTopic::Groups;
}

impl Kind for Transactions {
    const TOPIC: &str = Topic::TRANSACTIONS;
    const ID: InternalTopic = InternalTopic::Transactions;
}

/// The requests that wait for the controller to create one internal topic.
#[derive(Default)]
pub struct Creation(Vec<Waiter>);

impl Creation {
    pub fn request<M: Kind>(&mut self, env: &mut Env, waiter: Waiter) {
        self.0.push(waiter);
        if self.0.len() > 1 {
            return;
        }
        let partitions = Some(env.view.config.settings.coordinator.partitions);
        let topic = NewTopic {
            name: M::TOPIC.to_owned(),
            layout: Layout::Counts { partitions, replicas: None },
            settings: SETTINGS.map(|(name, value)| (name.to_owned(), value.to_owned())).into(),
        };
        let request = Request::CreateTopics { topics: vec![topic], validate_only: false };
        env.ask(request, WAIT_FOR_CREATION, CoordinatorTask::Shard(M::ID, ShardTask::CreateTopic));
    }

    pub fn finish<M: Kind>(&mut self, env: &mut Env, outcome: Outcome) {
        if let Outcome::Answered(Some(Reply::Created(results))) = outcome
            && let [Err(rejection)] = &results[..]
            && env.view.cluster.topic_named(M::TOPIC).is_none()
        {
            tracing::warn!("cannot create {} yet: {}", M::TOPIC, rejection.message);
        }
        self.0.drain(..).for_each(|waiter| env.out.wake(waiter, Outcome::Due));
    }
}

/// An internal topic is exempt from the cluster's limits and cannot be deleted, so a client may not
/// make it larger than a broker would.
pub fn check_size_if_internal(view: &View, topic: &NewTopic) -> Result<(), Rejection> {
    let most = view.config.settings.coordinator.partitions.max(KAFKAS_PARTITIONS);
    let asked = match &topic.layout {
        Layout::Counts { partitions, .. } => partitions.unwrap_or(0) as usize,
        Layout::Assigned(assigned) => assigned.len(),
    };
    if Topic::is_internal_name(&topic.name) && asked > most as usize {
        let why = format!(
            "{} may have {most} partitions; for more, raise broker.coordinator.partitions",
            topic.name
        );
        return Err(Rejection::new(ErrorCode::PolicyViolation, why));
    }
    Ok(())
}

pub fn coordinating_partition<M: Kind>(view: &View, key: &str) -> Result<PartitionId, ErrorCode> {
    let topic = view.cluster.topic_named(M::TOPIC).ok_or(ErrorCode::NotCoordinator)?;
    Ok(PartitionId { topic: topic.id, index: partition_for(key, topic.partitions.len() as u32) })
}

pub fn coordinator_of<M: Kind>(view: &View, key: &str) -> Option<NodeId> {
    view.leader_of(coordinating_partition::<M>(view, key).ok()?)
}

pub fn partition_at<M: Kind>(view: &View, index: u32) -> Option<&Partition> {
    view.cluster.topic_named(M::TOPIC)?.partitions.get(index as usize)
}

/// The indexes of the internal topic's partitions that this broker leads, according to its
/// metadata.
pub fn partitions_led<M: Kind>(view: &View) -> impl Iterator<Item = u32> {
    let all = view.cluster.topic_named(M::TOPIC).into_iter().flat_map(|it| it.partitions());
    all.filter(|&(id, _)| view.leader_of(id) == Some(view.config.id)).map(|(id, _)| id.index)
}
