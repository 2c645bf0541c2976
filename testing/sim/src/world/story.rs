//! For scenarios written by hand. The test says what happens and when, and every check still runs.
//!
//! `SIM_LOG=info` or `debug` tells a story as it unfolds. `SIM_SEED` varies its timing.

use hawser_model::{NodeId, PartitionId};
use hawser_protocol::kafka::messages::DeleteTopicsRequest;

pub use super::calls::{Answer, Connection, Parcel, Pending, Sender};
use super::{PATIENCE, Sim, audit};
use crate::agenda::millis;
use crate::clients::TopicPlan;
use crate::dice::Dice;
use crate::log;
use crate::setup::Setup;

pub const A: NodeId = NodeId::new(1);
pub const B: NodeId = NodeId::new(2);
pub const C: NodeId = NodeId::new(3);
pub const D: NodeId = NodeId::new(4);
pub const E: NodeId = NodeId::new(5);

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
        let mut sim = Self::just_started(setup, seed);
        sim.run_until_settled();
        sim
    }

    /// Its nodes have yet to found the cluster.
    pub fn just_started(setup: Setup, seed: u64) -> Self {
        if let Ok(level) = std::env::var("SIM_LOG") {
            log::print(level.parse().expect("SIM_LOG is info, debug or trace"));
        }
        Self::new(setup, Dice::new(seed))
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
        let name = format!("topic-{}", self.cluster().next_topic());
        self.create_named_partition(name, brokers, settings)
    }

    pub fn create_named_partition<const N: usize>(
        &mut self,
        name: String,
        brokers: [NodeId; N],
        settings: &[(&'static str, &str)],
    ) -> PartitionId {
        let settings = settings.iter().map(|(name, value)| (*name, (*value).to_owned())).collect();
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
        // A deleted topic's name may have to wait for a silent broker's lease.
        let request = plan.request().with_timeout_ms(15_000);
        let response = self.request(plan.brokers[0], &request, 7).expect("an answer");
        assert_eq!(response.topics[0].error_code, 0, "{response:?}");
        self.run_for(millis(100));
        PartitionId { topic, index: 0 }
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
