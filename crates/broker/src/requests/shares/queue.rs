//! One group's delivery of one partition, from when its leader loads the state until that broker's leadership or
//! that state ends.
//!
//! # Invariant
//!
//! Whatever changes the stored form of the delivery sets `has_changed`, and whatever may give a waiting member
//! records sets `needs_review`. [`Queues`](super::queues::Queues) acts on both. Each sync has the [`Terms`] from
//! before all that it is the first to store, so the coordinator can refuse what was done by outdated configs.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use hawser_coordinator::Name;
use hawser_model::dynamic::share::ShareConfig;
use hawser_model::{Instant, Offset, TopicId};
use hawser_protocol::batch::Batch;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::share_fetch::Failure;
use hawser_protocol::peer::share::{Activity, StateEpoch, Sync, Terms, Update, Verdict, Version};
use hawser_share::{Acknowledgements, Acquired, Claim, Delivery, Holder, Refusal, Rules, Snapshot};

use super::call::{Client, Wish, failure};
use super::home::Home;
use super::letters::{Office, Post, Sender};
use super::link::Link;
use super::pool::{Charge, Pool};
use super::reading::{Found, Reader, Reading, Room};
use super::start::Start;
use crate::outbox::Timer;
use crate::requests::connections::Payer;
use crate::requests::context::Context;
use crate::view::View;
use crate::waiter::{Outcome, QueueTask};

/// How long a queue that has nothing to do outlasts its last member.
const LINGER: Duration = Duration::from_secs(2);
/// How soon a coordinator that has no state for a queue is asked again, unless another member joins.
const ABSENCE_PAUSE: Duration = Duration::from_secs(5);
/// Bounds the work of passing over aborted records in one step.
const MOST_HOLES: usize = 10_000;

/// What all queues have at hand, and have asked for.
pub type Reads = Pool<Payer, { 256 << 20 }>;

pub struct Queue {
    pub home: Home,
    pub group: Name,
    pub members: BTreeSet<Holder>,
    /// The member that had the last turn.
    pub last_turn: Holder,
    pub link: Link,
    pub timer: Option<Timer>,
    pub has_changed: bool,
    pub needs_review: bool,
    /// That of the member that joined last.
    pub client: Option<Arc<Client>>,
    pub room: Room,
    pub reads_charge: Charge<Payer>,
    pub letters_charge: Charge<TopicId>,
    terms: Terms,
    kept_until: Instant,
    phase: Phase,
    /// See [`Snapshot::unconfirmed_reset`].
    unconfirmed_reset: Option<String>,
    reading: Reading,
    post: Post,
    /// No lock ends before this time.
    next_expiry: Option<Instant>,
}

enum Phase {
    Loading,
    Starting(StateEpoch, Start),
    Serving(StateEpoch, Delivery),
}

/// What is left of a fetch's limits.
pub struct Budget {
    wish: Wish,
    bytes: usize,
    records: u64,
    /// The response has records that must go alone.
    is_closed: bool,
}

#[derive(Default)]
pub struct Taken {
    pub batches: Vec<Batch>,
    pub acquired: Vec<Acquired>,
}

impl Budget {
    pub fn of(wish: Wish) -> Self {
        Self { wish, bytes: 0, records: 0, is_closed: false }
    }

    pub fn is_whole(&self) -> bool {
        self.bytes == 0
    }

    pub fn is_spent(&self) -> bool {
        self.is_closed
            || self.records >= self.wish.max_records
            || !self.is_whole() && self.bytes >= self.wish.max_bytes
    }
}

fn rules(config: &ShareConfig) -> Rules {
    Rules {
        lock: config.lock_duration,
        delivery_limit: config.delivery_limit,
        span: config.max_record_locks.into(),
        has_dead_letters: config.dead_letter_topic.is_some(),
    }
}

fn terms(view: &View, group: &str, needs_start: bool) -> Terms {
    let config = view.share_config(group);
    Terms {
        as_of: view.cluster.position,
        reset: needs_start.then(|| config.reset.to_string().into()),
        read_committed: config.read_committed,
        has_dead_letters: config.dead_letter_topic.is_some(),
    }
}

/// What members do.
impl Queue {
    pub fn new(home: Home, group: Name, view: &View) -> Self {
        Self {
            home,
            terms: terms(view, &group, true),
            group,
            members: BTreeSet::new(),
            last_turn: Holder(0),
            link: Link::default(),
            timer: None,
            has_changed: true,
            needs_review: false,
            client: None,
            room: Room::default(),
            reads_charge: None,
            letters_charge: None,
            kept_until: view.now() + LINGER,
            phase: Phase::Loading,
            unconfirmed_reset: None,
            reading: Reading::default(),
            post: Post::default(),
            next_expiry: None,
        }
    }

    /// The state may have been reset while the group was empty, which a sync brings to light.
    pub fn join(&mut self, holder: Holder, client: &Arc<Client>) {
        self.members.insert(holder);
        (self.client, self.has_changed) = (Some(Arc::clone(client)), true);
    }

    pub fn is_stale(&self, now: Instant) -> bool {
        self.link.stale_at().is_some_and(|it| it <= now)
    }

    /// Must come before all else that is done to the queue.
    pub fn renew_terms(&mut self, view: &View) {
        if self.terms.as_of != view.cluster.position {
            match self.phase {
                Phase::Loading => self.terms = terms(view, &self.group, true),
                Phase::Serving(..) if self.link.is_answered() && !self.has_changed => {
                    self.terms = terms(view, &self.group, false)
                }
                Phase::Starting(..) | Phase::Serving(..) => {}
            }
        }
    }

    pub fn leave(&mut self, holder: Holder, now: Instant) {
        self.members.remove(&holder);
        self.kept_until = now + LINGER;
    }

    pub fn acknowledge(
        &mut self,
        by: (Holder, Instant),
        config: &ShareConfig,
        acknowledgements: &Acknowledgements,
        unconfirmed: &[&Acknowledgements],
    ) -> Result<(), Failure> {
        let Phase::Serving(_, delivery) = &mut self.phase else {
            return Err(failure(Refusal::NotHeld));
        };
        if acknowledgements.renews() {
            let why = "the group has share.renew.acknowledge.enable=false";
            config.renews.then_some(()).ok_or((ErrorCode::InvalidRecordState, Some(why)))?;
            self.next_expiry = self.next_expiry.map(|it| it.min(by.1 + config.lock_duration));
        }
        delivery.acknowledge(&rules(config), by, acknowledgements, unconfirmed).map_err(failure)?;
        self.note_change(true);
        Ok(())
    }

    pub fn release(&mut self, by: (Holder, Instant), config: &ShareConfig) {
        if let Phase::Serving(_, delivery) = &mut self.phase {
            let has_changed = delivery.release(&rules(config), by);
            self.note_change(has_changed);
        }
    }

    pub fn revoke(&mut self, holder: Holder) {
        if let Phase::Serving(_, delivery) = &mut self.phase {
            let has_changed = delivery.revoke(holder);
            self.note_change(has_changed);
        }
    }

    pub fn undo(&mut self, holder: Holder, acquired: &[Acquired]) {
        if let Phase::Serving(_, delivery) = &mut self.phase {
            delivery.undo(holder, acquired);
            self.note_change(!acquired.is_empty());
        }
    }

    fn note_change(&mut self, has_changed: bool) {
        self.has_changed |= has_changed;
        self.needs_review |= has_changed;
    }

    fn reader(&self, config: &ShareConfig) -> Reader {
        Reader {
            home: self.home,
            committed_only: config.read_committed,
            room: self.room,
            is_for_fetch: true,
        }
    }

    /// The first available record from `from` on, with those that follow it in its batch without a gap. It finishes
    /// the offsets on the way that have nothing to deliver, and begins a read if it comes to one that is not at hand.
    fn next_batch(
        &mut self,
        cx: &mut Context,
        config: &ShareConfig,
        from: Offset,
        is_for_fetch: bool,
    ) -> Option<(Batch, Range<Offset>)> {
        let (reader, rules) = (Reader { is_for_fetch, ..self.reader(config) }, rules(config));
        let (Phase::Serving(_, delivery), None) = (&mut self.phase, &self.unconfirmed_reset) else {
            return None;
        };
        let earliest =
            self.home.find(cx).filter(|_| !self.link.is_stalled(cx.view.now()))?.1.log.earliest();
        for _ in 0..MOST_HOLES {
            let next = delivery.next_available(&rules, from)?;
            let end = match if next < earliest {
                Found::Hole(earliest)
            } else {
                self.reading.find(cx, reader, next)
            } {
                Found::Batch(batch, end) => return Some((batch.clone(), next..end)),
                Found::Hole(end) => end,
                Found::Nothing => return None,
            };
            self.has_changed |= delivery.discard(next..end);
        }
        // The answer to the sync has the queue reviewed again.
        None
    }

    pub fn has_records(&mut self, cx: &mut Context, config: &ShareConfig) -> bool {
        self.next_batch(cx, config, Offset::ZERO, true).is_some()
    }

    /// So a marker that follows the last record does not count as lag until the next fetch.
    pub fn pass_holes(&mut self, cx: &mut Context, config: &ShareConfig) {
        self.next_batch(cx, config, Offset::ZERO, false);
    }

    /// About how many bytes a fetch could have. If it could not have more by waiting, that counts as any number.
    pub fn offered_bytes(&self, cx: &Context, config: &ShareConfig, enough: usize) -> usize {
        let (Phase::Serving(_, delivery), rules) = (&self.phase, rules(config)) else { return 0 };
        let next = delivery.next_available(&rules, Offset::ZERO);
        let next = next.filter(|_| self.unconfirmed_reset.is_none());
        let Some(records) = next.and_then(|it| self.reader(config).offered(cx, it)) else {
            return 0;
        };
        if delivery.next_available(&rules, records.range.end.max(delivery.end())).is_none() {
            return usize::MAX;
        }
        let Some(mut sizes) = records.sizes(cx) else { return records.estimate_bytes(cx) };
        sizes.try_fold(0, |sum, size| Some(sum + size).filter(|it| *it < enough)).unwrap_or(enough)
    }

    pub fn acquire(
        &mut self,
        cx: &mut Context,
        holder: Holder,
        config: &ShareConfig,
        budget: &mut Budget,
    ) -> Option<Taken> {
        let (rules, now, wish) = (rules(config), cx.view.now(), budget.wish);
        let wanted = wish.max_records - budget.records;
        let mut claim =
            Claim::new((holder, now), &rules, self.members.len(), wanted, wish.is_exact)
                .after(budget.records);
        let (mut batches, mut from) = (Vec::new(), Offset::ZERO);
        while !claim.is_met()
            && let Some((batch, run)) = self.next_batch(cx, config, from, true)
            && let is_known =
                batches.last().is_some_and(|it: &Batch| it.header.base == batch.header.base)
            && (is_known || budget.is_whole() || budget.bytes + batch.size() <= wish.max_bytes)
            && let Phase::Serving(_, delivery) = &mut self.phase
            && delivery.acquire(&rules, &mut claim, run.clone())
        {
            from = run.end;
            if !is_known {
                budget.bytes += batch.size();
                batches.push(batch);
            }
        }
        budget.is_closed |= claim.goes_alone();
        let (reader, acquired) = (self.reader(config), claim.into_acquired());
        let (Phase::Serving(_, delivery), false) = (&self.phase, acquired.is_empty()) else {
            return None;
        };
        self.reading.read_ahead(cx, reader, delivery.end());
        budget.records += acquired.iter().map(|it| it.offsets.end - it.offsets.start).sum::<u64>();
        self.next_expiry = self.next_expiry.into_iter().chain([now + rules.lock]).min();
        Some(Taken { batches, acquired })
    }
}

/// What the queue does by itself.
impl Queue {
    pub fn obstacle(&self) -> Option<&str> {
        self.post.obstacle.as_deref()
    }

    pub fn sync(&mut self, serial: u64, view: &View) -> Option<Sync> {
        let update = match &self.phase {
            Phase::Loading => None,
            Phase::Starting(..) => return None,
            Phase::Serving(epoch, delivery) => {
                self.post.note_sending(serial, delivery);
                let activity = Activity {
                    in_flight: delivery.in_flight(),
                    obstacle: self.post.obstacle.clone(),
                };
                let is_storable = view.cluster.feature_level() >= Snapshot::UNCONFIRMED_FROM;
                let unconfirmed_reset = self.unconfirmed_reset.clone().filter(|_| is_storable);
                let snapshot = Snapshot { unconfirmed_reset, ..delivery.snapshot() };
                Some(Update { epoch: *epoch, snapshot, activity })
            }
        };
        self.link.note_sending(serial, view.now());
        let version = Version { leader_epoch: self.home.epoch, serial };
        Some(Sync {
            partition: self.home.partition,
            version,
            update,
            terms: Some(self.terms.clone()),
        })
    }

    /// Returns false if the queue must end.
    pub fn take_verdict(&mut self, cx: &mut Context, serial: u64, verdict: Verdict) -> bool {
        let now = cx.view.now();
        match (&self.phase, verdict) {
            (Phase::Loading, Verdict::Loaded(epoch, snapshot)) => {
                self.phase = match snapshot {
                    Some(snapshot) => {
                        self.terms.reset = None;
                        self.unconfirmed_reset.clone_from(&snapshot.unconfirmed_reset);
                        self.post = Post::with_stored(snapshot.waiting_letters());
                        Phase::Serving(epoch, Delivery::restore(&snapshot))
                    }
                    None => {
                        let reset = cx.view.share_config(&self.group).reset;
                        self.unconfirmed_reset = Some(reset.to_string());
                        Phase::Starting(epoch, Start::new(cx, reset, Offset::MAX))
                    }
                };
                self.link.note_answer(cx.out(), self.link.last_sent(), now);
                // The coordinator still counts the records that the last leader had in flight.
                self.has_changed = true;
            }
            (Phase::Loading, _) => self.link.put_off(now + ABSENCE_PAUSE),
            (Phase::Serving(_, delivery), Verdict::Stored) => {
                self.terms.reset = None;
                self.link.note_answer(cx.out(), serial, now);
                self.has_changed |= self.post.note_stored(serial, delivery);
            }
            (_, Verdict::Fenced) => return false,
            _ => {}
        }
        self.needs_review = true;
        true
    }

    pub fn awaits_confirmation(&self) -> bool {
        self.unconfirmed_reset.is_some() && matches!(self.phase, Phase::Serving(..))
    }

    /// The metadata has every change that was acknowledged before the start was found.
    pub fn confirm_start(&mut self, cx: &mut Context) {
        let reset = cx.view.share_config(&self.group).reset;
        if let Phase::Serving(epoch, ref delivery) = self.phase
            && self.unconfirmed_reset.take().is_some_and(|it| it != reset.to_string())
        {
            self.terms = terms(cx.view, &self.group, true);
            self.phase = Phase::Starting(epoch, Start::new(cx, reset, delivery.start()));
            let now = cx.view.now();
            self.link.note_answer(cx.out(), self.link.last_sent(), now);
        }
        self.note_change(true);
    }

    pub fn resume(&mut self, cx: &mut Context, task: QueueTask, outcome: Outcome) {
        match (task, &mut self.phase) {
            (QueueTask::Wake, _) => self.timer = None,
            (QueueTask::Read, _) => {
                let reader = self.reader(&cx.view.share_config(&self.group));
                self.reading.resume(cx, reader, outcome)
            }
            (QueueTask::Letters, _) => self.post.resume(cx.view.now(), outcome),
            (QueueTask::Search, Phase::Starting(_, start)) => {
                start.take_search(cx, self.home, outcome)
            }
            (QueueTask::Search, _) => unreachable!("a start is not found during a search"),
        }
        self.needs_review = true;
    }

    pub fn letters_sent(&self) -> Option<u64> {
        self.post.sent()
    }

    pub fn take_receipt(&mut self, cx: &Context, code: i16) {
        if let Phase::Serving(_, delivery) = &mut self.phase {
            self.post.take_receipt(cx, &self.group, delivery, code);
            self.note_change(true);
        }
    }

    /// Does all that is due. Dead letters are sent under `serial`. Returns false if the queue must end.
    pub fn review(
        &mut self,
        (cx, office): (&mut Context, &mut Office),
        config: &ShareConfig,
        serial: u64,
    ) -> bool {
        let now = cx.view.now();
        if self.home.is_lost(cx) {
            return false;
        }
        self.has_changed |=
            self.link.review(cx.out(), now) || self.next_sync().is_some_and(|it| it <= now);
        if let Phase::Starting(epoch, start) = &mut self.phase
            && let Some(start) = start.find(cx, self.home, config)
        {
            self.phase = Phase::Serving(*epoch, Delivery::restore(&Snapshot::at(start)));
            self.has_changed = true;
        }
        let mut has_work = false;
        if let Phase::Serving(_, delivery) = &mut self.phase {
            if self.next_expiry.is_some_and(|it| it <= now) || self.members.is_empty() {
                self.has_changed |= delivery.expire(&rules(config), now);
                self.next_expiry = delivery.next_expiry();
            }
            self.reading.review(delivery.start(), now);
            let before = (self.post.obstacle.clone(), delivery.waiting_letters());
            let sender =
                Sender { home: self.home, group: &self.group, client: self.client.as_deref() };
            self.post.advance((cx, office), sender, (config, delivery), serial);
            self.has_changed |= before != (self.post.obstacle.clone(), delivery.waiting_letters());
            has_work = self.has_changed
                || !self.link.is_answered()
                || self.unconfirmed_reset.is_some()
                || before.1 > 0
                || self.next_expiry.is_some();
        }
        if has_work {
            self.kept_until = now + LINGER;
        }
        !self.members.is_empty() || now < self.kept_until
    }

    /// A queue with locks or letters syncs by itself. Any other matters only to the fetches that come.
    fn next_sync(&self) -> Option<Instant> {
        let Phase::Serving(_, delivery) = &self.phase else { return None };
        self.link
            .stale_at()
            .filter(|_| self.next_expiry.is_some() || delivery.letters().next().is_some())
    }

    pub fn next_review(&self) -> Option<Instant> {
        let start =
            if let Phase::Starting(_, start) = &self.phase { start.next_review() } else { None };
        let end = self.members.is_empty().then_some(self.kept_until);
        let parts = [self.link.next_review(), self.reading.next_review(), self.post.next_review()];
        parts.into_iter().chain([start, end, self.next_expiry, self.next_sync()]).flatten().min()
    }

    /// Brings its charges for memory up to date.
    pub fn recharge(&mut self, reads: &mut Reads, office: &mut Office) {
        let at_hand = self.client.as_ref().map(|it| (&it.payer, self.reading.bytes()));
        reads.recharge(&mut self.reads_charge, at_hand);
        office.pool.recharge(&mut self.letters_charge, self.post.reserved());
    }
}
