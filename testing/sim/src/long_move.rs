//! Moves a replica that is far too large for the simulator proper, while it takes writes.
//!
//! The brokers and the controller are the real ones. Disks and links are only queues of a given
//! bandwidth, and every batch shares one body, so terabytes cost neither memory nor copying.
//! This shows how pacing and backfill behave over hours. It says nothing about storage.

mod model_disk;
mod model_link;
mod rig;

use std::fmt;
use std::time::Duration;

use hawser_model::PartitionId;
use hawser_model::metadata::ReplicaState;
use hawser_protocol::peer::admin::{Layout, NewTopic, Operation, Request};

use self::rig::Rig;
use crate::agenda::{millis, seconds};
use crate::story::{A, B, C, D};

const MEGABYTE: u64 = 1_000_000;
const BATCH_BYTES: u64 = MEGABYTE;

pub struct LongMove {
    pub history_bytes: u64,
    pub live_bytes_per_s: u64,
    /// Of each disk. Live writes go to it twice, as they go to a journal and a segment.
    pub disk_bytes_per_s: u64,
    /// Into the target. All other links carry 10 Gbit/s.
    pub target_link_bytes_per_s: u64,
}

pub struct Report {
    pub took: Duration,
    pub backfilled_bytes: u64,
    /// The 99th percentile of the wait for an acknowledgement, before the move and during it.
    pub p99: (Duration, Duration),
    pub refused_writes: u64,
    /// Of the three original replicas, at any moment before the move ended.
    pub fewest_in_sync: usize,
    /// The most history that had been read from a source and was not yet on the target's disk.
    pub most_under_way_bytes: u64,
}

impl LongMove {
    pub fn run(&self) -> Report {
        let mut rig = Rig::new(self);
        let id = create_partition(&mut rig);
        rig.restart_with_history(id, self.history_bytes / BATCH_BYTES);
        rig.run_for(seconds(5));
        rig.write_steadily(id, self.live_bytes_per_s);
        rig.run_for(seconds(60));
        let calm_p99 = p99(std::mem::take(&mut rig.waits));

        let (began, brokers) = (rig.now(), vec![A, B, D]);
        let operations = vec![Operation::Reassign {
            partition: id,
            brokers,
            may_change_replication_factor: false,
        }];
        rig.ask(Request::Operate { operations, dry_run: false });
        let mut fewest_in_sync = 3;
        while let Some(partition) = rig.cluster().partition(id)
            && partition.replicas.iter().any(|replica| replica.node == C)
        {
            let original = partition.replicas.iter().filter(|replica| replica.node != D);
            let in_sync = original.filter(|replica| replica.state == ReplicaState::InSync).count();
            fewest_in_sync = fewest_in_sync.min(in_sync);
            let slowest = seconds(60 + self.history_bytes / MEGABYTE);
            assert!(rig.now() - began < slowest, "the move gains less than 1 MB/s");
            rig.run_for(millis(100));
        }
        Report {
            took: rig.now() - began,
            backfilled_bytes: rig.filled_bytes,
            p99: (calm_p99, p99(rig.waits)),
            refused_writes: rig.refused_writes,
            fewest_in_sync,
            most_under_way_bytes: rig.most_under_way_bytes,
        }
    }
}

fn create_partition(rig: &mut Rig) -> PartitionId {
    rig.run_for(seconds(5));
    let id = PartitionId { topic: rig.cluster().next_topic(), index: 0 };
    let (layout, settings) = (Layout::Assigned(vec![vec![A, B, C]]), Default::default());
    let topics = vec![NewTopic { name: "large".to_owned(), layout, settings }];
    rig.ask(Request::CreateTopics { topics, validate_only: false });
    rig.run_for(seconds(1));
    id
}

fn p99(mut waits: Vec<Duration>) -> Duration {
    waits.sort_unstable();
    waits[waits.len() * 99 / 100]
}

impl Report {
    pub fn backfill_bytes_per_s(&self) -> u64 {
        (self.backfilled_bytes as f64 / self.took.as_secs_f64()) as u64
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (hours, rate) =
            (self.took.as_secs_f64() / 3600.0, self.backfill_bytes_per_s() / MEGABYTE);
        writeln!(
            f,
            "backfilled {} MB in {hours:.2} h: {rate} MB/s",
            self.backfilled_bytes / MEGABYTE
        )?;
        writeln!(f, "at most {} MB of it under way at once", self.most_under_way_bytes / MEGABYTE)?;
        writeln!(f, "ack p99 {:.1?} before the move, {:.1?} during it", self.p99.0, self.p99.1)?;
        write!(
            f,
            "{} writes refused; never fewer than {} in sync",
            self.refused_writes, self.fewest_in_sync
        )
    }
}
