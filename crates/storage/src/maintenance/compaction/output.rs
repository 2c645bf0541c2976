//! The segments that a pass of compaction writes.
//!
//! # Invariant
//!
//! Their ranges follow one another without a gap, and each is handed to the journal as soon as it
//! is whole, so that a pass needs room for only about one of them.

use std::io;
use std::sync::Arc;

use hawser_model::Offset;
use hawser_protocol::batch::Batch;

use crate::fs::{Access, File};
use crate::policy::SegmentLimits;
use crate::record::{Edition, Entry, Record};
use crate::segment::{Encoder, Origin, Segment};
use crate::shared::{Purpose, Shared};

pub struct Output {
    edition: Edition,
    limits: SegmentLimits,
    /// Where the segment that is being written begins.
    start: Offset,
    open: Option<(Segment, Arc<dyn File>)>,
    encoder: Encoder,
}

impl Output {
    pub fn new(edition: Edition, start: Offset, limits: SegmentLimits) -> Self {
        Self { edition, limits, start, open: None, encoder: Encoder::default() }
    }

    pub fn write(&mut self, shared: &Shared, batches: Vec<Batch>) -> io::Result<()> {
        let mut rest = &batches[..];
        while let Some(first) = rest.first() {
            let (segment, file) = self.open(shared)?;
            let count = self.limits.count_admitted(Some(&segment), rest.iter());
            if count == 0 {
                self.close(shared, first.header.base)?;
                continue;
            }
            let (replica_id, admitted) = (self.edition.life.replica_id, &rest[..count]);
            let grown =
                self.encoder.append(&shared.folder, replica_id, segment, &*file, admitted)?;
            file.release(segment.bytes..grown.bytes);
            (self.open, rest) = (Some((grown, file)), &rest[count..]);
        }
        Ok(())
    }

    /// Ends the present segment at this offset.
    pub fn close(&mut self, shared: &Shared, end: Offset) -> io::Result<()> {
        if end <= self.start {
            return Ok(());
        }
        let (segment, file) = self.open(shared)?;
        file.sync()?;
        shared.folder.fs.sync_folder()?;
        let entry = Entry::Rewritten(self.edition, Segment { end, ..segment }, self.start..end);
        shared.note(
            vec![Record::bare(entry)],
            Purpose::Compaction(self.edition.life.replica_id, None),
        );
        (self.start, self.open) = (end, None);
        Ok(())
    }

    pub fn discard(self, shared: &Shared) {
        let names = self.open.map(|(segment, _)| segment.names(self.edition.life.replica_id));
        shared.catalog.lock().garbage.extend(names.into_iter().flatten());
    }

    fn open(&mut self, shared: &Shared) -> io::Result<(Segment, Arc<dyn File>)> {
        if let Some(open) = &self.open {
            return Ok(open.clone());
        }
        let id = shared.folder.new_journaled_file_id();
        let segment = Segment::empty(id, Origin::Compaction, self.start);
        let file =
            shared.folder.create(segment.name(self.edition.life.replica_id), Access::Buffered)?;
        Ok(self.open.insert((segment, file)).clone())
    }
}
