//! DescribeLogDirs: this broker's disks, and the copies on each.

use std::collections::BTreeSet;

use hawser_access::Operation::Describe;
use hawser_access::Resource;
use hawser_model::metadata::{DiskState, Standing};
use hawser_model::{CopyId, PartitionId};
use hawser_protocol::kafka::messages::describe_log_dirs_response::{
    DescribeLogDirsPartition, DescribeLogDirsResult, DescribeLogDirsTopic,
};
use hawser_protocol::kafka::messages::{
    DescribeLogDirsRequest, DescribeLogDirsResponse, TopicName,
};
use hawser_protocol::kafka::{ErrorCode, StrBytes};
use hawser_protocol::peer::control::DiskReport;

use super::controller;
use crate::requests::wire::{by_topic, text};
use crate::{Broker, RequestId};

/// `None` asks for all.
type Asked = Option<BTreeSet<PartitionId>>;

pub fn handle(broker: &mut Broker, id: RequestId, request: DescribeLogDirsRequest) {
    if let Err(code) = broker.rights(id).check(Describe, Resource::Cluster) {
        return broker.respond(id, DescribeLogDirsResponse::default().with_error_code(code.code()));
    }
    let asked: Asked = request.topics.map(|topics| {
        let named =
            topics.iter().flat_map(|it| it.partitions.iter().map(move |&index| (it, index)));
        named
            .filter_map(|(it, index)| controller::partition_id(broker, &it.topic, index).ok())
            .collect()
    });
    let disks = broker.disks.by_path().map(|(path, report)| {
        let row = match report.filter(|report| report.state != DiskState::Failed) {
            Some(report) => describe_disk(broker, report, &asked),
            None => DescribeLogDirsResult::default()
                .with_error_code(ErrorCode::KafkaStorageError.code()),
        };
        row.with_log_dir(text(path))
    });
    broker.respond(id, DescribeLogDirsResponse::default().with_results(disks.collect()));
}

fn describe_disk(broker: &Broker, report: DiskReport, asked: &Asked) -> DescribeLogDirsResult {
    let slot = broker.disks.working(report.disk);
    let mut copies = slot.map(|slot| broker.copies.on_disk(slot)).unwrap_or_default();
    copies.retain(|(id, _)| asked.as_ref().is_none_or(|asked| asked.contains(id)));
    copies.sort_unstable();
    let rows = copies.into_iter().filter_map(|(id, copy)| describe_copy(broker, id, copy));
    let topics = by_topic(rows).map(|(name, rows)| {
        DescribeLogDirsTopic::default().with_name(TopicName(name)).with_partitions(rows)
    });
    DescribeLogDirsResult::default()
        .with_topics(topics.collect())
        .with_total_bytes(report.total_bytes as i64)
        .with_usable_bytes(report.free_bytes as i64)
}

fn describe_copy(
    broker: &Broker,
    id: PartitionId,
    copy: CopyId,
) -> Option<(StrBytes, DescribeLogDirsPartition)> {
    let (topic, partition) = (broker.cluster.topic(id.topic)?, broker.cluster.partition(id)?);
    let held = broker.copies.get(copy)?;
    // Of two copies here, Kafka calls the one that will stay the future one.
    let here = partition.members.iter().filter(|member| member.node == broker.config.id);
    let staying = |it: CopyId| partition.moving.as_ref().is_some_and(|to| to.target.contains(&it));
    let is_future = here.count() > 1 && staying(copy);
    let lacking: u64 = held.replica.log.gaps().iter().map(|gap| gap.end - gap.start).sum();
    let is_in_sync = partition.member(copy)?.standing == Standing::InSync;
    let row = DescribeLogDirsPartition::default()
        .with_partition_index(id.index as i32)
        .with_partition_size(held.bytes as i64)
        .with_offset_lag(if is_in_sync { 0 } else { lacking as i64 })
        .with_is_future_key(is_future);
    Some((text(&topic.name), row))
}
