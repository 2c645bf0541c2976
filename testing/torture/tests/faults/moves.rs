//! Replicas on the move while things die. The random mixes move replicas all the time too.

use std::time::Duration;

use anyhow::Result;
use hawser_torture::nemesis::{CONTROLLERS, Fault};
use hawser_torture::trial::Setup;

use crate::{seconds, tell};

const DRAIN: Fault = Fault::Drain { node: 1, disk: None };

fn four_brokers() -> Setup {
    Setup { brokers: 4, ..Setup::default() }
}

#[test]
fn a_drain_ends_though_every_node_is_killed_meanwhile() -> Result<()> {
    tell(four_brokers(), |trial| {
        trial.sleep(seconds(5))?;
        trial.inject(&DRAIN)?;
        for kill in (1..=4).chain(CONTROLLERS).map(Fault::Kill) {
            trial.sleep(Duration::from_millis(200))?;
            trial.inject(&kill)?;
            trial.lift(&kill)?;
        }
        trial.emptied(1)
    })
}

#[test]
fn a_dead_broker_is_drained_and_keeps_no_orphans_when_it_returns() -> Result<()> {
    tell(Setup { cramped: false, ..four_brokers() }, |trial| {
        trial.sleep(seconds(3))?;
        trial.inject(&Fault::Kill(1))?;
        trial.inject(&DRAIN)?;
        trial.emptied(1)?;
        trial.lift(&Fault::Kill(1))
    })
}

#[test]
fn replicas_keep_moving_through_one_blackout_after_another() -> Result<()> {
    let blackout = Fault::PowerLoss((1..=4).chain(CONTROLLERS).collect());
    tell(Setup { moves: Some(1), ..four_brokers() }, |trial| {
        (0..5).try_for_each(|_| {
            trial.sleep(seconds(3))?;
            trial.inject(&blackout)?;
            trial.lift(&blackout)
        })
    })
}
