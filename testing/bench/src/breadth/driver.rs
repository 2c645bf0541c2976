//! Gives orders to the stock Java clients in `java/Breadth.java`, and times what they do.

use std::io::{BufRead, BufReader, Lines, Write};
use std::path::Path;
use std::process::{Child, ChildStdout, Stdio};
use std::time::Instant;

use anyhow::{Context, Result};

use crate::usage::cpu_seconds;

pub struct Driver {
    java: Child,
    answers: Lines<BufReader<ChildStdout>>,
    nodes: Vec<u32>,
}

#[derive(Default)]
pub struct Timed {
    /// Bytes, or steps if there are waits.
    pub amount: f64,
    pub seconds: f64,
    /// Of all nodes together.
    pub cpu_seconds: f64,
    /// The median and the 99th percentile, in milliseconds.
    pub waits: Option<[f64; 2]>,
}

impl Driver {
    /// `nodes` are the pids of the cluster that the clients' `properties` lead to.
    pub fn start(properties: &Path, nodes: Vec<u32>) -> Result<Self> {
        let mut java = hawser_stock::java()?;
        java.args([
            "-Xmx3g",
            "-XX:+UseParallelGC",
            "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
        ]);
        java.arg("Breadth").arg(properties);
        let mut java = java.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let answers = BufReader::new(java.stdout.take().expect("it is piped")).lines();
        Ok(Self { java, answers, nodes })
    }

    pub fn order(&mut self, order: &str) -> Result<Timed> {
        writeln!(self.java.stdin.as_mut().expect("it is piped"), "{order}")?;
        let cpu = || self.nodes.iter().filter_map(|&pid| cpu_seconds(pid)).sum::<f64>();
        let (mut begun, mut timed) = ((Instant::now(), cpu()), Timed::default());
        loop {
            let line = self.answers.next().with_context(|| format!("`{order}` failed"))??;
            match Vec::from_iter(line.split(' '))[..] {
                ["begun"] => begun = (Instant::now(), cpu()),
                ["ended", amount, ref waits @ ..] => {
                    let waits = waits.iter().map(|it| it.parse()).collect::<Result<Vec<_>, _>>()?;
                    timed = Timed {
                        amount: amount.parse()?,
                        seconds: begun.0.elapsed().as_secs_f64(),
                        cpu_seconds: cpu() - begun.1,
                        waits: waits.try_into().ok(),
                    };
                }
                _ => return Ok(timed),
            }
        }
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        _ = self.java.kill().and_then(|()| self.java.wait());
    }
}
