//! Topic configs, in parsed form.

mod intake;
mod names;
mod tiering;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use intake::{Codec, Intake};
pub(crate) use names::DEAD_LETTERS;
pub use names::{SettingValue, TOPIC_SETTINGS, TopicSetting};
pub use tiering::{CopyLag, Tiering};

/// A topic's settings, with the cluster's defaults filled in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TopicSettings {
    /// The configs that were set on this topic itself, under Kafka's names.
    pub overrides: BTreeMap<String, String>,
    /// `min.insync.replicas`. For each partition it is capped at the number of replicas.
    pub min_isr: u8,
    pub max_batch_bytes: u32,
    pub timestamps: TimestampKind,
    pub cleanup: Cleanup,
    pub retention: Retention,
    pub compaction: Compaction,
    pub intake: Intake,
    #[serde(default)]
    pub tiering: Tiering,
}

/// Whose clock a record's timestamp comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TimestampKind {
    CreateTime,
    LogAppendTime,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cleanup {
    /// Old segments are dropped as [`Retention`] says.
    pub delete: bool,
    /// Only the latest record of each key is kept.
    pub compact: bool,
}

/// `retention.ms`, `retention.bytes`, `segment.ms` and `segment.bytes`. `None` means no limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    pub age: Option<Duration>,
    pub bytes: Option<u64>,
    pub segment_age: Duration,
    pub segment_bytes: u64,
}

/// How soon compaction may drop a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Compaction {
    /// `min.compaction.lag.ms`: a younger record is not compacted.
    pub min_age: Duration,
    /// `max.compaction.lag.ms`: a record this old triggers compaction, and rolls its segment.
    pub max_age: Duration,
    /// `delete.retention.ms`: how long a tombstone is kept.
    pub tombstone_age: Duration,
    /// `min.cleanable.dirty.ratio`, in thousandths. Unless `max_age` triggers it, compaction waits
    /// until this share of the log is new.
    pub dirty_thousandths: u16,
}

impl TopicSettings {
    /// The size in bytes of the config overrides of this topic, with their length prefixes.
    pub fn config_bytes(&self) -> usize {
        const LENGTHS_BYTES: usize = 4;
        self.overrides.iter().map(|(name, value)| name.len() + value.len() + LENGTHS_BYTES).sum()
    }

    /// The retention limits apply only if the cleanup policy includes `delete`.
    pub fn effective_retention(&self) -> Retention {
        match self.cleanup.delete {
            true => self.retention,
            false => Retention { age: None, bytes: None, ..self.retention },
        }
    }

    pub fn effective_compaction(&self) -> Option<Compaction> {
        self.cleanup.compact.then_some(self.compaction)
    }
}

impl Default for TopicSettings {
    fn default() -> Self {
        const WEEK: Duration = Duration::from_secs(7 * 24 * 3600);
        Self {
            overrides: BTreeMap::new(),
            min_isr: 2,
            max_batch_bytes: 1_048_588,
            timestamps: TimestampKind::CreateTime,
            cleanup: Cleanup { delete: true, compact: false },
            retention: Retention {
                age: Some(WEEK),
                bytes: None,
                segment_age: WEEK,
                segment_bytes: 256 << 20,
            },
            compaction: Compaction {
                min_age: Duration::ZERO,
                max_age: Duration::from_millis(i64::MAX as u64),
                tombstone_age: WEEK / 7,
                dirty_thousandths: 500,
            },
            intake: Intake::default(),
            tiering: Tiering::default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn altering_one_config_leaves_what_a_topic_took_from_earlier_defaults() {
        let config = |name: &str, value: &str| [(name.to_owned(), value.to_owned())].into();
        let earlier = TopicSettings::default().overridden(config("retention.ms", "-1")).unwrap();
        let topic = earlier.overridden(config("segment.ms", "5")).unwrap();

        let defaults = TopicSettings::default();
        let altered = topic.altered(config("segment.bytes", "7"), &defaults).unwrap();

        assert_eq!(
            altered.retention,
            Retention { age: None, segment_bytes: 7, ..defaults.retention }
        );
    }
}
