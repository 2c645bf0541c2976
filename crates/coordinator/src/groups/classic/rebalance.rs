//! A rebalance: it begins, waits for the members, and ends in a new generation.
//!
//! # Invariant
//!
//! Every wait has a deadline, after which the group goes on without the members that it waited for.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::JoinGroupResponse;
use hawser_protocol::kafka::messages::join_group_response::JoinGroupResponseMember;

use super::member::Member;
use super::{Classic, Phase};
use crate::groups::generation::next_generation;
use crate::groups::rebalances::Reason;
use crate::groups::scope::Scope;
use crate::wire::text;
use crate::{Name, Reply, Ticket};

impl Classic {
    pub(super) fn join_rebalance(&mut self, scope: &mut Scope, id: &str, ticket: Ticket) {
        self.begin_rebalance(scope);
        assert!(self.deadline.is_some(), "a JoinGroup waits without a deadline");
        self.members.get_mut(id).expect("only a member joins a rebalance").wait(scope, ticket);
        self.end_rebalance_if_ready(scope);
    }

    pub(super) fn rebalance(&mut self, scope: &mut Scope) {
        self.begin_rebalance(scope);
        self.end_rebalance_if_ready(scope);
    }

    /// Starts or extends the initial rebalance delay. Without it, a new group's first member would
    /// be assigned every partition, and would hear of the others only at its next heartbeat.
    pub(super) fn extend_initial_delay(&mut self, scope: &mut Scope) {
        if self.generation.phase == Phase::Empty || self.initial_delay_ends_at.is_some() {
            let delay_ends_at = scope.now.instant + scope.settings.initial_rebalance_delay;
            scope.wake_by(*self.initial_delay_ends_at.insert(delay_ends_at));
        }
    }

    fn begin_rebalance(&mut self, scope: &mut Scope) {
        if self.generation.phase == Phase::Joining {
            return;
        }
        for member in self.members.values_mut() {
            member.refuse_waiting(scope, ErrorCode::RebalanceInProgress);
        }
        self.set_deadline(scope);
        self.enter(scope, Phase::Joining);
    }

    fn end_rebalance_if_ready(&mut self, scope: &mut Scope) {
        let is_delayed = self.initial_delay_ends_at.is_some_and(|at| at > scope.now.instant);
        if !self.has_members() || !is_delayed && self.members.values().all(Member::is_waiting) {
            self.end_rebalance(scope);
        }
    }

    fn end_rebalance(&mut self, scope: &mut Scope) {
        self.initial_delay_ends_at = None;
        if !self.has_members() {
            self.deadline = None;
            self.generation.number = next_generation(self.generation.number);
            (self.generation.protocol, self.generation.leader) = Default::default();
            return self.enter(scope, Phase::Empty);
        }
        self.set_deadline(scope);
        // Without a leader, only static members that have not rejoined are left. They stay until
        // their sessions expire.
        let Some(leader) = self.choose_leader() else { return };
        self.generation.number = next_generation(self.generation.number);
        self.generation.leader = leader;
        self.generation.protocol = self.vote();
        self.enter(scope, Phase::Syncing);
        let replies: Vec<_> = self.members.keys().map(|id| self.joined(id)).collect();
        for (member, reply) in self.members.values_mut().zip(replies) {
            member.profile.assignment.clear();
            (member.owes_sync, member.is_new) = (true, false);
            member.answer(scope, Reply::Joined(reply));
        }
    }

    fn choose_leader(&self) -> Option<Name> {
        let candidates = self.members.get_key_value(&self.generation.leader).into_iter();
        let (id, _) = candidates.chain(&self.members).find(|(_, member)| member.is_waiting())?;
        Some(id.clone())
    }

    /// Chooses the protocol that most members prefer, among those that all of them support.
    pub(super) fn vote(&self) -> Name {
        let mut common = BTreeMap::new();
        let mut votes = BTreeMap::<&Name, usize>::new();
        for member in self.members.values() {
            let mut names = member.profile.protocols.iter().map(|(name, _)| name);
            let choice =
                names.find(|name| *common.entry(*name).or_insert_with(|| self.all_support(name)));
            let choice = choice.expect("a member is let in only if it can agree");
            *votes.entry(choice).or_default() += 1;
        }
        let winner = votes.into_iter().min_by_key(|(_, count)| Reverse(*count));
        winner.expect("only a group with members votes").0.clone()
    }

    pub(super) fn joined(&self, id: &Name) -> JoinGroupResponse {
        let generation = &self.generation;
        let introduce = |(id, member): (&Name, &Member)| {
            let metadata = member.profile.metadata(&generation.protocol);
            JoinGroupResponseMember::default()
                .with_member_id(text(id))
                .with_group_instance_id(member.profile.instance.as_deref().map(text))
                .with_metadata(metadata.cloned().unwrap_or_default())
        };
        let leads = *id == generation.leader;
        JoinGroupResponse::default()
            .with_generation_id(generation.number)
            .with_protocol_type(Some(text(&generation.protocol_type)))
            .with_protocol_name(Some(text(&generation.protocol)))
            .with_leader(text(&generation.leader))
            .with_member_id(text(id))
            .with_members(if leads { self.members.iter().map(introduce).collect() } else { vec![] })
    }

    pub(super) fn rebalance_timeout(&self) -> Duration {
        let timeouts = self.members.values().map(|member| member.profile.rebalance_timeout);
        timeouts.max().unwrap_or_default()
    }

    fn set_deadline(&mut self, scope: &mut Scope) {
        // A timeout of zero would leave no time to answer at all.
        const SHORTEST: Duration = Duration::from_secs(1);
        let deadline = scope.now.instant + self.rebalance_timeout().max(SHORTEST);
        scope.wake_by(*self.deadline.insert(deadline));
    }

    pub fn wake(&mut self, scope: &mut Scope) {
        let now = scope.now.instant;
        self.pending_members.retain(|_, lapses_at| *lapses_at > now);
        self.initial_delay_ends_at.take_if(|at| *at <= now);
        let overdue = self.deadline.take_if(|deadline| *deadline <= now).is_some();
        let joining = self.generation.phase == Phase::Joining;
        let is_lost = |member: &Member| {
            let absent = !member.is_waiting() && member.profile.instance.is_none();
            let late = overdue && if joining { absent } else { member.owes_sync };
            late || member.expires_at().is_some_and(|at| at <= now)
        };
        let lost = self.members.iter().filter(|(_, member)| is_lost(member));
        let lost: Vec<_> = lost.map(|(id, _)| id.clone()).collect();
        for id in &lost {
            let is_silent = self.members[id].expires_at().is_some_and(|at| at <= now);
            let reason = if is_silent { Reason::SessionExpired } else { Reason::TooSlow };
            self.blame(scope, reason, id, None);
            self.remove(scope, id, ErrorCode::UnknownMemberId);
        }
        if joining && overdue {
            self.end_rebalance(scope);
        } else if joining || !lost.is_empty() {
            self.rebalance(scope);
        }
        let sessions = self.members.values().filter_map(Member::expires_at);
        let others =
            self.pending_members.values().chain(&self.deadline).chain(&self.initial_delay_ends_at);
        if let Some(next) = sessions.chain(others.copied()).min() {
            scope.wake_by(next);
        }
    }
}
