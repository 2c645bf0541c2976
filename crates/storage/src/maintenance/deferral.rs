//! Decides when a disk is too busy to write every batch twice, to the journal and then to a
//! segment.
//!
//! A disk that *defers* leaves batches in the journal, and writes only pointers to their segments.
//! The batches are *sorted* (copied into ordinary segments) later, when there is time, unless they
//! expire first.
//!
//! # Invariant
//!
//! Deferred work is bounded by its size, by the unneeded journal bytes that it keeps from being
//! freed, and by the disk's free space. At any of those bounds the disk writes twice again, however
//! busy it is.

use crate::Options;

/// Deferring ends only after this many quiet ticks, since each switch begins a segment for every
/// replica.
const QUIET_TICKS: u32 = 10;
/// How long sorting must keep up, with no slow group commit, to show that the disk can write twice.
const PROOF_TICKS: u32 = 60;
/// Unneeded journal bytes are tolerated up to this multiple of the journal's size, or half of all
/// that is kept if that is more.
const BORNE_JOURNALS: u64 = 4;

/// What happened in one tick, and how things stand after it.
#[derive(Clone, Copy, Default)]
pub struct Load {
    pub journaled_bytes: u64,
    pub sorted_bytes: u64,
    pub had_slow_commit: bool,
    pub kept_bytes: u64,
    pub wasted_bytes: u64,
    pub free_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum WriteMode {
    /// Writes twice, and sorts batches that are old enough while group commits are fast.
    #[default]
    Normal,
    /// Writes pointers, and sorts in the same way.
    Deferring,
    /// Writes twice, and sorts to free space whatever that costs.
    Reclaiming,
}

#[derive(Default)]
pub struct Deferral {
    pub write_mode: WriteMode,
    quiet_ticks: u32,
    /// This and the next two count from the last slow group commit.
    calm_ticks: u32,
    journaled_bytes: u64,
    sorted_bytes: u64,
}

impl Deferral {
    pub fn review(&mut self, load: Load, options: &Options) {
        let busy_bytes = options.defer_bytes_per_second as f64 * options.tick.as_secs_f64();
        let is_busy = load.journaled_bytes as f64 >= busy_bytes;
        self.quiet_ticks = if is_busy { 0 } else { self.quiet_ticks.saturating_add(1) };
        if load.had_slow_commit {
            (self.calm_ticks, self.journaled_bytes, self.sorted_bytes) = (0, 0, 0);
        } else {
            self.calm_ticks = self.calm_ticks.saturating_add(1);
            self.journaled_bytes += load.journaled_bytes;
            self.sorted_bytes += load.sorted_bytes;
        }
        let has_coped =
            self.calm_ticks >= PROOF_TICKS && 4 * self.sorted_bytes >= 3 * self.journaled_bytes;
        let goes_on =
            self.write_mode == WriteMode::Deferring && self.quiet_ticks < QUIET_TICKS && !has_coped;

        // Deferring begins only well within the bounds, so as not to flap at one.
        let margin = if self.write_mode == WriteMode::Deferring { 1 } else { 2 };
        let borne_bytes = (BORNE_JOURNALS * options.journal_bytes).max(load.kept_bytes / 2);
        let may_defer = margin * load.kept_bytes < options.defer_bytes
            && load.free_bytes / margin >= options.defer_min_free_bytes;
        let is_cramped = load.free_bytes < options.defer_min_free_bytes && load.kept_bytes > 0;
        self.write_mode = if is_cramped || load.wasted_bytes > borne_bytes {
            WriteMode::Reclaiming
        } else if may_defer && (goes_on || is_busy && load.had_slow_commit) {
            WriteMode::Deferring
        } else {
            WriteMode::Normal
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;
    const BUSY: Load = Load {
        journaled_bytes: 40 << 20,
        sorted_bytes: 0,
        had_slow_commit: false,
        kept_bytes: GIB,
        wasted_bytes: 0,
        free_bytes: 100 * GIB,
    };
    const SLOW: Load = Load { had_slow_commit: true, ..BUSY };

    fn after(intervals: &[(Load, u32)]) -> WriteMode {
        let mut deferral = Deferral::default();
        for &(load, ticks) in intervals {
            (0..ticks).for_each(|_| deferral.review(load, &Options::default()));
        }
        deferral.write_mode
    }

    #[test]
    fn only_a_busy_disk_with_slow_commits_defers() {
        assert_eq!(after(&[(BUSY, 100)]), WriteMode::Normal);
        assert_eq!(after(&[(Load { journaled_bytes: 1 << 20, ..SLOW }, 100)]), WriteMode::Normal);
        assert_eq!(after(&[(SLOW, 1)]), WriteMode::Deferring);
    }

    #[test]
    fn it_ends_when_the_load_does_or_when_sorting_has_kept_up() {
        let idle = Load { journaled_bytes: 0, ..BUSY };
        let coping = Load { sorted_bytes: BUSY.journaled_bytes, ..BUSY };
        assert_eq!(after(&[(SLOW, 1), (BUSY, 1000), (idle, 3)]), WriteMode::Deferring);
        assert_eq!(after(&[(SLOW, 1), (idle, QUIET_TICKS)]), WriteMode::Normal);
        assert_eq!(after(&[(SLOW, 1), (coping, PROOF_TICKS)]), WriteMode::Normal);
    }

    #[test]
    fn no_slow_commit_lets_it_pass_a_bound() {
        let at = |load| after(&[(SLOW, 1), (load, 1)]);
        assert_eq!(at(Load { kept_bytes: 64 * GIB, ..SLOW }), WriteMode::Normal);
        assert_eq!(at(Load { free_bytes: GIB, ..SLOW }), WriteMode::Reclaiming);
        let wasteful = Load { kept_bytes: 5 * GIB, wasted_bytes: 3 * GIB, ..SLOW };
        assert_eq!(at(wasteful), WriteMode::Reclaiming);
    }
}
