//! A producer of librdkafka, on its defaults, goes on sending offsets after it has lost all its connections.

use anyhow::{Result, ensure};
use hawser_clients::*;

use crate::scenarios::{TOPIC, lines};

#[test]
fn librdkafka_sends_offsets_to_its_transactions_after_a_blackout() -> Result<()> {
    let mut cluster = Subject::start(3)?;
    let admin = cluster.admin();
    admin.create_topic(TOPIC, 3)?;
    let mut producer = Client::ConfluentKafka.producer(&cluster, TOPIC, &["none", "truck"])?;
    for round in 1..=3 {
        let records = lines(round * 10..round * 10 + 10);
        producer.write(&format!("begin\n{records}offset {round}\ncommit\n"))?;
        let is_committed = || admin.committed_offsets("truck").is_ok_and(|it| it == [round as i64]);
        hawser_harness::wait_until("the transaction's offset", is_committed)?;
        ensure!(producer.ensure_running().is_ok(), "{}", producer.output());
        if round < 3 {
            cluster.blackout()?;
        }
    }
    producer.finish()?;
    cluster.finish()
}
