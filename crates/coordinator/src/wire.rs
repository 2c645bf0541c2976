//! Small translations between our types and Kafka's.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hawser_model::PartitionId;
use hawser_model::metadata::{Cluster, Topic};
use hawser_protocol::kafka::StrBytes;
use hawser_protocol::kafka::wire::Reader;

/// A name that a client chose, copied so that it does not pin the request that it came in.
pub type Name = Arc<str>;

pub fn name(text: &StrBytes) -> Name {
    text.as_str().into()
}

pub fn read_name(from: &mut Reader) -> Option<Name> {
    read_nullable_name(from)?
}

pub fn read_nullable_name(from: &mut Reader) -> Option<Option<Name>> {
    Some(from.nullable_string()?.as_ref().map(name))
}

/// Copies the bytes, so that they do not pin the record that they came in.
pub fn read_bytes(from: &mut Reader) -> Option<Bytes> {
    Some(Bytes::copy_from_slice(&from.nullable_bytes()??))
}

pub fn text(name: &str) -> StrBytes {
    name.to_owned().into()
}

/// `None` if negative.
pub fn milliseconds(value: impl TryInto<u64>) -> Option<Duration> {
    value.try_into().ok().map(Duration::from_millis)
}

/// Gathers partitions under their topics, as Kafka's messages list them. Skips deleted topics.
pub fn by_topic(
    partitions: impl IntoIterator<Item = PartitionId>,
    cluster: &Cluster,
) -> impl Iterator<Item = (&Topic, Vec<i32>)> {
    let mut topics = BTreeMap::<_, Vec<_>>::new();
    for partition in partitions {
        topics.entry(partition.topic).or_default().push(partition.index.cast_signed());
    }
    topics.into_iter().filter_map(|(id, indexes)| Some((cluster.topic(id)?, indexes)))
}
