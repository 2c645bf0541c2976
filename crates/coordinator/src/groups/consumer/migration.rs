//! Converts a classic group that has members to the consumer protocol, and back.
//!
//! # Invariant
//!
//! Whatever a member may still be reading counts as held from the start, and it keeps its id and
//! its generation. So a change of protocol gives no partition two readers, and fences nobody.

use hawser_protocol::kafka::consumer as wire_format;

use super::classic_members::{owned, partitions_named};
use super::member::{Member, Profile};
use super::{Consumer, Revision, record};
use crate::groups::classic::{self, Roster};
use crate::groups::scope::Scope;

impl Consumer {
    /// Makes a consumer-protocol group of a classic group's members. `None` unless they are plain
    /// consumers: an assignor that sends its own user data to the members, as that of Kafka Streams
    /// does, has no equivalent here.
    pub fn from_classic(scope: &mut Scope, roster: Roster) -> Option<Self> {
        let revision = Revision { epoch: roster.generation, changed_at: scope.now.latest };
        let mut group = Self { revision, ..Self::default() };
        let mut claims = Vec::new();
        for (id, classic_member) in roster.members {
            let (subscription, given) =
                (classic_member.subscription()?, assignment_of(&classic_member)?);
            let mut profile =
                Profile::new(classic_member.instance.clone(), classic_member.client.clone());
            profile.update_from_classic(classic_member, &subscription);
            profile.epoch = roster.generation;
            for listed in &given.assigned_partitions {
                let given = partitions_named(&listed.topic, &listed.partitions, scope.cluster);
                profile.keep(given, &mut group.held);
            }
            claims.push((id, profile, owned(&subscription, scope.cluster)));
        }
        // In the middle of a rebalance a member has no assignment, or is still revoking its last
        // one.
        for (id, mut profile, owned) in claims {
            profile.keep(owned, &mut group.held);
            let mut member = Member::new(profile);
            member.renew(scope);
            group.members.insert(id, member);
        }
        Some(group)
    }

    /// Writes the members of a group that was just converted, and starts its first epoch.
    pub fn save_converted(&mut self, scope: &mut Scope) {
        for (id, member) in &self.members {
            record::save_member(scope, id, &member.profile);
        }
        self.begin_epoch(scope);
    }

    /// The members, if only classic members are left and all have reached their targets. The group
    /// can then become classic again.
    pub fn classic_roster(&self, scope: &Scope) -> Option<Roster> {
        let generation = self.revision.epoch;
        let is_ready =
            |it: &Member| it.profile.classic_member.is_some() && it.profile.is_settled(generation);
        if !self.has_members() || !self.members.values().all(is_ready) {
            return None;
        }
        let members = self.members.iter().map(|(id, Member { profile, .. })| {
            let classic_member = profile.classic_member.clone()?;
            let profile = classic::Profile {
                instance: profile.instance.clone(),
                client: profile.client.clone(),
                session_timeout: classic_member.session_timeout,
                rebalance_timeout: profile.rebalance_timeout,
                topic_count: classic::count_topics(&classic_member.protocols),
                protocols: classic_member.protocols,
                assignment: profile.classic_assignment(scope.cluster),
            };
            Some((id.clone(), profile))
        });
        Some(Roster { generation, members: members.collect::<Option<_>>()? })
    }
}

fn assignment_of(member: &classic::Profile) -> Option<wire_format::Assignment> {
    if member.assignment.is_empty() {
        return Some(wire_format::Assignment::default());
    }
    let assignment: wire_format::Assignment = wire_format::decode(&member.assignment)?;
    assignment.user_data.as_ref().is_none_or(|data| data.is_empty()).then_some(assignment)
}
