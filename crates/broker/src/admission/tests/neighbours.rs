//! Leaders that share a bottleneck, and disks that share a leader.

use std::collections::BTreeMap;

use super::*;

/// It serves writes in order.
#[derive(Clone, Copy, Default)]
struct Disk {
    bytes_per_s: f64,
    latency: Duration,
    busy_until: Instant,
    answered_bytes: f64,
}

/// It keeps `IN_FLIGHT` writes going, one at most every `pause`.
#[derive(Clone, Copy, Default)]
struct Producer {
    leader: usize,
    disk: usize,
    pause: Duration,
    account: Account,
    next_at: Instant,
    unanswered: usize,
    is_waiting: bool,
}

const IN_FLIGHT: usize = 5;
const WRITE_BYTES: usize = 100_000;

#[derive(Default)]
struct World {
    leaders: Vec<Admission<usize>>,
    disks: Vec<Disk>,
    producers: Vec<Producer>,
    unanswered: BTreeMap<(Instant, usize), (usize, Ticket)>,
    writes: usize,
    /// Each write takes up to this much longer, as a share of the latency, in waves.
    unevenness: f64,
    now: Instant,
}

/// What a run has shown of each disk.
#[derive(Clone, Copy, Debug, Default)]
struct Seen {
    used: f64,
    longest_queue: Duration,
    held_back: usize,
}

impl World {
    fn new(leaders: usize, disks: &[(f64, Duration)]) -> Self {
        let disk = |&(bytes_per_s, latency)| Disk { bytes_per_s, latency, ..Disk::default() };
        let leaders =
            Vec::from_iter((0..leaders).map(|_| Admission::new(MEMORY_BYTES, QUEUE_TIME)));
        Self { leaders, disks: disks.iter().map(disk).collect(), ..Self::default() }
    }

    fn with_producers(mut self, disk: usize, for_each_leader: u32, pause: Duration) -> Self {
        for leader in 0..self.leaders.len() {
            let producer = Producer { leader, disk, pause, ..Producer::default() };
            let start = |it| self.now + pause * it / for_each_leader;
            self.producers
                .extend((0..for_each_leader).map(|it| Producer { next_at: start(it), ..producer }));
        }
        self
    }

    fn begin(&mut self, number: usize, ticket: Ticket) {
        let disk = &mut self.disks[self.producers[number].disk];
        let work = Duration::from_secs_f64(WRITE_BYTES as f64 / disk.bytes_per_s);
        disk.busy_until = disk.busy_until.max(self.now) + work;
        let seconds = (self.now - Instant::default()).as_secs_f64();
        let wave = (2.0 + (seconds * 1.3).sin() + (seconds * 7.7).sin()) / 4.0;
        let due = disk.busy_until + disk.latency.mul_f64(1.0 + self.unevenness * wave);
        self.writes += 1;
        self.unanswered.insert((due, self.writes), (number, ticket));
    }

    fn run_for(&mut self, seconds: u64) -> Vec<Seen> {
        let (end, mut seen) =
            (self.now + Duration::from_secs(seconds), vec![Seen::default(); self.disks.len()]);
        while self.now < end {
            self.now = self.now + 5 * MS;
            let now = self.now;
            while let Some(first) = self.unanswered.first_entry().filter(|it| it.key().0 <= now) {
                let (number, ticket) = first.remove();
                let producer = &mut self.producers[number];
                producer.unanswered -= 1;
                self.disks[producer.disk].answered_bytes += WRITE_BYTES as f64;
                ticket.answered(&mut producer.account, now);
                self.leaders[producer.leader].finish(ticket, now);
            }
            for leader in 0..self.leaders.len() {
                self.leaders[leader].end_step(Duration::ZERO, clocks(now));
                while let Some((number, ticket)) = self.leaders[leader].admit_next(now) {
                    self.producers[number].is_waiting = false;
                    self.begin(number, ticket);
                }
            }
            for number in 0..self.producers.len() {
                let it = &mut self.producers[number];
                if it.is_waiting || it.unanswered == IN_FLIGHT || now < it.next_at {
                    continue;
                }
                (it.next_at, it.unanswered) = (now + it.pause, it.unanswered + 1);
                let queue = &mut self.leaders[it.leader];
                if let Some(ticket) = queue.try_admit(write(WRITE_BYTES), &mut it.account, now) {
                    self.begin(number, ticket);
                } else {
                    queue.wait(write(WRITE_BYTES), &mut it.account, number, Instant::default());
                    it.is_waiting = true;
                    seen[it.disk].held_back += 1;
                }
            }
            for (seen, disk) in seen.iter_mut().zip(&mut self.disks) {
                seen.used +=
                    std::mem::take(&mut disk.answered_bytes) / disk.bytes_per_s / seconds as f64;
                seen.longest_queue = seen.longest_queue.max(disk.busy_until - now);
            }
        }
        seen
    }
}

#[test]
fn the_writers_of_a_slow_disk_do_not_hold_up_those_of_a_healthy_one() {
    for slow in [(5e6, 5 * MS), (20e6, 600 * MS), (1e3, 5 * MS)] {
        let world = World::new(1, &[(200e6, 10 * MS); 2]);
        let mut world = world.with_producers(0, 100, 100 * MS).with_producers(1, 100, 100 * MS);
        world.run_for(5);

        (world.disks[1].bytes_per_s, world.disks[1].latency) = slow;
        let [healthy, _] = world.run_for(30)[..] else { panic!() };

        assert!(healthy.used > 0.49 && healthy.held_back == 0, "{healthy:?} beside {slow:?}");
    }
}

#[test]
fn a_slow_disk_gets_a_short_queue_however_much_a_healthy_one_takes() {
    let world = World::new(1, &[(200e6, 10 * MS), (10e6, 10 * MS)]);
    let mut world = world.with_producers(0, 100, 100 * MS).with_producers(1, 100, 100 * MS);
    world.run_for(20);
    let [healthy, slow] = world.run_for(30)[..] else { panic!() };
    assert!(healthy.used > 0.49, "{healthy:?}");
    assert!(slow.used > 0.95 && slow.longest_queue < 4 * QUEUE_TIME, "{slow:?}");
}

#[test]
fn leaders_that_share_a_bottleneck_do_not_take_each_others_queue_for_slow_commits() {
    for (leaders, bytes_per_s) in [(3, 150e6), (3, 21e6), (3, 6e6), (6, 100e6), (12, 100e6)] {
        let mut world = World::new(leaders, &[(bytes_per_s, 20 * MS)]).with_producers(0, 70, MS);
        world.unevenness = 2.0;
        world.run_for(90);
        let seen = world.run_for(90)[0];
        let extra = Duration::from_secs_f64((leaders * 2 * MIB) as f64 / bytes_per_s);
        assert!(seen.used > 0.97, "{seen:?} with {leaders} at {bytes_per_s}");
        assert!(
            seen.longest_queue < (QUEUE_TIME + extra) * 3 / 2,
            "{seen:?} with {leaders} at {bytes_per_s}"
        );
    }
}

#[test]
fn leaders_whose_commits_are_all_slow_and_uneven_use_what_they_share() {
    for latency in [200, 400, 800, 1600, 3200].map(|it| it * MS) {
        let mut world = World::new(3, &[(15e6, latency)]).with_producers(0, 70, MS);
        world.unevenness = 0.5;
        world.run_for(120);
        let seen = world.run_for(180)[0];
        assert!(seen.used > 0.8, "{seen:?} at {latency:?}");
    }
}
