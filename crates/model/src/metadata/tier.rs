//! What the metadata knows of tiered storage: for each partition, one pointer to a
//! *manifest*, the list of its objects, which lies in the object store itself.
//!
//! # Invariant
//!
//! A record is *uploaded* once a committed pointer covers it, and not before, whatever the store has.
//! No replica gives up its copy of a retained record at or after [`Tiered::local_start`].

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{
    FeatureLevel, LeaderEpoch, LogPosition, MetadataLogId, Offset, ProducerEpoch, ProducerId,
    Sequence, TopicId,
};

/// The folder in the object store that has a topic's objects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TopicFolder {
    pub cluster: MetadataLogId,
    pub topic: TopicId,
    /// Changes whenever the topic's tiering is turned on. It is random from feature level 5 on, since a cluster
    /// that has gone back to a backup gives the same topic ids out again.
    pub generation: u32,
}

/// Names a manifest, and the object that was written with it. No name is used twice. Within a
/// partition's folder, the greatest is the newest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ManifestName {
    pub folder: TopicFolder,
    pub partition: u32,
    /// Where its last object ends.
    pub end: Offset,
    /// The log start offset when it was written.
    pub start: Offset,
    /// The size of its object's head, which holds the manifest.
    pub head_bytes: u32,
    /// The checksum of that head, which has the checksums of all that it lists.
    pub checksum: u64,
}

/// A manifest, and what it lists.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Uploaded {
    pub manifest: ManifestName,
    /// The log start offset when the manifest was written. Its objects cover all from here to `end`.
    pub start: Offset,
    pub end: Offset,
    /// The size of the batches in those objects, in Kafka's format.
    pub bytes: u64,
    /// The leader epoch at `start`.
    pub first_epoch: LeaderEpoch,
    /// The leader epoch of the last offset before `end`.
    pub last_epoch: LeaderEpoch,
    pub unended: Vec<Unended>,
    /// The checksum of what the manifest tells a restore, besides the records.
    pub description: u64,
}

/// A committed transaction of which a batch is uploaded, but not the marker. A loss on the disks can still
/// tear it, and the election that accepts that loss must not have to wait for the store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unended {
    pub producer: ProducerId,
    /// These cover its uploaded batches.
    pub offsets: Range<Offset>,
    /// What its next batch has. `None` after a hole, in which it may have ended.
    pub due: Option<(ProducerEpoch, Sequence)>,
    /// A log that reaches this position has been given its marker.
    pub ended_by: LogPosition,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tiered {
    pub uploaded: Uploaded,
    /// The local log start offset: no replica needs to have the records before it. It is beyond the
    /// uploaded end only if an unclean election has given up the offsets in between.
    pub local_start: Offset,
    /// The records before this offset are past the local retention. A move or a loss raises the local start
    /// beyond it, and the records in between are still owed to the disks if tiering is turned off.
    #[serde(default)]
    pub expired_end: Offset,
}

/// What a restore gives up of a partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    pub partition: u32,
    pub offsets: Range<Offset>,
    /// Each torn one's producer, and the offsets that cover its batches, which are left out too.
    pub transactions: Vec<(ProducerId, Range<Offset>)>,
    pub why: String,
    /// Whether their own cluster has deleted the records since the restore began, so that waiting is of no use.
    pub is_expired: bool,
}

/// The committed transactions of a partition that a restore cannot prove whole, with the copy's producer ids.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubts {
    /// The offsets cover the batches of one transaction, or of several that follow each other.
    pub transactions: Vec<(ProducerId, Range<Offset>)>,
    /// The producers of those whose markers were not uploaded. The copy ends with a commit marker for each.
    pub unended: Vec<ProducerId>,
    /// Whether some objects could not be read. They may be put back, so the list is made again before the promotion.
    pub is_partial: bool,
}

impl Loss {
    /// At least its size in bytes when it is encoded.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.why.len() + 2 * size_of_val(&self.transactions[..])
    }
}

impl Tiered {
    /// The feature level from which folders are unique, and `expired_end` and a restore's losses are kept.
    pub const LEVEL: FeatureLevel = FeatureLevel::new(5);

    /// The end of the records that are uploaded, and that no replica needs to have.
    pub fn spared_end(&self) -> Offset {
        self.local_start.min(self.uploaded.end)
    }

    /// The offsets from the log start offset on that replicas may lack, although local retention may keep them.
    pub fn owed(&self, start: Offset) -> Range<Offset> {
        self.expired_end.max(start)..self.spared_end()
    }

    /// Lets the replicas do without all that is uploaded.
    pub fn spare_all(&mut self) {
        self.local_start = self.local_start.max(self.uploaded.end);
    }
}

hawser_format::schema! {
    fixed TopicFolder { cluster: MetadataLogId, topic: TopicId, generation: u32 }
    fixed ManifestName {
        folder: TopicFolder, partition: u32, end: Offset, start: Offset, head_bytes: u32,
        checksum: u64,
    }
    struct Uploaded {
        0 manifest: ManifestName, 1 start: Offset, 2 end: Offset, 3 bytes: u64,
        4 first_epoch: LeaderEpoch, 5 last_epoch: LeaderEpoch, 6 unended: Vec<Unended> [optional],
        7 description: u64,
    }
    struct Unended {
        0 producer: ProducerId, 1 offsets: Range<Offset>, 2 due: Option<(ProducerEpoch, Sequence)>,
        3 ended_by: LogPosition,
    }
    struct Tiered { 0 uploaded: Uploaded, 1 local_start: Offset, 2 expired_end: Offset [since 5] }
    struct Doubts { 0 transactions: Vec<(ProducerId, Range<Offset>)>, 1 unended: Vec<ProducerId>, 2 is_partial: bool }
    struct Loss {
        0 partition: u32, 1 offsets: Range<Offset>, 2 transactions: Vec<(ProducerId, Range<Offset>)>, 3 why: String,
        4 is_expired: bool,
    }
}
