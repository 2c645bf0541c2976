//! Tells the store which folders the cluster has given up, ahead of their purges.
//!
//! # Invariant
//!
//! A store that has an upload or a part of a purge also has the [`drop_mark`] of each folder that its broker knew to be
//! given up, until that is empty. A mark deletes nothing: it only keeps a restore from taking the folder by its name.

use futures::{StreamExt, TryStreamExt, stream};
use hawser_model::Nonce;
use hawser_model::metadata::{Cluster, TopicFolder};
use hawser_tiering::{Command, Failure, Request, drop_mark, topic_folder};

use super::bucket::Bucket;
use super::roll::Signs;

const MARKS_AT_ONCE: usize = 16;

/// What the metadata said when a command was given.
pub struct Dropped {
    all: Vec<TopicFolder>,
    /// The folder that the command empties, or writes to: a backup may have brought its topic back.
    settled: Option<TopicFolder>,
}

fn marks(signs: &Signs, folder: TopicFolder) -> impl Iterator<Item = &String> {
    let start = drop_mark(folder);
    let later = &signs.keys[signs.keys.partition_point(|it| *it < start)..];
    later.iter().take_while(move |it| it.starts_with(&start))
}

impl Dropped {
    pub fn of(cluster: &Cluster, command: &Command) -> Self {
        let settled = match command {
            Command::Write(it) => Some(it.folder),
            Command::Purge { folder } => Some(*folder),
            _ => None,
        };
        Self { all: cluster.dropped_folders().to_vec(), settled }
    }

    pub async fn mark(&self, bucket: &Bucket, signs: &Signs, boot: Nonce) -> Result<(), Failure> {
        let mut due = self.all.clone();
        due.retain(|&it| marks(signs, it).next().is_none());
        let Some(first) = due.first() else { return Ok(()) };
        let mut present = bucket.folders(format!("{}/", first.cluster)).await?;
        present.sort_unstable();
        due.retain(|&it| present.binary_search(&topic_folder(it)).is_ok());
        let puts = stream::iter(due).map(|it| bucket.mark(format!("{}{boot}", drop_mark(it))));
        Ok(puts.buffer_unordered(MARKS_AT_ONCE).try_collect().await?)
    }

    /// For a command that has succeeded, with the signs from before it. A mark that was made meanwhile may know more.
    pub async fn unmark(&self, bucket: &Bucket, signs: &Signs) {
        let keys = Vec::from_iter(self.settled.iter().flat_map(|&it| marks(signs, it)).cloned());
        if !keys.is_empty() {
            // The next upload, or the second purge, tries again.
            _ = bucket.call(Request::Delete { keys }).await;
        }
    }
}
