//! The part of a survey that is about single producers: it asks every partition for their *traces*,
//! which show an end of a transaction, or a new epoch, that the coordinator has lost.
//!
//! # Invariant
//!
//! Producers are only ever added to the list, and each partition answers for them in that order. So
//! one number says how far it has got, and a partition that must read its archive still gets on.

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::metadata::Cluster;
use hawser_model::{Instant, PartitionId, ProducerEpoch, ProducerIdentity, TransactionSerial};
use hawser_protocol::peer::transaction::{Sought, Trace};

#[derive(Debug, Default)]
pub struct Inquiry {
    sought: Vec<Sought>,
    /// For how many of them each partition has answered.
    progress: BTreeMap<PartitionId, u32>,
    /// The least of those numbers. `None` if there is no partition.
    answered: Option<u32>,
}

/// What the partitions have shown of one producer.
#[derive(Debug)]
pub struct Findings {
    /// The producer's place in the inquiry.
    pub place: u32,
    pub asked_at: Instant,
    /// The epochs of its open transactions that the coordinator would not end.
    pub open: BTreeMap<PartitionId, ProducerEpoch>,
    pub traces: BTreeMap<PartitionId, Trace>,
}

/// A v2 transaction that has committed in some partition.
pub struct FoundCommit {
    /// With the epoch of its records.
    pub producer: ProducerIdentity,
    pub serial: TransactionSerial,
    /// Those in which it has been seen.
    pub partitions: BTreeSet<PartitionId>,
}

impl Inquiry {
    pub fn of(partitions: &BTreeSet<PartitionId>) -> Self {
        let progress = partitions.iter().map(|&it| (it, 0)).collect();
        Self { sought: Vec::new(), progress, answered: partitions.first().map(|_| 0) }
    }

    pub fn add(&mut self, sought: Sought, now: Instant) -> Findings {
        let place = self.sought.len() as u32;
        self.sought.push(sought);
        Findings { place, asked_at: now, open: BTreeMap::new(), traces: BTreeMap::new() }
    }

    pub fn is_answered(&self, findings: &Findings) -> bool {
        self.answered.is_none_or(|count| findings.place < count)
    }

    pub fn is_over(&self) -> bool {
        self.answered.is_none_or(|count| count as usize == self.sought.len())
    }

    /// The producers, and the progress of the partitions that have yet to answer for all.
    pub fn question(&mut self, cluster: &Cluster) -> (Vec<Sought>, BTreeMap<PartitionId, u32>) {
        self.progress.retain(|&id, _| cluster.partition(id).is_some());
        self.note_progress([]);
        let behind = self.progress.iter().filter(|it| (*it.1 as usize) < self.sought.len());
        (self.sought.clone(), behind.map(|(&id, &count)| (id, count)).collect())
    }

    pub fn note_progress(&mut self, answers: impl IntoIterator<Item = (PartitionId, u32)>) {
        for (partition, count) in answers {
            self.progress.entry(partition).and_modify(|it| *it = count.max(*it));
        }
        self.answered = self.progress.values().min().copied();
    }
}

impl Findings {
    /// Whether some partition has committed this v1 transaction.
    pub fn has_commit(&self, producer: ProducerIdentity, serial: TransactionSerial) -> bool {
        self.traces.values().any(|it| (it.producer, it.commit) == (producer, Some(serial)))
    }

    /// The producer's last transaction, if it has committed under transactions v2. Its marker then has
    /// the next epoch, and is all that any partition has of that epoch.
    pub fn last_commit(&self) -> Option<FoundCommit> {
        let newest = *self.traces.values().max_by_key(|it| it.producer.epoch)?;
        let mut marked = self.traces.iter().filter(|it| it.1.producer == newest.producer);
        let mut partitions = BTreeSet::from_iter(marked.clone().map(|it| *it.0));
        if !marked.all(|(_, it)| !it.has_records && it.commit == newest.commit) {
            return None;
        }
        let epoch = ProducerEpoch::new(newest.producer.epoch.get().checked_sub(1)?);
        if self.open.values().any(|it| *it > epoch) {
            return None;
        }
        partitions.extend(self.open.iter().filter(|it| *it.1 == epoch).map(|it| *it.0));
        let producer = ProducerIdentity { epoch, ..newest.producer };
        Some(FoundCommit { producer, serial: newest.commit?, partitions })
    }
}
