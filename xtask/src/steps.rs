//! Runs and times the steps of a chore. One that fails stops no other, so a run shows every failure.

use std::process::{Command, ExitCode};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

pub struct Steps {
    started: Instant,
    ended: Mutex<Vec<Step>>,
}

struct Step {
    name: String,
    time: Duration,
    has_passed: bool,
}

impl Steps {
    pub fn new() -> Self {
        Self { started: Instant::now(), ended: Mutex::default() }
    }

    /// Gives what the work made, unless it failed.
    pub fn take<T>(&self, name: &str, work: impl FnOnce() -> Result<T>) -> Option<T> {
        eprintln!("==> {name}");
        let started = Instant::now();
        let outcome = work();
        let time = started.elapsed();
        match &outcome {
            Ok(_) => eprintln!("==> {name}: passed in {time:.1?}"),
            Err(error) => eprintln!("==> {name}: FAILED in {time:.1?}\n{error:#}"),
        }
        let step = Step { name: name.to_owned(), time, has_passed: outcome.is_ok() };
        self.ended.lock().unwrap().push(step);
        outcome.ok()
    }

    pub fn failures(&self) -> usize {
        self.ended.lock().unwrap().iter().filter(|step| !step.has_passed).count()
    }

    /// Prints each step's time.
    pub fn sum_up(&self) -> ExitCode {
        for Step { name, time, has_passed } in self.ended.lock().unwrap().iter() {
            let verdict = if *has_passed { "" } else { "  FAILED" };
            eprintln!("{:6} s  {name}{verdict}", time.as_secs());
        }
        eprintln!("{:6} s  in all", self.started.elapsed().as_secs());
        if self.failures() == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
    }
}

/// Runs it at the repository's root, and lets it print.
pub fn show(command: &mut Command) -> Result<()> {
    let status = command.current_dir(hawser_stock::root()).status();
    let status = status.with_context(|| format!("cannot run {command:?}"))?;
    ensure!(status.success(), "{command:?} ended with {status}");
    Ok(())
}
