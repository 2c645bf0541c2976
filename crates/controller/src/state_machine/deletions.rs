//! Keeps the name of a deleted topic from being used again while that topic could still commit.
//!
//! Brokers that are cut off do not hear of a deletion, and most requests know a topic only by its
//! name. So they would acknowledge writes that were meant for the new topic, and later delete them.
//!
//! # Invariant
//!
//! A name is given to a new topic only once each partition of its predecessor has a holder whose
//! broker has applied the deletion, has ended, or has been removed. One is enough, since a commit
//! waits for every holder. A broker cannot start again without the current metadata.

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::metadata::Partition;
use hawser_model::{FeatureLevel, NodeId, TopicId};
use hawser_protocol::kafka::ErrorCode;

use super::outcome::{Outcome, reject};
use super::pending::PendingImage;
use crate::notes::{Holders, Note};

const NOTED_SINCE: FeatureLevel = FeatureLevel::new(3);

/// Where in the log this controller's own deletions are. A broker that has heard of its takeover
/// has applied all earlier ones.
#[derive(Default)]
pub struct Deletions {
    unproposed: BTreeSet<String>,
    indexes: BTreeMap<String, u64>,
}

impl Deletions {
    /// Called just before the topic is removed.
    pub fn note(&mut self, pending: &mut PendingImage, id: TopicId) {
        if pending.cluster().feature_level() < NOTED_SINCE {
            return;
        }
        let topic = pending.cluster().topic(id).expect("the topic is known");
        let holders_of = |(_, partition): (_, &Partition)| -> Holders {
            let brokers = partition.holders().map(|it| it.node);
            brokers.filter(|&it| pending.cluster().broker(it).is_some()).collect()
        };
        let sets = topic.partitions().map(holders_of).filter(|it| could_commit(pending, it));
        let (sets, name) = (BTreeSet::from_iter(sets), topic.name.clone());
        for holders in sets {
            pending.note(Note::Deletion { holders, name: name.clone(), is_unheard: true });
        }
        self.unproposed.insert(name);
    }

    /// All that has been decided so far is in the log, at or before this index.
    pub fn proposed(&mut self, index: u64) {
        self.indexes.extend(std::mem::take(&mut self.unproposed).into_iter().map(|it| (it, index)));
    }

    /// Takes a broker's word for what it has applied, which must include this controller's takeover.
    pub fn hear(&self, pending: &mut PendingImage, broker: NodeId, applied: u64) {
        let is_applied = |name: &&String| {
            !self.unproposed.contains(*name) && self.indexes.get(*name) <= Some(&applied)
        };
        let mut notes = Vec::new();
        let unheard = pending.notes().unheard_deletions().iter();
        for (holders, names) in unheard.filter(|(holders, _)| holders.contains(&broker)) {
            notes.extend(names.iter().filter(is_applied).map(|name| Note::Deletion {
                holders: holders.clone(),
                name: name.clone(),
                is_unheard: false,
            }));
        }
        notes.into_iter().for_each(|note| pending.note(note));
    }

    pub fn forget_heard(&mut self, pending: &PendingImage) {
        let unheard = BTreeSet::from_iter(pending.notes().unheard_deletions().values().flatten());
        self.indexes.retain(|name, _| unheard.contains(name));
    }
}

pub fn check_name_is_free(pending: &PendingImage, name: &str) -> Outcome {
    let Some(holders) = unheard(pending, name).min_by_key(|it| is_any_up(pending, it)) else {
        return Ok(());
    };
    let brokers = Vec::from_iter(holders.iter().map(NodeId::to_string)).join(" or ");
    let why = format!(
        "a deleted topic named '{name}' could still take writes, until broker {brokers} has heard \
         of its deletion; try again when that broker is back, or, if it is gone for \
         good, after `hawser remove-broker`"
    );
    reject(ErrorCode::ReplicaNotAvailable, why)
}

/// Whether the name is not free, but will be once running brokers have reported.
pub fn is_name_soon_free(pending: &PendingImage, name: &str) -> bool {
    let mut sets = unheard(pending, name).peekable();
    sets.peek().is_some() && sets.all(|holders| is_any_up(pending, holders))
}

fn unheard<'a>(pending: &'a PendingImage, name: &'a str) -> impl Iterator<Item = &'a Holders> {
    let deletions = pending.notes().unheard_deletions().iter();
    deletions
        .filter(move |(holders, names)| names.contains(name) && could_commit(pending, holders))
        .map(|(holders, _)| holders)
}

fn could_commit(pending: &PendingImage, holders: &Holders) -> bool {
    let may_run = |&id: &NodeId| {
        pending.cluster().broker(id).is_some_and(|it| !pending.notes().has_ended(it))
    };
    !holders.is_empty() && holders.iter().all(may_run)
}

fn is_any_up(pending: &PendingImage, holders: &Holders) -> bool {
    holders.iter().any(|&id| pending.cluster().is_up(id))
}
