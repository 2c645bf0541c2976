//! What a leader is granted of the in-sync set that it asks for.

use hawser_model::CopyId;
use hawser_model::metadata::{Member, Partition, Standing};

use super::{Fitness, Surroundings, review, set_leader};

/// The caller has checked that the proposal is the leader's and is of the current version, and has
/// left out of `join` any copy that has been reopened since the leader saw it catch up.
pub fn grant(
    partition: &mut Partition,
    keep: &[CopyId],
    join: &[CopyId],
    around: &impl Surroundings,
) {
    let Some(leader) = partition.leader else { return };
    let is_wanted = |member: &Member| match member.standing {
        Standing::InSync => keep.contains(&member.copy) || join.contains(&member.copy),
        _ => join.contains(&member.copy) && around.fitness(member) == Fitness::Healthy,
    };
    if !keep.contains(&leader) {
        let heirs = partition.members.iter().filter(|it| it.copy != leader && is_wanted(it));
        let Some(heir) = heirs.min_by_key(|heir| around.burden(heir)) else { return };
        set_leader(partition, Some(heir.copy));
    }
    for member in &mut partition.members {
        if is_wanted(member) {
            member.standing = Standing::InSync;
        } else if member.standing == Standing::InSync {
            member.standing = Standing::Eligible;
        }
    }
    // An ailing leader that has just got itself a successor no longer counts, and releases nobody.
    review(partition, around);
    if partition.leader == Some(leader) && partition.has_enough_in_sync() {
        let others = partition.members.iter_mut().filter(|it| it.standing != Standing::InSync);
        others.for_each(|member| member.standing = Standing::Behind);
    }
}
