//! Runs this broker's share of each mirror, on blocking threads that carry requests to the source and calls
//! to the broker. [`hawser_mirror`] makes the decisions.
//!
//! | thread | does |
//! |---|---|
//! | `mirror-leaders` | finds the source's leader of each partition that this broker leads |
//! | `mirror-fetch` | one for each of those leaders: fetches, checks and hands on the batches |
//! | `mirror-watch` | notices when the source has been out of sight |
//! | `mirror-compare` | compares the copies that are not trusted with their source |
//! | `mirror-sample` | finds how far the source has compacted |
//! | `mirror-topics` | on one broker only: looks for new topics, partitions and configs |
//! | `mirror-permits` | on that same broker: follows ACLs and quotas |
//! | `mirror-cuts` | on that same broker: finds how far the copies' transactions are whole |
//! | `mirror-groups` | copies the offsets of the groups that this broker coordinates, and share groups' configs |
//! | `mirror-troubles` | records in the metadata what the others keep failing at |
//! | `mirror-strays` | in place of all those, after the promotion: notices writes at the source |
//! | `mirror-restore` | in place of all those, if the source is the object store |
//!
//! # Invariant
//!
//! No thread runs unless the metadata has a mirror, and none keeps anything that matters after a crash.

mod comparing;
mod confirmed;
mod cuts;
mod fetching;
mod group_configs;
mod groups;
mod http;
mod permits;
mod restoring;
mod sampling;
mod sealing;
mod strays;
mod topics;
mod watching;
mod worker;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use hawser_access::sasl::Mechanism;
use hawser_access::{Rights, Secret};
use hawser_broker::Event;
use hawser_mirror::calls::{Answer, Call};
use hawser_mirror::progress::Lags;
use hawser_model::metadata::{Cluster, Mirror, MirrorState, Source};
use hawser_model::share::ShareSettings;
use hawser_model::{Map, NodeId, PartitionId, Timestamp};
use hawser_protocol::peer::admin::{self, MirrorChange, Rejection, Reply};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, oneshot, watch};

pub use self::sealing::Seal;
use self::worker::Worker;
use crate::client::{self, Credentials, Options};
use crate::mailbox::Mailbox;
use crate::relay::Relay;
use crate::status_query::{MirrorStatus, StatusCollector};
use crate::tiering::Tiering;
use crate::tls::pem_files;

const MOST_QUESTIONS: usize = 8;

/// The broker's answer to a call, and when it was given.
type Awaited = oneshot::Receiver<(Answer, Timestamp)>;

pub struct Mirrors {
    home: Arc<Home>,
    workers: Mutex<BTreeMap<String, Arc<Worker>>>,
    /// For the command line's questions.
    turns: Arc<Semaphore>,
    latest: watch::Sender<Arc<Cluster>>,
}

/// How a mirror's threads reach their own cluster.
pub struct Home {
    id: NodeId,
    events: Mailbox<Event>,
    relay: Arc<Relay>,
    status: Arc<StatusCollector>,
    /// For work that blocks.
    helpers: Handle,
    tiering: Tiering,
    seal: Seal,
    has_logins: bool,
    /// `None` if share groups are turned off.
    share_groups: Option<ShareSettings>,
    next_id: AtomicU64,
    waiting: Mutex<Map<u64, oneshot::Sender<(Answer, Timestamp)>>>,
}

impl Mirrors {
    pub fn new(
        id: NodeId,
        (events, relay): (Mailbox<Event>, Arc<Relay>),
        status: Arc<StatusCollector>,
        helpers: Handle,
        tiering: Tiering,
        (seal, has_logins, share_groups): (Seal, bool, Option<ShareSettings>),
    ) -> Arc<Self> {
        let (next_id, waiting, workers) = Default::default();
        let home = Arc::new(Home {
            id,
            events,
            relay,
            status,
            helpers,
            tiering,
            seal,
            has_logins,
            share_groups,
            next_id,
            waiting,
        });
        let latest = watch::Sender::default();
        home.status.thread.spawn(sealing::keep_up(Arc::clone(&home), latest.subscribe()));
        Arc::new(Self { home, latest, workers, turns: Semaphore::new(MOST_QUESTIONS).into() })
    }

    /// Starts and stops mirrors as the metadata says.
    pub fn learn(&self, cluster: &Arc<Cluster>) {
        self.latest.send_replace(Arc::clone(cluster));
        let mut workers = self.workers.lock();
        workers.retain(|_, worker| worker.learn(cluster));
        let is_over = |it: &Mirror| it.state == MirrorState::Promoted && it.source.is_restore();
        for mirror in cluster.mirrors().filter(|it| !is_over(it)) {
            workers.entry(mirror.name.clone()).or_insert_with(|| {
                let worker = Arc::new(Worker::new(Arc::clone(&self.home), mirror, cluster));
                if mirror.source.bootstrap.is_empty() {
                    restoring::start(&worker);
                    return worker;
                }
                if worker.is_for_promoted() {
                    worker.spawn("mirror-strays", strays::watch);
                    return worker;
                }
                worker.spawn("mirror-leaders", fetching::assign);
                worker.spawn("mirror-watch", watching::watch);
                worker.spawn("mirror-compare", comparing::compare);
                worker.spawn("mirror-sample", sampling::sample);
                worker.spawn("mirror-topics", topics::follow);
                worker.spawn("mirror-permits", permits::follow);
                worker.spawn("mirror-cuts", cuts::follow);
                worker.spawn("mirror-groups", groups::copy);
                worker.spawn("mirror-troubles", |worker, _, _| worker.record_troubles());
                worker
            });
        }
    }

    pub fn answer(&self, id: u64, answer: Answer) {
        // The thread that asked may have ended.
        _ = self.home.waiting.lock().remove(&id).map(|asker| asker.send((answer, worker::now())));
    }

    /// This looks at every mirrored partition, so call it only on demand.
    pub fn lags(&self) -> Vec<(String, Lags)> {
        let workers = self.workers.lock().clone();
        let lags = workers.into_iter().filter_map(|(name, worker)| {
            let lags = worker.lags();
            (!worker.is_for_promoted() || lags.complaints > 0).then_some((name, lags))
        });
        lags.collect()
    }
}

impl MirrorStatus for Mirrors {
    fn lags(&self) -> Vec<(String, Lags)> {
        self.lags()
    }

    fn retain_fetched(&self, partitions: &mut Vec<PartitionId>, within: Duration) {
        let (workers, now) = (self.workers.lock().clone(), worker::now());
        partitions.retain(|id| {
            let mut lags =
                workers.values().filter_map(|it| it.lag_by_partition.lock().get(id).copied());
            lags.any(|it| it.measured_at + within >= now)
        });
    }
}

impl Home {
    fn serves_share_groups(&self, cluster: &Cluster) -> bool {
        self.share_groups.is_some()
            && cluster.feature_level() >= hawser_model::dynamic::share::SINCE
    }

    fn call(&self, call: Call) -> Awaited {
        let (id, (asker, answer)) =
            (self.next_id.fetch_add(1, Ordering::Relaxed), oneshot::channel());
        self.waiting.lock().insert(id, asker);
        self.events.send(Event::MirrorCall { id, call });
        answer
    }

    /// It has every decision from before this call.
    async fn latest_metadata(&self) -> Result<Cluster> {
        let answer = self.relay.ask(Rights::UNLIMITED, admin::Request::Barrier).await;
        answer.context("no controller answered in time")?;
        self.status.own_metadata().await.context("this broker is not responding")
    }

    /// Blocks until the controller has answered.
    fn change(&self, mirror: &str, change: MirrorChange) -> Result<Vec<Result<(), Rejection>>> {
        let request = admin::Request::Mirror(mirror.to_owned(), change);
        match self.status.thread.block_on(self.relay.ask(Rights::UNLIMITED, request)) {
            Some(Reply::Each(outcomes)) => Ok(outcomes),
            _ => bail!("no controller of this cluster answered in time"),
        }
    }
}

fn credentials(source: &Source) -> Result<Credentials> {
    let options = Options::SOURCE;
    let tls = source.tls.as_ref().map(|tls| {
        let identity = tls.identity.as_ref().map(|(chain, key)| {
            anyhow::Ok((
                pem_files::certificates(&chain.0).context("--from-tls-certificate")?,
                key.0.clone(),
            ))
        });
        let authorities = pem_files::certificates(&tls.authorities.0).context("--from-tls-ca")?;
        client::tls_config(authorities, identity.transpose()?, options)
    });
    let sasl = source.login.as_ref().map(|it| {
        let mechanism = Mechanism::named(&it.mechanism).context("no such SASL mechanism")?;
        anyhow::Ok((mechanism, it.user.clone(), Secret::new(it.password.0.clone())))
    });
    Ok(Credentials { tls: tls.transpose()?, sasl: sasl.transpose()?, options })
}
