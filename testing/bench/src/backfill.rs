//! The backfill benchmark: how fast replicas are moved or rebuilt under the fleet, and how much its
//! writers feel that. Several generators can share the load, and the brokers keep all their data.

use std::path::Path;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::{Args, ValueEnum};
use hawser_harness::wait_for;
use kafka_protocol::messages::{BrokerId, TopicName};
use rustix::process::Signal;
use serde::{Deserialize, Serialize};

use crate::admin::{Admin, persist};
use crate::generator::{Generator, Pace, Second, Shared, replay};
use crate::load::Load;
use crate::rig::{Rig, RigOptions, System};
use crate::table::{Table, number, publish};
use crate::team::{Team, TeamOptions};
use crate::traffic::{self, LONG_RETENTION, STOCK_REQUEST_TIMEOUT};
use crate::unrest::{self, Unrest};

/// The busy partition's replicas, and where they are after its move.
const BUSY_HOLDERS: [BrokerId; 3] = [BrokerId(1), BrokerId(2), BrokerId(3)];
const BUSY_TARGETS: [BrokerId; 3] = [BrokerId(1), BrokerId(2), BrokerId(4)];
/// The broker that is drained or killed.
const LEAVER: BrokerId = BrokerId(6);
/// The seconds at the end of the calm that the backfill is compared with.
const BASELINE_SECONDS: usize = 15;
/// A failover has its own benchmark, so it is given this long to end before the rebuild begins.
const FAILOVER_TIME: Duration = Duration::from_secs(3);
const LOOK_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Debug, Args)]
pub struct Backfill {
    cause: Cause,
    /// Events a second of the fleet.
    #[arg(long, default_value_t = 100_000.0)]
    rate: f64,
    /// The least size of the busy replica, if one moves.
    #[arg(long, default_value_t = 10.0)]
    gigabytes: f64,
    /// What is written to the busy replica meanwhile.
    #[arg(long, default_value_t = 20.0)]
    megabytes_per_second: f64,
    /// How long the fleet runs beforehand, which is also how much history it has.
    #[arg(long, default_value_t = 30)]
    calm: u64,
    /// How long the fleet runs afterwards.
    #[arg(long, default_value_t = 120)]
    seconds: u64,
    #[command(flatten)]
    rig: RigOptions,
    #[command(flatten)]
    team: TeamOptions,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Cause {
    /// One replica of a large, busy partition moves.
    Move,
    /// All the replicas of broker 6 move to the others.
    Drain,
    /// Broker 6 is killed, and its replicas are rebuilt on the others. With --bootstrap, you must
    /// kill it when the calm ends.
    Rebuild,
    /// A rebuild and a move at once, while each generator replays its share of the history.
    BadDay,
}

/// What happened once the calm was over.
#[derive(Debug, Serialize, Deserialize)]
struct Course {
    /// The second of the run in which the backfill began.
    began: usize,
    /// What the moving replicas held at that time.
    gigabytes: f64,
    /// `None` if the run ended first.
    seconds: Option<f64>,
    replayed_bytes: u64,
    /// Among the fleet's partitions. Moving one raises its epoch.
    unrest: Unrest,
}

#[derive(Debug, Serialize)]
struct Outcome {
    system: System,
    #[serde(flatten)]
    course: Course,
    p99_ms_before: f64,
    p99_ms_during: f64,
    read_p99_ms_during: f64,
    generator_lag_p99_ms: f64,
    p99_ms_by_second: Vec<f64>,
}

impl Backfill {
    pub fn run(&self, out: &Path) -> Result<()> {
        let (team, mut table) = (self.team.gather()?, Table::new(Outcome::COLUMNS));
        let trials = self.rig.systems.iter().map(|&system| self.trial(system, &team));
        let outcomes: Vec<_> = trials.collect::<Result<_>>()?;
        for it in &outcomes {
            table.push([it.system.to_string()].into_iter().chain(it.figures(self.seconds)));
        }
        publish(out, "backfill", &table, &outcomes)
    }

    fn trial(&self, system: System, team: &Team) -> Result<Outcome> {
        let (load, dir) = (Load::fleet(6).with_stock_segments(), self.rig.scratch()?);
        let mut rig = Rig::start(system, &load, &self.rig, dir.path())?;
        rig.team = team.clone();
        let has_busy = matches!(self.cause, Cause::Move | Cause::BadDay) && team.place == 0;
        let mut busy = has_busy.then(|| self.fill_busy_partition(&rig, &load)).transpose()?;
        let mut fleet = traffic::generator(&rig, &load, LONG_RETENTION, STOCK_REQUEST_TIMEOUT)?;

        let plan = |rate| traffic::plan(Pace::PerSecond(rate), self.calm + self.seconds);
        let busy_rate = self.megabytes_per_second * 1e6 / load.event_bytes as f64;
        let moved = busy.as_ref().map(Generator::shared);
        let moved = moved.map(|it| (it.topic.clone(), it.gigabytes_acknowledged()));
        let (tally, course) = thread::scope(|scope| {
            let busy = busy.as_mut().map(|it| scope.spawn(|| it.run(plan(busy_rate), |_| Ok(()))));
            let result = fleet.run(plan(self.rate), |shared| self.unfold(&rig, shared, moved));
            busy.map(|it| it.join().expect("the busy partition's generator panicked"))
                .transpose()?;
            result
        })?;

        let (before, after) = tally.seconds.split_at(course.began.min(tally.seconds.len() - 1));
        let calm = &before[..self.calm as usize];
        let lasted = course.seconds.filter(|_| self.cause != Cause::BadDay);
        let lasted = lasted.map_or(after.len(), |it| after.len().min(it.ceil() as usize));
        let during = Second::sum(&after[..lasted]);
        let outcome = Outcome {
            system,
            course,
            p99_ms_before: Second::sum(&calm[calm.len().saturating_sub(BASELINE_SECONDS)..])
                .ack_ms(0.99),
            p99_ms_during: during.ack_ms(0.99),
            read_p99_ms_during: during.read_ms(0.99),
            generator_lag_p99_ms: tally.lag.milliseconds(0.99, Second::sum(&tally.seconds).offered),
            p99_ms_by_second: tally.seconds.iter().map(|it| it.ack_ms(0.99)).collect(),
        };
        rig.finish().map(|()| outcome)
    }

    fn fill_busy_partition(&self, rig: &Rig, fleet: &Load) -> Result<Generator> {
        let load = Load { partitions: 1, producers: 1, ..fleet.clone() };
        let (admin, holders) = (Admin::new(&rig.bootstrap())?, [BUSY_HOLDERS.to_vec()]);
        let settings = traffic::topic_settings(&load, LONG_RETENTION);
        let topic =
            admin.create_topic_on(&traffic::topic_name(), holders.into_iter(), &settings)?;
        let mut busy = Generator::new(admin, topic, load, STOCK_REQUEST_TIMEOUT, Team::alone())?;
        traffic::fill(&mut busy, self.gigabytes).map(|()| busy)
    }

    /// Every generator runs this. The first gives the orders, and it alone has `busy`: the busy
    /// topic, and the gigabytes that it was filled with.
    fn unfold(&self, rig: &Rig, fleet: &Shared, busy: Option<(TopicName, f64)>) -> Result<Course> {
        let (start, team, admin) = (Instant::now(), &fleet.team, &fleet.admin);
        let end = start + Duration::from_secs(self.calm + self.seconds);
        let moves = if self.cause == Cause::Move { Vec::new() } else { moves_off_leaver(fleet)? };
        sleep(Duration::from_secs(self.calm));
        if matches!(self.cause, Cause::Rebuild | Cause::BadDay) {
            team.once(|| kill_leaver(rig, admin, end))?;
        }
        let moving_bytes = moves.iter().map(|(index, _)| fleet.bytes_read(index.cast_unsigned()));
        let moving_bytes: u64 = team.exchange(moving_bytes.sum::<u64>())?.into_iter().sum();

        let follow = || {
            let (began, mut gigabytes) = (Instant::now(), moving_bytes as f64 / 1e9);
            let calm = began - start;
            if let Some((topic, filled)) = &busy {
                gigabytes += filled + self.megabytes_per_second / 1e3 * calm.as_secs_f64();
                admin.reassign(topic, &[(0, BUSY_TARGETS.to_vec())])?;
            }
            if !moves.is_empty() {
                admin.reassign(&fleet.topic, &moves)?;
            }
            thread::scope(|scope| {
                let unrest = scope.spawn(|| unrest::watch(fleet, end));
                let seconds = wait_for("the moves", end - began, || {
                    sleep(LOOK_INTERVAL);
                    (admin.moves_under_way().ok()? == 0).then(|| began.elapsed().as_secs_f64())
                });
                let unrest = unrest.join().expect("the watcher panicked")?;
                let (began, seconds) = (calm.as_secs() as usize, seconds.ok());
                Ok(Course { began, gigabytes, seconds, replayed_bytes: 0, unrest })
            })
        };
        let replay_time = match self.cause {
            Cause::BadDay => end.saturating_duration_since(Instant::now()),
            _ => Duration::ZERO,
        };
        let (course, replayed) = thread::scope(|scope| {
            let replayed = scope.spawn(|| replay(fleet, replay_time));
            (team.once(follow), replayed.join().expect("the replay panicked"))
        });
        let course = course?;
        Ok(Course { replayed_bytes: team.exchange(replayed)?.into_iter().sum(), ..course })
    }
}

/// The new holders of each partition that has a replica on [`LEAVER`].
fn moves_off_leaver(fleet: &Shared) -> Result<Vec<(i32, Vec<BrokerId>)>> {
    let layout = persist(|| fleet.admin.layout(&fleet.topic))?;
    let affected = layout.partitions.iter().filter(|it| it.replica_nodes.contains(&LEAVER));
    let mut others = layout.brokers.keys().cycle();
    let moves = affected.map(|partition| {
        let holders = &partition.replica_nodes;
        let target = others.find(|it| !holders.contains(it)).expect("there are six brokers");
        let replaced = holders.iter().map(|&it| if it == LEAVER { *target } else { it });
        (partition.partition_index, replaced.collect())
    });
    Ok(moves.collect())
}

fn kill_leaver(rig: &Rig, admin: &Admin, deadline: Instant) -> Result<()> {
    match rig.system {
        System::Outside => eprintln!("waiting for you to kill broker {}", LEAVER.0),
        _ => rig.signal(LEAVER.0.cast_unsigned(), Signal::KILL)?,
    }
    wait_for("its death", deadline.saturating_duration_since(Instant::now()), || {
        sleep(LOOK_INTERVAL);
        (!admin.brokers().ok()?.contains(&LEAVER)).then_some(())
    })
    .with_context(|| format!("broker {} is still in the cluster", LEAVER.0))?;
    sleep(FAILOVER_TIME);
    Ok(())
}

impl Outcome {
    const COLUMNS: [&str; 10] = [
        "system",
        "GB",
        "seconds",
        "MB/s",
        "p99 before",
        "during",
        "read p99",
        "shrunk",
        "replayed MB/s",
        "gen lag",
    ];

    fn figures(&self, run_seconds: u64) -> [String; 9] {
        let Course { gigabytes, seconds, replayed_bytes, unrest, .. } = self.course;
        let seconds = seconds.unwrap_or(f64::INFINITY);
        [
            gigabytes,
            seconds,
            gigabytes * 1e3 / seconds,
            self.p99_ms_before,
            self.p99_ms_during,
            self.read_p99_ms_during,
            unrest.shrunk as f64,
            replayed_bytes as f64 / 1e6 / run_seconds as f64,
            self.generator_lag_p99_ms,
        ]
        .map(number)
    }
}
