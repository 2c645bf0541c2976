//! What a leader notes of its log from time to time, so that its next object can say until when it is complete.
//!
//! # Invariant
//!
//! A note's time is one that the controller has confirmed, and so errs early. To drop a note only leaves more in doubt.

use hawser_model::{Offset, Timestamp};
use hawser_tiering::Note;

use crate::replicas::Hosted;
use crate::view::View;

const MOST_NOTES: usize = 12;
/// An upload mostly ends just short of the log's end, where these are.
const NEWEST_KEPT: usize = 5;

/// Ascending.
#[derive(Default)]
pub struct Notes(Vec<Note>);

/// The controller sends a change of leader before it tells a later time. So this broker still led at that time, or had
/// yet to take over all that was committed.
pub fn now(view: &View, hosted: &Hosted) -> Option<Note> {
    let (log, at) = (&hosted.replica.log, view.clock.cluster_now().earliest);
    let end = Some(log.transactional_end()).filter(|&it| it > log.earliest()).unwrap_or_default();
    hosted.replica.leader()?.knows_high_watermark(log).then_some(Note { end, at })
}

impl Notes {
    pub fn add(&mut self, new: Note) {
        self.0.retain(|it| it.end < new.end && it.at < new.at);
        self.0.push(new);
        if self.0.len() > MOST_NOTES {
            let gap = |place: &usize| self.0[place + 1].at - self.0[place - 1].at;
            let densest = (1..self.0.len() - NEWEST_KEPT).min_by_key(gap);
            self.0.remove(densest.expect("there are older ones"));
        }
    }

    /// The last from before the log had any transaction.
    pub fn last_without_transactions(&self) -> Option<Note> {
        self.0.first().copied().filter(|it| it.end == Offset::ZERO)
    }

    /// See [`hawser_tiering::Write::notes`].
    pub fn for_write(&self) -> Vec<Note> {
        [&[Note { end: Offset::ZERO, at: Timestamp::MIN }], &self.0[..]].concat()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_notes_stay_few_and_spread_over_the_log_and_keep_the_newest() {
        let mut notes = Notes::default();
        for step in 1..=1000 {
            notes.add(Note { end: Offset::new(step), at: Timestamp::new(500 * step as i64) });
        }
        let ends = Vec::from_iter(notes.0.iter().map(|it| it.end.get()));
        assert!(
            ends.len() == MOST_NOTES && ends.ends_with(&[996, 997, 998, 999, 1000]),
            "{ends:?}"
        );
        assert!(ends.windows(2).all(|it| it[1] - it[0] < 400), "{ends:?}");
    }
}
