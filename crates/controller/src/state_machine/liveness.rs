//! The broker session timeout, which adapts to the usual delay between each broker's heartbeats.
//!
//! No guarantee rests on this: fencing a live broker by mistake costs a failover, and nothing else.

use std::time::Duration;

use hawser_model::{Instant, Nonce};

/// A broker's timeout is this many times its longest recent interval between heartbeats.
const GAPS_ALLOWED: u32 = 2;
/// A broker's timeout is at most this multiple of the configured one.
const LONGEST_TIMEOUT_RATIO: f64 = 1.6;
/// A long interval between heartbeats counts for less as time passes, and after this time for
/// nothing.
const GAP_MEMORY: Duration = Duration::from_secs(60);
/// A fenced broker must send heartbeats steadily for this long before it is unfenced. The time
/// doubles whenever the broker is fenced again within [`RELAPSE_WITHIN`].
const FIRST_PROBATION: Duration = Duration::from_millis(300);
const LONGEST_PROBATION: Duration = Duration::from_millis(4800);
const RELAPSE_WITHIN: Duration = Duration::from_secs(15);
/// For this long after a broker's end, other controllers may say that they have heard it lately.
const STILL_HEARD_FOR: Duration = Duration::from_secs(2);

/// The heartbeat history of one broker in one broker epoch.
pub struct Contact {
    least_timeout: Duration,
    last_serial: Option<u64>,
    spoke_at: Instant,
    /// When the broker was last known to be both sending heartbeats and receiving answers.
    heard_at: Instant,
    steady_since: Option<Instant>,
    worst_gap: (Instant, Duration),
    fenced_at: Option<Instant>,
    probation: Duration,
    /// Another process that claims the same id, and since when.
    rival: Option<(Nonce, Instant)>,
    /// The last such process that the log has told of.
    reported_rival: Option<Nonce>,
    /// When its address first refused a connection, if it has since its last heartbeat.
    ended_at: Option<Instant>,
}

impl Contact {
    /// Starts as if a heartbeat had just arrived, which gives brokers a full timeout to find a new
    /// controller.
    pub fn new(now: Instant, least_timeout: Duration) -> Self {
        Self {
            least_timeout,
            last_serial: None,
            spoke_at: now,
            heard_at: now,
            steady_since: None,
            worst_gap: (now, Duration::ZERO),
            fenced_at: None,
            probation: FIRST_PROBATION,
            rival: None,
            reported_rival: None,
            ended_at: None,
        }
    }

    /// Notes a heartbeat's serial number. False if that or a later heartbeat has already arrived.
    pub fn admit(&mut self, serial: u64) -> bool {
        let is_new = self.last_serial < Some(serial);
        self.last_serial = self.last_serial.max(Some(serial));
        is_new
    }

    pub fn hear(&mut self, now: Instant, unanswered_for: Duration) {
        self.ended_at = None;
        // A broker that was paused has had no answer only because it sent no heartbeat.
        let excused = now - std::mem::replace(&mut self.spoke_at, now) + self.least_timeout / 4;
        if unanswered_for >= excused.max(self.least_timeout / 2) {
            return;
        }
        let gap = now - self.heard_at;
        if self.is_overdue(now) {
            self.steady_since = None;
        }
        // A longer gap was an outage, and says nothing of what is normal.
        if gap > self.usual_gap(now) && gap <= self.longest_timeout() && self.last_serial.is_some()
        {
            self.worst_gap = (now, gap);
        }
        self.steady_since.get_or_insert(now);
        self.heard_at = now;
    }

    pub fn silence(&self, now: Instant) -> Duration {
        now - self.heard_at
    }

    pub fn is_overdue(&self, now: Instant) -> bool {
        now - self.heard_at >= self.least_timeout / 2
    }

    pub fn is_steady(&self, now: Instant) -> bool {
        self.steady_since.is_some() && !self.is_overdue(now)
    }

    pub fn is_silent(&self, now: Instant) -> bool {
        let allowed = GAPS_ALLOWED * self.usual_gap(now);
        now - self.heard_at >= allowed.clamp(self.least_timeout, self.longest_timeout())
    }

    pub fn fence(&mut self, now: Instant) {
        let has_relapsed = self.fenced_at.is_some_and(|at| now - at < RELAPSE_WITHIN);
        self.probation =
            if has_relapsed { LONGEST_PROBATION.min(2 * self.probation) } else { FIRST_PROBATION };
        self.fenced_at = Some(now);
        self.steady_since = None;
    }

    pub fn has_served_probation(&self) -> bool {
        self.steady_since.is_some_and(|since| self.heard_at - since >= self.probation)
    }

    /// Whether the registered process has gone on sending heartbeats for a whole timeout since
    /// another process, `boot`, first claimed its id.
    pub fn outlasts_rival(&mut self, now: Instant, boot: Nonce) -> bool {
        let known = self.rival.filter(|&(rival, _)| rival == boot);
        let &mut (_, since) = self.rival.insert(known.unwrap_or((boot, now)));
        self.heard_at - since > self.longest_timeout()
    }

    /// True the first time that it is asked of the process `boot`.
    pub fn must_report_rival(&mut self, boot: Nonce) -> bool {
        self.reported_rival.replace(boot) != Some(boot)
    }

    pub fn note_end(&mut self, now: Instant) {
        self.ended_at.get_or_insert(now);
    }

    /// Whether the broker is silent, and did not end just now. If another controller hears it all
    /// the same, it is cut off from this one.
    pub fn is_out_of_touch(&self, now: Instant) -> bool {
        self.is_silent(now) && self.ended_at.is_none_or(|at| now - at > STILL_HEARD_FOR)
    }

    /// Whether the process may be only paused or cut off, and has been so for less than `grace`.
    pub fn may_be_running(&self, now: Instant, grace: Duration) -> bool {
        self.ended_at.is_none() && self.silence(now) < grace
    }

    fn usual_gap(&self, now: Instant) -> Duration {
        let (at, gap) = self.worst_gap;
        gap.mul_f64(GAP_MEMORY.saturating_sub(now - at).div_duration_f64(GAP_MEMORY))
    }

    fn longest_timeout(&self) -> Duration {
        self.least_timeout.mul_f64(LONGEST_TIMEOUT_RATIO)
    }
}
