//! What an operator has ordered, and where one may be needed at all.
//!
//! # Invariant
//!
//! A partition skips offsets no more often than an operator has accepted a loss in it.

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::metadata::{Partition, Replica, ReplicaState};
use hawser_model::{BrokerEpoch, Map, NodeId, Nonce, Offset, PartitionId, ReplicaId};
use hawser_protocol::peer::admin::{Operation, Request};
use hawser_protocol::peer::control::AskId;

use super::Checks;

#[derive(Default)]
pub struct Orders {
    /// The requests that accepted a loss in one partition, or under `None` in any that was offline.
    accepted: BTreeMap<Option<PartitionId>, BTreeSet<AskId>>,
    skips: Map<PartitionId, BTreeSet<Offset>>,
    /// The disk session in which each replica was last in sync.
    sessions_in_sync: Map<ReplicaId, Nonce>,
    /// The brokers whose removal was ordered, each with the epoch that it had then.
    removals: BTreeMap<NodeId, BrokerEpoch>,
}

impl Checks {
    pub(super) fn order_sent(&mut self, id: AskId, request: &Request) {
        let Request::Operate { operations, dry_run: false } = request else { return };
        for operation in operations {
            let partition = match operation {
                Operation::ElectUnclean(id) | Operation::ElectSurvivor(id) => Some(*id),
                Operation::Resume(resume) if resume.restored => None,
                Operation::RemoveBroker(id) => {
                    let epoch = self.cluster().broker(*id).map(|it| (*id, it.broker_epoch));
                    self.orders.removals.extend(epoch);
                    continue;
                }
                _ => continue,
            };
            self.orders.accepted.entry(partition).or_default().insert(id);
        }
    }

    /// The listed brokers that the controllers may have removed in a decision that nobody has heard yet.
    pub(crate) fn pending_removals(&self) -> impl Iterator<Item = NodeId> {
        let brokers = self.cluster().brokers();
        brokers
            .filter(|it| self.orders.removals.get(&it.id) == Some(&it.broker_epoch))
            .map(|it| it.id)
    }

    /// A node that did not report may have seen the release of a holder that kept running.
    pub(super) fn recovery_ordered(&mut self) {
        self.orders.sessions_in_sync.clear();
    }

    fn count_accepted_losses(&self, id: PartitionId) -> usize {
        [Some(id), None].iter().filter_map(|it| self.orders.accepted.get(it)).flatten().count()
    }

    /// Called with each new state of a partition.
    pub(super) fn check_orders(&mut self, id: PartitionId, partition: &Partition) {
        let accepted = self.count_accepted_losses(id);
        let skips = self.orders.skips.entry(id).or_default();
        skips.extend(partition.skips.iter().map(|skip| skip.to));
        assert!(skips.len() <= accepted, "no operator ordered a skip of {id}: {partition:?}");
        for replica in partition.in_sync() {
            let session = self.session_of(replica).map(|session| (replica.id, session));
            self.orders.sessions_in_sync.extend(session);
        }
    }

    /// Whether a partition may wait for an operator: it is offline, no running process can vouch for it,
    /// and one holder's own disk is not back.
    pub fn may_need_an_operator(
        &self,
        partition: &Partition,
        is_gone: impl Fn(&Replica) -> bool,
    ) -> bool {
        let has_kept_running = |it: &Replica| {
            self.session_of(it)
                .is_some_and(|now| self.orders.sessions_in_sync.get(&it.id) == Some(&now))
        };
        let vouches = |it: &&Replica| !is_gone(it) && has_kept_running(it);
        let (running, stopped): (Vec<&Replica>, Vec<_>) = partition.holders().partition(vouches);
        // After a salvage, the others may have released them and acknowledged more.
        // So may one that was demoted since, for a disk that had gone back or was damaged.
        let has_gone_back = |it: &Replica| {
            let log = self.durable_log(it.disk, it.id);
            log.zip(self.reaches.get(&it.id)).is_some_and(|(log, reach)| {
                let had = if self.is_tampered_with(it.disk) { reach.whole } else { Offset::ZERO };
                log.end() < had.max(reach.committed)
            })
        };
        let is_unheard = |it: &&Replica| {
            !it.state.is_holder() && (self.session_of(it).is_none() || has_gone_back(it))
        };
        let readmitted = partition.replicas.iter().filter(is_unheard);
        let readmitted = readmitted.filter(|_| partition.evidence.may_list_former_holders);
        let may_be_released = running.iter().all(|it| it.state == ReplicaState::Doubtful)
            && stopped.len() + readmitted.count() >= partition.min_isr.into();
        partition.leader.is_none()
            && partition.holders().any(&is_gone)
            && (running.is_empty() || may_be_released)
    }

    /// Whether the broker leads with a batch that another leader may have acknowledged, and that all other
    /// holders lack after a crash. Nobody can tell that their disks were not restored, so none may take over.
    pub fn is_irreplaceable(&self, id: PartitionId, broker: NodeId) -> bool {
        let Some(partition) = self.cluster().partition(id) else { return false };
        let Some(leader) = partition.leading_replica().filter(|it| it.node == broker) else {
            return false;
        };
        let log_of = |it: &Replica| self.durable_log(it.disk, it.id);
        let mut tail = log_of(leader).into_iter().flat_map(|log| &log.uncommitted);
        tail.any(|entry| {
            let lacks = |it: &Replica| log_of(it).is_some_and(|log| log.end() <= entry.base);
            let mut others = partition.holders().filter(|it| it.id != leader.id);
            others.all(|it| it.state == ReplicaState::Doubtful && lacks(it))
                && self.metadata.leader_in(id, entry.epoch).is_some_and(|it| it != leader.id)
        })
    }

    fn session_of(&self, replica: &Replica) -> Option<Nonce> {
        let disk = self.cluster().broker(replica.node)?.disks.get(&replica.disk)?;
        disk.state.is_in_use().then_some(disk.disk_session)
    }
}
