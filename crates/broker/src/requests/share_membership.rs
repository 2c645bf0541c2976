//! ShareGroupHeartbeat and ShareGroupDescribe.

use hawser_access::Operation::Describe;
use hawser_access::{Resource, Rights};
use hawser_coordinator::{Context as ShardContext, Groups};
use hawser_protocol::kafka::messages::share_group_describe_response::DescribedGroup;
use hawser_protocol::kafka::messages::{
    ShareGroupDescribeRequest, ShareGroupDescribeResponse, ShareGroupHeartbeatRequest,
    ShareGroupHeartbeatResponse,
};
use hawser_protocol::kafka::{ErrorCode, Header, StrBytes};

use super::connections::Connection;
use super::context::Context;
use super::group_admin::{explain, for_each_group};
use super::membership::{Beat, client};

pub fn heartbeat(
    cx: &mut Context,
    rights: &Rights,
    &Connection { client: host, .. }: &Connection,
    header: &Header,
    request: ShareGroupHeartbeatRequest,
) -> ShareGroupHeartbeatResponse {
    let beat = Beat {
        group: &request.group_id,
        member: &request.member_id,
        epoch: request.member_epoch,
        topics: &request.subscribed_topic_names,
    };
    let result = beat.pass_on(cx, rights, |groups, context| {
        groups.share_heartbeat(context, client(rights, host, header), &request)
    });
    result.unwrap_or_else(|(code, message)| refuse_heartbeat(code, message))
}

pub fn refuse_heartbeat(code: i16, message: Option<StrBytes>) -> ShareGroupHeartbeatResponse {
    ShareGroupHeartbeatResponse::default().with_error_code(code).with_error_message(message)
}

pub fn describe(
    cx: &mut Context,
    rights: &Rights,
    request: ShareGroupDescribeRequest,
) -> ShareGroupDescribeResponse {
    let describe = |groups: &mut Groups, context: &mut ShardContext, group: &str| {
        groups.admit_description(context.workload, group)?;
        let described = groups.describe_share(group, context.cluster);
        let mut described = described.ok_or(ErrorCode::GroupIdNotFound)?;
        for member in &mut described.members {
            member.subscribed_topic_names.retain(|it| rights.allows(Describe, Resource::Topic(it)));
            (member.assignment.topic_partitions.iter())
                .try_for_each(|it| rights.check(Describe, Resource::Topic(&it.topic_name)))?;
        }
        let operations =
            rights.operations(request.include_authorized_operations, Resource::Group(group));
        Ok(described.with_authorized_operations(operations))
    };
    let results = for_each_group(cx, rights, request.group_ids, describe);
    let groups = results.into_iter().map(|(group, described)| {
        let described = described.unwrap_or_else(|code| {
            let refusal = DescribedGroup::default().with_error_code(code.code());
            refusal.with_error_message(explain(code, &group))
        });
        described.with_group_id(group)
    });
    ShareGroupDescribeResponse::default().with_groups(groups.collect())
}

pub fn withdraw(row: &mut DescribedGroup, code: ErrorCode) {
    row.group_id = std::mem::take(row).group_id;
    row.error_code = code.code();
}
