//! Producers that take turns, each writing one batch to every partition in its turn.
//!
//! # Invariant
//!
//! Turns fall due at an even pace, and a turn's wait counts from then, retries included.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hawser_model::{ProducerEpoch, ProducerId, Sequence, Timestamp};
use hawser_protocol::batch::{Builder, Stamp};
use hawser_protocol::kafka::client::produce_request;
use kafka_protocol::messages::{BrokerId, TopicName};
use parking_lot::Mutex;

use crate::admin::{Admin, persist};
use crate::wire::{Connection, ensure_success};

const THREADS: usize = 64;
const TIMEOUT: Duration = Duration::from_secs(30);
/// As in the depot load. With much smaller events, a replica would never find it worth saving its
/// state.
const EVENT: [u8; 250] = [7; 250];
/// One producer in this many sends its latest batches again at the end.
const RETRY_SAMPLE: usize = 100;

/// Where each partition put a producer's batch.
type Offsets = BTreeMap<i32, i64>;

pub struct Writers<'a> {
    admin: &'a Admin,
    topic: &'a TopicName,
    ids: Vec<ProducerId>,
    next_turn: usize,
    /// Of the latest turn of some producers, by their place.
    sample: Mutex<BTreeMap<usize, (usize, Offsets)>>,
}

impl<'a> Writers<'a> {
    pub fn new(admin: &'a Admin, topic: &'a TopicName, count: usize) -> Result<Self> {
        let ids = admin.producer_ids(count)?.into_iter().map(|(id, _)| ProducerId::from_wire(id.0));
        let ids = ids.collect::<Option<_>>().context("a producer id is negative")?;
        Ok(Self { admin, topic, ids, next_turn: 0, sample: Mutex::default() })
    }

    /// Returns the waits.
    pub fn begin(&mut self, turns: usize, turns_per_second: f64) -> Result<Vec<Duration>> {
        self.take_turns(turns_per_second, |turn| turn < turns)
    }

    /// Gives further turns for as long as `meanwhile` takes.
    pub fn go_on<T>(
        &mut self,
        turns_per_second: f64,
        meanwhile: impl FnOnce() -> Result<T>,
    ) -> Result<(Vec<Duration>, T)> {
        let is_over = AtomicBool::new(false);
        thread::scope(|scope| {
            let waits =
                scope.spawn(|| self.take_turns(turns_per_second, |_| !is_over.load(Relaxed)));
            let outcome = meanwhile();
            is_over.store(true, Relaxed);
            Ok((waits.join().expect("a writer panicked")?, outcome?))
        })
    }

    /// Fails unless each repeated batch is answered with the offset that it first got.
    pub fn repeat_sample(&self) -> Result<()> {
        let mut leaders = None;
        for (place, (turn, first)) in &*self.sample.lock() {
            let again = self.write(*turn, &mut leaders)?;
            ensure!(again == *first, "producer {} was not recognised", self.ids[*place]);
        }
        Ok(())
    }

    fn take_turns(
        &mut self,
        per_second: f64,
        goes_on: impl Fn(usize) -> bool + Sync,
    ) -> Result<Vec<Duration>> {
        let (start, first, next) =
            (Instant::now(), self.next_turn, AtomicUsize::new(self.next_turn));
        let claim = || next.fetch_update(Relaxed, Relaxed, |it| goes_on(it).then_some(it + 1)).ok();
        let share = || {
            let (mut leaders, mut waits) = (None, Vec::new());
            while let Some(turn) = claim() {
                let due = start + Duration::from_secs_f64((turn - first) as f64 / per_second);
                thread::sleep(due.saturating_duration_since(Instant::now()));
                let offsets = self.write(turn, &mut leaders)?;
                waits.push(due.elapsed());
                let place = turn % self.ids.len();
                if place.is_multiple_of(RETRY_SAMPLE) {
                    self.sample.lock().insert(place, (turn, offsets));
                }
            }
            Ok(waits)
        };
        let waits: Result<Vec<Vec<_>>> = thread::scope(|scope| {
            let threads = Vec::from_iter((0..THREADS).map(|_| scope.spawn(share)));
            threads.into_iter().map(|it| it.join().expect("a writer panicked")).collect()
        });
        self.next_turn = next.into_inner();
        Ok(waits?.concat())
    }

    fn write(&self, turn: usize, leaders: &mut Option<Leaders>) -> Result<Offsets> {
        let (id, round) = (self.ids[turn % self.ids.len()], turn / self.ids.len());
        let sequence = Some(Sequence::ZERO.plus(round as u32));
        let stamp = Stamp { id, epoch: ProducerEpoch::new(0), sequence };
        let batch = Builder::new().producer(stamp).record(Timestamp::new(-1), None, Some(&EVENT));
        let batch = batch.finish();
        persist(|| {
            let mut open = leaders.take().map_or_else(|| self.find_leaders(), Ok)?;
            let mut offsets = Offsets::new();
            for (connection, partitions) in open.values_mut() {
                let request =
                    produce_request(self.topic, partitions.iter().map(|&it| (it, &batch)));
                let answer = connection.call(&request)?;
                for row in answer.responses.iter().flat_map(|topic| &topic.partition_responses) {
                    ensure_success(row.error_code)?;
                    offsets.insert(row.index, row.base_offset);
                }
            }
            *leaders = Some(open);
            Ok(offsets)
        })
    }

    fn find_leaders(&self) -> Result<Leaders> {
        let layout = self.admin.layout(self.topic)?;
        let mut led = BTreeMap::<_, Vec<_>>::new();
        for partition in &layout.partitions {
            led.entry(partition.leader_id).or_default().push(partition.partition_index);
        }
        let open = |(id, partitions)| {
            let address = *layout.brokers.get(&id).context("a partition has no leader")?;
            Ok((id, (Connection::open(address, TIMEOUT)?, partitions)))
        };
        led.into_iter().map(open).collect()
    }
}

/// A connection to each leader, with the partitions that it leads.
type Leaders = BTreeMap<BrokerId, (Connection, Vec<i32>)>;
