//! SyncGroup: the leader hands in the assignment, and each member fetches its part.

use bytes::Bytes;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::{SyncGroupRequest, SyncGroupResponse};

use super::member::Member;
use super::{Classic, Generation, Phase};
use crate::groups::scope::Scope;
use crate::wire::text;
use crate::{Reply, Ticket};

impl Classic {
    pub fn sync(
        &mut self,
        scope: &mut Scope,
        ticket: Ticket,
        request: &SyncGroupRequest,
    ) -> Result<(), ErrorCode> {
        let id = request.member_id.as_str();
        self.hear_from(scope, id, request.group_instance_id.as_deref(), request.generation_id)?;
        let generation = &self.generation;
        if generation.phase == Phase::Joining {
            return Err(ErrorCode::RebalanceInProgress);
        }
        if request.protocol_type.as_deref().is_some_and(|kind| *kind != *generation.protocol_type)
            || request.protocol_name.as_deref().is_some_and(|name| *name != *generation.protocol)
        {
            return Err(ErrorCode::InconsistentGroupProtocol);
        }
        let member = self.members.get_mut(id).expect("it was just heard from");
        member.owes_sync = false;
        member.wait(scope, ticket);
        if generation.phase == Phase::Stable {
            hand_over(scope, generation, member);
        } else if *generation.leader == *id {
            self.assign(scope, request);
        } else {
            assert!(self.deadline.is_some(), "a SyncGroup waits without a deadline");
        }
        Ok(())
    }

    /// A member that the leader leaves out gets an empty assignment.
    fn assign(&mut self, scope: &mut Scope, request: &SyncGroupRequest) {
        for part in &request.assignments {
            if let Some(member) = self.members.get_mut(part.member_id.as_str()) {
                member.profile.assignment = Bytes::copy_from_slice(&part.assignment);
            }
        }
        self.enter(scope, Phase::Stable);
        for member in self.members.values_mut() {
            hand_over(scope, &self.generation, member);
        }
    }
}

fn hand_over(scope: &mut Scope, generation: &Generation, member: &mut Member) {
    let response = SyncGroupResponse::default()
        .with_protocol_type(Some(text(&generation.protocol_type)))
        .with_protocol_name(Some(text(&generation.protocol)))
        .with_assignment(member.profile.assignment.clone());
    member.answer(scope, Reply::Synced(response));
}
