//! The demo's three scenarios: a disk fails, a broker dies, and a replica is moved.

use std::num::NonZeroU64;
use std::time::Instant;

use anyhow::{Context, Result, bail};
use hawser_model::NodeId;
use hawser_model::metadata::{BrokerState, DiskState, Flow, Throttle};
use hawser_node::api::{self, Injection};
use hawser_protocol::peer::admin::{
    BrokerStatus, Operation, Plan, Reply, Request, SettingsChange, Status,
};
use hawser_storage::fs::Fault;

use super::fleet::BUSY_PARTITION;
use super::scan::{REPLICATION_FACTOR, TOPIC};
use super::stage::{BROKERS, Stage};
use crate::remote::http;
use crate::show;

pub fn lose_a_disk(stage: &mut Stage) -> Result<()> {
    stage.scene("A disk dies");
    let (id, status) =
        (busy_replicas(stage)?[0], stage.wait_for("full ISRs", is_fully_replicated)?);
    let disks = broker(&status, id).disks.iter().enumerate();
    let (index, disk) = disks.max_by_key(|(_, it)| it.log_bytes).context("it has no disks")?;
    let node = stage.launch.manifest.brokers().find(|it| it.id == id.get()).context("no node")?;
    let (began, failure) = (Instant::now(), Injection { disk: Some(index), fault: Fault::Eio });
    http::Client::new(&node.http).post::<()>(api::FAULT, &failure)?;
    stage.say(&format!("disk-{index} of broker {id} now fails every read and write."));

    let has_failed = |it: &Status| broker(it, id).disks[index].state == DiskState::Failed;
    stage.wait_for("the disk's failure to be noticed", has_failed)?;
    stage.say(&format!(
        "Noticed after {}. The broker serves on from its other disks.",
        since(began)
    ));
    stage.wait_for("its replicas to be rebuilt", is_fully_replicated)?;
    stage.say(&format!(
        "Its {} replicas were rebuilt automatically, after {}.",
        disk.replicas,
        since(began)
    ));
    Ok(())
}

pub fn lose_a_broker(stage: &mut Stage) -> Result<()> {
    stage.scene("A broker dies");
    let (id, status) =
        (busy_replicas(stage)?[0], stage.wait_for("full ISRs", is_fully_replicated)?);
    let began = Instant::now();
    stage.launch.kill(id.get())?;
    let led = broker(&status, id).leaders;
    stage.say(&format!(
        "kill -9 to broker {id}, which led {led} partitions, the busiest among them."
    ));
    stage.wait_for("new leaders", |status| {
        broker(status, id).state == BrokerState::Fenced && status.totals.offline == 0
    })?;
    stage.say(&format!("All of them had new leaders after {}.", since(began)));
    stage.linger()?;

    let began = Instant::now();
    stage.launch.start_again(id.get())?;
    stage.wait_for("it to catch up", |it| {
        broker(it, id).state == BrokerState::Live && is_fully_replicated(it)
    })?;
    stage.say(&format!(
        "Restarted, with the disk working again, it had caught up after {}.",
        since(began)
    ));
    Ok(())
}

pub fn move_a_busy_replica(stage: &mut Stage) -> Result<()> {
    stage.scene("The busiest partition moves");
    let (mut brokers, status) =
        (busy_replicas(stage)?, stage.wait_for("full ISRs", is_fully_replicated)?);
    let from = brokers[0];
    let others = (1..=BROKERS).map(NodeId::new).filter(|id| !brokers.contains(id));
    let is_in_its_rack = |id: &NodeId| broker(&status, *id).rack == broker(&status, from).rack;
    brokers[0] = others.max_by_key(is_in_its_rack).context("every broker has a replica")?;
    let (to, partition) = (brokers[0], stage.target.partition(TOPIC, BUSY_PARTITION)?);
    let operation =
        Operation::Reassign { partition, brokers, may_change_replication_factor: false };

    let bytes = operate(stage, &operation, true)?.moves.iter().map(|it| it.bytes).sum();
    let size = show::bytes(bytes);
    stage.say(&format!("Its leader's replica, of {size}, goes from broker {from} to broker {to}."));
    if let Some(cap) = bytes.checked_div(stage.pause.as_secs()).and_then(NonZeroU64::new) {
        let throttle = Throttle { broker: None, flow: Flow::In, bytes_per_second: Some(cap) };
        let change = SettingsChange { throttles: vec![throttle], ..Default::default() };
        let request = Request::AlterSettings { changes: vec![change], validate_only: false };
        stage.retry("the throttle", || stage.target.ask(&request).map(Some))?;
        stage.say(&format!(
            "The move is throttled to {}/s, only so that you can watch.",
            show::bytes(cap.get())
        ));
    }
    let began = Instant::now();
    operate(stage, &operation, false)?;
    stage.wait_for("the move to end", is_fully_replicated)?;
    stage.say(&format!("Done after {}, with the trucks writing to it throughout.", since(began)));
    Ok(())
}

/// The brokers that hold the busy partition, its leader first.
fn busy_replicas(stage: &Stage) -> Result<Vec<NodeId>> {
    stage.retry("the busy partition to be at rest", || {
        let partitions = stage.target.topic(TOPIC)?.partitions;
        let busy = partitions.into_iter().find(|it| it.partition_index == BUSY_PARTITION as i32);
        let mut busy = busy.context("it has gone")?;
        busy.replica_nodes.sort_by_key(|id| *id != busy.leader_id);
        let brokers = busy.replica_nodes.iter().filter_map(|id| NodeId::from_wire(id.0));
        let is_at_rest = [busy.replica_nodes.len(), busy.isr_nodes.len()]
            == [usize::from(REPLICATION_FACTOR); 2];
        Ok(is_at_rest.then(|| brokers.collect()))
    })
}

fn operate(stage: &Stage, operation: &Operation, dry_run: bool) -> Result<Plan> {
    let request = Request::Operate { operations: vec![operation.clone()], dry_run };
    stage.retry("the move to be accepted", || match stage.target.ask(&request)? {
        Reply::Plans(ref plans) if let [Ok(plan)] = &plans[..] => Ok(Some(plan.clone())),
        reply => bail!("the controller said {reply:?}"),
    })
}

fn is_fully_replicated(status: &Status) -> bool {
    status.totals.under_replicated == 0 && status.totals.moving == 0
}

fn broker(status: &Status, id: NodeId) -> &BrokerStatus {
    status.brokers.iter().find(|broker| broker.id == id).expect("the demo removes no broker")
}

fn since(began: Instant) -> String {
    format!("{:.2} s", began.elapsed().as_secs_f64())
}
