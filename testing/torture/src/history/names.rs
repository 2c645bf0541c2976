//! How a history names moments, partitions and records.

use std::fmt;
use std::ops::Add;
use std::time::Duration;

use anyhow::{Context, Error, Result};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// Topics whose names begin so are deleted and made again. Each life is written `passing-0@17`.
pub const PASSING: &str = "passing-";

/// Nanoseconds on the machine's monotonic clock, which Java and Python read too. It is the true
/// time: no fault touches it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Moment(pub u64);

impl Moment {
    pub fn now() -> Self {
        let time = clock_gettime(ClockId::Monotonic);
        Self(Duration::new(time.tv_sec as u64, time.tv_nsec as u32).as_nanos() as u64)
    }

    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

impl Add<Duration> for Moment {
    type Output = Self;

    fn add(self, time: Duration) -> Self {
        Self(self.0.saturating_add(time.as_nanos().try_into().unwrap_or(u64::MAX)))
    }
}

/// Written `scans/3`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Partition {
    pub topic: String,
    pub index: i32,
}

impl Partition {
    pub fn new(topic: &str, index: i32) -> Self {
        Self { topic: topic.to_owned(), index }
    }
}

impl fmt::Display for Partition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.topic, self.index)
    }
}

impl From<Partition> for String {
    fn from(partition: Partition) -> Self {
        partition.to_string()
    }
}

impl TryFrom<String> for Partition {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        let (topic, index) = text.rsplit_once('/').context("a partition is written topic/index")?;
        Ok(Self::new(topic, index.parse()?))
    }
}

/// Names a record, or a transaction, by who made it and how many they had made before.
/// Written `java-2#17`. A record carries its tag in a header.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Tag {
    pub owner: String,
    pub number: u64,
}

impl Tag {
    pub const HEADER: &str = "tag";

    pub fn new(owner: &str, number: u64) -> Self {
        Self { owner: owner.to_owned(), number }
    }
}

impl fmt::Display for Tag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}#{}", self.owner, self.number)
    }
}

impl From<Tag> for String {
    fn from(tag: Tag) -> Self {
        tag.to_string()
    }
}

impl TryFrom<String> for Tag {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        let (owner, number) = text.rsplit_once('#').context("a tag is written owner#number")?;
        Ok(Self::new(owner, number.parse()?))
    }
}
