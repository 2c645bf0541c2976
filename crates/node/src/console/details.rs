//! The routes for one topic's configs and records, and one group's members and lag.
//!
//! # Invariant
//!
//! Each takes the right that a Kafka client would need to learn the same.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::http::{StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use hawser_access::{Operation, Resource, Rights};
use hawser_model::NodeId;
use hawser_protocol::peer::status_query::{Answer, Question, Subject};

use super::Console;
use crate::api;

type Asker = (State<Arc<Console>>, Extension<Rights>);

pub fn routes() -> Router<Arc<Console>> {
    let configs = |asker, Path((broker, topic))| ask(asker, broker, Subject::Configs { topic });
    let members = |asker, Path((broker, group))| ask(asker, broker, Subject::Members { group });
    let records = |asker, uri: Uri, Path((broker, topic, partition, from))| {
        let before = uri.query().and_then(|it| it.strip_prefix("before=")?.parse().ok());
        ask(asker, broker, Subject::Records { topic, partition, from, before })
    };
    let record = |asker, Path((broker, topic, partition, offset))| {
        ask(asker, broker, Subject::Record { topic, partition, offset })
    };
    Router::new()
        .route(api::CONFIGS, get(configs))
        .route(api::MEMBERS, get(members))
        .route(api::RECORDS, get(records))
        .route(api::RECORD, get(record))
}

async fn ask((console, rights): Asker, broker: NodeId, subject: Subject) -> Response {
    console.details(&rights, broker, subject).await
}

impl Console {
    pub async fn details(&self, rights: &Rights, broker: NodeId, subject: Subject) -> Response {
        let (operation, resource) = match &subject {
            Subject::Configs { topic } => (Operation::DescribeConfigs, Resource::Topic(topic)),
            Subject::Members { group } | Subject::Lag { group } => {
                (Operation::Describe, Resource::Group(group))
            }
            Subject::Records { topic, .. } | Subject::Record { topic, .. } => {
                (Operation::Read, Resource::Topic(topic))
            }
        };
        if let Err(why) = rights.demand(operation, resource) {
            return (StatusCode::FORBIDDEN, why.message).into_response();
        }
        if !self.current_brokers().await.contains(&broker) {
            return (StatusCode::NOT_FOUND, format!("broker {broker} is not up")).into_response();
        }
        let asked = self.status_collector.ask([(broker, Question::Details(subject))]);
        let why = match asked.join_all().await.pop() {
            Some((_, Some(Answer::Details(json)))) => {
                let kind = (header::CONTENT_TYPE, "application/json");
                return ([kind, (header::CACHE_CONTROL, "no-store")], json).into_response();
            }
            Some((_, Some(Answer::Failed(why)))) => why,
            _ => format!("broker {broker} did not answer in time"),
        };
        (StatusCode::SERVICE_UNAVAILABLE, why).into_response()
    }
}
