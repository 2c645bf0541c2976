//! Tells which committed transactions a forced promotion must leave in doubt, from the markers around each
//! partition's [`Cut`].
//!
//! A producer's transactions follow each other. So all up to its last one with a marker before a cut are whole, and
//! all later ones are in doubt. That last one is too if it may be open somewhere, since the promotion aborts it there.
//!
//! # Invariant
//!
//! A transaction that is not listed has all its batches and markers in the copies. One that is listed is listed in every
//! partition that has its marker, if markers name their transactions. Kafka's do not before transactions v2, so there
//! the line is drawn at a pause between their timestamps.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;

use hawser_model::metadata::Cut;
use hawser_model::{Offset, ProducerEpoch, ProducerId, Timestamp};
use hawser_protocol::batch::{BatchHeader, Kind, Outcome, Stamp};
use serde::{Deserialize, Serialize};

/// A producer's further transactions in a partition count as one.
const MOST_TOLD_APART: usize = 256;
/// Beyond this many in a partition, each producer's are listed as one.
const MOST_LISTED_SINGLY: usize = 64;
/// Markers whose timestamps are so many milliseconds apart are taken to be of two transactions.
const CLEAR_PAUSE_MS: i64 = 1000;

/// What one partition has of each producer, from its [`Cut::from`] on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endings(Vec<(ProducerId, Own)>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Own {
    markers: Vec<Marker>,
    /// The batches after its last marker, and the epoch of the last.
    open: Option<(Range<Offset>, i64)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Marker {
    place: Place,
    /// `None` unless a coordinator wrote it.
    name: Option<Name>,
    /// The batches that it commits.
    commits: Option<Range<Offset>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Name {
    /// Only Hawser's have one.
    serial: i64,
    epoch: i64,
    /// Whether that is later than its batches', as in transactions v2.
    is_bumped: bool,
    time_ms: i64,
}

/// Where a marker lies in its partition's [`Cut`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Place {
    Settled,
    Ended,
    Beyond,
}

/// Goes through one partition.
pub struct Search {
    cut: Cut,
    producers: BTreeMap<ProducerId, Own>,
}

impl Search {
    pub fn new(cut: Cut) -> Self {
        Self { cut, producers: BTreeMap::new() }
    }

    pub fn take(&mut self, header: &BatchHeader) {
        let Some(Stamp { id, epoch, .. }) = header.contents.producer else { return };
        let (is_operators, epoch) = (epoch == ProducerEpoch::LAST, i64::from(epoch.to_wire()));
        let (outcome, serial) = match header.contents.kind {
            Kind::Plain => return,
            Kind::Marker { .. } if id == ProducerId::ALL_COPIED => {
                return self.producers.values_mut().for_each(|it| it.open = None);
            }
            Kind::Marker { outcome, serial } => (outcome, i64::from(serial.get())),
            Kind::Transactional => {
                let open = &mut self.producers.entry(id).or_default().open;
                let start = open.as_ref().map_or(header.base, |it| it.0.start);
                return *open = Some((start..header.end(), epoch));
            }
        };
        let Own { markers, open } = self.producers.entry(id).or_default();
        let (batches, written_in) = open.take().unzip();
        let time = header.contents.max_timestamp;
        let is_bumped = written_in.is_some_and(|it| it < epoch);
        // A substitute has no timestamp.
        let name = (!is_operators && time >= Timestamp::default()).then(|| Name {
            serial,
            epoch,
            is_bumped,
            time_ms: time.get(),
        });
        let place = match header.base {
            at if at < self.cut.settled => Place::Settled,
            at if at < self.cut.ended => Place::Ended,
            _ => Place::Beyond,
        };
        let commits = batches.filter(|_| outcome == Outcome::Commit);
        if place == Place::Settled {
            markers.clear();
        }
        let furthest = markers.len().checked_sub(MOST_TOLD_APART).map(|it| markers[it].place);
        match markers.last_mut().filter(|_| furthest == Some(Place::Beyond)) {
            Some(last) => {
                last.commits = last.commits.take().into_iter().chain(commits).reduce(join)
            }
            None => markers.push(Marker { place, name, commits }),
        }
    }

    pub fn finish(self) -> Endings {
        Endings(self.producers.into_iter().collect())
    }
}

fn join(earlier: Range<Offset>, later: Range<Offset>) -> Range<Offset> {
    earlier.start..later.end
}

/// The transactions in doubt in each of a mirror's partitions, given the endings of all.
pub fn in_doubt(partitions: &[Endings]) -> Vec<Vec<(ProducerId, Range<Offset>)>> {
    let mut producers = BTreeMap::<_, Vec<_>>::new();
    for (producer, own) in partitions.iter().flat_map(|it| &it.0) {
        producers.entry(*producer).or_default().push(own);
    }
    let lines =
        BTreeMap::from_iter(producers.into_iter().map(|(id, parts)| (id, Line::of(id, &parts))));
    let list = |Endings(producers): &Endings| {
        let doubted = Vec::from_iter(producers.iter().map(|(id, own)| {
            let doubted = own.markers.iter().filter(|it| lines[id].is_passed_by(it));
            (*id, Vec::from_iter(doubted.filter_map(|it| it.commits.clone())))
        }));
        let joins = doubted.iter().map(|it| it.1.len()).sum::<usize>() > MOST_LISTED_SINGLY;
        let listed = doubted.into_iter().flat_map(|(id, all)| {
            let all = if joins { Vec::from_iter(all.into_iter().reduce(join)) } else { all };
            all.into_iter().map(move |it| (id, it))
        });
        listed.collect()
    };
    partitions.iter().map(list).collect()
}

/// Where one producer's transactions begin to be in doubt.
struct Line {
    order: Order,
    /// The rank of the first.
    first: i64,
}

/// What puts a producer's markers in the order of their transactions.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Order {
    Serial,
    Epoch,
    Time,
}

impl Order {
    fn rank(self, marker: &Marker) -> Option<i64> {
        marker.name.map(|it| match self {
            Self::Serial => it.serial,
            Self::Epoch => it.epoch,
            Self::Time => it.time_ms,
        })
    }
}

impl Line {
    fn of(producer: ProducerId, parts: &[&Own]) -> Self {
        let markers = || parts.iter().flat_map(|it| &it.markers);
        let mut commits = markers().filter(|it| it.commits.is_some()).filter_map(|it| it.name);
        let order = match () {
            _ if producer.is_bound() => Order::Serial,
            _ if commits.all(|it| it.is_bumped) => Order::Epoch,
            _ => Order::Time,
        };
        let ranks =
            |place| markers().filter(move |it| it.place == place).filter_map(|it| order.rank(it));
        let settled = ranks(Place::Settled).max();
        let last_whole = ranks(Place::Ended).max().max(settled);
        let lacks_it = |own: &&Own| {
            own.open.is_some() && own.markers.iter().all(|it| order.rank(it) < last_whole)
        };
        let may_be_open = last_whole.filter(|_| last_whole > settled && parts.iter().any(lacks_it));
        let first = match order {
            Order::Serial | Order::Epoch => {
                may_be_open.or(last_whole.map(|it| it + 1)).unwrap_or(i64::MIN)
            }
            Order::Time => match ranks(Place::Beyond).chain(may_be_open).min() {
                Some(first) => {
                    last_pause(settled, ranks(Place::Ended).filter(|&it| it < first).chain([first]))
                }
                None => i64::MAX,
            },
        };
        Self { order, first }
    }

    fn is_passed_by(&self, marker: &Marker) -> bool {
        match (marker.place, self.order.rank(marker)) {
            (Place::Settled, _) => false,
            (_, Some(rank)) => rank >= self.first,
            (place, None) => place == Place::Beyond,
        }
    }
}

/// The time that ends the last clear pause among these, or else the longest. All must be in doubt from there on.
fn last_pause(settled: Option<i64>, times: impl Iterator<Item = i64>) -> i64 {
    let mut times = Vec::from_iter(times);
    times.sort_unstable();
    let before = [settled.unwrap_or(i64::MIN)].into_iter().chain(times.iter().copied());
    let pauses =
        before.zip(&times).map(|(before, &it)| (it.saturating_sub(before).min(CLEAR_PAUSE_MS), it));
    pauses.max().expect("there is one time at least").1
}
