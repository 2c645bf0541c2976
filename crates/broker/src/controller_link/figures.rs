//! Each copy's size, traffic and backfill, for the controller's placement and status.
//!
//! # Invariant
//!
//! Only copies whose figures have changed are reported, so an idle broker reports none.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use hawser_model::{CopyId, Instant, Offset};
use hawser_protocol::peer::control::{CopyReport, MOST_REPORTED_GAPS};
use hawser_replication::{Follower, Log};

use crate::Broker;

const PERIOD: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Figures {
    changed: BTreeSet<CopyId>,
    last_taken: Instant,
}

impl Figures {
    pub fn changed(&mut self, copy: CopyId) {
        self.changed.insert(copy);
    }

    pub fn all_changed(&mut self, copies: impl Iterator<Item = CopyId>) {
        self.changed.extend(copies);
    }
}

pub fn reported_gaps(log: &Log) -> Vec<Range<Offset>> {
    log.gaps().iter().take(MOST_REPORTED_GAPS).cloned().collect()
}

impl Broker {
    pub(super) fn take_figures(&mut self) -> Vec<CopyReport> {
        let figures = &mut self.controller.figures;
        let elapsed = self.clock.now() - figures.last_taken;
        if elapsed < PERIOD {
            return Vec::new();
        }
        figures.last_taken = self.clock.now();
        let changed = std::mem::take(&mut figures.changed);
        changed.into_iter().filter_map(|copy| self.report_on(copy, elapsed)).collect()
    }

    fn report_on(&mut self, copy: CopyId, elapsed: Duration) -> Option<CopyReport> {
        let held = self.copies.get_mut(copy)?;
        let weight = held.replica.log.committed_weight();
        let traffic = weight - std::mem::replace(&mut held.reported_weight, weight);
        let backfill = self.backfills.report(copy, &held.replica.log, elapsed);
        // A rate must be reported once more after it has fallen to nothing.
        if traffic > 0 || backfill.is_some() {
            self.controller.figures.changed(copy);
        }
        Some(CopyReport {
            partition: held.replica.partition,
            copy,
            bytes: held.bytes,
            bytes_per_second: (traffic as f64 / elapsed.as_secs_f64()) as u64,
            backfill,
            gaps: reported_gaps(&held.replica.log),
            in_conflict: held.replica.follower().is_some_and(Follower::is_in_conflict),
        })
    }
}
