//! The transaction coordinator for one partition of `__transaction_state`.
//!
//! # Invariant
//!
//! No transaction hangs. A leader lets a transaction into its partition only once the partition has
//! been added to the transaction here, and only if it has not yet seen that transaction's marker.
//! An open transaction is aborted at its timeout, and the marker of one that has ended is sent
//! repeatedly, by whichever broker leads the coordinator's partition, until every added partition
//! has committed it.

mod admin;
mod state;

pub use admin::Filter;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_model::{Instant, PartitionId, ProducerIdentity, Timestamp};
use hawser_protocol::batch::Outcome;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::transaction::{Delivery, Protocol};
use serde::{Deserialize, Serialize};

use self::state::{Phase, State, Verdict};
use crate::alarms::Alarms;
use crate::entry::Record;
use crate::memory_budget::{Charge, MemoryBudget, TRANSACTION_BYTES, TRANSACTION_PARTITION_BYTES};
use crate::{Context, Entry, Granted, Machine, Name, Reply, Ticket, Unreadable};

/// How soon markers that were not acknowledged go out again.
const REDELIVERY_INTERVAL: Duration = Duration::from_millis(200);

/// How long a call waits for the previous transaction's markers before its client is told to retry.
const MARKER_WAIT_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub struct Transactions {
    ids: BTreeMap<Name, Transaction>,
    /// While loading: the ids whose latest state may have been lost in an unclean election.
    stale: BTreeSet<Name>,
    alarms: Alarms,
    memory_budget: MemoryBudget,
}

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

#[derive(Debug)]
struct Transaction {
    state: State,
    /// When the transaction times out, its markers are sent again, or its id expires.
    due_at: Instant,
    /// The start of the open transaction that `due_at` was set for. Its timeout is worked out once
    /// and then left to the monotonic clock, so that uncertainty about the cluster time cannot keep
    /// extending it.
    timed_since: Option<Timestamp>,
    /// Calls that came while markers were on their way, each with its deadline.
    waiting: Vec<(Instant, Ticket, Call)>,
    /// How many bytes of the coordinator's memory budget are charged to this transactional id.
    charged_bytes: usize,
}

#[derive(Serialize, Deserialize)]
enum Key {
    Transaction(Name),
}

#[derive(Serialize, Deserialize)]
enum Value {
    Transaction(State),
}

impl Transactions {
    pub fn call(&mut self, context: &mut Context, id: &str, ticket: Ticket, call: Call) {
        let reply = match self.decide(context, id, &call) {
            Ok(Some(granted)) => Reply::Granted(granted),
            Err(code) => Reply::Refused(code),
            // Waiting here spares the client a back-off between one transaction and the next.
            Ok(None) => {
                let transaction = self.ids.get_mut(id).expect("only a known id is busy");
                return transaction.waiting.push((
                    context.now.instant + MARKER_WAIT_TIMEOUT,
                    ticket,
                    call,
                ));
            }
        };
        context.out.replies.push((ticket, reply));
    }

    /// `None` if the call must be tried again once the markers are committed.
    fn decide(
        &mut self,
        context: &mut Context,
        id: &str,
        call: &Call,
    ) -> Result<Option<Granted>, ErrorCode> {
        check(context, id, call)?;
        let Some(transaction) = self.ids.get_mut(id) else {
            let Call::Init { timeout, .. } = call else {
                return Err(ErrorCode::InvalidProducerIdMapping);
            };
            let charge = Charge { bytes: memory_size(id), is_new: true };
            if !self.memory_budget.admits(context, id, charge) {
                return Err(ErrorCode::PolicyViolation);
            }
            let state = State::new(context, *timeout);
            let granted = state.granted();
            self.ids.insert(id.into(), Transaction::new(state));
            self.save(context, id);
            return Ok(Some(granted));
        };
        let bytes = transaction.state.partitions_added_by(call) * TRANSACTION_PARTITION_BYTES;
        if !self.memory_budget.admits(context, id, Charge { bytes, is_new: false }) {
            return Err(ErrorCode::PolicyViolation);
        }
        let verdict = transaction.state.decide(context, call)?;
        let granted = transaction.state.granted();
        // A repeated EndTxn changes nothing else, but it shows that the id is still in use.
        let could_expire = matches!(transaction.state.phase, Phase::Idle { .. });
        if could_expire || matches!(verdict, Verdict::Changed | Verdict::Aborting) {
            self.save(context, id);
        }
        Ok(matches!(verdict, Verdict::Changed | Verdict::Unchanged).then_some(granted))
    }

    /// The leaders of these partitions have committed a transaction's marker.
    pub fn delivered(&mut self, context: &mut Context, receipt: &Delivery) {
        let Delivery { transactional_id: id, marker, partitions } = receipt;
        let Some(Transaction { state, .. }) = self.ids.get_mut(id) else { return };
        if let Phase::Ending { marker: current, unmarked, .. } = &mut state.phase
            && current == marker
        {
            for partition in partitions {
                unmarked.remove(partition);
            }
            self.finish_if_delivered(context, id);
        }
    }

    fn finish_if_delivered(&mut self, context: &mut Context, id: &str) -> bool {
        let transaction = self.ids.get_mut(id).expect("only a known id has markers");
        if !transaction.state.finish() {
            return false;
        }
        let waiting = std::mem::take(&mut transaction.waiting);
        self.save(context, id);
        for (_, ticket, call) in waiting {
            self.call(context, id, ticket, call);
        }
        true
    }

    fn save(&mut self, context: &mut Context, id: &str) {
        let state = &mut self.ids.get_mut(id).expect("only a known id is saved").state;
        state.updated_at = context.now.latest;
        let id = Name::from(id);
        let value = Value::Transaction(state.clone());
        let record = Record::new(&Key::Transaction(id.clone()), Some(&value));
        context.out.entries.push(Entry::Records(vec![record]));
        self.schedule(context, &id);
    }

    /// Updates the id's charge to the memory budget, sends any outstanding markers, and sets the
    /// alarm for whatever comes next.
    fn schedule(&mut self, context: &mut Context, id: &Name) {
        let transaction = self.ids.get_mut(id).expect("only a known id is scheduled");
        let bytes =
            memory_size(id) + transaction.state.partition_count() * TRANSACTION_PARTITION_BYTES;
        self.memory_budget.used_bytes += bytes;
        self.memory_budget.used_bytes -= std::mem::replace(&mut transaction.charged_bytes, bytes);
        let (state, now) = (&transaction.state, context.now);
        let timed_since = transaction.timed_since.take();
        let wait = match &state.phase {
            Phase::Open { since, .. } => {
                transaction.timed_since = Some(*since);
                match timed_since == Some(*since) {
                    true => transaction.due_at - now.instant,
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
        transaction.due_at = now.instant + wait;
        self.alarms.ring_by(id, transaction.due_at);
    }

    fn wake_one(&mut self, context: &mut Context, id: &Name) {
        let now = context.now.instant;
        let transaction = self.ids.get_mut(id).expect("an alarm is cancelled with its owner");
        for (_, ticket, _) in transaction.waiting.extract_if(.., |(until, ..)| *until <= now) {
            context.out.replies.push((ticket, Reply::Refused(ErrorCode::ConcurrentTransactions)));
        }
        match &mut transaction.state.phase {
            _ if transaction.due_at > now => self.alarms.ring_by(id, transaction.due_at),
            Phase::Open { .. } => {
                transaction.state.time_out(context);
                self.save(context, id);
            }
            Phase::Ending { unmarked, .. } => {
                unmarked.retain(|partition| !context.cluster.was_deleted(partition.topic));
                if !self.finish_if_delivered(context, id) {
                    self.schedule(context, id);
                }
            }
            Phase::Idle { .. } => {
                self.memory_budget.used_bytes -= transaction.charged_bytes;
                self.ids.remove(id);
                let tombstone = Record::new(&Key::Transaction(id.clone()), None::<&Value>);
                context.out.entries.push(Entry::Records(vec![tombstone]));
            }
        }
    }
}

impl Transaction {
    fn new(state: State) -> Self {
        Self {
            state,
            due_at: Instant::default(),
            timed_since: None,
            waiting: Vec::new(),
            charged_bytes: 0,
        }
    }
}

fn memory_size(id: &str) -> usize {
    TRANSACTION_BYTES + id.len()
}

fn check(context: &Context, id: &str, call: &Call) -> Result<(), ErrorCode> {
    match call {
        _ if id.is_empty() => Err(ErrorCode::InvalidRequest),
        Call::Init { timeout, .. }
            if timeout.is_zero() || *timeout > context.settings.max_transaction_timeout =>
        {
            Err(ErrorCode::InvalidTransactionTimeout)
        }
        _ => Ok(()),
    }
}

impl Machine for Transactions {
    fn replay(&mut self, entry: &Entry) -> Result<(), Unreadable> {
        let Entry::Records(records) = entry else { return Err(Unreadable) };
        for record in records {
            let (Key::Transaction(id), value) = record.read()?;
            self.stale.remove(&id);
            match value {
                Some(Value::Transaction(state)) => self.ids.insert(id, Transaction::new(state)),
                None => self.ids.remove(&id),
            };
        }
        Ok(())
    }

    fn replay_truncation(&mut self) {
        self.stale = self.ids.keys().cloned().collect();
    }

    fn resume(&mut self, context: &mut Context) {
        for id in self.ids.keys().cloned().collect::<Vec<_>>() {
            if self.stale.remove(&id) {
                self.ids.get_mut(&id).expect("it was just listed").state.start_afresh(context);
                self.save(context, &id);
            } else {
                self.schedule(context, &id);
            }
        }
    }

    fn wake(&mut self, context: &mut Context) {
        for id in self.alarms.take_due(context.now.instant) {
            self.wake_one(context, &id);
        }
    }

    fn next_wake(&self) -> Option<Instant> {
        self.alarms.next()
    }
}
