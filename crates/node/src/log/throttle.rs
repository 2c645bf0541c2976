//! Rate-limits log messages that a client can cause at will.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

const WINDOW: Duration = Duration::from_secs(10);
const LINES_PER_WINDOW: u32 = 5;

/// When the window began, and how many lines it has had.
#[derive(Default)]
pub struct LogThrottle(Mutex<Option<(Instant, u32)>>);

impl LogThrottle {
    pub fn allows(&self) -> bool {
        let mut window = self.0.lock();
        window.take_if(|(start, _)| start.elapsed() > WINDOW);
        let (_, lines) = window.get_or_insert((Instant::now(), 0));
        *lines = lines.saturating_add(1);
        *lines <= LINES_PER_WINDOW
    }
}
