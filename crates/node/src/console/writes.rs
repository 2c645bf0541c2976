//! Where the time of writes goes: on each broker over the last minute, and on one second by second.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use hawser_model::NodeId;
use hawser_protocol::peer::status_query::{Answer, Question, SecondStats};
use serde::Serialize;

use super::Console;
use super::packed::Packed;
use super::traffic::{Point, add_to};
use crate::status_query::RECORDED_SECONDS;
use crate::{api, clock};

const COMPARED_SECONDS: u32 = 60;

#[derive(Serialize)]
struct Period {
    #[serde(flatten)]
    traffic: Point,
    /// The mean of each stage. `None` without a write, and empty from an earlier release.
    stage_micros: Vec<Option<u64>>,
    stall_micros: u64,
}

impl Period {
    fn of(stats: &SecondStats) -> Self {
        let means = stats.stages.iter().map(|(count, micros)| micros.checked_div(*count));
        Self {
            traffic: Point::of(stats),
            stage_micros: means.collect(),
            stall_micros: stats.stall_micros,
        }
    }

    /// Its traffic is the mean for a second.
    fn of_all(seconds: &[SecondStats]) -> Self {
        let mut sum = SecondStats::default();
        seconds.iter().for_each(|it| add_to(&mut sum, it));
        for rate in [&mut sum.records_in, &mut sum.bytes_in, &mut sum.bytes_out] {
            *rate /= seconds.len().max(1) as u64;
        }
        Self::of(&sum)
    }
}

pub fn routes() -> Router<Arc<Console>> {
    Router::new().route(api::WRITES, get(side_by_side)).route(api::BROKER_HISTORY, get(history))
}

async fn side_by_side(State(console): State<Arc<Console>>, request: HeaderMap) -> Response {
    let report = async {
        let question = |id| (id, Question::BrokerStats { seconds: COMPARED_SECONDS });
        let questions = console.current_brokers().await.into_iter().map(question);
        let answers = console.status_collector.ask(questions).join_all().await.into_iter();
        Packed::new(&BTreeMap::from_iter(answers.filter_map(|answer| match answer {
            (id, Some(Answer::BrokerStats(stats))) => Some((id, Period::of_all(&stats.seconds))),
            _ => None,
        })))
    };
    console.writes.get(report).await.respond_to(&request)
}

async fn history(State(console): State<Arc<Console>>, Path(broker): Path<NodeId>) -> Response {
    if !console.current_brokers().await.contains(&broker) {
        return (StatusCode::NOT_FOUND, format!("broker {broker} is not up")).into_response();
    }
    let question = Question::BrokerStats { seconds: RECORDED_SECONDS };
    let Some((_, Some(Answer::BrokerStats(mut stats)))) =
        console.status_collector.ask([(broker, question)]).join_all().await.pop()
    else {
        let why = format!("broker {broker} did not answer in time");
        return (StatusCode::SERVICE_UNAVAILABLE, why).into_response();
    };
    let ahead_seconds = (stats.now.get() - clock::now().wall.get()) / 1000;
    stats.seconds.iter_mut().for_each(|it| it.end -= ahead_seconds);
    Json(Vec::from_iter(stats.seconds.iter().map(Period::of))).into_response()
}
