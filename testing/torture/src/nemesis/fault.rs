//! All that can be done to a cluster.

use hawser_harness::Mishap;

pub const DISKS_PER_BROKER: usize = 2;
pub const CONTROLLERS: [u32; 3] = [1001, 1002, 1003];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disks {
    Folders,
    /// Each is a loop-mounted file system of its own.
    Ext4,
    /// The same without direct I/O, so that a power loss takes every write that was not synced.
    BufferedExt4,
    /// Large enough that a disk keeps the default size of its journal files.
    RoomyExt4,
}

/// Each lasts from when it is injected until it is lifted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fault {
    Kill(u32),
    Terminate(u32),
    Pause(u32),
    Cut(Cut),
    /// The node's wall clock leaps, and stays wrong across restarts. A negative count is behind.
    WrongClock {
        node: u32,
        ahead_seconds: i64,
    },
    /// The running node's limit on open files is lowered.
    FewOpenFiles {
        node: u32,
        most: u64,
    },
    /// Connections that never send a byte are opened to each of the node's ports.
    Flood(u32),
    /// Played by the node's own fault-injecting wrapper.
    Misbehave(DiskAt, Misbehaviour),
    /// Happens to a real file system, without the node's help.
    Mishap(DiskAt, Mishap),
    /// The broker is restarted, and cannot open this disk.
    DeadAtStart(DiskAt),
    /// These nodes die together, and lose what they had not synced.
    PowerLoss(Vec<u32>),
    /// An operator drains the broker, or one of its disks. The cluster may refuse.
    Drain {
        node: u32,
        disk: Option<usize>,
    },
    /// The node is killed, and returns with all its disks empty.
    Wipe(u32),
    WipeDisk(DiskAt),
    /// More than the controllers can spare, so that they must turn to the brokers.
    WipeControllers(Vec<u32>),
    /// The broker is killed, and an operator removes it if the cluster soon agrees. Later a broker
    /// of its id starts: a new one, or the old one by mistake.
    Remove {
        node: u32,
        keeps_disks: bool,
    },
    /// Injecting it backs the node's disks up. Lifting it restarts the node from the backup.
    Rewind {
        node: u32,
        from_clean_stop: bool,
    },
    Corrupt {
        disk: DiskAt,
        kind: FileKind,
        seed: u64,
    },
    /// The broker is killed if the seed is even, and stopped cleanly if it is odd.
    CorruptWhileDown {
        disk: DiskAt,
        kind: FileKind,
        seed: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskAt {
    pub node: u32,
    pub index: usize,
}

/// Packets vanish silently. Clients are spared unless it says otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cut {
    /// From every other node.
    Isolate(u32),
    /// From every other node, and from clients.
    Unplug(u32),
    /// It cannot reach other nodes, but they reach it.
    Mute(u32),
    /// Other nodes cannot reach it, but it reaches them.
    Deafen(u32),
    Between(u32, u32),
    /// The first cannot reach the second.
    OneWay(u32, u32),
    FromControllers(u32),
    /// It gets clients' requests, and they never get its answers.
    LoseAnswers(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Misbehaviour {
    Eio,
    FailFsync,
    TornWrite,
    LoseUnsynced,
    Hang,
    /// Enough to be noticed, and too little to count as stalled.
    Sluggish,
    /// About as slow as a node will put up with.
    Slow,
    Crawl,
    Full,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileKind {
    Segment,
    Index,
    State,
    Journal,
    /// A disk keeps its checkpoint twice.
    FirstCheckpoint,
    SecondCheckpoint,
}

impl Fault {
    /// Whether it can destroy data that was synced. Two such faults together may exceed the
    /// promises.
    pub fn destroys_data(&self) -> bool {
        matches!(
            self,
            Self::Wipe(_)
                | Self::WipeDisk(_)
                | Self::WipeControllers(_)
                | Self::Rewind { .. }
                | Self::Remove { .. }
        ) || self.corrupt_disk().is_some()
    }

    pub fn corrupt_disk(&self) -> Option<DiskAt> {
        match *self {
            Self::Corrupt { disk, .. } | Self::CorruptWhileDown { disk, .. } => Some(disk),
            _ => None,
        }
    }

    /// Whether every partition must go on taking writes while it alone lasts.
    pub fn must_be_ridden_out(&self) -> bool {
        match self {
            Self::PowerLoss(nodes) => nodes.len() == 1,
            Self::Cut(cut) => !matches!(cut, Cut::LoseAnswers(_)),
            _ => true,
        }
    }
}

impl Misbehaviour {
    pub const ALL: [Self; 9] = {
        use Misbehaviour::*;
        [Eio, FailFsync, TornWrite, LoseUnsynced, Hang, Sluggish, Slow, Crawl, Full]
    };

    /// As `hawser fault` takes it.
    pub fn arguments(self) -> Vec<&'static str> {
        match self {
            Self::Eio => vec!["eio"],
            Self::FailFsync => vec!["fail-fsync"],
            Self::TornWrite => vec!["torn-write"],
            Self::LoseUnsynced => vec!["lose-unsynced"],
            Self::Hang => vec!["hang"],
            Self::Sluggish => vec!["slow", "--delay-ms", "100"],
            Self::Slow => vec!["slow", "--delay-ms", "500"],
            Self::Crawl => vec!["slow", "--delay-ms", "3000"],
            Self::Full => vec!["full"],
        }
    }

    pub fn retires_the_disk(self) -> bool {
        matches!(self, Self::Eio | Self::FailFsync | Self::TornWrite | Self::LoseUnsynced)
    }
}

impl FileKind {
    pub const ALL: [Self; 6] = [
        Self::Segment,
        Self::Index,
        Self::State,
        Self::Journal,
        Self::FirstCheckpoint,
        Self::SecondCheckpoint,
    ];

    pub fn suffix(self) -> &'static str {
        match self {
            Self::Segment => ".segment",
            Self::Index => ".index",
            Self::State => ".state",
            Self::Journal => ".journal",
            Self::FirstCheckpoint => "a.checkpoint",
            Self::SecondCheckpoint => "b.checkpoint",
        }
    }
}
