//! What the machine, the files and the logs show of a run, without the brokers' help.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::thread::{self, sleep};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use rand::RngCore;

use super::figure::{Figure, Figures};
use crate::admin::REPLICAS;
use crate::backfill::census;
use crate::generator::{Shared, expired_events};
use crate::host::{DeviceCounts, MachineTime, files_under};

/// The counters at one moment.
struct Reading {
    at: Instant,
    machine: MachineTime,
    devices: Vec<DeviceCounts>,
    stored_gigabytes: f64,
}

/// What a run's counters and files say.
pub struct Watched {
    pub figures: Figures,
    /// Retention deleted something in each of the last two thirds.
    pub was_deleting: bool,
}

/// Watches from now on. `devices` has a folder on each device that the brokers write to.
pub fn watch(shared: &Shared, dir: &Path, devices: &[PathBuf], time: Duration) -> Result<Watched> {
    let first = Reading::take(shared, devices)?;
    let wait_for_thirds = |count| sleep((time * count / 3).saturating_sub(first.at.elapsed()));
    wait_for_thirds(1);
    let (since, written) = (SystemTime::now(), shared.gigabytes_acknowledged());
    let early = expired_events(shared)?;
    wait_for_thirds(2);
    let middle = expired_events(shared)?;
    wait_for_thirds(3);
    let last = Reading::take(shared, devices)?;
    let late = expired_events(shared)?;

    let events = |gigabytes: f64| gigabytes * 1e9 / shared.load.event_bytes as f64;
    let gigabytes = last.stored_gigabytes - first.stored_gigabytes;
    let deleted = late.saturating_sub(early) as f64 / events(last.stored_gigabytes - written);
    let mut figures = Figures::from([
        (Figure::Stolen, 100.0 * last.machine.stolen_since(&first.machine)),
        (Figure::Deleted, 100.0 * deleted),
    ]);
    if !devices.is_empty() {
        let sum = |count: fn(&DeviceCounts) -> u64| {
            let each = last.devices.iter().zip(&first.devices);
            each.map(|(now, then)| (count(now) - count(then)) as f64).sum::<f64>()
        };
        let stored = gigabytes * 1e9 * f64::from(REPLICAS);
        figures.insert(Figure::Bytes, sum(|it| it.written_bytes) / stored);
        figures.insert(Figure::Ops, sum(|it| it.operations) * 1e6 / stored);
    }
    figures.extend(maintenance(dir, shared.load.brokers, since));
    Ok(Watched { figures, was_deleting: early < middle && middle < late })
}

impl Reading {
    fn take(shared: &Shared, devices: &[PathBuf]) -> Result<Self> {
        Ok(Self {
            at: Instant::now(),
            machine: MachineTime::now()?,
            devices: devices.iter().map(|it| DeviceCounts::under(it)).collect::<Result<_>>()?,
            stored_gigabytes: shared.gigabytes_acknowledged(),
        })
    }
}

/// Read off the names of Hawser's files. A system without journal files has no such figures.
fn maintenance(dir: &Path, brokers: u16, since: SystemTime) -> Figures {
    let files = (1..=brokers).flat_map(|id| files_under(&dir.join(format!("node-{id}"))));
    let files = Vec::from_iter(files);
    let named =
        |kind| files.iter().filter(move |(it, _)| it.extension().is_some_and(|it| it == kind));
    let bytes = |kind| named(kind).map(|(_, it)| it.blocks()).sum::<u64>() as f64;
    let disks = BTreeSet::from_iter(named("journal").map(|(it, _)| it.parent()));
    if disks.is_empty() {
        return Figures::new();
    }
    let fresh = named("checkpoint").filter(|(_, it)| it.modified().is_ok_and(|at| at > since));
    let fresh = BTreeSet::from_iter(fresh.map(|(it, _)| it.parent()));
    Figures::from([
        (Figure::Sorted, 100.0 * bytes("segment") / (bytes("segment") + bytes("journal"))),
        (Figure::Checkpointed, 100.0 * fresh.len() as f64 / disks.len() as f64),
    ])
}

/// Each partition's traffic so far, laid over where its replicas and its leader are now.
pub fn balance(shared: &Shared, newcomers: impl Iterator<Item = u16>) -> Result<Figures> {
    let (load, traffic) = (&shared.load, |partition| shared.bytes_read(partition) as f64);
    let (mut led, mut held, mut disks) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
    for partition in shared.admin.layout(&shared.topic)?.partitions {
        let index = partition.partition_index.cast_unsigned();
        *led.entry(partition.leader_id.0).or_default() += traffic(index);
    }
    for (partition, broker, disk) in census::replicas(shared)? {
        *held.entry(broker.0).or_default() += traffic(partition);
        *disks.entry((broker, disk)).or_default() += traffic(partition);
    }
    let hottest = (0..load.partitions).map(traffic).fold(0.0, f64::max);
    let mean_led = (0..load.partitions).map(traffic).sum::<f64>() / f64::from(load.brokers);
    let mean_held = mean_led * f64::from(REPLICAS);
    let skew = |loads: Vec<&f64>, mean: f64| {
        loads.into_iter().copied().fold(0.0, f64::max) / mean.max(hottest)
    };
    let skews = [
        skew(led.values().collect(), mean_led),
        skew(held.values().collect(), mean_held),
        skew(disks.values().collect(), mean_held / f64::from(load.disks)),
    ];
    let share = |id: u16| {
        let of = |loads: &BTreeMap<i32, f64>| loads.get(&id.into()).copied().unwrap_or_default();
        100.0 * f64::min(of(&led) / mean_led, of(&held) / mean_held)
    };
    let share = newcomers.map(share).reduce(f64::min).map(|it| (Figure::Share, it));
    Ok([(Figure::Skew, skews.into_iter().fold(0.0, f64::max))].into_iter().chain(share).collect())
}

/// The bytes a second that the device under a folder can fsync, for this long.
pub fn device_speed(dir: &Path, time: Duration) -> Result<f64> {
    const WRITERS: usize = 6;
    const WRITE_BYTES: usize = 16 << 20;
    const WRITES_IN_A_FILE: u64 = 64;
    let (start, mut noise) = (Instant::now(), vec![0; WRITE_BYTES]);
    rand::rng().fill_bytes(&mut noise);
    let write = |file: File| {
        let writes = (0..).take_while(|_| start.elapsed() < time).map(|nth| {
            file.write_all_at(&noise, nth % WRITES_IN_A_FILE * WRITE_BYTES as u64)?;
            file.sync_data().map(|()| WRITE_BYTES)
        });
        writes.sum::<std::io::Result<usize>>()
    };
    let bytes = thread::scope(|scope| {
        let writers = [(); WRITERS].map(|()| scope.spawn(|| write(tempfile::tempfile_in(dir)?)));
        let writers = writers.into_iter().map(|it| it.join().expect("a writer panicked"));
        writers.sum::<std::io::Result<usize>>()
    })?;
    Ok(bytes as f64 / start.elapsed().as_secs_f64())
}
