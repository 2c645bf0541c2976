//! Reads a log back while its partition is offline, if only an unclean election could choose it.
//!
//! The scan finds corruption, so that the operator is told everything that would be lost. If the
//! saved producer state was corrupt, the scan also rebuilds it.
//!
//! # Invariant
//!
//! The rebuilt state is used only once an operator has elected this replica. A leader's state is
//! more accurate, so a replica that finds a leader takes that instead. A batch that is repaired
//! behind the scan may be an aborted one, so the log is then scanned again.

use std::ops::Range;

use hawser_model::Offset;
use hawser_protocol::peer::control::ProducerStateCondition;
use hawser_storage::Headers;

use super::Log;
use crate::producer_state::Rebuild;

impl Log {
    pub fn unscanned(&self) -> Range<Offset> {
        self.scanned.max(self.start)..self.stored_end()
    }

    /// Applies the batch headers that the disk read from the start of [`Self::unscanned`] on.
    pub fn take_scan(&mut self, found: &Headers) {
        if let Some(rebuild) = &mut self.rebuild {
            rebuild.apply(self.scanned..found.end, &found.headers, self.gaps.ranges());
        }
        self.scanned = found.end;
        self.scan_again_if_outdated();
    }

    pub(super) fn outdate_rebuild(&mut self) {
        self.rebuild.iter_mut().for_each(|it| it.is_outdated = true);
        self.scan_again_if_outdated();
    }

    /// A scan first runs to its end, so that one more makes up for any number of repairs, and no
    /// read from before them is still under way.
    fn scan_again_if_outdated(&mut self) {
        if self.rebuild.as_ref().is_some_and(|it| it.is_outdated) && self.unscanned().is_empty() {
            self.rebuild = Some(Rebuild::new(self.committed, self.compaction.marks).into());
            self.scanned = self.start;
        }
    }

    pub fn producer_state_condition(&self) -> ProducerStateCondition {
        match &self.rebuild {
            None => ProducerStateCondition::Intact,
            Some(_) if !self.unscanned().is_empty() => ProducerStateCondition::Rebuilding,
            Some(it) => ProducerStateCondition::Rebuilt { unmarked: it.unmarked_transactions() },
        }
    }

    /// Installs the rebuilt producer state, if there is one. Only an unclean election makes a
    /// leader of a replica that has lost its producer state.
    pub(crate) fn use_rebuilt_producer_state(&mut self) {
        let Some(rebuild) = self.rebuild.take() else { return };
        assert!(self.unscanned().is_empty(), "a leader waits for the rebuild");
        self.producer_state = rebuild.finish(self.start..self.committed);
        // The scan saw no aborted record that compaction had removed, but a follower may have one.
        let clean = self.compaction.marks.clean;
        self.producer_state.transactions.set_listed_from(clean);
        self.refold_uncommitted();
        self.save();
    }
}
