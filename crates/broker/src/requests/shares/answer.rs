//! The response to a ShareFetch or a ShareAcknowledge, while it waits for its queues to be stored.
//!
//! # Invariant
//!
//! If a queue cannot be stored, or the connection closes meanwhile, the records are taken back at no cost in attempts.
//! Acknowledgements that cannot be stored get an error that leaves open whether they took effect.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_protocol::kafka::messages::{
    ShareAcknowledgeResponse, share_acknowledge_response as acknowledged,
};
use hawser_protocol::kafka::share_fetch::{self, Failure, PartitionResult};
use hawser_protocol::kafka::{ErrorCode, Response, StrBytes, TopicRef};
use hawser_share::{Acknowledgements, Holder};

use super::call::{Call, Key, Wish};
use super::queue::Taken;
use super::{Shares, Unsent};
use crate::config::ListenerId;
use crate::event::{Effect, RequestId};
use crate::outbox::Outbox;
use crate::requests::context::{Context, Progress};
use crate::requests::wire::{broker_id, text};
use crate::served::Locality;
use crate::view::View;
use crate::waiter::{Outcome, QueueId};

#[derive(Debug)]
pub struct Answer {
    pub id: RequestId,
    listener: ListenerId,
    is_fetch: bool,
    response: share_fetch::Response,
    rows: BTreeMap<Key, Row>,
    /// The row of each wait.
    waits: Vec<Key>,
    pause: Duration,
}

#[derive(Debug)]
struct Row {
    result: PartitionResult,
    /// The queue that must be stored first.
    queue: Option<QueueId>,
    acknowledged: Option<Acknowledgements>,
}

impl Answer {
    pub(super) fn new(call: &Call) -> Self {
        let (response, rows, waits, pause) = Default::default();
        let &Call { id, listener, is_fetch, .. } = call;
        let mut answer = Self { id, listener, is_fetch, response, rows, waits, pause };
        call.partitions.iter().filter(|_| !is_fetch).for_each(|it| _ = answer.row(it.0));
        answer
    }

    pub(super) fn begin_for(&mut self, holder: Holder, lock: Duration) {
        (self.response.holder, self.response.lock) = (holder, lock);
    }

    pub(super) fn holder(&self) -> Holder {
        self.response.holder
    }

    /// A client that is refused a session asks again at once. So that refusal takes as long as an empty fetch.
    pub(super) fn refuse(mut self, failure: Failure, wish: Option<Wish>) -> Self {
        let is_held = failure.0 == ErrorCode::ShareSessionLimitReached;
        self.pause = wish.filter(|_| is_held).map_or(Duration::ZERO, |it| it.wait);
        (self.response.error, self.rows) = (Some(failure), BTreeMap::new());
        self
    }

    pub(super) fn has_news(&self) -> bool {
        !self.rows.is_empty()
    }

    fn row(&mut self, key: Key) -> &mut Row {
        self.rows.entry(key).or_insert_with(|| {
            let result = PartitionResult::new(TopicRef::Id(key.0), key.1);
            Row { result, queue: None, acknowledged: None }
        })
    }

    pub(super) fn note_acknowledgement(
        &mut self,
        view: &View,
        key: Key,
        result: Result<(QueueId, Acknowledgements), Failure>,
    ) {
        let (listener, row) = (self.listener, self.row(key));
        match result {
            Ok((queue, acknowledged)) => {
                (row.queue, row.acknowledged) = (Some(queue), Some(acknowledged))
            }
            Err(failure) => {
                row.result.acknowledge_error = Some(failure);
                row.hint(view, failure.0, listener);
            }
        }
    }

    pub(super) fn note_refusal(&mut self, view: &View, key: Key, code: ErrorCode) {
        let (listener, row) = (self.listener, self.row(key));
        row.result.error = Some(code);
        row.hint(view, code, listener);
    }

    pub(super) fn note_records(&mut self, key: Key, queue: QueueId, taken: Taken) {
        let row = self.row(key);
        (row.queue, row.result.batches, row.result.acquired) =
            (Some(queue), taken.batches, taken.acquired);
    }

    /// For a request that has acknowledged and acquired nothing.
    pub(super) fn send_empty(self, out: &mut Outbox) {
        out.push(Effect::Respond { id: self.id, response: self.into_response() });
    }

    pub fn begin(mut self, cx: &mut Context, shares: &mut Shares) -> Progress<Self> {
        if !self.pause.is_zero() {
            cx.sleep(0, self.pause);
        }
        let mut records = BTreeMap::new();
        for (&key, row) in &self.rows {
            if let Some(queue) = row.queue {
                let acquired = &row.result.acquired;
                records.extend((!acquired.is_empty()).then(|| (queue, acquired.clone())));
                let waiter = cx.begin_wait(self.waits.len());
                self.waits.push(key);
                shares.queues.await_storing(cx, queue, waiter);
            }
        }
        if !records.is_empty() {
            shares.unsent.insert(self.id, Unsent { holder: self.holder(), records });
        }
        self.complete(cx, shares)
    }

    pub fn resume(
        mut self,
        cx: &mut Context,
        shares: &mut Shares,
        place: usize,
        outcome: Outcome,
    ) -> Progress<Self> {
        if let Outcome::Released(Err(code)) = outcome {
            let (key, holder) = (self.waits[place], self.holder());
            let row = self.rows.get_mut(&key).expect("a row stays");
            let (queue, result) = (row.queue.expect("it has waited for one"), &mut row.result);
            (result.batches, result.acquired) = Default::default();
            let unsent = shares.unsent.get_mut(&self.id).map(|it| &mut it.records);
            if let Some(acquired) = unsent.and_then(|it| it.remove(&queue)) {
                shares.queues.undo(cx, queue, holder, &acquired);
            }
            if let Some(acknowledged) = row.acknowledged.take() {
                if shares.sessions.find(holder).is_some() {
                    shares.sessions.get(holder).note_unconfirmed(key, queue, acknowledged);
                }
                let why = "the group's coordinator has not confirmed it, and it may or may not take effect";
                result.acknowledge_error = Some((code, Some(why)));
            }
            result.error = Some(code).filter(|it| *it != ErrorCode::RequestTimedOut);
            row.hint(cx.view, code, self.listener);
        }
        self.complete(cx, shares)
    }

    fn complete(self, cx: &Context, shares: &mut Shares) -> Progress<Self> {
        cx.complete(self, |mut it| {
            if shares.unsent.remove(&it.id).is_none() {
                for Row { result, .. } in it.rows.values_mut() {
                    (result.batches, result.acquired) = Default::default();
                }
            }
            let bytes = it.rows.values().map(|row| row.result.size()).sum();
            cx.replicas().served.note_response(Locality::Unknown, bytes);
            it.into_response()
        })
    }

    fn into_response(self) -> Response {
        let partitions = self.rows.into_values().map(|it| it.result).collect();
        let response = share_fetch::Response { partitions, ..self.response };
        if self.is_fetch { response.into() } else { acknowledgement(&response).into() }
    }
}

impl Row {
    fn hint(&mut self, view: &View, code: ErrorCode, listener: ListenerId) {
        let named = view.find(&self.result.topic, self.result.index).ok();
        self.result.leader = named.and_then(|it| view.hint(it.partition, code, listener));
    }
}

fn acknowledgement(response: &share_fetch::Response) -> ShareAcknowledgeResponse {
    let on_wire = |failure: Option<Failure>| {
        (failure.map_or(0, |it| it.0.code()), failure.and_then(|it| it.1).map(StrBytes::from))
    };
    let row = |it: &PartitionResult| {
        let ((code, why), (leader, epoch)) = (on_wire(it.acknowledge_error), it.leader_on_wire());
        let leader = acknowledged::LeaderIdAndEpoch::default()
            .with_leader_id(leader)
            .with_leader_epoch(epoch);
        let row = acknowledged::PartitionData::default().with_partition_index(it.index);
        row.with_error_code(code).with_error_message(why).with_current_leader(leader)
    };
    let topics = response.partitions.chunk_by(|a, b| a.topic == b.topic).map(|run| {
        let TopicRef::Id(id) = run[0].topic else { unreachable!("share sessions go by topic id") };
        let topic = acknowledged::ShareAcknowledgeTopicResponse::default().with_topic_id(id);
        topic.with_partitions(run.iter().map(row).collect())
    });
    let endpoints = response.leaders().into_iter().map(|it| {
        let endpoint = acknowledged::NodeEndpoint::default().with_node_id(broker_id(it.node));
        let endpoint =
            endpoint.with_host(text(&*it.address.host)).with_port(it.address.port.into());
        endpoint.with_rack(it.rack.clone().map(text))
    });
    let (code, why) = on_wire(response.error);
    ShareAcknowledgeResponse::default()
        .with_error_code(code)
        .with_error_message(why)
        .with_acquisition_lock_timeout_ms(response.lock.as_millis().try_into().unwrap_or(i32::MAX))
        .with_responses(topics.collect())
        .with_node_endpoints(endpoints.collect())
}
