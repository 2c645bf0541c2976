//! The metadata image: the result of replaying the committed log. The active controller and the
//! standbys each keep one.
//!
//! # Invariant
//!
//! Only committed entries are applied to the image, and brokers are sent only what is in it.

mod audience;
mod salvage;
mod undone;

use std::collections::VecDeque;
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use hawser_format::{FeatureLevel, Format, Shape, Unreadable};
use hawser_model::metadata::{Change, Cluster, Position, Record};
use hawser_protocol::peer::status_query::ClusterEvent;

pub use self::audience::Audience;
use self::salvage::Salvage;
pub use self::salvage::Versions;
use crate::event_log::EventLog;
use crate::item::Item;
use crate::notes::{Note, Notes};

pub const LEAST_TERMS_SKIPPED: u64 = 8;
/// A broker that has missed more records than this is sent a snapshot instead.
const RECENT_RECORDS: usize = 50_000;
/// So is one that has missed more bytes of the log. A topic's record alone may have 68 KiB.
const RECENT_BYTES: usize = 32 << 20;

/// The formats of the log's entries and of its snapshot.
pub const ENTRY_SHAPE: Shape = Decisions::SHAPE;
pub const SNAPSHOT_SHAPE: Shape = ImageSnapshot::SHAPE;

/// One batch of decisions, which take effect together.
#[derive(Clone, Debug, Default)]
pub struct Decisions {
    pub records: Vec<Record>,
    pub notes: Vec<Note>,
    pub event_log: Vec<ClusterEvent>,
}

#[derive(Default)]
pub struct MetadataImage {
    /// The metadata that brokers see. Its position is that of the last entry that concerned
    /// brokers.
    pub cluster: Arc<Cluster>,
    pub notes: Notes,
    pub event_log: EventLog,
    pub applied: Position,
    /// The first entry of each term.
    terms: Vec<Position>,
    /// The latest salvage, if committed decisions were ever lost.
    salvage: Option<Salvage>,
    /// A term was drawn at random, as after a restart of the quorum, and nothing has been decided
    /// since. That term's leader may have been replaced before it could note the restart.
    pub follows_restart: bool,
    /// The index of the last entry that removed a mirror. The log must not keep the entries with its secrets.
    pub mirror_removed_at: u64,
    /// The index of the last entry that removed a broker, of those applied in this run.
    pub broker_removed_at: u64,
    recent: Recent,
}

/// The metadata image as it is stored, and sent to other controllers.
pub struct ImageSnapshot {
    cluster: Arc<Cluster>,
    notes: Notes,
    event_log: EventLog,
    applied: Position,
    terms: Vec<Position>,
    salvage: Option<Salvage>,
    follows_restart: bool,
}

/// An encoded [`ImageSnapshot`].
#[derive(Debug)]
pub struct Snapshot(pub(crate) Item);

/// Every change that follows index `after`.
#[derive(Default)]
struct Recent {
    after: u64,
    /// Those that follow this index are kept, however many they are.
    needed_after: Option<u64>,
    /// Each with the size of its entry in the log.
    changes: VecDeque<(Arc<Change>, usize, Audience)>,
    records: usize,
    bytes: usize,
}

impl Decisions {
    pub fn is_empty(&self) -> bool {
        self.records.is_empty() && self.notes.is_empty() && self.event_log.is_empty()
    }

    pub fn decode(data: &[u8]) -> Result<Self, Unreadable> {
        hawser_format::decode(data)
    }

    pub fn encode(&self, level: FeatureLevel) -> Bytes {
        hawser_format::encode(self, level)
    }
}

impl MetadataImage {
    pub fn restore(snapshot: &Item) -> Self {
        match snapshot.position.index {
            0 => Self::default(),
            _ => Self::decode(snapshot).expect("a snapshot is checked when it is read or received"),
        }
    }

    pub fn decode(snapshot: &Item) -> Result<Self, Unreadable> {
        let ImageSnapshot { cluster, notes, event_log, applied, terms, salvage, follows_restart } =
            hawser_format::decode(&snapshot.data)?;
        let recent = Recent { after: cluster.position.index, ..Recent::default() };
        let image = Self {
            cluster,
            notes,
            event_log,
            applied,
            terms,
            salvage,
            follows_restart,
            mirror_removed_at: 0,
            broker_removed_at: 0,
            recent,
        };
        (applied == snapshot.position).then_some(image).ok_or(Unreadable::Malformed)
    }

    pub fn snapshot(&self) -> Item {
        self.freeze().encode().0
    }

    /// A copy that shares the topics.
    pub fn freeze(&self) -> ImageSnapshot {
        ImageSnapshot {
            cluster: self.cluster.clone(),
            notes: self.notes.clone(),
            event_log: self.event_log.clone(),
            applied: self.applied,
            terms: self.terms.clone(),
            salvage: self.salvage.clone(),
            follows_restart: self.follows_restart,
        }
    }

    /// Applies a committed entry. An entry without data opens a term.
    pub fn apply(&mut self, position: Position, data: &[u8]) {
        let Decisions { records, notes, event_log } = match data {
            [] => Decisions::default(),
            _ => Decisions::decode(data).expect("an entry is checked when it is read or received"),
        };
        let opens_term = position.term > self.applied.term;
        if opens_term {
            let has_skipped = |last: &Position| position.term - last.term > LEAST_TERMS_SKIPPED;
            self.follows_restart |= self.terms.last().is_some_and(has_skipped);
            self.terms.push(position);
        }
        self.follows_restart &= data.is_empty();
        self.applied = position;
        notes.iter().for_each(|note| self.notes.apply(note));
        event_log.into_iter().for_each(|entry| self.event_log.push(entry));
        // A connection that is opened after an operator's request must be known to be, even if that changed nothing.
        let has_served = notes.iter().any(|it| matches!(it, Note::Answered(..)));
        if opens_term || has_served || !records.is_empty() {
            let audience =
                if opens_term { Audience::Everyone } else { Audience::of(&self.cluster, &records) };
            let cluster = Arc::make_mut(&mut self.cluster);
            for record in &records {
                cluster.apply(record);
                self.notes.follow(record);
                match record {
                    Record::RemoveMirror(_) => self.mirror_removed_at = position.index,
                    Record::RemoveBroker(_) => self.broker_removed_at = position.index,
                    _ => {}
                }
            }
            cluster.reach(position);
            self.recent.push(Change { position, records }, data.len(), audience);
        }
    }

    /// The changes that follow `index`. `None` if some of them are no longer in memory.
    pub fn changes_after(&self, index: u64) -> Option<Vec<Arc<Change>>> {
        Some(self.recent.following(index)?.map(|it| Arc::clone(&it.0)).collect())
    }

    /// The audience of all the changes that follow `index`.
    pub fn audience_after(&self, index: u64) -> Audience {
        let Some(changes) = self.recent.following(index) else { return Audience::Everyone };
        let mut brokers = Vec::new();
        for (_, _, audience) in changes {
            let Audience::Only(more) = audience else { return Audience::Everyone };
            brokers.extend(more);
        }
        Audience::Only(brokers)
    }

    /// Keeps every later change for a reader that has come this far, until it says otherwise.
    pub fn keep_later_changes(&mut self, is_needed: bool) {
        self.recent.needed_after = is_needed.then_some(self.cluster.position.index);
    }

    /// Whether an entry was committed here at exactly this position.
    pub fn contains(&self, position: Position) -> bool {
        let begun = self.terms.partition_point(|first| first.index <= position.index);
        let term = self.terms[..begun].last().map_or(0, |first| first.term);
        position.index <= self.applied.index && term == position.term
    }

    /// Where the log began again after the last salvage.
    pub fn resumed(&self) -> Option<Position> {
        self.salvage.as_ref().map(|salvage| salvage.resumed)
    }
}

impl ImageSnapshot {
    pub fn encode(&self) -> Snapshot {
        let data = hawser_format::encode(self, self.cluster.feature_level());
        Snapshot(Item { position: self.applied, data, members: None })
    }
}

impl fmt::Debug for ImageSnapshot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the image at {:?}", self.applied)
    }
}

impl Recent {
    fn following(
        &self,
        index: u64,
    ) -> Option<impl Iterator<Item = &(Arc<Change>, usize, Audience)>> {
        let first = self.changes.partition_point(|it| it.0.position.index <= index);
        (index >= self.after).then(|| self.changes.range(first..))
    }

    fn push(&mut self, change: Change, bytes: usize, audience: Audience) {
        while (self.records > RECENT_RECORDS || self.bytes > RECENT_BYTES)
            && self.needed_after.is_none_or(|index| self.after < index)
            && let Some((oldest, oldest_bytes, _)) = self.changes.pop_front()
        {
            self.after = oldest.position.index;
            self.records -= oldest.records.len() + 1;
            self.bytes -= oldest_bytes;
        }
        self.records += change.records.len() + 1;
        self.bytes += bytes;
        self.changes.push_back((Arc::new(change), bytes, audience));
    }
}

hawser_format::schema! {
    struct ImageSnapshot {
        0 cluster: Arc<Cluster>, 1 notes: Notes, 2 event_log: EventLog, 3 applied: Position,
        4 terms: Vec<Position>, 5 salvage: Option<Salvage>,
        6 follows_restart: bool [optional],
    }
    struct Decisions { 0 records: Vec<Record>, 1 notes: Vec<Note>, 2 event_log: Vec<ClusterEvent> }
}

#[cfg(test)]
mod tests {
    use hawser_model::{Nonce, TopicId};
    use hawser_protocol::peer::control::AskId;

    use super::*;

    fn apply(image: &mut MetadataImage, decisions: &Decisions) {
        let position = Position { term: 1, index: image.applied.index + 1 };
        image.apply(position, &decisions.encode(FeatureLevel::OLDEST));
    }

    #[test]
    fn few_large_changes_are_not_all_kept_in_memory() {
        let (id, name) = (TopicId::new(1), "x".repeat(RECENT_BYTES / 8));
        let records = vec![Record::Topic { id, name, settings: Box::default() }];
        let (mut image, decisions) =
            (MetadataImage::default(), Decisions { records, ..Default::default() });
        (0..12).for_each(|_| apply(&mut image, &decisions));

        assert!(image.changes_after(2).is_none());
        assert_eq!(image.changes_after(4).map(|it| it.len()), Some(8));
    }

    #[test]
    fn a_snapshot_of_level_2_remembers_every_request_that_was_served() {
        let id = |boot| AskId { boot: Nonce::new(boot), serial: 7 };
        let mut image = MetadataImage::default();
        for boots in [1..=300, 301..=400] {
            let notes = boots.map(|boot| Note::Answered(id(boot), Bytes::new())).collect();
            apply(&mut image, &Decisions { notes, ..Decisions::default() });
            assert_eq!(image.cluster.feature_level(), FeatureLevel::OLDEST);
            image = MetadataImage::restore(&image.snapshot());
        }

        assert!((1..=400).all(|boot| image.notes.has_served(id(boot))));
        assert!(!image.notes.has_served(AskId { serial: 8, ..id(1) }));
    }

    #[test]
    fn a_restart_is_remembered_through_failovers_and_snapshots_until_something_is_decided() {
        let records = vec![Record::FeatureLevel(FeatureLevel::NEWEST)];
        let decided = Decisions { records, ..Decisions::default() }.encode(FeatureLevel::NEWEST);
        let mut image = MetadataImage::default();
        let entries: [(u64, &[u8]); 5] =
            [(1, &decided), (500, &[]), (501, &[]), (501, &decided), (502, &[])];

        let follows = (1..).zip(entries).map(|(index, (term, data))| {
            image.apply(Position { term, index }, data);
            image = MetadataImage::restore(&image.snapshot());
            image.follows_restart
        });

        assert!(follows.eq([false, true, true, false, false]));
    }
}
