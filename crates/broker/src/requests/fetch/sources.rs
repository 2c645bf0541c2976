//! Chooses where each partition's part of a Fetch response comes from, and divides the size limit.
//!
//! Only a disk knows how many bytes a range of offsets has. So each disk gets a part of the limit for
//! all its partitions together, and serves as many of them as fit.
//!
//! # Invariant
//!
//! Of the partitions that cannot be served from memory at once, a fetch in a session examines at most
//! [`MOST_WAITING`], however many there are. Those that it does not serve come first in the next.

use std::collections::BTreeMap;

use hawser_model::ReplicaId;
use hawser_protocol::batch::Batch;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::fetch::{Bounds, Fetched, PartitionResult, Refusal};

use super::empty;
use super::look::{Look, Records, look_at_each};
use super::memory::{Grant, Memory};
use super::partitions::{Place, Wanted};
use super::rows::fetched;
use super::session::{Fetches, Open};
use crate::event::DiskSlot;
use crate::requests::context::Context;
use crate::waiter::SessionKey;

/// The memory for all responses that wait for disks.
pub const READING_BYTES: usize = 256 << 20;
/// A fetch may always read this much of one partition. A disk does only a few such reads at a time.
const UNCHARGED_READ_BYTES: usize = 1 << 20;
/// Bounds the work on partitions that may turn out not to fit, to about a millisecond.
const MOST_WAITING: usize = 1000;

/// What one partition's part of the response waits for.
pub enum Wait {
    Disk(Records, Share, DiskSlot),
    Remote(Records, Share),
    /// Its result is sent only if this replica is confirmed as the leader.
    Confirmation(ReplicaId),
}

/// Where the records of a partition come from.
enum Source {
    Memory(Vec<Batch>),
    Disk(Share, DiskSlot),
    Remote(Share),
}

/// The most that one partition may return.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    pub bytes: usize,
    pub is_first: bool,
}

pub struct Chosen {
    pub rows: Vec<PartitionResult>,
    /// With the place of the row that waits.
    pub waits: Vec<(usize, Wait)>,
    pub disks: BTreeMap<DiskSlot, DiskShare>,
    /// The size of the batches that come from memory.
    pub memory_bytes: usize,
    pub grant: Grant,
    max_bytes: usize,
    /// The part of the size limit that has been given out.
    given_bytes: usize,
    /// How much of that is for reads from the object store. They may bring nothing for as long as it is away, so
    /// the other partitions share the whole limit too, and the response is cut to size.
    remote_bytes: usize,
    first_served: Option<Place>,
    /// How many partitions with records are to be read from disk, or have had no room.
    waiting: usize,
    is_out_of_memory: bool,
}

#[derive(Default)]
pub struct DiskShare {
    pub granted_bytes: usize,
    /// What its partitions could return, beyond that.
    further_bytes: usize,
}

/// Examines the partitions that may have changed, or all of them in a full fetch, and records in the
/// session which offsets the client will have been told.
pub fn choose(
    cx: &Context,
    fetches: &mut Fetches,
    key: SessionKey,
    open: &Open,
    in_doubt: bool,
) -> Chosen {
    fetches.session(key).review(cx.view.cluster.position, open.reader.rack.is_empty() && !in_doubt);
    let (session, memory) = fetches.with_reading_memory(key);
    let (partitions, at_all) = (&session.partitions, open.is_full || in_doubt);
    let count = if at_all { partitions.count() } else { partitions.due_count().min(MOST_WAITING) };
    let mut chosen = Chosen::new(session.new_grant(), open.max_bytes);
    chosen.rows.reserve(count);
    let mut examined = Vec::with_capacity(partitions.due_count().min(count));

    let listed = open.is_full.then(|| partitions.listed()).into_iter().flatten();
    let all = (at_all && !open.is_full).then(|| partitions.all()).into_iter().flatten();
    let in_order =
        listed.chain(all).chain((!at_all).then(|| partitions.due()).into_iter().flatten());
    let unknown = in_order.clone().filter(|(place, _)| partitions.idle_at(*place).is_none());
    let mut looks = look_at_each(cx, unknown, &open.reader);
    for (place, wanted) in in_order {
        if let Some(bounds) = partitions.idle_at(place) {
            chosen.add(wanted, nothing(bounds), None);
            continue;
        }
        let (.., look) = looks.next().expect("it has the same partitions");
        let (seen, told) = (look.seen(wanted), look.bounds());
        examined.push((place, told, seen));
        let is_news = open.is_full || partitions.told(place) != told;
        match look {
            Look::Records(records) => match chosen.share_out(cx, memory, place, wanted, &records) {
                Some(source) => chosen.add_records(cx, wanted, records, source),
                None if is_news => chosen.add(wanted, nothing(records.bounds), None),
                None => {}
            },
            Look::Now(result) => chosen.add(wanted, result, None),
            Look::NotYet(_) => chosen.add(wanted, Err(ErrorCode::NotLeaderOrFollower.into()), None),
            Look::PastTheEnd(leader) => {
                let refusal = ErrorCode::OffsetOutOfRange.into();
                chosen.add(wanted, Err(refusal), Some(Wait::Confirmation(leader)))
            }
            Look::Nothing { bounds, leader: Some(leader), .. } if in_doubt => {
                chosen.add(wanted, nothing(bounds), Some(Wait::Confirmation(leader)))
            }
            Look::Nothing { bounds, .. } if is_news => chosen.add(wanted, nothing(bounds), None),
            Look::Nothing { .. } => {}
        }
        if chosen.waiting >= MOST_WAITING && !at_all {
            break;
        }
    }
    drop(looks);
    chosen.give_rest_to_disks(memory);

    let partitions = &mut fetches.session(key).partitions;
    examined.iter().for_each(|&(place, told, _)| partitions.tell(place, told));
    chosen.first_served.into_iter().for_each(|place| partitions.send_to_back(place));
    let seen =
        examined.into_iter().filter_map(|(place, _, seen)| seen.map(|it| (place, it.0, it.1)));
    fetches.watch(key, seen);
    chosen
}

fn nothing(bounds: Bounds) -> Result<Fetched, Refusal> {
    Ok(Fetched { bounds, ..Fetched::default() })
}

impl Chosen {
    fn new(grant: Grant, max_bytes: usize) -> Self {
        Self {
            rows: Vec::new(),
            waits: Vec::new(),
            disks: BTreeMap::new(),
            memory_bytes: 0,
            grant,
            max_bytes,
            given_bytes: 0,
            remote_bytes: 0,
            first_served: None,
            waiting: 0,
            is_out_of_memory: false,
        }
    }

    #[inline]
    fn add(&mut self, wanted: &Wanted, result: Result<Fetched, Refusal>, wait: Option<Wait>) {
        if let Some(wait) = wait {
            self.waits.push((self.rows.len(), wait));
        }
        self.rows.push(PartitionResult {
            topic: wanted.topic.clone(),
            index: wanted.index,
            result,
        });
    }

    fn add_records(&mut self, cx: &Context, wanted: &Wanted, records: Records, source: Source) {
        let wait = match source {
            Source::Memory(batches) => {
                let end = batches.last().map(|last| last.header.end());
                assert!(
                    end <= Some(records.bounds.high_watermark),
                    "only committed records are served"
                );
                return self.add(wanted, Ok(fetched(cx, &records, batches)), None);
            }
            Source::Disk(share, disk) => Wait::Disk(records, share, disk),
            Source::Remote(share) => Wait::Remote(records, share),
        };
        // This stands unless the read succeeds.
        self.add(wanted, Err(ErrorCode::KafkaStorageError.into()), Some(wait));
    }

    /// `None` if the response has no room for these records.
    fn share_out(
        &mut self,
        cx: &Context,
        memory: &mut Memory,
        place: Place,
        wanted: &Wanted,
        records: &Records,
    ) -> Option<Source> {
        let is_first = self.first_served.is_none();
        let unsure_bytes = if records.is_remote { 0 } else { self.remote_bytes };
        let rest = self.max_bytes.saturating_sub(self.given_bytes - unsure_bytes);
        let share = Share { bytes: rest.min(wanted.max_bytes), is_first };
        let hosted = cx.replicas().get(records.replica_id).expect("it has just been examined");
        let source = match hosted.replica.log.in_memory(records.range.clone()) {
            _ if self.is_out_of_memory => None,
            _ if records.is_remote && self.waiting >= MOST_WAITING => None,
            _ if records.is_remote => {
                let share = self.take_share(memory, share);
                self.remote_bytes += share.map_or(0, |it| it.bytes);
                share.map(Source::Remote)
            }
            Some(_) if share.bytes == 0 && !is_first => None,
            Some(found) => {
                let batches = share.of(empty::sift_tail(cx, records, found, share.bytes));
                let bytes = batches.iter().map(Batch::size).sum();
                let fits = self.give(memory, bytes, self.grant.bytes() > 0);
                self.memory_bytes += if fits { bytes } else { 0 };
                fits.then_some(Source::Memory(batches))
            }
            None if self.waiting >= MOST_WAITING && !is_first => None,
            None => {
                let share = self.share_of_disk(memory, hosted.slot, share, wanted.max_bytes);
                share.map(|share| Source::Disk(share, hosted.slot))
            }
        };
        let is_served = matches!(&source, Some(Source::Memory(batches)) if !batches.is_empty());
        if is_served || matches!(source, Some(Source::Disk(..) | Source::Remote(..))) {
            self.first_served.get_or_insert(place);
        }
        self.waiting += usize::from(!is_served);
        source
    }

    /// A disk's first partition takes its share of the size limit. The others join in that.
    fn share_of_disk(
        &mut self,
        memory: &mut Memory,
        slot: DiskSlot,
        share: Share,
        max_bytes: usize,
    ) -> Option<Share> {
        if let Some(disk) = self.disks.get_mut(&slot) {
            let bytes = max_bytes.min(self.max_bytes);
            disk.further_bytes += bytes;
            return (bytes > 0).then_some(Share { bytes, is_first: false });
        }
        let share = self.take_share(memory, share)?;
        self.disks.entry(slot).or_default().granted_bytes = share.bytes;
        Some(share)
    }

    /// Sets a part of the size limit aside for a read.
    fn take_share(&mut self, memory: &mut Memory, mut share: Share) -> Option<Share> {
        if share.bytes == 0 && !share.is_first {
            return None;
        } else if !self.give(memory, share.bytes.max(1), true) {
            share = Some(share).filter(|it| it.is_first)?;
            share.bytes = share.bytes.min(UNCHARGED_READ_BYTES);
        }
        Some(share)
    }

    /// Takes a part of the size limit. False if the response must wait, and has no memory for that.
    fn give(&mut self, memory: &mut Memory, bytes: usize, must_wait: bool) -> bool {
        self.given_bytes += bytes;
        self.is_out_of_memory |=
            must_wait && !memory.resize(&mut self.grant, self.given_bytes, READING_BYTES);
        !self.is_out_of_memory
    }

    /// Each disk gets a part of what is left that goes by what its partitions could return.
    fn give_rest_to_disks(&mut self, memory: &mut Memory) {
        let further_bytes: usize = self.disks.values().map(|disk| disk.further_bytes).sum();
        let most = self.max_bytes.saturating_sub(self.given_bytes).min(further_bytes);
        let mut halves =
            std::iter::successors(Some(most), |it| Some(it / 2)).take_while(|&it| it > 0);
        let fits =
            |rest: &usize| memory.resize(&mut self.grant, self.given_bytes + rest, READING_BYTES);
        if !self.is_out_of_memory
            && let Some(rest) = halves.find(fits)
        {
            for disk in self.disks.values_mut() {
                disk.granted_bytes += rest * disk.further_bytes / further_bytes;
            }
        }
    }
}

impl Share {
    pub fn of(self, mut batches: Vec<Batch>) -> Vec<Batch> {
        if !self.is_first && batches.first().is_some_and(|first| first.size() > self.bytes) {
            batches.clear();
        }
        batches
    }
}
