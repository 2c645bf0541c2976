//! Controllers that die, vanish, or return knowing less than they did.

use anyhow::Result;
use hawser_torture::nemesis::{CONTROLLERS, Cut, DiskAt, Fault, Misbehaviour};
use hawser_torture::trial::{Setup, Trial};

use crate::{seconds, tell};

/// Only working controllers can replace a dead leader.
fn fail_over(trial: &mut Trial) -> Result<()> {
    trial.inject(&Fault::Kill(1))?;
    trial.progress()?;
    trial.lift(&Fault::Kill(1))?;
    trial.protected_without(&[])?;
    trial.quorum()
}

fn misbehave(node: u32, how: Misbehaviour) -> Fault {
    Fault::Misbehave(DiskAt { node, index: 0 }, how)
}

fn do_without_each(setup: Setup, fault: impl Fn(u32) -> Fault + Sync) -> Result<()> {
    tell(setup, |trial| {
        CONTROLLERS.map(&fault).iter().try_for_each(|fault| {
            trial.inject(fault)?;
            fail_over(trial)?;
            trial.lift(fault)?;
            trial.heal()
        })
    })
}

#[test]
fn each_controller_is_killed() -> Result<()> {
    do_without_each(Setup::default(), Fault::Kill)
}

#[test]
fn each_controller_is_paused() -> Result<()> {
    do_without_each(Setup::default(), Fault::Pause)
}

#[test]
fn each_controller_can_speak_but_not_hear() -> Result<()> {
    do_without_each(Setup::as_root(), |id| Fault::Cut(Cut::Deafen(id)))
}

#[test]
fn each_controllers_disk_hangs() -> Result<()> {
    do_without_each(Setup::default(), |node| misbehave(node, Misbehaviour::Hang))
}

#[test]
fn each_controllers_sync_fails() -> Result<()> {
    do_without_each(Setup::default(), |node| misbehave(node, Misbehaviour::FailFsync))
}

#[test]
fn controllers_whose_disks_are_all_slow_still_replace_a_dead_leader() -> Result<()> {
    let faults = CONTROLLERS.map(|node| misbehave(node, Misbehaviour::Slow));
    tell(Setup::default(), |trial| {
        faults.iter().try_for_each(|fault| trial.inject(fault))?;
        trial.inject(&Fault::Kill(1))?;
        trial.progress()?;
        trial.lift(&Fault::Kill(1))?;
        trial.protected_without(&[])?;
        faults.iter().try_for_each(|fault| trial.lift(fault))
    })
}

#[test]
fn each_controller_returns_with_an_empty_disk() -> Result<()> {
    do_without_each(Setup::default(), Fault::Wipe)
}

#[test]
fn each_controller_returns_with_an_older_disk() -> Result<()> {
    do_without_each(Setup::default(), |node| Fault::Rewind { node, from_clean_stop: node % 2 == 0 })
}

#[test]
fn an_older_controller_and_one_that_fell_behind_do_not_undo_what_the_third_knows() -> Result<()> {
    let older = Fault::Rewind { node: 1001, from_clean_stop: false };
    let (behind, knowing) = (Fault::Kill(1002), Fault::Kill(1003));
    tell(Setup::default(), |trial| {
        trial.inject(&older)?;
        trial.inject(&behind)?;
        fail_over(trial)?;
        trial.inject(&knowing)?;
        trial.lift(&older)?;
        trial.lift(&behind)?;
        trial.inject(&Fault::Kill(2))?;
        trial.sleep(seconds(6))?;
        trial.lift(&Fault::Kill(2))?;
        trial.lift(&knowing)
    })
}

#[test]
fn with_one_controller_gone_for_good_a_restart_of_another_still_gives_a_quorum() -> Result<()> {
    tell(Setup::default(), |trial| {
        trial.inject(&Fault::Wipe(1003))?;
        for restart in [Fault::Kill(1001), Fault::Terminate(1002)] {
            trial.quorum()?;
            trial.inject(&restart)?;
            trial.lift(&restart)?;
            fail_over(trial)?;
        }
        trial.lift(&Fault::Wipe(1003))
    })
}

#[test]
fn with_all_controllers_down_traffic_goes_on() -> Result<()> {
    let kills = CONTROLLERS.map(Fault::Kill);
    tell(Setup::default(), |trial| {
        trial.heal()?;
        kills.iter().try_for_each(|kill| trial.inject(kill))?;
        trial.sleep(seconds(10))?;
        trial.progress()?;
        kills.iter().try_for_each(|kill| trial.lift(kill))
    })
}
