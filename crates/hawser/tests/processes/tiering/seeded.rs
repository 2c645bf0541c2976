//! An operator's acts and faults of nodes and of the store, in an order drawn from a seed, against a model of what
//! must be readable. `HAWSER_TIERING_SEEDS=FIRST..END` runs other seeds.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::ops::Range;

use anyhow::ensure;
use hawser_harness::{ObjectStore, StoreFault, skip};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::*;

const BROKERS: u32 = 4;

enum Store {
    Folder(tempfile::TempDir),
    Minio(ObjectStore),
}

/// The record at each offset of a topic is its name and that offset.
#[derive(Debug, Default)]
struct Model {
    name: String,
    offsets: Range<i64>,
    has_local_limit: bool,
    /// The records before this offset have been past a local retention.
    may_leave_disks: i64,
    config: u32,
}

struct World {
    cluster: Cluster,
    store: Store,
    /// Of the cluster before it had any topic.
    backup: tempfile::TempDir,
    random: StdRng,
    topic: Model,
    /// The topics that only the store has, since the cluster has gone back.
    orphans: Vec<Model>,
    /// The folders that the store had then.
    forgotten: BTreeSet<OsString>,
    names: u32,
    /// Whether every purge must have ended before the cluster goes back, so that no folder is excused.
    awaits_purges: bool,
}

type Act = (&'static str, fn(&mut World) -> Result<()>);

const ACTS: [Act; 10] = [
    ("change the local retention", World::change_local_retention),
    ("change a config", World::change_config),
    ("turn tiering off and on", World::switch),
    ("move, and then turn tiering off and on", |it| it.move_replicas().and_then(|()| it.switch())),
    ("delete records", World::delete_records),
    ("delete the topic", World::delete_topic),
    ("kill a broker", World::kill),
    ("take the store away", World::take_store_away),
    ("go back to the backup", World::go_back),
    ("restore a copy", World::restore_copy),
];

impl Model {
    fn records(&self, offsets: Range<i64>) -> String {
        offsets.map(|it| format!("{}-{it}\n", self.name)).collect()
    }
}

impl World {
    fn new(seed: u64, store: Store) -> Result<Self> {
        let builder = Cluster::builder().brokers(BROKERS as u16).disks(1).controllers(1);
        let builder = match &store {
            Store::Folder(it) => {
                builder.set("tiering.url", format!("file://{}/store", it.path().display()))
            }
            Store::Minio(it) => it.serve(builder),
        };
        let (mut cluster, backup) =
            (builder.set("storage.tick", "100ms").start()?, tempfile::tempdir()?);
        back_up(&cluster, backup.path())?;
        cluster.up()?;
        let (random, (topic, orphans, forgotten, names)) =
            (StdRng::seed_from_u64(seed), Default::default());
        let awaits_purges = seed.is_multiple_of(2);
        let mut world = Self {
            cluster,
            store,
            backup,
            random,
            topic,
            orphans,
            forgotten,
            names,
            awaits_purges,
        };
        world.create().map(|()| world)
    }

    fn say(&self, words: String) -> Result<String> {
        say(&self.cluster, &words)
    }

    fn set(&self, configs: &str) -> Result<String> {
        self.say(format!("topic settings {} {configs}", self.topic.name))
    }

    fn settle(&self) -> Result<()> {
        say(&self.cluster, "status --wait 2m").map(drop)
    }

    fn create(&mut self) -> Result<()> {
        self.settle()?;
        self.names += 1;
        self.topic = Model { name: format!("scans{}", self.names), ..Model::default() };
        self.say(format!("topic create {} -p 1 {TIERED} --set retention.ms=-1", self.topic.name))?;
        self.change_config()?;
        self.write()
    }

    fn write(&mut self) -> Result<()> {
        let from = self.topic.offsets.end;
        self.topic.offsets.end += self.random.random_range(1..20);
        let records = self.topic.records(from..self.topic.offsets.end);
        feed(&mut command(&self.cluster, &format!("produce {}", self.topic.name)), records)
            .map(drop)
    }

    fn wait_for_uploads(&self) -> Result<()> {
        let Model { name, offsets, .. } = &self.topic;
        wait_until("the uploads", || {
            offsets.is_empty()
                || list_offset(&self.cluster, name, LATEST_UPLOADED)
                    .is_ok_and(|it| it + 1 == offsets.end)
        })
    }

    /// The second upload begins after all that has been decided, and so tells the store of it.
    fn tell_store(&mut self) -> Result<()> {
        (0..2).try_for_each(|_| self.write().and_then(|()| self.wait_for_uploads()))
    }

    fn note_local_expiry(&mut self) {
        if self.topic.has_local_limit {
            self.topic.may_leave_disks = self.topic.offsets.end;
        }
    }

    fn change_local_retention(&mut self) -> Result<()> {
        self.note_local_expiry();
        self.topic.has_local_limit ^= true;
        let limit = if self.topic.has_local_limit { 1 } else { -1 };
        self.set(&format!("--set local.retention.ms={limit}")).map(drop)
    }

    fn change_config(&mut self) -> Result<()> {
        self.topic.config = self.random.random_range(100_000..1_000_000);
        self.set(&format!("--set max.message.bytes={}", self.topic.config)).map(drop)
    }

    fn switch(&mut self) -> Result<()> {
        self.note_local_expiry();
        if let Err(why) = self.set(OFF) {
            ensure!(format!("{why:#}").contains("would delete offsets"), why);
            return Ok(());
        }
        self.set(TIERED)?;
        // Once it has been uploaded anew, the leader has surely heard of the new start.
        self.tell_store()?;
        let (start, topic) =
            (list_offset(&self.cluster, &self.topic.name, EARLIEST)?, &mut self.topic);
        let allowed = topic.offsets.start..=topic.offsets.start.max(topic.may_leave_disks);
        ensure!(allowed.contains(&start), "it starts at {start}, and not within {allowed:?}");
        topic.offsets.start = start;
        Ok(())
    }

    fn move_replicas(&mut self) -> Result<()> {
        self.wait_for_uploads()?;
        let mut brokers = Vec::from_iter((1..=BROKERS).map(|it| it.to_string()));
        brokers.shuffle(&mut self.random);
        self.say(format!("move {} 0 --to {}", self.topic.name, brokers[..3].join(","))).map(drop)
    }

    fn delete_records(&mut self) -> Result<()> {
        self.topic.offsets.start = self.random.random_range(self.topic.offsets.clone()) + 1;
        delete_records(&self.cluster, &self.topic.name, self.topic.offsets.start)
    }

    fn delete_topic(&mut self) -> Result<()> {
        self.wait_for_uploads()?;
        let folder = folder_of(&self.cluster, &self.topic.name, true)?;
        self.say(format!("topic delete {}", self.topic.name))?;
        wait_until("the purge", || objects(&self.root().join(&folder)).is_empty())?;
        self.create()
    }

    fn root(&self) -> PathBuf {
        match &self.store {
            Store::Folder(it) => it.path().join("store"),
            Store::Minio(it) => it.folder.clone(),
        }
    }

    fn folders(&self) -> BTreeSet<OsString> {
        let root = self.root();
        let folder = |it: PathBuf| Some(it.strip_prefix(&root).ok()?.iter().nth(1)?.to_owned());
        objects(&root).into_iter().filter_map(folder).collect()
    }

    /// Only the topic may keep a folder, besides those of which the cluster no longer knows.
    fn wait_for_purges(&self) -> Result<()> {
        wait_until("the purges", || self.folders().difference(&self.forgotten).count() <= 1)
    }

    fn kill(&mut self) -> Result<()> {
        let broker = self.random.random_range(1..=BROKERS);
        self.cluster.kill(broker)?;
        self.cluster.restart(broker)?;
        self.settle()
    }

    fn take_store_away(&mut self) -> Result<()> {
        self.set_store_away(true)?;
        self.write()?;
        wait_until("an upload to be overdue", || {
            let metrics = self.cluster.brokers().flat_map(|it| it.metrics());
            metrics.flat_map(|it| it.sum("hawser_tier_upload_overdue_seconds")).any(|it| it >= 1.0)
        })?;
        self.set_store_away(false)
    }

    fn set_store_away(&self, is_away: bool) -> Result<()> {
        match &self.store {
            Store::Minio(it) => it.set_fault(is_away.then_some(StoreFault::Down)),
            Store::Folder(it) => {
                // In one step, as a mount is.
                let [store, other] = ["store", "other"].map(|name| it.path().join(name));
                fs::create_dir_all(&other)?;
                let (here, exchange) = (rustix::fs::CWD, rustix::fs::RenameFlags::EXCHANGE);
                rustix::fs::renameat_with(here, store, here, other, exchange)?;
            }
        }
        Ok(())
    }

    fn go_back(&mut self) -> Result<()> {
        self.tell_store()?;
        if self.awaits_purges {
            self.wait_for_purges()?;
        }
        self.cluster.down()?;
        self.forgotten = self.folders();
        self.cluster.nodes().iter().try_for_each(|it| self.cluster.wipe(it.id))?;
        copy(self.backup.path(), self.cluster.dir())?;
        declare_alone(&self.cluster)?;
        self.cluster.up()?;
        self.orphans.push(std::mem::take(&mut self.topic));
        self.create()
    }

    fn restore_copy(&mut self) -> Result<()> {
        self.tell_store()?;
        self.names += 1;
        self.check_restore(&self.topic, &format!("copy{}", self.names))
    }

    fn check_restore(&self, model: &Model, name: &str) -> Result<()> {
        let told = ask(&self.cluster, &format!("restore {} --as {name}", model.name))?;
        ensure!(told["partitions"] == serde_json::json!([model.offsets]), "{told} for {model:?}");
        let configs = self.say(format!("topic settings {name}"))?;
        ensure!(configs.contains(&model.config.to_string()), "{configs} for {model:?}");
        self.check(model, name)?;
        self.say(format!("topic delete {name}")).map(drop)
    }

    fn check(&self, model: &Model, name: &str) -> Result<()> {
        let found = self.say(format!("consume {name} --until end"))?;
        ensure!(
            found == model.records(model.offsets.clone()),
            "{name} has {found:?}, for {model:?}"
        );
        Ok(())
    }
}

fn run_seeds(usual: Range<u64>, store: impl Fn() -> Result<Store>) -> Result<()> {
    let given = std::env::var("HAWSER_TIERING_SEEDS").ok();
    let seeds = match given
        .as_ref()
        .map(|it| it.split_once("..").context("give FIRST..END"))
        .transpose()?
    {
        Some((first, end)) => first.parse()?..end.parse()?,
        None => usual,
    };
    for seed in seeds {
        let mut world = World::new(seed, store()?)?;
        // Every act comes once, and a few twice.
        let mut acts = ACTS.to_vec();
        acts.shuffle(&mut world.random);
        acts.extend_from_within(..3);
        acts.shuffle(&mut world.random);
        for (name, act) in acts {
            let outcome = world.write().and_then(|()| act(&mut world));
            let outcome = outcome.and_then(|()| world.check(&world.topic, &world.topic.name));
            outcome.with_context(|| format!("seed {seed}: {name}"))?;
        }
        for orphan in &world.orphans {
            world.check_restore(orphan, &orphan.name).with_context(|| format!("seed {seed}"))?;
        }
        world.wait_for_purges().with_context(|| format!("seed {seed}"))?;
        world.cluster.finish()?;
    }
    Ok(())
}

#[test]
fn no_act_or_fault_costs_a_record_in_a_folder() -> Result<()> {
    run_seeds(0..1, || Ok(Store::Folder(tempfile::tempdir()?)))
}

#[test]
fn no_act_or_fault_costs_a_record_in_an_s3_server() -> Result<()> {
    if !hawser_stock::can_install_minio() {
        return skip("the S3 server comes from conda-forge, and `micromamba` is not installed");
    }
    run_seeds(1..2, || ObjectStore::start().map(Store::Minio))
}
