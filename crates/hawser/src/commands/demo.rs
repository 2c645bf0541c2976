//! `hawser demo`: runs a real cluster under load through a disk failure, a broker failure and a
//! reassignment.
//!
//! # Invariant
//!
//! It claims only what it has checked, by reading back as any client would. However it ends, it
//! leaves no process and no file behind.

mod fleet;
mod reader;
mod scan;
mod scenarios;
mod stage;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hawser_protocol::peer::admin::{Layout, NewTopic, Request};
use indicatif::HumanCount;

use self::fleet::{Fleet, SCANS_PER_SECOND};
use self::reader::{Billing, Reader};
use self::scan::{PARTITIONS, REPLICATION_FACTOR, TOPIC, TRUCKS};
use self::stage::{BROKERS, DISKS, Stage};
use super::verify::{self, Report};
use crate::remote::Target;

#[derive(clap::Args)]
pub struct Arguments {
    /// How long to pause after each scenario
    #[arg(long, default_value = "8s", value_parser = humantime::parse_duration)]
    pause: Duration,
    /// The first of the 27 ports that it uses [default: the first that are free, from 9292 on]
    #[arg(long, value_name = "P", value_parser = clap::value_parser!(u16).range(1..))]
    base_port: Option<u16>,
}

pub fn run(&Arguments { pause, base_port }: &Arguments) -> Result<()> {
    println!(
        "Starting {BROKERS} brokers with {DISKS} disks each, and 3 controllers, as 9 processes."
    );
    let mut stage = Stage::set_up(base_port, pause)?;
    stage.retry("the topic", || create_topic(&stage.target).map(Some))?;
    let (fleet, billing) = (Fleet::start(&stage.target), Billing::start(&stage.target));
    stage.invite();

    stage.scene(&format!("{TRUCKS} trucks send {} scans a second", HumanCount(SCANS_PER_SECOND)));
    stage.say("Each is acknowledged only when every in-sync replica has fsynced it.");
    stage.say("The group `billing` reads them as they come.");
    stage.wait_for("every truck to write", |_| fleet.is_under_way())?;
    stage.linger()?;
    stage.report_on(&fleet);

    for scenario in
        [scenarios::lose_a_disk, scenarios::lose_a_broker, scenarios::move_a_busy_replica]
    {
        scenario(&mut stage)?;
        stage.linger()?;
        stage.report_on(&fleet);
    }
    prove(&stage, fleet, billing)
}

fn create_topic(target: &Target) -> Result<()> {
    let layout =
        Layout::Counts { partitions: Some(PARTITIONS), replicas: Some(REPLICATION_FACTOR) };
    let topics = vec![NewTopic { name: TOPIC.to_owned(), layout, settings: [].into() }];
    let reply = target.ask(&Request::CreateTopics { topics, validate_only: false })?;
    // The reply may be an error because an earlier attempt created the topic.
    target.topic(TOPIC).map(drop).with_context(|| format!("the controller said {reply:?}"))
}

fn prove(stage: &Stage, fleet: Fleet, billing: Billing) -> Result<()> {
    stage.scene("The count");
    let sent = fleet.stop()?;
    let total = HumanCount(sent.iter().sum());
    stage.say(&format!("The trucks were told that {total} scans are safe."));

    billing.finish()?.check_against(&sent)?;
    stage.say(&format!(
        "`billing` read {total} as they came: none missing, repeated or out of order."
    ));
    Reader::read_all(&stage.target)?.check_against(&sent)?;
    stage.say(&format!("A new reader found the same {total}, from the start, byte for byte."));
    let report = stage.retry("every replica to be read", || {
        let report = verify::compare_topics(&stage.target, &[TOPIC.to_owned()])?;
        Ok(Some(report).filter(Report::is_conclusive))
    })?;
    ensure!(!report.any_differ, "replicas differ:\n{}", report.describe());
    stage.say(&report.describe());
    println!("\nEvery scan arrived exactly once.");
    Ok(())
}
