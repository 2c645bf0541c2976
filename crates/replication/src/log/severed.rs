//! The *severed* batches of a log: an uncommitted one that recovery found corrupt, and all after it.
//!
//! # Invariant
//!
//! They are no part of the log, which ends before them. They return once other replicas have supplied
//! all the corrupt ones, or an operator has written those off, which leaves no other replica that has
//! them. So an empty batch never takes the place of one that could be fetched.
//!
//! A follower takes its leader's batches in their place. It keeps the intact ones as *spares* until it
//! has those offsets again, since the leader may have a gap there.

use hawser_model::metadata::Partition;
use hawser_model::{LeaderEpoch, LogPosition, Offset, OffsetSet};
use hawser_protocol::batch::{Batch, BatchHeader};
use hawser_protocol::peer::control::SeveredTail;
use hawser_storage::SeveredBatch;

use super::Log;

impl Log {
    /// What an unclean election of this replica would add to its log.
    pub fn severed_tail(&self) -> Option<SeveredTail> {
        let last = self.severed.last()?.header;
        let position =
            LogPosition { epoch: last.epoch.max(self.position().epoch), end: last.end() };
        let gaps =
            OffsetSet::from_iter(self.corrupt_severed().map(|it| it.base..it.end())).into_ranges();
        Some(SeveredTail { position, gaps })
    }

    pub fn corrupt_severed(&self) -> impl Iterator<Item = BatchHeader> {
        self.severed.iter().filter(|it| it.body.is_none()).map(|it| it.header)
    }

    pub fn intact_severed(&self) -> impl Iterator<Item = Batch> {
        self.severed.iter().filter_map(intact)
    }

    /// Takes another replica's batch, if it is a corrupt severed one. With the last of those, all
    /// severed batches return to the log. The replica must have no leader.
    pub fn mend_severed(&mut self, batch: &Batch) {
        let place = self.severed.partition_point(|it| it.header.base < batch.header.base);
        let own = self.severed.get_mut(place).filter(|it| it.header == batch.header);
        let Some(own) = own.filter(|_| batch.is_whole()) else { return };
        own.body.get_or_insert_with(|| batch.body.clone());
        if self.corrupt_severed().next().is_none() {
            let mended = std::mem::take(&mut self.severed);
            mended.iter().filter_map(intact).for_each(|batch| self.append(batch));
        }
    }

    /// The severed or spare batch of this epoch that has this offset, if it is intact.
    pub(crate) fn severed_batch(&self, epoch: LeaderEpoch, offset: Offset) -> Option<Batch> {
        [&self.severed, &self.spares].into_iter().find_map(|batches| {
            let found = batches.get(batches.partition_point(|it| it.header.end() <= offset))?;
            intact(found).filter(|it| it.header.epoch == epoch && it.header.base <= offset)
        })
    }

    pub(crate) fn drop_severed(&mut self) {
        self.spares.append(&mut self.severed);
    }

    pub(super) fn drop_needless_spares(&mut self) {
        let first_gap = self.gaps().first().map_or(Offset::MAX, |gap| gap.start);
        let held = self.committed.min(first_gap);
        if self.spares.last().is_some_and(|last| last.header.end() <= held) {
            self.spares = Vec::new();
        }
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

fn intact(SeveredBatch { header, body }: &SeveredBatch) -> Option<Batch> {
    Some(Batch { header: *header, body: body.clone()? })
}
