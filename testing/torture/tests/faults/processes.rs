//! Brokers that die, stop, or fall asleep.

use anyhow::Result;
use hawser_torture::nemesis::{CONTROLLERS, Cut, Fault};
use hawser_torture::record::Load;
use hawser_torture::trial::Setup;

use crate::{refuse_writes, ride_out, seconds, tell};

#[test]
fn each_broker_is_killed() -> Result<()> {
    ride_out(Setup::default(), &[1, 2, 3].map(Fault::Kill))
}

#[test]
fn a_paused_leader_wakes_up_deposed_and_gives_no_wrong_answer() -> Result<()> {
    ride_out(Setup::default(), &[1, 2, 3].map(Fault::Pause))
}

#[test]
fn a_deposed_leader_that_wakes_up_alone_with_the_clients_gives_no_wrong_answer() -> Result<()> {
    let (pause, cut) = (Fault::Pause(1), Fault::Cut(Cut::Isolate(1)));
    tell(Setup::as_root(), |trial| {
        trial.inject(&pause)?;
        trial.inject(&cut)?;
        trial.progress()?;
        trial.sleep(seconds(2))?;
        trial.lift(&pause)?;
        trial.sleep(seconds(5))?;
        trial.lift(&cut)
    })
}

#[test]
fn a_rolling_restart_fails_no_write() -> Result<()> {
    tell(Setup { cramped: false, ..Setup::default() }, |trial| {
        for stop in [1, 2, 3].into_iter().chain(CONTROLLERS).map(Fault::Terminate) {
            trial.inject(&stop)?;
            trial.progress()?;
            trial.lift(&stop)?;
            trial.heal()?;
        }
        Ok(())
    })
}

#[test]
fn with_two_of_three_brokers_dead_nothing_is_acknowledged() -> Result<()> {
    refuse_writes(Setup::default(), &[1, 2].map(Fault::Kill))
}

#[test]
fn with_two_of_three_brokers_paused_nothing_is_acknowledged() -> Result<()> {
    refuse_writes(Setup::default(), &[2, 3].map(Fault::Pause))
}

#[test]
fn the_replicas_of_a_broker_that_stays_away_are_rebuilt_elsewhere() -> Result<()> {
    tell(Setup { brokers: 4, ..Setup::default() }, |trial| {
        trial.inject(&Fault::Kill(1))?;
        trial.protected_without(&[1])?;
        trial.lift(&Fault::Kill(1))
    })
}

#[test]
fn thousands_of_producers_retry_and_none_is_wrongly_rejected() -> Result<()> {
    let load = Load { producers: 3000, rounds_per_second: 1000, ..Load::default() };
    let faults = [Fault::Kill(1), Fault::Pause(2), Fault::PowerLoss(vec![1, 2, 3]), Fault::Wipe(3)];
    tell(Setup { load, ..Setup::default() }, |trial| {
        faults.iter().try_for_each(|fault| {
            trial.sleep(seconds(3))?;
            trial.inject(fault)?;
            trial.sleep(seconds(3))?;
            trial.lift(fault)?;
            trial.heal()
        })
    })
}

/// Nothing is restarted, so each node must recover from the shortage by itself.
#[test]
fn every_node_runs_out_of_file_descriptors_while_replicas_move_and_is_then_flooded() -> Result<()> {
    let nodes = || (1..=3).chain(CONTROLLERS);
    let shortages: Vec<_> = nodes().map(|node| Fault::FewOpenFiles { node, most: 0 }).collect();
    tell(Setup { moves: Some(1), oversized: Some(1), ..Setup::default() }, |trial| {
        shortages.iter().try_for_each(|fault| trial.inject(fault))?;
        trial.sleep(seconds(3))?;
        shortages.iter().try_for_each(|fault| trial.lift(fault))?;
        nodes().map(Fault::Flood).try_for_each(|flood| {
            trial.inject(&flood)?;
            trial.progress()?;
            trial.lift(&flood)
        })
    })
}
