//! The crowd benchmark: every producer writes to every partition, so that each of three brokers
//! must remember them all. It measures the memory, the spikes, a failover and a restart.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use hawser_model::{ProducerEpoch, ProducerId, Sequence, Timestamp};
use hawser_protocol::batch::{Builder, Stamp};
use hawser_protocol::kafka::client::produce_request;
use kafka_protocol::messages::{BrokerId, TopicName};
use rustix::process::Signal;
use serde::Serialize;

use crate::admin::{Admin, persist};
use crate::load::Load;
use crate::rig::{Rig, RigOptions, System};
use crate::table::{Table, number};
use crate::usage::resident_mb;
use crate::wire::{Connection, ensure_success};

const WRITERS: usize = 64;
const TIMEOUT: Duration = Duration::from_secs(30);
/// For the allocator to give back what loading needed.
const SETTLE: Duration = Duration::from_secs(3);
const VICTIM: u32 = 1;
/// One producer in this many sends its batches again at the end.
const RETRY_SAMPLE: usize = 100;

#[derive(Debug, Args)]
pub struct Crowd {
    #[arg(long, default_value_t = 60_000)]
    producers: usize,
    #[arg(long, default_value_t = 400)]
    partitions: u32,
    /// Batches a second.
    #[arg(long, default_value_t = 200_000.0)]
    rate: f64,
    #[command(flatten)]
    rig: RigOptions,
}

#[derive(Debug, Serialize)]
struct Outcome {
    system: System,
    entries: usize,
    /// All of a broker's memory, divided by the entries: after the load, and after a restart.
    bytes_per_entry: [f64; 2],
    /// Of one producer's write to every partition: the median, p99, p99.9 and the longest.
    write_ms: [f64; 4],
    failover_s: f64,
    restart_s: f64,
}

/// Where each partition put a producer's batch.
type Offsets = BTreeMap<i32, i64>;
type Sample = Vec<(i64, Offsets)>;

impl Crowd {
    pub fn run(&self, out: &Path) -> Result<()> {
        let outcomes: Vec<_> =
            self.rig.systems.iter().map(|&it| self.trial(it)).collect::<Result<_>>()?;
        let mut table = Table::new([
            "system",
            "entries",
            "B/entry",
            "restarted",
            "p50 ms",
            "p99",
            "p99.9",
            "longest",
            "failover s",
            "restart s",
        ]);
        for it in &outcomes {
            let figures = [it.entries as f64].into_iter().chain(it.bytes_per_entry);
            let figures = figures.chain(it.write_ms).chain([it.failover_s, it.restart_s]);
            table.push([it.system.to_string()].into_iter().chain(figures.map(number)));
        }
        crate::publish(out, "crowd", &table, &outcomes)
    }

    fn trial(&self, system: System) -> Result<Outcome> {
        let (load, dir) = (Load { disks: 12, ..Load::fleet(3) }, self.rig.scratch()?);
        let mut rig = Rig::start(system, &load, &self.rig, dir.path())?;
        let admin = Admin::new(&rig.bootstrap())?;
        let topic = admin.create_topic("crowd", self.partitions, &[])?;
        let ids: Vec<_> = admin.producer_ids(self.producers + 1)?.iter().map(|it| it.0.0).collect();
        let (&latecomer, ids) = ids.split_last().context("there are no producers")?;
        let entries = self.producers * self.partitions as usize;
        let bytes_per_entry = |rig: &Rig| {
            let pid = rig.pids().into_iter().find(|&(id, _)| id == VICTIM).map(|(_, pid)| pid);
            pid.and_then(resident_mb).unwrap_or(f64::NAN) * 1e6 / entries as f64
        };

        let (mut waits, sample) = self.write_all(&admin, &topic, ids)?;
        let loaded = bytes_per_entry(&rig);
        let start = Instant::now();
        rig.signal(VICTIM, Signal::KILL)?;
        persist(|| Writer::new(&admin, &topic)?.write(latecomer))?;
        let failover_s = start.elapsed().as_secs_f64();

        let start = Instant::now();
        rig.restart(VICTIM, |_| {})?;
        admin.wait_until_in_sync(&topic)?;
        let restart_s = start.elapsed().as_secs_f64();
        thread::sleep(SETTLE);
        let restarted = bytes_per_entry(&rig);
        // So that the restarted broker leads some, and must know the retries from what it loaded.
        rig.signal(VICTIM + 1, Signal::KILL)?;
        for (id, first) in sample {
            let again = persist(|| Writer::new(&admin, &topic)?.write(id))?;
            ensure!(again == first, "producer {id} was not recognised");
        }

        waits.sort_unstable();
        let at =
            |share: f64| waits[((waits.len() - 1) as f64 * share) as usize].as_secs_f64() * 1e3;
        let (bytes_per_entry, write_ms) = ([loaded, restarted], [0.5, 0.99, 0.999, 1.0].map(at));
        Ok(Outcome { system, entries, bytes_per_entry, write_ms, failover_s, restart_s })
    }

    /// Returns how long each producer took, and where some of them landed.
    fn write_all(
        &self,
        admin: &Admin,
        topic: &TopicName,
        ids: &[i64],
    ) -> Result<(Vec<Duration>, Sample)> {
        let pause = Duration::from_secs_f64(f64::from(self.partitions) / self.rate);
        let (start, has_failed) = (Instant::now(), AtomicBool::new(false));
        let share = |writer: usize| -> Result<Vec<_>> {
            let mut connections = Writer::new(admin, topic)?;
            let own = ids.iter().enumerate().skip(writer).step_by(WRITERS);
            own.take_while(|_| !has_failed.load(Ordering::Relaxed))
                .map(|(place, &id)| {
                    let due = start + pause * place as u32;
                    thread::sleep(due.saturating_duration_since(Instant::now()));
                    let offsets = connections.write(id)?;
                    Ok((due.elapsed(), (place % RETRY_SAMPLE == 0).then_some((id, offsets))))
                })
                .collect::<Result<_>>()
                .inspect_err(|_| has_failed.store(true, Ordering::Relaxed))
        };
        let shares: Result<Vec<_>> = thread::scope(|scope| {
            let writers: Vec<_> = (0..WRITERS).map(|it| scope.spawn(move || share(it))).collect();
            writers.into_iter().map(|it| it.join().expect("a writer panicked")).collect()
        });
        let (waits, sample): (_, Vec<_>) = shares?.into_iter().flatten().unzip();
        Ok((waits, sample.into_iter().flatten().collect()))
    }
}

/// A connection to each leader, with the partitions that it leads.
struct Writer {
    topic: TopicName,
    leaders: BTreeMap<BrokerId, (Connection, Vec<i32>)>,
}

impl Writer {
    fn new(admin: &Admin, topic: &TopicName) -> Result<Self> {
        let layout = admin.layout(topic)?;
        let mut leaders = BTreeMap::new();
        for (&id, &address) in &layout.brokers {
            leaders.insert(id, (Connection::open(address, TIMEOUT)?, Vec::new()));
        }
        for partition in &layout.partitions {
            let leader = leaders.get_mut(&partition.leader_id).context("there is no leader")?;
            leader.1.push(partition.partition_index);
        }
        Ok(Self { topic: topic.clone(), leaders })
    }

    /// Sends a producer's first batch to every partition.
    fn write(&mut self, producer: i64) -> Result<Offsets> {
        let id = ProducerId::from_wire(producer).context("a producer id is negative")?;
        let stamp = Stamp { id, epoch: ProducerEpoch::new(0), sequence: Some(Sequence::ZERO) };
        let batch = Builder::new().producer(stamp).record(Timestamp::new(-1), None, Some(b"scan"));
        let (batch, mut offsets) = (batch.finish(), Offsets::new());
        for (connection, partitions) in self.leaders.values_mut() {
            let request = produce_request(&self.topic, partitions.iter().map(|&it| (it, &batch)));
            let answer = connection.call(&request)?;
            for row in answer.responses.iter().flat_map(|topic| &topic.partition_responses) {
                ensure_success(row.error_code)?;
                offsets.insert(row.index, row.base_offset);
            }
        }
        Ok(offsets)
    }
}
