//! Tells an operator what the offline partitions are waiting for, and how the wait can be ended.
//!
//! # Invariant
//!
//! A command that accepts a loss is named only where `hawser resume` would refuse. The advice and
//! that command both ask [`wait_of`], so they cannot disagree.

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::metadata::{DiskState, Replica};
use hawser_model::{NodeId, PartitionId};
use hawser_protocol::peer::admin::{OfflineCause, Place, Resume};

use super::gaps::gaps_of_all_running_replicas;
use super::index::place;
use super::pending::PendingImage;
use super::progress::ReplicaProgress;
use super::reporter::count;
use super::unclean::{running_candidates, unclean_election_command};
use crate::rules::{self, Comparison, Loss};

/// The status compares the logs of only this many partitions, so that it does not hold up a failover.
const MOST_COMPARED: usize = 5000;

const FORGOTTEN_ISR: &str = "the controllers have lost decisions, so the missing replicas may have \
                             acknowledged records without the others";

pub enum Wait {
    /// For these running replicas to say how far they have come.
    Reports(Vec<Replica>),
    /// For the corrupt batches of the furthest log to be fetched from another replica.
    Mending,
    /// For the absent holders, or for an operator.
    Operator {
        absent: Vec<Replica>,
        /// Who would lead without them or, as the error, why that takes the acceptance of a loss.
        winner: Result<Replica, String>,
    },
}

/// What keeps partitions offline, in the order in which the status lists it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    BrokerDown(NodeId),
    DiskNotOpen(Place),
    EmptyDisks,
    ForgottenIsr,
    Loss,
    Comparing,
}

pub fn wait_of(pending: &PendingImage, progress: &ReplicaProgress, id: PartitionId) -> Wait {
    wait_given(pending, progress, id, false)
}

/// `in_sync` is the operator's word of [`Resume::in_sync`].
pub fn wait_given(
    pending: &PendingImage,
    progress: &ReplicaProgress,
    id: PartitionId,
    in_sync: bool,
) -> Wait {
    let (partition, view) = (pending.partition(id), pending.view(id));
    let comparison = match rules::compare(partition, &view, |_| true) {
        Comparison::Loss(Loss::ForgottenIsr(best)) if in_sync => Comparison::Winner(best),
        other => other,
    };
    let winner = match comparison {
        Comparison::Awaiting(running) => return Wait::Reports(running),
        Comparison::Mending => return Wait::Mending,
        Comparison::Loss(loss) => Err(describe_loss(loss)),
        Comparison::Winner(_)
            if !gaps_of_all_running_replicas(pending, progress, id).is_empty() =>
        {
            Err("every running replica lacks some acknowledged records".to_owned())
        }
        Comparison::Winner(winner) => Ok(*partition.replica(winner).expect("it is listed")),
    };
    Wait::Operator { absent: absent_holders(pending, id), winner }
}

fn absent_holders(pending: &PendingImage, id: PartitionId) -> Vec<Replica> {
    let is_absent =
        |it: &&Replica| !pending.is_running(it) && pending.cluster().disk_state(it).is_some();
    pending.partition(id).holders().filter(is_absent).copied().collect()
}

fn describe_loss(loss: Loss) -> String {
    match loss {
        Loss::NoHolder => "no other replica is known to hold every acknowledged record".to_owned(),
        Loss::DamagedEnds => "the journal of every holder left is damaged at its end".to_owned(),
        Loss::ForgottenIsr(_) => FORGOTTEN_ISR.to_owned(),
        Loss::Short { best, end, committed } => format!(
            "all before offset {} was acknowledged, but the best replica left, on broker {}, ends \
             at {end}",
            committed.end, best.node
        ),
    }
}

/// What one partition waits for.
pub fn awaited_for_election(
    pending: &PendingImage,
    progress: &ReplicaProgress,
    id: PartitionId,
) -> Vec<String> {
    let describe = |replica: &Replica| match progress.fault(pending, replica) {
        Some(fault) => format!("a replica that may hold acknowledged records: {fault}"),
        None => format!("broker {} to say how far its replica has come", replica.node),
    };
    let (absent, winner) = match wait_of(pending, progress, id) {
        Wait::Reports(running) => return running.iter().map(describe).collect(),
        Wait::Mending => return vec!["corrupt batches to be fetched from other replicas".into()],
        Wait::Operator { absent, winner } => (absent, winner),
    };
    let election = match running_candidates(pending, id) {
        Ok(_) => format!("an unclean election ({})", unclean_election_command(pending, id)),
        Err(awaited) => format!("{awaited}, and then an unclean election"),
    };
    let away = pending.partition(id).replicas.iter().find(|it| !pending.is_running(it));
    let way_out = match (winner, away) {
        (Ok(_), _) => format!("or `{}`, with no known loss", giving_up(pending, &absent)),
        (Err(loss), _) if !absent.is_empty() => {
            format!("or, if none comes back, {election}: {loss}")
        }
        (Err(loss), Some(it)) => {
            format!("the replica on broker {} to come back, or {election}: {loss}", it.node)
        }
        (Err(loss), None) => format!("{election}: {loss}"),
    };
    absent.iter().map(describe).chain([way_out]).collect()
}

/// One entry for each cause, however many partitions it keeps offline. Of very many, only a sample is
/// looked at, so a rare cause may show only once the common ones are mended.
pub fn offline_causes(pending: &PendingImage, progress: &ReplicaProgress) -> Vec<OfflineCause> {
    // Each cause's partitions, and all the holders that those of them which can resume wait for.
    let mut tallies = BTreeMap::<Cause, (Vec<PartitionId>, Vec<Replica>)>::new();
    let step = pending.elections().len().div_ceil(MOST_COMPARED).max(1);
    for &id in pending.elections().keys().step_by(step) {
        let (absent, other) = match wait_of(pending, progress, id) {
            Wait::Reports(_) | Wait::Mending => (Vec::new(), Some(Cause::Comparing)),
            Wait::Operator { absent, winner: Err(why) } if why == FORGOTTEN_ISR => {
                (absent, Some(Cause::ForgottenIsr))
            }
            Wait::Operator { absent, winner } => (absent, winner.err().map(|_| Cause::Loss)),
        };
        let causes = absent.iter().map(|it| cause_of_absence(pending, it)).chain(other);
        for cause in BTreeSet::from_iter(causes) {
            let (partitions, awaited) = tallies.entry(cause).or_default();
            partitions.push(id);
            awaited.extend(absent.iter().filter(|_| other.is_none()));
        }
    }
    let describe = |(cause, (partitions, awaited)): (Cause, (Vec<_>, Vec<_>))| {
        let resume = (!awaited.is_empty()).then(|| giving_up(pending, &awaited));
        let or_resume = resume.as_ref().map_or(String::new(), |it| format!(", or run `{it}`"));
        let advice = advise(pending, cause, &partitions, &or_resume);
        let (number, about) = (partitions.len() * step, if step > 1 { "about " } else { "" });
        let text = format!("{about}{} offline: {advice}", count(number, "partition", "partitions"));
        OfflineCause { partitions: number as u32, text, resume }
    };
    tallies.into_iter().map(describe).collect()
}

fn advise(
    pending: &PendingImage,
    cause: Cause,
    partitions: &[PartitionId],
    or_resume: &str,
) -> String {
    match cause {
        Cause::BrokerDown(broker) => format!(
            "broker {broker} is down. Start it{or_resume}. If it is gone for good, run \
             `hawser remove-broker {broker}`"
        ),
        Cause::DiskNotOpen(Place { broker, disk }) => {
            let path = &pending.broker(broker).disks[&disk].path;
            format!(
                "broker {broker} has not opened {path}. Bring it back{or_resume}. If it is gone \
                 for good, run `hawser remove-disk {broker} {path}`"
            )
        }
        Cause::EmptyDisks => {
            let holders = partitions.iter().flat_map(|&id| pending.partition(id).holders());
            let emptied = holders.filter(|it| cause_of_absence(pending, it) == cause);
            let name = |Place { broker, disk }| {
                format!("{} on broker {broker}", pending.broker(broker).disks[&disk].path)
            };
            let disks = BTreeSet::from_iter(emptied.map(place)).into_iter().map(name);
            format!(
                "empty disks have taken the place of {}. Mount the right ones{or_resume}",
                Vec::from_iter(disks).join(", ")
            )
        }
        Cause::ForgottenIsr => format!(
            "{FORGOTTEN_ISR}. Unless they come back, resume all other partitions, and then accept \
             the loss with `hawser resume --restored`. Only if you know that a remaining replica of \
             each was in sync to the end, run `hawser resume --in-sync` instead"
        ),
        Cause::Loss => format!(
            "no running replica is known to have every acknowledged record. Unless another comes \
             back, see the loss of each and accept it, beginning with {}",
            unclean_election_command(pending, partitions[0])
        ),
        Cause::Comparing => "the running replicas are being compared, which needs no help".into(),
    }
}

fn cause_of_absence(pending: &PendingImage, holder: &Replica) -> Cause {
    match pending.cluster().disk_state(holder) {
        Some(DiskState::Replaced) => Cause::EmptyDisks,
        Some(DiskState::Failed) => Cause::DiskNotOpen(place(holder)),
        _ if pending.cluster().is_up(holder.node) => Cause::DiskNotOpen(place(holder)),
        _ => Cause::BrokerDown(holder.node),
    }
}

/// The least that gives up these absent holders.
fn giving_up(pending: &PendingImage, absent: &[Replica]) -> Resume {
    let (emptied, others): (Vec<&Replica>, Vec<_>) =
        absent.iter().partition(|it| cause_of_absence(pending, it) == Cause::EmptyDisks);
    let without = others.iter().map(|it| it.node).collect();
    Resume { without, empty_disks: !emptied.is_empty(), ..Resume::default() }
}
