//! `hawser demo`, to its end and cut short.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::{Ipv4Addr, TcpStream};
use std::process::{Command, Stdio};

use anyhow::Result;
use hawser_harness::{Ports, run, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::hawser;

/// All that a demo may touch.
struct Room {
    ports: Ports,
    folder: TempDir,
}

impl Room {
    fn new() -> Result<Self> {
        Ok(Self { ports: Ports::reserve(27)?, folder: tempfile::tempdir()? })
    }

    fn demo(&self, pause: &str) -> Command {
        let mut demo = hawser();
        demo.args(["demo", "--pause", pause, "--base-port", &self.ports.base().to_string()]);
        demo.env("TMPDIR", self.folder.path()).stdin(Stdio::null());
        demo
    }

    fn is_clean(&self) -> bool {
        fs::read_dir(self.folder.path()).unwrap().count() == 0
            && self
                .ports
                .range()
                .all(|port| TcpStream::connect((Ipv4Addr::LOCALHOST, port)).is_err())
    }
}

#[test]
fn it_goes_through_three_scenarios_counts_every_scan_and_leaves_nothing() -> Result<()> {
    let room = Room::new()?;
    let story = run(&mut room.demo("0s"))?;
    for words in
        ["rebuilt automatically", "kill -9", "Done after", "Every scan arrived exactly once."]
    {
        assert!(story.contains(words), "{story}");
    }
    assert!(room.is_clean());
    Ok(())
}

#[test]
fn it_leaves_nothing_when_interrupted_or_even_killed() -> Result<()> {
    for signal in [Signal::INT, Signal::KILL] {
        let room = Room::new()?;
        let mut demo = room.demo("1h").stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
        let mut lines = BufReader::new(demo.stdout.take().unwrap()).lines().map(Result::unwrap);
        assert!(lines.any(|line| line.contains("trucks send")));
        assert!(!room.is_clean());

        kill_process(Pid::from_child(&demo), signal)?;
        assert!(!demo.wait()?.success());
        wait_until("it to be cleaned up", || room.is_clean())?;
    }
    Ok(())
}
