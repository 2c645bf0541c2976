//! Works out how much of the journal is still needed, and by what.
//!
//! A segment's unsorted part is *settled* if its runs are large. It is then as quick to read in the
//! journal as in a file of its own. Any other is *scattered*.
//!
//! # Invariant
//!
//! A file is needed if it lies within a *span*: from the first to the last file of a segment's
//! unsorted batches, or of a replica's uncommitted ones.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use super::{Catalog, Lost};
use crate::name::JournalId;
use crate::segment::{Segment, Unsorted};

/// It decides when to sort, and which files to free or to punch holes in.
#[derive(Default)]
pub struct Survey {
    /// Oldest first.
    pub generations: Vec<Generation>,
    /// The oldest file with scattered batches that are [wanted sorted](Catalog::wanted_sorted_from), and
    /// the size of all such batches.
    pub oldest_wanted: Option<JournalId>,
    pub wanted_bytes: u64,
    pub segments: u64,
    /// How many segments are wholly in the journal.
    pub segments_without_file: u64,
    /// The size of all segments, sorted or not.
    pub stored_bytes: u64,
    /// The sealed files that nothing refers to.
    pub unused: Vec<JournalId>,
    /// Those that are kept only for settled or corrupt batches, and may hold others that are no longer
    /// needed. Each comes with the number of spans that it lies in.
    pub to_punch: Vec<(JournalId, u64)>,
    /// The same for the files that are kept for scattered batches.
    pub to_erase: Vec<(JournalId, u64)>,
    /// The space of the journal files within a span. What this exceeds the size of the unsorted batches by is
    /// mostly waste: batches that have been deleted or sorted, and padding.
    pub kept_bytes: u64,
    /// The waste that holes have not freed.
    pub unpunched_bytes: u64,
    /// How many sealed files are kept only for settled batches.
    pub settled_files: u64,
    /// The space of the sealed files that are kept for no committed batch.
    pub leaving_bytes: u64,
    /// Whether any replica remembers where corrupt batches lay.
    pub has_lost: bool,
}

/// Consecutive journal files that no segment's span leads into or out of. So they can be sorted and freed
/// without the others, and it is known exactly how much of them is waste.
#[derive(Clone, Copy, Debug, Default)]
pub struct Generation {
    pub first: JournalId,
    pub last: JournalId,
    /// The oldest file that holds scattered batches.
    pub oldest_scattered: Option<JournalId>,
    pub segments: u64,
    /// The size of its committed batches, and of the scattered ones.
    pub live_bytes: u64,
    pub scattered_bytes: u64,
    /// The time from the first append to the last, in its longest segment. The others may expire as much
    /// earlier.
    pub stagger: Duration,
    pub files: u64,
    /// The space of its files, and of the sealed ones that are kept for more than settled batches.
    pub bytes: u64,
    pub backlog_bytes: u64,
}

/// A sealed file from which all that was no longer needed has been punched out.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Punched {
    /// How many spans it lay in at the time. Once that changes, more of it is waste.
    pub spans: u64,
    /// The space that it still takes, and the size of the batches that were needed.
    pub bytes: u64,
    pub needed_bytes: u64,
}

hawser_format::schema! {
    fixed Punched { spans: u64, bytes: u64, needed_bytes: u64 }
}

#[derive(Clone, Copy)]
enum Span {
    Settled,
    Scattered,
    Uncommitted,
}

/// By how much the number of each kind of [`Span`] changes at a file.
#[derive(Default)]
struct Steps(BTreeMap<JournalId, [i64; 3]>);

impl Steps {
    fn add(&mut self, span: Span, first: JournalId, last: JournalId) {
        self.0.entry(first).or_default()[span as usize] += 1;
        self.0.entry(last.next()).or_default()[span as usize] -= 1;
    }
}

impl Generation {
    fn of(segment: &Segment, unsorted: Unsorted, is_settled: bool) -> Self {
        let is_whole = segment.sorted.bytes == 0;
        let stagger = segment.last_appended_at.distance(segment.first_appended_at);
        Self {
            first: unsorted.first.file,
            last: unsorted.last.file,
            oldest_scattered: (!is_settled).then_some(unsorted.first.file),
            segments: 1,
            live_bytes: unsorted.bytes,
            scattered_bytes: if is_settled { 0 } else { unsorted.bytes },
            stagger: if is_whole { stagger } else { Duration::ZERO },
            ..Self::default()
        }
    }

    /// `other` begins no earlier.
    fn absorb(&mut self, other: Self) {
        self.last = self.last.max(other.last);
        self.oldest_scattered = self.oldest_scattered.or(other.oldest_scattered);
        self.segments += other.segments;
        self.live_bytes += other.live_bytes;
        self.scattered_bytes += other.scattered_bytes;
        self.stagger = self.stagger.max(other.stagger);
    }

    pub fn range(&self) -> RangeInclusive<JournalId> {
        self.first..=self.last
    }

    pub fn waste_bytes(&self) -> u64 {
        self.bytes.saturating_sub(self.live_bytes)
    }
}

impl Survey {
    /// Goes through every segment of every replica, so it is not for each write or read.
    pub fn of(catalog: &Catalog) -> Self {
        #[cfg(test)]
        crate::machine::tests::note_survey();
        let mut survey = Self::default();
        let steps = survey.add_segments(catalog);
        survey.add_files(catalog, steps);
        survey
    }

    /// The oldest file that holds committed batches.
    pub fn oldest_unsorted(&self) -> Option<JournalId> {
        self.generations.first().map(|it| it.first)
    }

    pub fn sum(&self, of: impl Fn(&Generation) -> u64) -> u64 {
        self.generations.iter().map(of).sum()
    }

    fn add_segments(&mut self, catalog: &Catalog) -> Steps {
        let (mut steps, mut by_first) = (Steps::default(), BTreeMap::<_, Generation>::new());
        for (&replica_id, log) in catalog.logs() {
            self.has_lost |= !log.lost.is_empty();
            self.segments += log.history.segments().len() as u64;
            let wanted_from = catalog.wanted_sorted_from(replica_id);
            for segment in log.history.segments().values() {
                self.stored_bytes += segment.size();
                let Some(unsorted) = segment.unsorted else { continue };
                let (first, is_settled) =
                    (unsorted.first.file, unsorted.is_settled(&catalog.options));
                self.segments_without_file += u64::from(segment.sorted.bytes == 0);
                if !is_settled && wanted_from.is_some_and(|it| it <= first) {
                    self.wanted_bytes += unsorted.bytes;
                    self.oldest_wanted = Some(self.oldest_wanted.map_or(first, |it| it.min(first)));
                }
                let span = if is_settled { Span::Settled } else { Span::Scattered };
                steps.add(span, first, unsorted.last.file);
                let own = Generation::of(segment, unsorted, is_settled);
                by_first.entry(first).and_modify(|it| it.absorb(own)).or_insert(own);
            }
            if let Some((first, last)) = log.uncommitted.front().zip(log.uncommitted.back()) {
                steps.add(Span::Uncommitted, first.position.file, last.position.file);
            }
        }
        for next in by_first.into_values() {
            match self.generations.last_mut() {
                Some(last) if next.first <= last.last => last.absorb(next),
                _ => self.generations.push(next),
            }
        }
        steps
    }

    fn add_files(&mut self, catalog: &Catalog, steps: Steps) {
        let lost = catalog.logs().values().flat_map(|it| &it.lost);
        let with_lost = BTreeSet::from_iter(lost.filter_map(Lost::journal_file));
        let (mut steps, mut counts) = (steps.0.into_iter().peekable(), [0; 3]);
        let (head, oldest_unsaved) = (catalog.head(), catalog.unsaved.values().min());
        self.kept_bytes = head.byte;
        if let Some(open) = self.generations.last_mut().filter(|it| it.last == head.file) {
            (open.files, open.bytes) = (1, head.byte);
        }
        let mut generations = self.generations.iter_mut().peekable();
        for (&file, &end) in catalog.contents.sealed.iter() {
            while let Some((_, step)) = steps.next_if(|&(at, _)| at <= file) {
                counts = std::array::from_fn(|kind| counts[kind] + step[kind]);
            }
            while generations.next_if(|it| it.last < file).is_some() {}
            let [settled, scattered, uncommitted] = counts.map(i64::unsigned_abs);
            let (punched, spans) = (catalog.contents.punched.get(&file), settled + scattered);
            let bytes = punched.map_or(end, |it| it.bytes);
            let is_settled = settled > 0 && scattered + uncommitted == 0;
            // Sorting would not free a file that only corrupt batches keep, so that is no waste.
            self.kept_bytes += if spans + uncommitted > 0 { bytes } else { 0 };
            self.settled_files += u64::from(is_settled);
            match generations.peek_mut().filter(|it| it.first <= file) {
                Some(generation) => {
                    generation.files += 1;
                    generation.bytes += bytes;
                    generation.backlog_bytes += if is_settled { 0 } else { bytes };
                }
                None => self.leaving_bytes += bytes,
            }
            // Holes cost the file its outline, by which recovery mends the batches that it reads.
            let needs_outline =
                catalog.outlined.contains(&file) && oldest_unsaved.is_some_and(|&it| it <= file);
            match punched.filter(|it| it.spans == spans) {
                _ if uncommitted > 0 => {}
                _ if spans == 0 && !with_lost.contains(&file) => self.unused.push(file),
                None if spans > 0 && needs_outline => {}
                None if scattered > 0 => self.to_erase.push((file, spans)),
                None => self.to_punch.push((file, spans)),
                Some(it) if is_settled => {
                    self.unpunched_bytes += it.bytes.saturating_sub(it.needed_bytes);
                }
                Some(_) => {}
            }
        }
    }
}
