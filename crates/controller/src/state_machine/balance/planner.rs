//! Plans how to even out a [`Layout`]. It knows nothing else, and works in slices of bounded length.
//!
//! It takes the bins that are far from their shares, worst first, and pairs each with those that are
//! furthest off the other way. Leaders go first, since a change of leader copies nothing, and again last,
//! since they can be only where the replicas are. Each peer costs a broker messages for good, so a bin gets
//! steps that add peers only if it is still far from its share after all others.
//!
//! # Invariant
//!
//! Every step, or exchange of two, lowers the unevenness of its level, and no step for leaders raises
//! that of the replicas. So while the loads stay as they are, plans come to an end.

use hawser_model::Set;

use super::bins::Level::{self, Brokers, Disks, Leaders};
use super::bins::Resource::{self, Batches, Bytes, Count, Reads, Space};
use super::goal::{Goal, Measure, Standing, Tolerance};
use super::layout::{Layout, Step};
use super::offers::{Choice, Offer, offers, ranked};

/// A later goal can disturb an earlier one, so all are gone through this often.
const ROUNDS: usize = 3;
/// A plan stops here, and the rest is left to the next.
const MOST_STEPS: usize = 30_000;
/// The work on one measure at one level ends when this much of it has led to no step. Racks, peers or
/// pins may leave thousands of goals out of reach.
const MOST_WASTE_PER_SWEEP: u64 = 15_000_000;
/// A goal is given up after this much work in a row without a step.
const MOST_IDLE_WORK: u64 = 6_000_000;
/// A disk is paired with those of its own broker, and with so many others.
const OTHER_DISKS: usize = 32;
/// A pairing goes on until the partner has come to its share, or has changed by this fraction of it.
const PAIRING_SHARE: f64 = 0.02;
/// Exchanges are tried with so many partners in a row, and for so many replicas with each.
const EXCHANGES_TRIED: usize = 6;
/// An exchange moves two loads, which is not worth it for less than this fraction of a share.
const LEAST_EXCHANGED: f64 = 0.005;
/// Where a bin has more replicas or leaders than this, each weighs so little that counts need no exchange.
const MOST_EXCHANGED_COUNT: f64 = 200.0;
/// A bin with this much more than its share of the bytes is relieved by any means.
const GRAVE_OVERLOAD: f64 = 0.13;
/// A smaller gain may be an error of rounding.
const LEAST_GAIN: f64 = 1e-12;
const WORK_PER_STEP: u64 = 100;

pub struct Planner {
    pub layout: Layout,
    tolerance: Tolerance,
    /// What is left to do, last first.
    sweeps: Vec<Sweep>,
    /// The current sweep's, worst last.
    goals: Vec<Goal>,
    job: Option<Job>,
    /// The bins whose counts have been worked on.
    recounted: Set<(Level, usize)>,
    /// What undoes each step so far.
    undo: Vec<Step>,
    /// In units of about 10 ns.
    work: u64,
    wasted_in_sweep: u64,
}

#[derive(Clone, Copy)]
enum Sweep {
    /// Brings the leaders into the preferred rack, from this partition on.
    LeaderRack(usize),
    Over(Level, Measure),
}

/// The work on one goal.
struct Job {
    goal: Goal,
    began: Standing,
    steps_before: usize,
    work_before: u64,
    /// The bins that have not yet failed to help.
    partners: Vec<usize>,
    /// How many have failed in a row, and the work that was done before them.
    failures: (usize, u64),
}

impl Planner {
    pub fn new(layout: Layout, tolerance: Tolerance) -> Self {
        let over = |level, resources: &'static [Resource]| {
            resources.iter().map(move |&it| Sweep::Over(level, Measure::Of(it)))
        };
        let topics = |level| Sweep::Over(level, Measure::Topic(0));
        let mut sweeps = vec![Sweep::LeaderRack(0)];
        sweeps.extend(over(Leaders, &[Bytes]));
        for _ in 0..ROUNDS {
            // Making up a broker's count spreads the topics too, and leaves little for the many goals of those.
            sweeps.extend(
                over(Brokers, &[Count]).chain([topics(Brokers)]).chain(over(Disks, &[Count])),
            );
            // What evens out the disks mostly does so for their brokers too, but not the reverse.
            sweeps.extend(over(Disks, &[Bytes]).chain(over(Brokers, &[Bytes, Batches, Reads])));
            sweeps.extend(over(Disks, &[Space]).chain(over(Brokers, &[Space])));
        }
        sweeps.push(Sweep::LeaderRack(0));
        for _ in 0..ROUNDS {
            sweeps.extend(over(Leaders, &[Count]).chain([topics(Leaders)]));
            sweeps.extend(over(Leaders, &[Batches, Bytes]));
        }
        sweeps.reverse();
        let (goals, recounted, undo) = Default::default();
        Self {
            layout,
            tolerance,
            sweeps,
            goals,
            job: None,
            recounted,
            undo,
            work: 0,
            wasted_in_sweep: 0,
        }
    }

    /// Does about this much more work. True once the plan is made.
    pub fn advance(&mut self, work: u64) -> bool {
        let end = self.work.saturating_add(work);
        while self.work < end {
            if let Some(job) = self.job.take() {
                self.job = self.pursue(job);
            } else if let Some(goal) = self.goals.pop() {
                self.job = self.begin(goal);
            } else if let Some(sweep) = self.sweeps.pop() {
                self.sweep(sweep);
            } else {
                return true;
            }
        }
        false
    }

    pub fn work(&self) -> u64 {
        self.work
    }

    pub fn is_cut_short(&self) -> bool {
        self.undo.len() >= MOST_STEPS
    }

    fn sweep(&mut self, sweep: Sweep) {
        let (level, measure) = match sweep {
            Sweep::LeaderRack(partition) => return self.lead_from_preferred_rack(partition),
            Sweep::Over(level, measure) => (level, measure),
        };
        if matches!(measure, Measure::Of(_) | Measure::Topic(0)) {
            self.wasted_in_sweep = 0;
        }
        let layout = &self.layout;
        let mut bins = Vec::new();
        match measure {
            _ if self.must_stop() => {}
            // Reads follow the leaders, so replicas move for them only where no change of leader will do.
            Measure::Of(Reads) if !self.has_overloaded_leader() => {}
            Measure::Of(_) => bins.extend(0..layout.bins(level).count()),
            Measure::Topic(topic) => {
                let Some(known) = layout.topics.get(topic) else { return };
                self.sweeps.push(Sweep::Over(level, Measure::Topic(topic + 1)));
                if known.partitions > 1 && 4 * known.replicas.len() >= layout.brokers.len() {
                    bins.extend(0..layout.brokers.len());
                } else if known.partitions > 1 {
                    bins.extend(known.replicas.clone().map(|it| layout.broker_of(it)));
                }
            }
        }
        self.work += 10 * (1 + bins.len() as u64);
        let goals = bins.into_iter().map(|bin| Goal { level, measure, bin });
        self.goals = goals.filter(|&it| self.is_due(it)).collect();
        let distance = |it: &Goal| it.standing(layout).relative().abs();
        self.goals.sort_by(|a, b| distance(a).total_cmp(&distance(b)));
    }

    fn is_due(&self, goal: Goal) -> bool {
        let is_recounted = self.recounted.contains(&(goal.level, goal.bin));
        goal.is_due(
            &self.layout,
            if is_recounted { self.tolerance.closer() } else { self.tolerance },
        )
    }

    fn must_stop(&self) -> bool {
        self.is_cut_short() || self.wasted_in_sweep > MOST_WASTE_PER_SWEEP
    }

    fn has_overloaded_leader(&self) -> bool {
        let goal = |bin| Goal { level: Leaders, measure: Measure::Of(Bytes), bin };
        (0..self.layout.brokers.len())
            .map(goal)
            .any(|it| self.is_due(it) && it.standing(&self.layout).excess > 0.0)
    }

    fn lead_from_preferred_rack(&mut self, index: usize) {
        let layout = &self.layout;
        if index == 0 && !layout.brokers.iter().any(|it| it.is_in_leader_rack) {
            return;
        }
        let Some(partition) = layout.partitions.get(index) else { return };
        self.sweeps.push(Sweep::LeaderRack(index + 1));
        self.work += 4;
        let is_there = |&it: &usize| layout.brokers[layout.broker_of(it)].is_in_leader_rack;
        let steps =
            partition.replicas.clone().filter(is_there).map(|replica| Step::Lead { replica });
        if !is_there(&partition.leader)
            && let Some(step) = steps.into_iter().find(|&it| layout.allows(it))
        {
            self.work += WORK_PER_STEP;
            self.layout.take(step);
        }
    }

    fn begin(&mut self, goal: Goal) -> Option<Job> {
        let (layout, work_before) = (&self.layout, self.work);
        if self.must_stop() || !self.is_due(goal) {
            return None;
        }
        let began = goal.standing(layout);
        self.layout.keeps_peers = layout.peer_limit.is_some() && goal.level != Leaders;
        let partners = self.partners(goal, began);
        Some(Job {
            goal,
            began,
            steps_before: self.undo.len(),
            work_before,
            partners,
            failures: (0, self.work),
        })
    }

    fn partners(&mut self, goal: Goal, began: Standing) -> Vec<usize> {
        let (layout, Goal { level, bin, .. }) = (&self.layout, goal);
        let mut partners: Vec<_> = match level {
            Leaders => layout.brokers[bin].peers.keys().copied().collect(),
            Brokers | Disks => (0..layout.bins(level).count()).collect(),
        };
        self.work += 10 * partners.len() as u64;
        partners.retain(|&it| it != bin && layout.is_open(level, it));
        let most =
            layout.brokers[layout.disks[layout.disks_of(level, bin).start].broker].disks.len()
                + OTHER_DISKS;
        if level == Disks && partners.len() > most {
            let is_own = |it: usize| layout.disks[it].broker == layout.disks[bin].broker;
            let rank = |it| if is_own(it) { f64::MAX } else { promise(layout, goal, began, it) };
            let mut ranked = Vec::from_iter(partners.iter().map(|&it| (rank(it), it)));
            ranked.select_nth_unstable_by(most, |a, b| b.0.total_cmp(&a.0));
            partners = ranked[..most].iter().map(|it| it.1).collect();
        }
        partners
    }

    /// Pairs the job's bin with one partner. Returns the job unless it is over.
    fn pursue(&mut self, mut job: Job) -> Option<Job> {
        let Job { goal, began, .. } = job;
        let promises = job.partners.iter().map(|&it| promise(&self.layout, goal, began, it));
        let best = promises.enumerate().max_by(|a, b| a.1.total_cmp(&b.1));
        self.work += 8 * job.partners.len() as u64;
        let is_met = goal.is_met(&self.layout, self.tolerance, began);
        let goes_on = !is_met && !self.must_stop() && self.work - job.failures.1 < MOST_IDLE_WORK;
        let Some((position, _)) = best.filter(|&(_, promise)| goes_on && promise > 0.0) else {
            if self.layout.keeps_peers && self.is_due(goal) && !is_met {
                self.layout.keeps_peers = false;
                let partners = self.partners(goal, began);
                return Some(Job { partners, failures: (0, self.work), ..job });
            }
            if !goal.has_progressed(&self.layout, self.tolerance, began) {
                self.take_back(job.steps_before);
                job.failures.1 = job.work_before;
            } else if goal.is_count() {
                self.recounted.insert((goal.level, goal.bin));
            }
            self.wasted_in_sweep += self.work - job.failures.1;
            return None;
        };
        let (partner, before) = (job.partners[position], self.undo.len());
        let pair = if began.excess > 0.0 { [goal.bin, partner] } else { [partner, goal.bin] };
        let choice = self.choice(goal, pair[1]);
        let found = offers(&self.layout, (goal, choice), pair.map(Some), &mut self.work);
        let found = ranked(&self.layout, goal, &found);
        self.take_steps(&job, Goal { bin: partner, ..goal }, &found);
        let is_coarse = !goal.is_count()
            || self.layout.bins(goal.level).share(goal.bin, Count) <= MOST_EXCHANGED_COUNT;
        if self.undo.len() == before && is_coarse && job.failures.0 < EXCHANGES_TRIED {
            let spread = found.iter().step_by(found.len().div_ceil(EXCHANGES_TRIED).max(1));
            _ = spread.into_iter().any(|&first| self.exchange((goal, choice), pair, first));
        }
        if self.undo.len() == before {
            job.partners.swap_remove(position);
            job.failures.0 += usize::from(!found.is_empty());
        } else {
            job.failures = (0, self.work);
        }
        Some(job)
    }

    fn take_steps(&mut self, job: &Job, partner: Goal, offers: &[Offer]) {
        let &Job { goal, began, .. } = job;
        let (at_first, side) = (partner.standing(&self.layout).relative(), began.excess.signum());
        let to = if side > 0.0 { partner.bin } else { goal.bin };
        let choice = self.choice(goal, to);
        for offer in offers {
            self.work += 2 * WORK_PER_STEP;
            let is_gain = |&it: &Step| self.layout.gain(it).total > LEAST_GAIN;
            let Some(step) = offer.step(&self.layout).filter(is_gain) else { continue };
            let (distance, has_new_peers) =
                (goal.standing(&self.layout).excess.abs(), self.layout.count_new_peers(step) > 0);
            self.take(step);
            if goal.standing(&self.layout).excess.abs() >= distance {
                self.take_back(self.undo.len() - 1);
                continue;
            }
            let now = partner.standing(&self.layout).relative();
            let has_had_enough = now * side >= 0.0 && (now - at_first).abs() >= PAIRING_SHARE;
            // With new peers, other offers have become cheaper.
            if has_had_enough
                || has_new_peers
                || self.choice(goal, to) != choice
                || goal.is_met(&self.layout, self.tolerance, began)
            {
                return;
            }
        }
    }

    /// Takes a step that gains nothing by itself, if one in the other direction makes up for it.
    /// A leader may also be passed on to a third broker.
    fn exchange(
        &mut self,
        (goal, choice): (Goal, Choice),
        [from, to]: [usize; 2],
        first: Offer,
    ) -> bool {
        let Some(step) = first.step(&self.layout) else { return false };
        let (before, standing) = (self.undo.len(), goal.standing(&self.layout));
        let gain = self.layout.gain(step).total;
        self.take(step);
        let pairs = match goal.level {
            Leaders => vec![[Some(to), None], [None, Some(from)]],
            Brokers | Disks => vec![[Some(to), Some(from)]],
        };
        let anything = Goal { measure: Measure::Of(Count), ..goal };
        let seconds = pairs
            .into_iter()
            .flat_map(|it| offers(&self.layout, (anything, choice), it, &mut self.work));
        let gains = seconds
            .filter_map(|it| it.step(&self.layout))
            .map(|it| (self.layout.gain(it).total, it));
        let best = gains.max_by(|a, b| a.0.total_cmp(&b.0)).filter(|it| gain + it.0 > LEAST_GAIN);
        best.inspect(|&(_, second)| self.take(second));
        let progress = standing.excess.abs() - goal.standing(&self.layout).excess.abs();
        let is_kept = best.is_some()
            && progress
                >= standing.scale * if goal.is_count() { LEAST_GAIN } else { LEAST_EXCHANGED };
        if !is_kept {
            self.take_back(before);
        }
        is_kept
    }

    /// Unasked, a partition that has been busy is placed by its traffic, and one that is resting was placed
    /// for the hours in which it is busy. Only a new bin, or a grave overload, overrules that.
    fn choice(&self, goal: Goal, to: usize) -> Choice {
        if self.tolerance.is_asked
            || goal.overload(goal.standing(&self.layout)) > GRAVE_OVERLOAD
            || self.layout.bins(goal.level).is_new(to)
        {
            Choice::Any
        } else if goal.is_count() {
            Choice::NeverBusy
        } else {
            Choice::NotResting
        }
    }

    fn take(&mut self, step: Step) {
        self.work += WORK_PER_STEP;
        self.undo.push(self.layout.take(step));
    }

    fn take_back(&mut self, steps_kept: usize) {
        for step in self.undo.split_off(steps_kept).into_iter().rev() {
            self.work += WORK_PER_STEP;
            self.layout.take(step);
        }
    }
}

/// How far a partner is from the goal's bin, in the direction in which it could help.
fn promise(layout: &Layout, goal: Goal, began: Standing, partner: usize) -> f64 {
    let [own, other] =
        [goal.bin, partner].map(|bin| Goal { bin, ..goal }.standing(layout).relative());
    // Of a count, one that goes to a bin with just one fewer gains nothing.
    let least = if goal.is_count() { 1.0 / began.scale } else { 0.0 };
    (own - other) * began.excess.signum() - least * 1.001
}
