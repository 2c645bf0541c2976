//! Finds how much of a partition the site that took its place has got. The end offsets do not say: a site that is
//! restored from a backup gives out offsets again.
//!
//! # Invariant
//!
//! A record counts as got only if the other site has the same at that offset. One that it has expired or compacted
//! away counts if it has a later one, and no other before that.

use std::hash::{Hash, Hasher};
use std::ops::Range;

use hawser_model::Offset;
use hawser_protocol::batch::Kind;
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use crate::comparison::Excerpt;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wanted {
    pub topic: String,
    pub index: u32,
    pub from: Offset,
}

/// A hash of each record that a log has, from the offset that was wanted `until` another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Digests {
    records: Vec<(Offset, u64)>,
    until: Offset,
}

impl Digests {
    /// It takes no further batch once it has `enough` records.
    pub fn of(from: Offset, excerpt: &Excerpt, enough: usize) -> Option<Self> {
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
            records.extend(batch.records().ok()?.iter().map(|it| {
                let mut hasher = SipHasher13::new();
                (it.timestamp.get(), it.key, it.value, it.headers()).hash(&mut hasher);
                (it.offset, hasher.finish())
            }));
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

    pub fn take(&mut self, own: &Digests, other: &Digests) {
        let read =
            self.rest.start..own.until.min(other.until).clamp(self.rest.start, self.rest.end);
        for &(offset, hash) in own.records.iter().filter(|it| read.contains(&it.0)) {
            let found = other
                .records
                .binary_search_by_key(&offset, |it| it.0)
                .ok()
                .map(|it| other.records[it].1);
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

    #[test]
    fn a_record_that_the_other_site_lacks_counts_only_if_a_later_one_is_the_same() {
        let digests = |log: &str| {
            let all = (0..).map(Offset::new).zip(log.bytes()).filter(|it| it.1 != b'_');
            Digests { records: all.map(|(at, it)| (at, it.into())).collect(), until: Offset::MAX }
        };
        for (other, end) in [("abcd", 4), ("__cd", 4), ("abXd", 2), ("a_Xd", 1), ("ab__", 2)] {
            let mut history = SharedHistory::new(Offset::ZERO..Offset::new(4));
            history.take(&digests("abcde"), &digests(other));
            assert_eq!((history.wants(), history.end().get()), (None, end), "{other}");
        }
    }
}
