//! Small translations between our types and Kafka's, which many requests share.

use std::collections::{BTreeMap, BTreeSet};

use hawser_access::Rights;
use hawser_coordinator::Name;
use hawser_model::NodeId;
use hawser_model::metadata::Replica;
use hawser_protocol::kafka::messages::BrokerId;
use hawser_protocol::kafka::{self, ErrorCode, StrBytes};

/// The isolation level that hides open and aborted transactions from a consumer.
pub const READ_COMMITTED: i8 = 1;

pub fn text(value: impl Into<String>) -> StrBytes {
    StrBytes::from_string(value.into())
}

/// An error message, which may quote a name of any length.
pub fn message(value: impl Into<String>) -> StrBytes {
    text(kafka::shortened(value.into()))
}

/// Groups a response's rows under their topics.
pub fn by_topic<T>(
    rows: impl Iterator<Item = (StrBytes, T)>,
) -> impl Iterator<Item = (StrBytes, Vec<T>)> {
    let mut topics = BTreeMap::<_, Vec<T>>::new();
    rows.for_each(|(topic, row)| topics.entry(topic).or_default().push(row));
    topics.into_iter()
}

pub fn code_of<T>(result: &Result<T, ErrorCode>) -> i16 {
    result.as_ref().err().map_or(0, ErrorCode::code)
}

/// Keeps the first item with each key, so that a small request cannot get one large result many
/// times over.
pub fn distinct<T, K: Ord>(mut items: Vec<T>, key: impl Fn(&T) -> K) -> Vec<T> {
    let mut seen = BTreeSet::new();
    items.retain(|item| seen.insert(key(item)));
    items
}

/// The items that come more than once.
pub fn repeated<T: Ord>(items: impl Iterator<Item = T>) -> BTreeSet<T> {
    let mut seen = BTreeSet::new();
    items.filter_map(|item| seen.replace(item)).collect()
}

pub fn broker_id(node: NodeId) -> BrokerId {
    BrokerId(node.to_wire())
}

/// The brokers of these replicas. Kafka's clients expect one replica per broker, so two replicas on
/// the same broker are listed once.
pub fn broker_ids<'a>(replicas: impl Iterator<Item = &'a Replica>) -> Vec<BrokerId> {
    let mut ids = Vec::new();
    for id in replicas.map(|replica| broker_id(replica.node)) {
        if !ids.contains(&id) {
            ids.push(id);
        }
    }
    ids
}

/// The user that a coordinator charges. `None` if ACLs do not apply to the client.
pub fn user_of(rights: &Rights) -> Option<Name> {
    rights.user_and_host().map(|(user, _)| user.clone())
}
