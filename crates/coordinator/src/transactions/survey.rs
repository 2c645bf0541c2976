//! After a skip in its log, a coordinator *surveys* the partitions: it asks their leaders which
//! transactions are open. The skip may have lost a transaction's start or some of its partitions, and
//! EndTxn names neither.
//!
//! # Invariant
//!
//! A commit is refused only if a partition has shown a transaction of that producer which the
//! coordinator would not end. So a skip that has lost nothing aborts nothing. Nor does a commit wait
//! for a silent partition until its transaction times out.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::metadata::Topic;
use hawser_model::{Instant, PartitionId, ProducerId};
use hawser_protocol::peer::transaction::OpenTransaction;

use crate::{Context, Name};

const ASK_INTERVAL: Duration = Duration::from_millis(250);

/// How long after a load commits wait for partitions that have not answered. Any partition of the
/// cluster may be the one, so an unbounded wait would let one that is offline stop all these producers.
const LONGEST_WAIT: Duration = Duration::from_secs(5);

/// Leaves a client the time to repeat its commit before the transaction times out.
const RETRY_MARGIN: Duration = Duration::from_secs(2);

/// How much a coordinator knows of a producer's current transaction. It is whole again once that
/// transaction has ended, or the producer has a new epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Knowledge {
    #[default]
    Whole,
    /// The coordinator's log has skipped offsets, and no partition has shown a loss so far.
    Unchecked,
    /// A partition has shown one.
    Partial,
}

hawser_format::schema! {
    enum Knowledge { 0 Whole, 1 Unchecked, 2 Partial }
}

#[derive(Debug, Default)]
pub struct Survey {
    /// The transactional ids that were unchecked at the load.
    ids: BTreeMap<ProducerId, Name>,
    unanswered: BTreeSet<PartitionId>,
    began_at: Instant,
    next_ask: Instant,
}

impl Survey {
    pub fn begin(context: &mut Context, ids: BTreeMap<ProducerId, Name>) -> Self {
        if ids.is_empty() {
            return Self::default();
        }
        let topics = context.cluster.topics().filter(|it| it.name != Topic::TRANSACTIONS);
        let unanswered = topics.flat_map(Topic::partitions).map(|it| it.0).collect();
        let now = context.now.instant;
        let mut survey = Self { ids, unanswered, began_at: now, next_ask: now };
        survey.ask_if_due(context);
        survey
    }

    pub fn next_wake(&self) -> Option<Instant> {
        (!self.unanswered.is_empty()).then_some(self.next_ask)
    }

    pub fn ask_if_due(&mut self, context: &mut Context) {
        if self.next_wake().is_some_and(|due| due <= context.now.instant) {
            self.next_ask = context.now.instant + ASK_INTERVAL;
            self.unanswered.retain(|&id| context.cluster.partition(id).is_some());
            context.out.surveyed.extend(&self.unanswered);
        }
    }

    /// Returns those of the partition's open transactions that are to be checked, each with its id.
    pub fn take_answer(
        &mut self,
        partition: PartitionId,
        open: &[OpenTransaction],
    ) -> Vec<(Name, OpenTransaction)> {
        let open = if self.unanswered.remove(&partition) { open } else { &[] };
        open.iter().filter_map(|&it| Some((self.ids.get(&it.producer.id)?.clone(), it))).collect()
    }

    /// Whether an unchecked id's commit must wait. `times_out_at` is that of its open transaction.
    pub fn holds_commit(&self, now: Instant, times_out_at: Option<Instant>) -> bool {
        !self.unanswered.is_empty()
            && now < self.began_at + LONGEST_WAIT
            && times_out_at.is_none_or(|it| now + RETRY_MARGIN < it)
    }
}
