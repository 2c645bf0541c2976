//! Status queries: asks other nodes for their state, and answers their queries, for the console and
//! for metrics.
//!
//! # Invariant
//!
//! No query is sent unless someone has asked for the console or the metrics. Queries run on a
//! thread of their own, and use a state machine's thread only to copy numbers out.

mod cache;
mod details;
mod lags;
mod recorder;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use hawser_broker::{Broker, BrokerMetrics};
use hawser_controller::Controller;
use hawser_mirror::progress::Lags;
use hawser_model::metadata::Cluster;
use hawser_model::{Map, NodeId, PartitionId};
use hawser_protocol::peer;
use hawser_protocol::peer::status_query::{
    Answer, GroupLag, Load, Message, Overview, Question, Subject,
};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::task::JoinSet;

pub use self::cache::Cache;
pub use self::recorder::RECORDED_SECONDS;
use self::recorder::Recorder;
use crate::clients::Clients;
use crate::inspector::Inspector;
use crate::mailbox::Mailbox;
use crate::metrics::Metrics;
use crate::peers::Peers;
use crate::relay::Relay;

/// How long an answer is waited for. A broker that is asked about groups asks others in turn.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(800);
const GROUPS_ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// However many clients ask, the overview and the consumer lags are computed no more often than
/// this.
const OVERVIEW_FRESHNESS: Duration = Duration::from_millis(400);
const LAG_FRESHNESS: Duration = Duration::from_secs(1);
const MOST_ANSWER_BYTES: usize = 4 << 20;

/// What this node's mirrors know.
pub trait MirrorStatus: Send + Sync {
    fn lags(&self) -> Vec<(String, Lags)>;
    /// Keeps the copies whose source has answered a fetch within that time.
    fn retain_fetched(&self, partitions: &mut Vec<PartitionId>, within: Duration);
}

pub struct StatusCollector {
    pub thread: Handle,
    peers: Arc<Peers>,
    machines: Machines,
    metrics: Arc<Metrics>,
    /// The way to this node's broker, its mirrors, and threads for long work.
    broker: OnceLock<(Arc<Clients>, Arc<dyn MirrorStatus>, Handle)>,
    recorder: Recorder,
    relay: OnceLock<Arc<Relay>>,
    dates: Mutex<Arc<lags::Dates>>,
    overview: Cache<Option<Arc<Overview>>>,
    lags: Cache<Option<(Vec<GroupLag>, Vec<u32>)>>,
    is_in_sync: Cache<bool>,
    next_id: AtomicU64,
    waiting: Mutex<Map<u64, oneshot::Sender<Answer>>>,
}

/// The state machines of the roles that this node has.
#[derive(Clone)]
pub struct Machines {
    pub broker: Option<Inspector<Broker>>,
    pub controller: Option<Inspector<Controller>>,
}

impl StatusCollector {
    pub fn start(
        thread: Handle,
        inbox: Mailbox<(NodeId, Message)>,
        peers: Arc<Peers>,
        machines: Machines,
        metrics: Arc<Metrics>,
    ) -> Arc<Self> {
        let status_collector = Arc::new(Self {
            recorder: Recorder::start(&thread, machines.broker.clone(), Arc::clone(&metrics)),
            metrics,
            broker: OnceLock::new(),
            relay: OnceLock::new(),
            dates: Mutex::default(),
            thread,
            peers,
            machines,
            overview: Cache::new(OVERVIEW_FRESHNESS),
            lags: Cache::new(LAG_FRESHNESS),
            is_in_sync: Cache::new(OVERVIEW_FRESHNESS),
            // A random start, so that a late answer to an earlier process is not taken for an
            // answer to this one.
            next_id: AtomicU64::new(rand::random()),
            waiting: Mutex::default(),
        });
        status_collector.thread.spawn(Arc::clone(&status_collector).listen(inbox));
        status_collector
    }

    /// Starts to answer the questions about this node's broker's clients, topics and groups.
    pub fn look_up_with(
        self: &Arc<Self>,
        clients: Arc<Clients>,
        mirrors: Arc<dyn MirrorStatus>,
        helpers: Handle,
        relay: Arc<Relay>,
    ) {
        self.relay.get_or_init(|| relay);
        self.broker.get_or_init(|| (clients, mirrors, helpers));
        self.thread.spawn(Arc::clone(self).end_periods());
    }

    async fn end_periods(self: Arc<Self>) {
        loop {
            tokio::time::sleep(Duration::from_secs(Load::SECONDS)).await;
            if let Some(cluster) = self.own_metadata().await {
                self.metrics.traffic.accounts.end_period(&cluster);
            }
        }
    }

    async fn mirror_lags(&self) -> Option<Answer> {
        let (cluster, (_, mirrors, _)) = (self.own_metadata().await?, self.broker.get()?);
        let lags = BTreeMap::from_iter(mirrors.lags());
        let shares = cluster.mirrors().map(|it| {
            let lag = lags.get(&it.name).copied().unwrap_or_default();
            let complaints = hawser_model::mirroring::complaints(it, &cluster);
            let topics = hawser_model::mirroring::complaints_by_topic(it, &cluster);
            json!({ "name": it.name, "state": it.state, "lag": lag, "complaints": complaints, "topics": topics })
        });
        Some(Answer::Details(Value::from_iter(shares).to_string()))
    }

    async fn details(self: &Arc<Self>, subject: Subject) -> Option<Answer> {
        let (broker, _, helpers) = self.broker.get()?;
        let found = match subject {
            Subject::Lag { group } => self.measure_group(group).await.map(|it| json!(it)),
            subject => details::look_up(broker, helpers, subject).await,
        };
        Some(match found.map(|it| it.to_string()) {
            Ok(json) if json.len() <= MOST_ANSWER_BYTES => Answer::Details(json),
            Ok(_) => Answer::Failed("that is too large to show; use the command line".to_owned()),
            Err(why) => Answer::Failed(format!("{why:#}")),
        })
    }

    /// Yields each answer as it comes, or `None` for a node that gives none in time.
    pub fn ask(
        self: &Arc<Self>,
        questions: impl IntoIterator<Item = (NodeId, Question)>,
    ) -> JoinSet<(NodeId, Option<Answer>)> {
        let mut answers = JoinSet::new();
        self.waiting.lock().retain(|_, asker| !asker.is_closed());
        for (node, question) in questions {
            let is_relayed = matches!(question, Question::Groups | Question::Details(_));
            let time_limit = if is_relayed { GROUPS_ANSWER_TIMEOUT } else { ANSWER_TIMEOUT };
            let (id, (asker, answer)) =
                (self.next_id.fetch_add(1, Ordering::Relaxed), oneshot::channel());
            self.waiting.lock().insert(id, asker);
            self.peers.send(node, peer::Message::StatusQuery(Message::Question { id, question }));
            let answer = async move { tokio::time::timeout(time_limit, answer).await.ok()?.ok() };
            answers.spawn_on(async move { (node, answer.await) }, &self.thread);
        }
        answers
    }

    /// Asks every controller. Only the active controller answers.
    pub async fn ask_controllers(self: &Arc<Self>, question: Question) -> Option<Answer> {
        let mut answers =
            self.ask(self.peers.controllers().into_iter().map(|id| (id, question.clone())));
        loop {
            if let Ok((_, Some(answer))) = answers.join_next().await? {
                return Some(answer);
            }
        }
    }

    /// `None` unless this node has a broker that is stepping.
    pub async fn own_broker_metrics(&self) -> Option<BrokerMetrics> {
        self.machines.broker.as_ref()?.inspect(Broker::metrics).await
    }

    /// `None` unless this node has a broker that is stepping.
    pub async fn own_metadata(&self) -> Option<Cluster> {
        self.machines.broker.as_ref()?.inspect(|it| it.cluster().clone()).await
    }

    /// Whether no partition waits for this node's replica. If its broker does not say, that is unknown.
    pub async fn is_in_sync(self: Arc<Self>, own_id: NodeId) -> bool {
        let look = async {
            let cluster = self.own_metadata().await;
            cluster.is_some_and(|it| !it.partitions().any(|(_, it)| it.waits_for(own_id)))
        };
        self.machines.broker.is_none() || self.is_in_sync.get(look).await
    }

    /// `None` unless this node is the active controller.
    pub async fn own_overview(&self) -> Option<Arc<Overview>> {
        let controller = self.machines.controller.as_ref()?;
        self.overview
            .get(async { controller.inspect(Controller::overview).await?.map(Arc::new) })
            .await
    }

    /// The consumer lag of the groups that this node coordinates.
    pub async fn own_lags(self: &Arc<Self>) -> Option<Vec<GroupLag>> {
        Some(self.own_groups().await?.0)
    }

    /// That, and the partitions of `__consumer_offsets` that it does not cover.
    async fn own_groups(self: &Arc<Self>) -> Option<(Vec<GroupLag>, Vec<u32>)> {
        self.lags.get(self.measure_groups()).await
    }

    async fn listen(self: Arc<Self>, inbox: Mailbox<(NodeId, Message)>) {
        let mut messages = Vec::new();
        loop {
            inbox.receive(&mut messages).await;
            for (from, message) in messages.drain(..) {
                match message {
                    Message::Question { id, question } => {
                        tokio::spawn(Arc::clone(&self).reply(from, id, question));
                    }
                    Message::Answer { id, answer } => {
                        let asker = self.waiting.lock().remove(&id);
                        // Whoever asked may have gone.
                        let _ = asker.zip(answer).map(|(asker, answer)| asker.send(answer));
                    }
                }
            }
        }
    }

    async fn reply(self: Arc<Self>, to: NodeId, id: u64, question: Question) {
        let answer = self.answer(question).await;
        self.peers.send(to, peer::Message::StatusQuery(Message::Answer { id, answer }));
    }

    async fn answer(self: &Arc<Self>, question: Question) -> Option<Answer> {
        let Machines { broker, controller } = &self.machines;
        Some(match question {
            Question::Overview => Answer::Overview(self.own_overview().await?),
            Question::Partitions { topic, first } => {
                let page = controller.as_ref()?.inspect(move |it| it.partitions(topic, first));
                Answer::Partitions(page.await??)
            }
            Question::Topics(search) => {
                let found = controller.as_ref()?.inspect(move |it| it.topics(&search));
                let (topics, left_out) = found.await??;
                Answer::Topics { topics, left_out }
            }
            Question::Busiest { topic } => {
                let found = controller.as_ref()?.inspect(move |it| it.busiest(topic.as_deref()));
                Answer::Busiest(found.await??)
            }
            Question::BrokerStats { seconds } => Answer::BrokerStats(self.recorder.stats(seconds)),
            Question::Groups => within_one_answer(self.own_groups().await?),
            Question::Extents(ids) => {
                Answer::Extents(broker.as_ref()?.inspect(move |it| it.extents(&ids)).await?)
            }
            Question::FetchedExtents { mut partitions, within_ms } => {
                let (_, mirrors, _) = self.broker.get()?;
                mirrors.retain_fetched(&mut partitions, Duration::from_millis(within_ms));
                Answer::Extents(broker.as_ref()?.inspect(move |it| it.extents(&partitions)).await?)
            }
            Question::Usage { topic } => {
                Answer::Usage(self.metrics.traffic.accounts.usage(topic.as_deref()))
            }
            Question::Ages(places) => lags::own_ages(self.relay.get()?, places).await,
            Question::Transactions => {
                let found = broker.as_ref()?.inspect(Broker::unfinished_transactions).await?;
                Answer::Details(json!(found).to_string())
            }
            Question::Mirrors => self.mirror_lags().await?,
            Question::Details(subject) => self.details(subject).await?,
        })
    }
}

/// The answer shares a link with heartbeats, so it has only as many groups as fit a few megabytes.
fn within_one_answer((mut groups, unloaded): (Vec<GroupLag>, Vec<u32>)) -> Answer {
    const ROW_BYTES: usize = 48;
    let (count, mut bytes) = (groups.len(), 0);
    groups.retain(|group| {
        let topics = group.topics.iter().map(|lag| {
            ROW_BYTES
                + lag.topic.len()
                + lag.deliveries.iter().flat_map(|it| &it.obstacle).map(String::len).sum::<usize>()
        });
        let rebalances = group.last_rebalance.as_ref().map_or(0, |it| it.words.len())
            + ROW_BYTES * (1 + group.rebalances.len());
        let with_it = bytes + ROW_BYTES + group.group.len() + rebalances + topics.sum::<usize>();
        (with_it <= MOST_ANSWER_BYTES).then(|| bytes = with_it).is_some()
    });
    Answer::Groups { left_out: count - groups.len(), groups, unloaded }
}
