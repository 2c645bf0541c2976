//! What sets replicas moving. Hawser's own controller plans and paces the moves. Any other system is
//! given them all at once, as a reassignment.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::ValueEnum;
use hawser_harness::{wait_for, wait_until};
use kafka_protocol::messages::BrokerId;
use rustix::process::Signal;

use super::LOOK_INTERVAL;
use crate::admin::{Admin, Layout, REPLICAS};
use crate::generator::Shared;
use crate::rig::{Rig, System};

/// The broker that is drained, killed or filled. Of its disks, the first is.
pub const SUBJECT: BrokerId = BrokerId(6);
/// A failover has its own benchmark, so it is given this long to end before the rebuild begins.
pub const FAILOVER_TIME: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Cause {
    /// One replica of a large, busy partition moves.
    Move,
    /// All the replicas of broker 6 move to the others.
    Drain,
    /// Broker 6 is killed, and its replicas are rebuilt on the others. With --bootstrap, you must
    /// kill it when the calm ends.
    Rebuild,
    /// Broker 6 has no replicas, and is given its share.
    Fill,
    /// The replicas on one disk of broker 6 move to its others. Hawser only.
    DrainDisk,
    /// That disk fails, and they are rebuilt. Hawser only.
    RebuildDisk,
    /// Broker 6 is killed and started again. The time is from when it is in sync until it leads its
    /// share.
    Return,
    /// A rebuild and a move at once, while each generator replays its share of the history.
    BadDay,
}

impl Cause {
    /// Does what comes before the clock starts.
    pub fn strike(self, rig: &mut Rig, fleet: &Shared, deadline: Instant) -> Result<()> {
        if matches!(self, Self::Rebuild | Self::BadDay | Self::Return) {
            kill_subject(rig, fleet, deadline)?;
        }
        if self == Self::Return {
            rig.restart(SUBJECT.0.cast_unsigned(), |_| ())?;
            fleet.admin.wait_until_in_sync(&fleet.topic)?;
        }
        if self == Self::RebuildDisk {
            fail_disk(rig, fleet)?;
        }
        Ok(())
    }

    /// Sets the fleet's replicas moving. It may return at any time before they have all arrived.
    pub fn order(self, rig: &Rig, fleet: &Shared, before: &Layout) -> Result<()> {
        let reassign = |moves: Vec<_>| fleet.admin.reassign(&fleet.topic, &moves);
        match (self, rig.hawser()) {
            (Self::Move | Self::Return | Self::RebuildDisk, _)
            | (Self::Rebuild | Self::BadDay, Some(_)) => Ok(()),
            (Self::Drain | Self::Rebuild | Self::BadDay, None) => reassign(off_subject(before)),
            (Self::Fill, None) => reassign(onto_subject(before)),
            (Self::Drain, Some(_)) => order(rig, &["drain", "6"]),
            (Self::Fill, Some(_)) => {
                order(rig, &["drain", "6", "--undo"])?;
                order(rig, &["rebalance"])
            }
            (Self::DrainDisk, _) => order(rig, &["drain", "6", "--disk", "disk-0"]),
        }
    }
}

/// Makes a topic that has no replica on [`SUBJECT`]. Hawser must choose the brokers itself, since its
/// balancer leaves alone what an operator has placed.
pub fn create_beside_subject(
    rig: &Rig,
    admin: &Admin,
    name: &str,
    partitions: u32,
    settings: &[(&'static str, u64)],
) -> Result<()> {
    if rig.hawser().is_some() {
        order(rig, &["drain", "6"])?;
        return admin.create_topic(name, partitions, settings).map(drop);
    }
    let holders = |first| (first..first + 3).map(|it| BrokerId(it % (SUBJECT.0 - 1) + 1)).collect();
    admin.create_topic_on(name, (0..partitions.cast_signed()).map(holders), settings).map(drop)
}

const ONLY_HAWSER: &str = "this cause needs a Hawser that the benchmark has started";

fn order(rig: &Rig, words: &[&str]) -> Result<()> {
    let cluster = rig.hawser().context(ONLY_HAWSER)?;
    cluster.hawser(&[words, &["-b", cluster.bootstrap()]].concat()).map(drop)
}

/// The new holders of each partition that has a replica on [`SUBJECT`].
fn off_subject(layout: &Layout) -> Vec<(i32, Vec<BrokerId>)> {
    let affected = layout.partitions.iter().filter(|it| it.replica_nodes.contains(&SUBJECT));
    let mut others = layout.brokers.keys().cycle();
    let moves = affected.map(|partition| {
        let holders = &partition.replica_nodes;
        let target = others.find(|it| !holders.contains(it)).expect("there are six brokers");
        let replaced = holders.iter().map(|&it| if it == SUBJECT { *target } else { it });
        (partition.partition_index, replaced.collect())
    });
    moves.collect()
}

/// Gives [`SUBJECT`] a follower of every second partition, which is a sixth of all replicas.
fn onto_subject(layout: &Layout) -> Vec<(i32, Vec<BrokerId>)> {
    let chosen = layout.partitions.iter().step_by(2);
    chosen.map(|it| (it.partition_index, [&it.replica_nodes[..2], &[SUBJECT]].concat())).collect()
}

/// Returns once its replicas have left their ISRs, so that this does not count against the rebuild.
fn fail_disk(rig: &Rig, fleet: &Shared) -> Result<()> {
    let cluster = rig.hawser().context(ONLY_HAWSER)?;
    let http = &cluster.node(SUBJECT.0.cast_unsigned()).http;
    cluster.hawser(&["fault", "--http", http, "--disk", "0", "eio"])?;
    wait_until("the disk to fail", || {
        let is_short =
            |it: &Layout| it.partitions.iter().any(|it| it.isr_nodes.len() < REPLICAS as usize);
        fleet.admin.layout(&fleet.topic).is_ok_and(|it| is_short(&it))
    })
}

fn kill_subject(rig: &Rig, fleet: &Shared, deadline: Instant) -> Result<()> {
    match rig.system {
        System::Outside => eprintln!("waiting for you to kill broker {}", SUBJECT.0),
        _ => rig.signal(SUBJECT.0.cast_unsigned(), Signal::KILL)?,
    }
    wait_for("its death", deadline.saturating_duration_since(Instant::now()), || {
        sleep(LOOK_INTERVAL);
        (!fleet.admin.brokers().ok()?.contains(&SUBJECT)).then_some(())
    })
    .with_context(|| format!("broker {} is still in the cluster", SUBJECT.0))?;
    sleep(FAILOVER_TIME);
    Ok(())
}
