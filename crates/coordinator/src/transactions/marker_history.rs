//! The last marker that each partition has committed for one transactional id, so that a partition
//! which has lost it can be sent it again.
//!
//! # Invariant
//!
//! A transaction's writes and its marker follow these markers in every partition, so no marker ends
//! two transactions. What a partition is told does not change while a transaction is open there. A
//! transaction whose outcome is not known counts as aborted.

use std::collections::BTreeMap;

use hawser_model::{FeatureLevel, PartitionId, ProducerIdentity, TransactionSerial};
use hawser_protocol::batch::Outcome;
use hawser_protocol::peer::transaction::{EarlierMarker, Marker};

pub const SINCE: FeatureLevel = FeatureLevel::new(3);

/// How many partitions are remembered besides those of the latest transaction. As many more are if
/// they have had an abort, since to forget one casts doubt on all that are forgotten.
const MOST_EARLIER_PARTITIONS: usize = 32;

/// More transactions than one id can end in the few seconds that a disk can lose unnoticed.
const SERIALS_SKIPPED: u32 = 1 << 16;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MarkerHistory {
    last: BTreeMap<PartitionId, (Marker, TransactionSerial)>,
    /// The latest abort in any partition that is no longer remembered.
    forgotten_abort: TransactionSerial,
    /// Whether the coordinator's log has skipped offsets since the latest transaction began. Later
    /// transactions may have been recorded there, and may still be open in any partition.
    pub may_lack_transactions: bool,
    /// Aborts those, once the next transaction has begun.
    sweep: Option<Marker>,
    /// The latest marker in any partition that is no longer remembered.
    latest_forgotten: Option<Marker>,
}

hawser_format::schema! {
    struct MarkerHistory {
        0 last: BTreeMap<PartitionId, (Marker, TransactionSerial)>,
        1 forgotten_abort: TransactionSerial,
        2 may_lack_transactions: bool,
        3 sweep: Option<Marker>,
        4 latest_forgotten: Option<Marker>,
    }
}

impl MarkerHistory {
    pub fn partition_count(&self) -> usize {
        self.last.len()
    }

    /// The serial number of a transaction that begins after the one numbered `latest`.
    pub fn begin(
        &mut self,
        producer: ProducerIdentity,
        latest: TransactionSerial,
    ) -> TransactionSerial {
        if !std::mem::take(&mut self.may_lack_transactions) {
            return latest.next();
        }
        let serial = latest.plus(SERIALS_SKIPPED);
        self.sweep = Some(Marker { producer, serial, outcome: Outcome::Abort });
        serial.next()
    }

    pub fn note_committed(&mut self, partition: PartitionId, marker: Marker) {
        let last_abort = match marker.outcome {
            Outcome::Abort => marker.serial,
            Outcome::Commit => self.last.get(&partition).map_or(self.forgotten_abort, |it| it.1),
        };
        self.last.insert(partition, (marker, last_abort));
    }

    /// Forgets the partitions that have gone unused for longest, once a transaction has ended.
    pub fn trim(&mut self, latest: TransactionSerial) {
        let age = |marker: &Marker| latest.get().wrapping_sub(marker.serial.get());
        let earlier = self.last.iter().filter(|(_, (marker, _))| marker.serial != latest);
        let mut earlier = Vec::from_iter(earlier.map(|(&id, (marker, _))| (age(marker), id)));
        earlier.sort_unstable();
        let mut spared = 0;
        for (_, partition) in earlier.into_iter().skip(MOST_EARLIER_PARTITIONS) {
            if spared < MOST_EARLIER_PARTITIONS
                && self.last[&partition].1.follows(self.forgotten_abort)
            {
                spared += 1;
                continue;
            }
            let (marker, last_abort) = self.last.remove(&partition).expect("it was just listed");
            if self.latest_forgotten.is_none_or(|it| marker.serial.is_after(it.serial)) {
                self.latest_forgotten = Some(marker);
            }
            if last_abort.follows(self.forgotten_abort) {
                self.forgotten_abort = last_abort;
            }
        }
    }

    pub fn last(&self) -> impl Iterator<Item = EarlierMarker> {
        self.last.keys().filter_map(|&partition| self.last_in(partition))
    }

    /// The markers that the current transaction must follow in these partitions, oldest first.
    pub fn before<'a>(
        &self,
        partitions: impl IntoIterator<Item = &'a PartitionId>,
    ) -> Vec<EarlierMarker> {
        let in_one = |&partition: &PartitionId| {
            let last = self.last_in(partition).or_else(|| self.stand_in(partition));
            let sweep = (self.sweep).map(|marker| EarlierMarker {
                partition,
                marker,
                last_abort: marker.serial,
            });
            let serial_of = |it: EarlierMarker| it.marker.serial;
            match last.map(serial_of).zip(sweep.map(serial_of)) {
                Some((last_serial, swept)) if last_serial.is_after(swept) => [sweep, last],
                _ => [last, sweep],
            }
        };
        partitions.into_iter().flat_map(in_one).flatten().collect()
    }

    /// Takes the place of a last marker that may have been forgotten. Unless it ends something, it is
    /// a commit, since an abort makes a producer repeat its next write. It never precedes the sweep,
    /// or it could commit a transaction whose record was lost.
    fn stand_in(&self, partition: PartitionId) -> Option<EarlierMarker> {
        let follows_sweep = |it: &Marker| self.sweep.is_none_or(|by| it.serial.is_after(by.serial));
        let marker =
            Marker { outcome: Outcome::Commit, ..self.latest_forgotten.filter(follows_sweep)? };
        Some(EarlierMarker { partition, marker, last_abort: self.forgotten_abort })
    }

    fn last_in(&self, partition: PartitionId) -> Option<EarlierMarker> {
        let &(marker, last_abort) = self.last.get(&partition)?;
        Some(EarlierMarker { partition, marker, last_abort })
    }
}
