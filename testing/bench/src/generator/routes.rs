//! Who leads each partition, as far as the generator knows.
//!
//! # Invariant
//!
//! A leader is replaced only by one of a later epoch. All producers share this one view, so they
//! learn of a failover sooner, and ask about it less, than separate clients would.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use kafka_protocol::messages::BrokerId;

use crate::admin::Layout;

pub struct Routes {
    /// The brokers that were live at the start. One that restarts keeps its address.
    pub brokers: BTreeMap<BrokerId, SocketAddr>,
    /// The epoch in the upper half, so that the later is the greater, and the broker in the lower.
    leaders: Vec<AtomicU64>,
    is_doubted: AtomicBool,
}

impl Routes {
    pub fn new(layout: &Layout) -> Self {
        let leaders = layout.partitions.iter().map(|_| AtomicU64::new(0)).collect();
        let routes = Self { brokers: layout.brokers.clone(), leaders, is_doubted: false.into() };
        routes.update(layout);
        routes
    }

    pub fn leader(&self, partition: u32) -> BrokerId {
        BrokerId(self.leaders[partition as usize].load(Relaxed) as i32)
    }

    pub fn update(&self, layout: &Layout) {
        for (index, partition) in (0..).zip(&layout.partitions) {
            self.learn(index, partition.leader_id, partition.leader_epoch);
        }
    }

    /// Takes news of a leader, which may be old or may name none.
    pub fn learn(&self, partition: u32, leader: BrokerId, epoch: i32) {
        if epoch >= 0 && self.brokers.contains_key(&leader) {
            let packed = (epoch as u64) << 32 | leader.0 as u64;
            self.leaders[partition as usize].fetch_max(packed, Relaxed);
        }
    }

    /// Asks for fresh metadata.
    pub fn doubt(&self) {
        self.is_doubted.store(true, Relaxed);
    }

    pub fn take_doubt(&self) -> bool {
        self.is_doubted.swap(false, Relaxed)
    }
}
