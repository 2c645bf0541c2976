//! One transactional id: its state, its timers, and the calls that wait for its markers.

use std::time::Duration;

use hawser_model::{Instant, Timestamp};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::transaction::Delivery;

use super::late_calls::{LateCalls, Source};
use super::record;
use super::state::{Call, Phase, State, Verdict};
use crate::alarms::Alarms;
use crate::memory_budget::{Charge, MemoryBudget, TRANSACTION_BYTES, TRANSACTION_PARTITION_BYTES};
use crate::{Context, Entry, Name, Reply, Ticket};

/// How soon markers that were not acknowledged go out again.
const REDELIVERY_INTERVAL: Duration = Duration::from_millis(200);

/// How long a call waits for the previous transaction's markers before its client is told to retry.
const MARKER_WAIT_TIMEOUT: Duration = Duration::from_secs(2);

/// What all the transactional ids of one coordinator share.
#[derive(Debug, Default)]
pub struct Shared {
    pub alarms: Alarms,
    pub memory_budget: MemoryBudget,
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
    /// How many bytes of the coordinator's memory budget are charged to this transactional id.
    charged_bytes: usize,
}

impl Transaction {
    pub fn new(id: Name, state: State, late_calls: LateCalls) -> Self {
        let (due_at, timed_since, waiting, charged_bytes) = Default::default();
        Self { id, state, late_calls, due_at, timed_since, waiting, charged_bytes }
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    pub fn distrust_open_connections(&mut self, context: &Context) {
        self.late_calls = LateCalls::after_load(context.now.instant);
    }

    pub fn call(&mut self, context: &mut Context, shared: &mut Shared, caller: Caller, call: Call) {
        let reply = match self.decide(context, shared, caller.source, &call) {
            Ok(Verdict::Changed | Verdict::Unchanged) => Reply::Granted(self.state.granted()),
            Err(code) => Reply::Refused(code),
            // Waiting here spares the client a back-off between one transaction and the next.
            Ok(Verdict::Busy | Verdict::Aborting) => {
                let deadline = context.now.instant + MARKER_WAIT_TIMEOUT;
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
            self.late_calls.admit(self.state.producer, call, source, context.now.instant)?;
        }
        let bytes = self.state.partitions_added_by(call) * TRANSACTION_PARTITION_BYTES;
        if !shared.memory_budget.admits(context, &self.id, Charge { bytes, is_new: false }) {
            return Err(ErrorCode::PolicyViolation);
        }
        let verdict = self.state.decide(context, call)?;
        // A repeated EndTxn changes nothing else, but it shows that the id is still in use.
        let could_expire = matches!(self.state.phase, Phase::Idle { .. });
        if could_expire || matches!(verdict, Verdict::Changed | Verdict::Aborting) {
            self.save(context, shared);
        }
        Ok(verdict)
    }

    pub fn delivered(&mut self, context: &mut Context, shared: &mut Shared, receipt: &Delivery) {
        if let Phase::Ending { marker, unmarked, .. } = &mut self.state.phase
            && *marker == receipt.marker
        {
            receipt.partitions.iter().for_each(|partition| _ = unmarked.remove(partition));
            self.finish_if_delivered(context, shared);
        }
    }

    fn finish_if_delivered(&mut self, context: &mut Context, shared: &mut Shared) -> bool {
        let is_finished = self.state.finish();
        if is_finished {
            self.save(context, shared);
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

    pub fn start_afresh(&mut self, context: &mut Context, shared: &mut Shared) {
        self.state.start_afresh(context);
        self.save(context, shared);
    }

    pub fn save(&mut self, context: &mut Context, shared: &mut Shared) {
        self.state.updated_at = context.now.latest;
        let record = record::write(&self.id, &self.state, context.cluster, context.now);
        context.out.entries.push(Entry::Records(vec![record]));
        self.schedule(context, shared);
    }

    /// Updates the id's charge to the memory budget, sends any outstanding markers, and sets the
    /// alarm for whatever comes next.
    pub fn schedule(&mut self, context: &mut Context, shared: &mut Shared) {
        let (id, state, now) = (&self.id, &self.state, context.now);
        let bytes = memory_size(id) + state.partition_count() * TRANSACTION_PARTITION_BYTES;
        shared.memory_budget.recharge(&mut self.charged_bytes, bytes);
        let timed_since = self.timed_since.take();
        let wait = match &state.phase {
            Phase::Open { since, .. } => {
                self.timed_since = Some(*since);
                match timed_since == Some(*since) {
                    true => self.due_at - now.instant,
                    false => state.timeout.saturating_sub(now.age_of(*since)),
                }
            }
            Phase::Ending { marker, unmarked, .. } => {
                let partitions = unmarked.iter().copied().collect();
                let delivery =
                    Delivery { transactional_id: id.clone(), marker: *marker, partitions };
                context.out.deliveries.push(delivery);
                REDELIVERY_INTERVAL
            }
            Phase::Idle { .. } => context
                .settings
                .transactional_id_expiry
                .saturating_sub(now.age_of(state.updated_at)),
        };
        self.due_at = now.instant + wait;
        shared.alarms.ring_by(id, self.due_at);
    }

    /// Handles the alarm, and returns whether the id has expired.
    pub fn wake(&mut self, context: &mut Context, shared: &mut Shared) -> bool {
        let now = context.now.instant;
        for (_, Caller { ticket, .. }, _) in
            self.waiting.extract_if(.., |(until, ..)| *until <= now)
        {
            context.out.replies.push((ticket, Reply::Refused(ErrorCode::ConcurrentTransactions)));
        }
        match &mut self.state.phase {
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
            Phase::Idle { .. } => {
                assert!(self.waiting.is_empty(), "a call waits although no marker is on its way");
                shared.memory_budget.recharge(&mut self.charged_bytes, 0);
                context.out.entries.push(Entry::Records(vec![record::tombstone(&self.id)]));
                return true;
            }
        }
        false
    }
}

pub fn memory_size(id: &str) -> usize {
    TRANSACTION_BYTES + id.len()
}
