//! JoinGroup: who may join, and whether that takes a rebalance.
//!
//! # Invariant
//!
//! There is always a protocol that every member supports, and each instance id belongs to one
//! member.

use bytes::Bytes;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::{JoinGroupRequest, JoinGroupResponse};

use super::member::{Profile, count_topics};
use super::{Classic, Phase};
use crate::groups::Client;
use crate::groups::rebalances::{Reason, cut};
use crate::groups::scope::Scope;
use crate::wire::{milliseconds, name, text};
use crate::{Name, Reply, Settings, Ticket};

/// From this version on, a client is told its member id before it joins (KIP-394), so that a lost
/// response does not leave a member in the group that no client knows of.
const MEMBER_ID_REQUIRED_VERSION: i16 = 4;

/// From this version on, the group's leader can be told to skip computing an assignment (KIP-814).
const SKIP_ASSIGNMENT_VERSION: i16 = 9;

/// How much of a client's name goes into its member id, which must fit a Kafka string.
const MAX_PREFIX_CHARS: usize = 255;

#[derive(Debug)]
pub struct Join {
    pub ticket: Ticket,
    version: i16,
    /// The member id. It is empty in a member's first JoinGroup.
    pub id: Name,
    pub protocol_type: Name,
    pub profile: Profile,
    /// The reason that the client gives.
    remark: Option<Name>,
}

impl Join {
    pub fn new(
        ticket: Ticket,
        client: Client,
        version: i16,
        request: &JoinGroupRequest,
        settings: &Settings,
    ) -> Result<Self, ErrorCode> {
        let allowed = settings.min_session_timeout..=settings.max_session_timeout;
        let session_timeout = milliseconds(request.session_timeout_ms)
            .filter(|timeout| allowed.contains(timeout))
            .ok_or(ErrorCode::InvalidSessionTimeout)?;
        let protocols = request.protocols.iter();
        let protocols =
            Vec::from_iter(protocols.map(|p| (name(&p.name), Bytes::copy_from_slice(&p.metadata))));
        let profile = Profile {
            instance: request.group_instance_id.as_ref().map(name),
            client,
            session_timeout,
            rebalance_timeout: milliseconds(request.rebalance_timeout_ms)
                .unwrap_or(session_timeout),
            topic_count: count_topics(&protocols),
            protocols,
            assignment: Bytes::new(),
        };
        let (id, protocol_type) = (name(&request.member_id), name(&request.protocol_type));
        let remark = request.reason.as_deref().map(|it| cut(it).into());
        Ok(Self { ticket, version, id, protocol_type, profile, remark })
    }

    pub fn needs_member_id(&self) -> bool {
        self.profile.instance.is_none() && self.version >= MEMBER_ID_REQUIRED_VERSION
    }

    pub fn member_id_required(&self) -> Reply {
        let response = JoinGroupResponse::default().with_member_id(text(&self.id));
        Reply::Joined(response.with_error_code(ErrorCode::MemberIdRequired.code()))
    }

    pub fn new_id(&self, scope: &mut Scope) -> Name {
        let prefix = self.profile.instance.as_ref().unwrap_or(&self.profile.client.id);
        let prefix: String = prefix.chars().take(MAX_PREFIX_CHARS).collect();
        format!("{prefix}-{}", scope.new_member_id()).into()
    }
}

impl Classic {
    pub fn join(&mut self, scope: &mut Scope, mut join: Join) -> Result<(), ErrorCode> {
        if !self.can_agree_with(&join) {
            return Err(ErrorCode::InconsistentGroupProtocol);
        }
        if !join.id.is_empty() {
            if join.profile.instance.is_some() || self.pending_members.remove(&join.id).is_none() {
                return self.rejoin(scope, join);
            }
            self.add(scope, join);
            return Ok(());
        }
        join.id = join.new_id(scope);
        match join.profile.instance.as_ref().and_then(|instance| self.instances.get(instance)) {
            Some(former) => self.replace(scope, &former.clone(), join),
            None if join.needs_member_id() => self.add_pending_member(scope, join),
            None => self.add(scope, join),
        }
        Ok(())
    }

    fn can_agree_with(&self, join: &Join) -> bool {
        let same_type = !self.has_members() || join.protocol_type == self.generation.protocol_type;
        let mut protocols = join.profile.protocols.iter();
        same_type
            && !join.protocol_type.is_empty()
            && protocols.any(|(name, _)| self.all_support(name))
    }

    fn add_pending_member(&mut self, scope: &mut Scope, join: Join) {
        scope.reply(join.ticket, join.member_id_required());
        let lapses_at = scope.now.instant + join.profile.session_timeout;
        self.pending_members.insert(join.id, lapses_at);
        scope.wake_by(lapses_at);
    }

    fn add(&mut self, scope: &mut Scope, join: Join) {
        let instance = join.profile.instance.as_ref();
        assert!(instance.is_none_or(|it| !self.instances.contains_key(it)), "instance id in use");
        self.generation.protocol_type = join.protocol_type;
        self.insert(&join.id, join.profile).is_new = true;
        self.blame(scope, Reason::Joined, &join.id, join.remark.as_deref());
        self.extend_initial_delay(scope);
        self.join_rebalance(scope, &join.id, join.ticket);
    }

    /// Handles a JoinGroup from a known member. If its protocols are unchanged, it may only have
    /// missed the response, and gets it again. But the leader of a stable group rejoins when it
    /// sees that the topics have changed, so its JoinGroup always starts a rebalance.
    fn rejoin(&mut self, scope: &mut Scope, join: Join) -> Result<(), ErrorCode> {
        let Join { id, ticket, profile, remark, .. } = join;
        let (phase, leads) = (self.generation.phase, self.generation.leader == id);
        let member = self.identify(&id, profile.instance.as_deref())?;
        let unchanged = member.profile.protocols == profile.protocols;
        if unchanged && (phase == Phase::Syncing || phase == Phase::Stable && !leads) {
            member.renew(scope.now.instant);
            scope.reply(ticket, Reply::Joined(self.joined(&id)));
            return Ok(());
        }
        let same_topics = member.profile.topics() == profile.topics();
        member.profile = Profile { instance: member.profile.instance.take(), ..profile };
        let reason = if same_topics { Reason::Rejoined } else { Reason::Subscription };
        self.blame(scope, reason, &id, remark.as_deref());
        self.join_rebalance(scope, &id, ticket);
        Ok(())
    }

    /// Handles a static member that has restarted. It fences its former member id and takes over
    /// that member's assignment, without a rebalance if its topics and the group's protocol are
    /// unchanged.
    fn replace(&mut self, scope: &mut Scope, former_id: &Name, join: Join) {
        let Join { id, ticket, version, profile, remark, .. } = join;
        let former = self.remove(scope, former_id, ErrorCode::FencedInstanceId);
        let same_topics = !self.is_of_consumers() || former.topics() == profile.topics();
        self.insert(&id, Profile { assignment: former.assignment, ..profile });
        self.has_changed = true;
        let leads = self.generation.leader == *former_id;
        if leads {
            self.generation.leader = id.clone();
        }
        let same_protocol = self.vote() == self.generation.protocol;
        if !(self.generation.phase == Phase::Stable && same_topics && same_protocol) {
            let reason = if same_topics { Reason::Rejoined } else { Reason::Subscription };
            self.blame(scope, reason, &id, remark.as_deref());
            return self.join_rebalance(scope, &id, ticket);
        }
        self.enter(scope, Phase::Stable);
        let mut response = self.joined(&id);
        if leads && version >= SKIP_ASSIGNMENT_VERSION {
            response.skip_assignment = true;
        } else if leads {
            // An older client would compute a new assignment if it knew that it is the leader.
            response = response.with_leader(text(former_id)).with_members(Vec::new());
        }
        let member = self.members.get_mut(&id).expect("it was just inserted");
        member.wait(scope, ticket);
        member.answer(scope, Reply::Joined(response));
    }
}
