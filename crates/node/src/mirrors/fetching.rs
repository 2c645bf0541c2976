//! The threads that fetch from the source's brokers, and the one that gives them their partitions.
//!
//! # Invariant
//!
//! A fetcher has at most its [`Window`] being committed, and one fetch on its way. So a mirror goes no faster than this
//! cluster commits, and holds little memory.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, mpsc};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use hawser_mirror::calls::{Answer, Call, CopiedLog, Run};
use hawser_mirror::fetcher::{Fetcher, Key};
use hawser_mirror::survey::isolation_at;
use hawser_mirror::topics::{self, Selector};
use hawser_mirror::window::Window;
use hawser_model::metadata::Cluster;
use hawser_model::{Offset, Set, Timestamp};
use hawser_protocol::batch::Batch;
use hawser_protocol::peer::admin::MirrorChange;

use super::Awaited;
use super::worker::{Tasks, Worker, now};
use crate::client::Remote;

const OFFSET_FOR_LEADER_EPOCH_VERSION: i16 = 4;
/// The source's leaders are listed at least and at most this often.
const LIST_EVERY: Duration = Duration::from_secs(2);
const LIST_PAUSE: Duration = Duration::from_millis(150);
const IDLE_PAUSE: Duration = Duration::from_millis(50);
const RECONNECT_PAUSE: Duration = Duration::from_millis(250);
const REPORT_EVERY: Duration = Duration::from_millis(250);
const LONGEST_FAILOVER: Duration = Duration::from_secs(5);
/// A partition that takes no copies is fetched this often, for the source's log start offset.
const PEEK_EVERY: Duration = Duration::from_secs(3);

/// By the source's address. A fetcher ends when its sender is dropped.
type Fetchers = BTreeMap<String, (Tasks, mpsc::Sender<Tasks>)>;

pub fn assign(worker: &Arc<Worker>, mut source: Remote, _: Selector) {
    let mut fetchers = Fetchers::new();
    while let Some(cluster) = worker.cluster() {
        worker.note(
            "finding the source's leaders",
            reassign(worker, &cluster, &mut source, &mut fetchers),
        );
        let assignment =
            fetchers.iter().map(|(address, (tasks, _))| (address.clone(), Arc::clone(tasks)));
        *worker.assignment.lock() = assignment.collect();
        drop(cluster);
        sleep(LIST_PAUSE);
        let mut has_news = worker.has_news.lock();
        worker.news.wait_while_for(&mut has_news, |it| !*it, LIST_EVERY);
        *has_news = false;
        // A deposed leader fails no fetch, and goes on listing itself.
        source.doubt_listing();
    }
}

fn reassign(
    worker: &Arc<Worker>,
    cluster: &Cluster,
    source: &mut Remote,
    fetchers: &mut Fetchers,
) -> Result<()> {
    let (name, own) = (&worker.mirror.name, worker.home.id);
    let (partitions, names): (Set<_>, BTreeSet<_>) = topics::led(cluster, name, own)
        .map(|(topic, _, led)| (led.partition, &*topic.name))
        .unzip();
    worker.lag_by_partition.lock().retain(|id, _| partitions.contains(id));
    worker.trust.lock().retain(|id| cluster.partition(*id).is_some());
    // What is copied before the source is in sight would have to be compared.
    let is_unseen = worker.trust.lock().seen_at().is_none();
    if names.is_empty() || is_unseen || !worker.is_running(cluster) {
        fetchers.clear();
        return Ok(());
    }
    let names = Vec::from_iter(names);
    let (catalog, configs) = (source.catalog(Some(&names))?, source.topic_configs(&names)?);
    *worker.listings.lock() += 1;
    let mut earlier = std::mem::take(fetchers);
    for (leader, tasks) in topics::tasks(cluster, name, own, (&catalog, &configs)) {
        let Some(address) = source.addresses().get(&leader) else { continue };
        let (old, sender) = earlier.remove(address).unwrap_or_else(|| {
            let ((sender, orders), address) = (mpsc::channel(), address.clone());
            worker.spawn("mirror-fetch", move |worker, source, _| {
                Fetching {
                    worker,
                    source,
                    address,
                    fetcher: Fetcher::default(),
                    committing: Committing::default(),
                    closed_since: None,
                    peeked_at: Timestamp::MIN,
                }
                .run(&orders)
            });
            (Tasks::default(), sender)
        });
        let tasks = Arc::new(tasks);
        if tasks == old || sender.send(Arc::clone(&tasks)).is_ok() {
            fetchers.insert(address.clone(), (tasks, sender));
        }
    }
    Ok(())
}

struct Fetching<'a> {
    worker: &'a Worker,
    source: Remote,
    address: String,
    fetcher: Fetcher,
    committing: Committing,
    /// Since when some partition has taken no copies.
    closed_since: Option<Timestamp>,
    peeked_at: Timestamp,
}

impl Fetching<'_> {
    fn run(mut self, orders: &mpsc::Receiver<Tasks>) {
        let (activity, mut next_report) =
            (format!("fetching from {}", self.address), Timestamp::MIN);
        loop {
            match orders.try_recv() {
                Ok(tasks) => self.fetcher.assign(&orders.try_iter().last().unwrap_or(tasks)),
                Err(mpsc::TryRecvError::Empty) => {}
                Err(mpsc::TryRecvError::Disconnected) => {
                    return self.worker.note(&activity, Ok(()));
                }
            }
            if let Err(why) = self.fetch() {
                self.worker.note(&activity, Err(why));
                self.fetcher.start_over();
                sleep(RECONNECT_PAUSE);
            }
            if let Some(why) = self.fetcher.take_trouble() {
                self.worker.note(&activity, Err(anyhow!(why)));
            }
            if self.fetcher.take_wish_for_metadata() {
                self.worker.announce();
            }
            if now() >= next_report {
                next_report = now() + REPORT_EVERY;
                self.worker.lag_by_partition.lock().extend(self.fetcher.lags());
                if self.fetcher.is_fetching_all() {
                    self.worker.note(&activity, Ok(()));
                }
                self.worker.note("recording a halt", self.report_halts());
            }
        }
    }

    fn fetch(&mut self) -> Result<()> {
        let Self { worker, source, address, fetcher, committing, closed_since, peeked_at } = self;
        let (keys, led): (Vec<_>, Vec<_>) = fetcher.to_locate(now()).into_iter().unzip();
        if !keys.is_empty() {
            // A late refusal of an earlier run must not count against the new location.
            committing.wait(fetcher, None)?;
            let (mut logs, _) = logs(worker.home.call(Call::Locate(led.clone())))?;
            let closed = logs.iter().filter(|it| it.is_none()).count();
            *closed_since = closed_since.or(Some(now())).filter(|_| closed > 0);
            if closed_since.is_some_and(|since| now() - since.max(*peeked_at) > PEEK_EVERY) {
                (logs, *peeked_at) = self::logs(worker.home.call(Call::Peek(led.clone())))?;
            }
            for (led, log) in led.into_iter().zip(&logs) {
                if log.as_ref().is_some_and(|it| it.end == Offset::ZERO) {
                    worker.trust.lock().find_empty(led, now());
                }
            }
            fetcher.listings = *worker.listings.lock();
            let lags = worker.lag_by_partition.lock();
            if closed_since.is_some_and(|since| now() - since > LONGEST_FAILOVER) {
                let why =
                    "are under min.insync.replicas here, or on a full disk; see `hawser status`";
                worker.note("appending", Err(anyhow!("{closed} of its partitions {why}")));
            }
            let found = keys.into_iter().zip(logs).filter_map(|(key, log)| Some((key, log?)));
            found.for_each(|(key, log)| fetcher.take_location(key, log, &lags, now()));
        }
        if let Some(request) = fetcher.epochs_request() {
            fetcher.take_epochs(source.call_at(
                address,
                &request,
                OFFSET_FOR_LEADER_EPOCH_VERSION,
            )?);
        }
        if let Some(request) = fetcher.starts_request() {
            fetcher.take_starts(source.call_at(address, &request, Remote::LIST_OFFSETS_VERSION)?);
        }
        let Some(request) = fetcher.fetch_request(committing.window.fetch_bytes()) else {
            sleep(IDLE_PAUSE);
            return Ok(());
        };
        let (request, sent_at) =
            (request.with_isolation_level(isolation_at(source.cluster())), now());
        let answer = source.call_at(address, &request, Remote::FETCH_VERSION)?;
        let runs = fetcher.take_fetched(answer, source.cluster(), (sent_at, now()));
        for (_, run) in runs.iter().filter(|(_, run)| run.has_holes) {
            worker.trust.lock().doubt(run.led.partition, now());
        }
        fetcher.ask_about_crossings(|led, it| worker.trust.lock().allows(led, it, now()));
        let is_idle = runs.is_empty();
        committing.append(worker, fetcher, runs)?;
        if is_idle {
            // A source that answers at once with nothing must not be asked without a pause.
            sleep(IDLE_PAUSE.saturating_sub(now() - sent_at));
        }
        Ok(())
    }

    fn report_halts(&mut self) -> Result<()> {
        let halts = Vec::from_iter(
            self.fetcher.halts().map(|(led, halt)| (led.partition, (led.epoch, halt))),
        );
        if !halts.is_empty() {
            halts.iter().for_each(|(id, _)| self.worker.trust.lock().doubt(*id, now()));
            self.worker.home.change(&self.worker.mirror.name, MirrorChange::Halt(halts))?;
            self.fetcher.forget_halts(now());
        }
        Ok(())
    }
}

/// The fetches that have been appended, and whose receipts have yet to be taken.
#[derive(Default)]
struct Committing {
    window: Window,
    appends: VecDeque<Append>,
}

struct Append {
    keys: Vec<Key>,
    bytes: usize,
    sent_at: Timestamp,
    answer: Awaited,
}

impl Committing {
    /// If an earlier run of a partition is refused, so is this one, which then does not continue the log.
    fn append(
        &mut self,
        worker: &Worker,
        fetcher: &mut Fetcher,
        runs: Vec<(Key, Run)>,
    ) -> Result<()> {
        let (keys, runs): (Vec<_>, Vec<Run>) = runs.into_iter().unzip();
        let bytes = runs.iter().flat_map(|it| &it.batches).map(Batch::size).sum();
        self.wait(fetcher, Some(bytes))?;
        if !keys.is_empty() {
            let answer = worker.home.call(Call::Append(runs));
            self.appends.push_back(Append { keys, bytes, sent_at: now(), answer });
        }
        Ok(())
    }

    /// Takes receipts until the window has room for so many bytes, or else all.
    fn wait(&mut self, fetcher: &mut Fetcher, room: Option<usize>) -> Result<()> {
        while let waiting = self.appends.iter().map(|it| it.bytes).sum()
            && let has_room = room.is_some_and(|it| self.window.admits(waiting, it))
            && let Some(oldest) = self.appends.pop_front_if(|it| !has_room || !it.answer.is_empty())
        {
            let Append { keys, bytes, sent_at, answer } = oldest;
            let (logs, answered_at) = logs(answer)?;
            // A refusal says nothing about how long a commit takes.
            if bytes > 0 && logs.iter().any(Option::is_some) {
                self.window.learn(bytes, answered_at - sent_at);
            }
            keys.into_iter().zip(logs).for_each(|(key, log)| fetcher.take_receipt(key, log));
        }
        Ok(())
    }
}

fn logs(answer: Awaited) -> Result<(Vec<Option<CopiedLog>>, Timestamp)> {
    let Ok((Answer::Logs(logs), at)) = answer.blocking_recv() else {
        bail!("this broker has stopped")
    };
    Ok((logs, at))
}
