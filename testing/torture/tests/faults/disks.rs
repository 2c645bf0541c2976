//! Disks that fail, hang, crawl and fill up: played by the node's wrapper, and for real.

use anyhow::Result;
use hawser_torture::nemesis::{DiskAt, Fault, Misbehaviour, Mishap};
use hawser_torture::trial::Setup;

use crate::{DISK, refuse_writes, ride_out, tell};

fn misbehave(how: Misbehaviour) -> Result<()> {
    ride_out(Setup::default(), &[Fault::Misbehave(DISK, how)])
}

fn suffer(mishap: Mishap) -> Result<()> {
    ride_out(Setup::on_real_disks(), &[Fault::Mishap(DISK, mishap)])
}

#[test]
fn a_disk_fails_every_operation() -> Result<()> {
    misbehave(Misbehaviour::Eio)
}

#[test]
fn a_sync_fails() -> Result<()> {
    misbehave(Misbehaviour::FailFsync)
}

#[test]
fn a_write_is_torn() -> Result<()> {
    misbehave(Misbehaviour::TornWrite)
}

#[test]
fn a_disk_drops_what_was_not_synced() -> Result<()> {
    misbehave(Misbehaviour::LoseUnsynced)
}

#[test]
fn a_disk_hangs() -> Result<()> {
    misbehave(Misbehaviour::Hang)
}

#[test]
fn a_disk_is_slow_and_then_very_slow() -> Result<()> {
    let faults = [Misbehaviour::Sluggish, Misbehaviour::Slow, Misbehaviour::Crawl]
        .map(|how| Fault::Misbehave(DISK, how));
    ride_out(Setup::default(), &faults)
}

#[test]
fn a_full_disk_comes_back_by_itself() -> Result<()> {
    misbehave(Misbehaviour::Full)
}

#[test]
fn a_broker_starts_with_a_dead_disk() -> Result<()> {
    ride_out(Setup::default(), &[Fault::DeadAtStart(DISK)])
}

#[test]
fn the_replicas_of_a_dead_disk_are_rebuilt_while_its_broker_serves_on() -> Result<()> {
    let fault = Fault::Misbehave(DISK, Misbehaviour::Eio);
    tell(Setup::default(), |trial| {
        trial.inject(&fault)?;
        trial.protected_without(&[])?;
        trial.lift(&fault)
    })
}

/// With a second broker dead, every acknowledgement needs that other disk.
#[test]
fn a_broker_with_a_hung_disk_still_counts_with_its_other_one() -> Result<()> {
    let faults = [Fault::Misbehave(DISK, Misbehaviour::Hang), Fault::Kill(2)];
    tell(Setup::default(), |trial| {
        faults.iter().try_for_each(|fault| trial.inject(fault))?;
        trial.progress()?;
        faults.iter().try_for_each(|fault| trial.lift(fault))
    })
}

#[test]
fn with_only_one_broker_able_to_sync_nothing_is_acknowledged() -> Result<()> {
    let disks = [(1, 0), (1, 1), (2, 0), (2, 1)].map(|(node, index)| DiskAt { node, index });
    refuse_writes(Setup::default(), &disks.map(|disk| Fault::Misbehave(disk, Misbehaviour::Hang)))
}

#[test]
fn a_real_file_system_shuts_down() -> Result<()> {
    suffer(Mishap::ShutDown)
}

#[test]
fn a_real_file_system_freezes() -> Result<()> {
    suffer(Mishap::Freeze)
}

#[test]
fn a_real_file_system_fills_up() -> Result<()> {
    suffer(Mishap::Fill)
}

#[test]
fn a_broker_starts_on_a_real_file_system_that_has_shut_down() -> Result<()> {
    ride_out(Setup::on_real_disks(), &[Fault::DeadAtStart(DISK)])
}
