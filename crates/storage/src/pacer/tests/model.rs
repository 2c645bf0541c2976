//! A model of a device: a bucket of operations and bytes, which is refilled ten times a second if it is a
//! rented one. Live writes arrive at random on one disk, and each kind of work is on another disk of the device.

use std::ops::Range;
use std::time::Duration;

use hawser_model::{Instant, ReplicaId};

use crate::commits::cadence::{Cadence, Commit};
use crate::pacer::{Class, Cores, Cost, Device, Direction, Pacer};

const STEP: Duration = Duration::from_micros(250);
const STEPS_PER_S: u32 = 4000;
const MB: f64 = 1e6;
const REPLICA: ReplicaId = ReplicaId::new(1);

#[derive(Clone, Copy)]
pub struct Bucket {
    operations: f64,
    bytes: f64,
}

#[derive(Clone, Copy)]
pub struct Kind {
    per_second: Bucket,
    steps_per_refill: u32,
    /// How far apart its group commits are. The journal keeps them to what the device has operations for.
    steps_per_commit: u32,
}

pub const FAST: Kind = Kind {
    per_second: Bucket { operations: 1e6, bytes: 1500.0 * MB },
    steps_per_refill: 1,
    steps_per_commit: 8,
};
pub const CLOUD: Kind = Kind {
    per_second: Bucket { operations: 3000.0, bytes: 131.0 * MB },
    steps_per_refill: 400,
    steps_per_commit: 16,
};
pub const SLOW: Kind = Kind {
    per_second: Bucket { operations: 300.0, bytes: 105.0 * MB },
    steps_per_refill: 400,
    steps_per_commit: 100,
};

impl Kind {
    pub fn capped_at(self, mb_per_s: f64) -> Self {
        let per_second = Bucket { bytes: mb_per_s * MB, ..self.per_second };
        Self { per_second, steps_per_refill: CLOUD.steps_per_refill, ..self }
    }
}

/// Background work that never runs out.
#[derive(Clone, Copy)]
pub enum Work {
    Write(Class),
    Read(Class),
    /// Reads of 4 KiB, as for one quiet partition that is unsorted.
    SmallReads,
    CachedRead,
}

#[derive(Clone)]
pub struct Scene {
    pub device: Kind,
    pub has_read_budget: bool,
    /// Background writes make the device stand still for up to this long, at most every 25 ms.
    pub flush: Duration,
    /// How many refills the bucket can save up, which hides its limit for a while.
    pub saved_refills: f64,
    /// By the second.
    pub live_mb_per_s: fn(u32) -> f64,
    /// If set, live writes do not vary, and the journal looks for them at intervals of so many steps. Only
    /// its own [`Cadence`] then keeps it to the device's operations.
    pub steady_steps: Option<u32>,
    pub writes_wait: fn(u32) -> bool,
    /// The cores can handle so much background work before the broker's thread has to wait for one.
    pub spare_core_mb_per_s: f64,
    pub work: Vec<Work>,
    pub work_from_s: u32,
    /// If set, each kind of work is another broker's, with budgets of its own, and begins so much later.
    pub brokers_apart_s: Option<u32>,
    /// Nothing gets done in such a millisecond, as when the host is busy.
    pub is_hiccup: fn(u32) -> bool,
    pub measured_s: Range<u32>,
}

#[derive(Debug)]
pub struct Outcome {
    /// From a write's arrival to the end of its fsync.
    pub p99_ms: u128,
    /// A producer waits for three devices, and may have to wait for the commit before its own.
    pub p998_ms: u128,
    pub mb_per_s: Vec<f64>,
}

/// A read, or a write and its fsync, which the device has begun.
struct Transfer {
    began_at: Instant,
    cost: Cost,
    left: Bucket,
}

struct Worker {
    work: Work,
    pacer: Pacer,
    piece: Option<Transfer>,
    bytes: u64,
    from_s: u32,
}

pub fn draw(n: u32) -> u32 {
    (n.wrapping_mul(2_654_435_761) >> 7).wrapping_mul(2_246_822_519) >> 16
}

impl Transfer {
    fn begin(cost: Cost, began_at: Instant) -> Self {
        let bytes = cost.read_bytes + cost.written_bytes;
        let operations = (cost.operations + (bytes >> 19)) as f64;
        Self { began_at, cost, left: Bucket { operations, bytes: bytes as f64 } }
    }

    /// Returns true once the bucket has paid for all of it.
    fn draw_on(&mut self, bucket: &mut Bucket) -> bool {
        for (left, tokens) in [
            (&mut self.left.operations, &mut bucket.operations),
            (&mut self.left.bytes, &mut bucket.bytes),
        ] {
            let paid = left.min(*tokens);
            (*left, *tokens) = (*left - paid, *tokens - paid);
        }
        self.left.operations + self.left.bytes == 0.0
    }
}

impl Worker {
    /// Returns the bytes that it has finished with.
    fn finish(&mut self, buckets: &mut [Bucket]) -> u64 {
        let bucket = match self.work {
            Work::Write(_) => &mut buckets[0],
            Work::Read(_) | Work::SmallReads => buckets.last_mut().unwrap(),
            Work::CachedRead => &mut Bucket { operations: 1e6, bytes: MB },
        };
        let Some(Transfer { began_at, cost, .. }) = self.piece.take_if(|it| it.draw_on(bucket))
        else {
            return 0;
        };
        let bytes = cost.read_bytes + cost.written_bytes;
        self.bytes += bytes;
        match self.work {
            Work::Write(class) => self.pacer.charge(class, cost, began_at),
            Work::CachedRead => {
                self.pacer.charge_read((REPLICA, self.class()), Cost::default(), bytes, began_at)
            }
            _ => self.pacer.charge_read((REPLICA, self.class()), cost, bytes, began_at),
        }
        bytes
    }

    fn class(&self) -> Class {
        match self.work {
            Work::Write(class) | Work::Read(class) => class,
            Work::SmallReads | Work::CachedRead => Class::Client,
        }
    }

    fn begin(&mut self, now: Instant) {
        let (class, pacer) = (self.class(), &mut self.pacer);
        let cost = match self.work {
            _ if self.piece.is_some() => return,
            Work::Write(_) if pacer.turn_of(class, now) > now => return,
            Work::Write(_) => {
                pacer.begin(class, now);
                Cost::of_write(pacer.piece_bytes(Direction::In, 1 << 20, now))
            }
            _ if pacer.turn_to_read(REPLICA, class, now) > now => return,
            work => {
                pacer.begin_read(REPLICA, class, now);
                let bytes = pacer.piece_bytes(Direction::Out, 1 << 20, now);
                match work {
                    Work::SmallReads => Cost { operations: 16, ..Cost::of_read(16 << 12) },
                    _ => Cost::of_read(bytes),
                }
            }
        };
        self.piece = Some(Transfer::begin(cost, now));
    }
}

impl Scene {
    /// The first minute of the work, after five seconds without it.
    pub fn new(device: Kind, live_mb_per_s: fn(u32) -> f64, work: &[Work]) -> Self {
        Self {
            device,
            has_read_budget: false,
            flush: Duration::ZERO,
            saved_refills: 1.0,
            live_mb_per_s,
            steady_steps: None,
            writes_wait: |_| false,
            spare_core_mb_per_s: f64::INFINITY,
            work: work.to_vec(),
            work_from_s: 5,
            brokers_apart_s: None,
            is_hiccup: |_| false,
            measured_s: 5..65,
        }
    }

    /// The seed decides how the live writes vary, and when the refills and the hiccups come.
    pub fn run(&self, seed: u32) -> Outcome {
        let (mut now, cores) = (Instant::default(), Cores::default());
        let device = Device::beside(cores.clone());
        let mut pacer = Pacer::on(device.clone());
        let mut workers = Vec::from_iter((0..).zip(&self.work).map(|(place, &work)| {
            let own = self.brokers_apart_s.map_or(device.clone(), |_| Device::default());
            let from_s = self.work_from_s + place * self.brokers_apart_s.unwrap_or(0);
            Worker { work, pacer: Pacer::on(own), piece: None, bytes: 0, from_s }
        }));
        let (mut buckets, mut commit) = (Vec::new(), None::<(Transfer, Vec<Instant>)>);
        let (mut arrived, mut arrived_bytes, mut waits) = (Vec::new(), 0.0, Vec::new());
        let (mut flush, mut core_queue_bytes) = (now..now, 0.0_f64);
        let mut cadence = Cadence::default();
        // Steady writes would otherwise keep the pacer's intervals in step with the refills.
        let phase = draw(seed) + self.steady_steps.map_or(0, |_| 270);
        for step in 0..self.measured_s.end * STEPS_PER_S {
            let (second, luck) = (step / STEPS_PER_S, draw(step ^ draw(seed) << 16));
            now = now + STEP;
            if step == 0 || (step + phase).is_multiple_of(self.device.steps_per_refill) {
                self.refill(&mut buckets);
            }
            if step == self.measured_s.start * STEPS_PER_S {
                waits.clear();
                workers.iter_mut().for_each(|it| it.bytes = 0);
            }
            let is_writing = |it: &Worker| matches!(it.work, Work::Write(_)) && it.piece.is_some();
            if now - flush.start >= 100 * STEP && workers.iter().any(is_writing) {
                flush = now..now + self.flush * (luck % 100) / 100;
            }
            // The broker's thread waits for a core once 25 ms of work are queued for them.
            let per_step = self.spare_core_mb_per_s * MB * STEP.as_secs_f64();
            core_queue_bytes = (core_queue_bytes - per_step).max(0.0);
            let lacks_core = core_queue_bytes > 100.0 * per_step;
            cores.report(12 * STEP * lacks_core.into(), (self.writes_wait)(second), now);
            if now >= flush.end && !(self.is_hiccup)(step / 4 + 1_000_000 * seed) {
                // The device serves in order of arrival.
                let commit_at = commit.as_ref().map(|(it, _)| it.began_at);
                let began_at = |it: &Worker| it.piece.as_ref().map(|it| it.began_at);
                let mut queue = Vec::from_iter(workers.iter_mut().filter(|_| !lacks_core));
                queue.sort_by_key(|it| began_at(it));
                let place = queue.partition_point(|it| began_at(it) < commit_at);
                let (before, after) = queue.split_at_mut(place);
                let mut done: u64 = before.iter_mut().map(|it| it.finish(&mut buckets)).sum();
                if let Some((it, writes)) = commit.take_if(|(it, _)| it.draw_on(&mut buckets[0])) {
                    let others = before.iter_mut().chain(&mut *after).map(|it| &mut it.pacer);
                    let others = others.filter(|_| self.brokers_apart_s.is_some());
                    for pacer in others.chain([&mut pacer]) {
                        pacer.note_commit(it.began_at, now - it.began_at, it.cost.written_bytes, 1);
                    }
                    let has_widened = cadence.note_commit(Commit {
                        began_at: it.began_at,
                        took: now - it.began_at,
                        bytes: it.cost.written_bytes,
                        batches: writes.len(),
                        background_bytes: pacer.background_bytes(),
                    });
                    if has_widened && self.steady_steps.is_some() {
                        pacer.note_wider_spacing();
                    }
                    waits.extend(writes.into_iter().map(|at| now - at));
                }
                done += after.iter_mut().map(|it| it.finish(&mut buckets)).sum::<u64>();
                core_queue_bytes += done as f64;
            }
            let bytes = (self.live_mb_per_s)(second) * MB * STEP.as_secs_f64();
            arrived.extend((bytes > 0.0).then_some(now));
            arrived_bytes +=
                bytes * f64::from(self.steady_steps.map_or(luck % 201, |_| 100)) / 100.0;
            let is_due = match self.steady_steps {
                Some(steps) => step % steps == 0 && now >= cadence.next_at,
                None => step % self.device.steps_per_commit == 0 || arrived_bytes > 4.0 * MB,
            };
            if commit.is_none() && is_due && !arrived.is_empty() {
                let share = (4.0 * MB / arrived_bytes).min(1.0);
                let writes = arrived.drain(..(arrived.len() as f64 * share) as usize).collect();
                let cost = Cost::of_write((arrived_bytes * share) as u64);
                commit = Some((Transfer::begin(cost, now), writes));
                arrived_bytes *= 1.0 - share;
            }
            // Threads that wake for the same turn race for it.
            let (losers, winners) = workers.split_at_mut(luck as usize % (self.work.len() + 1));
            winners
                .iter_mut()
                .chain(losers)
                .filter(|it| second >= it.from_s)
                .for_each(|it| it.begin(now));
        }
        waits.sort_unstable();
        let rate =
            |it: &Worker| (it.bytes as f64 / MB / self.measured_s.len() as f64 * 10.0).round();
        let [p99_ms, p998_ms] =
            [990, 998].map(|it| waits.get(waits.len() * it / 1000).map_or(0, Duration::as_millis));
        Outcome { p99_ms, p998_ms, mb_per_s: workers.iter().map(|it| rate(it) / 10.0).collect() }
    }

    fn refill(&self, buckets: &mut Vec<Bucket>) {
        let Bucket { operations, bytes } = self.device.per_second;
        let refills = f64::from(STEPS_PER_S / self.device.steps_per_refill);
        let full = Bucket { operations: operations / refills, bytes: bytes / refills };
        buckets.resize(1 + usize::from(self.has_read_budget), full);
        let refill = |left: f64, full: f64| full + left.min(full * self.saved_refills);
        for Bucket { operations, bytes } in buckets {
            (*operations, *bytes) =
                (refill(*operations, full.operations), refill(*bytes, full.bytes));
        }
    }
}
