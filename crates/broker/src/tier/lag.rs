//! Adds up how far the uploads of this broker's leaders have come, a few leaders at each tick. On its way it
//! collects the [`Horizon`]s of those that have no transaction left to upload.

use std::time::Duration;

use hawser_model::metadata::Topic;
use hawser_model::{Instant, Offset, ReplicaId};
use hawser_protocol::peer::admin::UploadLag;
use hawser_tiering::{Horizon, Note};

use super::turns::Turns;
use super::uploads::Upload;
use super::{Led, notes};
use crate::clock::Every;
use crate::replicas::Replicas;
use crate::view::View;

const LEADERS_PER_TICK: usize = 50;
const BEGIN_EVERY: Duration = Duration::from_millis(500);
/// A restore may have the transactions of about this long in doubt, although they are whole. Each time costs two
/// requests to the store.
const VOUCH_EVERY: Duration = Duration::from_secs(2);
/// A horizon proves only transactions that have been uploaded, so it need only get past the latest upload of any
/// partition. This allows for the errors of cluster time.
const VOUCH_AFTER_AN_UPLOAD_FOR: Duration = Duration::from_secs(8);
/// This makes up for a request that failed, and keeps the horizons from expiring.
const VOUCH_WHILE_IDLE_EVERY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct LagSurvey {
    /// The result of the last pass. `None` if that met no leader of a tiered partition.
    pub last: Option<UploadLag>,
    sum: Option<UploadLag>,
    /// Where the pass that is under way goes on.
    next: Option<ReplicaId>,
    beginning: Every,
    horizons: Vec<Horizon>,
    vouched_at: Option<Instant>,
}

impl LagSurvey {
    /// Returns the horizons that are to be stored now.
    pub fn tick(
        &mut self,
        view: &View,
        replicas: &Replicas,
        uploads: &mut Turns<Upload>,
    ) -> Vec<Horizon> {
        if self.next.is_none() && !self.beginning.is_due(BEGIN_EVERY, view.now()) {
            return Vec::new();
        }
        let mut leaders = uploads.states_from(self.next.unwrap_or_default());
        let mut noted = Vec::new();
        for (replica_id, upload) in leaders.by_ref().take(LEADERS_PER_TICK) {
            let Some(hosted) = replicas.get(replica_id) else { continue };
            let Some(led) = Led::by(view, hosted) else { continue };
            if let Some(note) = notes::now(view, hosted) {
                let earlier = upload.notes.last_without_transactions();
                let earlier =
                    earlier.filter(|_| led.uploaded().is_none() && note.end > Offset::ZERO);
                let told = earlier.into_iter().chain([note]);
                self.horizons.extend(told.filter_map(|it| horizon(view, led, it)));
                noted.push((replica_id, note));
            }
            let sum = self.sum.get_or_insert_default();
            sum.uploaded_bytes += led.uploaded().map_or(0, |it| it.bytes);
            sum.pending_bytes += upload.backlog.bytes(led, hosted);
            sum.overdue = sum.overdue.max(upload.backlog.overdue(view.now()));
        }
        self.next = leaders.next().map(|(replica_id, _)| replica_id);
        drop(leaders);
        for (replica_id, note) in noted {
            uploads.state_mut(replica_id).into_iter().for_each(|it| it.notes.add(note));
        }
        if self.next.is_some() {
            return Vec::new();
        }
        self.last = self.sum.take();
        let horizons = std::mem::take(&mut self.horizons);
        if !horizons.is_empty() && self.take_turn_to_vouch(view) { horizons } else { Vec::new() }
    }

    fn take_turn_to_vouch(&mut self, view: &View) -> bool {
        let Some(last) = self.vouched_at else {
            self.vouched_at = Some(view.now());
            return true;
        };
        let is_behind =
            view.restores_changed_at.is_some_and(|at| last < at + VOUCH_AFTER_AN_UPLOAD_FOR);
        let is_due =
            view.now() - last >= if is_behind { VOUCH_EVERY } else { VOUCH_WHILE_IDLE_EVERY };
        self.vouched_at = Some(if is_due { view.now() } else { last });
        is_due
    }
}

/// A cluster that has no transactions needs no horizons. Nothing else tells of a partition that has no object yet.
fn horizon(view: &View, led: Led, Note { end, at }: Note) -> Option<Horizon> {
    let uploaded_end = match led.uploaded() {
        Some(uploaded) => Some(uploaded.end).filter(|&it| end <= it)?,
        None if end == Offset::ZERO => end,
        None => Offset::MAX,
    };
    let is_due =
        led.topic.origin.is_some() || view.cluster.topic_named(Topic::TRANSACTIONS).is_some();
    is_due.then_some(Horizon { folder: led.folder, partition: led.id.index, uploaded_end, at })
}

#[cfg(test)]
mod tests {
    use hawser_model::Now;

    use super::*;
    use crate::clock::TICK;
    use crate::fixtures::shared;

    #[test]
    fn horizons_are_stored_often_only_for_a_while_after_an_upload() {
        let (mut view, mut survey) = (shared().view, LagSurvey::default());
        let mut turns_in = |view: &mut View, time: Duration| {
            let turns = (0..time.div_duration_f64(TICK) as u32).filter(|_| {
                let now = view.clock.reading(view.config.boot).moment();
                view.clock.advance(Now { instant: now.instant + TICK, ..now });
                survey.take_turn_to_vouch(view)
            });
            turns.count()
        };
        assert_eq!(turns_in(&mut view, VOUCH_WHILE_IDLE_EVERY * 10), 10);

        view.restores_changed_at = Some(view.now());
        assert_eq!(turns_in(&mut view, BEGIN_EVERY), 1);
        assert_eq!(turns_in(&mut view, VOUCH_WHILE_IDLE_EVERY), 4);
    }
}
