//! Adds up how far the uploads of this broker's leaders have come, a few leaders at each tick. On its way it
//! collects the [`Horizon`]s of those that have no transaction left to upload.

use std::time::Duration;

use hawser_model::metadata::Topic;
use hawser_model::{Offset, ReplicaId};
use hawser_protocol::peer::admin::UploadLag;
use hawser_tiering::Horizon;

use super::Led;
use super::turns::Turns;
use super::uploads::Upload;
use crate::clock::Every;
use crate::replicas::{Hosted, Replicas};
use crate::view::View;

const LEADERS_PER_TICK: usize = 50;
const BEGIN_EVERY: Duration = Duration::from_millis(500);
/// A restore may have the transactions of about this long in doubt, although they are whole. Each time costs two
/// requests to the store.
const VOUCH_EVERY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct LagSurvey {
    /// The result of the last pass. `None` if that met no leader of a tiered partition.
    pub last: Option<UploadLag>,
    sum: Option<UploadLag>,
    /// Where the pass that is under way goes on.
    next: Option<ReplicaId>,
    beginning: Every,
    horizons: Vec<Horizon>,
    vouching: Every,
}

impl LagSurvey {
    /// Returns the horizons that are to be stored now.
    pub fn tick(
        &mut self,
        view: &View,
        replicas: &Replicas,
        uploads: &Turns<Upload>,
    ) -> Vec<Horizon> {
        if self.next.is_none() && !self.beginning.is_due(BEGIN_EVERY, view.now()) {
            return Vec::new();
        }
        let mut leaders = uploads.states_from(self.next.unwrap_or_default());
        for (replica_id, upload) in leaders.by_ref().take(LEADERS_PER_TICK) {
            let Some(hosted) = replicas.get(replica_id) else { continue };
            let Some(led) = Led::by(view, hosted) else { continue };
            self.horizons.extend(horizon(view, led, hosted));
            let sum = self.sum.get_or_insert_default();
            sum.uploaded_bytes += led.uploaded().map_or(0, |it| it.bytes);
            sum.pending_bytes += upload.backlog.bytes(led, hosted);
            sum.overdue = sum.overdue.max(upload.backlog.overdue(view.now()));
        }
        self.next = leaders.next().map(|(replica_id, _)| replica_id);
        if self.next.is_some() {
            return Vec::new();
        }
        self.last = self.sum.take();
        let horizons = std::mem::take(&mut self.horizons);
        if self.vouching.is_due(VOUCH_EVERY, view.now()) { horizons } else { Vec::new() }
    }
}

/// The controller sends a change of leader before it tells a later time. So this broker still led at that time, or had
/// yet to take over all that was committed. A cluster that has no transactions needs no horizons.
fn horizon(view: &View, led: Led, hosted: &Hosted) -> Option<Horizon> {
    let (log, at) = (&hosted.replica.log, view.clock.cluster_now().earliest);
    let uploaded_end = led.uploaded().map_or(Offset::ZERO, |it| it.end);
    let is_due = (led.topic.origin.is_some()
        || view.cluster.topic_named(Topic::TRANSACTIONS).is_some())
        && hosted.replica.leader()?.knows_high_watermark(log)
        && log.transactional_end() <= uploaded_end.max(log.earliest());
    is_due.then_some(Horizon { folder: led.folder, partition: led.id.index, uploaded_end, at })
}
