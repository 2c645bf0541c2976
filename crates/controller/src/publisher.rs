//! Pushes committed metadata to brokers.
//!
//! Pushes are not acknowledged one by one. Heartbeats say what a broker has applied, and when that
//! stays behind what was sent for a timeout, the rest is sent again.
//!
//! Every broker is sent the very same messages, one snapshot and then one message for each change,
//! so that each is encoded only once, however many brokers need it and whenever they ask.
//!
//! A change goes at once to its [`Audience`], and to the other brokers with the next *broadcast*. Each
//! push wakes a broker, and has it fsync its copy of the metadata and report that. The changes of a
//! cluster grow with its size, so pushed one by one they would cost the square of that.
//!
//! # Invariant
//!
//! No change waits for longer than one interval between broadcasts, and after a quiet one none waits.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hawser_model::metadata::Cluster;
use hawser_model::{Instant, NodeId};
use hawser_protocol::peer::control::FromController;

use crate::Effect;
use crate::image::{Audience, MetadataImage};

const FIRST_RESEND: Duration = Duration::from_millis(300);
/// The wait doubles up to this, so that a broker busy with a big push is not buried in more.
const LONGEST_RESEND: Duration = Duration::from_millis(2400);
/// Several times what it takes to encode, send and decode one.
const SNAPSHOT_TIME_PER_PARTITION: Duration = Duration::from_micros(10);
const MOST_CHANGES_AFTER_SNAPSHOT: usize = 256;
/// The interval between broadcasts grows by this for each broker, so that their cost does not.
const INTERVAL_PER_BROKER: Duration = Duration::from_millis(1);
const LONGEST_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Publisher {
    cursors: BTreeMap<NodeId, Cursor>,
    /// The index up to which the changes have gone to their audiences, and to all.
    published: u64,
    broadcast: u64,
    next_broadcast: Instant,
    /// The last snapshot that was sent. It is reused until too many changes have followed it.
    snapshot: Option<Arc<Cluster>>,
}

struct Cursor {
    /// The last index that was sent. Here and in `applied`, `None` means that the broker has no
    /// metadata at all.
    sent: Option<u64>,
    applied: Option<u64>,
    /// When the broker last made progress, had nothing to apply, or was sent the rest again.
    moved_at: Instant,
    resend_timeout: Duration,
}

impl Publisher {
    pub fn heard(
        &mut self,
        now: Instant,
        broker: NodeId,
        applied: Option<u64>,
        image: &MetadataImage,
        out: &mut Vec<Effect>,
    ) {
        let fresh = Cursor { sent: applied, applied, moved_at: now, resend_timeout: FIRST_RESEND };
        let is_new = !self.cursors.contains_key(&broker);
        let cursor = self.cursors.entry(broker).or_insert(Cursor { ..fresh });
        let mut is_due = is_new;
        if applied > cursor.applied || applied >= cursor.sent {
            *cursor = Cursor { sent: cursor.sent.max(applied), ..fresh };
        } else if now - cursor.moved_at >= cursor.resend_timeout {
            *cursor =
                Cursor { resend_timeout: LONGEST_RESEND.min(2 * cursor.resend_timeout), ..fresh };
            is_due = true;
        }
        if is_due {
            self.push_to(now, broker, image, out);
        }
    }

    /// Sends a broker all that it has not been sent, as when it must apply that to use an answer.
    pub fn push_to(
        &mut self,
        now: Instant,
        broker: NodeId,
        image: &MetadataImage,
        out: &mut Vec<Effect>,
    ) {
        if let Some(cursor) = self.cursors.get_mut(&broker) {
            cursor.push(now, broker, image, &mut self.snapshot, out);
        }
    }

    pub fn has_applied(&self, broker: NodeId, index: u64) -> bool {
        self.cursors.get(&broker).is_some_and(|cursor| cursor.applied >= Some(index))
    }

    /// How far each broker has come. Entries that change nothing for brokers are not sent to them.
    pub fn applied(&self, image: &MetadataImage) -> impl Iterator<Item = (NodeId, u64)> {
        let reached =
            |index| if index >= image.cluster.position.index { image.applied.index } else { index };
        self.cursors.iter().filter_map(move |(&id, cursor)| Some((id, reached(cursor.applied?))))
    }

    pub fn have_most_applied(&self, index: u64) -> bool {
        let behind = self.cursors.values().filter(|cursor| cursor.applied < Some(index));
        2 * behind.count() < self.cursors.len()
    }

    /// Whether every running broker has, but for those that still wait for their first snapshot.
    pub fn have_all_applied(&self, cluster: &Cluster, index: u64) -> bool {
        let mut running = self.cursors.iter().filter(|(broker, _)| cluster.is_up(**broker));
        running.all(|(_, cursor)| cursor.applied.is_none_or(|applied| applied >= index))
    }

    /// Stops pushing to a process that has died or been replaced.
    pub fn forget(&mut self, broker: NodeId) {
        self.cursors.remove(&broker);
    }

    pub fn publish(&mut self, now: Instant, image: &MetadataImage, out: &mut Vec<Effect>) {
        let latest = image.cluster.position.index;
        if self.broadcast >= latest {
            return;
        }
        match image.audience_after(std::mem::replace(&mut self.published, latest)) {
            Audience::Only(brokers) if now < self.next_broadcast => {
                brokers.into_iter().for_each(|it| self.push_to(now, it, image, out));
            }
            _ => {
                let interval = INTERVAL_PER_BROKER * self.cursors.len() as u32;
                self.next_broadcast = now + interval.min(LONGEST_INTERVAL);
                self.broadcast = latest;
                for (&broker, cursor) in &mut self.cursors {
                    cursor.push(now, broker, image, &mut self.snapshot, out);
                }
            }
        }
    }

    /// When [`Self::publish`] must be called again, if some brokers wait for a broadcast.
    pub fn next_due(&self) -> Option<Instant> {
        (self.broadcast < self.published).then_some(self.next_broadcast)
    }
}

impl Cursor {
    fn push(
        &mut self,
        now: Instant,
        broker: NodeId,
        image: &MetadataImage,
        snapshot: &mut Option<Arc<Cluster>>,
        out: &mut Vec<Effect>,
    ) {
        let latest = Some(image.cluster.position.index);
        if self.sent >= latest {
            return;
        }
        if self.applied >= self.sent {
            self.moved_at = now;
        }
        let bridge = |after: u64| Some((after, image.changes_after(after)?));
        let (mut after, changes) = self.sent.and_then(bridge).unwrap_or_else(|| {
            let is_recent = |(_, since): (u64, Vec<_>)| since.len() <= MOST_CHANGES_AFTER_SNAPSHOT;
            snapshot.take_if(|old| !bridge(old.position.index).is_some_and(is_recent));
            let partitions: usize = image.cluster.topics().map(|it| it.partitions.len()).sum();
            self.resend_timeout = LONGEST_RESEND + SNAPSHOT_TIME_PER_PARTITION * partitions as u32;
            let snapshot = snapshot.get_or_insert_with(|| Arc::clone(&image.cluster));
            out.push(Effect::tell(broker, FromController::Snapshot(Arc::clone(snapshot))));
            let after = snapshot.position.index;
            bridge(after).unwrap_or((after, Vec::new()))
        });
        for change in changes {
            let after = std::mem::replace(&mut after, change.position.index);
            let (changes, metadata_log_id) = (vec![change], image.cluster.metadata_log_id());
            out.push(Effect::tell(
                broker,
                FromController::Changes { after, changes, metadata_log_id },
            ));
        }
        self.sent = latest;
    }
}
