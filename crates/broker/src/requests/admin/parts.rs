//! Serves a change of many topics in parts, one after another, so that no step of a broker or of the
//! controller has more than one part to do.
//!
//! As in Kafka, each item stands or falls alone, and other changes may come between them.

use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{MOST_NEW_PARTITIONS, Rejection};

use super::controller::{Admin, Checked};
use crate::requests::wire::repeated;

const ITEMS_PER_PART: usize = 1000;
const MOST_ITEMS: usize = 10_000;
/// A part also ends with the item that brings it to this many new partitions.
const PARTITIONS_PER_PART: usize = 2000;
/// Parts grow beyond that before a request gets more of them, since other admin requests wait for it.
const MOST_LARGE_PARTS: usize = 32;

/// What has come of a request's parts so far.
pub struct Parts<Row> {
    rows: Vec<Row>,
    /// For each item, whether another has its name.
    is_repeated: Vec<bool>,
    partitions_per_part: usize,
    /// No part is sent after one that has timed out, so that the client does not wait for each.
    has_timed_out: bool,
}

/// Gives the next part to `decide`, and returns a row for each item once all parts are decided.
pub fn in_parts<'a, Item, Name: Ord, T, Row>(
    admin: &mut Admin,
    parts: &mut Option<Parts<Row>>,
    items: &'a [Item],
    name: impl Fn(&'a Item) -> Name,
    new_partitions: impl Fn(&Item) -> usize,
    decide: impl FnOnce(&mut Admin, Vec<Checked<&'a Item>>) -> Option<Vec<Checked<T>>>,
    row: impl Fn(&Item, Checked<T>) -> Row,
) -> Option<Vec<Row>> {
    let parts = parts.get_or_insert_with(|| {
        let repeated = repeated(items.iter().map(&name));
        let is_repeated = items.iter().map(|item| repeated.contains(&name(item))).collect();
        let partitions: usize = items.iter().map(&new_partitions).sum();
        let partitions_per_part = PARTITIONS_PER_PART.max(partitions / MOST_LARGE_PARTS);
        Parts { rows: Vec::new(), is_repeated, partitions_per_part, has_timed_out: false }
    });
    let rest = items[parts.rows.len()..].iter().take(ITEMS_PER_PART);
    let mut total = 0;
    let taken = rest.take_while(|item| {
        let before = total;
        total += new_partitions(item);
        before == 0 || before < parts.partitions_per_part && total <= MOST_NEW_PARTITIONS as usize
    });
    let places = parts.rows.len()..parts.rows.len() + taken.count();
    if places.len() < items.len() {
        admin.divide();
    }
    let part = places.clone().map(|place| parts.check(place).map(|()| &items[place]));
    let results = decide(admin, part.collect())?;
    let timed_out = ErrorCode::RequestTimedOut.code();
    parts.has_timed_out |=
        results.iter().any(|it| it.as_ref().is_err_and(|it| it.code == timed_out));
    parts.rows.extend(items[places].iter().zip(results).map(|(item, result)| row(item, result)));
    if parts.rows.len() < items.len() {
        admin.pause();
        return None;
    }
    Some(std::mem::take(&mut parts.rows))
}

impl<Row> Parts<Row> {
    fn check(&self, place: usize) -> Checked<()> {
        if self.is_repeated[place] {
            Err(Rejection::new(ErrorCode::InvalidRequest, "the request names it twice"))
        } else if place >= MOST_ITEMS {
            let advice = format!("one request may name {MOST_ITEMS} resources; use several");
            Err(Rejection::new(ErrorCode::PolicyViolation, advice))
        } else if self.has_timed_out {
            let advice = "no controller answered in time for the earlier ones; this was not sent";
            Err(Rejection::new(ErrorCode::RequestTimedOut, advice))
        } else {
            Ok(())
        }
    }
}
