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

use super::controller::{self, Checked, NO_TIMEOUT};
use crate::requests::wire::by_topic;
use crate::{Broker, RequestId};

pub fn handle(broker: &mut Broker, id: RequestId, request: AlterReplicaLogDirsRequest) {
    let permitted = broker.rights(id).demand(Alter, Resource::Cluster);
    controller::with_fresh_metadata(broker, move |broker, freshness| {
        let (mut asked, mut operations) = (Vec::new(), Vec::new());
        for dir in &request.dirs {
            for topic in &dir.topics {
                for &index in &topic.partitions {
                    asked.push((topic.name.0.clone(), index));
                    let operation = |()| operation(broker, &dir.path, &topic.name, index);
                    operations.push(freshness.qualify(permitted.clone().and_then(operation)));
                }
            }
        }
        controller::operate(broker, operations, NO_TIMEOUT, move |broker, results| {
            let rows = asked.into_iter().zip(results).map(|((topic, index), result)| {
                let row = AlterReplicaLogDirPartitionResult::default().with_partition_index(index);
                (topic, row.with_error_code(controller::on_the_wire(&result).0))
            });
            let topics = by_topic(rows).map(|(name, rows)| {
                let topic = AlterReplicaLogDirTopicResult::default();
                topic.with_topic_name(TopicName(name)).with_partitions(rows)
            });
            broker
                .respond(id, AlterReplicaLogDirsResponse::default().with_results(topics.collect()));
        });
    });
}

fn operation(broker: &Broker, path: &str, topic: &StrBytes, index: i32) -> Checked<Operation> {
    let is_named = |own: &str| own.trim_end_matches('/') == path.trim_end_matches('/');
    let (_, report) = (broker.disks.by_path().find(|(own, _)| is_named(own)))
        .ok_or_else(|| Rejection::new(ErrorCode::LogDirNotFound, "there is no such disk"))?;
    let report = (report.filter(|report| report.state != DiskState::Failed))
        .ok_or_else(|| Rejection::new(ErrorCode::KafkaStorageError, "the disk has failed"))?;
    let partition = controller::partition_id(broker, topic, index)?;
    Ok(Operation::MoveToDisk {
        partition,
        to: Place { broker: broker.config.id, disk: report.disk },
    })
}
