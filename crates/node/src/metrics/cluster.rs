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
        let (name, help) = ("cluster_leader_changes", "Since this controller took over.");
        let mut changes = out.encode_descriptor(name, help, None, MetricType::Counter)?;
        changes.encode_counter::<NoLabelSet, _, u64>(&self.0.leader_changes, None)?;
        encode_states(&self.0.status, &mut out)?;
        encode_clocks(&self.0.status.clocks, &mut out)?;
        encode_totals(&self.0.status, &mut out)
    }
}

fn encode_states(Status { brokers, .. }: &Status, out: &mut DescriptorEncoder) -> fmt::Result {
    let mut family =
        out.encode_descriptor("cluster_brokers", "By state.", None, MetricType::Gauge)?;
    for (name, state) in BROKER_STATES {
        let count = brokers.iter().filter(|broker| broker.state == state).count() as u64;
        family.encode_family(&[("state", name)])?.encode_gauge(&count)?;
    }
    let mut family =
        out.encode_descriptor("cluster_disks", "By state.", None, MetricType::Gauge)?;
    for (name, state) in DISK_STATES {
        let disks = brokers.iter().flat_map(|broker| &broker.disks);
        let count = disks.filter(|disk| disk.state == state).count() as u64;
        family.encode_family(&[("state", name)])?.encode_gauge(&count)?;
    }
    Ok(())
}

fn encode_clocks(clocks: &ClockStatus, out: &mut DescriptorEncoder) -> fmt::Result {
    let wrong = (
        "cluster_wrong_clocks",
        "Nodes whose wall clock is more than 10 seconds from the median of all nodes.",
        clocks.wrong_clocks.len() as i64,
    );
    let leap = (
        "cluster_clock_leap_seconds",
        "How far the majority's clocks are ahead of the cluster time, if that is over a minute.",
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
        ("cluster_controllers_missing", "Not heard from by the active one.", missing),
        ("cluster_topics", "Topics.", totals.topics),
        ("cluster_partitions", "Partitions.", totals.partitions),
        (
            "cluster_partitions_under_replicated",
            "With a replica out of sync.",
            totals.under_replicated,
        ),
        (
            "cluster_partitions_under_min_isr",
            "Led, with too few in sync to write.",
            totals.under_min_isr,
        ),
        ("cluster_partitions_offline", "Without a leader.", totals.offline),
        ("cluster_partitions_poorly_spread", "In too few racks.", totals.poorly_spread),
        ("cluster_moves", "Partitions that are being moved or rebuilt.", totals.moving),
    ];
    let over_moves = |figure: fn(&MoveStatus) -> u64| status.moves.iter().map(figure).sum::<u64>();
    let moves = [
        (
            "cluster_moves_stalled",
            "Making no progress.",
            over_moves(|it| it.stalled.is_some().into()),
        ),
        ("cluster_move_remaining_bytes", "Yet to be copied.", over_moves(|it| it.remaining_bytes)),
        ("cluster_move_bytes_per_second", "Being copied.", over_moves(|it| it.bytes_per_second)),
    ];
    let counts = counts.map(|(name, help, count)| (name, help, u64::from(count)));
    counts.iter().chain(&moves).try_for_each(|(name, help, value)| {
        out.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(value)
    })
}
