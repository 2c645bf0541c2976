//! Kafka's own Java producer, timing a trickle of writes to every partition.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, ChildStdout, Stdio};

use anyhow::{Context, Result};
use serde::Deserialize;

use crate::generator::Shared;

pub struct Probe {
    child: Child,
    answers: BufReader<ChildStdout>,
    /// Each partition's longest wait since [`Self::forget`], in milliseconds.
    pub worst: Vec<u64>,
}

#[derive(Deserialize)]
struct Answer {
    waiting: u64,
    worst: Vec<u64>,
}

impl Probe {
    pub fn start(bootstrap: &str, shared: &Shared, settings: &[&str], log: &Path) -> Result<Self> {
        let mut child = hawser_stock::java()?
            .arg("-Dorg.slf4j.simpleLogger.defaultLogLevel=error")
            .args(["StallProbe", bootstrap, &shared.topic, &shared.load.partitions.to_string()])
            .args(settings)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(File::create(log)?)
            .spawn()?;
        let answers = BufReader::new(child.stdout.take().expect("it is piped"));
        Ok(Self { child, answers, worst: vec![0; shared.load.partitions as usize] })
    }

    /// Returns the age in milliseconds of the oldest write that is still unanswered.
    pub fn poll(&mut self) -> Result<u64> {
        let answer = self.ask().context("the Java producer failed a write; see its log")?;
        self.worst.iter_mut().zip(answer.worst).for_each(|(worst, new)| *worst = new.max(*worst));
        Ok(answer.waiting)
    }

    pub fn forget(&mut self) -> Result<()> {
        self.poll()?;
        self.worst.fill(0);
        Ok(())
    }

    fn ask(&mut self) -> Result<Answer> {
        writeln!(self.child.stdin.as_ref().expect("it is piped"))?;
        let mut line = String::new();
        self.answers.read_line(&mut line)?;
        Ok(serde_json::from_str(&line)?)
    }
}

impl Drop for Probe {
    fn drop(&mut self) {
        // Waiting closes its input, which ends it.
        let _ = self.child.wait();
    }
}
