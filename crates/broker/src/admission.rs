//! The admission queue: decides when each client request may go on to the broker.
//!
//! It stands in front of [`Broker::step`](crate::Broker::step), and like it does no I/O. A
//! connection asks once for each request, and reads nothing more until it has a [`Ticket`]. So under
//! overload the queue forms here, where clients and their connections take turns, and the rest of the load
//! stays with its clients instead of in front of the disks or on the network.
//!
//! | a request in the lane | is admitted while |
//! |---|---|
//! | `Write`: Produce | the unanswered writes fit the window |
//! | `AdminRead` and `AdminChange`: those that wait for the controller, or build an answer over many steps | fewer than [`ADMIN_AT_ONCE`] of its lane are unanswered |
//! | `Bulk`: any other that is large or pipelined | the unanswered ones fit the request memory |
//!
//! Any other request is not queued at all. A write takes several steps to commit, so steps must stay
//! short: the last three lanes take turns to fill a step, which is full at `BYTES_PER_STEP`.
//!
//! A connection's first large write asks as soon as it begins to arrive, and holds a *claim* on the
//! window until the rest has come. A socket that is not read stops its sender. So in a retry storm,
//! reconnecting producers send their backlogs a few at a time and leave room on the link for
//! replication, where they would otherwise all time out together and start again.
//!
//! # Invariant
//!
//! Every request that waits is admitted in the end. The broker answers every request, one that waits
//! for other clients keeps no ticket, and a claim lapses by itself. Light writes that pass the queue
//! leave it half of the window. No lane waits for another lane's answers, so consumers and groups
//! never queue behind producers.

mod floor;
mod turns;
mod window;

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::Instant;
use hawser_protocol::kafka::messages::ApiKey;
use hawser_protocol::kafka::{Request, RequestBody};

pub use self::turns::{Account, Client, Turns};
use self::window::{Mark, Window};

/// The memory that even the smallest request takes once it is decoded and waiting.
const REQUEST_OVERHEAD_BYTES: u64 = 512;
/// A batch counts as at least this large, for the work and the memory that even an empty one takes.
const LEAST_BATCH_BYTES: u64 = 256;
/// Requests of this total size cost a few milliseconds of work, at worst.
const BYTES_PER_STEP: u64 = 256 << 10;
/// A request up to this size is small. None counts as less toward [`BYTES_PER_STEP`].
const SMALL_BYTES: u64 = 2 << 10;
/// After a request that fills a step by itself, none but writes is admitted for this many times as
/// long as that step took.
const REST_PER_WORK: u32 = 3;
/// Bounds that rest, since a step also seems long if the process was paused during it.
const LONGEST_REST: Duration = Duration::from_secs(3);
/// An admin request does its work when the controller has answered, in any later step. If it was
/// unanswered during a step that took longer than this, its lane rests after it.
const LONG_STEP: Duration = Duration::from_millis(10);
/// That rest is longer than after a bulk request, since the answer has yet to be encoded and sent.
const ADMIN_REST_PER_WORK: u32 = 7;
pub const ADMIN_AT_ONCE: u64 = 4;
/// A Fetch request larger than this keeps its ticket while it waits for records, and so may wait
/// only for [`SHORT_POLL_MS`].
const LONG_POLL_BYTES: u64 = 32 << 10;
const SHORT_POLL_MS: i32 = 500;
/// A write's size is only its client's word, so a claim is for at most this many bytes, and lapses
/// after this time.
const MOST_CLAIMED_BYTES: u64 = 1 << 20;
const CLAIM_LAPSES_AFTER: Duration = Duration::from_secs(1);
/// How long after the last [idle claim](Admission::found_idle) further claims are still let in for it.
const IDLENESS_LASTS: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Lane {
    Write,
    /// Apart from the changes, which wait for as long as their clients like while no controller is up.
    AdminRead,
    AdminChange,
    Bulk,
}

const LANES: usize = 4;

/// What a request asks for.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    lane: Lane,
    bytes: u64,
    /// For a write that is still arriving: an arrival that takes longer shows a saturated link.
    arrive_within: Option<Duration>,
}

/// An admitted request's share of its lane. It must be given back to [`Admission::finish`].
#[derive(Debug)]
pub struct Ticket {
    demand: Demand,
    since: Mark,
    stage: Stage,
    /// Whether it is a light connection's write that did not wait for its turn.
    has_passed: bool,
}

#[derive(Debug, PartialEq, Eq)]
enum Stage {
    /// A claim, with its number.
    Arriving(u64),
    Admitted,
    Delivered,
}

/// Identifies a waiting request.
#[derive(Clone, Copy)]
pub struct Place(Lane, u64);

/// `W` stands for a waiting request, and is handed back with its ticket.
pub struct Admission<W> {
    waiting: [Turns<(Demand, W)>; LANES],
    /// The sum of [`Demand::cost`] over each lane's tickets, claims aside.
    taken: [u64; LANES],
    /// The part of the writes' sum that has passed the queue.
    passed: u64,
    memory_bytes: u64,
    window: Window,
    /// When each claim lapses, and its size, by its number.
    claims: BTreeMap<u64, (Instant, u64)>,
    claims_made: u64,
    claimed_bytes: u64,
    /// By how much claims may exceed the window, and until when, because earlier ones were idle.
    idle: (u64, Instant),
    step: Step,
    rests: [Rest; LANES],
}

/// An admin lane's pause after the work of one of its requests.
#[derive(Clone, Copy, Default)]
struct Rest {
    /// The longest step since the lane's last answer, while it had an unanswered request.
    longest_step: Duration,
    until: Instant,
}

/// The use of [`BYTES_PER_STEP`].
#[derive(Default)]
struct Step {
    admitted_bytes: u64,
    /// Of those, the bytes of requests that have been sent to the broker.
    delivered_bytes: u64,
    /// Lanes take turns at the step, starting after this one.
    last_lane: usize,
    was_filled_by_one: bool,
    rests_until: Instant,
}

impl Demand {
    /// `None` if the request need not be queued. `is_alone` says that its connection has no other
    /// request in flight.
    pub fn of(key: Option<ApiKey>, frame_bytes: usize, is_alone: bool) -> Option<Self> {
        use ApiKey::*;
        let lane = match key {
            Some(Produce) => Lane::Write,
            Some(
                DescribeConfigs
                | DescribeAcls
                | DescribeClientQuotas
                | DescribeQuorum
                | DescribeUserScramCredentials
                | ListPartitionReassignments
                | ListGroups
                | ListTransactions,
            ) => Lane::AdminRead,
            Some(
                CreateTopics
                | DeleteTopics
                | CreatePartitions
                | AlterConfigs
                | IncrementalAlterConfigs
                | AlterReplicaLogDirs
                | AlterPartitionReassignments
                | ElectLeaders
                | CreateAcls
                | DeleteAcls
                | AlterClientQuotas
                | AlterUserScramCredentials,
            ) => Lane::AdminChange,
            _ if is_alone && frame_bytes as u64 <= SMALL_BYTES => return None,
            _ => Lane::Bulk,
        };
        Some(Self { lane, bytes: frame_bytes as u64, arrive_within: None })
    }

    pub fn write(frame_bytes: usize) -> Self {
        Self { lane: Lane::Write, bytes: frame_bytes as u64, arrive_within: None }
    }

    /// A write of which only the first bytes have come, and whose client waits for `timeout`.
    pub fn arriving_write(frame_bytes: usize, timeout: Duration) -> Self {
        Self { lane: Lane::Write, bytes: frame_bytes as u64, arrive_within: Some(timeout / 4) }
    }

    /// The same write, now that its batches have been counted.
    pub fn of_batches(self, batches: usize) -> Self {
        Self { bytes: self.bytes.max(batches as u64 * LEAST_BATCH_BYTES), ..self }
    }

    fn cost(self) -> u64 {
        match self.lane {
            Lane::AdminRead | Lane::AdminChange => 1,
            Lane::Write | Lane::Bulk => self.bytes + REQUEST_OVERHEAD_BYTES,
        }
    }

    fn claimed_bytes(self) -> u64 {
        self.cost().min(MOST_CLAIMED_BYTES)
    }

    fn step_bytes(self) -> u64 {
        if self.lane == Lane::Write { 0 } else { self.bytes.clamp(SMALL_BYTES, BYTES_PER_STEP) }
    }
}

impl Ticket {
    /// See [`Demand::of_batches`]. It is for a claim that has arrived.
    pub fn count_batches(&mut self, batches: usize) {
        assert!(self.is_claim(), "what an admitted request has taken does not change");
        self.demand = self.demand.of_batches(batches);
    }

    /// Whether it is only a claim, which must go to [`Admission::arrived`].
    pub fn is_claim(&self) -> bool {
        matches!(self.stage, Stage::Arriving(_))
    }
}

impl<W> Admission<W> {
    /// Writes may take `memory_bytes`, and bulk requests as much again. Under overload, the
    /// window aims to answer a write `write_queue_time` after it is admitted.
    pub fn new(memory_bytes: u64, write_queue_time: Duration) -> Self {
        Self {
            waiting: Default::default(),
            taken: [0; LANES],
            passed: 0,
            memory_bytes,
            window: Window::new(memory_bytes, write_queue_time),
            claims: BTreeMap::new(),
            claims_made: 0,
            claimed_bytes: 0,
            idle: Default::default(),
            step: Step::default(),
            rests: Default::default(),
        }
    }

    /// Takes the time of the quickest fsync since the last call.
    pub fn note_fsync(&mut self, took: Duration) {
        self.window.note_fsync(took);
    }

    /// Takes the network's round trip to the other brokers. It must leave out the time that messages
    /// wait to be sent, or the window's own queue would widen it.
    pub fn note_round_trip(&mut self, time: Duration) {
        self.window.note_round_trip(time);
    }

    /// Admits a request at once, if it fits and none waits in its lane. A light connection's write
    /// need not wait for its turn either, and may overfill the window. `account` is the connection's.
    pub fn try_admit(
        &mut self,
        demand: Demand,
        account: &mut Account,
        now: Instant,
    ) -> Option<Ticket> {
        let lane = demand.lane as usize;
        let overfull_bytes = self.memory_bytes.min(2 * self.window.bytes());
        // Claims cost a liar nothing, so they take turns only once real writes have been late.
        let may_go = (demand.arrive_within.is_some() && !self.window.is_narrow())
            || (self.waiting[lane].is_empty() && self.fits(demand, now));
        let may_pass = !may_go
            && demand.lane == Lane::Write
            && self.taken[lane] + demand.cost() <= overfull_bytes
            && self.waiting[lane].let_pass(demand.bytes, account);
        let mut ticket = (may_go || may_pass).then(|| self.admit(demand, now))?;
        if may_pass && !ticket.is_claim() {
            ticket.has_passed = true;
            self.passed += demand.cost();
        }
        Some(ticket)
    }

    /// Queues a request that [`Self::try_admit`] has refused.
    pub fn wait(&mut self, demand: Demand, account: &mut Account, waiter: W) -> Place {
        let turns = &mut self.waiting[demand.lane as usize];
        Place(demand.lane, turns.push((demand, waiter), demand.bytes, account))
    }

    /// Takes a request out of the queue, if it is still there.
    pub fn give_up(&mut self, Place(lane, number): Place) {
        self.waiting[lane as usize].remove(number);
    }

    /// Admits the next waiting request that may go. After any other call, call it until it returns
    /// `None`.
    pub fn admit_next(&mut self, now: Instant) -> Option<(W, Ticket)> {
        let (lane, number) = (1..=LANES).find_map(|later| {
            let lane = (self.step.last_lane + later) % LANES;
            let turns = &self.waiting[lane];
            let next @ (_, &(demand, _)) = turns.next()?;
            // A claim is only a client's word, so it holds up no write that has already arrived.
            let waits_for_claims =
                !self.fits(demand, now) && self.fits(Demand { arrive_within: None, ..demand }, now);
            let (number, &(demand, _)) =
                if waits_for_claims { turns.least_served()? } else { next };
            self.fits(demand, now).then_some((lane, number))
        })?;
        let (demand, waiter) = self.waiting[lane].serve(number);
        Some((waiter, self.admit(demand, now)))
    }

    /// Ends the claim of a write that has now arrived, and queues the write. If claims are taking
    /// turns it has had its own, and waits only for room in the window, ahead of all others.
    pub fn arrived(
        &mut self,
        claim: Ticket,
        account: &mut Account,
        waiter: W,
        now: Instant,
    ) -> Place {
        let (Stage::Arriving(number), Some(within)) = (claim.stage, claim.demand.arrive_within)
        else {
            panic!("only a claim arrives");
        };
        self.end_claim(number);
        self.idle.0 = self.idle.0.saturating_sub(claim.demand.claimed_bytes());
        if now - claim.since.time > within {
            self.window.arrived_late(claim.demand.cost(), claim.since, now);
        }
        let demand = Demand { arrive_within: None, ..claim.demand };
        if !self.window.is_narrow() {
            return self.wait(demand, account, waiter);
        }
        Place(Lane::Write, self.waiting[Lane::Write as usize].push_front((demand, waiter), account))
    }

    /// Ends a claim for which hardly any bytes are coming. It has left the link unused, so two are
    /// let in for it. However many idle claims wait, they are then through in a few rounds. Each
    /// write that arrives takes as much back.
    pub fn found_idle(&mut self, claim: &Ticket, now: Instant) {
        let Stage::Arriving(number) = claim.stage else { panic!("only a claim can be idle") };
        self.end_claim(number);
        self.idle = (self.idle_bytes(now) + claim.demand.claimed_bytes(), now + IDLENESS_LASTS);
    }

    /// Notes that a request is being sent to the broker, which a write need not do. One that may
    /// wait for other clients loses its ticket: a group's members wait for one another, and a long
    /// poll waits for a producer, so what they held could shut out the requests that they wait for.
    pub fn deliver(&mut self, ticket: Ticket, request: &mut Request) -> Option<Ticket> {
        let demand = ticket.demand;
        self.step.delivered_bytes += demand.step_bytes();
        self.step.was_filled_by_one |= demand.step_bytes() == BYTES_PER_STEP;
        match &mut request.body {
            RequestBody::Fetch(fetch) if demand.bytes > LONG_POLL_BYTES => {
                fetch.max_wait_ms = fetch.max_wait_ms.min(SHORT_POLL_MS);
            }
            RequestBody::Fetch(_) | RequestBody::JoinGroup(_) | RequestBody::SyncGroup(_) => {
                self.taken[demand.lane as usize] -= demand.cost();
                return None;
            }
            _ => {}
        }
        Some(Ticket { stage: Stage::Delivered, ..ticket })
    }

    /// Charges a bulk request for the memory that it has turned out to take once it is decoded, which
    /// can be dozens of times its size.
    pub fn charge(&mut self, ticket: &mut Ticket, bytes: usize) {
        assert_eq!(ticket.stage, Stage::Delivered, "its size has been counted toward a step");
        if ticket.demand.lane == Lane::Bulk {
            ticket.demand.bytes += bytes as u64;
            self.taken[Lane::Bulk as usize] += bytes as u64;
        }
    }

    /// Takes a ticket back, because its request has been answered or will never reach the broker.
    pub fn finish(&mut self, ticket: Ticket, now: Instant) {
        let demand = ticket.demand;
        match ticket.stage {
            Stage::Arriving(number) => return self.end_claim(number),
            _ if demand.lane == Lane::Write => {
                self.window.answered(demand.cost(), ticket.since, self.writes_wait(), now)
            }
            Stage::Admitted => self.step.admitted_bytes -= demand.step_bytes(),
            Stage::Delivered => {}
        }
        self.taken[demand.lane as usize] -= demand.cost();
        self.passed -= if ticket.has_passed { demand.cost() } else { 0 };
        let rest = &mut self.rests[demand.lane as usize];
        let work = std::mem::take(&mut rest.longest_step);
        if work > LONG_STEP {
            rest.until = rest.until.max(now + LONGEST_REST.min(work * ADMIN_REST_PER_WORK));
        }
    }

    /// Call it after each of the broker's steps, before the tickets of its answers are given back. Returns the time by which another is due, if a rest
    /// ends then.
    pub fn end_step(&mut self, took: Duration, now: Instant) -> Option<Instant> {
        while let Some(claim) = self.claims.first_entry().filter(|claim| claim.get().0 <= now) {
            self.claimed_bytes -= claim.remove().1;
        }
        for lane in [Lane::AdminRead, Lane::AdminChange].map(|lane| lane as usize) {
            if self.taken[lane] > 0 {
                self.rests[lane].longest_step = self.rests[lane].longest_step.max(took);
            }
        }
        let step = &mut self.step;
        step.admitted_bytes -= std::mem::take(&mut step.delivered_bytes);
        if std::mem::take(&mut step.was_filled_by_one) {
            step.rests_until = now + LONGEST_REST.min(took * REST_PER_WORK);
        }
        let ends = self.rests.iter().map(|rest| rest.until).chain([step.rests_until]);
        ends.filter(|&end| end > now).min()
    }

    pub fn writes_wait(&self) -> bool {
        !self.waiting[Lane::Write as usize].is_empty()
    }

    pub fn window_bytes(&self) -> u64 {
        self.window.bytes()
    }

    fn fits(&self, demand: Demand, now: Instant) -> bool {
        let (taken, cost) = (self.taken[demand.lane as usize], demand.cost());
        let limit = match demand.lane {
            Lane::Write => {
                let claimed = if demand.arrive_within.is_some() {
                    self.claimed_bytes.saturating_sub(self.idle_bytes(now))
                } else {
                    0
                };
                let window = self.window.bytes();
                let excused =
                    self.passed.saturating_sub(window / 2).min(self.memory_bytes - window);
                // A large write need not wait until the window is empty, which would idle the disks.
                return taken - excused + claimed + cost.min(window / 2) <= window;
            }
            Lane::AdminRead | Lane::AdminChange => ADMIN_AT_ONCE,
            Lane::Bulk => self.memory_bytes,
        };
        taken + cost.min(limit) <= limit
            && self.step.admitted_bytes < BYTES_PER_STEP
            && self.step.rests_until.max(self.rests[demand.lane as usize].until) <= now
    }

    fn idle_bytes(&self, now: Instant) -> u64 {
        if now < self.idle.1 { self.idle.0 } else { 0 }
    }

    fn admit(&mut self, demand: Demand, now: Instant) -> Ticket {
        let stage = if demand.arrive_within.is_some() {
            let bytes = demand.claimed_bytes();
            self.claims_made += 1;
            self.claims.insert(self.claims_made, (now + CLAIM_LAPSES_AFTER, bytes));
            self.claimed_bytes += bytes;
            Stage::Arriving(self.claims_made)
        } else {
            self.taken[demand.lane as usize] += demand.cost();
            if demand.lane != Lane::Write {
                self.step.admitted_bytes += demand.step_bytes();
                self.step.last_lane = demand.lane as usize;
            }
            Stage::Admitted
        };
        Ticket { demand, since: self.window.mark(now), stage, has_passed: false }
    }

    fn end_claim(&mut self, number: u64) {
        self.claimed_bytes -= self.claims.remove(&number).map_or(0, |(_, bytes)| bytes);
    }
}

#[cfg(test)]
mod tests;
