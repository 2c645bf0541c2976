//! Follows, from object to object, the committed transactions whose markers are still to come.

use std::collections::BTreeMap;

use hawser_model::Offset;
use hawser_model::metadata::{TornTransaction, Unended};
use hawser_protocol::batch::{Batch, Kind, Stamp};

use crate::command::{NewObject, Withheld};
use crate::object::Head;

/// See [`crate::Command::Withheld`].
pub fn withheld(head: &Head) -> Withheld {
    let mut all = head.withheld.clone();
    // The ends of these had yet to be uploaded, unless a hole has followed in which they were lost.
    for it in head.unended.iter().filter(|it| it.offsets.start < all.marked_from) {
        let torn = TornTransaction { producer: it.producer, offsets: it.offsets.clone() };
        if it.due.is_some() {
            all.hidden.push(torn);
        } else if it.ended_by.end > head.own.range.end {
            all.in_doubt.push(torn);
        }
    }
    all
}

/// Those that are unended after this object, given those before it.
pub fn after(earlier: Vec<Unended>, object: &NewObject) -> Vec<Unended> {
    let mut open = BTreeMap::from_iter(earlier.into_iter().map(|it| (it.producer, it)));
    let (mut next, mut hole_end) = (object.range.start, Offset::ZERO);
    let batches = object.chunks.iter().flat_map(|it| &it.batches);
    for Batch { header, .. } in batches.filter(|it| !it.is_skip()) {
        if header.base > std::mem::replace(&mut next, header.end()) {
            hole_end = header.base;
        }
        let Some(Stamp { id, epoch, sequence }) = header.contents.producer else { continue };
        match header.contents.kind {
            Kind::Plain => {}
            Kind::Marker { .. } => drop(open.remove(&id)),
            Kind::Transactional => {
                let offsets =
                    open.get(&id).map_or(header.base, |it| it.offsets.start)..header.end();
                let due = sequence.map(|it| (epoch, it.plus(header.contents.span)));
                // Batches on both sides of a hole may be of two transactions.
                let is_one =
                    open.get(&id).is_none_or(|it| it.due.is_some() && it.offsets.end > hole_end);
                let (due, ended_by) = (due.filter(|_| is_one), object.committed);
                open.insert(id, Unended { producer: id, offsets, due, ended_by });
            }
        }
    }
    for aborted in &object.aborted {
        let is_it =
            |it: &Unended| aborted.first < it.offsets.end && it.offsets.end <= aborted.marker;
        if open.get(&aborted.producer).is_some_and(is_it) {
            open.remove(&aborted.producer);
        }
    }
    let hole_end = if next < object.range.end { object.range.end } else { hole_end };
    open.values_mut().filter(|it| it.offsets.end <= hole_end).for_each(|it| it.due = None);
    open.into_values().collect()
}
