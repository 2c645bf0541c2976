//! [Prefetches](hawser_replication::prefetch) what the next few requests, or partitions of a Fetch,
//! will use.

use hawser_protocol::kafka::produce::PartitionData;
use hawser_protocol::kafka::{Request, RequestBody, TopicRef};
use hawser_replication::prefetch;

use super::connections::Connections;
use crate::input::Event;
use crate::replicas::{Access, PREFETCHED, Replicas};
use crate::view::View;

/// The batches of a Produce request. Empty for any other event.
pub fn written_by(event: &Event) -> &[PartitionData] {
    match event {
        Event::Request { request: Request { body: RequestBody::Produce(it), .. }, .. } => {
            &it.partitions
        }
        _ => &[],
    }
}

pub fn prefetch_for(connections: &Connections, view: &View, replicas: &Replicas, events: &[Event]) {
    let batches = events.iter().flat_map(written_by).take(PREFETCHED);
    batches.clone().for_each(prefetch);
    for event in events {
        if let Event::Request { id, .. } = event {
            connections.prefetch(id.connection);
        }
    }
    prefetch_leaders(view, replicas, batches.map(|it| (&it.topic, it.index)), Access::Edit);
}

/// Takes no more than the first [`PREFETCHED`].
pub fn prefetch_leaders<'a>(
    view: &View,
    replicas: &Replicas,
    names: impl Iterator<Item = (&'a TopicRef, i32)>,
    access: Access,
) {
    let mut partitions = [None; PREFETCHED];
    for (place, (topic, index)) in partitions.iter_mut().zip(names) {
        *place = view.find(topic, index).ok().map(|it| it.partition);
        place.iter().for_each(|it| prefetch(*it));
    }
    let partitions = partitions.into_iter().flatten().inspect(|it| prefetch(&it.replicas[..]));
    replicas.prefetch(partitions.filter_map(|it| it.leader), access);
}
