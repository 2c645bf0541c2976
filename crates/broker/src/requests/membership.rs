//! JoinGroup, SyncGroup, Heartbeat and LeaveGroup, and ConsumerGroupHeartbeat which replaces them.

use std::net::Ipv4Addr;
use std::time::Duration;

use hawser_access::Operation::{Describe, Read};
use hawser_access::Resource;
use hawser_coordinator::groups::{Client, Rejection};
use hawser_coordinator::{Groups, Reply};
use hawser_model::Instant;
use hawser_protocol::kafka::messages::leave_group_response::MemberResponse;
use hawser_protocol::kafka::messages::{
    ConsumerGroupHeartbeatRequest, ConsumerGroupHeartbeatResponse, HeartbeatRequest,
    HeartbeatResponse, JoinGroupRequest, JoinGroupResponse, LeaveGroupRequest, LeaveGroupResponse,
    SyncGroupRequest, SyncGroupResponse,
};
use hawser_protocol::kafka::{ErrorCode, Header, Response};

use super::wire::{code_of, text};
use crate::coordinators::Intent;
use crate::{Broker, RequestId};

/// From this version on, LeaveGroup has a list of members.
const LEAVE_BATCH_VERSION: i16 = 3;
/// How long a Heartbeat waits for its coordinator to load. Far shorter than any session timeout.
const WAIT_FOR_LOAD: Duration = Duration::from_secs(1);
const RECHECK_AFTER: Duration = Duration::from_millis(50);

pub fn join(broker: &mut Broker, id: RequestId, header: &Header, request: JoinGroupRequest) {
    let (client, member) = (client(broker, id, header), request.member_id.clone());
    let refusal = |code| JoinGroupResponse::default().with_member_id(member).with_error_code(code);
    if let Err(code) = authorize_member(broker, id, &request.group_id) {
        return broker.respond(id, refusal(code.code()));
    }
    broker.call_coordinator_deferred(
        &request.group_id,
        |groups: &mut Groups, context, ticket| {
            groups.join(context, ticket, client, header.version, &request);
        },
        move |broker, reply| broker.respond(id, response(reply, refusal)),
    );
}

pub fn sync(broker: &mut Broker, id: RequestId, request: SyncGroupRequest) {
    let refusal = |code| SyncGroupResponse::default().with_error_code(code);
    if let Err(code) = authorize_member(broker, id, &request.group_id) {
        return broker.respond(id, refusal(code.code()));
    }
    broker.call_coordinator_deferred(
        &request.group_id,
        |groups: &mut Groups, context, ticket| groups.sync(context, ticket, &request),
        move |broker, reply| broker.respond(id, response(fit_for_sync(reply), refusal)),
    );
}

/// The Java consumer throws if SyncGroup returns COORDINATOR_LOAD_IN_PROGRESS. So it is told to
/// rejoin instead, and waits for the load in JoinGroup.
fn fit_for_sync(reply: Reply) -> Reply {
    match reply {
        Reply::Refused(ErrorCode::CoordinatorLoadInProgress) => {
            Reply::Refused(ErrorCode::RebalanceInProgress)
        }
        other => other,
    }
}

fn authorize_member(broker: &Broker, id: RequestId, group: &str) -> Result<(), ErrorCode> {
    broker.rights(id).check(Read, Resource::Group(group))
}

fn response<R: Into<Response>>(reply: Reply, refusal: impl FnOnce(i16) -> R) -> Response {
    match reply {
        Reply::Joined(response) => response.into(),
        Reply::Synced(response) => response.into(),
        Reply::Refused(code) => refusal(code.code()).into(),
        Reply::Granted(_) => unreachable!("only a transaction coordinator gives that reply"),
    }
}

pub fn heartbeat(broker: &mut Broker, id: RequestId, request: HeartbeatRequest) {
    if let Err(code) = authorize_member(broker, id, &request.group_id) {
        return broker.respond(id, HeartbeatResponse::default().with_error_code(code.code()));
    }
    let until = broker.clock.now() + WAIT_FOR_LOAD;
    heartbeat_once_loaded(broker, id, request, until);
}

/// Clients do not expect COORDINATOR_LOAD_IN_PROGRESS from a Heartbeat. Kafka answers with success,
/// although it cannot know that the member is still in the group. We hold the request until the
/// load has finished, and after `until` tell the client to find its coordinator again.
fn heartbeat_once_loaded(
    broker: &mut Broker,
    id: RequestId,
    request: HeartbeatRequest,
    until: Instant,
) {
    let now = broker.clock.now();
    let shard = broker.shard_for::<Groups>(&request.group_id, Intent::Read);
    if shard == Err(ErrorCode::CoordinatorLoadInProgress) && now < until {
        let again = move |broker: &mut Broker| heartbeat_once_loaded(broker, id, request, until);
        broker.timers.set(now + RECHECK_AFTER, again);
        return;
    }
    broker.call_coordinator(
        &request.group_id,
        Intent::Read,
        |groups: &mut Groups, context| groups.heartbeat(context, &request),
        move |broker, result| {
            let result = result.map_err(|code| match code {
                ErrorCode::CoordinatorLoadInProgress => ErrorCode::CoordinatorNotAvailable,
                other => other,
            });
            broker.respond(id, HeartbeatResponse::default().with_error_code(code_of(&result)));
        },
    );
}

pub fn leave(broker: &mut Broker, id: RequestId, version: i16, request: LeaveGroupRequest) {
    if let Err(code) = authorize_member(broker, id, &request.group_id) {
        return broker.respond(id, LeaveGroupResponse::default().with_error_code(code.code()));
    }
    let listed = request.members.iter();
    let mut leavers: Vec<_> =
        listed.map(|it| (it.member_id.as_str(), it.group_instance_id.as_deref())).collect();
    if version < LEAVE_BATCH_VERSION {
        leavers.push((&request.member_id, None));
    }
    let listed = request.members.clone();
    broker.call_coordinator(
        &request.group_id,
        Intent::Write,
        |groups: &mut Groups, context| groups.leave(context, &request.group_id, &leavers),
        move |broker, results| {
            let response = LeaveGroupResponse::default();
            let response = match results {
                Err(code) => response.with_error_code(code.code()),
                Ok(only) if version < LEAVE_BATCH_VERSION => {
                    response.with_error_code(code_of(&only[0]))
                }
                Ok(results) => {
                    let members = listed.into_iter().zip(results).map(|(member, result)| {
                        MemberResponse::default()
                            .with_member_id(member.member_id)
                            .with_group_instance_id(member.group_instance_id)
                            .with_error_code(code_of(&result))
                    });
                    response.with_members(members.collect())
                }
            };
            broker.respond(id, response);
        },
    );
}

pub fn consumer_heartbeat(
    broker: &mut Broker,
    id: RequestId,
    header: &Header,
    request: ConsumerGroupHeartbeatRequest,
) {
    let rights = broker.rights(id);
    let mut topics = request.subscribed_topic_names.iter().flatten();
    let permitted = (rights.demand(Read, Resource::Group(&request.group_id)))
        .and_then(|()| topics.try_for_each(|name| rights.demand(Describe, Resource::Topic(name))));
    if let Err(why) = permitted {
        let refusal = ConsumerGroupHeartbeatResponse::default().with_error_code(why.code);
        return broker.respond(id, refusal.with_error_message(Some(text(why.message))));
    }
    let client = client(broker, id, header);
    let joins_or_leaves = request.member_epoch <= 0;
    broker.call_coordinator(
        &request.group_id,
        if joins_or_leaves { Intent::Write } else { Intent::Read },
        |groups: &mut Groups, context| {
            Ok(groups.consumer_heartbeat(context, client, header.version, &request))
        },
        move |broker, result| {
            let refusal = ConsumerGroupHeartbeatResponse::default();
            let response = match result {
                Ok(Ok(response)) => response,
                Ok(Err(Rejection { code, message })) => {
                    refusal.with_error_code(code.code()).with_error_message(Some(text(message)))
                }
                Err(code) => refusal.with_error_code(code.code()),
            };
            broker.respond(id, response);
        },
    );
}

fn client(broker: &Broker, id: RequestId, header: &Header) -> Client {
    let connection = broker.connections.get(id.connection);
    Client {
        id: header.client_id.as_deref().unwrap_or_default().into(),
        host: connection.map_or(Ipv4Addr::UNSPECIFIED.into(), |connection| connection.client),
        user: broker.rights(id).user_and_host().map(|(user, _)| user.clone()),
    }
}
