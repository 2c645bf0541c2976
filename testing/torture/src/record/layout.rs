//! Which disk holds which replica, by each broker's own account.
//!
//! Metadata does not show a move between two disks of one broker. This does.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use kafka_protocol::messages::{DescribeLogDirsRequest, ListPartitionReassignmentsRequest};

use crate::history::Partition;
use crate::wire::Survey;

const DESCRIBE_LOG_DIRS_VERSION: i16 = 2;
/// Longer than the balancer waits in a trial.
const REST: Duration = Duration::from_secs(3);

/// Each replica: its broker's address, its partition and its disk.
type Layout = BTreeSet<(String, Partition, String)>;

/// Watches for the replicas to stay where they are.
#[derive(Default)]
pub struct Rest(Option<(Layout, Instant)>);

impl Rest {
    /// Fails until they have.
    pub async fn look(&mut self, survey: &Survey) -> Result<()> {
        let before = self.0.take();
        expect_no_reassignment(survey).await?;
        let layout = describe(survey).await?;
        let since = before.filter(|(old, _)| *old == layout).map_or_else(Instant::now, |it| it.1);
        self.0 = Some((layout, since));
        ensure!(since.elapsed() > REST, "they have moved lately");
        Ok(())
    }
}

/// One may wait for seconds with every replica in sync, and the balancer waits for it.
async fn expect_no_reassignment(survey: &Survey) -> Result<()> {
    let request = ListPartitionReassignmentsRequest::default().with_topics(None);
    let response = survey.connect_to_any().call(0, request).await?;
    ensure!(response.error_code == 0, "the moves cannot be listed");
    ensure!(response.topics.is_empty(), "{:?} is still moving", response.topics[0].name);
    Ok(())
}

async fn describe(survey: &Survey) -> Result<Layout> {
    let mut layout = Layout::new();
    for address in survey.addresses() {
        let request = DescribeLogDirsRequest::default().with_topics(None);
        for disk in survey.connect(address).call(DESCRIBE_LOG_DIRS_VERSION, request).await?.results
        {
            ensure!(disk.error_code == 0, "{} of {address} has failed by itself", disk.log_dir);
            for topic in &disk.topics {
                for replica in &topic.partitions {
                    let partition = Partition::new(&topic.name, replica.partition_index);
                    ensure!(!replica.is_future_key, "{partition} is moving to {}", disk.log_dir);
                    layout.insert((address.clone(), partition, disk.log_dir.to_string()));
                }
            }
        }
    }
    Ok(layout)
}
