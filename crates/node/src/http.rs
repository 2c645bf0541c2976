//! The HTTP interface. It answers from the moment that the process starts.

mod browsers;
mod guard;
mod lags;
mod listener;
mod login;
mod mirrors;
mod needs;
mod objects;
mod strangers;
mod usage;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use hawser_access::Rights;
use hawser_access::audit::Author;
use hawser_model::Nonce;
use hawser_protocol::peer::admin;
use hawser_storage::Owner;
use hawser_storage::fs::Fault;
use tokio::runtime::Handle;

pub use self::guard::Guard;
pub use self::listener::{serve, take_visits};
use crate::api::{self, DiskToOpen, Health, Injection, Phase};
use crate::console::Console;
use crate::controller_store::ControllerStore;
use crate::disks::Disks;
use crate::disks::folders::Folders;
use crate::lifecycle::Lifecycle;
use crate::metrics::{Metrics, plain};
use crate::mirrors::Mirrors;
use crate::process;
use crate::relay::{Line, Relay};
use crate::status_query::StatusCollector;
use crate::tiering::Tiering;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// The content type of the metrics for a browser or an old scraper.
const PLAIN_METRICS: &str = "text/plain; version=0.0.4; charset=utf-8";
/// Time for the HTTP response to leave before a simulated power cut kills the process.
const EXIT_DELAY: Duration = Duration::from_millis(5);

pub struct Http {
    pub owner: Owner,
    /// The `boot` of this node's broker.
    pub boot: Nonce,
    pub lifecycle: Lifecycle,
    pub metrics: Arc<Metrics>,
    pub folders: Arc<Folders>,
    pub store: Option<Arc<ControllerStore>>,
    pub broker: Option<(Arc<Relay>, Arc<Disks>)>,
    pub mirrors: Option<Arc<Mirrors>>,
    pub status_collector: Arc<StatusCollector>,
    pub console: Arc<Console>,
    pub helpers: Handle,
    pub tiering: Tiering,
}

type Node = State<Arc<Http>>;
/// The process that a request is meant for, if it says.
type Addressee = Option<Path<String>>;
type Refusal = (StatusCode, String);

fn forbid(why: impl Into<String>) -> Refusal {
    (StatusCode::FORBIDDEN, why.into())
}

fn out_of_touch() -> Refusal {
    let why = "this node is out of touch with the cluster, so it serves only the admin";
    (StatusCode::SERVICE_UNAVAILABLE, why.to_owned())
}

impl Http {
    /// Every POST must have a JSON body, which a browser does not send across origins without our
    /// consent.
    pub fn routes(self) -> Router {
        Router::new()
            .route(api::METRICS, get(metrics))
            .route(api::HEALTH, get(health))
            .route(api::READY, get(ready))
            .route(api::ADMIN, post(ask))
            .route(api::DISKS, post(open_disk))
            .route(&api::meant_for(api::ADMIN, "{boot}"), post(ask))
            .route(&api::meant_for(api::DISKS, "{boot}"), post(open_disk))
            .route(api::FAULT, post(inject))
            .route(api::POWER_CUT, post(cut_power))
            .merge(lags::routes())
            .merge(mirrors::routes())
            .merge(objects::routes())
            .merge(usage::routes())
            .with_state(Arc::new(self))
    }

    fn ensure_is(&self, addressee: Addressee) -> Result<(), Refusal> {
        if addressee.is_some_and(|Path(boot)| boot != self.boot.to_string()) {
            let Owner { cluster, node } = &self.owner;
            let why = format!(
                "this is node {node} of the cluster {cluster:?}, and not the process that the \
                 command first reached at this address, so nothing was done. Unless that broker has just \
                 restarted, give --bootstrap an address that leads to one broker"
            );
            return Err((StatusCode::MISDIRECTED_REQUEST, why));
        }
        Ok(())
    }

    fn broker(&self) -> Result<&(Arc<Relay>, Arc<Disks>), Refusal> {
        self.broker.as_ref().ok_or_else(|| refuse("this node is only a controller; ask a broker"))
    }
}

fn refuse(reason: impl std::fmt::Display) -> Refusal {
    (StatusCode::BAD_REQUEST, reason.to_string())
}

async fn metrics(
    State(node): Node,
    limit: Option<Extension<guard::OwnStateOnly>>,
    headers: HeaderMap,
) -> impl IntoResponse {
    node.metrics.ready.set(node.lifecycle.state().is_ready().into());
    let accepted = headers.get(header::ACCEPT).and_then(|value| value.to_str().ok());
    let is_open = accepted.is_some_and(|formats| formats.contains("openmetrics"));
    let format = if is_open { OPEN_METRICS } else { PLAIN_METRICS };
    let thread = node.status_collector.thread.clone();
    let text = thread.spawn(async move {
        let status_collector = &node.status_collector;
        let (broker_metrics, lags, overview, cluster) = tokio::join!(
            status_collector.own_broker_metrics(),
            status_collector.own_lags(),
            status_collector.own_overview(),
            status_collector.own_metadata()
        );
        let mirrors = node.mirrors.as_ref().map(|it| it.lags()).unwrap_or_default();
        let text = match limit {
            None => node.metrics.text(broker_metrics, lags, overview, mirrors, cluster.as_ref()),
            Some(_) => node.metrics.text(
                broker_metrics,
                Default::default(),
                None,
                Default::default(),
                None,
            ),
        };
        if is_open { text } else { plain::from_open_metrics(&text) }
    });
    ([(header::CONTENT_TYPE, format)], text.await.unwrap_or_default())
}

async fn health(State(node): Node) -> Json<Health> {
    let state = node.lifecycle.state();
    Json(Health {
        cluster: node.owner.cluster.clone(),
        node: node.owner.node,
        pid: std::process::id(),
        ready: state.is_ready(),
        broker: state.broker,
        controller: state.controller,
        controller_folder: node.store.as_ref().and_then(|store| store.folder()),
        disks: node.broker.iter().flat_map(|(_, disks)| disks.health()).collect(),
    })
}

async fn ready(node: Node, uri: Uri) -> (StatusCode, Json<Health>) {
    let is_whole = node.lifecycle.state().is_whole();
    let (collector, mut health) = (Arc::clone(&node.status_collector), health(node).await);
    if health.ready && uri.query() == Some(api::IN_SYNC) {
        let asking = collector.thread.clone().spawn(collector.is_in_sync(health.node));
        health.ready = is_whole && asking.await.unwrap_or(false);
    }
    (if health.ready { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE }, health)
}

async fn ask(
    State(node): Node,
    addressee: Addressee,
    Extension(rights): Extension<Rights>,
    Extension(author): Extension<Author>,
    Extension(line): Extension<Line>,
    headers: axum::http::HeaderMap,
    Json(request): Json<admin::Request>,
) -> Result<Json<admin::Reply>, Refusal> {
    node.ensure_is(addressee)?;
    if matches!(request, admin::Request::Recover(_)) {
        ensure_awaited(&line).await?;
    }
    let silence = "no controller answered in time; the request may or may not have taken effect";
    let seen = headers.get(api::SEEN).and_then(|it| it.to_str().ok()?.parse().ok());
    match node.broker()?.0.ask_for((author, line, seen), rights, request).await {
        Some(admin::Reply::Forbidden(why)) => Err(forbid(why.message)),
        Some(reply) => Ok(Json(reply)),
        None => Err((StatusCode::SERVICE_UNAVAILABLE, silence.to_owned())),
    }
}

/// For a change that no controller judges. It may have lain in its socket long after it was given up.
async fn ensure_awaited(line: &Line) -> Result<(), Refusal> {
    let why = "the connection seems to have been closed, so nothing was done";
    let waits = line.has_waiting_client(hawser_broker::Proof::Acknowledged).await;
    waits.then_some(()).ok_or((StatusCode::REQUEST_TIMEOUT, why.to_owned()))
}

async fn open_disk(
    State(node): Node,
    addressee: Addressee,
    Extension(author): Extension<Author>,
    Extension(line): Extension<Line>,
    Json(disk): Json<DiskToOpen>,
) -> Result<Json<()>, Refusal> {
    node.ensure_is(addressee)?;
    ensure_awaited(&line).await?;
    author.asks_to(format_args!("open the disk {:?}", disk.path));
    if !disk.path.is_absolute() {
        return Err(refuse("give the folder's absolute path on the broker's machine"));
    }
    let path: std::path::PathBuf = disk.path.components().collect();
    let (folders, folder) = (Arc::clone(&node.folders), path.clone());
    let forgetting = node.helpers.spawn_blocking(move || folders.forget_mount(&folder));
    forgetting.await.map_err(refuse)?.map_err(refuse)?;
    let has_failed = node.lifecycle.state().controller == Some(Phase::Failed);
    let is_dropped = match node.store.as_ref().filter(|_| !has_failed) {
        Some(store) => store.drop_if_replaced(&path).await.map_err(refuse)?,
        None => false,
    };
    let store =
        node.store.as_ref().filter(|store| is_dropped || has_failed && store.may_be_on(&path));
    if let Ok((_, disks)) = node.broker() {
        disks.drop_if_replaced(&path).await.map_err(refuse)?;
    }
    // The broker's part of the disk may be working, or the node may have no broker.
    let opening = node.broker().and_then(|(_, disks)| disks.open(&path).map_err(refuse));
    if store.is_none() || opening.is_ok() {
        opening?.await.map_err(refuse)?.map_err(refuse)?;
    }
    store.inspect(|store| store.reopening.notify_waiters());
    Ok(Json(()))
}

async fn inject(State(node): Node, Json(injection): Json<Injection>) -> Result<Json<()>, Refusal> {
    let helpers = node.helpers.clone();
    let inject = move || node.folders.inject(injection.disk, &injection.fault);
    helpers.spawn_blocking(inject).await.map_err(refuse)?.map(Json).map_err(refuse)
}

async fn cut_power(node: Node, Json(()): Json<()>) -> Result<Json<()>, Refusal> {
    let done = inject(node, Json(Injection { disk: None, fault: Fault::LoseUnsynced })).await?;
    tokio::spawn(async {
        tokio::time::sleep(EXIT_DELAY).await;
        process::die();
    });
    Ok(done)
}
