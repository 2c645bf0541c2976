//! Unclean leader election: the only way in which acknowledged records are given up, and only at an
//! operator's request.
//!
//! # Invariant
//!
//! No replica survives an unclean election that could hold what the leader has given up. Each such
//! replica is replaced by a fresh one. The offsets that no remaining replica has are written off,
//! or none could ever become complete, and they are exactly those that the operator is told of.

use std::collections::BTreeSet;
mod survivor;

use std::ops::Range;

use hawser_model::metadata::{
    EVIDENCE_LEVEL, OffsetSkip, Partition, Replica, ReplicaState, TornTransaction, Truncation,
    WriteOff,
};
use hawser_model::{LogPosition, Offset, PartitionId, ReplicaId};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::Place;
use hawser_protocol::peer::control::{Candidate, ProducerStateCondition, ReplicaReport, Torn};

use self::survivor::choose_survivor;
use super::gaps::{intersection, unless_written_off};
use super::index::place;
use super::mover::{Mover, Queue, staying_brokers, target_places};
use super::outcome::{Outcome, reject};
use super::pending::PendingImage;
use super::progress::ReplicaProgress;
use crate::rules::{self, Environment, Health};

/// More gaps than this are described by their count and their bounds.
const MOST_LISTED_GAPS: usize = 20;

pub fn elect_survivor(
    pending: &mut PendingImage,
    progress: &ReplicaProgress,
    id: PartitionId,
) -> Outcome<String> {
    if pending.partition(id).leader.is_some() {
        return reject_as_needless(pending, id);
    }
    let mut places = pending.partition(id).replicas.iter().map(place);
    if places.all(|it| pending.health(it) < Health::Degraded) {
        let why =
            "no replica is running; start one, or give up all records with `hawser elect-unclean`";
        return reject(ErrorCode::EligibleLeadersNotAvailable, why);
    }
    elect_unclean(pending, progress, id)
}

/// Holds an unclean election, and returns what is lost, in words for the operator.
pub fn elect_unclean(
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
    let earlier_skips = pending.partition(id).skips.clone();
    let survivor = choose_survivor(&candidates, &earlier_skips);
    let (home, mut written_off, mut loss) = match &survivor {
        Some((candidate, replica)) => {
            let truncation = truncation_by_electing(pending, id, candidate, replica);
            let earlier = pending.partition(id).written_off.as_deref();
            let written_off = WriteOff {
                gaps: with_earlier_gaps(&candidate.gaps, earlier, candidate.position.end),
                truncation: truncation.or(pending.partition(id).truncation()),
                hidden: with_earlier_hidden(&candidate.torn.transactions, pending.partition(id)),
            };
            let mut losses = vec![describe_loss(candidate, truncation, &earlier_skips)];
            losses.extend(describe_replaced(&candidates, &earlier_skips));
            (place(replica), written_off, losses.join("; "))
        }
        None => {
            let loss = "ALL of its records are lost".to_owned();
            let truncation = Truncation { at: Offset::ZERO, epoch: pending.partition(id).epoch };
            let written_off = WriteOff { truncation: Some(truncation), ..WriteOff::default() };
            (home_for_empty_replica(pending, id)?, written_off, loss)
        }
    };
    let from = survivor.as_ref().map(|(it, _)| it.position).unwrap_or_default();
    let skips = pending.cluster().feature_level() >= EVIDENCE_LEVEL;
    let (survivor, first_fresh) = (survivor.map(|(_, it)| it.id), pending.cluster().next_replica());
    pending.revise(id, |partition, view| {
        let (ended, scatter) = (partition.epoch, rules::Scatter::draw(partition, view));
        start_again(partition, home, survivor, first_fresh);
        if skips {
            let to = rules::skip_offsets(partition, from, scatter, true);
            written_off
                .truncation
                .iter_mut()
                .filter(|it| it.epoch == ended)
                .for_each(|it| it.at = to);
            loss += &format!(
                "; {} are skipped, and the log resumes at offset {to}, so that no offset is used twice",
                name_offsets(from.end, to)
            );
        }
        partition.known_committed = LogPosition::default();
        partition.written_off = Some(Box::new(written_off));
    });
    let is_fresh_or_survivor = |it: &Replica| it.id >= first_fresh || Some(it.id) == survivor;
    let replicas = &pending.partition(id).replicas;
    assert!(replicas.iter().all(is_fresh_or_survivor), "an old replica survived: {replicas:?}");
    Ok(format!("{} goes to broker {}, and {loss}", pending.name(id), home.broker))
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
        && !pending.partition(id).evidence.damaged_ends.contains(&replica.id)
        && pending.partition(id).evidence.severed_reach(replica.id) <= Some(survivor.position)
        && survivor.position >= known.fold(pending.partition(id).known_committed, LogPosition::max);
    (!is_up_to_date).then_some(Truncation { at: survivor.position.end, epoch: election.epoch })
}

/// The offsets that the leader has asked its followers for in vain, and that every running
/// replica reports as missing too.
pub fn gaps_that_no_replica_can_fill(
    pending: &PendingImage,
    progress: &ReplicaProgress,
    id: PartitionId,
) -> Vec<Range<Offset>> {
    let partition = pending.partition(id);
    let of_leader = partition.leader.and_then(|leader| progress.report(leader));
    let of_leader = of_leader.filter(|it| !it.torn.is_unknown);
    let Some(report) = of_leader.filter(|it| it.backfill.is_some_and(|it| it.lacks_source)) else {
        return Vec::new();
    };
    let running = partition.replicas.iter().filter(|replica| pending.is_running(replica));
    let gaps = running.map(|it| progress.report(it.id).map_or(&[][..], |it| &it.gaps));
    let common = gaps.fold(report.gaps.clone(), |common, gaps| intersection(&common, gaps));
    unless_written_off(partition, common)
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
        return write_off_skipped_records(pending, progress, id);
    }
    let of_leader = pending.partition(id).leader.and_then(|leader| progress.report(leader));
    let torn = of_leader.map_or_else(Vec::new, |report| torn_by(&gaps, report));
    let (tearing, hidden) =
        (describe_tearing(&torn), with_earlier_hidden(&torn, pending.partition(id)));
    let mut losses = vec![describe_gaps(&gaps, &pending.partition(id).skips), tearing];
    losses.extend(of_leader.and_then(|report| describe_unhidden(&gaps, &report.torn, &torn)));
    let away = pending.partition(id).replicas.iter().filter(|it| !pending.is_running(it));
    let fresh = (pending.cluster().next_replica().get()..).map(ReplicaId::new);
    let replacements: Vec<_> = away.map(|replica| replica.id).zip(fresh).collect();
    if !replacements.is_empty() {
        losses.extend(describe_skipped(pending.partition(id).retained_skips()));
    }
    pending.revise(id, |partition, _| {
        replacements.iter().for_each(|&(old, fresh)| replace(partition, old, fresh));
        let written_off = partition.written_off.get_or_insert_default();
        written_off.gaps = with_earlier_gaps(&gaps, Some(written_off), Offset::MAX);
        written_off.hidden = hidden;
    });
    Ok(format!("{} keeps its leader, and {}", pending.name(id), losses.join("; ")))
}

/// The reported transactions that lie across no other gap than these. Another gap is yet to be filled,
/// and may have the only batch that a transaction lacks.
fn torn_by(gaps: &[Range<Offset>], report: &ReplicaReport) -> Vec<TornTransaction> {
    let is_torn = |it: &&TornTransaction| {
        let offsets = std::slice::from_ref(&it.offsets);
        intersection(offsets, &report.gaps) == intersection(offsets, gaps)
            && gaps.iter().any(|gap| it.overlaps(gap))
    };
    report.torn.transactions.iter().filter(is_torn).cloned().collect()
}

/// Gives up the committed records that a leader has skipped, and that returning replicas keep.
fn write_off_skipped_records(
    pending: &mut PendingImage,
    progress: &ReplicaProgress,
    id: PartitionId,
) -> Outcome<String> {
    let partition = pending.partition(id);
    let keepers = progress.keepers_of_skipped_records(pending, id);
    let Some((loss, keeper)) = describe_skipped(partition.retained_skips()).zip(keepers.first())
    else {
        return reject_as_needless(pending, id);
    };
    let fresh = (pending.cluster().next_replica().get()..).map(ReplicaId::new);
    let replacements: Vec<_> = progress.in_conflict(partition).map(|it| it.id).zip(fresh).collect();
    pending.revise(id, |partition, _| {
        replacements.iter().for_each(|&(old, fresh)| replace(partition, old, fresh));
        partition.skips.iter_mut().for_each(|skip| skip.is_written_off = true);
    });
    Ok(format!(
        "{} keeps its leader, and {loss}: the replicas that have them, such as that on broker \
         {keeper}, are deleted",
        pending.name(id)
    ))
}

fn reject_as_needless(pending: &PendingImage, id: PartitionId) -> Outcome<String> {
    reject(ErrorCode::ElectionNotNeeded, format!("{} has a leader", pending.name(id)))
}

/// The command that accepts this partition's loss, as the status recommends it.
pub fn unclean_election_command(pending: &PendingImage, id: PartitionId) -> String {
    format!("`hawser elect-unclean {} {} --accept-loss`", pending.topic_name(id), id.index)
}

fn home_for_empty_replica(pending: &mut PendingImage, id: PartitionId) -> Outcome<Place> {
    let places = target_places(pending.partition(id));
    let mover = Mover::new(pending, Queue::Unlimited);
    let home =
        |&it: &Place| mover.find_target(id, &staying_brokers(&places, it), Some(it), |_| true);
    let nowhere = || reject(ErrorCode::EligibleLeadersNotAvailable, "no disk can take a replica");
    places.iter().find_map(|place| home(place).ok()).map_or_else(nowhere, Ok)
}

fn describe_loss(
    survivor: &Candidate,
    truncation: Option<Truncation>,
    skips: &[OffsetSkip],
) -> String {
    let (mut losses, skips) = (Vec::new(), &skips_in_log_of(survivor, skips));
    if !survivor.gaps.is_empty() {
        losses.push(describe_gaps(&survivor.gaps, skips));
        losses.push(describe_tearing(&survivor.torn.transactions));
        losses.extend(describe_unhidden(
            &survivor.gaps,
            &survivor.torn,
            &survivor.torn.transactions,
        ));
    }
    // Even a holder's disk may have gone back to before a later leader replaced its last batches.
    let (committed, end) = (survivor.committed.end, survivor.position.end);
    losses.push(match committed < end {
        true => format!(
            "any acknowledged records from offset {committed} on may be lost: the replica has \
             records up to offset {end}, but they may not be those that were acknowledged"
        ),
        false => format!("any acknowledged records from offset {end} on are lost"),
    });
    losses.extend(describe_skipped(skips));
    if truncation.is_some() {
        losses.push("any transaction that is open at the replica's end is aborted".to_owned());
    }
    if let ProducerStateCondition::Rebuilt { hidden_transactions } =
        survivor.producer_state_condition
    {
        losses.push("its producer state was corrupt, and has been rebuilt from its log".to_owned());
        losses.extend((hidden_transactions > 0).then(|| {
            format!(
                "{hidden_transactions} transactions may have ended among the lost records, so \
                 read_committed consumers are not shown what they wrote before those"
            )
        }));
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

/// Names the earlier skips that no operator has accepted. A replica that is replaced may have their records.
fn describe_skipped<'a>(skips: impl IntoIterator<Item = &'a OffsetSkip>) -> Option<String> {
    let open = skips.into_iter().filter(|skip| !skip.is_written_off);
    let offsets = Vec::from_iter(open.map(|skip| name_offsets(skip.from.end, skip.to)));
    (!offsets.is_empty()).then(|| {
        format!("any acknowledged records at the skipped {} are lost", offsets.join(" and "))
    })
}

/// A skip commits the batches before it. A replica that it passed over may have committed others in their
/// place under a later leader, even if it has not noted that, and the reports do not tell from which offset on.
fn describe_replaced(candidates: &[(Candidate, Replica)], skips: &[OffsetSkip]) -> Option<String> {
    let parts_them = |skip: &&OffsetSkip| {
        let (within, passed): (Vec<&_>, Vec<&_>) =
            candidates.iter().map(|it| &it.0).partition(|it| skip.is_in_log_at(it.position));
        let last_epoch = |it: &Candidate| it.position.epoch.max(it.committed.epoch);
        !within.is_empty() && passed.iter().any(|it| last_epoch(it) > skip.from.epoch)
    };
    let open = skips.iter().filter(|skip| !skip.is_written_off && skip.from.end > Offset::ZERO);
    let end = open.filter(parts_them).map(|skip| skip.from.end).max()?;
    Some(format!(
        "acknowledged records before offset {end} may be lost too, since the replicas had different \
         leaders before they parted, and their last batches may differ"
    ))
}

fn name_offsets(first: Offset, end: Offset) -> String {
    format!("offsets {first} to {}", end.get() - 1)
}

/// Names the transactions that are hidden, and warns of what hiding cannot do.
fn describe_tearing(hidden: &[TornTransaction]) -> String {
    let warning = "if any of them are part of a transaction, read_committed consumers are still shown \
                   the rest of it once it has committed";
    if hidden.is_empty() {
        return warning.to_owned();
    }
    let name = |TornTransaction { producer, offsets }: &_| {
        format!("producer id {producer} from offset {} up to {}", offsets.start, offsets.end)
    };
    format!(
        "{warning}, except for what these transactions have in this partition, which only \
         read_uncommitted consumers can read from now on: {}",
        Vec::from_iter(hidden.iter().map(name)).join(", ")
    )
}

/// Names the transactions that may lose a batch in these gaps, and are not `hidden`.
fn describe_unhidden(
    gaps: &[Range<Offset>],
    reported: &Torn,
    hidden: &[TornTransaction],
) -> Option<String> {
    // Those are in the order of the report.
    let mut hidden = hidden.iter().peekable();
    let shown = reported.transactions.iter().filter(|it| hidden.next_if_eq(it).is_none());
    let shown =
        shown.chain(&reported.suspected).filter(|it| gaps.iter().any(|gap| it.overlaps(gap)));
    let names = Vec::from_iter(shown.map(|TornTransaction { producer, offsets }| {
        format!("producer id {producer} at {}", name_offsets(offsets.start, offsets.end))
    }));
    (!names.is_empty()).then(|| {
        format!(
            "these transactions may lack a batch, but are shown if they commit, since they are open \
             or may be whole: {}",
            names.join(", ")
        )
    })
}

/// Adds the transactions that were hidden earlier, and that retention has not deleted since.
fn with_earlier_hidden(torn: &[TornTransaction], partition: &Partition) -> Vec<TornTransaction> {
    let earlier = partition.written_off.iter().flat_map(|it| &it.hidden);
    let retained = |it: &&TornTransaction| it.offsets.end > partition.start.offset;
    let key = |it: &TornTransaction| (it.producer, it.offsets.start, it.offsets.end);
    let new = BTreeSet::from_iter(torn.iter().map(key));
    earlier.filter(retained).filter(|it| !new.contains(&key(it))).chain(torn).cloned().collect()
}

/// A replica that a skip has passed over may have records at the skipped offsets.
fn skips_in_log_of(candidate: &Candidate, skips: &[OffsetSkip]) -> Vec<OffsetSkip> {
    skips.iter().copied().filter(|skip| skip.is_in_log_at(candidate.position)).collect()
}

/// Counts the offsets in `ranges` that were not skipped, in a log that has the last of these skips. If one
/// begins amid an earlier one, that was another branch's, and the log has records at its offsets.
fn count_records(ranges: &[Range<Offset>], skips: &[OffsetSkip]) -> u64 {
    let count = |ranges: &[Range<Offset>]| ranges.iter().map(|it| it.end - it.start).sum::<u64>();
    let (mut skipped, mut end) = (Vec::new(), Offset::MAX);
    for skip in skips.iter().rev() {
        if !skip.lies_amid(end) {
            skipped.push(skip.from.end..skip.to);
            end = end.min(skip.from.end);
        }
    }
    count(ranges) - count(&intersection(ranges, &merged(skipped)))
}

/// Merges new gaps with those given up earlier, except from `end` on, where new records will take
/// the offsets.
fn with_earlier_gaps(
    gaps: &[Range<Offset>],
    earlier: Option<&WriteOff>,
    end: Offset,
) -> Vec<Range<Offset>> {
    let earlier = earlier.map_or(&[][..], |it| &it.gaps);
    merged([gaps, &intersection(earlier, &[Offset::ZERO..end])].concat())
}

fn merged(mut all: Vec<Range<Offset>>) -> Vec<Range<Offset>> {
    all.sort_by_key(|gap| gap.start);
    all.dedup_by(|next, kept| {
        let touches = next.start <= kept.end;
        if touches {
            kept.end = kept.end.max(next.end);
        }
        touches
    });
    all
}

/// Puts an empty replica in the place of another.
fn replace(partition: &mut Partition, old: ReplicaId, fresh: ReplicaId) {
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
    use hawser_model::{DiskId, LeaderEpoch, NodeId, TopicId};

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
            has_had_leader: false,
            torn: Default::default(),
        };
        (candidate, Replica { id, node, disk: DiskId::new(1), state: ReplicaState::Behind })
    }

    #[test]
    fn the_survivor_is_the_replica_with_most_records_and_skipped_offsets_are_none() {
        let (epoch, to) = (LeaderEpoch::new(2), Offset::new(RESUMED_AT));
        let skip = OffsetSkip { epoch, from: position(1, 100), to, is_written_off: false };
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

    fn skip(epoch: u32, from: LogPosition, to: u64) -> OffsetSkip {
        let (epoch, to) = (LeaderEpoch::new(epoch), Offset::new(to));
        OffsetSkip { epoch, from, to, is_written_off: false }
    }

    fn complete(
        number: u32,
        position: LogPosition,
        committed: LogPosition,
    ) -> (Candidate, Replica) {
        let (candidate, replica) = lacking(number, 0..0, position);
        (Candidate { complete: true, gaps: Vec::new(), committed, ..candidate }, replica)
    }

    #[test]
    fn a_third_replicas_tail_does_not_let_a_later_leader_replace_what_a_skip_has_committed() {
        let (skips, end) = ([skip(3, position(1, 2), RESUMED_AT)], position(3, RESUMED_AT));
        let candidates = [
            complete(1, end, end),
            complete(2, position(1, 3), position(1, 1)),
            complete(3, position(2, 3), position(1, 1)),
        ];
        assert_ne!(choose_survivor(&candidates, &skips).unwrap().1.node, NodeId::new(3));
    }

    #[test]
    fn two_skips_with_no_record_do_not_outweigh_the_records_that_the_first_passed_over() {
        let (between, end) = (position(2, RESUMED_AT), position(3, 2 * RESUMED_AT));
        let skips = [skip(2, position(1, 2), RESUMED_AT), skip(3, between, 2 * RESUMED_AT)];
        let candidates = [complete(1, position(1, 7), position(1, 7)), complete(2, end, end)];
        assert_eq!(choose_survivor(&candidates, &skips).unwrap().1.node, NodeId::new(1));
    }

    #[test]
    fn nor_does_a_skip_outweigh_a_later_leader_that_has_all_that_lies_before_it() {
        let (skips, end) = ([skip(3, position(1, 2), RESUMED_AT)], position(3, RESUMED_AT));
        let candidates = [complete(1, position(2, 3), position(1, 2)), complete(2, end, end)];
        assert_eq!(choose_survivor(&candidates, &skips).unwrap().1.node, NodeId::new(1));
    }
}
