//! Ties a broker's object store to its cluster's. Each broker leaves an empty object there when it first starts.
//!
//! # Invariant
//!
//! A partition's first object goes only to a store that most of the brokers have reached, and that has some of
//! the cluster's earlier uploads. Each later one goes only to a store that has the one before. So no records leave
//! the disks for a mistyped prefix, a folder that is not shared, or a bare mount point.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hawser_model::metadata::{Cluster, ManifestName};
use hawser_model::{MetadataLogId, NodeId};
use hawser_tiering::{Failure, Request, Response, StoreError, object_key};
use tokio::fs;
use tokio::io::AsyncWriteExt;
use tokio::time::timeout;

use super::bucket::Bucket;
use crate::config::Config;

/// The file on each disk that says in which store its broker has left its sign.
const RECEIPT: &str = "object-store";
const DISK_PATIENCE: Duration = Duration::from_secs(30);
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// Earlier uploads are looked for in this many partitions of each of this many topics, on the broker's thread.
const SAMPLED: usize = 32;

/// What the cluster's own store is known by.
pub struct Signs {
    brokers: Vec<NodeId>,
    keys: Vec<String>,
}

impl Signs {
    pub fn of(cluster: &Cluster, expired: Option<ManifestName>) -> Self {
        let topics = cluster.topics().filter(|it| it.is_tiered()).take(SAMPLED);
        let pointers = topics
            .filter_map(|it| it.partitions.iter().take(SAMPLED).find_map(|it| it.tiered.as_ref()));
        let names = pointers.map(|it| it.uploaded.manifest);
        Self {
            brokers: cluster.brokers().filter(|it| it.has_object_store).map(|it| it.id).collect(),
            keys: names.filter(|&it| Some(it) != expired).map(object_key).collect(),
        }
    }

    pub async fn check(&self, bucket: &Bucket, cluster: MetadataLogId) -> Result<(), Failure> {
        check_brokers(bucket, cluster, &self.brokers).await?;
        for key in &self.keys {
            match bucket.call(Request::Get { key: key.clone(), range: 0..1 }).await {
                Err(StoreError::NotFound) => {}
                outcome => return Ok(outcome.map(drop)?),
            }
        }
        let Some(key) = self.keys.first() else { return Ok(()) };
        Err(Failure::Unavailable(format!(
            "it lacks this cluster's earlier uploads, such as {key}. See that `tiering.url` is right, \
             and that it is mounted. If they are lost, delete their topics"
        )))
    }
}

fn folder(cluster: MetadataLogId) -> String {
    format!("brokers/{cluster}/")
}

#[derive(Clone)]
pub struct Signer {
    own: NodeId,
    url: String,
    receipts: Vec<PathBuf>,
}

impl Signer {
    pub fn of(config: &Config) -> Self {
        let receipts = config.disks.iter().map(|it| it.join(RECEIPT)).collect();
        Self { own: config.id, url: config.tiering.url.clone().unwrap_or_default(), receipts }
    }

    /// Once for each `tiering.url`, and never again: whatever has taken the store's place since must not pass.
    pub async fn sign(self, bucket: Arc<Bucket>, cluster: MetadataLogId) {
        let Self { own, url, receipts } = self;
        let receipt = format!("{cluster} {url}\n");
        let found = join_all(receipts.iter().map(|it| timeout(DISK_PATIENCE, fs::read(it)))).await;
        let has_signed = found.iter().flatten().flatten().any(|it| it == receipt.as_bytes());
        let put = Request::Put { key: format!("{}{own}", folder(cluster)), parts: Vec::new() };
        while !has_signed && bucket.call(put.clone()).await.is_err() {
            tokio::time::sleep(RETRY_AFTER).await;
        }
        // Any one disk's will do.
        let keep = async |path| {
            let mut file =
                fs::OpenOptions::new().write(true).create(true).truncate(false).open(path).await?;
            file.write_all(receipt.as_bytes()).await?;
            file.set_len(receipt.len() as u64).await?;
            file.sync_all().await
        };
        join_all(receipts.into_iter().map(keep)).await;
    }
}

async fn check_brokers(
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
         and that it is mounted. If it is right, but new or emptied, delete the file `{RECEIPT}` \
         from their disks and restart them",
        absent.join(", ")
    )))
}
