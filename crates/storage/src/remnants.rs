//! Remnants: the headers of batches that a full disk had to free before it could save the producer
//! state that covers them. Recovery needs only the headers to replay those batches.
//!
//! # Invariant
//!
//! The file's space is reserved when the disk is opened. It holds only headers of committed
//! batches, so one that is no longer needed does no harm. A piece that is still needed is never
//! overwritten with other bytes.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use hawser_model::Offset;
use hawser_protocol::batch::BatchHeader;

use crate::catalog::Log;
use crate::fs::{Access, File, if_found, is_full};
use crate::name::FileId;
use crate::record::ReplicaInstance;
use crate::shared::Shared;
use crate::walk::Walk;
use crate::{headers, piece};

const NAME: &str = "remnants";
/// The salt of the file's checksums. No other file ever has this id.
const FILE: FileId = FileId(u64::MAX);

/// Some consecutive headers of one replica.
type Piece = (ReplicaInstance, Vec<BatchHeader>);

#[derive(Default)]
pub struct Remnants {
    headers: BTreeMap<(ReplicaInstance, Offset), BatchHeader>,
    /// The file, as far as the last piece that is needed.
    contents: Vec<u8>,
}

impl Remnants {
    /// Reserves the file's space, if the disk has enough. A disk that has lost writes may have
    /// remnants beyond its high watermark, where other batches may be appended. Then all remnants
    /// are dropped.
    pub fn recover(shared: &Shared) -> io::Result<Self> {
        let bytes = shared.options.remnant_bytes();
        if let Some(file) = unless_full(open(shared))?
            && file.size()? < bytes
        {
            unless_full(file.allocate(bytes).and_then(|()| file.sync()))?;
            shared.folder.fs.sync_folder()?;
        }
        let mut remnants = Self::load(shared)?;
        let is_ahead = |(&(instance, base), _)| ask(shared, instance, |log| base >= log.committed);
        if remnants.headers.iter().any(is_ahead) {
            remnants.headers.clear();
            remnants.contents.fill(0);
            remnants.store(shared)?;
        }
        Ok(remnants)
    }

    pub fn load(shared: &Shared) -> io::Result<Self> {
        let file = Bytes::from(if_found(shared.folder.fs.read(NAME))?.unwrap_or_default());
        let (mut headers, mut at, mut needed_bytes) = (BTreeMap::new(), 0, 0);
        while let Some((piece, end)) = piece::decode(shared.folder.salt(FILE), &file, at)
            && let Ok((instance, found)) = postcard::from_bytes::<Piece>(&piece)
        {
            if ask(shared, instance, |log| found.iter().any(|header| header.base >= log.saved.at)) {
                headers.extend(found.into_iter().map(|header| ((instance, header.base), header)));
                needed_bytes = end;
            }
            at = end;
        }
        Ok(Self { headers, contents: file[..needed_bytes].to_vec() })
    }

    /// The headers in a range, from here or from the log. `None` unless every batch is accounted
    /// for: a repair from a compacted peer may have left some out.
    pub fn headers(
        &self,
        shared: &Shared,
        instance: ReplicaInstance,
        range: Range<Offset>,
    ) -> io::Result<Option<Vec<BatchHeader>>> {
        let kept = |base| self.headers.get(&(instance, base)).copied().filter(|_| base < range.end);
        let mut headers: Vec<_> =
            std::iter::successors(kept(range.start), |last| kept(last.end())).collect();
        let next = headers.last().map_or(range.start, BatchHeader::end);
        let mut walk = Walk::new(shared, instance.replica_id, next..range.end);
        walk.includes_trimmed = true;
        headers.extend(
            headers::collect(shared, instance.replica_id, walk)?.map_or(vec![], |it| it.headers),
        );
        let follow = |next, header: &BatchHeader| (header.base == next).then(|| header.end());
        let end = headers.iter().try_fold(range.start, follow);
        Ok((end >= Some(range.end)).then_some(headers))
    }

    /// Takes in the headers of a range. They are safe only once they are stored.
    pub fn gather(
        &mut self,
        shared: &Shared,
        instance: ReplicaInstance,
        range: Range<Offset>,
    ) -> io::Result<()> {
        let mut new = self.headers(shared, instance, range)?.unwrap_or_default();
        new.retain(|header| self.headers.insert((instance, header.base), *header).is_none());
        if !new.is_empty() {
            let piece = postcard::to_io(&(instance, new), Vec::new()).expect("it is memory");
            piece::encode(shared.folder.salt(FILE), 0, &piece, &mut self.contents);
        }
        Ok(())
    }

    /// Stores as much as there is space for. All is written again, since after a failed fsync what
    /// was loaded may be in the page cache only.
    pub fn store(&self, shared: &Shared) -> io::Result<()> {
        if !self.contents.is_empty()
            && let Some(file) = unless_full(open(shared))?
        {
            unless_full(file.write_at(0, &self.contents))?;
            unless_full(file.sync())?;
        }
        Ok(())
    }
}

/// False if this instance of the replica has been deleted since.
fn ask(shared: &Shared, instance: ReplicaInstance, question: impl FnOnce(&Log) -> bool) -> bool {
    let catalog = shared.catalog.lock();
    catalog
        .logs()
        .get(&instance.replica_id)
        .filter(|log| log.instance == instance)
        .is_some_and(question)
}

fn open(shared: &Shared) -> io::Result<Arc<dyn File>> {
    let fs = &shared.folder.fs;
    if_found(fs.open(NAME, Access::Buffered))?.map_or_else(|| fs.create(NAME, Access::Buffered), Ok)
}

fn unless_full<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if is_full(&error) => Ok(None),
        other => other.map(Some),
    }
}
