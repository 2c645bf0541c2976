//! The rows of the scorecard, and their targets. To add one, add it to [`ROWS`].

use std::fmt;
use std::time::Duration;

use self::Base::{Absolute, Kafka, Old};
use super::event::Event;
use super::figure::Figure::{self, *};
use crate::backfill::Cause;
use crate::device::Device as Volume;
use crate::load::{Load, LoadName};

pub struct Row {
    pub name: &'static str,
    pub about: &'static str,
    pub load: fn() -> Load,
    pub work: Work,
    /// What befalls the cluster a third of the way through.
    pub event: Option<Event>,
    pub seconds: u64,
    /// Longer than it takes, at this row's rate, to seal a journal file and to sort it.
    pub retention_seconds: u64,
    pub disks: Disks,
    /// Each broker's own. `None` shares the machine's.
    pub cores: Option<u16>,
    /// Mutual TLS on every connection, and ACLs.
    pub has_tls: bool,
    pub targets: &'static [Target],
}

/// Rates are events a second.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Work {
    Rate(f64),
    /// The highest rate that lasts within the limits, searched for from this one.
    Highest(f64),
    /// 80% of the highest rate that a short search from this one finds.
    NearPeak(f64),
    Flood,
    /// No writes, but four readers that go through history again and again.
    Read {
        is_cold: bool,
    },
    /// As `hawser-bench backfill` does it, under this rate and with no retention.
    Backfill(Cause, f64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disks {
    /// Folders on one device.
    Shared,
    InMemory,
    /// One for each broker, whose image is in memory.
    Capped(Volume),
}

pub struct Target {
    pub figure: Figure,
    pub bound: Bound,
    pub base: Base,
}

#[derive(Clone, Copy)]
pub enum Bound {
    AtMost(f64),
    AtLeast(f64),
}

/// What a figure is divided by.
#[derive(Clone, Copy)]
pub enum Base {
    Absolute,
    Kafka,
    Old,
    /// The same build's figure in another row.
    Row(&'static str),
}

const fn most(figure: Figure, limit: f64, base: Base) -> Target {
    Target { figure, bound: Bound::AtMost(limit), base }
}

const fn least(figure: Figure, limit: f64, base: Base) -> Target {
    Target { figure, bound: Bound::AtLeast(limit), base }
}

const P50_OF_KAFKA: Target = most(P50, 0.75, Kafka);
const P99_OF_KAFKA: Target = most(P99, 0.5, Kafka);
const P999_OF_KAFKA: Target = most(P999, 0.5, Kafka);
const IN_TIME: Target = most(P99, 100.0, Absolute);
const HARDLY_FELT: Target = most(Rise, 1.25, Absolute);

const FLEET: Row = Row {
    name: "fleet",
    about: "The fleet at 60,000 events a second",
    load: || Load::fleet(6),
    work: Work::Rate(60_000.0),
    event: None,
    seconds: 120,
    retention_seconds: 45,
    disks: Disks::Shared,
    cores: None,
    has_tls: false,
    targets: &[
        P50_OF_KAFKA,
        P99_OF_KAFKA,
        P999_OF_KAFKA,
        most(Cpu, 0.5, Old),
        most(Bytes, 1.5, Absolute),
        most(Drift, 1.25, Absolute),
        most(Skew, 1.15, Absolute),
        most(Shrunk, 0.0, Absolute),
    ],
};

/// Finds the ceiling of brokers that no device holds back.
const CEILING: Row = Row {
    name: "2-cores",
    about: "The highest rate of three brokers of two cores, in memory, with no linger",
    load: || Load { partitions: 800, producers: 2400, linger: Duration::ZERO, ..Load::fleet(3) },
    work: Work::Highest(50_000.0),
    retention_seconds: 20,
    disks: Disks::InMemory,
    cores: Some(2),
    targets: &[least(Requests, 2.0, Old)],
    ..FLEET
};

const DENSE: Row = Row {
    name: "dense",
    about: "Three brokers of eight cores, in memory, take 300,000 a second from 25,000 producers",
    load: || LoadName::Dense.load(0),
    work: Work::Rate(300_000.0),
    cores: Some(8),
    targets: &[IN_TIME],
    ..CEILING
};

const LARGE: Row = Row {
    name: "large",
    about: "Large batches at 250 MB a second, read once",
    load: || LoadName::Firehose.load(0),
    work: Work::Rate(244_000.0),
    retention_seconds: 20,
    targets: &[most(Cpu, 0.4, Kafka)],
    ..FLEET
};

const MOVE: Row = Row {
    name: "move",
    about: "A busy replica of 4 GB moves under the fleet, on cloud volumes",
    work: Work::Backfill(Cause::Move, 60_000.0),
    disks: Disks::Capped(Volume::Cloud),
    targets: &[least(Spare, 80.0, Absolute), HARDLY_FELT],
    ..FLEET
};

pub const ROWS: &[Row] = &[
    FLEET,
    Row {
        name: "depot",
        about: "The depot at 60,000 a second",
        load: || LoadName::Depot.load(0),
        targets: &[P50_OF_KAFKA, P99_OF_KAFKA, P999_OF_KAFKA, most(Cpu, 0.5, Old)],
        ..FLEET
    },
    Row {
        name: "standard",
        about: "The standard load at 20,000 a second, with a linger of 1 ms",
        load: standard,
        work: Work::Rate(20_000.0),
        targets: &[P50_OF_KAFKA, P99_OF_KAFKA, P999_OF_KAFKA, most(Cpu, 1.0, Old)],
        ..FLEET
    },
    Row {
        name: "keys-lz4",
        about: "The same with keys, and compressed",
        load: || Load { has_keys: true, is_compressed: true, ..standard() },
        work: Work::Rate(20_000.0),
        targets: &[P99_OF_KAFKA],
        ..FLEET
    },
    Row {
        name: "cloud",
        about: "The fleet at 190,000 a second on six cloud volumes, for ten minutes",
        work: Work::Rate(190_000.0),
        seconds: 600,
        disks: Disks::Capped(Volume::Cloud),
        targets: &[IN_TIME],
        ..FLEET
    },
    MOVE,
    Row {
        name: "rebuild",
        about: "A dead broker's replicas are rebuilt under the fleet, on cloud volumes",
        work: Work::Backfill(Cause::Rebuild, 60_000.0),
        ..MOVE
    },
    Row {
        name: "dead-disk",
        about: "A dead disk's replicas are rebuilt under the fleet, on the shared device",
        work: Work::Backfill(Cause::RebuildDisk, 60_000.0),
        targets: &[least(Mbps, 3.0, Old)],
        ..FLEET
    },
    Row {
        name: "surge",
        about: "Three brokers of one core get 16 times their 15,000 a second, for 25 s",
        load: || Load { disks: 1, ..Load::fleet(3) },
        work: Work::Rate(15_000.0),
        event: Some(Event::Surge),
        retention_seconds: 60,
        cores: Some(1),
        targets: &[least(Goodput, 90.0, Absolute)],
        ..CEILING
    },
    Row {
        name: "slow-disk",
        about: "Under the fleet, each operation of one disk takes 100 ms longer",
        event: Some(Event::SlowDisk),
        targets: &[most(Late, 1.0, Absolute), most(Rise, 2.0, Absolute)],
        ..FLEET
    },
    Row {
        name: "slow-broker",
        about: "The same for all disks of one broker",
        event: Some(Event::SlowBroker),
        targets: &[most(Late, 1.0, Absolute)],
        ..FLEET
    },
    Row {
        name: "replay",
        about: "Beside the fleet, four readers replay cold history",
        event: Some(Event::Replay),
        targets: &[most(Rise, 2.0, Absolute)],
        ..FLEET
    },
    Row {
        name: "kill",
        about: "One of six brokers of two cores dies at 80% of the fleet's highest rate",
        load: FLEET.load,
        work: Work::NearPeak(100_000.0),
        event: Some(Event::Kill),
        targets: &[most(After, 100.0, Absolute)],
        ..CEILING
    },
    CEILING,
    Row {
        name: "4-cores",
        about: "The same with four cores",
        work: Work::Highest(100_000.0),
        cores: Some(4),
        ..CEILING
    },
    Row {
        name: "3-to-6",
        about: "As 2-cores, five minutes after three more brokers have joined",
        load: || Load { brokers: 6, ..(CEILING.load)() },
        event: Some(Event::Join(3)),
        targets: &[least(Rate, 1.8, Base::Row(CEILING.name))],
        ..CEILING
    },
    Row {
        name: "join",
        about: "A sixth broker joins five under the fleet, and is given five minutes",
        event: Some(Event::Join(1)),
        seconds: 480,
        targets: &[least(Share, 85.0, Absolute), HARDLY_FELT],
        ..FLEET
    },
    Row {
        name: "small",
        about: "The fleet on brokers of four cores",
        cores: Some(4),
        targets: &[most(Memory, 1.0, Old), most(Idle, 1.0, Old)],
        ..FLEET
    },
    DENSE,
    Row {
        name: "dense-tls",
        about: "The same with TLS, at 255,000 a second",
        work: Work::Rate(255_000.0),
        has_tls: true,
        ..DENSE
    },
    Row {
        name: "groups",
        about: "Ten groups read the fleet, and commit their offsets",
        load: || Load { groups: 10, ..Load::fleet(6) },
        targets: &[most(Cpu, 2.0, Base::Row(FLEET.name))],
        ..FLEET
    },
    LARGE,
    Row {
        name: "cached",
        about: "Large batches are read from the page cache",
        work: Work::Read { is_cold: false },
        seconds: 30,
        targets: &[most(Cpu, 1.0, Kafka)],
        ..LARGE
    },
    Row {
        name: "cold",
        about: "Large batches are read from the device",
        work: Work::Read { is_cold: true },
        seconds: 30,
        targets: &[most(Cpu, 1.0, Kafka)],
        ..LARGE
    },
    Row {
        name: "firehose",
        about: "Large batches as fast as they are taken, for a minute",
        work: Work::Flood,
        seconds: 60,
        retention_seconds: 10,
        targets: &[least(Device, 90.0, Absolute)],
        ..LARGE
    },
];

fn standard() -> Load {
    Load { linger: Duration::from_millis(1), ..LoadName::Standard.load(0) }
}

impl Row {
    /// Kafka cannot be told to slow or fail a disk, does not balance, and is started without TLS.
    pub fn suits_kafka(&self) -> bool {
        !self.has_tls
            && !matches!(self.event, Some(Event::SlowDisk | Event::SlowBroker | Event::Join(_)))
            && !matches!(self.work, Work::Backfill(Cause::RebuildDisk, _))
    }
}

impl Bound {
    pub fn admits(self, value: f64) -> bool {
        match self {
            Self::AtMost(limit) => value <= limit,
            Self::AtLeast(limit) => value >= limit,
        }
    }
}

impl fmt::Display for Bound {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let (sign, limit) = match self {
            Self::AtMost(limit) => ('<', limit),
            Self::AtLeast(limit) => ('>', limit),
        };
        write!(out, "{sign}{}", limit.to_string().replace("0.", "."))
    }
}

impl Base {
    pub fn label(self) -> &'static str {
        match self {
            Absolute => "",
            Kafka => "K",
            Old => "O",
            Self::Row(name) => name,
        }
    }
}
