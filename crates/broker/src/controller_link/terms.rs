//! Keeps out metadata that was sent before the controllers were restored, and arrives after that.
//! Its indexes may be the very ones that the broker expects next.
//!
//! # Invariant
//!
//! A controller answers a report of the broker's before it sends any metadata, and so announces its
//! term. Metadata is applied only if its term fits what has been announced to this process.

use hawser_model::Nonce;
use hawser_protocol::peer::control::FromController;

#[derive(Default)]
pub struct Terms {
    highest: u64,
    /// Of the last answer to a report. It is lower than the broker's own term if a deposed controller
    /// gave it, or after a salvage that never heard of that term.
    last_answered: u64,
}

impl Terms {
    /// Notes the term that `message` announces, or says whether the metadata in it may be applied.
    pub fn admit(&mut self, message: &FromController, own_boot: Nonce, applied_term: u64) -> bool {
        match message {
            FromController::Alive { committed, time, asker, .. } => {
                if asker.or(time.map(|it| it.asked.boot)) == Some(own_boot) {
                    self.highest = self.highest.max(committed.term);
                    self.last_answered = committed.term;
                }
                true
            }
            // A controller sends only snapshots of its own term.
            FromController::Snapshot(it) => {
                [self.highest, self.last_answered].contains(&it.position.term)
            }
            // Terms never fall within one history.
            FromController::Changes { changes, .. } => changes
                .last()
                .is_none_or(|it| (applied_term..=self.highest).contains(&it.position.term)),
            _ => true,
        }
    }
}
