//! The last marker that each partition has committed for one transactional id, so that a partition
//! which has lost it can be sent it again.
//!
//! # Invariant
//!
//! A transaction's writes and its marker follow these markers in every partition, so no marker ends
//! two transactions. What a partition is told does not change while a transaction is open there. A
//! transaction whose outcome is not known counts as aborted.
//!
//! Before a transaction writes to a partition that is not remembered, the partition takes the
//! stand-in of that moment. So the stand-in cannot end that transaction, even if the coordinator then
//! loses its record, as long as the stand-in stays as it was. It is therefore *sealed* wherever
//! records may have been lost, and the markers that were remembered there are not forgotten.

use std::collections::BTreeMap;

use hawser_model::metadata::Cluster;
use hawser_model::{FeatureLevel, PartitionId, ProducerId, ProducerIdentity, TransactionSerial};
use hawser_protocol::batch::Outcome;
use hawser_protocol::peer::transaction::{EarlierMarker, Marker};

pub const SINCE: FeatureLevel = FeatureLevel::new(3);

/// How many partitions are remembered besides those of the latest transaction.
const MOST_EARLIER_PARTITIONS: usize = 32;

/// How many runs of commits are remembered in a partition, besides the one that no abort has ended.
const MOST_ENDED_RUNS: usize = 4;

/// More transactions than one id can end in the few seconds that a disk can lose unnoticed.
const SERIALS_SKIPPED: u32 = 1 << 16;

/// Keeps a leap far below half of all serial numbers, beyond which it would count as a step back.
const MOST_FURTHER_SKIPS: u32 = 1 << 10;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MarkerHistory {
    last: BTreeMap<PartitionId, (Marker, TransactionSerial)>,
    /// Each partition's latest runs of commits that an abort has ended since the sweep, oldest first:
    /// the run's last commit, and the abort before it. So a partition that has lost several markers
    /// can tell the outcome of the first.
    ended_runs: BTreeMap<PartitionId, Vec<(TransactionSerial, TransactionSerial)>>,
    /// Whether the coordinator's log has skipped offsets since the latest transaction began. Later
    /// transactions may have been recorded there, and may still be open in any partition.
    pub may_lack_transactions: bool,
    /// How many more skips there have been since. Each may have lost a sweep, and what followed it.
    further_skips: u32,
    /// Aborts those, once the next transaction has begun.
    sweep: Option<Marker>,
    forgotten: Option<Forgotten>,
    /// What had been forgotten at each skip, oldest first, and the serial of the sweep before it.
    sealed: Vec<(Forgotten, TransactionSerial)>,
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
        4 sealed: Vec<(Forgotten, TransactionSerial)> [since 3],
        5 further_skips: u32 [since 3],
        6 ended_runs: BTreeMap<PartitionId, Vec<(TransactionSerial, TransactionSerial)>> [since 3],
    }
    struct Forgotten { 0 latest: Marker, 1 aborts: BTreeMap<PartitionId, TransactionSerial> }
}

impl MarkerHistory {
    pub fn partition_count(&self) -> usize {
        let aborts: usize = self.all_forgotten().map(|it| it.aborts.len()).sum();
        let runs: usize = self.ended_runs.values().map(Vec::len).sum();
        self.last.len() + self.sealed.len() + aborts + runs
    }

    fn all_forgotten(&self) -> impl Iterator<Item = &Forgotten> {
        self.sealed.iter().map(|it| &it.0).chain(&self.forgotten)
    }

    /// The producer id of the latest marker.
    pub fn producer(&self) -> Option<ProducerId> {
        let markers =
            self.last.values().map(|it| it.0).chain(self.all_forgotten().map(|it| it.latest));
        let latest = markers.reduce(|a, b| if b.serial.is_after(a.serial) { b } else { a });
        latest.map(|it| it.producer.id)
    }

    /// Takes the history out, and begins one for a new producer id.
    pub fn retire(&mut self) -> Self {
        let Self { may_lack_transactions, further_skips, .. } = *self;
        std::mem::replace(self, Self { may_lack_transactions, further_skips, ..Self::default() })
    }

    pub fn note_skip(&mut self) {
        self.further_skips = if self.may_lack_transactions { self.further_skips + 1 } else { 0 };
        self.may_lack_transactions = true;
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
        let skips = 1 + std::mem::take(&mut self.further_skips).min(MOST_FURTHER_SKIPS);
        let serial = latest.plus(SERIALS_SKIPPED * skips);
        if let Some(mut forgotten) = self.unsealed().cloned() {
            // The remembered partitions are told of it too, once they have been used and forgotten.
            let aborts = self.last.iter().map(|(&partition, it)| (partition, it.1));
            forgotten.aborts.extend(aborts.filter(|it| it.1.get() > 0));
            self.sealed.push((forgotten, self.sweep.map(|it| it.serial).unwrap_or_default()));
        }
        self.forgotten = None;
        self.ended_runs.clear();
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
        if let Some(run) = self.last.insert(partition, (marker, last_abort))
            && (run.0.outcome, marker.outcome) == (Outcome::Commit, Outcome::Abort)
            && is_own(&run.0)
            && self.follows_sweep(run.0)
        {
            let runs = self.ended_runs.entry(partition).or_default();
            runs.push((run.0.serial, run.1));
            runs.drain(..runs.len().saturating_sub(MOST_ENDED_RUNS));
        }
    }

    /// Forgets the partitions that have gone unused for longest, once a transaction has ended.
    pub fn trim(&mut self, cluster: &Cluster, producer: ProducerId, latest: TransactionSerial) {
        if self.may_lack_transactions || self.producer() != Some(producer) {
            return;
        }
        self.last.retain(|id, it| it.0.serial == latest || !cluster.was_deleted(id.topic));
        let age = |marker: &Marker| latest.get().wrapping_sub(marker.serial.get());
        let earlier =
            self.last.iter().filter(|(_, it)| it.0.serial != latest && self.follows_sweep(it.0));
        let mut earlier = Vec::from_iter(earlier.map(|(&id, (marker, _))| (age(marker), id)));
        earlier.sort_unstable();
        for (_, partition) in earlier.into_iter().skip(MOST_EARLIER_PARTITIONS).rev() {
            let (latest, last_abort) = self.last.remove(&partition).expect("it was just listed");
            let before = self.forgotten.take().filter(|it| it.latest.producer.id == producer);
            // Only a record from before histories were retired has a former producer id's markers.
            if latest.producer.id == producer {
                let mut aborts = before.map(|it| it.aborts).unwrap_or_default();
                aborts.extend((last_abort.get() > 0).then_some((partition, last_abort)));
                self.forgotten = Some(Forgotten { latest, aborts });
            }
        }
        self.ended_runs.retain(|partition, _| self.last.contains_key(partition));
        for forgotten in self.sealed.iter_mut().map(|it| &mut it.0).chain(&mut self.forgotten) {
            forgotten.aborts.retain(|partition, _| !cluster.was_deleted(partition.topic));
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
        let mut markers = Vec::new();
        for &partition in partitions {
            let abort =
                |marker: Marker| EarlierMarker { partition, marker, last_abort: marker.serial };
            let last = self.last_in(partition);
            for (forgotten, swept) in self.sealed.iter().filter(|_| last.is_none()) {
                let mut stand_in = forgotten.stand_in(partition);
                if swept.follows(stand_in.last_abort) {
                    stand_in.last_abort = *swept;
                }
                markers.push(stand_in);
            }
            let last = last.or_else(|| Some(self.unsealed()?.stand_in(partition)));
            let sweep = self.sweep.map(abort);
            let is_later = last.is_some_and(|it| self.follows_sweep(it.marker));
            let [older, newer] = if is_later { [sweep, last] } else { [last, sweep] };
            markers.extend(older);
            markers.extend(self.ended_runs_in(partition));
            markers.extend(newer);
        }
        markers
    }

    /// The serial numbers of the markers that a partition should have, except for a sweep that the
    /// `open` transaction has brought. That one may abort a part of the same transaction.
    pub fn serials_before(
        &self,
        partition: PartitionId,
        open: Option<TransactionSerial>,
    ) -> Vec<TransactionSerial> {
        let own_sweep = self.sweep.filter(|it| Some(it.serial.next()) == open);
        let markers = self.before([&partition]).into_iter().map(|it| it.marker);
        markers.filter(|it| Some(*it) != own_sweep).map(|it| it.serial).collect()
    }

    fn follows_sweep(&self, marker: Marker) -> bool {
        self.sweep.is_none_or(|sweep| marker.serial.is_after(sweep.serial))
    }

    /// Only a record from before stand-ins were sealed has one that precedes the sweep.
    fn unsealed(&self) -> Option<&Forgotten> {
        self.forgotten.as_ref().filter(|it| self.follows_sweep(it.latest))
    }

    /// These carry the last marker's epoch, so they fence whom that has fenced.
    fn ended_runs_in(&self, partition: PartitionId) -> impl Iterator<Item = EarlierMarker> {
        let runs = self.ended_runs.get(&partition).into_iter().flatten();
        runs.filter_map(move |&(serial, last_abort)| {
            let marker =
                Marker { serial, outcome: Outcome::Commit, ..self.last.get(&partition)?.0 };
            Some(EarlierMarker { partition, marker, last_abort })
        })
    }

    fn last_in(&self, partition: PartitionId) -> Option<EarlierMarker> {
        let &(marker, last_abort) = self.last.get(&partition)?;
        Some(EarlierMarker { partition, marker, last_abort })
    }
}

impl Forgotten {
    /// Takes the place of a last marker that may have been forgotten. Unless it ends something, it is
    /// a commit, since an abort makes a producer repeat its next write.
    fn stand_in(&self, partition: PartitionId) -> EarlierMarker {
        let marker = Marker { outcome: Outcome::Commit, ..self.latest };
        let last_abort = self.aborts.get(&partition).copied().unwrap_or_default();
        EarlierMarker { partition, marker, last_abort }
    }
}
