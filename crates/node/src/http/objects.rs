//! The routes by which the command line looks into the object store, whose credentials only brokers have.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::{Path, State};
use axum::routing::{get, post};
use axum::{Json, Router};
use futures::future::try_join_all;
use hawser_model::metadata::{
    Cluster, Doubts, Loss, ManifestName, MirrorState, SourceTopicId, Tiered, Uploaded,
};
use hawser_model::{Offset, PartitionId, TopicId};
use hawser_tiering::{
    Command, Failure, FolderSummary, History, Reply, TopicDescription, object_key,
};

use super::{Http, Node, Refusal, refuse};
use crate::api::{self, CheckedObjects, Restore, RestorePlan, StoredHistory, StoredTopic};

/// One request checks objects at once up to either limit, which leaves the store room for consumers.
const MOST_CHECKED: u32 = 64;
const MOST_CHECKED_BYTES: u64 = 64 << 20;

pub fn routes() -> Router<Arc<Http>> {
    Router::new()
        .route(&api::meant_for(api::STORED_TOPICS, "{boot}"), get(topics))
        .route(&api::meant_for(api::STORED_HISTORIES, "{boot}"), get(histories))
        .route(&api::meant_for(api::CHECKED_OBJECTS, "{boot}"), get(check))
        .route(&api::meant_for(api::LATER_UPLOADS, "{boot}"), get(later_uploads))
        .route(&api::meant_for(api::RESTORES, "{boot}"), get(restores))
        .route(&api::meant_for(api::RESTORE_LOSS, "{boot}"), get(loss))
        .route(&api::meant_for(api::RESTORE_DOUBTS, "{boot}"), post(doubts))
        .route(&api::meant_for(api::STORE_CLAIM, "{boot}"), post(claim))
}

async fn claim(State(node): Node, Path(boot): Path<String>) -> Result<Json<bool>, Refusal> {
    node.ensure_is(Some(Path(boot)))?;
    node.tiering.claim().await.map(Json).map_err(refuse)
}

async fn metadata(node: &Http) -> Result<Cluster, Refusal> {
    node.status_collector
        .own_metadata()
        .await
        .ok_or_else(|| refuse("this broker is not responding"))
}

async fn topics(
    State(node): Node,
    Path(boot): Path<String>,
) -> Result<Json<Vec<StoredTopic>>, Refusal> {
    node.ensure_is(Some(Path(boot)))?;
    let Reply::Topics(mut topics) = node.tiering.ask(Command::Topics).await.map_err(refuse)? else {
        unreachable!("each command has its own reply")
    };
    let cluster = metadata(&node).await?;
    let own = cluster.metadata_log_id();
    topics.retain(|it| !cluster.dropped_folders().contains(&it.folder));
    let topics = topics.into_iter().map(
        |FolderSummary { folder: id, is_dropped, topic, bytes, greatest_time }| {
            let (TopicDescription { name, partitions, configs }, is_own) =
                (topic, Some(id.cluster) == own);
            let folder = hawser_tiering::topic_folder(id).trim_end_matches('/').to_owned();
            StoredTopic {
                folder,
                id: id.into(),
                is_own,
                is_deleted: is_dropped && cluster.folder_of(id.topic) != Some(id),
                name,
                partitions,
                configs,
                bytes,
                greatest_time,
            }
        },
    );
    Ok(Json(topics.collect()))
}

async fn histories(
    State(node): Node,
    Path((cluster, topic, partition, boot)): Path<(u64, u64, u32, String)>,
) -> Result<Json<(Vec<StoredHistory>, Vec<(ManifestName, String)>)>, Refusal> {
    node.ensure_is(Some(Path(boot)))?;
    let folder = SourceTopicId((cluster, topic)).into();
    let found = node.tiering.ask(Command::Histories { folder, partition }).await;
    let Reply::Histories { histories, unreadable } = found.map_err(refuse)? else {
        unreachable!("each command has its own reply")
    };
    let mut told = Vec::new();
    for History { uploaded, topic, other_configs, greatest_time, is_of_copy } in histories {
        let (manifest, TopicDescription { name: topic, partitions, configs }) =
            (uploaded.manifest, topic);
        let found = node.tiering.ask(Command::Withheld { manifest }).await;
        let Reply::Withheld(withheld) = found.map_err(refuse)? else {
            unreachable!("each command has its own reply")
        };
        let in_doubt = (!withheld.in_doubt.is_empty()).then(|| Loss {
            partition,
            offsets: Default::default(),
            transactions: withheld
                .in_doubt
                .into_iter()
                .map(|it| (it.producer, it.offsets))
                .collect(),
            why: "a transaction is in doubt, and may have lost records".into(),
            is_expired: false,
        });
        told.push(StoredHistory {
            manifest,
            topic,
            partitions,
            configs,
            other_configs,
            greatest_time,
            is_of_copy,
            in_doubt,
        });
    }
    Ok(Json((told, unreadable.into_iter().map(|it| (it, object_key(it))).collect())))
}

/// Refuses if it cannot tell, or if the metadata could not take up what there is.
async fn later_uploads(
    State(node): Node,
    Path((topic, index, boot)): Path<(u32, u32, String)>,
) -> Result<Json<Option<Uploaded>>, Refusal> {
    node.ensure_is(Some(Path(boot)))?;
    let (cluster, topic) = (metadata(&node).await?, TopicId::new(topic));
    let partition = cluster.partition(PartitionId { topic, index });
    let partition = partition.ok_or_else(|| refuse("this broker knows of no such partition"))?;
    let Some(folder) = cluster.folder_of(topic).filter(|_| partition.leader.is_none()) else {
        return Ok(Json(None));
    };
    node.tiering.ensure_shared().await.map_err(refuse)?;
    let found = node.tiering.ask(Command::Histories { folder, partition: index }).await;
    let Reply::Histories { histories, .. } = found.map_err(refuse)? else {
        unreachable!("each command has its own reply")
    };
    let known = partition.tiered.as_ref().map(|it| &it.uploaded);
    let passed = partition.skips.last().map(|it| it.to).max(known.map(|it| it.end));
    let passed = passed.unwrap_or_default().max(partition.start.offset);
    // If the metadata's manifest ends a history, any other was abandoned, or is a copy's.
    if histories.iter().any(|it| Some(it.uploaded.manifest) == known.map(|it| it.manifest))
        || histories.iter().all(|it| it.uploaded.end <= passed)
    {
        return Ok(Json(None));
    }
    let unfit = |why| {
        refuse(format!(
            "the store has records beyond offset {passed} that the controllers do not know of, but {why}. \
             `hawser restore TOPIC --as NAME` copies them"
        ))
    };
    let [History { uploaded, is_of_copy: false, .. }] = &histories[..] else {
        return Err(unfit("they may be of another history"));
    };
    let found = node.tiering.ask(Command::Withheld { manifest: uploaded.manifest }).await;
    let Reply::Withheld(withheld) = found.map_err(refuse)? else {
        unreachable!("each command has its own reply")
    };
    let hidden = Vec::from_iter(partition.written_off.iter().flat_map(|it| &it.hidden));
    if withheld.hidden.iter().any(|it| !hidden.contains(&it))
        || withheld.in_doubt.iter().any(|it| partition.transactions_in_doubt().all(|to| to != it))
    {
        return Err(unfit("a forgotten loss has torn transactions there"));
    }
    if cluster.feature_level() < Tiered::LEVEL {
        return Err(unfit("an election keeps those only from feature level 5 on"));
    }
    Ok(Json(Some(uploaded.clone())))
}

async fn restores(
    State(node): Node,
    Path(boot): Path<String>,
) -> Result<Json<Vec<Restore>>, Refusal> {
    node.ensure_is(Some(Path(boot)))?;
    let cluster = metadata(&node).await?;
    let restores = cluster.topics().filter_map(|topic| {
        let origin = topic.origin.as_ref()?;
        let mirror = cluster.mirror(&origin.mirror).filter(|it| {
            it.source.is_restore() && origin.is_promoted == (it.state == MirrorState::Promoted)
        })?;
        Some(Restore {
            mirror: mirror.clone(),
            source_id: origin.source_id,
            topic: topic.name.clone(),
            configs: topic.settings.overrides.clone(),
        })
    });
    Ok(Json(restores.collect()))
}

async fn doubts(
    State(node): Node,
    Path(boot): Path<String>,
    Json(RestorePlan { id, source, is_forked, given_up }): Json<RestorePlan>,
) -> Result<Json<BTreeMap<u32, Doubts>>, Refusal> {
    node.ensure_is(Some(Path(boot)))?;
    let given_up = given_up.into_iter().map(|(of, it)| (of.into(), it)).collect();
    let command = Command::Doubts { folder: id.into(), plan: source.into(), is_forked, given_up };
    let Reply::Doubts(doubts) = node.tiering.ask(command).await.map_err(refuse)? else {
        unreachable!("each command has its own reply")
    };
    Ok(Json(doubts))
}

async fn loss(
    State(node): Node,
    Path((mirror, partition, at, boot)): Path<(String, u32, u64, String)>,
) -> Result<Json<Option<Loss>>, Refusal> {
    node.ensure_is(Some(Path(boot)))?;
    let cluster = metadata(&node).await?;
    let manifest = cluster.mirror(&mirror).and_then(|it| *it.source.histories.get(&partition)?);
    let manifest = manifest.ok_or_else(|| refuse("no restore has that partition in its plan"))?;
    drop(cluster);
    node.tiering.ensure_shared().await.map_err(refuse)?;
    let found = node.tiering.ask(Command::Loss { manifest, at: Offset::new(at) }).await;
    let Reply::Loss(loss) = found.map_err(refuse)? else {
        unreachable!("each command has its own reply")
    };
    Ok(Json(loss))
}

async fn check(
    State(node): Node,
    Path((topic, index, offset, boot)): Path<(u32, u32, u64, String)>,
) -> Result<Json<Option<CheckedObjects>>, Refusal> {
    node.ensure_is(Some(Path(boot)))?;
    let cluster = metadata(&node).await?;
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
    let listed = match node.tiering.ask(list).await {
        Ok(Reply::Listed(listed)) => Vec::from_iter(listed.iter().map(|it| (it.end, it.bytes))),
        // Without a list, only the check finds out where the object ends.
        Err(Failure::NoManifest | Failure::Corrupt(_)) => vec![(manifest.end, 0)],
        outcome => return Err(refuse(outcome.expect_err("each command has its own reply"))),
    };
    let (mut checks, mut end, mut bytes) = (Vec::new(), at, 0);
    for (object_end, object_bytes) in listed {
        checks.push(node.tiering.ask(Command::Verify { manifest, at: end }));
        (end, bytes) = (object_end, object_bytes.saturating_add(bytes));
        if bytes >= MOST_CHECKED_BYTES {
            break;
        }
    }
    let (count, mut damage) = (checks.len() as u64, Vec::new());
    for reply in try_join_all(checks).await.map_err(refuse)? {
        let Reply::Verified { end: verified_end, damage: found } = reply else {
            unreachable!("each command has its own reply")
        };
        end = verified_end;
        damage.extend(found.map(|what| format!("before offset {end}, {what}")));
    }
    if !damage.is_empty() {
        node.tiering.ensure_shared().await.map_err(refuse)?;
    }
    let (uploaded_end, local_start) = (manifest.end, tiered.local_start);
    let checked = CheckedObjects { end, count, bytes, damage, uploaded_end, local_start };
    Ok(Json(Some(checked).filter(|_| count > 0)))
}
