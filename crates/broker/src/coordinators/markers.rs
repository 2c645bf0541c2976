//! Delivers a transaction's marker from its coordinator to the leaders of its partitions.
//!
//! # Invariant
//!
//! A partition appends each transaction's marker once. A repeated marker is acknowledged but not
//! appended, so it cannot end the producer's next transaction. An acknowledgement means that the
//! marker is committed, and that any group offsets that it commits are visible. Its producer has also
//! seen any closure that an abort brings, so its next write cannot cross that.
//! A partition takes no coordinator's marker for a producer whose transaction is in doubt there.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_coordinator::{Entry, Groups};
use hawser_model::metadata::Topic;
use hawser_model::{NodeId, PartitionId, ProducerId};
use hawser_protocol::batch::Outcome::Commit;
use hawser_protocol::peer::transaction::{Delivery, Marker, Message};
use slab::Slab;

use super::outputs::last;
use super::shard::{self, Intent, Shards};
use crate::env::Env;
use crate::event::{Caller, ConnectionId, Effect, Proof, RequestId};
use crate::late::Late;
use crate::outbox::Outbox;
use crate::replica_manager::ReplicaManager;
use crate::replicas::Leading;
use crate::view::View;
use crate::waiter::{CoordinatorTask, InDoubt, Outcome, Waiter};

/// How long a marker waits to commit. The coordinator resends the marker long before this.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(1);

/// Markers that come while this many wait to commit are not acknowledged, and so are sent again. They
/// share the disks and links with all writes, which they must not delay for long.
const MOST_UNDECIDED: usize = 4096;
/// A narrow delivery has more room, so that a flood of wide ones does not keep it out.
const MOST_UNDECIDED_FOR_NARROW: usize = 2 * MOST_UNDECIDED;
const NARROW_PARTITIONS: usize = 8;

#[derive(Default)]
pub struct Markers {
    /// The deliveries that this broker has received and not yet acknowledged.
    received: Slab<Received>,
    /// The markers in `received` that wait to commit.
    undecided: usize,
    /// The producers whose deliveries in `received` have closed a connection.
    closing: BTreeSet<ProducerId>,
    pub late: Late,
}

struct Received {
    from: NodeId,
    delivery: Delivery,
    /// For each of the delivery's partitions, whether its marker is committed.
    is_committed: Vec<bool>,
    /// The markers and closures that it waits for.
    undecided: usize,
    has_closed: bool,
}

/// Sends a coordinator's marker to the leaders of its partitions.
pub fn deliver(env: &mut Env, mut delivery: Delivery) {
    let mut by_leader = BTreeMap::new();
    for id in std::mem::take(&mut delivery.partitions) {
        if let Some((leader, partition)) =
            env.view.leader_of(id).zip(env.view.cluster.partition(id))
        {
            let part: &mut Delivery = by_leader.entry(leader).or_insert_with(|| delivery.clone());
            part.partitions.push(id);
            part.loss_ends.extend(partition.loss_end().map(|end| (id, end)));
        }
    }
    for (leader, part) in by_leader {
        env.out.send(leader, Message::WriteMarker(part).into());
    }
}

/// Takes out the partitions that have had a loss since the marker was sent.
pub fn drop_outdated(view: &View, Delivery { partitions, loss_ends, .. }: &mut Delivery) {
    let loss_end = |id| view.cluster.partition(id)?.loss_end();
    partitions.retain(|id| loss_end(*id) == loss_ends.get(id).copied());
}

impl Markers {
    /// Appends the marker in each partition whose log does not have it yet.
    pub fn take_delivery(
        &mut self,
        env: &mut Env,
        replicas: &mut ReplicaManager,
        groups: &mut Shards<Groups>,
        from: NodeId,
        mut delivery: Delivery,
    ) {
        if self.closing.contains(&delivery.marker.producer.id) {
            return;
        }
        let is_narrow = delivery.partitions.len() <= NARROW_PARTITIONS;
        let most = if is_narrow { MOST_UNDECIDED_FOR_NARROW } else { MOST_UNDECIDED };
        delivery.partitions.truncate(most.saturating_sub(self.undecided));
        drop_outdated(env.view, &mut delivery);
        let Marker { producer, outcome, .. } = delivery.marker;
        let must_wait = |Leading { leader, log, .. }: Leading| {
            leader.spans_loss(log, producer.id)
                || outcome == Commit && log.may_tear_open(producer.id)
        };
        delivery.partitions.retain(|&id| !leading(env.view, replicas, id).is_some_and(must_wait));
        self.undecided += delivery.partitions.len();
        let (key, marker, undecided) =
            (self.received.vacant_key(), delivery.marker, delivery.partitions.len());
        let mut suspects = BTreeSet::new();
        for (place, &partition) in delivery.partitions.iter().enumerate() {
            let waiter = CoordinatorTask::NoteMarker { key, place }.into();
            // The coordinator sends the marker again, by which time the archive has been read.
            if replicas.want_last_marker(env.view, partition, marker.producer.id) {
                env.out.wake(waiter, Outcome::Committed(Err(InDoubt::Unknown)));
                continue;
            }
            match leading(env.view, replicas, partition) {
                Some(Leading { replica_id, log, .. })
                    if !log.awaits_marker(marker.producer.id, marker.serial) =>
                {
                    replicas.await_commit(env, replica_id, last(log.end()), COMMIT_TIMEOUT, waiter);
                }
                _ => {
                    let offset_adds = delivery.offset_adds.get(&partition).copied();
                    let marker = (marker, offset_adds);
                    suspects.extend(self.write(env, replicas, groups, partition, marker, waiter));
                }
            }
        }
        for &connection in &suspects {
            self.closing.insert(producer.id);
            let caller = Caller::Kafka(RequestId { connection, serial: 0 });
            env.out.probe(caller, Proof::Closed, CoordinatorTask::NoteMarker { key, place: 0 });
        }
        self.received.insert(Received {
            from,
            delivery,
            is_committed: vec![false; undecided],
            undecided: undecided + suspects.len(),
            has_closed: !suspects.is_empty(),
        });
        self.acknowledge_if_decided(env.out, key);
    }

    pub fn note(&mut self, out: &mut Outbox, key: usize, place: usize, outcome: Outcome) {
        if !matches!(outcome, Outcome::Probed(_)) {
            self.received[key].is_committed[place] = matches!(outcome, Outcome::Committed(Ok(())));
            self.undecided -= 1;
        }
        self.received[key].undecided -= 1;
        self.acknowledge_if_decided(out, key);
    }

    fn acknowledge_if_decided(&mut self, out: &mut Outbox, key: usize) {
        if self.received[key].undecided == 0 {
            let Received { from, mut delivery, is_committed, has_closed, .. } =
                self.received.remove(key);
            if has_closed {
                self.closing.remove(&delivery.marker.producer.id);
            }
            let mut is_committed = is_committed.into_iter();
            delivery.partitions.retain(|_| is_committed.next() == Some(true));
            out.send(from, Message::MarkerWritten(delivery).into());
        }
    }

    /// Appends the marker without checking for a duplicate. The wait ends with `Outcome::Committed`.
    pub fn append(
        &mut self,
        env: &mut Env,
        replicas: &mut ReplicaManager,
        groups: &mut Shards<Groups>,
        partition: PartitionId,
        marker: (Marker, Option<u32>),
        waiter: Waiter,
    ) {
        for suspect in self.write(env, replicas, groups, partition, marker, waiter) {
            env.out.push(Effect::Close(suspect));
        }
    }

    /// Like [`Self::append`], but returns the connections that must be closed.
    fn write(
        &mut self,
        env: &mut Env,
        replicas: &mut ReplicaManager,
        groups: &mut Shards<Groups>,
        partition: PartitionId,
        (marker, offset_adds): (Marker, Option<u32>),
        waiter: Waiter,
    ) -> Vec<ConnectionId> {
        let (view, entry, failure) =
            (env.view, Entry::Marker(marker), Outcome::Committed(Err(InDoubt::Unknown)));
        // A transaction can name a copy only once it is promoted, which this broker has yet to hear.
        // One that was open in a topic that has been set aside must still end.
        let is_copy = view
            .cluster
            .topic(partition.topic)
            .is_some_and(|it| it.mirrored().is_some() && !it.is_set_aside());
        let leading = leading(view, replicas, partition);
        let leading = leading.filter(|it| !is_copy && shard::can_commit(replicas, *it));
        let Some(leading) = leading else {
            env.out.wake(waiter, failure);
            return Vec::new();
        };
        let replica_id = leading.replica_id;
        let is_of_offsets =
            view.cluster.topic(partition.topic).is_some_and(|it| it.name == Topic::GROUPS);
        if is_of_offsets {
            match groups.serving(view, replicas, partition.index, Intent::Write) {
                Ok(shard) => shard.apply_marker(&entry),
                Err(_) => {
                    env.out.wake(waiter, failure);
                    return Vec::new();
                }
            }
        }
        let log = (is_of_offsets.then_some(partition), leading);
        let suspects = self.late.note_marker(log, marker, offset_adds, view.now());
        let end = shard::append(view, replicas, replica_id, &entry);
        replicas.await_commit(env, replica_id, last(end), COMMIT_TIMEOUT, waiter);
        suspects
    }
}

fn leading<'a>(view: &View, replicas: &'a ReplicaManager, id: PartitionId) -> Option<Leading<'a>> {
    replicas.replicas().leading(view.config.id, view.cluster.partition(id)?).ok()
}

#[cfg(test)]
mod tests {
    use hawser_model::ProducerIdentity;
    use hawser_protocol::batch;

    use super::*;
    use crate::fixtures::{OWN, SCANS, manager, shared};

    #[test]
    fn a_leader_lets_only_so_many_markers_wait_and_keeps_room_for_narrow_transactions() {
        let mut shared = shared();
        let (mut manager, mut markers) = (manager(&mut shared), Markers::default());
        let mut deliver = |id, count| {
            let producer = ProducerIdentity::from_wire(id, 0).unwrap();
            let marker =
                Marker { producer, serial: Default::default(), outcome: batch::Outcome::Abort };
            let delivery = Delivery {
                loss_ends: BTreeMap::new(),
                offset_adds: BTreeMap::new(),
                transactional_id: "truck".into(),
                marker,
                partitions: vec![SCANS; count],
            };
            markers.take_delivery(
                &mut shared.env(),
                &mut manager,
                &mut Shards::default(),
                OWN,
                delivery,
            );
            markers.received.iter().map(|(_, it)| it.undecided).sum::<usize>()
        };

        let waiting = [deliver(1, 3000), deliver(2, 3000), deliver(3, 3000), deliver(4, 2)];

        assert_eq!(waiting, [3000, MOST_UNDECIDED, MOST_UNDECIDED, MOST_UNDECIDED + 2]);
    }
}
