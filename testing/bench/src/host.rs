//! What Linux has counted for one broker: its process, its machine, and the device under its data.

use std::fs;
use std::io::Write;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use hawser_harness::Metrics;
use serde::{Deserialize, Serialize};

use crate::device::number_under;
use crate::usage::{cpu_seconds, kibibyte_field, resident_mb};

const SECTOR_BYTES: u64 = 512;
const TIMEOUT: Duration = Duration::from_secs(10);

/// Answers every connection with one [`Sample`], and reads nothing from it.
#[derive(Debug, Args)]
pub struct Export {
    /// The broker's data folder.
    folder: PathBuf,
    /// A file that holds the broker's pid. It is read for each sample, since brokers restart.
    pid_file: PathBuf,
    /// Hawser's HTTP address, to ask how much of its journal is unsorted.
    #[arg(long, value_name = "HOST:PORT")]
    metrics: Option<String>,
    #[arg(long, default_value = "0.0.0.0:9100")]
    listen: SocketAddr,
}

#[derive(Clone, Debug)]
pub enum Host {
    Local {
        folder: PathBuf,
        pid: u32,
        metrics: Option<String>,
    },
    /// Where [`Export`] listens.
    Remote(SocketAddr),
}

/// Times and the device's figures are counters, which mean something only as differences.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    pub uptime_seconds: f64,
    pub broker_cpu_seconds: f64,
    /// Includes the kernel's threads and any other process.
    pub machine_cpu_seconds: f64,
    pub resident_mb: f64,
    pub read_bytes: u64,
    pub written_bytes: u64,
    pub reads: u64,
    /// Reads, writes and discards. Linux counts a flush among the writes.
    pub operations: u64,
    /// The machine's dirty pages.
    pub backlog_bytes: u64,
    /// What Hawser says is in its journal, and not yet sorted by replica.
    pub unsorted_bytes: u64,
    /// The blocks allocated to the files in the data folder.
    pub stored_bytes: u64,
}

/// Counters, with the meanings that they have in a [`Sample`].
#[derive(Clone, Copy, Debug)]
pub struct DeviceCounts {
    pub read_bytes: u64,
    pub written_bytes: u64,
    pub reads: u64,
    pub operations: u64,
}

/// Of all cores together, since the machine started.
#[derive(Clone, Copy, Debug)]
pub struct MachineTime {
    pub busy_seconds: f64,
    /// A core of this virtual machine had work, but the host ran something else.
    pub stolen_seconds: f64,
}

impl DeviceCounts {
    pub fn under(folder: &Path) -> Result<Self> {
        // The same fields as in /proc/diskstats, which the kernel's iostats.rst describes.
        let device = numbers(&format!("/sys/dev/block/{}/stat", number_under(folder)?))
            .with_context(|| format!("{} is not on a block device", folder.display()))?;
        let [reads, read_sectors, writes, written_sectors, discards] =
            [0, 2, 4, 6, 11].map(|field| device[field] as u64);
        Ok(Self {
            read_bytes: read_sectors * SECTOR_BYTES,
            written_bytes: written_sectors * SECTOR_BYTES,
            reads,
            operations: reads + writes + discards,
        })
    }
}

impl MachineTime {
    pub fn now() -> Result<Self> {
        let ticks = numbers("/proc/stat")?;
        let seconds = |field: usize| ticks[field] / rustix::param::clock_ticks_per_second() as f64;
        // User, nice, system, hard interrupts and soft interrupts.
        let busy_seconds = [0, 1, 2, 5, 6].map(seconds).iter().sum();
        Ok(Self { busy_seconds, stolen_seconds: seconds(7) })
    }

    /// The share that the host took of the time that the cores have wanted since then.
    pub fn stolen_since(&self, then: &Self) -> f64 {
        let stolen = self.stolen_seconds - then.stolen_seconds;
        stolen / (stolen + self.busy_seconds - then.busy_seconds)
    }
}

impl Export {
    pub fn run(&self) -> Result<()> {
        for client in TcpListener::bind(self.listen)?.incoming() {
            if let Err(error) = client.map_err(Into::into).and_then(|it| self.answer(it)) {
                eprintln!("{error:#}");
            }
        }
        Ok(())
    }

    fn answer(&self, mut client: TcpStream) -> Result<()> {
        let pid = fs::read_to_string(&self.pid_file)?.trim().parse()?;
        let sample = Sample::take(&self.folder, pid, self.metrics.as_deref())?;
        Ok(client.write_all(&serde_json::to_vec(&sample)?)?)
    }
}

impl Host {
    pub fn sample(&self) -> Result<Sample> {
        match self {
            Self::Local { folder, pid, metrics } => Sample::take(folder, *pid, metrics.as_deref()),
            Self::Remote(address) => {
                let stream = TcpStream::connect_timeout(address, TIMEOUT)
                    .with_context(|| format!("start `hawser-bench export` at {address}"))?;
                stream.set_read_timeout(Some(TIMEOUT))?;
                Ok(serde_json::from_reader(std::io::BufReader::new(stream))?)
            }
        }
    }
}

impl Sample {
    fn take(folder: &Path, pid: u32, metrics: Option<&str>) -> Result<Self> {
        let (device, machine) = (DeviceCounts::under(folder)?, MachineTime::now()?);
        let dirty = ["Dirty:", "Writeback:"].map(|it| kibibyte_field("/proc/meminfo", it));
        let metrics = metrics.and_then(|http| Metrics::read(http).ok());
        let unsorted = metrics.and_then(|it| it.sum("hawser_disk_journal_bytes"));
        Ok(Self {
            uptime_seconds: numbers("/proc/uptime")?[0],
            broker_cpu_seconds: cpu_seconds(pid).unwrap_or_default(),
            machine_cpu_seconds: machine.busy_seconds,
            resident_mb: resident_mb(pid).unwrap_or_default(),
            read_bytes: device.read_bytes,
            written_bytes: device.written_bytes,
            reads: device.reads,
            operations: device.operations,
            backlog_bytes: dirty.into_iter().flatten().sum(),
            unsorted_bytes: unsorted.unwrap_or_default() as u64,
            stored_bytes: allocated_bytes(folder),
        })
    }
}

/// Those in a file's first line.
fn numbers(path: &str) -> Result<Vec<f64>> {
    let text = fs::read_to_string(path)?;
    let words = text.lines().take(1).flat_map(str::split_whitespace);
    Ok(words.filter_map(|word| word.parse().ok()).collect())
}

fn allocated_bytes(folder: &Path) -> u64 {
    files_under(folder).iter().map(|(_, it)| it.blocks() * SECTOR_BYTES).sum()
}

/// Files that vanish meanwhile are left out.
pub fn files_under(folder: &Path) -> Vec<(PathBuf, fs::Metadata)> {
    let files = |entry: fs::DirEntry| match entry.metadata() {
        Ok(it) if it.is_dir() => files_under(&entry.path()),
        other => Vec::from_iter(other.ok().map(|it| (entry.path(), it))),
    };
    fs::read_dir(folder).into_iter().flatten().flatten().flat_map(files).collect()
}
