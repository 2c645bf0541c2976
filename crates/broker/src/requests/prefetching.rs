//! [Prefetches](hawser_replication::prefetch) what the next few requests, or partitions of a Fetch,
//! will use.

use hawser_model::metadata::Partition;
use hawser_protocol::batch::Packer;
use hawser_protocol::kafka::produce::PartitionData;
use hawser_protocol::kafka::{Request, RequestBody};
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
    let bodies = batches.clone().flat_map(|it| &it.batch).map(|it| &it.body[..]);
    bodies.filter(|it| Packer::takes(it)).for_each(prefetch);
    for event in events {
        if let Event::Request { id, .. } = event {
            connections.prefetch(id.connection);
        }
    }
    let mut partitions = [None; PREFETCHED];
    for (place, batch) in partitions.iter_mut().zip(batches) {
        *place = view.find(&batch.topic, batch.index).ok().map(|it| it.partition);
    }
    prefetch_leaders(replicas, partitions.into_iter().flatten(), Access::Edit);
}

/// Takes no more than the first [`PREFETCHED`].
pub fn prefetch_leaders<'a>(
    replicas: &Replicas,
    partitions: impl Iterator<Item = &'a Partition> + Clone,
    access: Access,
) {
    partitions.clone().for_each(prefetch);
    let partitions = partitions.inspect(|it| prefetch(&it.replicas[..]));
    replicas.prefetch(partitions.filter_map(|it| it.leader), access);
}
