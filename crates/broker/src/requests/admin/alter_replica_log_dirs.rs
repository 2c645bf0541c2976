//! AlterReplicaLogDirs: moves replicas between this broker's disks.

use hawser_access::Operation::Alter;
use hawser_access::Resource;
use hawser_model::metadata::DiskState;
use hawser_protocol::kafka::messages::alter_replica_log_dirs_response::{
    AlterReplicaLogDirPartitionResult, AlterReplicaLogDirTopicResult,
};
use hawser_protocol::kafka::messages::{
    AlterReplicaLogDirsRequest, AlterReplicaLogDirsResponse, TopicName,
};
use hawser_protocol::kafka::{ErrorCode, StrBytes};
use hawser_protocol::peer::admin::{Operation, Place, Rejection};

use super::controller::{self, Admin, Checked, NO_TIMEOUT};
use crate::requests::wire::by_topic;

pub fn handle(
    admin: &mut Admin,
    request: &AlterReplicaLogDirsRequest,
) -> Option<AlterReplicaLogDirsResponse> {
    let permitted = admin.rights.demand(Alter, Resource::Cluster);
    let freshness = admin.refresh_metadata()?;
    let (mut asked, mut operations) = (Vec::new(), Vec::new());
    for dir in &request.dirs {
        for topic in &dir.topics {
            for &index in &topic.partitions {
                asked.push((topic.name.0.clone(), index));
                let operation = |()| operation(admin, &dir.path, &topic.name, index);
                operations.push(freshness.qualify(permitted.clone().and_then(operation)));
            }
        }
    }
    let results = admin.operate(operations, NO_TIMEOUT)?;
    let rows = asked.into_iter().zip(results).map(|((topic, index), result)| {
        let row = AlterReplicaLogDirPartitionResult::default().with_partition_index(index);
        (topic, row.with_error_code(controller::on_the_wire(&result).0))
    });
    let topics = by_topic(rows).map(|(name, rows)| {
        let topic = AlterReplicaLogDirTopicResult::default();
        topic.with_topic_name(TopicName(name)).with_partitions(rows)
    });
    Some(AlterReplicaLogDirsResponse::default().with_results(topics.collect()))
}

fn operation(admin: &Admin, path: &str, topic: &StrBytes, index: i32) -> Checked<Operation> {
    let is_named = |own: &str| own.trim_end_matches('/') == path.trim_end_matches('/');
    let disk = (admin.disks().all().find(|disk| is_named(disk.path())))
        .ok_or_else(|| Rejection::new(ErrorCode::LogDirNotFound, "there is no such disk"))?;
    let report = (disk.report().filter(|report| report.state != DiskState::Failed))
        .ok_or_else(|| Rejection::new(ErrorCode::KafkaStorageError, "the disk has failed"))?;
    let partition = controller::partition_id(admin.view, topic, index)?;
    Ok(Operation::MoveToDisk {
        partition,
        to: Place { broker: admin.view.config.id, disk: report.disk },
    })
}
