//! Finds how much of a partition the site that took its place has got. The end offsets do not say: a site that is
//! restored from a backup gives out offsets again.
//!
//! # Invariant
//!
//! A record counts as got only if the other site has the same at that offset. One that it has expired or compacted
//! away counts if it has a later one, or [had one](Tail) when it was promoted, and no other before that.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hasher;
use std::ops::Range;

use hawser_model::Offset;
use hawser_protocol::batch::{Kind, Outcome, Record};
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use crate::comparison::Excerpt;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wanted {
    pub topic: String,
    pub index: u32,
    pub from: Offset,
}

/// These are stored, and compared between releases, so they must not change.
fn digest(index: u32, record: &Record) -> u64 {
    let mut hasher = SipHasher13::new();
    let numbers = [index.into(), record.offset.to_wire(), record.timestamp.get()];
    numbers.into_iter().for_each(|it| hasher.write(&it.to_be_bytes()));
    let headers = record.headers().into_iter().flat_map(|(name, value)| [Some(name), value]);
    for field in [record.key, record.value].into_iter().chain(headers) {
        hasher.write(&field.map_or(-1, |it| it.len() as i64).to_be_bytes());
        hasher.write(field.unwrap_or_default());
    }
    hasher.finish()
}

/// The records before a fork whose digests a promotion keeps.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Tail {
    pub last: Option<u64>,
    /// The last that is committed and no tombstone, in case the source comes to compact the later ones away.
    pub lasting: Option<u64>,
}

impl Tail {
    /// Takes a read of the partition with that index.
    pub fn of(index: u32, excerpt: &Excerpt, fork: Offset) -> Self {
        let (mut tail, mut outcomes) = (Self::default(), BTreeMap::new());
        for batch in excerpt.chunk.iter().flat_map(|it| it.batches.iter().rev()) {
            let producer = batch.header.contents.producer.map(|it| it.id);
            let is_committed = match batch.header.contents.kind {
                Kind::Marker { outcome, .. } => {
                    outcomes.insert(producer, outcome);
                    continue;
                }
                Kind::Transactional => outcomes.get(&producer) == Some(&Outcome::Commit),
                Kind::Plain => true,
            };
            let Ok(records) = batch.records() else { continue };
            let before = || records.iter().filter(|it| it.offset < fork);
            let lasting = before().filter(|it| is_committed && it.value.is_some()).last();
            tail.last = tail.last.or(before().last().map(|it| digest(index, &it)));
            tail.lasting = lasting.map(|it| digest(index, &it));
            if tail.lasting.is_some() {
                break;
            }
        }
        tail
    }
}

/// A hash of each record that a log has, from the offset that was wanted `until` another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Digests {
    records: Vec<(Offset, u64)>,
    until: Offset,
}

impl Digests {
    /// It takes no further batch once it has `enough` records.
    pub fn of((index, from): (u32, Offset), excerpt: &Excerpt, enough: usize) -> Option<Self> {
        let mut records = Vec::new();
        if from >= excerpt.log.end {
            return Some(Self { records, until: Offset::MAX });
        }
        let chunk = excerpt.chunk.as_ref()?;
        for batch in chunk
            .batches
            .iter()
            .filter(|it| !it.is_empty() && !matches!(it.header.contents.kind, Kind::Marker { .. }))
        {
            if records.len() > enough {
                return Some(Self { records, until: batch.header.base });
            }
            records.extend(batch.records().ok()?.iter().map(|it| (it.offset, digest(index, &it))));
        }
        Some(Self { records, until: chunk.range.end })
    }
}

pub struct SharedHistory {
    /// What has yet to be compared.
    rest: Range<Offset>,
    /// The first record that is not known to have been got.
    doubted: Option<Offset>,
}

impl SharedHistory {
    /// Takes the offsets that this site has, and that the other may have got.
    pub fn new(rest: Range<Offset>) -> Self {
        Self { rest, doubted: None }
    }

    pub fn wants(&self) -> Option<Offset> {
        (!self.rest.is_empty()).then_some(self.rest.start)
    }

    /// `tails` are the other site's [`hawser_model::metadata::Origin::tails`].
    pub fn take(&mut self, own: &Digests, other: &Digests, tails: &BTreeSet<u64>) {
        let read =
            self.rest.start..own.until.min(other.until).clamp(self.rest.start, self.rest.end);
        for &(offset, hash) in own.records.iter().filter(|it| read.contains(&it.0)) {
            let found = other
                .records
                .binary_search_by_key(&offset, |it| it.0)
                .ok()
                .map(|it| other.records[it].1)
                .or(tails.get(&hash).copied());
            self.doubted = self.doubted.or(Some(offset)).filter(|_| found != Some(hash));
            if found.is_some_and(|it| it != hash) {
                self.rest = offset..offset;
                return;
            }
        }
        self.rest.start = read.end;
    }

    /// The other site is known to have got every record before this offset.
    pub fn end(&self) -> Offset {
        self.doubted.unwrap_or(self.rest.start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The other site had 1, 2 and 3 when it was promoted, and has expired them.
    #[test]
    #[should_panic(expected = "a new record counts as got")]
    fn a_repeated_last_record_vouches_for_no_new_one() {
        let digests = |all: &[u64]| Digests {
            records: (0..).map(Offset::new).zip(all.iter().copied()).collect(),
            until: Offset::MAX,
        };
        let mut history = SharedHistory::new(Offset::ZERO..Offset::new(3));
        history.take(&digests(&[1, 9, 3]), &digests(&[]), &[3].into());
        assert!(history.end().get() <= 1, "a new record counts as got");
    }

    #[test]
    fn a_record_that_the_other_site_lacks_counts_only_if_a_later_one_is_the_same() {
        let digests = |log: &str| {
            let all = (0..).map(Offset::new).zip(log.bytes()).filter(|it| it.1 != b'_');
            Digests { records: all.map(|(at, it)| (at, it.into())).collect(), until: Offset::MAX }
        };
        for (other, end) in
            [("abcd", 4), ("__cd", 4), ("abXd", 2), ("a_Xd", 1), ("ab__", 2), ("____", 1)]
        {
            let mut history = SharedHistory::new(Offset::ZERO..Offset::new(4));
            history.take(&digests("abcde"), &digests(other), &[b'a'.into()].into());
            assert_eq!((history.wants(), history.end().get()), (None, end), "{other}");
        }
    }
}
