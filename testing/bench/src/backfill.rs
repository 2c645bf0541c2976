//! The backfill benchmark: how fast replicas are moved or rebuilt under the fleet, and how much its
//! writers feel that. Several generators can share the load, and the brokers keep all their data.

mod cause;
pub mod census;

use std::collections::BTreeSet;
use std::path::Path;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Args;
use kafka_protocol::messages::{BrokerId, TopicName};
use serde::{Deserialize, Serialize};

pub use self::cause::Cause;
use self::cause::{FAILOVER_TIME, SUBJECT};
use crate::admin::{Admin, REPLICAS, persist};
use crate::generator::{Generator, Pace, Second, Shared, replay};
use crate::load::Load;
use crate::page_cache;
use crate::rig::{Rig, RigOptions, System, in_own_thread};
use crate::table::{Table, number, publish};
use crate::team::{Team, TeamOptions};
use crate::traffic::{self, LONG_RETENTION, STOCK_REQUEST_TIMEOUT};
use crate::unrest::{self, Unrest};

/// The busy partition's replicas, and where they are after its move.
const BUSY_HOLDERS: [BrokerId; 3] = [BrokerId(1), BrokerId(2), BrokerId(3)];
const BUSY_TARGETS: [BrokerId; 3] = [BrokerId(1), BrokerId(2), BrokerId(4)];
const LOOK_INTERVAL: Duration = Duration::from_millis(100);
const EVICTION_INTERVAL: Duration = Duration::from_secs(5);
/// The moves are over once there has been none for this long.
const REST: Duration = Duration::from_secs(1);

#[derive(Debug, Args)]
pub struct Backfill {
    cause: Cause,
    /// Events a second of the fleet.
    #[arg(long, default_value_t = 100_000.0)]
    rate: f64,
    /// Larger events load the disks as much on fewer cores.
    #[arg(long, default_value_t = 1024, value_parser = clap::value_parser!(u16).range(64..))]
    event_bytes: u16,
    /// The fleet's partitions, half of which have a replica on each broker.
    #[arg(long, default_value_t = 800)]
    partitions: u32,
    /// The least size of the busy replica, if one moves.
    #[arg(long, default_value_t = 10.0)]
    gigabytes: f64,
    /// What is written to the busy replica meanwhile.
    #[arg(long, default_value_t = 20.0)]
    megabytes_per_second: f64,
    /// How long the fleet runs beforehand, which is also how much history it has. The backfill is
    /// compared with the second half.
    #[arg(long, default_value_t = 30)]
    calm: u64,
    /// How long the backfill may take. Only a bad day goes on once it is over.
    #[arg(long, default_value_t = 120)]
    seconds: u64,
    #[command(flatten)]
    rig: RigOptions,
    #[command(flatten)]
    team: TeamOptions,
}

/// What happened once the calm was over.
#[derive(Debug, Serialize, Deserialize)]
struct Course {
    /// The seconds into the run at which the backfill began.
    began: f64,
    /// What the moving replicas held at that time.
    gigabytes: f64,
    /// What the devices that received them could write beyond the live events, if each is capped.
    spare_bytes_per_second: Option<f64>,
    /// `None` if the run ended first.
    seconds: Option<f64>,
    replayed_bytes: u64,
    /// Among the fleet's partitions. Moving one raises its epoch.
    unrest: Unrest,
}

#[derive(Debug, Serialize)]
pub struct Outcome {
    system: System,
    #[serde(flatten)]
    course: Course,
    pub p99_ms_before: f64,
    pub p99_ms_during: f64,
    worst_ms_during: f64,
    read_p99_ms_during: f64,
    pub generator_lag_p99_ms: f64,
    p99_ms_by_second: Vec<f64>,
}

impl Backfill {
    pub fn run(&self, out: &Path) -> Result<()> {
        let (team, mut table) = (self.team.gather()?, Table::new(Outcome::COLUMNS));
        let trials =
            self.rig.systems.iter().map(|&system| in_own_thread(|| self.trial(system, &team)));
        let outcomes: Vec<_> = trials.collect::<Result<_>>()?;
        for it in &outcomes {
            table.push([it.system.to_string()].into_iter().chain(it.figures(self.seconds)));
        }
        publish(out, "backfill", &table, &outcomes)
    }

    /// One trial by one generator, which takes this share of the usual time and history.
    pub fn once(cause: Cause, rate: f64, share: f64, rig: RigOptions) -> Result<Outcome> {
        let (system, part) = (rig.systems[0], |seconds: f64| (seconds * share).ceil() as u64);
        let backfill = Self {
            cause,
            rate,
            event_bytes: 1024,
            partitions: 800,
            gigabytes: 4.0 * share,
            megabytes_per_second: 20.0,
            calm: part(60.0),
            seconds: part(120.0) + 10,
            rig,
            team: TeamOptions::default(),
        };
        backfill.trial(system, &Team::alone())
    }

    fn trial(&self, system: System, team: &Team) -> Result<Outcome> {
        let (partitions, event_bytes) = (self.partitions, self.event_bytes.into());
        let load = Load { partitions, event_bytes, ..Load::fleet(6).with_stock_segments() };
        let (dir, mut options) = (self.rig.scratch()?, self.rig.clone());
        if matches!(system, System::Hawser | System::HawserSecure) {
            if system == System::Hawser && self.cause != Cause::Return {
                options.set("controller.repair_grace", &format!("{}s", FAILOVER_TIME.as_secs()));
            }
            options.set("controller.auto_balance", "false");
            if self.cause == Cause::RebuildDisk {
                options.set("testing.fault_injection", "true");
            }
        }
        let mut rig = Rig::start(system, &load, &options, dir.path())?;
        rig.team = team.clone();
        let has_busy = matches!(self.cause, Cause::Move | Cause::BadDay) && team.place == 0;
        let mut busy = has_busy.then(|| self.fill_busy_partition(&rig, &load)).transpose()?;
        if has_busy && system != System::Outside {
            page_cache::evict(dir.path())?;
        }
        let mut fleet = self.start_fleet(&rig, &load)?;

        let plan = |rate| traffic::plan(Pace::PerSecond(rate), self.calm + self.seconds);
        let busy_rate = self.megabytes_per_second * 1e6 / load.event_bytes as f64;
        let moved = busy.as_ref().map(Generator::shared);
        let moved = moved.map(|it| (it.topic.clone(), it.gigabytes_acknowledged()));
        let (tally, course) = thread::scope(|scope| {
            let busy = busy.as_mut().map(|it| scope.spawn(|| it.run(plan(busy_rate), |_| Ok(()))));
            let result = fleet
                .run(plan(self.rate), |shared| self.unfold(&mut rig, dir.path(), shared, moved));
            busy.map(|it| it.join().expect("the busy partition's generator panicked"))
                .transpose()?;
            result
        })?;

        eprintln!("{system}: {}; retries: {:?}", tally.slowest, tally.retries);
        let (calm, all) = (&tally.seconds[..self.calm as usize], tally.seconds.len());
        let lasted = course.seconds.filter(|_| self.cause != Cause::BadDay);
        let ended = lasted.map_or(all, |it| all.min((course.began + it).ceil() as usize));
        let during = Second::sum(&tally.seconds[(course.began as usize).min(all - 1)..ended]);
        let outcome = Outcome {
            system,
            course,
            p99_ms_before: Second::sum(&calm[calm.len() / 2..]).ack_ms(0.99),
            p99_ms_during: during.ack_ms(0.99),
            worst_ms_during: during.ack_ms(1.0),
            read_p99_ms_during: during.read_ms(0.99),
            generator_lag_p99_ms: tally.lag.milliseconds(0.99, Second::sum(&tally.seconds).offered),
            p99_ms_by_second: tally.seconds.iter().map(|it| it.ack_ms(0.99)).collect(),
        };
        rig.finish().map(|()| outcome)
    }

    fn start_fleet(&self, rig: &Rig, load: &Load) -> Result<Generator> {
        if self.cause != Cause::Fill {
            return traffic::generator(rig, load, LONG_RETENTION, STOCK_REQUEST_TIMEOUT);
        }
        let admin = Admin::new(&rig.bootstrap())?;
        let name = rig.team.once(|| {
            let settings = traffic::topic_settings(load, LONG_RETENTION);
            let name = traffic::topic_name();
            cause::create_beside_subject(rig, &admin, &name, load.partitions, &settings)
                .map(|()| name)
        })?;
        let (topic, team) = (TopicName(name.into()), rig.team.clone());
        Generator::new(admin, topic, load.clone(), STOCK_REQUEST_TIMEOUT, team)
    }

    fn fill_busy_partition(&self, rig: &Rig, fleet: &Load) -> Result<Generator> {
        // Its reader gets a megabyte for each poll, and must keep up with the filling.
        let poll_interval = Duration::from_millis(2);
        let load = Load { partitions: 1, producers: 1, poll_interval, ..fleet.clone() };
        let (admin, holders) = (Admin::new(&rig.bootstrap())?, [BUSY_HOLDERS.to_vec()]);
        let settings = traffic::topic_settings(&load, LONG_RETENTION);
        let topic =
            admin.create_topic_on(&traffic::topic_name(), holders.into_iter(), &settings)?;
        let mut busy = Generator::new(admin, topic, load, STOCK_REQUEST_TIMEOUT, Team::alone())?;
        traffic::fill(&mut busy, self.gigabytes).map(|()| busy)
    }

    /// Every generator runs this. The first gives the orders, and it alone has `busy`: the busy
    /// topic, and the gigabytes that it was filled with.
    fn unfold(
        &self,
        rig: &mut Rig,
        dir: &Path,
        fleet: &Shared,
        busy: Option<(TopicName, f64)>,
    ) -> Result<Course> {
        let (start, team, admin) = (Instant::now(), &fleet.team, &fleet.admin);
        let end = start + Duration::from_secs(self.calm + self.seconds);
        // Kafka leaves its writes dirty for minutes, and they can be evicted only once they are written.
        let evict = || match rig.system {
            System::Outside => Ok(()),
            _ => page_cache::evict_clean(dir),
        };
        while let Some(left) = Duration::from_secs(self.calm).checked_sub(start.elapsed()) {
            sleep(left.min(EVICTION_INTERVAL));
            if matches!(rig.system, System::Kafka) {
                evict()?;
            }
        }
        evict()?;
        let (layout, placed) = (persist(|| admin.layout(&fleet.topic))?, census::replicas(fleet)?);
        team.once(|| self.cause.strike(rig, fleet, end))?;
        let sizes =
            team.exchange(Vec::from_iter((0..self.partitions).map(|it| fleet.bytes_read(it))))?;

        let follow = || {
            let (began, mut gigabytes, mut targets) = (Instant::now(), 0.0, BTreeSet::new());
            let calm = began - start;
            if let Some((topic, filled)) = &busy {
                gigabytes += filled + self.megabytes_per_second / 1e3 * calm.as_secs_f64();
                targets.insert(BUSY_TARGETS[2]);
                admin.reassign(topic, &[(0, BUSY_TARGETS.to_vec())])?;
            }
            let (seconds, unrest) = thread::scope(|scope| {
                let order = scope.spawn(|| self.cause.order(rig, fleet, &layout));
                let ended = scope.spawn(|| {
                    let ended = self.await_end(fleet, || order.is_finished(), end);
                    order.join().expect("the order panicked").map(|()| ended)
                });
                let goes_on = || self.cause == Cause::BadDay || !ended.is_finished();
                let unrest = unrest::watch_while(fleet, end, goes_on)?;
                let ended = ended.join().expect("the wait panicked")?;
                anyhow::Ok((ended.map(|at| (at - began).as_secs_f64()), unrest))
            })?;
            let size = |it: u32| sizes.iter().map(|sizes| sizes[it as usize]).sum::<u64>() as f64;
            let afterwards = census::replicas(fleet)?;
            for &(partition, broker, _) in afterwards.difference(&placed) {
                gigabytes += size(partition) / 1e9;
                targets.insert(broker);
            }
            let on_targets = afterwards.iter().filter(|it| targets.contains(&it.1));
            let share = on_targets.map(|it| size(it.0)).sum::<f64>()
                / (0..self.partitions).map(size).sum::<f64>();
            let busy_targets =
                BUSY_TARGETS.iter().filter(|&it| busy.is_some() && targets.contains(it));
            let live = share * self.rate * f64::from(self.event_bytes)
                + busy_targets.count() as f64 * self.megabytes_per_second * 1e6;
            let caps = self.rig.device.map(|it| targets.len() as u64 * it.bytes_per_second());
            let spare_bytes_per_second = caps.map(|caps| caps as f64 - live);
            let began = calm.as_secs_f64();
            Ok(Course {
                began,
                gigabytes,
                spare_bytes_per_second,
                seconds,
                replayed_bytes: 0,
                unrest,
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
        fleet.end_early();
        let course = course?;
        Ok(Course { replayed_bytes: team.exchange(replayed)?.into_iter().sum(), ..course })
    }

    /// When the cluster came to rest for good. Controllers start moves in waves, and the command
    /// that orders them returns a while after the last. `None` if that was not before `end`.
    fn await_end(
        &self,
        fleet: &Shared,
        is_ordered: impl Fn() -> bool,
        end: Instant,
    ) -> Option<Instant> {
        let mut rested_at = None;
        while Instant::now() < end {
            sleep(LOOK_INTERVAL);
            match self.is_at_rest(fleet) {
                Ok(true) => rested_at = rested_at.or(Some(Instant::now())),
                Ok(false) => rested_at = None,
                // Every sixth look goes to the dead broker.
                Err(_) => continue,
            }
            if is_ordered() && rested_at.is_some_and(|at| at.elapsed() >= REST) {
                return rested_at;
            }
        }
        None
    }

    fn is_at_rest(&self, fleet: &Shared) -> Result<bool> {
        let mut partitions = fleet.admin.layout(&fleet.topic)?.partitions.into_iter();
        let is_whole = partitions.all(|it| {
            let is_led = it.leader_id == SUBJECT || it.replica_nodes[0] != SUBJECT;
            it.isr_nodes.len() == REPLICAS as usize && (is_led || self.cause != Cause::Return)
        });
        // Kafka's list of reassignments leaves out moves within a broker.
        let is_left = |it: &census::Placed| it.1 == SUBJECT && it.2.ends_with("disk-0");
        Ok(is_whole
            && fleet.admin.moves_under_way()? == 0
            && (self.cause != Cause::DrainDisk || !census::replicas(fleet)?.iter().any(is_left)))
    }
}

impl Outcome {
    const COLUMNS: [&str; 12] = [
        "system",
        "GB",
        "seconds",
        "MB/s",
        "spare MB/s",
        "p99 before",
        "during",
        "worst",
        "read p99",
        "shrunk",
        "replayed MB/s",
        "gen lag",
    ];

    /// Zero if the run ended first.
    pub fn bytes_per_second(&self) -> f64 {
        self.course.gigabytes * 1e9 / self.course.seconds.unwrap_or(f64::INFINITY)
    }

    pub fn share_of_spare_bandwidth(&self) -> Option<f64> {
        Some(self.bytes_per_second() / self.course.spare_bytes_per_second?)
    }

    fn figures(&self, run_seconds: u64) -> [String; 11] {
        let Course { gigabytes, seconds, replayed_bytes, unrest, .. } = self.course;
        let seconds = seconds.unwrap_or(f64::INFINITY);
        [
            gigabytes,
            seconds,
            self.bytes_per_second() / 1e6,
            self.course.spare_bytes_per_second.map_or(f64::NAN, |it| it / 1e6),
            self.p99_ms_before,
            self.p99_ms_during,
            self.worst_ms_during,
            self.read_p99_ms_during,
            unrest.shrunk as f64,
            replayed_bytes as f64 / 1e6 / run_seconds as f64,
            self.generator_lag_p99_ms,
        ]
        .map(number)
    }
}
