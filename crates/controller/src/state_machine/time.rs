//! Tells brokers the cluster time, and operators what is wrong with the clocks.
//!
//! The time itself is worked out in [`crate::timekeeper`].

use hawser_model::{Instant, NodeId, Now};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{ClockStatus, Plan};
use hawser_protocol::peer::control::{ClockReading, TimeReply};

use super::outcome::{Outcome, reject, remark};
use super::pending::PendingImage;
use super::reporter::EventText;
use crate::notes::Note;
use crate::timekeeper::{SteadyTime, Timekeeper};

pub struct Clocks {
    timekeeper: Timekeeper,
    /// The clock status that was last written to the event log.
    reported_clocks: ClockStatus,
}

impl Clocks {
    pub fn new(id: NodeId, inherited: SteadyTime, awake: Instant) -> Self {
        let timekeeper = Timekeeper::new(id, inherited, awake);
        Self { timekeeper, reported_clocks: ClockStatus::default() }
    }

    pub fn status(&self) -> ClockStatus {
        self.timekeeper.status()
    }

    pub fn read_clocks(&mut self, pending: &PendingImage, now: Now, awake: Instant) {
        self.timekeeper.advance(now, awake);
        self.review_clocks(pending);
    }

    pub fn tell_time(
        &mut self,
        pending: &PendingImage,
        broker: NodeId,
        reading: ClockReading,
    ) -> TimeReply {
        self.timekeeper.hear(broker, reading);
        self.review_clocks(pending);
        self.timekeeper.reply(reading)
    }

    fn review_clocks(&mut self, pending: &PendingImage) {
        self.timekeeper.review(pending.cluster().brokers().map(|broker| broker.id));
    }

    /// Writes the steady time to the log for the next controller, and reports any change in the
    /// clock status.
    pub fn note_time(&mut self, pending: &mut PendingImage, is_due: bool) {
        let steady = self.timekeeper.steady_time();
        let has_changed = steady.has_more_agreeing_clocks_than(pending.notes().steady_time());
        if is_due || has_changed {
            pending.note(Note::Time(steady));
        }
        let status = self.timekeeper.status();
        if !is_same_trouble(&status, &self.reported_clocks) {
            pending.log_event(EventText::clocks(&status));
            self.reported_clocks = status;
        }
    }

    pub fn trust_clocks(&mut self, pending: &mut PendingImage, dry_run: bool) -> Outcome<Plan> {
        let Some(leap_ms) = self.timekeeper.status().leap_ms else {
            let why = "no majority of the nodes' clocks differs from the cluster time";
            return reject(ErrorCode::InvalidRequest, why);
        };
        if !dry_run {
            self.timekeeper.trust_clocks();
            pending.note(Note::Time(self.timekeeper.steady_time()));
        }
        Ok(remark(format!(
            "the cluster time moves by {} s; whatever has expired by the new time is deleted",
            leap_ms / 1000
        )))
    }
}

fn is_same_trouble(a: &ClockStatus, b: &ClockStatus) -> bool {
    let nodes = |it: &ClockStatus| it.wrong_clocks.iter().map(|it| it.node).collect::<Vec<_>>();
    nodes(a) == nodes(b) && a.leap_ms.is_some() == b.leap_ms.is_some()
}
