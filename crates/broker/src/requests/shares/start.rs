//! Finds where a group starts in a partition that it has never read.
//!
//! # Invariant
//!
//! A start is stored at once, so that no later leader takes a later one. But the group's configs may
//! have been changed unheard, so nothing is delivered until the metadata has been [confirmed](Confirmations).

use std::collections::BTreeSet;
use std::time::Duration;

use hawser_model::dynamic::share::{Reset, ShareConfig};
use hawser_model::{Instant, Offset, Timestamp};
use hawser_protocol::peer::admin::Request;
use hawser_storage::TimeQuery;

use super::home::Home;
use crate::disks::Query;
use crate::replicas::Leading;
use crate::requests::context::Context;
use crate::waiter::{Outcome, QueueId, QueueTask, ShareTask};

const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// Each wait for the controller is as long as all before it, within these bounds.
const SHORTEST_WAIT: Duration = Duration::from_millis(250);
const LONGEST_WAIT: Duration = Duration::from_secs(5);

pub struct Start {
    /// The group starts at the first record with this timestamp or a later one. `None` for the log's end.
    time: Option<Timestamp>,
    /// The start is not before this offset.
    from: Offset,
    /// Nor after this one, which an earlier leader may have stored by a config that was in force.
    until: Offset,
    is_found: bool,
    /// The end of the offsets that are being searched, and whether they are in the object store.
    searched_end: Option<(Offset, bool)>,
    paused_until: Option<Instant>,
}

impl Start {
    pub fn new(cx: &Context, reset: Reset, until: Offset) -> Self {
        let time = match reset {
            Reset::ByDuration(age) => {
                let age = age.as_millis().try_into().unwrap_or(i64::MAX);
                Some(Timestamp::new(
                    cx.view.clock.cluster_now().wall.get().saturating_sub(age).max(0),
                ))
            }
            Reset::Latest | Reset::Earliest => None,
        };
        let is_found = reset == Reset::Earliest;
        Self { time, from: Offset::ZERO, until, is_found, searched_end: None, paused_until: None }
    }

    /// Goes on with the search: the object store's part of the log first, and then the disk's.
    pub fn find(&mut self, cx: &mut Context, home: Home, config: &ShareConfig) -> Option<Offset> {
        let (_, Leading { leader, log, .. }) = home.find(cx)?;
        let (bounds, now) = (log.bounds(), cx.view.now());
        let end = if config.read_committed { bounds.last_stable } else { bounds.high_watermark };
        self.from = self.from.max(log.earliest());
        self.paused_until.take_if(|it| *it <= now);
        match self.time {
            _ if self.is_found => return Some(self.from.min(self.until)),
            _ if self.searched_end.is_some() || self.paused_until.is_some() => {}
            _ if !leader.knows_high_watermark(log) => self.paused_until = Some(now + RETRY_PAUSE),
            Some(time) if self.from < end => {
                let is_remote = log.is_remote(self.from);
                let end = if is_remote { log.start().min(end) } else { end };
                let query = Query::Time(TimeQuery::AtOrAfter(time));
                cx.read_for(home.task(QueueTask::Search), home.replica_id, self.from..end, query);
                self.searched_end = Some((end, is_remote));
            }
            _ => return Some(end.min(self.until)),
        }
        None
    }

    pub fn take_search(&mut self, cx: &Context, home: Home, outcome: Outcome) {
        let (end, is_remote) = self.searched_end.take().expect("a search has one outcome");
        // A disk that has given up records during its search may have passed them over.
        let log = cx.replicas().log(home.replica_id);
        let is_whole =
            is_remote || log.is_some_and(|it| !it.is_remote(self.from.max(it.earliest())));
        match outcome {
            Outcome::FoundTime(found) if is_whole => {
                (self.from, self.is_found) = (found.map_or(end, |it| it.offset), found.is_some())
            }
            _ => self.paused_until = Some(cx.view.now() + RETRY_PAUSE),
        }
    }

    pub fn next_review(&self) -> Option<Instant> {
        self.paused_until
    }
}

/// The queues that wait to know that this broker has every change that was acknowledged before their
/// starts were found. Those that wait together share one barrier.
#[derive(Default)]
pub struct Confirmations {
    waiting: BTreeSet<QueueId>,
    /// Those for which a barrier is under way, and when the first was asked for, on the monotonic clock.
    round: Option<(BTreeSet<QueueId>, Instant)>,
}

impl Confirmations {
    pub fn want(&mut self, id: QueueId) {
        if self.round.as_ref().is_none_or(|it| !it.0.contains(&id)) {
            self.waiting.insert(id);
        }
    }

    pub fn begin_round_if_due(&mut self, cx: &mut Context) {
        if self.round.is_none() && !self.waiting.is_empty() {
            self.round = Some((std::mem::take(&mut self.waiting), cx.view.monotonic_time()));
            cx.ask_for(ShareTask::ConfirmStarts.into(), Request::Barrier, SHORTEST_WAIT);
        }
    }

    /// Returns the queues that are confirmed. While no controller answers, most brokers stand for one.
    pub fn end_wait(&mut self, cx: &mut Context, is_answered: bool) -> BTreeSet<QueueId> {
        let (ids, began) = self.round.take().expect("a barrier has one outcome");
        if is_answered || cx.view.agreed_since >= Some(began) {
            return ids;
        }
        let wait = (cx.view.monotonic_time() - began).clamp(SHORTEST_WAIT, LONGEST_WAIT);
        cx.ask_for(ShareTask::ConfirmStarts.into(), Request::Barrier, wait);
        self.round = Some((ids, began));
        BTreeSet::new()
    }
}
