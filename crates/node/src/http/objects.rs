//! The routes by which the command line looks into the object store, whose credentials only brokers have.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::routing::get;
use axum::{Extension, Json, Router};
use futures::future::try_join_all;
use hawser_access::Rights;
use hawser_model::metadata::SourceTopicId;
use hawser_model::{Offset, PartitionId, TopicId};
use hawser_tiering::{Command, FolderSummary, History, Reply, TopicDescription};

use super::{Http, Node, Refusal, forbid, refuse};
use crate::api::{self, CheckedObjects, StoredHistory, StoredTopic};

/// One request checks objects at once up to either limit, which leaves the store room for consumers.
const MOST_CHECKED: u32 = 64;
const MOST_CHECKED_BYTES: u64 = 64 << 20;

pub fn routes() -> Router<Arc<Http>> {
    Router::new()
        .route(&api::meant_for(api::STORED_TOPICS, "{boot}"), get(topics))
        .route(&api::meant_for(api::STORED_HISTORIES, "{boot}"), get(histories))
        .route(&api::meant_for(api::CHECKED_OBJECTS, "{boot}"), get(check))
}

/// The store may hold other clusters' topics, which no ACL covers.
fn admit(node: &Http, boot: String, rights: &Rights) -> Result<(), Refusal> {
    node.ensure_is(Some(Path(boot)))?;
    rights
        .are_unlimited()
        .then_some(())
        .ok_or_else(|| forbid("only a super user may restore topics"))
}

async fn topics(
    State(node): Node,
    Path(boot): Path<String>,
    Extension(rights): Extension<Rights>,
) -> Result<Json<Vec<StoredTopic>>, Refusal> {
    admit(&node, boot, &rights)?;
    let Reply::Topics(topics) = node.tiering.ask(Command::Topics).await.map_err(refuse)? else {
        unreachable!("each command has its own reply")
    };
    let own = node.status_collector.own_metadata().await.and_then(|it| it.metadata_log_id());
    let topics =
        topics.into_iter().map(|FolderSummary { folder: id, topic, bytes, greatest_time }| {
            let (TopicDescription { name, partitions, configs }, is_own) =
                (topic, Some(id.cluster) == own);
            let folder = hawser_tiering::topic_folder(id).trim_end_matches('/').to_owned();
            StoredTopic {
                folder,
                id: id.into(),
                is_own,
                name,
                partitions,
                configs,
                bytes,
                greatest_time,
            }
        });
    Ok(Json(topics.collect()))
}

/// The histories that can be restored, and how far damaged objects may reach beyond them.
async fn histories(
    State(node): Node,
    Path((cluster, topic, partition, boot)): Path<(u64, u64, u32, String)>,
    Extension(rights): Extension<Rights>,
) -> Result<Json<(Vec<StoredHistory>, Offset)>, Refusal> {
    admit(&node, boot, &rights)?;
    let folder = SourceTopicId((cluster, topic)).into();
    let (histories, named_end) = node.tiering.histories(folder, partition).await.map_err(refuse)?;
    let told = |History { uploaded, topic, greatest_time }| StoredHistory {
        manifest: uploaded.manifest,
        topic: topic.name,
        partitions: topic.partitions,
        configs: topic.configs,
        greatest_time,
    };
    Ok(Json((histories.into_iter().map(told).collect(), named_end)))
}

async fn check(
    State(node): Node,
    Path((topic, index, offset, boot)): Path<(u32, u32, u64, String)>,
) -> Result<Json<Option<CheckedObjects>>, Refusal> {
    node.ensure_is(Some(Path(boot)))?;
    let cluster = node.status_collector.own_metadata().await;
    let cluster = cluster.ok_or_else(|| refuse("this broker is not responding"))?;
    let partition = cluster.partition(PartitionId { topic: TopicId::new(topic), index });
    let Some(tiered) = partition.and_then(|it| it.tiered.clone()) else {
        return Ok(Json(None));
    };
    drop(cluster);
    let (manifest, at) = (tiered.uploaded.manifest, tiered.uploaded.start.max(Offset::new(offset)));
    if at >= manifest.end {
        return Ok(Json(None));
    }
    let list = Command::List { manifest, from: at, most: MOST_CHECKED };
    let Reply::Listed(listed) = node.tiering.ask(list).await.map_err(refuse)? else {
        unreachable!("each command has its own reply")
    };
    let (mut checks, mut end, mut bytes) = (Vec::new(), at, 0);
    for object in listed {
        checks.push(node.tiering.ask(Command::Verify { manifest, at: end }));
        (end, bytes) = (object.end, object.bytes.saturating_add(bytes));
        if bytes >= MOST_CHECKED_BYTES {
            break;
        }
    }
    let (count, mut damage) = (checks.len() as u64, Vec::new());
    for reply in try_join_all(checks).await.map_err(refuse)? {
        if let Reply::Verified { object, damage: Some(what) } = reply {
            damage.push(format!("before offset {}, {what}", object.end));
        }
    }
    let (uploaded_end, local_start) = (manifest.end, tiered.local_start);
    let checked = CheckedObjects { end, count, bytes, damage, uploaded_end, local_start };
    Ok(Json(Some(checked).filter(|_| count > 0)))
}
