//! What a log knows of its partition's records in the object store.
//!
//! # Invariant
//!
//! To everything else in this crate, a tiered log simply starts where its disk's records do. It gives
//! up a record that is still retained only below the local start that the controller has committed.

use std::ops::Range;

use hawser_model::Offset;
use hawser_model::metadata::{Partition, Unended};
use hawser_protocol::batch::{Batch, Kind};

use super::Log;

#[derive(Debug, Default)]
pub struct Tier {
    /// The log start offset of both tiers together.
    earliest: Offset,
    /// The disk needs no record before this offset.
    spared_end: Offset,
    pub(super) uploaded_end: Offset,
    /// Where the log resumed after its latest skip.
    pub(super) resumed_at: Offset,
    pub(super) unended: Vec<Unended>,
    /// Whether the store has outlived the log, and stands for all before its latest skip.
    stands_for_log: bool,
    /// The disk has reported the records before this offset as past the local retention.
    pub expired_end: Offset,
    /// The size of the batches that were committed from `new_from` on. The uploader sets both.
    pub new_bytes: u64,
    pub new_from: Offset,
    /// The uploader waits for `new_bytes` to reach this.
    pub awaited_bytes: Option<u64>,
    /// The latest run of batches that this process has seen committed, none of them a transaction's.
    plain: Range<Offset>,
}

impl Tier {
    pub(super) fn note_commit(&mut self, batch: &Batch) {
        let header = &batch.header;
        if header.base >= self.new_from {
            self.new_bytes += batch.size() as u64;
        }
        self.plain = match header.contents.kind {
            Kind::Plain if self.plain.end == header.base => self.plain.start..header.end(),
            Kind::Plain => header.base..header.end(),
            _ => header.end()..header.end(),
        };
    }
}

impl Log {
    /// The log start offset that clients see. It is before [`Self::start`] if the object store has the
    /// records in between.
    pub fn earliest(&self) -> Offset {
        self.earliest_given(self.start)
    }

    /// The same, if the disk's records start at `start`.
    pub fn earliest_given(&self, start: Offset) -> Offset {
        self.tier.as_ref().map_or(start, |tier| tier.earliest.min(start))
    }

    /// Whether the record at this offset must be read from the object store.
    pub fn is_remote(&self, offset: Offset) -> bool {
        offset < self.start && offset >= self.earliest()
    }

    /// No committed batch from this offset on is a transaction's, or a marker.
    pub fn transactional_end(&self) -> Offset {
        let plain = self.tier().map(|it| &it.plain).filter(|it| it.end == self.committed);
        plain.map_or(self.committed, |it| it.start)
    }

    /// Whether the producer's open transaction begins in the object store, which has it as aborted. This log has
    /// then lost the marker: only transactions that have ended are uploaded.
    pub fn was_uploaded_as_aborted(&self, producer: hawser_model::ProducerId) -> bool {
        let Some((tier, first)) = self.tier().zip(self.open_since(producer)) else { return false };
        let has_all_uploaded = !tier.stands_for_log;
        has_all_uploaded
            && (tier.earliest..tier.uploaded_end).contains(&first)
            && tier.unended.iter().all(|it| it.producer != producer)
    }

    pub fn tier(&self) -> Option<&Tier> {
        self.tier.as_deref()
    }

    pub fn tier_mut(&mut self) -> Option<&mut Tier> {
        self.tier.as_deref_mut()
    }

    /// Takes the partition's latest metadata. `None` if its topic is not tiered.
    pub fn set_tier(&mut self, partition: Option<&Partition>) {
        let Some(partition) = partition else { return self.tier = None };
        // An empty log may be saving the pieces of a jump, which brings its leader's start.
        if partition.start.offset > self.producer_state.tiered_start && self.end() > Offset::ZERO {
            self.producer_state.tiered_start = partition.start.offset;
            self.save();
        }
        let tier = self.tier.get_or_insert_default();
        tier.earliest = partition.start.offset.max(self.producer_state.tiered_start);
        tier.spared_end = partition.tiered.as_ref().map_or(Offset::ZERO, |it| it.spared_end());
        let uploaded = partition.tiered.as_ref().map(|it| &it.uploaded);
        (tier.uploaded_end, tier.unended) =
            uploaded.map(|it| (it.end, it.unended.clone())).unwrap_or_default();
        tier.stands_for_log =
            partition.tiered.as_ref().is_some_and(|it| it.local_start > it.uploaded.end);
        tier.resumed_at = partition.skips.last().map_or(Offset::ZERO, |it| it.to);
        self.drop_spared();
        self.forget_uploaded_transactions();
    }

    pub fn expire_locally(&mut self, before: Offset) {
        self.tier.iter_mut().for_each(|tier| tier.expired_end = before);
        self.drop_spared();
    }

    /// Whether as much has been committed as the uploader waits for. It then waits no longer.
    pub fn ends_wait_for_bytes(&mut self) -> bool {
        let Some(Tier { new_bytes, awaited_bytes, .. }) = self.tier_mut() else { return false };
        awaited_bytes.take_if(|awaited| new_bytes >= awaited).is_some()
    }

    /// Keeps none of the records that the disk does not need.
    pub fn drop_all_spared(&mut self) {
        self.trim(self.tier().map_or(Offset::ZERO, |it| it.spared_end));
    }

    /// Of the records that the disk does not need, it keeps those that local retention asks for, unless
    /// a gap follows them. So a new replica backfills nothing from before the local start.
    pub fn drop_spared(&mut self) {
        let Some(&Tier { spared_end, expired_end, .. }) = self.tier() else { return };
        let last_gap = self.gaps().iter().rfind(|gap| gap.start < spared_end);
        self.trim(last_gap.map_or(expired_end, |gap| gap.end.max(expired_end)).min(spared_end));
    }
}
