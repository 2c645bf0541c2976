//! Which committed offsets a partition would be left without if it gave up on an absent replica.

use std::ops::Range;

use hawser_model::metadata::{Partition, Replica};
use hawser_model::{NodeId, Offset, PartitionId};
use hawser_protocol::peer::control::Candidate;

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
    unless_written_off(partition, common)
}

/// A replica that is no holder, and is not being filled, may have nothing yet.
fn reported_gaps(progress: &ReplicaProgress, replica: &Replica) -> Option<Vec<Range<Offset>>> {
    let gaps = progress.report(replica.id).map(|it| it.gaps.clone());
    gaps.or_else(|| replica.state.is_holder().then(Vec::new))
}

pub fn unless_written_off(partition: &Partition, common: Vec<Range<Offset>>) -> Vec<Range<Offset>> {
    // Reports trail a write-off by a second or so.
    let given_up = partition.written_off.as_ref().map_or(&[][..], |it| &it.gaps);
    if intersection(&common, given_up) == common { Vec::new() } else { common }
}

pub fn intersection(these: &[Range<Offset>], those: &[Range<Offset>]) -> Vec<Range<Offset>> {
    let overlaps = these.iter().flat_map(|this| {
        let later = &those[those.partition_point(|that| that.end <= this.start)..];
        let overlapping = later.iter().take_while(|that| that.start < this.end);
        overlapping.map(|that| this.start.max(that.start)..this.end.min(that.end))
    });
    overlaps.collect()
}
