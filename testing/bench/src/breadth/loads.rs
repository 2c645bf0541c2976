//! The loads of the breadth comparison, as orders to the driver.

use clap::ValueEnum;

/// Large batches, as a client that is tuned for throughput sends them.
const BULK: &str = "produce batch.size=1000000 linger.ms=20 buffer.memory=134217728";

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Family {
    OnePartition,
    CatchUp,
    /// History as a fleet writes it: one record in each batch.
    Singles,
    FanOut,
    /// Compressed batches, and small records.
    Records,
    /// Clients that wait for each write, transaction or offset commit.
    Requests,
    Compaction,
    /// Compaction of one replica with five million keys. It has 50 million at --scale 10.
    Keys,
    Move,
    /// Catch-up's first two rows, with TLS on every link of the brokers.
    Tls,
}

pub enum Step {
    Order(String),
    /// An order that makes a row of the table.
    Row(String, String),
    /// Empties the page cache of the cluster's files.
    Evict,
}

impl Family {
    /// `scale` multiplies the numbers of records and keys, and the durations.
    pub fn steps(self, scale: f64) -> Vec<Step> {
        let count = |records: u32| ((f64::from(records) * scale) as u32).max(1);
        let row = |name: &str, order: &str| Step::Row(name.into(), order.into());
        let topic = |shape: &str, records: u32, steps: Vec<Step>| {
            let create = Step::Order(format!("create records={}{shape}", count(records)));
            Vec::from_iter([create].into_iter().chain(steps).chain([Step::Order("delete".into())]))
        };
        let (bulk, check) =
            (|more: &str| format!("{BULK}{more}"), || Step::Order("consume".into()));
        let produce = |name: &str, shape: &str, records: u32, order: &str| {
            topic(shape, records, vec![row(name, order), check()])
        };
        let history = |name: &str, shape: &str, records: u32, order: &str| {
            let mut steps = vec![
                row(&format!("{name}: produce"), order),
                row(&format!("{name}: the 15 s after that"), &format!("rest ms={}", count(15_000))),
                row(&format!("{name}: catch up, cached"), "consume"),
            ];
            if self != Self::Tls {
                steps.push(row(&format!("{name}: 8 readers catch up"), "consume clients=8"));
                steps.extend([Step::Evict, row(&format!("{name}: catch up, cold"), "consume")]);
            }
            topic(shape, records, steps)
        };
        let compaction = |name: &str, shape: &str, records: u32, keys: u32| {
            let settings = "segment.bytes=16777216 min.cleanable.dirty.ratio=0.01";
            let shape = format!(" partitions=1{shape} keys={} {settings}", count(keys));
            topic(&shape, records, vec![Step::Order(bulk("")), row(name, "compact")])
        };
        let repeated = |(kind, clients, pause_ms): (&str, u32, u32)| {
            let order = format!("{kind} clients={clients} pause={pause_ms} ms={}", count(3000));
            row(&format!("{kind}, {clients} at once"), &order)
        };
        let topics = match self {
            Self::OnePartition => vec![
                produce("one partition, 1 MB batches", " partitions=1", 500_000, BULK),
                produce("one partition, 16 KiB batches", " partitions=1", 50_000, "produce"),
            ],
            Self::CatchUp => vec![history("large batches", "", 900_000, &bulk(" clients=3"))],
            Self::Tls => vec![history("TLS", "", 900_000, &bulk(" clients=3"))],
            Self::Singles => {
                let order = "produce clients=8 batch.size=0 linger.ms=0";
                vec![history("one-record batches", " partitions=48", 150_000, order)]
            }
            Self::FanOut => vec![produce("8 live readers", "", 300_000, &bulk(" readers=8"))],
            Self::Records => vec![
                produce("zstd", "", 600_000, &bulk(" clients=6 compression.type=zstd")),
                produce("lz4", "", 600_000, &bulk(" clients=6 compression.type=lz4")),
                produce("100-byte records", " size=100", 3_000_000, &bulk(" clients=3")),
            ],
            Self::Requests => {
                let loops = [
                    ("writes", 1, 0),
                    ("writes", 100, 50),
                    ("transactions", 1, 0),
                    ("transactions", 32, 0),
                    ("commits", 1, 0),
                    ("commits", 64, 0),
                ];
                vec![topic("", 0, loops.map(repeated).into())]
            }
            Self::Compaction => vec![
                compaction("compaction, 1 KiB, few keys", "", 400_000, 20_000),
                compaction("compaction, 100 B, many keys", " size=100", 3_000_000, 1_500_000),
            ],
            Self::Keys => {
                vec![compaction("compaction, 8 B", " size=8 replicas=1", 7_500_000, 5_000_000)]
            }
            Self::Move => {
                let moving = row("move of a cold replica", "move");
                let steps = vec![Step::Order(bulk("")), Step::Evict, moving];
                vec![topic(" partitions=1 replicas=2", 1_000_000, steps)]
            }
        };
        topics.into_iter().flatten().collect()
    }
}
