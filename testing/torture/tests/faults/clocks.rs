//! Wall clocks that are wrong. Nothing may be deleted or forgotten early by the true time, and
//! retention must go on afterwards.

use anyhow::Result;
use hawser_torture::nemesis::{CONTROLLERS, Fault};
use hawser_torture::trial::{Setup, Trial, Variety};

use crate::{seconds, tell};

const DAY_SECONDS: i64 = 24 * 60 * 60;

fn days_ahead(node: u32, days: i64) -> Fault {
    Fault::WrongClock { node, ahead_seconds: days * DAY_SECONDS }
}

fn with_drawn_topics(seed: u64) -> Setup {
    let mut setup = Setup::default();
    setup.load.topic_seed = Some(seed);
    setup
}

fn restart(trial: &mut Trial, node: u32) -> Result<()> {
    trial.inject(&Fault::Kill(node))?;
    trial.progress()?;
    trial.lift(&Fault::Kill(node))?;
    trial.heal()
}

#[test]
fn a_broker_is_ten_days_ahead_for_ten_seconds_and_later_leads_more() -> Result<()> {
    tell(with_drawn_topics(1), |trial| {
        trial.inject(&days_ahead(1, 10))?;
        trial.sleep(seconds(10))?;
        trial.alarm_about_the_clock_of(1)?;
        trial.lift(&days_ahead(1, 10))?;
        restart(trial, 2)?;
        trial.expiry()
    })
}

#[test]
fn retries_and_fences_hold_on_a_broker_that_is_two_days_ahead_and_on_its_successors() -> Result<()>
{
    let mut setup = with_drawn_topics(2);
    setup.load.retries_everywhere = true;
    tell(setup, |trial| {
        // Each leap lets a partition search for silent producers once more.
        for days in [2, 4] {
            trial.inject(&days_ahead(1, days))?;
            trial.sleep(seconds(3))?;
        }
        restart(trial, 1)?;
        trial.lift(&days_ahead(1, 4))
    })
}

#[test]
fn offsets_and_producers_expire_no_sooner_on_coordinators_that_are_ahead_or_behind() -> Result<()> {
    tell(Setup::default().varied(Variety::Expiring), |trial| {
        [days_ahead(1, 10), days_ahead(2, -10), days_ahead(3, 400)].iter().try_for_each(|fault| {
            trial.inject(fault)?;
            trial.sleep(seconds(4))?;
            trial.lift(fault)
        })
    })
}

/// Only the active controller's clock has a say, and this way it is wrong whichever that is.
#[test]
fn the_active_controller_is_a_year_ahead_and_so_is_its_successor() -> Result<()> {
    let faults = CONTROLLERS.map(|node| days_ahead(node, 365));
    tell(with_drawn_topics(3), |trial| {
        faults.iter().try_for_each(|fault| trial.inject(fault))?;
        trial.expiry()?;
        for node in CONTROLLERS {
            trial.inject(&Fault::Kill(node))?;
            trial.quorum()?;
            trial.lift(&Fault::Kill(node))?;
            trial.heal()?;
        }
        trial.expiry()
    })
}

#[test]
fn every_clock_is_ten_days_ahead_for_ten_seconds() -> Result<()> {
    let faults: Vec<_> = (1..=3).chain(CONTROLLERS).map(|node| days_ahead(node, 10)).collect();
    tell(with_drawn_topics(4), |trial| {
        faults.iter().try_for_each(|fault| trial.inject(fault))?;
        trial.sleep(seconds(10))?;
        faults.iter().try_for_each(|fault| trial.lift(fault))?;
        trial.expiry()
    })
}
