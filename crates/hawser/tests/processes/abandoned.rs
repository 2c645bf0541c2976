//! A change that its client has abandoned undoes no later one, whichever node has held it up.

use std::io::{Read, Write};

use anyhow::Result;
use hawser_harness::{Cluster, Node, PATIENCE, retry_for};
use hawser_model::MetadataLogId;
use hawser_model::metadata::{Position, Witness};
use hawser_node::api::SEEN;
use hawser_protocol::kafka::messages::incremental_alter_configs_request::{
    AlterConfigsResource, AlterableConfig,
};
use hawser_protocol::kafka::messages::{ApiVersionsRequest, IncrementalAlterConfigsRequest};
use hawser_protocol::peer::admin::{Edit, Recovery, Reply, Request, SettingsChange};

use crate::client::Connection;
use crate::shell::say;

const TOPIC: i8 = 2;
const BROKER: i8 = 4;

fn connect(node: &Node) -> Result<Connection> {
    let mut connection = Connection::to(node.kafka.as_ref().unwrap())?;
    connection.call(&ApiVersionsRequest::default(), 2)?;
    Ok(connection)
}

/// Sets one config of the topic, or of the cluster.
fn change(kind: i8, value: &'static str) -> IncrementalAlterConfigsRequest {
    let (name, config) =
        if kind == TOPIC { ("scans", "retention.ms") } else { ("", "max.connections.per.ip") };
    let config = AlterableConfig::default().with_name(config.into()).with_value(Some(value.into()));
    let resource = AlterConfigsResource::default().with_resource_type(kind);
    let resource = resource.with_resource_name(name.into()).with_configs(vec![config]);
    IncrementalAlterConfigsRequest::default().with_resources(vec![resource])
}

fn make(connection: &mut Connection, change: &IncrementalAlterConfigsRequest) -> Result<()> {
    retry_for(PATIENCE, || {
        let result = connection.call(change, 1)?.responses.remove(0);
        anyhow::ensure!(result.error_code == 0, "{result:?}");
        Ok(())
    })
}

fn post(http: &mut Connection, node: &Node, path: &str, body: &str) -> Result<()> {
    let head =
        format!("POST {path} HTTP/1.1\r\nhost: {}\r\ncontent-type: application/json", node.http);
    Ok(write!(http.0, "{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len())?)
}

#[test]
fn a_paused_broker_opens_no_disk_for_a_client_that_has_gone() -> Result<()> {
    let cluster = Cluster::builder().controllers(1).start()?;
    let paused = cluster.node(3);

    cluster.pause(3)?;
    post(
        &mut Connection::to(&paused.http)?,
        paused,
        "/disks",
        r#"{"path": "/dev/null/abandoned"}"#,
    )?;
    cluster.resume(3)?;

    retry_for(PATIENCE, || {
        _ = paused.post("/disks", &serde_json::json!({"path": "/dev/null/awaited"}));
        anyhow::ensure!(paused.log_text().contains("/dev/null/awaited"), "nothing is audited");
        Ok(())
    })?;
    assert!(!paused.log_text().contains("/dev/null/abandoned"), "it tried to open the disk");
    cluster.finish()
}

#[test]
fn a_paused_broker_passes_on_no_consent_to_a_recovery_for_a_client_that_has_gone() -> Result<()> {
    let cluster = Cluster::builder().controllers(1).start()?;
    let paused = cluster.node(3);
    let position = Position { term: 9, index: 9 };
    let from =
        Witness { metadata_log_id: MetadataLogId::new(9), position, last_structural: position };
    let consent = Request::Recover(Recovery { from: Some(from), ..Recovery::default() }.into());
    let heard =
        || cluster.node(1001).log_text().matches("ignoring the choice of a history").count();

    cluster.pause(3)?;
    post(&mut Connection::to(&paused.http)?, paused, "/admin", &serde_json::to_string(&consent)?)?;
    cluster.resume(3)?;
    say(&cluster, "status --wait 1m")?;

    paused.post("/admin", &serde_json::to_value(&consent)?)?;
    say(&cluster, &format!("status --wait 1m --http {}", paused.http))?;
    hawser_harness::wait_until("the controller to hear the consent", || heard() > 0)?;
    assert_eq!(heard(), 1, "the abandoned consent was passed on");
    cluster.finish()
}

#[test]
fn a_paused_broker_makes_only_the_changes_that_somebody_waits_for() -> Result<()> {
    let cluster = Cluster::builder().controllers(1).start()?;
    say(&cluster, "topic create scans --partitions 1")?;
    let (paused, mut kept) = (cluster.node(3), connect(cluster.node(2))?);
    let (mut kafka, mut http) = (connect(paused)?, Connection::to(&paused.http)?);
    let edits = vec![("max.connections.per.ip".to_owned(), Edit::Set("11111".to_owned()))];
    let changes = vec![SettingsChange { edits, ..Default::default() }];
    let body = serde_json::to_string(&Request::AlterSettings { changes, validate_only: false })?;

    cluster.pause(3)?;
    kafka.send(&change(TOPIC, "11111"), 1)?;
    post(&mut http, paused, "/admin", &body)?;
    drop((kafka, http));
    for kind in [TOPIC, BROKER] {
        make(&mut connect(cluster.node(1))?, &change(kind, "22222"))?;
    }
    cluster.resume(3)?;
    say(&cluster, "status --wait 60s")?;
    // It reaches the controller behind whatever that broker had in its sockets.
    retry_for(PATIENCE, || paused.post("/admin", &serde_json::to_value(Request::Barrier)?))?;

    for command in ["topic settings scans", "config list"] {
        let told = say(&cluster, command)?;
        assert!(told.contains("22222"), "{told}");
    }
    make(&mut kept, &change(TOPIC, "33333"))?;
    cluster.finish()
}

/// The test stands for a proxy, which passes its client's closure on a moment after the request.
#[test]
fn a_retention_is_not_lowered_for_a_client_whose_closure_follows_a_moment_later() -> Result<()> {
    let cluster = Cluster::builder().controllers(1).start()?;
    say(&cluster, "topic create scans --partitions 1")?;
    let mut proxy = connect(cluster.node(1))?;
    make(&mut connect(cluster.node(1))?, &change(TOPIC, "22222"))?;
    std::thread::sleep(std::time::Duration::from_secs(3));

    proxy.send(&change(TOPIC, "11111"), 1)?;
    std::thread::sleep(std::time::Duration::from_millis(200));
    _ = proxy.0.shutdown(std::net::Shutdown::Write);
    _ = proxy.0.read_to_end(&mut Vec::new());
    std::thread::sleep(std::time::Duration::from_secs(3));

    let told = say(&cluster, "topic settings scans")?;
    assert!(told.contains("22222"), "{told}");
    cluster.finish()
}

#[test]
fn a_late_copy_of_a_commands_change_undoes_nothing_although_its_connection_is_open() -> Result<()> {
    let cluster = Cluster::builder().controllers(1).start()?;
    say(&cluster, "status --wait 60s")?;
    let edits = vec![("max.connections.per.ip".to_owned(), Edit::Set("11111".to_owned()))];
    let changes = vec![SettingsChange { edits, ..Default::default() }];
    let body = serde_json::to_string(&Request::AlterSettings { changes, validate_only: false })?;
    let ask = |seen: u64| -> Result<u64> {
        let (node, mut answer) = (cluster.node(1), String::new());
        let mut http = Connection::to(&node.http)?;
        let head = format!("POST /admin HTTP/1.1\r\nhost: {}\r\nconnection: close", node.http);
        let head = format!("{head}\r\ncontent-type: application/json\r\n{SEEN}: {seen}");
        write!(http.0, "{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len())?;
        http.0.read_to_string(&mut answer)?;
        match serde_json::from_str(answer.rsplit("\r\n").next().unwrap_or_default())? {
            Reply::Overtaken(index) => Ok(index),
            other => anyhow::bail!("it was taken: {other:?}"),
        }
    };
    let seen = ask(0)?;
    make(&mut connect(cluster.node(1))?, &change(BROKER, "22222"))?;

    assert!(ask(seen)? > seen);

    let told = say(&cluster, "config list")?;
    assert!(told.contains("22222"), "{told}");
    cluster.finish()
}
