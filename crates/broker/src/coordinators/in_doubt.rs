//! Finds the open transactions that a loss has left *in doubt*, in the partitions that this broker
//! leads. Only an operator ends those.
//!
//! A partition does not know a producer's transactional id, so its leader asks every coordinator. It
//! asks about what is open across the partition's own loss, and about all that is open whenever a
//! coordinator has loaded a log with a loss. A cluster that has lost nothing never asks.
//!
//! # Invariant
//!
//! A transaction may be decided only once its coordinator has retired its producer id, or every
//! coordinator has answered that the id is not its own. So no coordinator will end it. One that begins
//! after a search needs none, since no coordinator's grant from before a loss admits a write.
//!
//! `testing/model-check/tests/transactions.rs` checks these rules.

mod unmarked;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hawser_coordinator::Reply;
use hawser_model::metadata::{Partition, Topic, WriteOff};
use hawser_model::{
    Instant, LeaderEpoch, NodeId, Offset, PartitionId, ProducerId, ReplicaId, Suspects,
    TransactionSerial,
};
use hawser_protocol::batch;
use hawser_protocol::peer::admin::{Doubt, DoubtReport, TransactionInDoubt};
use hawser_protocol::peer::control::AskId;
use hawser_protocol::peer::transaction::{Claim, Message, OpenTransaction};

use self::unmarked::Unmarked;
use crate::env::Env;
use crate::outbox::Outbox;
use crate::replica_manager::ReplicaManager;
use crate::replicas::{Leading, Replicas};
use crate::view::View;
use crate::waiter::Outcome;

const ASK_INTERVAL: Duration = Duration::from_millis(250);
/// How many transactions one question names. The others follow once it is answered.
const MOST_ASKED: usize = 10_000;
/// A heartbeat lists no further transaction once those before it take about this much.
const MOST_LISTED_BYTES: usize = 32 << 10;
const LISTED_BYTES: usize = 56;

#[derive(Default)]
pub struct InDoubt {
    /// The sum of [`lossy_load`] over all coordinators, at the last review.
    lossy_loads: u64,
    cases: BTreeMap<(PartitionId, ProducerId), Case>,
    unmarked: Unmarked,
    /// Numbers the questions.
    serial: u64,
    /// The partitions of `__transaction_state` whose coordinators have yet to answer the question.
    unanswered: BTreeSet<u32>,
    next_ask: Instant,
}

/// An open transaction that is, or may be, in doubt.
struct Case {
    leader: (ReplicaId, LeaderEpoch),
    first_offset: Offset,
    /// Its outcome, if the object store knows that.
    stored: Option<batch::Outcome>,
    finding: Finding,
}

#[derive(Clone, PartialEq, Eq)]
pub enum Finding {
    Unasked,
    Asked,
    InDoubt {
        transactional_id: Option<Arc<str>>,
        decided: Option<batch::Outcome>,
        /// See [`Claim::Retired`].
        last_commit: Option<TransactionSerial>,
    },
}

/// The transactions after the marker `after` that batches can be of, by what their coordinator has said, if any has.
pub fn suspects(
    after: TransactionSerial,
    decided: Option<batch::Outcome>,
    last_commit: Option<TransactionSerial>,
) -> Suspects {
    let last = match decided {
        Some(batch::Outcome::Abort) => after,
        _ => last_commit.unwrap_or(Suspects::end_of_all_after(after)),
    };
    Suspects { after, last: Some(last), has_committed: decided == Some(batch::Outcome::Commit) }
}

/// Zero for a partition of `__transaction_state` that has lost nothing. Otherwise it differs for each
/// of its coordinators, since a coordinator retires producer ids when it loads.
pub fn lossy_load(view: &View, partition: &Partition) -> u64 {
    let skipped = &view.config.settings.coordinator.skipped_batches;
    let has_loss = partition.loss_end().is_some()
        || skipped.iter().any(|it| it.starts_with(Topic::TRANSACTIONS));
    if has_loss { u64::from(partition.epoch.get()) + 1 } else { 0 }
}

fn coordinators(view: &View) -> impl Iterator<Item = (PartitionId, &Partition)> {
    view.cluster.topic_named(Topic::TRANSACTIONS).into_iter().flat_map(Topic::partitions)
}

impl InDoubt {
    /// Takes up what new losses and new leaders bring into question.
    pub fn review(&mut self, view: &View, manager: &mut ReplicaManager) {
        let mut unsearched = manager.take_unsearched_leaders();
        let replicas = manager.replicas();
        let lossy_loads = coordinators(view).map(|(_, it)| lossy_load(view, it)).sum();
        if std::mem::replace(&mut self.lossy_loads, lossy_loads) != lossy_loads {
            unsearched.extend(replicas.all().map(|replica| replica.id));
        }
        for leading in unsearched.into_iter().filter_map(|id| replicas.as_leading(id)) {
            if lossy_loads > 0 || leading.leader.loss_end().is_some() {
                if self.unmarked.take_up(view, leading.hosted.replica.partition) {
                    (self.unanswered, self.next_ask) = Default::default();
                }
                self.take_up(leading);
            }
        }
    }

    pub fn ask_if_due(&mut self, env: &mut Env, replicas: &Replicas) {
        if !(self.cases.is_empty() && self.unmarked.is_empty()) && env.view.now() >= self.next_ask {
            self.next_ask = env.view.now() + ASK_INTERVAL;
            self.cases.retain(|&(_, producer), case| case.leading(replicas, producer).is_some());
            self.unmarked.forget_decided(env.view);
            self.ask(env, replicas);
        }
    }

    fn take_up(&mut self, Leading { replica_id, hosted, leader, log }: Leading) {
        for producer in log.producers_in_transaction().into_iter().map(|it| it.id) {
            let first_offset = log.open_since(producer).expect("it is in a transaction");
            let case = Case {
                leader: (replica_id, leader.epoch()),
                first_offset,
                stored: log.was_uploaded_as_aborted(producer).then_some(batch::Outcome::Abort),
                finding: Finding::Unasked,
            };
            if self.lossy_loads > 0 || leader.spans_loss(log, producer) {
                self.cases.insert((hosted.replica.partition, producer), case);
                // The answers to the last question may be from before the loss.
                (self.unanswered, self.next_ask) = Default::default();
            }
        }
    }

    /// Repeats the question to those who owe an answer, or begins the next.
    fn ask(&mut self, env: &mut Env, replicas: &Replicas) {
        let view = env.view;
        if self.unanswered.is_empty() {
            let unsettled = self.cases.values_mut().filter(|it| it.is_unsettled());
            for (place, case) in unsettled.enumerate() {
                case.finding = if place < MOST_ASKED { Finding::Asked } else { Finding::Unasked };
            }
            self.serial += 1;
            self.unanswered = coordinators(view).map(|(id, _)| id.index).collect();
        }
        let asked = self.cases.iter().filter(|(_, case)| case.finding == Finding::Asked);
        let mut open = Vec::from_iter(asked.filter_map(|(&(partition, producer), case)| {
            let Leading { leader, log, .. } = case.leading(replicas, producer)?;
            let known = log.last_marker(producer);
            let is_next = known.is_ok_and(|it| case.lacks_no_marker(view, partition, it.is_some()));
            let last_marker = known.ok().flatten().unwrap_or_default();
            let spans_loss = leader.spans_loss(log, producer);
            Some(OpenTransaction {
                partition,
                producer,
                last_marker,
                spans_loss,
                is_next,
                is_unmarked: false,
            })
        }));
        open.extend(self.unmarked.questions());
        if self.unanswered.is_empty() {
            self.unmarked.finish();
        }
        if open.is_empty() {
            self.unanswered.clear();
        }
        let ask = AskId { boot: view.config.boot, serial: self.serial };
        for (id, partition) in coordinators(view).filter(|it| self.unanswered.contains(&it.0.index))
        {
            if let Some(node) = view.leader_of(id) {
                let question = Message::FindOwners(ask, (id.index, partition.epoch), open.clone());
                env.out.send(node, question.into());
            }
        }
    }

    pub fn take_answer(
        &mut self,
        env: &mut Env,
        (id, index): (AskId, u32),
        claims: Vec<(OpenTransaction, Claim)>,
    ) {
        let asked = AskId { boot: env.view.config.boot, serial: self.serial };
        if id != asked || !self.unanswered.remove(&index) {
            return;
        }
        for (open, claim) in claims {
            if open.is_unmarked {
                self.unmarked.take_claim(open, claim);
                continue;
            }
            let key = (open.partition, open.producer);
            let Some(case) = self.cases.get_mut(&key) else { continue };
            match claim {
                Claim::Live => _ = self.cases.remove(&key),
                Claim::Marking => _ = self.unanswered.insert(index),
                Claim::Retired { transactional_id, outcome, last_commit } => {
                    let transactional_id = Some(transactional_id);
                    case.finding = Finding::InDoubt {
                        transactional_id,
                        decided: case.stored.or(outcome),
                        last_commit,
                    };
                }
            }
        }
        if self.unanswered.is_empty() {
            for case in self.cases.values_mut().filter(|it| it.finding == Finding::Asked) {
                case.finding = Finding::InDoubt {
                    transactional_id: None,
                    decided: case.stored,
                    last_commit: None,
                };
            }
            self.unmarked.finish();
            env.controller.request_heartbeat();
        }
    }

    /// `None` unless the producer has a transaction open that is, or may be, in doubt.
    pub fn finding(
        &self,
        replicas: &Replicas,
        id: PartitionId,
        producer: ProducerId,
    ) -> Option<Finding> {
        let case = self.cases.get(&(id, producer))?;
        case.leading(replicas, producer).map(|_| case.finding.clone())
    }

    pub fn report(&self, view: &View, replicas: &Replicas) -> DoubtReport {
        let (mut report, mut bytes) = (DoubtReport::default(), 0);
        report.is_searching = self.unmarked.questions().next().is_some();
        report.unmarked =
            self.unmarked.known().take(MOST_LISTED_BYTES / LISTED_BYTES).cloned().collect();
        let open = self.cases.iter().filter(|(key, it)| it.leading(replicas, key.1).is_some());
        for (&key, case) in open {
            report.is_searching |= case.is_unsettled();
            report.in_doubt += u32::from(!case.is_unsettled());
            if bytes < MOST_LISTED_BYTES
                && let Some(it) = case.listed(view, replicas, key)
            {
                bytes += LISTED_BYTES
                    + it.topic.len()
                    + it.transactional_id.as_deref().map_or(0, str::len);
                report.listed.push(it);
            }
        }
        report
    }

    /// All of one producer's in the partitions that this broker leads, however many a report leaves out.
    pub fn of_producer(
        &self,
        view: &View,
        replicas: &Replicas,
        producer: ProducerId,
    ) -> Vec<TransactionInDoubt> {
        let mut found = Vec::new();
        for id in replicas.all().filter(|it| it.leader().is_some()).map(|it| it.partition) {
            let key = (id, producer);
            found.extend(self.cases.get(&key).and_then(|it| it.listed(view, replicas, key)));
            if let Some((topic, partition)) =
                view.cluster.topic(id.topic).zip(view.cluster.partition(id))
            {
                let ended = TransactionInDoubt::ended_in(&topic.name, id, partition);
                let own = ended.filter(|it| it.producer_id == producer);
                found.extend(own.map(|it| self.unmarked.with_outcome(it)));
            }
        }
        found
    }
}

impl Case {
    /// `None` unless it has been found to be in doubt, and is still open.
    fn listed(
        &self,
        view: &View,
        replicas: &Replicas,
        (partition, producer_id): (PartitionId, ProducerId),
    ) -> Option<TransactionInDoubt> {
        let Finding::InDoubt { transactional_id, decided, last_commit } = &self.finding else {
            return None;
        };
        let Leading { leader, log, .. } = self.leading(replicas, producer_id)?;
        let known = log.producer(producer_id)?;
        let (epoch, after) = (known.epoch, known.last_marker().unwrap_or_default());
        let is_stored = view.cluster.feature_level() >= WriteOff::TEARS_LEVEL;
        Some(TransactionInDoubt {
            topic: view.cluster.topic(partition.topic)?.name.clone(),
            partition,
            first_offset: self.first_offset,
            producer_id,
            transactional_id: transactional_id.as_deref().map(str::to_owned),
            cause: match leader.spans_loss(log, producer_id) {
                true => Doubt::PartitionLoss(epoch),
                false => Doubt::CoordinatorLoss(epoch),
            },
            decided: *decided,
            among: is_stored.then(|| suspects(after, *decided, *last_commit)),
        })
    }

    /// See [`OpenTransaction::is_next`].
    fn lacks_no_marker(&self, view: &View, id: PartitionId, has_a_marker: bool) -> bool {
        let Some((topic, partition)) = view.cluster.topic(id.topic).zip(view.cluster.partition(id))
        else {
            return false;
        };
        // An unclean election may have rebuilt the producer state from what the log still had.
        let is_state_whole = partition.written_off.as_ref().is_none_or(|it| {
            it.gaps.is_empty()
                && !topic.ever_compacted
                && (has_a_marker || partition.start.offset == Offset::ZERO)
        });
        is_state_whole
            && partition.tiered.is_none()
            && partition.losses().all(|end| end > self.first_offset)
    }

    fn is_unsettled(&self) -> bool {
        matches!(self.finding, Finding::Unasked | Finding::Asked)
    }

    /// `None` once the transaction has ended, or the leader epoch has.
    fn leading<'a>(&self, replicas: &'a Replicas, producer: ProducerId) -> Option<Leading<'a>> {
        replicas.as_leading(self.leader.0).filter(|it| {
            it.leader.epoch() == self.leader.1
                && it.log.open_since(producer) == Some(self.first_offset)
        })
    }
}

/// Sends a coordinator's reply to the leader that asked. After a failure the leader asks again.
pub fn answer(out: &mut Outbox, to: NodeId, (id, index): (AskId, u32), outcome: Outcome) {
    if let Outcome::Replied(reply) = outcome
        && let Reply::Claims(claims) = *reply
    {
        out.send(to, Message::OwnersFound(id, index, claims).into());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{SCANS, shared};

    #[test]
    fn a_transactions_record_may_be_lost_with_a_batch_that_an_operator_has_skipped() {
        for (batch, is_lost) in
            [("__transaction_state-0@7", true), ("__consumer_offsets-0@7", false)]
        {
            let view = &mut shared().view;
            view.config.settings.coordinator.skipped_batches = vec![batch.to_owned()];
            let intact = view.cluster.partition(SCANS).unwrap();
            assert_eq!(lossy_load(view, intact) > 0, is_lost);
        }
    }
}
