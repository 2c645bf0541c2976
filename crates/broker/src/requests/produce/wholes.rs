//! Takes a request whole or not at all, for a client that treats one partition's error as that of all.
//!
//! KafkaJS then sends all the batches again, or gives all their sequences to its next ones. So whatever was
//! stored of such a request is stored twice, or makes the next request fail in turn.
//!
//! With idempotence, kafka-python 2 looks the same, and would repeat the other batches beside a refused one until they
//! time out. So there a refusal that can last, such as for min ISR, concerns its own batch. That costs KafkaJS one send at most.
//!
//! # Invariant
//!
//! The batches that are sure to be appended go last, all at once, and only if no other has been refused.

use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::produce::Refusal;

use super::decision::would_append;
use super::response::await_successor;
use super::{Produce, Producers, Stage};
use crate::requests::context::Context;

impl Stage {
    /// Whether it is refused, and the request's other batches must be left out for that.
    fn spoils_request(&self, is_idempotent: bool) -> bool {
        use ErrorCode::{MessageTooLarge, NotLeaderOrFollower, OutOfOrderSequenceNumber};
        let (Self::Rejecting(code, _) | Self::Done(Err(Refusal { code, .. }))) = self else {
            return false;
        };
        !is_idempotent
            || matches!(code, MessageTooLarge | NotLeaderOrFollower | OutOfOrderSequenceNumber)
    }

    fn is_undecided(&self) -> bool {
        matches!(
            self,
            Self::Held(_)
                | Self::Joining(_)
                | Self::Paging(_)
                | Self::Identifying(..)
                | Self::Searching(..)
        )
    }
}

impl Producers {
    /// Takes the request's deferred batches as far as the others allow.
    pub(super) fn take_whole(&mut self, cx: &mut Context, request: &mut Produce) {
        for place in 0..request.batches.len() {
            let (origin, Stage::Deferred(batch)) = &request.batches[place] else { continue };
            let is_sure = cx.view.find(&origin.topic, origin.index).is_ok_and(|named| {
                cx.must_hold(named) && named.check_batch(batch).is_ok()
                    || would_append(cx, &mut self.refusals, named, (batch, origin))
            });
            if !is_sure {
                self.take_deferred(cx, request, place);
            }
        }
        let is_idempotent = request.batches.iter().any(|it| it.0.stamp.is_some());
        if request.batches.iter().any(|it| it.1.spoils_request(is_idempotent)) {
            for (origin, stage) in &mut request.batches {
                if matches!(stage, Stage::Deferred(_)) {
                    self.refusals.hold_back_later_batches(origin, cx.view.now());
                    self.counters.batches_refused += 1;
                    *stage = Stage::LeftOut;
                }
            }
        } else if !request.batches.iter().any(|it| it.1.is_undecided()) {
            (0..request.batches.len()).for_each(|place| self.take_deferred(cx, request, place));
        }
    }

    fn take_deferred(&mut self, cx: &mut Context, request: &mut Produce, place: usize) {
        let (origin, stage) = &mut request.batches[place];
        *stage = match std::mem::replace(stage, Stage::LeftOut) {
            Stage::Deferred(batch) => {
                let next = self.begin(cx, place, origin, batch, &request.terms);
                let mut next = next.unwrap_or_else(|code| self.refuse(cx, origin, code));
                await_successor(cx, place, (origin, &request.terms), &mut next);
                next
            }
            other => other,
        };
    }
}
