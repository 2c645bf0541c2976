//! Pushes committed metadata to brokers.
//!
//! Pushes are not acknowledged one by one. Heartbeats say what a broker has applied, and when that
//! stays behind what was sent for a timeout, the rest is sent again.
//!
//! Every broker is sent the very same messages, one snapshot and then one message for each change,
//! so that each is encoded only once, however many brokers need it and whenever they ask.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hawser_model::metadata::Cluster;
use hawser_model::{Instant, NodeId};
use hawser_protocol::peer::control::FromController;

use crate::Effect;
use crate::image::MetadataImage;

const FIRST_RESEND: Duration = Duration::from_millis(300);
/// The wait doubles up to this, so that a broker busy with a big push is not buried in more.
const LONGEST_RESEND: Duration = Duration::from_millis(2400);
/// Several times what it takes to encode, send and decode one.
const SNAPSHOT_TIME_PER_PARTITION: Duration = Duration::from_micros(10);
const MOST_CHANGES_AFTER_SNAPSHOT: usize = 256;

#[derive(Default)]
pub struct Publisher {
    cursors: BTreeMap<NodeId, Cursor>,
    published: u64,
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
        let cursor = self.cursors.entry(broker).or_insert(Cursor { ..fresh });
        if applied > cursor.applied || applied >= cursor.sent {
            *cursor = Cursor { sent: cursor.sent.max(applied), ..fresh };
        } else if now - cursor.moved_at >= cursor.resend_timeout {
            *cursor =
                Cursor { resend_timeout: LONGEST_RESEND.min(2 * cursor.resend_timeout), ..fresh };
        }
        cursor.push(now, broker, image, &mut self.snapshot, out);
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
        if self.published < image.cluster.position.index {
            self.published = image.cluster.position.index;
            for (&broker, cursor) in &mut self.cursors {
                cursor.push(now, broker, image, &mut self.snapshot, out);
            }
        }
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
