//! Tells an operator what an offline partition is waiting for, and how the wait can be ended.
//!
//! # Invariant
//!
//! A command that accepts a loss is named only after those that would end the wait with no known
//! loss. Which those are is found by asking the election rules, so the advice cannot disagree with
//! them.

use hawser_model::PartitionId;
use hawser_model::metadata::{DiskState, Replica, ReplicaState, count_brokers};

use super::arrivals::awaited_replicas;
use super::gaps::gaps_of_all_running_replicas;
use super::pending::{PendingImage, View};
use super::progress::ReplicaProgress;
use super::unclean::{running_candidates, unclean_election_command};
use crate::rules::{self, Comparison, Environment, Health, Report};

/// How things would be if the operator removed every broker and disk that is away.
struct WithoutTheAbsent<'a>(View<'a>);

pub fn awaited_for_election(
    pending: &PendingImage,
    progress: &ReplicaProgress,
    id: PartitionId,
) -> Vec<String> {
    let partition = pending.partition(id);
    let view = pending.view(id);
    let comparison = rules::compare(partition, &view);
    let is_candidate = |it: &&Replica| {
        it.state == ReplicaState::Eligible && pending.is_running(it)
            || matches!(&comparison, Comparison::Winner(winner) if winner.id == it.id)
    };
    let candidates = Vec::from_iter(partition.replicas.iter().filter(is_candidate));
    let holders = partition.holders().filter(|it| !view.is_unheard(it));
    let could_elect =
        !candidates.is_empty() || count_brokers(holders) >= usize::from(partition.min_isr);
    if could_elect && rules::holds_up_election(partition, &view) {
        return Vec::from_iter(awaited_rivals(pending, id));
    }
    if !candidates.is_empty() && rules::may_be_outrun(partition, &view) {
        let may_wait = candidates.iter().any(|it| rules::has_rival_quorum(partition, it, &view));
        let absent = rules::unheard_holders(partition, &view).filter(|_| may_wait);
        let absent = Vec::from_iter(absent.copied());
        let skip = || "a few seconds for absent brokers, before offsets are skipped".to_owned();
        return vec![describe_rivals(pending, &absent).unwrap_or_else(skip)];
    }
    let describe = |replica: &Replica| match progress.fault(pending, replica) {
        Some(fault) => format!("a replica that may hold acknowledged records: {fault}"),
        None => format!("broker {} to say how far its replica has come", replica.node),
    };
    let election = match running_candidates(pending, id) {
        Ok(_) => format!("an unclean election ({})", unclean_election_command(pending, id)),
        Err(awaited) => format!("{awaited}, and then an unclean election"),
    };
    let awaited = match comparison {
        Comparison::Awaiting(awaited) | Comparison::Short { awaited, .. } => awaited,
        Comparison::Winner(_) => return vec!["an election, which is due".to_owned()],
    };
    let mut lines: Vec<_> = awaited.iter().map(describe).collect();
    if awaited.iter().any(|replica| pending.is_running(replica)) {
        return lines;
    }
    let loss = match rules::compare(partition, &WithoutTheAbsent(pending.view(id))) {
        Comparison::Winner(_) if awaited.is_empty() => {
            return vec!["corrupt batches to be fetched from other replicas".to_owned()];
        }
        Comparison::Winner(_)
            if !gaps_of_all_running_replicas(pending, progress, id).is_empty() =>
        {
            "every running replica lacks some acknowledged records".to_owned()
        }
        Comparison::Winner(_) => {
            let mut commands: Vec<_> =
                awaited.iter().map(|it| removal_command(pending, it)).collect();
            commands.dedup();
            let commands = commands.join(" and ");
            let proviso = match awaited.iter().all(|it| is_only_its_disk_away(pending, it)) {
                true => "",
                false => ", once no other partition may need that broker",
            };
            lines.push(format!(
                "or, if that is gone for good, {commands}, with no known loss{proviso}"
            ));
            return lines;
        }
        Comparison::Short { best, end, committed, .. } => format!(
            "all before offset {} was acknowledged, but the best replica left, on broker {}, ends \
             at {end}",
            committed.end, best.node
        ),
        Comparison::Awaiting(_) => {
            "no other replica is known to hold every acknowledged record".to_owned()
        }
    };
    let is_any_gone = partition.replicas.iter().any(|it| view.health(it) == Health::Gone);
    let away = partition.replicas.iter().find(|it| !pending.is_running(it));
    lines.push(match away {
        _ if !awaited.is_empty() => format!("or, if none comes back, {election}: {loss}"),
        _ if is_any_gone => format!("a lost disk to be brought back, or {election}: {loss}"),
        Some(it) => {
            format!("the replica on broker {} to come back, or {election}: {loss}", it.node)
        }
        None => format!("{election}: {loss}"),
    });
    lines
}

/// Names the absent holders that may have gone on under metadata that the controllers have lost.
pub fn awaited_rivals(pending: &PendingImage, id: PartitionId) -> Option<String> {
    describe_rivals(pending, &rules::possible_rivals(pending.partition(id), &pending.view(id)))
}

/// Names the brokers that keep replicas out of the ISR because they have missed another's arrival.
pub fn awaited_for_arrival(pending: &PendingImage, id: PartitionId) -> Option<String> {
    let awaited = awaited_replicas(pending, id);
    let brokers = Vec::from_iter(awaited.iter().map(|it| it.node.to_string())).join(" or ");
    let commands = Vec::from_iter(awaited.iter().map(|it| removal_command(pending, it)));
    (!awaited.is_empty()).then(|| {
        format!(
            "broker {brokers} to learn of the brokers that were added since, before those may take \
             writes; or, if they are gone for good, {}",
            commands.join(" or ")
        )
    })
}

fn describe_rivals(pending: &PendingImage, rivals: &[Replica]) -> Option<String> {
    let name = |it: &Replica| match pending.broker(it.node) {
        broker if broker.is_up() => format!("{} to open {}", it.node, broker.disks[&it.disk].path),
        _ => it.node.to_string(),
    };
    let brokers = Vec::from_iter(rivals.iter().map(name)).join(" or ");
    let commands = Vec::from_iter(rivals.iter().map(|it| removal_command(pending, it)));
    (!rivals.is_empty()).then(|| {
        format!(
            "broker {brokers}: if the controllers were restored from a backup before they last \
             started, those brokers may have acknowledged records since; or, if they are gone for \
             good, {}",
            commands.join(" or ")
        )
    })
}

/// The command that declares an absent replica's broker gone, or only its disk if that is enough.
fn removal_command(pending: &PendingImage, replica: &Replica) -> String {
    let broker = pending.broker(replica.node);
    match is_only_its_disk_away(pending, replica) {
        true => format!("`hawser remove-disk {} {}`", broker.id, broker.disks[&replica.disk].path),
        false => format!("`hawser remove-broker {}`", broker.id),
    }
}

fn is_only_its_disk_away(pending: &PendingImage, replica: &Replica) -> bool {
    let broker = pending.broker(replica.node);
    broker.is_up() || broker.disks[&replica.disk].state == DiskState::Failed
}

impl Environment for WithoutTheAbsent<'_> {
    fn health(&self, replica: &Replica) -> Health {
        match self.0.health(replica) {
            Health::Away => Health::Gone,
            health => health,
        }
    }

    fn report(&self, replica: &Replica) -> Option<Report> {
        self.0.report(replica)
    }

    fn has_comparison_wait_expired(&self) -> bool {
        self.0.has_comparison_wait_expired()
    }

    fn leader_count(&self, replica: &Replica) -> u32 {
        self.0.leader_count(replica)
    }
}
