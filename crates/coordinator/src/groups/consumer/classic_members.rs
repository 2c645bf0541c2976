//! Classic members in a group that uses the consumer protocol, as happens during a migration.
//!
//! A classic member's generation is its member epoch. Its JoinGroup says which partitions it owns,
//! and takes one reconciliation step toward its target. SyncGroup fetches the result, and Heartbeat
//! tells it to rejoin when another step is due. No classic member is told that it is the leader, so
//! none computes an assignment.

use std::collections::BTreeSet;

use hawser_model::PartitionId;
use hawser_model::metadata::Cluster;
use hawser_protocol::kafka::messages::{
    HeartbeatRequest, JoinGroupResponse, SyncGroupRequest, SyncGroupResponse,
};
use hawser_protocol::kafka::{ErrorCode, consumer as wire_format};

use super::member::{Member, Profile};
use super::{Consumer, record};
use crate::groups::classic::Join;
use crate::groups::rebalances::Reason;
use crate::groups::scope::Scope;
use crate::wire::text;
use crate::{Name, Reply};

impl Consumer {
    pub fn join(&mut self, scope: &mut Scope, mut join: Join) -> Result<(), ErrorCode> {
        let subscription = join.profile.subscription().filter(|_| self.can_agree_with(&join));
        let subscription = subscription.ok_or(ErrorCode::InconsistentGroupProtocol)?;
        let owned = owned(&subscription, scope.cluster);
        let is_first_time = join.id.is_empty();
        if is_first_time {
            join.id = join.new_id(scope);
            if join.needs_member_id() {
                scope.reply(join.ticket, join.member_id_required());
                return Ok(());
            }
        }
        let is_new = self.admit_classic_member(scope, &join, is_first_time, &owned)?;
        let Join { id, ticket, profile: classic_member, .. } = join;
        let response = JoinGroupResponse::default()
            .with_protocol_type(Some(wire_format::PROTOCOL_TYPE.into()))
            .with_protocol_name(
                classic_member.protocols.first().map(|(protocol, _)| text(protocol)),
            )
            .with_member_id(text(&id));

        let profile = &mut self.members.get_mut(&id).expect("it was just added").profile;
        let preferences = (profile.subscription.clone(), profile.assignor);
        profile.update_from_classic(classic_member, &subscription);
        if is_new || preferences != (profile.subscription.clone(), profile.assignor) {
            let reason = if is_new { Reason::Joined } else { Reason::Subscription };
            self.blame(scope, reason, &id, None);
            self.advance(scope);
        } else {
            self.follow_topics(scope);
        }
        let member = self.members.get_mut(&id).expect("it was just added");
        member.profile.reconcile(self.revision.epoch, Some(&owned), &mut self.held);
        member.renew(scope);
        member.watch_revocation(scope);
        record::save_member(scope, &id, &member.profile);
        scope.reply(ticket, Reply::Joined(response.with_generation_id(member.profile.epoch)));
        Ok(())
    }

    /// The classic members must have a protocol in common, in case the group becomes classic again.
    fn can_agree_with(&self, join: &Join) -> bool {
        let classic_members =
            || self.members.values().filter_map(|member| member.profile.classic_member.as_ref());
        let all_support = |wanted: &Name| {
            classic_members().all(|classic_member| {
                classic_member.protocols.iter().any(|(name, _)| name == wanted)
            })
        };
        *join.protocol_type == *wire_format::PROTOCOL_TYPE
            && join.profile.protocols.iter().any(|(name, _)| all_support(name))
    }

    /// Finds or adds the joining member, and returns whether the group has gained one. Pending
    /// member ids are not remembered, so any unknown id is accepted, except from a member that was
    /// removed and still claims to own partitions.
    fn admit_classic_member(
        &mut self,
        scope: &mut Scope,
        join: &Join,
        is_first_time: bool,
        owned: &BTreeSet<PartitionId>,
    ) -> Result<bool, ErrorCode> {
        let instance = join.profile.instance.as_deref();
        let is_pending_member =
            instance.is_none() && owned.is_empty() && !self.members.contains_key(&join.id);
        if !is_first_time && !is_pending_member {
            return self.identify_classic_member(&join.id, instance).map(|_| false);
        }
        if let Some(former_id) = instance.and_then(|instance| self.member_with_instance(instance)) {
            self.replace_static_member(scope, former_id, &join.id);
            return Ok(false);
        }
        let profile = Profile::new(join.profile.instance.clone(), join.profile.client.clone());
        self.members.insert(join.id.clone(), Member::new(profile));
        Ok(true)
    }

    pub fn sync(
        &mut self,
        scope: &mut Scope,
        request: &SyncGroupRequest,
    ) -> Result<SyncGroupResponse, ErrorCode> {
        let instance = request.group_instance_id.as_deref();
        let group_epoch = self.revision.epoch;
        let member = self.hear_from_classic_member(
            scope,
            &request.member_id,
            instance,
            request.generation_id,
        )?;
        if member.profile.epoch != group_epoch && !member.profile.is_revoking() {
            return Err(ErrorCode::RebalanceInProgress);
        }
        Ok(SyncGroupResponse::default()
            .with_protocol_type(request.protocol_type.clone())
            .with_protocol_name(request.protocol_name.clone())
            .with_assignment(member.profile.classic_assignment(scope.cluster)))
    }

    pub fn classic_heartbeat(
        &mut self,
        scope: &mut Scope,
        request: &HeartbeatRequest,
    ) -> Result<(), ErrorCode> {
        let (id, instance) = (request.member_id.as_str(), request.group_instance_id.as_deref());
        self.hear_from_classic_member(scope, id, instance, request.generation_id)?;
        self.follow_topics(scope);
        let member = self.members.get_mut(id).expect("it was just heard from");
        if !member.profile.has_a_step_due(self.revision.epoch, &self.held) {
            return Ok(());
        }
        member.start_rejoin_timeout(scope);
        Err(ErrorCode::RebalanceInProgress)
    }

    fn identify_classic_member(
        &self,
        id: &str,
        instance: Option<&str>,
    ) -> Result<&Profile, ErrorCode> {
        let profile = self.identify(id, instance)?;
        profile.classic_member.as_ref().map(|_| profile).ok_or(ErrorCode::UnknownMemberId)
    }

    /// Renews the session of a classic member whose generation is current.
    fn hear_from_classic_member(
        &mut self,
        scope: &mut Scope,
        id: &str,
        instance: Option<&str>,
        generation: i32,
    ) -> Result<&mut Member, ErrorCode> {
        if self.identify_classic_member(id, instance)?.epoch != generation {
            return Err(ErrorCode::IllegalGeneration);
        }
        let member = self.members.get_mut(id).expect("it was just identified");
        member.renew(scope);
        Ok(member)
    }
}

pub(super) fn owned(
    subscription: &wire_format::Subscription,
    cluster: &Cluster,
) -> BTreeSet<PartitionId> {
    let listed = subscription.owned_partitions.iter();
    listed.flat_map(|it| partitions_named(&it.topic, &it.partitions, cluster)).collect()
}

/// Leaves out the partitions that do not exist.
pub(super) fn partitions_named(
    topic: &str,
    indexes: &[i32],
    cluster: &Cluster,
) -> impl Iterator<Item = PartitionId> {
    let topic = cluster.topic_named(topic).map(|topic| (topic.id, topic.partitions.len()));
    indexes.iter().filter_map(move |index| {
        let ((topic, count), index) = (topic?, index.cast_unsigned());
        ((index as usize) < count).then_some(PartitionId { topic, index })
    })
}
