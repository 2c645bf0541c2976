//! One transactional id: its state, its timers, and the calls that wait for its markers.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::metadata::Topic;
use hawser_model::{Instant, PartitionId, Timestamp};
use hawser_protocol::batch::Outcome;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::transaction::{Claim, Delivery, Ended, OpenTransaction, Protocol};

use super::late_calls::{LateCalls, Source};
use super::marker_window::{Flight, MarkerWindow};
use super::record;
use super::state::{Call, Phase, State, Verdict};
use crate::alarms::Alarms;
use crate::memory_budget::{
    Account, Charge, MemoryBudget, TRANSACTION_BYTES, TRANSACTION_PARTITION_BYTES, of_listed,
};
use crate::{Context, Entry, Granted, Name, Reply, Ticket};

/// How soon markers that were not acknowledged go out again.
const REDELIVERY_INTERVAL: Duration = Duration::from_millis(200);

/// How long a call waits for the previous transaction's markers before its client is told to retry.
const MARKER_WAIT_TIMEOUT: Duration = Duration::from_secs(2);

/// What all the transactional ids of one coordinator share.
#[derive(Debug, Default)]
pub struct Shared {
    pub alarms: Alarms,
    pub memory_budget: MemoryBudget,
    /// Refuses only new ids, since an earlier release may have taken more than it has room for.
    pub listing_budget: MemoryBudget,
    pub window: MarkerWindow,
}

#[derive(Clone, Copy, Debug)]
pub struct Caller {
    pub ticket: Ticket,
    pub source: Option<Source>,
}

#[derive(Debug)]
pub struct Transaction {
    id: Name,
    state: State,
    late_calls: LateCalls,
    /// When the transaction times out, its markers are sent again, or its id expires.
    due_at: Instant,
    /// The start of the open transaction that `due_at` was set for. Its timeout is worked out once
    /// and then left to the monotonic clock, so that uncertainty about the cluster time cannot keep
    /// extending it.
    timed_since: Option<Timestamp>,
    /// Calls that came while markers were on their way, each with its deadline.
    waiting: Vec<(Instant, Caller, Call)>,
    /// The replies to v1 aborts whose markers are on their way, each with its deadline. So every partition
    /// knows of the abort before its producer goes on.
    held_aborts: Vec<(Instant, Ticket, Reply)>,
    /// See [`Delivery::offset_adds`]. It lacks a partition that was added under another coordinator.
    offset_adds: BTreeMap<PartitionId, u32>,
    flight: Flight,
    account: Account,
    listing_account: Account,
}

impl Transaction {
    pub fn new(id: Name, state: State, late_calls: LateCalls) -> Self {
        let (due_at, timed_since, waiting, held_aborts, offset_adds, flight, account) =
            Default::default();
        Self {
            id,
            state,
            late_calls,
            due_at,
            timed_since,
            waiting,
            held_aborts,
            offset_adds,
            flight,
            account,
            listing_account: Account::default(),
        }
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    pub fn distrust_open_connections(&mut self, context: &Context) {
        self.late_calls = LateCalls::after_load(context.now.instant, None);
    }

    pub fn ender(&self) -> Option<u64> {
        self.late_calls.ender
    }

    pub fn into_state(self) -> State {
        self.state
    }

    pub fn is_at_rest(&self) -> bool {
        self.state.unfinished().is_none() && self.waiting.is_empty()
    }

    pub fn note_went_on(&mut self, after: Granted) {
        if self.state.granted() == after && self.state.outcome().is_some() {
            self.late_calls.note_begun();
        }
    }

    /// Answers a leader's question about an open transaction of one of this id's producer ids.
    pub fn claim(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        open: OpenTransaction,
    ) -> Claim {
        if open.spans_loss
            && self.state.leave_to_operator(context, open)
            && !self.finish_if_delivered(context, shared)
        {
            self.save(context, shared);
        }
        match &self.state.phase {
            _ if self.state.producer.id == open.producer && !open.is_unmarked => Claim::Live,
            Phase::Ending { marker, unmarked, .. }
                if marker.producer.id == open.producer
                    && unmarked.contains(&open.partition)
                    && !open.is_unmarked =>
            {
                Claim::Marking
            }
            _ => Claim::Retired {
                transactional_id: self.id.clone(),
                outcome: self.state.decision_on(open),
                last_commit: self.state.last_commit_for(open),
            },
        }
    }

    pub fn call(&mut self, context: &mut Context, shared: &mut Shared, caller: Caller, call: Call) {
        let deadline = context.now.instant + MARKER_WAIT_TIMEOUT;
        let is_v1_abort =
            matches!(call, Call::End { outcome: Outcome::Abort, protocol: Protocol::V1, .. });
        let reply = match self.decide(context, shared, caller.source, &call) {
            Ok(Verdict::Changed | Verdict::Unchanged)
                if is_v1_abort && self.state.marker().is_some() =>
            {
                shared.alarms.ring_by(&self.id, deadline);
                return self.held_aborts.push((
                    deadline,
                    caller.ticket,
                    Reply::Granted(self.state.granted()),
                ));
            }
            Ok(_) if let (Call::Verify { .. }, Some(abort)) = (&call, self.state.last_abort) => {
                let abort = Ended { at: context.now.corrected(abort.at), ..abort };
                Reply::GrantedAfterAbort(self.state.granted(), abort)
            }
            Ok(Verdict::Changed | Verdict::Unchanged) => Reply::Granted(self.state.granted()),
            Err(code) => Reply::Refused(code),
            // Waiting here spares the client a back-off between one transaction and the next.
            Ok(Verdict::Busy | Verdict::Aborting) => {
                shared.alarms.ring_by(&self.id, deadline);
                return self.waiting.push((deadline, caller, call));
            }
        };
        context.out.replies.push((caller.ticket, reply));
    }

    fn decide(
        &mut self,
        context: &mut Context,
        shared: &mut Shared,
        source: Option<Source>,
        call: &Call,
    ) -> Result<Verdict, ErrorCode> {
        if let Some(source) = source {
            self.late_calls.admit(&mut self.state, call, source, context.now)?;
        }
        if let Call::End { producer, outcome: Outcome::Abort, protocol: Protocol::V1 } = *call
            && match self.state.outcome() {
                // The call that would have opened the aborted transaction has come, and was refused.
                Some(Outcome::Commit) => {
                    producer == self.state.producer && self.late_calls.has_begun()
                }
                // It has timed out, and nobody has replaced the producer, which will claim the new epoch.
                Some(Outcome::Abort) => {
                    Some(producer) == self.state.former && source.is_some_and(|it| it.renews_epoch)
                }
                None => false,
            }
        {
            return Ok(Verdict::Unchanged);
        }
        let bytes = self.state.partitions_added_by(call) * TRANSACTION_PARTITION_BYTES;
        let written =
            memory_size(&self.id) + self.state.listed_partitions() * TRANSACTION_PARTITION_BYTES;
        if !matches!(call, Call::Verify { .. }) && !context.workload.admits(written + bytes) {
            return Err(ErrorCode::CoordinatorLoadInProgress);
        }
        let (moment, charge) =
            ((context.settings, context.now.instant), Charge { bytes, is_new: false });
        if !shared.memory_budget.admits(moment, (&self.id, self.state.owner.as_ref()), charge) {
            return Err(ErrorCode::PolicyViolation);
        }
        let verdict = self.state.decide(context, call)?;
        if let (Some(_), Call::Add { partitions, .. }) = (source, call) {
            self.count_offset_add(context, partitions, verdict);
        }
        self.state.owner = self.state.owner.take().or_else(|| context.user.clone());
        // A repeated EndTxn changes nothing else, but it shows that the id is still in use.
        let could_expire = matches!(self.state.phase, Phase::Idle { .. });
        if could_expire || matches!(verdict, Verdict::Changed | Verdict::Aborting) {
            self.save(context, shared);
        }
        Ok(verdict)
    }

    fn count_offset_add(&mut self, context: &Context, added: &[PartitionId], verdict: Verdict) {
        let &[partition] = added else { return };
        if context.cluster.topic(partition.topic).is_some_and(|it| it.name == Topic::GROUPS) {
            match (verdict, self.offset_adds.get_mut(&partition)) {
                (Verdict::Changed, _) => _ = self.offset_adds.insert(partition, 1),
                (Verdict::Unchanged, Some(count)) => *count = count.saturating_add(1),
                _ => {}
            }
        }
    }

    pub fn delivered(&mut self, context: &mut Context, shared: &mut Shared, receipt: &Delivery) {
        if let Phase::Ending { marker, unmarked, .. } = &mut self.state.phase
            && *marker == receipt.marker
        {
            let marked = receipt.partitions.iter().filter(|it| unmarked.remove(it)).count();
            shared.window.land(&mut self.flight, marked);
            if !self.finish_if_delivered(context, shared) && !self.flight.is_in_flight() {
                self.schedule(context, shared);
            }
        }
    }

    /// Sends markers, now that the window has given this transaction its turn.
    pub fn send_markers(&mut self, context: &mut Context, shared: &mut Shared) {
        let Phase::Ending { marker, unmarked, .. } = &self.state.phase else {
            unreachable!("a transaction that has ended leaves the queue")
        };
        let partitions = shared.window.take_off(&mut self.flight, unmarked);
        let (transactional_id, loss_ends) = (self.id.clone(), BTreeMap::new());
        let (marker, offset_adds) = (*marker, self.offset_adds.clone());
        let delivery = Delivery { transactional_id, marker, partitions, loss_ends, offset_adds };
        context.out.deliveries.push(delivery);
        self.due_at = context.now.instant + REDELIVERY_INTERVAL;
        shared.alarms.ring_by(&self.id, self.due_at);
    }

    fn finish_if_delivered(&mut self, context: &mut Context, shared: &mut Shared) -> bool {
        let is_finished = self.state.finish();
        if is_finished {
            if self.state.outcome() == Some(Outcome::Abort) {
                self.state.last_abort =
                    Some(Ended { serial: self.state.serial, at: context.now.latest });
            }
            self.offset_adds.clear();
            self.save(context, shared);
            context.out.replies.extend(self.held_aborts.drain(..).map(|it| (it.1, it.2)));
            for (_, caller, call) in std::mem::take(&mut self.waiting) {
                self.call(context, shared, caller, call);
            }
        }
        is_finished
    }

    /// A transaction that began while no controller was active is stamped ahead of the cluster
    /// time. It is stamped again, or each coordinator would give it a whole timeout until then.
    pub fn resume(&mut self, context: &mut Context, shared: &mut Shared) {
        match &mut self.state.phase {
            Phase::Open { since, .. } if *since > context.now.latest => {
                *since = context.now.latest;
                self.save(context, shared);
            }
            _ => self.schedule(context, shared),
        }
    }

    pub fn resume_after_loss(&mut self, context: &mut Context, shared: &mut Shared) {
        self.state.retire_after_own_loss(context);
        self.state.finish();
        self.save(context, shared);
    }

    pub fn save(&mut self, context: &mut Context, shared: &mut Shared) {
        self.state.updated_at = context.now.latest;
        let record = record::write(&self.id, &self.state, context.cluster, context.now);
        context.write(Entry::Records(vec![record]));
        self.schedule(context, shared);
    }

    /// Updates the id's charge to the memory budget, queues any outstanding markers, and sets the
    /// alarm for whatever comes next.
    pub fn schedule(&mut self, context: &mut Context, shared: &mut Shared) {
        // The cluster time may have gone back.
        self.state.updated_at = self.state.updated_at.min(context.now.latest);
        self.charge(shared);
        let (id, state, now) = (&self.id, &self.state, context.now);
        let timed_since = self.timed_since.take();
        let wait = match &state.phase {
            Phase::Open { since, .. } => {
                self.timed_since = Some(*since);
                match timed_since == Some(*since) {
                    true => self.due_at - now.instant,
                    false => state.timeout.saturating_sub(now.age_of(*since)),
                }
            }
            Phase::Ending { unmarked, .. } => {
                return shared.window.enqueue(id, &mut self.flight, unmarked.len(), now.instant);
            }
            Phase::Idle { .. } => context
                .settings
                .transactional_id_expiry
                .saturating_sub(now.age_of(state.updated_at)),
        };
        shared.window.withdraw(id, &mut self.flight);
        self.due_at = now.instant + wait;
        shared.alarms.ring_by(id, self.due_at);
    }

    pub fn charge(&mut self, shared: &mut Shared) {
        let (id, state) = (&self.id, &self.state);
        let bytes = memory_size(id) + state.listed_partitions() * TRANSACTION_PARTITION_BYTES;
        shared.memory_budget.recharge(&mut self.account, state.owner.as_ref(), bytes);
        let listed = of_listed(id.len());
        shared.listing_budget.recharge(&mut self.listing_account, state.owner.as_ref(), listed);
    }

    pub fn release(&mut self, shared: &mut Shared) {
        shared.memory_budget.recharge(&mut self.account, None, 0);
        shared.listing_budget.recharge(&mut self.listing_account, None, 0);
    }

    /// Handles the alarm, and returns whether the id has expired.
    pub fn wake(&mut self, context: &mut Context, shared: &mut Shared) -> bool {
        let now = context.now.instant;
        let overdue = self.held_aborts.extract_if(.., |(until, ..)| *until <= now);
        context.out.replies.extend(overdue.map(|it| (it.1, it.2)));
        for (_, Caller { ticket, .. }, _) in
            self.waiting.extract_if(.., |(until, ..)| *until <= now)
        {
            context.out.replies.push((ticket, Reply::Refused(ErrorCode::ConcurrentTransactions)));
        }
        context
            .workload
            .spend(TRANSACTION_BYTES + self.state.partition_count() * TRANSACTION_PARTITION_BYTES);
        let deadlines =
            [self.waiting.first().map(|it| it.0), self.held_aborts.first().map(|it| it.0)];
        for deadline in deadlines.into_iter().flatten() {
            shared.alarms.ring_by(&self.id, deadline);
        }
        match &mut self.state.phase {
            _ if self.flight.is_queued() => {}
            _ if self.due_at > now => shared.alarms.ring_by(&self.id, self.due_at),
            Phase::Open { .. } => {
                self.state.time_out(context);
                self.save(context, shared);
            }
            Phase::Ending { unmarked, .. } => {
                unmarked.retain(|partition| !context.cluster.was_deleted(partition.topic));
                if !self.finish_if_delivered(context, shared) {
                    self.schedule(context, shared);
                }
            }
            Phase::Idle { .. } if !self.waiting.is_empty() => {}
            Phase::Idle { .. } => {
                self.release(shared);
                context.write(Entry::Records(vec![record::tombstone(&self.id)]));
                return true;
            }
        }
        false
    }
}

pub fn memory_size(id: &str) -> usize {
    TRANSACTION_BYTES + id.len()
}
