//! The admission queue: decides when each client request may go on to the broker.
//!
//! It stands in front of [`Broker::step`](crate::Broker::step), and like it does no I/O. A
//! connection asks once for each request, and reads nothing more until it has a [`Ticket`]. So under
//! overload the queue forms here, where clients and their connections take turns, and the rest of the load
//! stays with its clients instead of in front of the disks or on the network.
//!
//! | a request in the lane | is admitted while |
//! |---|---|
//! | `Write`: Produce | its connection is answered promptly, so that it takes the [`Bypass`]; or else the unanswered writes fit the window |
//! | `AdminRead` and `AdminChange`: those that wait for the controller, or build an answer over many steps | fewer than [`ADMIN_AT_ONCE`] of its lane are unanswered |
//! | `Bulk`: any other that is large or pipelined | the unanswered ones fit the request memory |
//!
//! Any other request is not queued at all. A write takes several steps to commit, so steps must stay
//! short: the last three lanes take turns to fill a step, which is full at `BYTES_PER_STEP`.
//!
//! A connection's first large write asks as soon as it begins to arrive, and holds a *claim* on the
//! window until the rest has come.
//!
//! # Invariant
//!
//! Every request that waits is admitted in the end. The broker answers every request, one that waits
//! for other clients keeps no ticket, and a claim lapses by itself. Writes that pass the queue take
//! no room in the window. No lane waits for another lane's answers, so consumers and groups
//! never queue behind producers.

mod bypass;
mod claims;
mod dips;
mod turns;
mod window;

use std::sync::Arc;
use std::time::Duration;

use hawser_model::{Instant, Now};
use hawser_protocol::kafka::messages::ApiKey;
use hawser_protocol::kafka::{Request, RequestBody};

pub use self::bypass::Bypass;
use self::claims::Claims;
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
}

#[derive(Debug, PartialEq, Eq)]
enum Stage {
    /// A claim, with its number.
    Arriving(u64),
    /// A write in the [`Bypass`].
    Passed,
    Admitted,
    Delivered,
}

/// Identifies a waiting request.
#[derive(Clone, Copy)]
pub struct Place(Lane, u64);

/// `W` stands for a waiting request, and is handed back with its ticket.
pub struct Admission<W> {
    /// Each with the time at which it began to wait.
    waiting: [Turns<(Demand, Instant, W)>; LANES],
    /// The sum of [`Demand::cost`] over each lane's tickets, but for claims and writes that have passed.
    taken: [u64; LANES],
    memory_bytes: u64,
    window: Window,
    bypass: Arc<Bypass>,
    /// How many bytes the bypass had answered when the window last heard.
    passed_bytes: u64,
    claims: Claims,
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

    /// Tells the connection's account that this request has been answered.
    pub fn answered(&self, account: &mut Account, now: Instant) {
        if self.demand.lane == Lane::Write && !self.is_claim() {
            account.answered(now - self.since.time);
        }
    }

    /// Whether it is only a claim, which must go to [`Admission::arrived`].
    pub fn is_claim(&self) -> bool {
        matches!(self.stage, Stage::Arriving(_))
    }
}

impl<W> Admission<W> {
    /// Writes may take `memory_bytes`, and a quarter more if they pass. Bulk requests may take
    /// `memory_bytes` too. Under overload, the
    /// window aims to answer a write `write_queue_time` after it is admitted.
    pub fn new(memory_bytes: u64, write_queue_time: Duration) -> Self {
        Self {
            waiting: Default::default(),
            taken: [0; LANES],
            memory_bytes,
            window: Window::new(memory_bytes, write_queue_time),
            bypass: Arc::default(),
            passed_bytes: 0,
            claims: Claims::default(),
            step: Step::default(),
            rests: Default::default(),
        }
    }

    /// [`Self::try_admit`] and [`Self::finish`] try this first, so a caller need not.
    pub fn bypass(&self) -> &Arc<Bypass> {
        &self.bypass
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
    /// need not wait for its turn either, and passes. `account` is the connection's.
    pub fn try_admit(
        &mut self,
        demand: Demand,
        account: &mut Account,
        now: Instant,
    ) -> Option<Ticket> {
        if let Some(ticket) = self.bypass.try_admit(demand, account, now) {
            return Some(ticket);
        }
        let (lane, is_claim) = (demand.lane as usize, demand.arrive_within.is_some());
        // Claims cost a liar nothing, so they take turns only once real writes have been late.
        if is_claim && (!self.window.is_narrow() || self.bypass.is_prompt(account, now))
            || self.waiting[lane].is_empty() && self.fits(demand, now)
        {
            return Some(self.admit(demand, now));
        }
        let unanswered_bytes = self.taken[lane] + self.bypass.taken_bytes() + demand.cost();
        let is_light = demand.lane == Lane::Write
            && unanswered_bytes <= self.memory_bytes.min(2 * self.window.bytes(now))
            && self.waiting[lane].let_pass(demand.bytes, account);
        is_light.then(|| {
            if is_claim { self.admit(demand, now) } else { self.bypass.enter(demand, now) }
        })
    }

    /// Queues a request that [`Self::try_admit`] has refused.
    pub fn wait(
        &mut self,
        demand: Demand,
        account: &mut Account,
        waiter: W,
        now: Instant,
    ) -> Place {
        let turns = &mut self.waiting[demand.lane as usize];
        Place(demand.lane, turns.push((demand, now, waiter), demand.bytes, account))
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
            let next @ (_, &(demand, ..)) = turns.next()?;
            // A claim is only a client's word, so it holds up no write that has already arrived.
            let waits_for_claims =
                !self.fits(demand, now) && self.fits(Demand { arrive_within: None, ..demand }, now);
            let (number, &(demand, ..)) =
                if waits_for_claims { turns.least_served()? } else { next };
            self.fits(demand, now).then_some((lane, number))
        })?;
        let (demand, _, waiter) = self.waiting[lane].serve(number);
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
        self.claims.end_as_arrived(number, claim.demand.cost());
        if now - claim.since.time > within {
            self.window.arrived_late(claim.demand.cost(), claim.since, now);
        }
        let demand = Demand { arrive_within: None, ..claim.demand };
        if !self.window.is_narrow() {
            return self.wait(demand, account, waiter, now);
        }
        Place(
            Lane::Write,
            self.waiting[Lane::Write as usize].push_front((demand, now, waiter), account),
        )
    }

    /// Ends a claim for which hardly any bytes are coming.
    pub fn found_idle(&mut self, claim: &Ticket, now: Instant) {
        let Stage::Arriving(number) = claim.stage else { panic!("only a claim can be idle") };
        self.claims.end_as_idle(number, claim.demand.cost(), now);
    }

    /// Notes that a request is being sent to the broker, which a write need not do. One that may
    /// wait for other clients loses its ticket: a group's members wait for one another, and a long
    /// poll waits for a producer, so what they held could shut out the requests that they wait for.
    pub fn deliver(&mut self, ticket: Ticket, request: &mut Request) -> Option<Ticket> {
        let demand = ticket.demand;
        if demand.lane == Lane::Write {
            return Some(ticket);
        }
        self.step.delivered_bytes += demand.step_bytes();
        self.step.was_filled_by_one |= demand.step_bytes() == BYTES_PER_STEP;
        match &mut request.body {
            RequestBody::Fetch(fetch) if demand.bytes > LONG_POLL_BYTES => {
                fetch.max_wait_ms = fetch.max_wait_ms.min(SHORT_POLL_MS);
            }
            RequestBody::ShareFetch(fetch) if demand.bytes > LONG_POLL_BYTES => {
                fetch.max_wait_ms = fetch.max_wait_ms.min(SHORT_POLL_MS);
            }
            RequestBody::Fetch(_)
            | RequestBody::ShareFetch(_)
            | RequestBody::JoinGroup(_)
            | RequestBody::SyncGroup(_) => {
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
        let Some(Ticket { demand, since, stage }) = self.bypass.finish(ticket) else { return };
        match stage {
            Stage::Arriving(number) => return self.claims.end(number),
            _ if demand.lane == Lane::Write => self.window.answered(demand.cost(), since, now),
            Stage::Admitted => self.step.admitted_bytes -= demand.step_bytes(),
            Stage::Passed | Stage::Delivered => {}
        }
        self.taken[demand.lane as usize] -= demand.cost();
        let rest = &mut self.rests[demand.lane as usize];
        let work = std::mem::take(&mut rest.longest_step);
        if work > LONG_STEP {
            rest.until = rest.until.max(now + LONGEST_REST.min(work * ADMIN_REST_PER_WORK));
        }
    }

    /// Call it after each of the broker's steps, before the tickets of its answers are given back. Returns the time by which another is due, if a rest
    /// ends then.
    pub fn end_step(&mut self, took: Duration, clocks: Now) -> Option<Instant> {
        let (now, writes_wait) = (clocks.instant, self.writes_wait());
        let before = std::mem::replace(&mut self.passed_bytes, self.bypass.answered_bytes());
        self.window.end_step(self.passed_bytes - before, writes_wait, clocks);
        // The last quarter is out of reach of the writers of a disk that has just turned slow.
        let room = (self.memory_bytes * 5 / 4).saturating_sub(self.taken[Lane::Write as usize]);
        self.bypass.limit(room, self.window.prompt_time(writes_wait, now));
        self.claims.lapse(now);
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

    /// For how long the oldest write that waits has done so. Its client's next ones wait behind it, unseen.
    pub fn writes_held_for(&self, now: Instant) -> Duration {
        let oldest = self.waiting[Lane::Write as usize].oldest().map(|it| it.1).min();
        now - oldest.unwrap_or(now)
    }

    pub fn window_bytes(&self, now: Instant) -> u64 {
        self.window.bytes(now)
    }

    fn fits(&self, demand: Demand, now: Instant) -> bool {
        let (taken, cost) = (self.taken[demand.lane as usize], demand.cost());
        let limit = match demand.lane {
            Lane::Write => {
                let claimed = demand.arrive_within.map_or(0, |_| self.claims.bytes(now));
                let free_memory = self.memory_bytes.saturating_sub(self.bypass.taken_bytes());
                let window = self.window.bytes(now).min(free_memory);
                // A large write need not wait until the window is empty, which would idle the disks.
                return taken + claimed + cost.min(window / 2) <= window;
            }
            Lane::AdminRead | Lane::AdminChange => ADMIN_AT_ONCE,
            Lane::Bulk => self.memory_bytes,
        };
        taken + cost.min(limit) <= limit
            && self.step.admitted_bytes < BYTES_PER_STEP
            && self.step.rests_until.max(self.rests[demand.lane as usize].until) <= now
    }

    fn admit(&mut self, demand: Demand, now: Instant) -> Ticket {
        let stage = if demand.arrive_within.is_some() {
            Stage::Arriving(self.claims.make(demand.cost(), now))
        } else {
            self.taken[demand.lane as usize] += demand.cost();
            if demand.lane == Lane::Write {
                self.window.admitted(now);
            } else {
                self.step.admitted_bytes += demand.step_bytes();
                self.step.last_lane = demand.lane as usize;
            }
            Stage::Admitted
        };
        Ticket { demand, since: self.window.mark(now), stage }
    }
}

#[cfg(test)]
mod tests;
