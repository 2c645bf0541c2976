//! Admits requests that create partitions no faster than the brokers apply the results.
//!
//! Every broker is told of every partition. Fifty large topics at once would keep the controller
//! from sending Raft messages for a second, and then queue its heartbeats behind a gigabyte of
//! metadata.
//!
//! # Invariant
//!
//! Requests are let in oldest first, and the oldest never waits longer than [`LONGEST_PAUSE`].
//! Only one that is *early*, since a deletion is not in force yet, lets others pass for a time.

use std::collections::VecDeque;
use std::time::Duration;

use hawser_model::{Instant, NodeId};
use hawser_protocol::peer::admin::{Edit, Layout, Request};
use hawser_protocol::peer::control::{AsOf, AskId};

use crate::leases::LAPSES_AFTER;

/// Once this many records have been made, the brokers get time to apply them.
const RECORDS_AT_ONCE: usize = 1000;
/// Brokers that are paused or cut off must not hold everything up.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// Long enough for the lease of a broker that has fallen silent to run out.
const EARLY_FOR: Duration = LAPSES_AFTER.saturating_add(Duration::from_secs(2));
/// Requests beyond this many are dropped, and their brokers send them again.
const MOST_WAITING: usize = 1000;
/// So are those that come while the waiting ones take this much memory.
const MOST_WAITING_BYTES: usize = 64 << 20;
/// The memory of a topic, a config or a partition in a request, apart from its text.
const ITEM_BYTES: usize = 128;

#[derive(Default)]
pub struct CreationQueue {
    /// Each with its size in memory, and when it came.
    waiting: VecDeque<(Ask, usize, Instant)>,
    records: usize,
    /// Requests wait until most brokers have applied this index, or until this time.
    pause: Option<(u64, Instant)>,
}

pub struct Ask {
    pub from: NodeId,
    pub id: AskId,
    pub request: Request,
    pub as_of: Option<AsOf>,
}

impl CreationQueue {
    pub fn concerns(request: &Request) -> bool {
        matches!(
            request,
            Request::CreateTopics { .. }
                | Request::CreatePartitions { .. }
                | Request::AlterTopics { .. }
        )
    }

    pub fn push(&mut self, now: Instant, ask: Ask) {
        let waiting_bytes: usize = self.waiting.iter().map(|(_, bytes, _)| bytes).sum();
        let has_room = self.waiting.len() < MOST_WAITING && waiting_bytes < MOST_WAITING_BYTES;
        if has_room && self.waiting.iter().all(|(it, ..)| it.id != ask.id) {
            let bytes = memory_bytes(&ask.request);
            self.waiting.push_back((ask, bytes, now));
        }
    }

    pub fn next(
        &mut self,
        now: Instant,
        is_applied: impl Fn(u64) -> bool,
        is_early: impl Fn(&Request) -> bool,
    ) -> Option<Ask> {
        self.waiting.front()?;
        self.pause.take_if(|&mut (index, until)| now >= until || is_applied(index));
        if self.pause.is_some() {
            return None;
        }
        // Early requests must not take the room of others.
        let is_crowded = self.waiting.len() > MOST_WAITING / 2;
        let is_due = |(ask, _, since): &(Ask, usize, Instant)| {
            is_crowded || now - *since >= EARLY_FOR || !is_early(&ask.request)
        };
        let place = self.waiting.iter().position(is_due)?;
        self.waiting.remove(place).map(|(ask, ..)| ask)
    }

    /// The last request made this many records, which will be in the log at `index`.
    pub fn note(&mut self, now: Instant, records: usize, index: u64) {
        self.records += records;
        if self.records >= RECORDS_AT_ONCE {
            (self.records, self.pause) = (0, Some((index, now + LONGEST_PAUSE)));
        }
    }
}

fn memory_bytes(request: &Request) -> usize {
    let of_text = |name: &str, value: &str| ITEM_BYTES + name.len() + value.len();
    let of_lists = |lists: &Vec<Vec<NodeId>>| -> usize {
        lists.iter().map(|brokers| ITEM_BYTES + size_of_val(&brokers[..])).sum()
    };
    let of_edit = |(name, edit): &(String, Edit)| match edit {
        Edit::Set(value) | Edit::Append(value) | Edit::Subtract(value) => of_text(name, value),
        Edit::Delete => of_text(name, ""),
    };
    match request {
        Request::CreateTopics { topics, .. } => (topics.iter())
            .map(|topic| {
                let configs = topic.settings.iter().map(|(name, value)| of_text(name, value));
                let layout =
                    if let Layout::Assigned(it) = &topic.layout { of_lists(it) } else { 0 };
                of_text(&topic.name, "") + configs.sum::<usize>() + layout
            })
            .sum(),
        Request::CreatePartitions { topics, .. } => {
            topics.iter().map(|it| ITEM_BYTES + it.assigned.as_ref().map_or(0, of_lists)).sum()
        }
        Request::AlterTopics { topics, .. } => {
            topics.iter().map(|it| ITEM_BYTES + it.edits.iter().map(of_edit).sum::<usize>()).sum()
        }
        _ => unreachable!("no other request waits here"),
    }
}

#[cfg(test)]
mod tests {
    use hawser_model::{Nonce, TopicId};
    use hawser_protocol::peer::admin::ConfigChange;

    use super::*;

    #[test]
    fn large_requests_wait_only_while_there_is_memory_for_them() {
        let (mut queue, now) = (CreationQueue::default(), Instant::default());
        let edits = vec![("retention.ms".to_owned(), Edit::Set("1".repeat(32_000))); 250];
        let change = ConfigChange { topic: TopicId::new(1), replace_all: false, edits };
        for serial in 0..20 {
            let request =
                Request::AlterTopics { topics: vec![change.clone()], validate_only: false };
            let id = AskId { boot: Nonce::new(1), serial };
            queue.push(now, Ask { from: NodeId::new(1), id, request, as_of: None });
        }

        assert_eq!(std::iter::from_fn(|| queue.next(now, |_| true, |_| false)).count(), 9);
    }
}
