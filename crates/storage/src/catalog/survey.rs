//! Works out how much of the journal is still needed, and by what.
//!
//! A segment's unsorted part is *settled* if its runs are large. It is then as quick to read in the
//! journal as in a file of its own, and stays there. Any other is *scattered*, and waits to be sorted.
//!
//! # Invariant
//!
//! A file is needed if it lies within a *span*: from the first to the last file of a segment's
//! unsorted batches, or of a replica's uncommitted ones.

use std::collections::{BTreeMap, BTreeSet};

use super::{Catalog, Lost};
use crate::name::JournalId;

/// It decides when to sort, and which files to free or to punch holes in.
#[derive(Default)]
pub struct Survey {
    /// The oldest file that holds committed batches, and the oldest that holds scattered ones.
    pub oldest_unsorted: Option<JournalId>,
    pub oldest_scattered: Option<JournalId>,
    /// The size of the committed batches that are only in the journal, and of the scattered ones.
    pub unsorted_bytes: u64,
    pub scattered_bytes: u64,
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
    /// The space of the journal files within a span. What this exceeds `unsorted_bytes` by is
    /// mostly waste: batches that have been deleted or sorted, and padding.
    pub kept_bytes: u64,
    /// The waste that holes have not freed.
    pub unpunched_bytes: u64,
    /// How many sealed files are kept only for settled batches.
    pub settled_files: u64,
    /// The space of the other sealed files, which are to be sorted or freed.
    pub backlog_bytes: u64,
    /// Whether any replica remembers where corrupt batches lay.
    pub has_lost: bool,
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

impl Survey {
    /// Goes through every segment of every replica, so it is not for each write or read.
    pub fn of(catalog: &Catalog) -> Self {
        let (mut survey, mut with_lost) = (Self::default(), BTreeSet::new());
        // By how much the number of spans changes at a file: of settled batches, and of others.
        let mut steps = BTreeMap::<JournalId, [i64; 2]>::new();
        let mut add_span = |first, last: JournalId, is_settled: bool| {
            steps.entry(first).or_default()[usize::from(!is_settled)] += 1;
            steps.entry(last.next()).or_default()[usize::from(!is_settled)] -= 1;
        };
        let lower = |oldest: &mut Option<JournalId>, file: JournalId| {
            *oldest = Some(oldest.map_or(file, |it| it.min(file)));
        };
        for log in catalog.logs().values() {
            survey.has_lost |= !log.lost.is_empty();
            with_lost.extend(log.lost.iter().filter_map(Lost::journal_file));
            survey.segments += log.history.segments().len() as u64;
            survey.stored_bytes += log.history.bytes();
            for segment in log.history.segments().values() {
                let Some(unsorted) = segment.unsorted else { continue };
                let is_settled = unsorted.is_settled(&catalog.options);
                survey.segments_without_file += u64::from(segment.sorted.bytes == 0);
                survey.unsorted_bytes += unsorted.bytes;
                lower(&mut survey.oldest_unsorted, unsorted.first.file);
                if !is_settled {
                    survey.scattered_bytes += unsorted.bytes;
                    lower(&mut survey.oldest_scattered, unsorted.first.file);
                }
                add_span(unsorted.first.file, unsorted.last.file, is_settled);
            }
            if let Some((first, last)) = log.uncommitted.front().zip(log.uncommitted.back()) {
                add_span(first.position.file, last.position.file, false);
            }
        }

        let (mut steps, mut settled, mut others) = (steps.into_iter().peekable(), 0, 0);
        let oldest_unsaved = catalog.unsaved.values().min();
        survey.kept_bytes = catalog.head().byte;
        for (&file, &end) in &catalog.contents.sealed {
            while let Some((_, step)) = steps.next_if(|&(at, _)| at <= file) {
                (settled, others) = (settled + step[0], others + step[1]);
            }
            let (punched, spans) = (catalog.contents.punched.get(&file), settled.unsigned_abs());
            let bytes = punched.map_or(end, |it| it.bytes);
            let is_settled = spans > 0 && others == 0;
            // Sorting would not free a file that only corrupt batches keep, so that is no waste.
            survey.kept_bytes += if spans > 0 || others > 0 { bytes } else { 0 };
            survey.settled_files += u64::from(is_settled);
            survey.backlog_bytes += if is_settled { 0 } else { bytes };
            // Holes cost the file its outline, by which recovery mends the batches that it reads.
            let needs_outline =
                catalog.outlined.contains(&file) && oldest_unsaved.is_some_and(|&it| it <= file);
            match punched.filter(|it| it.spans == spans) {
                _ if others > 0 => {}
                _ if spans == 0 && !with_lost.contains(&file) => survey.unused.push(file),
                None if is_settled && needs_outline => {}
                None => survey.to_punch.push((file, spans)),
                Some(it) if is_settled => {
                    survey.unpunched_bytes += it.bytes.saturating_sub(it.needed_bytes);
                }
                Some(_) => {}
            }
        }
        survey
    }
}
