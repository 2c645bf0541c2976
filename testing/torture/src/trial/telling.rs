//! Gives a story a folder and a sandbox, judges its history, and keeps the evidence if it fails.

use std::path::Path;
use std::{env, fs, process};

use anyhow::{Context, Result, anyhow, bail};
use hawser_harness::{Refused, Sandbox, skip};

use super::slots::Slot;
use super::{Root, Setup, Trial, Variety};
use crate::check::{Summary, check};
use crate::history;
use crate::nemesis::plan;
use crate::record::{Clients, Pen, history_path};

/// Each takes hundreds of megabytes, and one bug may fail every story.
pub const FAILURES_KEPT: usize = 5;
const REPORT: &str = "report.txt";

/// Runs the faults that `seed` draws.
pub fn random(seed: u64, rounds: u32, variety: Variety) -> Result<Summary> {
    let outcome = run(Setup::from_seed(seed).varied(variety), |trial| {
        if variety == Variety::Sharing {
            return trial.share_through_random_faults(seed, rounds);
        }
        let steps = plan::draw(seed, trial.scope, rounds);
        let (early, late) = steps.split_at(steps.len() / 2);
        early.iter().try_for_each(|step| trial.take(step))?;
        if variety != Variety::Usual {
            trial.begin_compaction();
        }
        late.iter().try_for_each(|step| trial.take(step))
    });
    outcome.with_context(|| {
        let variety = format!("{variety:?}").to_lowercase();
        let command = format!("torture run --seed {seed} --rounds {rounds} --variety {variety}");
        format!("seed {seed} failed; to run it again: {command}")
    })
}

/// Fails with the fault timeline and the evidence, and then keeps the run's folder.
pub fn run(setup: Setup, story: impl FnOnce(&mut Trial) -> Result<()> + Send) -> Result<Summary> {
    let clients = Clients::install()?;
    Sandbox::install_tools()?;
    hawser_harness::binary()?;
    let _slot = Slot::take();
    let dir = tempfile::Builder::new().prefix(&folder_prefix()).tempdir()?.keep();
    let pen = Pen::create(&history_path(&dir))?;
    // A thread of its own, since a sandbox is never left.
    let told = std::thread::scope(|scope| {
        scope.spawn(|| tell(&setup, &clients, &pen, &dir, story)).join()
    });
    pen.flush()?;
    let entries = history::load(&[history_path(&dir)])?;
    let verdict = check(&entries);
    let told = told.unwrap_or_else(|_| Err(anyhow!("the harness panicked")));
    if let Some(refusal) = told.as_ref().err().and_then(|error| error.downcast_ref::<Refused>()) {
        fs::remove_dir_all(&dir)?;
        return skip(&refusal.to_string()).map(|()| Summary::default());
    }
    if let (Ok(had_root), []) = (&told, &verdict.broken[..]) {
        fs::remove_dir_all(&dir)?;
        if !had_root && setup.root == Root::Preferred {
            skip("only part of it ran, since network cuts and real file systems need root")?;
        }
        return Ok(verdict.summary);
    }
    let timeline = history::timeline(&entries);
    let report = match told {
        Ok(_) => format!("{setup:?}\n{timeline}{verdict}"),
        Err(error) => format!("{setup:?}\n{timeline}{verdict}\nCUT SHORT: {error:#}"),
    };
    fs::write(dir.join(REPORT), &report)?;
    if failures_kept()? > FAILURES_KEPT {
        fs::remove_dir_all(&dir)?;
        bail!(
            "{report}\nIts files are not kept, since those of {FAILURES_KEPT} failures already are"
        );
    }
    bail!("{report}\nThe history, logs and disks are kept in {}", dir.display())
}

/// The same for all stories of one run, in which nextest gives each its own process.
fn folder_prefix() -> String {
    let run = env::var("NEXTEST_RUN_ID").unwrap_or_else(|_| process::id().to_string());
    format!("hawser-torture-{run:.8}-")
}

fn failures_kept() -> Result<usize> {
    let folders = fs::read_dir(env::temp_dir())?.flatten();
    let ours = folders.filter(|it| it.file_name().to_string_lossy().starts_with(&folder_prefix()));
    Ok(ours.filter(|it| it.path().join(REPORT).exists()).count())
}

/// Says whether the story had a sandbox.
fn tell(
    setup: &Setup,
    clients: &Clients,
    pen: &Pen,
    dir: &Path,
    story: impl FnOnce(&mut Trial) -> Result<()>,
) -> Result<bool> {
    let sandbox = match Sandbox::enter() {
        Err(error) if error.is::<Refused>() && setup.root != Root::Required => None,
        entered => Some(entered?),
    };
    let mut trial = Trial::start(setup, clients, pen, dir, sandbox.as_ref())?;
    let told = trial.warm_up(setup).and_then(|()| story(&mut trial));
    if told.is_err() {
        let _ = trial.keep_status(&dir.join("status.txt"));
        trial.lift_what_is_left();
    }
    let concluded = trial.conclude();
    trial.note_crashes();
    if let Err(error) = &concluded {
        let _ = trial.keep_status(&dir.join("last-status.txt"));
        pen.note(format!("the run cannot be concluded, so it is read as it is: {error:#}"));
        if let Err(error) = trial.read_as_it_is() {
            pen.note(format!("the disks cannot be read: {error:#}"));
        }
    }
    told.and(concluded).map(|()| sandbox.is_some())
}
