//! Tells brokers the cluster time, and operators what is wrong with the clocks.
//!
//! The time itself is worked out in [`crate::timekeeper`].

use hawser_model::{Instant, NodeId, Now};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{ClockStatus, Plan};
use hawser_protocol::peer::control::{ClockReading, TimeReply};

use super::{EventText, Outcome, StateMachine, reject};
use crate::notes::Note;

impl StateMachine {
    /// Begins a step. `awake` leaves out the time for which the controller was paused.
    pub fn read_clocks(&mut self, now: Now, awake: Instant) {
        self.timekeeper.advance(now, awake);
        self.review_clocks();
    }

    pub fn tell_time(&mut self, broker: NodeId, reading: ClockReading) -> TimeReply {
        self.timekeeper.hear(broker, reading);
        self.review_clocks();
        self.timekeeper.reply(reading)
    }

    fn review_clocks(&mut self) {
        self.timekeeper.review(self.pending.cluster().brokers().map(|broker| broker.id));
    }

    /// Writes the steady time to the log for the next controller, and reports any change in the
    /// clock status.
    pub(super) fn note_time(&mut self, now: Instant) {
        let steady = self.timekeeper.steady_time();
        let has_changed = steady.has_more_agreeing_clocks_than(self.pending.notes().steady_time());
        if self.time_noting.is_due(now) || has_changed {
            self.pending.note(Note::Time(steady));
        }
        let status = self.timekeeper.status();
        if !is_same_trouble(&status, &self.reported_clocks) {
            self.log_event(EventText::clocks(&status));
            self.reported_clocks = status;
        }
    }

    pub(super) fn trust_clocks(&mut self, dry_run: bool) -> Outcome<Plan> {
        let Some(leap_ms) = self.timekeeper.status().leap_ms else {
            let why = "no majority of the nodes' clocks differs from the cluster time";
            return reject(ErrorCode::InvalidRequest, why);
        };
        if !dry_run {
            self.timekeeper.trust_clocks();
            self.pending.note(Note::Time(self.timekeeper.steady_time()));
        }
        let remark = format!(
            "the cluster time moves by {} s; whatever has expired by the new time is deleted",
            leap_ms / 1000
        );
        Ok(Plan { remarks: vec![remark], ..Plan::default() })
    }
}

fn is_same_trouble(a: &ClockStatus, b: &ClockStatus) -> bool {
    let nodes = |it: &ClockStatus| it.wrong_clocks.iter().map(|it| it.node).collect::<Vec<_>>();
    nodes(a) == nodes(b) && a.leap_ms.is_some() == b.leap_ms.is_some()
}
