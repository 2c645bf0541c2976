//! Purges once more what a change of stores brings back: the copy from the old store has the objects of topics that
//! were deleted meanwhile.
//!
//! # Invariant
//!
//! Only a folder that this cluster has purged before, and that its metadata does not use, is purged again. And only
//! for a week after a broker has changed stores, so objects that an operator puts back at any other time stay.

use std::time::Duration;

use hawser_model::metadata::{Cluster, Tiered, TopicFolder};
use hawser_model::{MetadataLogId, TopicId};
use hawser_tiering::{Command, Failure, Request, topic_folder};

use super::{Running, Tiering};

pub const LOOK_EVERY: Duration = Duration::from_secs(20);
const LOOK_FOR: Duration = Duration::from_secs(7 * 24 * 3600);

/// Not among the signs, which every upload lists.
fn marks_folder(cluster: MetadataLogId) -> String {
    format!("brokers/{cluster}.changes/")
}

/// An empty object, which a broker leaves in the store to which it has changed.
pub fn move_mark(cluster: MetadataLogId) -> String {
    marks_folder(cluster) + "stores.moved"
}

/// An empty object, which says that the folder has been purged.
pub fn purge_mark(TopicFolder { cluster, topic, generation }: TopicFolder) -> String {
    format!("{}{topic}-{generation}.purged", marks_folder(cluster))
}

fn parse(cluster: MetadataLogId, key: &str) -> Option<TopicFolder> {
    let (topic, generation) = key.rsplit_once('/')?.1.strip_suffix(".purged")?.split_once('-')?;
    Some(TopicFolder {
        cluster,
        topic: TopicId::new(topic.parse().ok()?),
        generation: generation.parse().ok()?,
    })
}

pub async fn purge(tiering: &Tiering, running: &Running, cluster: Cluster) -> Result<(), Failure> {
    // At an earlier level, a new topic may be given a purged one's folder.
    let id = cluster.metadata_log_id().filter(|_| cluster.feature_level() >= Tiered::LEVEL);
    let Some(id) = id else { return Ok(()) };
    let (marks, moved) = (running.bucket.list(marks_folder(id)).await?, move_mark(id));
    if !marks.contains(&moved) || running.bucket.age_of(&moved).await? > LOOK_FOR {
        return Ok(());
    }
    let present = running.bucket.folders(format!("{id}/")).await?;
    for folder in marks.iter().filter_map(|it| parse(id, it)) {
        if !present.contains(&topic_folder(folder)) {
            continue;
        }
        running.call_owners().await?;
        if cluster.folder_of(folder.topic) == Some(folder) {
            // A backup has brought its topic back.
            running.bucket.call(Request::Delete { keys: vec![purge_mark(folder)] }).await?;
        } else {
            tiering.ask(Command::Purge { folder }).await?;
        }
    }
    Ok(())
}
