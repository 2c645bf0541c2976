//! [Prefetches](hawser_replication::prefetch) what the next few Produce requests will use.

use hawser_protocol::kafka::produce::PartitionData;
use hawser_protocol::kafka::{Request, RequestBody};
use hawser_replication::prefetch;

use crate::input::Event;
use crate::replicas::{PREFETCHED, Replicas};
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

pub fn prefetch_for(view: &View, replicas: &Replicas, events: &[Event]) {
    let batches = events.iter().flat_map(written_by).take(PREFETCHED);
    batches.clone().for_each(prefetch);
    let mut partitions = [None; PREFETCHED];
    for (place, batch) in partitions.iter_mut().zip(batches) {
        *place = view.find(&batch.topic, batch.index).ok().map(|it| it.partition);
        place.iter().for_each(|it| prefetch(*it));
    }
    let partitions = partitions.into_iter().flatten();
    replicas
        .prefetch(partitions.inspect(|it| prefetch(&it.replicas[..])).filter_map(|it| it.leader));
}
