//! Finds the batches on a disk that cannot be recovered, by searching its files for frames.
//!
//! It needs no checkpoint, and so has neither the catalog nor the key. It cannot tell whether a batch
//! was committed, or has been deleted since. Next to damage it may take for a frame what a client
//! put in a record. So it is a last resort for an operator, and no broker uses it.
//!
//! # Invariant
//!
//! It changes no file. The batches that it gives have intact bodies, and ascend without overlap.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use hawser_model::{Offset, ReplicaId};
use hawser_protocol::batch::{Batch, BatchHeader};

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

/// The batches of one replica that have been found so far, by their first offset.
#[derive(Default)]
struct Found(BTreeMap<Offset, (BatchHeader, Place)>);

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
        let mut all = BTreeMap::<_, BTreeMap<Offset, Offset>>::new();
        self.search(|replica_id, header, _, _| {
            let ranges = all.entry(replica_id).or_default();
            let before = ranges.range(..=header.base).next_back().filter(|it| *it.1 >= header.base);
            let start = before.map_or(header.base, |(&start, _)| start);
            let touched = ranges.extract_if(start..=header.end(), |_, _| true);
            let end = touched.map(|(_, end)| end).fold(header.end(), Offset::max);
            ranges.insert(start, end);
        })?;
        let list = |ranges: BTreeMap<_, _>| ranges.into_iter().map(|(a, b)| a..b).collect();
        Ok(all.into_iter().map(|(replica_id, ranges)| (replica_id, list(ranges))).collect())
    }

    pub fn read(&self, replica_id: ReplicaId, mut visit: impl FnMut(&Batch)) -> io::Result<()> {
        let (mut all, mut found) = (Vec::new(), Found::default());
        self.search(|owner, header, place, follows| {
            all.extend((owner == replica_id).then_some((header, place, follows)));
        })?;
        let mut all = all.into_iter().peekable();
        while let Some((header, place, follows)) = all.next() {
            let is_followed = all.peek().is_some_and(|(next, ..)| next.base == header.end());
            found.add(header, place, follows || is_followed);
        }
        for (header, (file, bytes)) in found.0.into_values() {
            let mut body = vec![0; bytes.len()];
            let file = self.fs.open(&self.files[file].1, Access::Buffered)?;
            file.read_at(bytes.start as u64, &mut body)?;
            visit(&Batch { header, body: body.into() });
        }
        Ok(())
    }

    /// Also tells `visit` whether each batch begins where its replica's last entry left the log.
    fn search(&self, mut visit: impl FnMut(ReplicaId, BatchHeader, Place, bool)) -> io::Result<()> {
        let mut ends = BTreeMap::new();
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
                        let follows = ends.insert(id, header.end()) == Some(header.base);
                        visit(id, header, (index, position - body.len()..position), follows);
                    }
                    (_, Entry::Replica(id, LogEntry::Truncate(end))) => _ = ends.insert(id, end),
                    _ => {}
                }
            }
        }
        Ok(())
    }
}

impl Found {
    /// A batch displaces those that it overlaps, unless one of them is from a later leader. A file
    /// that has been reused still holds older frames after its own.
    ///
    /// Within one epoch, a batch that is in sequence with neither neighbour, or spans more than its
    /// rival, is taken to have a corrupt header, and displaces nothing.
    fn add(&mut self, header: BatchHeader, place: Place, is_in_sequence: bool) {
        let displaces = |rival: &BatchHeader| match header.epoch == rival.epoch {
            true => is_in_sequence && header.contents.span <= rival.contents.span,
            false => header.epoch > rival.epoch,
        };
        let earlier = self.0.range(..header.end()).rev().map(|(_, (it, _))| *it);
        let rivals = Vec::from_iter(earlier.take_while(|it| it.end() > header.base));
        if rivals.iter().all(displaces) {
            rivals.iter().for_each(|rival| _ = self.0.remove(&rival.base));
            self.0.insert(header.base, (header, place));
        }
    }
}
