//! Examines one partition for one fetch: a [`Look`] says what the partition can give the consumer
//! at this moment.
//!
//! # Invariant
//!
//! Only committed records are offered. The high watermark and the other bounds that go with them
//! are read once, at the same moment.

use std::ops::Range;

use hawser_access::Operation::Read;
use hawser_model::metadata::ReplicaState;
use hawser_model::{NodeId, Offset, PartitionId, ReplicaId};
use hawser_protocol::batch::Batch;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::fetch::{Bounds, Fetched, Refusal};
use hawser_replication::{Follower, Leader, Log};
use smallvec::SmallVec;

use super::partitions::{Place, Seen, Wanted};
use super::session::{EmptyBatches, Reader};
use crate::replicas::{Access, PREFETCHED};
use crate::requests::context::Context;
use crate::requests::prefetching::prefetch_leaders;
use crate::view::{Named, View};

pub enum Look {
    Records(Records),
    /// The consumer is at the end of the log. `leader` is the local replica, if that replica leads.
    Nothing {
        partition: PartitionId,
        bounds: Bounds,
        leader: Option<ReplicaId>,
    },
    /// The consumer has read all that a new leader knows to be committed, but the true high
    /// watermark may be higher.
    NotYet(PartitionId),
    /// The offset is out of range, provided that this replica is confirmed as the leader.
    PastTheEnd(ReplicaId),
    /// An error or a redirection, which is sent without waiting.
    Now(Result<Fetched, Refusal>),
}

#[derive(Debug)]
pub struct Records {
    pub partition: PartitionId,
    pub replica_id: ReplicaId,
    pub range: Range<Offset>,
    pub bounds: Bounds,
    /// The log's, before the records are read.
    pub aborted_listed_from: Offset,
    pub committed_only: bool,
    /// Whether they start in the object store.
    pub is_remote: bool,
    pub shuns_torn: bool,
    pub is_for_mirror: bool,
    /// The batches before this offset are sent [settled](Batch::settle). All their transactions have ended.
    pub settled_end: Offset,
    pub has_write_off: bool,
    pub empty_batches: EmptyBatches,
}

/// A batch's header.
const LEAST_BATCH_BYTES: usize = 61;

impl Records {
    /// The size of each batch in bytes. `None` if the batches must be read from disk.
    pub fn sizes(&self, cx: &Context) -> Option<impl Iterator<Item = usize>> {
        let log = cx.replicas().log(self.replica_id).filter(|_| !self.is_remote)?;
        Some(log.in_memory(self.range.clone())?.map(Batch::size))
    }

    /// For records that are not in memory: their share of the replica's size, by offsets. Where that
    /// is not known, they count as enough for any fetch.
    pub fn estimate_bytes(&self, cx: &Context) -> usize {
        let hosted =
            cx.replicas().get(self.replica_id).filter(|it| it.bytes > 0 && !self.is_remote);
        let share = hosted.and_then(|hosted| {
            let log = &hosted.replica.log;
            let (wanted, all) = (self.range.end - self.range.start, log.end() - log.start());
            (u128::from(hosted.bytes) * u128::from(wanted)).checked_div(all.into())
        });
        share
            .and_then(|it| usize::try_from(it).ok())
            .map_or(usize::MAX, |it| it.max(LEAST_BATCH_BYTES))
    }
}

impl Look {
    /// What a response with this would tell the client.
    pub fn bounds(&self) -> Option<Bounds> {
        match self {
            Self::Records(Records { bounds, .. }) | Self::Nothing { bounds, .. } => Some(*bounds),
            Self::Now(result) => Some(result.as_ref().ok()?.bounds),
            Self::NotYet(_) | Self::PastTheEnd(_) => None,
        }
    }

    /// The partition to watch, if the client is being answered with this.
    pub fn seen(&self, wanted: &Wanted) -> Option<(PartitionId, Seen)> {
        match *self {
            Self::Records(ref records) => Some((records.partition, Seen::Served)),
            Self::Nothing { partition, bounds, leader } => {
                let is_idle = leader.is_some() && wanted.offset == bounds.high_watermark.to_wire();
                Some((partition, Seen::Nothing { bounds, is_idle }))
            }
            Self::NotYet(_) | Self::PastTheEnd(_) | Self::Now(_) => None,
        }
    }
}

/// Examines these partitions as they are asked for, and prefetches a few ahead. A topic is found and
/// authorized once for each run of its partitions.
pub fn look_at_each<'a>(
    cx: &'a Context,
    partitions: impl Iterator<Item = (Place, &'a Wanted)>,
    reader: &'a Reader,
) -> impl Iterator<Item = (Place, &'a Wanted, Look)> {
    let (view, mut last_topic) = (cx.view, None);
    let mut found = partitions.map(move |(place, wanted)| {
        last_topic.take_if(|(name, _)| *name != &wanted.topic);
        let (_, topic) = *last_topic.get_or_insert_with(|| {
            let may_read = view.check_topic(&reader.rights, Read, &wanted.topic);
            (&wanted.topic, may_read.and_then(|()| view.find_topic(&wanted.topic)))
        });
        (place, wanted, topic.and_then(|topic| Named::of(topic, wanted.index)))
    });
    // The first is often the only one that is needed. These are in reverse order.
    let mut ahead = SmallVec::<[_; PREFETCHED]>::from_iter(found.next());
    std::iter::from_fn(move || {
        if ahead.is_empty() {
            ahead.extend(found.by_ref().take(PREFETCHED));
            let partitions = ahead.iter().filter_map(|it| Some(it.2.ok()?.partition));
            prefetch_leaders(cx.replicas(), partitions, Access::Read);
            ahead.reverse();
        }
        let (place, wanted, named) = ahead.pop()?;
        let look = named.map(|named| look(cx, named, wanted, reader));
        Some((place, wanted, look.unwrap_or_else(|code| Look::Now(Err(code.into())))))
    })
}

fn look(cx: &Context, named: Named, wanted: &Wanted, reader: &Reader) -> Look {
    look_at(cx, named, wanted, reader).unwrap_or_else(|code| {
        Look::Now(Err(Refusal {
            code,
            leader: cx.view.hint(named.partition, code, reader.listener),
        }))
    })
}

fn look_at(
    cx: &Context,
    named: Named,
    wanted: &Wanted,
    reader: &Reader,
) -> Result<Look, ErrorCode> {
    named.admit(wanted.epoch)?;
    let offset = Offset::from_wire(wanted.offset).ok_or(ErrorCode::OffsetOutOfRange)?;
    let leading = match cx.leading(named.partition) {
        Ok(leading) => leading,
        Err(code) => {
            let (replica_id, log) = readable_follower(cx, named, reader).ok_or(code)?;
            cx.replicas().note_read_of_follower(cx.view.now());
            let has_it = (log.earliest()..=log.end()).contains(&offset) && log.is_complete();
            return has_it
                .then(|| from(cx.view, offset, named, replica_id, log, reader.into()))
                .ok_or(code);
        }
    };
    let log = leading.log;
    if offset < log.earliest() {
        return Err(ErrorCode::OffsetOutOfRange);
    }
    if offset > log.end() {
        return Ok(Look::PastTheEnd(leading.replica_id));
    }
    if let Some(nearer) = nearer_broker(cx, leading.leader, reader) {
        let redirect =
            Fetched { bounds: log.bounds(), read_from: Some(nearer), ..Fetched::default() };
        return Ok(Look::Now(Ok(redirect)));
    }
    Ok(match from(cx.view, offset, named, leading.replica_id, log, reader.into()) {
        Look::Nothing { .. } if !leading.leader.knows_high_watermark(log) => Look::NotYet(named.id),
        look => look,
    })
}

/// What decides which records a reader is offered. The fields are those of [`Reader`].
#[derive(Clone, Copy)]
pub struct Wishes {
    pub committed_only: bool,
    pub shuns_torn: bool,
    pub is_mirror: bool,
    pub empty_batches: EmptyBatches,
}

impl From<&Reader> for Wishes {
    fn from(&Reader { committed_only, shuns_torn, is_mirror, empty_batches, .. }: &Reader) -> Self {
        Self { committed_only, shuns_torn, is_mirror, empty_batches }
    }
}

pub fn from(
    view: &View,
    offset: Offset,
    named: Named,
    replica_id: ReplicaId,
    log: &Log,
    reader: Wishes,
) -> Look {
    let (partition, bounds) = (named.id, log.bounds());
    let settled_end = if reader.is_mirror { named.partition.marked_from() } else { Offset::ZERO };
    let needs_outcomes = reader.committed_only || bounds.last_stable < settled_end;
    let last = if needs_outcomes { bounds.last_stable } else { bounds.high_watermark };
    let end = if reader.shuns_torn {
        let restoring = view.cluster.restoring_in_doubt(named.topic, named.id.index);
        let restoring = restoring.filter(|it| it.end > offset).map(|it| it.start);
        restoring.fold(last.min(named.partition.undecided_from(offset)), Offset::min)
    } else {
        last
    };
    if offset < end {
        let (range, aborted_listed_from) = (offset..end, log.aborted_listed_from());
        return Look::Records(Records {
            partition,
            replica_id,
            range,
            bounds,
            aborted_listed_from,
            committed_only: reader.committed_only,
            is_remote: log.is_remote(offset),
            shuns_torn: reader.shuns_torn,
            is_for_mirror: reader.is_mirror,
            settled_end,
            has_write_off: named.partition.written_off.is_some(),
            empty_batches: reader.empty_batches,
        });
    }
    Look::Nothing {
        partition,
        bounds,
        leader: named.partition.leader.filter(|&it| it == replica_id),
    }
}

fn is_in_readers_rack(view: &View, node: NodeId, reader: &Reader) -> bool {
    let rack = || view.cluster.broker(node)?.rack.as_deref();
    !reader.rack.is_empty() && rack() == Some(&reader.rack)
}

/// A follower in the consumer's rack, unless the leader is in that rack too (KIP-392). It must be one
/// that would serve the consumer, or the two would send it back and forth. No follower does while
/// the controllers are down.
fn nearer_broker(cx: &Context, leader: &Leader, reader: &Reader) -> Option<NodeId> {
    let is_near = |node: NodeId| is_in_readers_rack(cx.view, node, reader);
    if reader.rack.is_empty() || is_near(cx.view.config.id) || cx.is_controller_unreachable() {
        return None;
    }
    let serving = leader.peers().iter().filter(|peer| {
        peer.replica.state == ReplicaState::InSync
            && peer.progress().is_some_and(|progress| progress.adopted && progress.complete)
    });
    serving.map(|peer| peer.replica.node).find(|&node| is_near(node))
}

/// This broker's follower, if the consumer is a debugging replica, or if the follower is in sync.
/// As in Kafka, the consumer need not be in its rack: some clients stay with a former leader.
fn readable_follower<'a>(
    cx: &'a Context,
    named: Named,
    reader: &Reader,
) -> Option<(ReplicaId, &'a Log)> {
    let own = cx.view.config.id;
    let here = named.partition.replicas.iter().filter(|replica| replica.node == own);
    let replica = here.max_by_key(|replica| replica.state == ReplicaState::InSync)?;
    let local = &cx.replicas().get(replica.id)?.replica;
    let is_in_sync = replica.state == ReplicaState::InSync
        && local.follower().is_some_and(Follower::is_accepted)
        && !cx.is_controller_unreachable();
    // A leader that has heard of tiering first may have given it a start that is only that of the disks.
    let knows_start = local.log.earliest() <= named.partition.start.offset
        || local.log.tier().is_some()
        || !cx.view.config.settings.has_object_store;
    (is_in_sync && knows_start && reader.takes_followers || reader.is_debugging_replica)
        .then_some((replica.id, &local.log))
}
