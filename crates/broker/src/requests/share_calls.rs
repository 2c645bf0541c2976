//! Joins [`Shares`](super::shares::Shares) to the connections, which know a waiting member's rights, and to the
//! purgatory, where its answer waits.

use std::time::Duration;

use hawser_access::Operation::{Delete, Read};
use hawser_access::{Resource, Rights};
use hawser_coordinator::Groups;
use hawser_model::{Instant, Map};
use hawser_protocol::kafka::RequestBody;
use hawser_protocol::kafka::share_fetch::Withheld;
use hawser_protocol::peer::share;
use hawser_share::Holder;

use super::Requests;
use super::context::Context;
use super::purgatory::Waiting;
use super::shares::{Answer, Call};
use crate::coordinators::coordinating_partition;
use crate::event::{ConnectionId, RequestId};
use crate::view::Standing;
use crate::waiter::{Outcome, ShareTask, Waiter};

/// Stock clients wait far longer for the response.
const WAIT_FOR_LOAD: Duration = Duration::from_secs(5);
const RECHECK_AFTER: Duration = Duration::from_millis(10);

/// Whether a reset, a deletion or a transaction's commit of offsets is to wait for its coordinator. If so, a timer unparks its connection.
///
/// franz-go does not repeat the first two after an error, nor KafkaJS the last. A new cluster names a coordinator as soon as the internal topic is
/// created, when that broker may still be loading it, or have yet to hear of it.
pub fn awaits_load(
    cx: &mut Context,
    deadlines: &mut Map<ConnectionId, Instant>,
    RequestId { connection, .. }: RequestId,
    rights: &Rights,
    request: &RequestBody,
) -> bool {
    let (operation, group) = match request {
        RequestBody::AlterShareGroupOffsets(it) => (Read, &it.group_id),
        RequestBody::DeleteShareGroupOffsets(it) => (Delete, &it.group_id),
        RequestBody::TxnOffsetCommit(it) => (Read, &it.group_id),
        _ => return false,
    };
    let (view, now) = (cx.view, cx.view.now());
    let until = deadlines.remove(&connection).unwrap_or(now + WAIT_FOR_LOAD);
    let log = coordinating_partition::<Groups>(view, group).ok();
    let waits = now < until
        && rights.allows(operation, Resource::Group(group))
        && log.is_none_or(|it| view.leader_of(it) == Some(view.config.id))
        && view.standing == Standing::InTouch
        && cx.groups_with(group).is_none();
    if waits {
        deadlines.insert(connection, until);
        cx.out().set_timer(now + RECHECK_AFTER, Waiter::Parked(connection));
    }
    waits
}

impl Requests {
    pub(super) fn serve_share_call(&mut self, cx: &mut Context, rights: &Rights, call: Call) {
        for answer in self.shares.serve(cx, rights, call) {
            self.begin_share_answer(cx, answer);
        }
    }

    /// Tries the next ShareFetch that may find records now. Returns false if there is none.
    pub(super) fn settle_shares(&mut self, cx: &mut Context) -> bool {
        if self.shares.is_idle() {
            return false;
        }
        let next = self.shares.settle(cx).inspect(|&it| self.retry_share_fetch(cx, it, false));
        next.is_some() || cx.out().has_woken()
    }

    pub fn resume_shares(&mut self, cx: &mut Context, task: ShareTask, outcome: Outcome) {
        match task {
            ShareTask::TimeOut(holder) => self.retry_share_fetch(cx, holder, true),
            task => self.shares.resume(cx, task, outcome),
        }
    }

    pub fn take_back_shares(&mut self, cx: &mut Context, holder: Holder, records: Vec<Withheld>) {
        self.shares.take_back(cx, holder, records);
    }

    pub fn take_share_answer(&mut self, cx: &mut Context, answer: share::Answer) {
        self.shares.receive(cx, answer);
    }

    fn retry_share_fetch(&mut self, cx: &mut Context, holder: Holder, is_overdue: bool) {
        let Some(id) = self.shares.waiting(holder) else { return };
        let reviewed = self.connections.review(id.connection, cx.view.cluster.access(), None);
        let answer = self.shares.retry(cx, holder, reviewed.as_ref().map(|it| &it.1), is_overdue);
        self.begin_share_answer(cx, answer);
    }

    fn begin_share_answer(&mut self, cx: &mut Context, answer: Option<Answer>) {
        if let Some(answer) = answer {
            self.purgatory
                .begin(cx, answer.id, |cx| answer.begin(cx, &mut self.shares).map(Waiting::Share));
        }
    }
}
