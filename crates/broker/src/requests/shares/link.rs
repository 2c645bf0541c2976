//! What a queue has sent to its group's coordinator, and who waits for the answer.
//!
//! # Invariant
//!
//! Every sync has a new serial number and the whole state, so any answer covers all earlier syncs, and none
//! waits for another. A wait ends well only with the answer to a sync that was sent after it began.

use std::collections::VecDeque;
use std::time::Duration;

use hawser_model::Instant;
use hawser_protocol::kafka::ErrorCode;

use crate::outbox::Outbox;
use crate::waiter::{Outcome, RequestItem};

/// Stock clients wait far longer for the response.
const STORE_TIMEOUT: Duration = Duration::from_secs(5);
/// A sync is repeated after half the time for which the coordinator has been silent, within these bounds.
const SHORTEST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// After this much silence no records are acquired, since their locks would run before they could be sent.
const LONGEST_SILENCE: Duration = Duration::from_secs(1);
/// A queue that is in use syncs at least this often. So it learns of a reset or a deletion, and a new coordinator
/// learns of its records in flight.
const LONGEST_REST: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Link {
    sent: u64,
    sent_at: Instant,
    /// While the last sync is unanswered: since when nothing has been, and when to send it again.
    silence: Option<(Instant, Instant)>,
    /// Each with the last serial number that is too early for it, and its deadline.
    waiters: VecDeque<(u64, Instant, RequestItem)>,
}

impl Link {
    pub fn note_sending(&mut self, serial: u64, now: Instant) {
        let since = self.silence.map_or(now, |it| it.0);
        let pause = ((now - since) / 2).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        (self.sent, self.sent_at, self.silence) = (serial, now, Some((since, now + pause)));
    }

    pub fn put_off(&mut self, until: Instant) {
        self.silence.iter_mut().for_each(|it| it.1 = until);
    }

    pub fn note_answer(&mut self, out: &mut Outbox, serial: u64, now: Instant) {
        self.silence = self.silence.filter(|_| serial < self.sent).map(|it| (now, it.1));
        while let Some((.., waiter)) = self.waiters.pop_front_if(|it| it.0 < serial) {
            out.wake(waiter, Outcome::Released(Ok(())));
        }
    }

    /// The caller must have another sync sent.
    pub fn wait(&mut self, waiter: RequestItem, now: Instant) {
        self.waiters.push_back((self.sent, now + STORE_TIMEOUT, waiter));
    }

    pub fn last_sent(&self) -> u64 {
        self.sent
    }

    pub fn is_answered(&self) -> bool {
        self.silence.is_none()
    }

    /// When what the last sync has shown is too old. `None` while that is unanswered.
    pub fn stale_at(&self) -> Option<Instant> {
        self.is_answered().then(|| self.sent_at + LONGEST_REST)
    }

    pub fn is_stalled(&self, now: Instant) -> bool {
        self.silence.is_some_and(|it| now - it.0 >= LONGEST_SILENCE)
    }

    /// Ends the waits that are overdue. Returns whether the sync must be sent again.
    pub fn review(&mut self, out: &mut Outbox, now: Instant) -> bool {
        while let Some((.., waiter)) = self.waiters.pop_front_if(|it| it.1 <= now) {
            out.wake(waiter, Outcome::Released(Err(ErrorCode::RequestTimedOut)));
        }
        self.silence.is_some_and(|it| it.1 <= now)
    }

    pub fn next_review(&self) -> Option<Instant> {
        self.silence.map(|it| it.1).into_iter().chain(self.waiters.front().map(|it| it.1)).min()
    }

    pub fn end(self, out: &mut Outbox) {
        for (.., waiter) in self.waiters {
            out.wake(waiter, Outcome::Released(Err(ErrorCode::NotLeaderOrFollower)));
        }
    }
}
