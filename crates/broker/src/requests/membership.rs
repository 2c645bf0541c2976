//! JoinGroup, SyncGroup, Heartbeat and LeaveGroup, and ConsumerGroupHeartbeat which replaces them.

use std::net::IpAddr;
use std::time::Duration;

use hawser_access::Operation::{Describe, Read};
use hawser_access::{Resource, Rights};
use hawser_coordinator::groups::{Client, Rejection};
use hawser_coordinator::{Context as ShardContext, Groups, Reply};
use hawser_model::Instant;
use hawser_protocol::kafka::messages::leave_group_response::MemberResponse;
use hawser_protocol::kafka::messages::{
    ConsumerGroupHeartbeatRequest, ConsumerGroupHeartbeatResponse, HeartbeatRequest,
    HeartbeatResponse, JoinGroupRequest, JoinGroupResponse, LeaveGroupRequest, LeaveGroupResponse,
    SyncGroupRequest, SyncGroupResponse, TopicName,
};
use hawser_protocol::kafka::{ErrorCode, Header, StrBytes};
use hawser_protocol::peer::transaction::Hint;

use super::connections::Connection;
use super::context::{Context, Progress, respond};
use super::wire::{self, code_of, text, user_of};
use crate::coordinators::{Intent, Origin};
use crate::waiter::Outcome;

/// From this version on, LeaveGroup has a list of members.
const LEAVE_BATCH_VERSION: i16 = 3;
const LEAVE_EPOCH: i32 = -1;
/// How long a Heartbeat waits for its coordinator to load. Far shorter than any session timeout.
const WAIT_FOR_LOAD: Duration = Duration::from_secs(1);
const RECHECK_AFTER: Duration = Duration::from_millis(50);

/// A request that waits for the group's other members, or for its coordinator to load.
#[derive(Debug)]
pub enum Member {
    Joining { member_id: StrBytes },
    Syncing,
    Heartbeat { request: HeartbeatRequest, until: Instant },
}

impl Member {
    pub fn resume(self, cx: &mut Context, outcome: Outcome) -> Progress<Self> {
        match (self, outcome) {
            (Self::Heartbeat { request, until }, _) => heartbeat_once_loaded(cx, request, until),
            (member, Outcome::Replied(reply)) => member.answer(*reply),
            (member, other) => unreachable!("{member:?} does not wait for {other:?}"),
        }
    }

    fn answer(self, reply: Reply) -> Progress<Self> {
        match (self, reply) {
            (_, Reply::Joined(response)) => respond(response),
            (_, Reply::Synced(response)) => respond(response),
            (Self::Joining { member_id }, Reply::Refused(code)) => respond(
                JoinGroupResponse::default().with_member_id(member_id).with_error_code(code.code()),
            ),
            // The Java consumer throws if SyncGroup returns COORDINATOR_LOAD_IN_PROGRESS. So it is
            // told to rejoin instead, and waits for the load in JoinGroup.
            (syncing, Reply::Refused(ErrorCode::CoordinatorLoadInProgress)) => {
                syncing.answer(Reply::Refused(ErrorCode::RebalanceInProgress))
            }
            (_, Reply::Refused(code)) => {
                respond(SyncGroupResponse::default().with_error_code(code.code()))
            }
            (_, Reply::Granted(_) | Reply::GrantedAfterAbort(..) | Reply::Claims(_)) => {
                unreachable!("only a transaction coordinator replies so")
            }
            (_, Reply::SharesSynced(_)) => unreachable!("that reply is for a partition's leader"),
        }
    }
}

pub fn join(
    cx: &mut Context,
    rights: &Rights,
    &Connection { client: host, .. }: &Connection,
    header: &Header,
    request: JoinGroupRequest,
) -> Progress<Member> {
    let joining = Member::Joining { member_id: request.member_id.clone() };
    if let Err(code) = rights.check(Read, Resource::Group(&request.group_id)) {
        return joining.answer(Reply::Refused(code));
    }
    cx.call_deferred(&request.group_id, |groups: &mut Groups, context, ticket| {
        groups.join(context, ticket, client(rights, host, header), header.version, &request);
    });
    Progress::Wait(joining)
}

pub fn sync(cx: &mut Context, rights: &Rights, request: SyncGroupRequest) -> Progress<Member> {
    if let Err(code) = rights.check(Read, Resource::Group(&request.group_id)) {
        return Member::Syncing.answer(Reply::Refused(code));
    }
    cx.call_deferred(&request.group_id, |groups: &mut Groups, context, ticket| {
        groups.sync(context, ticket, &request);
    });
    Progress::Wait(Member::Syncing)
}

pub fn heartbeat(cx: &mut Context, rights: &Rights, request: HeartbeatRequest) -> Progress<Member> {
    if let Err(code) = rights.check(Read, Resource::Group(&request.group_id)) {
        return respond(HeartbeatResponse::default().with_error_code(code.code()));
    }
    heartbeat_once_loaded(cx, request, cx.view.now() + WAIT_FOR_LOAD)
}

/// Clients do not expect COORDINATOR_LOAD_IN_PROGRESS from a Heartbeat. Kafka answers with success,
/// although it cannot know that the member is still in the group. We hold the request until the
/// load has finished, and after `until` tell the client to find its coordinator again.
fn heartbeat_once_loaded(
    cx: &mut Context,
    request: HeartbeatRequest,
    until: Instant,
) -> Progress<Member> {
    let result =
        cx.call_coordinator(0, &request.group_id, Intent::Read, |it: &mut Groups, context| {
            it.heartbeat(context, &request)
        });
    let code = match result {
        Err(ErrorCode::CoordinatorLoadInProgress) if cx.waits() == 0 && cx.view.now() < until => {
            cx.sleep(0, RECHECK_AFTER);
            return Progress::Wait(Member::Heartbeat { request, until });
        }
        Err(ErrorCode::CoordinatorLoadInProgress) => ErrorCode::CoordinatorNotAvailable.code(),
        result => code_of(&result),
    };
    respond(HeartbeatResponse::default().with_error_code(code))
}

pub fn leave(
    cx: &mut Context,
    rights: &Rights,
    version: i16,
    request: LeaveGroupRequest,
) -> LeaveGroupResponse {
    let listed = request.members.iter();
    let mut leavers: Vec<_> =
        listed.map(|it| (it.member_id.as_str(), it.group_instance_id.as_deref())).collect();
    if version < LEAVE_BATCH_VERSION {
        leavers.push((&request.member_id, None));
    }
    let remark = request.members.first().and_then(|it| it.reason.as_deref());
    let group = &request.group_id;
    let results = rights.check(Read, Resource::Group(group)).and_then(|()| {
        let results =
            cx.call_coordinator(0, group, Intent::Write, |groups: &mut Groups, context| {
                groups.leave(context, group, &leavers, remark)
            });
        if let [(member, None)] = leavers[..] {
            pass_on_leave(cx, group, member, results.is_ok());
        }
        results
    });
    let response = LeaveGroupResponse::default();
    match results {
        Err(code) => refuse_leave(code),
        Ok(only) if version < LEAVE_BATCH_VERSION => response.with_error_code(code_of(&only[0])),
        Ok(results) => {
            let members = request.members.into_iter().zip(results).map(|(member, result)| {
                MemberResponse::default()
                    .with_member_id(member.member_id)
                    .with_group_instance_id(member.group_instance_id)
                    .with_error_code(code_of(&result))
            });
            response.with_members(members.collect())
        }
    }
}

/// Clients ask only one coordinator to leave. If that is no longer theirs, their partitions would have no reader
/// for a whole session.
fn pass_on_leave(cx: &mut Context, group: &str, member: &str, is_taken: bool) {
    let taken_in =
        cx.coordinating::<Groups>(group).filter(|_| is_taken).map(|it| it.leader.epoch());
    let hint = Hint::Left { group: group.into(), member: member.into() };
    cx.hint(hint, taken_in.map_or(Origin::Refused, Origin::TakenIn));
}

pub fn refuse_leave(code: ErrorCode) -> LeaveGroupResponse {
    LeaveGroupResponse::default().with_error_code(code.code())
}

pub fn consumer_heartbeat(
    cx: &mut Context,
    rights: &Rights,
    &Connection { client: host, .. }: &Connection,
    header: &Header,
    request: ConsumerGroupHeartbeatRequest,
) -> ConsumerGroupHeartbeatResponse {
    let beat = Beat {
        group: &request.group_id,
        member: &request.member_id,
        epoch: request.member_epoch,
        topics: &request.subscribed_topic_names,
    };
    let result = beat.pass_on(cx, rights, |groups, context| {
        groups.consumer_heartbeat(context, client(rights, host, header), header.version, &request)
    });
    result.unwrap_or_else(|(code, message)| refuse_heartbeat(code, message))
}

/// What a ConsumerGroupHeartbeat and a ShareGroupHeartbeat have in common.
pub struct Beat<'a> {
    pub group: &'a str,
    pub member: &'a str,
    pub epoch: i32,
    pub topics: &'a Option<Vec<TopicName>>,
}

impl Beat<'_> {
    /// Lets the coordinator `act`, if the client may. Fails with an error code and its message.
    pub fn pass_on<T>(
        self,
        cx: &mut Context,
        rights: &Rights,
        act: impl FnOnce(&mut Groups, &mut ShardContext) -> Result<T, Rejection>,
    ) -> Result<T, (i16, Option<StrBytes>)> {
        let mut topics = self.topics.iter().flatten();
        (rights.demand(Read, Resource::Group(self.group)))
            .and_then(|()| topics.try_for_each(|it| rights.demand(Describe, Resource::Topic(it))))
            .map_err(|why| (why.code, Some(text(why.message))))?;
        let joins_or_leaves = self.epoch <= 0;
        let intent = if joins_or_leaves { Intent::Write } else { Intent::Read };
        let result = cx.call_coordinator(0, self.group, intent, |it, context| Ok(act(it, context)));
        if self.epoch == LEAVE_EPOCH {
            pass_on_leave(cx, self.group, self.member, result.is_ok());
        }
        (result.map_err(|code| (code.code(), None))?)
            .map_err(|Rejection { code, message }| (code.code(), Some(wire::message(message))))
    }
}

pub fn refuse_heartbeat(code: i16, message: Option<StrBytes>) -> ConsumerGroupHeartbeatResponse {
    ConsumerGroupHeartbeatResponse::default().with_error_code(code).with_error_message(message)
}

pub fn client(rights: &Rights, host: IpAddr, header: &Header) -> Client {
    let user = user_of(rights);
    Client { id: header.client_id.as_deref().unwrap_or_default().into(), host, user }
}
