//! Offers a load to any cluster that speaks Kafka's protocol, and reads it all back.
//!
//! # Invariant
//!
//! A run returns figures only if every acknowledged event was read back once, intact, in order
//! and at its acknowledged offset. Producers and their connections last from one run to the next.
//!
//! In a [`Team`], each generator has a share of the producers, and a consumer group of its own that
//! reads a share of the partitions. The audit and the figures cover the whole team.

mod consumer_group;
mod context;
mod event;
mod fetch;
mod lane;
mod ledger;
mod legs;
mod producer;
mod reader;
mod records;
mod replay;
mod routes;
mod socket;
mod straggler;
mod tally;
mod worker;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use hawser_harness::wait_until;
use kafka_protocol::messages::{GroupId, TopicName};
use parking_lot::{Mutex, MutexGuard};

use self::consumer_group::ConsumerGroup;
pub use self::fetch::end_offset;
use self::lane::Batching;
use self::ledger::{Acknowledged, Digest, Reading};
use self::producer::Identity;
pub use self::reader::Overtaken;
use self::reader::Reader;
pub use self::replay::{
    ensure_expired, expired_events, read_back, read_back_as_group, read_back_from, replay,
};
use self::routes::Routes;
pub use self::socket::Socket;
pub use self::straggler::{LongWaits, Straggler};
pub use self::tally::{Second, Tally};
use self::worker::Worker;
use crate::admin::{Admin, persist};
use crate::load::Load;
use crate::team::Team;

/// Microseconds, counted from the generator's start where they name a moment.
pub type Micros = u64;

/// The name of each thread that drives producers.
pub const PRODUCERS_THREAD: &str = "producers";

const SECOND: Micros = 1_000_000;
/// The default of librdkafka, for a batch and for a request.
const MAX_REQUEST_BYTES: usize = 1_000_000;
const CORES_PER_WORKER: usize = 3;
const METADATA_INTERVAL: Duration = Duration::from_millis(50);

pub struct Generator {
    shared: Shared,
    workers: Vec<Worker>,
    readers: Vec<Reader>,
    producers_so_far: u32,
}

/// What all of a generator's threads see.
pub struct Shared {
    pub admin: Admin,
    pub topic: TopicName,
    pub load: Load,
    pub team: Team,
    total_weight: f64,
    batching: Batching,
    request_timeout: Micros,
    clock: Clock,
    routes: Routes,
    audiences: Vec<Audience>,
    acknowledged: Vec<Mutex<Acknowledged>>,
    /// By partition. Empty unless the two kinds are to be told apart.
    touched: Vec<bool>,
    /// When the current run offers its last event.
    end: Arc<AtomicU64>,
    /// Events fall due this many times as fast as the plan says.
    surge: AtomicU32,
}

/// A consumer group, and what it has read of each partition.
struct Audience {
    group: ConsumerGroup,
    readings: Vec<Mutex<Reading>>,
}

#[derive(Clone, Copy, Debug)]
pub enum Pace {
    PerSecond(f64),
    /// As many as are taken. Waits then tell only how much the producers keep in hand.
    Flood,
}

#[derive(Clone, Copy, Debug)]
pub struct Plan {
    pub pace: Pace,
    /// Offered but not measured.
    pub lead_in: Duration,
    pub seconds: u64,
    /// How long after the end an event may still be sent. Later it counts as never answered.
    pub grace: Duration,
    /// As the measured part begins, every producer sends an event, hangs up, and must retry.
    pub stampede: bool,
}

/// A plan that has been given its times.
struct Run {
    pace: Pace,
    start: Micros,
    window: Range<Micros>,
    end: Arc<AtomicU64>,
    grace: Micros,
    stampede: bool,
}

struct Clock {
    start: Instant,
    start_unix_millis: i64,
}

impl Generator {
    /// The topic must be new, and have the load's partitions.
    pub fn new(
        admin: Admin,
        topic: TopicName,
        load: Load,
        request_timeout: Duration,
        team: Team,
    ) -> Result<Self> {
        let layout = persist(|| admin.layout(&topic))?;
        let members = load.consumers.div_ceil(team.size).min(load.partitions) as usize;
        let (mut audiences, mut readers) = (Vec::new(), Vec::new());
        for audience in 0..load.groups as usize {
            let id = GroupId(format!("{}-{}-{audience}", topic.0, team.place).into());
            let ours = team.share(load.partitions);
            let group = ConsumerGroup::form(admin.clone(), id, topic.clone(), ours, members)?;
            let readings = (0..load.partitions).map(|_| Mutex::default()).collect();
            audiences.push(Audience { group, readings });
            for &broker in layout.brokers.keys() {
                readers.extend((0..members).map(|member| Reader::new(broker, audience, member)));
            }
        }
        // So that all the clocks start together.
        team.exchange(())?;
        let shared = Shared {
            total_weight: (0..load.producers).map(|seat| load.weight(seat)).sum(),
            batching: Batching {
                linger: micros(load.linger),
                max_events: MAX_REQUEST_BYTES / records::most_bytes(&load),
            },
            request_timeout: micros(request_timeout),
            clock: Clock::start()?,
            routes: Routes::new(&layout),
            acknowledged: (0..load.partitions).map(|_| Mutex::default()).collect(),
            touched: Vec::new(),
            end: Arc::default(),
            surge: 1.into(),
            audiences,
            admin,
            topic,
            load,
            team,
        };
        let mut generator = Self { shared, workers: Vec::new(), readers, producers_so_far: 0 };
        let cores = crate::cores::ALL.len();
        let producers = generator.shared.team.share(generator.shared.load.producers).count();
        for seated in
            generator.enlist(producers, cores.div_ceil(CORES_PER_WORKER).min(producers))?
        {
            generator.workers.push(Worker::new(&seated, &generator.shared)?);
        }
        Ok(generator)
    }

    pub fn shared(&self) -> &Shared {
        &self.shared
    }

    /// Says which partitions the next run's fault will touch.
    pub fn set_touched(&mut self, touched: Vec<bool>) {
        self.shared.touched = touched;
    }

    /// Carries out a plan, calling `meanwhile` as the measured part begins.
    pub fn run<T>(
        &mut self,
        plan: Plan,
        meanwhile: impl FnOnce(&Shared) -> Result<T>,
    ) -> Result<(Tally, T)> {
        let Load { producers, churn_per_second, .. } = self.shared.load;
        let seconds = plan.lead_in.as_secs_f64() + plan.seconds as f64;
        let churn =
            f64::from(producers) * churn_per_second * seconds / f64::from(self.shared.team.size);
        let newcomers = self.enlist(churn as usize, self.workers.len())?;
        let Self { shared, workers, readers, .. } = self;
        let (shared, stop) = (&*shared, &AtomicBool::new(false));
        let start = shared.team.exchange(shared.clock.now())?.into_iter().fold(0, Micros::max);
        let run = &Run::new(plan, start, shared.end.clone());
        let blank = || Tally::new(run.window.clone());
        let (tally, promised, result) = thread::scope(|scope| {
            scope.spawn(|| shared.keep_routes_fresh(stop));
            let reading =
                readers.iter_mut().map(|it| scope.spawn(|| it.run(shared, blank(), stop)));
            let reading = Vec::from_iter(reading);
            let writing = workers.iter_mut().zip(&newcomers);
            let writing = writing.map(|(it, new)| {
                let thread = thread::Builder::new().name(PRODUCERS_THREAD.into());
                let started = thread.spawn_scoped(scope, || Ok(it.run(shared, run, new)?));
                started.expect("cannot start a thread")
            });
            let writing = Vec::from_iter(writing);
            thread::sleep(plan.lead_in);
            let result = meanwhile(shared);
            let written = gather(blank(), writing);
            let promised = shared.acknowledged_by_team();
            let has_failed = || reading.iter().any(ScopedJoinHandle::is_finished);
            // If they never do catch up, the audit says where.
            let _ = wait_until("readers to catch up", || {
                promised.iter().all(|it| shared.is_all_read(it)) || has_failed()
            });
            stop.store(true, Relaxed);
            (written.and_then(|tally| gather(tally, reading)), promised, result)
        });
        let (tally, result) = (tally?, result?);
        let retries = &tally.retries;
        ensure!(workers.iter().all(Worker::is_idle), "some batches never got through: {retries:?}");
        let promised = promised?;
        shared.audiences.iter().try_for_each(|audience| shared.audit(audience, &promised))?;
        Ok((shared.team.exchange(tally)?.into_iter().fold(blank(), Tally::merge), result))
    }

    /// Gets ids for new producers, and deals them into hands.
    fn enlist(&mut self, count: usize, hands: usize) -> Result<Vec<Vec<Identity>>> {
        let mut dealt = vec![Vec::new(); hands];
        for (id, epoch) in self.shared.admin.producer_ids(count)? {
            let number = self.producers_so_far * self.shared.team.size + self.shared.team.place;
            dealt[self.producers_so_far as usize % hands].push(Identity { number, id, epoch });
            self.producers_so_far += 1;
        }
        Ok(dealt)
    }
}

impl Shared {
    /// Offers no further event in the current run.
    pub fn end_early(&self) {
        self.end.fetch_min(self.clock.now(), Relaxed);
    }

    /// Multiplies the rate of the current run, until it is called with 1.
    pub fn surge(&self, factor: u32) {
        self.surge.store(factor, Relaxed);
    }

    /// Over all runs so far.
    pub fn gigabytes_acknowledged(&self) -> f64 {
        let events: u64 = self.acknowledged.iter().map(|it| it.lock().digest.events).sum();
        events as f64 * self.load.event_bytes as f64 / 1e9
    }

    /// Of a partition that this generator reads, over all runs so far.
    pub fn bytes_read(&self, partition: u32) -> u64 {
        self.reading(partition).digest.events * self.load.event_bytes as u64
    }

    /// The first group's.
    fn reading(&self, partition: u32) -> MutexGuard<'_, Reading> {
        self.audiences[0].readings[partition as usize].lock()
    }

    fn keep_routes_fresh(&self, stop: &AtomicBool) {
        while !stop.load(Relaxed) {
            if self.routes.take_doubt() {
                self.refresh_routes();
            }
            thread::sleep(METADATA_INTERVAL);
        }
    }

    pub fn refresh_routes(&self) {
        match self.admin.layout(&self.topic) {
            Ok(layout) => self.routes.update(&layout),
            Err(_) => self.routes.doubt(),
        }
    }

    /// By partition.
    fn acknowledged_by_team(&self) -> Result<Vec<Digest>> {
        let ours = Vec::from_iter(self.acknowledged.iter().map(|it| it.lock().digest));
        let all = self.team.exchange(ours)?;
        let union = |at: usize| all.iter().map(|it| it[at]).fold(Digest::default(), Digest::union);
        Ok((0..self.acknowledged.len()).map(union).collect())
    }

    fn is_all_read(&self, acknowledged: &[Digest]) -> bool {
        let mut ours = self.team.share(self.load.partitions).map(|it| it as usize);
        ours.all(|it| {
            let mut readings = self.audiences.iter().map(|audience| audience.readings[it].lock());
            readings.all(|reading| acknowledged[it].events <= reading.digest.events)
        })
    }

    fn audit(&self, audience: &Audience, acknowledged: &[Digest]) -> Result<()> {
        for partition in self.team.share(self.load.partitions).map(|it| it as usize) {
            let (written, read) =
                (acknowledged[partition], audience.readings[partition].lock().digest);
            ensure!(
                written == read,
                "partition {partition}: the {} events read are not the {} acknowledged, at their offsets",
                read.events,
                written.events
            );
        }
        audience.group.audit()
    }
}

impl Run {
    fn new(plan: Plan, start: Micros, end: Arc<AtomicU64>) -> Self {
        let from = start + micros(plan.lead_in);
        let window = from..from + plan.seconds * SECOND;
        end.store(window.end, Relaxed);
        let Plan { pace, stampede, .. } = plan;
        Self { pace, start, window, end, grace: micros(plan.grace), stampede }
    }

    fn end(&self) -> Micros {
        self.end.load(Relaxed)
    }
}

impl Clock {
    fn start() -> Result<Self> {
        let since_epoch = SystemTime::UNIX_EPOCH.elapsed().context("the clock is before 1970")?;
        Ok(Self { start: Instant::now(), start_unix_millis: since_epoch.as_millis() as i64 })
    }

    fn now(&self) -> Micros {
        micros(self.start.elapsed())
    }

    fn unix_millis(&self, moment: Micros) -> i64 {
        self.start_unix_millis + (moment / 1000) as i64
    }
}

fn gather(sum: Tally, threads: Vec<ScopedJoinHandle<Result<Tally>>>) -> Result<Tally> {
    threads.into_iter().try_fold(sum, |sum, thread| {
        Ok(sum.merge(thread.join().expect("a generator thread panicked")?))
    })
}

fn micros(duration: Duration) -> Micros {
    duration.as_micros() as Micros
}
