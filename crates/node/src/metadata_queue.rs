//! Holds back the changes of the metadata that have piled up, and hands them to the broker a few at a
//! time. So its heartbeats and its clients' requests never wait for more than one large change.
//!
//! # Invariant
//!
//! Metadata reaches the broker in the order in which it came. To the broker, the wait is the network's.

use std::collections::VecDeque;
use std::time::Duration;

use hawser_broker::Event;
use hawser_protocol::peer::Message;
use hawser_protocol::peer::control::FromController;

/// A step takes no further change once it has this many records, if the steps follow each other closely.
const LEAST_RECORDS_PER_STEP: usize = 250;
/// A busy broker's steps are few and long. Each may take a record for every so much time since the one
/// before it began, so that its failovers are not slowed in proportion.
const TIME_PER_RECORD: Duration = Duration::from_micros(50);
const MOST_RECORDS_PER_STEP: usize = 1000;

#[derive(Default)]
pub struct MetadataQueue(VecDeque<Event>);

impl MetadataQueue {
    /// Leaves in `events` only as much metadata as one step takes, which is the oldest.
    pub fn ration(&mut self, events: &mut Vec<Event>, since_last_step: Duration) {
        let share = since_last_step.div_duration_f64(TIME_PER_RECORD) as usize;
        let share = share.clamp(LEAST_RECORDS_PER_STEP, MOST_RECORDS_PER_STEP);
        let mut records = 0;
        let mut has_room = |event: &Event| {
            let before = records;
            records += records_in(event).unwrap_or_default();
            before < share
        };
        let due = Vec::from_iter(std::iter::from_fn(|| self.0.pop_front_if(|it| has_room(it))));
        self.0.extend(events.extract_if(.., |it| records_in(it).is_some() && !has_room(it)));
        events.splice(..0, due);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// `None` unless the event brings metadata.
fn records_in(event: &Event) -> Option<usize> {
    let Event::Message { message: Message::ToBroker(message), .. } = event else { return None };
    match message {
        FromController::Snapshot(_) => Some(MOST_RECORDS_PER_STEP),
        FromController::Changes { changes, .. } => {
            Some(changes.iter().map(|it| it.records.len()).sum())
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::NodeId;
    use hawser_model::metadata::{Change, Record};

    use super::*;

    fn change(after: u64, records: usize) -> Event {
        let records = vec![Record::NewcomersCounted; records];
        let changes = vec![Change { position: Default::default(), records }.into()];
        let message = FromController::Changes { after, changes, metadata_log_id: None };
        Event::Message { from: NodeId::new(1), message: Message::ToBroker(message) }
    }

    #[test]
    fn large_changes_get_a_step_each_and_only_other_events_overtake_them() {
        let mut queue = MetadataQueue::default();
        let mut step = |mut events: Vec<Event>| {
            queue.ration(&mut events, Duration::ZERO);
            let number = |event: &Event| match event {
                Event::Message {
                    message: Message::ToBroker(FromController::Changes { after, .. }),
                    ..
                } => *after,
                _ => 0,
            };
            Vec::from_iter(events.iter().map(number))
        };

        assert_eq!(
            step(vec![change(1, 1), change(2, 5000), change(3, 1000), Event::Stop]),
            [1, 2, 0]
        );
        assert_eq!(step(vec![change(4, 1), Event::Stop]), [3, 0]);
        assert_eq!(step(vec![change(5, 1)]), [4, 5]);
    }

    #[test]
    fn steps_that_are_further_apart_take_more_changes_up_to_a_limit() {
        let taken = [1, 20, 60_000].map(|ms| {
            let mut events = Vec::from_iter((0..100).map(|it| change(it, 300)));
            MetadataQueue::default().ration(&mut events, Duration::from_millis(ms));
            events.len()
        });
        assert_eq!(taken, [1, 2, 4]);
    }
}
