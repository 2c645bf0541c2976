//! The stock clients, and how to start the small program that wraps each.

use std::process::Command;

use anyhow::Result;
use hawser_stock as stock;

use crate::{Program, Subject};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Client {
    Java,
    Kcat,
    ConfluentKafka,
    FranzGo,
    Sarama,
    KafkaPython,
    KafkaJs,
    /// It produces only in transactions.
    Aiokafka,
}

impl Client {
    /// `options` are the codec, and a transactional id if any.
    pub fn producer(self, cluster: &Subject, topic: &str, options: &[&str]) -> Result<Program> {
        Program::start(self.command()?.args(["produce", &cluster.bootstrap(), topic]).args(options))
    }

    pub fn consumer(
        self,
        cluster: &Subject,
        topic: &str,
        group: &str,
        protocol: &str,
    ) -> Result<Program> {
        let arguments = ["consume", &cluster.bootstrap(), topic, group, protocol];
        Program::start(self.command()?.args(arguments))
    }

    /// It is connected to every broker, as any admin client is once it has listed the groups.
    pub fn administrator(self, cluster: &Subject) -> Result<Program> {
        let mut command = self.command()?;
        let mut program = Program::start(command.args(["administer", &cluster.bootstrap()]))?;
        program.order("list-groups").map(|()| program)
    }

    /// In the order of Kafka's codes.
    pub fn codecs(self) -> &'static [&'static str] {
        match self {
            Self::KafkaJs => &["none", "gzip"],
            _ => &["none", "gzip", "snappy", "lz4", "zstd"],
        }
    }

    pub fn reports_acknowledgements(self) -> bool {
        self != Self::Kcat
    }

    pub fn command(self) -> Result<Command> {
        let script = |interpreter, language, file| {
            let mut command = Command::new(interpreter);
            command.arg(stock::sources(language).join(file));
            command
        };
        let mut command = match self {
            Self::Java => tool("Client")?,
            Self::Kcat => script("sh", "kcat", "client.sh"),
            Self::ConfluentKafka => script("python3", "python", "with_confluent_kafka.py"),
            Self::KafkaPython => script("python3", "python", "with_kafka_python.py"),
            Self::FranzGo => Command::new(stock::go_programs()?.join("franz")),
            Self::Sarama => Command::new(stock::go_programs()?.join("sarama")),
            Self::KafkaJs => script("node", "node", "client.js"),
            Self::Aiokafka => script("python3", "aiokafka", "client.py"),
        };
        match self {
            Self::ConfluentKafka | Self::KafkaPython => {
                command.env("PYTHONPATH", stock::python_path()?)
            }
            Self::Aiokafka => command.env("PYTHONPATH", stock::aiokafka_path()?),
            Self::Kcat => command.envs(stock::kcat_environment()?),
            Self::KafkaJs => command.env("NODE_PATH", stock::node_path()?),
            _ => &mut command,
        };
        Ok(command)
    }
}

/// A Java class of Kafka's or of ours, in a small JVM that starts quickly.
pub fn tool(class: &str) -> Result<Command> {
    let mut java = stock::java()?;
    java.args(["-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", class]);
    Ok(java)
}
