//! ShareFetch and ShareAcknowledge, at the leader of the partitions that they name.
//!
//! A [*queue*](queue) is one group's delivery of one partition, during one leader epoch. The group's coordinator
//! stores its state. A member's [session](sessions) lists the partitions that it fetches from.
//!
//! # Invariant
//!
//! A response that confirms an acknowledgement or delivers a record leaves only once the coordinator has
//! committed the queue's state as it was after that request. That one wait makes acknowledgements durable,
//! and shows that no later leader and no reset had taken the state over.
//!
//! Records that are acquired and never sent cost no attempt. What queues do by themselves is limited to [`STEP_WORK`] in
//! a step, and nothing here runs a codec.

mod answer;
mod call;
mod gaps;
mod home;
mod letters;
mod link;
mod offsets;
mod pool;
mod queue;
mod queues;
mod reading;
mod sessions;
mod start;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hawser_access::Operation::Read;
use hawser_access::{Resource, Rights};
use hawser_model::{Instant, PartitionId};
use hawser_protocol::kafka::share_fetch::{Failure, Withheld};
use hawser_protocol::kafka::{ErrorCode, TopicRef};
use hawser_protocol::peer::share;
use hawser_share::{Acquired, Holder};

use super::context::Context;
use crate::event::{ConnectionId, RequestId};
use crate::outbox::Outbox;
use crate::waiter::{Outcome, QueueId, ShareTask, Waiter};
pub use answer::Answer;
pub use call::Call;
use call::{CLOSING_EPOCH, Key, OPENING_EPOCH, Wish};
pub use offsets::{Description, alter_offsets, delete_offsets, refuse_alteration, refuse_deletion};
use queue::Budget;
use queues::Queues;
use sessions::{Offers, Open, Session, Sessions};

/// A session ends once more of its partitions than this do not exist, or may not be read.
const MOST_UNREADABLE: usize = 1000;
/// The unit of work is a look at one member. A step may do about a thousand reviews.
const STEP_WORK: usize = 1 << 14;
/// For a review, a turn, or one partition of a fetch.
const QUEUE_WORK: usize = 16;
const BETWEEN_SLICES: Duration = Duration::from_millis(1);
/// The longest wait of the empty fetch that follows records which could not be sent.
const PAUSE_AFTER_WITHHOLDING: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Shares {
    sessions: Sessions,
    queues: Queues,
    /// Their connections have closed, and their records are yet to be released.
    lost: Vec<Session>,
    /// The records of the responses that wait for their coordinator.
    unsent: BTreeMap<RequestId, Unsent>,
    /// Those whose connections have closed, which are yet to be taken back.
    undeliverable: Vec<Unsent>,
    /// The time of the latest step, and how much it has done.
    work: (Instant, usize),
    /// When the work that a step has left goes on.
    goes_on_at: Instant,
    /// The members to try next, each with the queue that may have records for it. Without one, its queue has ended.
    turns: VecDeque<(Holder, Option<QueueId>)>,
    bounds: offsets::Inquiries,
}

struct Unsent {
    holder: Holder,
    records: BTreeMap<QueueId, Vec<Acquired>>,
}

impl Shares {
    /// Returns the answers that can be begun now: this request's, unless it waits for records, and before it that
    /// of a request which it displaces.
    pub fn serve(&mut self, cx: &mut Context, rights: &Rights, call: Call) -> [Option<Answer>; 2] {
        let mut answer = Answer::new(&call);
        let holder = match self.enter(cx, rights, &call) {
            Ok(holder) => holder,
            Err(failure) => return [None, Some(answer.refuse(failure, call.wish))],
        };
        let session = self.sessions.get(holder);
        let displaced = session.open.take().map(|it| it.give_up(cx.out()));
        let wish = call.wish.map(|it| match std::mem::take(&mut session.must_pause) {
            true => Wish { max_records: 0, wait: it.wait.min(PAUSE_AFTER_WITHHOLDING), ..it },
            false => it,
        });
        let config = cx.view.share_config(&session.group);
        answer.begin_for(holder, config.lock_duration);
        if call.epoch == OPENING_EPOCH {
            self.sessions.forget_all(holder).for_each(|it| self.queues.leave(cx, it, holder));
        }
        let listed = call.partitions.iter().map(|it| it.0).filter(|_| call.is_fetch);
        for queue in self.sessions.edit(holder, listed, &call.forgotten) {
            self.queues.leave(cx, queue, holder);
        }

        for (key, acknowledgements) in call.partitions {
            let Some(acknowledgements) = acknowledgements else { continue };
            let result = find(cx, rights, key).map_err(|code| (code, None)).and_then(|partition| {
                let (by, acknowledgements) = ((&call.group, holder), acknowledgements?);
                let said = (&acknowledgements, self.sessions.get(holder).unconfirmed(key));
                Ok((self.queues.acknowledge(cx, (partition, by), &config, said)?, acknowledgements))
            });
            answer.note_acknowledgement(cx.view, key, result);
        }
        let is_spoilt =
            call.is_fetch && refuse_if_spoilt(cx, rights, self.sessions.get(holder), &mut answer);
        if call.epoch == CLOSING_EPOCH || is_spoilt {
            let session = self.sessions.close(holder);
            self.queues.release(cx, holder, session.queues());
            return [displaced, Some(answer)];
        }
        let Some(wish) = wish else { return [displaced, Some(answer)] };
        let offers = self.fill(cx, rights, &mut answer, wish, wish.wait.is_zero());
        // Acknowledgements are answered as soon as they are stored. The member then asks again.
        if answer.has_news() || wish.wait.is_zero() {
            return [displaced, Some(answer)];
        }
        let due = cx.view.now() + wish.wait;
        let timer = cx.out().set_timer(due, ShareTask::TimeOut(holder));
        self.sessions.get(holder).open = Some(Open { answer, wish, timer, offers });
        [displaced, None]
    }

    pub fn obstacle(&self) -> Option<String> {
        self.queues.obstacle()
    }

    fn enter(&mut self, cx: &mut Context, rights: &Rights, call: &Call) -> Result<Holder, Failure> {
        call.check()?;
        rights.check(Read, Resource::Group(&call.group)).map_err(|code| (code, None))?;
        let most = cx.view.config.settings.coordinator.share.max_sessions;
        loop {
            match self.sessions.enter(call, most) {
                Err((ErrorCode::ShareSessionLimitReached, _))
                    if let Some(holder) = self.sessions.one_to_evict(call, most) =>
                {
                    let mut session = self.sessions.close(holder);
                    session
                        .open
                        .take()
                        .into_iter()
                        .for_each(|it| it.give_up(cx.out()).send_empty(cx.out()));
                    self.unsent.retain(|_, it| it.holder != holder);
                    self.queues.revoke(cx, holder, session.queues());
                }
                result => return result,
            }
        }
    }

    /// Acquires records from the session's partitions, which take turns at being first. If they have less than the
    /// fetch waits for, it returns what each has.
    fn fill(
        &mut self,
        cx: &mut Context,
        rights: &Rights,
        answer: &mut Answer,
        wish: Wish,
        takes_any: bool,
    ) -> Offers {
        let (holder, queues) = (answer.holder(), &mut self.queues);
        let session = self.sessions.get(holder);
        let config = cx.view.share_config(&session.group);
        let (mut served_last, mut joined) = (Vec::new(), Vec::new());
        for (&key, place) in &mut session.places {
            let by = (&session.group, holder);
            match find(cx, rights, key)
                .map(|partition| queues.join(cx, partition, by, &session.client))
            {
                Ok(queue) => {
                    *place = Some(queue);
                    let is_due = key > session.first_served;
                    if is_due { &mut joined } else { &mut served_last }.push((key, queue));
                }
                Err(code) => answer.note_refusal(cx.view, key, code),
            }
        }
        joined.append(&mut served_last);
        let (mut budget, mut offers) = (Budget::of(wish), Offers::default());
        if !takes_any && wish.min_bytes > 1 && !budget.is_spent() {
            for &(_, queue) in &joined {
                offers.note(queue, queues.offered_bytes(cx, queue, &config, wish.min_bytes));
            }
            if offers.bytes < wish.min_bytes {
                return offers;
            }
        }
        for (key, queue) in joined {
            if budget.is_spent() {
                break;
            }
            let is_first = budget.is_whole();
            if let Some(records) = queues.acquire(cx, queue, holder, &config, &mut budget) {
                session.first_served = if is_first { key } else { session.first_served };
                session.note_acquisition(queue, |it| queues.has(it));
                answer.note_records(key, queue, records);
            }
        }
        offers
    }

    /// The request of a member that waits for records.
    pub fn waiting(&self, holder: Holder) -> Option<RequestId> {
        Some(self.sessions.find(holder)?.open.as_ref()?.answer.id)
    }

    /// Tries a request that waits for records. Without `rights`, its client may have no answer.
    pub fn retry(
        &mut self,
        cx: &mut Context,
        holder: Holder,
        rights: Option<&Rights>,
        is_overdue: bool,
    ) -> Option<Answer> {
        let session = self.sessions.get(holder);
        let mut open = session.open.take()?;
        match rights.map(|it| (it, it.check(Read, Resource::Group(&session.group)))) {
            None => return Some(open.give_up(cx.out())),
            Some((_, Err(code))) => return Some(open.give_up(cx.out()).refuse((code, None), None)),
            Some((rights, _)) => {
                open.offers = self.fill(cx, rights, &mut open.answer, open.wish, is_overdue)
            }
        }
        if is_overdue || open.answer.has_news() {
            return Some(open.give_up(cx.out()));
        }
        self.sessions.get(holder).open = Some(open);
        None
    }

    /// Ends a step's work, and stops at each member whose waiting request is worth another try.
    pub fn settle(&mut self, cx: &mut Context) -> Option<Holder> {
        for Unsent { holder, records } in self.undeliverable.drain(..) {
            records.into_iter().for_each(|(queue, it)| self.queues.undo(cx, queue, holder, &it));
        }
        for session in self.lost.drain(..) {
            self.queues.release(cx, session.holder, session.queues());
        }
        let now = cx.view.now();
        if self.work.0 != now {
            self.work = (now, 0);
        }
        while self.work.1 < STEP_WORK {
            if let Some((holder, queue)) = self.turns.pop_front() {
                if self.is_worth_trying(cx, holder, queue) {
                    self.work.1 += QUEUE_WORK * self.sessions.get(holder).places.len();
                    return Some(holder);
                }
            } else if let Some(members) =
                self.queues.review_next(cx, &mut self.turns, |it| self.sessions.wants_records(it))
            {
                self.work.1 += QUEUE_WORK + members;
            } else {
                break;
            }
        }
        self.queues.send(cx);
        if self.goes_on_at <= now && (self.queues.needs_review() || !self.turns.is_empty()) {
            self.goes_on_at = now + BETWEEN_SLICES;
            cx.out().set_timer(self.goes_on_at, Waiter::Nobody);
        }
        None
    }

    /// Looks only at the queue whose turn it is, however many the member's session has.
    fn is_worth_trying(
        &mut self,
        cx: &mut Context,
        holder: Holder,
        queue: Option<QueueId>,
    ) -> bool {
        self.work.1 += 1;
        let Some(queue) = queue else { return self.waiting(holder).is_some() };
        if !self.sessions.wants_records(holder) {
            return false;
        }
        self.work.1 += QUEUE_WORK;
        let session = self.sessions.get(holder);
        if let Some(Open { wish, offers, .. }) =
            session.open.as_mut().filter(|it| it.wish.min_bytes > 1)
        {
            let config = cx.view.share_config(&session.group);
            offers.note(queue, self.queues.offered_bytes(cx, queue, &config, wish.min_bytes));
            if offers.bytes < wish.min_bytes {
                return false;
            }
        }
        let has_records = self.queues.give_turn(cx, queue, holder);
        while self.turns.pop_front_if(|it| !has_records && it.1 == Some(queue)).is_some() {}
        has_records
    }

    /// For records that the I/O layer has taken out of a response.
    pub fn take_back(&mut self, cx: &mut Context, holder: Holder, records: Vec<Withheld>) {
        if self.sessions.find(holder).is_none() {
            return;
        }
        let session = self.sessions.get(holder);
        session.must_pause = true;
        for Withheld { topic, index, acquired } in records {
            let TopicRef::Id(topic) = topic else { unreachable!("share sessions go by topic id") };
            if let Some(&Some(queue)) = session.places.get(&(topic, index)) {
                self.queues.undo(cx, queue, holder, &acquired);
            }
        }
    }

    /// Whether there is nothing to wake or to settle, as on a broker that no share group uses.
    pub fn is_idle(&self) -> bool {
        self.queues.is_empty()
            && self.turns.is_empty()
            && self.lost.is_empty()
            && self.undeliverable.is_empty()
    }

    pub fn wake(&mut self, partition: PartitionId) {
        self.queues.wake(partition);
    }

    pub fn disconnect(&mut self, out: &mut Outbox, connection: ConnectionId) {
        let [first, last] = [0, u64::MAX].map(|serial| RequestId { connection, serial });
        self.undeliverable.extend(self.unsent.extract_if(first..=last, |_, _| true).map(|it| it.1));
        for holder in self.sessions.of_connection(connection) {
            let mut session = self.sessions.close(holder);
            session.open.take().into_iter().for_each(|it| it.give_up(out).send_empty(out));
            self.lost.push(session);
        }
    }

    pub fn resume(&mut self, cx: &mut Context, task: ShareTask, outcome: Outcome) {
        match task {
            ShareTask::TimeOut(_) => {
                unreachable!("a request is answered where its rights are known")
            }
            ShareTask::Queue(id, task) => self.queues.resume(cx, id, task, outcome),
            ShareTask::ConfirmStarts => self.queues.confirm_starts(cx, outcome.answer().is_some()),
            ShareTask::EndInquiry(serial) => self.bounds.end(cx.out(), serial, None),
        }
    }

    pub fn receive(&mut self, cx: &mut Context, answer: share::Answer) {
        use share::Answer::*;
        match answer {
            Synced { group, results } => {
                results.into_iter().for_each(|it| self.queues.take_verdict(cx, &group, it))
            }
            Letters { id, .. } | Bounds { id, .. } if id.boot != cx.view.config.boot => {}
            Letters { id, code } => self.queues.take_receipt(cx, id.serial, code),
            Bounds { id, bounds } => self.bounds.end(cx.out(), id.serial, bounds),
            LettersWait { group, partition } => self.queues.open_for_letters(cx, partition, &group),
        }
    }

    pub fn open_requests(&self) -> u64 {
        self.sessions.open_requests()
    }
}

/// Refuses the session's unreadable partitions, if there are too many. Each takes a place from other users, and a row
/// in every response. But none can just be dropped: it may yet become readable, and no client lists it twice.
fn refuse_if_spoilt(cx: &Context, rights: &Rights, session: &Session, answer: &mut Answer) -> bool {
    if session.places.len() <= MOST_UNREADABLE {
        return false;
    }
    let refusal = |&key: &Key| {
        Some((key, cx.view.find_for(rights, Read, &TopicRef::Id(key.0), key.1).err()?))
    };
    let refusals = Vec::from_iter(session.places.keys().filter_map(refusal));
    let is_spoilt = refusals.len() > MOST_UNREADABLE;
    for (key, code) in refusals.into_iter().filter(|_| is_spoilt) {
        answer.note_refusal(cx.view, key, code);
    }
    is_spoilt
}

/// A partition that the client may read, and that this broker leads.
fn find(cx: &Context, rights: &Rights, (topic, index): Key) -> Result<PartitionId, ErrorCode> {
    let named = cx.view.find_for(rights, Read, &TopicRef::Id(topic), index)?;
    cx.leading(named.partition).map(|_| named.id)
}
