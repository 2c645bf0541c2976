//! The replay of the committed log, kept alike on the active controller and the standbys.
//!
//! # Invariant
//!
//! Only committed entries get here, and brokers are told only what is here.

mod salvage;

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use hawser_model::metadata::{Change, Cluster, Position, Record, Witness};
use hawser_protocol::peer::status_query::ClusterEvent;
use serde::{Deserialize, Serialize};

use self::salvage::Salvage;
use crate::notes::{Note, Notes};
use crate::store::Item;
use crate::timeline::Timeline;

/// A broker that has missed more records than this is sent a snapshot instead.
const RECENT_RECORDS: usize = 50_000;

/// One batch of decisions, which take effect together.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Decisions {
    pub records: Vec<Record>,
    pub notes: Vec<Note>,
    pub timeline: Vec<ClusterEvent>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Ledger {
    /// Its position is that of the last entry that concerned brokers.
    pub cluster: Arc<Cluster>,
    pub notes: Notes,
    pub timeline: Timeline,
    pub applied: Position,
    /// The first entry of each term.
    terms: Vec<Position>,
    /// The last one, if decisions were ever lost.
    salvage: Option<Salvage>,
    #[serde(skip)]
    recent: Recent,
}

/// Every change that follows index `after`.
#[derive(Default)]
struct Recent {
    after: u64,
    changes: VecDeque<Arc<Change>>,
    records: usize,
}

impl Decisions {
    pub fn is_empty(&self) -> bool {
        self.records.is_empty() && self.notes.is_empty() && self.timeline.is_empty()
    }

    pub fn decode(data: &[u8]) -> Option<Self> {
        postcard::from_bytes(data).ok()
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("decisions encode")
    }
}

impl Ledger {
    pub fn restore(snapshot: &Item) -> Self {
        match snapshot.position.index {
            0 => Self::default(),
            _ => Self::decode(snapshot).expect("a snapshot decodes"),
        }
    }

    pub fn decode(snapshot: &Item) -> Option<Self> {
        let mut ledger: Self = postcard::from_bytes(&snapshot.data).ok()?;
        ledger.recent.after = ledger.cluster.position.index;
        (ledger.applied == snapshot.position).then_some(ledger)
    }

    pub fn snapshot(&self) -> Item {
        let data = postcard::to_stdvec(self).expect("a ledger encodes");
        Item { position: self.applied, data: Bytes::from(data), members: None }
    }

    /// An entry without data opens a term, or changes the membership of the quorum.
    pub fn apply(&mut self, position: Position, data: &[u8]) {
        let Decisions { records, notes, timeline } = match data {
            [] => Decisions::default(),
            _ => Decisions::decode(data).expect("a committed entry decodes"),
        };
        let opens_term = position.term > self.applied.term;
        if opens_term {
            self.terms.push(position);
        }
        self.applied = position;
        notes.iter().for_each(|note| self.notes.apply(note));
        timeline.into_iter().for_each(|entry| self.timeline.push(entry));
        if opens_term || !records.is_empty() {
            let cluster = Arc::make_mut(&mut self.cluster);
            for record in &records {
                cluster.apply(record);
                self.notes.follow(record);
            }
            cluster.reach(position);
            self.recent.push(Change { position, records });
        }
    }

    /// `None` if some of them have been forgotten.
    pub fn changes_after(&self, index: u64) -> Option<Vec<Arc<Change>>> {
        let changes = &self.recent.changes;
        let first = changes.partition_point(|change| change.position.index <= index);
        (index >= self.recent.after).then(|| changes.range(first..).cloned().collect())
    }

    /// Whether an entry was committed here at exactly this position.
    pub fn contains(&self, position: Position) -> bool {
        let begun = self.terms.partition_point(|first| first.index <= position.index);
        let term = self.terms[..begun].last().map_or(0, |first| first.term);
        position.index <= self.applied.index && term == position.term
    }

    /// Whether what a broker has seen is a part of this history, and not of some other.
    pub fn accounts_for(&self, witness: Witness) -> bool {
        let was_salvaged = self.salvage.is_some_and(|it| it.accounts_for(witness));
        self.cluster.metadata_log_id() == Some(witness.metadata_log_id)
            && (self.contains(witness.position) || was_salvaged)
    }

    /// Where the log began again after the last salvage.
    pub fn resumed(&self) -> Option<Position> {
        self.salvage.map(|salvage| salvage.resumed)
    }
}

impl Recent {
    fn push(&mut self, change: Change) {
        while self.records > RECENT_RECORDS
            && let Some(oldest) = self.changes.pop_front()
        {
            self.after = oldest.position.index;
            self.records -= oldest.records.len() + 1;
        }
        self.records += change.records.len() + 1;
        self.changes.push_back(Arc::new(change));
    }
}
