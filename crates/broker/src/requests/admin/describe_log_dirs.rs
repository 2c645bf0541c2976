//! DescribeLogDirs: this broker's disks, and the replicas on each.

use std::collections::BTreeSet;

use hawser_access::Operation::Describe;
use hawser_access::{Resource, Rights};
use hawser_model::metadata::{DiskState, ReplicaState};
use hawser_model::{PartitionId, ReplicaId};
use hawser_protocol::kafka::messages::describe_log_dirs_response::{
    DescribeLogDirsPartition, DescribeLogDirsResult, DescribeLogDirsTopic,
};
use hawser_protocol::kafka::messages::{
    DescribeLogDirsRequest, DescribeLogDirsResponse, TopicName,
};
use hawser_protocol::kafka::{ErrorCode, StrBytes};
use hawser_protocol::peer::control::DiskReport;

use super::controller;
use crate::requests::context::Context;
use crate::requests::wire::{by_topic, text};

/// The partitions that the request names. `None` means all partitions.
type Asked = Option<BTreeSet<PartitionId>>;

/// From this version on, the answer says which disks take no new replicas.
const CORDON_VERSION: i16 = 5;

/// Needs no controller, since it is wanted most while none answers.
pub fn handle(
    cx: &Context,
    rights: &Rights,
    version: i16,
    request: &DescribeLogDirsRequest,
) -> DescribeLogDirsResponse {
    if let Err(code) = rights.check(Describe, Resource::Cluster) {
        return DescribeLogDirsResponse::default().with_error_code(code.code());
    }
    let asked: Asked = request.topics.as_ref().map(|topics| {
        let named =
            topics.iter().flat_map(|it| it.partitions.iter().map(move |&index| (it, index)));
        named
            .filter_map(|(it, index)| controller::partition_id(cx.view, &it.topic, index).ok())
            .collect()
    });
    let disks = cx.disks().all().map(|disk| {
        let row = match disk.report().filter(|report| report.state != DiskState::Failed) {
            Some(report) => describe_disk(cx, report, &asked),
            None => DescribeLogDirsResult::default()
                .with_error_code(ErrorCode::KafkaStorageError.code()),
        };
        let drains = |disk| cx.view.cluster.intents().is_drained(cx.view.config.id, disk);
        let is_cordoned = drains(None) || drains(disk.report().map(|it| it.disk));
        row.with_log_dir(text(disk.path()))
            .with_is_cordoned(is_cordoned && version >= CORDON_VERSION)
    });
    DescribeLogDirsResponse::default().with_results(disks.collect())
}

fn describe_disk(cx: &Context, report: DiskReport, asked: &Asked) -> DescribeLogDirsResult {
    let slot = cx.disks().slot_of(report.disk);
    let mut replicas = slot.map(|slot| cx.replicas().on_disk(slot)).unwrap_or_default();
    replicas.retain(|(id, _)| asked.as_ref().is_none_or(|asked| asked.contains(id)));
    replicas.sort_unstable();
    let rows =
        replicas.into_iter().filter_map(|(id, replica_id)| describe_replica(cx, id, replica_id));
    let topics = by_topic(rows).map(|(name, rows)| {
        DescribeLogDirsTopic::default().with_name(TopicName(name)).with_partitions(rows)
    });
    DescribeLogDirsResult::default()
        .with_topics(topics.collect())
        .with_total_bytes(report.total_bytes as i64)
        .with_usable_bytes(report.free_bytes as i64)
}

fn describe_replica(
    cx: &Context,
    id: PartitionId,
    replica_id: ReplicaId,
) -> Option<(StrBytes, DescribeLogDirsPartition)> {
    let (topic, partition) = (cx.view.cluster.topic(id.topic)?, cx.view.cluster.partition(id)?);
    let hosted = cx.replicas().get(replica_id)?;
    // During a move between two of this broker's disks, Kafka calls the destination the future
    // replica.
    let here = partition.replicas.iter().filter(|replica| replica.node == cx.view.config.id);
    let staying =
        |it: ReplicaId| partition.moving.as_ref().is_some_and(|to| to.target.contains(&it));
    let is_future = here.count() > 1 && staying(replica_id);
    let lacking: u64 = hosted.replica.log.gaps().iter().map(|gap| gap.end - gap.start).sum();
    let is_in_sync = partition.replica(replica_id)?.state == ReplicaState::InSync;
    let row = DescribeLogDirsPartition::default()
        .with_partition_index(id.index as i32)
        .with_partition_size(hosted.bytes as i64)
        .with_offset_lag(if is_in_sync { 0 } else { lacking as i64 })
        .with_is_future_key(is_future);
    Some((text(&topic.name), row))
}
