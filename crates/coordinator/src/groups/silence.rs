//! The members that have not been heard from since the coordinator loaded its log.
//!
//! A new coordinator starts each session again, so a dead member would stay for as long as
//! coordinators change more often than its session timeout. Each coordinator therefore writes down
//! how long it has waited for such a member, and the next one waits only for the rest.
//!
//! # Invariant
//!
//! A member's record never says more than the time for which loaded coordinators have been waiting
//! for it. The first request that names the member erases the record.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::Instant;

use super::key::Item;
use super::membership::Membership;
use super::scope::Scope;
use crate::record::Schema;
use crate::wire::milliseconds;
use crate::{Name, Record, Unreadable};

const VALUE: Schema = Schema { name: "SilenceValue", version: 0, flexible: false };

/// A little more than the usual heartbeat interval, so that live members cause no record.
pub const LONGEST_GRACE: Duration = Duration::from_secs(4);

#[derive(Debug, Default)]
pub struct Silence {
    unheard: BTreeMap<Name, Unheard>,
    loaded_at: Instant,
    /// When the records are next written. Each wait is as long as all before it.
    write_at: Option<Instant>,
}

#[derive(Debug, Default)]
struct Unheard {
    /// How long earlier coordinators have waited.
    earlier: Duration,
    has_record: bool,
}

impl Silence {
    pub fn replay(&mut self, id: Name, record: &Record) -> Result<(), Unreadable> {
        if record.is_tombstone() {
            self.unheard.remove(&id);
        } else {
            let earlier = record.read_value(VALUE, |from| milliseconds(from.i32()?))?;
            self.unheard.insert(id, Unheard { earlier, has_record: true });
        }
        Ok(())
    }

    /// Shortens the sessions, which have just been started again.
    pub fn resume(&mut self, scope: &mut Scope, membership: &mut Membership) {
        self.loaded_at = scope.now.instant;
        for (id, session) in membership.sessions(scope) {
            let grace = LONGEST_GRACE.min(session / 4);
            let rest = session.saturating_sub(self.unheard.entry(id.clone()).or_default().earlier);
            let ends_at = self.loaded_at + rest.max(grace);
            membership.end_session_at(&id, ends_at);
            let write_at = self.loaded_at + grace;
            self.write_at = Some(self.write_at.map_or(write_at, |at| at.min(write_at)));
            scope.wake_by(ends_at);
        }
        self.wake(scope, membership);
    }

    pub fn hear_from(&mut self, scope: &mut Scope, id: &str) {
        if let Some((id, Unheard { has_record: true, .. })) = self.unheard.remove_entry(id) {
            scope.erase(Item::Silence(id));
        }
    }

    pub fn forget_departed(&mut self, scope: &mut Scope, membership: &Membership) {
        for (id, unheard) in self.unheard.extract_if(.., |id, _| !membership.has_member(id)) {
            if unheard.has_record {
                scope.erase(Item::Silence(id));
            }
        }
    }

    pub fn wake(&mut self, scope: &mut Scope, membership: &Membership) {
        self.forget_departed(scope, membership);
        let now = scope.now.instant;
        if self.unheard.is_empty() {
            self.write_at = None;
        } else if self.write_at.is_some_and(|at| at <= now) {
            let waited = now - self.loaded_at;
            for (id, unheard) in &mut self.unheard {
                unheard.has_record = true;
                scope.write(Item::Silence(id.clone()), |key| {
                    key.with_value(VALUE, |to| to.milliseconds(unheard.earlier + waited))
                });
            }
            self.write_at = Some(now + waited);
        }
        self.write_at.into_iter().for_each(|at| scope.wake_by(at));
    }
}
