//! Tries every order in which things can happen to one partition on three brokers.
//!
//! The controller's decisions are the real ones ([`hawser_controller::rules`]), and so is the
//! commit rule ([`hawser_replication::commit`]). Logs, disks and messages are modelled:
//!
//! - The controller may suspect any brokers at any moment, and lose patience at any moment.
//! - A leader acts on stale metadata and stale acknowledgements for as long as it likes, and may
//!   propose to drop anyone. Followers may hold records that it has not synced.
//! - A broker may restart cleanly or not, with its disk intact, emptied, or restored to any earlier
//!   state without the controller noticing.
//! - A disk may fail under a broker that lives on, and remembers what it had heard to be committed.
//!
//! Time, gaps and producer state are left to the simulator.

mod controller;
mod replica;
mod state;

use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::state::{Action, State};

const BROKERS: usize = 3;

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
    /// Disks that are lost or emptied, with all that their brokers knew.
    #[arg(long, default_value_t = 0)]
    pub lost_disks: u8,
    /// Disks that fail under a broker that lives on. Beside an old disk, only the records that such
    /// a broker knew to be committed are promised.
    #[arg(long, default_value_t = 0)]
    pub failed_disks: u8,
    /// Starts with two replicas, one of which is moved to the third broker, perhaps and back.
    #[arg(long)]
    pub moving: bool,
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

    fn has(&self, weakness: Weakness) -> bool {
        self.weakness == Some(weakness)
    }

    /// An old disk leads beside a failed one, and lacks only records that no witness knew of.
    fn is_beyond_the_promise(&self, state: &State) -> bool {
        state.left.old_disks < self.bounds.old_disks
            && state.left.failed_disks < self.bounds.failed_disks
            && !state.leader_has(state.acknowledged)
            && state.leader_has(state.acknowledged.up_to(state.witnessed))
    }
}

impl Model for Check {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(self.bounds)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        state.replica_actions(actions);
        state.controller_actions(actions);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        match action {
            Action::Copy(broker, action) => next.act_as_replica(self, broker, action),
            Action::Controller(action) => next.act_as_controller(self, action),
        }
        next.forget_the_irrelevant();
        let is_in_bounds = next.metadata.epoch <= self.bounds.last_epoch;
        (next != *state && is_in_bounds && !self.is_beyond_the_promise(&next)).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the leader has every acknowledged record", |_, state: &State| {
                state.leader_has(state.acknowledged)
            }),
            Property::always("no witness bars a sound holder", |check: &Self, state: &State| {
                state.left.old_disks < check.bounds.old_disks
                    || state.holders_reach_known_committed()
            }),
            Property::always("an offset is acknowledged with one record", |_, state: &State| {
                !state.has_contradicted_itself
            }),
            Property::always(
                "two disks had each acknowledged record",
                |check: &Self, state: &State| {
                    let spoilt = (check.bounds.old_disks - state.left.old_disks)
                        + (check.bounds.lost_disks - state.left.lost_disks)
                        + (check.bounds.failed_disks - state.left.failed_disks);
                    state.disks_with_everything() + usize::from(spoilt) >= 2
                },
            ),
        ]
    }
}
