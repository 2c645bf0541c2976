//! Who may lead.

use std::cmp::Reverse;

use hawser_model::metadata::{Member, Partition, Standing};
use hawser_model::{CopyId, LogPosition, Offset};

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
    /// These members may yet report. If there are none, no holder is left.
    Awaiting(Vec<Member>),
    /// All have reported, and even the best lacks records that are known to have been committed.
    Short {
        best: Member,
        end: Offset,
        committed: Offset,
    },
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
/// one that has come furthest. If that is short of a commit that any member knew of, none does.
pub fn compare(partition: &Partition, around: &impl Surroundings) -> Comparison {
    let (mut reported, mut awaited, mut floor) = (Vec::new(), Vec::new(), partition.floor);
    for member in &partition.members {
        // A report counts only if it was made in an epoch that has no leader to add to it.
        let report = around.report(member).filter(|_| partition.leader.is_none());
        floor = report.map_or(floor, |report| floor.max(report.committed));
        match (member.standing.is_holder(), around.fitness(member), report) {
            // One that is behind is only a witness, and is waited for only if it is at hand.
            (_, Fitness::Gone, _) | (false, Fitness::Away, _) | (false, _, Some(_)) => {}
            (true, Fitness::Away, _) | (_, _, None) => awaited.push(*member),
            (true, fitness, Some(it)) => {
                reported.push(((it.position, it.complete, fitness), member))
            }
        }
    }
    let is_enough = awaited.is_empty() || (reported.len() >= 2 && around.is_out_of_patience());
    let best = reported.iter().min_by_key(|(claim, it)| (Reverse(*claim), around.burden(it)));
    match best.map(|&((position, ..), &best)| (position, best)) {
        Some((position, best)) if is_enough && position >= floor => Comparison::Winner(best.copy),
        Some((position, best)) if awaited.is_empty() => {
            Comparison::Short { best, end: position.end, committed: floor.end }
        }
        _ => Comparison::Awaiting(awaited),
    }
}

/// Takes note of what a member knew to be committed, now that it can no longer be asked.
pub fn raise_floor(partition: &mut Partition, committed: LogPosition) {
    partition.floor = partition.floor.max(committed);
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
