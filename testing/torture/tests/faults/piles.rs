//! Troubles piled up: under the controllers, on every node at once, and through blackouts.

use anyhow::Result;
use hawser_torture::nemesis::{CONTROLLERS, DiskAt, Fault, Mishap};
use hawser_torture::trial::{Setup, Trial};

use crate::{seconds, tell};

fn on_controller(node: u32, mishap: Mishap) -> Fault {
    Fault::Mishap(DiskAt { node, index: 0 }, mishap)
}

fn everywhere(mishap: Mishap) -> Vec<Fault> {
    let disks = (1..=3).flat_map(|node| [0, 1].map(|index| DiskAt { node, index }));
    let disks = disks.chain(CONTROLLERS.map(|node| DiskAt { node, index: 0 }));
    disks.map(|disk| Fault::Mishap(disk, mishap)).collect()
}

fn during(
    trial: &mut Trial,
    faults: &[Fault],
    story: impl FnOnce(&mut Trial) -> Result<()>,
) -> Result<()> {
    faults.iter().try_for_each(|fault| trial.inject(fault))?;
    story(trial)?;
    faults.iter().try_for_each(|fault| trial.lift(fault))
}

fn fail_over(trial: &mut Trial) -> Result<()> {
    during(trial, &[Fault::Kill(1)], |trial| trial.progress())?;
    trial.protected_without(&[])
}

fn black_out(trial: &mut Trial) -> Result<()> {
    let everyone = Fault::PowerLoss((1..=3).chain(CONTROLLERS).collect());
    during(trial, &[everyone], |_| Ok(()))
}

#[test]
fn each_controllers_file_system_freezes_shuts_down_or_is_dead_at_start() -> Result<()> {
    let faults = [
        on_controller(1001, Mishap::Freeze),
        on_controller(1002, Mishap::ShutDown),
        Fault::DeadAtStart(DiskAt { node: 1003, index: 0 }),
    ];
    tell(Setup::on_real_disks(), |trial| {
        faults.chunks(1).try_for_each(|fault| {
            during(trial, fault, fail_over)?;
            trial.heal()
        })
    })
}

#[test]
fn controllers_whose_file_systems_are_all_full_still_replace_a_dead_leader() -> Result<()> {
    let faults = CONTROLLERS.map(|node| on_controller(node, Mishap::Fill));
    tell(Setup::on_real_disks(), |trial| {
        during(trial, &faults, |trial| {
            fail_over(trial)?;
            [1001, 1002].map(|node| [Fault::Kill(node)]).iter().try_for_each(|kill| {
                during(trial, kill, |_| Ok(()))?;
                fail_over(trial)
            })
        })
    })
}

#[test]
fn every_file_system_fills_up_and_then_the_power_fails() -> Result<()> {
    let faults = everywhere(Mishap::Fill);
    tell(Setup::on_real_disks(), |trial| {
        during(trial, &faults, |trial| {
            trial.sleep(seconds(4))?;
            black_out(trial)?;
            trial.sleep(seconds(4))
        })
    })
}

#[test]
fn every_file_system_shuts_down_and_is_mounted_again_one_by_one() -> Result<()> {
    let faults = everywhere(Mishap::ShutDown);
    tell(Setup::on_real_disks(), |trial| during(trial, &faults, |trial| trial.outage(seconds(8))))
}

#[test]
fn two_controllers_are_wiped_in_a_blackout() -> Result<()> {
    let faults = [Fault::PowerLoss(vec![1, 2, 3, 1003]), Fault::Wipe(1001), Fault::Wipe(1002)];
    tell(Setup::default(), |trial| {
        trial.heal()?;
        during(trial, &faults, |_| Ok(()))
    })
}

#[test]
fn two_controllers_are_wiped_just_before_a_blackout() -> Result<()> {
    let blackout = Fault::PowerLoss(vec![1, 2, 3, 1003]);
    let wipes = [Fault::Wipe(1001), Fault::Wipe(1002)];
    tell(Setup::default(), |trial| {
        trial.heal()?;
        wipes.iter().try_for_each(|wipe| trial.inject(wipe))?;
        during(trial, &[blackout], |_| Ok(()))?;
        wipes.iter().try_for_each(|wipe| trial.lift(wipe))
    })
}
