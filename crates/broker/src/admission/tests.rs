//! The test plays the connections, and a cluster that answers writes in order at a fixed rate.

mod neighbours;

use std::collections::VecDeque;

use hawser_model::Timestamp;
use hawser_protocol::kafka::Header;

use super::claims::{CLAIM_LAPSES_AFTER, IDLENESS_LASTS};
use super::*;

const MIB: usize = 1 << 20;
const MEMORY_BYTES: u64 = 32 << 20;
const QUEUE_TIME: Duration = Duration::from_millis(125);
const MS: Duration = Duration::from_millis(1);
const TIMEOUT: Duration = Duration::from_secs(1);

fn write(bytes: usize) -> Demand {
    Demand::of(Some(ApiKey::Produce), bytes, true).unwrap()
}

fn clocks(instant: Instant) -> Now {
    Now { instant, wall: Timestamp::new(0) + (instant - Instant::default()) }
}

/// Connections are numbered, and each asks again as soon as it has been admitted.
struct Rig {
    queue: Admission<usize>,
    now: Instant,
    accounts: Vec<Account>,
    /// The admitted writes, each with the time at which it will be answered.
    unanswered: VecDeque<(Instant, Ticket)>,
    busy_until: Instant,
    bytes_per_s: f64,
    /// What a write takes on an idle cluster.
    latency: Duration,
    answered_bytes: u64,
}

impl Rig {
    const GREEDY_BYTES: usize = 100_000;

    fn flooded(bytes_per_s: f64, latency: Duration) -> Self {
        let (now, unanswered, busy_until, answered_bytes) = Default::default();
        let queue = Admission::new(MEMORY_BYTES, QUEUE_TIME);
        let accounts = vec![Account::default(); 100];
        let mut rig = Self {
            queue,
            now,
            accounts,
            unanswered,
            busy_until,
            bytes_per_s,
            latency,
            answered_bytes,
        };
        (0..rig.accounts.len()).for_each(|connection| rig.ask(connection));
        rig.run_for(Duration::from_secs(20));
        rig
    }

    fn ask(&mut self, connection: usize) {
        self.queue.wait(
            write(Self::GREEDY_BYTES),
            &mut self.accounts[connection],
            connection,
            Instant::default(),
        );
    }

    /// Returns how long the write will take.
    fn begin(&mut self, ticket: Ticket) -> Duration {
        let work = Duration::from_secs_f64(ticket.demand.bytes as f64 / self.bytes_per_s);
        self.busy_until = self.busy_until.max(self.now) + work;
        self.unanswered.push_back((self.busy_until + self.latency, ticket));
        self.busy_until + self.latency - self.now
    }

    /// Returns the share of the cluster's rate that was used.
    fn run_for(&mut self, time: Duration) -> f64 {
        let (end, before) = (self.now + time, self.answered_bytes);
        while self.now < end {
            self.now = self.now + MS;
            self.queue.end_step(Duration::ZERO, clocks(self.now));
            while let Some((_, ticket)) = self.unanswered.pop_front_if(|it| it.0 <= self.now) {
                self.answered_bytes += ticket.demand.bytes;
                self.queue.finish(ticket, self.now);
            }
            while let Some((connection, ticket)) = self.queue.admit_next(self.now) {
                self.begin(ticket);
                self.ask(connection);
            }
        }
        (self.answered_bytes - before) as f64 / time.as_secs_f64() / self.bytes_per_s
    }
}

#[test]
fn under_overload_the_cluster_stays_busy_and_a_light_connection_does_not_wait() {
    for bytes_per_s in [10e6, 50e6, 300e6] {
        let (mut rig, mut light) = (Rig::flooded(bytes_per_s, 5 * MS), Account::default());
        for _ in 0..20 {
            assert!(rig.run_for(500 * MS) > 0.95);
            let ticket = rig.queue.try_admit(write(1000), &mut light, rig.now).expect("it waits");
            let wait = rig.begin(ticket);
            assert!(wait < 4 * QUEUE_TIME, "{wait:?} at {bytes_per_s}");
        }
    }
}

/// Producers that time out connect again, and every new connection is light.
#[test]
fn light_writes_that_overfill_the_window_do_not_keep_a_large_one_out() {
    for large in [write(MIB), Demand::arriving_write(MIB, 30 * TIMEOUT)] {
        let (mut queue, mut now) = (Admission::new(MEMORY_BYTES, QUEUE_TIME), Instant::default());
        let mut unanswered = VecDeque::new();
        let admitted_at = (0..40_000).find(|&ms| {
            now = now + MS;
            while let Some((_, ticket)) = unanswered.pop_front_if(|(due, _)| *due <= now) {
                queue.finish(ticket, now);
            }
            if ms == 20_000 {
                queue.wait(large, &mut Account::default(), (), Instant::default());
            }
            let light = queue.try_admit(write(4000), &mut Account::default(), now);
            unanswered.extend(light.map(|ticket| (now + 2 * TIMEOUT, ticket)));
            queue.admit_next(now).is_some()
        });
        assert!(admitted_at.is_some_and(|ms| ms <= 22_100), "{admitted_at:?}");
    }
}

#[test]
fn distant_replicas_are_not_taken_for_overload() {
    assert!(Rig::flooded(50e6, 220 * MS).run_for(Duration::from_secs(5)) > 0.95);
}

#[test]
fn commits_that_are_slow_whatever_the_window_do_not_cost_throughput() {
    let used = Rig::flooded(50e6, 400 * MS).run_for(Duration::from_secs(5));
    assert!(used > 0.8, "the cluster gets {used:.2} of what it can take");
}

#[test]
fn nor_do_commits_that_take_many_times_the_queue_time() {
    for latency in [800 * MS, 1600 * MS] {
        let mut rig = Rig::flooded(8e6, latency);
        rig.run_for(Duration::from_secs(90));
        let used = rig.run_for(Duration::from_secs(60));
        assert!(used > 0.8, "the cluster gets {used:.2} of what it can take at {latency:?}");

        rig.latency = 5 * MS;
        rig.run_for(40 * latency);
        assert!(rig.busy_until - rig.now < 5 * QUEUE_TIME);
    }
}

#[test]
#[should_panic = "still queued"] // See `journal/bugs/slow-commits-leave-a-long-queue.md`.
fn their_queue_is_short_again_within_thirty_seconds() {
    for latency in [800 * MS, 1600 * MS] {
        let mut rig = Rig::flooded(8e6, latency);
        rig.run_for(Duration::from_secs(150));
        rig.latency = 5 * MS;
        rig.run_for(Duration::from_secs(30));
        let queued = rig.busy_until - rig.now;
        assert!(queued < 5 * QUEUE_TIME, "{queued:?} of work is still queued after {latency:?}");
    }
}

#[test]
fn fsyncs_that_are_all_slow_cost_no_throughput_until_one_is_quick() {
    let mut rig = Rig::flooded(8e6, 1600 * MS);
    (0..8).for_each(|_| rig.queue.note_fsync(400 * MS));
    rig.run_for(Duration::from_secs(15));
    let used = rig.run_for(Duration::from_secs(30));
    assert!(used > 0.9, "the cluster gets {used:.2} of what it can take");

    rig.latency = 5 * MS;
    rig.queue.note_fsync(MS);
    rig.run_for(Duration::from_secs(30));
    assert!(rig.busy_until - rig.now < 5 * QUEUE_TIME);
}

#[test]
fn distant_replicas_cost_no_throughput_until_they_are_near_again() {
    for round_trip in [600 * MS, 1600 * MS] {
        let mut rig = Rig::flooded(8e6, round_trip);
        rig.queue.note_round_trip(round_trip);
        rig.run_for(Duration::from_secs(15));
        let used = rig.run_for(Duration::from_secs(30));
        assert!(used > 0.9, "the cluster gets {used:.2} of what it can take at {round_trip:?}");

        rig.latency = 5 * MS;
        rig.queue.note_round_trip(MS);
        rig.run_for(Duration::from_secs(30));
        assert!(rig.busy_until - rig.now < 5 * QUEUE_TIME);
    }
}

#[test]
fn the_window_opens_when_commits_turn_slow_and_the_queue_is_short_again_afterwards() {
    let mut rig = Rig::flooded(30e6, 5 * MS);
    for latency in [300 * MS, 550 * MS] {
        rig.latency = latency;
        rig.run_for(Duration::from_secs(30));
        let used = rig.run_for(Duration::from_secs(60));
        assert!(used > 0.85, "the cluster gets {used:.2} of what it can take at {latency:?}");

        rig.latency = 5 * MS;
        rig.run_for(Duration::from_secs(20));
        for _ in 0..100 {
            assert!(rig.run_for(500 * MS) > 0.95);
            assert!(rig.busy_until - rig.now < 2 * QUEUE_TIME);
        }
    }
}

#[test]
fn writes_that_arrive_late_narrow_even_a_window_that_is_held_open_for_slow_commits() {
    let mut rig = Rig::flooded(50e6, 400 * MS);
    let since = rig.queue.window.mark(rig.now);
    rig.run_for(TIMEOUT);
    assert!(rig.queue.window_bytes(rig.now) > 10 << 20);

    rig.queue.window.arrived_late(MIB as u64, since, rig.now);
    rig.run_for(4 * TIMEOUT);
    assert!(rig.queue.window_bytes(rig.now) < 4 << 20);

    rig.run_for(Duration::from_secs(30));
    assert!(rig.run_for(Duration::from_secs(30)) > 0.85);
}

#[test]
fn a_connection_that_asks_for_much_in_small_writes_is_not_light() {
    let (mut rig, mut busy) = (Rig::flooded(10e6, 5 * MS), Account::default());
    let passed = std::iter::from_fn(|| rig.queue.try_admit(write(1000), &mut busy, rig.now));
    assert!(passed.take(100).count() < 20);
}

#[test]
fn writes_that_are_stuck_do_not_narrow_the_window_and_it_widens_again_after_they_are_answered() {
    let (mut queue, mut now) = (Admission::<()>::new(MEMORY_BYTES, QUEUE_TIME), Instant::default());
    let admit = |queue: &mut Admission<()>, now| {
        queue.try_admit(write(MIB), &mut Account::default(), now).unwrap()
    };
    let stuck = [(); 20].map(|()| admit(&mut queue, now));
    let mut answer_promptly = |queue: &mut Admission<()>| {
        for _ in 0..100 {
            let ticket = admit(queue, now);
            now = now + 10 * MS;
            queue.finish(ticket, now);
        }
        now
    };
    let later = answer_promptly(&mut queue);
    assert_eq!(queue.window_bytes(later), MEMORY_BYTES);
    stuck.into_iter().for_each(|ticket| queue.finish(ticket, later));
    assert!(queue.window_bytes(later) < MEMORY_BYTES * 2 / 3);
    answer_promptly(&mut queue);
    assert_eq!(queue.window_bytes(later), MEMORY_BYTES);
}

#[test]
fn while_writes_wait_for_memory_a_connection_that_is_answered_no_sooner_passes_nobody() {
    let (mut queue, start) = (Admission::new(4 * MIB as u64, QUEUE_TIME), Instant::default());
    let (account, now) = (&mut Account::default(), start + 30 * MS);
    let [first, _second] =
        [(); 2].map(|()| queue.try_admit(write(3 * MIB / 2), account, start).unwrap());
    queue.wait(write(2 * MIB), &mut Account::default(), (), Instant::default());

    first.answered(account, now);
    queue.end_step(Duration::ZERO, clocks(now));

    assert!(!queue.bypass().is_prompt(account, now));
}

#[test]
fn a_request_that_gives_up_holds_nobody_up() {
    let (mut queue, now) = (Admission::new(MIB as u64, QUEUE_TIME), Instant::default());
    let _inside = queue.try_admit(write(3 * MIB / 4), &mut Account::default(), now).unwrap();
    let place = queue.wait(write(MIB), &mut Account::default(), (), Instant::default());
    assert!(queue.try_admit(write(MIB / 8), &mut Account::default(), now).is_none());
    queue.give_up(place);
    assert!(queue.try_admit(write(MIB / 8), &mut Account::default(), now).is_some());
}

/// The reconnecting producers of a retry storm, by number.
struct Storm {
    queue: Admission<u32>,
    now: Instant,
}

impl Storm {
    fn calm() -> Self {
        Self { queue: Admission::new(MEMORY_BYTES, QUEUE_TIME), now: Instant::default() }
    }

    /// Nine writes have taken all of their timeout to arrive, which leaves room for two of 800 kB.
    fn on_a_saturated_link() -> Self {
        let mut storm = Self::calm();
        let claims = [(); 9].map(|()| storm.claim(0, MIB).unwrap());
        storm.now = storm.now + TIMEOUT;
        for claim in claims {
            let place = storm.queue.arrived(claim, &mut Account::default(), 0, storm.now);
            storm.queue.give_up(place);
        }
        storm
    }

    /// `None` if the write has to wait, which it then does.
    fn claim(&mut self, producer: u32, bytes: usize) -> Option<Ticket> {
        let (demand, account) = (Demand::arriving_write(bytes, TIMEOUT), &mut Account::default());
        let claim = self.queue.try_admit(demand, account, self.now);
        if claim.is_none() {
            self.queue.wait(demand, account, producer, Instant::default());
        }
        claim
    }

    fn admit_all(&mut self) -> Vec<(u32, Ticket)> {
        std::iter::from_fn(|| self.queue.admit_next(self.now)).collect()
    }
}

#[test]
fn until_a_write_has_been_late_any_number_arrive_together_whatever_they_claim() {
    let mut storm = Storm::calm();
    for liar in 0..1000 {
        let claim = storm.claim(liar, 100 * MIB).unwrap();
        storm.now = storm.now + TIMEOUT;
        if liar % 2 == 0 {
            storm.queue.finish(claim, storm.now);
        }
    }
}

#[test]
fn on_a_saturated_link_writes_arrive_a_few_at_a_time_and_those_that_have_arrived_go_first() {
    let mut storm = Storm::on_a_saturated_link();
    let [first, second, third] = [1, 2, 3].map(|producer| storm.claim(producer, 800_000));
    assert!(second.is_some() && third.is_none());

    storm.queue.arrived(first.unwrap(), &mut Account::default(), 1, storm.now);
    let [(1, ticket)] = <[_; 1]>::try_from(storm.admit_all()).unwrap() else { panic!() };
    storm.queue.finish(ticket, storm.now);
    assert!(matches!(&storm.admit_all()[..], [(3, claim)] if claim.is_claim()));
}

#[test]
fn a_link_stops_counting_as_saturated_after_ten_seconds_of_prompt_writes() {
    let mut storm = Storm::on_a_saturated_link();
    for _ in 0..1000 {
        let ticket = storm.queue.try_admit(write(100_000), &mut Account::default(), storm.now);
        storm.now = storm.now + 10 * MS;
        storm.queue.finish(ticket.unwrap(), storm.now);
    }
    assert!((1..=50).all(|producer| storm.claim(producer, MIB).is_some()));
}

#[test]
fn claims_that_send_nothing_lapse_and_hold_up_no_write_that_has_arrived() {
    let mut storm = Storm::on_a_saturated_link();
    let _liars = [0, 1, 2].map(|liar| storm.claim(liar, 100 * MIB));
    for producer in 4..10 {
        storm.queue.wait(write(20_000), &mut Account::default(), producer, Instant::default());
    }
    assert_eq!(storm.admit_all().len(), 6);

    storm.now = storm.now + CLAIM_LAPSES_AFTER;
    storm.queue.end_step(Duration::ZERO, clocks(storm.now));
    assert!(matches!(&storm.admit_all()[..], [(2, _)]));
}

#[test]
fn floods_of_admin_requests_and_of_bulk_requests_do_not_shut_each_other_out() {
    use ApiKey::{DescribeConfigs, Metadata};
    for sizes in [[100, MIB], [MIB, 100], [MIB, MIB]] {
        let (mut queue, now) = (Admission::new(MEMORY_BYTES, QUEUE_TIME), Instant::default());
        for (lane, (key, bytes)) in [DescribeConfigs, Metadata].into_iter().zip(sizes).enumerate() {
            let demand = Demand::of(Some(key), bytes, false).unwrap();
            (0..10_000).for_each(|_| {
                _ = queue.wait(demand, &mut Account::default(), lane, Instant::default())
            });
        }
        let header = Header { key: Metadata, version: 0, correlation_id: 0, client_id: None };
        let mut request = Request { header, body: RequestBody::Metadata(Default::default()) };
        let mut served = [0; 2];
        for _ in 0..10 {
            for (lane, ticket) in Vec::from_iter(std::iter::from_fn(|| queue.admit_next(now))) {
                let ticket = queue.deliver(ticket, &mut request).unwrap();
                queue.finish(ticket, now);
                served[lane] += 1;
            }
            queue.end_step(Duration::ZERO, clocks(now));
        }
        assert!(served.iter().all(|&count| count >= 5), "{served:?} of sizes {sizes:?}");
    }
}

#[test]
fn a_pause_of_the_process_during_a_large_request_is_not_followed_by_a_longer_rest() {
    let (mut queue, now) = (Admission::new(MEMORY_BYTES, QUEUE_TIME), Instant::default());
    let key = ApiKey::Metadata;
    queue.wait(
        Demand::of(Some(key), 4 * MIB, false).unwrap(),
        &mut Account::default(),
        (),
        Instant::default(),
    );
    let header = Header { key, version: 0, correlation_id: 0, client_id: None };
    let mut request = Request { header, body: RequestBody::Metadata(Default::default()) };
    let ((), ticket) = queue.admit_next(now).unwrap();
    queue.deliver(ticket, &mut request);

    assert_eq!(queue.end_step(Duration::from_secs(60), clocks(now)), Some(now + LONGEST_REST));
}

#[test]
fn an_admin_lane_rests_after_work_that_was_done_when_the_controller_answered() {
    let (mut queue, now) = (Admission::new(MEMORY_BYTES, QUEUE_TIME), Instant::default());
    let key = ApiKey::DeleteTopics;
    let header = Header { key, version: 1, correlation_id: 0, client_id: None };
    let mut request = Request { header, body: RequestBody::DeleteTopics(Default::default()) };
    let demand = Demand::of(Some(key), 100, true).unwrap();
    let ticket = queue.try_admit(demand, &mut Account::default(), now).unwrap();
    let ticket = queue.deliver(ticket, &mut request).unwrap();
    queue.end_step(Duration::ZERO, clocks(now));

    queue.end_step(100 * MS, clocks(now));
    queue.finish(ticket, now);

    queue.wait(demand, &mut Account::default(), (), Instant::default());
    assert!(queue.admit_next(now + 699 * MS).is_none());
    assert!(queue.try_admit(write(MIB), &mut Account::default(), now).is_some());
    assert!(queue.admit_next(now + 700 * MS).is_some());
}

#[test]
fn writes_that_take_their_turns_and_send_nothing_cannot_keep_others_out() {
    const HONEST: u32 = 10_000;
    let mut storm = Storm::on_a_saturated_link();
    let mut claims =
        Vec::from_iter((0..=HONEST).filter_map(|it| Some((it, storm.claim(it, MIB)?))));
    for _round in 0..15 {
        storm.now = storm.now + 500 * MS;
        claims.iter().for_each(|(_, claim)| storm.queue.found_idle(claim, storm.now));
        claims = storm.admit_all();
        if claims.iter().any(|(producer, _)| *producer == HONEST) {
            // Afterwards, writes take turns again.
            storm.now = storm.now + IDLENESS_LASTS;
            storm.queue.end_step(Duration::ZERO, clocks(storm.now));
            return assert!((0..10).filter_map(|it| storm.claim(it, MIB)).count() < 3);
        }
    }
    panic!("the last write has not had its turn");
}

#[test]
fn one_slow_client_or_a_few_on_a_busy_link_or_empty_claims_are_not_congestion() {
    let is_congested = |mut storm: Storm| (0..100).any(|it| storm.claim(it, MIB).is_none());
    let arrive_late = |storm: &mut Storm, claim| {
        let place = storm.queue.arrived(claim, &mut Account::default(), 0, storm.now);
        storm.queue.give_up(place);
    };

    let mut busy = Storm::calm();
    let slow = Vec::from_iter((0..20).map(|it| busy.claim(it, 50_000).unwrap()));
    for _ in 0..100 {
        let ticket = busy.queue.try_admit(write(MIB), &mut Account::default(), busy.now).unwrap();
        busy.now = busy.now + 10 * MS;
        busy.queue.finish(ticket, busy.now);
    }
    slow.into_iter().for_each(|claim| arrive_late(&mut busy, claim));
    assert!(!is_congested(busy));

    let mut quiet = Storm::calm();
    let slow = quiet.claim(0, MIB).unwrap();
    quiet.now = quiet.now + TIMEOUT;
    arrive_late(&mut quiet, slow);
    assert!(!is_congested(quiet));

    let mut besieged = Storm::calm();
    for liar in 0..1000 {
        let claim = besieged.claim(liar, MIB).unwrap();
        besieged.now = besieged.now + TIMEOUT;
        besieged.queue.found_idle(&claim, besieged.now);
        besieged.queue.finish(claim, besieged.now);
    }
    besieged.now = besieged.now + IDLENESS_LASTS;
    assert!(!is_congested(besieged));
}

#[test]
fn late_writes_show_a_saturated_link_although_each_is_answered_at_once() {
    for bytes in [MIB, 4 * MIB] {
        let mut storm = Storm::calm();
        for _ in 0..9 {
            let claim = storm.claim(0, bytes).unwrap();
            storm.now = storm.now + TIMEOUT;
            storm.queue.arrived(claim, &mut Account::default(), 0, storm.now);
            let [(_, ticket)] = <[_; 1]>::try_from(storm.admit_all()).unwrap();
            storm.queue.finish(ticket, storm.now);
        }
        assert!((0..100).any(|it| storm.claim(it, MIB).is_none()), "{bytes} bytes");
    }
}
