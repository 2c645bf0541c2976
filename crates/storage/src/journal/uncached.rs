//! Keeps the large runs of followers out of the page cache.
//!
//! Consumers read leaders, and a large run is never sorted. So two thirds of a busy disk's bytes would be
//! cached for nobody, push out what is read, and each take a page that the kernel must first find.
//!
//! # Invariant
//!
//! This changes only what is in memory. A batch is released once it is durable, and can still be read.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use hawser_model::ReplicaId;

use crate::fs::{BLOCK, File};
use crate::options::Options;
use crate::record::Record;

#[derive(Clone, Default)]
pub struct Uncached {
    replicas: Arc<BTreeSet<ReplicaId>>,
    least_run_bytes: u64,
}

impl Uncached {
    pub fn new(options: &Options) -> Self {
        Self { replicas: Arc::default(), least_run_bytes: options.large_run_bytes }
    }

    pub fn set(&mut self, replica_id: ReplicaId, is_cached: bool) {
        let replicas = Arc::make_mut(&mut self.replicas);
        _ = if is_cached { replicas.remove(&replica_id) } else { replicas.insert(replica_id) };
    }

    /// The whole blocks of a group commit that need not be cached, in order.
    pub(super) fn blocks(&self, records: &[Record], mut frames: &[Range<u64>]) -> Vec<Range<u64>> {
        let mut found = Vec::<Range<u64>>::new();
        for own in records.chunk_by(|a, b| a.entry.replica_id() == b.entry.replica_id()) {
            let run = frames[0].start..frames[own.len() - 1].end;
            frames = &frames[own.len()..];
            if run.end - run.start >= self.least_run_bytes
                && own[0].entry.replica_id().is_some_and(|it| self.replicas.contains(&it))
            {
                let joined = found.pop_if(|last| last.end == run.start);
                found.push(joined.map_or(run.start, |it| it.start)..run.end);
            }
        }
        let whole = |it: Range<u64>| it.start.next_multiple_of(BLOCK)..it.end / BLOCK * BLOCK;
        found.into_iter().map(whole).filter(|it| !it.is_empty()).collect()
    }
}

/// Writes the pieces, with a write of its own for each of the ranges. The kernel caches one write in
/// units of up to 2 MiB, and releases only whole ones.
pub(super) fn write_apart(
    file: &dyn File,
    mut position: u64,
    mut pieces: &mut [&[u8]],
    ranges: &[Range<u64>],
) -> io::Result<()> {
    for cut in ranges.iter().flat_map(|it| [it.start, it.end]) {
        let (mut part, mut rest_bytes) = (Vec::new(), (cut - position) as usize);
        while pieces[0].len() < rest_bytes {
            rest_bytes -= pieces[0].len();
            part.push(*pieces.split_off_first_mut().expect("it has just been looked at"));
        }
        part.extend(pieces[0].split_off(..rest_bytes));
        file.write_pieces_at(std::mem::replace(&mut position, cut), &part)?;
    }
    file.write_pieces_at(position, pieces)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fs::{Access, FileSystem, MemoryFileSystem};
    use crate::record::LogEntry;

    #[test]
    fn only_whole_blocks_of_large_runs_of_those_replicas_are_released() {
        let mut uncached = Uncached::new(&Options { large_run_bytes: 9000, ..Options::tiny() });
        (2..=6).for_each(|id| uncached.set(ReplicaId::new(id), false));
        uncached.set(ReplicaId::new(6), true);
        let sizes =
            [(1, 10_000), (2, 5000), (2, 5000), (3, 10_000), (4, 8999), (5, 11_001), (6, 20_000)];
        let record = |(id, _)| Record::of_replica(ReplicaId::new(id), LogEntry::Delete);
        let mut end = 0;
        let frames = sizes.map(|(_, size)| {
            let start = end;
            end += size;
            start..end
        });

        let blocks = uncached.blocks(&sizes.map(record), &frames);

        assert_eq!(blocks, [3 * BLOCK..7 * BLOCK, 10 * BLOCK..12 * BLOCK]);
    }

    #[test]
    fn pieces_arrive_whole_wherever_they_are_cut() {
        for (from, to) in (2..=12).flat_map(|from| (from..=12).map(move |to| (from, to))) {
            let memory = MemoryFileSystem::new();
            let file = memory.create("file", Access::Buffered).unwrap();
            let mut pieces = ["abc", "", "d", "efghij"].map(str::as_bytes);

            write_apart(&*file, 2, &mut pieces, std::slice::from_ref(&(from..to))).unwrap();

            assert_eq!(memory.read("file").unwrap(), b"\0\0abcdefghij");
        }
    }
}
