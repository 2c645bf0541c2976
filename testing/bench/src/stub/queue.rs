//! What a stub has handed to its followers and its folders, and the answers that wait for them.
//!
//! # Invariant
//!
//! An answer leaves only once every load that holds one of its batches is done, and after the
//! earlier answers of its connection.

use std::collections::VecDeque;

use bytes::BytesMut;

/// The bytes for one follower or folder. They leave in numbered loads, which are done in order.
#[derive(Clone, Default)]
pub struct Queue {
    unsent: Vec<u8>,
    sent: u64,
    done: u64,
}

/// The index of a queue, and the number of one of its loads.
pub type Need = (usize, u64);

/// One connection's.
#[derive(Default)]
pub struct Answers(VecDeque<(Vec<Need>, BytesMut)>);

impl Queue {
    /// Returns the number of the load that the bytes will go in.
    pub fn push(&mut self, bytes: &[u8]) -> u64 {
        self.unsent.extend_from_slice(bytes);
        self.sent + 1
    }

    pub fn is_empty(&self) -> bool {
        self.unsent.is_empty()
    }

    pub fn take(&mut self) -> Option<Vec<u8>> {
        let load = Some(std::mem::take(&mut self.unsent)).filter(|it| !it.is_empty())?;
        self.sent += 1;
        Some(load)
    }

    pub fn note_done(&mut self, loads: u64) {
        self.done += loads;
        assert!(self.done <= self.sent, "a load is done that was never sent");
    }
}

impl Answers {
    pub fn push(&mut self, needs: Vec<Need>, frame: BytesMut) {
        self.0.push_back((needs, frame));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes the frames that may leave now.
    pub fn release(&mut self, queues: &[Queue]) -> BytesMut {
        let is_met = |&(queue, load): &Need| load <= queues[queue].done;
        let mut frames = BytesMut::new();
        while let Some((_, frame)) = self.0.pop_front_if(|(needs, _)| needs.iter().all(is_met)) {
            frames.unsplit(frame);
        }
        frames
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn answers_leave_in_order_and_as_soon_as_all_three_copies_are_done() {
        for seed in 0..200 {
            let mut dice = SmallRng::seed_from_u64(seed);
            let (mut queues, mut answers) = (vec![Queue::default(); 5], Answers::default());
            let mut under_way = vec![VecDeque::new(); queues.len()];
            let (mut copies_by_batch, mut answered) = (Vec::new(), Vec::new());
            for _ in 0..250 {
                let at = dice.random_range(0..queues.len());
                match dice.random_range(0..8) {
                    0 => {
                        let batch = [copies_by_batch.len() as u8];
                        copies_by_batch.push(0);
                        let needs = (at..at + 3).map(|it| (it % 5, queues[it % 5].push(&batch)));
                        answers.push(needs.collect(), batch[..].into());
                    }
                    1..4 => under_way[at].extend(queues[at].take()),
                    _ => {
                        let Some(load) = under_way[at].pop_front() else { continue };
                        load.into_iter().for_each(|it| copies_by_batch[usize::from(it)] += 1);
                        queues[at].note_done(1);
                    }
                }
                answered.extend(answers.release(&queues));
                let whole = copies_by_batch.iter().take_while(|&&it| it == 3).count() as u8;
                assert_eq!(answered, Vec::from_iter(0..whole), "seed {seed}");
            }
        }
    }
}
