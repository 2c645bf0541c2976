//! The steps that only a transaction's batch takes: its partition joins the transaction, and in
//! transactions v1 it is refused if it may have been sent for an earlier one.

use std::time::Duration;

use hawser_coordinator::Granted;
use hawser_coordinator::transactions::MAY_BE_LATE;
use hawser_model::{ProducerIdentity, TransactionSerial};
use hawser_protocol::batch::{Stamp, Submitted};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::produce::TRANSACTIONS_V2_VERSION;
use hawser_protocol::peer::transaction::Protocol;

use super::origin::{Origin, Sender};
use super::writing::hold;
use super::{Produce, Producers, Stage, Terms};
use crate::coordinators::Writer;
use crate::event::Effect;
use crate::late::writes::Arrival;
use crate::requests::context::Context;

/// How long the refusal of a write that may be late is held back, if it is answered at all. A lookup
/// that the same election has set off then waits behind it, and does not cross the closure.
const CLOSING_PAUSE: Duration = Duration::from_millis(500);

/// The first version that knows TRANSACTION_ABORTABLE.
const ABORTABLE_VERSION: i16 = 11;

/// Notes when a request of transactions v1 has come.
pub fn arrival(cx: &Context, sender: &Sender) -> Option<Box<Arrival>> {
    (sender.transactional_id.is_some() && sender.version < TRANSACTIONS_V2_VERSION)
        .then(|| cx.arrival(sender.source, sender.profile).into())
}

/// `terms` are those of the batch's request.
fn writer(terms: &Terms, origin: &Origin) -> Result<Writer, ErrorCode> {
    let transactional_id = terms.transactional_id.as_ref();
    let (transactional_id, Stamp { id, epoch, .. }) =
        transactional_id.zip(origin.stamp).ok_or(ErrorCode::TransactionalIdAuthorizationFailed)?;
    Ok(Writer {
        transactional_id: transactional_id.as_str().into(),
        producer: ProducerIdentity { id, epoch },
        protocol: Protocol::at(origin.version, TRANSACTIONS_V2_VERSION),
        is_trusted: terms.is_trusted,
    })
}

/// Waits for the coordinator to add the partition to the transaction.
pub(super) fn join(
    cx: &mut Context,
    place: usize,
    origin: &Origin,
    batch: Submitted,
    terms: &Terms,
) -> Result<Stage, ErrorCode> {
    let writer = writer(terms, origin)?;
    let named = cx.view.find(&origin.topic, origin.index)?;
    named.check_open_to_clients()?;
    if cx.must_hold(named) {
        return Ok(hold(cx, place, (origin, named.id), batch));
    }
    cx.add_to_transaction(place, writer, named.id);
    Ok(Stage::Joining(batch))
}

impl Producers {
    /// `serial` names the batch's transaction, if its coordinator was asked.
    pub(super) fn write_unless_late(
        &mut self,
        cx: &mut Context,
        request: &Produce,
        place: usize,
        batch: Submitted,
        serial: Option<TransactionSerial>,
    ) -> Result<Stage, ErrorCode> {
        let origin = &request.batches[place].0;
        let Some((arrival, stamp)) = request.arrival.as_deref().zip(origin.stamp) else {
            return self.write(cx, place, origin, batch, None, request.terms.timeout);
        };
        let partition = cx.view.find(&origin.topic, origin.index)?.id;
        // A retry sends records that have keys to the same partitions, so a closure does them no harm.
        let fails = request.profile.fails_doubtful_writes
            && request.batches.iter().any(|it| !it.0.keyless.is_empty());
        // After an error its client takes back the sequences of all the batches, so the first decides for the rest.
        let decided = request.batches.iter().filter(|_| fails).find_map(|it| match &it.1 {
            Stage::Committing { .. } | Stage::Dating(_) | Stage::Done(Ok(_)) => Some(Ok(())),
            Stage::Done(Err(it)) if it.code == ErrorCode::InvalidTxnState => Some(Err(MAY_BE_LATE)),
            _ => None,
        });
        let admission =
            decided.unwrap_or_else(|| cx.refuse_if_late(partition, *arrival, (stamp, serial)));
        match admission {
            Err(MAY_BE_LATE) if request.profile.answers_before_closing => {
                cx.sleep(place, CLOSING_PAUSE);
                cx.out().push(Effect::Close(origin.connection));
                return Err(ErrorCode::NotEnoughReplicas);
            }
            Err(MAY_BE_LATE) if fails => {
                return Err(ErrorCode::InvalidTxnState);
            }
            admission => admission?,
        }
        let stage = self.write(cx, place, origin, batch, None, request.terms.timeout)?;
        if let (Stage::Committing { is_retry: false, .. }, Some(serial)) = (&stage, serial) {
            let producer = ProducerIdentity { id: stamp.id, epoch: stamp.epoch };
            cx.late_mut().note_transaction(request.source, Granted { producer, serial });
        }
        Ok(stage)
    }
}

/// Turns a transaction coordinator's error into one that a producer expects from Produce.
pub fn fit_for_producer(code: ErrorCode, version: i16) -> ErrorCode {
    use ErrorCode::*;
    match code {
        ProducerFenced => InvalidProducerEpoch,
        InvalidTxnState if version >= ABORTABLE_VERSION => TransactionAbortable,
        // Producers retry this one.
        CoordinatorNotAvailable | CoordinatorLoadInProgress => NotEnoughReplicas,
        code => code,
    }
}
