//! One random fault that never ends, and a restart on top of it. Writes, reads, offset commits,
//! transactions and moves must all go on.

use hawser_model::metadata::Topic;
use hawser_protocol::batch::Outcome::Commit;
use hawser_protocol::peer::admin::Request;
use hawser_protocol::peer::transaction::Protocol;

use crate::groups::{commit_offset, coordinate, setup};
use crate::stage::*;
use crate::transactions::Truck;

const SIEGES: u64 = 40;
const BROKERS: [NodeId; 4] = [A, B, C, D];

/// Breaks something of `victim` for good, and says what.
fn besiege(sim: &mut Sim, victim: NodeId) -> String {
    let peer = sim.dice.pick(BROKERS.into_iter().filter(|it| *it != victim)).unwrap();
    let disk = sim.dice.pick(sim.bays(victim)).unwrap();
    let kinds = ["link", "one-way link", "all links", "mute", "isolated", "dead", "paused", "hung"];
    let kind = sim.dice.one_of(kinds);
    let is_broker = |node| BROKERS.contains(&node);
    match kind {
        "link" => {
            _ = sim.lose(move |it| [(victim, peer), (peer, victim)].contains(&(it.from, it.to)))
        }
        "one-way link" => _ = sim.lose(move |it| (it.from, it.to) == (victim, peer)),
        "all links" => {
            sim.lose(move |it| {
                [it.from, it.to].contains(&victim) && is_broker(it.from) && is_broker(it.to)
            });
        }
        "mute" => _ = sim.lose(move |it| it.from == victim && is_broker(it.to)),
        "isolated" => _ = cut_off(sim, victim),
        "dead" => sim.kill(victim, PowerLoss),
        "paused" => sim.pause(victim),
        _ => sim.drive(disk).pace = Pace::Hung,
    }
    format!("broker {victim} is {kind} (peer {peer})")
}

fn within_30_s(sim: &mut Sim, what: &str, mut attempt: impl FnMut(&mut Sim) -> bool) {
    let began = sim.now();
    while !attempt(sim) {
        assert!(sim.now() - began < seconds(30), "no {what} in 30 s");
        sim.run_for(millis(200));
    }
    assert!(sim.now() - began < seconds(30), "no {what} in 30 s");
}

fn withstand(seed: u64) {
    let mut setup = Setup { brokers: 4, ..setup() };
    setup.controller.auto_leader_rebalance = true;
    let mut sim = Sim::with_seed(setup, seed);
    let offsets = coordinate(&mut sim, Topic::GROUPS);
    let [scans, quiet, bills] =
        [[A, B, C], [B, C, D], [C, D, A]].map(|it| sim.create_partition(it));
    let mut sender = sim.sender(scans);
    let mut history = write_history(&mut sim, &mut sender, 10);
    let mut abandoning = Truck::new(&mut sim, "abandoning", Protocol::V2, bills);
    let mut truck = Truck::new(&mut sim, "truck", Protocol::V2, bills);
    abandoning.write(&mut sim, "abandoned").unwrap();

    let victim = sim.dice.one_of(BROKERS);
    let fault = besiege(&mut sim, victim);
    let others = Vec::from_iter(BROKERS.into_iter().filter(|it| *it != victim));
    let (restarted, how) =
        (sim.dice.pick(others.clone()).unwrap(), sim.dice.one_of(["not", "cleanly", "by a crash"]));
    println!("seed {seed}: {fault}, and broker {restarted} is restarted {how}");
    let pause = sim.dice.time(millis(1)..seconds(8));
    sim.run_for(pause);
    match how {
        "not" => {}
        "cleanly" => sim.stop(restarted),
        _ => sim.kill(restarted, Crash),
    }
    if how != "not" {
        sim.run_until(|sim| !sim.is_running(restarted));
        sim.start(restarted);
    }
    sim.run_for(seconds(10));

    within_30_s(&mut sim, "write", |sim| sim.write(&sender.pack("besieged")) == 10);
    history.push("besieged".to_owned());
    within_30_s(&mut sim, "read", |sim| sim.consume(scans) == history);
    within_30_s(&mut sim, "write to a quiet partition", |sim| {
        sim.write(&Parcel::plain(quiet, "first")) == 0
    });
    within_30_s(&mut sim, "offset commit", |sim| {
        sim.leader(offsets).is_some_and(|it| commit_offset(sim, it, scans, 7).is_ok())
    });
    let sequence = truck.sequence;
    within_30_s(&mut sim, "transactional write", |sim| {
        truck.sequence = sequence;
        truck.write(sim, "billed").is_ok()
    });
    within_30_s(&mut sim, "commit", |sim| truck.end(sim, Commit).is_ok());
    within_30_s(&mut sim, "end of both transactions", |sim| truck.bounds(sim) == [4, 4]);

    let (partition, brokers) = (scans, others.clone());
    let reassign = Operation::Reassign { partition, brokers, may_change_replication_factor: false };
    let asked = Request::Operate { operations: vec![reassign], dry_run: false };
    sim.ask(others[0], asked);
    within_30_s(&mut sim, "move", |sim| brokers_of(sim, scans) == others);
}

#[test]
fn every_client_goes_on_under_a_fault_that_never_ends() {
    (0..SIEGES).for_each(|number| withstand(Sim::story_seed() * SIEGES + number));
}
