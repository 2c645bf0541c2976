//! The life of a coordinator shard: it loads its partition, serves requests, and is unloaded when
//! its leader epoch ends.
//!
//! # Invariant
//!
//! A shard lasts for one leader epoch. It serves only once it has replayed the whole log, all of
//! that is committed, and no write of an earlier leader can reappear. From then on nobody else
//! appends to the log, so the shard's state always equals a replay of the log up to its end.

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_coordinator::{Context, Entry, Output, Reply, Ticket, Workload};
use hawser_model::metadata::Partition;
use hawser_model::{Instant, Offset, ReplicaId};
use hawser_protocol::batch::{Batch, up_to_bytes};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::share;
use hawser_replication::{Log, is_given_up};
use hawser_storage::Priority;

use super::outputs::{Held, Outputs};
use super::replay::replay;
use super::standby::Standbys;
use super::topics::{Creation, Kind, partition_at, partitions_led};
use super::workloads::{StepWork, Uncommitted};
use crate::disks::Query;
use crate::env::Env;
use crate::outbox::Timer;
use crate::producer_ids::ProducerIds;
use crate::replica_manager::ReplicaManager;
use crate::replicas::Leading;
use crate::view::View;
use crate::waiter::{CoordinatorTask, Outcome, RequestItem, ShardId, ShardTask, Waiter};

const LOAD_CHUNK_BYTES: u32 = 1 << 20;
/// Ends the step between two chunks, so that a long load does not delay the broker's other work.
const PAUSE_BETWEEN_CHUNKS: Duration = Duration::from_millis(1);
const PAUSE_BETWEEN_WAKES: Duration = Duration::from_millis(2);
const RETRY_PAUSE: Duration = Duration::from_millis(10);

/// This broker's shards of one kind: those for groups, or those for transactions.
#[derive(Default)]
pub struct Shards<M> {
    /// By partition index.
    shards: BTreeMap<u32, Shard<M>>,
    pub standbys: Standbys<M>,
    pub creation: Creation,
}

pub struct Shard<M> {
    id: ShardId,
    began_at: Instant,
    is_loaded: bool,
    /// The offset before which compaction had purged tombstones when the load began.
    purged: Offset,
    machine: M,
    /// The deferred requests that the coordinator has yet to reply to.
    tickets: BTreeMap<Ticket, Waiter>,
    wake_timer: Option<Timer>,
    uncommitted: Uncommitted,
}

/// What a shard needs in order to run: its log, somewhere to hold its output, and producer ids.
pub struct Host<'a> {
    pub replicas: &'a mut ReplicaManager,
    pub outputs: &'a mut Outputs,
    pub producer_ids: &'a mut ProducerIds,
    pub work: &'a mut StepWork,
}

/// Whether a request needs to write to its coordinator's partition.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Intent {
    /// The request seldom or never writes, so it is served even while nothing can be committed.
    Read,
    Write,
}

impl<M: Kind> Shards<M> {
    pub fn is_empty(&self) -> bool {
        self.shards.is_empty()
    }

    pub fn loaded(&self) -> impl Iterator<Item = (u32, &M)> {
        let loaded = self.shards.iter().filter(|(_, shard)| shard.is_loaded);
        loaded.map(|(&index, shard)| (index, &shard.machine))
    }

    /// The shard of a partition if it can serve the request now, or else the error for the client.
    pub fn serving(
        &mut self,
        view: &View,
        replicas: &ReplicaManager,
        index: u32,
        intent: Intent,
    ) -> Result<&mut Shard<M>, ErrorCode> {
        let (id, leading) =
            Self::current(view, replicas, index).ok_or(ErrorCode::NotCoordinator)?;
        let shard = self.shards.get_mut(&index).filter(|shard| shard.id == id && shard.is_loaded);
        let shard = shard.ok_or(ErrorCode::CoordinatorLoadInProgress)?;
        let may_serve = intent == Intent::Read || can_commit(replicas, leading);
        may_serve.then_some(shard).ok_or(ErrorCode::CoordinatorNotAvailable)
    }

    fn current<'a>(
        view: &View,
        replicas: &'a ReplicaManager,
        index: u32,
    ) -> Option<(ShardId, Leading<'a>)> {
        let partition = partition_at::<M>(view, index)?;
        let leading = replicas.replicas().leading(view.config.id, partition).ok()?;
        let (replica_id, epoch) = (leading.replica_id, leading.leader.epoch());
        Some((ShardId { index, replica_id, epoch }, leading))
    }

    /// Gives `unloaded` the index, the beginning and the state of each shard that has ended.
    pub fn review(
        &mut self,
        env: &mut Env,
        host: &mut Host,
        mut unloaded: impl FnMut(u32, Instant, M),
    ) {
        for (index, ended) in
            self.shards.extract_if(.., |_, it| it.leading(host.replicas).is_none())
        {
            env.out.cancel(ended.wake_timer);
            unloaded(index, ended.began_at, ended.machine);
            for waiter in ended.tickets.into_values() {
                env.out.wake(
                    waiter,
                    Outcome::Replied(Reply::Refused(ErrorCode::NotCoordinator).into()),
                );
            }
        }
        for index in partitions_led::<M>(env.view) {
            if let Some((id, Leading { log, .. })) = Self::current(env.view, host.replicas, index)
                && !self.shards.contains_key(&index)
            {
                let (machine, next) = self.standbys.take(env.view, index, id.replica_id, log);
                let (tickets, purged) = (BTreeMap::new(), log.marks().purged);
                let shard = Shard {
                    id,
                    began_at: env.view.now(),
                    is_loaded: false,
                    purged,
                    machine,
                    tickets,
                    wake_timer: None,
                    uncommitted: Uncommitted::default(),
                };
                self.shards.entry(index).or_insert(shard).load(env, host, next);
            }
        }
    }

    pub fn resume(&mut self, env: &mut Env, host: &mut Host, task: ShardTask, outcome: Outcome) {
        let id = match task {
            ShardTask::CreateTopic => return self.creation.finish::<M>(env, outcome),
            ShardTask::Standby => return self.standbys.take_read(env.view, host.replicas, outcome),
            ShardTask::Load(id, _) | ShardTask::Wake(id) => id,
        };
        let Some(shard) = self.shards.get_mut(&id.index).filter(|it| it.id == id) else { return };
        let Some(Leading { log, .. }) = shard.leading(host.replicas) else { return };
        match (task, outcome) {
            (ShardTask::Load(..), Outcome::Read(chunk)) => {
                if shard.replay(env.view, log, &chunk.batches) {
                    shard.load(env, host, chunk.range.end);
                }
            }
            // The range may be in a gap, which backfill is filling.
            (ShardTask::Load(_, next), Outcome::ReadFailed(_)) => {
                shard.load_after(env, RETRY_PAUSE, next)
            }
            (ShardTask::Load(_, next), _) => shard.load(env, host, next),
            _ => {
                shard.wake_timer = None;
                shard.wake(env, host);
            }
        }
    }
}

impl<M: Kind> Shard<M> {
    /// The shard's replica. `None` once its leader epoch has ended.
    fn leading<'a>(&self, replicas: &'a ReplicaManager) -> Option<Leading<'a>> {
        let leading = replicas.replicas().as_leading(self.id.replica_id);
        leading.filter(|leading| leading.leader.epoch() == self.id.epoch)
    }

    pub fn run_deferred(
        &mut self,
        env: &mut Env,
        host: &mut Host,
        ticket: Ticket,
        waiter: Waiter,
        act: impl FnOnce(&mut M, &mut Context, Ticket),
    ) {
        self.tickets.insert(ticket, waiter);
        self.run(env, host, None, |machine, context| act(machine, context, ticket));
    }

    /// Runs `act`, appends the entries that it writes, and holds the rest of its output until that
    /// is safe to send.
    pub fn run<T>(
        &mut self,
        env: &mut Env,
        host: &mut Host,
        caller: Option<RequestItem>,
        act: impl FnOnce(&mut M, &mut Context) -> T,
    ) -> T {
        let workload = self.workload(env, host, false);
        self.run_with(env, host, workload, caller, act)
    }

    /// Handles as many expired timers as the step has time for. A shard that got no time goes ahead
    /// of the others in the next step.
    fn wake(&mut self, env: &mut Env, host: &mut Host) {
        let workload = self.workload(env, host, true);
        match workload.admits_timer() {
            true => self.run_with(env, host, workload, None, M::wake),
            false => self.set_wake_timer(env, PAUSE_BETWEEN_WAKES / 2),
        }
    }

    fn workload(&mut self, env: &Env, host: &mut Host, is_for_timers: bool) -> Workload {
        let committed = self.leading(host.replicas).map_or(Offset::ZERO, |it| it.log.committed());
        host.work.begin(env.view.now(), is_for_timers, self.uncommitted.bytes_beyond(committed))
    }

    fn run_with<T>(
        &mut self,
        env: &mut Env,
        host: &mut Host,
        mut workload: Workload,
        caller: Option<RequestItem>,
        act: impl FnOnce(&mut M, &mut Context) -> T,
    ) -> T {
        let leading = self.leading(host.replicas).filter(|_| self.is_loaded);
        let mut end = leading.expect("only a loaded shard runs, and only while it leads").log.end();
        let partition = partition_at::<M>(env.view, self.id.index).expect("it leads the partition");
        let (view, replica_id, mut out) = (env.view, self.id.replica_id, Output::default());
        let range = env.controller.producer_range().expect("only a registered broker leads");
        let mut context = Context {
            now: view.clock.cluster_now().across(&partition.leader_gaps),
            epoch: self.id.epoch,
            settings: &view.config.settings.coordinator,
            cluster: &view.cluster,
            new_producer_id: &mut || host.producer_ids.issue(range, &view.cluster),
            out: &mut out,
            workload: &mut workload,
            user: None,
        };
        let result = act(&mut self.machine, &mut context);
        host.work.end(workload);
        self.set_wake_timer(env, PAUSE_BETWEEN_WAKES);

        let Output { entries, replies, deliveries, reminders } = out;
        for (group, partition) in reminders {
            let reminder = share::Answer::LettersWait { group, partition };
            view.leader_of(partition)
                .into_iter()
                .for_each(|it| env.out.send(it, reminder.clone().into()));
        }
        for entry in &entries {
            end = append(view, host.replicas, replica_id, entry);
            self.uncommitted.add(end, entry.bytes());
        }
        if !replies.is_empty() || !deliveries.is_empty() || caller.is_some() {
            let claim = |(ticket, reply)| {
                (self.tickets.remove(&ticket).expect("a ticket gets one reply"), reply)
            };
            let replies = replies.into_iter().map(claim).collect();
            let held = Held { replica_id, end, replies, deliveries, caller };
            host.outputs.hold(env, host.replicas, held, !entries.is_empty());
        }
        result
    }

    /// Applies a transaction's marker, which is about to be appended to the shard's log.
    pub fn apply_marker(&mut self, marker: &Entry) {
        self.machine.replay(marker).expect("a coordinator understands markers");
    }

    /// Replays the log from offset `next`, a chunk at a time, and then marks the shard as loaded.
    fn load(&mut self, env: &mut Env, host: &mut Host, mut next: Offset) {
        let Some(Leading { leader, log, .. }) = self.leading(host.replicas) else {
            return;
        };
        // A record may have been replayed whose tombstone is now gone. Nothing is appended during a
        // load, so compaction comes to an end, and the load does too.
        if self.purged != log.marks().purged {
            (self.machine, self.purged, next) = (M::default(), log.marks().purged, Offset::ZERO);
        }
        let partition = partition_at::<M>(env.view, self.id.index);
        let losses = || partition.into_iter().flat_map(Partition::losses);
        if losses().any(|loss| loss == next) {
            self.machine.replay_truncation();
        }
        let next = next.max(log.start());
        let stops = losses().filter(|&stop| stop > next);
        let rest = next..stops.fold(log.end(), Offset::min);
        let first_chunk = |batches| up_to_bytes(batches, LOAD_CHUNK_BYTES as usize);
        if !leader.has_taken_over(log) || log.has_unmarked_transaction() {
            self.load_after(env, RETRY_PAUSE, next);
        } else if rest.is_empty() {
            self.is_loaded = true;
            self.run(env, host, None, M::resume);
        } else if let Some(chunk) = log.in_memory(rest.clone()).map(first_chunk) {
            let end = chunk.last().expect("the range is not empty").header.end();
            if self.replay(env.view, log, &chunk) {
                self.load_after(env, PAUSE_BETWEEN_CHUNKS, end);
            }
        } else {
            let query = Query::Batches { max_bytes: LOAD_CHUNK_BYTES, priority: Priority::Client };
            let task = CoordinatorTask::Shard(M::ID, ShardTask::Load(self.id, next));
            host.replicas.read(env, self.id.replica_id, rest, query, task.into());
        }
    }

    fn load_after(&self, env: &mut Env, pause: Duration, next: Offset) {
        let task = CoordinatorTask::Shard(M::ID, ShardTask::Load(self.id, next));
        env.out.set_timer(env.view.now() + pause, task);
    }

    /// Applies batches to the shard's state. Returns false if the load cannot go on.
    fn replay(&mut self, view: &View, log: &Log, batches: &[Batch]) -> bool {
        let (index, skipped) = (self.id.index, &view.config.settings.coordinator.skipped_batches);
        let partition = partition_at::<M>(view, index);
        let is_kept = |batch: &&Batch| !partition.is_some_and(|it| is_given_up(it, &batch.header));
        let mut kept = batches.iter().filter(is_kept);
        kept.all(|it| replay(&mut self.machine, index, log.outcome_of(&it.header), skipped, it))
    }

    /// A timer that has expired already waits for `pause`, so that it is not handled in this step.
    fn set_wake_timer(&mut self, env: &mut Env, pause: Duration) {
        let now = env.view.now();
        if let Some(due) =
            self.machine.next_wake().map(|due| if due > now { due } else { now + pause })
            && self.wake_timer.is_none_or(|timer| timer.due > due)
        {
            let timer =
                env.out.set_timer(due, CoordinatorTask::Shard(M::ID, ShardTask::Wake(self.id)));
            env.out.cancel(self.wake_timer.replace(timer));
        }
    }
}

/// Whether a batch that is appended now can be expected to commit.
pub fn can_commit(replicas: &ReplicaManager, leading: Leading) -> bool {
    !leading.leader.is_cut_off()
        && leading.leader.meets_min_isr()
        && replicas.takes_records(leading, 0).is_ok()
}

/// Appends an entry to a leader's log, and returns the log's new end.
pub fn append(
    view: &View,
    replicas: &mut ReplicaManager,
    replica_id: ReplicaId,
    entry: &Entry,
) -> Offset {
    let now = view.clock.cluster_now();
    let batch = entry.to_batch(now.wall);
    let span = u64::from(batch.contents.span);
    replicas.append(replica_id, batch, now.latest) + span
}
