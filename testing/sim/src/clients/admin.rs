//! Creates the workload's topics, changes what they keep, and keeps creating, growing and deleting
//! others.
//!
//! # Invariant
//!
//! What a broker says was done shows in the metadata, and a topic goes only when asked to. What
//! a topic is set to keep, which the checks read from the metadata, is what this client asked for.

use std::time::Duration;

use hawser_protocol::kafka::messages::create_partitions_request::CreatePartitionsTopic;
use hawser_protocol::kafka::messages::incremental_alter_configs_request::{
    AlterConfigsResource, AlterableConfig,
};
use hawser_protocol::kafka::messages::{
    CreatePartitionsRequest, CreateTopicsRequest, DeleteTopicsRequest,
    IncrementalAlterConfigsRequest,
};

use super::operator::MINIMUMS;
use super::topic_plan::{TIMEOUT_MS, TOPIC_SETTINGS, TopicPlan, draw_topic_setting, name};
use super::{Client, Port};
use crate::agenda::{millis, seconds};
use crate::overdue::EAGER;
use crate::world::{CallId, Reply, Sim};

const TOPIC_RESOURCE: i8 = 2;

pub struct Admin {
    lasting: Vec<TopicPlan>,
    /// Whether it also makes short-lived topics, in the likeness of the first.
    churns: bool,
    reconfigures: bool,
    /// Each change to a setting that it has asked for, by topic.
    changes: Vec<(String, (&'static str, String))>,
    passing_made: u32,
    /// The topics whose deletion it has asked for.
    given_up: Vec<String>,
    asking: Option<(CallId, Errand)>,
    /// What was said to be done, and has yet to be found in the metadata.
    acknowledged: Option<Errand>,
}

enum Errand {
    Create(String),
    Delete(String),
    Grow,
    Reconfigure,
}

impl Admin {
    pub fn new(lasting: Vec<TopicPlan>, churns: bool, reconfigures: bool) -> Self {
        Self {
            lasting,
            churns,
            reconfigures,
            changes: Vec::new(),
            given_up: Vec::new(),
            passing_made: 0,
            asking: None,
            acknowledged: None,
        }
    }

    fn missing(&self, sim: &Sim) -> Option<&TopicPlan> {
        self.lasting.iter().find(|plan| sim.cluster().topic_named(&plan.name).is_none())
    }

    fn create(port: &mut Port, plan: &TopicPlan) -> (CallId, Errand) {
        assert!(!port.sim.checks.was_deleted(&plan.name), "{} was deleted unasked", plan.name);
        let (node, version) = (port.any_broker(), port.sim.dice.number(2..=7));
        (port.call(node, &plan.request(), version), Errand::Create(plan.name.clone()))
    }

    fn reconfigure(&mut self, port: &mut Port) -> (CallId, Errand) {
        let topic = port.sim.dice.pick(&self.lasting).expect("there is a topic").name.clone();
        let (name, value) = draw_topic_setting(&mut port.sim.dice);
        let config = AlterableConfig::default()
            .with_name(name.into())
            .with_value(Some(value.clone().into()));
        let resource = AlterConfigsResource::default()
            .with_resource_type(TOPIC_RESOURCE)
            .with_resource_name(topic.clone().into())
            .with_configs(vec![config]);
        self.changes.push((topic, (name, value)));
        let request = IncrementalAlterConfigsRequest::default().with_resources(vec![resource]);
        let node = port.any_broker();
        (port.call(node, &request, 1), Errand::Reconfigure)
    }

    fn check_settings(&self, sim: &Sim) {
        for plan in &self.lasting {
            let Some(topic) = sim.cluster().topic_named(&plan.name) else { continue };
            let changes = self.changes.iter().filter(|(topic, _)| *topic == plan.name);
            let asked = plan.settings.iter().chain(changes.map(|(_, change)| change));
            let overrides = &topic.settings.overrides;
            let is_read_by_checks = |name: &str| {
                name == "min.insync.replicas" || TOPIC_SETTINGS.iter().any(|(it, _)| *it == name)
            };
            for (name, value) in overrides.iter().filter(|(name, _)| is_read_by_checks(name)) {
                let is_operators = name == "min.insync.replicas" && MINIMUMS.contains(&&**value);
                let is_final = sim.clients.finishing && EAGER.contains(&(name, value));
                let was_asked = is_operators
                    || is_final
                    || asked.clone().any(|it| it.0 == name && it.1 == *value);
                assert!(was_asked, "nobody asked for {name}={value} on {}", plan.name);
            }
            let lost = plan.settings.iter().find(|(name, _)| !overrides.contains_key(*name));
            assert!(lost.is_none(), "{} has lost its setting {lost:?}", plan.name);
        }
    }

    /// While the metadata has two histories, this waits for the one that comes of them.
    fn check_acknowledged(&mut self, sim: &Sim) {
        let Some(cluster) = sim.checks.binding_metadata() else { return };
        match self.acknowledged.take() {
            Some(Errand::Create(topic)) => {
                let exists = cluster.topic_named(&topic).is_some();
                assert!(exists, "{topic} was said to be created, and is not there");
            }
            Some(Errand::Delete(topic)) => {
                let is_on_a_branch = cluster.position != sim.cluster().position;
                let gone = sim.checks.was_deleted(&topic)
                    || is_on_a_branch && cluster.topic_named(&topic).is_none();
                assert!(gone, "{topic} was said to be deleted, and is still there");
            }
            _ => {}
        }
    }

    fn churn(&mut self, port: &mut Port) -> (CallId, Errand) {
        let passing = port.sim.cluster().topics().find(|topic| topic.name.starts_with("passing"));
        let Some((topic, count)) = passing.map(|it| (it.name.clone(), it.partitions.len())) else {
            let last = format!("passing-{}", self.passing_made);
            let is_unasked = port.sim.checks.was_deleted(&last) && !self.given_up.contains(&last);
            assert!(!is_unasked, "{last} was deleted unasked");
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
        self.given_up.push(topic.clone());
        let request = DeleteTopicsRequest::default().with_topic_names(vec![name(&topic)]);
        (port.call(node, &request.with_timeout_ms(TIMEOUT_MS), 5), Errand::Delete(topic))
    }
}

impl Client for Admin {
    fn tick(&mut self, port: &mut Port) -> Duration {
        self.check_acknowledged(port.sim);
        if self.acknowledged.is_some() {
            return millis(50);
        }
        if let Some(plan) = self.missing(port.sim) {
            if self.asking.is_none() {
                self.asking = Some(Self::create(port, plan));
            }
            return millis(50);
        }
        self.check_settings(port.sim);
        if self.asking.is_none() && !port.is_finishing() {
            if self.reconfigures && (!self.churns || port.sim.dice.chance(0.5)) {
                self.asking = Some(self.reconfigure(port));
            } else if self.churns {
                self.asking = Some(self.churn(port));
            }
        }
        port.sim.dice.time(millis(300)..seconds(5))
    }

    fn receive(&mut self, port: &mut Port, reply: Reply) {
        let (_, errand) = self.asking.take().expect("a reply has its call");
        let code = match errand {
            Errand::Create(_) => {
                reply.to::<CreateTopicsRequest>().map(|it| it.topics[0].error_code)
            }
            Errand::Delete(_) => {
                reply.to::<DeleteTopicsRequest>().map(|it| it.responses[0].error_code)
            }
            Errand::Grow | Errand::Reconfigure => None,
        };
        // What a second cluster has acknowledged is given up with it.
        let is_binding = port.sim.brokers_of_a_second_cluster().is_empty();
        self.acknowledged = (code == Some(0) && is_binding).then_some(errand);
        self.check_acknowledged(port.sim);
    }

    fn is_done(&self, sim: &Sim) -> Result<(), String> {
        match (self.missing(sim), &self.asking) {
            (Some(plan), _) => Err(format!("{} cannot be created", plan.name)),
            (_, Some(_)) => Err("a change to a topic is unanswered".to_owned()),
            _ if self.acknowledged.is_some() => Err("the metadata has two histories".to_owned()),
            (None, None) => Ok(()),
        }
    }
}
