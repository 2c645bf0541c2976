//! Adds up how far the uploads of this broker's leaders have come, a few leaders at each tick.

use std::time::Duration;

use hawser_model::ReplicaId;
use hawser_protocol::peer::admin::UploadLag;

use super::Led;
use super::turns::Turns;
use super::uploads::Upload;
use crate::clock::Every;
use crate::replicas::Replicas;
use crate::view::View;

const LEADERS_PER_TICK: usize = 50;
const BEGIN_EVERY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct LagSurvey {
    /// The result of the last pass. `None` if that met no leader of a tiered partition.
    pub last: Option<UploadLag>,
    sum: Option<UploadLag>,
    /// Where the pass that is under way goes on.
    next: Option<ReplicaId>,
    beginning: Every,
}

impl LagSurvey {
    pub fn tick(&mut self, view: &View, replicas: &Replicas, uploads: &Turns<Upload>) {
        if self.next.is_none() && !self.beginning.is_due(BEGIN_EVERY, view.now()) {
            return;
        }
        let mut leaders = uploads.states_from(self.next.unwrap_or_default());
        for (replica_id, upload) in leaders.by_ref().take(LEADERS_PER_TICK) {
            let Some(hosted) = replicas.get(replica_id) else { continue };
            let Some(led) = Led::by(view, hosted) else { continue };
            let sum = self.sum.get_or_insert_default();
            sum.uploaded_bytes += led.uploaded().map_or(0, |it| it.bytes);
            sum.pending_bytes += upload.backlog.bytes(led, hosted);
            sum.overdue = sum.overdue.max(upload.backlog.overdue(view.now()));
        }
        self.next = leaders.next().map(|(replica_id, _)| replica_id);
        if self.next.is_none() {
            self.last = self.sum.take();
        }
    }
}
