//! How long writes stall when one thing breaks and stays broken, under the default settings.
//!
//! This is simulated time, for a client that always knows the leader. It bounds what the protocol
//! costs; the benchmarks measure what real clients see.

use std::time::Duration;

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
