//! Which committed offsets no running replica has, and which absent ones may have them.

use std::ops::Range;

use hawser_model::metadata::{Partition, Replica};
use hawser_model::{NodeId, Offset, OffsetSet, PartitionId, intersection};
use hawser_protocol::peer::control::{Candidate, ReplicaReport};

use super::index::place;
use super::pending::PendingImage;
use super::progress::ReplicaProgress;
use crate::rules::Health;

const NEVER: Offset = Offset::new(u64::MAX);

/// The committed offsets that no running replica has, whether or not the partition has a leader.
pub fn gaps_of_all_running_replicas(
    pending: &PendingImage,
    progress: &ReplicaProgress,
    id: PartitionId,
) -> Vec<Range<Offset>> {
    let (partition, view) = (pending.partition(id), pending.view(id));
    let running = partition.replicas.iter().filter(|replica| pending.is_running(replica));
    let lacking = running.filter_map(|replica| {
        if partition.leader.is_some() {
            return reported_gaps(progress, replica);
        }
        view.candidate(replica).map(lacked_by)
    });
    lacked_by_all(partition, lacking)
}

/// The offsets that the leader has asked its followers for in vain, and that every running replica lacks
/// too, or has only in a form that it will never compact far enough for the leader to take.
pub fn gaps_that_no_replica_can_fill(
    pending: &PendingImage,
    progress: &ReplicaProgress,
    id: PartitionId,
) -> Vec<Range<Offset>> {
    let partition = pending.partition(id);
    let of_leader = partition.leader.and_then(|leader| progress.report(leader));
    let Some(report) = of_leader.filter(|it| lacks_source(it) && !it.torn.is_unknown) else {
        return Vec::new();
    };
    let is_compacted =
        pending.cluster().topic(id.topic).is_some_and(|it| it.settings.cleanup.compact);
    let running = partition.replicas.iter().filter(|replica| pending.is_running(replica));
    let lacking = running.map(|replica| {
        let own = progress.report(replica.id);
        let will_compact = is_compacted && !own.is_some_and(lacks_source);
        let stale =
            report.stale_sources.iter().filter(|it| it.replica_id == replica.id && !will_compact);
        let gaps = own.into_iter().flat_map(|it| it.gaps.iter().cloned());
        OffsetSet::from_iter(gaps.chain(stale.map(|it| Offset::ZERO..it.before))).into_ranges()
    });
    lacked_by_all(partition, lacking.chain([report.gaps.clone()]))
}

/// Whether every other replica has failed to supply what is left of this one's gaps.
pub fn lacks_source(report: &ReplicaReport) -> bool {
    report.backfill.is_some_and(|it| it.lacks_source)
}

/// Names the replicas that do not run, but may have what the others lack, with the way to bring each back.
pub fn name_absent_replicas(pending: &PendingImage, id: PartitionId) -> Vec<String> {
    let absent = pending.partition(id).replicas.iter().filter(|it| !pending.is_running(it));
    let name = |&Replica { node, disk, .. }: &Replica| match pending.cluster().broker(node) {
        None => Some(format!("the removed broker {node} to be started again")),
        Some(broker) if !broker.is_up() => Some(format!("broker {node} to be started")),
        Some(broker) => {
            Some(format!("{} on broker {node} to be brought back", broker.disks.get(&disk)?.path))
        }
    };
    absent.filter_map(name).collect()
}

/// While no replica leads: the offsets that the replicas on other brokers than this one all lacked
/// when they last reported to this controller.
pub fn last_reported_gaps(
    pending: &PendingImage,
    progress: &ReplicaProgress,
    id: PartitionId,
    except: NodeId,
) -> Vec<Range<Offset>> {
    let (partition, view) = (pending.partition(id), pending.view(id));
    let mut running = partition.replicas.iter().filter(|it| pending.is_running(it));
    if partition.leader.is_some() && running.next().is_some() {
        return Vec::new();
    }
    // The last report of a released replica does not say what it lacks beyond its end.
    let can_stand_in = |it: &&Replica| {
        it.node != except
            && pending.health(place(it)) != Health::Gone
            && (it.state.is_holder() || pending.is_running(it))
    };
    let lacking = partition.replicas.iter().filter(can_stand_in);
    let lacking = lacking.filter_map(|it| {
        let candidate = view.candidate(it).filter(|_| pending.is_running(it));
        let is_known = progress.knows_gaps_of(pending, it) || progress.report(it.id).is_some();
        candidate.map(lacked_by).or_else(|| reported_gaps(progress, it).filter(|_| is_known))
    });
    lacked_by_all(partition, lacking)
}

fn lacked_by(Candidate { gaps, position, .. }: &Candidate) -> Vec<Range<Offset>> {
    gaps.iter().cloned().chain(Some(position.end..NEVER)).collect()
}

fn lacked_by_all(
    partition: &Partition,
    lacking: impl Iterator<Item = Vec<Range<Offset>>>,
) -> Vec<Range<Offset>> {
    let mut common =
        lacking.reduce(|common, gaps| intersection(&common, &gaps)).unwrap_or_default();
    common.retain(|gap| gap.end != NEVER);
    unless_written_off(partition, unless_uploaded(partition, &common))
}

/// What the object store has is not lost: a leader that cannot fill such a gap reads it from there.
pub fn unless_uploaded(partition: &Partition, gaps: &[Range<Offset>]) -> Vec<Range<Offset>> {
    let uploaded_end = partition.tiered.as_ref().map_or(Offset::ZERO, |it| it.uploaded.end);
    intersection(gaps, &[uploaded_end..NEVER])
}

/// A replica that is no holder, and is not being filled, may have nothing yet.
fn reported_gaps(progress: &ReplicaProgress, replica: &Replica) -> Option<Vec<Range<Offset>>> {
    let gaps = progress.report(replica.id).map(|it| it.gaps.clone());
    gaps.or_else(|| replica.state.is_holder().then(Vec::new))
}

fn unless_written_off(partition: &Partition, common: Vec<Range<Offset>>) -> Vec<Range<Offset>> {
    // Reports trail a write-off by a second or so.
    let given_up = partition.written_off.as_ref().map_or(&[][..], |it| &it.gaps);
    if intersection(&common, given_up) == common { Vec::new() } else { common }
}
