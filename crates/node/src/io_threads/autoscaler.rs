//! Decides how many network threads the load calls for.
//!
//! It goes by the CPU time that the threads get, not by how much work waits for them. So a machine
//! with no core to spare never adds threads, which could only slow it further.
//!
//! # Invariant
//!
//! A steady load settles on one number of threads: a thread is removed only if the remaining ones
//! would stay well below the load at which one is added.

/// A thread is added above this share of a core, at which a thread's queue begins to grow.
const FULL: f64 = 0.8;
/// A thread is removed if each remaining one would stay below this share of a core.
const EASY: f64 = 0.65;
/// How many reviews in a row must find the load that low before a thread is removed.
const EASY_REVIEWS: u32 = 10;

/// CPU use, in cores.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    pub home: f64,
    /// The sum over all network threads.
    pub network: f64,
}

pub struct Autoscaler {
    most: usize,
    engaged: usize,
    easy_reviews: u32,
}

impl Autoscaler {
    pub fn new(most: usize) -> Self {
        Self { most, engaged: 0, easy_reviews: 0 }
    }

    /// Returns how many network threads should work from now on.
    pub fn review(&mut self, load: Load) -> usize {
        let would_be_easy = self.engaged > 0 && load.on_each_of(self.engaged - 1) < EASY;
        self.easy_reviews = if would_be_easy { self.easy_reviews + 1 } else { 0 };
        if load.on_each_of(self.engaged) > FULL {
            self.engaged = self.most.min(self.engaged + 1);
        } else if self.easy_reviews == EASY_REVIEWS {
            (self.engaged, self.easy_reviews) = (self.engaged - 1, 0);
        }
        self.engaged
    }
}

impl Load {
    /// The load that each thread that serves sockets would carry, with this many network threads.
    fn on_each_of(self, network_threads: usize) -> f64 {
        match network_threads {
            0 => self.home + self.network,
            count => self.network / count as f64,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The number of network threads after each review, while the state machine and the sockets
    /// want this many cores.
    fn offer(autoscaler: &mut Autoscaler, state_machine: f64, sockets: f64) -> Vec<usize> {
        let review = |_| {
            autoscaler.review(match autoscaler.engaged {
                0 => Load { home: (state_machine + sockets).min(1.0), network: 0.0 },
                count => Load { home: state_machine, network: sockets.min(count as f64) },
            })
        };
        (0..100).map(review).collect()
    }

    #[test]
    fn threads_come_quickly_with_a_load_and_leave_slowly_after_it() {
        let mut autoscaler = Autoscaler::new(4);
        assert_eq!(offer(&mut autoscaler, 0.3, 0.4), [0; 100]);
        assert_eq!(offer(&mut autoscaler, 0.5, 2.0)[..4], [1, 2, 3, 3]);

        let afterwards = offer(&mut autoscaler, 0.1, 0.1);
        assert_eq!((afterwards[5], afterwards[99]), (3, 0));
    }

    #[test]
    fn any_steady_load_settles_within_the_limit() {
        for (start, tenths) in (0..=3).flat_map(|start| (0..50).map(move |it| (start, it))) {
            let mut autoscaler = Autoscaler { engaged: start, ..Autoscaler::new(3) };
            let thread_counts = offer(&mut autoscaler, 0.2, f64::from(tenths) / 10.0);
            assert!(
                thread_counts[50..].iter().all(|&count| count == thread_counts[50] && count <= 3)
            );
        }
    }
}
