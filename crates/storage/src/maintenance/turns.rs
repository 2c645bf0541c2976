//! Chooses which of the background tasks that have work goes next.
//!
//! # Invariant
//!
//! The tasks whose class may go take turns, so none starves another, however much work it has. The one
//! exception is a task for which writes have stopped, which therefore gets no new work.

use hawser_model::Instant;

use crate::pacer::{Class, Pacer};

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
    queue: Vec<Task>,
}

impl<Task: Copy + PartialEq> Turns<Task> {
    pub fn new(tasks: impl IntoIterator<Item = Task>) -> Self {
        Self { queue: Vec::from_iter(tasks) }
    }

    /// `need` gives `None` for a task that has no work. The error says when one that has may go.
    pub fn choose(
        &self,
        need: impl Fn(Task) -> Option<(Class, Pacing)>,
        pacer: &Pacer,
        now: Instant,
    ) -> Result<(Task, Class, Pacing), Option<Instant>> {
        let ready = self.queue.iter().filter_map(|&task| {
            let (class, pacing) = need(task)?;
            let turn = if pacing == Pacing::Paced { pacer.turn_of(class, now) } else { now };
            Some((
                (turn, pacing != Pacing::Urgent, class == Class::Optional),
                (task, class, pacing),
            ))
        });
        match ready.min_by_key(|it| it.0) {
            Some(((turn, ..), chosen)) if turn <= now => Ok(chosen),
            held => Err(held.map(|((turn, ..), _)| turn)),
        }
    }

    /// Sends the task to the back of the queue.
    pub fn note_turn(&mut self, task: Task) {
        self.queue.sort_by_key(|&other| other == task);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::Options;
    use crate::pacer::{Cost, Device, Direction};

    /// The bytes that each task gets in a second, while live writes want all of the device.
    fn least_rates<const N: usize>(needs: [(Class, Pacing); N], options: &Options) -> [u64; N] {
        const COMMIT: Duration = Duration::from_millis(10);
        let (mut pacer, mut turns) = (Pacer::on(Device::default()), Turns::new(0..N));
        let mut written = [0; N];
        for step in 0..11_000 {
            let now = Instant::default() + COMMIT / 10 * step;
            if step % 10 == 0 {
                pacer.note_commit(now, COMMIT, 4 << 20, 100);
            }
            let chosen = turns.choose(|task| Some(needs[task]), &pacer, now);
            let Some((task, class, pacing)) = chosen.ok().filter(|_| step >= 1000) else {
                continue;
            };
            let piece_bytes = pacer.piece_bytes(Direction::In, options.piece_bytes(), now);
            let cost = Cost::of_write(options.fill_piece_bytes(piece_bytes));
            turns.note_turn(task);
            if pacing == Pacing::Paced {
                pacer.begin(class, now);
            }
            pacer.charge(class, cost, now);
            written[task] += cost.written_bytes;
        }
        written.map(|it| it / 10)
    }

    #[test]
    fn the_least_rate_of_a_repair_does_not_depend_on_the_size_of_journal_files() {
        for journal_file_bytes in [2 << 20, 64 << 20] {
            let options = Options { journal_file_bytes, ..Options::default() };
            let [rate] = least_rates([(Class::Repair, Pacing::Paced)], &options);
            assert!((13_000_000..17_000_000).contains(&rate), "{rate} bytes/s");
        }
    }

    #[test]
    fn late_checkpoints_without_end_leave_every_other_needed_task_its_share() {
        let [late, upkeep] = [Pacing::Unpaced, Pacing::Paced].map(|it| (Class::Upkeep, it));
        let needs = [late, upkeep, upkeep, (Class::Repair, Pacing::Paced)];
        let [_, first, second, repair] = least_rates(needs, &Options::default());
        assert!(first.min(second) > 7_000_000 && repair > 13_000_000, "{first} {second} {repair}");
    }
}
