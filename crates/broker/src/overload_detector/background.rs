//! What a leader has lately seen of all brokers, against which one broker's late lap is weighed.
//!
//! # Invariant
//!
//! A broker's own laps are no part of its background, so it cannot excuse itself. A background that
//! has not been watched is not taken for a calm one.

use std::time::Duration;

use hawser_model::{Instant, NodeId};

/// A lap counts in full if it is this many times as long as its background, and less the nearer it is to that.
const IN_FULL: f64 = 4.0;
/// So a replica that is late all the time, but by no more than others are now and then, is found in 15 s or more.
const LEAST_WEIGHT: f64 = 0.125;
/// A lap *stands out* if it is at least a [`STALL`], and this many times as long as its background,
const STANDS_OUT: u32 = 6;
/// if the faded time for which writes have been timed has reached this, which takes about 10 s,
const LEAST_WATCHED: Duration = Duration::from_millis(7500);
/// and if no other broker has stalled for this long.
const CALM_FOR: Duration = Duration::from_secs(300);
/// A little less than TCP takes to send a lost packet again.
const STALL: Duration = Duration::from_millis(150);
/// Each timed write counts as watching for at most this long.
const WATCHED_PER_WRITE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Background {
    watched: Duration,
    watched_at: Instant,
    /// The broker with the longest late lap.
    worst: Option<(NodeId, Duration)>,
    /// The longest lap of any other broker, or of two replicas at once.
    longest_otherwise: Duration,
    /// The broker that has stalled last, and when. `None` stands for several at once.
    last_stall: Option<(Option<NodeId>, Instant)>,
    /// When any other last did.
    stalled_otherwise_at: Option<Instant>,
}

impl Background {
    /// See [`hawser_replication::Laps::longest_on_peers`].
    pub fn note_usual(&mut self, took: Duration, now: Instant) {
        self.watched += WATCHED_PER_WRITE.min(now - std::mem::replace(&mut self.watched_at, now));
        self.longest_otherwise = took.max(self.longest_otherwise);
        self.note_stall(None, took, now);
    }

    /// Notes a late lap, and returns for how much it counts, and whether it stands out.
    pub fn weigh(&mut self, broker: NodeId, took: Duration, now: Instant) -> (f64, bool) {
        let (worst, longest) = self.worst.get_or_insert((broker, took));
        if *worst != broker {
            self.longest_otherwise = self.longest_otherwise.max(took.min(*longest));
        }
        if took > *longest {
            (*worst, *longest) = (broker, took);
        }
        self.note_stall(Some(broker), took, now);
        let stands_out = took >= STALL.max(self.longest_otherwise * STANDS_OUT)
            && self.watched >= LEAST_WATCHED
            && self.stalled_otherwise_at.is_none_or(|at| now - at >= CALM_FOR);
        let weight = (took.div_duration_f64(self.longest_otherwise) - 1.0) / (IN_FULL - 1.0);
        (weight.clamp(LEAST_WEIGHT, 1.0), stands_out)
    }

    /// Leaves this share of what has been seen.
    pub fn fade(&mut self, left: f64) {
        let worst = self.worst.as_mut().map(|it| &mut it.1);
        for time in [&mut self.watched, &mut self.longest_otherwise].into_iter().chain(worst) {
            *time = time.mul_f64(left);
        }
    }

    fn note_stall(&mut self, broker: Option<NodeId>, took: Duration, now: Instant) {
        if took >= STALL
            && let Some((_, at)) =
                self.last_stall.replace((broker, now)).filter(|it| it.0 != broker)
        {
            self.stalled_otherwise_at = Some(at);
        }
    }
}
