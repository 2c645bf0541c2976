//! One producer's unacknowledged events for one partition.
//!
//! # Invariant
//!
//! A batch keeps its bounds once it has been sent. After any failure nothing is sent until every
//! answer is in, and then sending starts again from the oldest batch. So a broker sees only new
//! batches in order, or repeats of the last five, as it would from a stock client.

use std::collections::VecDeque;

use kafka_protocol::messages::BrokerId;

use super::Micros;
use super::event::Event;
use super::straggler::Setback;

#[derive(Debug, Default)]
pub struct Lane {
    first_sequence: u32,
    due: VecDeque<Micros>,
    /// The sizes of the batches that have been sent at least once, oldest first.
    batches: VecDeque<usize>,
    in_flight: usize,
    /// Set by a failure, until the next send.
    retry_at: Option<Micros>,
    /// Where the batches in flight went.
    destination: BrokerId,
    /// Whether it is in the queue of one of its producer's links.
    pub is_queued: bool,
    /// Since its oldest event was due.
    pub setbacks: Vec<Setback>,
}

#[derive(Clone, Copy, Debug)]
pub struct Batching {
    pub linger: Micros,
    pub max_events: usize,
}

impl Lane {
    pub fn push(&mut self, due: Micros) {
        self.due.push_back(due);
    }

    pub fn backlog(&self) -> usize {
        self.due.len()
    }

    /// The broker that it must stay with for now, even if another leads.
    pub fn bound_to(&self) -> Option<BrokerId> {
        (self.in_flight > 0).then_some(self.destination)
    }

    /// When its next batch should go, if it has one and may send it.
    pub fn ready_at(&self, batching: Batching) -> Option<Micros> {
        // A broker that does not know a producer takes any sequence, so the first batch goes alone.
        if self.in_flight > 0 && (self.retry_at.is_some() || self.first_sequence == 0) {
            return None;
        }
        let sent = self.events_in_flight();
        let oldest = *self.due.get(sent)?;
        let is_full = self.due.len() - sent >= batching.max_events;
        Some(self.retry_at.unwrap_or(if is_full { oldest } else { oldest + batching.linger }))
    }

    /// The time on the batch at sequence 0, until that is acknowledged. With another timestamp, its
    /// retry would look like a restart of the sequence.
    pub fn first_batch_time(&self) -> Option<Micros> {
        self.due.front().copied().filter(|_| self.first_sequence == 0)
    }

    pub fn is_backing_off(&self, now: Micros) -> bool {
        self.retry_at.is_some_and(|at| at > now)
    }

    /// How many events [`Self::send`] would give.
    pub fn next_batch(&self, batching: Batching) -> usize {
        let unsent = || (self.due.len() - self.events_in_flight()).min(batching.max_events);
        self.batches.get(self.in_flight).copied().unwrap_or_else(unsent)
    }

    pub fn send(
        &mut self,
        producer: u32,
        to: BrokerId,
        batching: Batching,
    ) -> impl ExactSizeIterator<Item = Event> {
        let (start, count) = (self.events_in_flight(), self.next_batch(batching));
        if self.in_flight == self.batches.len() {
            self.batches.push_back(count);
        }
        (self.in_flight, self.destination, self.retry_at) = (self.in_flight + 1, to, None);
        self.events(producer, start, count)
    }

    /// When each event was due, of the batch that a success would now complete.
    pub fn awaited(&self) -> impl ExactSizeIterator<Item = Micros> {
        let count = self.batches.front().filter(|_| self.retry_at.is_none());
        self.due.range(..count.map_or(0, |&it| it)).copied()
    }

    /// Takes a success for the oldest batch in flight. If one before it failed, it will be sent
    /// again, and is not done with yet.
    pub fn succeed(
        &mut self,
        producer: u32,
        mut done: impl FnMut(&mut dyn Iterator<Item = Event>),
    ) {
        self.in_flight -= 1;
        if self.retry_at.is_none() {
            let count = self.batches.pop_front().expect("a batch in flight has a size");
            done(&mut self.events(producer, 0, count));
            self.due.drain(..count);
            self.first_sequence += count as u32;
            self.setbacks.retain(|it| self.due.front().is_some_and(|&due| due < it.at));
        }
    }

    pub fn fail(&mut self, retry_at: Micros) {
        self.in_flight -= 1;
        self.retry_at.get_or_insert(retry_at);
    }

    /// Gives up on the events that were never sent.
    pub fn drop_unsent(&mut self) {
        self.due.truncate(self.batches.iter().sum());
    }

    fn events_in_flight(&self) -> usize {
        self.batches.iter().take(self.in_flight).sum()
    }

    fn events(
        &self,
        producer: u32,
        start: usize,
        count: usize,
    ) -> impl ExactSizeIterator<Item = Event> {
        let first = self.first_sequence + start as u32;
        let due = self.due.range(start..start + count).enumerate();
        due.map(move |(index, &due)| Event { producer, sequence: first + index as u32, due })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAIRS: Batching = Batching { linger: 5, max_events: 2 };

    fn send(lane: &mut Lane) -> Vec<u32> {
        lane.send(0, BrokerId(1), PAIRS).map(|event| event.sequence).collect()
    }

    fn succeed(lane: &mut Lane) -> Vec<u32> {
        let mut done = Vec::new();
        lane.succeed(0, |events| done.extend(events.map(|event| event.sequence)));
        done
    }

    #[test]
    fn a_batch_lingers_until_it_is_full() {
        let mut lane = Lane::default();
        lane.push(100);
        assert_eq!(lane.ready_at(PAIRS), Some(105));
        lane.push(101);
        assert_eq!(lane.ready_at(PAIRS), Some(100));
    }

    #[test]
    fn after_a_failure_the_same_batches_go_again_in_order() {
        let mut lane = Lane::default();
        (0..3).for_each(|due| lane.push(due));
        assert_eq!((send(&mut lane), succeed(&mut lane)), (vec![0, 1], vec![0, 1]));
        assert_eq!(send(&mut lane), [2]);
        (3..6).for_each(|due| lane.push(due));
        assert_eq!(send(&mut lane), [3, 4]);

        // The first times out although it was written, so the second succeeds.
        lane.fail(900);
        assert_eq!(lane.ready_at(PAIRS), None);
        assert!(succeed(&mut lane).is_empty());

        assert_eq!(lane.ready_at(PAIRS), Some(900));
        assert_eq!((send(&mut lane), send(&mut lane)), (vec![2], vec![3, 4]));
        assert_eq!((succeed(&mut lane), succeed(&mut lane)), (vec![2], vec![3, 4]));
    }
}
