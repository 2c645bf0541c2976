//! Creates the workload's topics, and then keeps creating, growing and deleting others.
//!
//! # Invariant
//!
//! What a broker says was done shows in the metadata, and a topic goes only when asked to.

use std::time::Duration;

use hawser_model::NodeId;
use hawser_protocol::kafka::StrBytes;
use hawser_protocol::kafka::messages::create_partitions_request::CreatePartitionsTopic;
use hawser_protocol::kafka::messages::create_topics_request::{
    CreatableReplicaAssignment, CreatableTopic, CreatableTopicConfig,
};
use hawser_protocol::kafka::messages::{
    CreatePartitionsRequest, CreateTopicsRequest, DeleteTopicsRequest, TopicName,
};

use super::{Client, Port};
use crate::agenda::{millis, seconds};
use crate::world::{CallId, Reply, Sim};

const TIMEOUT_MS: i32 = 3000;

#[derive(Clone, Debug, Default)]
pub struct TopicPlan {
    pub name: String,
    pub partitions: i32,
    pub copies: i16,
    /// If there are any, the brokers of the one partition.
    pub brokers: Vec<NodeId>,
    /// Under Kafka's names.
    pub settings: Vec<(&'static str, String)>,
}

impl TopicPlan {
    pub fn request(&self) -> CreateTopicsRequest {
        let settings = self.settings.iter().map(|(name, value)| {
            let value = Some(StrBytes::from_string(value.clone()));
            CreatableTopicConfig::default().with_name((*name).into()).with_value(value)
        });
        let topic =
            CreatableTopic::default().with_name(name(&self.name)).with_configs(settings.collect());
        let topic = if self.brokers.is_empty() {
            topic.with_num_partitions(self.partitions).with_replication_factor(self.copies)
        } else {
            let brokers = self.brokers.iter().map(|node| node.to_wire().into()).collect();
            let assignment = CreatableReplicaAssignment::default().with_broker_ids(brokers);
            topic
                .with_num_partitions(-1)
                .with_replication_factor(-1)
                .with_assignments(vec![assignment])
        };
        CreateTopicsRequest::default().with_topics(vec![topic]).with_timeout_ms(TIMEOUT_MS)
    }
}

fn name(name: &str) -> TopicName {
    TopicName(StrBytes::from_string(name.to_owned()))
}

pub struct Admin {
    lasting: Vec<TopicPlan>,
    /// Whether it also makes short-lived topics, in the likeness of the first.
    churns: bool,
    passing_made: u32,
    asking: Option<(CallId, Errand)>,
}

enum Errand {
    Create(String),
    Delete(String),
    Grow,
}

impl Admin {
    pub fn new(lasting: Vec<TopicPlan>, churns: bool) -> Self {
        Self { lasting, churns, passing_made: 0, asking: None }
    }

    fn missing(&self, sim: &Sim) -> Option<&TopicPlan> {
        self.lasting.iter().find(|plan| sim.cluster().topic_named(&plan.name).is_none())
    }

    fn create(port: &mut Port, plan: &TopicPlan) -> (CallId, Errand) {
        assert!(!port.sim.checks.was_deleted(&plan.name), "{} was deleted unasked", plan.name);
        let (node, version) = (port.any_broker(), port.sim.dice.number(2..=7));
        (port.call(node, &plan.request(), version), Errand::Create(plan.name.clone()))
    }

    fn churn(&mut self, port: &mut Port) -> (CallId, Errand) {
        let passing = port.sim.cluster().topics().find(|topic| topic.name.starts_with("passing"));
        let Some((topic, count)) = passing.map(|it| (it.name.clone(), it.partitions.len())) else {
            self.passing_made += 1;
            let name = format!("passing-{}", self.passing_made);
            return Self::create(
                port,
                &TopicPlan { name, partitions: 1, ..self.lasting[0].clone() },
            );
        };
        let node = port.any_broker();
        if port.sim.dice.chance(0.3) {
            let growth =
                CreatePartitionsTopic::default().with_name(name(&topic)).with_assignments(None);
            let request = CreatePartitionsRequest::default()
                .with_topics(vec![growth.with_count(count as i32 + 1)])
                .with_timeout_ms(TIMEOUT_MS);
            return (port.call(node, &request, 3), Errand::Grow);
        }
        let request = DeleteTopicsRequest::default().with_topic_names(vec![name(&topic)]);
        (port.call(node, &request.with_timeout_ms(TIMEOUT_MS), 5), Errand::Delete(topic))
    }
}

impl Client for Admin {
    fn tick(&mut self, port: &mut Port) -> Duration {
        if let Some(plan) = self.missing(port.sim) {
            if self.asking.is_none() {
                self.asking = Some(Self::create(port, plan));
            }
            return millis(50);
        }
        if self.asking.is_none() && self.churns && !port.is_finishing() {
            self.asking = Some(self.churn(port));
        }
        port.sim.dice.time(millis(300)..seconds(5))
    }

    fn receive(&mut self, port: &mut Port, reply: Reply) {
        let (sim, (_, errand)) = (&port.sim, self.asking.take().expect("a reply has its call"));
        match errand {
            Errand::Create(topic) => {
                let done = reply
                    .to::<CreateTopicsRequest>()
                    .is_some_and(|it| it.topics[0].error_code == 0);
                let exists = sim.cluster().topic_named(&topic).is_some();
                assert!(!done || exists, "{topic} was said to be created, and is not there");
            }
            Errand::Delete(topic) => {
                let done = reply
                    .to::<DeleteTopicsRequest>()
                    .is_some_and(|it| it.responses[0].error_code == 0);
                let gone = sim.checks.was_deleted(&topic);
                assert!(!done || gone, "{topic} was said to be deleted, and is still there");
            }
            Errand::Grow => {}
        }
    }

    fn is_done(&self, sim: &Sim) -> Result<(), String> {
        match (self.missing(sim), &self.asking) {
            (Some(plan), _) => Err(format!("{} cannot be created", plan.name)),
            (_, Some(_)) => Err("a change to a topic is unanswered".to_owned()),
            (None, None) => Ok(()),
        }
    }
}
