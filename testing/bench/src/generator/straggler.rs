//! The stories of the events that waited longest.

use std::collections::BTreeMap;
use std::fmt;

use kafka_protocol::error::ResponseError;
use kafka_protocol::messages::BrokerId;
use serde::{Deserialize, Serialize};

use super::{Micros, SECOND};

pub const LONG_WAIT: Micros = SECOND;

/// One of a lane's batches was refused, or got no answer.
#[derive(Clone, Copy, Debug)]
pub struct Setback {
    pub at: Micros,
    pub broker: BrokerId,
    pub error: Option<ResponseError>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Straggler {
    pub wait: Micros,
    /// From the start of the measured part.
    pub due: Micros,
    pub producer: u32,
    pub topic: String,
    pub partition: u32,
    /// That acknowledged it.
    pub broker: i32,
    pub batch_events: usize,
    /// From when its batch was last sent until the answer.
    pub last_attempt: Micros,
    /// What befell its lane's batches while it waited, and how often.
    pub setbacks: BTreeMap<String, u32>,
}

/// Of the waits over [`LONG_WAIT`], the longest by the second in which it began and by the broker that ended it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LongWaits(BTreeMap<u64, BTreeMap<i32, Straggler>>);

impl LongWaits {
    pub fn stories(self) -> impl Iterator<Item = Straggler> {
        self.0.into_values().flat_map(BTreeMap::into_values)
    }
}

impl Extend<Straggler> for LongWaits {
    fn extend<I: IntoIterator<Item = Straggler>>(&mut self, stories: I) {
        for story in stories.into_iter().filter(|it| it.wait > LONG_WAIT) {
            let kept =
                self.0.entry(story.due / SECOND).or_default().entry(story.broker).or_default();
            *kept = std::mem::take(kept).slower(story);
        }
    }
}

impl Setback {
    pub fn reason(&self) -> String {
        self.error.map_or("no answer".into(), |error| format!("{error:?}"))
    }

    pub fn count(setbacks: &[Self]) -> BTreeMap<String, u32> {
        let mut counts = BTreeMap::new();
        for it in setbacks {
            *counts.entry(format!("{} from broker {}", it.reason(), it.broker.0)).or_default() += 1;
        }
        counts
    }
}

impl Straggler {
    pub fn slower(self, other: Self) -> Self {
        if other.wait > self.wait { other } else { self }
    }
}

impl fmt::Display for Straggler {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { producer, topic, partition, broker, batch_events, .. } = self;
        let [wait, due, last] = [self.wait, self.due, self.last_attempt].map(|it| it as f64 / 1e6);
        write!(
            out,
            "the slowest event was due at {due:.1} s and waited {wait:.2} s: from producer \
             {producer} to {topic}-{partition}, in a batch of {batch_events}, which broker \
             {broker} acknowledged {last:.2} s after it was last sent"
        )?;
        self.setbacks.iter().try_for_each(|(what, count)| write!(out, "; {count} x {what}"))
    }
}
