//! Members that speak the classic protocol, in a group whose partitions the broker assigns.
//!
//! A guest's generation is its member epoch. Its JoinGroup says what it owns, and is one step
//! toward its target; SyncGroup fetches the result; Heartbeat asks it to join again when a step is
//! due. No guest is ever told that it leads, so none assigns.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use hawser_model::PartitionId;
use hawser_model::metadata::Cluster;
use hawser_protocol::kafka::messages::consumer_protocol_assignment::TopicPartition;
use hawser_protocol::kafka::messages::{
    HeartbeatRequest, JoinGroupResponse, SyncGroupRequest, SyncGroupResponse,
};
use hawser_protocol::kafka::{ErrorCode, consumer as wire_format};

use super::member::{Guest, Member, Profile};
use super::{Consumer, Subscription};
use crate::groups::classic::{self, Join};
use crate::groups::scope::Scope;
use crate::wire::{by_topic, name, text};
use crate::{Name, Reply};

impl Profile {
    /// Takes on all that a classic member says of itself.
    pub(super) fn host(&mut self, guest: classic::Profile, said: &wire_format::Subscription) {
        let classic::Profile { client, session_timeout, rebalance_timeout, protocols, .. } = guest;
        let topics = Arc::new(said.topics.iter().map(name).collect());
        self.subscription = Subscription { topics, ..Subscription::default() };
        self.rack = said.rack_id.as_ref().map(name);
        (self.client, self.rebalance_timeout) = (client, rebalance_timeout);
        (self.assignor, self.away) = (None, false);
        self.guest = Some(Guest { session_timeout, protocols });
    }

    pub(super) fn classic_assignment(&self, cluster: &Cluster) -> Bytes {
        let topics = by_topic(self.assigned(), cluster).map(|(topic, indexes)| {
            TopicPartition::default().with_topic(text(&topic.name).into()).with_partitions(indexes)
        });
        let assignment = wire_format::Assignment::default();
        wire_format::encode(&assignment.with_assigned_partitions(topics.collect()), 0)
    }
}

impl Consumer {
    pub fn join(&mut self, scope: &mut Scope, mut join: Join) -> Result<(), ErrorCode> {
        let said = join.profile.subscription().filter(|_| self.can_agree_with(&join));
        let said = said.ok_or(ErrorCode::InconsistentGroupProtocol)?;
        let owned = owned(&said, scope.cluster);
        let is_first_time = join.id.is_empty();
        if is_first_time {
            join.id = join.new_id(scope);
            if join.needs_invitation() {
                scope.reply(join.ticket, join.invitation());
                return Ok(());
            }
        }
        let is_new = self.seat(scope, &join, is_first_time, &owned)?;
        let Join { id, ticket, profile: guest, .. } = join;
        let response = JoinGroupResponse::default()
            .with_protocol_type(Some(wire_format::PROTOCOL_TYPE.into()))
            .with_protocol_name(guest.protocols.first().map(|(protocol, _)| text(protocol)))
            .with_member_id(text(&id));

        let profile = &mut self.members.get_mut(&id).expect("it was just seated").profile;
        let wishes = (profile.subscription.clone(), profile.assignor);
        profile.host(guest, &said);
        if is_new || wishes != (profile.subscription.clone(), profile.assignor) {
            self.advance(scope);
        } else {
            self.follow_topics(scope);
        }
        let member = self.members.get_mut(&id).expect("it was just seated");
        member.profile.reconcile(self.revision.epoch, Some(&owned), &mut self.held);
        member.renew(scope);
        member.watch_revocation(scope);
        member.save(scope, &id);
        scope.reply(ticket, Reply::Joined(response.with_generation_id(member.profile.epoch)));
        Ok(())
    }

    /// The guests must have a protocol in common, in case they are left to themselves.
    fn can_agree_with(&self, join: &Join) -> bool {
        let guests = || self.members.values().filter_map(|member| member.profile.guest.as_ref());
        let all_speak = |wanted: &Name| {
            guests().all(|guest| guest.protocols.iter().any(|(name, _)| name == wanted))
        };
        *join.protocol_type == *wire_format::PROTOCOL_TYPE
            && join.profile.protocols.iter().any(|(name, _)| all_speak(name))
    }

    /// Returns whether the group has gained a member. Invitations are not remembered, so any id
    /// will do, but not from one that was removed and still takes partitions for its own.
    fn seat(
        &mut self,
        scope: &mut Scope,
        join: &Join,
        is_first_time: bool,
        owned: &BTreeSet<PartitionId>,
    ) -> Result<bool, ErrorCode> {
        let instance = join.profile.instance.as_deref();
        let is_invited =
            instance.is_none() && owned.is_empty() && !self.members.contains_key(&join.id);
        if !is_first_time && !is_invited {
            return self.identify_guest(&join.id, instance).map(|_| false);
        }
        if let Some(former_id) = instance.and_then(|instance| self.member_with_instance(instance)) {
            self.succeed(scope, former_id, &join.id);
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
        let member = self.hear_guest(scope, &request.member_id, instance, request.generation_id)?;
        if member.profile.epoch != group_epoch && !member.profile.is_revoking() {
            return Err(ErrorCode::RebalanceInProgress);
        }
        Ok(SyncGroupResponse::default()
            .with_protocol_type(request.protocol_type.clone())
            .with_protocol_name(request.protocol_name.clone())
            .with_assignment(member.profile.classic_assignment(scope.cluster)))
    }

    pub fn guest_heartbeat(
        &mut self,
        scope: &mut Scope,
        request: &HeartbeatRequest,
    ) -> Result<(), ErrorCode> {
        let (id, instance) = (request.member_id.as_str(), request.group_instance_id.as_deref());
        self.hear_guest(scope, id, instance, request.generation_id)?;
        self.follow_topics(scope);
        let member = self.members.get_mut(id).expect("it was just heard from");
        if !member.profile.has_a_step_due(self.revision.epoch, &self.held) {
            return Ok(());
        }
        member.hurry(scope);
        Err(ErrorCode::RebalanceInProgress)
    }

    fn identify_guest(&self, id: &str, instance: Option<&str>) -> Result<&Profile, ErrorCode> {
        let profile = self.identify(id, instance)?;
        profile.guest.as_ref().map(|_| profile).ok_or(ErrorCode::UnknownMemberId)
    }

    /// Renews the session of a guest that knows its epoch.
    fn hear_guest(
        &mut self,
        scope: &mut Scope,
        id: &str,
        instance: Option<&str>,
        generation: i32,
    ) -> Result<&mut Member, ErrorCode> {
        if self.identify_guest(id, instance)?.epoch != generation {
            return Err(ErrorCode::IllegalGeneration);
        }
        let member = self.members.get_mut(id).expect("it was just identified");
        member.renew(scope);
        Ok(member)
    }
}

pub(super) fn owned(said: &wire_format::Subscription, cluster: &Cluster) -> BTreeSet<PartitionId> {
    let listed = said.owned_partitions.iter();
    listed.flat_map(|it| partitions_named(&it.topic, &it.partitions, cluster)).collect()
}

pub(super) fn partitions_named(
    topic: &str,
    indexes: &[i32],
    cluster: &Cluster,
) -> impl Iterator<Item = PartitionId> {
    let topic = cluster.topic_named(topic).map(|topic| topic.id);
    indexes
        .iter()
        .filter_map(move |it| Some(PartitionId { topic: topic?, index: it.cast_unsigned() }))
}
