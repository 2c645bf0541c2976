//! Messages for share groups, from a partition's leader to the group's coordinator and to the leader of its
//! dead letters, and from the coordinator to the leader.
//!
//! Requests are repeated until they are answered. A repeated or late one changes no state, but dead letters
//! may be written twice.

use std::sync::Arc;

use bytes::Bytes;
use hawser_model::metadata::Position;
use hawser_model::{LeaderEpoch, Offset, PartitionId};
use hawser_share::Snapshot;

use super::ask_id::AskId;

#[derive(Clone, Debug)]
pub enum Request {
    /// To a group's coordinator.
    Sync { group: Arc<str>, syncs: Vec<Sync> },
    /// To the leader of this partition: a batch of dead letters in Kafka's format, to append.
    Letters { id: AskId, partition: PartitionId, batch: Bytes },
    /// To the leader of this partition: asks for its log start offset and its high watermark.
    Bounds { id: AskId, partition: PartitionId },
}

#[derive(Clone, Debug)]
pub enum Answer {
    Synced {
        group: Arc<str>,
        results: Vec<Synced>,
    },
    /// Zero if the letters are committed, and otherwise one of Kafka's error codes.
    Letters {
        id: AskId,
        code: i16,
    },
    Bounds {
        id: AskId,
        bounds: Option<(Offset, Offset)>,
    },
    /// Unasked, from the coordinator: dead letters wait, and no leader has spoken of them for a while.
    LettersWait {
        group: Arc<str>,
        partition: PartitionId,
    },
}

/// Orders all that a partition's leaders send.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Version {
    pub leader_epoch: LeaderEpoch,
    pub serial: u64,
}

/// Names a partition's state from its creation or a reset until the next reset. None is used twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StateEpoch {
    pub coordinator_epoch: LeaderEpoch,
    pub serial: u64,
}

#[derive(Clone, Debug)]
pub struct Sync {
    pub partition: PartitionId,
    pub version: Version,
    /// `None` asks for the state, and fences the earlier versions.
    pub update: Option<Update>,
    /// `None` from a leader of level 6.
    pub terms: Option<Terms>,
}

/// The group's configs by which a leader may have acted since its last confirmed sync, as far as a mistake in them
/// could not be made good.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Terms {
    /// The metadata that they are taken from.
    pub as_of: Position,
    /// `share.auto.offset.reset`, until a start is stored.
    pub reset: Option<Arc<str>>,
    pub read_committed: bool,
    pub has_dead_letters: bool,
}

#[derive(Clone, Debug)]
pub struct Update {
    pub epoch: StateEpoch,
    pub snapshot: Snapshot,
    pub activity: Activity,
}

/// What a leader tells for operators to see. It is not stored.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Activity {
    /// How many records members hold.
    pub in_flight: u64,
    /// Why the dead letters cannot be written.
    pub obstacle: Option<Arc<str>>,
}

#[derive(Clone, Debug)]
pub struct Synced {
    pub partition: PartitionId,
    pub version: Version,
    pub verdict: Verdict,
}

#[derive(Clone, Debug)]
pub enum Verdict {
    /// The update is committed. No later leader had asked for the state when it came.
    Stored,
    /// Without a snapshot, the group starts as its `share.auto.offset.reset` says.
    Loaded(StateEpoch, Option<Snapshot>),
    /// The state has been reset or deleted, a later leader has it, or the sender has gone by outdated [`Terms`].
    Fenced,
    /// There is no state: the group does not read this topic, or its coordinator is full.
    Absent,
}

hawser_format::schema! {
    enum Request {
        0 Sync { 0 group: Arc<str>, 1 syncs: Vec<Sync> },
        1 Letters { 0 id: AskId, 1 partition: PartitionId, 2 batch: Bytes },
        2 Bounds { 0 id: AskId, 1 partition: PartitionId },
    }
    enum Answer {
        0 Synced { 0 group: Arc<str>, 1 results: Vec<Synced> },
        1 Letters { 0 id: AskId, 1 code: i16 },
        2 Bounds { 0 id: AskId, 1 bounds: Option<(Offset, Offset)> },
        3 LettersWait { 0 group: Arc<str>, 1 partition: PartitionId },
    }
    fixed Version { leader_epoch: LeaderEpoch, serial: u64 }
    fixed StateEpoch { coordinator_epoch: LeaderEpoch, serial: u64 }
    struct Sync {
        0 partition: PartitionId, 1 version: Version, 2 update: Option<Update>,
        130 terms: Option<Terms> [since 7, ignorable],
    }
    struct Terms { 0 as_of: Position, 1 reset: Option<Arc<str>>, 2 read_committed: bool, 3 has_dead_letters: bool }
    struct Update { 0 epoch: StateEpoch, 1 snapshot: Snapshot, 2 activity: Activity }
    struct Activity { 0 in_flight: u64, 1 obstacle: Option<Arc<str>> }
    struct Synced { 0 partition: PartitionId, 1 version: Version, 2 verdict: Verdict }
    enum Verdict { 0 Stored, 1 Loaded(epoch: StateEpoch, snapshot: Option<Snapshot>), 2 Fenced, 3 Absent }
}
