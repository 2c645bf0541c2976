//! The work that settling leaves for later ticks.

use std::mem::take;
use std::time::Duration;

use hawser_model::ReplicaId;

use super::producer_memory;
use crate::clock::Every;
use crate::replicas::{Post, Replicas};
use crate::tick_budget::TickBudget;
use crate::view::View;

/// How often the high watermark is written to disk for a replica that has no other write to carry
/// it.
const NOTE_COMMITS_EVERY: Duration = Duration::from_secs(1);

/// Limits how fast producer state is saved, since replicas with many producers tend to be due at
/// the same time. Saving this much takes about a twentieth of the broker thread's time.
const SAVED_BYTES_PER_TICK: usize = 512 << 10;

#[derive(Default)]
pub struct Agenda {
    /// The replicas to touch at the next tick, since the passing of time alone may change them.
    pub watched: Vec<ReplicaId>,
    /// The replicas whose latest high watermark has not been written to disk yet.
    pub unnoted: Vec<ReplicaId>,
    pub saving: TickBudget<SAVED_BYTES_PER_TICK>,
    /// Whether there has been a tick since replicas were last settled.
    pub has_ticked: bool,
    note_commits: Every,
}

impl Agenda {
    pub fn tick(&mut self, replicas: &mut Replicas, view: &View) {
        self.has_ticked = true;
        self.saving.tick();
        // Followers cannot refuse producers, so far over the budget this work is not rationed.
        if producer_memory::is_far_over_budget(view, replicas) {
            producer_memory::relieve(view, replicas);
        } else if self.saving.has_remaining() {
            self.saving.spend(producer_memory::relieve(view, replicas));
        }
        replicas.tick();
        take(&mut self.watched).into_iter().for_each(|it| replicas.post(it, Post::EndWatch));
        if self.note_commits.is_due(NOTE_COMMITS_EVERY, view.now()) {
            take(&mut self.unnoted).into_iter().for_each(|it| replicas.post(it, Post::NoteCommit));
        }
    }
}
