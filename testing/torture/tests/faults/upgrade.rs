//! A rolling upgrade between two real builds with different formats.
//!
//! The next release has feature level 8. At that level a topic has the config `owner`, and a broker
//! tells the controller its release, which is stored in the broker's record and shown in the status.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use hawser_harness::{PATIENCE, retry_for};
use hawser_torture::nemesis::{CONTROLLERS, Fault};
use hawser_torture::trial::{Setup, Trial};
use serde_json::Value;

use crate::tell;

const BROKERS: [u32; 3] = [1, 2, 3];

fn hawser(trial: &mut Trial, binary: &Path, arguments: &str) -> Result<String> {
    let mut command = std::process::Command::new(binary);
    command
        .args(arguments.split(' '))
        .env("HAWSER_BOOTSTRAP", trial.nemesis().cluster().bootstrap());
    hawser_harness::run(&mut command)
}

/// Waits for a command to say this, whether it succeeds or fails.
fn expect_words(trial: &mut Trial, binary: &Path, arguments: &str, words: &str) -> Result<()> {
    retry_for(PATIENCE, || {
        let said = hawser(trial, binary, arguments).unwrap_or_else(|error| format!("{error:#}"));
        ensure!(said.contains(words), "`hawser {arguments}` does not say {words:?}, but: {said}");
        Ok(())
    })
}

fn releases(trial: &mut Trial, binary: &Path) -> Result<Vec<Value>> {
    let status = retry_for(PATIENCE, || hawser(trial, binary, "status --json"))?;
    let status: Value = serde_json::from_str(&status)?;
    Ok(status["brokers"].as_array().into_iter().flatten().map(|it| it["release"].clone()).collect())
}

fn expect_refusal(trial: &mut Trial, binary: &Path, node: u32, words: &str) -> Result<()> {
    trial.nemesis().install(node, binary);
    let log = trial.nemesis().start_in_vain(node)?;
    ensure!(log.contains(words) && !log.contains("corrupt"), "node {node} logged: {log}");
    Ok(())
}

fn files_of(trial: &mut Trial, node: u32) -> Result<Vec<Vec<u8>>> {
    let mut files = Vec::new();
    for disk in &trial.nemesis().cluster().node(node).disks {
        for entry in fs::read_dir(disk)? {
            files.push(fs::read(entry?.path())?);
        }
    }
    files.sort();
    Ok(files)
}

#[test]
fn a_cluster_is_upgraded_rolled_back_and_upgraded_for_good_under_load() -> Result<()> {
    let next = hawser_harness::next_release()?;
    let (old, new) = (&hawser_harness::binary()?, &next.hawser);
    let set_owner = "topic create owned --partitions 1 --set owner=depot";
    tell(Setup::default(), |trial| {
        trial.restart_as(new, &[1001, 1002, 1003, 1, 2])?;
        expect_words(trial, old, "features describe", "Level 8 is blocked:\n  broker 3 supports")?;
        expect_words(trial, new, "features upgrade", "broker 3 supports feature levels 4 to 7")?;
        trial.restart_as(new, &[3])?;
        expect_words(trial, new, "features upgrade --dry-run", "nothing has changed")?;
        expect_words(trial, new, set_owner, "needs feature level 8")?;
        ensure!(releases(trial, new)? == vec![Value::Null; 3]);

        // The old build reads all that the new one has written. The controllers go first, so that
        // new brokers also meet old controllers, and one of those brokers registers with them.
        trial.restart_as(old, &CONTROLLERS)?;
        trial.restart_as(new, &[1])?;
        expect_words(
            trial,
            new,
            "features upgrade",
            "controller 1001 supports feature levels 4 to 7",
        )?;
        trial.restart_as(old, &BROKERS)?;

        trial.restart_as(new, &[CONTROLLERS, BROKERS].concat())?;
        expect_words(trial, new, "features upgrade", "rises from 7 to 8")?;
        hawser(trial, new, set_owner)?;
        trial.disk_reader = Some(next.torture.clone());

        trial.inject(&Fault::Terminate(1))?;
        // Its own disks and the controllers both refuse the old build, and either may be first.
        let before = files_of(trial, 1)?;
        expect_refusal(trial, old, 1, " at feature level 8, and this build supports")?;
        ensure!(files_of(trial, 1)? == before, "the refused disk was changed");
        trial.nemesis().install(1, new);
        trial.lift(&Fault::Terminate(1))?;
        trial.heal()?;

        trial.inject(&Fault::Terminate(1))?;
        trial.nemesis().cluster().wipe(1)?;
        expect_refusal(trial, old, 1, "the cluster is at feature level 8")?;
        trial.nemesis().install(1, new);
        trial.lift(&Fault::Terminate(1))?;
        trial.heal()?;

        trial.inject(&Fault::Terminate(1001))?;
        let before = files_of(trial, 1001)?;
        expect_refusal(trial, old, 1001, "it was written at feature level 8")?;
        ensure!(files_of(trial, 1001)? == before, "the refused disk was changed");
        trial.nemesis().cluster().wipe(1001)?;
        expect_refusal(trial, old, 1001, "start a release that supports level 8")?;
        trial.nemesis().install(1001, new);
        trial.lift(&Fault::Terminate(1001))?;
        trial.heal()?;

        // The new fields outlive every controller's process.
        trial.restart_as(new, &CONTROLLERS)?;
        expect_words(trial, new, "topic settings owned", "depot")?;
        ensure!(releases(trial, new)? == ["0.2.0".into(), Value::Null, Value::Null]);
        Ok(())
    })
}
