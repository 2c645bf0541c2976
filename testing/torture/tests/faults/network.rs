//! Packets that vanish.

use anyhow::Result;
use hawser_torture::nemesis::{Cut, Fault};
use hawser_torture::trial::Setup;

use crate::{refuse_writes, ride_out, seconds, tell};

fn ride_out_cuts<const COUNT: usize>(cuts: [Cut; COUNT]) -> Result<()> {
    ride_out(Setup::as_root(), &cuts.map(Fault::Cut))
}

#[test]
fn a_broker_is_cut_off() -> Result<()> {
    ride_out_cuts([Cut::Isolate(1), Cut::Unplug(2)])
}

#[test]
fn a_broker_can_hear_but_not_speak() -> Result<()> {
    ride_out_cuts([Cut::Mute(1)])
}

#[test]
fn a_broker_can_speak_but_not_hear() -> Result<()> {
    ride_out_cuts([Cut::Deafen(1)])
}

#[test]
fn two_brokers_lose_touch_both_ways_and_one_way() -> Result<()> {
    ride_out_cuts([Cut::Between(1, 2), Cut::OneWay(2, 3)])
}

#[test]
fn a_broker_loses_only_the_controllers() -> Result<()> {
    ride_out_cuts([Cut::FromControllers(1)])
}

#[test]
fn writes_whose_answers_are_lost_land_once_though_their_leader_then_dies() -> Result<()> {
    let faults = [Fault::Cut(Cut::LoseAnswers(1)), Fault::Kill(1)];
    tell(Setup::as_root(), |trial| {
        trial.inject(&faults[0])?;
        trial.sleep(seconds(3))?;
        trial.inject(&faults[1])?;
        trial.progress()?;
        faults.iter().try_for_each(|fault| trial.lift(fault))
    })
}

#[test]
fn brokers_that_are_all_alone_acknowledge_nothing() -> Result<()> {
    refuse_writes(Setup::as_root(), &[Cut::Isolate(1), Cut::Isolate(2)].map(Fault::Cut))
}
