//! Homes in on the highest rate that meets the limits: by doubling or halving, then by bisection.

/// It ends when the lowest failure is within this factor of the highest success.
const PRECISION: f64 = 1.1;
const LOWEST_RATE: f64 = 200.0;

#[derive(Debug)]
pub struct Search {
    first: f64,
    highest_success: Option<f64>,
    lowest_failure: Option<f64>,
}

impl Search {
    pub fn starting_at(first: f64) -> Self {
        Self { first, highest_success: None, lowest_failure: None }
    }

    pub fn next_rate(&self) -> Option<f64> {
        match (self.highest_success, self.lowest_failure) {
            (None, None) => Some(self.first),
            (Some(success), None) => Some(success * 2.0),
            (None, Some(failure)) => Some(failure / 2.0).filter(|&rate| rate >= LOWEST_RATE),
            (Some(success), Some(failure)) => {
                (failure > success * PRECISION).then(|| (success * failure).sqrt())
            }
        }
    }

    pub fn note(&mut self, rate: f64, met_limits: bool) {
        *if met_limits { &mut self.highest_success } else { &mut self.lowest_failure } = Some(rate);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find(capacity: f64) -> Option<f64> {
        let mut search = Search::starting_at(50_000.0);
        while let Some(rate) = search.next_rate() {
            search.note(rate, rate <= capacity);
        }
        search.highest_success
    }

    #[test]
    fn it_ends_just_below_the_capacity_from_either_side() {
        for capacity in [2_400.0, 50_000.0, 432_100.0] {
            assert!((capacity / PRECISION..=capacity).contains(&find(capacity).unwrap()));
        }
    }

    #[test]
    fn it_gives_up_on_a_cluster_that_meets_no_rate() {
        assert_eq!(find(0.0), None);
    }
}
