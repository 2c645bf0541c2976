//! What an operator may set on groups and transactions.

use std::time::Duration;

use hawser_model::dynamic::{Field, HEARTBEAT_INTERVAL, SESSION_TIMEOUT, Values};
use hawser_model::share::ShareSettings;

const MINUTE: Duration = Duration::from_secs(60);
const WEEK: Duration = Duration::from_secs(7 * 24 * 3600);

#[derive(Clone, Debug)]
pub struct Settings {
    /// How many partitions each of the two internal topics is created with.
    pub partitions: u32,
    /// The bounds on the session timeout that a classic member may ask for.
    pub min_session_timeout: Duration,
    pub max_session_timeout: Duration,
    /// An empty classic group forms once nobody new has joined for this long.
    pub initial_rebalance_delay: Duration,
    /// The session timeout of a consumer-protocol (KIP-848) member.
    pub consumer_session_timeout: Duration,
    /// The heartbeat interval of a consumer-protocol member while its group is stable.
    pub consumer_heartbeat_interval: Duration,
    /// How long an offset is kept once nobody in its group reads its topic.
    pub offset_retention: Duration,
    pub max_transaction_timeout: Duration,
    /// How long an unused transactional id is remembered.
    pub transactional_id_expiry: Duration,
    /// The memory budget of one coordinator. Beyond it, no new group, member, offset or
    /// transactional id is accepted.
    pub memory_bytes: usize,
    /// The tombstones of a group's offsets are written in batches of about this size.
    pub tombstone_batch_bytes: usize,
    /// The batches that an operator has given up because no build can read them, each as
    /// `TOPIC-PARTITION@OFFSET`.
    ///
    /// That lets a coordinator serve again which such a batch has stopped. The gain has no figure.
    /// It is empty by default because the offsets or transactions in the batch are lost. Name a
    /// batch only when a coordinator has logged it as unreadable. See
    /// journal/bugs/unreadable-record-stopped-a-coordinator.md.
    pub skipped_batches: Vec<String>,
    pub share: ShareSettings,
}

impl Settings {
    /// The session timeout of consumer-protocol members, in a group that has these `configs`.
    pub fn session_timeout(&self, configs: &Values) -> Duration {
        overridden(self.consumer_session_timeout, configs.get(SESSION_TIMEOUT))
    }

    pub fn asked_heartbeat_interval(&self, configs: &Values) -> Duration {
        overridden(self.consumer_heartbeat_interval, configs.get(HEARTBEAT_INTERVAL))
    }

    /// Two changes that are each valid by themselves can make the interval outlast the session.
    pub fn heartbeat_interval(&self, configs: &Values) -> Duration {
        let (interval, timeout) =
            (self.asked_heartbeat_interval(configs), self.session_timeout(configs));
        if interval < timeout { interval } else { timeout / 3 }
    }
}

fn overridden(mut time: Duration, stored: Option<&String>) -> Duration {
    stored.inspect(|it| time.set(it));
    time
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            partitions: 16,
            min_session_timeout: Duration::from_secs(6),
            max_session_timeout: 30 * MINUTE,
            initial_rebalance_delay: Duration::from_millis(500),
            consumer_session_timeout: Duration::from_secs(45),
            consumer_heartbeat_interval: Duration::from_secs(3),
            offset_retention: WEEK,
            max_transaction_timeout: 15 * MINUTE,
            transactional_id_expiry: WEEK,
            memory_bytes: 128 << 20,
            tombstone_batch_bytes: 1 << 20,
            skipped_batches: Vec::new(),
            share: ShareSettings::default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_pair_of_configs_lets_members_expire_between_their_heartbeats() {
        let configs = [(HEARTBEAT_INTERVAL, "30000"), (SESSION_TIMEOUT, "21000")];
        let configs = configs.map(|(key, value)| (key.to_owned(), value.to_owned())).into();
        assert_eq!(Settings::default().heartbeat_interval(&configs), Duration::from_secs(7));
    }
}
