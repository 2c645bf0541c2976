//! A whole fleet reconnects and retries together. It is the worst case for the limits on new producers:
//! all come from one address, to one broker, and each over a connection of its own.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use hawser_model::{ProducerEpoch, ProducerId, Sequence, Timestamp};
use hawser_protocol::batch::{Builder, Stamp};
use hawser_protocol::kafka::client::produce_request;
use kafka_protocol::messages::TopicName;
use serde::Serialize;

use crate::admin::{Admin, persist};
use crate::load::Load;
use crate::rig::{Rig, RigOptions, System};
use crate::table::{Table, number, publish};
use crate::wire::{Connection, ensure_success};

const PARTITIONS: usize = 2000;
const ID_THREADS: usize = 500;
const TIMEOUT: Duration = Duration::from_secs(30);
const EVENT: [u8; 100] = [7; 100];

#[derive(Debug, Args)]
pub struct Stampede {
    #[arg(long, default_value_t = 500_000)]
    producers: usize,
    /// How many of them are connected at a time. The others' waits count all the same.
    #[arg(long, default_value_t = 1000)]
    at_once: usize,
    #[command(flatten)]
    rig: RigOptions,
}

#[derive(Debug, Serialize)]
struct Wave {
    system: System,
    name: &'static str,
    all_served_s: f64,
    /// Errors and closed connections, after which a producer tried again.
    refusals: usize,
}

struct Fleet {
    leader: SocketAddr,
    topic: TopicName,
    ids: Vec<ProducerId>,
    at_once: usize,
}

impl Stampede {
    pub fn run(&self, out: &Path) -> Result<()> {
        let trials = self.rig.systems.iter().map(|&system| self.trial(system));
        let waves = Vec::from_iter(trials.collect::<Result<Vec<_>>>()?.into_iter().flatten());
        let mut table = Table::new(["system", "wave", "all served, s", "refusals"]);
        for it in &waves {
            let (served, refusals) = (number(it.all_served_s), it.refusals.to_string());
            table.push([it.system.to_string(), it.name.into(), served, refusals]);
        }
        publish(out, "stampede", &table, &waves)
    }

    fn trial(&self, system: System) -> Result<[Wave; 2]> {
        let dir = self.rig.scratch()?;
        let rig = Rig::start(system, &Load { disks: 2, ..Load::fleet(3) }, &self.rig, dir.path())?;
        let admin = Admin::new(&rig.bootstrap())?;
        let brokers = admin.brokers()?;
        let holders = std::iter::repeat_n(brokers[..3].to_vec(), PARTITIONS);
        let topic = admin.create_topic_on("stampede", holders, &[])?;
        let leader = persist(|| admin.layout(&topic))?.brokers[&brokers[0]];
        let shares: Result<Vec<_>> = thread::scope(|scope| {
            let share = || admin.producer_ids(self.producers.div_ceil(ID_THREADS));
            let threads = Vec::from_iter((0..ID_THREADS).map(|_| scope.spawn(share)));
            threads.into_iter().map(|it| it.join().expect("a producer panicked")).collect()
        });
        let ids = shares?.concat().into_iter().take(self.producers);
        let ids = ids.map(|(id, _)| ProducerId::from_wire(id.0)).collect::<Option<_>>();
        let ids = ids.context("a producer id is negative")?;
        let fleet = Fleet { leader, topic, ids, at_once: self.at_once };

        let (first, before) = fleet.wave(system, "first write", 1)?;
        let (second, after) = fleet.wave(system, "retry, and write on", 2)?;
        let is_recognised = |(before, after): (&Vec<i64>, &Vec<i64>)| before[0] == after[0];
        ensure!(before.iter().zip(&after).all(is_recognised), "a retry got another offset");
        for partition in 0..PARTITIONS {
            let mut offsets =
                Vec::from_iter(after.iter().skip(partition).step_by(PARTITIONS).flatten().copied());
            offsets.sort_unstable();
            let is_dense = offsets.iter().copied().eq(0..offsets.len() as i64);
            ensure!(is_dense, "partition {partition} has lost or doubled a batch");
        }
        Ok([first, second])
    }
}

impl Fleet {
    /// Has each producer connect and send its first `batches`. Returns their offsets too.
    fn wave(
        &self,
        system: System,
        name: &'static str,
        batches: u32,
    ) -> Result<(Wave, Vec<Vec<i64>>)> {
        let (began, next, refusals) = (Instant::now(), AtomicUsize::new(0), AtomicUsize::new(0));
        let share = || -> Result<Vec<_>> {
            let places = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
            let serve = |place| {
                let attempt = || {
                    self.write(place, batches).inspect_err(|_| _ = refusals.fetch_add(1, Relaxed))
                };
                Ok((place, persist(attempt)?))
            };
            places.take_while(|&place| place < self.ids.len()).map(serve).collect()
        };
        let shares: Result<Vec<_>> = thread::scope(|scope| {
            let threads = Vec::from_iter((0..self.at_once).map(|_| scope.spawn(share)));
            threads.into_iter().map(|it| it.join().expect("a producer panicked")).collect()
        });
        let (all_served_s, refusals) = (began.elapsed().as_secs_f64(), refusals.into_inner());
        let mut offsets = shares?.concat();
        offsets.sort_unstable();
        let offsets = offsets.into_iter().map(|(_, offsets)| offsets).collect();
        Ok((Wave { system, name, all_served_s, refusals }, offsets))
    }

    fn write(&self, place: usize, batches: u32) -> Result<Vec<i64>> {
        let mut connection = Connection::open(self.leader, TIMEOUT)?;
        let write = |number| {
            let (id, sequence) = (self.ids[place], Some(Sequence::ZERO.plus(number)));
            let stamp = Stamp { id, epoch: ProducerEpoch::new(0), sequence };
            let batch =
                Builder::new().producer(stamp).record(Timestamp::new(-1), None, Some(&EVENT));
            let request =
                produce_request(&self.topic, [((place % PARTITIONS) as i32, &batch.finish())]);
            let answer = connection.call(&request)?;
            let mut rows = answer.responses.iter().flat_map(|topic| &topic.partition_responses);
            let row = rows.next().context("the answer has no partition")?;
            ensure_success(row.error_code).map(|()| row.base_offset)
        };
        (0..batches).map(write).collect()
    }
}
