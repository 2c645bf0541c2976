//! Keeps how far a mirror's transactions are whole, and leaves to an operator those that may not be.
//!
//! # Invariant
//!
//! Both changes may be repeated, and may come in any order.

use std::collections::BTreeMap;
use std::ops::Range;

use hawser_model::metadata::{Cut, SourceTopicId, TornTransaction};
use hawser_model::{Offset, PartitionId, ProducerId};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::Doubted;

use super::edit_origins;
use crate::state_machine::outcome::{Outcome, reject};
use crate::state_machine::pending::PendingImage;

pub fn advance(
    pending: &mut PendingImage,
    mirror: &str,
    mut cuts: BTreeMap<SourceTopicId, Vec<Cut>>,
) -> Outcome {
    edit_origins(pending, mirror, |_, origin| {
        let new = cuts.remove(&origin.source_id).unwrap_or_default();
        origin.cuts.resize(origin.cuts.len().max(new.len()), Cut::default());
        origin.cuts.iter_mut().zip(new).for_each(|(old, new)| *old = old.and(new));
    });
    Ok(())
}

pub fn add(pending: &mut PendingImage, partitions: Vec<Doubted>) -> Outcome {
    for Doubted { topic, partition: index, transactions } in partitions {
        let cluster = pending.cluster();
        let copy = cluster.topic_with_uuid(topic.into()).filter(|it| it.origin.is_some());
        let Some((topic, partition)) =
            copy.and_then(|it| Some((it.id, it.partitions.get(index as usize)?)))
        else {
            return reject(
                ErrorCode::InvalidRequest,
                "one of the copies has just been deleted; run this again",
            );
        };
        let mut known = BTreeMap::<ProducerId, Vec<&Range<Offset>>>::new();
        for it in partition.written_off.iter().flat_map(|it| it.in_doubt.iter().chain(&it.hidden)) {
            known.entry(it.producer).or_default().push(&it.offsets);
        }
        let is_new = |(producer, new): &(ProducerId, Range<Offset>)| {
            let mut own = known.get(producer).into_iter().flatten();
            !producer.may_be_issued_here()
                && !own.any(|it| it.start <= new.start && new.end <= it.end)
        };
        let new = transactions.into_iter().filter(is_new);
        let new =
            Vec::from_iter(new.map(|(producer, offsets)| TornTransaction { producer, offsets }));
        if !new.is_empty() {
            let id = PartitionId { topic, index };
            pending.revise(id, |it, _| it.written_off.get_or_insert_default().in_doubt.extend(new));
        }
    }
    Ok(())
}
