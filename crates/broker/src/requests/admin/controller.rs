//! Forwards admin requests to the controller.
//!
//! Each such request is a list of items. The broker refuses some itself, and sends the rest to the
//! controller together. Each item gets its own result, in the order of the request.

use std::time::Duration;

use hawser_model::metadata::AccessChange;
use hawser_model::{NodeId, PartitionId, TopicId};
use hawser_protocol::kafka::messages::BrokerId;
use hawser_protocol::kafka::{self, ErrorCode, StrBytes, TopicRef};
use hawser_protocol::peer::admin::{Operation, Plan, Rejection, Reply, Request};

use crate::Broker;
use crate::requests::wire::text;

/// Some clients send a timeout of zero to mean "do not wait", which is no reason to fail.
const MIN_TIMEOUT: Duration = Duration::from_secs(5);

/// For requests that have no timeout field, and so get `MIN_TIMEOUT`.
pub const NO_TIMEOUT: i32 = 0;
const WAIT_FOR_METADATA: Duration = Duration::from_secs(1);

pub type Checked<T> = Result<T, Rejection>;

/// The controller's result for one item.
pub trait Outcome: Sized + Send + 'static {
    fn list_in(reply: Reply) -> Option<Vec<Checked<Self>>>;
}

impl Outcome for () {
    fn list_in(reply: Reply) -> Option<Vec<Checked<Self>>> {
        if let Reply::Each(results) = reply { Some(results) } else { None }
    }
}

impl Outcome for Plan {
    fn list_in(reply: Reply) -> Option<Vec<Checked<Self>>> {
        if let Reply::Plans(results) = reply { Some(results) } else { None }
    }
}

pub fn operate(
    broker: &mut Broker,
    operations: Vec<Checked<Operation>>,
    timeout_ms: i32,
    then: impl FnOnce(&mut Broker, Vec<Checked<Plan>>) + Send + 'static,
) {
    let request = |operations| Request::Operate { operations, dry_run: false };
    forward(broker, operations, timeout_ms, request, then);
}

/// Forwards changes to users and ACLs, and logs who asked for them. Each list of changes is applied
/// atomically.
pub fn change_access(
    broker: &mut Broker,
    author: &str,
    lists: Vec<Checked<Vec<AccessChange>>>,
    then: impl FnOnce(&mut Broker, Vec<Checked<()>>) + Send + 'static,
) {
    let changes: Vec<_> = lists.iter().flatten().flatten().map(AccessChange::to_string).collect();
    if !changes.is_empty() {
        tracing::info!("{author:?} asks to {}", changes.join("; "));
    }
    forward(broker, lists, NO_TIMEOUT, Request::ChangeAccess, then);
}

pub fn forward<Item, T: Outcome>(
    broker: &mut Broker,
    items: Vec<Checked<Item>>,
    timeout_ms: i32,
    request: impl FnOnce(Vec<Item>) -> Request,
    then: impl FnOnce(&mut Broker, Vec<Checked<T>>) + Send + 'static,
) {
    if items.iter().all(Result::is_err) {
        return then(broker, items.into_iter().filter_map(Result::err).map(Err).collect());
    }
    let refused: Vec<_> = items.iter().map(|item| item.as_ref().err().cloned()).collect();
    let timeout = kafka::timeout(timeout_ms).max(MIN_TIMEOUT);
    broker.ask(request(items.into_iter().flatten().collect()), timeout, |broker, reply| {
        let mut decided = reply.and_then(T::list_in).unwrap_or_default().into_iter();
        let results = refused.into_iter().map(|refusal| match refusal {
            Some(refusal) => Err(refusal),
            None => decided.next().unwrap_or_else(|| Err(unanswered())),
        });
        then(broker, results.collect());
    });
}

fn unanswered() -> Rejection {
    let advice = "no controller answered in time; the change may still take effect";
    Rejection::new(ErrorCode::RequestTimedOut, advice)
}

fn silence() -> Rejection {
    Rejection::new(ErrorCode::RequestTimedOut, "no controller answers")
}

/// The error code and message that stand for a result on the wire.
pub fn on_the_wire<T>(result: &Checked<T>) -> (i16, Option<StrBytes>) {
    result.as_ref().err().map_or((0, None), |it| (it.code, Some(text(&it.message))))
}

pub fn nodes(brokers: &[BrokerId]) -> Checked<Vec<NodeId>> {
    let nodes: Option<_> = brokers.iter().map(|id| NodeId::from_wire(id.0)).collect();
    nodes.ok_or(Rejection::new(ErrorCode::InvalidReplicaAssignment, "a broker id is negative"))
}

/// Whether this broker's metadata is known to have caught up with the controller's.
#[derive(Clone, Copy)]
pub struct Freshness {
    is_confirmed: bool,
}

impl Freshness {
    /// Turns "unknown topic" into a timeout unless the metadata is fresh, since stale metadata
    /// cannot show that a topic does not exist.
    pub fn qualify<T>(self, checked: Checked<T>) -> Checked<T> {
        let absences = [ErrorCode::UnknownTopicOrPartition, ErrorCode::UnknownTopicId];
        let is_absence = |why: &Rejection| absences.iter().any(|it| it.code() == why.code);
        checked.map_err(|why| if !self.is_confirmed && is_absence(&why) { silence() } else { why })
    }
}

/// Tries to catch up with the controller before calling `then`, so that a topic that was just
/// created through another broker is known to this one.
pub fn with_fresh_metadata(
    broker: &mut Broker,
    then: impl FnOnce(&mut Broker, Freshness) + Send + 'static,
) {
    broker.ask(Request::Barrier, WAIT_FOR_METADATA, |broker, reply| {
        then(broker, Freshness { is_confirmed: reply.is_some() });
    });
}

/// For requests that must never be answered from stale metadata. `then` gets an error if the
/// request is not permitted, or if the broker could not catch up with the controller.
pub fn if_up_to_date(
    broker: &mut Broker,
    permitted: Checked<()>,
    then: impl FnOnce(&mut Broker, Checked<()>) + Send + 'static,
) {
    if permitted.is_err() {
        return then(broker, permitted);
    }
    broker.ask(Request::Barrier, MIN_TIMEOUT, |broker, reply| {
        then(broker, reply.map(drop).ok_or_else(silence));
    });
}

pub fn topic_id(broker: &Broker, topic: &TopicRef) -> Checked<TopicId> {
    let found = broker.find_topic(topic).map(|topic| topic.id);
    found.map_err(|code| Rejection::new(code, "there is no such topic"))
}

pub fn partition_id(broker: &Broker, topic: &StrBytes, index: i32) -> Checked<PartitionId> {
    let found = broker.find(&TopicRef::Name(topic.clone()), index).map(|named| named.id);
    found.map_err(|code| Rejection::new(code, format!("there is no partition {topic}-{index}")))
}
