//! One end of a replication stream's session. It numbers messages, and detects when one is lost.
//!
//! # Invariant
//!
//! The messages accepted are a prefix of those that the other end sent. Every message with content
//! is eventually acknowledged or followed by a probe, so a loss is always detected. An
//! acknowledgement is not itself acknowledged, so an idle session sends nothing.

use std::collections::VecDeque;
use std::time::Duration;

use hawser_model::Instant;
use hawser_protocol::peer::pull::{Envelope, Session};

/// How long a message may go unacknowledged before the other end is probed.
const PROBE_AFTER: Duration = Duration::from_millis(200);

/// One message in this time has its round trip measured, and so many may be under way.
const TIME_ONE_IN: Duration = Duration::from_millis(50);
const MOST_TIMED: usize = 256;

#[derive(Debug)]
pub struct Exchange {
    session: Session,
    sent: u64,
    received: u64,
    acknowledged: u64,
    /// The number of the last message sent that needs an acknowledgement.
    last_to_acknowledge: u64,
    /// When the wait for an acknowledgement began, or when the last one arrived if that is later.
    waiting_since: Instant,
    probed_at: Instant,
    /// The numbers of some unacknowledged messages, and when each was sent.
    timed: VecDeque<(u64, Instant)>,
    /// The last round trip that was measured, and when it ended.
    round_trip: (Duration, Instant),
    owes_acknowledgement: bool,
    must_send: bool,
    must_probe: bool,
}

impl Exchange {
    pub fn new(session: Session) -> Self {
        Self {
            session,
            sent: 0,
            received: 0,
            acknowledged: 0,
            last_to_acknowledge: 0,
            waiting_since: Instant::default(),
            probed_at: Instant::default(),
            timed: VecDeque::new(),
            round_trip: Default::default(),
            owes_acknowledgement: false,
            must_send: false,
            must_probe: false,
        }
    }

    pub fn session(&self) -> Session {
        self.session
    }

    /// The number of the last message that the other end is known to have received.
    pub fn acknowledged(&self) -> u64 {
        self.acknowledged
    }

    /// How long the other end has owed an acknowledgement without sending any.
    fn unanswered_for(&self, now: Instant) -> Duration {
        if self.acknowledged < self.last_to_acknowledge {
            now - self.waiting_since
        } else {
            Duration::ZERO
        }
    }

    /// How long the last acknowledgement took, if it came no longer ago than that. A link that delivers
    /// nothing has no round trip, so it is never mistaken for a slow one.
    pub fn round_trip(&self, now: Instant) -> Option<Duration> {
        let (took, ended) = self.round_trip;
        (now - ended < took).then_some(took)
    }

    /// Whether a message is due even if there is nothing to put in it.
    pub fn must_send(&self) -> bool {
        self.must_send
    }

    pub fn acknowledge_now(&mut self) {
        self.must_send = true;
    }

    /// Makes the next message due at once, and has it ask for an immediate answer. Returns that
    /// message's number.
    pub fn probe(&mut self) -> u64 {
        (self.must_send, self.must_probe) = (true, true);
        self.sent + 1
    }

    pub fn next_envelope(&mut self, has_content: bool, now: Instant) -> Envelope {
        let urgent = std::mem::take(&mut self.must_probe);
        if urgent {
            self.probed_at = now;
        }
        if self.acknowledged >= self.last_to_acknowledge {
            self.waiting_since = now;
        }
        self.sent += 1;
        if has_content || urgent {
            self.last_to_acknowledge = self.sent;
            if self.timed.back().is_none_or(|&(_, at)| now - at >= TIME_ONE_IN) {
                self.timed.drain(..self.timed.len().saturating_sub(MOST_TIMED - 1));
                self.timed.push_back((self.sent, now));
            }
        }
        (self.owes_acknowledgement, self.must_send) = (false, false);
        Envelope { session: self.session, number: self.sent, received: self.received, urgent }
    }

    /// Records a received message. Returns false if an earlier one was lost, which ends the
    /// session.
    #[must_use]
    pub fn receive(&mut self, envelope: &Envelope, has_content: bool, now: Instant) -> bool {
        if envelope.number != self.received + 1 {
            return false;
        }
        self.received = envelope.number;
        if envelope.received > self.acknowledged {
            (self.acknowledged, self.waiting_since) = (envelope.received, now);
            while let Some((_, at)) = self.timed.pop_front_if(|it| it.0 <= envelope.received) {
                self.round_trip = (now - at, now);
            }
        }
        self.owes_acknowledgement |= has_content;
        self.must_send |= envelope.urgent;
        true
    }

    /// Schedules owed acknowledgements and overdue probes. A peer that is known to be down is not
    /// probed until it is back.
    pub fn tick(&mut self, peer_is_up: bool, now: Instant) {
        self.must_send |= self.owes_acknowledgement;
        let overdue = self.unanswered_for(now).min(now - self.probed_at) > PROBE_AFTER;
        if overdue && peer_is_up {
            self.probe();
        }
    }
}
