//! The transactions that losses have torn or left in doubt, and an operator's decisions on them.
//!
//! An open one is known only to its partition's leader, which reports it. One that has ended is in its
//! partition's write-off.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use hawser_model::metadata::{
    Cluster, Intent, Partition, Position, Record, Tiered, TornTransaction, WriteOff,
};
use hawser_model::{
    NodeId, Offset, PartitionId, ProducerId, Suspects, TransactionSerial, intersection,
};
use hawser_protocol::batch;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{DoubtReport, TransactionInDoubt, TransactionStatus};
use hawser_protocol::peer::control::{Candidate, Heartbeat, ProducerStateCondition, Torn};

use super::outcome::{Outcome, reject};
use super::pending::PendingImage;

const LONGEST_LIST: usize = 1000;

/// Each broker's latest report, and the latest metadata position at which it had no search under way.
#[derive(Default)]
pub struct DoubtReports(BTreeMap<NodeId, (DoubtReport, Position)>);

impl DoubtReports {
    pub fn take(&mut self, broker: NodeId, heartbeat: &Heartbeat) {
        let (report, searched_to) = self.0.entry(broker).or_default();
        report.clone_from(&heartbeat.transactions);
        if !report.is_searching {
            *searched_to = heartbeat.applied;
        }
    }

    /// Adds what the partition's leader has heard from a coordinator.
    fn with_outcome(&self, ended: TransactionInDoubt) -> TransactionInDoubt {
        let key =
            |it: &TransactionInDoubt| (it.partition, it.producer_id, it.first_offset, it.cause);
        let mut heard = self.0.values().flat_map(|(report, _)| &report.unmarked);
        heard.find(|it| key(it) == key(&ended)).cloned().unwrap_or(ended)
    }

    /// The caller fills in the position of the metadata log.
    pub fn status(&self, pending: &PendingImage) -> TransactionStatus {
        let (mut status, unheard) = (TransactionStatus::default(), Default::default());
        let running = pending.cluster().brokers().filter(|it| it.is_up());
        let reports =
            Vec::from_iter(running.map(|it| (it.id, self.0.get(&it.id).unwrap_or(&unheard))));
        status.searched_to = reports.iter().map(|(_, it)| it.1).min().unwrap_or_default();
        for (broker, (report, _)) in reports {
            status.in_doubt += report.in_doubt;
            status
                .listed
                .extend(report.listed.iter().take(LONGEST_LIST - status.listed.len()).cloned());
            status.searching.extend(report.is_searching.then_some(broker));
        }
        for &id in &pending.index().with_transactions_in_doubt {
            let partition = pending.partition(id);
            status.in_doubt += partition.transactions_in_doubt().count() as u32;
            let ended = TransactionInDoubt::ended_in(pending.topic_name(id), id, partition);
            let ended = ended.map(|it| self.with_outcome(it));
            status.listed.extend(ended.take(LONGEST_LIST - status.listed.len()));
        }
        status
    }
}

/// Such a transaction may be whole, or to hide it unasked might leave keys without a value.
pub fn add_torn_elsewhere(pending: &mut PendingImage, report: &DoubtReport) {
    for (id, (found, serial)) in &report.torn_elsewhere {
        let is_new = |it: &Partition| {
            !it.written_off.iter().flat_map(|it| &it.torn_elsewhere).any(|it| it.meets(found))
        };
        let cluster = pending.cluster();
        if cluster.feature_level() >= WriteOff::TEARS_LEVEL
            && cluster.partition(*id).is_some_and(is_new)
        {
            pending.revise(*id, |partition, _| {
                let WriteOff { torn_elsewhere, in_doubt, hidden, serials, .. } =
                    &mut **partition.written_off.get_or_insert_default();
                torn_elsewhere.push(found.clone());
                // It may have lost a batch here too.
                let covers = |it: &TornTransaction| {
                    it.meets(found) && (serial.is_some() || it.offsets == found.offsets)
                };
                if !in_doubt.iter().chain(&*hidden).any(covers) {
                    in_doubt.push(found.clone());
                    serials.extend(serial.map(|it| (found.offsets.start, it)));
                }
            });
            let aborted = pending.cluster().intents().torn_elsewhere(found.producer, *id).aborted;
            if let Some(serial) = serial.filter(|it| aborted.contains(it)) {
                abort_listed(pending, *id, found.producer, serial);
            }
        }
    }
}

/// Keeps the other partitions from showing the transaction that an operator aborts in this one.
pub fn doubt_elsewhere(
    pending: &mut PendingImage,
    id: PartitionId,
    producer: ProducerId,
    among: Suspects,
) -> String {
    let fate = if let Some(serial) = among.only() {
        abort_everywhere(pending, id, producer, serial);
        "is hidden in its other partitions"
    } else {
        if !among.is_empty() && among.last.is_some() {
            pending.record(Record::Intent(Intent::Doubt(producer, among, id), Some(0)));
        }
        "may be any of several, which are in doubt"
    };
    format!("the transaction of producer id {producer} {fate}")
}

/// No line of it stays listed, where a commit of its producer's other transactions would show a part.
fn abort_everywhere(
    pending: &mut PendingImage,
    id: PartitionId,
    producer: ProducerId,
    serial: TransactionSerial,
) {
    pending.record(Record::Intent(Intent::Hide(producer, serial, id), Some(Intent::ABORTED)));
    for other in pending.index().with_transactions_in_doubt.clone() {
        abort_listed(pending, other, producer, serial);
    }
}

fn abort_listed(
    pending: &mut PendingImage,
    id: PartitionId,
    producer: ProducerId,
    serial: TransactionSerial,
) {
    let Some(listed) = &pending.partition(id).written_off else { return };
    let own =
        listed.in_doubt.iter().filter(|it| it.producer == producer).map(|it| it.offsets.start);
    for first_offset in Vec::from_iter(own.filter(|&it| listed.serials.contains(&(it, serial)))) {
        settle(pending, id, (producer, first_offset), true);
    }
}

/// Shows an ended transaction that is in doubt to `read_committed` consumers, or hides it.
pub fn decide_transaction(
    pending: &mut PendingImage,
    id: PartitionId,
    (producer, first_offset): (ProducerId, Offset),
    (outcome, told): (batch::Outcome, Option<Suspects>),
) -> Outcome<String> {
    let name = format!("producer id {producer} from offset {first_offset}");
    let partition = pending.partition(id);
    let Some(meant) = partition
        .transactions_in_doubt()
        .find(|it| (it.producer, it.offsets.start) == (producer, first_offset))
    else {
        return reject(ErrorCode::InvalidTxnState, format!("no transaction of {name} is in doubt"));
    };
    let is_hidden = outcome == batch::Outcome::Abort;
    let stored = partition.written_off.as_ref().and_then(|it| it.suspects_for(meant));
    if let Some(among) = stored.map(|it| told.unwrap_or(it)).filter(|_| is_hidden) {
        if among.last.is_none() {
            let text = format!("the coordinators have yet to tell which transaction {name} is");
            return reject(ErrorCode::CoordinatorNotAvailable, text);
        }
        doubt_elsewhere(pending, id, producer, among);
    }
    if let Some(serial) =
        settle(pending, id, (producer, first_offset), is_hidden).filter(|_| is_hidden)
    {
        abort_everywhere(pending, id, producer, serial);
    }
    Ok(format!("the transaction of {name} is {}", if is_hidden { "hidden" } else { "shown" }))
}

/// Takes one partition's line off the list, and returns its serial number, if that is known.
fn settle(
    pending: &mut PendingImage,
    id: PartitionId,
    (producer, first_offset): (ProducerId, Offset),
    is_hidden: bool,
) -> Option<TransactionSerial> {
    let is_meant =
        |it: &TornTransaction| (it.producer, it.offsets.start) == (producer, first_offset);
    let is_storable = pending.cluster().brokers_store_everything();
    let mut serial = None;
    pending.revise(id, |partition, _| {
        let WriteOff { in_doubt, hidden, unmarked, committed, uncompacted, serials, .. } =
            &mut **partition.written_off.get_or_insert_default();
        serial = serials.extract_if(.., |it| it.0 == first_offset).last().map(|it| it.1);
        if is_hidden
            && is_storable
            && in_doubt.iter().any(is_meant)
            && let Err(place) = uncompacted.binary_search(&first_offset)
        {
            uncompacted.insert(place, first_offset);
        }
        hidden.extend(in_doubt.extract_if(.., |it| is_meant(it)).filter(|_| is_hidden));
        let decided = if is_hidden { hidden } else { committed };
        decided.extend(unmarked.extract_if(.., |it| is_meant(it)));
    });
    serial
}

/// What giving up some gaps does to the committed transactions that a replica has reported.
#[derive(Default)]
pub struct Tearing {
    hidden: Vec<TornTransaction>,
    in_doubt: Vec<TornTransaction>,
    unmarked: Vec<TornTransaction>,
    /// Those of the `hidden` that can be found in their other partitions.
    serials: Vec<(ProducerId, TransactionSerial)>,
    /// See [`WriteOff::serials`].
    doubted_serials: Vec<(Offset, TransactionSerial)>,
    markers_before: Vec<(Offset, TransactionSerial)>,
    suspects: Vec<(TornTransaction, Suspects)>,
    /// The first offsets of the `hidden`, if the feature level lets compaction take them for aborted.
    uncompacted: Vec<Offset>,
    /// Whether the feature level lets a compacted topic put the `serials` in doubt.
    doubts_elsewhere: bool,
}

impl Tearing {
    /// `gaps` are those of the replica's `all_gaps` that are given up. Another may yet be filled, and
    /// have the only batch that a transaction across it lacks.
    ///
    /// A transaction that begins before `compaction_goal` may have replaced earlier values, so it is left to the operator.
    pub fn new(
        cluster: &Cluster,
        (reported, compaction_goal): (&Torn, Offset),
        gaps: &[Range<Offset>],
        all_gaps: &[Range<Offset>],
    ) -> Self {
        let is_torn = |it: &TornTransaction| {
            let offsets = std::slice::from_ref(&it.offsets);
            intersection(offsets, all_gaps) == intersection(offsets, gaps)
                && it.offsets.start >= compaction_goal
        };
        let across =
            reported.transactions.iter().filter(|it| gaps.iter().any(|gap| it.overlaps(gap)));
        let (hidden, mut in_doubt): (Vec<_>, Vec<_>) = across.cloned().partition(is_torn);
        in_doubt.extend(reported.suspected.iter().cloned());
        let known = BTreeMap::from_iter(reported.serials.iter().copied());
        let serials = hidden
            .iter()
            .filter_map(|it| Some((it.producer, *known.get(&it.offsets.start)?)))
            .collect();
        let markers_before = reported.markers_before.clone();
        let is_storable = cluster.brokers_store_everything();
        let uncompacted =
            hidden.iter().filter(|_| is_storable).map(|it| it.offsets.start).collect();
        let keeps_serials = cluster.feature_level() >= WriteOff::TEARS_LEVEL;
        let suspects = reported.suspects.iter().filter(|_| keeps_serials).cloned().collect();
        let doubted = in_doubt.iter().filter(|_| keeps_serials);
        let doubted_serials = doubted
            .filter_map(|it| Some((it.offsets.start, *known.get(&it.offsets.start)?)))
            .collect();
        Self {
            hidden,
            in_doubt,
            unmarked: Vec::new(),
            serials,
            doubted_serials,
            markers_before,
            suspects,
            uncompacted,
            doubts_elsewhere: keeps_serials,
        }
    }

    pub fn hides_any(&self) -> bool {
        !self.hidden.is_empty()
    }

    /// Hides the transactions that this partition hides in their other partitions too.
    pub fn hide_elsewhere(&self, pending: &mut PendingImage, id: PartitionId) {
        for &(producer, serial) in &self.serials {
            pending.record(Record::Intent(Intent::Hide(producer, serial, id), Some(0)));
        }
    }

    /// What the election of this replica does, which gives up all its gaps.
    pub fn by_electing(cluster: &Cluster, survivor: &Candidate, partition: &Partition) -> Self {
        let reported = (&survivor.torn, survivor.torn.compaction_goal);
        let mut tearing = Self::new(cluster, reported, &survivor.gaps, &survivor.gaps);
        if let ProducerStateCondition::Rebuilt { unmarked } = &survivor.producer_state_condition {
            tearing.unmarked.clone_from(unmarked);
        }
        // The store knows how its own transactions ended, and where the others began.
        if let Some(Tiered { uploaded, .. }) = partition.tiered.as_deref() {
            tearing.unmarked.retain(|it| it.offsets.end >= uploaded.end);
            for begun in tearing.in_doubt.iter().filter(|it| it.offsets.start < uploaded.end) {
                let same = tearing.unmarked.iter_mut().filter(|it| it.producer == begun.producer);
                for it in same.filter(|it| it.overlaps(&begun.offsets)) {
                    it.offsets.start = it.offsets.start.min(begun.offsets.start);
                }
            }
        }
        // The marker that a suspected transaction ends with may be only that of its later batches.
        for TornTransaction { producer, offsets } in &tearing.unmarked {
            let same = tearing.in_doubt.iter_mut().filter(|it| it.producer == *producer);
            for it in same.filter(|it| it.overlaps(offsets)) {
                let former = std::mem::replace(&mut it.offsets.start, offsets.end);
                let own = tearing.doubted_serials.iter_mut().filter(|it| it.0 == former);
                own.for_each(|it| it.0 = offsets.end);
            }
        }
        tearing.in_doubt.retain(|it| !it.offsets.is_empty());
        tearing
    }

    /// What the loss of a tiered log's tail does, besides what the partition's write-off has.
    pub fn by_losing_tail(leader: Option<&Candidate>, partition: &Partition) -> Option<Self> {
        let hidden = partition.written_off.iter().flat_map(|it| &it.hidden);
        let key = |it: &TornTransaction| (it.producer, it.offsets.start);
        let known = BTreeSet::from_iter(hidden.chain(partition.transactions_in_doubt()).map(key));
        let mut in_doubt = super::tiers::cut_short(partition, leader);
        in_doubt.retain(|it| !known.contains(&key(it)));
        (!in_doubt.is_empty()).then(|| Self { in_doubt, ..Self::default() })
    }

    /// Adds these to the transactions of the partition's earlier write-offs that retention has left.
    pub fn added_to(&self, partition: &Partition) -> WriteOff {
        let earlier = partition.written_off.as_deref().cloned().unwrap_or_default();
        let mut seen = BTreeSet::new();
        let mut merge = |earlier: Vec<TornTransaction>, new: &[TornTransaction]| {
            let all = earlier.into_iter().chain(new.iter().cloned());
            let retained = all.filter(|it| it.offsets.end > partition.start.offset);
            retained
                .filter(|it| seen.insert((it.producer, it.offsets.start, it.offsets.end)))
                .collect()
        };
        let hidden: Vec<_> = merge(earlier.hidden, &self.hidden);
        let committed = merge(earlier.committed, &[]);
        let unmarked: Vec<_> = merge(earlier.unmarked, &self.unmarked);
        let in_doubt: Vec<_> = merge(earlier.in_doubt, &self.in_doubt);
        let known =
            BTreeMap::from_iter(self.doubted_serials.iter().copied().chain(earlier.serials));
        let serials = in_doubt
            .iter()
            .filter_map(|it| Some((it.offsets.start, *known.get(&it.offsets.start)?)))
            .collect();
        let known =
            BTreeMap::from_iter(self.markers_before.iter().copied().chain(earlier.markers_before));
        let markers_before = unmarked
            .iter()
            .filter_map(|it| Some((it.offsets.start, *known.get(&it.offsets.start)?)))
            .collect();
        let suspects = earlier.suspects.into_iter().chain(self.suspects.iter().cloned());
        let is_doubted = |of: &_| in_doubt.iter().chain(&unmarked).any(|it| it.meets(of));
        let suspects = suspects.filter(|it| is_doubted(&it.0)).collect();
        let spared = BTreeSet::from_iter(earlier.uncompacted.iter().chain(&self.uncompacted));
        let starts = BTreeSet::from_iter(hidden.iter().map(|it| it.offsets.start));
        let uncompacted = starts.into_iter().filter(|it| spared.contains(it)).collect();
        WriteOff {
            hidden,
            in_doubt,
            unmarked,
            committed,
            markers_before,
            uncompacted,
            serials,
            suspects,
            ..earlier
        }
    }

    fn describe_hiding_elsewhere(&self) -> String {
        let producers = BTreeSet::from_iter(self.serials.iter().map(|it| it.0));
        let producers = Vec::from_iter(producers.iter().map(ProducerId::to_string)).join(", ");
        let exception = if self.doubts_elsewhere { "or in doubt if" } else { "unless" };
        format!(
            "the transactions of producer id {producers} that lose records are hidden in their other \
             partitions too, {exception} those are compacted, but the offsets that they committed stay; "
        )
    }

    /// In words for the operator.
    pub fn describe(&self) -> String {
        let name = |TornTransaction { producer, offsets }: &_| {
            format!("producer id {producer} from offset {} up to {}", offsets.start, offsets.end)
        };
        let mut text = format!(
            "{}if any of them are part of {} transaction, read_committed consumers are still shown the rest \
             of it in its other partitions",
            if self.serials.is_empty() { String::new() } else { self.describe_hiding_elsewhere() },
            if self.serials.is_empty() { "a" } else { "any other" },
        );
        for (transactions, fate) in [
            (
                &self.in_doubt,
                "committed transactions may lose records, and are in doubt here (see `hawser transaction list`)",
            ),
            (
                &self.unmarked,
                "transactions may have lost their markers, and are in doubt here (see `hawser transaction list`)",
            ),
            (
                &self.hidden,
                "committed transactions lose records, and until any compaction only read_uncommitted consumers can read them here",
            ),
        ] {
            if !transactions.is_empty() {
                let names = Vec::from_iter(transactions.iter().map(name)).join(", ");
                text += &format!("; these {fate}: {names}");
            }
        }
        text
    }
}
