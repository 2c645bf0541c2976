//! The routes by which the command line creates mirrors and follows them.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use hawser_access::Rights;
use hawser_access::audit::Author;
use hawser_mirror::progress::Report;
use hawser_mirror::survey::Survey;

use super::{Addressee, Http, Node, Refusal, forbid, refuse};
use crate::api::{self, MirrorPlan, NewMirror};
use crate::mirrors::Mirrors;

pub fn routes() -> Router<Arc<Http>> {
    Router::new()
        .route(api::MIRRORS, get(reports))
        .route(&api::meant_for(api::MIRRORS, "{boot}"), get(reports))
        .route(&api::meant_for(api::MIRROR_SOURCE, "{boot}"), get(survey_source))
        .route(&api::meant_for(api::NEW_MIRROR, "{boot}"), post(create))
}

fn mirrors(node: &Http, addressee: Addressee) -> Result<&Arc<Mirrors>, Refusal> {
    node.ensure_is(addressee)?;
    node.broker().map(|_| node.mirrors.as_ref().expect("every broker runs mirrors"))
}

fn answer<T>(outcome: anyhow::Result<T>) -> Result<Json<T>, Refusal> {
    outcome.map(Json).map_err(|why| refuse(format!("{why:#}")))
}

async fn reports(State(node): Node, addressee: Addressee) -> Result<Json<Vec<Report>>, Refusal> {
    answer(mirrors(&node, addressee)?.reports().await)
}

async fn survey_source(
    State(node): Node,
    Path((name, boot)): Path<(String, String)>,
) -> Result<Json<Survey>, Refusal> {
    answer(mirrors(&node, Some(Path(boot)))?.survey_source(name).await)
}

async fn create(
    State(node): Node,
    addressee: Addressee,
    Extension(rights): Extension<Rights>,
    Extension(author): Extension<Author>,
    Json(new): Json<NewMirror>,
) -> Result<Json<MirrorPlan>, Refusal> {
    if !rights.are_unlimited() {
        return Err(forbid(author.is_denied("only a super user may create a mirror")));
    }
    if !new.is_plan {
        author.asks_to(format_args!("create the mirror {:?}", new.name));
    }
    answer(mirrors(&node, addressee)?.create(new).await)
}
