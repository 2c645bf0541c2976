//! Reads the cluster into a [`Layout`], a slice of partitions at a time, and then has it planned.
//!
//! The cluster may change between two slices. So whoever carries out the plan checks each change again.

use std::collections::BTreeMap;

use hawser_model::metadata::Partition;
use hawser_model::{Map, PartitionId, TopicId};
use hawser_protocol::peer::admin::Place;

use super::bins::{Level, Load};
use super::goal::Tolerance;
use super::layout::{self, Broker, Disk, Layout, Replica, Topic};
use super::planner::Planner;
use crate::state_machine::anchors::Anchor;
use crate::state_machine::index::place;
use crate::state_machine::pending::PendingImage;
use crate::state_machine::placement::{number_racks, peer_limit};
use crate::state_machine::repair::places_of;
use crate::state_machine::traffic::Meters;

/// In the planner's unit of work. It takes about 5 ms.
const WORK_PER_SLICE: u64 = 500_000;
const WORK_PER_PARTITION: u64 = 125;
const PARTITIONS_PER_SLICE: usize = (WORK_PER_SLICE / WORK_PER_PARTITION) as usize;

/// A plan in the making.
pub enum Planning {
    Reading(Box<Survey>),
    /// `None` once it has been handed over.
    Searching(Option<Box<Planner>>),
}

pub struct Survey {
    is_asked: bool,
    layout: Layout,
    disks: Map<Place, usize>,
    /// The partitions that have yet to be read.
    unread: BTreeMap<TopicId, u32>,
    totals: [Load; 3],
    /// How many partitions are in the bins, once those are made.
    entered: Option<usize>,
}

impl Planning {
    /// An operator is given a closer balance, and by the traffic of the last minute.
    pub fn begin(pending: &PendingImage, is_asked: bool) -> Self {
        Self::Reading(Box::new(Survey::new(pending, is_asked)))
    }

    /// Does one slice of the work, and returns the planner once it has made its plan.
    pub fn advance(&mut self, pending: &PendingImage, meters: &mut Meters) -> Option<Box<Planner>> {
        if let Self::Reading(survey) = self {
            if !survey.advance(pending, meters) {
                return None;
            }
            let tolerance = if survey.is_asked { Tolerance::ASKED } else { Tolerance::UNASKED };
            let layout = std::mem::take(&mut survey.layout);
            *self = Self::Searching(Some(Box::new(Planner::new(layout, tolerance))));
        }
        let Self::Searching(planner) = self else { return None };
        planner.take_if(|it| it.advance(WORK_PER_SLICE))
    }
}

impl Survey {
    fn new(pending: &PendingImage, is_asked: bool) -> Self {
        let (mut layout, racks) = (Layout::default(), number_racks(pending));
        let leader_rack = pending.settings().leader_rack.as_ref();
        for (number, broker) in pending.cluster().brokers().enumerate() {
            let first = layout.disks.len();
            layout.disks.extend(places_of(broker).map(|it| disk(pending, it, number)));
            layout.brokers.push(Broker {
                rack: racks[&broker.id],
                is_in_leader_rack: leader_rack.is_some() && broker.rack.as_ref() == leader_rack,
                may_lead: !pending.lacks_token_keys(broker.id),
                is_limited: pending.is_limited(broker.id),
                disks: first..layout.disks.len(),
                peers: BTreeMap::new(),
            });
        }
        layout.peer_limit = peer_limit(pending.settings().copyset_peers, layout.brokers.len());
        layout.partitions.reserve(pending.index().partitions as usize);
        layout.replicas.reserve(pending.index().replicas);
        Self {
            is_asked,
            disks: layout.disks.iter().map(|it| it.place).zip(0..).collect(),
            layout,
            unread: pending.cluster().topics().map(|it| (it.id, 0)).collect(),
            totals: Default::default(),
            entered: None,
        }
    }

    /// True once the layout is complete.
    fn advance(&mut self, pending: &PendingImage, meters: &mut Meters) -> bool {
        for _ in 0..PARTITIONS_PER_SLICE {
            if let Some(mut first) = self.unread.first_entry() {
                let id = PartitionId { topic: *first.key(), index: *first.get() };
                *first.get_mut() += 1;
                match pending.cluster().partition(id) {
                    Some(partition) => self.read(pending, meters, id, partition),
                    None => _ = first.remove(),
                }
                continue;
            }
            let entered = self.entered.get_or_insert_with(|| {
                self.layout.make_bins(self.totals);
                0
            });
            if *entered == self.layout.partitions.len() {
                return true;
            }
            self.layout.enter(*entered);
            *entered += 1;
        }
        false
    }

    /// A partition is left out while it has a replica on a disk that no broker lists.
    fn read(
        &mut self,
        pending: &PendingImage,
        meters: &mut Meters,
        id: PartitionId,
        it: &Partition,
    ) {
        let (layout, moving) = (&mut self.layout, it.moving.as_deref());
        let (number, first) = (layout.partitions.len(), layout.replicas.len());
        let disk_of = |id| self.disks.get(&place(it.replica(id)?)).copied();
        let count = moving.map_or(it.replicas.len(), |it| it.target.len());
        let replica = |slot: usize| {
            let disk = disk_of(moving.map_or(it.replicas[slot].id, |it| it.target[slot]))?;
            let origin = moving.and_then(|it| disk_of(*it.original.get(slot)?)).unwrap_or(disk);
            Some(Replica { partition: number, disk, origin })
        };
        layout.replicas.extend((0..count).map_while(replica));
        if layout.replicas.len() < first + count {
            return layout.replicas.truncate(first);
        }
        if layout.partitions.last().is_none_or(|last| last.id.topic != id.topic) {
            layout.topics.push(Topic { partitions: 0, replicas: first..first });
        }
        let topic = layout.topics.last_mut().expect("one has been added");
        (topic.partitions, topic.replicas.end) = (topic.partitions + 1, first + count);
        let (lasting, anchor) = (meters.lasting(id), meters.anchors.of(pending.cluster(), id));
        let partition = layout::Partition {
            id,
            topic: layout.topics.len() - 1,
            replicas: first..first + count,
            leader: first,
            anchor,
            // The plan would take a leader that is not the preferred one for a follower.
            is_movable: is_movable(pending, id, it)
                && (anchor == Anchor::None || it.leader == Some(it.replicas[0].id))
                && layout.replicas[first..].iter().all(|it| layout.disks[it.disk].is_open),
            bytes: pending.index().size(id).bytes,
            traffic: if self.is_asked { meters.recent(id) } else { lasting },
            peak: meters.peak(id, lasting),
        };
        for (level, copies) in [(Level::Leaders, 1), (Level::Brokers, count), (Level::Disks, count)]
        {
            let sums = self.totals[level as usize].iter_mut().zip(partition.load(level));
            sums.for_each(|(sum, load)| *sum += load * copies as f64);
        }
        layout.partitions.push(partition);
    }
}

pub fn is_movable(pending: &PendingImage, id: PartitionId, partition: &Partition) -> bool {
    partition.moving.is_none()
        && partition.in_sync().count() == partition.replicas.len()
        && !pending.notes().is_pinned(id)
}

fn disk(pending: &PendingImage, place: Place, broker: usize) -> Disk {
    let (stays, space) = (!pending.notes().is_draining(place), pending.space(place));
    let is_open = stays && pending.is_fit(place) && pending.is_trusted(place);
    Disk {
        place,
        broker,
        is_open,
        has_share: is_open || stays && !pending.index().disk(place).partitions.is_empty(),
        used_bytes: space.map_or(0, |it| it.total_bytes.saturating_sub(it.free_bytes) as i64),
        total_bytes: space.map_or(0, |it| it.total_bytes),
        replicas: Vec::new(),
    }
}
