//! The threads that the I/O layer may lend to a step.
//!
//! # Invariant
//!
//! Jobs change nothing that another job reads, and their results are taken in a fixed order. So a
//! step's effects are the same on any number of threads, and the simulator needs only one.

pub type Job<'a> = &'a mut (dyn FnMut() + Send);

pub trait Workers: Send {
    /// Runs each job once, in any order, and returns when all have ended. Together they visit a
    /// replica `visits` times, which tells whether another thread is worth waking.
    fn run(&mut self, jobs: &mut [Job], visits: usize);
}

/// Runs all jobs on the calling thread.
pub struct Alone;

impl Workers for Alone {
    fn run(&mut self, jobs: &mut [Job], _: usize) {
        jobs.iter_mut().for_each(|job| job());
    }
}

impl Default for Box<dyn Workers> {
    fn default() -> Self {
        Box::new(Alone)
    }
}
