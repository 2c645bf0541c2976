//! What a producer is told: each batch's refusal, and the response to the whole request.

use std::time::Duration;

use hawser_coordinator::transactions::MAY_BE_LATE;
use hawser_protocol::kafka::produce::{self, PartitionResult, Refusal};
use hawser_protocol::kafka::{ErrorCode, Response};

use super::origin::Origin;
use super::{Produce, Producers, Stage, Terms};
use crate::replica_manager::WAIT_AFTER_FAULT;
use crate::requests::context::Context;

/// How often a refusal that waits for the new leader is judged again, at first.
const SUCCESSOR_PAUSE: Duration = Duration::from_millis(3);

impl Producers {
    /// Ends a batch with an error. If that is retriable, the batches behind it inherit it.
    pub(super) fn refuse(&mut self, cx: &Context, origin: &Origin, code: ErrorCode) -> Stage {
        let named = cx.view.find(&origin.topic, origin.index).ok();
        let leader = named.and_then(|named| cx.view.hint(named.partition, code, origin.listener));
        self.refusals.record(origin, named.map(|named| named.id), code, cx.view.now());
        let needs_keys = named.is_some_and(|it| it.topic.settings.cleanup.compact);
        let lacks_keys =
            code == ErrorCode::InvalidRecord && needs_keys && !origin.keyless.is_empty();
        let records = lacks_keys.then(|| origin.keyless.clone().into());
        let message = match code {
            ErrorCode::PolicyViolation => Some("a mirror's copy is read-only until it is promoted"),
            ErrorCode::ProducerFenced => {
                Some("every replica has lost this producer's state: create a new producer")
            }
            _ => lacks_keys.then_some("a compacted topic takes no record without a key"),
        };
        self.fail(Refusal { message, leader, records, ..code.into() })
    }

    /// Ends a batch with an error that leaves no trace.
    pub(super) fn fail(&mut self, refusal: Refusal) -> Stage {
        self.counters.batches_refused += 1;
        Stage::Done(Err(refusal))
    }
}

/// Holds back a refusal during a hand-over, until it can name a new leader that will take the batch.
pub(super) fn await_successor(
    cx: &mut Context,
    place: usize,
    (origin, terms): (&Origin, &Terms),
    stage: &mut Stage,
) {
    if let Stage::Done(Err(refusal)) = stage
        && refusal.code == ErrorCode::NotLeaderOrFollower
        && let Ok(named) = cx.view.find(&origin.topic, origin.index)
    {
        refusal.leader = cx.view.hint(named.partition, refusal.code, origin.listener);
        // With `acks=0`, all that the client sends until its connection is closed is lost.
        let patience = if origin.is_answered { terms.timeout / 2 } else { WAIT_AFTER_FAULT };
        let waited = cx.view.now() - terms.asked_at;
        if cx.wait_for_successor(named.partition).is_some_and(|it| waited < it.min(patience)) {
            cx.sleep(place, SUCCESSOR_PAUSE.max(waited / 16));
        }
    }
}

/// A client may meet these three errors by taking a new epoch. That aborts its transaction, yet a
/// commit that waits for the write then returns as if it had succeeded. It is given errors that
/// stop it instead.
fn make_fatal(refusal: Refusal) -> Refusal {
    use ErrorCode::*;
    match refusal.code {
        InvalidProducerEpoch => ProducerFenced.into(),
        OutOfOrderSequenceNumber | UnknownProducerId => Refusal {
            message: Some("this write does not follow the producer's last: create a new producer"),
            ..InvalidTxnState.into()
        },
        _ => refusal,
    }
}

impl Produce {
    pub(super) fn into_response(mut self) -> Response {
        let may_feign_commit =
            self.terms.transactional_id.is_some() && self.profile.makes_transaction_errors_fatal;
        if self.is_whole {
            // Its client heeds only the first error.
            self.batches.sort_by_key(|it| matches!(it.1, Stage::LeftOut));
        }
        let results = self.batches.into_iter().map(|(Origin { topic, index, .. }, stage)| {
            let result = match stage {
                Stage::Done(result) => result,
                Stage::LeftOut => Err(ErrorCode::NotLeaderOrFollower.into()),
                _ => unreachable!("no batch waits any more"),
            };
            let result = if may_feign_commit { result.map_err(make_fatal) } else { result };
            PartitionResult { topic, index, result }
        });
        let partitions = produce::Parts::from_iter(results);
        let may_be_late = |it: &PartitionResult| {
            it.result.as_ref().is_err_and(|refusal| refusal.code == MAY_BE_LATE)
        };
        match self.acks {
            _ if self.hangs_up || partitions.iter().any(may_be_late) => Response::HangUp,
            0 if partitions.iter().all(|partition| partition.result.is_ok()) => Response::Silence,
            // With `acks=0` the client reads no response. Closing the connection is the only way to
            // make it refresh its metadata.
            0 => Response::HangUp,
            _ => produce::Response { partitions, ..Default::default() }.into(),
        }
    }
}
