//! Runs a group or transaction coordinator for each partition of the two internal topics that this
//! broker leads.
//!
//! A *shard* is the coordinator of one partition during one leader epoch. Most requests get their
//! result from the shard at once. Others, such as JoinGroup, are *deferred*: the shard keeps a
//! ticket for them and replies later.
//!
//! # Invariant
//!
//! No reply or marker leaves this broker until everything that its shard had written by then is
//! committed, and the shard is known to have still led its partition when it produced that output.
//! A write that commits proves both. If either fails, the client is told to find its coordinator
//! again.

mod add_partitions;
mod markers;
mod shard;
mod topics;

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_coordinator::{Context, Groups, Machine, Output, Reply, Ticket, Transactions};
use hawser_model::metadata::Topic;
use hawser_model::{NodeId, Offset};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::transaction::Message;

use crate::Broker;
use crate::broker::Then;
use crate::gather::Part;
use add_partitions::PartitionAdds;
pub use add_partitions::Writer;
use shard::{Shard, ShardId};

/// How long a response waits for a commit. Stock clients wait far longer for the response.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Coordinators {
    groups: ShardSet<Groups>,
    transactions: ShardSet<Transactions>,
    partition_adds: PartitionAdds,
    /// Whether this broker may have gained or lost the leadership of an internal topic's partition.
    needs_review: bool,
    last_ticket: u64,
}

/// This broker's shards of one kind: those for groups, or those for transactions.
#[derive(Default)]
pub struct ShardSet<M> {
    /// By partition index.
    shards: BTreeMap<u32, Shard<M>>,
    /// The requests that wait for the controller to create the internal topic.
    awaiting_topic: Vec<Then<()>>,
}

/// A kind of coordinator (for groups or for transactions), with its internal topic.
pub trait Kind: Machine + 'static {
    const TOPIC: &str;

    fn shard_set(coordinators: &mut Coordinators) -> &mut ShardSet<Self>;
}

impl Kind for Groups {
    const TOPIC: &str = Topic::GROUPS;

    fn shard_set(coordinators: &mut Coordinators) -> &mut ShardSet<Self> {
        &mut coordinators.groups
    }
}

impl Kind for Transactions {
    const TOPIC: &str = Topic::TRANSACTIONS;

    fn shard_set(coordinators: &mut Coordinators) -> &mut ShardSet<Self> {
        &mut coordinators.transactions
    }
}

/// Whether a request needs to write to its coordinator's partition.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Intent {
    /// The request seldom or never writes, so it is served even while nothing can be committed.
    Read,
    Write,
}

impl Coordinators {
    pub fn review(&mut self) {
        self.needs_review = true;
    }

    /// The group coordinators that have finished loading.
    pub fn groups(&self) -> impl Iterator<Item = &Groups> {
        self.groups.shards.values().filter(|shard| shard.is_loaded).map(|shard| &shard.machine)
    }

    /// Has the shards reviewed on every tick, because a leader can be deposed, or lose its disk,
    /// without any change in the metadata.
    pub fn tick(&mut self) {
        self.needs_review |= !self.groups.shards.is_empty() || !self.transactions.shards.is_empty();
    }
}

impl Broker {
    /// Runs `act` on the coordinator of `key`, a group id or a transactional id. `then` gets the
    /// result once it is safe to send.
    pub(crate) fn call_coordinator<M: Kind, T: Send + 'static>(
        &mut self,
        key: &str,
        intent: Intent,
        act: impl FnOnce(&mut M, &mut Context) -> Result<T, ErrorCode>,
        then: impl FnOnce(&mut Self, Result<T, ErrorCode>) + Send + 'static,
    ) {
        match self.shard_for::<M>(key, intent) {
            Ok(shard_id) => self.call_shard(shard_id, act, then),
            Err(code) => then(self, Err(code)),
        }
    }

    /// Runs `act` on each of this broker's shards of one kind, and joins the results.
    pub(crate) fn call_all_coordinators<M: Kind, T: Send + 'static>(
        &mut self,
        mut act: impl FnMut(&mut M, &mut Context) -> Vec<T>,
        then: impl FnOnce(&mut Self, Result<Vec<T>, ErrorCode>) + Send + 'static,
    ) {
        let begin = |broker: &mut Self, index, part: Part<Result<Vec<T>, ErrorCode>>| {
            let ask = |machine: &mut M, context: &mut Context| Ok(act(machine, context));
            match broker.loaded_shard::<M>(index, Intent::Read) {
                Ok(shard_id) => {
                    broker.call_shard(shard_id, ask, |broker, it| part.fill(broker, it))
                }
                Err(code) => part.fill(broker, Err(code)),
            }
        };
        self.gather(self.partitions_led::<M>(), begin, |broker, parts| {
            let all = parts.into_iter().collect::<Result<Vec<_>, _>>();
            // This is the only error after which every client retries on the same broker.
            let all = all.or(Err(ErrorCode::CoordinatorLoadInProgress));
            then(broker, all.map(|parts| parts.into_iter().flatten().collect()));
        });
    }

    /// Gives the coordinator of `key` a request that it may reply to later, by its ticket.
    pub(crate) fn call_coordinator_deferred<M: Kind>(
        &mut self,
        key: &str,
        act: impl FnOnce(&mut M, &mut Context, Ticket),
        then: impl FnOnce(&mut Self, Reply) + Send + 'static,
    ) {
        let shard_id = match self.shard_for::<M>(key, Intent::Write) {
            Ok(shard_id) => shard_id,
            Err(code) => return then(self, Reply::Refused(code)),
        };
        self.coordinators.last_ticket += 1;
        let ticket = Ticket(self.coordinators.last_ticket);
        self.shard::<M>(shard_id)
            .expect("it was just found")
            .tickets
            .insert(ticket, Box::new(then));
        self.run_and_publish(shard_id, |machine, context| act(machine, context, ticket));
    }

    fn call_shard<M: Kind, T: Send + 'static>(
        &mut self,
        shard_id: ShardId,
        act: impl FnOnce(&mut M, &mut Context) -> Result<T, ErrorCode>,
        then: impl FnOnce(&mut Self, Result<T, ErrorCode>) + Send + 'static,
    ) {
        let (result, out) = self.run(shard_id, act);
        let then = move |broker: &mut Self, safety: Result<(), _>| then(broker, safety.and(result));
        self.publish::<M>(shard_id, out, Some(Box::new(then)));
    }

    /// Runs `act` on a loaded shard and publishes its output, when no request waits for a result.
    fn run_and_publish<M: Kind>(
        &mut self,
        shard_id: ShardId,
        act: impl FnOnce(&mut M, &mut Context),
    ) {
        let ((), out) = self.run(shard_id, act);
        self.publish::<M>(shard_id, out, None);
    }

    fn run<M: Kind, T>(
        &mut self,
        shard_id: ShardId,
        act: impl FnOnce(&mut M, &mut Context) -> T,
    ) -> (T, Output) {
        let mut out = Output::default();
        let broker_epoch = self.controller.broker_epoch().expect("only a registered broker leads");
        let mut context = Context {
            now: self.clock.cluster_now(),
            epoch: shard_id.epoch,
            settings: &self.config.settings.coordinator,
            cluster: &self.cluster,
            new_producer_id: &mut || self.producer_ids.issue(broker_epoch, &self.cluster),
            out: &mut out,
        };
        let shard = M::shard_set(&mut self.coordinators).shards.get_mut(&shard_id.index);
        let result = act(&mut shard.expect("the shard is loaded").machine, &mut context);
        self.set_wake_timer::<M>(shard_id);
        (result, out)
    }

    /// Appends a shard's entries to its log, and sends its replies and markers once they are safe.
    fn publish<M: Kind>(
        &mut self,
        shard_id: ShardId,
        Output { entries, replies, deliveries }: Output,
        then: Option<Then<Result<(), ErrorCode>>>,
    ) {
        for entry in &entries {
            self.append_entry(shard_id.replica_id, entry);
        }
        if replies.is_empty() && deliveries.is_empty() && then.is_none() {
            return;
        }
        let tickets = &mut self.shard::<M>(shard_id).expect("the shard is loaded").tickets;
        let claim = |(ticket, reply)| (tickets.remove(&ticket).expect("it has one reply"), reply);
        let replies: Vec<_> = replies.into_iter().map(claim).collect();
        self.when_safe(shard_id, !entries.is_empty(), move |broker, safety| {
            for (then, reply) in replies {
                then(broker, safety.map_or_else(Reply::Refused, |()| reply));
            }
            if safety.is_ok() {
                deliveries.into_iter().for_each(|delivery| broker.deliver(delivery));
            }
            if let Some(then) = then {
                then(broker, safety);
            }
        });
    }

    /// Calls `then` once the shard's whole log is committed. If the shard has not just written, its
    /// leadership is confirmed first.
    fn when_safe(
        &mut self,
        shard_id: ShardId,
        has_written: bool,
        then: impl FnOnce(&mut Self, Result<(), ErrorCode>) + Send + 'static,
    ) {
        let end = self.as_leading(shard_id.replica_id).expect("the shard is loaded").log.end();
        let await_commit = move |broker: &mut Self, leads: bool| match end {
            _ if !leads => then(broker, Err(ErrorCode::NotCoordinator)),
            Offset::ZERO => then(broker, Ok(())),
            _ => broker.when_committed(
                shard_id.replica_id,
                last(end),
                COMMIT_TIMEOUT,
                |broker, outcome| {
                    then(broker, outcome.or(Err(ErrorCode::CoordinatorNotAvailable)));
                },
            ),
        };
        if has_written {
            await_commit(self, true);
        } else {
            self.when_confirmed(shard_id.replica_id, await_commit);
        }
    }

    pub(crate) fn settle_coordinators(&mut self) {
        if std::mem::take(&mut self.coordinators.needs_review) {
            self.review_shards::<Groups>();
            self.review_shards::<Transactions>();
        }
        self.send_partition_adds();
    }

    pub(crate) fn take_transaction_message(&mut self, from: NodeId, message: Message) {
        match message {
            Message::AddPartitions(id, add_partitions) => {
                self.take_add_partitions(from, id, add_partitions)
            }
            Message::PartitionsAdded(id, result) => self.take_partitions_added(id, result),
            Message::WriteMarker(delivery) => self.take_marker(from, delivery),
            Message::MarkerWritten(delivery) => self.take_marker_written(&delivery),
        }
    }
}

/// The last offset of a non-empty log whose end offset is `end`.
fn last(end: Offset) -> Offset {
    Offset::new(end.get() - 1)
}
