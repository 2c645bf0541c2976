//! The partitions of one fetch session, and the order in which they are due to be examined.
//!
//! # Invariant
//!
//! Each partition is either *due*, or is *watched* and becomes due when its log or its leader
//! changes. A partition that is not due has nothing that the client has not been told.
//!
//! A client without a session lists all its partitions in each request, and must be told of all.
//! Those that are *idle* need no examination for that: the client is at the high watermark of a
//! leader here, and the partition has been watched ever since that was seen.

use std::collections::HashMap;

use hawser_model::{LeaderEpoch, Offset, PartitionId};
use hawser_protocol::kafka::TopicRef;
use hawser_protocol::kafka::fetch::Bounds;
use slab::Slab;

pub const ENTRY_BYTES: usize = 288;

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
    /// How many full requests there have been, and the last partition of the latest.
    lists: u64,
    last_listed: Place,
}

#[derive(Clone)]
pub struct Wanted<Topic = TopicRef> {
    pub topic: Topic,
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
    /// Whether it is idle, with the bounds that are `told`.
    is_idle: bool,
    /// The last full request that listed it, and the partition after it there, or else the first.
    listed_in: u64,
    next: Place,
}

/// What a look at a partition has found.
#[derive(Clone, Copy)]
pub enum Seen {
    /// The log has these bounds, and no records to send.
    Nothing { bounds: Bounds, is_idle: bool },
    /// Records, which are being sent with the bounds.
    Served,
    /// Too little to answer with.
    TooLittle,
}

fn name_bytes(topic: &TopicRef) -> usize {
    if let TopicRef::Name(name) = topic { name.len() } else { 0 }
}

impl Entry {
    fn update(&mut self, to: &Wanted<&TopicRef>) {
        let Wanted { epoch, offset, max_bytes, .. } = &mut self.wanted;
        (*epoch, *offset, *max_bytes) = (to.epoch, to.offset, to.max_bytes);
    }
}

impl Partitions {
    pub fn count(&self) -> usize {
        self.entries.len()
    }

    pub fn due_count(&self) -> usize {
        self.due_count
    }

    pub fn memory_bytes(&self) -> usize {
        self.most_entries * ENTRY_BYTES + self.name_bytes
    }

    /// Takes the partitions of a full request, and drops all others. Returns the watches of those.
    ///
    /// A client lists the same partitions each time, in an order that at most rotates. So each is
    /// first looked for behind the one before it.
    pub fn list<'a>(
        &mut self,
        all: impl Iterator<Item = Wanted<&'a TopicRef>>,
    ) -> Vec<(Place, PartitionId)> {
        self.lists += 1;
        let (mut first, mut count) = (None, 0);
        for wanted in all {
            let is_it =
                |it: &Entry| (it.wanted.index, &it.wanted.topic) == (wanted.index, wanted.topic);
            let guess = self.entries.get(self.last_listed).map(|it| it.next);
            let guess = guess.filter(|&it| self.entries.get(it).is_some_and(is_it));
            let place = guess.unwrap_or_else(|| self.place_of(&wanted));
            let entry = &mut self.entries[place];
            entry.is_idle &=
                (entry.wanted.offset, entry.wanted.epoch) == (wanted.offset, wanted.epoch);
            entry.update(&wanted);
            let is_repeated = std::mem::replace(&mut entry.listed_in, self.lists) == self.lists;
            if !entry.is_idle {
                self.make_due(place);
            }
            if !is_repeated {
                match first {
                    Some(_) => self.entries[self.last_listed].next = place,
                    None => first = Some(place),
                }
                (self.last_listed, count) = (place, count + 1);
            }
        }
        first.into_iter().for_each(|first| self.entries[self.last_listed].next = first);
        if count == self.count() {
            return Vec::new();
        }
        let others = self.entries.iter().filter(|(_, it)| it.listed_in != self.lists);
        let others =
            Vec::from_iter(others.map(|(_, it)| (it.wanted.topic.clone(), it.wanted.index)));
        others.into_iter().filter_map(|(topic, index)| self.remove(topic, index)).collect()
    }

    /// Adds the partition if it is new. As in Kafka, one that is named twice is fetched once, with the
    /// last values given.
    fn place_of(&mut self, wanted: &Wanted<&TopicRef>) -> Place {
        let &Wanted { topic, index, epoch, offset, max_bytes } = wanted;
        *self.places.entry((topic.clone(), index)).or_insert_with(|| {
            self.name_bytes += name_bytes(topic);
            self.most_entries = self.most_entries.max(self.entries.len() + 1);
            let wanted = Wanted { topic: topic.clone(), index, epoch, offset, max_bytes };
            let (told, is_unchanged, turn, watched, is_idle, listed_in, next) = Default::default();
            let entry =
                Entry { wanted, told, is_unchanged, turn, watched, is_idle, listed_in, next };
            self.entries.insert(entry)
        })
    }

    /// Takes a partition of an incremental request.
    pub fn want(&mut self, wanted: Wanted<&TopicRef>) {
        let place = self.place_of(&wanted);
        let entry = &mut self.entries[place];
        let before = Wanted { offset: entry.wanted.offset, epoch: entry.wanted.epoch, ..wanted };
        entry.update(&wanted);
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

    /// Returns its place and the partition that it watched, if it did.
    pub fn remove(&mut self, topic: TopicRef, index: i32) -> Option<(Place, PartitionId)> {
        let place = self.places.remove(&(topic, index))?;
        self.end_turn(place);
        let entry = self.entries.remove(place);
        self.name_bytes -= name_bytes(&entry.wanted.topic);
        Some((place, entry.watched?))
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

    /// In the order of the latest request, which must be a full one.
    pub fn listed(&self) -> impl Iterator<Item = (Place, &Wanted)> + Clone {
        let mut place = self.last_listed;
        (0..self.count()).map(move |_| {
            place = self.entries[place].next;
            (place, &self.entries[place].wanted)
        })
    }

    pub fn told(&self, place: Place) -> Option<Bounds> {
        self.entries[place].told
    }

    /// The partition's bounds, if it is idle.
    pub fn idle_at(&self, place: Place) -> Option<Bounds> {
        let entry = &self.entries[place];
        entry.told.filter(|_| entry.is_idle)
    }

    /// Something has changed that the watches do not show.
    pub fn end_idleness(&mut self) {
        self.entries.iter_mut().for_each(|(_, entry)| entry.is_idle = false);
    }

    /// For a client without a session, whose response will list the partition, due or not.
    pub fn rest(&mut self, place: Place, bounds: Bounds, is_idle: bool) {
        let entry = &mut self.entries[place];
        (entry.told, entry.is_idle) = (Some(bounds), is_idle);
        self.end_turn(place);
    }

    pub fn watched(&self) -> impl Iterator<Item = PartitionId> {
        self.entries.iter().filter_map(|(_, entry)| entry.watched)
    }

    /// Records the bounds that the client is sent.
    pub fn tell(&mut self, place: Place, bounds: Option<Bounds>) {
        let entry = &mut self.entries[place];
        (entry.told, entry.is_unchanged) = (bounds, false);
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
            Seen::Nothing { bounds, .. } if entry.told == Some(bounds) => self.end_turn(place),
            Seen::Served => entry.is_unchanged = true,
            Seen::Nothing { .. } | Seen::TooLittle => {}
        }
        is_new
    }

    /// Makes an entry due, if it watches this partition.
    pub fn wake(&mut self, place: Place, partition: PartitionId) {
        if let Some(entry) = self.entries.get_mut(place).filter(|it| it.watched == Some(partition))
        {
            (entry.watched, entry.is_unchanged, entry.is_idle) = (None, false, false);
            self.make_due(place);
        }
    }

    fn end_turn(&mut self, place: Place) {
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
        let wanted = Wanted { topic: &topic, index: 0, epoch: None, offset: 0, max_bytes: 1 };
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
