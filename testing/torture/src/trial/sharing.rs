//! Has share groups work through a trial's faults, and asks their own judge for the verdict.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use hawser_share_judge::driver::{self, Plan};
use hawser_share_judge::{Tally, check};

use super::Trial;
use crate::nemesis::plan;

/// The judge excuses much while leaders may change, so it needs calm spells too.
const CALM: Duration = Duration::from_secs(3);

impl Trial {
    /// `disturb` is called with each number below `rounds`, and the cluster must heal after each.
    pub fn share_through(
        &mut self,
        (seed, rounds): (u64, u32),
        mut disturb: impl FnMut(&mut Self, u32) -> Result<()>,
    ) -> Result<()> {
        let plan = Plan {
            bootstrap: self.nemesis.cluster().bootstrap().to_owned(),
            seed,
            members: 3,
            members_keep_their_ids: true,
            // The history of the other clients would lack that deletion.
            deletes_records: false,
        };
        let mut halves = [0..rounds / 2, rounds / 2..rounds].into_iter();
        let history = driver::run(plan, |run| {
            for round in halves.next().into_iter().flatten() {
                self.sleep(CALM)?;
                run.disrupt(|| disturb(self, round).and_then(|()| self.heal()))?;
            }
            self.sleep(CALM)
        })?;
        let (tally, violations) = (Tally::of(&history), check(&history));
        self.pen.note(format!("the share groups had {tally:?}"));
        if let Some(first) = violations.first() {
            bail!("share groups broke their rules {} times, first {first}", violations.len());
        }
        ensure!(tally.redeliveries > 0 && tally.dead_letters > 0, "too little has happened");
        Ok(())
    }

    pub(super) fn share_through_random_faults(&mut self, seed: u64, rounds: u32) -> Result<()> {
        self.share_through((seed, rounds), |trial, round| {
            let steps = plan::draw(seed << 8 | u64::from(round), trial.scope, 1);
            steps.iter().try_for_each(|step| trial.take(step))
        })
    }
}
