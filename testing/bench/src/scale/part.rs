//! A share of the tidewater load, with a topic and a process of its own: no one process may open
//! a connection for each of 60,000 producers. It takes orders and answers in lines of JSON.
//!
//! It needs only the brokers' addresses and breaks nothing, so it serves as well on separate
//! machines as on one.

use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use clap::Args;
use kafka_protocol::messages::{BrokerId, TopicName};
use serde::Serialize;

use super::counters::Counters;
use super::order::Order;
use super::overseer::{Overseer, in_another_rack};
use super::seen::Seen;
use crate::admin::{Admin, REPLICAS, persist};
use crate::generator::{Generator, Pace, Plan};
use crate::load::{Load, LoadName};
use crate::team::Team;
use crate::traffic;

/// Long enough to outlast a restart of everything, so that a stall is measured and not cut short.
const GRACE: Duration = Duration::from_secs(60);

#[derive(Debug, Args)]
#[command(after_help = r#"Orders come on standard input, one to a line:
  {"name": "calm", "at": 1799999999, "seconds": 60, "rate_per_broker": 10000,
   "victims": [5], "moves_per_second": 0.2, "stampede": false}
What was seen goes to standard output, for scale-sum. Broker N must be in rack N mod 10."#)]
pub struct Part {
    #[arg(value_name = "HOST:PORT,...")]
    bootstrap: String,
    /// The load of this many brokers.
    brokers: u16,
    /// Nodes whose counters this part reads. Name each node to one part only.
    #[arg(long, value_delimiter = ',', value_name = "HTTP_HOST:PORT,...")]
    watch: Vec<String>,
    /// Puts each partition on brokers drawn at random, instead of where the controller would.
    #[arg(long)]
    at_random: bool,
    #[arg(long, default_value_t = 120)]
    retention_seconds: u64,
    /// How long a producer waits for an answer before it reconnects. Stock clients wait 30.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=3600))]
    request_timeout_seconds: u64,
    /// As for `scale`.
    #[arg(long)]
    spread: Option<u32>,
}

impl Part {
    pub fn run(&self) -> Result<()> {
        let admin = Admin::new(&self.bootstrap)?;
        let brokers = admin.brokers()?;
        let parts = brokers.len().div_ceil(self.brokers.into()) as u32;
        let load = LoadName::Tidewater.load(self.brokers).among(parts);
        let load = super::spread_out(load, self.spread);
        let topic = self.create_topic(&admin, &load, &brokers)?;
        say(&());
        let timeout = Duration::from_secs(self.request_timeout_seconds);
        let mut generator = Generator::new(admin, topic, load, timeout, Team::alone())?;
        for line in std::io::stdin().lines() {
            say(&self.carry_out(&mut generator, &serde_json::from_str(&line?)?)?);
        }
        Ok(())
    }

    fn create_topic(&self, admin: &Admin, load: &Load, brokers: &[BrokerId]) -> Result<TopicName> {
        let retention = Duration::from_secs(self.retention_seconds);
        if !self.at_random {
            return traffic::topic(admin, load, retention);
        }
        let draw = |_| {
            let mut holders = Vec::new();
            for _ in 0..REPLICAS {
                holders.extend(in_another_rack(brokers.iter().copied(), &holders));
            }
            holders
        };
        let settings = traffic::topic_settings(load, retention);
        admin.create_topic_on(&traffic::topic_name(), (0..load.partitions).map(draw), &settings)
    }

    fn carry_out(&self, generator: &mut Generator, order: &Order) -> Result<Seen> {
        let pace = Pace::PerSecond(order.rate_per_broker * f64::from(self.brokers));
        let plan =
            Plan { grace: GRACE, stampede: order.stampede, ..traffic::plan(pace, order.seconds) };
        let due = order.at.map(|at| SystemTime::UNIX_EPOCH + Duration::from_secs(at));
        thread::sleep(
            due.and_then(|due| (due - plan.lead_in).duration_since(SystemTime::now()).ok())
                .unwrap_or_default(),
        );

        let layout = persist(|| generator.shared().admin.layout(&generator.shared().topic))?;
        let touched =
            layout.partitions.iter().map(|it| it.replica_nodes.iter().any(|it| order.strikes(it)));
        generator.set_touched(touched.collect());
        let (tally, (late, course, counters)) = generator.run(plan, |shared| {
            say(&());
            let late = due.and_then(|due| due.elapsed().ok()).unwrap_or_default();
            thread::scope(|scope| {
                let counters = scope.spawn(|| Counters::over(order.seconds, &self.watch));
                let course = Overseer::new(shared, order, layout).run();
                Ok((late, course, counters.join().expect("reading counters panicked")))
            })
        })?;
        Ok(Seen::new(order, tally, late, course, counters))
    }
}

fn say(answer: &impl Serialize) {
    println!("{}", serde_json::to_string(answer).expect("plain data encodes"));
}
