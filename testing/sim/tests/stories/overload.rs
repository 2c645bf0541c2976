//! Slowness that all brokers share is waited out, and does not hide a real fault for long.

use std::time::Duration;

use hawser_model::PartitionEpoch;
use hawser_sim::clients::requests;

use crate::stage::*;

/// Three brokers that each lead a partition from each of their two disks.
struct Busy {
    sim: Sim,
    partitions: Vec<PartitionId>,
}

impl Busy {
    fn new() -> Self {
        let mut sim = Sim::with_brokers(3);
        let layouts = [[A, B, C], [B, C, A], [C, A, B]].into_iter().flat_map(|it| [it; 2]);
        let partitions = layouts.map(|brokers| sim.create_partition(brokers)).collect();
        let mut busy = Self { sim, partitions };
        busy.write_for(seconds(1));
        busy
    }

    fn write_for(&mut self, duration: Duration) {
        let end = self.sim.now() + duration;
        while self.sim.now() < end {
            for &id in &self.partitions {
                let parcel = Parcel::plain(id, &format!("{id} at {:?}", self.sim.now()));
                self.sim.send(self.sim.leader(id).unwrap(), &parcel);
            }
            self.sim.run_for(millis(50));
        }
    }

    fn pace_every_disk(&mut self, pace: Pace) {
        for bay in [A, B, C].map(|node| self.sim.bays(node)).into_iter().flatten() {
            self.sim.drive(bay).pace = pace;
        }
    }

    /// One of these rises with any election, and any change to an ISR.
    fn versions(&self) -> Vec<PartitionEpoch> {
        self.partitions.iter().map(|&id| self.sim.partition(id).version).collect()
    }

    fn rides_out(mut self, trouble: impl FnOnce(&mut Self)) {
        let before = self.versions();
        trouble(&mut self);
        self.pace_every_disk(Pace::Normal);
        self.write_for(seconds(5));
        assert_eq!(self.versions(), before);
        self.sim.audit();
    }
}

#[test]
fn a_device_that_all_disks_share_stalls_again_and_again() {
    Busy::new().rides_out(|busy| {
        for stall in [1, 5, 2, 4, 3] {
            busy.pace_every_disk(Pace::Hung);
            busy.write_for(seconds(stall));
            busy.pace_every_disk(Pace::Normal);
            busy.write_for(seconds(1));
        }
    });
}

#[test]
fn every_disk_crawls() {
    for round in [millis(300), millis(700), seconds(2)] {
        Busy::new().rides_out(|busy| {
            busy.pace_every_disk(Pace::Slow(round));
            busy.write_for(seconds(20));
        });
    }
}

#[test]
fn all_replicas_of_one_partition_stall_while_other_disks_keep_up() {
    Busy::new().rides_out(|busy| {
        for node in [A, B, C] {
            let disk = busy.sim.disk_holding(busy.partitions[0], node);
            busy.sim.drive(disk).pace = Pace::Hung;
        }
        busy.write_for(seconds(4));
    });
}

/// With every disk taking up to 300 ms for an fsync, `fault` strikes [`A`].
fn is_found_under_strain(fault: impl FnOnce(&mut Sim, PartitionId)) {
    let mut busy = Busy::new();
    busy.pace_every_disk(Pace::Slow(millis(300)));
    busy.write_for(seconds(5));
    let scans = busy.partitions[0];
    fault(&mut busy.sim, scans);
    busy.write_for(millis(2500));
    assert_ne!(busy.sim.leader(scans), Some(A));
    assert_eq!([B, C].map(|node| busy.sim.state(scans, node)), [Some(InSync); 2]);
}

#[test]
fn a_disk_that_hangs_among_slow_ones_is_found() {
    is_found_under_strain(|sim, scans| {
        let disk = sim.disk_holding(scans, A);
        sim.drive(disk).pace = Pace::Hung;
    });
}

#[test]
fn a_broker_that_is_paused_among_slow_ones_is_found() {
    is_found_under_strain(|sim, _| sim.pause(A));
}

#[test]
fn a_backlog_does_not_excuse_a_follower_that_gets_no_feed() {
    let mut busy = Busy::new();
    // C's disks stay busy with the other leaders' records.
    busy.pace_every_disk(Pace::Slow(millis(300)));
    busy.sim.lose(|packet| (packet.from, packet.to) == (A, C) && is_feed(packet));
    busy.write_for(millis(2500));
    assert_eq!(busy.sim.state(busy.partitions[0], C), Some(Behind));
}

#[test]
fn a_write_that_has_timed_out_holds_up_no_other_producer() {
    let (mut sim, scans, mut truck) = three_replicas();
    let disks = [A, B, C].map(|node| sim.disk_holding(scans, node));
    disks.into_iter().for_each(|disk| sim.drive(disk).pace = Pace::Hung);
    let first = truck.pack("first");
    assert_eq!(sim.write_at(A, &first), Err(ErrorCode::RequestTimedOut));
    let second = sim.send(A, &Parcel::plain(scans, "second"));
    sim.run_for(millis(100));

    disks.into_iter().for_each(|disk| sim.drive(disk).pace = Pace::Normal);
    assert_eq!((sim.receipt(&second), sim.write(&first)), (Ok(1), 0));
}

#[test]
fn a_producer_is_refused_while_too_many_of_its_bytes_that_timed_out_are_still_waiting() {
    let mut sim = Sim::with_brokers(3);
    let scans = sim.create_partition_with([A, B, C], &[("max.message.bytes", "4000000")]);
    let disks = [A, B, C].map(|node| sim.disk_holding(scans, node));
    disks.into_iter().for_each(|disk| sim.drive(disk).pace = Pace::Hung);
    let hasty = sim.open(A);
    let answers = Vec::from_iter((0..12).map(|number| {
        let batch = Parcel::plain(scans, &format!("{number}{}", ".".repeat(3 << 20))).batch;
        let request = requests::produce(&[(&sim.target(scans), &batch)], seconds(1));
        let pending = sim.begin_on(&hasty, &request, 9);
        sim.receipt(&pending)
    }));
    assert_eq!(answers[..11], [Err(ErrorCode::RequestTimedOut); 11]);
    assert_eq!(answers[11], Err(ErrorCode::KafkaStorageError));

    let other = sim.send(A, &Parcel::plain(scans, "another's"));
    sim.run_for(millis(100));
    assert!(!other.is_answered());
}
