//! Decides how many network threads the load calls for, and whether they serve the links too.
//!
//! It goes by how much of the time the threads are busy, which includes waiting for a core that is
//! shared. But a machine with no core to spare never adds threads, which could only slow it further.
//!
//! # Invariant
//!
//! A steady load settles on one layout: a thread is removed, or the links come home, only if that
//! leaves each thread well below the load at which it was relieved. The one exception is a lone
//! network thread with little to do, whose need is tried ever more seldom (`journal/hand-offs.md`).

/// A thread is added above this share of a core, at which a thread's queue begins to grow.
const FULL: f64 = 0.8;
/// A thread is removed if each remaining one would stay below this share of a core.
const EASY: f64 = 0.65;
/// How many reviews in a row must find the load that low before a thread is removed.
const EASY_REVIEWS: u32 = 10;
/// The hand-offs to a lone network thread cost about as much as it takes over, so the loads cannot show that
/// the home thread could do without it. It is removed on trial if it stays below this share of a core.
const SLIGHT: f64 = 0.5;
/// That takes so many reviews, and [`LATER_TRIALS`] times as many whenever it is needed again within as many.
const TRIAL_REVIEWS: u32 = 100;
const LATER_TRIALS: u32 = 8;
const MOST_TRIAL_REVIEWS: u32 = 6400;

/// A thread that computes for less of the time that it is busy lacks cores, and not helpers.
const LEAST_COMPUTING: f64 = 0.625;

/// A thread's load, from the parts of the time for which it computed and was busy.
pub fn load_of(computed: f64, busy: f64) -> f64 {
    busy.min(computed / LEAST_COMPUTING).max(computed)
}

/// In threads that are busy all the time.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    pub home: f64,
    /// The sum over all network threads.
    pub network: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    pub network_threads: usize,
    /// Whether the network threads serve the links too.
    pub are_links_away: bool,
}

pub struct Autoscaler {
    most: usize,
    engaged: usize,
    easy_reviews: u32,
    /// While the links are away: the home thread's part of the whole load when they left.
    home_part_with_links: Option<f64>,
    easy_reviews_for_links: u32,
    /// The home thread's load at the last review, if it had no help.
    last_alone: Option<f64>,
    slight_reviews: u32,
    reviews_before_trial: u32,
    /// How many reviews are left until a trial has succeeded.
    trial_reviews: u32,
}

impl Autoscaler {
    pub fn new(most: usize) -> Self {
        Self {
            most,
            engaged: 0,
            easy_reviews: 0,
            home_part_with_links: None,
            easy_reviews_for_links: 0,
            last_alone: None,
            slight_reviews: 0,
            reviews_before_trial: TRIAL_REVIEWS,
            trial_reviews: 0,
        }
    }

    pub fn review(&mut self, load: Load) -> Layout {
        self.review_links(load);
        self.review_threads(load);
        self.review_trial(load);
        self.home_part_with_links.take_if(|_| self.engaged == 0);
        Layout {
            network_threads: self.engaged,
            are_links_away: self.home_part_with_links.is_some(),
        }
    }

    fn review_links(&mut self, load: Load) {
        let whole = load.home + load.network;
        let would_be_easy = self.home_part_with_links.is_some_and(|part| part * whole < EASY);
        self.easy_reviews_for_links =
            if would_be_easy { self.easy_reviews_for_links + 1 } else { 0 };
        if self.easy_reviews_for_links == EASY_REVIEWS {
            self.home_part_with_links = None;
        } else if self.engaged > 0 && load.home > FULL && load.on_each_of(self.most) < EASY {
            self.home_part_with_links.get_or_insert(load.home / whole);
        }
    }

    fn review_threads(&mut self, load: Load) {
        let would_be_easy = self.engaged > 0 && load.on_each_of(self.engaged - 1) < EASY;
        self.easy_reviews = if would_be_easy { self.easy_reviews + 1 } else { 0 };
        // The first thread is the dearest, so a busy moment is not enough for it.
        let each = load.on_each_of(self.engaged);
        let last = std::mem::replace(&mut self.last_alone, (self.engaged == 0).then_some(each));
        if last.map_or(each, |last| last.midpoint(each).min(each)) > FULL {
            self.engaged = self.most.min(self.engaged + 1);
        } else if self.easy_reviews == EASY_REVIEWS {
            (self.engaged, self.easy_reviews) = (self.engaged - 1, 0);
        }
    }

    fn review_trial(&mut self, load: Load) {
        if self.trial_reviews > 0 {
            self.trial_reviews -= 1;
            if self.engaged > 0 {
                let later = LATER_TRIALS * self.reviews_before_trial;
                (self.trial_reviews, self.reviews_before_trial) =
                    (0, later.min(MOST_TRIAL_REVIEWS));
            } else if self.trial_reviews == 0 {
                self.reviews_before_trial = TRIAL_REVIEWS;
            }
        }
        let is_slight = self.engaged == 1 && load.network < SLIGHT && load.home < FULL;
        self.slight_reviews =
            if is_slight { self.slight_reviews + 1 } else { self.slight_reviews / 2 };
        if is_slight && self.slight_reviews > self.reviews_before_trial {
            (self.engaged, self.slight_reviews, self.trial_reviews) = (0, 0, TRIAL_REVIEWS);
        }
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

    /// The layout after each review, while these three want so many cores.
    fn offer(
        autoscaler: &mut Autoscaler,
        [state_machine, clients, links]: [f64; 3],
    ) -> Vec<Layout> {
        let review = |_| {
            let away = match (autoscaler.engaged, autoscaler.home_part_with_links) {
                (0, _) => 0.0,
                (_, None) => clients,
                (_, Some(_)) => clients + links,
            };
            // The fullest thread holds the others back.
            let home = state_machine + clients + links - away;
            let slowed = home.max(away / autoscaler.engaged.max(1) as f64).max(1.0);
            autoscaler.review(Load { home: home / slowed, network: away / slowed })
        };
        (0..100).map(review).collect()
    }

    fn threads(layouts: Vec<Layout>) -> Vec<usize> {
        layouts.into_iter().map(|it| it.network_threads).collect()
    }

    #[test]
    fn threads_come_quickly_with_a_load_and_leave_slowly_after_it() {
        let mut autoscaler = Autoscaler::new(4);
        assert_eq!(threads(offer(&mut autoscaler, [0.3, 0.3, 0.1])), [0; 100]);
        assert_eq!(threads(offer(&mut autoscaler, [0.5, 2.0, 0.0]))[..4], [1, 2, 3, 3]);

        let afterwards = threads(offer(&mut autoscaler, [0.1, 0.1, 0.0]));
        assert_eq!((afterwards[5], afterwards[99]), (3, 0));
    }

    #[test]
    fn a_thread_that_never_rests_gets_help_if_it_has_half_a_core_and_not_if_it_has_a_quarter() {
        let helpers = |computed, busy| {
            Autoscaler::new(3)
                .review(Load { home: load_of(computed, busy), network: 0.0 })
                .network_threads
        };
        assert_eq!([helpers(0.55, 0.95), helpers(0.55, 0.7), helpers(0.25, 1.0)], [1, 0, 0]);
    }

    #[test]
    fn links_leave_only_a_thread_that_is_full_without_its_clients_and_only_for_one_with_room() {
        let mut autoscaler = Autoscaler::new(3);
        let mut last = |load| offer(&mut autoscaler, load)[99];
        let layout = |network_threads, are_links_away| Layout { network_threads, are_links_away };
        assert_eq!(last([0.4, 0.6, 0.2]), layout(1, false));
        assert_eq!(last([0.7, 1.1, 0.3]), layout(2, true));
        assert_eq!(last([0.3, 0.5, 0.15]), layout(1, false));

        assert_eq!(offer(&mut Autoscaler::new(1), [0.6, 0.9, 0.3])[99], layout(1, false));
    }

    /// The threads after each review. The home thread has the load `alone`, or 0.6 beside a helper that has 0.35.
    fn with_dear_hand_offs(alone: impl Fn(usize) -> f64) -> Vec<usize> {
        let mut autoscaler = Autoscaler::new(3);
        let review = |number| {
            let (home, network) =
                if autoscaler.engaged == 0 { (alone(number), 0.0) } else { (0.6, 0.35) };
            autoscaler.review(Load { home, network }).network_threads
        };
        (0..9000).map(review).collect()
    }

    #[test]
    fn a_thread_that_came_for_a_burst_leaves_again_and_none_comes_for_a_busy_moment() {
        let threads = with_dear_hand_offs(|it| if it < 5 || it % 30 == 0 { 0.95 } else { 0.6 });
        assert_eq!(threads[..101], [1; 101]);
        assert!(threads[101..].iter().all(|&it| it == 0));
    }

    #[test]
    fn a_thread_that_is_needed_is_missed_for_one_review_and_ever_more_seldom() {
        let threads = with_dear_hand_offs(|_| 0.9);
        let missed = Vec::from_iter((0..threads.len()).filter(|&it| threads[it] == 0));
        assert_eq!(missed, [101, 903, 7305]);
    }

    #[test]
    fn any_steady_load_settles_within_the_limit() {
        let tenths = |most| (0..most).map(|it| f64::from(it) / 10.0 + 0.013);
        for (start, clients) in (0..=3).flat_map(|start| tenths(50).map(move |it| (start, it))) {
            for (state_machine, links) in tenths(12).flat_map(|a| tenths(20).map(move |b| (a, b))) {
                let mut autoscaler = Autoscaler { engaged: start, ..Autoscaler::new(3) };
                let load = [state_machine, clients, links];
                let layouts = offer(&mut autoscaler, load);
                assert!(
                    layouts[50..].iter().all(|&it| it == layouts[50] && it.network_threads <= 3),
                    "{load:?}"
                );
            }
        }
    }
}
