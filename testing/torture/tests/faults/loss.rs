//! Data that vanishes: by power loss, with a disk that is emptied or restored from an older image,
//! or by corruption.

use std::time::Duration;

use anyhow::Result;
use hawser_torture::nemesis::{CONTROLLERS, DiskAt, Disks, Fault, FileKind, Misbehaviour};
use hawser_torture::record::Load;
use hawser_torture::trial::Setup;

use crate::{DISK, ride_out, seconds, tell};

fn black_out(setup: Setup) -> Result<()> {
    let blackout = Fault::PowerLoss([1, 2, 3].into_iter().chain(CONTROLLERS).collect());
    tell(setup, |trial| {
        trial.sleep(seconds(3))?;
        for recovery_ms in [20, 100, 400, 1500, 4000] {
            trial.inject(&blackout)?;
            trial.lift(&blackout)?;
            trial.sleep(Duration::from_millis(recovery_ms))?;
        }
        Ok(())
    })
}

#[test]
fn the_cluster_loses_power_and_again_while_it_recovers() -> Result<()> {
    black_out(Setup::default())
}

#[test]
fn the_cluster_loses_power_on_real_file_systems() -> Result<()> {
    black_out(Setup::on_real_disks())
}

#[test]
fn the_cluster_loses_power_and_with_it_every_write_that_was_not_synced() -> Result<()> {
    black_out(Setup { disks: Disks::BufferedExt4, ..Setup::as_root() })
}

#[test]
fn a_broker_returns_with_one_disk_empty_and_another_with_all() -> Result<()> {
    ride_out(Setup::default(), &[Fault::WipeDisk(DISK), Fault::Wipe(2)])
}

#[test]
fn a_broker_returns_with_older_disks() -> Result<()> {
    let faults = [(1, false), (2, true)]
        .map(|(node, from_clean_stop)| Fault::Rewind { node, from_clean_stop });
    ride_out(Setup::default(), &faults)
}

#[test]
fn a_broker_with_older_disks_does_not_lead_though_it_is_first_back_after_a_blackout() -> Result<()>
{
    let (rewind, others) =
        (Fault::Rewind { node: 1, from_clean_stop: false }, Fault::PowerLoss(vec![2, 3]));
    tell(Setup::default(), |trial| {
        trial.inject(&rewind)?;
        trial.progress()?;
        trial.inject(&others)?;
        trial.lift(&rewind)?;
        trial.outage(seconds(5))?;
        trial.lift(&others)
    })
}

#[test]
fn a_broker_with_older_disks_waits_for_those_whose_disks_failed_as_they_went_down() -> Result<()> {
    let rewind = Fault::Rewind { node: 1, from_clean_stop: false };
    let disks = [(2, 0), (2, 1), (3, 0), (3, 1)].map(|(node, index)| DiskAt { node, index });
    let kills = [2, 3].map(Fault::Kill);
    tell(Setup::default(), |trial| {
        trial.inject(&rewind)?;
        trial.progress()?;
        disks
            .iter()
            .try_for_each(|&disk| trial.inject(&Fault::Misbehave(disk, Misbehaviour::Eio)))?;
        // Long enough for the failures to be reported.
        trial.sleep(Duration::from_millis(200))?;
        kills.iter().try_for_each(|kill| trial.inject(kill))?;
        trial.lift(&rewind)?;
        trial.outage(seconds(5))?;
        kills.iter().try_for_each(|kill| trial.lift(kill))
    })
}

#[test]
fn a_broker_with_older_disks_waits_for_those_that_outlive_their_disks_and_remember_more()
-> Result<()> {
    let rewind = Fault::Rewind { node: 1, from_clean_stop: false };
    let failures = [(2, 0), (2, 1), (3, 0), (3, 1)]
        .map(|(node, index)| Fault::Misbehave(DiskAt { node, index }, Misbehaviour::Eio));
    tell(Setup::default(), |trial| {
        trial.inject(&rewind)?;
        trial.progress()?;
        failures.iter().try_for_each(|failure| trial.inject(failure))?;
        trial.lift(&rewind)?;
        // No length of time makes a failed disk count as gone.
        trial.outage(seconds(8))?;
        failures.iter().try_for_each(|failure| trial.lift(failure))
    })
}

#[test]
fn when_two_of_three_replicas_are_wiped_the_third_wins() -> Result<()> {
    let wipes = [1, 2].map(Fault::Wipe);
    tell(Setup::default(), |trial| {
        trial.sleep(seconds(2))?;
        trial.heal()?;
        wipes.iter().try_for_each(|wipe| trial.inject(wipe))?;
        wipes.iter().try_for_each(|wipe| trial.lift(wipe))?;
        // The third has kept running, so no operator may help.
        trial.nemesis().note_healed();
        Ok(())
    })
}

#[test]
fn when_two_replicas_are_wiped_the_third_wins_though_it_crashed_too() -> Result<()> {
    let faults = [Fault::PowerLoss(vec![3]), Fault::Wipe(1), Fault::Wipe(2)];
    tell(Setup::default(), |trial| {
        trial.sleep(seconds(2))?;
        trial.heal()?;
        // Held still, the others cannot leave the third behind.
        [1, 2].map(Fault::Pause).iter().try_for_each(|pause| trial.inject(pause))?;
        faults.iter().try_for_each(|fault| trial.inject(fault))?;
        faults.iter().try_for_each(|fault| trial.lift(fault))
    })
}

#[test]
fn an_empty_replica_and_one_that_fell_behind_wait_for_the_one_that_has_it_all() -> Result<()> {
    let (behind, whole, empty) = (Fault::Kill(3), Fault::Kill(2), Fault::Wipe(1));
    tell(Setup::default(), |trial| {
        trial.inject(&behind)?;
        trial.progress()?;
        trial.inject(&whole)?;
        trial.inject(&empty)?;
        trial.lift(&behind)?;
        trial.lift(&empty)?;
        // No length of time makes the controller do without it.
        trial.outage(seconds(35))?;
        trial.lift(&whole)
    })
}

/// On a running broker, a killed one, and one that stopped cleanly.
fn corrupt(kind: FileKind) -> Result<()> {
    let disk = |node| DiskAt { node, index: 0 };
    let faults = [
        Fault::Corrupt { disk: disk(1), kind, seed: 1 },
        Fault::CorruptWhileDown { disk: disk(2), kind, seed: 2 },
        Fault::CorruptWhileDown { disk: disk(3), kind, seed: 3 },
    ];
    // Only a large state gets a file of its own.
    let load = Load { producers: 2500, rounds_per_second: 500, ..Load::default() };
    tell(Setup { load, ..Setup::default() }, |trial| {
        // Lets segments roll and states be saved.
        trial.sleep(seconds(12))?;
        for fault in &faults {
            trial.inject(fault)?;
            trial.lift(fault)?;
            trial.heal()?;
        }
        trial.expect_corruptions(faults.len())
    })
}

#[test]
fn segments_are_corrupted() -> Result<()> {
    corrupt(FileKind::Segment)
}

#[test]
fn indexes_are_corrupted() -> Result<()> {
    corrupt(FileKind::Index)
}

#[test]
fn saved_states_are_corrupted() -> Result<()> {
    corrupt(FileKind::State)
}

#[test]
fn journals_are_corrupted() -> Result<()> {
    corrupt(FileKind::Journal)
}

#[test]
fn a_checkpoint_is_corrupted() -> Result<()> {
    corrupt(FileKind::FirstCheckpoint)
}

#[test]
fn a_disk_whose_checkpoints_are_both_corrupt_is_given_up_and_its_replicas_rebuilt() -> Result<()> {
    let first = Fault::CorruptWhileDown { disk: DISK, kind: FileKind::FirstCheckpoint, seed: 2 };
    let second = Fault::Corrupt { disk: DISK, kind: FileKind::SecondCheckpoint, seed: 2 };
    tell(Setup::default(), |trial| {
        trial.sleep(seconds(3))?;
        trial.inject(&first)?;
        trial.inject(&second)?;
        trial.expect_corruptions(2)?;
        trial.lift(&first)?;
        trial.protected_without(&[])?;
        trial.inject(&Fault::WipeDisk(DISK))?;
        trial.lift(&Fault::WipeDisk(DISK))
    })
}
