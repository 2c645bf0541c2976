//! Ends the transactions that no coordinator will ever end. Either `__transaction_state` has lost
//! their records, in an unclean election, under a leader that had to skip offsets or in a batch that
//! an operator has skipped, and they are aborted. Or their own partition has skipped their marker, and
//! the coordinator sends it again.
//!
//! A partition does not know a producer's transactional id, so its leader asks every coordinator. It
//! does so only in a cluster that may have had such a loss, and only about transactions that should
//! be long over, or that were open at a skip.
//!
//! # Invariant
//!
//! A transaction is aborted here only if it was open before the question was sent, is still open,
//! and every coordinator has answered that its producer has nothing unfinished. A coordinator knows
//! a transaction before any partition does, and until each has committed its marker. So one whose
//! commit is only delayed is never aborted.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_coordinator::Reply;
use hawser_format::FeatureLevel;
use hawser_model::metadata::Topic;
use hawser_model::{
    Instant, LeaderEpoch, NodeId, PartitionId, ProducerId, ProducerIdentity, ReplicaId,
};
use hawser_protocol::batch;
use hawser_protocol::peer::control::AskId;
use hawser_protocol::peer::transaction::{Marker, Message};

use crate::env::Env;
use crate::outbox::Outbox;
use crate::replicas::{Leading, Replicas};
use crate::view::View;
use crate::waiter::Outcome;

const SINCE: FeatureLevel = FeatureLevel::new(3);
const SEARCH_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Orphans {
    next_search: Instant,
    serial: u64,
    /// The overdue transactions that no coordinator has claimed so far.
    suspects: Vec<Suspect>,
    /// The partitions of `__transaction_state` whose coordinators have yet to answer.
    unanswered: BTreeSet<u32>,
}

#[derive(PartialEq, Eq)]
struct Suspect {
    partition: PartitionId,
    leader: (ReplicaId, LeaderEpoch),
    /// What would abort it. Its serial is that of the producer's last marker, so it also tells this
    /// transaction from the next.
    marker: Marker,
}

impl Orphans {
    /// Begins a search if one is due, and gives up the last if that is still unanswered.
    pub fn tick(&mut self, env: &mut Env, replicas: &Replicas) {
        let view = env.view;
        if view.now() < self.next_search || view.cluster.feature_level() < SINCE {
            return;
        }
        self.next_search = view.now() + SEARCH_INTERVAL;
        let Some(topic) = view.cluster.topic_named(Topic::TRANSACTIONS) else { return };
        let may_have_lost_records = may_have_lost_records(view, topic);
        let (mut producers, mut suspects) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        let searched: Vec<_> = match may_have_lost_records {
            true => replicas.all().collect(),
            false => replicas.leading_after_skips().collect(),
        };
        for replica in searched {
            let partition = view.cluster.partition(replica.partition);
            let skipped_to = partition.and_then(|it| it.skips.last()).map(|skip| skip.to);
            for (producer, first) in replica.log.producer_state().transactions.open() {
                let spans_skip = Some(first) < skipped_to;
                let suspect = overdue(view, replicas, replica.partition, producer)
                    .filter(|_| may_have_lost_records || spans_skip);
                if spans_skip || suspect.is_some() {
                    let skipped = producers.entry(producer).or_default();
                    skipped.extend(spans_skip.then_some(replica.partition));
                }
                suspects.extend(suspect);
            }
        }
        self.suspects = suspects;
        self.serial += 1;
        self.unanswered = topic.partitions().map(|(id, _)| id.index).collect();
        for (id, _) in topic.partitions().filter(|_| !producers.is_empty()) {
            let ask = AskId { boot: view.config.boot, serial: self.serial };
            if let Some(node) = view.leader_of(id) {
                env.out
                    .send(node, Message::FindUnfinished(ask, id.index, producers.clone()).into());
            }
        }
    }

    /// Aborts nothing in these partitions, which have yet to append a marker that they had lost.
    pub fn spare(&mut self, partitions: &BTreeSet<PartitionId>) {
        self.suspects.retain(|it| !partitions.contains(&it.partition));
    }

    /// Returns the markers to append, once every coordinator has answered.
    pub fn take_answer(
        &mut self,
        view: &View,
        replicas: &Replicas,
        (id, index): (AskId, u32),
        unfinished: Vec<ProducerId>,
    ) -> Vec<(PartitionId, Marker)> {
        if id != (AskId { boot: view.config.boot, serial: self.serial }) {
            return Vec::new();
        }
        let unfinished = BTreeSet::from_iter(unfinished);
        self.suspects.retain(|it| !unfinished.contains(&it.marker.producer.id));
        self.unanswered.remove(&index);
        if !self.unanswered.is_empty() {
            return Vec::new();
        }
        let is_unchanged = |it: &Suspect| {
            overdue(view, replicas, it.partition, it.marker.producer.id).as_ref() == Some(it)
        };
        self.suspects.drain(..).filter(is_unchanged).map(|it| (it.partition, it.marker)).collect()
    }
}

/// `topic` is `__transaction_state`.
fn may_have_lost_records(view: &View, topic: &Topic) -> bool {
    let skipped = &view.config.settings.coordinator.skipped_batches;
    topic.partitions.iter().any(|it| it.losses().next().is_some() || !it.skips.is_empty())
        || skipped.iter().any(|batch| batch.starts_with(Topic::TRANSACTIONS))
}

/// The producer's open transaction in a partition that this broker leads, if its last write there is
/// older than any transaction may be.
fn overdue(
    view: &View,
    replicas: &Replicas,
    partition: PartitionId,
    id: ProducerId,
) -> Option<Suspect> {
    let Leading { replica_id, leader, log, .. } =
        replicas.leading(view.config.id, view.cluster.partition(partition)?).ok()?;
    let known = log.producer(id).filter(|_| log.in_transaction(id))?;
    let longest = view.config.settings.coordinator.max_transaction_timeout;
    let marker = Marker {
        producer: ProducerIdentity { id, epoch: known.epoch },
        serial: known.last_marker().unwrap_or_default(),
        outcome: batch::Outcome::Abort,
    };
    let suspect = Suspect { partition, leader: (replica_id, leader.epoch()), marker };
    (view.cluster_now_in(partition).age_of(log.last_seen(known)) > longest).then_some(suspect)
}

/// Sends a coordinator's reply to the leader that asked. After a failure the leader asks again.
pub fn answer(out: &mut Outbox, to: NodeId, (id, index): (AskId, u32), outcome: Outcome) {
    if let Outcome::Replied(reply) = outcome
        && let Reply::Unfinished(producers, markers) = *reply
    {
        out.send(to, Message::Unfinished(id, index, producers, markers).into());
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
            let intact = view.cluster.topic(SCANS.topic).unwrap();
            assert_eq!(may_have_lost_records(view, intact), is_lost);
        }
    }
}
