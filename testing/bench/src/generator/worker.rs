//! One thread's share of the producers, and the loop that drives them.
//!
//! # Invariant
//!
//! Events fall due by a Poisson process that no answer, and no delay of our own, can slow down.

use std::cmp::Reverse;
use std::io::{self, ErrorKind};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use mio::{Events, Poll};
use rand::distr::{Distribution, weighted::WeightedIndex};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use slab::Slab;

use super::context::{Alarms, Context, LinkId};
use super::producer::{Identity, MAX_IN_FLIGHT, Producer};
use super::tally::Tally;
use super::{Micros, Pace, Run, SECOND, Shared, micros};

const TICK: Duration = Duration::from_millis(1);
const CHORE_INTERVAL: Micros = SECOND / 10;
/// How long batches that were sent may take to be answered once a run has given up on the rest.
const DRAIN_LIMIT: Micros = 60 * SECOND;
const EVENTS_PER_POLL: usize = 256;

pub struct Worker {
    poll: Poll,
    /// The seated producers, and those that were replaced but still have events to deliver.
    producers: Slab<Producer>,
    seats: Vec<Seat>,
    leaving: Vec<usize>,
    busyness: WeightedIndex<f64>,
    alarms: Alarms,
    random: SmallRng,
}

/// A place in the load, which outlives the producers that take it in turn.
struct Seat {
    number: u32,
    slot: usize,
}

impl Worker {
    pub fn new(seated: &[Identity], shared: &Shared) -> Result<Self> {
        let producers =
            seated.iter().enumerate().map(|(slot, &it)| (slot, Producer::new(it, slot)));
        let seats = seated.iter().enumerate().map(|(slot, it)| Seat { number: it.number, slot });
        Ok(Self {
            poll: Poll::new()?,
            producers: producers.collect(),
            seats: seats.collect(),
            leaving: Vec::new(),
            busyness: WeightedIndex::new(seated.iter().map(|it| shared.load.weight(it.number)))?,
            alarms: Alarms::new(),
            random: SmallRng::from_os_rng(),
        })
    }

    pub fn is_idle(&self) -> bool {
        self.producers.iter().all(|(_, producer)| producer.is_idle())
    }

    /// Offers its share of a run, seating the newcomers at even intervals, and awaits the answers.
    pub fn run(
        &mut self,
        shared: &Shared,
        run: &Run,
        mut newcomers: &[Identity],
    ) -> io::Result<Tally> {
        let (registry, alarms) =
            (self.poll.registry().try_clone()?, std::mem::take(&mut self.alarms));
        let mut context = Context::new(shared, run, registry, alarms);
        let mut events = Events::with_capacity(EVENTS_PER_POLL);
        let seating_interval = (run.end() - run.start) / (newcomers.len() as Micros + 1);
        let (mut next_due, mut next_seating) = (run.start as f64, run.start + seating_interval);
        let mut next_chores = run.start;
        let mut stampede = run.stampede.then_some(run.window.start + micros(shared.load.linger));
        loop {
            self.serve_sockets(&mut events, &mut context)?;
            match run.pace {
                Pace::PerSecond(rate) => self.offer_due(rate, &mut next_due, run, &mut context),
                Pace::Flood if context.now < run.end() => self.top_up(&mut context),
                Pace::Flood => {}
            }
            self.ring_alarms(&mut context);
            if stampede.take_if(|at| *at <= context.now).is_some() {
                self.stampede(run.window.start, &mut context);
            }
            while next_seating <= context.now
                && let Some(&identity) = newcomers.split_off_first()
            {
                self.seat(identity);
                next_seating += seating_interval;
            }
            if next_chores <= context.now {
                next_chores = context.now + CHORE_INTERVAL;
                self.do_chores(run, &mut context);
                if context.now > run.end()
                    && (self.is_idle() || context.now > run.end() + run.grace + DRAIN_LIMIT)
                {
                    self.alarms = context.alarms;
                    return Ok(context.tally);
                }
            }
        }
    }

    fn serve_sockets(&mut self, events: &mut Events, context: &mut Context) -> io::Result<()> {
        match self.poll.poll(events, Some(TICK)) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
        for event in events.iter() {
            let LinkId { slot, broker } = event.token().into();
            context.read_clock();
            self.producers[slot].on_socket(broker, event, context);
        }
        context.read_clock();
        Ok(())
    }

    fn offer_due(&mut self, rate: f64, next_due: &mut f64, run: &Run, context: &mut Context) {
        let load = &context.shared.load;
        let share = self.busyness.total_weight() / context.shared.total_weight;
        let rate = rate * f64::from(context.shared.surge.load(Relaxed));
        let mean_gap = SECOND as f64 / (rate * share);
        while (*next_due as Micros) < context.now.min(run.end()) {
            let seat = &self.seats[self.busyness.sample(&mut self.random)];
            let nth = self.random.random_range(0..load.partitions_per_producer);
            let due = *next_due as Micros;
            context.tally.note_offer(due, context.now);
            self.producers[seat.slot].offer(load.partition(seat.number, nth), due, context);
            *next_due -= mean_gap * (1.0 - self.random.random::<f64>()).ln();
        }
    }

    /// Keeps enough events waiting in every lane for all its requests in flight to be full.
    fn top_up(&mut self, context: &mut Context) {
        let Shared { load, batching, .. } = context.shared;
        for seat in &self.seats {
            let producer = &mut self.producers[seat.slot];
            for nth in 0..load.partitions_per_producer {
                let partition = load.partition(seat.number, nth);
                for _ in producer.backlog(partition)..MAX_IN_FLIGHT * batching.max_events {
                    context.tally.note_offer(context.now, context.now);
                    producer.offer(partition, context.now, context);
                }
            }
        }
    }

    /// The events must have lingered enough by now, so that they leave before the connections end.
    fn stampede(&mut self, due: Micros, context: &mut Context) {
        for seat in &self.seats {
            context.tally.note_offer(due, context.now);
            let partition = context.shared.load.partition(seat.number, 0);
            self.producers[seat.slot].offer(partition, due, context);
        }
        self.ring_alarms(context);
        self.producers.iter_mut().for_each(|(_, producer)| producer.hang_up(context));
    }

    fn ring_alarms(&mut self, context: &mut Context) {
        while let Some(&Reverse((at, link))) = context.alarms.peek()
            && at <= context.now
        {
            context.alarms.pop();
            if let Some(producer) = self.producers.get_mut(link.slot) {
                producer.on_alarm(link.broker, at, context);
            }
        }
    }

    fn seat(&mut self, identity: Identity) {
        let slot = self.producers.vacant_key();
        self.producers.insert(Producer::new(identity, slot));
        let seat = self.random.random_range(0..self.seats.len());
        self.leaving.push(std::mem::replace(&mut self.seats[seat].slot, slot));
    }

    fn do_chores(&mut self, run: &Run, context: &mut Context) {
        for (_, producer) in &mut self.producers {
            producer.drop_silent_links(context);
            if context.now > run.end() + run.grace {
                producer.drop_unsent();
            }
        }
        let is_done = |slot: &mut usize| self.producers[*slot].is_idle();
        for slot in Vec::from_iter(self.leaving.extract_if(.., is_done)) {
            self.producers.remove(slot);
        }
    }
}
