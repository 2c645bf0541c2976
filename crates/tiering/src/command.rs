//! What a broker asks of tiered storage, and the replies.
//!
//! # Invariant
//!
//! A command is one attempt, and gets exactly one reply or failure, in any order. Every command may
//! be repeated. Only [`Command::Sweep`] and [`Command::Purge`] delete records.

use std::collections::BTreeMap;
use std::ops::Range;

use hawser_format::FeatureLevel;
use hawser_model::metadata::{
    Doubts, Loss, ManifestName, Source, TopicFolder, TornTransaction, Uploaded,
};
use hawser_model::{
    LeaderEpoch, LogPosition, NodeId, Offset, ProducerId, Timestamp, TransactionSerial,
};
use hawser_protocol::batch::Batch;
use hawser_protocol::peer::backfill::Chunk;
use hawser_storage::checksum::long_checksum;
use hawser_storage::{TimeMatch, TimeQuery};

/// What a manifest has for the times of a lost object, which may be any.
pub const UNKNOWN_TIME: Timestamp = Timestamp::new(i64::MAX);

#[derive(Clone, Debug)]
pub enum Command {
    Write(Box<Write>),
    /// Reads from the batch that contains `range.start`, or the next: at least one batch, then as
    /// many as fit in `max_bytes` and begin before `range.end`. It may stop early, and returns no
    /// batch if it covers only unused offsets.
    Read {
        manifest: ManifestName,
        range: Range<Offset>,
        max_bytes: u32,
    },
    /// Searches the records within the range by timestamp.
    FindTime {
        manifest: ManifestName,
        range: Range<Offset>,
        query: TimeQuery,
    },
    /// Finds the latest leader epoch that is not after `epoch`, and where the next begins.
    FindEpoch {
        manifest: ManifestName,
        epoch: LeaderEpoch,
    },
    /// Lists the oldest objects that end after `from`: at most `most`, perhaps fewer, but one if there is any.
    List {
        manifest: ManifestName,
        from: Offset,
        most: u32,
    },
    /// Deletes the partition's objects that lie wholly before the start of this committed manifest.
    /// Those that failed attempts have left go with the others.
    Sweep {
        manifest: ManifestName,
    },
    /// Finds each intact manifest that could be the partition's latest, furthest first, by listing the store.
    Histories {
        folder: TopicFolder,
        partition: u32,
    },
    /// Lists the transactions that a restore of this manifest must leave out.
    Withheld {
        manifest: ManifestName,
    },
    /// Finds how far beyond `start` a later manifest has had this one's objects deleted.
    Swept {
        manifest: ManifestName,
        start: Offset,
    },
    /// Finds what a restore must give up to get past the offset `at`, if anything.
    Loss {
        manifest: ManifestName,
        at: Offset,
    },
    /// Deletes all in the folder of a topic that was deleted, or whose tiering was turned off.
    Purge {
        folder: TopicFolder,
    },
    /// Reads the whole object that has the offset `at`, from the store and not from the cache.
    Verify {
        manifest: ManifestName,
        at: Offset,
    },
    /// Lists the topics that have objects, of every cluster.
    Topics,
    /// Stores a broker's newest horizons. It never fails, since they only shorten the list of [`Self::Doubts`].
    Vouch {
        broker: NodeId,
        horizons: Horizons,
    },
    /// Finds the transactions that a restore by this plan must leave in doubt. For a plan without partitions, it
    /// finds those of the folder that `given_up` adds.
    Doubts {
        folder: TopicFolder,
        plan: Box<Source>,
        /// Whether any of its partitions has several histories.
        is_forked: bool,
        /// What the restores of its cluster's other topics have given up.
        given_up: Vec<(TopicFolder, Loss)>,
    },
}

/// Writes a manifest that lists what `base` has from `start` on, and the new object if there is
/// one. It succeeds once all has been read back.
#[derive(Clone, Debug)]
pub struct Write {
    pub folder: TopicFolder,
    pub partition: u32,
    pub base: Option<ManifestName>,
    /// What the metadata says of the base, if an earlier attempt has missed that. If it is still lost, the new
    /// manifest is made from the one before, and lists the lost offsets under the base's name.
    pub lost_base: Option<Uploaded>,
    /// The committed log start offset. It may lie within a batch, or beyond the end of `base`.
    pub start: Offset,
    pub object: Option<NewObject>,
    pub topic: TopicDescription,
    pub withheld: Withheld,
    /// What the leader has noted of its log. It must be empty before [`Write::NOTES_LEVEL`], and not after.
    pub notes: Vec<Note>,
}

impl Write {
    pub const NOTES_LEVEL: FeatureLevel = FeatureLevel::new(7);
}

/// Every transactional batch that the partition had committed by the cluster time `at` is before `end`. Unlike a
/// batch's stamp, this time errs early.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Note {
    pub end: Offset,
    pub at: Timestamp,
}

/// A leader's word that every transactional batch and marker which its partition had committed by the cluster time
/// `at` is before `uploaded_end`. With [`Offset::MAX`], it only shows that the partition exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Horizon {
    pub folder: TopicFolder,
    pub partition: u32,
    pub uploaded_end: Offset,
    pub at: Timestamp,
}

/// What one broker tells a restore.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Horizons {
    pub partitions: Vec<Horizon>,
    /// The committed transactions that have lost a batch in any partition of the cluster, tiered or not.
    pub torn: Vec<(ProducerId, TransactionSerial)>,
}

/// The transactions that losses have torn, or may have. Their objects do not show that.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Withheld {
    pub hidden: Vec<TornTransaction>,
    pub in_doubt: Vec<TornTransaction>,
    /// See [`hawser_model::metadata::Partition::marked_from`].
    pub marked_from: Offset,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct History {
    pub uploaded: Uploaded,
    pub topic: TopicDescription,
    /// Those of the partition's other manifests.
    pub other_configs: Vec<BTreeMap<String, String>>,
    pub greatest_time: Option<Timestamp>,
    /// See [`crate::copy_mark`].
    pub is_of_copy: bool,
}

/// What a restore needs in order to create the topic again.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TopicDescription {
    pub name: String,
    pub partitions: u32,
    pub configs: BTreeMap<String, String>,
}

impl TopicDescription {
    /// See [`Uploaded::description`].
    pub fn checksum_with(&self, withheld: &Withheld) -> u64 {
        let both = (self.clone(), withheld.clone());
        long_checksum(&hawser_format::encode(&both, FeatureLevel::OLDEST))
    }
}

#[derive(Clone, Debug)]
pub struct NewObject {
    /// Begins at the end of the base, or at the log start offset if that is later.
    pub range: Range<Offset>,
    /// Every batch of the range, ascending.
    pub chunks: Vec<Chunk>,
    /// Every aborted transaction that reaches into the range. None that does may still be open.
    pub aborted: Vec<Aborted>,
    /// The log's committed end, before which every transaction in the range has its marker.
    pub committed: LogPosition,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Aborted {
    pub producer: ProducerId,
    pub first: Offset,
    pub marker: Offset,
}

impl Aborted {
    /// [Settles](Batch::settle) those of a read's batches that are before `end`, given `all` that it has listed.
    pub fn settle(all: &[Self], batches: &mut [Batch], end: Offset) {
        let early = all.iter().filter(|it| it.first < end);
        let firsts = BTreeMap::from_iter(early.map(|it| ((it.producer, it.marker), it.first)));
        for batch in batches.iter_mut().take_while(|it| it.header.base < end) {
            batch.settle(|id, offset| {
                let next = firsts.range((id, offset)..=(id, Offset::MAX)).next();
                next.is_some_and(|(_, &first)| first <= offset)
            });
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ObjectSummary {
    pub end: Offset,
    /// The size of its batches in Kafka's format.
    pub bytes: u64,
    pub last_appended_at: Timestamp,
    pub greatest_time: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FolderSummary {
    pub folder: TopicFolder,
    /// Whether it has a [`crate::drop_mark`] that no copy of its cluster made.
    pub is_dropped: bool,
    pub topic: TopicDescription,
    pub bytes: u64,
    pub greatest_time: Option<Timestamp>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    Written(Uploaded),
    /// With the aborted transactions that reach into the chunk.
    Read {
        chunk: Chunk,
        aborted: Vec<Aborted>,
    },
    FoundTime(Option<TimeMatch>),
    FoundEpoch {
        epoch: Option<LeaderEpoch>,
        end: Offset,
    },
    Listed(Vec<ObjectSummary>),
    /// `unreadable` are the damaged manifests that may know more than any of the histories.
    Histories {
        histories: Vec<History>,
        unreadable: Vec<ManifestName>,
    },
    Withheld(Withheld),
    Swept(Offset),
    Loss(Option<Loss>),
    Verified {
        end: Offset,
        damage: Option<String>,
    },
    Topics(Vec<FolderSummary>),
    Doubts(BTreeMap<u32, Doubts>),
    Done,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// The store answers that the command's own manifest, or its base, does not exist.
    #[error(
        "the object store lacks the partition's newest object. Check tiering.url, or give up the \
         uploaded records with DeleteRecords"
    )]
    NoManifest,
    #[error("the object store failed: {0}")]
    Unavailable(String),
    /// An object is missing, or is not as it was written.
    #[error("{0}")]
    Corrupt(String),
}

impl Failure {
    pub(crate) fn about(key: &str, what: impl std::fmt::Display) -> Self {
        Self::Corrupt(format!("the object {key} {what}"))
    }
}

hawser_format::schema! {
    struct TopicDescription {
        0 name: String, 1 partitions: u32, 2 configs: BTreeMap<String, String>,
    }
    struct Withheld {
        0 hidden: Vec<TornTransaction>, 1 in_doubt: Vec<TornTransaction>, 2 marked_from: Offset [optional],
    }
    struct Horizons { 0 partitions: Vec<Horizon>, 1 torn: Vec<(ProducerId, TransactionSerial)> }
    fixed Horizon { folder: TopicFolder, partition: u32, uploaded_end: Offset, at: Timestamp }
    fixed Aborted { producer: ProducerId, first: Offset, marker: Offset }
}
