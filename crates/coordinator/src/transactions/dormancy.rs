//! When a transactional id becomes [dormant](super::dormant), and when it wakes or expires.
//!
//! # Invariant
//!
//! None becomes dormant while the live ids take little memory. Beyond that a sweep goes round them, and takes those that
//! have been idle for a whole round. One that wakes trusts no earlier connection but that of its last EndTxn.

use std::ops::Bound::{Included, Unbounded};
use std::time::Duration;

use hawser_model::{Instant, Timestamp};

use super::dormant::Row;
use super::late_calls::LateCalls;
use super::transaction::Transaction;
use super::{Transactions, record};
use crate::{Context, Entry, Name};

/// A quarter of the default budget.
const MOST_LIVE_BYTES: usize = 32 << 20;
const IDS_PER_SLICE: usize = 256;
const PAGE_WORK: usize = 32 << 10;
const ANY_TIME: Option<Timestamp> = Some(Timestamp::new(i64::MAX));
/// Dormant ids expire together, at most this late.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub struct Sweep {
    next: Name,
    began_at: Option<Timestamp>,
    /// When the previous round began.
    idle_since: Option<Timestamp>,
    pub loaded_at: Instant,
    pub next_expiry: Option<Instant>,
}

impl Transactions {
    /// Call it before an id becomes live.
    pub(super) fn make_room(&mut self, context: &mut Context) {
        if self.live_bytes() > most_live_bytes(context) {
            if self.sweep_slice(self.sweep.idle_since, Some(context.now.instant)) {
                self.sweep.idle_since = self.sweep.began_at.replace(context.now.latest);
            }
            self.schedule_expiry(context);
        }
    }

    /// No connection is trusted yet, so any idle id may be taken.
    pub(super) fn make_room_while_loading(&mut self) {
        if self.live_bytes() > MOST_LIVE_BYTES {
            self.sweep_slice(ANY_TIME, None);
        }
    }

    pub(super) fn make_room_after_loading(&mut self, context: &mut Context) {
        self.sweep = Sweep { loaded_at: context.now.instant, ..Sweep::default() };
        while self.live_bytes() > most_live_bytes(context) && !self.sweep_slice(ANY_TIME, None) {}
        self.schedule_expiry(context);
    }

    fn live_bytes(&self) -> usize {
        self.shared.memory_budget.used_bytes() - self.dormant.charged_bytes()
    }

    /// Returns whether that has ended a round.
    fn sweep_slice(&mut self, idle_since: Option<Timestamp>, now: Option<Instant>) -> bool {
        let mut rest = self.ids.range::<str, _>((Included(&*self.sweep.next), Unbounded));
        let slice = rest.by_ref().take(IDS_PER_SLICE);
        let idle =
            slice.filter(|(_, it)| it.is_at_rest() && Some(it.state().updated_at) <= idle_since);
        let idle = Vec::from_iter(idle.map(|(id, _)| id.clone()));
        self.sweep.next = rest.next().map(|(id, _)| id.clone()).unwrap_or_default();
        let rows = idle.into_iter().map(|id| {
            let mut transaction = self.ids.remove(&id).expect("it was just found");
            transaction.release(&mut self.shared);
            self.shared.alarms.cancel(&id);
            let losses = self.losses - u32::from(self.stale.remove(&id));
            let ender = transaction.ender();
            Row::new(id, transaction.into_state(), losses, now.map(Instant::get), ender)
        });
        let rows = rows.collect();
        self.dormant.insert(&mut self.shared.memory_budget, rows);
        self.sweep.next.is_empty()
    }

    /// Makes an id live, if it is dormant.
    pub(super) fn rouse(&mut self, context: &mut Context, id: &str) {
        let Some(row) = self.dormant.remove(&mut self.shared.memory_budget, id) else { return };
        context.workload.spend(PAGE_WORK);
        let since = row.since.map_or(self.sweep.loaded_at, Instant::new);
        let late_calls = LateCalls::after_load(since, row.ender);
        let (id, is_stale) = (row.id.clone(), row.losses < self.losses);
        let roused = Transaction::new(id.clone(), row.into_state(), late_calls);
        let roused = self.ids.entry(id).or_insert(roused);
        match is_stale {
            true => roused.resume_after_loss(context, &mut self.shared),
            false => roused.resume(context, &mut self.shared),
        }
    }

    pub(super) fn expire_dormant(&mut self, context: &mut Context) {
        let (now, expiry) = (context.now, context.settings.transactional_id_expiry);
        if self.sweep.next_expiry.is_none_or(|it| it > now.instant) {
            return;
        }
        while context.workload.admits_timer() {
            let is_due = |updated_at| now.age_of(updated_at) >= expiry;
            let Some(rows) = self.dormant.remove_oldest(&mut self.shared.memory_budget, is_due)
            else {
                return self.schedule_expiry(context);
            };
            context.workload.spend(PAGE_WORK);
            context
                .write(Entry::Records(rows.iter().map(|it| record::tombstone(&it.id)).collect()));
        }
    }

    fn schedule_expiry(&mut self, Context { now, settings, .. }: &Context) {
        let left = |oldest| settings.transactional_id_expiry.saturating_sub(now.age_of(oldest));
        let due = self.dormant.oldest().map(|it| now.instant + left(it).max(EXPIRY_INTERVAL));
        let planned = self.sweep.next_expiry.filter(|&it| it > now.instant);
        self.sweep.next_expiry = due.into_iter().chain(planned).min();
    }
}

fn most_live_bytes(context: &Context) -> usize {
    MOST_LIVE_BYTES.min(context.settings.memory_bytes / 4)
}
