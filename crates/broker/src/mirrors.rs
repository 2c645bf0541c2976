//! The broker's part in mirrors: it tells the I/O layer of their metadata, and serves the calls that come
//! back with what was fetched. See [`hawser_mirror::calls`].
//!
//! # Invariant
//!
//! Each call is answered exactly once. A cluster without a mirror does no work here.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hawser_coordinator::Groups;
use hawser_coordinator::groups::Committed;
use hawser_mirror::calls::{
    Answer, Call, CopiedLog, CopiedOffset, GroupChange, Holding, LastBatch, Led, Run, Scanned,
};
use hawser_mirror::comparison::Excerpt;
use hawser_model::metadata::{MirrorState, Topic};
use hawser_model::{Map, Offset, PartitionId, ReplicaId};
use hawser_protocol::batch::{Batch, Likeness};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::DeletionReason;
use hawser_storage::Priority;

use crate::clock::Every;
use crate::coordinators::{Coordinators, Intent, coordinating_partition};
use crate::disks::Query;
use crate::env::Env;
use crate::event::Effect;
use crate::replica_manager::ReplicaManager;
use crate::replicas::Leading;
use crate::view::View;
use crate::waiter::{Outcome, Waiter};

/// A partition that cannot commit holds up the others of its fetch for this long, once.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(2);
const PUBLISH_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Mirrors {
    /// Whether the I/O layer's metadata has a mirror, and whether it is out of date.
    has_published: bool,
    is_stale: bool,
    publishing: Every,
    /// The calls that wait for commits or reads, with how many of each are not over.
    waiting: Map<u64, (Answer, usize)>,
}

impl Mirrors {
    pub fn note_metadata(&mut self) {
        self.is_stale = true;
    }

    pub fn tick(&mut self, env: &mut Env) {
        let has_mirrors = env.view.cluster.mirrors().next().is_some();
        if self.is_stale
            && (has_mirrors || self.has_published)
            && self.publishing.is_due(PUBLISH_EVERY, env.view.now())
        {
            (self.has_published, self.is_stale) = (has_mirrors, false);
            env.out.push(Effect::Mirrors(Arc::new(env.view.cluster.clone())));
        }
    }

    pub fn serve(
        &mut self,
        env: &mut Env,
        (replicas, coordinators): (&mut ReplicaManager, &mut Coordinators),
        id: u64,
        call: Call,
    ) {
        let mut waits = 0;
        let mut wait = |place| {
            waits += 1;
            Waiter::Mirror { id, place }
        };
        let answer = match call {
            Call::Locate(led) => {
                let locate = |(place, led)| {
                    let found = open_to_copies(env.view, replicas, led, 0)?;
                    locate(env, replicas, found, || wait(place))
                };
                Answer::Logs(led.into_iter().enumerate().map(locate).collect())
            }
            Call::AllowCompaction(limits) => {
                for (led, limit) in limits {
                    if let Some((leading, _)) = find(env.view, replicas, led) {
                        replicas.allow_compaction(leading.replica_id, limit);
                    }
                }
                Answer::Logs(Vec::new())
            }
            Call::Peek(led) => {
                let locate = |(place, led)| {
                    let (Leading { replica_id, .. }, log) = find(env.view, replicas, led)?;
                    locate(env, replicas, (replica_id, log), || wait(place))
                };
                Answer::Logs(led.into_iter().enumerate().map(locate).collect())
            }
            Call::FindLacking(led) => {
                let if_lacking = |led| {
                    let (leading, log) = find(env.view, replicas, led)?;
                    (log.has_loss || !leading.log.gaps().is_empty()).then_some(log)
                };
                Answer::Logs(led.into_iter().map(if_lacking).collect())
            }
            Call::Append(runs) => {
                let append = |(place, run)| append(env, replicas, run, || wait(place));
                Answer::Logs(runs.into_iter().enumerate().map(append).collect())
            }
            Call::Read { wanted, max_bytes } => {
                let read = |(place, it)| read(env, replicas, it, max_bytes, || wait(place));
                Answer::Excerpts(wanted.into_iter().enumerate().map(read).collect())
            }
            Call::ReadHeaders(wanted) => {
                let read = |(place, it)| read_headers(env, replicas, it, || wait(place));
                Answer::Headers(wanted.into_iter().enumerate().map(read).collect())
            }
            Call::CopyOffsets(groups) => {
                if env.view.cluster.topic_named(Topic::GROUPS).is_none() {
                    coordinators.create_topic::<Groups>(env, Waiter::Nobody);
                }
                let copy = |it| {
                    copy_offsets(env, replicas, coordinators, it).err().map_or(0, |it| it.code())
                };
                Answer::Groups(groups.into_iter().map(copy).collect())
            }
            Call::ListOffsets { mirror, shard } => {
                let cluster = &env.view.cluster;
                let is_copy = |id: PartitionId| {
                    cluster
                        .topic(id.topic)
                        .and_then(Topic::mirrored)
                        .is_some_and(|it| it.mirror == mirror)
                };
                let found = coordinators.call(
                    env,
                    replicas,
                    (shard, Intent::Read),
                    None,
                    |groups: &mut Groups, context| {
                        let all = groups.holdings(context, is_copy).into_iter();
                        let holding = |(group, copied, own): (String, _, _)| {
                            let topics = groups.share_topics(&group);
                            let has_other_topics =
                                topics.into_iter().flatten().any(|(&topic, _)| {
                                    cluster.topic(topic).is_some_and(|it| !it.is_set_aside())
                                        && !is_copy(PartitionId { topic, index: 0 })
                                });
                            let is_share_group = topics.is_some();
                            (group, Holding { copied, own, is_share_group, has_other_topics })
                        };
                        all.map(holding).collect()
                    },
                );
                Answer::Holdings(found.map_err(|it| it.code()))
            }
        };
        self.answer_unless_waiting(env, id, (answer, waits));
    }

    pub fn resume(&mut self, env: &mut Env, id: u64, place: usize, outcome: Outcome) {
        let (mut answer, waits) = self.waiting.remove(&id).expect("the call waits");
        match (&mut answer, outcome) {
            (Answer::Logs(_), Outcome::Committed(Ok(())))
            | (Answer::Groups(_) | Answer::Holdings(_), _) => {}
            (Answer::Logs(logs), Outcome::Read(chunk)) => {
                let last = chunk.batches.last().map(|it| last_batch(env.view, it));
                let log = logs[place].take().filter(|log| chunk.range.end >= log.end);
                logs[place] = log.map(|log| CopiedLog { last, ..log });
            }
            (Answer::Logs(logs), _) => logs[place] = None,
            (Answer::Excerpts(all), Outcome::Read(chunk)) => {
                all[place].as_mut().expect("it was being read").chunk = Some(chunk)
            }
            (Answer::Excerpts(all), _) => all[place] = None,
            (Answer::Headers(all), Outcome::ReadHeaders(found)) => {
                let it = all[place].as_mut().expect("it was being read");
                (it.headers, it.rest.start) = (found.headers, found.end);
            }
            (Answer::Headers(all), _) => all[place] = None,
        }
        self.answer_unless_waiting(env, id, (answer, waits - 1));
    }

    fn answer_unless_waiting(&mut self, env: &mut Env, id: u64, call: (Answer, usize)) {
        match call {
            (answer, 0) => env.out.push(Effect::MirrorAnswer { id, answer }),
            _ => _ = self.waiting.insert(id, call),
        }
    }
}

fn is_being_copied(view: &View, id: PartitionId) -> bool {
    let origin = view.cluster.topic(id.topic).and_then(Topic::mirrored);
    let mirror = origin.filter(|it| !it.halts.contains_key(&id.index)).map(|it| &it.mirror);
    mirror.and_then(|it| view.cluster.mirror(it)).is_some_and(|it| it.state == MirrorState::Running)
}

/// The partition's leader and log, if this broker leads it in that epoch.
fn find<'a>(
    view: &View,
    replicas: &'a ReplicaManager,
    led: Led,
) -> Option<(Leading<'a>, CopiedLog)> {
    let partition = view.cluster.partition(led.partition)?;
    let leading = replicas.replicas().leading(view.config.id, partition).ok()?;
    let (start, end) = (leading.log.earliest(), leading.log.end());
    let has_loss = partition.losses().next().is_some();
    let backlog_bytes = replicas.restore_backlog_bytes(view, leading.replica_id);
    let log = CopiedLog { start, end, last: None, open: Vec::new(), has_loss, backlog_bytes };
    (leading.leader.epoch() == led.epoch).then_some((leading, log))
}

/// The same, if it can take a copy of this size now.
fn open_to_copies(
    view: &View,
    replicas: &ReplicaManager,
    led: Led,
    bytes: usize,
) -> Option<(ReplicaId, CopiedLog)> {
    let (leading @ Leading { replica_id, leader, .. }, log) = find(view, replicas, led)?;
    let is_open = is_being_copied(view, led.partition)
        && leader.meets_min_isr()
        && !leader.is_cut_off()
        && !leading.hosted.waits.has_overdue_batch(leading.log)
        && replicas.takes_records(leading, bytes).is_ok();
    is_open.then_some((replica_id, log))
}

fn locate(
    env: &mut Env,
    replicas: &mut ReplicaManager,
    (replica_id, mut log): (ReplicaId, CopiedLog),
    wait: impl FnOnce() -> Waiter,
) -> Option<CopiedLog> {
    if log.start < log.end {
        let whole = replicas.replicas().log(replica_id)?;
        let open = whole.producers_in_transaction();
        log.open.extend(open.iter().filter_map(|it| Some((it.id, whole.open_since(it.id)?))));
        let range = Offset::new(log.end.get() - 1)..log.end;
        let found = whole.in_memory(range.clone());
        log.last = found.and_then(|mut it| it.next()).map(|it| last_batch(env.view, it));
        if log.last.is_none() {
            let query = Query::Batches { max_bytes: 1, priority: Priority::Client };
            replicas.read(env, replica_id, range, query, wait());
        }
    }
    Some(log)
}

fn read(
    env: &mut Env,
    replicas: &mut ReplicaManager,
    (led, from): (Led, Offset),
    max_bytes: u32,
    wait: impl FnOnce() -> Waiter,
) -> Option<Excerpt> {
    let (replica_id, CopiedLog { start, .. }) = open_to_copies(env.view, replicas, led, 0)?;
    let log = start..replicas.replicas().log(replica_id)?.committed();
    let range = from.max(start)..log.end;
    if !range.is_empty() {
        let query = Query::Batches { max_bytes, priority: Priority::Bulk };
        replicas.read(env, replica_id, range, query, wait());
    }
    Some(Excerpt { log, chunk: None, marked_from: Offset::ZERO })
}

/// A log that has never had a transaction is not read.
fn read_headers(
    env: &mut Env,
    replicas: &mut ReplicaManager,
    (led, from): (Led, Offset),
    wait: impl FnOnce() -> Waiter,
) -> Option<Scanned> {
    let (Leading { replica_id, log, .. }, CopiedLog { start, end, .. }) =
        find(env.view, replicas, led)?;
    let from =
        if log.may_have_had_producers() { from.max(start) } else { from.max(log.committed()) };
    let range = from..log.committed();
    let mut scanned = Scanned { headers: Vec::new(), rest: from..end };
    if range.is_empty() {
        return Some(scanned);
    }
    let in_memory = log.in_memory(range.clone()).filter(|_| !log.is_remote(from));
    match in_memory.map(|all| all.map(|it| it.header).collect()) {
        Some(headers) => (scanned.headers, scanned.rest.start) = (headers, range.end),
        None => replicas.read(env, replica_id, range, Query::Headers(Priority::Client), wait()),
    }
    Some(scanned)
}

fn last_batch(view: &View, batch @ Batch { header, .. }: &Batch) -> LastBatch {
    let age = view.clock.cluster_now().latest - header.appended_at;
    LastBatch { source_epoch: header.source_epoch(), age, likeness: Likeness::of(batch) }
}

fn append(
    env: &mut Env,
    replicas: &mut ReplicaManager,
    run @ Run { led, from, source_start, .. }: Run,
    wait: impl FnOnce() -> Waiter,
) -> Option<CopiedLog> {
    let (Leading { replica_id, .. }, mut log) = find(env.view, replicas, led)?;
    if !is_being_copied(env.view, led.partition) || log.end != from || log.has_loss {
        return None;
    }
    if source_start > log.start {
        let reason = DeletionReason::Source;
        replicas.propose_log_start(env, replica_id, source_start, reason, Waiter::Nobody);
    }
    open_to_copies(env.view, replicas, led, run.batches.iter().map(Batch::size).sum())?;
    if let Some(last) = run.batches.last().map(|it| it.header) {
        log.end = last.end();
        replicas.append_copied(replica_id, run, env.view.clock.cluster_now());
        let last = Offset::new(log.end.get() - 1);
        replicas.await_commit(env, replica_id, last, COMMIT_TIMEOUT, wait());
    }
    Some(log)
}

/// The source's leader epochs mean nothing here, so the offsets are stored without them.
fn copy_offsets(
    env: &mut Env,
    replicas: &mut ReplicaManager,
    coordinators: &mut Coordinators,
    GroupChange { group, offsets, mut gone, has_moved }: GroupChange,
) -> Result<(), ErrorCode> {
    let (view, at) = (env.view, env.view.clock.cluster_now().latest);
    let shard = (coordinating_partition::<Groups>(view, &group)?.index, Intent::Write);
    gone.retain(|it| is_being_copied(view, *it));
    let offsets = offsets.into_iter().filter(|it| is_being_copied(view, it.partition));
    let (mut committed, mut starts) = (Vec::new(), BTreeMap::new());
    for CopiedOffset { partition, offset, metadata } in offsets {
        let Some(metadata) = metadata else {
            starts.extend(view.serves_share_groups().then_some((partition, offset)));
            continue;
        };
        let offset = offset.to_wire();
        committed.push((
            partition,
            Committed { offset, leader_epoch: None, metadata, at, retention: None },
        ));
    }
    coordinators.call(env, replicas, shard, None, |groups: &mut Groups, context| {
        if groups.share_topics(&group).is_some() {
            let gone = std::mem::take(&mut gone);
            groups.copy_shares(
                context,
                &group,
                std::mem::take(&mut starts),
                if has_moved { &[] } else { &gone },
            )?;
        }
        groups.copy_offsets(context, &group, committed, gone, has_moved)?;
        if starts.is_empty() { Ok(()) } else { groups.copy_shares(context, &group, starts, &[]) }
    })?
}
