//! A part's process, from outside.

use std::io::{BufRead, BufReader, Lines, Write};
use std::process::{Child, ChildStdout, Command, Stdio};

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;

use super::order::Order;
use super::seen::Seen;

pub struct Runner {
    child: Child,
    answers: Lines<BufReader<ChildStdout>>,
}

impl Runner {
    pub fn start(bootstrap: &str, brokers: u16, spread: Option<u32>) -> Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["scale-part", bootstrap, &brokers.to_string()]);
        command.args(spread.map(|it| format!("--spread={it}")));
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
