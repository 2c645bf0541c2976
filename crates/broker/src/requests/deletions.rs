//! The answer to a DeleteRecords, DeleteGroups or OffsetDelete whose client may have given it up.

use hawser_protocol::kafka::messages::delete_groups_response::DeletableGroupResult;
use hawser_protocol::kafka::messages::delete_records_response::{
    DeleteRecordsPartitionResult, DeleteRecordsTopicResult,
};
use hawser_protocol::kafka::messages::{DeleteGroupsResponse, DeleteRecordsResponse};
use hawser_protocol::kafka::{ErrorCode, RequestBody, Response};

use super::group_admin::refuse_offset_delete;
use crate::coordinators::REPEAT;

/// Has an error that a client retries or shows, if it still waits.
pub fn refusal(deletion: RequestBody) -> Response {
    match deletion {
        RequestBody::DeleteRecords(request) => {
            let topics = request.topics.into_iter().map(|topic| {
                let rows = topic.partitions.iter().map(|it| {
                    DeleteRecordsPartitionResult::default()
                        .with_partition_index(it.partition_index)
                        .with_low_watermark(-1)
                        .with_error_code(ErrorCode::RequestTimedOut.code())
                });
                let result = DeleteRecordsTopicResult::default().with_partitions(rows.collect());
                result.with_name(topic.name)
            });
            DeleteRecordsResponse::default().with_topics(topics.collect()).into()
        }
        RequestBody::DeleteGroups(request) => {
            let refused = DeletableGroupResult::default().with_error_code(REPEAT.code());
            let rows = request.groups_names.into_iter().map(|it| refused.clone().with_group_id(it));
            DeleteGroupsResponse::default().with_results(rows.collect()).into()
        }
        RequestBody::OffsetDelete(_) => refuse_offset_delete(REPEAT).into(),
        _ => unreachable!("no other request is a deletion"),
    }
}
