//! What to check: the bounds of a history, and perhaps a rule to leave out.

use stateright::{Checker, HasDiscoveries, Model};

pub const BROKERS: usize = 3;

/// How much may happen in one history.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Bounds {
    #[arg(long, default_value_t = 2)]
    pub writes: u8,
    /// Losing a leader takes an epoch, as gaining one does.
    #[arg(long, default_value_t = 3)]
    pub last_epoch: u8,
    #[arg(long, default_value_t = 2)]
    pub restarts: u8,
    /// Disks that are restored from an older image.
    #[arg(long, default_value_t = 1)]
    pub old_disks: u8,
    /// Images and backups are taken only before the first write, which makes for far fewer states.
    #[arg(long)]
    pub early_images: bool,
    /// Disks that are lost or emptied, with all that their brokers knew. The controller may not
    /// notice for any time.
    #[arg(long, default_value_t = 0)]
    pub lost_disks: u8,
    /// Disks that fail under a broker that lives on. Each may be opened again later, or be removed.
    #[arg(long, default_value_t = 0)]
    pub failed_disks: u8,
    /// Starts with two replicas, one of which is moved to the third broker, perhaps and back.
    #[arg(long)]
    pub moving: bool,
    /// An operator may run `hawser resume` without any brokers, or remove a lost disk, and says
    /// truly whether anything that remains was restored.
    #[arg(long)]
    pub operator: bool,
    /// The controller may hear that any one broker cannot reach the others.
    #[arg(long)]
    pub broken_links: bool,
    #[arg(long, default_value_t = 2)]
    pub min_isr: u8,
    /// The controllers may be backed up once, and be restored after every node has stopped.
    #[arg(long)]
    pub restored_controllers: bool,
    /// They may instead salvage that backup, while the brokers run on. That takes an epoch.
    #[arg(long)]
    pub salvage: bool,
}

/// A rule to leave out, to show that the check notices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Weakness {
    CommitBelowTheMinimum,
    CommitWithoutSuspects,
    CommitWithoutJoiners,
    FollowWithoutAdopting,
    AdmitARestartedJoiner,
    ResumeAnEpochAfterRestart,
    TrustAnUncleanDisk,
    ElectALoneDoubtfulReplica,
    CompareByLengthAlone,
    IgnoreFinalCommits,
    WitnessTheUncommitted,
    ElectWithoutEveryHolder,
    ResumeWithoutASkip,
    VouchByAFollowersHighWatermark,
    EndAMoveUnasked,
    StandInWithoutProof,
    BelieveACleanStopAfterARestart,
    KeepCommitBoundsAfterARestart,
    KeepABoundAfterFollowing,
    LetOneHolderVouchForAll,
    LetAReopenedHolderVouch,
}

#[derive(Clone, Copy, clap::Parser)]
pub struct Check {
    #[command(flatten)]
    pub bounds: Bounds,
    /// A rule to leave out.
    #[arg(long)]
    pub weakness: Option<Weakness>,
}

pub struct Verdict {
    pub states: usize,
    /// A promise, and the actions that break it.
    pub violation: Option<String>,
}

impl Check {
    pub fn run(self) -> Verdict {
        let threads = std::thread::available_parallelism().map_or(1, usize::from);
        let checker = self.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
        let checker = checker.spawn_bfs().join();
        let violation = (checker.discoveries().into_iter().next())
            .map(|(promise, path)| format!("not so that {promise}: {:#?}", path.into_actions()));
        Verdict { states: checker.unique_state_count(), violation }
    }

    pub(crate) fn has(&self, weakness: Weakness) -> bool {
        self.weakness == Some(weakness)
    }
}
