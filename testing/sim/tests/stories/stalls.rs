//! How long writes stall when one thing breaks and stays broken, under the default settings.
//!
//! This is simulated time, for a client that always knows the leader. It bounds what the protocol
//! costs; the benchmarks measure what real clients see.

use std::time::Duration;

use hawser_model::metadata::DiskState;

use crate::stage::*;

const PARTITIONS: [[NodeId; 3]; 3] = [[A, B, C], [B, C, A], [C, A, B]];

/// Breaks [`A`], which leads one partition and follows two, at several moments of its timers.
fn stalls_at_most(bound: Duration, fault: impl Fn(&mut Sim)) {
    for moment in 0..4 {
        for combined in [false, true] {
            let mut sim = Sim::with(Setup { disks_per_broker: 1, combined, ..Setup::default() });
            let partitions = PARTITIONS.map(|brokers| sim.create_partition(brokers));
            longest_stall(&mut sim, partitions, millis(1000 + 130 * moment));
            fault(&mut sim);
            let stall = longest_stall(&mut sim, partitions, seconds(12));
            assert!(stall <= bound, "writes stalled for {stall:?} (combined: {combined})");
        }
    }
}

fn longest_stall(sim: &mut Sim, partitions: [PartitionId; 3], duration: Duration) -> Duration {
    let told = |sim: &Sim, id| sim.checks.history(id).map(|history| history.told_end);
    let (end, mut longest) = (sim.now() + duration, Duration::ZERO);
    let mut progress = partitions.map(|id| (id, told(sim, id), sim.now()));
    while sim.now() < end {
        for (id, acknowledged, since) in &mut progress {
            if let Some(leader) = sim.leader(*id) {
                let parcel = Parcel::plain(*id, &format!("{id} at {:?}", sim.now()));
                sim.send(leader, &parcel);
            }
            longest = longest.max(sim.now() - *since);
            if told(sim, *id) > *acknowledged {
                (*acknowledged, *since) = (told(sim, *id), sim.now());
            }
        }
        sim.run_for(millis(20));
    }
    longest
}

const ON_A_CLEAN_STOP: Duration = millis(300);
const ON_EVIDENCE: Duration = seconds(1);
const ON_SILENCE: Duration = seconds(3);
const DISK: Bay = Bay::Data(A, 0);

#[test]
fn a_broker_stops() {
    stalls_at_most(ON_A_CLEAN_STOP, |sim| sim.stop(A));
}

#[test]
fn a_broker_is_killed() {
    stalls_at_most(ON_EVIDENCE, |sim| sim.kill(A, Crash));
}

#[test]
fn a_disk_fails() {
    stalls_at_most(ON_EVIDENCE, |sim| sim.break_disk(DISK, Fault::Eio));
}

#[test]
fn a_disk_fills() {
    stalls_at_most(ON_EVIDENCE, |sim| sim.drive(DISK).files.set_capacity(Some(0)));
}

#[test]
fn a_disk_hangs() {
    stalls_at_most(ON_SILENCE, |sim| sim.drive(DISK).pace = Pace::Hung);
}

#[test]
fn a_disk_crawls() {
    stalls_at_most(ON_SILENCE, |sim| sim.drive(DISK).pace = Pace::Slow(seconds(2)));
}

#[test]
fn a_broker_is_paused() {
    stalls_at_most(ON_SILENCE, |sim| sim.pause(A));
}

#[test]
fn a_broker_goes_mute() {
    stalls_at_most(ON_SILENCE, |sim| _ = sim.lose(|packet| packet.from == A && packet.to != A));
}

#[test]
fn a_broker_goes_deaf() {
    stalls_at_most(ON_SILENCE, |sim| _ = sim.lose(|packet| packet.to == A && packet.from != A));
}

#[test]
fn one_broker_cannot_reach_one_other() {
    stalls_at_most(ON_SILENCE, |sim| _ = sim.lose(|packet| (packet.from, packet.to) == (A, B)));
}

#[test]
fn a_broker_loses_only_its_live_streams() {
    stalls_at_most(ON_SILENCE, |sim| {
        sim.lose(|it| [it.from, it.to].contains(&A) && (is_feed(it) || is_pull(it)));
    });
}

#[test]
fn a_broker_loses_only_the_controllers() {
    stalls_at_most(ON_SILENCE, |sim| {
        let is_control = |message: &Message| message.channel() == Channel::Control;
        sim.lose(move |it| {
            [it.from, it.to].contains(&A) && it.message.as_ref().is_some_and(is_control)
        });
    });
}

/// A partition with one replica, whose disk has just hung, and a write of each of these sizes to it.
fn write_to_hung_disk(
    disks_per_broker: usize,
    sizes: &[usize],
) -> (Sim, PartitionId, Vec<Pending>) {
    let mut sim = Sim::with(Setup { disks_per_broker, ..Setup::default() });
    let logs = sim.create_partition([A]);
    sim.write(&Parcel::plain(logs, "before"));
    sim.drive(sim.disk_holding(logs, A)).pace = Pace::Hung;
    let send = |&size: &usize| {
        let pending = sim.send(A, &Parcel::plain(logs, &"x".repeat(size)));
        // Each has its own connection, and nothing else orders those.
        sim.run_for(millis(20));
        pending
    };
    let pending = sizes.iter().map(send).collect();
    (sim, logs, pending)
}

#[test]
fn writes_do_not_wait_at_a_hung_disk_whose_leader_cannot_move() {
    let (mut sim, logs, pending) = write_to_hung_disk(2, &[600_000, 600_001]);
    let since = sim.now();

    assert!(pending.iter().all(|it| sim.receipt(it) == Err(ErrorCode::RequestTimedOut)));
    assert_eq!(sim.write_at(A, &Parcel::plain(logs, "later")), Err(ErrorCode::KafkaStorageError));

    assert!(sim.now() - since < ON_SILENCE, "they kept their share of the admission window");
    sim.drive(sim.disk_holding(logs, A)).pace = Pace::Normal;
    sim.write(&Parcel::plain(logs, "after"));
    assert!(sim.consume(logs) == ["before", &"x".repeat(600_000), &"x".repeat(600_001), "after"]);
}

#[test]
fn writes_that_keep_no_other_disks_out_wait_for_a_hung_disk() {
    for (disks, sizes) in [(2, [10, 11]), (1, [600_000, 600_001])] {
        let (mut sim, logs, pending) = write_to_hung_disk(disks, &sizes);
        sim.run_for(seconds(5));

        sim.drive(sim.disk_holding(logs, A)).pace = Pace::Normal;

        assert!(pending.iter().all(|it| sim.receipt(it).is_ok()));
    }
}

fn state_of_disk(sim: &mut Sim) -> DiskState {
    status(sim, B).brokers.iter().find(|it| it.id == A).unwrap().disks[0].state
}

#[test]
fn a_disk_that_hangs_with_nothing_to_write_is_noticed() {
    let (mut sim, scans, mut truck) =
        three_replicas_in(Setup { disks_per_broker: 1, ..Setup::default() });
    sim.write(&truck.pack("only"));
    sim.run_for(seconds(60));
    assert_eq!(state_of_disk(&mut sim), DiskState::Online);

    sim.drive(DISK).pace = Pace::WorkQueueHung(hawser_storage::WorkQueue::Maintenance);
    sim.run_for(seconds(35));

    assert_eq!(state_of_disk(&mut sim), DiskState::Stalled);
    assert_ne!(sim.leader(scans), Some(A));
}

#[test]
fn a_full_disk_that_hangs_gives_up_its_leaders() {
    let (mut sim, scans, mut truck) =
        three_replicas_in(Setup { disks_per_broker: 1, ..short_memory(3) });
    let history = write_history(&mut sim, &mut truck, 20);
    for node in [A, B, C] {
        sim.drive(Bay::Data(node, 0)).files.set_capacity(Some(0));
    }
    sim.run_for(seconds(60));
    assert_eq!(state_of_disk(&mut sim), DiskState::Full);
    let leader = sim.leader(scans).unwrap();

    sim.drive(Bay::Data(leader, 0)).pace = Pace::Hung;
    sim.run_for(seconds(35));

    assert_ne!(sim.leader(scans), Some(leader));
    assert_eq!(sim.consume(scans), history);
}

#[test]
fn repairs_avoid_a_broker_that_no_other_reaches() {
    let mut sim = Sim::with(Setup { brokers: 5, disks_per_broker: 1, ..Setup::default() });
    let partitions = [(); 6].map(|()| sim.create_partition([A, B, C]));
    sim.lose(|it| {
        [it.from, it.to].contains(&E) && [A, B, C, D].iter().any(|to| [it.from, it.to].contains(to))
    });

    sim.break_disk(DISK, Fault::Eio);
    sim.run_for(seconds(400));

    for id in partitions {
        assert!(brokers_of(&sim, id).contains(&D), "{id} is not repaired");
    }
}
