//! A story that fails is still judged by all that can be read back.

use std::fs;

use anyhow::{Context, Result, bail};
use hawser_torture::nemesis::Fault;
use hawser_torture::trial::{self, Setup, Trial};

const FAILURE: &str = "the story fails on purpose";

fn report_of(story: impl FnOnce(&mut Trial) -> Result<()> + Send) -> Result<String> {
    let failure = trial::run(Setup::default(), |trial| story(trial).and_then(|()| bail!(FAILURE)));
    let report = format!("{:#}", failure.err().context("the run passed")?);
    assert!(report.contains(&format!("CUT SHORT: {FAILURE}")), "{report}");
    if let Some((_, folder)) = report.rsplit_once(" are kept in ") {
        fs::remove_dir_all(folder)?;
    }
    Ok(report)
}

#[test]
fn its_faults_are_lifted_and_every_promise_is_checked() -> Result<()> {
    let report =
        report_of(|trial| [1, 2].iter().try_for_each(|&it| trial.inject(&Fault::Kill(it))))?;
    assert!(!report.contains("BROKEN"), "{report}");
    Ok(())
}

#[test]
fn a_cluster_that_cannot_heal_is_read_as_it_is() -> Result<()> {
    let report = report_of(|trial| {
        trial.nemesis().cluster().kill(1001)?;
        Ok(())
    })?;
    assert!(report.contains("read as it is: node 1001 has died"), "{report}");
    assert!(!report.contains("scans/0 cannot be read"), "{report}");
    assert!(report.contains("the cluster stops"), "{report}");
    assert!(!report.contains("no replica was read"), "{report}");
    Ok(())
}
