//! The web console: its files, which are in `crates/node/console`, and what they ask for.
//!
//! # Invariant
//!
//! It only reads. However many browsers look at one node, the whole cluster is asked as if by one.

mod assets;
mod details;
mod mirrors;
mod packed;
mod topics;
mod traffic;
mod transactions;
mod usage;
mod writes;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use hawser_model::{NodeId, Offset, PartitionId, Timestamp, TopicId};
use hawser_protocol::peer::status_query::{Answer, GroupLag, Overview, PartitionView, Question};
use hawser_storage::Owner;
use parking_lot::Mutex;
use serde::Serialize;

use self::packed::Packed;
use self::traffic::{BrokerTraffic, Point, Traffic};
use crate::peers::Peers;
use crate::status_query::{Cache, StatusCollector};
use crate::{api, clock};

const CLUSTER_FRESHNESS: Duration = Duration::from_millis(700);
const GROUPS_FRESHNESS: Duration = Duration::from_millis(1500);
/// Of each of the two lists of partitions. The totals count them all.
const MOST_LISTED: usize = 100;

pub struct Console {
    owner: Owner,
    peers: Arc<Peers>,
    status_collector: Arc<StatusCollector>,
    /// The last that any controller gave, and when.
    overview: Mutex<Option<(Timestamp, Arc<Overview>)>>,
    traffic: Mutex<Traffic>,
    cluster: Cache<Packed>,
    groups: Cache<Packed>,
    mirrors: Cache<Packed>,
    writes: Cache<Packed>,
    transactions: Cache<api::TransactionsReport>,
    usage: usage::Reports,
}

#[derive(Serialize)]
struct ClusterReport<'a> {
    cluster: &'a str,
    node: NodeId,
    version: &'a str,
    now: Timestamp,
    controllers: Vec<NodeId>,
    overview: Option<Arc<Overview>>,
    /// When the overview was taken, if no controller has just answered.
    stale_since: Option<Timestamp>,
    /// Those that answered.
    brokers: BTreeMap<NodeId, BrokerTraffic>,
    history: Vec<Point>,
}

#[derive(Default, Serialize)]
struct GroupsReport {
    groups: Vec<Coordinated>,
    /// The groups that these brokers coordinate are missing.
    silent: Vec<NodeId>,
    /// How many groups did not fit their brokers' answers.
    left_out: usize,
    /// The partitions of `__consumer_offsets` that are in no answer. `None` without any answer.
    unloaded: Option<Vec<u32>>,
}

#[derive(Serialize)]
struct Coordinated {
    #[serde(flatten)]
    lag: GroupLag,
    coordinator: NodeId,
}

#[derive(Serialize)]
struct PartitionReport {
    #[serde(flatten)]
    view: PartitionView,
    /// Its log start offset and high watermark, if its leader answered.
    offsets: Option<[Offset; 2]>,
}

impl Console {
    pub fn new(
        owner: Owner,
        peers: Arc<Peers>,
        status_collector: Arc<StatusCollector>,
    ) -> Arc<Self> {
        Arc::new(Self {
            owner,
            peers,
            status_collector,
            overview: Mutex::default(),
            traffic: Mutex::default(),
            cluster: Cache::new(CLUSTER_FRESHNESS),
            groups: Cache::new(GROUPS_FRESHNESS),
            mirrors: Cache::new(GROUPS_FRESHNESS),
            writes: Cache::new(GROUPS_FRESHNESS),
            transactions: Cache::new(CLUSTER_FRESHNESS),
            usage: usage::Reports::default(),
        })
    }

    pub fn routes(self: Arc<Self>) -> Router {
        Router::new()
            .route("/", get(assets::index))
            .route("/console/{*file}", get(assets::file))
            .route(api::CLUSTER, get(cluster))
            .route(api::GROUPS, get(groups))
            .route(api::MIRROR_LAGS, get(mirror_lags))
            .route(api::PARTITIONS, get(partitions))
            .merge(details::routes())
            .merge(topics::routes())
            .merge(writes::routes())
            .with_state(self)
    }

    async fn report_on_cluster(&self) -> Packed {
        let is_fresh = self.refresh_overview().await;
        let questions = self.traffic.lock().questions(self.brokers(), clock::now().wall);
        let mut answers = self.status_collector.ask(questions);
        let mut brokers = BTreeMap::new();
        while let Some(answer) = answers.join_next().await {
            if let Ok((id, Some(Answer::BrokerStats(stats)))) = answer {
                brokers.insert(id, self.traffic.lock().add(id, stats, clock::now().wall));
            }
        }
        let (now, (taken_at, overview)) = (clock::now().wall, self.overview.lock().clone().unzip());
        let events = overview.as_ref().map_or(&[][..], |overview| &overview.event_log);
        let history = self.traffic.lock().history(now, events);
        Packed::new(&ClusterReport {
            cluster: &self.owner.cluster,
            node: self.owner.node,
            version: env!("CARGO_PKG_VERSION"),
            now,
            controllers: self.peers.controllers(),
            overview,
            stale_since: taken_at.filter(|_| !is_fresh),
            brokers,
            history,
        })
    }

    async fn report_on_groups(&self) -> Packed {
        let questions = self.current_brokers().await.into_iter().map(|id| (id, Question::Groups));
        let mut report = GroupsReport::default();
        for (id, answer) in self.status_collector.ask(questions).join_all().await {
            match answer {
                Some(Answer::Groups { groups, left_out, unloaded }) => {
                    let everywhere = report.unloaded.get_or_insert_with(|| unloaded.clone());
                    everywhere.retain(|index| unloaded.contains(index));
                    // A rebalance names a member, which takes Describe on its group.
                    let listed =
                        groups.into_iter().map(|it| GroupLag { last_rebalance: None, ..it });
                    report.groups.extend(listed.map(|lag| Coordinated { lag, coordinator: id }));
                    report.left_out += left_out;
                }
                _ => report.silent.push(id),
            }
        }
        report.groups.sort_by(|a, b| a.lag.group.cmp(&b.lag.group));
        Packed::new(&report)
    }

    /// False if no controller answers.
    async fn refresh_overview(&self) -> bool {
        let answer = self.status_collector.ask_controllers(Question::Overview).await;
        let Some(Answer::Overview(overview)) = answer else { return false };
        let mut overview = Arc::unwrap_or_clone(overview);
        overview.status.under_replicated.truncate(MOST_LISTED);
        overview.status.moves.truncate(MOST_LISTED);
        overview.peers.iter().for_each(|(id, address)| self.peers.locate(*id, address));
        *self.overview.lock() = Some((clock::now().wall, Arc::new(overview)));
        true
    }

    async fn current_brokers(&self) -> Vec<NodeId> {
        let is_old = |(at, _): &(Timestamp, _)| clock::now().wall - *at > GROUPS_FRESHNESS;
        if self.overview.lock().as_ref().is_none_or(is_old) {
            self.refresh_overview().await;
        }
        self.brokers()
    }

    fn brokers(&self) -> Vec<NodeId> {
        let overview = self.overview.lock();
        overview.iter().flat_map(|(_, overview)| &overview.peers).map(|(id, _)| *id).collect()
    }
}

async fn cluster(State(console): State<Arc<Console>>, request: HeaderMap) -> Response {
    let thread = console.status_collector.thread.clone();
    let report = async move { console.cluster.get(console.report_on_cluster()).await };
    thread.spawn(report).await.unwrap_or_default().respond_to(&request)
}

async fn groups(State(console): State<Arc<Console>>, request: HeaderMap) -> Response {
    let thread = console.status_collector.thread.clone();
    let report = async move { console.groups.get(console.report_on_groups()).await };
    thread.spawn(report).await.unwrap_or_default().respond_to(&request)
}

async fn mirror_lags(State(console): State<Arc<Console>>, request: HeaderMap) -> Response {
    console.mirrors.get(console.report_on_mirrors()).await.respond_to(&request)
}

async fn partitions(
    State(console): State<Arc<Console>>,
    Path((topic, first)): Path<(TopicId, u32)>,
) -> Response {
    match console.status_collector.ask_controllers(Question::Partitions { topic, first }).await {
        Some(Answer::Partitions(page)) => {
            Json(with_offsets(&console, topic, page).await).into_response()
        }
        _ => (StatusCode::SERVICE_UNAVAILABLE, "no controller answered in time").into_response(),
    }
}

async fn with_offsets(
    console: &Console,
    topic: TopicId,
    page: Vec<PartitionView>,
) -> Vec<PartitionReport> {
    let mut led = BTreeMap::<_, Vec<_>>::new();
    for &PartitionView { index, ref replicas, .. } in &page {
        if let Some(leader) = replicas.iter().find(|it| it.leads) {
            led.entry(leader.place.broker).or_default().push(PartitionId { topic, index });
        }
    }
    let questions = led.into_iter().map(|(leader, ids)| (leader, Question::Extents(ids)));
    let mut offsets = BTreeMap::new();
    for (_, answer) in console.status_collector.ask(questions).join_all().await {
        if let Some(Answer::Extents(extents)) = answer {
            offsets.extend(extents.iter().map(|it| (it.partition.index, [it.start, it.end])));
        }
    }
    page.into_iter()
        .map(|view| PartitionReport { offsets: offsets.remove(&view.index), view })
        .collect()
}
