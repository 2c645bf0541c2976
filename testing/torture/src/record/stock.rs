//! Runs the programs in `clients/`, which drive unmodified Java and librdkafka clients.
//!
//! Each takes the brokers, its habits, and any further client settings as `key=value`. It
//! prints its history, stops writing when it reads a line, and exits when its input closes.

use std::ffi::OsString;
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;

use anyhow::{Context, Result};

use super::{Load, Pen};
use crate::history::{Entry, Event};
use crate::wire::{Login, Survey};

const PYTHON_PROGRAM: &str = include_str!("../../clients/worker.py");

/// Where the client libraries are.
#[derive(Clone, Debug)]
pub struct Clients {
    class_path: OsString,
    python_path: PathBuf,
}

pub(super) struct StockClient {
    name: &'static str,
    process: Child,
    signs: Arc<Signs>,
    scribe: Option<JoinHandle<()>>,
}

#[derive(Default)]
struct Signs {
    has_written: AtomicBool,
    has_finished: AtomicBool,
    is_dismissed: AtomicBool,
}

impl Clients {
    /// Fetches them from their registries, unless that has been done.
    pub fn install() -> Result<Self> {
        Ok(Self {
            class_path: std::env::join_paths(hawser_stock::java_class_path()?)?,
            python_path: hawser_stock::python_path()?,
        })
    }

    pub(super) fn start(
        &self,
        survey: &Survey,
        load: &Load,
        pen: &Pen,
        dir: &Path,
    ) -> Result<Vec<StockClient>> {
        let (bootstrap, habits) = (&survey.addresses().join(","), &habits(load));
        let mut java = Command::new("java");
        java.args(["-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp"]);
        java.arg(&self.class_path).arg("Worker").args([bootstrap, habits]);
        java.args(survey.login().into_iter().flat_map(Login::java_settings));
        let mut python = Command::new("python3");
        python.env("PYTHONPATH", &self.python_path).args(["-c", PYTHON_PROGRAM, bootstrap, habits]);
        python.args(survey.login().into_iter().flat_map(Login::rdkafka_settings));
        let programs = [("java", java), ("rdkafka", python)];
        programs
            .into_iter()
            .map(|(name, command)| StockClient::start(name, command, pen, dir))
            .collect()
    }
}

fn habits(load: &Load) -> String {
    let all = [
        ("mixes_protocols", load.mixes_protocols),
        ("compresses", load.compresses),
        ("keeps_tables", load.keeps_tables),
        ("idles", load.idles),
        ("careless", load.careless),
        ("short_sessions", load.short_sessions),
        ("always_has_a_broker", load.always_has_a_broker),
    ];
    all.iter().filter(|(_, is_on)| *is_on).map(|(name, _)| *name).collect::<Vec<_>>().join(",")
}

impl StockClient {
    fn start(name: &'static str, mut command: Command, pen: &Pen, dir: &Path) -> Result<Self> {
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        command.stderr(File::create(dir.join(format!("{name}.log")))?);
        let mut process =
            command.spawn().with_context(|| format!("cannot start the {name} client"))?;
        let output = process.stdout.take().expect("it is piped");
        let (pen, signs) = (pen.clone(), Arc::<Signs>::default());
        let shared = signs.clone();
        let scribe = std::thread::spawn(move || take_down(name, output, &pen, &shared));
        Ok(Self { name, process, signs, scribe: Some(scribe) })
    }

    pub fn name(&self) -> &'static str {
        self.name
    }

    pub fn has_written(&self) -> bool {
        self.signs.has_written.load(Ordering::Relaxed)
    }

    pub fn has_finished(&self) -> bool {
        self.signs.has_finished.load(Ordering::Relaxed)
    }

    pub fn stop_writing(&mut self) {
        // If it has died, the history says so.
        let _ = self.process.stdin.as_mut().expect("it is piped").write_all(b"stop\n");
    }
}

fn take_down(name: &str, output: ChildStdout, pen: &Pen, signs: &Signs) {
    let complain = |error| {
        if !signs.is_dismissed.load(Ordering::Relaxed) {
            pen.write(Event::Complaint { client: name.to_owned(), error });
        }
    };
    for line in BufReader::new(output).lines().map_while(Result::ok) {
        let Ok(entry) = serde_json::from_str::<Entry>(&line) else {
            complain(format!("it printed {line}"));
            continue;
        };
        let sign = match entry.event {
            Event::Acked { .. } => Some(&signs.has_written),
            Event::Finished { .. } => Some(&signs.has_finished),
            _ => None,
        };
        pen.write_dated(entry);
        sign.inspect(|sign| sign.store(true, Ordering::Relaxed));
    }
    complain(format!("it exited; see {name}.log"));
}

impl Drop for StockClient {
    fn drop(&mut self) {
        self.signs.is_dismissed.store(true, Ordering::Relaxed);
        let _ = self.process.kill();
        let _ = self.process.wait();
        let _ = self.scribe.take().map(JoinHandle::join);
    }
}
