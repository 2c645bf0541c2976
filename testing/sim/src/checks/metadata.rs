//! The metadata, as the controllers publish it to brokers.
//!
//! # Invariant
//!
//! All that is ever published is one log, which never forks, and no broker goes back along it.
//! A partition has one leader in each epoch, and gains no holder that lacks committed records.

mod abandoned;

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use hawser_model::metadata::{
    Change, Cluster, ControllerState, Partition, Position, Record, Replica, ReplicaState,
};
use hawser_model::{
    LeaderEpoch, Map, MetadataLogId, NodeId, Nonce, Offset, PartitionId, ReplicaId, Set,
};
use hawser_protocol::peer::admin::{Operation, Request};
use hawser_protocol::peer::control::{Heartbeat, Proposal};
use tracing::info;

use super::Checks;

#[derive(Default)]
pub struct Metadata {
    pub cluster: Cluster,
    /// By index. Those that only ever travelled within a snapshot are not here.
    changes: BTreeMap<u64, Arc<Change>>,
    /// The cluster after each change, by index.
    states: BTreeMap<u64, Cluster>,
    applied: Map<Nonce, Position>,
    /// The fewest replicas that each partition's writes have ever needed.
    minimums: Map<PartitionId, usize>,
    /// The latest for each partition.
    proposals: Map<PartitionId, Proposal>,
    deleted_names: Vec<String>,
    /// Those whose removal an operator has asked for.
    brokers_given_up: Vec<NodeId>,
    removed_brokers: Vec<NodeId>,
    /// Most of the controllers' disks may have been wiped or restored since the last change.
    has_lost_decisions: bool,
    /// That may happen again with any change, since those controllers have yet to catch up.
    may_lose_decisions: bool,
    has_met_a_disaster: bool,
    pub(super) was_set_back: bool,
    /// An operator has given up structural changes, so a topic that the next state lacks was not deleted.
    pub(super) may_undo_topics: bool,
    /// The longest leap of the cluster time that a broker has reported since then.
    longest_leap: Duration,
    /// The terms of this log in which controllers went on from an older state, unaware of that.
    stray_terms: Set<u64>,
    /// What they have made of that state, for as long as they still do.
    pub stray: Option<Cluster>,
    /// The logs of the clusters that emptied controllers have founded beside this one.
    second_logs: Set<MetadataLogId>,
    /// How far the brokers' disks and processes have seen the metadata, while decisions may be lost.
    remembered: Option<Vec<Position>>,
    abandoned: abandoned::Abandoned,
}

impl Metadata {
    pub fn least_required(&self, partition: PartitionId) -> usize {
        self.minimums[&partition]
    }

    pub(super) fn leader_in(&self, id: PartitionId, epoch: LeaderEpoch) -> Option<ReplicaId> {
        self.states.values().find_map(|it| it.partition(id).filter(|it| it.epoch == epoch)?.leader)
    }

    /// A second cluster may be in the same term as the first.
    pub fn is_stray(&self, (log_id, position): (Option<MetadataLogId>, Position)) -> bool {
        self.is_second(log_id) || self.stray_terms.contains(&position.term)
    }

    /// The latest metadata of the branch that a broker at this place follows.
    pub(super) fn branch_at(&self, place: (Option<MetadataLogId>, Position)) -> &Cluster {
        self.stray.as_ref().filter(|_| self.is_stray(place)).unwrap_or(&self.cluster)
    }

    /// Whether `next` has all that the surviving disks and processes are known to have seen.
    fn has_all_that_is_remembered(&self, next: &Cluster) -> bool {
        let mut remembered = self.remembered.iter().flatten();
        self.remembered.is_some() && remembered.all(|&it| self.is_included(next, it))
    }

    fn is_included(&self, next: &Cluster, position: Position) -> bool {
        match next.metadata_log_id() == self.cluster.metadata_log_id() {
            true => next.descends_from(position),
            false => position == Position::default(),
        }
    }

    /// Beside a second cluster, the first one's active controller may still be at work.
    fn is_of_a_stray(&self, log_id: Option<MetadataLogId>, change: Position) -> bool {
        let has_taken_over = |stray: &Cluster| {
            log_id == stray.metadata_log_id() || log_id != self.cluster.metadata_log_id()
        };
        self.is_stray((log_id, change)) || self.stray.as_ref().is_some_and(has_taken_over)
    }

    fn note_stray(&mut self, log_id: Option<MetadataLogId>, position: Position) {
        self.stray_terms.extend((!self.is_second(log_id)).then_some(position.term));
    }

    fn is_second(&self, log_id: Option<MetadataLogId>) -> bool {
        log_id != self.cluster.metadata_log_id()
            && log_id.is_some_and(|it| self.second_logs.contains(&it))
    }

    /// A controller that was removed and then emptied has only its file to go by, however well the others are.
    fn note_second_cluster(&mut self, second: &Cluster) {
        let is_listed = |id| self.cluster.controllers().iter().any(|it| it.id == id);
        let are_all_removed = second.controllers().iter().all(|it| !is_listed(it.id));
        assert!(
            self.has_lost_decisions
                || self.is_second(second.metadata_log_id())
                || self.has_met_a_disaster && are_all_removed,
            "a second cluster was founded: {second:?}"
        );
        self.second_logs.extend(second.metadata_log_id());
    }

    fn follow_stray(&mut self, after: u64, changes: &[Arc<Change>]) {
        let Some(stray) = self.stray.as_mut().filter(|it| after <= it.position.index) else {
            return;
        };
        let known = stray.position;
        for change in changes.iter().filter(|it| it.position > known) {
            change.records.iter().for_each(|record| stray.apply(record));
            stray.reach(change.position);
        }
    }
}

impl Checks {
    /// Whether a topic of this name has ever been deleted.
    pub fn was_deleted(&self, name: &str) -> bool {
        self.metadata.deleted_names.iter().any(|deleted| deleted == name)
    }

    /// The next state that is published may have doubtful holders that a lost decision had let go.
    pub fn expect_lost_decisions(&mut self) {
        (self.metadata.has_lost_decisions, self.metadata.was_set_back) = (true, true);
    }

    /// As [`Self::expect_lost_decisions`], of every state until further notice.
    pub fn allow_lost_decisions(&mut self, is_allowed: bool) {
        self.metadata.may_lose_decisions = is_allowed;
        self.metadata.has_lost_decisions |= is_allowed;
        self.metadata.has_met_a_disaster |= is_allowed;
        self.metadata.was_set_back |= is_allowed;
    }

    pub(crate) fn is_amid_a_disaster(&self) -> bool {
        self.metadata.may_lose_decisions
    }

    /// The metadata that must show what was acknowledged. Controllers that have lost only failovers go on in
    /// a branch of their own. `None` while they have lost more than that, and there are two histories.
    pub(crate) fn binding_metadata(&self) -> Option<&Cluster> {
        match &self.metadata.stray {
            Some(stray) => (!self.metadata.has_met_a_disaster).then_some(stray),
            None => Some(self.cluster()),
        }
    }

    /// Whether this is the log of a cluster that was founded beside the first.
    pub(crate) fn is_of_a_second_cluster(&self, log_id: Option<MetadataLogId>) -> bool {
        self.metadata.is_second(log_id)
    }

    /// Whether a disk or a process that has seen this position must be refused.
    pub(crate) fn is_abandoned(&self, seen: Position) -> bool {
        self.metadata.is_abandoned(seen)
    }

    pub(crate) fn has_had_a_second_cluster(&self) -> bool {
        !self.metadata.second_logs.is_empty()
    }

    /// Controllers that have lost the cluster time begin it again at the date. Records then expire that much later.
    pub(crate) fn leap_after_a_disaster(&self) -> Duration {
        self.metadata.longest_leap
    }

    /// A disaster is over once a controller is active, but its loss shows only in what that first publishes.
    pub(crate) fn may_lose_decisions(&self) -> bool {
        self.metadata.has_lost_decisions || self.metadata.stray.is_some()
    }

    pub(crate) fn note_remembered(&mut self, remembered: Option<Vec<Position>>) {
        self.metadata.remembered = remembered;
        self.forget_what_nobody_remembers();
    }

    /// A decision that no surviving disk or process has seen is lost unnoticed. The history that the
    /// controllers go on with is then the only one.
    fn forget_what_nobody_remembers(&mut self) {
        let stray = self.metadata.stray.as_ref();
        if let Some(next) = stray.filter(|it| self.metadata.has_all_that_is_remembered(it)) {
            self.go_on_from(next.clone());
        }
    }

    fn go_on_from(&mut self, next: Cluster) {
        let metadata = &mut self.metadata;
        info!("metadata: the rest is forgotten or abandoned, so it goes on from {next:?}");
        self.coverage.count("metadata: decisions that no disk had seen were lost");
        metadata.stray_terms.retain(|&term| !next.descends_from(Position { term, index: 0 }));
        let (mut changes, mut states) = (take(&mut metadata.changes), take(&mut metadata.states));
        changes.retain(|_, it| metadata.is_included(&next, it.position));
        states.retain(|_, it| metadata.is_included(&next, it.position));
        (metadata.changes, metadata.states) = (changes, states);
        // A broker may have told a client of a log start offset that it had only in memory.
        for (id, partition) in next.partitions() {
            let history = self.histories.entry(id).or_default();
            history.told_start = history.told_start.min(partition.start.offset);
        }
        metadata.cluster = metadata.states.values().next_back().cloned().unwrap_or_default();
        self.advance(next);
    }

    pub(crate) fn operator_asked(&mut self, request: &Request) {
        let Request::Operate { operations, .. } = request else { return };
        for operation in operations {
            if let Operation::RemoveBroker(broker) = operation {
                self.metadata.brokers_given_up.push(*broker);
            }
        }
    }

    pub fn was_removed(&self, broker: NodeId) -> bool {
        self.metadata.removed_brokers.contains(&broker)
    }

    /// The holders that no proposal on its way to the controller could release.
    pub fn firm_holders(&self, id: PartitionId) -> impl Iterator<Item = &Replica> {
        let partition = self.cluster().partition(id).expect("a known partition");
        let open = self.metadata.proposals.get(&id).filter(|it| it.version >= partition.version);
        partition.replicas.iter().filter(move |replica| {
            replica.state.is_holder() && open.is_none_or(|it| it.keep.contains(&replica.id))
        })
    }

    pub(super) fn heartbeat_sent(&mut self, heartbeat: &Heartbeat) {
        let (now, metadata) = (heartbeat.applied, &mut self.metadata);
        if let Some(before) = metadata.applied.insert(heartbeat.clock.boot, now) {
            assert!(now.index >= before.index, "a broker went back from {before:?} to {now:?}");
        }
        metadata.note_stored(heartbeat);
        if metadata.has_met_a_disaster {
            metadata.longest_leap = metadata.longest_leap.max(heartbeat.clock.suspension.length);
        }
        for proposal in &heartbeat.proposals {
            self.coverage.count_if(!proposal.join.is_empty(), "ISR: join proposed");
            let latest = metadata.proposals.entry(proposal.partition).or_insert(proposal.clone());
            if proposal.version > latest.version {
                latest.clone_from(proposal);
            }
        }
        let applied = metadata.cluster.brokers().map(|it| metadata.applied.get(&it.boot));
        let applied: Vec<Position> = applied.map(|it| it.copied().unwrap_or_default()).collect();
        self.end_policies_replaced_by(applied.iter().map(|it| it.index).min().unwrap_or_default());
    }

    pub(super) fn changes_published(
        &mut self,
        log_id: Option<MetadataLogId>,
        mut after: u64,
        changes: &[Arc<Change>],
    ) {
        for change in changes {
            let metadata = &mut self.metadata;
            if metadata.is_of_a_stray(log_id, change.position) {
                metadata.note_stray(log_id, change.position);
                return metadata.follow_stray(after, changes);
            }
            let index = change.position.index;
            let skipped = self.metadata.changes.range(after + 1..index).next();
            assert!(skipped.is_none(), "the metadata log forked: it no longer has {skipped:?}");
            let first = self.metadata.changes.entry(index).or_insert_with(|| change.clone());
            assert!(first == change, "the metadata log forked: {first:?} or {change:?}");
            let latest = self.cluster().position.index;
            if (after..index).contains(&latest) {
                let mut next = self.cluster().clone();
                for record in &change.records {
                    // Turning tiering off erases the local starts that this same change has raised.
                    if matches!(record, Record::Topic { id, .. } if next.folder_of(*id).is_some()) {
                        self.tiers_published(&self.cluster().clone(), &next);
                    }
                    next.apply(record);
                }
                next.reach(change.position);
                self.advance(next);
                change.records.iter().for_each(log);
                // A broker that registers again within the same change is never seen to be gone.
                for record in &change.records {
                    if let Record::RemoveBroker(broker) = record {
                        self.note_removal(*broker);
                    }
                    if let Record::Controllers(listed) = record {
                        let is_done = listed.iter().all(|it| it.state == ControllerState::Voter);
                        self.coverage.count_if(!is_done, "voters: change begun");
                    }
                }
            }
            after = index;
        }
    }

    pub(super) fn snapshot_published(&mut self, snapshot: &Cluster) {
        self.coverage.count("metadata: snapshot sent");
        let index = snapshot.position.index;
        // A salvage leaps 2^20 entries beyond those that it has heard of, which may not be all.
        let ours = self.cluster();
        let is_of_another_log =
            ours.metadata_log_id().is_some_and(|it| Some(it) != snapshot.metadata_log_id());
        let is_salvage = !is_of_another_log
            && index >= ours.position.index + (1 << 19)
            && snapshot.position > ours.position;
        let is_apart = !ours.descends_from(snapshot.position)
            && !snapshot.descends_from(ours.position)
            || is_of_another_log;
        if is_of_another_log {
            let was_ordered = self.founds_by_mistake || !ours.is_founded();
            assert!(was_ordered, "a second cluster was founded unasked: {snapshot:?}");
            self.metadata.note_second_cluster(snapshot);
        }
        if is_of_another_log || self.metadata.has_lost_decisions && is_apart && !is_salvage {
            self.metadata.note_stray(snapshot.metadata_log_id(), snapshot.position);
            self.metadata.stray = Some(snapshot.clone());
            self.forget_what_nobody_remembers();
            if self.metadata.stray.is_some() && self.metadata.abandon_for(snapshot) {
                self.go_on_from(snapshot.clone());
            }
        } else if self.metadata.may_lose_decisions
            && is_apart
            && self.metadata.has_all_that_is_remembered(snapshot)
        {
            self.go_on_from(snapshot.clone());
        } else if let Some(known) = self.metadata.states.get(&index) {
            assert!(known == snapshot, "the metadata forked: {known:?} or {snapshot:?}");
        } else if index > self.cluster().position.index {
            info!("metadata: {snapshot:?}");
            self.advance(snapshot.clone());
        }
    }

    fn advance(&mut self, next: Cluster) {
        self.metadata.states.insert(next.position.index, next.clone());
        let before = std::mem::replace(&mut self.metadata.cluster, next.clone());
        assert!(next.position.term >= before.position.term, "the metadata's term went back");
        assert!(
            before.metadata_log_id().is_none_or(|it| Some(it) == next.metadata_log_id()),
            "a new lineage began"
        );
        if next.position.term > before.position.term {
            self.coverage.count("metadata: new term");
            let is_amid_wrong_clocks = self.time.nodes_with_wrong_clocks().count() > 2;
            self.coverage.count_if(is_amid_wrong_clocks, "clock: a takeover amid wrong clocks");
        }
        self.count_right_clocks();
        self.note_policies();
        self.tiers_published(&before, &next);
        let are_undone =
            take(&mut self.metadata.may_undo_topics) && !next.descends_from(before.position);
        for topic in before.topics().filter(|it| !are_undone && next.topic(it.id).is_none()) {
            self.coverage.count("metadata: topic deleted");
            self.metadata.deleted_names.push(topic.name.clone());
        }
        for broker in before.brokers().filter(|broker| next.broker(broker.id).is_none()) {
            self.coverage.count("metadata: broker removed");
            self.note_removal(broker.id);
        }
        for (id, partition) in next.partitions() {
            self.check_orders(id, partition);
            let due = self.min_isr_due(id, partition);
            let minimum = self.metadata.minimums.entry(id).or_insert(due);
            *minimum = due.min(*minimum);
            if before.partition(id).is_none_or(|before| before.start != partition.start) {
                self.start_claimed(id, partition.start.offset);
            }
            let Some(before) = before.partition(id) else { continue };
            let is_monotonic = partition.start >= before.start || self.metadata.has_lost_decisions;
            assert!(is_monotonic, "{id} went back from {before:?} to {partition:?}");
            // The log start offset and what is uploaded change without a new version.
            let (start, tiered) = (partition.start, partition.tiered.clone());
            let known_committed =
                if tiered == before.tiered { before } else { partition }.known_committed;
            if *partition != (Partition { start, tiered, known_committed, ..before.clone() }) {
                self.check_partition(id, before, partition);
                self.count_partition(before, partition);
            }
        }
        (self.metadata.has_lost_decisions, self.metadata.stray) =
            (self.metadata.may_lose_decisions, None);
    }

    /// `min.insync.replicas`, or all the replicas if the partition has fewer, or had before its move.
    fn min_isr_due(&self, id: PartitionId, partition: &Partition) -> usize {
        let (policy, _) = self.policies(id.topic).last().expect("the topic has been noted");
        let moving = partition.moving.as_ref().map(|it| it.original.len());
        policy.min_isr.min(moving.unwrap_or(partition.replicas.len()))
    }

    fn note_removal(&mut self, broker: NodeId) {
        let was_asked = self.metadata.brokers_given_up.contains(&broker);
        assert!(
            was_asked || self.metadata.has_lost_decisions,
            "broker {broker} was removed unasked"
        );
        self.metadata.removed_brokers.push(broker);
    }

    fn check_partition(&self, id: PartitionId, before: &Partition, after: &Partition) {
        let change = || format!("{id} went from {before:?} to {after:?}");
        assert!(after.version > before.version, "the version did not rise: {}", change());
        let least_epoch =
            if after.leader == before.leader { before.epoch } else { before.epoch.next() };
        assert!(after.epoch >= least_epoch, "two leaders share an epoch: {}", change());
        let state = after.leading_replica().map(|leader| leader.state);
        assert!(state == after.leader.map(|_| ReplicaState::InSync), "a bad leader: {}", change());

        if after.moving.is_none() {
            let brokers: Set<NodeId> = after.replicas.iter().map(|replica| replica.node).collect();
            assert!(
                brokers.len() == after.replicas.len(),
                "two replicas share a broker: {}",
                change()
            );
        }
        let given_up = self.history(id).and_then(|history| history.given_up);
        let survivor = after.leader.filter(|_| {
            given_up.is_some()
                && (after.written_off != before.written_off || after.skips != before.skips)
        });
        // An unclean election starts the move's target afresh.
        if let Some(moving) =
            before.moving.as_ref().filter(|_| after.moving.is_none() && survivor.is_none())
        {
            let holds = |it: &Partition, replica_id| {
                it.replica(replica_id).is_some_and(|it| it.state.is_holder())
            };
            let mut new = after.replicas.iter().filter(|it| !moving.original.contains(&it.id));
            let arrived = new.all(|it| holds(before, it.id) || holds(after, it.id));
            assert!(arrived, "a move ended before its new replicas were in sync: {}", change());
        }

        let committed = self.history(id).map_or(Offset::ZERO, super::History::end);
        let holders = after.replicas.iter().filter(|replica| replica.state.is_holder());
        for replica in holders.filter(|replica| Some(replica.id) != survivor) {
            let was_holder = before.replica(replica.id).is_some_and(|it| it.state.is_holder());
            let whole = self.reaches.get(&replica.id).map_or(Offset::ZERO, |reach| reach.whole);
            // Its trim may still be waiting for the copy of the metadata.
            let spared = before
                .tiered
                .as_ref()
                .map(|it| it.local_start.min(it.uploaded.end))
                .unwrap_or_default();
            let trimmed = self.durable_log(replica.disk, replica.id);
            let trimmed = trimmed.filter(|log| {
                log.missing
                    .iter()
                    .all(|gap| gap.is_empty() || gap.end <= before.start.offset.max(spared))
            });
            let whole = trimmed.map_or(whole, |log| whole.max(log.end()));
            let is_salvaged =
                self.metadata.has_lost_decisions && replica.state == ReplicaState::Doubtful;
            // It may have a gap, but only beside a holder that has none and that it does not release.
            let stands_in = after.evidence.stand_in == Some(replica.id) && whole < committed;
            if stands_in {
                let end = self.durable_log(replica.disk, replica.id).map(|log| log.end());
                let is_kept = |it: &Replica| after.holders().any(|kept| kept.id == it.id);
                let has_ended_move = before.moving.is_some()
                    && after.moving.is_none()
                    && after.leader == Some(replica.id)
                    && after.replicas.len() < before.replicas.len();
                // Calling a move off is not the stand-in's doing. It may drop no holder, and no original.
                let is_called_off = before.holders().all(is_kept)
                    && before.moving.as_ref().is_some_and(|it| {
                        it.original.iter().all(|&id| after.replica(id).is_some())
                    });
                assert!(
                    !has_ended_move || is_called_off,
                    "a stand-in has ended a move: {}",
                    change()
                );
                let leads = before.leader == Some(replica.id) && after.leader == before.leader;
                let is_released = |it: &Replica| !is_kept(it) && after.replica(it.id).is_some();
                let has_released = leads && before.holders().any(is_released);
                assert!(!has_released, "a stand-in has released a holder: {}", change());
                // The same change may drop a holder whose disk has just opened with commits missing.
                let has_last_commit = |it: &&Replica| {
                    self.durable_log(it.disk, it.id).is_none_or(|log| log.end() >= committed)
                };
                let keeps_holders = before.holders().any(is_kept)
                    && before.holders().filter(has_last_commit).all(is_kept);
                assert!(
                    was_holder || end >= Some(committed) && keeps_holders,
                    "a stand-in lacks the last commit, or has replaced a holder: {}",
                    change()
                );
            }
            assert!(
                was_holder || is_salvaged || stands_in || whole >= committed,
                "{replica:?} became a holder with {whole} of {committed} offsets: {}",
                change()
            );
        }
    }

    fn count_partition(&mut self, before: &Partition, after: &Partition) {
        let coverage = &mut self.coverage;
        let was = |replica: &Replica| before.replica(replica.id).map(|it| it.state);
        match after.leading_replica().filter(|_| after.epoch != before.epoch).map(was) {
            Some(Some(ReplicaState::Doubtful)) => coverage.count("election: by comparison"),
            Some(Some(ReplicaState::Eligible)) => {
                coverage.count("election: of an eligible replica")
            }
            Some(_) => coverage.count("election: of an in-sync replica"),
            None => coverage.count_if(after.leader != before.leader, "election: left no leader"),
        }
        for replica in &after.replicas {
            match (was(replica).map(ReplicaState::is_holder), replica.state.is_holder()) {
                (Some(true), false) => coverage.count("ISR: holder released"),
                (Some(false), true) => coverage.count("ISR: replica joined"),
                _ => {}
            }
        }
        let fell_short = before.meets_min_isr() && !after.meets_min_isr();
        coverage.count_if(fell_short, "ISR: fell below the minimum");
        match (&before.moving, &after.moving) {
            (None, Some(_)) => coverage.count("move: begun"),
            (Some(old), Some(new)) => {
                coverage.count_if(old.target != new.target, "move: redirected")
            }
            (Some(old), None) if old.target == old.original => coverage.count("move: cancelled"),
            (Some(_), None) => coverage.count("move: ended"),
            (None, None) => {}
        }
    }
}

fn log(record: &Record) {
    match record {
        Record::Partition(id, partition) => info!("metadata: {id} {}", describe(partition)),
        Record::Broker(broker) => {
            let disks = broker.disks.iter().map(|(id, disk)| format!(" {id}:{:?}", disk.state));
            let (id, broker_epoch, state) = (broker.id, broker.broker_epoch, broker.state);
            info!("metadata: broker {id} #{broker_epoch} {state:?}{}", disks.collect::<String>());
        }
        record => info!("metadata: {record:?}"),
    }
}

/// As in `v7 e3 [*4@1 InSync, 5@2 Behind]`, where replica 4, on broker 1, leads.
pub fn describe(partition: &Partition) -> String {
    let replicas =
        partition.replicas.iter().map(|Replica { id: replica_id, node, state, .. }| {
            let mark = if partition.leader == Some(*replica_id) { "*" } else { "" };
            format!("{mark}{replica_id}@{node} {state:?}")
        });
    let replicas = replicas.collect::<Vec<_>>().join(", ");
    let moving = partition.moving.as_ref().map_or(String::new(), |it| format!(" {it:?}"));
    format!("v{} e{} [{replicas}]{moving}", partition.version, partition.epoch)
}
