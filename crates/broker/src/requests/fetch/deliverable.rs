//! Reads a log for a share group. Its members are told of no aborted transactions, so the broker takes out
//! what a consumer would.
//!
//! # Invariant
//!
//! A share group is given exactly the records that a consumer of the same isolation level would hand to its
//! application, by the same code.

use std::collections::BTreeSet;

use hawser_model::Offset;
use hawser_protocol::batch::{Batch, Kind};
use hawser_tiering::Aborted;

use super::empty::{Sifted, sift_read};
use super::look::{self, Look, Records, Wishes};
use super::rows::{fetched, fetched_remotely};
use super::session::EmptyBatches;
use crate::replicas::Leading;
use crate::requests::context::Context;
use crate::view::Named;

/// What the log offers from `offset` on, if anything.
pub fn offered(
    cx: &Context,
    (named, leading): (Named, Leading),
    offset: Offset,
    committed_only: bool,
) -> Option<Records> {
    let wishes = Wishes {
        committed_only,
        shuns_torn: committed_only,
        is_mirror: false,
        empty_batches: EmptyBatches::Last,
    };
    match look::from(cx.view, offset, named, leading.replica_id, leading.log, wishes) {
        Look::Records(records) => Some(records),
        _ => None,
    }
}

/// Takes all the batches that a read has `found` before `end`, with the aborted transactions among them if they come
/// from the object store. Returns all that are to be delivered before the offset that it returns too. `None`
/// if nothing can be said yet.
pub fn deliverable(
    cx: &Context,
    records: &Records,
    (found, end): (Vec<Batch>, Offset),
    aborted: Option<&[Aborted]>,
) -> Option<(Vec<Batch>, Offset)> {
    let batches = match sift_read(cx, records, found, end) {
        Sifted::Batches(batches) => batches,
        Sifted::ReadOn(end) => return Some((Vec::new(), end)),
    };
    let fetched = match aborted {
        Some(aborted) => fetched_remotely(cx, records, batches, aborted),
        None => fetched(cx, records, batches),
    };
    let (mut batches, firsts) =
        (fetched.batches, BTreeSet::from_iter(fetched.aborted.into_iter().flatten()));
    let (end, mut aborting) = (batches.last()?.header.end(), BTreeSet::new());
    batches.retain(|batch| {
        let (contents, has_records) = (batch.header.contents, !batch.is_empty());
        let Some(producer) = contents.producer.map(|it| it.id) else { return has_records };
        if firsts.contains(&(producer, batch.header.base)) {
            aborting.insert(producer);
        }
        match contents.kind {
            Kind::Plain => has_records,
            Kind::Transactional => has_records && !aborting.contains(&producer),
            Kind::Marker { .. } => {
                aborting.remove(&producer);
                false
            }
        }
    });
    Some((batches, end))
}
