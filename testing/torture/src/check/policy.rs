//! What a topic's configs allow to be removed, and for how long each set of them was in force.
//!
//! The configs are read as Kafka documents them, with Kafka's defaults.

use std::time::Duration;

use crate::history::{Configs, Moment};

const DAY_MS: i64 = 24 * 60 * 60 * 1000;
/// For a decision that a broker had in hand when it learned of the new configs.
const HANDOVER: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub struct Policy {
    /// When a client first asked for it.
    from: Moment,
    /// When every broker had described a later one, if that ever happened.
    pub replaced: Option<Moment>,
    pub deletes: bool,
    pub compacts: bool,
    pub retention: Option<Duration>,
    pub retention_bytes: Option<u64>,
    pub tombstone_retention: Duration,
    pub compaction_lag: Duration,
}

impl Policy {
    pub fn new(configs: &Configs, from: Moment) -> Self {
        let limit = |name: &str, default: i64| {
            let value = configs.get(name).map_or(default, |it| it.parse().expect("a number"));
            u64::try_from(value).ok()
        };
        let time = |name, default| limit(name, default).map(Duration::from_millis);
        let cleanup = configs.get("cleanup.policy").map_or("delete", String::as_str);
        Self {
            from,
            replaced: None,
            deletes: cleanup.contains("delete"),
            compacts: cleanup.contains("compact"),
            retention: time("retention.ms", 7 * DAY_MS),
            retention_bytes: limit("retention.bytes", -1),
            tombstone_retention: time("delete.retention.ms", DAY_MS).unwrap_or_default(),
            compaction_lag: time("min.compaction.lag.ms", 0).unwrap_or_default(),
        }
    }

    /// The first moment at which it could remove something that meets its terms from `due` on.
    pub fn first_chance(&self, due: Moment) -> Option<Moment> {
        let is_in_time = self.replaced.is_none_or(|replaced| due <= replaced + HANDOVER);
        is_in_time.then_some(due.max(self.from))
    }
}
