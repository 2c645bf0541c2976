//! The *severed* batches of a log: an uncommitted one that recovery found corrupt, and all after it.
//!
//! # Invariant
//!
//! They are no part of the log, which ends before them, and are dropped once the replica has a leader
//! or is one. They return only if an operator has written the corrupt ones off, which leaves no other
//! replica that has those. So an empty batch never takes the place of one that could be fetched.

use hawser_model::LogPosition;
use hawser_model::metadata::Partition;
use hawser_protocol::batch::Batch;
use hawser_protocol::peer::control::SeveredTail;
use hawser_storage::SeveredBatch;

use super::Log;

impl Log {
    /// What an unclean election of this replica would add to its log.
    pub fn severed_tail(&self) -> Option<SeveredTail> {
        let last = self.severed.last()?.header;
        let position =
            LogPosition { epoch: last.epoch.max(self.position().epoch), end: last.end() };
        let corrupt = self.severed.iter().filter(|it| it.body.is_none());
        let mut gaps = Vec::from_iter(corrupt.map(|it| it.header.base..it.header.end()));
        gaps.dedup_by(|next, kept| {
            let touches = next.start == kept.end;
            if touches {
                kept.end = next.end;
            }
            touches
        });
        Some(SeveredTail { position, gaps })
    }

    pub(crate) fn drop_severed(&mut self) {
        self.severed = Vec::new();
    }

    /// For a new leader. Appends the severed batches again, as they were, up to the first corrupt one
    /// that is not written off. One that is keeps its header, for the producer state, and has no records.
    pub(crate) fn rejoin_severed(&mut self, partition: &Partition) {
        for SeveredBatch { header, body } in std::mem::take(&mut self.severed) {
            self.append(match body {
                Some(body) => Batch { header, body },
                None if partition.has_written_off(header.base) => Batch::emptied_with(header),
                None => return,
            });
        }
    }
}
