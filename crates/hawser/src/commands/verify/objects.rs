//! Has a partition's leader read each of its objects from the object store, and check it.

use std::time::Duration;

use anyhow::Result;
use hawser_model::{Offset, TopicId};
use hawser_node::api::{self, CheckedObjects};
use hawser_protocol::kafka::messages::metadata_response::MetadataResponsePartition;

use super::{RETRY_AFTER, TRIES};
use crate::remote::{Brokers, Target};

const PATIENCE: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct Objects {
    pub count: u64,
    pub bytes: u64,
    pub damage: Vec<String>,
    /// The replicas need not have the records before this offset.
    pub local_start: Offset,
}

/// Objects that are uploaded meanwhile are left out.
pub fn check(
    target: &Target,
    brokers: &mut Brokers,
    topic: TopicId,
    partition: &MetadataResponsePartition,
) -> Result<Objects> {
    let port = brokers.http_port(partition.leader_id).or_else(|_| target.any_http_port())?;
    let (mut objects, mut next, mut end) = (Objects::default(), Offset::ZERO, Offset::MAX);
    while next < end {
        let path = api::filled(api::CHECKED_OBJECTS, &[&topic, &partition.partition_index, &next]);
        let ask = || target.get::<Option<CheckedObjects>>(&port, &path, PATIENCE);
        let mut outcome = ask();
        for _ in 1..TRIES {
            // Retention may have just deleted it, or a bit may have flipped on the way.
            if !outcome.as_ref().is_ok_and(|it| it.iter().all(|it| it.damage.is_empty())) {
                std::thread::sleep(if objects.damage.is_empty() {
                    RETRY_AFTER
                } else {
                    Duration::ZERO
                });
                outcome = ask();
            }
        }
        let Some(checked) = outcome? else { break };
        (next, end) = (checked.end, end.min(checked.uploaded_end));
        objects.count += checked.count;
        objects.bytes += checked.bytes;
        objects.damage.extend(checked.damage);
        objects.local_start = checked.local_start;
    }
    Ok(objects)
}
