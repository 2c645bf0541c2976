//! Deletes the objects before the start of a partition's committed manifest.
//!
//! # Invariant
//!
//! A sweep that fails holds up neither uploads nor retention. The last is repeated once, since an upload that was
//! given up may land after it.

use hawser_model::{Instant, Offset};
use hawser_tiering::Command;

use super::purges::WAIT_FOR_LATE_UPLOADS;
use super::turns::{Chore, Next};
use super::{Led, Work};
use crate::waiter::{Outcome, TierTask, Turn};

#[derive(Default)]
pub struct Sweep {
    /// The start of the manifest that was last swept, and of the one that is being swept.
    swept: Offset,
    sweeping: Offset,
    again_at: Option<Instant>,
}

impl Chore for Sweep {
    const TASK: fn(Turn) -> TierTask = TierTask::Sweep;

    fn begin(&mut self, work: &mut Work, led: Led, task: TierTask) -> Next {
        let (Some(uploaded), now) = (led.uploaded(), work.env.view.now()) else {
            return Next::Rest(None);
        };
        if uploaded.start <= self.swept && self.again_at.is_none_or(|at| now < at) {
            return Next::Rest(self.again_at.map(|at| at - now));
        }
        self.sweeping = uploaded.start;
        work.store.call(work.env, Command::Sweep { manifest: uploaded.manifest }, task);
        Next::Wait
    }

    fn resume(&mut self, work: &mut Work, _: Led, _: TierTask, outcome: Outcome) -> Next {
        if outcome.of_tier().is_err() {
            return Next::Retry;
        }
        let is_first = self.sweeping > std::mem::replace(&mut self.swept, self.sweeping);
        self.again_at = is_first.then(|| work.env.view.now() + WAIT_FOR_LATE_UPLOADS);
        Next::Again
    }
}
