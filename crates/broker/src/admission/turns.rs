//! Fair queueing: which of a lane's waiting requests is admitted next.
//!
//! # Invariant
//!
//! Half of the bytes go to the connection that has been given least, so one that asks for little
//! hardly waits. The other half go round the clients, each time to the client's request that has waited
//! longest. So large batches are not put off until their senders give up, and a client cannot keep
//! another waiting by opening more connections.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::Instant;

/// A request counts as this many bytes more than it has, for the work that it costs whatever its size.
const REQUEST_BYTES: u64 = 2 << 10;
/// A connection is light while it has been given at most this much more than its fair share.
const LIGHT_BYTES: u64 = 32 << 10;
/// While another client waits, light connections may pass with this many more bytes than have gone
/// to the requests that wait. Every new connection is light.
const MOST_PASSED_BYTES: u64 = 1 << 20;
/// Added to the number of a request that has not had its turn yet, so that it sorts behind those that have.
const BEHIND: u64 = 1 << 63;

/// Stands for a user or, without authentication, an IP address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Client(pub u16);

/// What one connection has had of the queue, and how long its writes take.
#[derive(Clone, Copy, Default)]
pub struct Account {
    client: Client,
    /// While others waited. It stops counting against the connection once the queue has emptied.
    given_bytes: u64,
    last_write_took: Option<Duration>,
    /// When it first asked for a write since that answer.
    asked_at: Option<Instant>,
}

pub struct Turns<T> {
    /// The waiting requests, by order of arrival.
    waiting: BTreeMap<u64, Waiter<T>>,
    /// The same requests, ordered by the bytes that their connections will have been given once the
    /// request is admitted.
    by_given: BTreeSet<(u64, u64)>,
    /// The same requests again, by their clients.
    by_client: BTreeSet<(Client, u64)>,
    /// The client whose oldest request was served last.
    last_client: Client,
    arrivals: u64,
    /// What a connection has been given if it has had its fair share all along. No account counts
    /// as lower, so a connection earns no credit by being idle.
    fair_bytes: u64,
    most_given_bytes: u64,
    /// How many more bytes have gone to the least served connections than to the oldest requests.
    balance_bytes: i64,
    /// See [`MOST_PASSED_BYTES`].
    passed_bytes: u64,
}

struct Waiter<T> {
    what: T,
    client: Client,
    bytes: u64,
    given_bytes: u64,
}

impl Account {
    /// The account of a new connection.
    pub fn of(client: Client) -> Self {
        Self { client, ..Self::default() }
    }

    /// An account of the same client, which has been given nothing.
    pub fn anew(&self) -> Self {
        Self::of(self.client)
    }

    /// How long its writes keep it waiting, as far as is known.
    pub(super) fn wait(&self, now: Instant) -> Duration {
        self.last_write_took.unwrap_or(Duration::MAX).max(now - self.asked_at.unwrap_or(now))
    }

    pub(super) fn asks(&mut self, now: Instant) {
        self.asked_at.get_or_insert(now);
    }

    pub(super) fn answered(&mut self, took: Duration) {
        (self.last_write_took, self.asked_at) = (Some(took), None);
    }
}

impl<T> Default for Turns<T> {
    fn default() -> Self {
        Self {
            waiting: BTreeMap::new(),
            by_given: BTreeSet::new(),
            by_client: BTreeSet::new(),
            last_client: Client::default(),
            arrivals: 0,
            fair_bytes: 0,
            most_given_bytes: 0,
            balance_bytes: 0,
            passed_bytes: 0,
        }
    }
}

impl<T> Turns<T> {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Returns the request's number.
    pub fn push(&mut self, what: T, bytes: u64, account: &mut Account) -> u64 {
        let bytes = bytes + REQUEST_BYTES;
        let given_bytes = account.given_bytes.max(self.fair_bytes);
        account.given_bytes = given_bytes + bytes;
        self.most_given_bytes = self.most_given_bytes.max(account.given_bytes);
        self.insert(BEHIND, Waiter { what, client: account.client, bytes, given_bytes })
    }

    /// Queues a request that has already had its turn, ahead of those that have not.
    pub fn push_front(&mut self, what: T, account: &Account) -> u64 {
        self.insert(0, Waiter { what, client: account.client, bytes: 0, given_bytes: 0 })
    }

    /// Charges the account and returns true, if its connection is light and need not wait.
    pub fn let_pass(&mut self, bytes: u64, account: &mut Account) -> bool {
        let bytes = bytes + REQUEST_BYTES;
        let given_bytes = account.given_bytes.max(self.fair_bytes) + bytes;
        let mut ends = self.by_client.first().into_iter().chain(self.by_client.last());
        let passes_another = ends.any(|&(client, _)| client != account.client);
        let may_pass = given_bytes <= self.fair_bytes + LIGHT_BYTES
            && !(passes_another && self.passed_bytes >= MOST_PASSED_BYTES);
        if may_pass {
            account.given_bytes = given_bytes;
            self.passed_bytes += if passes_another { bytes } else { 0 };
        }
        may_pass
    }

    fn insert(&mut self, rank: u64, waiter: Waiter<T>) -> u64 {
        self.arrivals += 1;
        let number = rank + self.arrivals;
        self.by_given.insert((waiter.given_bytes + waiter.bytes, number));
        self.by_client.insert((waiter.client, number));
        self.waiting.insert(number, waiter);
        number
    }

    /// The request whose turn it is, and its number.
    pub fn next(&self) -> Option<(u64, &T)> {
        match self.balance_bytes > 0 {
            true => self.next_clients_oldest().map(|number| (number, &self.waiting[&number].what)),
            false => self.least_served(),
        }
    }

    fn next_clients_oldest(&self) -> Option<u64> {
        let has_had_its_turn = self.waiting.keys().next().filter(|&&number| number < BEHIND);
        let mut clients = self.by_client.range((self.last_client, u64::MAX)..);
        let next = clients.next().or(self.by_client.first()).map(|(_, number)| number);
        has_had_its_turn.or(next).copied()
    }

    /// The oldest request that has had its turn, and the oldest that has not.
    pub fn oldest(&self) -> impl Iterator<Item = &T> {
        [0, BEHIND].into_iter().filter_map(|rank| Some(&self.waiting.range(rank..).next()?.1.what))
    }

    pub fn least_served(&self) -> Option<(u64, &T)> {
        self.by_given.first().map(|&(_, number)| (number, &self.waiting[&number].what))
    }

    /// Takes out the request whose turn it is.
    pub fn pop(&mut self) -> Option<T> {
        let (number, _) = self.next()?;
        Some(self.serve(number))
    }

    /// Takes out a request that is being admitted.
    pub fn serve(&mut self, number: u64) -> T {
        let Waiter { client, bytes, given_bytes, .. } = self.waiting[&number];
        self.fair_bytes += bytes / self.waiting.len() as u64;
        self.passed_bytes = self.passed_bytes.saturating_sub(bytes);
        if self.balance_bytes > 0 && self.next_clients_oldest() == Some(number) {
            self.balance_bytes -= bytes as i64;
            self.last_client = if number < BEHIND { self.last_client } else { client };
        } else {
            self.balance_bytes += bytes as i64;
            self.fair_bytes = self.fair_bytes.max(given_bytes);
        }
        self.remove(number).expect("it was just seen")
    }

    pub fn remove(&mut self, number: u64) -> Option<T> {
        let Waiter { what, client, bytes, given_bytes } = self.waiting.remove(&number)?;
        self.by_client.remove(&(client, number));
        self.by_given.remove(&(given_bytes + bytes, number));
        if self.is_empty() {
            self.fair_bytes = self.fair_bytes.max(self.most_given_bytes);
            (self.balance_bytes, self.passed_bytes) = (0, 0);
        }
        Some(what)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each connection asks again as soon as it is served. Returns how often each was.
    fn serve(sizes: &[u64], turns: &mut Turns<usize>, rounds: usize) -> Vec<u64> {
        let mut accounts: Vec<_> = sizes.iter().map(|_| Account::default()).collect();
        (0..sizes.len()).for_each(|it| _ = turns.push(it, sizes[it], &mut accounts[it]));
        let mut served = vec![0; sizes.len()];
        for _ in 0..rounds {
            let connection = turns.pop().unwrap();
            served[connection] += 1;
            turns.push(connection, sizes[connection], &mut accounts[connection]);
        }
        served
    }

    #[test]
    fn a_modest_connection_does_not_wait_behind_the_greedy() {
        const MODEST: usize = 100;
        let mut turns = Turns::default();
        serve(&[1_000_000; MODEST], &mut turns, 110);
        turns.push(MODEST, 1000, &mut Account::default());
        let place = std::iter::from_fn(|| turns.pop()).position(|it| it == MODEST);
        assert!(place.is_some_and(|place| place < 3), "{place:?}");
    }

    #[test]
    fn a_large_batch_does_not_wait_until_small_ones_have_each_had_as_much() {
        let sizes = [[1000; 100].as_slice(), &[1_000_000]].concat();
        assert!(serve(&sizes, &mut Turns::default(), 10_000)[100] >= 8);
    }

    #[test]
    fn a_client_that_opens_a_connection_for_each_request_leaves_another_a_quarter() {
        let (mut turns, mut served) = (Turns::default(), [0; 2]);
        let ask = |turns: &mut Turns<u16>, client| {
            turns.push(client, 1000, &mut Account::of(Client(client)));
        };
        [[0; 1000].as_slice(), &[1; 3]].concat().into_iter().for_each(|it| ask(&mut turns, it));
        for _ in 0..400 {
            let client = turns.pop().unwrap();
            served[client as usize] += 1;
            ask(&mut turns, client);
        }
        assert!(served[1] >= 100, "{served:?}");
    }

    #[test]
    fn new_connections_pass_another_clients_request_only_as_fast_as_the_queue_moves() {
        let (mut turns, [fleet, mallory]) = (Turns::default(), [0, 1].map(Client));
        let passing = |turns: &mut Turns<()>, client| {
            (0..1000).filter(|_| turns.let_pass(30 << 10, &mut Account::of(client))).count()
        };
        (0..2).for_each(|_| _ = turns.push((), 318 << 10, &mut Account::of(fleet)));

        assert_eq!(passing(&mut turns, fleet), 1000);
        assert_eq!(passing(&mut turns, mallory), 32);
        turns.pop();
        assert_eq!(passing(&mut turns, mallory), 10);
    }
}
