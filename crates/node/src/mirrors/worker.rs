//! What the threads of one mirror on this broker share.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use hawser_mirror::fetcher::{Key, Lag, Task};
use hawser_mirror::history;
use hawser_mirror::progress::{Lags, Moved};
use hawser_mirror::rounds::Rounds;
use hawser_mirror::topics::{self, Selector};
use hawser_mirror::trust::Trust;
use hawser_model::metadata::{Cluster, Mirror, MirrorState};
use hawser_model::{Instant, Map, PartitionId, Timestamp};
use hawser_protocol::peer::admin::{MirrorChange, Rejection};
use parking_lot::{Condvar, Mutex};

use super::{Home, credentials};
use crate::client::Remote;
use crate::{clock, threads};

/// Every thread tries again sooner, even after a timeout, so a trouble that lasts is always listed.
const TROUBLE_LASTS: Duration = Duration::from_secs(15);

/// No failover takes so long, so a trouble that does is recorded in the metadata.
const TROUBLE_COUNTS_AFTER: Duration = Duration::from_secs(10);
const RECORD_EVERY: Duration = Duration::from_secs(1);
/// An older lag is unknown.
const LAG_LASTS: Duration = Duration::from_secs(5);

pub type Tasks = Arc<BTreeMap<Key, Task>>;
/// By the address of their leader at the source.
pub type Assignment = BTreeMap<String, Tasks>;

pub struct Worker {
    pub home: Arc<Home>,
    /// Its permits and findings are out of date, and so is whether it is paused. The rest never changes.
    pub mirror: Mirror,
    /// `None` once the mirror has been deleted, or promoted. Another worker then watches its source.
    cluster: Mutex<Option<Arc<Cluster>>>,
    /// Signalled when that changes, and when a fetcher wants the source's leaders to be listed again.
    pub news: Condvar,
    pub has_news: Mutex<bool>,
    pub assignment: Mutex<Assignment>,
    /// See [`hawser_mirror::fetcher::Fetcher::listings`].
    pub listings: Mutex<u64>,
    pub trust: Mutex<Trust>,
    pub lag_by_partition: Mutex<Map<PartitionId, Lag>>,
    pub moved: Mutex<Moved>,
    pub rounds: Mutex<Rounds>,
    /// The last of each activity, and when it has first and last failed.
    troubles: Mutex<BTreeMap<String, (String, Instant, Instant)>>,
}

/// The monotonic clock, as a time from which an age can be subtracted.
pub fn now() -> Timestamp {
    Timestamp::default() + (clock::instant() - Instant::default())
}

impl Worker {
    pub fn new(home: Arc<Home>, mirror: &Mirror, cluster: &Arc<Cluster>) -> Self {
        let (
            news,
            has_news,
            assignment,
            listings,
            trust,
            lag_by_partition,
            moved,
            rounds,
            troubles,
        ) = Default::default();
        let (mirror, cluster) = (mirror.clone(), Some(Arc::clone(cluster)).into());
        Self {
            home,
            mirror,
            cluster,
            news,
            has_news,
            assignment,
            listings,
            trust,
            lag_by_partition,
            moved,
            rounds,
            troubles,
        }
    }

    pub fn is_for_promoted(&self) -> bool {
        self.mirror.state == MirrorState::Promoted
    }

    /// Another mirror may have been created under its name.
    pub fn goes_on(&self, cluster: &Cluster) -> bool {
        cluster.mirror(&self.mirror.name).is_some_and(|it| {
            let Mirror { source, source_cluster, selection, .. } = &self.mirror;
            (it.state == MirrorState::Promoted) == self.is_for_promoted()
                && (&it.source, &it.source_cluster, &it.selection)
                    == (source, source_cluster, selection)
        })
    }

    /// Asks for what a look at the source has found, unless the metadata that it has `seen` is outdated. A slow source, a
    /// pause or a starting broker's first snapshot can make it so, and the controller knows a mirror only by its name.
    pub fn change(
        &self,
        seen: &Cluster,
        change: MirrorChange,
    ) -> Result<Vec<Result<(), Rejection>>> {
        let (name, home) = (&self.mirror.name, &self.home);
        let latest = home.status.thread.block_on(home.latest_metadata())?;
        let [then, now] = [seen, &latest].map(|it| {
            let permits = it.mirror(name).filter(|_| matches!(change, MirrorChange::Permit(_)));
            let own = it.broker(home.id).map(|it| (it.broker_epoch, it.is_up()));
            (own, permits.map(|it| &it.permits))
        });
        ensure!(self.goes_on(&latest) && then == now, "this cluster has changed during the look");
        home.change(name, change)
    }

    /// Returns false if its work is over.
    pub fn learn(&self, cluster: &Arc<Cluster>) -> bool {
        let goes_on = self.goes_on(cluster);
        *self.cluster.lock() = goes_on.then(|| Arc::clone(cluster));
        self.announce();
        goes_on
    }

    pub fn announce(&self) {
        *self.has_news.lock() = true;
        self.news.notify_all();
    }

    /// The latest metadata, unless the mirror's work is over.
    pub fn cluster(&self) -> Option<Arc<Cluster>> {
        self.cluster.lock().clone()
    }

    pub fn is_running(&self, cluster: &Cluster) -> bool {
        cluster.mirror(&self.mirror.name).is_some_and(|it| it.state == MirrorState::Running)
    }

    /// Never blocks, since it is called on the broker's thread.
    pub fn spawn(
        self: &Arc<Self>,
        name: &'static str,
        work: impl FnOnce(&Arc<Self>, Remote, Selector) + Send + 'static,
    ) {
        let worker = Arc::clone(self);
        let run = move || match reach(&worker.home, &worker.mirror) {
            Ok((source, selector)) => work(&worker, source, selector),
            Err(why) => {
                tracing::error!(mirror = worker.mirror.name, "the mirror cannot run: {why:#}")
            }
        };
        self.home.helpers.spawn_blocking(move || threads::spawn_when_possible(name, run));
    }

    /// Records how an activity's latest attempt went. A new trouble is logged.
    pub fn note(&self, activity: &str, outcome: Result<()>) {
        let (mut troubles, now) = (self.troubles.lock(), clock::instant());
        let Err(why) = outcome else { return drop(troubles.remove(activity)) };
        let why = format!("{why:#}");
        let lasting = troubles.get(activity).filter(|(.., at)| now - *at <= TROUBLE_LASTS);
        let since = lasting.map(|(_, since, _)| *since);
        troubles.insert(activity.to_owned(), (why.clone(), since.unwrap_or(now), now));
        if since.is_none() {
            tracing::warn!(
                mirror = self.mirror.name,
                why,
                "the mirror has trouble {activity}, and keeps trying"
            );
        }
    }

    pub fn troubles(&self) -> Vec<String> {
        let (troubles, now) = (self.troubles.lock(), clock::instant());
        let recent = troubles.iter().filter(|(_, (.., at))| now - *at <= TROUBLE_LASTS);
        recent
            .map(|(activity, (why, ..))| format!("broker {}, {activity}: {why}", self.home.id))
            .collect()
    }

    /// Keeps this broker's [troubles](hawser_model::metadata::Findings::troubles) in the metadata.
    pub fn record_troubles(&self) {
        let (name, broker) = (&self.mirror.name, self.home.id);
        while let Some(cluster) = self.cluster() {
            let lacks = self.lag_by_partition.lock().values().any(|it| it.starts_later);
            let lacks = lacks.then(|| anyhow::anyhow!("it has records again that it had deleted"));
            self.note("following the source's log starts", lacks.map_or(Ok(()), Err));
            let (mut lasting, now) = (self.troubles.lock().clone(), clock::instant());
            lasting.retain(|_, (_, since, at)| {
                *at - *since >= TROUBLE_COUNTS_AFTER && now - *at <= TROUBLE_LASTS
            });
            let recorded = cluster.mirror(name).and_then(|it| it.findings.troubles.get(&broker));
            let is_recorded = recorded.into_iter().flatten().eq(lasting.keys());
            let change =
                MirrorChange::Trouble { broker, activities: lasting.into_keys().collect() };
            if !is_recorded && cluster.feature_level().admits(&change) {
                // The next round asks again.
                _ = self.home.change(name, change);
            }
            drop(cluster);
            std::thread::sleep(RECORD_EVERY);
        }
    }

    /// See [`hawser_mirror::progress::Report::equal`].
    pub fn equal(&self, cluster: &Cluster) -> BTreeMap<String, usize> {
        let (trust, mut counts) = (self.trust.lock(), BTreeMap::<&str, usize>::new());
        for (topic, _, led) in topics::led(cluster, &self.mirror.name, self.home.id) {
            *counts.entry(&topic.name).or_default() += usize::from(trust.trusts(led));
        }
        counts.into_iter().map(|(topic, count)| (topic.to_owned(), count)).collect()
    }

    /// See [`hawser_mirror::progress::Report::tails`].
    pub fn tails(&self, cluster: &Cluster) -> BTreeMap<String, BTreeSet<u64>> {
        let (known, mut tails) =
            (self.lag_by_partition.lock().clone(), BTreeMap::<&str, BTreeSet<_>>::new());
        let trust = self.trust.lock();
        for (topic, (_, index), led) in topics::led(cluster, &self.mirror.name, self.home.id) {
            let last =
                known.get(&led.partition).and_then(|it| it.tail).filter(|_| trust.trusts(led));
            tails.entry(&topic.name).or_default().extend(last.map(|it| history::tail(index, it)));
        }
        tails.into_iter().map(|(topic, it)| (topic.to_owned(), it)).collect()
    }

    pub fn lags(&self) -> Lags {
        let Some(cluster) = self.cluster() else { return Lags::default() };
        let (known, mut lags) = (self.lag_by_partition.lock().clone(), Lags::default());
        let trust = self.trust.lock();
        lags.complaints = cluster
            .mirror(&self.mirror.name)
            .map_or(0, |it| hawser_model::mirroring::complaints(it, &cluster).len() as u64);
        lags.comparison_steps = trust.comparison_steps;
        lags.unwatched_seconds = trust.seen_at().map_or(0.0, |at| (now() - at).as_secs_f64());
        for (_, _, led) in topics::led(&cluster, &self.mirror.name, self.home.id) {
            lags.uncompared += u64::from(!trust.trusts(led));
            let Some(lag) = known.get(&led.partition) else {
                lags.unmeasured += 1;
                continue;
            };
            *if now() - lag.measured_at > LAG_LASTS {
                &mut lags.unmeasured
            } else {
                &mut lags.measured
            } += 1;
            lags.records = lags.records.saturating_add(lag.records);
            lags.seconds = lags.seconds.max((now() - lag.caught_up_at).as_secs_f64());
        }
        for (topic, origin) in topics::copies(&cluster, &self.mirror.name) {
            let leaders = origin
                .halts
                .keys()
                .filter_map(|it| topic.partitions[*it as usize].leading_replica());
            lags.halted += leaders.filter(|it| it.node == self.home.id).count() as u64;
        }
        lags
    }
}

pub fn reach(home: &Home, mirror: &Mirror) -> Result<(Remote, Selector)> {
    let selector = Selector::new(&mirror.selection).map_err(anyhow::Error::msg)?;
    let (bootstrap, cluster) = (mirror.source.bootstrap.clone(), mirror.source_cluster.clone());
    Ok((
        Remote::new(bootstrap, credentials(&home.seal.open(&mirror.source)?.0)?, cluster),
        selector,
    ))
}
