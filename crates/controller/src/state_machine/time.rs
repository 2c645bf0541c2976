//! Tells brokers the cluster time and the date, and operators what is wrong with the clocks.
//!
//! The cluster time is kept in [`crate::timekeeper`], and the date found in [`crate::wall_clocks`].

use hawser_model::{NodeId, Now};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{ClockStatus, Plan};
use hawser_protocol::peer::control::{ClockReading, TimeReply, Uptime};

use super::confirmed_times::ConfirmedTimes;
use super::outcome::{Outcome, reject, remark};
use super::pending::PendingImage;
use super::reporter::EventText;
use crate::notes::Note;
use crate::timekeeper::{SteadyTime, Timekeeper};
use crate::wall_clocks::WallClocks;

pub struct Clocks {
    id: NodeId,
    now: Now,
    timekeeper: Timekeeper,
    wall_clocks: WallClocks,
    /// The clock status that was last written to the event log.
    reported_clocks: ClockStatus,
}

impl Clocks {
    pub fn new(id: NodeId, inherited: SteadyTime, now: Now) -> Self {
        let (timekeeper, (wall_clocks, reported_clocks)) =
            (Timekeeper::new(inherited, now), Default::default());
        Self { id, now, timekeeper, wall_clocks, reported_clocks }
    }

    pub fn found_cluster(&mut self) {
        self.timekeeper.found_cluster();
    }

    pub fn status(&self) -> ClockStatus {
        let leap_ms = self.timekeeper.outage().map(|outage| outage.length.as_millis() as i64);
        ClockStatus { wrong_clocks: self.wall_clocks.wrong().to_vec(), leap_ms }
    }

    pub fn inherited_confirmations(&self) -> ConfirmedTimes {
        let SteadyTime { time, confirmed, .. } = self.timekeeper.current();
        ConfirmedTimes::new(time, confirmed)
    }

    pub fn read_clocks(&mut self, pending: &mut PendingImage, now: Now) {
        self.now = now;
        if !self.timekeeper.advance(now) {
            self.wall_clocks = WallClocks::default();
        }
        pending.confirmed_times_mut().now = self.timekeeper.current().time;
        self.review_clocks(pending);
    }

    /// `committed` is the last note of the time that is committed.
    pub fn tell_time(
        &mut self,
        pending: &PendingImage,
        committed: SteadyTime,
        broker: NodeId,
        asked: ClockReading,
    ) -> Option<TimeReply> {
        self.wall_clocks.hear(broker, asked, self.now.instant);
        self.timekeeper.allow_for(asked.suspension, pending.cluster().feature_level());
        self.review_clocks(pending);

        let wall = self.wall_clocks.agreed(self.now.instant);
        let uptime = Uptime { wall, ..self.timekeeper.uptime(committed)? };
        Some(TimeReply { asked, uptime })
    }

    fn review_clocks(&mut self, pending: &PendingImage) {
        let registered = pending.cluster().brokers().map(|broker| broker.id);
        self.wall_clocks.review(self.id, self.now, registered);
        if let Some((_, median)) = self.wall_clocks.agreed(self.now.instant) {
            self.timekeeper.date(median);
        }
    }

    /// Writes the cluster time to the log if that is due, and reports any change in the clock status.
    pub fn note_time(&mut self, pending: &mut PendingImage, committed: SteadyTime) {
        let last = pending.notes().steady_time();
        // One at a time, or they would pile up on a slow disk.
        if let Some(next) = self.timekeeper.next_note(last).filter(|_| last == committed) {
            let confirmed = pending.confirmed_times().earliest(pending.cluster(), pending.index());
            pending.note(Note::Time(next.with_confirmed(confirmed)));
        }
        let status = self.status();
        if !is_same_trouble(&status, &self.reported_clocks) {
            pending.log_event(EventText::clocks(&status));
            self.reported_clocks = status;
        }
    }

    pub fn trust_clocks(&mut self, dry_run: bool) -> Outcome<Plan> {
        let Some(outage) = self.timekeeper.outage() else {
            let why = "the nodes' clocks show no outage of over a minute within the last day";
            return reject(ErrorCode::InvalidRequest, why);
        };
        if !dry_run {
            self.timekeeper.confirm(outage);
        }
        Ok(remark(format!(
            "whatever was written before the outage becomes {} s older, and is deleted if it has \
             then expired",
            outage.length.as_secs()
        )))
    }
}

fn is_same_trouble(a: &ClockStatus, b: &ClockStatus) -> bool {
    let nodes = |it: &ClockStatus| it.wrong_clocks.iter().map(|it| it.node).collect::<Vec<_>>();
    nodes(a) == nodes(b) && a.leap_ms.is_some() == b.leap_ms.is_some()
}
