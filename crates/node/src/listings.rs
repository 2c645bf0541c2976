//! Holds back listings (requests such as Metadata and ListGroups), and hands them to the broker as
//! time allows.
//!
//! A listing's cost depends on how much there is to list, not on the size of the request: 30 bytes
//! can ask for 100 MB. So listings are rationed by the time that they really take.
//!
//! # Invariant
//!
//! A step takes no further listing once it has spent [`TIME_PER_STEP`] on them, and the steps after
//! it take none for longer than that one did, up to [`LONGEST_REST`].
//! Nothing more is read from a connection until its
//! listing is answered, so its requests stay in order, and clients take turns. So a closure goes
//! unnoticed meanwhile, and while listings queue up, each client is looked for before it is served.

use std::time::Duration;

use hawser_broker::admission::{Account, Turns};
use hawser_broker::{ConnectionId, Event, RequestId};
use hawser_model::{Instant, Map};
use hawser_protocol::kafka::Request;
use hawser_protocol::kafka::messages::ApiKey;

const TIME_PER_STEP: Duration = Duration::from_millis(10);
const REST_PER_WORK: u32 = 2;
/// A listing that seems to have taken longer than half of this was held up by a pause of the process.
const LONGEST_REST: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Listings {
    turns: Turns<(RequestId, Request)>,
    /// The number that each connection's listing has among the turns.
    waiting: Map<ConnectionId, u64>,
    rests_until: Instant,
    /// Whether any listing was left over from the last step.
    is_behind: bool,
    /// Those whose clients were found to have left.
    abandoned: Vec<RequestId>,
}

/// Whether a small request of this kind can have a large answer. A Fetch has limits of its own, and
/// so have the requests that wait for the controller.
pub fn is_listing(key: ApiKey) -> bool {
    use ApiKey::*;
    matches!(
        key,
        Metadata
            | OffsetFetch
            | ListGroups
            | DescribeGroups
            | ConsumerGroupDescribe
            | ShareGroupDescribe
            | DescribeShareGroupOffsets
            | ListTransactions
            | DescribeTransactions
            | DescribeProducers
            | DescribeLogDirs
            | DescribeTopicPartitions
            | ListConfigResources
    )
}

impl Listings {
    /// Takes the listings out of `events`. Returns those whose connections have closed, which the
    /// broker will never see.
    pub fn set_aside(
        &mut self,
        events: &mut Vec<Event>,
        account_of: impl Fn(ConnectionId) -> Account,
    ) -> Vec<RequestId> {
        self.is_behind = !self.turns.is_empty();
        let is_held = |it: &mut Event| matches!(it, Event::Request { request, .. } if is_listing(request.header.key));
        for event in events.extract_if(.., is_held) {
            let Event::Request { id, request } = event else { unreachable!("it is a listing") };
            let number = self.turns.push((id, request), 0, &mut account_of(id.connection));
            let earlier = self.waiting.insert(id.connection, number);
            assert!(earlier.is_none(), "a connection has one listing at a time");
        }
        let abandoned = events.iter().filter_map(|event| match event {
            Event::Disconnected(connection) => self.turns.remove(self.waiting.remove(connection)?),
            _ => None,
        });
        abandoned.map(|(id, _)| id).chain(self.abandoned.drain(..)).collect()
    }

    /// The listings of one step. Each must be served before the next is taken.
    pub fn for_step(
        &mut self,
        clock: impl Fn() -> Instant,
        has_left: impl Fn(ConnectionId) -> bool,
    ) -> impl Iterator<Item = Event> {
        let mut began = None;
        std::iter::from_fn(move || {
            if began.is_none() && self.turns.is_empty() {
                return None;
            }
            let now = clock();
            let spent = now - *began.get_or_insert(now);
            if spent >= TIME_PER_STEP {
                self.rests_until = now + LONGEST_REST.min(spent * REST_PER_WORK);
            }
            if now < self.rests_until {
                return None;
            }
            let (id, request) = self.turns.pop()?;
            self.waiting.remove(&id.connection);
            let is_abandoned = self.is_behind && has_left(id.connection);
            self.abandoned.extend(is_abandoned.then_some(id));
            Some((!is_abandoned).then_some(Event::Request { id, request }))
        })
        .flatten()
    }

    /// When a step is due for the listings that wait, if any do.
    pub fn next_due(&self) -> Option<Instant> {
        (!self.turns.is_empty()).then_some(self.rests_until)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use hawser_broker::admission::Client;
    use hawser_protocol::kafka::{Header, RequestBody};

    use super::*;

    fn request(connection: u64, key: ApiKey) -> Event {
        let header = Header { key, version: 0, correlation_id: 0, client_id: None };
        let request = Request { header, body: RequestBody::ApiVersions(Default::default()) };
        Event::Request {
            id: RequestId { connection: ConnectionId(connection), serial: 0 },
            request,
        }
    }

    fn waiting(count: u64) -> Listings {
        let mut listings = Listings::default();
        let mut events = (0..count).map(|it| request(it, ApiKey::OffsetFetch)).collect();
        listings.set_aside(&mut events, |_| Account::default());
        listings
    }

    /// How many listings one step serves, if each takes this long.
    fn step(listings: &mut Listings, clock: &Cell<Instant>, cost: Duration) -> usize {
        listings
            .for_step(|| clock.get(), |_| false)
            .inspect(|_| clock.update(|now| now + cost))
            .count()
    }

    #[test]
    fn cheap_listings_all_fit_one_step() {
        let mut listings = waiting(1000);
        assert_eq!(step(&mut listings, &Cell::default(), Duration::from_micros(2)), 1000);
        assert_eq!(listings.next_due(), None);
    }

    #[test]
    fn a_listing_does_not_wait_for_one_of_each_of_another_clients_connections() {
        let mut listings = waiting(1000);
        listings.set_aside(&mut vec![request(1000, ApiKey::Metadata)], |_| Account::of(Client(1)));
        let is_last = |it| matches!(it, Event::Request { id, .. } if id.connection.0 == 1000);
        assert_eq!(listings.for_step(Instant::default, |_| false).position(is_last), Some(1));
    }

    #[test]
    fn costly_listings_get_a_step_each_and_leave_most_of_the_time_to_other_work() {
        let (mut listings, clock, cost) = (waiting(3), Cell::default(), Duration::from_millis(100));
        while let Some(due) = listings.next_due() {
            clock.set(due);
            assert_eq!(step(&mut listings, &clock, cost), 1);
            assert_eq!(step(&mut listings, &clock, cost), 0);
        }
        assert_eq!(clock.get() - Instant::default(), 7 * cost);
    }

    #[test]
    fn a_pause_of_the_process_during_a_listing_is_not_followed_by_a_longer_rest() {
        let (mut listings, clock) = (waiting(2), Cell::default());
        assert_eq!(step(&mut listings, &clock, Duration::from_secs(60)), 1);
        assert_eq!(listings.next_due(), Some(clock.get() + LONGEST_REST));
    }

    #[test]
    fn a_listing_that_has_queued_is_dropped_if_its_client_has_left_unnoticed() {
        let mut listings = waiting(3);
        let next_step = |it: &mut Listings| it.set_aside(&mut Vec::new(), |_| Account::default());
        assert_eq!(listings.for_step(Instant::default, |_| true).take(1).count(), 1);
        assert_eq!(next_step(&mut listings), []);
        assert_eq!(listings.for_step(Instant::default, |it| it.0 == 1).count(), 1);
        assert_eq!(
            next_step(&mut listings),
            [RequestId { connection: ConnectionId(1), serial: 0 }]
        );
    }

    #[test]
    fn a_listing_is_dropped_when_its_connection_closes_and_other_events_pass() {
        let mut listings = waiting(2);
        let mut events = vec![request(2, ApiKey::Produce), Event::Disconnected(ConnectionId(0))];
        let abandoned = listings.set_aside(&mut events, |_| Account::default());
        assert_eq!(abandoned, [RequestId { connection: ConnectionId(0), serial: 0 }]);
        assert_eq!(events.len(), 2);
        assert_eq!(step(&mut listings, &Cell::default(), Duration::ZERO), 1);
    }
}
