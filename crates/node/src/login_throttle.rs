//! Limits how fast passwords can be guessed, over all of a node's ports and connections together.
//!
//! # Invariant
//!
//! After a burst, one address learns the verdict on a wrong password once every [`INTERVAL`], and
//! so do all addresses together for any one user. A right password waits in the same queues, since
//! a quick answer would give it away, but it does not count against the limit. A [`Turn`] that is
//! given up does, since its client may have inferred the verdict from the wait.
//!
//! Nobody is refused for another's guesses. An address takes one place at a time in a user's
//! queue, a user one place in an address's, and an address from which a user has logged in before
//! skips that user's queue.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use tokio::time::{Instant, sleep_until};

const INTERVAL: Duration = Duration::from_millis(100);
/// `BURST / INTERVAL` wrong passwords are answered without delay.
const BURST: Duration = Duration::from_secs(1);
/// At least this many pairs of a user and an address that have logged in are remembered, and at
/// most twice as many.
const GENERATION: usize = 100_000;
const LEAST_SIZE_TO_SWEEP: usize = 1024;

#[derive(Default)]
pub struct LoginThrottle {
    /// User names are kept as hashes, because a name may be long, or may be a password that was
    /// typed into the wrong field.
    hasher: RandomState,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// A queue is a fair lock. It guards the time at which the delay earned by past wrong passwords
    /// runs out.
    queues: HashMap<Queue, Arc<tokio::sync::Mutex<Instant>>>,
    size_to_sweep: usize,
    known: HashSet<Queue>,
    known_before: HashSet<Queue>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Queue {
    Pair(IpAddr, u64),
    Address(IpAddr),
    User(u64),
}

/// Holds up the logins behind it until it is dropped. It then counts as a wrong password, unless it
/// has been told otherwise.
pub struct Turn<'a> {
    throttle: &'a LoginThrottle,
    pair: Queue,
    held: Vec<OwnedMutexGuard<Instant>>,
}

impl Turn<'_> {
    pub fn end(mut self, is_right: bool) {
        if is_right {
            self.throttle.state.lock().remember(self.pair);
            self.held.clear();
        }
    }

    /// Its client has learnt nothing.
    pub fn forgo(mut self) {
        self.held.clear();
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        for paid_off in &mut self.held {
            **paid_off = Instant::now().max(**paid_off) + INTERVAL;
        }
    }
}

impl LoginThrottle {
    /// Returns when the client may learn whether its password for `user` was right.
    pub async fn await_turn(&self, client: IpAddr, user: &str, is_right: bool) {
        self.turn(client, user).await.end(is_right);
    }

    pub async fn turn(&self, client: IpAddr, user: &str) -> Turn<'_> {
        let (address, user) = (network_of(client), self.hasher.hash_one(user));
        let pair = Queue::Pair(address, user);
        let mut turns = vec![self.turn_in(pair).await, self.turn_in(Queue::Address(address)).await];
        if !self.state.lock().knows(pair) {
            turns.push(self.turn_in(Queue::User(user)).await);
        }
        Turn { throttle: self, pair, held: turns }
    }

    async fn turn_in(&self, queue: Queue) -> OwnedMutexGuard<Instant> {
        let lock = self.state.lock().lock_of(queue);
        let paid_off = lock.lock_owned().await;
        if *paid_off > Instant::now() + BURST {
            sleep_until(*paid_off - BURST).await;
        }
        paid_off
    }
}

impl State {
    fn lock_of(&mut self, queue: Queue) -> Arc<tokio::sync::Mutex<Instant>> {
        let now = Instant::now();
        if self.queues.len() >= self.size_to_sweep {
            self.queues.retain(|_, lock| Arc::get_mut(lock).is_none_or(|it| *it.get_mut() > now));
            self.size_to_sweep = (2 * self.queues.len()).max(LEAST_SIZE_TO_SWEEP);
        }
        Arc::clone(self.queues.entry(queue).or_insert_with(|| Arc::new(now.into())))
    }

    fn knows(&self, pair: Queue) -> bool {
        self.known.contains(&pair) || self.known_before.contains(&pair)
    }

    fn remember(&mut self, pair: Queue) {
        if self.known.insert(pair) && self.known.len() == GENERATION {
            self.known_before = std::mem::take(&mut self.known);
        }
    }
}

/// The address to throttle by. For IPv6 that is the /64 network, since one machine can have all of
/// it.
fn network_of(client: IpAddr) -> IpAddr {
    match client {
        IpAddr::V4(_) => client,
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
    }
}

#[cfg(test)]
mod tests {
    use tokio::task::JoinSet;

    use super::*;

    fn host(number: u8) -> IpAddr {
        [10, 0, 0, number].into()
    }

    /// Two hundred wrong passwords at once, each from this address and for this user.
    async fn attack(
        throttle: &Arc<LoginThrottle>,
        guess: impl Fn(u8) -> (u8, String),
    ) -> JoinSet<()> {
        let attempts = (0..200).map(guess).map(|(from, user)| {
            let throttle = Arc::clone(throttle);
            async move { throttle.await_turn(host(from), &user, false).await }
        });
        let attempts = attempts.collect();
        tokio::time::sleep(Duration::from_millis(1)).await;
        attempts
    }

    async fn time_of(work: impl Future) -> Duration {
        let start = Instant::now();
        work.await;
        start.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn neither_many_names_nor_many_addresses_make_guessing_faster() {
        let spraying = attack(&Arc::default(), |number| (66, format!("user-{number}"))).await;
        assert!(time_of(spraying.join_all()).await > 185 * INTERVAL);
        let swarming = attack(&Arc::default(), |number| (number, "admin".into())).await;
        assert!(time_of(swarming.join_all()).await > 185 * INTERVAL);
    }

    #[tokio::test(start_paused = true)]
    async fn a_guesser_holds_up_neither_its_victim_elsewhere_nor_other_users_beside_it() {
        let throttle = Arc::default();
        let _attack = attack(&throttle, |_| (66, "admin".into())).await;
        assert!(time_of(throttle.await_turn(host(1), "admin", true)).await <= 2 * INTERVAL);
        assert!(time_of(throttle.await_turn(host(66), "truck", true)).await <= 2 * INTERVAL);
    }

    #[tokio::test(start_paused = true)]
    async fn a_swarm_does_not_hold_up_a_user_at_its_usual_address() {
        let throttle = Arc::<LoginThrottle>::default();
        throttle.await_turn(host(250), "admin", true).await;
        let _attack = attack(&throttle, |number| (number, "admin".into())).await;
        assert_eq!(time_of(throttle.await_turn(host(250), "admin", true)).await, Duration::ZERO);
    }
}
