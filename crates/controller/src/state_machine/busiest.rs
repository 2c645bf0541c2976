//! Adds up the partitions' traffic by broker, and names the busiest.

use std::cmp::Reverse;

use hawser_model::{Map, TopicId};
use hawser_protocol::peer::admin::{BrokerLoad, Place};
use hawser_protocol::peer::control::Traffic;
use hawser_protocol::peer::status_query::{Busiest, PartitionLoad};

use super::index::place;
use super::pending::PendingImage;
use super::placement::usable_brokers;
use super::repair::places_of;
use super::traffic::Meters;

/// So many partitions are named for their bytes, and so many of the others for their batches.
const MOST_NAMED: usize = 100;
/// A partition is too hot if it has this much of a broker's share of the bytes, and this many a second.
const HOT_PERCENT: u64 = 115;
const LEAST_HOT_BYTES: u64 = 1 << 20;

/// Each disk's part of its broker's load.
#[derive(Default)]
pub struct LoadTally(Map<Place, BrokerLoad>);

impl LoadTally {
    /// The first place is the leader's. What followers serve is taken to be divided evenly among them.
    pub fn add(
        &mut self,
        places: impl ExactSizeIterator<Item = Place>,
        traffic: Traffic,
        bytes: u64,
    ) {
        let followers = places.len() as u64 - 1;
        for (slot, place) in places.enumerate() {
            let load = self.0.entry(place).or_default();
            if slot == 0 {
                load.leaders += 1;
                load.batches += traffic.batches;
                load.bytes_in += traffic.bytes_in;
                load.bytes_out += traffic.bytes_out;
            } else {
                load.bytes_out += traffic.followers_bytes_out / followers;
            }
            load.replicas += 1;
            load.log_bytes += bytes;
            load.written += traffic.bytes_in;
        }
    }

    /// One for each registered broker, by id.
    pub fn of_brokers(&self, pending: &PendingImage) -> impl Iterator<Item = BrokerLoad> {
        pending.cluster().brokers().map(|it| {
            let disks = places_of(it).filter_map(|place| self.0.get(&place));
            disks.fold(BrokerLoad { broker: it.id, ..BrokerLoad::default() }, |sum, disk| {
                BrokerLoad {
                    broker: sum.broker,
                    leaders: sum.leaders + disk.leaders,
                    replicas: sum.replicas + disk.replicas,
                    log_bytes: sum.log_bytes + disk.log_bytes,
                    batches: sum.batches + disk.batches,
                    bytes_in: sum.bytes_in + disk.bytes_in,
                    bytes_out: sum.bytes_out + disk.bytes_out,
                    written: sum.written + disk.written,
                    busiest_disk: sum.busiest_disk.max(disk.written),
                }
            })
        })
    }
}

/// The most bytes a second that a partition's leader can take and serve, of `all`, in a balanced cluster.
pub fn too_hot_above(pending: &PendingImage, all: u64) -> u64 {
    (all * HOT_PERCENT / 100 / usable_brokers(pending).len().max(1) as u64).max(LEAST_HOT_BYTES)
}

/// Looks only at the partitions that have traffic. With a `topic`, only at its own.
pub fn busiest(pending: &PendingImage, meters: &Meters, topic: Option<&str>) -> Busiest {
    let (cluster, index) = (pending.cluster(), pending.index());
    let only: Option<Option<TopicId>> = topic.map(|name| cluster.topic_named(name).map(|it| it.id));
    let (mut tally, mut busy, mut all_led) = (LoadTally::default(), Vec::new(), 0);
    for (id, traffic) in meters.all_recent(..) {
        all_led += traffic.bytes_in + traffic.bytes_out;
        if traffic != Traffic::default()
            && only.is_none_or(|it| it == Some(id.topic))
            && let Some(partition) = cluster.partition(id)
        {
            let replicas = &partition.replicas;
            let leader =
                replicas.iter().position(|it| Some(it.id) == partition.leader).unwrap_or(0);
            let swapped = |it| {
                if it == 0 {
                    leader
                } else if it == leader {
                    0
                } else {
                    it
                }
            };
            let places = (0..replicas.len()).map(|it| place(&replicas[swapped(it)]));
            tally.add(places, traffic, 0);
            busy.push((id, traffic));
        }
    }
    let by_bytes = |&(id, it): &(_, Traffic)| {
        (Reverse(it.bytes_in + it.bytes_out + it.followers_bytes_out), id)
    };
    if busy.len() > 2 * MOST_NAMED {
        busy.select_nth_unstable_by_key(MOST_NAMED, by_bytes);
        busy[MOST_NAMED..]
            .select_nth_unstable_by_key(MOST_NAMED, |&(id, it)| (Reverse(it.batches), id));
        busy.truncate(2 * MOST_NAMED);
    }
    busy.sort_by_key(by_bytes);
    let limit = too_hot_above(pending, all_led);
    let partitions = busy.into_iter().map(|(id, it)| PartitionLoad {
        topic: pending.topic_name(id).to_owned(),
        partition: id.index,
        leader: pending.partition(id).leading_replica().map(|it| it.node),
        batches: it.batches,
        bytes_in: it.bytes_in,
        bytes_out: it.bytes_out + it.followers_bytes_out,
        is_too_hot: it.bytes_in + it.bytes_out > limit,
    });
    let brokers = tally.of_brokers(pending).map(|load| {
        let disks = || index.places_of(load.broker).map(|it| index.disk(it));
        BrokerLoad {
            leaders: index.broker(load.broker).leaders,
            replicas: disks().map(|it| it.partitions.len() as u32).sum(),
            log_bytes: disks().map(|it| it.bytes).sum(),
            ..load
        }
    });
    Busiest { brokers: brokers.collect(), partitions: partitions.collect() }
}
