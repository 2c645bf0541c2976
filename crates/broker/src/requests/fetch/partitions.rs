//! The partitions of one fetch session, and the order in which they are due to be examined.
//!
//! # Invariant
//!
//! Each partition is either *due*, or is *watched* and becomes due when its log or its leader
//! changes. A partition that is not due has nothing that the client has not been told.

use std::collections::HashMap;

use hawser_model::{LeaderEpoch, Offset, PartitionId};
use hawser_protocol::kafka::TopicRef;
use hawser_protocol::kafka::fetch::Bounds;
use slab::Slab;

pub const ENTRY_BYTES: usize = 256;

/// Identifies a partition within a session, until it is removed.
pub type Place = usize;
/// Each partition that becomes due gets a greater one than all before.
type Turn = u64;

#[derive(Default)]
pub struct Partitions {
    entries: Slab<Entry>,
    /// Keyed at random, since the client picks the names. It is never iterated.
    places: HashMap<(TopicRef, i32), Place>,
    /// In ascending order. A turn that its entry no longer has is passed over.
    turns: Vec<(Turn, Place)>,
    due_count: usize,
    last_turn: Turn,
    /// The size of the topics' names.
    name_bytes: usize,
    /// The most entries that it has had, since their memory is kept.
    most_entries: usize,
}

#[derive(Clone)]
pub struct Wanted {
    pub topic: TopicRef,
    pub index: i32,
    pub epoch: Option<LeaderEpoch>,
    pub offset: i64,
    pub max_bytes: usize,
}

struct Entry {
    wanted: Wanted,
    told: Option<Bounds>,
    /// Whether the log has been watched ever since it had those bounds.
    is_unchanged: bool,
    /// `None` unless it is due.
    turn: Option<Turn>,
    watched: Option<PartitionId>,
}

/// What a look at a partition has found.
#[derive(Clone, Copy)]
pub enum Seen {
    /// The log has these bounds, and no records to send.
    Nothing(Bounds),
    /// Records, which are being sent with the bounds.
    Served,
    /// Too little to answer with.
    TooLittle,
}

fn name_bytes(topic: &TopicRef) -> usize {
    if let TopicRef::Name(name) = topic { name.len() } else { 0 }
}

impl Partitions {
    pub fn count(&self) -> usize {
        self.entries.len()
    }

    pub fn memory_bytes(&self) -> usize {
        self.most_entries * ENTRY_BYTES + self.name_bytes
    }

    /// As in Kafka, a partition that is named twice is fetched once, with the last values given.
    pub fn want(&mut self, wanted: Wanted) {
        let name = (wanted.topic.clone(), wanted.index);
        let place = *self.places.entry(name).or_insert(self.entries.vacant_key());
        let Some(entry) = self.entries.get_mut(place) else {
            self.name_bytes += name_bytes(&wanted.topic);
            let (told, is_unchanged, turn, watched) = Default::default();
            self.entries.insert(Entry { wanted, told, is_unchanged, turn, watched });
            self.most_entries = self.most_entries.max(self.count());
            return self.make_due(place);
        };
        let before = std::mem::replace(&mut entry.wanted, wanted);
        let has_moved = before.offset != entry.wanted.offset;
        let end = entry.told.filter(|_| entry.is_unchanged && before.epoch == entry.wanted.epoch);
        let has_read_all = has_moved
            && end.is_some_and(|it| {
                Some(it.high_watermark) == Offset::from_wire(entry.wanted.offset)
            });
        // It has been served, so those that have not go first.
        if has_moved {
            self.end_turn(place);
        }
        if !has_read_all {
            self.make_due(place);
        }
    }

    /// Returns its place, and the partition that it watched.
    pub fn remove(&mut self, topic: TopicRef, index: i32) -> Option<(Place, Option<PartitionId>)> {
        let place = self.places.remove(&(topic, index))?;
        self.end_turn(place);
        let entry = self.entries.remove(place);
        self.name_bytes -= name_bytes(&entry.wanted.topic);
        Some((place, entry.watched))
    }

    pub fn due(&self) -> impl Iterator<Item = (Place, &Wanted)> + Clone {
        self.turns.iter().filter_map(|&(turn, place)| {
            let entry = self.entries.get(place).filter(|it| it.turn == Some(turn))?;
            Some((place, &entry.wanted))
        })
    }

    pub fn all(&self) -> impl Iterator<Item = (Place, &Wanted)> + Clone {
        self.entries.iter().map(|(place, entry)| (place, &entry.wanted))
    }

    pub fn watched(&self) -> impl Iterator<Item = PartitionId> {
        self.entries.iter().filter_map(|(_, entry)| entry.watched)
    }

    /// Records the bounds that the client is sent. Returns true if they differ from the previous
    /// ones.
    pub fn tell(&mut self, place: Place, bounds: Option<Bounds>) -> bool {
        let entry = &mut self.entries[place];
        entry.is_unchanged = false;
        std::mem::replace(&mut entry.told, bounds) != bounds
    }

    /// Makes a partition the last that is due. Only the first in a response is sure to be sent a batch,
    /// however large, so every partition must come first in its turn.
    pub fn send_to_back(&mut self, place: Place) {
        self.end_turn(place);
        self.make_due(place);
    }

    /// A partition without records stops being due if the client already knows its bounds. Returns
    /// false if it was watched already.
    pub fn watch(&mut self, place: Place, partition: PartitionId, seen: Seen) -> bool {
        let entry = &mut self.entries[place];
        let is_new = entry.watched.replace(partition) != Some(partition);
        match seen {
            Seen::Nothing(bounds) if entry.told == Some(bounds) => self.end_turn(place),
            Seen::Served => entry.is_unchanged = true,
            Seen::Nothing(_) | Seen::TooLittle => {}
        }
        is_new
    }

    /// Makes an entry due, if it watches this partition.
    pub fn wake(&mut self, place: Place, partition: PartitionId) {
        if let Some(entry) = self.entries.get_mut(place).filter(|it| it.watched == Some(partition))
        {
            (entry.watched, entry.is_unchanged) = (None, false);
            self.make_due(place);
        }
    }

    pub fn end_turn(&mut self, place: Place) {
        self.due_count -= usize::from(self.entries[place].turn.take().is_some());
        if self.turns.len() > 4 * self.due_count {
            let has = |&(turn, place): &(Turn, Place)| {
                self.entries.get(place).is_some_and(|it| it.turn == Some(turn))
            };
            self.turns.retain(has);
        }
    }

    fn make_due(&mut self, place: Place) {
        if let turn @ None = &mut self.entries[place].turn {
            self.last_turn += 1;
            *turn = Some(self.last_turn);
            self.turns.push((self.last_turn, place));
            self.due_count += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::TopicId;

    use super::*;

    const SCANS: PartitionId = PartitionId { topic: TopicId::new(1), index: 0 };

    /// Whether a partition that was served up to offset 10 is due once its client asks for `offset`.
    fn is_due_at(offset: i64, epoch: Option<LeaderEpoch>, has_changed: bool) -> bool {
        let topic = TopicRef::Name("scans".into());
        let wanted = Wanted { topic, index: 0, epoch: None, offset: 0, max_bytes: 1 };
        let (mut partitions, end) = (Partitions::default(), Offset::new(10));
        partitions.want(wanted.clone());
        partitions
            .tell(0, Some(Bounds { start: Offset::ZERO, last_stable: end, high_watermark: end }));
        assert!(partitions.watch(0, SCANS, Seen::Served));
        if has_changed {
            partitions.wake(0, SCANS);
        }
        partitions.want(Wanted { offset, epoch, ..wanted });
        let is_due = partitions.due().count() == 1;
        partitions.wake(0, SCANS);
        assert_eq!(partitions.due().count(), 1, "a change makes it due, and only once");
        is_due
    }

    #[test]
    fn a_served_partition_rests_only_if_its_client_has_read_all_and_nothing_has_changed() {
        assert!(!is_due_at(10, None, false));
        assert!(is_due_at(10, None, true));
        assert!(is_due_at(10, Some(LeaderEpoch::new(1)), false));
        assert!([-1, 0, 9, 11].into_iter().all(|offset| is_due_at(offset, None, false)));
    }
}
