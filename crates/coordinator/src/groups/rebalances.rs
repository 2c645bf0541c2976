//! Why a group has rebalanced, for the log, the metrics and the console. Nothing here affects the group,
//! and nothing is stored: a new coordinator counts from 0.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::time::Duration;

use hawser_model::{ClusterNow, Instant};
use hawser_protocol::peer::status_query::Rebalance;

use super::client::Client;

/// Clients decide how often their groups rebalance, and must not crowd out the rest of the log.
const MOST_LINES_PER_SECOND: u32 = 20;
const LONGEST_NAME_BYTES: usize = 200;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    Joined,
    Rejoined,
    Left,
    SessionExpired,
    /// The member has not done its part of a rebalance within its rebalance timeout.
    TooSlow,
    Subscription,
    Topics,
    Protocol,
}

impl Reason {
    /// Its label in the metrics, and what it says of a member or of the group.
    fn names(self) -> (&'static str, &'static str) {
        match self {
            Self::Joined => ("member_joined", "joined"),
            Self::Rejoined => ("member_rejoined", "joined again"),
            Self::Left => ("member_left", "left"),
            Self::SessionExpired => {
                ("session_expired", "sent no heartbeat for its session timeout")
            }
            Self::TooSlow => {
                ("rebalance_timeout", "did not follow a rebalance within max.poll.interval.ms")
            }
            Self::Subscription => ("subscription_changed", "changed its subscription"),
            Self::Topics => ("topics_changed", "the subscribed topics or their partitions changed"),
            Self::Protocol => ("protocol_changed", "the group went back to the classic protocol"),
        }
    }
}

/// What has set a rebalance off.
#[derive(Debug)]
pub struct Cause {
    reason: Reason,
    words: String,
}

impl Cause {
    pub fn of_group(reason: Reason) -> Self {
        Self { reason, words: reason.names().1.to_owned() }
    }

    pub fn of_member(reason: Reason, id: &str, client: &Client) -> Self {
        let (id, name, host, deed) = (cut(id), cut(&client.id), client.host, reason.names().1);
        Self { reason, words: format!("member {id} (client {name} at {host}) {deed}") }
    }

    /// Adds the reason that the client has given, if any.
    pub fn saying(mut self, remark: Option<&str>) -> Self {
        if let Some(remark) = remark.filter(|it| !it.is_empty()) {
            _ = write!(self.words, ", saying: {}", cut(remark));
        }
        self
    }
}

pub fn cut(name: &str) -> &str {
    &name[..name.floor_char_boundary(LONGEST_NAME_BYTES)]
}

#[derive(Clone, Debug, Default)]
pub struct Rebalances {
    pub counts: BTreeMap<&'static str, u64>,
    pub last: Option<Box<Rebalance>>,
}

/// The lines that one coordinator has logged in the current second, and those that it has left out.
#[derive(Debug, Default)]
pub struct RebalanceLog {
    second_ends_at: Instant,
    lines: u32,
    left_out: u64,
}

impl Rebalances {
    pub fn note(&mut self, log: &mut RebalanceLog, now: ClusterNow, group: &str, cause: Cause) {
        let (Cause { words, .. }, reason) = (&cause, cause.reason.names().0);
        if now.instant >= log.second_ends_at {
            (log.second_ends_at, log.lines) = (now.instant + Duration::from_secs(1), 0);
        }
        if log.lines < MOST_LINES_PER_SECOND {
            let unlogged = Some(std::mem::take(&mut log.left_out)).filter(|it| *it > 0);
            tracing::info!(group = cut(group), reason, unlogged, "a group rebalances: {words}");
            log.lines += 1;
        } else {
            log.left_out += 1;
        }
        *self.counts.entry(reason).or_default() += 1;
        let (at, reason) = (now.date_of(now.latest), reason.to_owned());
        self.last = Some(Box::new(Rebalance { at, reason, words: cause.words }));
    }
}
