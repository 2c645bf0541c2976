//! Kafka Connect, with Debezium copying a PostgreSQL table exactly once.

mod postgres;

use std::collections::BTreeMap;
use std::fs;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use hawser_clients::*;
use hawser_harness::Ports;
use hawser_protocol::batch::Compression;
use serde_json::{Value, json};
use tempfile::TempDir;

use self::postgres::Postgres;

const TOPIC: &str = "depot.public.parcels";
const FIRST_ROWS: usize = 2000;
/// Of 20 new rows, 10 are updated and 2 deleted.
const CHANGES_PER_ROUND: usize = 32;

/// A worker in distributed mode, which keeps all its state in topics.
struct Worker {
    _program: Program,
    _folder: TempDir,
    ports: Ports,
}

impl Worker {
    fn start(cluster: &Subject) -> Result<Self> {
        let (ports, folder) = (Ports::reserve(1)?, TempDir::with_prefix("connect-")?);
        std::os::unix::fs::symlink(hawser_stock::debezium()?, folder.path().join("debezium"))?;
        let (bootstrap, plugins, port) =
            (cluster.bootstrap(), folder.path().display(), ports.base());
        let properties = format!(
            "bootstrap.servers={bootstrap}
            listeners=http://127.0.0.1:{port}
            plugin.path={plugins}
            plugin.discovery=service_load
            group.id=connect
            config.storage.topic=connect-configs
            offset.storage.topic=connect-offsets
            status.storage.topic=connect-status
            exactly.once.source.support=enabled
            key.converter=org.apache.kafka.connect.json.JsonConverter
            key.converter.schemas.enable=false
            value.converter=org.apache.kafka.connect.json.JsonConverter
            value.converter.schemas.enable=false"
        );
        let file = folder.path().join("worker.properties");
        fs::write(&file, properties)?;
        let mut java = tool("org.apache.kafka.connect.cli.ConnectDistributed")?;
        Ok(Self { _program: Program::start(java.arg(file))?, _folder: folder, ports })
    }

    fn url(&self, path: &str) -> String {
        format!("http://127.0.0.1:{}/connectors/depot/{path}", self.ports.base())
    }

    fn capture(&self, database: &Postgres) -> Result<()> {
        let config = json!({
            "connector.class": "io.debezium.connector.postgresql.PostgresConnector",
            "exactly.once.support": "required",
            "database.hostname": "127.0.0.1",
            "database.port": database.port(),
            "database.user": "postgres",
            "database.dbname": "postgres",
            "plugin.name": "pgoutput",
            "tombstones.on.delete": false,
            "topic.prefix": "depot",
            "topic.creation.default.partitions": 3,
            "topic.creation.default.replication.factor": 3,
            "topic.creation.default.compression.type": "lz4",
        });
        retry(|| Ok(agent().put(self.url("config")).send_json(&config).map(drop)?))
    }

    fn task(&self) -> Result<Value> {
        let status: Value = agent().get(self.url("status")).call()?.into_body().read_json()?;
        Ok(status["tasks"][0].clone())
    }

    /// Waits until the topic has this many committed events, and returns how many it has.
    fn await_events(&self, cluster: &Subject, wanted: usize) -> Result<usize> {
        retry(|| {
            let task = self.task()?;
            ensure!(task["state"] == "RUNNING", "{task}");
            let count = read_committed(cluster, TOPIC, "\n")?.len();
            ensure!(count >= wanted, "the topic has {count} of {wanted} events");
            Ok(count)
        })
    }
}

fn agent() -> ureq::Agent {
    ureq::Agent::config_builder().proxy(None).timeout_global(Some(PATIENCE)).build().into()
}

fn insert(after: usize, rows: usize) -> String {
    let ids = format!("generate_series({}, {})", after + 1, after + rows);
    format!("INSERT INTO parcels SELECT id, md5(random()::text) FROM {ids} AS id")
}

/// Changes the table until the sender of `stop` is dropped. Returns how many changes it has made.
fn keep_changing(database: &Postgres, stop: Receiver<()>) -> Result<usize> {
    let mut rounds = 0;
    while stop.recv_timeout(Duration::from_millis(50)) == Err(RecvTimeoutError::Timeout) {
        let last = FIRST_ROWS + 20 * rounds;
        database.sql(&format!(
            "{}; UPDATE parcels SET place = md5(place) WHERE id > {last} AND id % 2 = 0;
            DELETE FROM parcels WHERE id > {last} AND id % 10 = 0",
            insert(last, 20)
        ))?;
        rounds += 1;
    }
    Ok(rounds * CHANGES_PER_ROUND)
}

/// The rows that the events leave. Fails unless each begins where the last one of its row ended.
fn replay(events: &str) -> Result<Vec<Value>> {
    let mut rows = BTreeMap::new();
    for line in events.lines() {
        let event: Value = serde_json::from_str(line)?;
        let (before, after) = (&event["before"], &event["after"]);
        let id = after["id"].as_u64().or(before["id"].as_u64()).context("an event has no row")?;
        let known = rows.insert(id, after.clone());
        ensure!(
            known.as_ref() == before.is_object().then_some(before),
            "{event} follows {known:?}"
        );
    }
    Ok(rows.into_values().filter(Value::is_object).collect())
}

#[test]
fn debezium_copies_each_change_once_to_a_compressed_topic_while_brokers_die() -> Result<()> {
    let (mut cluster, database) = (Subject::start(3)?, Postgres::start()?);
    database.sql("CREATE TABLE parcels (id int PRIMARY KEY, place text)")?;
    database.sql("ALTER TABLE parcels REPLICA IDENTITY FULL")?;
    database.sql(&insert(0, FIRST_ROWS))?;
    let (admin, worker) = (cluster.admin(), Worker::start(&cluster)?);
    worker.capture(&database)?;
    let mut seen = worker.await_events(&cluster, FIRST_ROWS)?;

    let changes = std::thread::scope(|scope| {
        let (running, stop) = mpsc::channel();
        let writer = scope.spawn(|| keep_changing(&database, stop));
        // That takes every leader and every coordinator away once.
        for broker in 1..=3 {
            seen = worker.await_events(&cluster, seen + 1)?;
            cluster.kill(broker)?;
            seen = worker.await_events(&cluster, seen)?;
            seen = worker.await_events(&cluster, seen + 10 * CHANGES_PER_ROUND)?;
            cluster.restart(broker)?;
            admin.wait_until_in_sync(TOPIC)?;
        }
        drop(running);
        writer.join().expect("no panic")
    })?;

    worker.await_events(&cluster, FIRST_ROWS + changes)?;
    let events = read_committed(&cluster, TOPIC, "%s\n")?;
    assert_eq!(events.lines().count(), FIRST_ROWS + changes);
    let table = database.sql("SELECT json_agg(parcels ORDER BY id) FROM parcels")?;
    ensure!(replay(&events)? == serde_json::from_str::<Vec<Value>>(&table)?, "the rows differ");
    assert_eq!(admin.batches(TOPIC)?[0].compression(), Ok(Compression::Lz4));
    drop(worker);
    cluster.finish()
}
