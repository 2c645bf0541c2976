//! All of a broker's queues: finds them, begins and ends them, and sends their syncs.
//!
//! # Invariant
//!
//! Each queue has at most one timer, and nothing walks them all. A step sends one message for each group
//! whose queues have changed. The queues that need a review take turns, so none is put off for good.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use hawser_coordinator::{Groups, Name};
use hawser_model::PartitionId;
use hawser_model::dynamic::share::ShareConfig;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::share_fetch::Failure;
use hawser_protocol::peer::share::{Request, Synced};
use hawser_share::{Acknowledgements, Acquired, Holder, Refusal};

use super::call::{Client, failure};
use super::home::Home;
use super::letters::Office;
use super::queue::{Budget, Queue, Reads, Taken};
use super::reading::Room;
use super::start::Confirmations;
use crate::coordinators::coordinator_of;
use crate::requests::context::Context;
use crate::waiter::{Outcome, QueueId, QueueTask, RequestItem};

#[derive(Default)]
pub struct Queues {
    all: BTreeMap<QueueId, Queue>,
    by_partition: BTreeMap<PartitionId, BTreeMap<Name, QueueId>>,
    /// By the serial number of the dead letters that they have sent.
    by_letters: BTreeMap<u64, QueueId>,
    changed: BTreeSet<QueueId>,
    to_review: BTreeSet<QueueId>,
    last_reviewed: Option<QueueId>,
    /// Those whose dead letters cannot be written.
    hindered: BTreeSet<QueueId>,
    /// The members of the queues that have ended.
    orphans: BTreeSet<Holder>,
    /// Numbers the queues, their syncs and their dead letters. So a sync is later than all that an earlier
    /// queue of its partition has sent.
    last_serial: u64,
    confirmations: Confirmations,
    reads: Reads,
    office: Office,
}

impl Queues {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty() && self.orphans.is_empty()
    }

    pub fn needs_review(&self) -> bool {
        !self.to_review.is_empty() || !self.orphans.is_empty()
    }

    pub fn has(&self, id: QueueId) -> bool {
        self.all.contains_key(&id)
    }

    /// Why the dead letters of one of the groups cannot be written, if any cannot.
    pub fn obstacle(&self) -> Option<String> {
        const LONGEST_GROUP_BYTES: usize = 255;
        let queue = &self.all[self.hindered.first()?];
        let group = &queue.group[..queue.group.floor_char_boundary(LONGEST_GROUP_BYTES)];
        Some(format!("share group {group:?}: {}", queue.obstacle()?))
    }

    fn next_serial(&mut self) -> u64 {
        self.last_serial += 1;
        self.last_serial
    }

    /// Runs `act` on a queue, unless it has ended, and notes what must follow.
    fn with<T>(
        &mut self,
        cx: &mut Context,
        id: QueueId,
        act: impl FnOnce(&mut Queue, &mut Context) -> T,
    ) -> Option<T> {
        self.with_office(cx, id, |queue, cx, _| act(queue, cx))
    }

    fn with_office<T>(
        &mut self,
        cx: &mut Context,
        id: QueueId,
        act: impl FnOnce(&mut Queue, &mut Context, &mut Office) -> T,
    ) -> Option<T> {
        let queue = self.all.get_mut(&id)?;
        let letters = queue.letters_sent();
        let held_bytes = queue.client.as_ref().map_or(0, |it| self.reads.held_by(&it.payer));
        queue.room = Room { held_bytes, may_grow: self.reads.admits(held_bytes) };
        queue.renew_terms(cx.view);
        let home = queue.home.after_move(cx);
        queue.has_changed |= std::mem::replace(&mut queue.home, home).epoch != home.epoch;
        let result = act(queue, cx, &mut self.office);
        queue.recharge(&mut self.reads, &mut self.office);
        letters.and_then(|it| self.by_letters.remove(&it));
        self.by_letters.extend(queue.letters_sent().map(|it| (it, id)));
        _ = if queue.obstacle().is_some() {
            self.hindered.insert(id)
        } else {
            self.hindered.remove(&id)
        };
        if queue.awaits_confirmation() {
            self.confirmations.want(id);
        }
        self.changed.extend(queue.has_changed.then_some(id));
        self.to_review.extend(std::mem::take(&mut queue.needs_review).then_some(id));
        // What is overdue stays so until the queue has been reviewed, and its sync sent.
        if !queue.has_changed
            && !self.to_review.contains(&id)
            && let Some(due) = queue.next_review()
            && queue.timer.is_none_or(|timer| timer.due > due)
        {
            let timer = cx.out().set_timer(due, queue.home.task(QueueTask::Wake));
            cx.out().cancel(queue.timer.replace(timer));
        }
        Some(result)
    }

    fn find(&self, partition: PartitionId, group: &str) -> Option<&Queue> {
        self.all.get(self.by_partition.get(&partition)?.get(group)?)
    }

    /// The queue of the partition's present leader epoch. It ends one of an earlier epoch.
    fn current(
        &mut self,
        cx: &mut Context,
        partition: PartitionId,
        group: &str,
    ) -> Option<QueueId> {
        let home = self.find(partition, group)?.home;
        if home.is_lost(cx) {
            self.end(cx, home.id);
        }
        Some(home.id).filter(|it| self.has(*it))
    }

    /// `None` unless this broker leads the partition.
    fn open(&mut self, cx: &mut Context, partition: PartitionId, group: &Name) -> Option<QueueId> {
        if let Some(id) = self.current(cx, partition, group) {
            return Some(id);
        }
        let leading = cx.leading(cx.view.cluster.partition(partition)?).ok()?;
        let id = QueueId(self.next_serial());
        let home =
            Home { id, partition, replica_id: leading.replica_id, epoch: leading.leader.epoch() };
        self.all.insert(id, Queue::new(home, group.clone(), cx.view));
        self.by_partition.entry(partition).or_default().insert(group.clone(), id);
        self.with(cx, id, |_, _| id)
    }

    fn end(&mut self, cx: &mut Context, id: QueueId) {
        let mut queue = self.all.remove(&id).expect("a queue ends once");
        let of_partition = self.by_partition.entry(queue.home.partition).or_default();
        of_partition.remove(&queue.group);
        if of_partition.is_empty() {
            self.by_partition.remove(&queue.home.partition);
        }
        queue.letters_sent().and_then(|it| self.by_letters.remove(&it));
        self.reads.recharge(&mut queue.reads_charge, None);
        self.office.pool.recharge(&mut queue.letters_charge, None);
        self.hindered.remove(&id);
        self.orphans.extend(queue.members);
        cx.out().cancel(queue.timer);
        queue.link.end(cx.out());
    }

    pub fn open_for_letters(&mut self, cx: &mut Context, partition: PartitionId, group: &Name) {
        let id = self.open(cx, partition, group);
        id.and_then(|id| self.with(cx, id, |queue, _| queue.has_changed = true));
    }

    /// This broker must lead the partition.
    pub fn join(
        &mut self,
        cx: &mut Context,
        partition: PartitionId,
        (group, holder): (&Name, Holder),
        client: &Arc<Client>,
    ) -> QueueId {
        let id = self.open(cx, partition, group).expect("it leads the partition");
        let queue = &self.all[&id];
        if !queue.members.contains(&holder) || queue.is_stale(cx.view.now()) {
            self.with(cx, id, |queue, _| queue.join(holder, client));
        }
        id
    }

    pub fn leave(&mut self, cx: &mut Context, id: QueueId, holder: Holder) {
        self.with(cx, id, |queue, cx| queue.leave(holder, cx.view.now()));
    }

    /// Has a member leave these queues, and releases what it holds there.
    pub fn release(&mut self, cx: &mut Context, holder: Holder, ids: BTreeSet<QueueId>) {
        for id in ids {
            self.with(cx, id, |queue, cx| {
                queue.leave(holder, cx.view.now());
                queue.release((holder, cx.view.now()), &cx.view.share_config(&queue.group));
            });
        }
    }

    /// Has a member leave these queues, and takes back what it holds there at no cost in attempts.
    pub fn revoke(&mut self, cx: &mut Context, holder: Holder, ids: BTreeSet<QueueId>) {
        for id in ids {
            self.with(cx, id, |queue, cx| {
                queue.leave(holder, cx.view.now());
                queue.revoke(holder);
            });
        }
    }

    /// `unconfirmed` are the member's earlier acknowledgements in this partition that may or may not have taken
    /// effect. What repeats one of them is never told that it has not.
    pub fn acknowledge(
        &mut self,
        cx: &mut Context,
        (partition, (group, holder)): (PartitionId, (&Name, Holder)),
        config: &ShareConfig,
        (acknowledgements, unconfirmed): (&Acknowledgements, &[(QueueId, Acknowledgements)]),
    ) -> Result<QueueId, Failure> {
        let result = self.current(cx, partition, group).and_then(|id| {
            let applied =
                Vec::from_iter(unconfirmed.iter().filter(|it| it.0 == id).map(|it| &it.1));
            self.with(cx, id, |it, cx| {
                it.acknowledge((holder, cx.view.now()), config, acknowledgements, &applied)
                    .map(|()| id)
            })
        });
        result.unwrap_or(Err(failure(Refusal::NotHeld))).map_err(|refusal| {
            let why = "an earlier try at this acknowledgement may or may not have taken effect";
            match unconfirmed.iter().any(|it| acknowledgements.repeats(&it.1)) {
                true => (ErrorCode::NotLeaderOrFollower, Some(why)),
                false => refusal,
            }
        })
    }

    pub fn offered_bytes(
        &self,
        cx: &Context,
        id: QueueId,
        config: &ShareConfig,
        enough: usize,
    ) -> usize {
        self.all.get(&id).map_or(0, |it| it.offered_bytes(cx, config, enough).min(enough))
    }

    pub fn acquire(
        &mut self,
        cx: &mut Context,
        id: QueueId,
        holder: Holder,
        config: &ShareConfig,
        budget: &mut Budget,
    ) -> Option<Taken> {
        self.with(cx, id, |queue, cx| queue.acquire(cx, holder, config, budget))?
    }

    pub fn undo(&mut self, cx: &mut Context, id: QueueId, holder: Holder, acquired: &[Acquired]) {
        self.with(cx, id, |queue, _| queue.undo(holder, acquired));
    }

    /// The wait ends with `Outcome::Released`, once the queue's present state is stored or cannot be.
    pub fn await_storing(&mut self, cx: &mut Context, id: QueueId, waiter: RequestItem) {
        let wait = |queue: &mut Queue, cx: &mut Context| {
            queue.link.wait(waiter, cx.view.now());
            queue.has_changed = true;
        };
        if self.with(cx, id, wait).is_none() {
            cx.out().wake(waiter, Outcome::Released(Err(ErrorCode::NotLeaderOrFollower)));
        }
    }

    pub fn wake(&mut self, partition: PartitionId) {
        self.to_review
            .extend(self.by_partition.get(&partition).into_iter().flat_map(BTreeMap::values));
    }

    pub fn resume(&mut self, cx: &mut Context, id: QueueId, task: QueueTask, outcome: Outcome) {
        self.with(cx, id, |queue, cx| queue.resume(cx, task, outcome));
    }

    pub fn confirm_starts(&mut self, cx: &mut Context, is_answered: bool) {
        for id in self.confirmations.end_wait(cx, is_answered) {
            self.with(cx, id, Queue::confirm_start);
        }
    }

    pub fn take_verdict(&mut self, cx: &mut Context, group: &str, synced: Synced) {
        let Synced { partition, version, verdict } = synced;
        let home = self.find(partition, group).map(|it| it.home);
        if let Some(Home { id, .. }) =
            home.filter(|it| it.epoch == version.leader_epoch && it.id.0 < version.serial)
            && self.with(cx, id, |queue, cx| queue.take_verdict(cx, version.serial, verdict))
                == Some(false)
        {
            self.end(cx, id);
        }
    }

    pub fn take_receipt(&mut self, cx: &mut Context, serial: u64, code: i16) {
        if let Some(&id) = self.by_letters.get(&serial) {
            self.with(cx, id, |queue, cx| queue.take_receipt(cx, code));
        }
    }

    /// Reviews one queue that needs it, and lists the members that it may have records for. Returns how many members
    /// it has looked at, or `None` if nothing was left to do.
    pub fn review_next(
        &mut self,
        cx: &mut Context,
        turns: &mut VecDeque<(Holder, Option<QueueId>)>,
        wants_records: impl Fn(Holder) -> bool,
    ) -> Option<usize> {
        if let Some(orphan) = self.orphans.pop_first() {
            turns.push_back((orphan, None));
            return Some(0);
        }
        let later =
            self.to_review.range((self.last_reviewed.map_or(Unbounded, Excluded), Unbounded));
        let id = *later.chain(self.to_review.first()).next()?;
        self.to_review.remove(&id);
        self.last_reviewed = Some(id);
        let (serial, mut members) = (self.next_serial(), 0);
        let goes_on = self.with_office(cx, id, |queue, cx, office| {
            let config = cx.view.share_config(&queue.group);
            let goes_on = queue.review((cx, office), &config, serial);
            let is_awaited =
                queue.members.iter().inspect(|_| members += 1).any(|it| wants_records(*it));
            if goes_on && !is_awaited && queue.has_changed && !queue.members.is_empty() {
                queue.pass_holes(cx, &config);
            }
            if goes_on && is_awaited && queue.has_records(cx, &config) {
                let later = queue.members.range((Excluded(queue.last_turn), Unbounded));
                turns.extend(
                    later.chain(queue.members.range(..=queue.last_turn)).map(|it| (*it, Some(id))),
                );
            }
            goes_on
        });
        if goes_on == Some(false) {
            self.end(cx, id);
        }
        Some(members)
    }

    /// Whether the queue still has records, which this member is then the next to be offered.
    pub fn give_turn(&mut self, cx: &mut Context, id: QueueId, holder: Holder) -> bool {
        let give = |queue: &mut Queue, cx: &mut Context| {
            let has_records = queue.has_records(cx, &cx.view.share_config(&queue.group));
            queue.last_turn = if has_records { holder } else { queue.last_turn };
            has_records
        };
        self.with(cx, id, give) == Some(true)
    }

    pub fn send(&mut self, cx: &mut Context) {
        self.confirmations.begin_round_if_due(cx);
        let mut by_group = BTreeMap::<_, Vec<_>>::new();
        for id in std::mem::take(&mut self.changed) {
            let serial = self.next_serial();
            self.with(cx, id, |queue, cx| {
                queue.has_changed = false;
                let sync = queue.sync(serial, cx.view);
                sync.into_iter()
                    .for_each(|it| by_group.entry(queue.group.clone()).or_default().push(it));
            });
        }
        for (group, syncs) in by_group {
            if let Some(coordinator) = coordinator_of::<Groups>(cx.view, &group) {
                cx.out().send(coordinator, Request::Sync { group, syncs }.into());
            }
        }
    }
}
