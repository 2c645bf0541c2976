//! Runs the scripts that show bugs on real processes: those that are open, and some that are fixed.
//!
//! # Invariant
//!
//! An open bug's test passes only if its script ran to its end and reported the bug. So a fix makes
//! the test fail, and whoever made the fix turns it into a regression test.
//!
//! A script starts a cluster of real processes, and ends with a line that says `PASS` or `FAIL`.
//! With `CONTROL=1` it leaves out what sets the bug off, and then passes.

use std::fs::{self, File};
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread::available_parallelism;

use anyhow::{Context, Result, bail};
use hawser_harness::{Refused, Sandbox, skip};
use parking_lot::{Condvar, Mutex};

/// Some bugs are races, which a single run can miss. A bug that shows in none of these is fixed.
const RUNS: usize = 4;
const RUN_LIMIT_SECONDS: &str = "900";
const CORES_PER_SCRIPT: usize = 4;
/// The scripts' disks are folders in memory, so that the machine's own disk slows none of them.
const SCRATCH: &str = "/dev/shm";

#[derive(Debug, PartialEq, Eq)]
enum Verdict {
    BugShowed,
    Passed,
    /// The script's own setup failed, which proves nothing.
    Unfinished,
}

/// Succeeds if `scripts/NAME.py` still shows its bug.
pub fn expect_failure(name: &str) -> Result<()> {
    expect(name, &Verdict::BugShowed, RUNS).context(
        "if the bug is fixed, give it a regression test, and take it off the list in journal/bugs",
    )
}

/// Succeeds if `scripts/NAME.py` runs to its end without its bug, at the first try.
pub fn expect_success(name: &str) -> Result<()> {
    expect(name, &Verdict::Passed, 1)
}

fn expect(name: &str, wanted: &Verdict, runs: usize) -> Result<()> {
    let (hawser, clients) = (hawser_harness::binary()?, hawser_stock::python_path()?);
    hawser_stock::require("kcat", "kcat")?;
    Sandbox::install_tools()?;
    let _sandbox = match Sandbox::enter() {
        Err(error) if error.is::<Refused>() => return skip(&error.to_string()),
        entered => entered?,
    };
    let _turn = Turn::wait();
    for _ in 0..runs {
        let output = run(name, &hawser, &clients)?;
        let verdict = verdict(&output);
        println!("--- {name}: {verdict:?}\n{output}");
        if verdict == *wanted {
            return Ok(());
        }
    }
    bail!("{name}.py did not end as {wanted:?} in {runs} runs")
}

/// Returns all that the script printed. Its namespace of process ids ends whatever it leaves running.
fn run(name: &str, hawser: &Path, clients: &Path) -> Result<String> {
    let scratch = tempfile::Builder::new().prefix("hawser-known-bug-").tempdir_in(SCRATCH)?;
    let log = tempfile::NamedTempFile::new()?;
    let output = File::options().append(true).open(&log)?;
    Command::new("timeout")
        .args(["--signal=KILL", RUN_LIMIT_SECONDS])
        .args(["unshare", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"])
        // The shell stays as process 1, which adopts and reaps the detached nodes.
        .args(["sh", "-c", r#"python3 -B "$0"; exit"#])
        .arg(Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("scripts/{name}.py")))
        .envs([("HAWSER", hawser), ("PYTHONPATH", clients), ("SCRATCH", scratch.path())])
        .stdin(Stdio::null())
        .stdout(output.try_clone()?)
        .stderr(output)
        .status()?;
    Ok(String::from_utf8_lossy(&fs::read(&log)?).into_owned())
}

fn verdict(output: &str) -> Verdict {
    let mut verdicts = output.lines().filter_map(|line| match line {
        "FAIL" => Some(Verdict::BugShowed),
        "PASS" => Some(Verdict::Passed),
        _ => None,
    });
    verdicts.next_back().unwrap_or(Verdict::Unfinished)
}

/// Keeps the scripts that run at once to what the machine can bear.
struct Turn;

static RUNNING: Mutex<usize> = Mutex::new(0);
static ONE_ENDED: Condvar = Condvar::new();

impl Turn {
    fn wait() -> Self {
        let most = available_parallelism().map_or(1, |it| it.get().div_ceil(CORES_PER_SCRIPT));
        let mut running = RUNNING.lock();
        ONE_ENDED.wait_while(&mut running, |running| *running >= most);
        *running += 1;
        Self
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        *RUNNING.lock() -= 1;
        ONE_ENDED.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_script_that_reports_the_bug_counts_as_an_expected_failure() {
        assert_eq!(verdict("0 of 10 were read\nFAIL\n"), Verdict::BugShowed);
        assert_eq!(verdict("10 of 10 were read\nPASS\n"), Verdict::Passed);
        assert_eq!(verdict("Traceback\nthe script could not finish\n"), Verdict::Unfinished);
    }
}
