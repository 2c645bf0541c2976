//! What a run can measure, and the marks that keep it from counting.

use std::collections::BTreeMap;

use clap::ValueEnum;

pub type Figures = BTreeMap<Figure, f64>;

/// Waits are in ms, and shares in percent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Figure {
    /// Events acknowledged a second.
    Rate,
    /// Produce requests a second.
    Requests,
    P50,
    P99,
    P999,
    /// The p99 of the worst broker's worst minute.
    Worst,
    /// The last minute's p99 over the second's, or over the first's in a run of two minutes.
    Drift,
    /// The p99 until a group has an event.
    Read,
    /// Microseconds of all nodes' processes for an event.
    Cpu,
    /// Written to the devices, for each byte of an event on each replica.
    Bytes,
    /// Operations of the devices, for each MB of events on each replica.
    Ops,
    /// The most MB that any node has had resident.
    Memory,
    /// The same before any load.
    Idle,
    /// Partitions whose ISR shrank.
    Shrunk,
    /// The traffic of the busiest broker or disk, over the mean or the busiest partition's.
    Skew,
    /// The share of the brokers' stored bytes that is in sorted segments at the end.
    Sorted,
    /// The share of the disks that wrote a checkpoint in the last two thirds of the run.
    Checkpointed,
    /// The events that retention deleted in the last two thirds, as a share of those written then.
    Deleted,
    /// The p99 once the row's event has had its time to settle.
    After,
    /// That p99, over the one before the event.
    Rise,
    /// The share of those events that took over 100 ms.
    Late,
    /// The lowest goodput while a backlog remains, as a share of the highest.
    Goodput,
    /// The least traffic of a new broker, as a share of the mean.
    Share,
    /// MB a second of history that is read, or of replicas that are copied.
    Mbps,
    /// The share of the spare bandwidth that copying takes.
    Spare,
    /// What is stored, as a share of what the device can fsync.
    Device,
    /// The p99 of how late the generator noticed that an event was due.
    Lag,
    /// The share that the host took of the CPU time that this machine wanted.
    Stolen,
}

/// A run with any of these earns no verdict of "met".
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Mark {
    /// Shorter or smaller than its row asks, or Kafka with a small heap.
    Reduced,
    /// Retention deleted nothing in one of the last two thirds of the run.
    Undeleted,
    /// The readers' p99 was over a second, so the brokers did only a part of their work in time.
    ReadersLate,
    /// Dirty pages were growing.
    Backlog,
}

/// With two or three significant digits, and in thousands from 10,000 on.
pub fn brief(value: f64) -> String {
    match value {
        f64::INFINITY => "never".into(),
        0.0 => "0".into(),
        ..2.0 => format!("{value:.2}").trim_start_matches('0').into(),
        ..10.0 => format!("{value:.1}"),
        ..10_000.0 => format!("{value:.0}"),
        _ => format!("{:.0}k", value / 1e3),
    }
}
