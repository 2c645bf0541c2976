//! Feature levels: one rising number for all stored and sent formats, like Kafka's
//! `metadata.version`.

use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FeatureLevel(u16);

impl FeatureLevel {
    /// The oldest level that this build reads and writes. `hawser migrate` converts the data of levels
    /// 2 and 3.
    pub const OLDEST: Self = Self(4);
    /// The newest level that this build reads and writes, and the one at which it starts a cluster.
    pub const NEWEST: Self = Self(7);

    pub const fn new(level: u16) -> Self {
        Self(level)
    }

    pub const fn get(self) -> u16 {
        self.0
    }

    /// Whether a value that has been read could have been written at this level.
    pub fn admits(self, value: &impl crate::Format) -> bool {
        self == Self::NEWEST || crate::check(value, self).is_ok()
    }
}

impl Default for FeatureLevel {
    fn default() -> Self {
        Self::OLDEST
    }
}

/// The levels that one build supports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeatureLevels {
    pub oldest: FeatureLevel,
    pub newest: FeatureLevel,
}

impl FeatureLevels {
    /// This build's own.
    pub const SUPPORTED: Self = Self { oldest: FeatureLevel::OLDEST, newest: FeatureLevel::NEWEST };

    pub fn contains(self, level: FeatureLevel) -> bool {
        (self.oldest..=self.newest).contains(&level)
    }

    pub fn newest_in_common(self, other: Self) -> Option<FeatureLevel> {
        let level = self.newest.min(other.newest);
        (self.contains(level) && other.contains(level)).then_some(level)
    }
}

impl fmt::Display for FeatureLevel {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Display for FeatureLevels {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.oldest == self.newest {
            true => write!(f, "only feature level {}", self.newest),
            false => write!(f, "feature levels {} to {}", self.oldest, self.newest),
        }
    }
}
