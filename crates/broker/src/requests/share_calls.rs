//! Joins [`Shares`](super::shares::Shares) to the connections, which know a waiting member's rights, and to the
//! purgatory, where its answer waits.

use hawser_access::Rights;
use hawser_protocol::peer::share;
use hawser_share::Holder;

use super::Requests;
use super::context::Context;
use super::purgatory::Waiting;
use super::shares::{Answer, Call};
use crate::waiter::{Outcome, ShareTask};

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
