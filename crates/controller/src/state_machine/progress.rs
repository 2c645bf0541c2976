//! What brokers report of their replicas: their sizes, how far their backfills have come, and so
//! whether a move is stalled.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use hawser_model::metadata::{Broker, BrokerState, DiskState, Partition, Replica, ReplicaState};
use hawser_model::{Instant, NodeId, Nonce, ReplicaId};
use hawser_protocol::peer::admin::{Place, UploadLag};
use hawser_protocol::peer::control::ReplicaReport;

use super::in_doubt::DoubtReports;
use super::index::{Size, place};
use super::pending::PendingImage;
use crate::rules::{self, Health};

/// A broker reports a replica with gaps every second. One that sends heartbeats for this long without
/// any report has none.
const LONGEST_WITHOUT_REPORTS: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct ReplicaProgress {
    /// The latest reports of the replicas that are backfilling or in conflict.
    reports: BTreeMap<ReplicaId, ReplicaReport>,
    /// The brokers whose gaps this controller has been told since it became active.
    reported: BTreeSet<NodeId>,
    first_heard: BTreeMap<NodeId, Instant>,
    /// When this controller first and last heard each disk's broker while the disk was in use.
    heard_in_use: BTreeMap<Place, Range<Instant>>,
    /// The same for each disk's latest session.
    heard_in_session: BTreeMap<Place, (Nonce, Range<Instant>)>,
    pub transactions: DoubtReports,
    pub uploads: BTreeMap<NodeId, Option<UploadLag>>,
    /// The nodes that each broker reaches only through a third.
    pub tunnels: BTreeMap<NodeId, Vec<NodeId>>,
    pub dead_letter_obstacles: BTreeMap<NodeId, Option<String>>,
}

impl ReplicaProgress {
    pub fn report(&self, replica: ReplicaId) -> Option<&ReplicaReport> {
        self.reports.get(&replica)
    }

    /// Until it has, a replica of this broker's that has no report may still have gaps.
    pub fn has_reported(&self, broker: NodeId) -> bool {
        self.reported.contains(&broker)
    }

    /// Whether the replica runs, or ran long enough under this controller to report its gaps. Reports
    /// are not in the metadata, so nothing is known of one that stopped before.
    pub fn knows_gaps_of(&self, pending: &PendingImage, replica: &Replica) -> bool {
        let heard = self.heard_in_use.get(&place(replica));
        pending.is_running(replica)
            || heard.is_some_and(|it| it.end - it.start >= LONGEST_WITHOUT_REPORTS)
    }

    /// Whether every disk in use has had time to report its gaps, and no leader may yet find that one of
    /// its own cannot be filled.
    pub fn knows_all_gaps(&self, pending: &PendingImage) -> bool {
        let has_reported = |broker: &Broker| {
            broker.disks.iter().filter(|it| it.1.state.is_in_use()).all(|(&disk, listed)| {
                let place = Place { broker: broker.id, disk };
                let heard =
                    self.heard_in_session.get(&place).filter(|it| it.0 == listed.disk_session);
                pending.index().disk(place).partitions.is_empty()
                    || heard.is_some_and(|(_, it)| it.end - it.start >= LONGEST_WITHOUT_REPORTS)
            })
        };
        let is_asking = |it: &ReplicaReport| {
            let leader = pending.cluster().partition(it.partition).and_then(|it| it.leader);
            leader == Some(it.replica_id)
                && !it.gaps.is_empty()
                && it.backfill.is_some_and(|it| !it.lacks_source)
        };
        pending.cluster().brokers().filter(|it| it.is_up()).all(has_reported)
            && !self.reports().any(is_asking)
    }

    pub fn reports(&self) -> impl Iterator<Item = &ReplicaReport> {
        self.reports.values()
    }

    /// The partition's replicas that have stopped following, since their leader lacks a commit.
    pub fn in_conflict<'a>(&self, partition: &'a Partition) -> impl Iterator<Item = &'a Replica> {
        partition.replicas.iter().filter(|it| self.report(it.id).is_some_and(|it| it.in_conflict))
    }

    /// Every busy replica reports every second, so the usual case must cost next to nothing. The
    /// known sizes are fetched in a loop of their own, so that the CPU cache misses overlap.
    pub fn take_reports(
        &mut self,
        pending: &mut PendingImage,
        broker: NodeId,
        reports: &[ReplicaReport],
    ) {
        let silence = pending.now() - *self.first_heard.entry(broker).or_insert(pending.now());
        if !reports.is_empty() || silence >= LONGEST_WITHOUT_REPORTS {
            self.reported.insert(broker);
        }
        let now = pending.now();
        for (&disk, listed) in
            pending.broker(broker).disks.iter().filter(|it| it.1.state.is_in_use())
        {
            self.heard_in_use.entry(Place { broker, disk }).or_insert(now..now).end = now;
            let heard = self.heard_in_session.get(&Place { broker, disk });
            let first = heard.filter(|it| it.0 == listed.disk_session).map_or(now, |it| it.1.start);
            self.heard_in_session.insert(Place { broker, disk }, (listed.disk_session, first..now));
        }
        let known: Vec<_> = reports.iter().map(|it| pending.index().size(it.partition)).collect();
        reports
            .iter()
            .zip(known)
            .for_each(|(report, known)| self.take_report(pending, report, known));
    }

    fn take_report(&mut self, pending: &mut PendingImage, report: &ReplicaReport, known: Size) {
        if report.backfill.is_some() || report.in_conflict {
            self.reports.insert(report.replica_id, report.clone());
        } else {
            self.reports.remove(&report.replica_id);
        }
        let id = report.partition;
        let size = Size { bytes: report.bytes, bytes_per_second: report.bytes_per_second };
        let speaks_for = |partition: &Partition| match partition.leader {
            Some(leader) if known != Size::default() => leader == report.replica_id,
            _ => partition.replica(report.replica_id).is_some_and(|it| it.state.is_holder()),
        };
        if !known.is_near(size) && pending.cluster().partition(id).is_some_and(speaks_for) {
            pending.resize(id, size);
        }
    }

    /// A replica that is dropped while it backfills never reports that it has finished.
    pub fn forget_dropped_replicas(&mut self, pending: &PendingImage) {
        let cluster = pending.cluster();
        self.reports.retain(|&replica_id, report| {
            cluster.partition(report.partition).is_some_and(|it| it.replica(replica_id).is_some())
        });
    }

    /// What keeps a replica from being in sync, in words for an operator.
    pub fn fault(&self, pending: &PendingImage, replica: &Replica) -> Option<String> {
        let node = replica.node;
        let Some(broker) = pending.cluster().broker(node) else {
            return Some(format!("broker {node} was removed"));
        };
        let path = broker.disks.get(&replica.disk).map_or("a disk", |disk| &disk.path);
        let disk = |trouble| Some(format!("{path} on broker {node} {trouble}"));
        match (broker.state, pending.disk_state(place(replica))) {
            (_, None) => disk("was removed"),
            (_, Some(DiskState::Replaced)) => disk("was replaced"),
            (_, Some(DiskState::Failed)) => disk("has failed"),
            (BrokerState::Fenced, _) => Some(format!("broker {node} is down")),
            (BrokerState::Stopping, _) => Some(format!("broker {node} is stopping")),
            (_, Some(DiskState::Absent)) => disk("has not been opened"),
            (_, Some(DiskState::Starved)) => disk("is waiting for file descriptors or memory"),
            (_, Some(DiskState::Stalled)) => disk("is stalled"),
            (_, Some(DiskState::Full)) => disk("is full"),
            (_, Some(DiskState::Online)) => {
                let is_stopped = self.reports.get(&replica.id).is_some_and(|it| it.in_conflict);
                let alarm = "holds committed records that its leader lacks, and has stopped";
                let stopped = is_stopped.then(|| format!("the replica on broker {node} {alarm}"));
                stopped.or_else(|| disk("is slow").filter(|_| pending.is_slow(place(replica))))
            }
        }
    }

    /// Why a move is making no progress. `None` while any new replica is being filled.
    pub fn stall_reason(&self, pending: &PendingImage, partition: &Partition) -> Option<String> {
        if partition.leader.is_none() {
            return Some("the partition has no leader".to_owned());
        }
        let stall_reason = |replica: &Replica| {
            let backfill = self.reports.get(&replica.id).and_then(|report| report.backfill);
            let lacks_source = backfill.is_some_and(|backfill| backfill.lacks_source)
                && pending.health(place(replica)) == Health::Healthy;
            let starved =
                || format!("no replica can supply what broker {} still lacks", replica.node);
            let fault = lacks_source.then(starved).or_else(|| self.fault(pending, replica));
            fault.or_else(|| broken_link(pending, partition, replica))
        };
        let target = rules::target(partition);
        let awaited = target.iter().filter(|replica| replica.state != ReplicaState::InSync);
        let mut reasons = awaited.map(stall_reason).collect::<Option<Vec<_>>>()?;
        if reasons.is_empty() {
            reasons.extend(partition.unproven_holders().filter_map(|it| self.fault(pending, it)));
        }
        (!reasons.is_empty()).then(|| reasons.join("; "))
    }
}

/// Says so if a running replica and its leader cannot reach each other.
pub fn broken_link(
    pending: &PendingImage,
    partition: &Partition,
    replica: &Replica,
) -> Option<String> {
    let (node, leader) = (replica.node, partition.leading_replica()?.node);
    (!pending.are_linked(node, leader))
        .then(|| format!("broker {node} and its leader, broker {leader}, cannot reach each other"))
}
