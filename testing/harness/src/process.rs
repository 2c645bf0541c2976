//! A process that may not be our child.
//!
//! # Invariant
//!
//! A process is known by its pid and its start time together, so a recycled pid is never signalled.

use std::fs;
use std::process::{Child, ExitStatus};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};

#[derive(Debug)]
pub struct Process {
    pub pid: u32,
    started_at: Option<u64>,
    child: Option<Child>,
}

struct Status {
    /// A dead process keeps its files and ports until its last thread has gone.
    is_gone: bool,
    started_at: u64,
}

impl Process {
    pub fn adopt(pid: u32) -> Self {
        Self { pid, started_at: status(pid).map(|status| status.started_at), child: None }
    }

    pub fn own(child: Child) -> Self {
        let mut process = Self::adopt(child.id());
        process.child = Some(child);
        process
    }

    pub fn is_running(&self) -> bool {
        status(self.pid).is_some_and(|now| !now.is_gone && Some(now.started_at) == self.started_at)
    }

    /// The state of each thread: `T` if it is stopped, and `D` if it waits for a disk.
    pub fn thread_states(&self) -> Vec<char> {
        let threads =
            procfs::process::Process::new(self.pid.cast_signed()).and_then(|it| it.tasks());
        let stats = threads.into_iter().flatten().flatten().flat_map(|it| it.stat());
        stats.map(|it| it.state).collect()
    }

    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.child.as_mut()?.try_wait().ok()?
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        ensure!(self.is_running(), "process {} is not running", self.pid);
        let pid = Pid::from_raw(self.pid.try_into()?).context("0 is not a pid")?;
        Ok(kill_process(pid, signal)?)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // Reaps it, if it has ended.
        self.exit_status();
    }
}

fn status(pid: u32) -> Option<Status> {
    let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields: Vec<&str> = text.rsplit_once(") ")?.1.split(' ').collect();
    let (state, threads, started_at) = (fields.first()?, fields.get(17)?, fields.get(19)?);
    let is_gone = matches!(*state, "Z" | "X") && matches!(*threads, "0" | "1");
    Some(Status { is_gone, started_at: started_at.parse().ok()? })
}
