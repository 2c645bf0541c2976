//! Goes back through what a generator has already read once.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use kafka_protocol::messages::BrokerId;

use super::ledger::Reading;
use super::{Shared, fetch, records};
use crate::admin::{Layout, persist};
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
    let end = shared.reading(partition).offset;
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
    let (first, mut again) = (shared.reading(partition), Reading::default());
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
    compare(shared, partition, &first, &again)
}

/// Reads back all that a broker leads, as the members of the group would: each asks for all its
/// partitions at once, with a stock consumer's limit for each. Checks and returns as [`read_back`].
pub fn read_back_as_group(shared: &Shared, broker: BrokerId) -> Result<u64> {
    std::thread::scope(|scope| {
        let members = (0..shared.load.consumers as usize).map(|member| {
            let mut partitions = shared.audiences[0].group.assignment(member);
            partitions.retain(|&it| shared.routes.leader(it) == broker);
            scope.spawn(move || {
                read_back_as_member(shared, shared.routes.brokers[&broker], partitions)
            })
        });
        Vec::from_iter(members).into_iter().map(|it| it.join().expect("a member panicked")).sum()
    })
}

/// The same for every broker at once, with one member each, in any cluster that has the topic.
pub fn read_back_from(shared: &Shared, layout: &Layout) -> Result<u64> {
    std::thread::scope(|scope| {
        let members = layout.brokers.iter().map(|(id, &broker)| {
            let led = layout.partitions.iter().filter(|it| it.leader_id == *id);
            let led = led.map(|it| it.partition_index as u32).collect();
            scope.spawn(move || read_back_as_member(shared, broker, led))
        });
        Vec::from_iter(members).into_iter().map(|it| it.join().expect("a member panicked")).sum()
    })
}

fn read_back_as_member(shared: &Shared, broker: SocketAddr, mut unread: Vec<u32>) -> Result<u64> {
    const STOCK_PARTITION_BYTES: i32 = 1 << 20;
    let first = |partition: u32| shared.reading(partition);
    let mut readings = BTreeMap::from_iter(unread.iter().map(|&it| (it, Reading::default())));
    let mut leader = Connection::open(broker, TIMEOUT)?;
    loop {
        unread.retain(|it| readings[it].offset < first(*it).offset);
        if unread.is_empty() {
            break;
        }
        unread.rotate_left(1);
        let wanted = unread.iter().map(|&it| fetch::fetch_from(it, readings[&it].offset));
        let wanted = wanted.map(|it| it.with_partition_max_bytes(STOCK_PARTITION_BYTES));
        for (partition, batches) in fetch::of_all(&mut leader, &shared.topic, wanted.collect())? {
            readings.get_mut(&partition).context("a stray partition")?.advance(&batches, drop)?;
        }
    }
    let bytes = readings.into_iter().map(|(it, again)| compare(shared, it, &first(it), &again));
    bytes.sum()
}

fn compare(shared: &Shared, partition: u32, first: &Reading, again: &Reading) -> Result<u64> {
    ensure!(again.digest == first.digest, "partition {partition} holds other events than before");
    Ok(again.digest.events * shared.load.event_bytes as u64)
}

/// How many events retention has deleted so far.
pub fn expired_events(shared: &Shared) -> Result<u64> {
    let mut leaders = BTreeMap::new();
    let mut earliest = |partition| {
        let id = shared.routes.leader(partition);
        let mut leader = leaders.remove(&id).map_or_else(|| connect(shared, partition), Ok)?;
        let offset = fetch::earliest(&mut leader, &shared.topic, partition)?;
        leaders.insert(id, leader);
        Ok(offset.cast_unsigned())
    };
    let partitions = 0..shared.load.partitions;
    partitions.map(|it| persist(|| earliest(it).inspect_err(|_| shared.refresh_routes()))).sum()
}

/// Fails while any partition still serves an event.
pub fn ensure_expired(shared: &Shared) -> Result<()> {
    shared.refresh_routes();
    (0..shared.load.partitions).try_for_each(|partition| {
        let start = fetch::earliest(&mut connect(shared, partition)?, &shared.topic, partition)?;
        let end = shared.reading(partition).offset;
        ensure!(start == end, "partition {partition} still holds offsets {start} to {end}");
        Ok(())
    })
}

fn connect(shared: &Shared, partition: u32) -> Result<Connection> {
    Connection::open(shared.routes.brokers[&shared.routes.leader(partition)], TIMEOUT)
}
