//! The topic configs of tiered storage. None has any effect unless `remote.storage.enable` is set.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Retention, TopicSettings};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tiering {
    /// `remote.storage.enable`.
    pub is_enabled: bool,
    /// `remote.log.copy.disable`.
    pub is_copy_disabled: bool,
    /// `remote.log.delete.on.disable`.
    pub deletes_on_disable: bool,
    /// `local.retention.ms` and `local.retention.bytes`. -1 is no limit, and `None` is the same limit
    /// as for both tiers together.
    pub local_ms: Option<i64>,
    pub local_bytes: Option<i64>,
    /// `remote.copy.lag.ms`. -1 is the local retention, and `None` is no delay.
    pub copy_lag_ms: Option<i64>,
    /// `remote.copy.lag.bytes`. `None` is the local retention.
    pub copy_lag_bytes: Option<u64>,
}

/// An upload waits until either limit is reached. `None` is a limit that does not apply.
#[derive(Clone, Copy, Debug)]
pub struct CopyLag {
    pub age: Option<Duration>,
    pub bytes: Option<u64>,
}

impl Tiering {
    pub fn has_config(name: &str) -> bool {
        name.starts_with("remote.") || name.starts_with("local.retention.")
    }

    /// The limits for the disks, given those for both tiers together.
    pub fn local_retention(&self, total: Retention) -> Retention {
        if !self.is_enabled {
            return total;
        }
        let age = self.local_ms.map_or(total.age, millis);
        let bytes = self.local_bytes.map_or(total.bytes, |it| it.try_into().ok());
        Retention { age, bytes, ..total }
    }

    /// `None` if uploads are not delayed.
    pub fn copy_lag(&self, local: Retention) -> Option<CopyLag> {
        let age = millis(self.copy_lag_ms?).or(local.age);
        let bytes = self.copy_lag_bytes.or(local.bytes);
        (bytes != Some(0) && (age.is_some() || bytes.is_some())).then_some(CopyLag { age, bytes })
    }
}

fn millis(number: i64) -> Option<Duration> {
    number.try_into().ok().map(Duration::from_millis)
}

/// `None` is no limit.
fn exceeds<T: Ord>(limit: Option<T>, outer: Option<T>) -> bool {
    outer.is_some_and(|outer| limit.is_none_or(|limit| limit > outer))
}

impl TopicSettings {
    /// Checks the configs of tiering against each other. The error says what to correct.
    pub fn check_tiering(&self) -> Result<(), &'static str> {
        let (tiering, total) = (&self.tiering, self.retention);
        let local = tiering.local_retention(total);
        let lag_age = tiering.copy_lag_ms.and_then(millis).unwrap_or_default();
        if !tiering.is_enabled {
            Ok(())
        } else if self.cleanup.compact {
            Err("remote.storage.enable cannot be true for a compacted topic")
        } else if exceeds(local.age, total.age) {
            Err("local.retention.ms must not exceed retention.ms")
        } else if exceeds(local.bytes, total.bytes) {
            Err("local.retention.bytes must not exceed retention.bytes")
        } else if tiering.is_copy_disabled && local != total {
            Err("with remote.log.copy.disable new records stay on the disks, so set \
                 local.retention.ms and local.retention.bytes to -2")
        } else if exceeds(Some(lag_age), local.age) {
            Err("remote.copy.lag.ms must not exceed local.retention.ms")
        } else if exceeds(tiering.copy_lag_bytes.or(Some(0)), local.bytes) {
            Err("remote.copy.lag.bytes must not exceed local.retention.bytes")
        } else {
            Ok(())
        }
    }
}

hawser_format::schema! {
    struct Tiering {
        0 is_enabled: bool [optional], 1 is_copy_disabled: bool [optional],
        2 deletes_on_disable: bool [optional], 3 local_ms: Option<i64> [optional],
        4 local_bytes: Option<i64> [optional], 5 copy_lag_ms: Option<i64> [optional],
        6 copy_lag_bytes: Option<u64> [optional],
    }
}
