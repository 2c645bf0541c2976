//! Rate-limits log messages that a client can cause at will.

use std::collections::HashMap;
use std::hash::{BuildHasher, Hash};
use std::net::IpAddr;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const WINDOW: Duration = Duration::from_secs(10);
const LINES_PER_WINDOW: u32 = 5;

const MOST_ADDRESSES: usize = 500;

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

/// Gives each address a line for each of its causes in a window, so that no client's lines hide another's.
#[derive(Default)]
pub struct AddressThrottle(Mutex<Option<Window>>);

struct Window {
    start: Instant,
    lines: HashMap<IpAddr, Vec<u64>>,
    has_overflowed: bool,
}

impl AddressThrottle {
    pub fn allows(&self, client: IpAddr, cause: impl Hash) -> bool {
        let mut window = self.0.lock();
        window.take_if(|it| it.start.elapsed() > WINDOW);
        let new = || Window { start: Instant::now(), lines: HashMap::new(), has_overflowed: false };
        let Window { lines, has_overflowed, .. } = window.get_or_insert_with(new);
        if lines.len() == MOST_ADDRESSES && !lines.contains_key(&client) {
            if !std::mem::replace(has_overflowed, true) {
                tracing::warn!(
                    "over {MOST_ADDRESSES} addresses in {WINDOW:?}; only the metrics count the rest"
                );
            }
            return false;
        }
        let cause = lines.hasher().hash_one(cause);
        let causes = lines.entry(client).or_default();
        let is_new = causes.len() < LINES_PER_WINDOW as usize && !causes.contains(&cause);
        causes.extend(is_new.then_some(cause));
        is_new
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_that_keeps_failing_hides_no_other_address_and_no_other_cause() {
        let (throttle, [noisy, other]) =
            (AddressThrottle::default(), [2, 3].map(|it| [10, 0, 0, it].into()));
        assert_eq!((0..100).filter(|_| throttle.allows(noisy, "no login")).count(), 1);
        assert!(throttle.allows(other, "no login") && throttle.allows(noisy, "too large"));
    }
}
