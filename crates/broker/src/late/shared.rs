//! A table of bounded size that its users share fairly.
//!
//! # Invariant
//!
//! An entry is forgotten only if no user keeps more than one more than its own user does. So one user's leak of
//! transactional ids costs another nothing. What is forgotten is never taken for absent: its user's later entries
//! begin with the time until which that may have happened.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use hawser_model::Instant;

/// At least this many keys are remembered, and at most twice as many.
const KEPT: usize = 100_000;

/// A hash of its name. An entry that a marker has made has none until its producer writes.
type User = Option<u64>;

pub struct Shared<K, V> {
    entries: BTreeMap<K, Entry<V>>,
    /// The last use of any entry of that user's that is gone.
    forgotten: BTreeMap<User, Instant>,
    kept: usize,
}

struct Entry<V> {
    value: V,
    user: User,
    used_at: Instant,
}

impl<K, V> Default for Shared<K, V> {
    fn default() -> Self {
        Self { entries: BTreeMap::new(), forgotten: BTreeMap::new(), kept: KEPT }
    }
}

impl<K: Ord + Copy, V: Default> Shared<K, V> {
    pub fn get(&mut self, key: K) -> Option<&mut V> {
        self.entries.get_mut(&key).map(|it| &mut it.value)
    }

    pub fn peek(&self, key: K) -> Option<&V> {
        self.entries.get(&key).map(|it| &it.value)
    }

    pub fn has_forgotten(&self) -> bool {
        !self.forgotten.is_empty()
    }

    /// The key's value. The first time that it comes with a user, also until when a forgotten one may have been used.
    pub fn renew(&mut self, key: K, user: User, now: Instant) -> (&mut V, Option<Instant>) {
        if self.entries.len() >= 2 * self.kept && !self.entries.contains_key(&key) {
            self.forget_half();
        }
        let new = || Entry { value: V::default(), user: None, used_at: now };
        let entry = self.entries.entry(key).or_insert_with(new);
        let is_claimed = entry.user.is_none() && user.is_some();
        (entry.user, entry.used_at) = (user.or(entry.user), now);
        let forgotten = || self.forgotten.get(&user).max(self.forgotten.get(&None)).copied();
        (&mut entry.value, is_claimed.then(forgotten).flatten())
    }

    /// Keeps each user's newest entry, then each user's second newest, and so on.
    fn forget_half(&mut self) {
        let all = self.entries.iter().map(|(key, it)| (it.user, Reverse(it.used_at), *key));
        let mut all = Vec::from_iter(all);
        all.sort_unstable();
        let ranked = all.chunk_by(|one, other| one.0 == other.0).flat_map(|it| (0..).zip(it));
        let mut ranked = Vec::from_iter(ranked);
        ranked.select_nth_unstable_by_key(self.kept, |&(rank, it): &(usize, _)| (rank, it.1, it.2));
        for &(_, &(user, Reverse(used_at), key)) in &ranked[self.kept..] {
            self.entries.remove(&key);
            let until = self.forgotten.entry(user).or_insert(used_at);
            *until = used_at.max(*until);
        }
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::hash_of;

    use super::*;

    #[test]
    fn a_leak_costs_other_users_nothing_and_what_is_forgotten_is_never_taken_for_absent() {
        for seed in 0..50 {
            let mut table = Shared::<(u64, u64), bool> { kept: 20, ..Shared::default() };
            let mut used = BTreeMap::new();
            for turn in 1..1000 {
                let (draw, now) = (hash_of((seed, turn)), Instant::new(turn));
                let is_modest = draw % 50 == 0;
                let key = if is_modest { (2, draw / 50 % 5) } else { (draw % 2, draw / 50 % 200) };

                let (is_known, forgotten) = table.renew(key, Some(key.0), now);

                let (is_known, last_use) =
                    (std::mem::replace(is_known, true), used.insert(key, now));
                assert!(is_known || forgotten >= last_use, "seed {seed}");
                assert!(!is_modest || forgotten.is_none(), "seed {seed}");
                assert!(table.entries.len() <= 40);
            }
        }
    }
}
