//! `hawser dev`.

use std::io::Write;
use std::path::Path;
use std::process::{Child, Stdio};

use anyhow::Result;
use hawser_harness::{Ports, run, wait_until};
use rustix::process::{Pid, Signal, kill_process};

use crate::hawser;

struct Dev {
    process: Child,
    port: u16,
}

impl Dev {
    fn start(dir: &Path, port: u16) -> Result<Self> {
        let mut command = hawser();
        command.args(["dev", "--port", &port.to_string(), "--dir"]).arg(dir);
        command.arg("--set=process.log_json=true");
        let dev = Self { process: command.stderr(Stdio::piped()).spawn()?, port };
        wait_until("it to be healthy", || dev.say("status", Stdio::null()).is_ok())?;
        Ok(dev)
    }

    fn say(&self, words: &str, input: impl Into<Stdio>) -> Result<String> {
        let address = format!("127.0.0.1:{}", self.port);
        run(hawser().args(words.split(' ')).env("HAWSER_BOOTSTRAP", address).stdin(input))
    }
}

impl Drop for Dev {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

#[test]
fn it_needs_no_settings_and_keeps_its_records_through_a_kill_and_a_change_of_port() -> Result<()> {
    let (dir, ports) = (tempfile::tempdir()?, Ports::reserve(6)?);
    let mut line = tempfile::NamedTempFile::new()?;
    writeln!(line, "parcel-17")?;
    let first = Dev::start(&dir.path().join("new"), ports.base())?;
    first.say("topic create scans", Stdio::null())?;
    first.say("produce scans", line.reopen()?)?;
    drop(first);

    let second = Dev::start(&dir.path().join("new"), ports.base() + 3)?;

    let read = second.say("consume scans --until end --group billing", Stdio::null())?;
    assert_eq!(read.trim(), "parcel-17");
    Ok(())
}

#[test]
fn a_node_runs_on_after_a_hangup_and_logs_its_clean_stop_as_json() -> Result<()> {
    let (dir, ports) = (tempfile::tempdir()?, Ports::reserve(3)?);
    let mut dev = Dev::start(dir.path(), ports.base())?;

    kill_process(Pid::from_child(&dev.process), Signal::HUP)?;

    dev.say("topic create scans", Stdio::null())?;
    kill_process(Pid::from_child(&dev.process), Signal::TERM)?;
    assert!(dev.process.wait()?.success());
    let log = std::io::read_to_string(dev.process.stderr.take().unwrap())?;
    let events: Vec<serde_json::Value> =
        log.lines().map(serde_json::from_str).collect::<Result<_, _>>()?;
    assert_eq!(events.iter().filter(|it| it["message"] == "told to stop").count(), 1);
    Ok(())
}
