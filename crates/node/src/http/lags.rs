//! The routes that say why a group lags, for the console and for `hawser group` and `hawser transaction`.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::response::Response;
use axum::routing::get;
use axum::{Extension, Json, Router};
use hawser_access::Rights;
use hawser_model::NodeId;
use hawser_protocol::peer::status_query::Subject;
use serde::Deserialize;

use super::{Addressee, Http, Node, Refusal};
use crate::api::{self, TransactionsReport};

#[derive(Deserialize)]
struct Place {
    broker: NodeId,
    group: String,
    boot: Option<String>,
}

pub fn routes() -> Router<Arc<Http>> {
    Router::new()
        .route(api::GROUP_LAG, get(group))
        .route(&api::meant_for(api::GROUP_LAG, "{boot}"), get(group))
        .route(api::TRANSACTIONS, get(transactions))
        .route(&api::meant_for(api::TRANSACTIONS, "{boot}"), get(transactions))
}

async fn group(
    State(node): Node,
    Extension(rights): Extension<Rights>,
    Path(Place { broker, group, boot }): Path<Place>,
) -> Result<Response, Refusal> {
    node.ensure_is(boot.map(Path))?;
    Ok(node.console.details(&rights, broker, Subject::Lag { group }).await)
}

async fn transactions(
    State(node): Node,
    Extension(rights): Extension<Rights>,
    addressee: Addressee,
) -> Result<Json<TransactionsReport>, Refusal> {
    node.ensure_is(addressee)?;
    Ok(Json(node.console.transactions(&rights).await))
}
