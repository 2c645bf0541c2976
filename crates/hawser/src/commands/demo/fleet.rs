//! The trucks: each a thread, with its own producer id and connections, that writes to one
//! partition.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hawser_protocol::batch::Builder;

use super::scan::{PARTITIONS, Scan, TOPIC, TRUCKS};
use crate::remote::{self, Brokers, Producer, Target};

pub const SCANS_PER_SECOND: u64 = 4000;
/// The partition that `BUSY_TRUCKS` trucks write to. The other trucks spread over all partitions.
pub const BUSY_PARTITION: u32 = 0;
const BUSY_TRUCKS: usize = 16;
const BATCH_INTERVAL: Duration = Duration::from_millis(100);
const MOST_SCANS_PER_BATCH: u64 = 1000;

pub struct Fleet {
    shared: Arc<Shared>,
    /// Each thread returns how many of its scans were acknowledged.
    trucks: Vec<JoinHandle<Result<u64>>>,
}

#[derive(Default)]
struct Shared {
    is_stopping: AtomicBool,
    under_way: AtomicUsize,
    acknowledged: AtomicU64,
    longest_wait_micros: AtomicU64,
}

impl Fleet {
    pub fn start(target: &Arc<Target>) -> Self {
        let shared = Arc::new(Shared::default());
        let start = |truck| {
            let (target, shared) = (Arc::clone(target), Arc::clone(&shared));
            std::thread::spawn(move || drive(truck, &target, &shared))
        };
        Self { trucks: (0..TRUCKS).map(start).collect(), shared }
    }

    pub fn is_under_way(&self) -> bool {
        self.shared.under_way.load(Relaxed) == TRUCKS
    }

    /// Since the last call: how many scans were acknowledged, and the longest wait of any batch.
    pub fn take_stats(&self) -> (u64, Duration) {
        let longest_wait = Duration::from_micros(self.shared.longest_wait_micros.swap(0, Relaxed));
        (self.shared.acknowledged.swap(0, Relaxed), longest_wait)
    }

    /// Returns how many scans each truck sent. All of them were acknowledged.
    pub fn stop(self) -> Result<Vec<u64>> {
        self.shared.is_stopping.store(true, Relaxed);
        self.trucks.into_iter().map(|truck| truck.join().expect("no truck panics")).collect()
    }
}

fn drive(truck: usize, target: &Target, shared: &Shared) -> Result<u64> {
    let mut producer = Producer::new(Brokers::of(target)?, TOPIC)?;
    std::thread::sleep(BATCH_INTERVAL.mul_f64(truck as f64 / TRUCKS as f64));
    let (began, mut sent) = (Instant::now(), 0);
    while !shared.is_stopping.load(Relaxed) {
        std::thread::sleep(BATCH_INTERVAL);
        // Parcels are scanned whether or not the last batch has been answered.
        let scanned = began.elapsed().as_millis() as u64 * SCANS_PER_SECOND / TRUCKS as u64 / 1000;
        let count = scanned.saturating_sub(sent).clamp(1, MOST_SCANS_PER_BATCH);
        let (batch, asked_at) = (batch_of(truck, sent..sent + count)?, Instant::now());
        let receipts = producer.write([(partition_of(truck) as i32, batch)])?;
        ensure!(!receipts.is_empty(), "a batch is over the topic's max.message.bytes");
        shared.longest_wait_micros.fetch_max(asked_at.elapsed().as_micros() as u64, Relaxed);
        shared.acknowledged.fetch_add(count, Relaxed);
        shared.under_way.fetch_add((sent == 0).into(), Relaxed);
        sent += count;
    }
    Ok(sent)
}

fn partition_of(truck: usize) -> u32 {
    if truck < BUSY_TRUCKS { BUSY_PARTITION } else { truck as u32 % PARTITIONS }
}

fn batch_of(truck: usize, serials: std::ops::Range<u64>) -> Result<Builder> {
    let now = remote::record_time()?;
    let (mut batch, key) = (Builder::new(), format!("truck-{truck}"));
    for serial in serials {
        batch.push(now, Some(key.as_bytes()), Some(Scan { truck, serial }.text().as_bytes()));
    }
    Ok(batch)
}
