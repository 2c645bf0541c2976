//! Who may lead.

use std::cmp::Reverse;

use hawser_model::CopyId;
use hawser_model::metadata::{Member, Partition, Standing};

use super::{Fitness, Surroundings, set_leader};

/// What is known of a copy whose disk has just been opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Reopening {
    /// It was closed cleanly by the last run that used it.
    Intact,
    /// It was not, so it may be an older image of itself.
    Unclean,
    /// It is known to lack something that it once had.
    Lossy,
}

/// The outcome of comparing doubtful holders.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Comparison {
    Winner(CopyId),
    /// These holders may yet report. If there are none, no holder is left.
    Awaiting(Vec<Member>),
}

/// Brings the leader and the in-sync set into line with the members' fitness.
///
/// Suspicion costs a member its place in the in-sync set, and never its claim to lead.
pub fn review(partition: &mut Partition, around: &impl Surroundings) {
    let leader = choose_leader(partition, around);
    set_leader(partition, leader);
    for member in &mut partition.members {
        if Some(member.copy) == leader {
            member.standing = Standing::InSync;
        } else if member.standing == Standing::InSync && around.fitness(member) < Fitness::Healthy {
            member.standing = Standing::Eligible;
        }
    }
}

fn choose_leader(partition: &Partition, around: &impl Surroundings) -> Option<CopyId> {
    let is_trusted = |member: &&Member| {
        matches!(member.standing, Standing::InSync | Standing::Eligible)
            && around.fitness(member) >= Fitness::Ailing
    };
    // Of equal claims, `min_by_key` takes the first: the most preferred.
    let best = partition.members.iter().filter(is_trusted).min_by_key(|member| {
        let is_leader = partition.leader == Some(member.copy);
        let claim = (around.fitness(member), is_leader, member.standing == Standing::InSync);
        (Reverse(claim), around.burden(member))
    });
    match (best, best.is_none().then(|| compare(partition, around))) {
        (_, Some(Comparison::Winner(copy))) => Some(copy),
        _ => best.map(|member| member.copy),
    }
}

/// Every holder once had every committed record. If one of those compared still does, so does the
/// one that has come furthest.
pub fn compare(partition: &Partition, around: &impl Surroundings) -> Comparison {
    let holders = partition.members.iter().filter(|member| member.standing.is_holder());
    let (mut reported, mut awaited) = (Vec::new(), Vec::new());
    for member in holders {
        // A report counts only if it was made in an epoch that has no leader to add to it.
        let report = around.report(member).filter(|_| partition.leader.is_none());
        match (around.fitness(member), report) {
            (Fitness::Gone, _) => {}
            (Fitness::Away, _) | (_, None) => awaited.push(*member),
            (fitness, Some(report)) => reported.push((Reverse((report, fitness)), member)),
        }
    }
    let is_enough = awaited.is_empty() || (reported.len() >= 2 && around.is_out_of_patience());
    match reported.iter().min_by_key(|(claim, member)| (*claim, around.burden(member))) {
        Some((_, winner)) if is_enough => Comparison::Winner(winner.copy),
        _ => Comparison::Awaiting(awaited),
    }
}

/// A reopened copy has forgotten whatever it was doing, so it neither leads nor is in sync.
pub fn reopen(partition: &mut Partition, copy: CopyId, reopening: Reopening) {
    if partition.leader == Some(copy) {
        set_leader(partition, None);
    }
    for member in partition.members.iter_mut().filter(|member| member.copy == copy) {
        member.standing = match (reopening, member.standing) {
            (Reopening::Lossy, _) | (_, Standing::Behind) => Standing::Behind,
            (Reopening::Unclean, _) | (_, Standing::Doubtful) => Standing::Doubtful,
            (Reopening::Intact, Standing::InSync | Standing::Eligible) => Standing::Eligible,
        };
    }
}
