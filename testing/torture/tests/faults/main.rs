//! Each fault on its own, under load on real processes, and then a fixed set of random mixes.
//!
//! A story only breaks things and says what must hold meanwhile. Every promise is checked after it.

mod clocks;
mod controllers;
mod cut_short;
mod disks;
mod loss;
mod moves;
mod network;
mod piles;
mod processes;
mod seeds;
mod sorting;
mod unclean;
mod upgrade;
mod varieties;

use std::time::Duration;

use anyhow::Result;
use hawser_torture::nemesis::{CONTROLLERS, DiskAt, Fault};
use hawser_torture::trial::{self, Setup, Trial, Variety};

const DISK: DiskAt = DiskAt { node: 1, index: 0 };

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn blackout(brokers: u32) -> Fault {
    Fault::PowerLoss((1..=brokers).chain(CONTROLLERS).collect())
}

/// A mixed group would only add a session's length to each story.
fn varied(setup: Setup, variety: Variety) -> Setup {
    let mut setup = setup.varied(variety);
    setup.load.mixes_protocols = false;
    setup
}

fn tell(setup: Setup, story: impl FnOnce(&mut Trial) -> Result<()> + Send) -> Result<()> {
    trial::run(setup, story).map(|summary| println!("{summary}"))
}

/// Each in turn: every kind of client must go on while it lasts, and all heal after it.
fn ride_out(mut setup: Setup, faults: &[Fault]) -> Result<()> {
    setup.load.short_sessions = true;
    setup.load.always_has_a_broker = true;
    tell(setup, |trial| {
        faults.iter().try_for_each(|fault| {
            trial.sleep(seconds(1))?;
            trial.inject(fault)?;
            trial.sleep(seconds(2))?;
            trial.progress_of_all_clients()?;
            trial.sleep(seconds(1))?;
            trial.lift(fault)?;
            trial.heal()
        })
    })
}

/// All together: no write may be acknowledged while they last.
fn refuse_writes(setup: Setup, faults: &[Fault]) -> Result<()> {
    tell(setup, |trial| {
        faults.iter().try_for_each(|fault| trial.inject(fault))?;
        trial.outage(seconds(5))?;
        faults.iter().try_for_each(|fault| trial.lift(fault))
    })
}
