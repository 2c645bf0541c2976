//! Pushes committed metadata to brokers.
//!
//! Pushes are never acknowledged one by one. Heartbeats say what was applied, and when that has
//! stood still behind what was sent, the rest is sent again.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::{Instant, NodeId};
use hawser_protocol::peer::control::FromController;

use crate::Effect;
use crate::ledger::Ledger;

const FIRST_RESEND: Duration = Duration::from_millis(300);
/// The wait doubles up to this, so that a broker busy with a big push is not buried in more.
const LONGEST_RESEND: Duration = Duration::from_millis(2400);

#[derive(Default)]
pub struct Feed {
    cursors: BTreeMap<NodeId, Cursor>,
    published: u64,
}

struct Cursor {
    /// `None` stands for a broker that has no metadata at all.
    sent: Option<u64>,
    applied: Option<u64>,
    /// When it last made progress, had nothing to apply, or was sent the rest again.
    moved_at: Instant,
    patience: Duration,
}

impl Feed {
    pub fn heard(
        &mut self,
        now: Instant,
        broker: NodeId,
        applied: Option<u64>,
        ledger: &Ledger,
        out: &mut Vec<Effect>,
    ) {
        let fresh = Cursor { sent: applied, applied, moved_at: now, patience: FIRST_RESEND };
        let cursor = self.cursors.entry(broker).or_insert(Cursor { ..fresh });
        if applied > cursor.applied || applied >= cursor.sent {
            *cursor = Cursor { sent: cursor.sent.max(applied), ..fresh };
        } else if now - cursor.moved_at >= cursor.patience {
            *cursor = Cursor { patience: LONGEST_RESEND.min(2 * cursor.patience), ..fresh };
        }
        cursor.push(now, broker, ledger, out);
    }

    /// Stops pushing to a process that has died or been replaced.
    pub fn forget(&mut self, broker: NodeId) {
        self.cursors.remove(&broker);
    }

    pub fn publish(&mut self, now: Instant, ledger: &Ledger, out: &mut Vec<Effect>) {
        if self.published < ledger.cluster.position.index {
            self.published = ledger.cluster.position.index;
            self.cursors.iter_mut().for_each(|(&id, cursor)| cursor.push(now, id, ledger, out));
        }
    }
}

impl Cursor {
    fn push(&mut self, now: Instant, broker: NodeId, ledger: &Ledger, out: &mut Vec<Effect>) {
        let latest = Some(ledger.cluster.position.index);
        if self.sent >= latest {
            return;
        }
        if self.applied >= self.sent {
            self.moved_at = now;
        }
        let changes = self.sent.and_then(|after| Some((after, ledger.changes_after(after)?)));
        out.push(Effect::tell(
            broker,
            match changes {
                Some((after, changes)) => FromController::Changes { after, changes },
                None => FromController::Snapshot(ledger.cluster.clone()),
            },
        ));
        self.sent = latest;
    }
}
