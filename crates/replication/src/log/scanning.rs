//! A replica that only an unclean election could choose reads its log back while it has no leader.
//!
//! That finds corruption, so that the operator is told all that would be lost. If the saved
//! producer state was corrupt, it also rebuilds that.
//!
//! # Invariant
//!
//! The rebuilt state is used only once an operator has elected this replica. A leader's state is
//! better, so a replica that finds a leader takes that instead.

use std::ops::Range;

use hawser_model::Offset;
use hawser_protocol::peer::control::ProducerStateCondition;
use hawser_storage::Headers;

use super::Log;

impl Log {
    pub fn unscanned(&self) -> Range<Offset> {
        self.scanned.max(self.start)..self.stored_end()
    }

    /// Takes in what the disk found from the start of [`Self::unscanned`] on.
    pub fn take_scan(&mut self, found: &Headers) {
        if let Some(rebuild) = &mut self.rebuild {
            rebuild.apply(self.scanned..found.end, &found.headers, self.gaps.ranges());
        }
        self.scanned = found.end;
    }

    pub fn producer_state_condition(&self) -> ProducerStateCondition {
        match &self.rebuild {
            None => ProducerStateCondition::Intact,
            Some(_) if !self.unscanned().is_empty() => ProducerStateCondition::Rebuilding,
            Some(it) => {
                ProducerStateCondition::Rebuilt { hidden_transactions: it.hidden_transactions() }
            }
        }
    }

    /// Only an unclean election makes a leader of a replica that has lost its producer state.
    pub(crate) fn use_rebuilt_producer_state(&mut self) {
        let Some(rebuild) = self.rebuild.take() else { return };
        assert!(self.unscanned().is_empty(), "an unclean election waits for the rebuild");
        self.producer_state = rebuild.finish(self.start..self.committed);
        self.refold_uncommitted();
        self.save();
    }
}
