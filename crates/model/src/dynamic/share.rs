//! The configs of a share group, and the defaults and bounds that a broker gives them.
//!
//! # Invariant
//!
//! A value in force is within this broker's bounds, even if it was stored under wider ones.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use super::{Field, Values};
use crate::FeatureLevel;

/// Earlier releases cannot read what a share group stores.
pub const SINCE: FeatureLevel = FeatureLevel::new(6);

pub const ASSIGNMENT_INTERVAL: &str = "share.assignment.interval.ms";
pub const COPY_DEAD_LETTERS: &str = "errors.deadletterqueue.copy.record.enable";
pub const DEAD_LETTER_TOPIC: &str = "errors.deadletterqueue.topic.name";
pub const DELIVERY_LIMIT: &str = "share.delivery.count.limit";
pub const HEARTBEAT_INTERVAL: &str = "share.heartbeat.interval.ms";
pub const ISOLATION_LEVEL: &str = "share.isolation.level";
pub const LOCK_DURATION: &str = "share.record.lock.duration.ms";
pub const RECORD_LOCKS: &str = "share.partition.max.record.locks";
pub const RENEW: &str = "share.renew.acknowledge.enable";
pub const RESET: &str = "share.auto.offset.reset";
pub const SESSION_TIMEOUT: &str = "share.session.timeout.ms";

/// Indexed by [`ShareConfig::read_committed`].
pub const ISOLATION_LEVELS: [&str; 2] = ["read_uncommitted", "read_committed"];

/// A config's value in a group that does not set it, and the values that a group may set.
#[derive(Clone, Copy, Debug)]
pub struct Bounded<T> {
    pub default: T,
    pub min: T,
    pub max: T,
}

#[derive(Clone, Debug)]
pub struct ShareSettings {
    pub max_members: usize,
    /// The most share sessions on one broker.
    pub max_sessions: usize,
    pub assignment_interval: Duration,
    pub delivery_limit: Bounded<u16>,
    pub heartbeat_interval: Bounded<Duration>,
    pub lock_duration: Bounded<Duration>,
    pub record_locks: Bounded<u32>,
    pub session_timeout: Bounded<Duration>,
}

/// What is in force for one share group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShareConfig {
    /// The least time between two runs of the assignor.
    pub assignment_interval: Duration,
    /// Whether a dead letter has its record's key and value.
    pub copies_dead_letters: bool,
    pub dead_letter_topic: Option<String>,
    pub delivery_limit: u16,
    pub heartbeat_interval: Duration,
    pub lock_duration: Duration,
    pub max_record_locks: u32,
    pub read_committed: bool,
    /// Whether a member may renew its locks.
    pub renews: bool,
    pub reset: Reset,
    pub session_timeout: Duration,
}

/// Where a group starts in a partition that it has not read yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Reset {
    #[default]
    Latest,
    Earliest,
    /// At the first record that is no older than this.
    ByDuration(Duration),
}

impl<T: Field + Copy + Ord> Bounded<T> {
    pub fn is_ordered(&self) -> bool {
        self.min <= self.default && self.default <= self.max
    }

    fn in_force(&self, stored: Option<&String>) -> T {
        overridden(self.default, stored).max(self.min).min(self.max)
    }

    fn check(&self, name: &str, stored: &String) -> Result<(), String> {
        let fits = (self.min..=self.max).contains(&overridden(self.default, Some(stored)));
        let (min, max) = (self.min.get(), self.max.get());
        fits.then_some(()).ok_or(format!("{name} must be from {min} to {max}, not {stored}"))
    }
}

fn overridden<T: Field>(mut value: T, stored: Option<&String>) -> T {
    stored.inspect(|it| value.set(it));
    value
}

impl ShareSettings {
    /// What is in force for a group that has set these `configs`.
    pub fn config(&self, configs: &Values) -> ShareConfig {
        let get = |name| configs.get(name);
        let session_timeout = self.session_timeout.in_force(get(SESSION_TIMEOUT));
        let asked = self.heartbeat_interval.in_force(get(HEARTBEAT_INTERVAL));
        ShareConfig {
            assignment_interval: overridden(self.assignment_interval, get(ASSIGNMENT_INTERVAL)),
            copies_dead_letters: overridden(false, get(COPY_DEAD_LETTERS)),
            dead_letter_topic: get(DEAD_LETTER_TOPIC).filter(|it| !it.is_empty()).cloned(),
            delivery_limit: self.delivery_limit.in_force(get(DELIVERY_LIMIT)),
            // Two changes that are each valid by themselves can make the interval outlast the session.
            heartbeat_interval: if asked < session_timeout { asked } else { session_timeout / 3 },
            lock_duration: self.lock_duration.in_force(get(LOCK_DURATION)),
            max_record_locks: self.record_locks.in_force(get(RECORD_LOCKS)),
            read_committed: get(ISOLATION_LEVEL).is_some_and(|it| it == ISOLATION_LEVELS[1]),
            renews: overridden(true, get(RENEW)),
            reset: get(RESET).and_then(|it| it.parse().ok()).unwrap_or_default(),
            session_timeout,
        }
    }

    /// Refuses the config `name` among `configs` if it is out of bounds, or if members would expire
    /// between their heartbeats because of it.
    pub fn check(&self, name: &str, configs: &Values) -> Result<(), String> {
        match (name, configs.get(name)) {
            (DELIVERY_LIMIT, Some(stored)) => self.delivery_limit.check(name, stored)?,
            (HEARTBEAT_INTERVAL, Some(stored)) => self.heartbeat_interval.check(name, stored)?,
            (LOCK_DURATION, Some(stored)) => self.lock_duration.check(name, stored)?,
            (RECORD_LOCKS, Some(stored)) => self.record_locks.check(name, stored)?,
            (SESSION_TIMEOUT, Some(stored)) => self.session_timeout.check(name, stored)?,
            _ => {}
        }
        let interval = self.heartbeat_interval.in_force(configs.get(HEARTBEAT_INTERVAL));
        let timeout = self.session_timeout.in_force(configs.get(SESSION_TIMEOUT));
        if matches!(name, HEARTBEAT_INTERVAL | SESSION_TIMEOUT) && interval >= timeout {
            let (interval, timeout) = (interval.get(), timeout.get());
            return Err(format!(
                "{SESSION_TIMEOUT} would be {timeout}, and must exceed {HEARTBEAT_INTERVAL}, {interval}"
            ));
        }
        Ok(())
    }
}

impl Default for ShareSettings {
    fn default() -> Self {
        let seconds = |default, min, max| {
            let [default, min, max] = [default, min, max].map(Duration::from_secs);
            Bounded { default, min, max }
        };
        Self {
            max_members: 1000,
            max_sessions: 2000,
            assignment_interval: Duration::from_secs(1),
            delivery_limit: Bounded { default: 5, min: 2, max: 10 },
            heartbeat_interval: seconds(5, 5, 15),
            lock_duration: seconds(30, 15, 60),
            record_locks: Bounded { default: 2000, min: 100, max: 4000 },
            session_timeout: seconds(45, 45, 60),
        }
    }
}

impl ShareConfig {
    /// Each config's name and value, in Kafka's notation.
    pub fn values(&self) -> [(&'static str, String); 11] {
        [
            (COPY_DEAD_LETTERS, self.copies_dead_letters.get()),
            (DEAD_LETTER_TOPIC, self.dead_letter_topic.clone().unwrap_or_default()),
            (ASSIGNMENT_INTERVAL, self.assignment_interval.get()),
            (RESET, self.reset.to_string()),
            (DELIVERY_LIMIT, self.delivery_limit.get()),
            (HEARTBEAT_INTERVAL, self.heartbeat_interval.get()),
            (ISOLATION_LEVEL, ISOLATION_LEVELS[usize::from(self.read_committed)].to_owned()),
            (RECORD_LOCKS, self.max_record_locks.get()),
            (LOCK_DURATION, self.lock_duration.get()),
            (RENEW, self.renews.get()),
            (SESSION_TIMEOUT, self.session_timeout.get()),
        ]
    }
}

/// No record is older, and twice this could not be read again as it is written.
const LONGEST_AGE: Duration = Duration::from_secs(10_000 * 366 * 24 * 3600);

impl FromStr for Reset {
    /// What was wanted instead.
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let age = || {
            let span = jiff::fmt::temporal::SpanParser::new()
                .parse_span(text.strip_prefix("by_duration:")?)
                .ok()?;
            let age = span.to_duration(jiff::SpanRelativeTo::days_are_24_hours()).ok()?;
            Some(Duration::try_from(age).ok()?.min(LONGEST_AGE))
        };
        match text {
            "latest" => Ok(Self::Latest),
            "earliest" => Ok(Self::Earliest),
            _ => age().map(Self::ByDuration).ok_or("latest, earliest, or like by_duration:P1DT12H"),
        }
    }
}

impl fmt::Display for Reset {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Latest => f.write_str("latest"),
            Self::Earliest => f.write_str("earliest"),
            Self::ByDuration(age) => {
                let age = jiff::SignedDuration::try_from(age).unwrap_or(jiff::SignedDuration::MAX);
                write!(f, "by_duration:{age}")
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn configs<const N: usize>(pairs: [(&str, &str); N]) -> Values {
        pairs.map(|(key, value)| (key.to_owned(), value.to_owned())).into()
    }

    #[test]
    fn a_value_that_was_stored_under_wider_bounds_counts_as_the_nearest_bound() {
        let (settings, stored) =
            (ShareSettings::default(), configs([(LOCK_DURATION, "500"), (DELIVERY_LIMIT, "25")]));
        let config = settings.config(&stored);
        assert_eq!((config.lock_duration.as_secs(), config.delivery_limit), (15, 10));
        assert!(settings.check(LOCK_DURATION, &stored).unwrap_err().contains("15000 to 60000"));
        assert_eq!(settings.check(RESET, &stored), Ok(()));
    }

    #[test]
    fn no_pair_of_configs_lets_members_expire_between_their_heartbeats() {
        let mut settings = ShareSettings::default();
        settings.session_timeout.min = Duration::from_secs(1);
        let stored = configs([(SESSION_TIMEOUT, "3000")]);
        assert!(settings.check(SESSION_TIMEOUT, &stored).unwrap_err().contains("must exceed"));
        assert_eq!(settings.config(&stored).heartbeat_interval, Duration::from_secs(1));
    }

    #[test]
    fn a_reset_by_duration_takes_what_java_takes() {
        let age = |text: &str| format!("by_duration:{text}").parse::<Reset>().ok();
        let day_and_a_half = Reset::ByDuration(Duration::from_secs(36 * 3600));
        assert_eq!(age("P1DT12H"), Some(day_and_a_half));
        assert_eq!(day_and_a_half.to_string().parse(), Ok(day_and_a_half));
        assert_eq!(age("pt0.5s"), Some(Reset::ByDuration(Duration::from_millis(500))));
        assert_eq!(["", "-PT1H", "P1M", "1h", "PT"].map(age), [None; 5]);
    }
}
