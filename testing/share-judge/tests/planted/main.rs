//! The judge passes a sound broker on every seed, and catches each planted fault. All runs on a simulated clock.

mod broker;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_share_judge::history::*;
use hawser_share_judge::{Member, Recorder, Request, Response, Rule, Step, Tally, check};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::broker::{Broker, CAREFUL, Entry, LIMIT, LOCK, REACH};

macro_rules! faults {
    ($($fault:ident breaks $rule:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq)]
        pub enum Fault { $($fault),* }
        const FAULTS: &[(Fault, Rule)] = &[$((Fault::$fault, Rule::$rule)),*];
    };
}

faults! {
    ChangesAValue breaks Contents,
    InventsAGap breaks Contents,
    ShowsWhatIsAborted breaks Isolation,
    ShowsWhatIsOpen breaks Isolation,
    StoresOnlyTheStart breaks Finality,
    SharesALock breaks OneHolder,
    OverlapsItsRanges breaks OneHolder,
    ExpiresEarly breaks OneHolder,
    IgnoresARenewal breaks OneHolder,
    HeedsAnOldConnection breaks OneHolder,
    ReleasesEverybodysRecords breaks OneHolder,
    DoesNotCount breaks DeliveryCount,
    CountsTwice breaks DeliveryCount,
    ForgetsCounts breaks DeliveryCount,
    PassesTheLimit breaks DeliveryCount,
    HeedsAnybody breaks Acknowledger,
    RefusesTheHolder breaks Acknowledger,
    PassesTheReach breaks Reach,
    HeedsARefusedRequest breaks NoLoss,
    SkipsARecordAtAFailover breaks NoLoss,
    GivesUpEarly breaks NoLoss,
    MixesGroupsUp breaks NoLoss,
    IgnoresAReset breaks NoLoss,
    TellsAnOldStart breaks Start,
    TellsTheFetchPosition breaks Start,
    TakesHeldForFinished breaks Lag,
    KeepsALag breaks Lag,
    StarvesAPartition breaks Fairness,
    DropsADeadLetter breaks DeadLetters,
    InventsADeadLetter breaks DeadLetters,
}

const GROUPS: [&str; 2] = [CAREFUL, "other"];
const MEMBERS: usize = 8;
const PARTITIONS: [Partition; 2] = [
    Partition { topic: uuid::Uuid::nil(), index: 0 },
    Partition { topic: uuid::Uuid::nil(), index: 1 },
];
const SECOND: Duration = Duration::from_secs(1);

enum Event {
    /// The member takes its next step.
    Step(usize),
    Arrival(usize, Request),
    Answer(usize, Response),
    /// The broker notices that a member's connection has closed.
    Closure(usize, u64),
    Write,
    Describe,
    FailOver,
}

struct World {
    rng: StdRng,
    now: Time,
    queue: BTreeMap<(Time, u64), Event>,
    serial: u64,
    broker: Broker,
    recorder: Recorder,
    /// Each with its connection.
    members: Vec<(Member, u64)>,
    is_calm: bool,
}

impl World {
    fn after(&mut self, time: Duration, event: Event) {
        self.serial += 1;
        let jitter = Duration::from_micros(self.rng.random_range(1..3000));
        self.queue.insert((self.now + time + jitter, self.serial), event);
    }

    fn reconnect(&mut self, place: usize) {
        self.serial += 1;
        let (member, connection) = &mut self.members[place];
        member.connect(PARTITIONS.into());
        let old = std::mem::replace(connection, self.serial);
        let delay = Duration::from_millis(self.rng.random_range(4..30));
        self.after(delay, Event::Closure(place, old));
        self.after(Duration::ZERO, Event::Step(place));
    }

    /// Lets the members work for that long, and waits for their last answers.
    fn run(&mut self, time: Duration, is_calm: bool) {
        let end = self.now + time;
        self.is_calm = is_calm;
        (0..MEMBERS).for_each(|it| self.reconnect(it));
        self.after(Duration::ZERO, Event::Describe);
        if !is_calm {
            self.after(Duration::ZERO, Event::Write);
            self.after(time / 2, Event::FailOver);
        }
        while let Some(((now, _), event)) = self.queue.pop_first() {
            self.now = now;
            self.broker.expire(now);
            match event {
                Event::Step(place) if now > end => {
                    self.recorder.hang_up(now, self.members[place].1)
                }
                Event::Write | Event::Describe if now > end => {}
                event => self.handle(event),
            }
        }
        self.now += LOCK * 2;
        self.broker.expire(self.now);
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Step(place) => {
                let (member, connection) = &mut self.members[place];
                member.is_calm = self.is_calm;
                match member.next_step() {
                    Step::Pause(time) => self.after(time, Event::Step(place)),
                    Step::HangUp => {
                        self.recorder.hang_up(self.now, *connection);
                        self.reconnect(place)
                    }
                    Step::Send(request) => {
                        self.recorder.send(self.now, (*connection, 1), &request);
                        self.after(Duration::ZERO, Event::Arrival(place, request))
                    }
                }
            }
            Event::Arrival(place, request) => {
                let response = self.broker.serve(self.now, self.members[place].1, &request);
                self.after(Duration::ZERO, Event::Answer(place, response))
            }
            Event::Answer(place, _) if !self.is_calm && self.rng.random_ratio(1, 2000) => {
                self.recorder.lose(self.members[place].1);
                self.recorder.history.bound_unknowns(self.now);
                self.reconnect(place)
            }
            Event::Answer(place, response) => {
                let (member, connection) = &mut self.members[place];
                self.recorder.receive(self.now, *connection, &response).unwrap();
                member.take(&response);
                self.after(Duration::from_millis(5), Event::Step(place))
            }
            Event::Closure(place, connection) => self
                .broker
                .disconnect(connection, (GROUPS[place % 2].into(), format!("m{place}.0"))),
            Event::Write => {
                self.write();
                self.after(Duration::from_millis(25), Event::Write)
            }
            Event::Describe => {
                self.describe();
                self.after(LOCK / 2, Event::Describe)
            }
            Event::FailOver => {
                self.broker.fail_over();
                let span = Span { from: self.now, until: self.now };
                PARTITIONS.iter().for_each(|&it| {
                    self.recorder.history.disruptions.entry(it).or_default().push(span)
                });
            }
        }
    }

    /// A few records, which may be a transaction that ends a little later.
    fn write(&mut self) {
        let (index, is_transaction) = (self.rng.random_range(0..2), self.rng.random_ratio(1, 3));
        let (is_aborted, now) = (is_transaction && self.rng.random(), self.now);
        let log = &mut self.broker.logs[index];
        let ended_at = now + LOCK / 4 * u32::from(is_transaction);
        let stable_at = log.last().map_or(ended_at, |it| it.stable_at.max(ended_at));
        for _ in 0..self.rng.random_range(1..8) {
            let end = if self.rng.random_ratio(1, 40) { '!' } else { '.' };
            let value = Some(format!("{index}-{}{end}", log.len()).into());
            let [written, stable] = [now, stable_at].map(|it| Span { from: it, until: it });
            let stored = Stored {
                value: value.clone(),
                written,
                stable: Some(stable).filter(|_| !is_aborted),
                gone_from: NEVER,
            };
            self.recorder
                .history
                .logs
                .entry(PARTITIONS[index])
                .or_default()
                .insert(log.len() as i64, stored);
            log.push(Entry { value, is_aborted, stable_at });
        }
        log.extend(is_transaction.then_some(Entry { value: None, is_aborted: false, stable_at }));
    }

    fn describe(&mut self) {
        for (group, partition) in
            GROUPS.into_iter().flat_map(|group| PARTITIONS.map(|it| (group, it)))
        {
            let (start, lag) = self.broker.describe(group, partition.index);
            let description = Description {
                span: Span { from: self.now, until: self.now },
                start,
                lag: Some(lag),
            };
            self.recorder.history.events_mut(group, partition).descriptions.push(description);
        }
    }
}

fn history_of(seed: u64, fault: Option<Fault>) -> History {
    let member =
        |place| (Member::new(GROUPS[place % 2], &format!("m{place}"), seed << 8 | place as u64), 0);
    let (now, queue, serial, broker, recorder, is_calm) = Default::default();
    let (rng, members) = (StdRng::seed_from_u64(seed), (0..MEMBERS).map(member).collect());
    let mut world = World { rng, now, queue, serial, broker, recorder, members, is_calm };
    world.broker.fault = fault;
    for group in GROUPS {
        let is_read_committed = group == CAREFUL;
        let settings = Settings {
            delivery_limit: LIMIT,
            is_read_committed,
            reach: REACH,
            has_dead_letters: true,
        };
        world.recorder.history.groups.insert(group.into(), Group { settings, ..Group::default() });
    }

    world.run(SECOND * 3, false);
    let reset = Reset { span: Span { from: world.now, until: world.now }, to: 20 };
    world.broker.reset(GROUPS[1], 0, reset.to);
    world.recorder.history.events_mut(GROUPS[1], PARTITIONS[0]).resets.push(reset);
    world.run(SECOND * 3, false);
    world.run(SECOND * 2, true);
    world.describe();

    let mut history = world.recorder.finish();
    for ((group, index), share) in world.broker.shares {
        history.events_mut(&group, PARTITIONS[index as usize]).dead_letters = share.letters;
    }
    History { drained_at: Some(world.now), ..history }
}

#[test]
fn a_sound_broker_breaks_no_rule() {
    let seeds = std::env::var("SHARE_SEEDS").map_or(30, |it| it.parse().unwrap());
    let mut lost_fetches = 0;
    for seed in 0..seeds {
        let history = history_of(seed, None);
        if let Some(violation) = check(&history).first() {
            panic!("seed {seed}: {violation}");
        }
        let it = Tally::of(&history);
        let all = [
            it.redeliveries,
            it.last_attempts,
            it.released,
            it.rejected,
            it.renewed,
            it.not_held,
            it.dead_letters,
        ];
        assert!(!all.contains(&0) && it.accepted > 500, "seed {seed}: {it:?}");
        lost_fetches += it.lost_fetches;
    }
    assert!(lost_fetches > 0);
}

#[test]
fn each_planted_fault_breaks_its_rule_within_five_seeds() {
    let breaks =
        |fault, rule, seed| check(&history_of(seed, Some(fault))).iter().any(|it| it.rule == rule);
    let missed =
        FAULTS.iter().filter(|&&(fault, rule)| !(0..5).any(|seed| breaks(fault, rule, seed)));
    assert_eq!(Vec::from_iter(missed), Vec::<&(Fault, Rule)>::new());
    assert_eq!(
        BTreeSet::from_iter(FAULTS.iter().map(|it| it.1)).len(),
        Rule::DeadLetters as usize + 1
    );
}
