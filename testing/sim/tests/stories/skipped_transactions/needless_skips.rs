//! Everything restarts cleanly, without one broker, while a transaction is open. Nothing is lost.

use super::*;
use crate::absent_holders::stop;
use crate::salvage::CONTROLLERS;

fn restart_without(absent: NodeId, protocol: Protocol) -> (Sim, Story) {
    let mut sim = Sim::with(setup());
    let scans = sim.create_partition([A, B, C]);
    let mut story = Story::of(Truck::new(&mut sim, "truck", protocol, scans));
    story.transact(&mut sim, Commit).unwrap();
    story.transact(&mut sim, Abort).unwrap();
    story.write(&mut sim).unwrap();
    CONTROLLERS.into_iter().for_each(|node| sim.kill(node, Crash));
    [A, B, C].into_iter().for_each(|node| stop(&mut sim, node));
    let nodes = CONTROLLERS.into_iter().chain([A, B, C]);
    nodes.filter(|&node| node != absent).for_each(|node| sim.start(node));
    (sim, story)
}

#[test]
fn a_transaction_commits_unaided_after_a_resume_that_accepts_no_loss() {
    for protocol in PROTOCOLS {
        for absent in [A, C] {
            let (mut sim, mut story) = restart_without(absent, protocol);
            resume_without(&mut sim, [absent]);
            sim.run_for(seconds(2));

            story.transact(&mut sim, Commit).unwrap();

            start_all(&mut sim);
            assert_eq!(story.audit(&mut sim), 0);
        }
    }
}

#[test]
fn a_transaction_is_in_doubt_once_every_log_has_skipped_at_once() {
    for protocol in PROTOCOLS {
        for (absent, sequel) in [(C, Sequel::Commits), (A, Sequel::GoesOn(Commit))] {
            let (mut sim, mut story) = restart_without(absent, protocol);
            resume_as_restored(&mut sim);
            let logs = [story.truck.scans, story.truck.log];
            sim.run_until(|sim| logs.iter().all(|&id| !sim.partition(id).skips.is_empty()));
            sim.run_for(seconds(1));

            story.attempt(&mut sim, sequel);

            start_all(&mut sim);
            assert_eq!(story.audit(&mut sim), 1);
        }
    }
}
