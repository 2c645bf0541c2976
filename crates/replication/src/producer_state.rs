//! Producer state: the idempotent producers, transactions and leader epochs that a log's batches
//! imply. It covers Kafka's producer snapshots, transaction index and leader epoch cache.
//!
//! # Invariant
//!
//! The producer state is the result of applying every *committed* batch that was ever written, in
//! order. Committed batches are never truncated, so neither the state nor any saved form of it is
//! ever rolled back. It outlives the batches themselves, through retention, compaction, restarts
//! and moves.

mod archive;
mod bloom_filter;
mod epochs;
mod expired;
mod overtaken;
mod paged;
mod place;
mod producer;
mod producer_table;
mod rebuild;
mod transactions;
mod transfer;

use std::time::Duration;

use bytes::Bytes;
use hawser_format::{FeatureLevel, Format, Shape, Unreadable};
use hawser_model::{ClusterNow, Offset, ProducerId, Set, Timestamp};
use hawser_protocol::batch::BatchHeader;
use hawser_storage::SavedState;

pub use archive::Archive;
use archive::Index;
pub use epochs::Epochs;
use expired::Expired;
use overtaken::{Overtaken, OvertakenBatch};
pub use producer::{Finding, Producer, Verdict};
use producer_table::ProducerTable;
pub use rebuild::Rebuild;
use transactions::Aborted;
pub use transactions::{Transactions, abort_marker_in};
pub use transfer::{Incoming, Transfer};

/// A new full state is saved once the deltas exceed this multiple of the last one's size.
const DELTAS_PER_FULL: usize = 2;

/// How many times in one expiry period the producers are searched for expired ones.
const SWEEPS_PER_EXPIRY: u32 = 8;

/// The memory that one producer takes in the table.
pub const PRODUCER_MEMORY_BYTES: usize = 128;
/// The usual size of one encoded producer.
const USUAL_PRODUCER_BYTES: usize = 80;
/// The size of an encoded producer that has written a single batch.
const LEAST_PRODUCER_BYTES: usize = 32;
/// Looking at a producer takes about as long as encoding this many bytes of one.
const SEARCH_COST_BYTES: usize = 4;

#[derive(Debug, Default)]
pub struct ProducerState {
    pub epochs: Epochs,
    pub producers: ProducerTable,
    pub transactions: Transactions,
    pub(crate) archive: Archive,
    pub(crate) expired: Expired,
    pub(crate) overtaken: Overtaken,
    /// Whether the topic is known to keep its producers' timestamps. Otherwise a retry may need its
    /// original's log append time, which is then kept, although it makes the saved state longer.
    pub(crate) has_create_times: bool,
    /// A tiered log's start offset. The disk records only its own, later start, and the controllers may
    /// be restored from a backup.
    pub(crate) tiered_start: Offset,
    /// No producer that wrote at or after this offset has been dropped from `producers`.
    remembers_from: Offset,
    /// When the last batch was appended.
    pub(crate) log_time: Timestamp,
    /// The time as of which the last sweep expired producers.
    swept_at: Timestamp,
    /// The size in bytes of the last full save, and of that save together with its deltas. `None`
    /// if the next save must be a full one.
    saved_bytes: Option<(usize, usize)>,
}

/// One saved part: a full state, or a delta. In a delta, the producers, `aborted` and `overtaken`
/// add to what came before.
type SavedPart = (Saved, Vec<Producer>);

struct Saved {
    epochs: Epochs,
    open: Vec<(ProducerId, Offset)>,
    aborted: Vec<Aborted>,
    /// Present only in a full state, or its last piece, since every expiry is followed by a full
    /// save.
    expired: Option<Expired>,
    overtaken: Vec<OvertakenBatch>,
    remembers_from: Offset,
    /// These two go with `expired`, and are empty wherever that is absent.
    archive: Vec<Bytes>,
    index: Index,
    /// See [`Transactions::listed_from`].
    listed_from: Offset,
    tiered_start: Offset,
}

hawser_format::schema! {
    struct Saved {
        0 epochs: Epochs, 1 open: Vec<(ProducerId, Offset)>, 2 aborted: Vec<Aborted>,
        3 expired: Option<Expired>, 4 overtaken: Vec<OvertakenBatch>, 5 remembers_from: Offset,
        6 archive: Vec<Bytes> [optional], 7 listed_from: Offset [optional],
        12 index: Index [optional], 13 tiered_start: Offset [optional],
    }
}

impl ProducerState {
    /// The format of a full state, and of a delta.
    pub const PART_SHAPE: Shape = SavedPart::SHAPE;

    /// An empty state for a log whose producer state is lost. Any producer may have written before
    /// `committed`.
    pub fn with_unknown_history(committed: Offset) -> Self {
        Self { expired: Expired::Unknown, remembers_from: committed, ..Self::default() }
    }

    pub fn apply(&mut self, batch: &BatchHeader) {
        self.log_time = batch.appended_at;
        self.epochs.apply(batch);
        if let Some((base, fingerprint)) =
            self.producers.apply(batch, &self.expired, !self.has_create_times)
            && self.epochs.began_after(base)
        {
            let overtaken = OvertakenBatch { base, fingerprint, by: batch.base };
            self.overtaken.add(overtaken, self.producers.count());
        }
        self.transactions.apply(batch);
    }

    pub fn is_sweep_due(&self, expiry: Duration, now: ClusterNow) -> bool {
        self.known_until(now).distance(self.swept_at) > expiry / SWEEPS_PER_EXPIRY
    }

    /// The time up to which producers are known to have been idle. This replica may be lagging, so
    /// it is no later than its last batch. That batch's append time may be ahead of the true time,
    /// so it is also no later than the earliest that the cluster time can be.
    fn known_until(&self, now: ClusterNow) -> Timestamp {
        self.log_time.min(now.earliest)
    }

    /// The CPU cost of going through all producers, as the bytes that could be encoded in that
    /// time.
    pub fn search_cost(&self) -> usize {
        self.producers.count() * SEARCH_COST_BYTES
    }

    /// About how much memory the producers take, in bytes.
    pub fn memory_bytes(&self) -> usize {
        self.table_bytes() + self.archive.memory_bytes()
    }

    /// The part of that which is not the archive's.
    pub fn table_bytes(&self) -> usize {
        self.producers.count() * PRODUCER_MEMORY_BYTES
    }

    /// A producer has expired once it has not written for `expiry`, unless it has a transaction
    /// open. It may still come back with a retry. So they are archived, whenever they fill a page of
    /// `page` producers.
    /// Returns the numbers and bodies of the new pages, which must be saved.
    pub fn sweep(
        &mut self,
        expiry: Duration,
        page: usize,
        now: ClusterNow,
        committed: Offset,
    ) -> Vec<(u32, Bytes)> {
        self.swept_at = self.known_until(now);
        let mut expired = self.outside_transactions(|producer| {
            let last_seen = self.producers.last_seen(producer);
            (self.swept_at - last_seen).min(now.age_of(last_seen)) > expiry
        });
        expired.truncate(expired.len() / page * page);
        self.archive(&expired, page, committed)
    }

    /// Archives the half of the producers that has been silent longest, whether or not they have
    /// expired. Returns the new pages, as [`Self::sweep`] does.
    pub fn archive_idle_half(&mut self, page: usize, committed: Offset) -> Vec<(u32, Bytes)> {
        let mut idle = self.outside_transactions(|_| true);
        let half = idle.len() / 2;
        if half > 0 {
            idle.select_nth_unstable_by_key(half, |it| (it.last_seen, it.id));
        }
        self.archive(&idle[..half], page, committed)
    }

    fn outside_transactions(&self, is_wanted: impl Fn(&Producer) -> bool) -> Vec<Producer> {
        let wanted = self.producers.all().filter(|it| is_wanted(it));
        wanted.filter(|it| self.transactions.open_since(it.id).is_none()).copied().collect()
    }

    fn archive(&mut self, all: &[Producer], page: usize, committed: Offset) -> Vec<(u32, Bytes)> {
        self.remove(all, committed);
        all.iter().for_each(|producer| self.expired.supersede(producer.id));
        all.chunks(page).map(|producers| self.archive.add(producers.into())).collect()
    }

    fn remove(&mut self, producers: &[Producer], committed: Offset) {
        let ids: Set<_> = producers.iter().map(|producer| producer.id).collect();
        if self.producers.remove_where(|producer| ids.contains(&producer.id)) {
            self.remembers_from = committed;
            self.forget_saves();
        }
    }

    pub fn trim(&mut self, start: Offset) {
        self.epochs.trim(start);
        self.transactions.trim(start);
    }

    /// Encodes what has changed since the last save, which was at offset `since`, or the whole
    /// state once the deltas have outgrown it. So the cost of saving is proportional to the
    /// changes.
    pub fn save(&mut self, since: Offset) -> SavedState {
        let changed = self.producers.take_changed();
        let (aborted, overtaken) =
            (self.transactions.aborted_from(since), self.overtaken.since(since));
        let delta = self.encode(changed.iter().collect(), aborted, overtaken, None, Offset::ZERO);
        // Deltas that only add new producers repeat nothing, so a full state would be no shorter.
        let least = self.producers.count() * LEAST_PRODUCER_BYTES;
        if let Some((full, total)) = &mut self.saved_bytes
            && *total + delta.len() <= (1 + DELTAS_PER_FULL) * least.max(*full)
        {
            *total += delta.len();
            return SavedState::Delta(delta);
        }
        let full = self.snapshot();
        self.saved_bytes = Some((full.len(), full.len()));
        SavedState::Full(full)
    }

    /// Makes the next save a full one.
    pub fn forget_saves(&mut self) {
        self.saved_bytes = None;
    }

    pub fn snapshot(&self) -> Bytes {
        let all = self.producers.all().collect();
        let aborted = self.transactions.aborted_from(Offset::ZERO);
        let overtaken = self.overtaken.since(Offset::ZERO);
        self.encode(all, aborted, overtaken, Some(&self.expired), Offset::ZERO)
    }

    /// Its reader knows the aborted transactions before `known_until` by itself.
    fn encode(
        &self,
        producers: Vec<&Producer>,
        aborted: &[Aborted],
        overtaken: Vec<OvertakenBatch>,
        expired: Option<&Expired>,
        known_until: Offset,
    ) -> Bytes {
        let size = producers.len() * USUAL_PRODUCER_BYTES;
        let listed_from = Some(self.transactions.listed_from()).filter(|it| *it > known_until);
        let (archive, index) = expired.map(|_| self.archive.to_saved()).unwrap_or_default();
        let saved = Saved {
            epochs: self.epochs.clone(),
            open: self.transactions.open().collect(),
            aborted: aborted.to_vec(),
            expired: expired.cloned(),
            overtaken,
            remembers_from: self.remembers_from,
            archive,
            index,
            listed_from: listed_from.unwrap_or_default(),
            tiered_start: self.tiered_start,
        };
        hawser_format::encode_with(FeatureLevel::OLDEST, size, |part| {
            part.begin_array(2);
            saved.write(part);
            part.list(producers.into_iter());
        })
    }

    /// Decodes a full state and the deltas after it. Returns `None` if the parts are the pieces of
    /// a jump that was never finished.
    pub fn restore(parts: &[Bytes]) -> Result<Option<Self>, Unreadable> {
        let mut producer_state = Self::default();
        let mut is_whole = parts.is_empty();
        for part in parts {
            is_whole |= producer_state.absorb(part, ProducerTable::restore)?;
        }
        let total = parts.iter().map(Bytes::len).sum();
        producer_state.saved_bytes = parts.first().map(|full| (full.len(), total));
        Ok(is_whole.then_some(producer_state))
    }

    /// Applies one saved part. Returns whether it completes a full state.
    fn absorb(
        &mut self,
        part: &[u8],
        put: fn(&mut ProducerTable, Producer),
    ) -> Result<bool, Unreadable> {
        let (saved, producers): SavedPart = hawser_format::decode(part)?;
        self.epochs = saved.epochs;
        self.tiered_start = self.tiered_start.max(saved.tiered_start);
        producers.into_iter().for_each(|producer| put(&mut self.producers, producer));
        self.transactions.restore(saved.open, saved.aborted, saved.listed_from);
        let is_whole = saved.expired.is_some();
        if let Some(expired) = saved.expired {
            self.expired = expired;
            self.archive = Archive::restore(saved.archive, saved.index);
        }
        for batch in saved.overtaken {
            self.overtaken.add(batch, self.producers.count());
        }
        self.remembers_from = self.remembers_from.max(saved.remembers_from);
        Ok(is_whole)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_saved_format_has_not_changed() {
        hawser_golden::check::<SavedPart>("producer-state");
    }

    #[test]
    fn a_state_of_a_later_feature_level_is_refused_and_not_taken_for_lost() {
        let later = FeatureLevel::new(FeatureLevel::NEWEST.get() + 1);
        let part = hawser_format::encode(&(), later);
        assert_eq!(ProducerState::restore(&[part]).err(), Some(Unreadable::Level(later)));
    }
}
