//! What goes wrong on a bad day. Kafka does not heal by itself, so both systems are told to.
//!
//! # Invariant
//!
//! Every run starts with the dead broker's partitions one replica short, so each has the same
//! amount of rebuilding before it, whatever the runs before it got done.

use std::time::Duration;

use anyhow::{Result, ensure};
use kafka_protocol::messages::BrokerId;
use rustix::process::Signal;

use crate::admin::persist;
use crate::generator::{Shared, replay};
use crate::rig::Rig;

pub struct BadDay {
    living: Vec<BrokerId>,
    /// Each partition that lost a replica, with the brokers that hold the others.
    bereaved: Vec<(i32, Vec<BrokerId>)>,
    /// The busiest partition that did not.
    busy: usize,
}

impl BadDay {
    /// Kills a broker.
    pub fn begin(rig: &Rig, shared: &Shared) -> Result<Self> {
        let layout = shared.admin.layout(&shared.topic)?;
        let mut living = Vec::from_iter(layout.brokers.into_keys());
        let dead = living.pop().expect("a cluster has a broker");
        rig.signal(dead.0.cast_unsigned(), Signal::KILL)?;
        let holders = || layout.partitions.iter().map(|it| (it.partition_index, &it.replica_nodes));
        let bereaved =
            holders().filter(|(_, brokers)| brokers.contains(&dead)).map(|(index, brokers)| {
                (index, brokers.iter().copied().filter(|&broker| broker != dead).collect())
            });
        let busy = holders().position(|(_, brokers)| !brokers.contains(&dead));
        let busy = busy.expect("six brokers do not all hold every partition");
        Ok(Self { living, bereaved: bereaved.collect(), busy })
    }

    /// Undoes the rebuilding so far.
    pub fn prepare(&self, shared: &Shared) -> Result<()> {
        persist(|| shared.admin.reassign(&shared.topic, &self.bereaved))?;
        persist(|| {
            ensure!(shared.admin.moves_under_way()? == 0, "the last run's moves go on");
            Ok(())
        })
    }

    /// Starts the rebuilding and the move, and replays history for as long as the run lasts.
    pub fn unfold(&self, shared: &Shared, duration: Duration) -> Result<()> {
        let mut layout = persist(|| shared.admin.layout(&shared.topic))?;
        let mut busy = self.with_one_more(
            self.busy as i32,
            &layout.partitions.swap_remove(self.busy).replica_nodes,
        );
        // A follower's replica leaves.
        busy.1.remove(1);
        let rebuilt =
            self.bereaved.iter().map(|(index, brokers)| self.with_one_more(*index, brokers));
        shared.admin.reassign(&shared.topic, &Vec::from_iter(rebuilt.chain([busy])))?;
        let replayed = replay(shared, duration) as f64 / 1e6 / duration.as_secs_f64();
        let left = shared.admin.moves_under_way()?;
        eprintln!(
            "  replayed {replayed:.0} MB/s; {left} of {} moves left",
            self.bereaved.len() + 1
        );
        Ok(())
    }

    fn with_one_more(&self, partition: i32, holders: &[BrokerId]) -> (i32, Vec<BrokerId>) {
        let others = Vec::from_iter(self.living.iter().filter(|it| !holders.contains(it)));
        (partition, [holders, &[*others[partition as usize % others.len()]]].concat())
    }
}
