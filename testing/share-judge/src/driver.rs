//! Runs [`Member`]s and writers against a real cluster, and returns the history.
//!
//! Two groups read one topic. One reads only what is committed, and has dead letters. The other is reset halfway. The
//! start of one partition may be deleted under both.

mod cluster;
mod log;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use anyhow::Result;
use hawser_harness::{PATIENCE, retry_for, wait_until};
use parking_lot::Mutex;

use self::cluster::Cluster;
use self::log::{LARGEST_BATCH, Logs};
use crate::history::{Description, History, Partition, Reset, Settings, Span, Time};
use crate::{Member, Recorder, Request, Response, Step};

const PARTITIONS: i32 = 3;
const DELIVERY_LIMIT: i16 = 4;
const MOST_LOCKS: i64 = 100;
const LOCK: Duration = Duration::from_secs(1);
const VERSION: i16 = 2;
const PAUSE: Duration = Duration::from_millis(100);
/// Without a fault, all brokers hear of a new leader within this time of one another.
const METADATA_LAG: Duration = Duration::from_secs(1);

/// The same as [`KAFKA_SETTINGS`], for Hawser.
pub const HAWSER_SETTINGS: [(&str, &str); 1] =
    [("broker.coordinator.share.lock_duration.min", "1s")];

/// What Kafka's brokers need, for a group to be given so short a lock.
pub const KAFKA_SETTINGS: [&str; 1] = ["group.share.min.record.lock.duration.ms=1000"];

#[derive(Clone, Debug)]
pub struct Plan {
    pub bootstrap: String,
    /// It is also part of every name, so a cluster can take one run for each.
    pub seed: u64,
    /// Of each group.
    pub members: u64,
    /// Kafka 4.4.0 releases what a member holds when its old connection closes, so there they must not.
    pub members_keep_their_ids: bool,
    /// Whether a partition's start is deleted under the groups. That stalls Kafka 4.4.0 in about one run of five.
    pub deletes_records: bool,
}

/// The run, as the caller's faults see it.
pub struct Run {
    plan: Plan,
    cluster: Cluster,
    partitions: Vec<Partition>,
    began: Instant,
    recorder: Mutex<Recorder>,
    connections: AtomicU64,
}

/// Calls `meanwhile` once before the reset and once after it, while all clients work. It must leave the cluster whole.
pub fn run(plan: Plan, mut meanwhile: impl FnMut(&Run) -> Result<()>) -> Result<History> {
    let (topic, letters) = (format!("jobs-{}", plan.seed), format!("dlq.jobs-{}", plan.seed));
    let groups = [format!("committed:{}", plan.seed), format!("reset-{}", plan.seed)];
    let cluster = Cluster::new(&plan.bootstrap);
    let partitions = cluster.create_topic(&topic, PARTITIONS, &[])?;
    cluster.create_topic(&letters, 1, &[("errors.deadletterqueue.group.enable", "true")])?;
    let (recorder, connections) = Default::default();
    let run = Run { plan, cluster, partitions, began: Instant::now(), recorder, connections };
    run.set_up(&groups[0], &topic, Some(&letters))?;
    run.set_up(&groups[1], &topic, None)?;
    let logs = Logs::new(&run, &topic);

    run.work(
        &groups,
        &logs,
        0,
        || {
            meanwhile(&run)?;
            if run.plan.deletes_records { logs.delete_start_of(0) } else { Ok(()) }
        },
        false,
    )?;
    for &partition in &run.partitions {
        let from = run.now();
        let to = logs.middle_of(partition.index)?;
        retry_for(PATIENCE, || run.cluster.reset(&groups[1], &topic, partition.index, to))?;
        let reset = Reset { span: Span { from, until: run.now() }, to };
        run.recorder.lock().history.events_mut(&groups[1], partition).resets.push(reset);
    }
    run.work(&groups, &logs, 1, || meanwhile(&run), true)?;

    let drained_at = run.now();
    groups.iter().try_for_each(|it| retry_for(PATIENCE, || run.describe(it, &topic)).map(drop))?;
    let (stored, dead_letters) = (logs.finish()?, log::dead_letters(&run.cluster, &letters)?);
    let mut history = run.recorder.into_inner().finish();
    for (index, letter) in dead_letters {
        history.events_mut(&groups[0], run.partitions[index]).dead_letters.push(letter);
    }
    history.logs = run.partitions.iter().copied().zip(stored).collect();
    Ok(History { drained_at: Some(drained_at), ..history })
}

impl Run {
    pub fn now(&self) -> Time {
        self.began.elapsed()
    }

    /// Lets `fault` change any leader or coordinator. It must return only once the cluster is whole again.
    pub fn disrupt(&self, fault: impl FnOnce() -> Result<()>) -> Result<()> {
        let from = self.now();
        fault()?;
        let history = &mut self.recorder.lock().history;
        let span = Span { from, until: self.now() };
        history.bound_unknowns(span.until);
        self.partitions
            .iter()
            .for_each(|&it| history.disruptions.entry(it).or_default().push(span));
        Ok(())
    }

    /// Returns once every partition has all its replicas in sync, and its preferred leader.
    pub fn wait_until_whole(&self) -> Result<()> {
        retry_for(PATIENCE * 2, || self.cluster.ensure_whole())
    }

    fn set_up(&self, group: &str, topic: &str, letters: Option<&str>) -> Result<()> {
        let numbers =
            [LOCK.as_millis() as i64, DELIVERY_LIMIT.into(), MOST_LOCKS].map(|it| it.to_string());
        let mut configs = vec![
            ("share.auto.offset.reset", "earliest"),
            ("share.record.lock.duration.ms", &numbers[0]),
            ("share.delivery.count.limit", &numbers[1]),
            ("share.partition.max.record.locks", &numbers[2]),
        ];
        if let Some(letters) = letters {
            configs.push(("share.isolation.level", "read_committed"));
            configs.push(("errors.deadletterqueue.topic.name", letters));
            configs.push(("errors.deadletterqueue.copy.record.enable", "true"));
        }
        self.cluster.configure_group(group, &configs)?;
        self.cluster.subscribe_once(group, topic, PARTITIONS)?;
        self.recorder.lock().history.groups.entry(group.to_owned()).or_default().settings =
            Settings {
                delivery_limit: DELIVERY_LIMIT,
                is_read_committed: letters.is_some(),
                reach: MOST_LOCKS + LARGEST_BATCH as i64,
                has_dead_letters: letters.is_some(),
            };
        Ok(())
    }

    /// Runs all clients during `act`. If they are to `drain`, the members then go on until no group lags.
    fn work(
        &self,
        groups: &[String],
        logs: &Logs,
        round: u64,
        act: impl FnOnce() -> Result<()>,
        drains: bool,
    ) -> Result<()> {
        let (is_calm, is_over) = (&AtomicBool::new(false), &AtomicBool::new(false));
        scope(|scope| {
            let writers =
                [false, true].map(|it| scope.spawn(move || logs.write_until(is_calm, (round, it))));
            let members = Vec::from_iter(groups.iter().cycle().zip(0..self.plan.members * 2).map(
                |(group, number)| {
                    let seed = self.plan.seed << 16 | round << 8 | number;
                    let mut member = Member::new(group, &format!("m{round}.{number}"), seed);
                    member.keeps_its_id = self.plan.members_keep_their_ids;
                    scope.spawn(move || self.serve(member, number / 2, (is_calm, is_over)))
                },
            ));
            scope.spawn(|| {
                while !is_calm.load(Relaxed) {
                    groups.iter().for_each(|it| _ = self.describe(it, &logs.topic));
                    sleep(PAUSE);
                }
            });
            scope.spawn(|| self.watch_leaders(is_over));
            let acted = act();
            is_calm.store(true, Relaxed);
            let written = writers.map(|it| it.join().expect("a writer has panicked"));
            if drains && acted.is_ok() {
                // If this gives up, the history says what is left.
                _ = wait_until("the groups to finish", || {
                    sleep(PAUSE);
                    groups.iter().all(|it| self.describe(it, &logs.topic).unwrap_or(false))
                });
            }
            is_over.store(true, Relaxed);
            let served = members.into_iter().map(|it| it.join().expect("a member has panicked"));
            served.chain(written).fold(acted, Result::and)
        })
    }

    /// Notes the changes of leader that no fault has announced, as a balancer makes them.
    fn watch_leaders(&self, is_over: &AtomicBool) {
        let mut last = None::<(Time, Vec<i32>)>;
        while !is_over.load(Relaxed) {
            let asked_at = self.now();
            if let Ok(epochs) = self.cluster.leader_epochs(&self.partitions)
                && let Some((before, earlier)) = last.replace((asked_at, epochs.clone()))
            {
                let span = Span {
                    from: before.saturating_sub(METADATA_LAG),
                    until: self.now() + METADATA_LAG,
                };
                let history = &mut self.recorder.lock().history;
                for place in (0..epochs.len()).filter(|&it| epochs[it] != earlier[it]) {
                    history.disruptions.entry(self.partitions[place]).or_default().push(span);
                }
            }
            sleep(PAUSE);
        }
    }

    /// Reads the partitions of whichever broker leads the one at `place`.
    fn serve(
        &self,
        mut member: Member,
        place: u64,
        (is_calm, is_over): (&AtomicBool, &AtomicBool),
    ) -> Result<()> {
        let own = self.partitions[place as usize % self.partitions.len()];
        while !is_over.load(Relaxed) {
            let Ok((broker, led, mut connection)) = self.cluster.connect_to_leader(own) else {
                sleep(PAUSE);
                continue;
            };
            let id = self.connections.fetch_add(1, Relaxed);
            member.connect(led);
            loop {
                member.is_calm = is_calm.load(Relaxed);
                match if is_over.load(Relaxed) { Step::HangUp } else { member.next_step() } {
                    Step::Pause(time) => sleep(time),
                    Step::HangUp => break self.recorder.lock().hang_up(self.now(), id),
                    Step::Send(request) => {
                        self.recorder.lock().send(self.now(), (id, broker), &request);
                        let response = match &request {
                            Request::Fetch(it) => connection.call(VERSION, it).map(Response::Fetch),
                            Request::Acknowledge(it) => {
                                connection.call(VERSION, it).map(Response::Acknowledge)
                            }
                        };
                        let Ok(response) = response else { break self.recorder.lock().lose(id) };
                        self.recorder.lock().receive(self.now(), id, &response)?;
                        member.take(&response);
                    }
                }
            }
            drop(connection);
            sleep(PAUSE / 10);
        }
        Ok(())
    }

    /// Returns whether the group has no lag.
    fn describe(&self, group: &str, topic: &str) -> Result<bool> {
        let from = self.now();
        let rows = self.cluster.describe(group, topic, PARTITIONS)?;
        let (span, history) = (Span { from, until: self.now() }, &mut self.recorder.lock().history);
        for (&partition, &(start, lag)) in
            self.partitions.iter().zip(&rows).filter(|it| it.1.0 >= 0)
        {
            let description = Description { span, start, lag: Some(lag).filter(|it| *it >= 0) };
            history.events_mut(group, partition).descriptions.push(description);
        }
        Ok(rows.iter().all(|it| it.1 == 0))
    }
}
