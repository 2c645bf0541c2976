//! Faults that leave a disk's contents alone, on brokers and controllers alike.

use std::time::Duration;

use hawser_storage::WorkQueue;
use tracing::info;

use crate::agenda::{millis, seconds};
use crate::world::{Bay, Pace, Sim};

pub fn hang(sim: &mut Sim, bay: Bay, lasts: Duration) {
    sim.coverage().count("fault: disk hang");
    let work_queue = sim.dice.one_of(WorkQueue::ALL);
    let pace = sim.dice.one_of([Pace::Hung, Pace::WorkQueueHung(work_queue)]);
    set_pace(sim, bay, pace, lasts);
}

pub fn slow(sim: &mut Sim, bay: Bay, lasts: Duration) {
    sim.coverage().count("fault: disk slow");
    let pace = Pace::Slow(sim.dice.time(millis(10)..seconds(2)));
    set_pace(sim, bay, pace, lasts * 2);
}

fn set_pace(sim: &mut Sim, bay: Bay, pace: Pace, lasts: Duration) {
    info!("{bay:?} is {pace:?} for {lasts:?}");
    sim.drive(bay).pace = pace;
    sim.after(lasts, move |sim| sim.drive(bay).pace = Pace::Normal);
}

/// Someone else takes the room, all of it or nearly all.
pub fn fill(sim: &mut Sim, bay: Bay, lasts: Duration) {
    sim.coverage().count("fault: disk full");
    let room = sim.dice.size(1..=50_000) - 1;
    info!("{bay:?} has {room} bytes of room for {lasts:?}");
    let files = sim.drive(bay).files.clone();
    files.set_capacity(Some(files.used_bytes() + room));
    sim.after(lasts, move |sim| {
        files.set_capacity(None);
        sim.reopen(bay);
    });
}
