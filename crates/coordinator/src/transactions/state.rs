//! What is known of one transactional id, and what each call does to it.
//!
//! # Invariant
//!
//! An outcome is decided once, and nothing else happens to the id until its markers are all
//! committed. Whatever ends a transaction without its producer's knowledge also raises the epoch,
//! so the producer cannot carry on as if its earlier writes still counted.

mod outcomes;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::metadata::{Cluster, Truncation};
use hawser_model::{
    PartitionId, ProducerEpoch, ProducerId, ProducerIdentity, Timestamp, TransactionSerial,
};
use hawser_protocol::batch::Outcome;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::transaction::{Ended, Marker, OpenTransaction, Protocol};

pub use self::outcomes::Outcomes;
use crate::{Context, Granted, Name};

/// How many retired producer ids are kept, to name their transactions to an operator.
const MOST_RETIRED: usize = 4;

/// Every state that Kafka has a name for. Hawser never reports the last two.
pub const STATUS_NAMES: [&str; 8] = [
    "Empty",
    "Ongoing",
    "PrepareCommit",
    "PrepareAbort",
    "CompleteCommit",
    "CompleteAbort",
    "Dead",
    "PrepareEpochFence",
];

#[derive(Clone, Debug)]
pub enum Call {
    /// InitProducerId: fences the previous producer with this transactional id. A producer that
    /// gives its `former` id and epoch is refused if another has replaced it.
    Init {
        timeout: Duration,
        former: Option<ProducerIdentity>,
    },
    /// Adds partitions to the transaction, opening one if none is open.
    Add {
        producer: ProducerIdentity,
        partitions: Vec<PartitionId>,
    },
    /// Succeeds only if all these partitions have been added to the open transaction.
    Verify {
        producer: ProducerIdentity,
        partitions: Vec<PartitionId>,
    },
    End {
        producer: ProducerIdentity,
        outcome: Outcome,
        protocol: Protocol,
    },
}

#[derive(Clone, Debug)]
pub struct State {
    pub producer: ProducerIdentity,
    /// The same producer's previous id and epoch, while it may not have heard of the change. `None`
    /// if the epoch was bumped for another producer.
    pub former: Option<ProducerIdentity>,
    pub timeout: Duration,
    /// The serial number of the open or latest transaction.
    pub serial: TransactionSerial,
    /// For each of the transaction's partitions, the last tail that it had lost when it was added.
    pub earlier_truncations: BTreeMap<PartitionId, Truncation>,
    /// For each of them, how many offsets in gaps had been given up by then, if any.
    pub earlier_gaps: BTreeMap<PartitionId, u64>,
    /// Of the present producer id.
    pub outcomes: Outcomes,
    /// The producer ids that losses have taken out of use, and the last whose epochs ran out. Oldest first.
    pub retired: Vec<Retired>,
    pub phase: Phase,
    /// The last EndTxn of this epoch that may have come on another connection than the call before it. Only
    /// of such a one can a first try be left on its way.
    pub last_repeatable_end: Option<Ended>,
    /// The last abort of this epoch, if that is known. Only an aborted transaction can leave new records on their way.
    pub last_abort: Option<Ended>,
    /// The date on which the unfinished transaction began, as clients are told it.
    pub start_date: Timestamp,
    pub updated_at: Timestamp,
    /// The user to whose share of the memory budget the id is charged.
    pub owner: Option<Name>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Retired {
    pub id: ProducerId,
    /// Its last transaction and the decision on it, if both are known.
    last: Option<(TransactionSerial, Outcome)>,
    pub outcomes: Outcomes,
    is_exhausted: bool,
}

hawser_format::schema! {
    struct Retired {
        0 id: ProducerId, 1 last: Option<(TransactionSerial, Outcome)>,
        2 outcomes: Outcomes [since 5, ignorable],
        3 is_exhausted: bool [since 5, ignorable],
    }
}

#[derive(Clone, Debug)]
pub enum Phase {
    Idle { last: Option<Outcome> },
    Open { since: Timestamp, partitions: BTreeSet<PartitionId> },
    Ending { since: Timestamp, marker: Marker, unmarked: BTreeSet<PartitionId> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Unchanged,
    Changed,
    /// Nothing changed. The call must be tried again when the markers are committed.
    Busy,
    /// The open transaction is being aborted. The call must be tried again when the markers are
    /// committed.
    Aborting,
}

impl State {
    pub fn new(context: &mut Context, timeout: Duration) -> Self {
        Self {
            producer: new_identity(context),
            former: None,
            timeout,
            serial: TransactionSerial::default(),
            earlier_truncations: BTreeMap::new(),
            earlier_gaps: BTreeMap::new(),
            outcomes: Outcomes::default(),
            retired: Vec::new(),
            start_date: Timestamp::default(),
            phase: Phase::Idle { last: None },
            last_repeatable_end: None,
            last_abort: None,
            updated_at: context.now.latest,
            owner: context.user.clone(),
        }
    }

    pub fn granted(&self) -> Granted {
        Granted { producer: self.producer, serial: self.serial }
    }

    /// When the unfinished transaction began, and the partitions that still await its marker.
    pub fn unfinished(&self) -> Option<(Timestamp, &BTreeSet<PartitionId>)> {
        match &self.phase {
            Phase::Idle { .. } => None,
            Phase::Open { since, partitions } => Some((*since, partitions)),
            Phase::Ending { since, unmarked, .. } => Some((*since, unmarked)),
        }
    }

    pub fn partition_count(&self) -> usize {
        self.unfinished().map_or(0, |(_, partitions)| partitions.len())
    }

    /// How many partitions it names in all, with those of earlier transactions.
    pub fn listed_partitions(&self) -> usize {
        let retired = self.retired.iter().map(|it| it.outcomes.run_count());
        self.partition_count() + self.outcomes.run_count() + retired.sum::<usize>()
    }

    /// The phase by Kafka's number for it, which is its place in [`STATUS_NAMES`].
    pub fn status(&self) -> u8 {
        match (&self.phase, self.outcome()) {
            (Phase::Idle { .. }, None) => 0,
            (Phase::Open { .. }, _) => 1,
            (Phase::Ending { .. }, Some(Outcome::Commit)) => 2,
            (Phase::Ending { .. }, _) => 3,
            (Phase::Idle { .. }, Some(Outcome::Commit)) => 4,
            (Phase::Idle { .. }, Some(Outcome::Abort)) => 5,
        }
    }

    /// An upper bound on how many partitions this call would add to the transaction.
    pub fn partitions_added_by(&self, call: &Call) -> usize {
        let Call::Add { partitions: more, .. } = call else { return 0 };
        match &self.phase {
            Phase::Open { partitions, .. } => {
                more.iter().filter(|it| !partitions.contains(it)).count()
            }
            Phase::Idle { .. } | Phase::Ending { .. } => more.len(),
        }
    }

    /// Applies a call. On an error, the state is unchanged.
    pub fn decide(&mut self, context: &mut Context, call: &Call) -> Result<Verdict, ErrorCode> {
        let decided = self.marker();
        let verdict = match call {
            Call::Init { timeout, former } => self.init(context, *timeout, *former),
            Call::Add { producer, partitions } => self.add(context, *producer, partitions),
            Call::Verify { producer, partitions } => self.verify(*producer, partitions),
            Call::End { producer, outcome, protocol } => {
                self.end(context, *producer, *outcome, *protocol)
            }
        };
        assert!(decided.is_none() || decided == self.marker(), "an outcome was decided twice");
        assert!(
            self.producer.epoch < ProducerEpoch::LAST,
            "no epoch is left for a marker to fence with"
        );
        verdict
    }

    pub fn marker(&self) -> Option<Marker> {
        if let Phase::Ending { marker, .. } = self.phase { Some(marker) } else { None }
    }

    fn init(
        &mut self,
        context: &mut Context,
        timeout: Duration,
        former: Option<ProducerIdentity>,
    ) -> Result<Verdict, ErrorCode> {
        let already_bumped = former.is_some() && former == self.former;
        if !already_bumped && former.is_some_and(|former| former != self.producer) {
            return Err(ErrorCode::ProducerFenced);
        }
        match self.phase {
            Phase::Ending { .. } => Ok(Verdict::Busy),
            Phase::Open { .. } => {
                self.close_and_bump_epoch(context, Outcome::Abort, former);
                Ok(Verdict::Aborting)
            }
            Phase::Idle { .. } => {
                if !already_bumped {
                    self.bump_epoch(context, former);
                    (self.last_repeatable_end, self.last_abort) = (None, None);
                }
                self.timeout = timeout;
                self.phase = Phase::Idle { last: None };
                Ok(Verdict::Changed)
            }
        }
    }

    fn add(
        &mut self,
        context: &Context,
        producer: ProducerIdentity,
        more: &[PartitionId],
    ) -> Result<Verdict, ErrorCode> {
        self.admit(producer)?;
        match &mut self.phase {
            Phase::Ending { .. } => Ok(Verdict::Busy),
            Phase::Open { partitions, .. } => {
                let before = partitions.len();
                let new = more.iter().filter(|id| !partitions.contains(id));
                self.earlier_gaps.extend(given_up(context.cluster, new.clone()));
                self.earlier_truncations.extend(truncations(context.cluster, new));
                partitions.extend(more);
                Ok(if partitions.len() > before { Verdict::Changed } else { Verdict::Unchanged })
            }
            Phase::Idle { .. } => {
                self.former = None;
                self.serial = self.serial.next();
                self.start_date = context.now.wall;
                self.earlier_truncations = truncations(context.cluster, more).collect();
                self.earlier_gaps = given_up(context.cluster, more).collect();
                let partitions = more.iter().copied().collect();
                self.phase = Phase::Open { since: context.now.latest, partitions };
                Ok(Verdict::Changed)
            }
        }
    }

    fn verify(
        &self,
        producer: ProducerIdentity,
        all: &[PartitionId],
    ) -> Result<Verdict, ErrorCode> {
        self.admit(producer)?;
        match &self.phase {
            Phase::Open { partitions, .. } if all.iter().all(|each| partitions.contains(each)) => {
                Ok(Verdict::Unchanged)
            }
            _ => Err(ErrorCode::InvalidTxnState),
        }
    }

    fn end(
        &mut self,
        context: &mut Context,
        producer: ProducerIdentity,
        outcome: Outcome,
        protocol: Protocol,
    ) -> Result<Verdict, ErrorCode> {
        let is_repeat = self.outcome() == Some(outcome);
        if protocol == Protocol::V2 && self.former == Some(producer) && is_repeat {
            return Ok(Verdict::Unchanged);
        }
        self.admit(producer)?;
        if outcome == Outcome::Commit && self.may_have_lost_writes(context.cluster) {
            self.time_out(context);
            return Ok(Verdict::Aborting);
        }
        match (protocol, &self.phase) {
            (Protocol::V1, Phase::Open { .. }) => self.close(outcome, producer),
            (Protocol::V1, _) if is_repeat => return Ok(Verdict::Unchanged),
            // The request that would have opened this epoch's first transaction may have been lost.
            (Protocol::V1, Phase::Idle { last: None }) if outcome == Outcome::Abort => {
                return Ok(Verdict::Unchanged);
            }
            (Protocol::V2, Phase::Open { .. }) => {
                self.close_and_bump_epoch(context, outcome, Some(producer));
            }
            (Protocol::V2, Phase::Ending { .. }) => return Ok(Verdict::Busy),
            // The client cannot know whether any of its writes got as far as opening a transaction.
            // One may still be on its way, and the new epoch keeps it out.
            (Protocol::V2, Phase::Idle { .. }) if outcome == Outcome::Abort => {
                self.bump_epoch(context, Some(producer));
                self.phase = Phase::Idle { last: Some(outcome) };
            }
            _ => return Err(ErrorCode::InvalidTxnState),
        }
        Ok(Verdict::Changed)
    }

    fn may_have_lost_writes(&self, cluster: &Cluster) -> bool {
        let Phase::Open { partitions, .. } = &self.phase else { return false };
        partitions.iter().any(|id| self.has_lost_since_added(cluster, id))
    }

    /// Whether the partition has lost a tail, or given up a gap, since the transaction added it.
    fn has_lost_since_added(&self, cluster: &Cluster, id: &PartitionId) -> bool {
        truncations(cluster, [id]).any(|(id, it)| self.earlier_truncations.get(&id) != Some(&it))
            || given_up(cluster, [id]).any(|(id, it)| self.earlier_gaps.get(&id) != Some(&it))
    }

    /// The coordinator's log may have lost later states than this one. So an open transaction may have
    /// been decided, and any partition may have a later one. A known decision is still delivered, but
    /// not to a partition that may have lost its marker, where it could end that later transaction.
    pub fn retire_after_own_loss(&mut self, context: &mut Context) {
        self.phase = match &self.phase {
            &Phase::Ending { since, marker, ref unmarked } => {
                let whole =
                    unmarked.iter().filter(|id| !self.has_lost_since_added(context.cluster, id));
                Phase::Ending { since, marker, unmarked: whole.copied().collect() }
            }
            Phase::Open { .. } | Phase::Idle { .. } => Phase::Idle { last: None },
        };
        self.outcomes.is_cut_short = true;
        self.retire(context, false);
    }

    /// A partition may have lost the marker or some records of this transaction, and leaves it to an
    /// operator. If the producer's current one is undecided it can never commit, and is aborted in its
    /// other partitions. Returns whether anything has changed.
    pub fn leave_to_operator(&mut self, context: &mut Context, open: OpenTransaction) -> bool {
        let is_in_use = self.producer.id == open.producer;
        if is_in_use {
            if matches!(self.phase, Phase::Open { .. }) {
                self.close(Outcome::Abort, next_epoch(self.producer));
            }
            self.retire(context, false);
        }
        match &mut self.phase {
            Phase::Ending { marker, unmarked, .. } if marker.producer.id == open.producer => {
                unmarked.remove(&open.partition) || is_in_use
            }
            _ => is_in_use,
        }
    }

    fn retire(&mut self, context: &mut Context, is_exhausted: bool) {
        let outcomes = std::mem::take(&mut self.outcomes);
        let last = outcomes.last.filter(|_| !outcomes.is_cut_short);
        self.retired.retain(|it| !(it.is_exhausted && is_exhausted));
        self.retired.push(Retired { id: self.producer.id, last, outcomes, is_exhausted });
        self.retired.drain(..self.retired.len().saturating_sub(MOST_RETIRED));
        (self.producer, self.former) = (new_identity(context), None);
    }

    pub fn producer_ids(&self) -> impl Iterator<Item = ProducerId> {
        let retired = self.retired.iter().map(|it| it.id);
        retired.chain([self.producer.id]).chain(self.marker().map(|it| it.producer.id))
    }

    /// The decision on a transaction that a partition asks about, if it is known.
    pub fn decision_on(&self, open: OpenTransaction) -> Option<Outcome> {
        if self.producer.id == open.producer {
            // It may be the transaction that is open now, so the answer must hold however that ends.
            let [one, other] = [Outcome::Commit, Outcome::Abort].map(|outcome| {
                let mut outcomes = self.outcomes.clone();
                if let Phase::Open { partitions, .. } = &self.phase {
                    outcomes.note(self.serial, outcome, partitions);
                }
                outcomes.of(open)
            });
            return one.filter(|_| one == other);
        }
        let retired = self.retired.iter().find(|it| it.id == open.producer)?;
        let only = retired.last.filter(|(serial, _)| *serial == open.last_marker.next());
        only.map(|(_, outcome)| outcome).or_else(|| retired.outcomes.of(open))
    }

    pub fn last_commit_for(&self, open: OpenTransaction) -> Option<TransactionSerial> {
        if self.producer.id == open.producer {
            // The transaction that is open now may yet commit.
            let is_open = matches!(self.phase, Phase::Open { .. });
            let ended = self.outcomes.last_commit_for(open).filter(|it| it.get() > 0 || !is_open);
            return ended.or(Some(self.serial));
        }
        let retired = self.retired.iter().find(|it| it.id == open.producer)?;
        match retired.last.filter(|(serial, _)| *serial == open.last_marker.next()) {
            Some((serial, _)) => Some(serial),
            None => retired.outcomes.last_commit_for(open),
        }
    }

    /// Aborts the open transaction. The producer has not been replaced, so it may claim the new
    /// epoch and go on.
    pub fn time_out(&mut self, context: &mut Context) {
        self.close_and_bump_epoch(context, Outcome::Abort, Some(self.producer));
    }

    /// Completes the transaction if every partition has its marker, and returns whether it did.
    pub fn finish(&mut self) -> bool {
        let done = matches!(&self.phase, Phase::Ending { unmarked, .. } if unmarked.is_empty());
        if done {
            self.phase = Phase::Idle { last: self.outcome() };
        }
        done
    }

    fn admit(&self, producer: ProducerIdentity) -> Result<(), ErrorCode> {
        if producer == self.producer {
            Ok(())
        } else if self.producer_ids().any(|id| id == producer.id) || Some(producer) == self.former {
            Err(ErrorCode::ProducerFenced)
        } else {
            Err(ErrorCode::InvalidProducerIdMapping)
        }
    }

    pub fn outcome(&self) -> Option<Outcome> {
        match self.phase {
            Phase::Idle { last } => last,
            Phase::Open { .. } => None,
            Phase::Ending { marker, .. } => Some(marker.outcome),
        }
    }

    fn close(&mut self, outcome: Outcome, producer: ProducerIdentity) {
        let Phase::Open { since, partitions } = &mut self.phase else {
            unreachable!("only an open transaction is closed")
        };
        let marker = Marker { producer, serial: self.serial, outcome };
        self.outcomes.note(self.serial, outcome, partitions);
        self.phase = Phase::Ending { since: *since, marker, unmarked: std::mem::take(partitions) };
    }

    /// Ends the transaction and bumps the epoch. The markers carry the new epoch, which fences the
    /// old one in each partition.
    fn close_and_bump_epoch(
        &mut self,
        context: &mut Context,
        outcome: Outcome,
        former: Option<ProducerIdentity>,
    ) {
        self.close(outcome, next_epoch(self.producer));
        self.bump_epoch(context, former);
    }

    fn bump_epoch(&mut self, context: &mut Context, former: Option<ProducerIdentity>) {
        let next = next_epoch(self.producer);
        match next.epoch < ProducerEpoch::LAST {
            true => self.producer = next,
            false => self.retire(context, true),
        }
        self.former = former;
    }
}

fn truncations<'a>(
    cluster: &Cluster,
    partitions: impl IntoIterator<Item = &'a PartitionId>,
) -> impl Iterator<Item = (PartitionId, Truncation)> {
    partitions.into_iter().filter_map(|&id| Some((id, cluster.partition(id)?.last_lost_tail()?)))
}

/// How many offsets each partition has given up in gaps.
fn given_up<'a>(
    cluster: &Cluster,
    partitions: impl IntoIterator<Item = &'a PartitionId>,
) -> impl Iterator<Item = (PartitionId, u64)> {
    partitions.into_iter().filter_map(|&id| {
        let gaps = &cluster.partition(id)?.written_off.as_ref()?.gaps;
        let count = gaps.iter().map(|gap| gap.end.get() - gap.start.get()).sum();
        (count > 0).then_some((id, count))
    })
}

fn next_epoch(producer: ProducerIdentity) -> ProducerIdentity {
    ProducerIdentity { epoch: ProducerEpoch::new(producer.epoch.get() + 1), ..producer }
}

fn new_identity(context: &mut Context) -> ProducerIdentity {
    ProducerIdentity { id: (context.new_producer_id)(), epoch: ProducerEpoch::default() }
}
