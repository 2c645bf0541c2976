//! What the planner works on: one bin's difference from its share of one thing.

use super::bins::{Level, Resource};
use super::layout::Layout;

/// How far a bin may be from its share, as a fraction of that.
#[derive(Clone, Copy)]
pub struct Tolerance {
    pub is_asked: bool,
    /// The planner begins to work on a bin beyond these.
    traffic: f64,
    /// For too few bytes, and for too many batches or reads.
    other_traffic: f64,
    space: f64,
    count: f64,
    /// The least difference in a count that it begins for, in replicas or leaders.
    least_count: f64,
    /// It goes on until the bin is within this.
    aim: f64,
    /// It takes back the steps for a bin that they have brought less than this much nearer.
    least_progress: f64,
}

impl Tolerance {
    /// The gap between where it begins and where it stops is what keeps drift from moving anything.
    pub const UNASKED: Self = Self {
        is_asked: false,
        traffic: 0.10,
        other_traffic: 0.15,
        space: 0.25,
        count: 0.25,
        least_count: 2.0,
        aim: 0.03,
        least_progress: 0.04,
    };
    pub const ASKED: Self = Self {
        is_asked: true,
        traffic: 0.05,
        other_traffic: 0.05,
        space: 0.08,
        count: 0.03,
        least_count: 1.0,
        aim: 0.02,
        least_progress: 0.015,
    };

    /// For a bin that is being filled or emptied anyway, and should not be left just within the thresholds.
    pub fn closer(self) -> Self {
        let Self { traffic, other_traffic, count, .. } = Self::ASKED;
        Self { traffic, other_traffic, count, ..self }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Measure {
    Of(Resource),
    /// The count of one topic's replicas or leaders.
    Topic(usize),
}

#[derive(Clone, Copy, Debug)]
pub struct Goal {
    pub level: Level,
    pub measure: Measure,
    pub bin: usize,
}

/// A bin's load, in the unit of the measure.
#[derive(Clone, Copy)]
pub struct Standing {
    load: f64,
    /// Negative if the bin has less than its share.
    pub excess: f64,
    pub scale: f64,
}

impl Standing {
    pub fn relative(self) -> f64 {
        self.excess / self.scale
    }
}

impl Goal {
    pub fn standing(self, layout: &Layout) -> Standing {
        let (bins, bin) = (layout.bins(self.level), self.bin);
        let (load, share, scale) = match self.measure {
            Measure::Of(it) => (bins.load(bin, it), bins.share(bin, it), bins.scale(bin, it)),
            Measure::Topic(topic) => {
                let (count, all) = layout.topic_count(self.level, topic, bin);
                (count, all * bins.fraction(bin), (all * bins.fraction(bin)).max(1.0))
            }
        };
        Standing { load, excess: load - share, scale }
    }

    pub fn is_count(self) -> bool {
        matches!(self.measure, Measure::Of(Resource::Count) | Measure::Topic(_))
    }

    pub fn is_due(self, layout: &Layout, tolerance: Tolerance) -> bool {
        let Standing { excess, scale, .. } = self.standing(layout);
        let is_far = match self.measure {
            Measure::Of(Resource::Bytes) => {
                !(-tolerance.other_traffic..=tolerance.traffic).contains(&(excess / scale))
            }
            Measure::Of(Resource::Batches | Resource::Reads) => {
                excess > tolerance.other_traffic * scale
            }
            Measure::Of(Resource::Peak) => false,
            Measure::Of(Resource::Space) => excess.abs() > tolerance.space * scale,
            Measure::Of(Resource::Count) | Measure::Topic(_) => {
                excess.abs() >= whole(tolerance.least_count).max(tolerance.count * scale)
            }
        };
        is_far && layout.is_open(self.level, self.bin)
    }

    /// Whether the bin has come near enough to its share from where it `began`, or has passed it.
    pub fn is_met(self, layout: &Layout, tolerance: Tolerance, began: Standing) -> bool {
        let least = if self.is_count() { whole(1.0) } else { 0.0 };
        self.standing(layout).excess * began.excess.signum()
            < least.max(tolerance.aim * began.scale)
    }

    /// Loads drift, and with them what the other resources allow. So only an overload of bytes is worth a
    /// small improvement.
    pub fn has_progressed(self, layout: &Layout, tolerance: Tolerance, began: Standing) -> bool {
        let half = (began.excess.abs() / 2.0).min(began.scale / 4.0);
        let takes_little = tolerance.is_asked || self.overload(began) > 0.0;
        let least = if takes_little { 0.0 } else { half };
        began.excess.abs() - self.standing(layout).excess.abs()
            >= least.max(tolerance.least_progress * began.scale.max(began.load))
    }

    /// The fraction of its share by which the bin has too many bytes, if that is the goal's measure.
    pub fn overload(self, standing: Standing) -> f64 {
        if self.measure == Measure::Of(Resource::Bytes) { standing.relative() } else { 0.0 }
    }
}

/// A share is a product of fractions, and may be just off the whole number that it stands for.
fn whole(count: f64) -> f64 {
    count - 1e-6
}
