//! Tries every order in which things can happen to one partition on three brokers.
//!
//! The controller's decisions are the real ones ([`hawser_controller::rules`]), and so is the
//! commit rule ([`hawser_replication::commit`]). Logs, disks and messages are modelled:
//!
//! - The controller may suspect any brokers at any moment, and may take any time to notice a
//!   lost disk or to hear from one that is opened late.
//! - It may hear that a broker has lost its links to the others, whether that is so or not.
//! - A leader acts on stale metadata and stale acknowledgements for as long as it likes, and may
//!   propose to drop anyone. Followers may hold records that it has not synced.
//! - A broker may restart cleanly or not, with its disk intact, emptied, or restored to any earlier
//!   state without the controller noticing.
//! - A disk may fail under a broker that lives on, and remembers what it had heard to be committed.
//!   The disk may then be opened again, or be removed.
//! - After every node has stopped, the controllers may be restored from a backup. A broker whose disk has
//!   recorded later metadata then stays absent, since the controllers would notice it. Two things are
//!   assumed: that a clean stop records the metadata, and so does a leader that has a new holder admitted.
//! - Or they salvage that backup while the brokers run on, unless a holder has been admitted since.
//! - An operator may end a wait for any brokers at any moment, and says truly whether anything was restored.
//!
//! Time, gaps and producer state are left to the simulator.

mod check;
pub mod metadata;
mod state;

use stateright::{Model, Property};

pub use crate::check::{Bounds, Check, Verdict, Weakness};
use crate::state::{Action, State};

impl Model for Check {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(self.bounds)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        state.replica_actions(self.bounds, actions);
        state.controller_actions(self.bounds, actions);
        state.restore_actions(self.bounds, actions);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        match action {
            Action::Copy(broker, action) => next.act_as_replica(self, broker, action),
            Action::Controller(action) => next.act_as_controller(self, action),
            Action::BackUp => next.back_up(),
            Action::Restore => next.restore(self),
            Action::Salvage => next.salvage(self),
        }
        if !self.bounds.salvage {
            next.note_writes_since(state);
        }
        let is_harmful = matches!(action, Action::Restore | Action::Salvage)
            || matches!(action, Action::Controller(it) if it.harms_a_disk());
        let held = if is_harmful { next.records_held() } else { state.records_held() };
        let is_promised = next.judge(held);
        next.forget_the_irrelevant();
        let is_in_bounds = next.metadata.epoch <= self.bounds.last_epoch;
        (next != *state && is_in_bounds && is_promised).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "no record is dropped while a holder's disk has it",
                |_, state: &State| !state.promises.has_dropped_a_record,
            ),
            Property::always("no witness bars a sound holder", |check: &Self, state: &State| {
                state.left.old_disks < check.bounds.old_disks
                    || state.holders_reach_known_committed()
            }),
            Property::always("only an accepted loss skips offsets", |_, state: &State| {
                state.promises.has_accepted_a_loss
                    || state.metadata.skipped_to == Default::default()
            }),
            Property::always("unharmed disks need no operator", |_, state: &State| {
                !state.promises.has_waited_needlessly
            }),
            Property::always("no offset is used twice", |_, state: &State| {
                !state.promises.has_reused_an_offset
            }),
            Property::always(
                "enough disks had each acknowledged record",
                |check: &Self, state: &State| {
                    let spoilt = (check.bounds.old_disks - state.left.old_disks)
                        + (check.bounds.lost_disks - state.left.lost_disks)
                        + (check.bounds.failed_disks - state.left.failed_disks);
                    state.disks_with_everything() + usize::from(spoilt)
                        >= check.bounds.min_isr.into()
                },
            ),
        ]
    }
}
