//! The cluster under test: Hawser, or with `AGAINST=kafka` the real thing, to test the tests.

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use hawser_harness::{Cluster, Kafka, KafkaShape, Node};
use tempfile::TempDir;

use crate::Admin;

const DISKS: u16 = 2;

pub enum Subject {
    Hawser(Box<Cluster>),
    Kafka(Box<Kafka>, TempDir),
}

impl Subject {
    pub fn start(brokers: u16) -> Result<Self> {
        match std::env::var("AGAINST").as_deref() {
            Ok("kafka") => Self::kafka(brokers),
            _ => Self::hawser(brokers),
        }
    }

    pub fn start_with_share_groups(brokers: u16) -> Result<Self> {
        match std::env::var("AGAINST").as_deref() {
            Ok("kafka") => Self::kafka_with_share_groups(brokers),
            _ => Self::hawser(brokers),
        }
    }

    pub fn kafka_with_share_groups(brokers: u16) -> Result<Self> {
        let (replicas, least) = (brokers.min(3), brokers.min(2));
        let state = [
            format!("replication.factor={replicas}"),
            format!("min.isr={least}"),
            "num.partitions=3".into(),
        ];
        let state = state.map(|it| format!("share.coordinator.state.topic.{it}"));
        Self::kafka_with(brokers, &state.each_ref().map(String::as_str))
    }

    pub fn hawser(brokers: u16) -> Result<Self> {
        Self::hawser_with(brokers, &[])
    }

    pub fn hawser_with(brokers: u16, settings: &[(&str, &str)]) -> Result<Self> {
        let shape = Cluster::builder().brokers(brokers).disks(DISKS);
        let shape = settings.iter().fold(shape, |shape, (key, value)| shape.set(key, value));
        Ok(Self::Hawser(Box::new(shape.controllers(brokers.min(3)).start()?)))
    }

    pub fn kafka(brokers: u16) -> Result<Self> {
        Self::kafka_with(brokers, &[])
    }

    /// `settings` are lines of `server.properties`.
    pub fn kafka_with(brokers: u16, settings: &[&str]) -> Result<Self> {
        let folder = TempDir::with_prefix("kafka-")?;
        let settings = ["group.initial.rebalance.delay.ms=0"].iter().chain(settings);
        let settings = settings.map(|&it| it.to_owned()).collect();
        let shape = KafkaShape { brokers, disks: DISKS, controllers: 1, settings };
        Ok(Self::Kafka(Box::new(Kafka::start(shape, folder.path())?), folder))
    }

    pub fn bootstrap(&self) -> String {
        match self {
            Self::Hawser(cluster) => cluster.bootstrap().to_owned(),
            Self::Kafka(kafka, _) => kafka.bootstrap(),
        }
    }

    pub fn admin(&self) -> Admin {
        Admin::new(&self.bootstrap())
    }

    pub fn pids(&self) -> Vec<u32> {
        match self {
            Self::Hawser(cluster) => cluster.nodes().iter().map(|node| node.pid).collect(),
            Self::Kafka(kafka, _) => kafka.pids().map(|(_, pid)| pid).collect(),
        }
    }

    /// `kill -9`.
    pub fn kill(&mut self, id: u32) -> Result<()> {
        match self {
            Self::Hawser(cluster) => cluster.kill(id)?,
            Self::Kafka(kafka, _) => kafka.kill(id),
        }
        Ok(())
    }

    pub fn pause_for(&self, id: u32, time: Duration) -> Result<()> {
        let cluster = self.as_hawser()?;
        cluster.pause(id)?;
        std::thread::sleep(time);
        cluster.resume(id)
    }

    pub fn restart(&mut self, id: u32) -> Result<()> {
        self.restart_together(&[id])
    }

    /// Kills a broker, and brings it back without its first disk. Kafka would have to have that
    /// formatted first, so it is spared the loss.
    pub fn replace_disk(&mut self, id: u32) -> Result<()> {
        self.kill(id)?;
        if let Self::Hawser(cluster) = self {
            cluster.wipe_disk(id, 0)?;
        }
        self.restart(id)
    }

    /// `kill -9` of every broker and controller, then starts them all again.
    pub fn blackout(&mut self) -> Result<()> {
        let ids: Vec<u32> = match self {
            Self::Hawser(cluster) => cluster.nodes().iter().map(|node| node.id).collect(),
            Self::Kafka(kafka, _) => kafka.pids().map(|(id, _)| id).collect(),
        };
        if let Self::Hawser(cluster) = self {
            cluster.kill_together(&ids)?;
        }
        self.restart_together(&ids)
    }

    /// Stops every node, the brokers cleanly, and starts all but one broker again. Then says that their disks were restored.
    pub fn restart_without(&mut self, dead: u32) -> Result<()> {
        let cluster = self.as_hawser()?;
        let controllers = Vec::from_iter(cluster.controllers().map(|node| node.id));
        cluster.kill_together(&controllers)?;
        cluster.brokers().try_for_each(|node| cluster.terminate(node.id))?;
        let others = cluster.nodes().iter().map(|node| node.id).filter(|&id| id != dead);
        self.restart_together(&Vec::from_iter(others))?;
        let (cluster, dead) = (self.as_hawser()?, dead.to_string());
        let resume =
            ["resume", "--restored", "--without", &dead, "--bootstrap", cluster.bootstrap()];
        hawser_harness::wait_until("the partitions to resume", || {
            cluster.hawser(&resume).is_ok_and(|said| !said.contains("still offline"))
        })
    }

    /// Restarts a broker in a rack.
    pub fn move_to_rack(&mut self, id: u32, rack: &str) -> Result<()> {
        let cluster = self.as_hawser()?;
        let path = cluster.node(id).command.last().context("no configuration")?;
        fs::write(path, format!("rack = \"{rack}\"\n{}", fs::read_to_string(path)?))?;
        cluster.terminate(id)?;
        self.restart(id)
    }

    /// How many batches the brokers have answered with an error. Kafka is not asked, and has 0.
    pub fn refused_batches(&self) -> Result<f64> {
        let Self::Hawser(cluster) = self else { return Ok(0.0) };
        let name = "hawser_batches_refused_total";
        cluster.brokers().map(|it| it.metrics()?.sum(name).context(name)).sum()
    }

    pub fn peak_memory_bytes(&self, id: u32) -> Result<usize> {
        self.as_hawser()?.node(id).memory_bytes("VmHWM")
    }

    /// Fails if a node ever panicked, or made an answer that its version could not hold.
    pub fn finish(self) -> Result<()> {
        let Self::Hawser(cluster) = self else { return Ok(()) };
        for log in cluster.brokers().map(Node::log_text) {
            let bugs: BTreeSet<_> =
                log.lines().filter_map(|it| it.split_once("a bug")).map(|it| it.1).collect();
            ensure!(bugs.is_empty(), "{bugs:#?}");
        }
        cluster.finish()
    }

    fn as_hawser(&self) -> Result<&Cluster> {
        let Self::Hawser(cluster) = self else { bail!("only Hawser can do this") };
        Ok(cluster)
    }

    fn restart_together(&mut self, ids: &[u32]) -> Result<()> {
        ids.iter().try_for_each(|&id| match self {
            Self::Hawser(cluster) => cluster.spawn(id),
            Self::Kafka(kafka, _) => kafka.spawn_with(id, |_| {}),
        })?;
        ids.iter().try_for_each(|&id| match self {
            Self::Hawser(cluster) => cluster.wait_until_ready(id),
            Self::Kafka(kafka, _) => kafka.wait_until_ready(id),
        })
    }
}
