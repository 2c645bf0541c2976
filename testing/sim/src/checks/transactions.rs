//! What becomes of each transaction, by every witness: its producer, readers, groups and the logs.
//!
//! # Invariant
//!
//! All witnesses agree, so no transaction is torn and no aborted record is read. One commits only
//! if its producer asked for that before it was known to be fenced. In the end none is left open. A
//! transactional id is forgotten only once it has truly been unused for `transactional_id_expiry`.

use std::collections::BTreeMap;

use hawser_model::{Map, Offset, ProducerEpoch, ProducerId, ProducerIdentity};
use hawser_protocol::batch::{Kind, Outcome};
use hawser_protocol::kafka::StrBytes;

use super::{Checks, Fingerprint};
use crate::agenda::Time;

/// Counts the transactions begun. It is also the offset that one commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TransactionId(pub i64);

#[derive(Default)]
pub struct Transactions {
    all: Vec<Transaction>,
    batches: Map<Fingerprint, TransactionId>,
    /// By group, those whose offset has been accepted, and when that was sent.
    staged: BTreeMap<StrBytes, Vec<(TransactionId, Time)>>,
    /// By transactional id, each producer id that it has had, and when it was last surely in use.
    uses: BTreeMap<StrBytes, BTreeMap<ProducerId, Time>>,
    /// The latest epoch that InitProducerId has been seen to grant.
    fences: Map<ProducerId, ProducerEpoch>,
}

#[derive(Default)]
struct Transaction {
    may_commit: bool,
    /// With the first witness to it.
    outcome: Option<(Outcome, &'static str)>,
}

impl Transactions {
    pub fn initialised(&mut self, producer: ProducerIdentity) {
        let fence = self.fences.entry(producer.id).or_default();
        *fence = producer.epoch.max(*fence);
    }

    pub fn begin(&mut self) -> TransactionId {
        self.all.push(Transaction::default());
        TransactionId(self.all.len() as i64 - 1)
    }

    pub fn sent(&mut self, id: TransactionId, batch: Fingerprint) {
        self.batches.insert(batch, id);
    }

    pub fn offset_staged(&mut self, group: StrBytes, id: TransactionId, sent_at: Time) {
        self.staged.entry(group).or_default().push((id, sent_at));
    }

    pub fn asked(&mut self, id: TransactionId, by: ProducerIdentity, outcome: Outcome) {
        let is_zombie = self.fences.get(&by.id).is_some_and(|fence| by.epoch < *fence);
        self.all[id.0 as usize].may_commit = outcome == Outcome::Commit && !is_zombie;
    }

    pub fn batch_read(&mut self, batch: Fingerprint, seen: Outcome) {
        self.witness(self.batches[&batch], seen, "a reader");
    }

    /// To be taken before a read of a stable offset is sent.
    pub fn staged(&self, group: &StrBytes) -> Vec<(TransactionId, Time)> {
        self.staged.get(group).cloned().unwrap_or_default()
    }

    fn witness(&mut self, id: TransactionId, outcome: Outcome, witness: &'static str) {
        let transaction = &mut self.all[id.0 as usize];
        let is_allowed = transaction.may_commit || outcome == Outcome::Abort;
        assert!(
            is_allowed,
            "{id:?} committed for {witness}, though no live producer asked for that"
        );
        let (first, by) = *transaction.outcome.get_or_insert((outcome, witness));
        assert!(first == outcome, "{id:?} is torn: {first:?} for {by}, {outcome:?} for {witness}");
    }
}

impl Checks {
    /// A stable offset shows that its own transaction committed, and that no later one has.
    /// That there is none shows nothing about those whose offsets may have expired.
    pub fn stable_offset_read(&mut self, offset: i64, staged: &[(TransactionId, Time)]) {
        if offset >= 0 {
            self.transactions.witness(TransactionId(offset), Outcome::Commit, "its group");
        }
        for &(id, sent_at) in staged.iter().filter(|(id, _)| id.0 > offset) {
            if offset >= 0 || !self.offset_may_have_expired(sent_at) {
                self.transactions.witness(id, Outcome::Abort, "its group");
            }
        }
    }

    /// A coordinator has granted `producer` in answer to a request that was first sent at
    /// `sent_at`.
    pub fn transactional_id_used(&mut self, name: &StrBytes, producer: ProducerId, sent_at: Time) {
        let uses = self.transactions.uses.entry(name.clone()).or_default();
        if let Some(used_at) = uses.get_mut(&producer) {
            return *used_at = sent_at.max(*used_at);
        }
        // One of the two has expired. It may be this one, if its answer was long on the way.
        let other = uses.values().max().copied();
        uses.insert(producer, sent_at);
        if let Some(used_at) = other {
            self.check_expiry_of(name, used_at.min(sent_at));
        }
    }

    /// A coordinator has answered INVALID_PRODUCER_ID_MAPPING.
    pub fn transactional_id_unknown(&mut self, name: &StrBytes, producer: ProducerId) {
        self.check_expiry_of(name, self.transactions.uses[name][&producer]);
    }

    fn check_expiry_of(&mut self, name: &StrBytes, used_at: Time) {
        let expiry = self.setup.broker.coordinator.transactional_id_expiry;
        assert!(
            self.time.has_passed(expiry, used_at),
            "{name} was used at {used_at:?}, and is gone"
        );
        self.coverage.count("expiry: a transactional id was forgotten");
    }

    pub fn transaction_ended(&mut self, id: TransactionId, outcome: Outcome) {
        self.coverage.count(match outcome {
            Outcome::Commit => "transaction: committed",
            Outcome::Abort => "transaction: aborted",
        });
        self.transactions.witness(id, outcome, "its producer");
    }

    /// Says which transaction is still open, if any. The histories must have no gaps.
    pub fn transactions_are_over(&mut self) -> Result<(), String> {
        for (partition, history) in &self.histories {
            let mut open = BTreeMap::<_, Vec<_>>::new();
            for entry in history.from(Offset::ZERO) {
                let producer = entry.contents.producer.map(|stamp| stamp.id);
                match entry.contents.kind {
                    Kind::Plain => {}
                    Kind::Transactional => open.entry(producer).or_default().push(entry),
                    Kind::Marker { outcome, .. } => {
                        for ended in open.remove(&producer).unwrap_or_default() {
                            if let Some(&id) = self.transactions.batches.get(&ended.fingerprint) {
                                self.transactions.witness(id, outcome, "a log");
                            }
                        }
                    }
                }
            }
            if let Some(entry) = open.values().flatten().next() {
                return Err(format!("a transaction hangs in {partition}: {entry:?}"));
            }
        }
        Ok(())
    }
}
