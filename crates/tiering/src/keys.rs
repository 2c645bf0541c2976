//! Objects' keys: `CLUSTER/TOPIC-GENERATION/PARTITION/END-START-HEAD_BYTES-CHECKSUM`. The spare copy of an
//! object's head has `.head` added to that.
//!
//! # Invariant
//!
//! A key and a [`ManifestName`] each give the other, and a partition's keys sort by end offset.

use hawser_model::metadata::{ManifestName, TopicFolder};
use hawser_model::{MetadataLogId, Nonce, Offset, TopicId};

const SPARE_SUFFIX: &str = ".head";

pub fn topic_folder(TopicFolder { cluster, topic, generation }: TopicFolder) -> String {
    format!("{cluster}/{topic}-{generation}/")
}

/// Others may keep their own folders beside those of clusters.
pub fn is_cluster_folder(folder: &str) -> bool {
    let id = u64::from_str_radix(folder.trim_end_matches('/'), 16);
    id.is_ok_and(|it| format!("{}/", MetadataLogId::new(it)) == folder)
}

/// Where a cluster's brokers show that they share the store.
pub fn signs_folder(cluster: MetadataLogId) -> String {
    format!("brokers/{cluster}/")
}

/// An empty object, which says that the cluster has been started from copies or backups of its disks. Its
/// partitions' folders may then hold several histories.
pub fn fork_mark(cluster: MetadataLogId) -> String {
    signs_folder(cluster) + "forked"
}

/// The same, and also that what this process writes may not be the original cluster's doing. The marks of one
/// `line` of processes are removed together.
pub fn copy_mark(cluster: MetadataLogId, boot: Nonce, line: Nonce) -> String {
    format!("{}.{boot}.{line}", fork_mark(cluster))
}

/// With a process after it, an empty object which says that the cluster has given the folder up. It outlasts a
/// cluster that is lost, or goes back to a backup, before its purge is done.
pub fn drop_mark(TopicFolder { cluster, topic, generation }: TopicFolder) -> String {
    format!("{}dropped.{topic}-{generation}.", signs_folder(cluster))
}

pub fn partition_folder(folder: TopicFolder, partition: u32) -> String {
    format!("{}{partition}/", topic_folder(folder))
}

pub fn object_key(name: ManifestName) -> String {
    let ManifestName { folder, partition, end, start, head_bytes, checksum } = name;
    let folder = partition_folder(folder, partition);
    format!("{folder}{:020}-{:020}-{head_bytes}-{checksum:016x}", end.get(), start.get())
}

pub fn spare_key(name: ManifestName) -> String {
    object_key(name) + SPARE_SUFFIX
}

/// The key under which a folder store stages a write is the object's, with `#` and a number. A crash leaves it.
pub fn unstaged(key: &str) -> &str {
    key.rsplit_once('#').filter(|(_, it)| it.parse::<u64>().is_ok()).map_or(key, |(key, _)| key)
}

/// Takes either key. `None` for one that Hawser did not make.
pub fn parse(key: &str) -> Option<ManifestName> {
    let key = key.strip_suffix(SPARE_SUFFIX).unwrap_or(key);
    let mut parts = key.split(['/', '-']);
    let mut next = |radix| u64::from_str_radix(parts.next()?, radix).ok();
    let name = ManifestName {
        folder: TopicFolder {
            cluster: MetadataLogId::new(next(16)?),
            topic: TopicId::new(next(10)? as u32),
            generation: next(10)? as u32,
        },
        partition: next(10)? as u32,
        end: Offset::new(next(10)?),
        start: Offset::new(next(10)?),
        head_bytes: next(10)? as u32,
        checksum: next(16)?,
    };
    (name.head_bytes > 0 && object_key(name) == key).then_some(name)
}
