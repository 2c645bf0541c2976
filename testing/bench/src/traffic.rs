//! Sets a load going on a rig: a fresh topic, a generator for it, and a warm-up.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use kafka_protocol::messages::TopicName;

use crate::admin::Admin;
use crate::generator::{Generator, Pace, Plan, Shared, Tally};
use crate::load::Load;
use crate::measurement::Measurement;
use crate::rig::Rig;
use crate::usage::{Meter, Usage};
use crate::{costs, unrest};

/// What stock clients wait for an answer.
pub const STOCK_REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// Long enough for readers that are only late, short enough for a run to fit on a disk.
pub const SHORT_RETENTION: Duration = Duration::from_secs(15);
pub const LONG_RETENTION: Duration = Duration::from_secs(24 * 3600);
/// Under a third of a run, so that something expires in each third.
pub const SEGMENT_AGE: Duration = Duration::from_secs(30);

const LEAD_IN: Duration = Duration::from_secs(2);
/// What is unsent by then has missed every limit anyway.
const GRACE: Duration = Duration::from_secs(1);

pub fn generator(
    rig: &Rig,
    load: &Load,
    retention: Duration,
    timeout: Duration,
) -> Result<Generator> {
    let admin = Admin::new(&rig.bootstrap())?;
    let name = rig.team.once(|| Ok(topic(&admin, load, retention)?.to_string()))?;
    Generator::new(admin, TopicName(name.into()), load.clone(), timeout, rig.team.clone())
}

pub fn topic(admin: &Admin, load: &Load, retention: Duration) -> Result<TopicName> {
    admin.create_topic(&topic_name(), load.partitions, &topic_settings(load, retention))
}

pub fn topic_name() -> String {
    format!("bench-{:08x}", rand::random::<u32>())
}

pub fn topic_settings(load: &Load, retention: Duration) -> Vec<(&'static str, u64)> {
    let always = [("min.insync.replicas", 2), ("retention.ms", retention.as_millis() as u64)];
    let bytes = load.segment_bytes.map(|it| ("segment.bytes", it));
    let age = load.segment_age.map(|it| ("segment.ms", it.as_millis() as u64));
    always.into_iter().chain(bytes).chain(age).collect()
}

pub fn plan(pace: Pace, seconds: u64) -> Plan {
    Plan { pace, lead_in: LEAD_IN, seconds, grace: GRACE, stampede: false }
}

/// Gives a JVM time to compile, and any system time to open its connections and files.
pub fn warm_up(rig: &Rig, generator: &mut Generator, pace: Pace) -> Result<()> {
    /// Short, so that a cold JVM does not pile up a backlog.
    const SPELL_SECONDS: u64 = 3;
    for _ in 0..rig.warm_up.as_secs().div_ceil(SPELL_SECONDS + LEAD_IN.as_secs()) {
        generator.run(plan(pace, SPELL_SECONDS), |_| Ok(()))?;
    }
    Ok(())
}

/// Writes quickly until the topic holds at least this much.
pub fn fill(generator: &mut Generator, gigabytes: f64) -> Result<()> {
    let pace =
        Pace::PerSecond(300_000.0 * 1024.0 / generator.shared().load.event_bytes.max(1024) as f64);
    let spell =
        Plan { pace, lead_in: Duration::ZERO, seconds: 1, grace: Duration::ZERO, stampede: false };
    while generator.shared().gigabytes_acknowledged() < gigabytes {
        generator.run(spell, |_| Ok(()))?;
    }
    Ok(())
}

/// `meanwhile` is called as the measured part begins, and may take as long as that lasts.
pub fn measure(
    rig: &Rig,
    generator: &mut Generator,
    plan: Plan,
    meanwhile: impl FnOnce(&Shared) -> Result<()>,
) -> Result<(Measurement, Tally)> {
    let (tally, (usage, (unrest, samples))) = generator.run(plan, |shared| {
        let end = Instant::now() + Duration::from_secs(plan.seconds);
        let meter = Meter::start(rig.pids().into_iter().map(|(_, pid)| pid));
        let hosts = &rig.hosts;
        let watch = || {
            thread::scope(|scope| {
                let samples = scope.spawn(|| costs::watch(hosts, end));
                Ok((unrest::watch(shared, end)?, samples.join().expect("the sampler panicked")?))
            })
        };
        thread::scope(|scope| {
            let watcher = scope.spawn(|| shared.team.once(watch).map(|it| (meter.read(), it)));
            meanwhile(shared)?;
            watcher.join().expect("the watcher panicked")
        })
    })?;
    let generator_cores = rig.team.exchange(usage.generator_cores)?.into_iter().sum();
    let (usage, bytes) = (Usage { generator_cores, ..usage }, generator.shared().load.event_bytes);
    let measurement = Measurement::new(&tally, bytes, usage, unrest, &samples);
    eprintln!("{}: {measurement}", rig.system);
    Ok((measurement, tally))
}
