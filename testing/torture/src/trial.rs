//! One run: a cluster under load, a story of faults, and a verdict on the history.
//!
//! Whatever the story, a trial ends alike: the cluster must heal, every write must be answered,
//! every reader must catch up, and then each replica is read off its stopped broker's disk.
//! So does one whose story was cut short, since a stall must not hide a loss.

mod locks;
mod second_site;
mod setup;
mod sharing;
mod slots;
mod telling;
mod upgrade;
mod variety;

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use hawser_harness::{Metrics, Node, Sandbox, retry_for};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::sync::OwnedMutexGuard;

use locks::Locks;
use second_site::SecondSite;
pub use setup::{Root, Setup};
pub use telling::{FAILURES_KEPT, random, run};
pub use upgrade::upgrade;
pub use variety::Variety;

use crate::history::{Event, Moment, Partition};
use crate::nemesis::operator::{Desk, Operator};
use crate::nemesis::oversized::Oversized;
use crate::nemesis::plan::{Scope, Step};
use crate::nemesis::{DISKS_PER_BROKER, DiskAt, Disks, Fault, FileKind, Nemesis, store};
use crate::record::{Clients, Health, LONGEST_STALL, PATIENCE, Pen, Recorder, replicas};
use crate::wire::Survey;

const LOG_LINES_SHOWN: usize = 12;
const REMOVAL_PATIENCE: Duration = Duration::from_secs(3);

pub struct Trial {
    recorder: Recorder,
    nemesis: Nemesis,
    pen: Pen,
    scope: Scope,
    desk: Desk,
    locks: Option<Locks>,
    store: Option<std::path::PathBuf>,
    second_site: Option<SecondSite>,
    /// The faults that have been injected and not lifted, in that order.
    in_force: Vec<Fault>,
    /// Disks that have been corrupted and not yet been seen sound.
    corrupt: Vec<DiskAt>,
    has_stopped: bool,
    /// Another build of this harness that reads the disks at the end, if this one cannot.
    pub disk_reader: Option<std::path::PathBuf>,
}

impl Trial {
    fn start(
        setup: &Setup,
        clients: &Clients,
        pen: &Pen,
        dir: &Path,
        sandbox: Option<&Sandbox>,
    ) -> Result<Self> {
        let network = sandbox.is_some();
        let disks = if network { setup.disks } else { Disks::Folders };
        let stacks = setup.variety != Variety::Usual;
        let turnover = setup.variety == Variety::Changing;
        let scope = Scope { brokers: setup.brokers, network, disks, stacks, turnover };
        let locks = setup.variety.is_secure().then(|| Locks::forge(dir)).transpose()?;
        let shape = locks.iter().fold(setup.shape(dir)?, |shape, locks| locks.fit(shape));
        let arguments = locks.iter().flat_map(Locks::arguments).collect();
        let nemesis = Nemesis::start(shape.clone(), dir, scope, sandbox, arguments)?;
        let login = locks.as_ref().map(|it| it.admit_clients(nemesis.cluster())).transpose()?;
        let brokers: Vec<_> =
            nemesis.cluster().brokers().filter_map(|it| it.kafka.clone()).collect();
        pen.note(format!("the load starts at {:?} since 1970", std::time::UNIX_EPOCH.elapsed()?));
        setup.variety.expiries().into_iter().for_each(|expiries| pen.write(expiries));
        let recorder =
            Recorder::start(Survey::of(&brokers, login), &setup.load, clients, pen.clone(), dir)?;
        let desk = Desk::default();
        if let Some(seed) = setup.moves {
            let operator = Operator::new(recorder.survey().clone(), pen.clone(), seed);
            recorder.runtime().spawn(operator.work(desk.clone()));
        }
        if let Some(seed) = setup.oversized {
            let client = Oversized::new(recorder.survey().clone(), pen.clone(), seed);
            recorder.runtime().spawn(client.work(desk.clone()));
        }
        if let Some(folder) = setup.store(dir) {
            let rng = StdRng::seed_from_u64(setup.moves.unwrap_or_default());
            recorder.runtime().spawn(store::interrupt(folder, rng, pen.clone(), desk.clone()));
        }
        let second_site = setup.variety.is_mirrored().then(|| {
            let (source, seed) = (nemesis.cluster().bootstrap(), setup.moves.unwrap_or_default());
            SecondSite::start(source, shape, locks.as_ref(), dir, seed, pen.clone())
        });
        Ok(Self {
            recorder,
            nemesis,
            pen: pen.clone(),
            scope,
            desk,
            locks,
            store: setup.store(dir),
            second_site: second_site.transpose()?,
            in_force: Vec::new(),
            corrupt: Vec::new(),
            has_stopped: false,
            disk_reader: None,
        })
    }

    fn warm_up(&self, setup: &Setup) -> Result<()> {
        self.progress()?;
        self.set_quotas(setup.variety.quotas())?;
        setup.variety.telltale().map_or(Ok(()), |kind| self.every_broker_writes(kind))
    }

    fn set_quotas(&self, quotas: &[&str]) -> Result<()> {
        let cluster = self.nemesis.cluster();
        let command = ["quota", "set", "--bootstrap", cluster.bootstrap(), "--for-user", "*"];
        quotas
            .iter()
            .try_for_each(|quota| cluster.hawser(&[&command[..], &[quota]].concat()).map(drop))
    }

    fn take(&mut self, step: &Step) -> Result<()> {
        match step {
            Step::Inject(fault) => self.inject(fault),
            Step::Lift(fault) => self.lift(fault),
            Step::Sleep(time) => self.sleep(*time),
            Step::Progress if self.recorder.load().short_sessions => self.progress_of_all_clients(),
            Step::Progress => self.progress(),
            Step::Heal => self.heal(),
            Step::Quorum => self.quorum(),
        }
    }

    pub fn inject(&mut self, fault: &Fault) -> Result<()> {
        self.pen.note(format!("inject {fault:?}"));
        self.corrupt.extend(fault.corrupt_disk());
        self.in_force.push(fault.clone());
        self.nemesis.inject(fault)?;
        // Other faults may leave the controllers unable to remove it.
        if let Fault::Remove { node, .. } = *fault
            && retry_for(REMOVAL_PATIENCE, || self.nemesis.remove(node)).is_ok()
        {
            self.pen.note(format!("broker {node} is removed"));
        }
        Ok(())
    }

    pub fn lift(&mut self, fault: &Fault) -> Result<()> {
        self.pen.note(format!("lift   {fault:?}"));
        self.in_force.retain(|it| it != fault);
        self.nemesis.lift(fault)
    }

    fn lift_what_is_left(&mut self) {
        self.pen.note("the story is cut short");
        while let Some(fault) = self.in_force.pop() {
            if let Err(error) = self.lift(&fault) {
                self.pen.note(format!("       it cannot be lifted: {error:#}"));
            }
        }
    }

    /// For what a story does to the cluster that is not a fault.
    pub fn nemesis(&mut self) -> &mut Nemesis {
        &mut self.nemesis
    }

    pub fn sleep(&self, time: Duration) -> Result<()> {
        std::thread::sleep(time);
        self.expect_no_casualty()
    }

    /// Every partition must take a write.
    pub fn progress(&self) -> Result<()> {
        let since = Moment::now();
        let stall = || self.recorder.stall(since);
        self.wait_at_most(LONGEST_STALL, "every partition to take a write", stall)
    }

    /// Consumers and their groups must read, and offsets and transactions be committed, too.
    pub fn progress_of_all_clients(&self) -> Result<()> {
        self.progress()?;
        let since = Moment::now();
        let stall = || self.recorder.stalled_client(since);
        self.wait_at_most(LONGEST_STALL, "every client to read and commit", stall)
    }

    /// No partition may take a write for this long.
    pub fn outage(&self, time: Duration) -> Result<()> {
        let since = Moment::now();
        self.sleep(time)?;
        self.pen.write(Event::Outage { since });
        Ok(())
    }

    /// `hawser status` and a controller's log must name the node, and the metrics must count it.
    pub fn alarm_about_the_clock_of(&self, node: u32) -> Result<()> {
        let names_it = |text: String| {
            text.lines()
                .any(|line| line.contains("clock") && line.contains(&format!("node {node} ")))
        };
        let counts_it = |it: Metrics| it.sum("hawser_cluster_wrong_clocks") == Some(1.0);
        self.wait("an alarm about the wrong clock", || {
            let controllers = || self.nemesis.cluster().controllers();
            let alarms = [
                ("status", self.status().is_ok_and(names_it)),
                ("metrics", controllers().any(|it| self.metrics(it).is_ok_and(counts_it))),
                ("logs", controllers().any(|it| names_it(it.log_text()))),
            ];
            let (place, _) = alarms.into_iter().find(|(_, is_raised)| !is_raised)?;
            Some(format!("there is none in the {place}"))
        })
    }

    /// Retention must delete all that the topic with a short retention holds now.
    pub fn expiry(&self) -> Result<()> {
        let ends = self.recorder.ends_of_expiring();
        self.wait("old records to expire", || {
            let start = |partition| self.pen.progress(|progress| progress.start(partition));
            let (partition, end) = ends.iter().find(|(partition, end)| start(partition) < *end)?;
            Some(format!("{partition} still starts before {end}"))
        })
    }

    /// The controllers must be able to make a change.
    pub fn quorum(&self) -> Result<()> {
        self.wait("the controllers to create a topic", || self.recorder.refusal_of_new_topic())
    }

    /// Every partition must get back to three replicas in sync, on the brokers that are not
    /// `absent`.
    pub fn protected_without(&self, absent: &[u32]) -> Result<()> {
        // An acknowledgement proves that the metadata has caught up with any replica that is gone.
        self.progress()?;
        let cluster = self.nemesis.cluster();
        let absent: Vec<_> =
            absent.iter().filter_map(|&id| cluster.node(id).kafka.clone()).collect();
        let (since, survey) = (Moment::now(), self.recorder.survey());
        self.wait("three replicas of every partition", || {
            Health::Protected.shortfall(survey, since, &absent)
        })
    }

    /// Every node must be ready, all corruption repaired, and every partition protected.
    pub fn heal(&mut self) -> Result<()> {
        let _seat = self.sit_down();
        self.wait("every node to be ready", || {
            let unready = self.nemesis.cluster().nodes().iter().find(|node| !node.has_started())?;
            Some(format!("node {} is not", unready.id))
        })?;
        self.protected_without(&[])?;
        self.nemesis.note_healed();
        for disk in std::mem::take(&mut self.corrupt) {
            self.wait(&format!("the corruption on {disk:?} to be repaired"), || {
                self.corruption_on(disk)
            })?;
        }
        Ok(())
    }

    fn every_broker_writes(&self, kind: FileKind) -> Result<()> {
        let mut awaited: Vec<u32> = (1..=self.scope.brokers).collect();
        self.wait(&format!("{} files", kind.suffix()), || {
            awaited.retain(|&broker| !self.nemesis.has_file(broker, kind));
            awaited.first().map(|broker| format!("broker {broker} has none"))
        })
    }

    /// It takes effect as soon as the cluster can make the change.
    pub fn begin_compaction(&mut self) {
        self.pen.note("compaction is turned on");
        self.recorder.begin_compaction();
    }

    /// A story about corruption proves nothing if there was no such file to spoil.
    pub fn expect_corruptions(&self, count: usize) -> Result<()> {
        ensure!(
            self.nemesis.corruptions() == count,
            "corruption struck only {} times",
            self.nemesis.corruptions()
        );
        Ok(())
    }

    /// No partition may be left with a replica on this broker.
    pub fn emptied(&self, broker: u32) -> Result<()> {
        let survey = self.recorder.survey();
        let is_there = |partition: &Partition| {
            survey.placement(partition).is_some_and(|it| it.brokers.contains(&(broker as i32)))
        };
        self.wait(&format!("broker {broker} to be empty"), || {
            survey.partitions().into_iter().find(is_there).map(|it| format!("{it} is still there"))
        })
    }

    /// Polls until nothing is `lacking`, for as long as no node has crashed.
    fn wait(&self, what: &str, lacking: impl FnMut() -> Option<String>) -> Result<()> {
        self.wait_at_most(PATIENCE, what, lacking)
    }

    fn wait_at_most(
        &self,
        limit: Duration,
        what: &str,
        mut lacking: impl FnMut() -> Option<String>,
    ) -> Result<()> {
        let lacking = || {
            let lack = lacking().filter(|_| self.nemesis.casualty().is_none());
            lack.inspect(|_| self.nemesis.resume_if_promised())
        };
        self.recorder.wait_at_most(limit, what, lacking)?;
        self.pen.note(format!("       done waiting for {what}"));
        self.expect_no_casualty()
    }

    /// Looks at a duplicate, so that the broker must find the corruption by itself.
    fn corruption_on(&self, disk: DiskAt) -> Option<String> {
        const LOOK_INTERVAL: Duration = Duration::from_secs(1);
        let duplicate = self.nemesis.path(disk).with_extension("duplicate");
        let found = self.nemesis.duplicate(disk, &duplicate).and_then(|()| {
            replicas::read(&duplicate, &self.recorder.survey().cluster_name(), disk.node)
        });
        let corruption = found
            .map_or_else(|error| Some(format!("{error:#}")), |found| replicas::corruption(&found));
        corruption.inspect(|_| std::thread::sleep(LOOK_INTERVAL))
    }

    fn sit_down(&self) -> OwnedMutexGuard<()> {
        self.recorder.runtime().block_on(self.desk.clone().lock_owned())
    }

    fn conclude(&mut self) -> Result<()> {
        self.heal()?;
        std::mem::forget(self.sit_down());
        self.quorum()?;
        self.every_disk_online()?;
        let bootstrap = self.nemesis.cluster().bootstrap();
        let order = ["config", "set", "controller.auto_balance=false", "--bootstrap", bootstrap];
        self.recorder.finish(|| self.nemesis.hawser(&order).map(drop))?;
        self.expect_no_casualty()?;
        self.verify()?;
        self.second_site.take().map_or(Ok(()), |it| it.conclude(&self.pen))?;
        // The readers may have taken minutes. If the machine stalled a disk meanwhile, the cluster
        // is rebuilding replicas, and those would be found unfinished.
        self.every_disk_online()?;
        self.recorder.wait_for_rest()?;
        self.read_disks()
    }

    /// For a cluster that does not heal or come to rest. Replicas may then differ without a bug.
    fn read_as_it_is(&mut self) -> Result<()> {
        if self.has_stopped {
            return Ok(());
        }
        self.recorder.read_as_it_is();
        self.read_disks()
    }

    fn read_disks(&mut self) -> Result<()> {
        self.pen.note("the cluster stops");
        self.has_stopped = true;
        self.nemesis.stop_all()?;
        let (name, mut tiered_records) = (self.recorder.survey().cluster_name(), 0);
        for broker in self.nemesis.cluster().brokers() {
            for disk in &broker.disks {
                let mut found = match &self.disk_reader {
                    None => replicas::read(disk, &name, broker.id)?,
                    Some(program) => replicas::read_with(program, disk, &name, broker.id)?,
                };
                if let Some(store) = &self.store {
                    tiered_records += replicas::add_tiered(&mut found, store)?;
                }
                found.into_iter().for_each(|it| self.pen.write(it));
            }
        }
        ensure!(self.store.is_none() || tiered_records > 0, "no record has left the disks");
        Ok(())
    }

    /// A disk counts as stalled for some seconds after it heals. Until then the balancer leaves it
    /// alone, which would look like rest.
    fn every_disk_online(&self) -> Result<()> {
        self.wait("every disk to be online", || {
            let is_online = |metrics: Metrics| {
                metrics.sum("hawser_disk_online") == Some(DISKS_PER_BROKER as f64)
            };
            let mut brokers = self.nemesis.cluster().brokers();
            let ailing = brokers.find(|broker| !self.metrics(broker).is_ok_and(is_online));
            ailing.map(|broker| format!("broker {} has one that is not", broker.id))
        })
    }

    fn metrics(&self, node: &Node) -> Result<Metrics> {
        Metrics::read(&self.locks.as_ref().map_or(node.http.clone(), |it| it.unlock(&node.http)))
    }

    /// The cluster's own comparison of its replicas must find no fault where ours finds none.
    fn verify(&self) -> Result<()> {
        let cluster = self.nemesis.cluster();
        self.wait("`hawser verify` to pass", || {
            let outcome = self.nemesis.hawser(&["verify", "--bootstrap", cluster.bootstrap()]);
            outcome.err().map(|error| format!("{error:#}"))
        })
    }

    fn expect_no_casualty(&self) -> Result<()> {
        self.nemesis.casualty().map_or(Ok(()), |node| bail!("node {} has died", node.id))
    }

    fn note_crashes(&self) {
        let casualty = self.nemesis.casualty().map(|node| node.id);
        for node in self.nemesis.cluster().nodes() {
            let log = node.log_text();
            let evidence = match log.find("panicked") {
                Some(at) => log[at..].lines().take(LOG_LINES_SHOWN).collect::<Vec<_>>().join("\n"),
                None if casualty == Some(node.id) => node.log_tail(LOG_LINES_SHOWN),
                None => continue,
            };
            self.pen.write(Event::Crashed { node: node.id, evidence });
        }
    }

    /// Asks the cluster what it is waiting for, while it can still be asked.
    fn keep_status(&self, file: &Path) -> Result<()> {
        Ok(fs::write(file, self.status()?)?)
    }

    /// All that `hawser status` prints, whatever its exit code.
    fn status(&self) -> Result<String> {
        let cluster = self.nemesis.cluster();
        let mut status = Command::new(hawser_harness::binary()?);
        status.args(["status", "--bootstrap", cluster.bootstrap()]);
        let said = status.args(self.locks.iter().flat_map(Locks::arguments)).output()?;
        Ok(String::from_utf8_lossy(&[said.stdout, said.stderr].concat()).into_owned())
    }
}
