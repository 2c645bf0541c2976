//! Takes over the members of a classic group, and hands them back.
//!
//! # Invariant
//!
//! Whatever a member may still be reading counts as held from the start, and it keeps its id and
//! its generation. So a change of protocol gives no partition two readers, and fences nobody.

use hawser_protocol::kafka::consumer as wire_format;

use super::guests::{owned, partitions_named};
use super::member::{Member, Profile};
use super::{Consumer, Revision};
use crate::groups::classic::{self, Roster};
use crate::groups::scope::Scope;

impl Consumer {
    /// `None` unless they are plain consumers. An assignor that sends data of its own to its
    /// members, as that of Kafka Streams does, has no equal here.
    pub fn hosting(scope: &mut Scope, roster: Roster) -> Option<Self> {
        let revision = Revision { epoch: roster.generation, changed_at: scope.now.latest };
        let mut group = Self { revision, ..Self::default() };
        let mut claims = Vec::new();
        for (id, guest) in roster.members {
            let (said, given) = (guest.subscription()?, assignment_of(&guest)?);
            let mut profile = Profile::new(guest.instance.clone(), guest.client.clone());
            profile.host(guest, &said);
            profile.epoch = roster.generation;
            for listed in &given.assigned_partitions {
                let given = partitions_named(&listed.topic, &listed.partitions, scope.cluster);
                profile.keep(given, &mut group.held);
            }
            claims.push((id, profile, owned(&said, scope.cluster)));
        }
        // In the middle of a round a member has no assignment, or is still letting go of its last.
        for (id, mut profile, owned) in claims {
            profile.keep(owned, &mut group.held);
            let mut member = Member::new(profile);
            member.renew(scope);
            member.save(scope, &id);
            group.members.insert(id, member);
        }
        group.begin_epoch(scope);
        Some(group)
    }

    /// The members, once only guests are left and all of them are of one generation.
    pub fn deserted_guests(&self, scope: &Scope) -> Option<Roster> {
        let generation = self.revision.epoch;
        let is_ready =
            |it: &Member| it.profile.guest.is_some() && it.profile.is_settled(generation);
        if !self.has_members() || !self.members.values().all(is_ready) {
            return None;
        }
        let members = self.members.iter().map(|(id, Member { profile, .. })| {
            let guest = profile.guest.clone()?;
            let profile = classic::Profile {
                instance: profile.instance.clone(),
                client: profile.client.clone(),
                session_timeout: guest.session_timeout,
                rebalance_timeout: profile.rebalance_timeout,
                protocols: guest.protocols,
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
