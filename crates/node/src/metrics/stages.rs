//! Where a write's time goes, from its request's turn at the socket until its answer is written.
//!
//! Each stage is sampled once in a step of the broker, and the sample counts for all the step's writes.
//! So the cost does not grow with the load, and the stages' means add up to about the whole.

use std::fmt;
use std::time::Duration;

use hawser_broker::{BrokerMetrics, WaitHistogram};
use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;

use super::broker::histogram;

const NAMES: [&str; 5] = ["admission", "append", "fsync", "followers", "answer"];

/// The stages that the I/O layer sees. The broker times the other two.
#[derive(Default)]
pub struct Stages {
    admission_and_append: Mutex<[WaitHistogram; 2]>,
    answer: Mutex<WaitHistogram>,
}

/// Each stage, in the order in which a write passes them.
#[derive(Debug)]
pub struct Reading(pub [WaitHistogram; NAMES.len()]);

impl Stages {
    pub fn note_taken(&self, admission_and_append: [Duration; 2], writes: u32) {
        let mut all = self.admission_and_append.lock();
        all.iter_mut()
            .zip(admission_and_append)
            .for_each(|(it, time)| it.observe_many(time, writes));
    }

    pub fn note_answered(&self, time: Duration, writes: u32) {
        self.answer.lock().observe_many(time, writes);
    }

    pub fn reading(&self, BrokerMetrics { commit_waits, .. }: &BrokerMetrics) -> Reading {
        let [admission, append] = self.admission_and_append.lock().clone();
        let (fsync, followers) = (commit_waits.own_fsync.clone(), commit_waits.followers.clone());
        Reading([admission, append, fsync, followers, self.answer.lock().clone()])
    }
}

impl Collector for Reading {
    fn encode(&self, mut out: DescriptorEncoder) -> fmt::Result {
        let help = "Seconds that writes to this broker spend in each stage, from samples. admission: \
                    held back under overload. append: waiting for the broker's thread. fsync: for its own \
                    disk. followers: for the other replicas, after that. answer: from the commit until \
                    the response is handed to the connection. The largest names the bottleneck.";
        let mut family =
            out.encode_descriptor("write_stage_seconds", help, None, MetricType::Histogram)?;
        NAMES.iter().zip(&self.0).try_for_each(|(name, times)| {
            histogram(family.encode_family(&[("stage", *name)])?, times)
        })
    }
}
