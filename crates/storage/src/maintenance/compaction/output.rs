//! The segments that a pass of compaction writes.
//!
//! # Invariant
//!
//! Their ranges follow one another without a gap. Each is recorded in the journal as soon as it is
//! complete, so that a pass needs free space for only about one of them. A turn writes only a few,
//! however small the topic's segments are.

use std::io;
use std::sync::Arc;

use hawser_model::Offset;
use hawser_protocol::batch::Batch;

use crate::fs::{Access, File};
use crate::maintenance::removal;
use crate::policy::SegmentLimits;
use crate::record::{Entry, HistoryVersion, Record};
use crate::segment::{Encoder, Origin, Segment};
use crate::shared::{Purpose, Shared};

/// Each segment costs two fsyncs, and makes garbage of about one other, which is two files. Removal
/// gets one turn for each of compaction's and must stay ahead, or the garbage would fill the disk.
const SEGMENTS_PER_TURN: usize = removal::FILES_PER_TURN / 2 - 1;

pub struct Output {
    history_version: HistoryVersion,
    limits: SegmentLimits,
    /// Where the segment that is being written begins.
    start: Offset,
    open: Option<(Segment, Arc<dyn File>)>,
    /// Batches that are to be kept, and have not been written yet.
    pub waiting: Vec<Batch>,
    encoder: Encoder,
}

impl Output {
    pub fn new(history_version: HistoryVersion, start: Offset, limits: SegmentLimits) -> Self {
        Self {
            history_version,
            limits,
            start,
            open: None,
            waiting: Vec::new(),
            encoder: Encoder::default(),
        }
    }

    /// Writes as many of the waiting batches as one turn allows.
    pub fn write_some(&mut self, shared: &Shared) -> io::Result<()> {
        let mut closed = 0;
        while let Some(first) = self.waiting.first().filter(|_| closed < SEGMENTS_PER_TURN) {
            let base = first.header.base;
            let (segment, file) = self.open(shared)?;
            let count = self.limits.count_admitted(Some(&segment), &self.waiting);
            if count == 0 {
                self.close(shared, base)?;
                closed += 1;
                continue;
            }
            let (replica_id, admitted) =
                (self.history_version.instance.replica_id, &self.waiting[..count]);
            let grown =
                self.encoder.append(&shared.folder, replica_id, segment, &*file, admitted)?;
            file.release(segment.bytes..grown.bytes);
            self.open = Some((grown, file));
            self.waiting.drain(..count);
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
        let entry =
            Entry::Rewritten(self.history_version, Segment { end, ..segment }, self.start..end);
        shared.write_internal(
            vec![Record::bare(entry)],
            Purpose::Compaction(self.history_version.instance.replica_id, None),
        );
        (self.start, self.open) = (end, None);
        Ok(())
    }

    pub fn discard(self, shared: &Shared) {
        let names =
            self.open.map(|(segment, _)| segment.names(self.history_version.instance.replica_id));
        shared.catalog.lock().garbage.extend(names.into_iter().flatten());
    }

    fn open(&mut self, shared: &Shared) -> io::Result<(Segment, Arc<dyn File>)> {
        if let Some(open) = &self.open {
            return Ok(open.clone());
        }
        let id = shared.folder.new_journaled_file_id();
        let segment = Segment::empty(id, Origin::Compaction, self.start);
        let file = shared
            .folder
            .create(segment.name(self.history_version.instance.replica_id), Access::Buffered)?;
        Ok(self.open.insert((segment, file)).clone())
    }
}
