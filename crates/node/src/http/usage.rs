//! The routes that say who causes the load, for the console and for `hawser top`.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};

use super::{Http, Node, Refusal};
use crate::api::{self, UsageReport};

pub fn routes() -> Router<Arc<Http>> {
    [api::USAGE, api::TOPIC_USAGE].into_iter().fold(Router::new(), |routes, path| {
        routes.route(path, get(usage)).route(&api::meant_for(path, "{boot}"), get(usage))
    })
}

async fn usage(
    State(node): Node,
    Path(mut parts): Path<BTreeMap<String, String>>,
) -> Result<Json<UsageReport>, Refusal> {
    node.ensure_is(parts.remove("boot").map(Path))?;
    let silence = || {
        (StatusCode::SERVICE_UNAVAILABLE, "no controller has said which brokers are up".to_owned())
    };
    node.console.usage(parts.remove("topic")).await.map(Json).ok_or_else(silence)
}
