//! A real Apache Kafka cluster on loopback, with the same ids and folders as one of Hawser's.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};

use crate::{Ports, wait_until};

const CLUSTER_ID: &str = "aGF3c2VyLXMtcml2YWwtMQ";
const FIRST_CONTROLLER: u32 = 1001;
const READY_LINE: &str = "Kafka Server started";

/// What Kafka's own start script passes, but for the heap.
const BROKER_JVM: &str = "-XX:+UseG1GC -XX:MaxGCPauseMillis=20 \
    -XX:InitiatingHeapOccupancyPercent=35 -XX:+ExplicitGCInvokesConcurrent -XX:MaxInlineLevel=15";
const CONTROLLER_JVM: &str = "-Xmx1g -XX:+UseG1GC -XX:MaxGCPauseMillis=20";

#[derive(Clone, Debug)]
pub struct KafkaShape {
    pub brokers: u16,
    pub disks: u16,
    pub controllers: u16,
    /// Lines of `server.properties`, for every node.
    pub settings: Vec<String>,
}

/// Its nodes are killed when it is dropped, or when the thread that started them ends. The folder
/// is the caller's to remove.
#[derive(Debug)]
pub struct Kafka {
    shape: KafkaShape,
    broker_jvm: String,
    dir: PathBuf,
    class_path: PathBuf,
    children: BTreeMap<u32, Child>,
    ports: Ports,
}

impl Kafka {
    /// Formats and starts every node, and returns once all serve.
    pub fn start(shape: KafkaShape, dir: &Path) -> Result<Self> {
        Self::start_with_heap(shape, "-Xms2g -Xmx2g", dir)
    }

    /// The same, with the JVM's options for each broker's heap.
    pub fn start_with_heap(shape: KafkaShape, heap: &str, dir: &Path) -> Result<Self> {
        let broker_jvm = format!("{heap} {BROKER_JVM}");
        let class_path = hawser_stock::kafka_class_path()?;
        let ports = Ports::reserve(shape.brokers + shape.controllers)?;
        let dir = std::path::absolute(dir)?;
        let mut kafka =
            Self { shape, broker_jvm, dir, class_path, children: BTreeMap::new(), ports };
        let ids: Vec<u32> = kafka.controllers().chain(kafka.brokers()).collect();
        let formatting: Vec<Child> =
            ids.iter().map(|&id| kafka.format(id)).collect::<Result<_>>()?;
        for (mut child, &id) in formatting.into_iter().zip(&ids) {
            ensure!(child.wait()?.success(), "cannot format node {id}:\n{}", kafka.log_text(id));
        }
        ids.iter().try_for_each(|&id| kafka.spawn_with(id, |_| {}))?;
        ids.iter().try_for_each(|&id| kafka.wait_until_ready(id))?;
        Ok(kafka)
    }

    /// The brokers' addresses, separated by commas.
    pub fn bootstrap(&self) -> String {
        self.brokers().map(|id| self.address(id)).collect::<Vec<_>>().join(",")
    }

    /// Each node's id, and the pid of its latest start.
    pub fn pids(&self) -> impl Iterator<Item = (u32, u32)> {
        self.children.iter().map(|(&id, child)| (id, child.id()))
    }

    /// `kill -9`, waiting until the process has gone.
    pub fn kill(&mut self, id: u32) {
        self.children.remove(&id).into_iter().for_each(end);
    }

    /// Starts a node, killing it first if it still runs, with a last say over the command.
    pub fn spawn_with(&mut self, id: u32, adjust: impl FnOnce(&mut Command)) -> Result<()> {
        self.kill(id);
        let options = if id < FIRST_CONTROLLER { &self.broker_jvm } else { CONTROLLER_JVM };
        let mut java = self.java(id)?;
        java.args(options.split_whitespace())
            .arg("-Dorg.slf4j.simpleLogger.log.kafka.server.KafkaRaftServer=info")
            .arg("kafka.Kafka")
            .arg(self.properties_path(id));
        adjust(&mut java);
        self.children.insert(id, java.spawn().context("cannot run setpriv")?);
        Ok(())
    }

    pub fn wait_until_ready(&self, id: u32) -> Result<()> {
        wait_until(&format!("Kafka's node {id}"), || self.log_text(id).contains(READY_LINE))
            .with_context(|| self.log_text(id))
    }

    fn format(&self, id: u32) -> Result<Child> {
        fs::create_dir_all(self.node_dir(id))?;
        fs::write(self.properties_path(id), self.properties(id).join("\n"))?;
        let mut java = self.java(id)?;
        java.args(["kafka.tools.StorageTool", "format", "--cluster-id", CLUSTER_ID, "--config"]);
        java.arg(self.properties_path(id)).spawn().context("cannot run setpriv")
    }

    fn properties(&self, id: u32) -> Vec<String> {
        let dir = self.node_dir(id).display().to_string();
        let voters: Vec<_> =
            self.controllers().map(|id| format!("{id}@{}", self.address(id))).collect();
        let replicas = self.shape.brokers.min(3);
        let mut lines = vec![
            format!("node.id={id}"),
            format!("controller.quorum.voters={}", voters.join(",")),
            "controller.listener.names=CONTROLLER".into(),
            "listener.security.protocol.map=CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT".into(),
            format!("metadata.log.dir={dir}/metadata"),
            format!("default.replication.factor={replicas}"),
            format!("min.insync.replicas={}", replicas.min(2)),
            format!("offsets.topic.replication.factor={replicas}"),
            format!("transaction.state.log.replication.factor={replicas}"),
            format!("transaction.state.log.min.isr={}", replicas.min(2)),
        ];
        let (role, listener, disks) = match id < FIRST_CONTROLLER {
            true => ("broker", "PLAINTEXT", self.shape.disks),
            false => ("controller", "CONTROLLER", 1),
        };
        let disks: Vec<_> = (0..disks).map(|disk| format!("{dir}/disk-{disk}")).collect();
        lines.push(format!("process.roles={role}"));
        lines.push(format!("listeners={listener}://{}", self.address(id)));
        lines.push(format!("log.dirs={}", disks.join(",")));
        lines.extend(self.shape.settings.iter().cloned());
        lines
    }

    /// `java`, writing to a fresh log and dying with this thread.
    fn java(&self, id: u32) -> Result<Command> {
        let log = File::create(self.node_dir(id).join("node.log"))?;
        let mut java = Command::new("setpriv");
        java.args(["--pdeathsig=KILL", "java", "-cp"]).arg(&self.class_path);
        java.arg("-Dorg.slf4j.simpleLogger.defaultLogLevel=warn");
        java.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        Ok(java)
    }

    fn log_text(&self, id: u32) -> String {
        fs::read_to_string(self.node_dir(id).join("node.log")).unwrap_or_default()
    }

    fn brokers(&self) -> impl Iterator<Item = u32> + use<> {
        1..=u32::from(self.shape.brokers)
    }

    fn controllers(&self) -> impl Iterator<Item = u32> + use<> {
        (FIRST_CONTROLLER..).take(self.shape.controllers.into())
    }

    fn address(&self, id: u32) -> String {
        let place = self.brokers().chain(self.controllers()).take_while(|&it| it != id).count();
        format!("127.0.0.1:{}", usize::from(self.ports.base()) + place)
    }

    fn node_dir(&self, id: u32) -> PathBuf {
        self.dir.join(format!("node-{id}"))
    }

    fn properties_path(&self, id: u32) -> PathBuf {
        self.node_dir(id).join("server.properties")
    }
}

impl Drop for Kafka {
    fn drop(&mut self) {
        std::mem::take(&mut self.children).into_values().for_each(end);
    }
}

fn end(mut child: Child) {
    // These fail only if it has gone already.
    let _ = child.kill();
    let _ = child.wait();
}
