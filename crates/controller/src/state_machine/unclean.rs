//! Unclean leader election: the only way in which acknowledged records are given up, and only at an
//! operator's request.
//!
//! # Invariant
//!
//! No replica survives an unclean election that could hold what the leader has given up. Each such
//! replica is replaced by a fresh one, and its broker copies its further records aside before it
//! deletes it. The offsets that no remaining replica has are written off,
//! or none could ever become complete, and they are exactly those that the operator is told of. A plan
//! must have been shown, and no more is given up than it said.

mod survivor;

use std::ops::Range;

use hawser_model::metadata::{
    MoveReason, OffsetSkip, Partition, Replica, ReplicaState, Topic, Truncation, WriteOff,
};
use hawser_model::{
    LeaderEpoch, LogPosition, Offset, OffsetSet, PartitionId, ReplicaId, intersection,
};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::Place;
use hawser_protocol::peer::control::{Candidate, ProducerStateCondition, ReplicaReport};

use self::survivor::{awaited_backfill, choose_survivor};
use super::gaps::{gaps_that_no_replica_can_fill, unless_uploaded};
use super::in_doubt::Tearing;
use super::index::place;
use super::mover::{Mover, Queue, Vacancy, target_places};
use super::outcome::{Outcome, reject};
use super::pending::PendingImage;
use super::progress::ReplicaProgress;
use super::tiers::keep_uploaded;
use crate::counting::can_count;
use crate::loss::Loss;
use crate::notes::Note;
use crate::rules::{self, Environment, Health};

/// More gaps than this are described by their count and their bounds.
const MOST_LISTED_GAPS: usize = 20;
/// A skip passes this many leader epochs too, since restored controllers may have forgotten some.
const EPOCHS_SKIPPED: u32 = 1 << 14;

const OPEN_TRANSACTIONS: &str = "any transaction that is open across the loss stays in doubt until it is \
                                 decided with `hawser transaction`";

pub fn elect_survivor(
    pending: &mut PendingImage,
    progress: &ReplicaProgress,
    id: PartitionId,
) -> Outcome<String> {
    if pending.partition(id).leader.is_some() {
        return reject_as_needless(pending, id);
    }
    ensure_untiered(pending, id)?;
    let mut places = pending.partition(id).replicas.iter().map(place);
    if places.all(|it| pending.health(it) < Health::Degraded) {
        let why =
            "no replica is running; start one, or give up all records with `hawser elect-unclean`";
        return reject(ErrorCode::EligibleLeadersNotAvailable, why);
    }
    // Kafka's request has no plan, and is held to none.
    elect_regardless(pending, progress, id)
}

/// For a command that gives records up without a look in the object store.
pub fn ensure_untiered(pending: &PendingImage, id: PartitionId) -> Outcome {
    if !pending.cluster().topic(id.topic).is_some_and(Topic::is_tiered) {
        return Ok(());
    }
    let why = format!(
        "the object store may have uploads that restored controllers have forgotten; {} looks there",
        unclean_election_command(pending, id)
    );
    reject(ErrorCode::EligibleLeadersNotAvailable, why)
}

/// Remembers what a plan that is made now says, or that there is nothing to give up. The object store
/// keeps the records before `kept_end`.
pub fn note_plan(
    pending: &mut PendingImage,
    progress: &ReplicaProgress,
    id: PartitionId,
    kept_end: Offset,
) {
    if let Some(loss) = foresee(pending, progress, id, kept_end) {
        note_shown(pending, id, Some(loss).filter(|it| *it != Loss::default()));
    }
}

fn note_shown(pending: &mut PendingImage, id: PartitionId, loss: Option<Loss>) {
    if pending.notes().shown(id) != loss.as_ref() && pending.cluster().brokers_store_everything() {
        pending.note(Note::Shown(id, loss));
    }
}

/// `None` while an election has to wait.
fn foresee(
    pending: &PendingImage,
    progress: &ReplicaProgress,
    id: PartitionId,
    kept_end: Offset,
) -> Option<Loss> {
    let partition = pending.cluster().partition(id)?;
    if partition.leader.is_some() {
        let gaps = gaps_that_no_replica_can_fill(pending, progress, id);
        let conflicting = progress.in_conflict(partition).filter(|_| gaps.is_empty());
        return Some(Loss {
            conflicting: conflicting.map(|it| it.node).collect(),
            gaps,
            tail: None,
        });
    }
    let candidates = running_candidates(pending, id).ok()?;
    let survivor = choose_survivor(&candidates, &partition.skips);
    let (gaps, tail) =
        survivor.map(|(it, _)| (it.gaps, it.committed.end..it.position.end)).unwrap_or_default();
    let kept_end = partition.tiered.iter().map(|it| it.uploaded.end).fold(kept_end, Offset::max);
    let tail = tail.start.max(kept_end)..tail.end.max(kept_end);
    Some(Loss { gaps: unless_uploaded(partition, &gaps), tail: Some(tail), ..Loss::default() })
}

/// Holds an unclean election, and returns what is lost, in words for the operator.
pub fn elect_unclean(
    pending: &mut PendingImage,
    progress: &ReplicaProgress,
    id: PartitionId,
) -> Outcome<String> {
    let loss = foresee(pending, progress, id, Offset::ZERO).filter(|it| *it != Loss::default());
    let (name, command) = (pending.name(id), unclean_election_command(pending, id));
    let why = match (loss, pending.notes().shown(id)) {
        (Some(loss), Some(shown)) if !loss.is_within(shown) => format!(
            "{name} would now lose more than its last plan showed, so nothing was done. If a replica has \
             stopped since, start it. Otherwise run the command without --accept-loss, to see the new loss"
        ),
        // Below that level, no plan can be remembered.
        (Some(_), None) if pending.cluster().brokers_store_everything() => format!(
            "no plan has shown what {name} would lose, so nothing was done. Run {command} first, \
             without --accept-loss"
        ),
        _ => return elect_regardless(pending, progress, id),
    };
    reject(ErrorCode::PolicyViolation, why)
}

fn elect_regardless(
    pending: &mut PendingImage,
    progress: &ReplicaProgress,
    id: PartitionId,
) -> Outcome<String> {
    give_up(pending, progress, id).inspect(|_| note_shown(pending, id, None))
}

fn give_up(
    pending: &mut PendingImage,
    progress: &ReplicaProgress,
    id: PartitionId,
) -> Outcome<String> {
    if pending.partition(id).leader.is_some() {
        return write_off_leaders_gaps(pending, progress, id);
    }
    let candidates = running_candidates(pending, id).or_else(|awaited| {
        let why = format!("waiting for {awaited}; try again");
        reject(ErrorCode::EligibleLeadersNotAvailable, why)
    })?;
    let survivor = choose_survivor(&candidates, &pending.partition(id).skips);
    let (home, written_off, mut loss) = match &survivor {
        Some((candidate, replica)) => {
            let truncation = truncation_by_electing(pending, id, candidate, replica);
            let earlier = pending.partition(id).written_off.as_deref();
            let tearing = Tearing::by_electing(pending.cluster(), candidate, pending.partition(id));
            let gaps = with_earlier_gaps(&candidate.gaps, earlier, candidate.position.end);
            let written_off = WriteOff {
                gaps: unless_uploaded(pending.partition(id), &gaps),
                truncation: truncation.or(pending.partition(id).truncation()),
                ..tearing.added_to(pending.partition(id))
            };
            tearing.hide_elsewhere(pending, id);
            (place(replica), written_off, describe_loss(candidate, &tearing, pending.partition(id)))
        }
        None => {
            let loss = "ALL of its records are lost".to_owned();
            let truncation = Truncation { at: Offset::ZERO, epoch: pending.partition(id).epoch };
            // What earlier elections have hidden may still be in the store.
            let tiered = Some(pending.partition(id)).filter(|it| it.tiered.is_some());
            let earlier = tiered.map(|it| Tearing::default().added_to(it)).unwrap_or_default();
            let written_off =
                WriteOff { truncation: Some(truncation), gaps: Vec::new(), ..earlier };
            (home_for_empty_replica(pending, id)?, written_off, loss)
        }
    };
    let (candidate, survivor) = survivor.map(|(candidate, it)| (candidate, it.id)).unzip();
    let (first_fresh, further) = (pending.cluster().next_replica(), further_offsets(pending));
    pending.revise(id, |partition, _| {
        let ended = partition.epoch;
        start_again(partition, home, survivor, first_fresh);
        partition.written_off = Some(Box::new(written_off));
        loss = format!("{loss}; {}", skip_beyond(partition, candidate.as_ref(), further));
        let to = partition.skips.last().expect("it has skipped").to;
        let written_off = partition.written_off.as_mut().expect("it was just set");
        written_off.truncation.iter_mut().filter(|it| it.epoch == ended).for_each(|it| it.at = to);
        partition.known_committed = LogPosition::default();
    });
    let is_fresh_or_survivor = |it: &Replica| it.id >= first_fresh || Some(it.id) == survivor;
    let replicas = &pending.partition(id).replicas;
    assert!(replicas.iter().all(is_fresh_or_survivor), "an old replica survived: {replicas:?}");
    Ok(format!("{} goes to broker {}, and {loss}", pending.name(id), home.broker))
}

/// A skip that too few brokers can store may be forgotten, and another be ordered from the same end. So it
/// ends beyond an ordinary skip, at one of a million places that the term, drawn at each restart, picks.
pub fn further_offsets(pending: &PendingImage) -> u64 {
    if can_count(pending.cluster()) { 0 } else { further_in(pending.cluster().position.term) }
}

fn further_in(term: u64) -> u64 {
    const PLACES: u64 = 1 << 20;
    /// Odd, and the golden section of `PLACES`, so that neighbouring terms lie far apart.
    const STRIDE: u64 = 648_055;
    let place = term.wrapping_mul(STRIDE) % PLACES;
    15 * OffsetSkip::BATCH_OFFSETS + place * (630 * OffsetSkip::BATCH_OFFSETS / PLACES)
}

/// Has the leader that was just elected skip offsets, and says which. `None` stands for an empty log.
pub fn skip_beyond(partition: &mut Partition, leader: Option<&Candidate>, further: u64) -> String {
    let (from, committed) = leader.map(|it| (it.position, it.committed.end)).unwrap_or_default();
    partition.epoch = LeaderEpoch::new(partition.epoch.get() + EPOCHS_SKIPPED);
    let to = rules::skip_offsets(partition, from, further);
    rules::note_forced(partition, leader.and_then(|it| it.last_batch).unwrap_or(from), committed);
    let kept = keep_uploaded(partition, leader, to).map(|end| {
        format!(
"; but the object store keeps the records before offset {end}. If it has later ones, which restored \
             controllers have forgotten, those are given up; first copy any with `hawser restore TOPIC --as NAME`"
)
    });
    let torn = Tearing::by_losing_tail(leader, partition).map(|tearing| {
        partition.written_off = Some(tearing.added_to(partition).into());
        format!("; {}", tearing.describe())
    });
    format!(
        "{} are skipped, and the log resumes at offset {to}, so that no offset is used twice{}{}",
        name_offsets(from.end, to),
        kept.unwrap_or_default(),
        torn.unwrap_or_default()
    )
}

/// Each running replica's candidate report or, as the error, what an unclean election has to
/// wait for.
pub fn running_candidates(
    pending: &PendingImage,
    id: PartitionId,
) -> Result<Vec<(Candidate, Replica)>, String> {
    let view = pending.view(id);
    let replicas = pending.partition(id).replicas.iter();
    let candidate = |replica: &Replica| match view.candidate(replica) {
        None => Err(format!("broker {} to say what it holds", replica.node)),
        Some(it) if it.producer_state_condition == ProducerStateCondition::Rebuilding => {
            Err(format!("broker {} to rebuild its producer state from its log", replica.node))
        }
        Some(it) => Ok((with_severed_tail(it.clone()), *replica)),
    };
    let running = replicas.filter(|it| view.health(it) >= Health::Degraded);
    let candidates = running.map(candidate).collect::<Result<Vec<_>, _>>()?;
    match choose_survivor(&candidates, &pending.partition(id).skips) {
        Some((it, _)) if let Some((to, from)) = awaited_backfill(&view, &candidates, &it) => {
            Err(format!("broker {to} to fetch the records that it lacks from broker {from}"))
        }
        Some((it, replica)) if it.torn.is_unknown => {
            Err(format!("broker {} to find the transactions that its gaps tear", replica.node))
        }
        _ => Ok(candidates),
    }
}

/// The replica as it will be once its corrupt uncommitted batches are written off.
fn with_severed_tail(mut candidate: Candidate) -> Candidate {
    if let Some(severed) = candidate.severed.take() {
        (candidate.position, candidate.complete) = (severed.position, false);
        candidate.gaps.extend(severed.gaps);
    }
    candidate
}

/// `None` if the survivor was given every committed batch, and nothing shows it to have lost any
/// from its end.
fn truncation_by_electing(
    pending: &PendingImage,
    id: PartitionId,
    survivor: &Candidate,
    replica: &Replica,
) -> Option<Truncation> {
    let election = &pending.elections()[&id];
    let known = election.reports.values().map(|(_, it)| it.committed);
    let was_holder = replica.state.is_holder() || election.up_to_date.contains(&replica.id);
    let is_up_to_date = was_holder
        && !rules::may_have_committed_unheard(pending.partition(id), &pending.view(id))
        && !pending.partition(id).evidence.damaged_ends.contains(&replica.id)
        && pending.partition(id).evidence.severed_reach(replica.id) <= Some(survivor.position)
        && survivor.position >= known.fold(pending.partition(id).known_committed, LogPosition::max);
    (!is_up_to_date).then_some(Truncation { at: survivor.position.end, epoch: election.epoch })
}

/// Gives up the gaps that no replica can fill, in a partition that has a leader. The leader
/// stays, and so do the running replicas, which have the same log and the same gaps.
fn write_off_leaders_gaps(
    pending: &mut PendingImage,
    progress: &ReplicaProgress,
    id: PartitionId,
) -> Outcome<String> {
    let gaps = gaps_that_no_replica_can_fill(pending, progress, id);
    if gaps.is_empty() {
        return give_up_conflicting_replicas(pending, progress, id);
    }
    let of_leader = pending.partition(id).leader.and_then(|leader| progress.report(leader));
    let of_leader = of_leader.expect("it has reported these gaps");
    // A follower may have compacted to a goal of an earlier leader's.
    let reports = pending.partition(id).replicas.iter().filter_map(|it| progress.report(it.id));
    let goal = reports.map(|it| it.torn.compaction_goal).max().unwrap_or_default();
    let tearing = Tearing::new(pending.cluster(), (&of_leader.torn, goal), &gaps, &of_leader.gaps);
    let mut losses = vec![describe_gaps(&gaps, &pending.partition(id).skips)];
    losses.extend([tearing.describe(), OPEN_TRANSACTIONS.to_owned()]);
    // A stale replica has what is given up, or differs from the leader by what that has replaced. It goes
    // once it can fill no other gap of the leader's.
    let is_stale = |it: &Replica| {
        of_leader.gaps == gaps
            && (of_leader.stale_sources.iter().any(|stale| stale.replica_id == it.id)
                || progress.report(it.id).is_some_and(|it| is_compacted_unlike(of_leader, it)))
    };
    let away =
        pending.partition(id).replicas.iter().filter(|it| !pending.is_running(it) || is_stale(it));
    let fresh = (pending.cluster().next_replica().get()..).map(ReplicaId::new);
    let replacements: Vec<_> = away.map(|replica| replica.id).zip(fresh).collect();
    let is_compacted = pending.cluster().topic(id.topic).is_some_and(|it| it.ever_compacted);
    pending.revise(id, |partition, _| {
        // No follower is then sent a goal of compaction before it knows what is hidden.
        if is_compacted && tearing.hides_any() {
            partition.epoch = partition.epoch.next();
        }
        replacements.iter().for_each(|&(old, fresh)| replace(partition, old, fresh));
        let written_off = tearing.added_to(partition).into();
        let written_off = partition.written_off.insert(written_off);
        written_off.gaps = with_earlier_gaps(&gaps, Some(written_off), Offset::MAX);
    });
    tearing.hide_elsewhere(pending, id);
    Ok(format!("{} keeps its leader, and {}", pending.name(id), losses.join("; ")))
}

/// Whether a record in the leader's gaps may have replaced its key's earlier values on only one of the two.
fn is_compacted_unlike(leader: &ReplicaReport, follower: &ReplicaReport) -> bool {
    let marks = leader.torn.partly_compacted.as_ref().zip(follower.torn.partly_compacted.as_ref());
    marks.is_some_and(|(one, other)| {
        let unsure = one.start.min(other.start)..one.end.max(other.end);
        one.start != other.start && !intersection(&leader.gaps, &[unsure]).is_empty()
    })
}

/// Rebuilds the replicas that have committed records which their leader lacks. Nothing says where they
/// parted from it, so each copies all that it has aside. The new epoch tells them from the others.
fn give_up_conflicting_replicas(
    pending: &mut PendingImage,
    progress: &ReplicaProgress,
    id: PartitionId,
) -> Outcome<String> {
    let brokers = progress.in_conflict(pending.partition(id)).map(|it| it.node.to_string());
    let brokers = Vec::from_iter(brokers).join(", ");
    if brokers.is_empty() {
        return reject_as_needless(pending, id);
    }
    pending.revise(id, |partition, _| {
        partition.epoch = partition.epoch.next();
        let unknown = LogPosition { epoch: partition.epoch, end: partition.start.offset };
        rules::note_forced(partition, unknown, Offset::ZERO);
    });
    Ok(format!(
        "{} keeps its leader, and the acknowledged records that it lacks are lost: the replica on \
         broker {brokers} copies its records aside, and is rebuilt",
        pending.name(id)
    ))
}

fn reject_as_needless(pending: &PendingImage, id: PartitionId) -> Outcome<String> {
    reject(ErrorCode::ElectionNotNeeded, format!("{} has a leader", pending.name(id)))
}

/// The command that shows this partition's loss, and how to accept it, as the status recommends it.
pub fn unclean_election_command(pending: &PendingImage, id: PartitionId) -> String {
    format!("`hawser elect-unclean {} {}`", pending.topic_name(id), id.index)
}

fn home_for_empty_replica(pending: &mut PendingImage, id: PartitionId) -> Outcome<Place> {
    let places = target_places(pending.partition(id));
    let mover = Mover::new(pending, Queue::Unlimited);
    let vacancy = |it| Vacancy::new(mover.pending, id, Some(it), MoveReason::Repair);
    let home = |&it: &Place| mover.find_target(&vacancy(it), |_| true);
    let nowhere = || reject(ErrorCode::EligibleLeadersNotAvailable, "no disk can take a replica");
    places.iter().find_map(|place| home(place).ok()).map_or_else(nowhere, Ok)
}

fn describe_loss(survivor: &Candidate, tearing: &Tearing, partition: &Partition) -> String {
    let (mut losses, gaps) = (Vec::new(), unless_uploaded(partition, &survivor.gaps));
    if !gaps.is_empty() {
        losses.push(describe_gaps(&gaps, &skips_in_log_of(survivor, &partition.skips)));
    }
    losses.extend((!survivor.gaps.is_empty()).then(|| tearing.describe()));
    // Even a holder's disk may have gone back to before a later leader replaced its last batches.
    let (committed, end) = (survivor.committed.end, survivor.position.end);
    losses.push(match committed < end {
        true => format!(
            "any acknowledged records from offset {committed} on may be lost: the replica has \
             records up to offset {end}, but they may not be those that were acknowledged"
        ),
        false => format!("any acknowledged records from offset {end} on are lost"),
    });
    losses.push(OPEN_TRANSACTIONS.to_owned());
    if let ProducerStateCondition::Rebuilt { .. } = survivor.producer_state_condition {
        losses.push("its producer state was corrupt, and has been rebuilt from its log".to_owned());
    }
    losses.join("; ")
}

/// Describes the lost records for an operator. `gaps` must not be empty.
pub(super) fn describe_gaps(gaps: &[Range<Offset>], skips: &[OffsetSkip]) -> String {
    let bounds = |from, to| format!("between offsets {from} and {to}");
    let places = if gaps.len() > MOST_LISTED_GAPS {
        format!("in {} gaps {}", gaps.len(), bounds(gaps[0].start, gaps[gaps.len() - 1].end))
    } else {
        gaps.iter().map(|gap| bounds(gap.start, gap.end)).collect::<Vec<_>>().join(", ")
    };
    format!("{} records {places} are lost", count_records(gaps, skips))
}

fn name_offsets(first: Offset, end: Offset) -> String {
    format!("offsets {first} to {}", end.get() - 1)
}

/// A replica that a skip has passed over may have records at the skipped offsets.
fn skips_in_log_of(candidate: &Candidate, skips: &[OffsetSkip]) -> Vec<OffsetSkip> {
    skips.iter().copied().filter(|skip| skip.is_in_log_at(candidate.position)).collect()
}

/// Counts the offsets in `ranges` that were not skipped.
fn count_records(ranges: &[Range<Offset>], skips: &[OffsetSkip]) -> u64 {
    let count = |ranges: &[Range<Offset>]| ranges.iter().map(|it| it.end - it.start).sum::<u64>();
    let skipped = OffsetSet::from_iter(skips.iter().map(|skip| skip.from.end..skip.to));
    count(ranges) - count(&intersection(ranges, skipped.ranges()))
}

/// Merges new gaps with those given up earlier, except from `end` on, where new records will take
/// the offsets.
fn with_earlier_gaps(
    gaps: &[Range<Offset>],
    earlier: Option<&WriteOff>,
    end: Offset,
) -> Vec<Range<Offset>> {
    let earlier = earlier.map_or(&[][..], |it| &it.gaps);
    OffsetSet::from_iter([gaps, &intersection(earlier, &[Offset::ZERO..end])].concat())
        .into_ranges()
}

/// Puts an empty replica in the place of another.
pub fn replace(partition: &mut Partition, old: ReplicaId, fresh: ReplicaId) {
    for replica in partition.replicas.iter_mut().filter(|replica| replica.id == old) {
        (replica.id, replica.state) = (fresh, ReplicaState::Behind);
    }
    let moving = partition.moving.iter_mut();
    let listed = moving.flat_map(|it| it.original.iter_mut().chain(&mut it.target));
    listed.filter(|replica_id| **replica_id == old).for_each(|replica_id| *replica_id = fresh);
}

fn start_again(
    partition: &mut Partition,
    home: Place,
    survivor: Option<ReplicaId>,
    fresh: ReplicaId,
) {
    let mut places = target_places(partition);
    let slot = places.iter().position(|place| place.broker == home.broker).unwrap_or(0);
    places[slot] = home;
    let replica = |(replica_id, at): (u64, Place)| {
        let (replica_id, state) = match at == home {
            true => (survivor.unwrap_or(ReplicaId::new(replica_id)), ReplicaState::InSync),
            false => (ReplicaId::new(replica_id), ReplicaState::Behind),
        };
        Replica { id: replica_id, node: at.broker, disk: at.disk, state }
    };
    partition.replicas = (fresh.get()..).zip(places).map(replica).collect();
    partition.moving = None;
    rules::set_leader(partition, Some(partition.replicas[slot].id));
}

#[cfg(test)]
mod tests {
    use hawser_model::{DiskId, NodeId, TopicId};

    use super::*;

    const RESUMED_AT: u64 = 10_000_000_000;

    fn position(epoch: u32, end: u64) -> LogPosition {
        LogPosition { epoch: LeaderEpoch::new(epoch), end: Offset::new(end) }
    }

    /// A replica that lacks these offsets, and whose records are all committed.
    fn lacking(number: u32, gap: Range<u64>, position: LogPosition) -> (Candidate, Replica) {
        let (id, node) = (ReplicaId::new(number.into()), NodeId::new(number));
        let candidate = Candidate {
            partition: PartitionId { topic: TopicId::default(), index: 0 },
            replica_id: id,
            epoch: position.epoch,
            position,
            committed: position,
            complete: false,
            gaps: vec![Offset::new(gap.start)..Offset::new(gap.end)],
            producer_state_condition: Default::default(),
            reaches_commit_bound: false,
            is_fsynced: true,
            last_batch: None,
            commit_bound: None,
            severed: None,
            epoch_ends: Vec::new(),
            asked_in_vain: None,
            torn: Default::default(),
        };
        (candidate, Replica { id, node, disk: DiskId::new(1), state: ReplicaState::Behind })
    }

    #[test]
    fn skips_that_may_be_forgotten_end_apart_whichever_terms_two_restarts_draw() {
        let mut ends = Vec::from_iter((77..77 + (1 << 20)).map(further_in));
        ends.sort_unstable();
        assert!(ends.is_sorted_by(|a, b| a + 600_000 <= *b));
    }

    #[test]
    fn the_survivor_is_the_replica_with_most_records_and_skipped_offsets_are_none() {
        let (epoch, to) = (LeaderEpoch::new(2), Offset::new(RESUMED_AT));
        let skip = OffsetSkip { epoch, from: position(1, 100), to };
        let end = position(2, RESUMED_AT + 100);
        let candidates = [lacking(1, 99..RESUMED_AT + 1, end), lacking(2, 0..50, end)];

        assert_eq!(choose_survivor(&candidates, &[skip]).unwrap().1.node, NodeId::new(1));
    }

    #[test]
    fn the_uncommitted_records_of_an_earlier_epoch_do_not_make_a_survivor() {
        let mut deposed = lacking(1, 0..1, position(1, 500));
        deposed.0.committed = position(1, 10);
        let candidates = [deposed, lacking(2, 0..1, position(2, 100))];

        assert_eq!(choose_survivor(&candidates, &[]).unwrap().1.node, NodeId::new(2));
    }
}
