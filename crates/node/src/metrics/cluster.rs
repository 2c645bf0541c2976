//! What the active controller knows of the whole cluster, as metrics. No other node reports these.

use std::fmt;
use std::sync::Arc;

use hawser_model::metadata::{BrokerState, DiskState};
use hawser_protocol::peer::admin::{ClockStatus, MoveStatus, Status};
use hawser_protocol::peer::status_query::Overview;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;

const BROKER_STATES: [(&str, BrokerState); 3] = [
    ("live", BrokerState::Live),
    ("stopping", BrokerState::Stopping),
    ("down", BrokerState::Fenced),
];
const DISK_STATES: [(&str, DiskState); 6] = [
    ("online", DiskState::Online),
    ("stalled", DiskState::Stalled),
    ("starved", DiskState::Starved),
    ("full", DiskState::Full),
    ("absent", DiskState::Absent),
    ("failed", DiskState::Failed),
];

#[derive(Debug)]
pub struct Reading(pub Arc<Overview>);

impl Collector for Reading {
    fn encode(&self, mut out: DescriptorEncoder) -> fmt::Result {
        let name = "cluster_leader_changes";
        let help = "Partition leader changes since this controller became active. A steady rise \
                    without restarts or moves points to a broker or disk that keeps failing.";
        let mut changes = out.encode_descriptor(name, help, None, MetricType::Counter)?;
        changes.encode_counter::<NoLabelSet, _, u64>(&self.0.leader_changes, None)?;
        encode_states(&self.0.status, &mut out)?;
        encode_slow_disks(&self.0.status, &mut out)?;
        encode_clocks(&self.0.status.clocks, &mut out)?;
        encode_totals(&self.0.status, &mut out)
    }
}

fn encode_states(Status { brokers, .. }: &Status, out: &mut DescriptorEncoder) -> fmt::Result {
    let help = "Registered brokers, by state: live, stopping (in controlled shutdown) or down \
                (fenced by the controller).";
    let mut family = out.encode_descriptor("cluster_brokers", help, None, MetricType::Gauge)?;
    for (name, state) in BROKER_STATES {
        let count = brokers.iter().filter(|broker| broker.state == state).count() as u64;
        family.encode_family(&[("state", name)])?.encode_gauge(&count)?;
    }
    let help = "Disks of all brokers, by state: online, stalled (hung or very slow), starved (its \
                broker lacks file descriptors or memory), full, absent (not yet opened after a \
                restart) or failed. Only online is healthy.";
    let mut family = out.encode_descriptor("cluster_disks", help, None, MetricType::Gauge)?;
    for (name, state) in DISK_STATES {
        let disks = brokers.iter().flat_map(|broker| &broker.disks);
        let count = disks.filter(|disk| disk.state == state).count() as u64;
        family.encode_family(&[("state", name)])?.encode_gauge(&count)?;
    }
    Ok(())
}

fn encode_slow_disks(Status { brokers, .. }: &Status, out: &mut DescriptorEncoder) -> fmt::Result {
    let name = "cluster_slow_disk_wait_seconds";
    let help = "For each disk that is marked as much slower than its peers, how long its late writes \
                take to become durable. The cause may also be its broker, or that broker's network. \
                Its partitions have one in-sync replica less. 0 for any other disk in use.";
    let mut family = out.encode_descriptor(name, help, None, MetricType::Gauge)?;
    for broker in brokers {
        for disk in broker.disks.iter().filter(|it| it.state.is_in_use()) {
            let slow = disk.slow.unwrap_or_default();
            let labels = [("broker", broker.id.to_string()), ("disk", super::escape(&disk.path))];
            family.encode_family(&labels)?.encode_gauge(&(slow.wait_ms as f64 / 1000.0))?;
        }
    }
    Ok(())
}

fn encode_clocks(clocks: &ClockStatus, out: &mut DescriptorEncoder) -> fmt::Result {
    let wrong = (
        "cluster_wrong_clocks",
        "Nodes whose wall clock is more than 10 seconds from the median of all nodes. Their \
         clocks are ignored, and `hawser status` names them.",
        clocks.wrong_clocks.len() as i64,
    );
    let leap = (
        "cluster_clock_leap_seconds",
        "Seconds for which the cluster was stopped within the last day, if the nodes' clocks are \
         right, or 0 if that is under a minute. What was written before expires that much late, \
         unless `hawser trust-clocks` confirms the outage.",
        clocks.leap_ms.unwrap_or(0) / 1000,
    );
    [wrong, leap].iter().try_for_each(|(name, help, value)| {
        out.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(value)
    })
}

fn encode_totals(status: &Status, out: &mut DescriptorEncoder) -> fmt::Result {
    let totals = status.totals;
    let missing = status.missing_controllers.len() as u32;
    let counts = [
        (
            "cluster_controllers_missing",
            "Controllers that the active controller has not heard from recently, or whose disks \
             are stalled. If a majority is lost, no leader can be elected.",
            missing,
        ),
        (
            "cluster_transactions_in_doubt",
            "Transactions that a loss has left for an operator to decide, once for each of their \
             partitions. read_committed consumers wait at each.",
            status.transactions.in_doubt,
        ),
        (
            "cluster_brokers_limited",
            "Brokers that lead less than their shares, because they were overloaded or slow. One \
             that stays so is short of CPU or network.",
            status.limited_brokers.len() as _,
        ),
        ("cluster_topics", "Topics in the cluster, including the internal ones.", totals.topics),
        (
            "cluster_partitions",
            "Partitions in the cluster, including those of internal topics.",
            totals.partitions,
        ),
        (
            "cluster_partitions_under_replicated",
            "Partitions whose ISR is smaller than their replication factor, including those that \
             are offline or under min ISR. They survive fewer failures than they should.",
            totals.under_replicated,
        ),
        (
            "cluster_partitions_under_min_isr",
            "Partitions that have a leader but an ISR smaller than min.insync.replicas, or that \
             wait for absent brokers after a restart of the controllers. They refuse writes.",
            totals.under_min_isr,
        ),
        (
            "cluster_partitions_offline",
            "Partitions without a leader. They can be neither read nor written.",
            totals.offline,
        ),
        (
            "cluster_partitions_poorly_spread",
            "Partitions whose replicas are in fewer racks than they could be, unless an operator \
             placed them so. The loss of one rack may stop their writes.",
            totals.poorly_spread,
        ),
        (
            "cluster_moves",
            "Partitions that are being reassigned, whether on request or to repair, drain or \
             balance.",
            totals.moving,
        ),
    ];
    let over_moves = |value: fn(&MoveStatus) -> u64| status.moves.iter().map(value).sum::<u64>();
    let moves = [
        (
            "cluster_moves_stalled",
            "Reassignments that are making no progress. `hawser status` gives the reason for \
             each.",
            over_moves(|it| it.stalled.is_some().into()),
        ),
        (
            "cluster_move_remaining_bytes",
            "Bytes that the reassignments in progress have yet to copy.",
            over_moves(|it| it.remaining_bytes),
        ),
        (
            "cluster_move_bytes_per_second",
            "Bytes a second that the reassignments in progress are copying.",
            over_moves(|it| it.bytes_per_second),
        ),
    ];
    let counts = counts.map(|(name, help, count)| (name, help, u64::from(count)));
    counts.iter().chain(&moves).try_for_each(|(name, help, value)| {
        out.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(value)
    })
}
