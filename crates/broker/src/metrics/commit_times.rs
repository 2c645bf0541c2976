//! How long batches wait for their commits, and for whom.

use std::time::Duration;

use super::WaitHistogram;

/// One batch's wait, in microseconds from its append.
#[derive(Clone, Copy, Debug)]
pub struct Waited {
    pub in_all: u32,
    /// Until it was durable on this broker's own disk.
    pub for_own_disk: u32,
}

/// Since the broker started.
#[derive(Clone, Debug, Default)]
pub struct CommitTimes {
    pub whole: WaitHistogram,
    /// The two parts of the whole, which are sampled. The followers' part is what is left once the own
    /// disk has fsynced.
    pub own_fsync: WaitHistogram,
    pub followers: WaitHistogram,
    turn: Turn,
}

/// Picks one item of each list, so that every place in a list is about as likely.
#[derive(Clone, Copy, Debug, Default)]
pub struct Turn(u32);

impl Turn {
    pub fn pick<'a, T>(&mut self, items: &'a [T]) -> Option<&'a T> {
        const GOLDEN_RATIO: u32 = 0x9e37_79b9;
        self.0 = self.0.wrapping_add(GOLDEN_RATIO);
        items.get(((u64::from(self.0) * items.len() as u64) >> 32) as usize)
    }
}

impl CommitTimes {
    /// Notes the waits that have ended together. One of them stands for the parts of all.
    pub fn observe<T>(&mut self, ended: &[T], waited: impl Fn(&T) -> Waited) {
        let time = |micros: u32| Duration::from_micros(micros.into());
        ended.iter().for_each(|it| self.whole.observe(time(waited(it).in_all)));
        if let Some(Waited { in_all, for_own_disk }) = self.turn.pick(ended).map(waited) {
            self.own_fsync.observe_many(time(for_own_disk), ended.len() as u32);
            self.followers.observe_many(time(in_all - for_own_disk), ended.len() as u32);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sampled_parts_add_up_to_the_whole_although_the_oldest_wait_always_comes_first() {
        let mut times = CommitTimes::default();
        for step in 0..2000 {
            let ended = Vec::from_iter((1..=1 + step % 50).rev());
            times.observe(&ended, |age| Waited { in_all: 300 * age, for_own_disk: 100 * age });
        }
        let CommitTimes { whole, own_fsync, followers, .. } = times;
        assert_eq!(own_fsync.count(), whole.count());
        let shares = [own_fsync, followers].map(|it| it.total.div_duration_f64(whole.total));
        assert!((shares[0] - 1.0 / 3.0).abs() < 0.02 && (shares[1] - 2.0 / 3.0).abs() < 0.04);
    }
}
