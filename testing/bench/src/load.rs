//! The loads: how many producers write what to how many partitions, on how large a cluster.

use std::time::Duration;

use clap::ValueEnum;
use serde::Serialize;

const KIB: usize = 1024;
const MIB: u64 = 1 << 20;
/// The events a second that give each disk of [`LoadName::TidewaterDisk`] 2.5 MB a second.
pub const TIDEWATER_DISK_RATE: f64 = 4883.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum LoadName {
    /// 2,400 producers, each keyed to one of 800 partitions, at uneven rates.
    Fleet,
    /// Fleet, while a dead broker's replicas are rebuilt, a busy replica moves and history is
    /// replayed.
    BadDay,
    /// 1,000 short-lived producers, each writing small events to every partition.
    Depot,
    /// 16 producers, each writing to all of 100 partitions, as in the OpenMessaging benchmark.
    Standard,
    /// 16 producers writing full batches as fast as they are taken.
    Firehose,
    /// The fleet's big brother: 12 disks, 400 replicas and 400 producers for each broker.
    Tidewater,
    /// Gives each broker the work of one of Tidewater's disks: 35 replicas, at --rate 4883.
    TidewaterDisk,
    /// Three brokers' share of a dense cluster: 25,000 producers and 6,000 partitions, at --rate 300000.
    Dense,
}

#[derive(Clone, Debug, Serialize)]
pub struct Load {
    pub brokers: u16,
    pub disks: u16,
    pub partitions: u32,
    pub producers: u32,
    /// The members of the group that reads it. Each fetches from every broker at once.
    pub consumers: u32,
    /// How many such groups each read all of it.
    pub groups: u32,
    /// Stands for an application that does something between polls.
    pub poll_interval: Duration,
    /// Without one, each fetch names all of a reader's partitions.
    pub fetch_sessions: bool,
    /// Each producer writes evenly to this many neighbouring partitions.
    pub partitions_per_producer: u32,
    /// The n-th producer's rate goes as n to the minus this.
    pub zipf_exponent: f64,
    /// The share of producers that are replaced by new ones each second.
    pub churn_per_second: f64,
    pub event_bytes: usize,
    /// Every record has a key of eight bytes.
    pub has_keys: bool,
    /// Batches are LZ4 frames, which a broker must open, although events do not shrink.
    pub is_compressed: bool,
    pub linger: Duration,
    /// Small enough for retention to keep a run within a laptop's disk. `None` leaves it to the
    /// broker.
    pub segment_bytes: Option<u64>,
    /// Lets retention work in partitions that are too quiet to fill a segment within a run.
    pub segment_age: Option<Duration>,
}

impl LoadName {
    /// `tidewater_brokers` scales that load alone. At full size it has 150.
    pub fn load(self, tidewater_brokers: u16) -> Load {
        let fleet = Load::fleet(6);
        match self {
            Self::Fleet | Self::BadDay => fleet,
            Self::Tidewater => Load { disks: 12, consumers: 1, ..Load::fleet(tidewater_brokers) },
            Self::TidewaterDisk => {
                Load { disks: 1, partitions: 70, producers: 210, zipf_exponent: 0.0, ..fleet }
            }
            Self::Dense => {
                Load { disks: 12, partitions: 6000, producers: 25_000, ..Load::fleet(3) }
            }
            Self::Depot => Load {
                producers: 1000,
                partitions_per_producer: fleet.partitions,
                zipf_exponent: 0.0,
                churn_per_second: 0.01,
                event_bytes: 250,
                ..fleet
            },
            Self::Standard => Load {
                partitions: 100,
                producers: 16,
                partitions_per_producer: 100,
                zipf_exponent: 0.0,
                linger: Duration::from_millis(10),
                ..fleet
            },
            Self::Firehose => Load {
                brokers: 3,
                disks: 2,
                partitions: 48,
                producers: 16,
                partitions_per_producer: 3,
                zipf_exponent: 0.0,
                linger: Duration::from_millis(50),
                segment_bytes: Some(64 * MIB),
                ..fleet
            },
        }
    }
}

impl Load {
    pub fn fleet(brokers: u16) -> Self {
        let producers = 400 * u32::from(brokers);
        Self {
            brokers,
            disks: 4,
            partitions: producers / 3,
            producers,
            consumers: 4,
            groups: 1,
            poll_interval: Duration::from_millis(10),
            fetch_sessions: true,
            partitions_per_producer: 1,
            zipf_exponent: 0.8,
            churn_per_second: 0.0,
            event_bytes: KIB,
            has_keys: false,
            is_compressed: false,
            linger: Duration::from_millis(5),
            segment_bytes: Some(8 * MIB),
            segment_age: None,
        }
    }

    /// As one of several such loads, each of which reads from every broker. Together they ask a
    /// broker no more often than the fleet does, however large the cluster is.
    pub fn among(self, loads: u32) -> Self {
        let fleet = Self::fleet(self.brokers);
        let shared = fleet.poll_interval * loads * self.consumers / fleet.consumers;
        Self { poll_interval: shared.max(self.poll_interval), ..self }
    }

    /// Readers that keep no session and fetch again at once, as librdkafka does.
    pub fn with_eager_readers(self) -> Self {
        Self { poll_interval: Duration::ZERO, fetch_sessions: false, ..self }
    }

    /// The same load for each broker, on this many.
    pub fn on(self, brokers: u16) -> Self {
        let scaled = |count: u32| count * u32::from(brokers) / u32::from(self.brokers);
        Self {
            brokers,
            partitions: scaled(self.partitions),
            producers: scaled(self.producers),
            ..self
        }
    }

    /// For a topic that is kept whole.
    pub fn with_stock_segments(self) -> Self {
        Self { segment_bytes: None, ..self }
    }

    /// How busy the producer in this seat is, relative to the one in seat 0.
    pub fn weight(&self, seat: u32) -> f64 {
        f64::from(seat + 1).powf(-self.zipf_exponent)
    }

    /// Whether the busiest partition fills one within this time, at so many events a second in all.
    pub fn fills_a_segment(&self, rate: f64, time: Duration) -> bool {
        let busiest = self.weight(0) / (0..self.producers).map(|it| self.weight(it)).sum::<f64>();
        let share = busiest / f64::from(self.partitions_per_producer);
        let share = share.max(f64::from(self.partitions).recip());
        let bytes = rate * share * self.event_bytes as f64 * time.as_secs_f64();
        self.segment_bytes.is_some_and(|it| bytes > it as f64)
    }

    /// The `nth` partition that the producer in this seat writes to.
    pub fn partition(&self, seat: u32, nth: u32) -> u32 {
        (seat * self.partitions_per_producer + nth) % self.partitions
    }
}
