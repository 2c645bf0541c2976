//! The routes that find topics which the overview has no room for.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use hawser_protocol::peer::status_query::{Answer, Question, TopicSearch};
use serde_json::json;

use super::Console;
use crate::api;

/// Kafka's limit.
const LONGEST_NAME_BYTES: usize = 249;

pub fn routes() -> Router<Arc<Console>> {
    let by_id = |console, Path(id)| find(console, TopicSearch::Id(id));
    let by_text = |console, Path(text)| find(console, TopicSearch::Text(text));
    Router::new().route(api::TOPIC, get(by_id)).route(api::TOPIC_SEARCH, get(by_text))
}

async fn find(State(console): State<Arc<Console>>, search: TopicSearch) -> Response {
    if matches!(&search, TopicSearch::Text(text) if text.len() > LONGEST_NAME_BYTES) {
        return (StatusCode::BAD_REQUEST, "no topic's name is that long").into_response();
    }
    match console.status_collector.ask_controllers(Question::Topics(search)).await {
        Some(Answer::Topics { topics, left_out }) => {
            Json(json!({ "topics": topics, "left_out": left_out })).into_response()
        }
        _ => (StatusCode::SERVICE_UNAVAILABLE, "no controller answered in time").into_response(),
    }
}
