//! Finds out how long a record has been in its log, for the lag of groups in seconds. Nothing here
//! affects the broker's behaviour.

use std::time::Duration;

use hawser_model::{Offset, PartitionId};
use hawser_protocol::batch::{BatchHeader, Kind};
use hawser_storage::Priority;

use crate::disks::Query;
use crate::env::Env;
use crate::event::Effect;
use crate::replica_manager::ReplicaManager;
use crate::waiter::{Outcome, Waiter};

/// How many offsets are searched for a record, past transaction markers.
const SEARCHED_OFFSETS: u64 = 32;

pub fn ask(env: &mut Env, replicas: &mut ReplicaManager, id: u64, place: (PartitionId, Offset)) {
    let (view, (partition, offset)) = (env.view, place);
    let leading =
        view.cluster.partition(partition).map(|it| replicas.replicas().leading(view.config.id, it));
    let (Some(Ok(leading)), Some(topic)) = (leading, view.cluster.topic(partition.topic)) else {
        return env.out.push(Effect::Age { id, age: None });
    };
    let (log, replica_id) = (leading.log, leading.hosted.replica.id);
    let start = offset.max(log.earliest()).min(log.committed());
    // Compaction leaves holes of any length. The disk bounds what it reads of a range.
    let searched = if topic.ever_compacted { u64::MAX } else { SEARCHED_OFFSETS };
    let end = Offset::new(start.get().saturating_add(searched)).min(log.committed());
    let waiter = Waiter::Age { id, is_last: end == log.committed() };
    let in_memory = log.in_memory(start..end).map(|mut all| all.find(|it| has_records(&it.header)));
    match in_memory.map(|found| Vec::from_iter(found.map(|it| it.header))) {
        None if start < end => {
            replicas.read(env, replica_id, start..end, Query::Headers(Priority::Bulk), waiter)
        }
        headers => {
            let found = hawser_storage::Headers { headers: headers.unwrap_or_default(), end };
            env.out.wake(waiter, Outcome::ReadHeaders(found))
        }
    }
}

/// `is_last` if the offsets that were read reach the high watermark. A consumer that stands before
/// nothing but markers has no lag.
pub fn answer(env: &mut Env, id: u64, is_last: bool, outcome: Outcome) {
    let age = match outcome {
        Outcome::ReadHeaders(found) => match found.headers.iter().find(|it| has_records(it)) {
            Some(first) => Some(env.view.clock.cluster_now().age_of(first.appended_at)),
            None => is_last.then_some(Duration::ZERO),
        },
        _ => None,
    };
    env.out.push(Effect::Age { id, age });
}

fn has_records(header: &BatchHeader) -> bool {
    !matches!(header.contents.kind, Kind::Marker { .. })
}
