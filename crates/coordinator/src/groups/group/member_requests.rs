//! Lets members' requests into a group, if the workload and the memory budget admit them.
//!
//! # Invariant
//!
//! A request is charged for what the group would grow by, so one that changes nothing is never
//! refused for lack of memory.
//!
//! A JoinGroup can make a classic group write all its members. While the workload does not admit
//! that, JoinGroups wait in a queue, and are then handled together and written once. Without them, a
//! group is written only a few more times, so its other requests need no such check.

use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::{
    ConsumerGroupHeartbeatResponse, HeartbeatRequest, ShareGroupHeartbeatResponse, SyncGroupRequest,
};

use super::{BUSY, Group, ITEM_WORK};
use crate::groups::classic::Join;
use crate::groups::consumer::{Heartbeat, Rejection};
use crate::groups::membership::Membership;
use crate::groups::scope::Scope;
use crate::groups::share::{self, Share};
use crate::groups::silence::LONGEST_GRACE;
use crate::memory_budget::{self, Charge, MEMBER_BYTES};
use crate::{Reply, Ticket};

/// All of a group's members are written as one batch, which must fit a message between brokers.
const MOST_MEMBER_BYTES: usize = 64 << 20;

impl Group {
    pub fn join(&mut self, scope: &mut Scope, join: Join) -> Result<(), ErrorCode> {
        self.hear_from(scope, &join.id);
        self.admit_work(scope, 0)?;
        let bytes = queued_bytes(&join);
        if self.queued_joins.0.is_empty() && scope.workload.admits(self.work() + bytes) {
            return self.join_now(scope, join);
        }
        scope.user.clone_from(&join.profile.client.user);
        if self.queued_joins.1 + bytes > MOST_MEMBER_BYTES
            || !self.fits_budget(scope, Charge { bytes, is_new: false })
        {
            return Err(BUSY);
        }
        self.owner.adopt(scope);
        self.queued_joins.0.push_back(join);
        self.queued_joins.1 += bytes;
        scope.postpone();
        Ok(())
    }

    /// Returns whether the queue is empty then.
    pub(super) fn take_queued_joins(&mut self, scope: &mut Scope) -> bool {
        while let Some(join) = self.queued_joins.0.pop_front() {
            self.queued_joins.1 -= queued_bytes(&join);
            // The request is about to be charged again, as a part of the group.
            scope.memory_budget.release(&mut self.account, queued_bytes(&join));
            let ticket = join.ticket;
            if let Err(code) = self.join_now(scope, join) {
                scope.reply(ticket, Reply::Refused(code));
            }
            if !self.queued_joins.0.is_empty() && !scope.workload.admits_large_job() {
                scope.postpone();
                return false;
            }
        }
        true
    }

    fn join_now(&mut self, scope: &mut Scope, join: Join) -> Result<(), ErrorCode> {
        scope.user.clone_from(&join.profile.client.user);
        scope.workload.spend(join.profile.bytes() + ITEM_WORK * self.membership.count());
        if !self.fits_listing(scope, &join.protocol_type) {
            return Err(ErrorCode::GroupMaxSizeReached);
        }
        self.grow(scope, self.membership.growth_by_join(scope.group, &join))?;
        self.membership.join(scope, join)
    }

    pub fn sync(
        &mut self,
        scope: &mut Scope,
        ticket: Ticket,
        request: &SyncGroupRequest,
    ) -> Result<(), ErrorCode> {
        self.hear_from(scope, &request.member_id);
        self.grow(scope, self.membership.growth_by_sync(request))?;
        self.membership.sync(scope, ticket, request)
    }

    pub fn heartbeat(
        &mut self,
        scope: &mut Scope,
        request: &HeartbeatRequest,
    ) -> Result<(), ErrorCode> {
        self.hear_from(scope, &request.member_id);
        self.membership.heartbeat(scope, request)
    }

    pub fn leave(
        &mut self,
        scope: &mut Scope,
        leavers: &[(&str, Option<&str>)],
        remark: Option<&str>,
    ) -> Vec<Result<(), ErrorCode>> {
        self.membership.leave(scope, leavers, remark)
    }

    pub fn doubt_member(&mut self, scope: &mut Scope, id: &str) {
        if self.membership.has_member(id) {
            let configs = scope.cluster.configs().of(Some(scope.group));
            let interval = match self.membership {
                Membership::Share(_) => share::config(scope).heartbeat_interval,
                _ => scope.settings.heartbeat_interval(configs),
            };
            let grace = LONGEST_GRACE.max(interval * 4 / 3);
            self.membership.end_session_at(id, scope.now.instant + grace);
            scope.wake_by(scope.now.instant + grace);
        }
    }

    pub fn consumer_heartbeat(
        &mut self,
        scope: &mut Scope,
        beat: Heartbeat,
    ) -> Result<ConsumerGroupHeartbeatResponse, Rejection> {
        self.hear_from(scope, beat.member_id());
        scope.user.clone_from(&beat.client.user);
        let (growth, work) = self.membership.cost_of_heartbeat(scope.group, &beat);
        let admitted = self.admit_work(scope, work).map_err(|_| Rejection::busy());
        if let Err(rejection) = admitted.and_then(|()| self.membership.check_pattern(scope, &beat))
        {
            self.membership.renew(scope, beat.member_id());
            return Err(rejection);
        }
        self.grow(scope, growth).map_err(|code| Rejection::new(code, memory_budget::ADVICE))?;
        self.membership.consumer_heartbeat(scope, beat)
    }

    pub fn share_heartbeat(
        &mut self,
        scope: &mut Scope,
        beat: share::Heartbeat,
    ) -> Result<ShareGroupHeartbeatResponse, Rejection> {
        if self.membership.share().is_none() && self.exists() {
            let advice = "this is not a share group; give share consumers a group.id of their own";
            return Err(Rejection::new(ErrorCode::GroupIdNotFound, advice));
        }
        if self.membership.share().is_none() && !beat.is_joining() {
            return Err(ErrorCode::UnknownMemberId.into());
        }
        self.hear_from(scope, beat.member_id());
        scope.user.clone_from(&beat.client.user);
        let (growth, work) = beat.cost(scope.group, self.membership.share());
        if self.admit_work(scope, work).is_err() {
            self.membership.renew(scope, beat.member_id());
            return Err(Rejection::busy());
        }
        scope.workload.spend(work);
        let full = |code| Rejection::new(code, memory_budget::ADVICE);
        self.grow(scope, growth).map_err(full)?;
        self.make_share(scope).map_err(full)?.heartbeat(scope, beat)
    }

    /// The share group. One without members is created if the group has no state at all.
    pub fn make_share(&mut self, scope: &mut Scope) -> Result<&mut Share, ErrorCode> {
        self.admit_work(scope, 0)?;
        if self.is_blank() {
            // That also charges for the group itself.
            self.grow(scope, 1)?;
            self.membership = Membership::Share(Share::create(scope));
        }
        self.membership.share_mut().ok_or(ErrorCode::GroupIdNotFound)
    }

    /// Charges the members for more bytes, if those fit the group and the memory budget.
    fn grow(&mut self, scope: &mut Scope, bytes: usize) -> Result<(), ErrorCode> {
        if bytes == 0 {
            return Ok(());
        }
        if self.member_bytes.get() + bytes > MOST_MEMBER_BYTES {
            self.measure(scope);
            scope.workload.spend(ITEM_WORK * self.membership.count());
        }
        if self.member_bytes.get() + bytes > MOST_MEMBER_BYTES
            || !self.fits_budget(scope, Charge { bytes, is_new: false })
        {
            return Err(ErrorCode::GroupMaxSizeReached);
        }
        self.member_bytes.add(bytes);
        scope.has_grown = true;
        Ok(())
    }
}

fn queued_bytes(join: &Join) -> usize {
    MEMBER_BYTES + join.id.len() + join.protocol_type.len() + join.profile.bytes()
}
