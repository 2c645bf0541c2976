//! Goes back through what a generator has already read once.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use super::ledger::Reading;
use super::{Shared, fetch, records};
use crate::admin::persist;
use crate::wire::Connection;

const TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_BACKOFF: Duration = Duration::from_millis(10);

/// Reads one partition after another, as fast as it is served. Returns the bytes that it read.
pub fn replay(shared: &Shared, duration: Duration) -> u64 {
    let (deadline, mut bytes) = (Instant::now() + duration, 0);
    for partition in (0..shared.load.partitions).cycle().take_while(|_| Instant::now() < deadline) {
        // Retention or a new leader may cut a partition's turn short.
        if replay_partition(shared, partition, deadline, &mut bytes).is_err() {
            std::thread::sleep(RETRY_BACKOFF);
        }
    }
    bytes
}

fn replay_partition(
    shared: &Shared,
    partition: u32,
    deadline: Instant,
    bytes: &mut u64,
) -> Result<()> {
    let mut leader = connect(shared, partition)?;
    let mut next = fetch::earliest(&mut leader, &shared.topic, partition)?;
    let end = shared.readings[partition as usize].lock().offset;
    while next < end && Instant::now() < deadline {
        let batches = fetch::batches(&mut leader, &shared.topic, partition, next)?;
        records::decode(&batches, |offset, value| {
            next = offset + 1;
            *bytes += value.len() as u64;
        })?;
    }
    Ok(())
}

/// Reads a partition from offset 0, and fails unless it still holds every event that it held
/// before, at the same offset. Returns their bytes. The generator must not be running.
pub fn read_back(shared: &Shared, partition: u32) -> Result<u64> {
    let (first, mut again) = (shared.readings[partition as usize].lock(), Reading::default());
    let mut connection = None;
    while again.offset < first.offset {
        let batches = persist(|| {
            let mut leader = connection.take().map_or_else(|| connect(shared, partition), Ok)?;
            let batches = fetch::batches(&mut leader, &shared.topic, partition, again.offset);
            let batches = batches.inspect_err(|_| shared.refresh_routes())?;
            ensure!(!batches.is_empty(), "the log ends at offset {}", again.offset);
            connection = Some(leader);
            Ok(batches)
        });
        batches
            .and_then(|it| again.advance(&it, drop))
            .with_context(|| format!("partition {partition}"))?;
    }
    ensure!(again.digest == first.digest, "partition {partition} holds other events than before");
    Ok(again.digest.events * shared.load.event_bytes as u64)
}

/// Fails while any partition still serves an event.
pub fn ensure_expired(shared: &Shared) -> Result<()> {
    shared.refresh_routes();
    (0..shared.load.partitions).try_for_each(|partition| {
        let start = fetch::earliest(&mut connect(shared, partition)?, &shared.topic, partition)?;
        let end = shared.readings[partition as usize].lock().offset;
        ensure!(start == end, "partition {partition} still holds offsets {start} to {end}");
        Ok(())
    })
}

fn connect(shared: &Shared, partition: u32) -> Result<Connection> {
    Connection::open(shared.routes.brokers[&shared.routes.leader(partition)], TIMEOUT)
}
