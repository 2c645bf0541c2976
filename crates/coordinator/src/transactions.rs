//! The transaction coordinator for one partition of `__transaction_state`.
//!
//! # Invariant
//!
//! No transaction hangs. A leader lets a transaction into its partition only once the partition has
//! been added to the transaction here, and only if it has not yet seen that transaction's marker.
//! An open transaction is aborted at its timeout, and the marker of one that has ended is sent
//! repeatedly, by whichever broker leads the coordinator's partition, until every added partition
//! has committed it.
//!
//! After a loss that cannot hold, and nothing is guessed. The producer id is *retired*: its
//! transactional id gets a new one, and what the old one has left open waits for an operator.

mod admin;
mod dormancy;
mod dormant;
mod late_calls;
mod marker_window;
mod record;
mod state;
mod transaction;

pub use admin::Filter;
pub use late_calls::{MAY_BE_LATE, NEEDS_PROBE, Source};
pub use state::Call;

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::Instant;
use hawser_protocol::batch::Outcome;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::transaction::{Delivery, OpenTransaction};

use self::dormancy::Sweep;
use self::dormant::Dormant;
use self::late_calls::LateCalls;
use self::state::State;
use self::transaction::{Caller, Shared, Transaction, memory_size};
use crate::memory_budget::{Charge, of_listed};
use crate::{Context, Entry, Granted, Machine, Name, Reply, Ticket, Unreadable};

#[derive(Debug, Default)]
pub struct Transactions {
    ids: BTreeMap<Name, Transaction>,
    /// While loading: the ids whose latest state may have been lost.
    stale: BTreeSet<Name>,
    /// How many losses the log has had. After one, an id that is unknown may not just have expired.
    losses: u32,
    /// The last transaction of each id whose loaded state was a commit.
    loaded_commits: Vec<Granted>,
    dormant: Dormant,
    sweep: Sweep,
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
        if !self.ids.contains_key(id) && !id.is_empty() {
            self.make_room(context);
            self.rouse(context, id);
        }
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
        // Its producer may have been replaced, or granted a commit. Any other error lets it abort and go on.
        if self.losses > 0 && !matches!(call, Call::Init { former: None, .. }) {
            return Reply::Refused(ErrorCode::ProducerFenced);
        }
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

    /// Replies with a claim to each of these transactions whose producer id is known here.
    pub fn claim(&mut self, context: &mut Context, ticket: Ticket, open: &[OpenTransaction]) {
        let (mut asked, mut claims) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        open.iter().for_each(|&it| asked.entry(it.producer).or_default().push(it));
        for id in self.dormant.owners_of(&asked.keys().copied().collect()) {
            self.rouse(context, &id);
        }
        for transaction in self.ids.values_mut() {
            let own = transaction.state().producer_ids().filter_map(|id| asked.remove(&id));
            for open in Vec::from_iter(own.flatten()) {
                claims.push((open, transaction.claim(context, &mut self.shared, open)));
            }
        }
        context.out.replies.push((ticket, Reply::Claims(claims)));
        self.send_markers(context);
    }

    /// A former coordinator has heard the producer begin a later transaction than this one.
    pub fn note_went_on(&mut self, id: &str, after: Granted) {
        self.ids.get_mut(id).into_iter().for_each(|it| it.note_went_on(after));
    }

    pub fn into_loaded_commits(self) -> Vec<Granted> {
        self.loaded_commits
    }

    /// The leaders of these partitions have committed a transaction's marker.
    pub fn delivered(&mut self, context: &mut Context, receipt: &Delivery) {
        if let Some(transaction) = self.ids.get_mut(&receipt.transactional_id) {
            transaction.delivered(context, &mut self.shared, receipt);
        }
        self.send_markers(context);
    }

    /// Ends each event: sends as many markers as the window has room for.
    fn send_markers(&mut self, context: &mut Context) {
        while let Some(id) = self.shared.window.pop() {
            let transaction = self.ids.get_mut(&id).expect("only an idle id expires");
            transaction.send_markers(context, &mut self.shared);
        }
    }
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
        let Entry::Records(records) = entry else { return Err(Unreadable::Layout("batch")) };
        for record in records {
            let (id, state) = record::read(record)?;
            self.stale.remove(&id);
            if !self.ids.contains_key(&id) {
                self.make_room_while_loading();
                self.dormant.remove(&mut self.shared.memory_budget, &id);
            }
            let replaced = match state {
                Some(state) => {
                    let mut loaded = Transaction::new(id.clone(), state, LateCalls::default());
                    loaded.charge(&mut self.shared);
                    self.ids.insert(id, loaded)
                }
                None => self.ids.remove(&id),
            };
            replaced.into_iter().for_each(|mut it| it.release(&mut self.shared));
        }
        Ok(())
    }

    fn replay_truncation(&mut self) {
        self.stale = self.ids.keys().cloned().collect();
        self.losses += 1;
    }

    fn resume(&mut self, context: &mut Context) {
        for (id, transaction) in &mut self.ids {
            transaction.distrust_open_connections(context);
            if transaction.state().outcome() == Some(Outcome::Commit) {
                self.loaded_commits.push(transaction.state().granted());
            }
            match self.stale.remove(id) {
                true => transaction.resume_after_loss(context, &mut self.shared),
                false => transaction.resume(context, &mut self.shared),
            }
        }
        self.make_room_after_loading(context);
        self.send_markers(context);
    }

    fn wake(&mut self, context: &mut Context) {
        while context.workload.admits_timer()
            && let Some(id) = self.shared.alarms.pop_due(context.now.instant)
        {
            let transaction = self.ids.get_mut(&id).expect("an id that expires sets no alarm");
            if transaction.wake(context, &mut self.shared) {
                self.ids.remove(&id);
            }
        }
        self.expire_dormant(context);
        self.send_markers(context);
    }

    fn next_wake(&self) -> Option<Instant> {
        self.shared.alarms.next().into_iter().chain(self.sweep.next_expiry).min()
    }
}
