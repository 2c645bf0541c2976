//! What the active controller remembers about moves beyond the metadata. A new one starts without it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use hawser_model::metadata::{MoveReason, Partition, ReplicaState};
use hawser_model::{Instant, Nonce, PartitionId, ReplicaId};
use hawser_protocol::peer::admin::Place;

use super::PendingImage;
use crate::notes::Note;
use crate::state_machine::index::place;
use crate::state_machine::racks::most_in_one_rack;

/// A disk's report of its free space may be this much older than the end of a copy.
const SPACE_LAGS_BY: Duration = Duration::from_secs(3);
const DOUBTED_FOR: Duration = Duration::from_secs(3600);

#[derive(Clone, Default)]
pub struct MoveMemory {
    /// The unfit disks whose repair grace is over.
    pub given_up: BTreeSet<Place>,
    /// The disks that have used up a repair grace in several outages, and have yet to work for long.
    pub relapsing: BTreeSet<Place>,
    /// The replicas that lack records which no other can supply, or have long gained nothing.
    pub stuck: BTreeSet<ReplicaId>,
    /// The slow disks that are being tried, each with a new replica of this partition.
    pub trials: BTreeMap<Place, PartitionId>,
    /// When each was last doubted, and in which disk session.
    doubted: BTreeMap<Place, (Instant, Nonce)>,
    recent: VecDeque<Transfer>,
    /// For each move that an operator has asked for, the pin that its partition had before.
    pins_before: BTreeMap<PartitionId, Option<usize>>,
}

/// A replica that has lately been filled or dropped.
#[derive(Clone, Copy)]
pub struct Transfer {
    at: Instant,
    pub place: Place,
    pub bytes: u64,
    pub has_arrived: bool,
}

impl PendingImage {
    /// Notes that a disk may be slow, although it is not marked. That holds for an hour, or until it
    /// is opened again.
    pub fn doubt(&mut self, disk: Place) {
        let now = self.now;
        self.moves.doubted.retain(|_, it| now - it.0 < DOUBTED_FOR);
        if let Some(session) = self.session_of(disk) {
            self.moves.doubted.insert(disk, (now, session));
        }
    }

    pub fn is_doubted(&self, disk: Place) -> bool {
        self.moves.doubted.get(&disk).is_some_and(|&(at, session)| {
            self.now - at < DOUBTED_FOR && self.session_of(disk) == Some(session)
        })
    }

    /// Whether nothing that has lately been seen of the disk speaks against it.
    pub fn is_trusted(&self, disk: Place) -> bool {
        !self.moves.relapsing.contains(&disk) && !self.is_doubted(disk)
    }

    fn session_of(&self, disk: Place) -> Option<Nonce> {
        Some(self.cluster.broker(disk.broker)?.disks.get(&disk.disk)?.disk_session)
    }

    /// Those that the disks' reports of their space may not show yet.
    pub fn recent_transfers(&self) -> impl Iterator<Item = &Transfer> {
        self.moves.recent.iter().filter(|it| self.now - it.at < SPACE_LAGS_BY)
    }

    /// The partition's pin, as it was before any move that is under way.
    pub fn take_settled_pin(&mut self, id: PartitionId) -> Option<usize> {
        self.moves.pins_before.remove(&id).unwrap_or(self.notes.allowed_in_one_rack(id))
    }

    /// The partition gets this pin back, if its move ends where it began.
    pub fn keep_settled_pin(&mut self, id: PartitionId, pin: Option<usize>) {
        if self.partition(id).moving.as_ref().is_some_and(|it| it.target != it.original) {
            self.moves.pins_before.insert(id, pin);
        }
    }

    /// Takes in a change that is about to be recorded. Returns the note that must follow it.
    pub(super) fn follow_move(&mut self, id: PartitionId, new: &Partition) -> Option<Note> {
        let (old, now) = (self.cluster.partition(id)?, self.now);
        let (moving, bytes) = (old.moving.as_deref()?, self.index.size(id).bytes);
        while self.moves.recent.pop_front_if(|it| now - it.at >= SPACE_LAGS_BY).is_some() {}
        for replica in old.replicas.iter().filter(|_| bytes > 0) {
            let has_arrived = match new.replica(replica.id).map(|it| it.state) {
                None if replica.state.is_holder() => false,
                Some(ReplicaState::InSync)
                    if !replica.state.is_holder() && !moving.original.contains(&replica.id) =>
                {
                    true
                }
                _ => continue,
            };
            let transfer = Transfer { at: now, place: place(replica), bytes, has_arrived };
            self.moves.recent.push_back(transfer);
        }
        if new.moving.is_some() {
            return None;
        }
        let before = self.moves.pins_before.remove(&id);
        let pin = self.notes.allowed_in_one_rack(id);
        let pin = pin.filter(|_| moving.reason == MoveReason::Requested)?;
        let has_gone_back = new.replicas.iter().map(|it| &it.id).eq(&moving.original);
        let brokers = Vec::from_iter(new.replicas.iter().map(|it| it.node));
        let in_one_rack = match before.filter(|_| has_gone_back) {
            Some(None) if self.cluster.feature_level() >= Note::UNPINNED_LEVEL => {
                return Some(Note::Unpinned(id));
            }
            Some(before) => before.unwrap_or(1),
            // Nobody has asked for more in one rack than the move has left there.
            None => pin.min(most_in_one_rack(&self.cluster, &brokers).max(1)),
        };
        (in_one_rack != pin).then_some(Note::Pinned { partition: id, in_one_rack })
    }
}
