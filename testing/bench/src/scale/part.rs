//! A share of the tidewater load, with a topic and a process of its own: no one process may open
//! a connection for each of 60,000 producers. It takes orders and answers in lines of JSON.

use std::io::{BufRead, BufReader, Lines, Write};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Args;
use kafka_protocol::messages::BrokerId;
use rand::seq::IteratorRandom;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::admin::{Admin, Layout, persist};
use crate::generator::{Generator, Pace, Plan, Second, Shared};
use crate::load::LoadName;
use crate::traffic;

/// Short enough for a producer to get over a silent broker soon.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// Long enough to outlast a restart of everything, so that a stall is measured and not cut short.
const GRACE: Duration = Duration::from_secs(60);
const RETENTION: Duration = Duration::from_secs(120);
const MOVE_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Debug, Args)]
pub struct Part {
    bootstrap: String,
    /// The load of this many brokers.
    brokers: u16,
    rate: f64,
}

#[derive(Serialize, Deserialize)]
pub struct Order {
    pub seconds: u64,
    pub victims: Vec<u32>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Seen {
    pub acknowledged_per_second: f64,
    pub p99_ms: f64,
    /// Of the partitions that had no copy on a victim.
    pub untouched_p99_ms: f64,
    pub stall_ms: f64,
    pub moves: u32,
}

impl Seen {
    pub fn merge(self, other: &Self) -> Self {
        Self {
            acknowledged_per_second: self.acknowledged_per_second + other.acknowledged_per_second,
            p99_ms: self.p99_ms.max(other.p99_ms),
            untouched_p99_ms: self.untouched_p99_ms.max(other.untouched_p99_ms),
            stall_ms: self.stall_ms.max(other.stall_ms),
            moves: self.moves + other.moves,
        }
    }
}

impl Part {
    pub fn run(&self) -> Result<()> {
        let (load, admin) = (LoadName::Tidewater.load(self.brokers), Admin::new(&self.bootstrap)?);
        let topic = traffic::topic(&admin, &load, RETENTION)?;
        say(&());
        let mut generator = Generator::new(admin, topic, load, REQUEST_TIMEOUT)?;
        for line in std::io::stdin().lines() {
            say(&self.carry_out(&mut generator, &serde_json::from_str(&line?)?)?);
        }
        Ok(())
    }

    fn carry_out(&self, generator: &mut Generator, order: &Order) -> Result<Seen> {
        let layout = persist(|| generator.shared().admin.layout(&generator.shared().topic))?;
        let is_victim = |broker: &BrokerId| order.victims.contains(&broker.0.unsigned_abs());
        let touched = layout.partitions.iter().map(|it| it.replica_nodes.iter().any(is_victim));
        generator.set_touched(touched.collect());
        let plan =
            Plan { grace: GRACE, ..traffic::plan(Pace::PerSecond(self.rate), order.seconds) };
        let (tally, moves) = generator.run(plan, |shared| {
            say(&());
            let (end, mut moves) = (Instant::now() + Duration::from_secs(order.seconds), 0);
            let mut layout = layout;
            layout.brokers.retain(|broker, _| !is_victim(broker));
            while Instant::now() < end {
                moves += u32::from(move_a_copy(shared, &layout).is_some());
                thread::sleep(MOVE_INTERVAL);
            }
            Ok(moves)
        })?;
        Ok(Seen {
            acknowledged_per_second: tally.acknowledged as f64 / order.seconds as f64,
            p99_ms: Second::sum(&tally.seconds).ack_ms(0.99).min(GRACE.as_secs_f64() * 1e3),
            untouched_p99_ms: tally.untouched.recorded_milliseconds(0.99),
            stall_ms: tally.worst_stall as f64 / 1e3,
            moves,
        })
    }
}

/// Moves some copy to a broker in a rack that has none. `None` if that cannot be done just now.
fn move_a_copy(shared: &Shared, layout: &Layout) -> Option<()> {
    let mut dice = rand::rng();
    let partition = layout.partitions.iter().choose(&mut dice)?;
    let mut holders = partition.replica_nodes.clone();
    let rack = |broker: &BrokerId| broker.0 % i32::from(super::RACKS);
    let is_apart = |broker: &&BrokerId| holders.iter().all(|holder| rack(holder) != rack(broker));
    let target = *layout.brokers.keys().filter(is_apart).choose(&mut dice)?;
    *holders.iter_mut().choose(&mut dice)? = target;
    shared.admin.reassign(&shared.topic, &[(partition.partition_index, holders)]).ok()
}

fn say(answer: &impl Serialize) {
    println!("{}", serde_json::to_string(answer).expect("plain data encodes"));
}

/// A part's process, from outside.
pub struct Runner {
    child: Child,
    answers: Lines<BufReader<ChildStdout>>,
}

impl Runner {
    pub fn start(bootstrap: &str, brokers: u16, rate: f64) -> Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["scale-part", bootstrap, &brokers.to_string(), &rate.to_string()]);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let answers = BufReader::new(child.stdout.take().expect("it is piped")).lines();
        Ok(Self { child, answers })
    }

    pub fn wait_for_topic(&mut self) -> Result<()> {
        self.hear()
    }

    pub fn begin(&mut self, order: &Order) -> Result<()> {
        let orders = self.child.stdin.as_mut().expect("it is piped");
        Ok(writeln!(orders, "{}", serde_json::to_string(order)?)?)
    }

    pub fn wait_until_measuring(&mut self) -> Result<()> {
        self.hear()
    }

    /// Succeeds only if every acknowledged event was read back once, in order.
    pub fn finish(&mut self) -> Result<Seen> {
        self.hear()
    }

    fn hear<T: DeserializeOwned>(&mut self) -> Result<T> {
        let line =
            self.answers.next().context("a part of the load failed; it said why above")??;
        Ok(serde_json::from_str(&line)?)
    }
}

impl Drop for Runner {
    fn drop(&mut self) {
        // It may have ended already.
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}
