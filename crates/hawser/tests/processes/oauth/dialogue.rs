//! A program that is told things, and answers, a line at a time.

use std::io::{BufRead, BufReader, Lines, Write};
use std::process::{Child, ChildStdout, Command, Stdio};

use anyhow::{Context, Result};

/// It is killed when this is dropped.
pub struct Dialogue {
    pub child: Child,
    lines: Lines<BufReader<ChildStdout>>,
}

impl Dialogue {
    pub fn start(command: &mut Command) -> Result<Self> {
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let lines = BufReader::new(child.stdout.take().expect("it is piped")).lines();
        Ok(Self { child, lines })
    }

    pub fn hear(&mut self) -> Result<String> {
        Ok(self.lines.next().context("the program has ended")??)
    }

    pub fn ask(&mut self, line: impl std::fmt::Display) -> Result<String> {
        writeln!(self.child.stdin.as_ref().expect("it is piped"), "{line}")?;
        self.hear()
    }
}

impl Drop for Dialogue {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}
