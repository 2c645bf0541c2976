//! The records of `__consumer_offsets` and `__transaction_state`.

use std::time::Duration;

use bytes::Bytes;
use hawser_coordinator::{Context, Entry, Groups, Machine, Output, Record, Settings, Transactions};
use hawser_model::metadata::{Cluster, Topic};
use hawser_model::{ClusterNow, LeaderEpoch, ProducerId};
use hawser_protocol::kafka::messages::FetchRequest;
use hawser_protocol::kafka::messages::fetch_request::{FetchPartition, FetchTopic};
use hawser_protocol::kafka::{Request, Response, StrBytes};

use crate::{MIB, Target, conversation, join, requests, split};

/// Each record's key, value and extras in turn. An empty part is an absent one.
pub const COORDINATOR_RECORDS: Target = Target {
    name: "coordinator-records",
    run: |input| _ = (take_over::<Groups>(input), take_over::<Transactions>(input)),
    seeds,
    max_heap_bytes: 16 * MIB,
};

/// Replays a log as a new coordinator does, and lets its timers expire. `None` if it is unreadable.
fn take_over<M: Machine>(input: &[u8]) -> Option<()> {
    let mut machine = M::default();
    let present = |part: &[u8]| (!part.is_empty()).then(|| Bytes::copy_from_slice(part));
    for &[key, value, extras] in split(input).as_chunks().0 {
        let record = Record {
            key: present(key)?,
            value: present(value),
            extras: present(extras),
            wall_lead_ms: 0,
        };
        machine.replay(&Entry::Records(vec![record])).ok()?;
    }
    let mut context = Context {
        now: ClusterNow::default(),
        epoch: LeaderEpoch::new(1),
        settings: &Settings::default(),
        cluster: &Cluster::default(),
        new_producer_id: &mut || ProducerId::new(1),
        out: &mut Output::default(),
        workload: &mut Default::default(),
        user: None,
    };
    machine.resume(&mut context);
    for _ in 0..3 {
        context.now.instant = context.now.instant + Duration::from_secs(3600);
        machine.wake(&mut context);
    }
    context.out.entries.iter().for_each(|entry| drop(entry.to_batch(Default::default())));
    Some(())
}

/// What real coordinators have written after each beginning of each conversation.
fn seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for parts in conversation::conversations() {
        for length in 1..=parts.len() {
            let logs =
                [Topic::GROUPS, Topic::TRANSACTIONS].map(|it| log_after(&parts[..length], it));
            seeds.extend(logs.into_iter().filter(|log| !log.is_empty()));
        }
    }
    seeds
}

fn log_after(conversation: &[Vec<u8>], topic: &'static str) -> Vec<u8> {
    let partitions = vec![FetchPartition::default().with_partition_max_bytes(i32::MAX)];
    let topic = FetchTopic::default().with_topic(StrBytes::from(topic).into());
    let fetch = FetchRequest::default().with_topics(vec![topic.with_partitions(partitions)]);
    let mut cluster = conversation::serve(&join(conversation)).expect("it has requests");
    cluster
        .request(Request::decode(requests::frame(&fetch, 12).into()).expect("it is well formed"));
    let Some(Response::Fetch(response)) = cluster.responses.pop() else { unreachable!() };

    let mut parts = Vec::new();
    for batch in response.partitions.iter().flat_map(|it| &it.result).flat_map(|it| &it.batches) {
        if let Ok(Entry::Records(records)) = Entry::from_batch(batch) {
            let fields = records.into_iter().flat_map(|it| [Some(it.key), it.value, it.extras]);
            parts.extend(fields.map(|field| field.unwrap_or_default().to_vec()));
        }
    }
    join(&parts)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_coordinator_reads_some_of_the_seeds() {
        assert!(seeds().iter().any(|seed| take_over::<Groups>(seed).is_some()));
        assert!(seeds().iter().any(|seed| take_over::<Transactions>(seed).is_some()));
    }
}
