//! For scenarios written by hand. The test says what happens and when, and every check still runs.
//!
//! `SIM_LOG=info` or `debug` tells a story as it unfolds. `SIM_SEED` varies its timing.

mod calls;

use std::time::Duration;

use hawser_model::metadata::{Partition, Replica, ReplicaState};
use hawser_model::{NodeId, Offset, PartitionId};
use hawser_protocol::kafka::StrBytes;
use hawser_protocol::kafka::messages::{DeleteTopicsRequest, TopicName};

pub use self::calls::{Answer, Parcel, Pending, Sender};
use crate::agenda::{millis, seconds};
use crate::checks::audit;
use crate::clients::{Target, TopicPlan};
use crate::dice::Dice;
use crate::log;
use crate::setup::Setup;
use crate::world::{Bay, Sim};

pub const A: NodeId = NodeId::new(1);
pub const B: NodeId = NodeId::new(2);
pub const C: NodeId = NodeId::new(3);
pub const D: NodeId = NodeId::new(4);
pub const E: NodeId = NodeId::new(5);

/// How long a story waits for anything before it fails.
const PATIENCE: Duration = seconds(90);

/// Setting the scene, and letting time pass.
impl Sim {
    /// Brokers [`A`], [`B`] and so on, ready for clients. Nothing moves unless the story moves it.
    pub fn with_brokers(brokers: u32) -> Self {
        Self::with(Setup { brokers, ..Setup::default() })
    }

    pub fn with(setup: Setup) -> Self {
        Self::with_seed(setup, Self::story_seed())
    }

    /// The value of `SIM_SEED`, or 0.
    pub fn story_seed() -> u64 {
        std::env::var("SIM_SEED").map_or(0, |seed| seed.parse().expect("a number"))
    }

    pub fn with_seed(setup: Setup, seed: u64) -> Self {
        if let Ok(level) = std::env::var("SIM_LOG") {
            log::print(level.parse().expect("SIM_LOG is info, debug or trace"));
        }
        let mut sim = Self::new(setup, Dice::new(seed));
        sim.run_until_settled();
        sim
    }

    /// A change holds for controllers that start after it.
    pub fn controller_settings(&mut self) -> &mut hawser_controller::Settings {
        &mut self.setup.controller
    }

    /// A topic of one partition, led by the first of its brokers.
    pub fn create_partition<const N: usize>(&mut self, brokers: [NodeId; N]) -> PartitionId {
        self.create_partition_with(brokers, &[])
    }

    pub fn create_partition_with<const N: usize>(
        &mut self,
        brokers: [NodeId; N],
        settings: &[(&'static str, &str)],
    ) -> PartitionId {
        let settings = settings.iter().map(|(name, value)| (*name, (*value).to_owned())).collect();
        let name = format!("topic-{}", self.cluster().next_topic());
        self.create(TopicPlan { name, brokers: brokers.into(), settings, ..TopicPlan::default() })
    }

    /// Deletes a partition's topic, and at once creates another of the same name.
    pub fn recreate_partition<const N: usize>(
        &mut self,
        old: PartitionId,
        brokers: [NodeId; N],
    ) -> PartitionId {
        let name = self.target(old).topic;
        let plan =
            TopicPlan { name: name.to_string(), brokers: brokers.into(), ..TopicPlan::default() };
        self.checks.expect_sequences_to_carry_over(
            old,
            PartitionId { topic: self.cluster().next_topic(), ..old },
        );
        let request = DeleteTopicsRequest::default().with_topic_names(vec![name]);
        let response = self.request(brokers[0], &request.with_timeout_ms(10_000), 5);
        assert_eq!(response.expect("an answer").responses[0].error_code, 0);
        self.create(plan)
    }

    fn create(&mut self, plan: TopicPlan) -> PartitionId {
        let topic = self.cluster().next_topic();
        let response = self.request(plan.brokers[0], &plan.request(), 7).expect("an answer");
        assert_eq!(response.topics[0].error_code, 0, "{response:?}");
        self.run_for(millis(100));
        PartitionId { topic, index: 0 }
    }

    #[track_caller]
    pub fn run_until(&mut self, done: impl FnMut(&Self) -> bool) {
        assert!(self.run_at_most(PATIENCE, done), "what the story waits for did not happen");
    }

    /// Until every running broker serves, and every replica is in sync.
    #[track_caller]
    pub fn run_until_settled(&mut self) {
        self.run_at_most(PATIENCE, |sim| audit::is_settled(sim).is_ok());
        audit::is_settled(self).unwrap();
        self.run_for(millis(100));
    }

    #[track_caller]
    pub fn run_until_led_by_another_than(&mut self, id: PartitionId, old: NodeId) -> NodeId {
        self.run_until(|sim| sim.leader(id).is_some_and(|leader| leader != old));
        self.run_for(millis(20));
        self.leader(id).expect("it has a leader")
    }

    /// The end of any story: the cluster settles, and every replica holds exactly the history.
    #[track_caller]
    pub fn audit(&mut self) {
        let began = self.now();
        while let Err(lack) = audit::is_settled(self).and_then(|()| audit::replicas_agree(self)) {
            assert!(self.now() - began < PATIENCE, "the cluster did not recover: {lack}");
            self.run_for(millis(500));
        }
    }
}

/// Where things stand.
impl Sim {
    pub fn partition(&self, id: PartitionId) -> &Partition {
        self.cluster().partition(id).expect("a known partition")
    }

    pub fn leader(&self, id: PartitionId) -> Option<NodeId> {
        self.partition(id).leading_replica().map(|leader| leader.node)
    }

    pub fn replica_on(&self, id: PartitionId, node: NodeId) -> Option<Replica> {
        self.partition(id).replicas.iter().find(|replica| replica.node == node).copied()
    }

    pub fn state(&self, id: PartitionId, node: NodeId) -> Option<ReplicaState> {
        self.replica_on(id, node).map(|replica| replica.state)
    }

    pub fn disk_holding(&self, id: PartitionId, node: NodeId) -> Bay {
        let replica = self.replica_on(id, node).expect("the broker has a replica");
        self.bay_of(node, replica.disk).expect("its disk is still there")
    }

    /// How many offsets a broker's replica has on disk, committed or not.
    pub fn on_disk(&self, id: PartitionId, node: NodeId) -> u64 {
        let replica = self.replica_on(id, node);
        replica.and_then(|it| self.checks.durable_end(it.disk, it.id)).map_or(0, Offset::get)
    }

    pub fn target(&self, id: PartitionId) -> Target {
        let name = self.cluster().topic(id.topic).expect("a known topic").name.clone();
        let topic_id =
            id.topic.to_uuid(self.cluster().metadata_log_id().expect("the log has begun"));
        Target { topic: TopicName(StrBytes::from_string(name)), topic_id, index: id.index as i32 }
    }
}
