//! Finds how much of a partition the site that took its place has got. The end offsets do not say: a site that is
//! restored from a backup gives out offsets again.
//!
//! # Invariant
//!
//! A record counts as got only if the other site has the same at that offset. One that it has expired or compacted
//! away counts if this site still has the very batch that the other had [copied last](tail), and so all before it.

use std::collections::BTreeSet;
use std::hash::Hasher;
use std::ops::Range;

use hawser_model::{LeaderEpoch, Offset, Timestamp};
use hawser_protocol::batch::{Appended, Kind, Record};
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use crate::comparison::Excerpt;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wanted {
    pub topic: String,
    pub index: u32,
    pub from: Offset,
}

/// These are compared between releases, so they must not change.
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

/// Names a batch of the partition with that index by its end and its [append time](hawser_protocol::batch::AppendTimes).
/// These are stored, so they must not change.
pub fn tail(index: u32, batch: Appended) -> u64 {
    let [end, at, dated] = batch.numbers();
    SipHasher13::new().hash([index.into(), end, at, dated].map(u64::to_be_bytes).as_flattened())
}

/// A hash of each record that a log has, from the offset that was wanted `until` another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Digests {
    records: Vec<(Offset, u64)>,
    until: Offset,
    #[serde(skip)]
    batches: Vec<Named>,
}

#[derive(Clone, Debug)]
struct Named {
    offsets: Range<Offset>,
    epoch: Option<LeaderEpoch>,
    appended_at: Timestamp,
    dated: Timestamp,
    /// As a [`tail`].
    name: u64,
}

impl Digests {
    /// It takes no further batch once it has `enough` records.
    pub fn of((index, from): (u32, Offset), excerpt: &Excerpt, enough: usize) -> Option<Self> {
        let mut records = Vec::new();
        if from >= excerpt.log.end {
            return Some(Self { records, until: Offset::MAX, batches: Vec::new() });
        }
        let chunk = excerpt.chunk.as_ref()?;
        let batches = Vec::from_iter(chunk.batches.iter().map(|it| &it.header).map(|it| Named {
            offsets: it.base..it.end(),
            epoch: it.source_epoch(),
            appended_at: it.appended_at,
            dated: it.contents.max_timestamp,
            name: tail(index, Appended::of(it)),
        }));
        for batch in chunk
            .batches
            .iter()
            .filter(|it| !it.is_empty() && !matches!(it.header.contents.kind, Kind::Marker { .. }))
        {
            if records.len() > enough {
                return Some(Self { records, until: batch.header.base, batches });
            }
            records.extend(batch.records().ok()?.iter().map(|it| (it.offset, digest(index, &it))));
        }
        Some(Self { records, until: chunk.range.end, batches })
    }
}

pub struct SharedHistory {
    /// What has yet to be read.
    rest: Range<Offset>,
    fork: Offset,
    /// The first record that is not known to have been got.
    doubted: Option<Offset>,
    /// The first batch of the latest leader epoch so far, but with the greatest timestamp of any.
    opening: Option<Named>,
}

impl SharedHistory {
    /// Takes the offsets that this site has. The other may have got those before the `fork`.
    pub fn new(log: Range<Offset>, fork: Offset) -> Self {
        Self { fork: fork.max(log.start), rest: log, doubted: None, opening: None }
    }

    /// The last batch that was copied lies beyond the fork if a transaction was open.
    pub fn wants(&self) -> Option<Offset> {
        let is_open = self.rest.start < self.fork || self.doubted.is_some();
        (is_open && !self.rest.is_empty()).then_some(self.rest.start)
    }

    /// `tails` are the other site's [`hawser_model::metadata::Origin::tails`].
    pub fn take(&mut self, own: &Digests, other: &Digests, tails: &BTreeSet<u64>) {
        let read =
            self.rest.start..own.until.min(other.until).clamp(self.rest.start, self.rest.end);
        let compared = read.start..read.end.min(self.fork);
        for &(offset, hash) in own.records.iter().filter(|it| compared.contains(&it.0)) {
            let found = other.records.binary_search_by_key(&offset, |it| it.0).ok();
            let found = found.map(|it| other.records[it].1);
            self.doubted = self.doubted.or((found != Some(hash)).then_some(offset));
            if found.is_some_and(|it| it != hash) {
                self.rest = offset..offset;
                return;
            }
        }
        for batch in own.batches.iter().filter(|it| it.offsets.start < read.end) {
            self.opening.take_if(|it| it.epoch < batch.epoch);
            let opening = self.opening.get_or_insert_with(|| batch.clone());
            opening.dated = opening.dated.max(batch.dated);
            if !tails.contains(&batch.name) {
                continue;
            }
            // Append times stand still just after a start, and two restores of a backup may draw the same one.
            // Then only its old timestamp shows that a batch is a repetition.
            let is_alike = opening.appended_at == batch.appended_at && opening.dated > batch.dated;
            let is_lacking =
                |at: &Offset| other.records.binary_search_by_key(at, |it| it.0).is_err();
            let mut later = own
                .records
                .iter()
                .map(|it| it.0)
                .filter(|it| (batch.offsets.end..compared.end).contains(it));
            self.doubted = match is_alike {
                true => self.doubted.map(|it| it.max(opening.offsets.start)),
                false => later.find(is_lacking),
            };
        }
        self.rest.start = read.end;
    }

    /// The other site is known to have got every record before this offset.
    pub fn end(&self) -> Offset {
        self.doubted.unwrap_or(self.rest.start).min(self.fork)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A letter for each record, in a batch of its own. A capital is the same record, appended at another time.
    /// Digits were all appended at the same time.
    fn got(own: &str, other: &str, fork: u64, tail: u8) -> u64 {
        let digests = |log: &str, from: Offset, count| {
            let all = (0..).map(Offset::new).zip(log.bytes()).filter(|it| it.1 != b'_');
            let all = all.filter(|it| (from..from + count).contains(&it.0));
            Digests {
                records: all.clone().map(|(at, it)| (at, it.to_ascii_lowercase().into())).collect(),
                batches: all
                    .map(|(at, it)| Named {
                        offsets: at..at + 1,
                        epoch: None,
                        appended_at: Timestamp::new(it.max(b'9').into()),
                        dated: Timestamp::new(it.into()),
                        name: it.into(),
                    })
                    .collect(),
                until: from + count,
            }
        };
        let ends =
            BTreeSet::from_iter([(1, 1), (1, 9), (9, 1), (2, 3), (9, 9)].map(|(ours, theirs)| {
                let log = Offset::ZERO..Offset::new(own.len() as u64);
                let mut history = SharedHistory::new(log, Offset::new(fork));
                while let Some(from) = history.wants() {
                    history.take(
                        &digests(own, from, ours),
                        &digests(other, from, theirs),
                        &[tail.into()].into(),
                    );
                }
                history.end().get()
            }));
        assert_eq!(ends.len(), 1, "the sizes of the reads matter");
        ends.into_iter().sum()
    }

    #[test]
    fn a_repeated_last_record_vouches_for_no_new_one() {
        assert_eq!(["___", "__c", "a_c"].map(|other| got("axC", other, 3, b'c')), [0, 0, 1]);
        assert_eq!(got("193", "___", 3, b'3'), 0);
    }

    #[test]
    fn a_record_that_the_other_site_lacks_counts_only_up_to_the_last_batch_that_it_copied() {
        for (other, tail, end) in [
            ("abcd", b'?', 4),
            ("__cd", b'd', 4),
            ("____", b'e', 4),
            ("__cd", b'?', 0),
            ("abxd", b'a', 2),
            ("a_xd", b'a', 1),
            ("ab__", b'a', 2),
            ("____", b'a', 1),
        ] {
            assert_eq!(got("abcde", other, 4, tail), end, "{other}");
        }
    }
}
