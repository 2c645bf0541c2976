//! Chooses which of the background tasks that have work goes next.
//!
//! # Invariant
//!
//! Each task that is needed has a [`Share`] of the device, to which only its own jobs are charged.
//! The tasks that may go take turns, so none starves another, however much work it has. The one
//! exception is a task for which writes have stopped, which therefore gets no new work.

use hawser_model::Instant;

use crate::pacer::{Class, Pacer, Share, Urgency};

/// Which tasks the pacer does not hold back.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pacing {
    Paced,
    Unpaced,
    /// Unpaced, and ahead of the others, since writes are waiting for it.
    Urgent,
}

pub struct Turns<Task> {
    /// The task that has waited longest comes first.
    queue: Vec<(Task, Share)>,
}

impl<Task: Copy + PartialEq> Turns<Task> {
    pub fn new(tasks: impl IntoIterator<Item = Task>) -> Self {
        Self { queue: tasks.into_iter().map(|task| (task, Share::default())).collect() }
    }

    /// `need` gives `None` for a task that has no work. The error says when one that has may go.
    pub fn choose(
        &self,
        need: impl Fn(Task) -> Option<(Urgency, Pacing)>,
        pacer: &Pacer,
        now: Instant,
    ) -> Result<(Task, Urgency), Option<Instant>> {
        let ready = self.queue.iter().filter_map(|(task, share)| {
            let (urgency, pacing) = need(*task)?;
            let turn = pacer.turn_of(urgency, share, now).max(now);
            let turn = if pacing == Pacing::Paced { turn } else { now };
            Some((
                (turn, pacing != Pacing::Urgent, urgency.class() == Class::Optional),
                *task,
                urgency,
            ))
        });
        match ready.min_by_key(|it| it.0) {
            Some(((turn, ..), task, urgency)) if turn <= now => Ok((task, urgency)),
            held => Err(held.map(|((turn, ..), ..)| turn)),
        }
    }

    /// Sends the task to the back of the queue.
    pub fn note_turn(&mut self, task: Task) {
        self.queue.sort_by_key(|(other, _)| *other == task);
    }

    /// The share of the task that had the last turn.
    pub fn last_share(&mut self) -> &mut Share {
        &mut self.queue.last_mut().expect("there are tasks").1
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::Options;
    use crate::pacer::{Cost, Direction};

    /// The bytes that a lone task writes in a second, on a disk that seems to have nothing to spare.
    fn least_rate_with(options: &Options) -> u64 {
        let mut now = Instant::default();
        let (pacer, mut turns) = (Pacer::saturated(now), Turns::new([()]));
        let (end, mut written) = (now + Duration::from_secs(10), 0);
        while now < end {
            if let Err(turn) =
                turns.choose(|()| Some((Urgency::Needed, Pacing::Paced)), &pacer, now)
            {
                now = turn.unwrap();
                continue;
            }
            let cost = Cost::of_write(options.fill_piece_bytes(pacer.piece_bytes(
                Direction::In,
                options.piece_bytes(),
                now,
            )));
            pacer.charge(Class::Bulk, cost, now);
            turns.last_share().charge(cost, now);
            written += cost.written_bytes;
        }
        written / 10
    }

    #[test]
    fn the_least_rate_of_a_repair_does_not_depend_on_the_size_of_journal_files() {
        let usual = least_rate_with(&Options::default());
        assert!(usual > 13_000_000, "{usual}");
        let rate = least_rate_with(&Options { journal_file_bytes: 2 << 20, ..Options::default() });
        assert!(rate > usual / 2, "with small journal files a repair crawls: {rate} bytes/s");
    }

    #[test]
    fn late_checkpoints_without_end_leave_every_other_needed_task_its_share() {
        let mut now = Instant::default();
        let (pacer, mut turns) = (Pacer::saturated(now), Turns::new([0, 1, 2]));
        let need =
            |task: usize| Some((Urgency::Needed, [Pacing::Unpaced, Pacing::Paced][task.min(1)]));
        let mut megabytes = [0; 3];
        for _ in 0..1000 {
            let (task, _) = turns.choose(need, &pacer, now).unwrap();
            let cost = Cost::of_read(1_000_000);
            turns.note_turn(task);
            pacer.charge(Class::Bulk, cost, now);
            turns.last_share().charge(cost, now);
            megabytes[task] += 1;
            now = now + Duration::from_millis(10);
        }
        assert!(megabytes.iter().all(|&in_ten_seconds| in_ten_seconds >= 120), "{megabytes:?}");
    }
}
