//! Runs a three-broker Apache Kafka until Ctrl-C, to see how the real thing behaves.
//! Arguments are extra lines of `server.properties`.

use hawser_harness::{Kafka, KafkaShape};

fn main() -> anyhow::Result<()> {
    let dir = tempfile::tempdir()?;
    let settings = std::env::args().skip(1).collect();
    let shape = KafkaShape { brokers: 3, disks: 2, controllers: 1, settings };
    let kafka = Kafka::start(shape, dir.path())?;
    println!("{} (data in {})", kafka.bootstrap(), dir.path().display());
    loop {
        std::thread::park();
    }
}
