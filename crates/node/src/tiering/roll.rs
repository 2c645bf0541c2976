//! Ties a broker's object store to its cluster's. Each broker leaves an empty object there as it starts.
//!
//! # Invariant
//!
//! A partition's first object goes only to a store that most of the brokers have reached, and each later one
//! only to a store that has the one before. So no records leave the disks for a mistyped prefix, a folder that
//! is not shared, or a bare mount point.

use std::sync::Arc;
use std::time::Duration;

use hawser_model::{MetadataLogId, NodeId};
use hawser_tiering::{Failure, Request, Response};

use super::bucket::Bucket;

const RETRY_AFTER: Duration = Duration::from_secs(2);

fn folder(cluster: MetadataLogId) -> String {
    format!("brokers/{cluster}/")
}

/// Once for each start, and never again: a store that has been swapped since must not pass.
pub async fn sign(bucket: Arc<Bucket>, cluster: MetadataLogId, own: NodeId) {
    let put = Request::Put { key: format!("{}{own}", folder(cluster)), parts: Vec::new() };
    while bucket.call(put.clone()).await.is_err() {
        tokio::time::sleep(RETRY_AFTER).await;
    }
}

pub async fn check(
    bucket: &Bucket,
    cluster: MetadataLogId,
    brokers: &[NodeId],
) -> Result<(), Failure> {
    let folder = folder(cluster);
    let list = Request::List { folder: folder.clone(), after: String::new(), most: usize::MAX };
    let Response::Keys(keys) = bucket.call(list).await? else { unreachable!("it was a listing") };
    let absent = brokers.iter().filter(|it| keys.binary_search(&format!("{folder}{it}")).is_err());
    let absent = Vec::from_iter(absent.map(NodeId::to_string));
    if 2 * absent.len() < brokers.len() {
        return Ok(());
    }
    Err(Failure::Unavailable(format!(
        "it shows no sign of these brokers: {}. See that `tiering.url` leads all brokers to one store, \
         and that it is mounted. If it has been emptied, restart them",
        absent.join(", ")
    )))
}
