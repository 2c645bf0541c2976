//! Runs an open disk's lanes in a seeded order, also within one another's I/O.

use std::sync::{Arc, Mutex};

use hawser_model::Now;
use hawser_storage::{Completion, Disk, Lane};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::interleaved::Interlude;

pub struct Lanes {
    pub disk: Disk,
    state: Mutex<State>,
}

struct State {
    random: SmallRng,
    now: Now,
    busy: Vec<Lane>,
    heard: Vec<Completion>,
}

impl Lanes {
    pub fn start(disk: Disk, interlude: &Interlude, seed: u64) -> Arc<Self> {
        let random = SmallRng::seed_from_u64(seed);
        let state = State { random, now: Now::default(), busy: Vec::new(), heard: Vec::new() };
        let lanes = Arc::new(Self { disk, state: Mutex::new(state) });
        let weak = Arc::downgrade(&lanes);
        interlude.set(Some(Arc::new(move || weak.upgrade().iter().for_each(|it| it.interrupt()))));
        lanes
    }

    pub fn work(&self, lane: Lane, now: Now) -> bool {
        let mut state = self.state.lock().unwrap();
        state.now = now;
        state.busy.push(lane);
        drop(state);
        let mut out = Vec::new();
        let worked = self.disk.work(lane, now, &mut out);
        let mut state = self.state.lock().unwrap();
        state.busy.pop();
        state.heard.extend(out);
        worked
    }

    pub fn take_heard(&self) -> Vec<Completion> {
        std::mem::take(&mut self.state.lock().unwrap().heard)
    }

    fn interrupt(&self) {
        let mut state = self.state.lock().unwrap();
        let lane = Lane::ALL.get(state.random.random_range(0..12)).copied();
        let (lane, now) = (lane.filter(|lane| !state.busy.contains(lane)), state.now);
        drop(state);
        lane.into_iter().for_each(|lane| _ = self.work(lane, now));
    }
}
