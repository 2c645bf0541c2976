//! Runs an open disk's work queues in a seeded order, also within one another's I/O.

use std::sync::{Arc, Mutex};

use hawser_model::Now;
use hawser_storage::{Completion, Disk, WorkQueue};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::interleaved::Interlude;

pub struct WorkQueues {
    pub disk: Disk,
    state: Mutex<State>,
}

struct State {
    random: SmallRng,
    now: Now,
    busy: Vec<WorkQueue>,
    heard: Vec<Completion>,
}

impl WorkQueues {
    pub fn start(disk: Disk, interlude: &Interlude, seed: u64) -> Arc<Self> {
        let random = SmallRng::seed_from_u64(seed);
        let state = State { random, now: Now::default(), busy: Vec::new(), heard: Vec::new() };
        let work_queues = Arc::new(Self { disk, state: Mutex::new(state) });
        let weak = Arc::downgrade(&work_queues);
        interlude.set(Some(Arc::new(move || weak.upgrade().iter().for_each(|it| it.interrupt()))));
        work_queues
    }

    pub fn work(&self, work_queue: WorkQueue, now: Now) -> bool {
        let mut state = self.state.lock().unwrap();
        state.now = now;
        state.busy.push(work_queue);
        drop(state);
        let mut out = Vec::new();
        let worked = self.disk.work(work_queue, now, &mut out);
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
        let work_queue = WorkQueue::ALL.get(state.random.random_range(0..12)).copied();
        let (work_queue, now) =
            (work_queue.filter(|work_queue| !state.busy.contains(work_queue)), state.now);
        drop(state);
        work_queue.into_iter().for_each(|work_queue| _ = self.work(work_queue, now));
    }
}
