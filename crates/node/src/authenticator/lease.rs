//! The broker's lease, for the threads that check logins and serve HTTP.
//!
//! # Invariant
//!
//! The broker's word counts only for a moment. So after a pause nobody is served or judged until the
//! broker has looked at its lease again.

use std::time::Duration;

use hawser_model::{Instant, Now};
use parking_lot::Mutex;

use super::PATIENCE;
use crate::clock;

/// Well within the slack that the controller adds to a lease.
const WORD_LASTS: Duration = Duration::from_millis(500);
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct LeaseWord(Mutex<Option<Word>>);

#[derive(Clone, Copy)]
struct Word {
    given_at: Now,
    lost_at: Option<Instant>,
}

impl LeaseWord {
    /// `now` is the time by which the broker has judged its lease.
    pub fn give(&self, now: Now, has_lease: bool) {
        let mut word = self.0.lock();
        let lost_at = word.and_then(|it| it.lost_at).unwrap_or(now.instant);
        *word = Some(Word { given_at: now, lost_at: (!has_lease).then_some(lost_at) });
    }

    pub fn is_held_now(&self) -> bool {
        let word = *self.0.lock();
        let now = clock::now();
        let age = |at: Now| (now.instant - at.instant).max(now.wall - at.wall);
        word.is_some_and(|it| it.lost_at.is_none() && age(it.given_at) < WORD_LASTS)
    }

    /// Waits a little for a broker that is busy, or that has only just lost its lease.
    pub async fn is_held(&self) -> bool {
        let asked_at = clock::instant();
        while !self.is_held_now() {
            let lost_at = self.0.lock().and_then(|it| it.lost_at).unwrap_or(asked_at);
            if clock::instant() - lost_at.min(asked_at) >= PATIENCE {
                return false;
            }
            tokio::time::sleep(LOOK_AGAIN_AFTER).await;
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_word_from_before_a_suspension_counts_for_nothing() {
        let (word, now) = (LeaseWord::default(), clock::now());
        word.give(Now { wall: now.wall.plus_millis(-3000), ..now }, true);
        assert!(!word.is_held().await);
    }
}
