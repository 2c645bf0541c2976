//! The last marker that each partition has committed for one transactional id, so that a partition
//! which has lost it can be sent it again.
//!
//! # Invariant
//!
//! A transaction's writes and its marker follow these markers in every partition, so no marker ends
//! two transactions. What a partition is told does not change while a transaction is open there. A
//! transaction whose outcome is not known counts as aborted.

use std::collections::BTreeMap;

use hawser_model::metadata::Cluster;
use hawser_model::{FeatureLevel, PartitionId, ProducerId, ProducerIdentity, TransactionSerial};
use hawser_protocol::batch::Outcome;
use hawser_protocol::peer::transaction::{EarlierMarker, Marker};

pub const SINCE: FeatureLevel = FeatureLevel::new(3);

/// How many partitions are remembered besides those of the latest transaction.
const MOST_EARLIER_PARTITIONS: usize = 32;

/// More transactions than one id can end in the few seconds that a disk can lose unnoticed.
const SERIALS_SKIPPED: u32 = 1 << 16;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MarkerHistory {
    last: BTreeMap<PartitionId, (Marker, TransactionSerial)>,
    /// Whether the coordinator's log has skipped offsets since the latest transaction began. Later
    /// transactions may have been recorded there, and may still be open in any partition.
    pub may_lack_transactions: bool,
    /// Aborts those, once the next transaction has begun.
    sweep: Option<Marker>,
    forgotten: Option<Forgotten>,
}

/// What is still known of one producer id's markers in the partitions that are not remembered.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Forgotten {
    latest: Marker,
    /// The last abort in each that has had one. All later markers there were commits.
    aborts: BTreeMap<PartitionId, TransactionSerial>,
}

hawser_format::schema! {
    struct MarkerHistory {
        0 last: BTreeMap<PartitionId, (Marker, TransactionSerial)>,
        1 forgotten: Option<Forgotten>,
        2 may_lack_transactions: bool,
        3 sweep: Option<Marker>,
    }
    struct Forgotten { 0 latest: Marker, 1 aborts: BTreeMap<PartitionId, TransactionSerial> }
}

impl MarkerHistory {
    pub fn partition_count(&self) -> usize {
        self.last.len() + self.forgotten.as_ref().map_or(0, |it| it.aborts.len())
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
        let is_own = |it: &Marker| it.producer.id == marker.producer.id;
        let remembered = self.last.get(&partition).filter(|it| is_own(&it.0)).map(|it| it.1);
        let forgotten = self.forgotten.as_mut().filter(|it| is_own(&it.latest));
        let forgotten = forgotten.and_then(|it| it.aborts.remove(&partition));
        let last_abort = match marker.outcome {
            Outcome::Abort => marker.serial,
            Outcome::Commit => remembered.or(forgotten).unwrap_or_default(),
        };
        self.last.insert(partition, (marker, last_abort));
    }

    /// Forgets the partitions that have gone unused for longest, once a transaction has ended.
    pub fn trim(&mut self, cluster: &Cluster, producer: ProducerId, latest: TransactionSerial) {
        let age = |marker: &Marker| latest.get().wrapping_sub(marker.serial.get());
        let earlier = self.last.iter().filter(|(_, (marker, _))| marker.serial != latest);
        let mut earlier = Vec::from_iter(earlier.map(|(&id, (marker, _))| (age(marker), id)));
        earlier.sort_unstable();
        for (_, partition) in earlier.into_iter().skip(MOST_EARLIER_PARTITIONS).rev() {
            let (latest, last_abort) = self.last.remove(&partition).expect("it was just listed");
            let before = self.forgotten.take().filter(|it| it.latest.producer.id == producer);
            // A former producer id may have transactions open whose records were lost.
            if latest.producer.id == producer {
                let mut aborts = before.map(|it| it.aborts).unwrap_or_default();
                aborts.extend((last_abort.get() > 0).then_some((partition, last_abort)));
                self.forgotten = Some(Forgotten { latest, aborts });
            }
        }
        if let Some(forgotten) = &mut self.forgotten {
            forgotten.aborts.retain(|partition, _| !cluster.was_deleted(partition.topic));
        }
    }

    pub fn last(&self) -> impl Iterator<Item = EarlierMarker> {
        self.last.keys().filter_map(|&partition| self.last_in(partition))
    }

    /// The producer whose forgotten markers can be made good without a new transaction.
    pub fn stands_in_for(&self) -> Option<ProducerId> {
        let forgotten = self.forgotten.as_ref().filter(|_| !self.may_lack_transactions)?;
        Some(forgotten.latest.producer.id)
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
        let follows_sweep =
            |it: &&Forgotten| self.sweep.is_none_or(|by| it.latest.serial.is_after(by.serial));
        let Forgotten { latest, aborts } = self.forgotten.as_ref().filter(follows_sweep)?;
        let marker = Marker { outcome: Outcome::Commit, ..*latest };
        let last_abort = aborts.get(&partition).copied().unwrap_or_default();
        Some(EarlierMarker { partition, marker, last_abort })
    }

    fn last_in(&self, partition: PartitionId) -> Option<EarlierMarker> {
        let &(marker, last_abort) = self.last.get(&partition)?;
        Some(EarlierMarker { partition, marker, last_abort })
    }
}
