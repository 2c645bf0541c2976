//! The threads that help the broker's own with the shards of a large step.
//!
//! # Invariant
//!
//! A step waits for no thread that has yet to begin a job, since the broker's thread takes those
//! itself. No thread is started until a step is large enough.

use hawser_broker::Job;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::shortage;

/// Fewer visits take hardly longer than it does to wake another thread.
const LEAST_SHARED_VISITS: usize = 400;
/// Sockets and disks take two to three times the CPU of the steps. The threads are then rounded up to a power
/// of two, since a step waits for the one that has the most shards.
const CORES_PER_THREAD: usize = 3;
/// With fewer, a second thread waits for a core far longer than it runs, and the step waits with it.
const LEAST_CORES: usize = 6;
/// The rest of a step is on one thread, so more would gain little.
const MOST_THREADS: usize = 4;

pub struct Workers {
    /// With the broker's own.
    threads: usize,
    pool: Option<ThreadPool>,
}

impl Workers {
    pub fn for_this_machine() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let threads = if cores < LEAST_CORES { 1 } else { cores.div_ceil(CORES_PER_THREAD) };
        Self { threads: threads.next_power_of_two().min(MOST_THREADS), pool: None }
    }

    fn pool(&mut self) -> Option<&ThreadPool> {
        if self.pool.is_none() && self.threads > 1 {
            let pool = ThreadPoolBuilder::new().num_threads(self.threads).use_current_thread();
            match pool.thread_name(|number| format!("shards-{number}")).build() {
                Ok(pool) => self.pool = Some(pool),
                Err(error) => {
                    shortage::report("start a thread for the shards", &error);
                    self.threads = 1;
                }
            }
        }
        self.pool.as_ref()
    }
}

impl hawser_broker::Workers for Workers {
    fn run(&mut self, jobs: &mut [Job], visits: usize) {
        match (visits >= LEAST_SHARED_VISITS).then(|| self.pool()).flatten() {
            Some(pool) => pool.install(|| jobs.par_iter_mut().with_max_len(1).for_each(|it| it())),
            None => jobs.iter_mut().for_each(|job| job()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::thread;

    use hawser_broker::Workers as _;

    use super::*;

    #[test]
    fn a_small_step_starts_no_thread_and_a_large_one_runs_its_jobs_side_by_side() {
        let mut workers = Workers { threads: 2, pool: None };
        let mut ran_on = None;
        workers.run(&mut [&mut || ran_on = Some(thread::current().id())], 1);
        assert!(ran_on == Some(thread::current().id()) && workers.pool.is_none());

        let (both_run, mut runs) = (&Barrier::new(2), [0; 2]);
        let mut jobs = runs.each_mut().map(|runs| {
            move || {
                both_run.wait();
                *runs += 1;
            }
        });
        workers.run(&mut jobs.each_mut().map(|job| job as Job), LEAST_SHARED_VISITS);
        assert_eq!(runs, [1, 1]);
    }
}
