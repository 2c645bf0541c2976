//! The routes by which the command line looks into the object store, whose credentials only brokers have.

use std::ops::Range;
use std::sync::Arc;

use axum::extract::{Path, State};
use axum::routing::get;
use axum::{Extension, Json, Router};
use hawser_access::Rights;
use hawser_model::Offset;
use hawser_model::metadata::SourceTopicId;
use hawser_tiering::{Command, Reply, TopicDescription};

use super::{Http, Node, Refusal, forbid, refuse};
use crate::api::{self, StoredTopic};

pub fn routes() -> Router<Arc<Http>> {
    Router::new()
        .route(&api::meant_for(api::STORED_TOPICS, "{boot}"), get(topics))
        .route(&api::meant_for(api::STORED_OFFSETS, "{boot}"), get(offsets))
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
    let topics = topics.into_iter().map(|(id, TopicDescription { name, partitions, configs })| {
        let folder = hawser_tiering::topic_folder(id).trim_end_matches('/').to_owned();
        StoredTopic { folder, id: id.into(), name, partitions, configs }
    });
    Ok(Json(topics.collect()))
}

async fn offsets(
    State(node): Node,
    Path((cluster, topic, partition, boot)): Path<(u64, u64, u32, String)>,
    Extension(rights): Extension<Rights>,
) -> Result<Json<Range<Offset>>, Refusal> {
    admit(&node, boot, &rights)?;
    let found = node.tiering.discover(SourceTopicId((cluster, topic)).into(), partition).await;
    Ok(Json(found.map_err(refuse)?.map(|it| it.start..it.end).unwrap_or_default()))
}
