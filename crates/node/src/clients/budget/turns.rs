//! Fair queueing: which waiting write is admitted next when the window cannot take them all.
//!
//! # Invariant
//!
//! Half of the bytes go to the connection that has been given least, so one that asks for little
//! hardly waits. The other half go to the write that has waited longest, so large batches are not
//! put off until their clients give up.

use std::collections::{BTreeMap, BTreeSet};

/// How many bytes one connection has been given while others waited. It stops counting against the
/// connection once the queue has emptied.
#[derive(Default)]
pub struct Account {
    given_bytes: u64,
}

pub struct Turns<T> {
    /// The waiting writes, by order of arrival.
    waiting: BTreeMap<u64, Waiter<T>>,
    /// The same writes, ordered by the bytes that their connections will have been given once the
    /// write is admitted.
    by_given: BTreeSet<(u64, u64)>,
    arrivals: u64,
    /// No account counts as lower than this, so a connection earns no credit by being idle.
    least_given_bytes: u64,
    most_given_bytes: u64,
    /// How many more bytes have gone to the least served connections than to the oldest writes.
    balance_bytes: i64,
}

struct Waiter<T> {
    what: T,
    bytes: u64,
    given_bytes: u64,
}

impl<T> Default for Turns<T> {
    fn default() -> Self {
        Self {
            waiting: BTreeMap::new(),
            by_given: BTreeSet::new(),
            arrivals: 0,
            least_given_bytes: 0,
            most_given_bytes: 0,
            balance_bytes: 0,
        }
    }
}

impl<T> Turns<T> {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn push(&mut self, what: T, bytes: u64, account: &mut Account) {
        let given_bytes = account.given_bytes.max(self.least_given_bytes);
        account.given_bytes = given_bytes + bytes;
        self.most_given_bytes = self.most_given_bytes.max(account.given_bytes);
        self.arrivals += 1;
        self.waiting.insert(self.arrivals, Waiter { what, bytes, given_bytes });
        self.by_given.insert((account.given_bytes, self.arrivals));
    }

    /// The size in bytes of the next write, and the write itself.
    pub fn peek(&self) -> Option<(u64, &T)> {
        let next = &self.waiting[&self.next_arrival()?];
        Some((next.bytes, &next.what))
    }

    pub fn pop(&mut self) -> Option<(u64, T)> {
        let arrival = self.next_arrival()?;
        let Waiter { what, bytes, given_bytes } = self.waiting.remove(&arrival)?;
        self.by_given.remove(&(given_bytes + bytes, arrival));
        if self.is_empty() {
            (self.least_given_bytes, self.balance_bytes) = (self.most_given_bytes, 0);
        } else if self.balance_bytes > 0 {
            self.balance_bytes -= bytes as i64;
        } else {
            self.balance_bytes += bytes as i64;
            self.least_given_bytes = self.least_given_bytes.max(given_bytes);
        }
        Some((bytes, what))
    }

    fn next_arrival(&self) -> Option<u64> {
        match self.balance_bytes > 0 {
            true => self.waiting.keys().next().copied(),
            false => self.by_given.first().map(|&(_, arrival)| arrival),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each connection asks again as soon as it is served. Returns how often each was.
    fn serve(sizes: &[u64], turns: &mut Turns<usize>, rounds: usize) -> Vec<u64> {
        let mut accounts: Vec<_> = sizes.iter().map(|_| Account::default()).collect();
        (0..sizes.len()).for_each(|it| turns.push(it, sizes[it], &mut accounts[it]));
        let mut served = vec![0; sizes.len()];
        for _ in 0..rounds {
            let (bytes, connection) = turns.pop().unwrap();
            served[connection] += 1;
            turns.push(connection, bytes, &mut accounts[connection]);
        }
        served
    }

    #[test]
    fn a_modest_connection_does_not_wait_behind_the_greedy() {
        const MODEST: usize = 100;
        let mut turns = Turns::default();
        serve(&[1_000_000; MODEST], &mut turns, 110);
        turns.push(MODEST, 1000, &mut Account::default());
        let place = std::iter::from_fn(|| turns.pop()).position(|(_, it)| it == MODEST);
        assert!(place.is_some_and(|place| place < 3), "{place:?}");
    }

    #[test]
    fn a_large_batch_does_not_wait_until_small_ones_have_each_had_as_much() {
        let sizes = [[1000; 100].as_slice(), &[1_000_000]].concat();
        assert!(serve(&sizes, &mut Turns::default(), 10_000)[100] >= 8);
    }
}
