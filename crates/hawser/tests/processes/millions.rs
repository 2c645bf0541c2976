//! A partition whose producer state is far larger than any message between brokers.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hawser_harness::{Cluster, PATIENCE, wait_for};
use hawser_model::{ProducerEpoch, ProducerId, Sequence, Timestamp};
use hawser_protocol::batch::{Builder, Stamp, Submitted};
use hawser_protocol::kafka::client::produce_request;

use crate::client::{self, Connection};

const PRODUCERS: u64 = 12_000_000;
const PER_REQUEST: u64 = 2000;

fn first_batch(producer: u64) -> Submitted {
    let id = ProducerId::new(producer.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 1);
    let stamp = Stamp { id, epoch: ProducerEpoch::new(0), sequence: Some(Sequence::ZERO) };
    Builder::new().producer(stamp).record(Timestamp::new(1), None, Some(b"")).finish()
}

/// Retries until a broker takes them all, and returns the offset of the last.
fn write(cluster: &Cluster, producers: std::ops::Range<u64>) -> Result<i64> {
    let batches = Vec::from_iter(producers.map(first_batch));
    let request = produce_request(client::TOPIC, batches.iter().map(|batch| (0, batch)));
    wait_for("an acknowledgement", PATIENCE, || {
        let leader = cluster.node(client::leader(cluster.bootstrap()).ok()?).kafka.as_ref()?;
        let response = Connection::to(leader).ok()?.call(&request, 9).ok()?;
        let results = &response.responses[0].partition_responses;
        results.iter().all(|it| it.error_code == 0).then(|| results[results.len() - 1].base_offset)
    })
}

#[test]
#[ignore = "takes minutes, and gigabytes of memory and disk"]
#[expect(clippy::disallowed_macros, reason = "it is run by hand, and reports its times")]
fn a_partition_with_twelve_million_producers_gets_a_new_replica() -> Result<()> {
    let shape = Cluster::builder().brokers(2).disks(1).controllers(1);
    let shape = shape.set("controller.default_copies", 1).set("topic.retention.bytes", 16 << 20);
    let shape = shape.set("clients.new_producers_per_second", "none");
    let mut cluster = shape.set("topic.segment.bytes", 16 << 20).start()?;
    for first in (0..PRODUCERS).step_by(PER_REQUEST as usize) {
        write(&cluster, first..first + PER_REQUEST)?;
    }

    let heir = 3 - client::leader(cluster.bootstrap())?;
    let (to, bootstrap) = (heir.to_string(), cluster.bootstrap().to_owned());
    cluster.hawser(&[
        "move",
        client::TOPIC,
        "0",
        "--to",
        &to,
        "--no-wait",
        "--bootstrap",
        &bootstrap,
    ])?;
    let (began, mut next, mut worst) = (Instant::now(), PRODUCERS, Duration::ZERO);
    while client::leader(&bootstrap)? != heir {
        ensure!(began.elapsed() < 3 * PATIENCE, "the move does not end");
        let at = Instant::now();
        write(&cluster, next..next + 10)?;
        worst = worst.max(at.elapsed());
        next += 10;
    }
    println!("moved in {:?}; the slowest write took {worst:?}", began.elapsed());

    cluster.kill(heir)?;
    cluster.restart(heir)?;
    for producer in (0..next).step_by(100_003).chain([next - 1]) {
        assert_eq!(write(&cluster, producer..producer + 1)?, producer as i64);
    }
    cluster.finish()
}
