//! WriteTxnMarkers: lets an operator commit or abort a transaction that a loss has left in doubt.
//!
//! Kafka's tools may also abort one that is not. That breaks its atomicity if it is alive, so its
//! producer must have been idle for longer than the maximum transaction timeout.
//!
//! # Invariant
//!
//! One in doubt that has committed elsewhere is aborted only once the metadata keeps it from being shown there.

use std::time::Duration;

use hawser_access::Operation::{Alter, ClusterAction};
use hawser_access::{Resource, Rights};
use hawser_model::metadata::WriteOff;
use hawser_model::{PartitionId, ProducerEpoch, ProducerIdentity};
use hawser_protocol::batch::Outcome;
use hawser_protocol::kafka::messages::write_txn_markers_response::{
    WritableTxnMarkerPartitionResult, WritableTxnMarkerResult, WritableTxnMarkerTopicResult,
};
use hawser_protocol::kafka::messages::{WriteTxnMarkersRequest, WriteTxnMarkersResponse};
use hawser_protocol::kafka::{ErrorCode, TopicRef};
use hawser_protocol::peer::admin::{Operation, Reply, Request};
use hawser_protocol::peer::transaction::Marker;

use super::context::{Context, Progress, respond};
use super::wire::code_of;
use crate::coordinators::{Finding, suspects};
use crate::replicas::Leading;
use crate::waiter;

const CONTROLLER_TIMEOUT: Duration = Duration::from_secs(10);

/// A request that waits for the controller to carry out these operations.
#[derive(Debug)]
pub struct Aborts(WriteTxnMarkersRequest, Vec<Operation>);

struct Plan {
    partition: PartitionId,
    marker: Marker,
    /// What must be done before the marker is appended.
    first: Option<Operation>,
}

pub fn handle(
    cx: &mut Context,
    rights: &Rights,
    request: WriteTxnMarkersRequest,
) -> Progress<Aborts> {
    let permitted = match rights.allows(ClusterAction, Resource::Cluster) {
        true => Ok(()),
        false => rights.check(Alter, Resource::Cluster),
    };
    let mut operations = Vec::new();
    answer(cx, permitted, request.clone(), |_, _, plan| {
        operations.extend(plan.first);
        Ok(())
    });
    if operations.is_empty() {
        return append(cx, permitted, Aborts(request, operations));
    }
    let ask = Request::Operate { operations: operations.clone(), dry_run: false };
    cx.ask(Some(0), ask, CONTROLLER_TIMEOUT);
    Progress::Wait(Aborts(request, operations))
}

impl Aborts {
    pub fn resume(mut self, cx: &mut Context, outcome: waiter::Outcome) -> Progress<Self> {
        let mut results = match outcome {
            waiter::Outcome::Answered(Some(Reply::Plans(results))) => results.into_iter(),
            _ => Default::default(),
        };
        self.1.retain(|_| results.next().is_some_and(|it| it.is_ok()));
        append(cx, Ok(()), self)
    }
}

fn append(
    cx: &mut Context,
    permitted: Result<(), ErrorCode>,
    Aborts(request, done): Aborts,
) -> Progress<Aborts> {
    respond(answer(cx, permitted, request, |cx, place, Plan { partition, marker, first }| {
        if first.is_some_and(|it| !done.contains(&it)) {
            return Err(ErrorCode::RequestTimedOut);
        }
        cx.append_marker(place, partition, marker);
        Ok(())
    }))
}

/// Has `act` carry out the plan of each row, at its place.
fn answer(
    cx: &mut Context,
    permitted: Result<(), ErrorCode>,
    request: WriteTxnMarkersRequest,
    mut act: impl FnMut(&mut Context, usize, Plan) -> Result<(), ErrorCode>,
) -> WriteTxnMarkersResponse {
    let mut places = 0..;
    let markers = request.markers.into_iter().map(|asked| {
        let producer = ProducerIdentity::from_wire(*asked.producer_id, asked.producer_epoch);
        let outcome = if asked.transaction_result { Outcome::Commit } else { Outcome::Abort };
        let producer = permitted.and(producer.ok_or(ErrorCode::InvalidRequest));
        let topics = asked.topics.into_iter().map(|topic| {
            let named = TopicRef::Name(topic.name.0.clone());
            let partitions =
                topic.partition_indexes.iter().zip(&mut places).map(|(&index, place)| {
                    let planned = producer.and_then(|it| plan(cx, it, outcome, &named, index));
                    let begun = planned.and_then(|it| act(cx, place, it));
                    let row =
                        WritableTxnMarkerPartitionResult::default().with_partition_index(index);
                    row.with_error_code(code_of(&begun))
                });
            let result =
                WritableTxnMarkerTopicResult::default().with_partitions(partitions.collect());
            result.with_name(topic.name)
        });
        let result = WritableTxnMarkerResult::default().with_producer_id(asked.producer_id);
        result.with_topics(topics.collect())
    });
    WriteTxnMarkersResponse::default().with_markers(markers.collect())
}

pub fn withdraw(response: &mut WriteTxnMarkersResponse, place: usize, code: ErrorCode) {
    let topics = response.markers.iter_mut().flat_map(|it| &mut it.topics);
    if let Some(row) = topics.flat_map(|it| &mut it.partitions).nth(place) {
        row.error_code = code.code();
    }
}

fn plan(
    cx: &Context,
    producer: ProducerIdentity,
    outcome: Outcome,
    topic: &TopicRef,
    index: i32,
) -> Result<Plan, ErrorCode> {
    let named = cx.view.find(topic, index)?;
    if named.topic.mirrored().is_some() {
        return Err(ErrorCode::PolicyViolation);
    }
    let Leading { leader, log, .. } = cx.leading(named.partition)?;
    let unasked = leader.spans_loss(log, producer.id).then_some(Finding::Unasked);
    let doubt = cx.doubt_about(named.id, producer.id).or(unasked);
    if outcome == Outcome::Commit && doubt.is_none() {
        return Err(ErrorCode::InvalidRequest);
    }
    let known = log.producer(producer.id).filter(|_| log.in_transaction(producer.id));
    let known = known.ok_or(ErrorCode::InvalidTxnState)?;
    if known.epoch != producer.epoch {
        return Err(ErrorCode::InvalidProducerEpoch);
    }
    let longest = cx.view.config.settings.coordinator.max_transaction_timeout;
    let is_idle = cx.view.cluster_now_in(named.id).age_of(log.last_seen(known)) > longest;
    // The marker reuses the last serial, so any marker that a coordinator may yet send is still
    // accepted.
    let serial = known.last_marker().unwrap_or_default();
    let mut first = None;
    let producer = match doubt {
        Some(Finding::InDoubt { decided: Some(Outcome::Abort), .. })
            if outcome == Outcome::Commit =>
        {
            return Err(ErrorCode::InvalidTxnState);
        }
        // This retires the producer id in the partition too.
        Some(Finding::InDoubt { decided, last_commit, .. }) => {
            let among = suspects(serial, decided, last_commit);
            let is_stored = cx.view.cluster.feature_level() >= WriteOff::TEARS_LEVEL;
            if (outcome, among.has_committed) == (Outcome::Abort, true)
                && is_stored
                && !among.is_empty()
            {
                let (partition, producer) = (named.id, producer.id);
                first = Some(Operation::DoubtTransactions { partition, producer, among });
            }
            ProducerIdentity { epoch: ProducerEpoch::LAST, ..producer }
        }
        None if is_idle => producer,
        _ => return Err(ErrorCode::ConcurrentTransactions),
    };
    Ok(Plan { partition: named.id, marker: Marker { producer, serial, outcome }, first })
}
