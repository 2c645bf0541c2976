//! The routes by which the command line creates mirrors and follows them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::extract::{Path, State};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use hawser_access::Operation::{Alter, Describe};
use hawser_access::audit::Author;
use hawser_access::{Resource, Rights};
use hawser_mirror::endings::Endings;
use hawser_mirror::history::{Digests, Wanted};
use hawser_mirror::progress::Report;
use hawser_mirror::survey::Survey;
use hawser_model::metadata::Source;

use super::{Addressee, Http, Node, Refusal, ensure_awaited, forbid, refuse};
use crate::api::{self, MirrorPlan, NewMirror};
use crate::mirrors::Mirrors;
use crate::relay::Line;

pub fn routes() -> Router<Arc<Http>> {
    Router::new()
        .route(api::MIRRORS, get(reports))
        .route(&api::meant_for(api::MIRRORS, "{boot}"), get(reports))
        .route(&api::meant_for(api::MIRROR_SOURCE, "{boot}"), get(survey_source::<false>))
        .route(&api::meant_for(api::MIRROR_SOURCE_IN_FULL, "{boot}"), get(survey_source::<true>))
        .route(&api::meant_for(api::MIRROR_DIGESTS, "{boot}"), post(digests))
        .route(&api::meant_for(api::NEW_MIRROR, "{boot}"), post(create))
        .route(&api::meant_for(api::MIRROR_COMPARISON, "{boot}"), post(compare))
        .route(&api::meant_for(api::MIRROR_CUTS, "{boot}"), post(record_cuts))
        .route(&api::meant_for(api::MIRROR_ENDINGS, "{boot}"), get(endings))
}

fn mirrors(node: &Http, addressee: Addressee) -> Result<&Arc<Mirrors>, Refusal> {
    node.ensure_is(addressee)?;
    node.broker().map(|_| node.mirrors.as_ref().expect("every broker runs mirrors"))
}

fn answer<T>(outcome: anyhow::Result<T>) -> Result<Json<T>, Refusal> {
    outcome.map(Json).map_err(|why| refuse(format!("{why:#}")))
}

/// A mirror reads its source with rights of its own. It names topics and groups only to those who may run it, or
/// may describe them all.
fn may_see<'a>(
    rights: &Rights,
    topics: impl Iterator<Item = &'a String>,
    groups: impl Iterator<Item = &'a String>,
) -> bool {
    let mut named =
        topics.map(|it| Resource::Topic(it)).chain(groups.map(|it| Resource::Group(it)));
    rights.allows(Alter, Resource::Cluster) || named.all(|it| rights.allows(Describe, it))
}

async fn reports(
    State(node): Node,
    addressee: Addressee,
    Extension(rights): Extension<Rights>,
) -> Result<Json<Vec<Report>>, Refusal> {
    let mut reports = answer(mirrors(&node, addressee)?.reports().await)?;
    for it in reports.iter_mut() {
        if !may_see(&rights, it.topics.keys().chain(it.forks.keys()), it.moved.keys()) {
            (it.topics, it.equal, it.moved, it.forks, it.closed, it.tails) = Default::default();
            it.lacking.clear();
        }
        // They may name anything of the source's.
        if !rights.allows(Alter, Resource::Cluster) {
            it.troubles.clear();
            it.about.iter_mut().for_each(|it| it.findings = Default::default());
        }
    }
    Ok(reports)
}

async fn survey_source<const IS_FULL: bool>(
    State(node): Node,
    Path((name, boot)): Path<(String, String)>,
    Extension(rights): Extension<Rights>,
    Extension(author): Extension<Author>,
) -> Result<Json<Survey>, Refusal> {
    let survey = answer(mirrors(&node, Some(Path(boot)))?.survey_source(name, IS_FULL).await)?;
    let needed =
        "this takes Alter on the cluster, or Describe on each of the mirror's topics and groups";
    may_see(
        &rights,
        survey.topics.keys(),
        survey.groups.keys().chain(&survey.pending).chain(survey.unserved_groups.keys()),
    )
    .then_some(survey)
    .ok_or_else(|| forbid(author.is_denied(needed)))
}

async fn create(
    State(node): Node,
    addressee: Addressee,
    Extension(author): Extension<Author>,
    Extension(line): Extension<Line>,
    Json(new): Json<NewMirror>,
) -> Result<Json<MirrorPlan>, Refusal> {
    if !new.is_plan {
        ensure_awaited(&line).await?;
        author.asks_to(format_args!("create the mirror {:?}", new.name));
    }
    answer(mirrors(&node, addressee)?.create(new).await)
}

async fn digests(
    State(node): Node,
    addressee: Addressee,
    Extension(rights): Extension<Rights>,
    Extension(author): Extension<Author>,
    Json((source, wanted)): Json<(Source, Vec<Wanted>)>,
) -> Result<Json<Vec<Option<Digests>>>, Refusal> {
    if !rights.are_unlimited() {
        return Err(forbid(author.is_denied("only a super user may reverse a failover")));
    }
    answer(mirrors(&node, addressee)?.digests(source, wanted).await)
}

async fn compare(
    State(node): Node,
    addressee: Addressee,
    Json(topics): Json<BTreeSet<String>>,
) -> Result<Json<()>, Refusal> {
    mirrors(&node, addressee).map(|it| it.doubt(&topics)).map(Json)
}

async fn record_cuts(
    State(node): Node,
    addressee: Addressee,
    Json(name): Json<String>,
) -> Result<Json<()>, Refusal> {
    answer(mirrors(&node, addressee)?.record_cuts(name).await)
}

async fn endings(
    State(node): Node,
    Path((name, boot)): Path<(String, String)>,
) -> Result<Json<BTreeMap<String, BTreeMap<u32, Endings>>>, Refusal> {
    answer(mirrors(&node, Some(Path(boot)))?.endings(name).await)
}
