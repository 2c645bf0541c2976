//! The one mechanism behind every move: grow to the old members and the new, then shrink.
//!
//! # Invariant
//!
//! A member leaves only if that does not lower the number of brokers in sync (unless fewer copies
//! were asked for), and a holder only if enough others are in sync. A cancelled move is simply a
//! move whose target is its original.

use hawser_model::CopyId;
use hawser_model::metadata::{Member, Move, MoveReason, Partition, Standing, count_brokers};

use super::{Surroundings, set_leader};

/// The members that a partition will have once it is at rest, in order of preference.
pub fn target(partition: &Partition) -> Vec<Member> {
    match &partition.moving {
        Some(moving) => {
            moving.target.iter().filter_map(|&c| partition.member(c)).copied().collect()
        }
        None => partition.members.clone(),
    }
}

/// Two copies on one broker count once.
pub fn brokers_in_sync<'a>(members: impl Iterator<Item = &'a Member> + Clone) -> usize {
    count_brokers(members.filter(|member| member.standing == Standing::InSync))
}

/// Starts a move, or gives the one under way a new target. New members must be behind.
pub fn retarget(partition: &mut Partition, target: &[Member], reason: MoveReason) {
    let original = match partition.moving.take() {
        Some(moving) => moving.original,
        None => partition.members.iter().map(|member| member.copy).collect(),
    };
    for member in target {
        if partition.member(member.copy).is_none() {
            assert_eq!(member.standing, Standing::Behind);
            partition.members.push(*member);
        }
    }
    let target = target.iter().map(|member| member.copy).collect();
    partition.moving = Some(Box::new(Move { original, target, reason }));
}

/// Takes a move as far as it can safely go.
pub fn advance_move(partition: &mut Partition, around: &impl Surroundings) {
    let Some(mut moving) = partition.moving.take() else { return };
    if is_needless_repair(partition, &moving) {
        moving.target = moving.original.clone();
    }
    let is_named = |copy| moving.original.contains(&copy) || moving.target.contains(&copy);
    partition.members.retain(|member| member.standing.is_holder() || is_named(member.copy));
    let staying: Vec<_> =
        moving.target.iter().filter_map(|&copy| partition.member(copy)).copied().collect();
    if !may_finish(partition, &moving, &staying) {
        partition.moving = Some(moving);
        return;
    }
    if partition.leader.is_some_and(|leader| !moving.target.contains(&leader)) {
        let mut heirs = staying.iter().filter(|member| member.standing == Standing::InSync);
        let heir = match moving.reason {
            MoveReason::Requested => heirs.next(),
            _ => heirs.min_by_key(|heir| around.burden(heir)),
        };
        set_leader(partition, Some(heir.expect("enough of the target is in sync").copy));
    }
    partition.members = staying;
}

/// Whether all that a repair would replace is back in sync before any replacement is.
fn is_needless_repair(partition: &Partition, moving: &Move) -> bool {
    let is_in_sync = |&copy: &CopyId| partition.in_sync().any(|member| member.copy == copy);
    let mut replaced = moving.original.iter().filter(|copy| !moving.target.contains(copy));
    let mut newcomers = moving.target.iter().filter(|copy| !moving.original.contains(copy));
    moving.reason == MoveReason::Repair
        && moving.target.len() == moving.original.len()
        && replaced.all(is_in_sync)
        && !newcomers.any(is_in_sync)
}

fn may_finish(partition: &Partition, moving: &Move, staying: &[Member]) -> bool {
    let has_arrived =
        |it: &Member| it.standing == Standing::InSync || moving.original.contains(&it.copy);
    if !staying.iter().all(has_arrived) {
        return false;
    }
    let in_sync_now = brokers_in_sync(partition.members.iter());
    let needed = in_sync_now.min(staying.len()).max(partition.min_in_sync.into());
    staying.len() == partition.members.len() || brokers_in_sync(staying.iter()) >= needed
}
