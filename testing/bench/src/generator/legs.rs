//! What events waited for, by how long they waited in all.
//!
//! # Invariant
//!
//! An event's legs add up to its wait.

use serde::{Deserialize, Serialize};

use super::Micros;

/// Waits that differ by less than this share of a doubling may fall in one band.
const BANDS_PER_DOUBLING: u32 = 16;

/// The moments in the life of an acknowledged batch.
#[derive(Clone, Copy, Debug)]
pub struct Trip {
    /// Its oldest event had lingered enough.
    pub lingered: Micros,
    /// Its producer had room in flight, and no failure to wait out.
    pub had_room: Micros,
    pub left: Micros,
    pub answered: Micros,
    pub is_of_busy_producer: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Legs(Vec<Band>);

/// Sums over events that waited about equally long.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Band {
    events: u64,
    of_busy_producers: u64,
    legs: [Micros; 4],
}

/// Means over some events, in ms.
#[derive(Clone, Copy, Debug)]
pub struct MeanLegs {
    pub linger: f64,
    /// Behind five requests in flight, or for a retry.
    pub held: f64,
    /// The generator could have sent it, and had not got round to that.
    pub late: f64,
    /// From the socket until the generator had read the answer.
    pub in_flight: f64,
    pub share_of_busy_producers: f64,
}

impl Legs {
    pub fn note(&mut self, due: Micros, trip: &Trip) {
        let left = trip.left.clamp(due, trip.answered);
        let lingered = trip.lingered.clamp(due, left);
        let had_room = trip.had_room.clamp(lingered, left);
        let legs = [lingered - due, had_room - lingered, left - had_room, trip.answered - left];
        let band = Band { events: 1, of_busy_producers: trip.is_of_busy_producer.into(), legs };
        self.band(band_of(trip.answered - due)).add(&band);
    }

    pub fn add(&mut self, other: &Self) {
        other.0.iter().enumerate().for_each(|(at, band)| self.band(at).add(band));
    }

    /// Of the events whose waits lie between two quantiles.
    pub fn between(&self, low: f64, high: f64) -> MeanLegs {
        let all = self.0.iter().map(|it| it.events).sum::<u64>() as f64;
        let (mut before, mut legs, mut busy) = (0.0, [0.0; 4], 0.0);
        for band in self.0.iter().filter(|it| it.events > 0) {
            let events = band.events as f64;
            let within = ((before + events).min(high * all) - before.max(low * all)).max(0.0);
            let weight = within / events / ((high - low) * all);
            legs.iter_mut().zip(band.legs).for_each(|(ms, us)| *ms += weight * us as f64 / 1e3);
            busy += weight * band.of_busy_producers as f64;
            before += events;
        }
        let [linger, held, late, in_flight] = legs;
        MeanLegs { linger, held, late, in_flight, share_of_busy_producers: busy }
    }

    fn band(&mut self, at: usize) -> &mut Band {
        self.0.resize(self.0.len().max(at + 1), Band::default());
        &mut self.0[at]
    }
}

impl Band {
    fn add(&mut self, other: &Self) {
        self.events += other.events;
        self.of_busy_producers += other.of_busy_producers;
        self.legs.iter_mut().zip(other.legs).for_each(|(ours, theirs)| *ours += theirs);
    }
}

fn band_of(wait: Micros) -> usize {
    let shift = (wait | 1).ilog2().saturating_sub(BANDS_PER_DOUBLING.ilog2());
    (shift * BANDS_PER_DOUBLING) as usize + (wait >> shift) as usize
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn the_legs_add_up_to_the_wait_in_whatever_order_the_moments_come() {
        for seed in 0..200 {
            let (mut dice, mut legs) = (SmallRng::seed_from_u64(seed), Legs::default());
            let [due, lingered, had_room, left] = [(); 4].map(|()| dice.random_range(0..9000));
            let trip = Trip { lingered, had_room, left, answered: 9000, is_of_busy_producer: true };
            legs.note(due, &trip);
            let MeanLegs { linger, held, late, in_flight, .. } = legs.between(0.0, 1.0);
            let sum_us = (linger + held + late + in_flight) * 1e3;
            assert_eq!(sum_us.round() as Micros, 9000 - due, "seed {seed}");
        }
    }

    #[test]
    fn the_slowest_are_told_apart_from_the_typical() {
        let (mut legs, mut others) = (Legs::default(), Legs::default());
        let usual = Trip {
            lingered: 5000,
            had_room: 0,
            left: 6000,
            answered: 8000,
            is_of_busy_producer: false,
        };
        let (had_room, left, answered) = (45_000, 46_000, 50_000);
        (0..99).for_each(|_| legs.note(0, &usual));
        others.note(0, &Trip { had_room, left, answered, is_of_busy_producer: true, ..usual });
        legs.add(&others);
        let rounded = |it: MeanLegs| {
            [it.linger, it.held, it.late, it.in_flight, it.share_of_busy_producers].map(f64::round)
        };
        assert_eq!(rounded(legs.between(0.4, 0.6)), [5.0, 0.0, 1.0, 2.0, 0.0]);
        assert_eq!(rounded(legs.between(0.99, 1.0)), [5.0, 40.0, 1.0, 4.0, 1.0]);
        assert!((1..100_000).all(|it| (0..=1).contains(&(band_of(it) - band_of(it - 1)))));
    }
}
