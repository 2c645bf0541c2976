//! Finds out where a topic's replicas are.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use kafka_protocol::messages::{BrokerId, DescribeLogDirsRequest};

use crate::admin::persist;
use crate::generator::Shared;
use crate::wire::Connection;

const TIMEOUT: Duration = Duration::from_secs(10);

/// A partition, and the broker and disk of one of its replicas.
pub type Placed = (u32, BrokerId, String);

/// The replicas on the brokers and disks that work.
pub fn replicas(fleet: &Shared) -> Result<BTreeSet<Placed>> {
    let mut found = BTreeSet::new();
    for (broker, address) in persist(|| fleet.admin.layout(&fleet.topic))?.brokers {
        let request = DescribeLogDirsRequest::default().with_topics(None);
        for disk in Connection::open(address, TIMEOUT)?.call(&request)?.results {
            let ours = disk.topics.iter().filter(|it| it.name == fleet.topic);
            let indexes = ours.flat_map(|it| &it.partitions).map(|it| it.partition_index);
            found.extend(indexes.map(|it| (it.cast_unsigned(), broker, disk.log_dir.to_string())));
        }
    }
    Ok(found)
}
