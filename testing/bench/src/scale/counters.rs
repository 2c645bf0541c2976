//! What nodes did over a spell, by their own metrics, wherever they run.

use std::thread;
use std::time::{Duration, Instant};

use hawser_harness::Metrics;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    pub brokers: Rates,
    pub controllers: Rates,
}

/// For each second, summed over the nodes that lived through the spell.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Rates {
    pub nodes: u32,
    pub cores: f64,
    pub peer_messages: f64,
    pub peer_bytes: f64,
}

impl Counters {
    /// Takes that long.
    pub fn over(seconds: u64, nodes: &[String]) -> Self {
        let read = |http: &String| Some((Metrics::read(http).ok()?, Instant::now()));
        let end = Instant::now() + Duration::from_secs(seconds);
        let before = Vec::from_iter(nodes.iter().map(read));
        thread::sleep(end.saturating_duration_since(Instant::now()));
        let mut sum = Self::default();
        for (before, after) in
            before.into_iter().zip(nodes).filter_map(|(it, http)| it.zip(read(http)))
        {
            let is_broker = after.0.sum("hawser_replicas").is_some();
            let kind = if is_broker { &mut sum.brokers } else { &mut sum.controllers };
            kind.add(Rates::between(&before, &after).unwrap_or_default());
        }
        sum
    }

    pub fn add(&mut self, other: Self) {
        self.brokers.add(other.brokers);
        self.controllers.add(other.controllers);
    }
}

impl Rates {
    /// `None` if the node has started again, and its counters with it.
    fn between(before: &(Metrics, Instant), after: &(Metrics, Instant)) -> Option<Self> {
        let rate = |name| {
            let rise = after.0.sum(name)? - before.0.sum(name)?;
            (rise >= 0.0).then(|| rise / (after.1 - before.1).as_secs_f64())
        };
        Some(Self {
            nodes: 1,
            cores: rate("process_cpu_seconds_total")?,
            peer_messages: rate("hawser_peer_sent_messages_total")?,
            peer_bytes: rate("hawser_peer_sent_bytes_total")?,
        })
    }

    fn add(&mut self, other: Self) {
        self.nodes += other.nodes;
        self.cores += other.cores;
        self.peer_messages += other.peer_messages;
        self.peer_bytes += other.peer_bytes;
    }
}
