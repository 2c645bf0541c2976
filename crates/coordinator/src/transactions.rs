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
mod inquiry;
mod late_calls;
mod marker_history;
mod marker_window;
mod record;
mod retired;
mod state;
mod survey;
mod transaction;

pub use admin::Filter;
pub use late_calls::{MAY_BE_LATE, Software, Source};
pub use state::Call;

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::{Instant, PartitionId, ProducerId};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::transaction::{Delivery, OpenTransaction, Trace};

use self::late_calls::LateCalls;
use self::state::{Phase, State};
use self::survey::{Knowledge, Survey};
use self::transaction::{Caller, Shared, Transaction, memory_size};
use crate::memory_budget::{Charge, of_listed};
use crate::{Context, Entry, Machine, Name, Reply, Ticket, Unreadable};

#[derive(Debug, Default)]
pub struct Transactions {
    ids: BTreeMap<Name, Transaction>,
    /// While loading: the ids whose latest state may have been lost in an unclean election.
    stale: BTreeSet<Name>,
    shared: Shared,
}

impl Transactions {
    /// `source` is `None` for a call that a partition's leader makes for the producer.
    pub fn call(
        &mut self,
        context: &mut Context,
        id: &str,
        ticket: Ticket,
        source: Option<Source>,
        call: Call,
    ) {
        let caller = Caller { ticket, source };
        let reply = match (check(context, id, &call), self.ids.get_mut(id)) {
            (Err(code), _) => Reply::Refused(code),
            (Ok(()), Some(known)) => {
                known.call(context, &mut self.shared, caller, call);
                return self.send_markers(context);
            }
            (Ok(()), None) => self.create(context, id, source, &call),
        };
        context.out.replies.push((ticket, reply));
    }

    fn create(
        &mut self,
        context: &mut Context,
        id: &str,
        source: Option<Source>,
        call: &Call,
    ) -> Reply {
        let Call::Init { timeout, .. } = call else {
            return Reply::Refused(ErrorCode::InvalidProducerIdMapping);
        };
        let charge = Charge { bytes: memory_size(id), is_new: true };
        if !context.workload.admits(charge.bytes) {
            return Reply::Refused(ErrorCode::CoordinatorLoadInProgress);
        }
        let moment = (context.settings, context.now.instant);
        let (whose, listed) = ((id, context.user.as_ref()), of_listed(id.len()));
        if !self.shared.memory_budget.admits(moment, whose, charge)
            || !self.shared.listing_budget.admits(moment, whose, Charge { bytes: listed, ..charge })
        {
            return Reply::Refused(ErrorCode::PolicyViolation);
        }
        let id = Name::from(id);
        let new = Transaction::new(
            id.clone(),
            State::new(context, *timeout),
            LateCalls::after_start(source),
        );
        let transaction = self.ids.entry(id).or_insert(new);
        transaction.save(context, &mut self.shared);
        Reply::Granted(transaction.state().granted())
    }

    /// Replies with those of these producers whose transaction is open, or still awaits a marker,
    /// and with the last markers of all. Each comes with the partitions where it was open at a skip.
    pub fn find_unfinished(
        &self,
        context: &mut Context,
        ticket: Ticket,
        asked: &BTreeMap<ProducerId, Vec<PartitionId>>,
    ) {
        let states = self.ids.values().map(Transaction::state);
        let now = context.now.instant;
        let unfinished = states.filter(|it| {
            it.unfinished().is_some() || it.may_have_committed(&self.shared.survey, now)
        });
        let producers = unfinished.map(|it| it.marker().map_or(it.producer, |it| it.producer).id);
        let found = producers.filter(|id| asked.contains_key(id)).collect();
        let mut markers = Vec::new();
        for history in self.ids.values().map(|it| &it.state().markers) {
            let skipped = history.producer().and_then(|id| asked.get(&id));
            markers.extend(history.before(skipped.into_iter().flatten()));
            markers.extend(history.last().filter(|it| asked.contains_key(&it.marker.producer.id)));
        }
        context.out.replies.push((ticket, Reply::Unfinished(found, markers)));
    }

    /// The leaders of these partitions have committed a transaction's marker.
    pub fn delivered(&mut self, context: &mut Context, receipt: &Delivery) {
        if let Some(transaction) = self.ids.get_mut(&receipt.transactional_id) {
            transaction.delivered(context, &mut self.shared, receipt);
        }
        self.send_markers(context);
    }

    /// Takes a leader's answer to this coordinator's survey.
    pub fn note_open(
        &mut self,
        context: &mut Context,
        open: &BTreeMap<PartitionId, Vec<OpenTransaction>>,
    ) {
        for (&partition, open) in open {
            for (id, open) in self.shared.survey.take_answer(partition, open) {
                if let Some(transaction) = self.ids.get_mut(&id) {
                    transaction.note_open(context, &mut self.shared, partition, open);
                }
            }
        }
        self.go_on_with_survey(context);
        self.send_markers(context);
    }

    /// Takes a leader's answer to this coordinator's question for traces.
    pub fn note_traces(
        &mut self,
        context: &mut Context,
        answers: &BTreeMap<PartitionId, (u32, Vec<Trace>)>,
    ) {
        for (id, trace) in self.shared.survey.take_traces(answers) {
            if let Some(transaction) = self.ids.get_mut(&id) {
                transaction.note_trace(context, &mut self.shared, trace);
            }
        }
        self.go_on_with_survey(context);
        self.send_markers(context);
    }

    fn go_on_with_survey(&mut self, context: &mut Context) {
        self.shared.survey.ask_if_due(context);
        for id in self.shared.survey.take_gathered(context.now.instant) {
            if let Some(transaction) = self.ids.get_mut(&id) {
                transaction.go_on(context, &mut self.shared);
            }
        }
    }

    /// Ends each event: sends as many markers as the window has room for.
    fn send_markers(&mut self, context: &mut Context) {
        for (id, retired) in std::mem::take(&mut self.shared.retired) {
            // A crash may have cut the log between the two records of an earlier try.
            if let Some(mut earlier) = self.ids.insert(id, retired) {
                earlier.release(&mut self.shared);
            }
        }
        while let Some(id) = self.shared.window.pop() {
            let transaction = self.ids.get_mut(&id).expect("only an idle id expires");
            transaction.send_markers(context, &mut self.shared);
        }
    }
}

fn check(context: &Context, id: &str, call: &Call) -> Result<(), ErrorCode> {
    match call {
        _ if id.is_empty() || retired::is_reserved(id) => Err(ErrorCode::InvalidRequest),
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
        let Entry::Records(records) = entry else { return Err(Unreadable::Layout("batch")) };
        for record in records {
            let (id, state) = record::read(record)?;
            self.stale.remove(&id);
            match state {
                Some(state) => {
                    self.ids.insert(id.clone(), Transaction::new(id, state, LateCalls::default()))
                }
                None => self.ids.remove(&id),
            };
        }
        Ok(())
    }

    fn replay_truncation(&mut self) {
        self.stale = self.ids.keys().cloned().collect();
    }

    fn replay_skip(&mut self) {
        self.ids.values_mut().for_each(Transaction::note_skip);
    }

    fn resume(&mut self, context: &mut Context) {
        for (id, transaction) in &mut self.ids {
            transaction.distrust_open_connections(context);
            match self.stale.remove(id) {
                true => transaction.start_afresh(context, &mut self.shared),
                false => transaction.resume(context, &mut self.shared),
            }
        }
        let states = self.ids.iter().map(|(id, it)| (id, it.state()));
        let doubted = states.filter(|it| it.1.knowledge != Knowledge::Whole);
        let ids = doubted.clone().map(|(id, it)| (it.producer.id, id.clone()));
        self.shared.survey = Survey::begin(context, ids.collect());
        for (_, state) in doubted.filter(|it| matches!(it.1.phase, Phase::Open { .. })) {
            self.shared.survey.inquire(state.sought(), context.now.instant);
        }
        self.shared.survey.ask_if_due(context);
        self.send_markers(context);
    }

    fn wake(&mut self, context: &mut Context) {
        if self.shared.survey.next_wake().is_some_and(|due| due <= context.now.instant) {
            self.go_on_with_survey(context);
        }
        while context.workload.admits_timer()
            && let Some(id) = self.shared.alarms.pop_due(context.now.instant)
        {
            let transaction = self.ids.get_mut(&id).expect("an id that expires sets no alarm");
            if transaction.wake(context, &mut self.shared) {
                self.ids.remove(&id);
            }
        }
        self.send_markers(context);
    }

    fn next_wake(&self) -> Option<Instant> {
        self.shared.alarms.next().into_iter().chain(self.shared.survey.next_wake()).min()
    }
}
