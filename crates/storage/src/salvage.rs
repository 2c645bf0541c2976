//! Finds the batches on a disk that cannot be recovered, by searching its files for frames.
//!
//! It needs no checkpoint, and so has neither the catalog nor the key. It cannot tell whether a batch
//! was committed, or has been deleted since. Next to damage it may take for a frame what a client
//! put in a record. So it is a last resort for an operator, and no broker uses it.
//!
//! # Invariant
//!
//! It changes no file. It gives each batch whose body is intact, once, in the order of their offsets. It
//! cannot check a header, so of two batches that claim an offset it gives both, unless one was truncated.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use hawser_model::{Offset, OffsetSet, ReplicaId};
use hawser_protocol::batch::{Batch, BatchHeader};

use crate::checksum::long_checksum;
use crate::fs::{Access, BadSectorFileSystem, Claim, FileSystem, RealFileSystem};
use crate::name::Name;
use crate::opening::OpenError;
use crate::record::{Entry, LogEntry};
use crate::{frame, recovery};

pub struct Salvage {
    fs: Arc<dyn FileSystem>,
    /// The journal's files in order, and then the segments. Each has the name that it had in use.
    files: Vec<(Name, String)>,
    _claim: Claim,
}

/// Where a batch's body is: the index of its file, and its bytes there.
type Place = (usize, Range<usize>);

enum Find {
    Batch(Found),
    Truncation(Offset),
}

struct Found {
    header: BatchHeader,
    body_checksum: u64,
    place: Place,
}

impl Salvage {
    pub fn of(folder: &Path) -> Result<Self, OpenError> {
        Self::of_files(Arc::new(RealFileSystem::read_only(folder)))
    }

    pub fn of_files(fs: Arc<dyn FileSystem>) -> Result<Self, OpenError> {
        let (_claim, fs) = (recovery::claim(&*fs)?, BadSectorFileSystem::over(fs));
        let parse = |file: String| {
            // A file that recovery has set aside has more to its name.
            let name = Name::parse(&Vec::from_iter(file.split('.').take(2)).join("."))?;
            matches!(name, Name::Journal(_) | Name::Segment(..)).then_some((name, file))
        };
        let mut files = Vec::from_iter(fs.list()?.into_iter().filter_map(parse));
        files.sort_unstable();
        Ok(Self { fs, files, _claim })
    }

    /// Whether the folder has no file that could hold a batch.
    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    /// Each replica, with the ranges of offsets that its batches cover.
    pub fn replicas(&self) -> io::Result<BTreeMap<ReplicaId, Vec<Range<Offset>>>> {
        let mut all = BTreeMap::<_, OffsetSet>::new();
        self.search(|replica_id, find| {
            let Find::Batch(Found { header, .. }) = find else { return };
            all.entry(replica_id).or_default().add(header.base..header.end());
        })?;
        Ok(all.into_iter().map(|(replica_id, ranges)| (replica_id, ranges.into_ranges())).collect())
    }

    pub fn read(&self, replica_id: ReplicaId, mut visit: impl FnMut(&Batch)) -> io::Result<()> {
        let mut finds = Vec::new();
        self.search(|owner, find| finds.extend((owner == replica_id).then_some(find)))?;
        for Found { header, place: (file, bytes), .. } in sift(finds) {
            let mut body = vec![0; bytes.len()];
            let file = self.fs.open(&self.files[file].1, Access::Buffered)?;
            file.read_at(bytes.start as u64, &mut body)?;
            visit(&Batch { header, body: body.into() });
        }
        Ok(())
    }

    fn search(&self, mut visit: impl FnMut(ReplicaId, Find)) -> io::Result<()> {
        for (index, (name, file)) in self.files.iter().enumerate() {
            let (bytes, mut position) = (self.fs.read(file)?, 0);
            while position < bytes.len() {
                let Some((entry, body, size)) = frame::decode_untagged(&bytes[position..]) else {
                    position += 1;
                    continue;
                };
                position += size;
                match (*name, entry) {
                    (_, Entry::Appended(id, header, _))
                    | (Name::Segment(id, _), Entry::Sorted(header, _)) => {
                        let place = (index, position - body.len()..position);
                        let body_checksum = long_checksum(body);
                        visit(id, Find::Batch(Found { header, body_checksum, place }));
                    }
                    (_, Entry::Replica(id, LogEntry::Truncate(end))) => {
                        visit(id, Find::Truncation(end));
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }
}

/// Sorts one replica's batches, and leaves out copies and those that were replaced. That takes both a
/// truncation and a batch in their place, so no one corrupt header can bring it about.
fn sift(finds: Vec<Find>) -> Vec<Found> {
    let (mut kept, mut truncated) = (BTreeMap::<_, Vec<Found>>::new(), Vec::new());
    for find in finds {
        match find {
            Find::Batch(it) => kept.entry(it.header.base).or_default().push(it),
            Find::Truncation(end) => truncated.extend(kept.split_off(&end).into_values().flatten()),
        }
    }
    let mut all = Vec::from_iter(kept.into_values().flatten());
    let headers = BTreeMap::from_iter(all.iter().map(|it| (it.header.base, it.header)));
    truncated.retain(|Found { header, .. }| {
        let rival = headers.range(..header.end()).next_back();
        rival.is_none_or(|(_, it)| it.end() <= header.base || it.epoch < header.epoch)
    });
    all.extend(truncated);
    all.sort_by_key(|it| (it.header.base, it.header.epoch, it.body_checksum));
    all.dedup_by_key(|it| (it.header, it.body_checksum));
    all
}
