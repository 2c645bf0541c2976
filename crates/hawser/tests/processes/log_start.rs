//! The committed log start offset, when an unclean election leaves a log that ends before it.

use anyhow::Result;
use hawser_harness::{Cluster, PATIENCE, retry_for, wait_until};
use hawser_protocol::kafka::messages::delete_records_request::{
    DeleteRecordsPartition, DeleteRecordsTopic,
};
use hawser_protocol::kafka::messages::{DeleteRecordsRequest, TopicName};

use crate::client::{self, Connection};
use crate::shell::{command, feed, numbers, say};

/// Where a log of a few records goes on after an unclean election.
const RESUMED_AT: i64 = 11_000_000_000;

fn delete_before(cluster: &Cluster, offset: i64) -> Result<()> {
    let partitions = vec![DeleteRecordsPartition::default().with_offset(offset)];
    let topic = DeleteRecordsTopic::default().with_name(TopicName("scans".into()));
    let request = DeleteRecordsRequest::default().with_timeout_ms(10_000);
    let request = request.with_topics(vec![topic.with_partitions(partitions)]);
    retry_for(PATIENCE, || {
        let leader = cluster.node(client::leader(cluster.bootstrap())?);
        let response = Connection::to(leader.kafka.as_ref().unwrap())?.call(&request, 2)?;
        let low_watermark = response.topics[0].partitions[0].low_watermark;
        anyhow::ensure!(low_watermark == offset, "the log starts at {low_watermark}");
        Ok(())
    })
}

#[test]
fn records_after_an_unclean_election_are_kept_until_they_are_deleted_themselves() -> Result<()> {
    let mut cluster = Cluster::builder().controllers(1).start()?;
    let produce = |cluster: &Cluster, lines| feed(&mut command(cluster, "produce scans"), lines);
    let holds = |cluster: &Cluster, lines: String| {
        let read = || say(cluster, "consume scans --until end");
        wait_until("the records", || read().is_ok_and(|found| found == lines))
    };
    say(&cluster, "topic create scans --partitions 1")?;
    produce(&cluster, numbers(0..2))?;
    cluster.terminate(3)?;
    cluster.wait_for_exit(3)?;
    produce(&cluster, numbers(2..12))?;
    delete_before(&cluster, 8)?;
    cluster.kill_together(&[1, 2])?;
    [1, 2].into_iter().try_for_each(|id| cluster.wipe(id))?;
    [1, 2, 3].into_iter().try_for_each(|id| cluster.restart(id))?;

    crate::shell::elect_unclean(|it| say(&cluster, it), "scans 0")?;
    produce(&cluster, numbers(102..120))?;
    wait_until("a full ISR", || client::in_sync(cluster.bootstrap()) == Some(3))?;
    cluster.kill_together(&[1, 2, 3, 1001])?;
    cluster.up()?;
    holds(&cluster, numbers(102..120))?;

    delete_before(&cluster, RESUMED_AT + 3)?;
    cluster.kill(client::leader(cluster.bootstrap())?)?;
    holds(&cluster, numbers(105..120))?;
    cluster.finish()
}
