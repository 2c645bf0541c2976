//! A client's process: we write lines to it, and collect the lines that it prints.

use std::fs::{self, File};
use std::io::Write;
use std::process::{Child, ChildStdin, Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use hawser_harness::{last_lines, wait_for};
use tempfile::TempDir;

use crate::PATIENCE;

const SHOWN_LINES: usize = 30;

/// Killed when dropped. The end of its log is then printed, which a failed test shows.
pub struct Program {
    description: String,
    child: Child,
    folder: TempDir,
}

impl Program {
    pub fn start(command: &mut Command) -> Result<Self> {
        let folder = TempDir::with_prefix("client-")?;
        command.stdout(File::create(folder.path().join("output"))?);
        command.stderr(File::create(folder.path().join("log"))?);
        let description = format!("{command:?}");
        let child = command.stdin(Stdio::piped()).spawn().context(description.clone())?;
        Ok(Self { description, child, folder })
    }

    /// Runs it to its end, and returns what it printed.
    pub fn run(command: &mut Command, input: &str) -> Result<String> {
        let mut program = Self::start(command)?;
        program.write(input)?;
        program.finish()
    }

    pub fn write(&mut self, text: &str) -> Result<()> {
        let input = self.child.stdin.as_mut().context("its input is closed")?;
        input.write_all(text.as_bytes()).context(self.description.clone())
    }

    /// Writes a line, and waits until the program has printed one more.
    pub fn order(&mut self, line: &str) -> Result<()> {
        let printed = self.output().len();
        self.write(&format!("{line}\n"))?;
        let outcome = || match self.ensure_running() {
            Ok(()) => (self.output().len() > printed).then_some(Ok(())),
            gone => Some(gone),
        };
        wait_for("an answer", PATIENCE, outcome).flatten().with_context(|| format!("at `{line}`"))
    }

    pub fn take_input(&mut self) -> Option<ChildStdin> {
        self.child.stdin.take()
    }

    /// The whole lines that it has printed so far.
    pub fn output(&self) -> String {
        let mut text = self.read("output");
        text.truncate(text.rfind('\n').map_or(0, |last| last + 1));
        text
    }

    pub fn ensure_running(&mut self) -> Result<()> {
        match self.child.try_wait()? {
            None => Ok(()),
            Some(status) => bail!("{} gave up: {status}", self.description),
        }
    }

    /// Closes its input, waits for it to succeed, and returns what it printed.
    pub fn finish(mut self) -> Result<String> {
        self.take_input();
        let status = wait_for(&self.description, PATIENCE, || self.child.try_wait().transpose())??;
        ensure!(status.success(), "{} failed: {status}\n{}", self.description, self.tail("output"));
        Ok(self.read("output"))
    }

    fn read(&self, file: &str) -> String {
        String::from_utf8_lossy(&fs::read(self.folder.path().join(file)).unwrap_or_default()).into()
    }

    fn tail(&self, file: &str) -> String {
        last_lines(&self.read(file), SHOWN_LINES)
    }
}

impl Drop for Program {
    fn drop(&mut self) {
        // These fail only if it has gone already.
        let _ = self.child.kill();
        let _ = self.child.wait();
        let log = self.tail("log");
        if !log.is_empty() {
            eprintln!("--- {} logged:\n{log}", self.description);
        }
    }
}
