//! The one place where the state machines' time comes from.

use std::pin::Pin;
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use hawser_model::{Instant, Now, Timestamp};
use tokio::time::Sleep;

/// A state machine with nothing to do is still stepped this often.
const LONGEST_SLEEP: Duration = Duration::from_secs(60);

static ORIGIN: LazyLock<std::time::Instant> = LazyLock::new(std::time::Instant::now);

pub fn now() -> Now {
    let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let wall = Timestamp::new(wall.as_millis().try_into().unwrap_or(i64::MAX));
    Now { instant: instant(), wall }
}

pub fn instant() -> Instant {
    Instant::default() + ORIGIN.elapsed()
}

/// A timer that fires no later than it was asked to, and perhaps earlier.
///
/// A busy state machine names a new deadline at every step. Postponing the timer each time would
/// cost more than an occasional needless step.
pub struct Alarm(Pin<Box<Sleep>>);

impl Alarm {
    pub fn new() -> Self {
        Self(Box::pin(tokio::time::sleep(Duration::ZERO)))
    }

    pub fn ring_by(&mut self, time: Instant, now: Now) -> &mut Pin<Box<Sleep>> {
        let time = time.min(now.instant + LONGEST_SLEEP);
        let deadline = (*ORIGIN + (time - Instant::default())).into();
        if self.0.is_elapsed() || deadline < self.0.deadline() {
            self.0.as_mut().reset(deadline);
        }
        &mut self.0
    }
}
