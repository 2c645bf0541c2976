//! InitProducerId. Any broker issues an idempotent producer's id, without asking the controller. A
//! transactional producer gets its id and next epoch from its coordinator.

use hawser_access::Operation::{IdempotentWrite, Write};
use hawser_access::{Resource, Rights};
use hawser_coordinator::transactions::Call;
use hawser_model::{ProducerEpoch, ProducerIdentity};
use hawser_protocol::kafka::messages::{InitProducerIdRequest, InitProducerIdResponse};
use hawser_protocol::kafka::{self, ErrorCode};

use super::transactions::downgrade_error;
use crate::{Broker, RequestId};

/// From this version on, clients know of PRODUCER_FENCED.
const FENCED_VERSION: i16 = 4;

pub fn handle(broker: &mut Broker, id: RequestId, version: i16, request: InitProducerIdRequest) {
    if let Err(code) = authorize(&broker.rights(id), &request) {
        return respond(broker, id, Err(code));
    }
    let Some(broker_epoch) =
        broker.controller.broker_epoch().filter(|_| broker.producer_ids.has_ids_left())
    else {
        return respond(broker, id, Err(ErrorCode::CoordinatorNotAvailable));
    };
    if (*request.producer_id < 0) != (request.producer_epoch < 0) {
        return respond(broker, id, Err(ErrorCode::InvalidRequest));
    }
    let Some(transactional_id) = &request.transactional_id else {
        let issued = broker.producer_ids.issue(broker_epoch, &broker.cluster);
        let epoch = ProducerEpoch::default();
        return respond(broker, id, Ok(ProducerIdentity { id: issued, epoch }));
    };
    let init = Call::Init {
        timeout: kafka::timeout(request.transaction_timeout_ms),
        former: ProducerIdentity::from_wire(*request.producer_id, request.producer_epoch),
    };
    broker.call_transactions(transactional_id, init, move |broker, result| {
        let result = result.map_err(|code| downgrade_error(code, version < FENCED_VERSION));
        respond(broker, id, result.map(|granted| granted.producer));
    });
}

fn authorize(rights: &Rights, request: &InitProducerIdRequest) -> Result<(), ErrorCode> {
    match &request.transactional_id {
        Some(id) => rights.check(Write, Resource::TransactionalId(id)),
        None if rights.may_write_somewhere() => Ok(()),
        None => rights.check(IdempotentWrite, Resource::Cluster),
    }
}

fn respond(broker: &mut Broker, id: RequestId, result: Result<ProducerIdentity, ErrorCode>) {
    let response = match result {
        Ok(producer) => InitProducerIdResponse::default()
            .with_producer_id(producer.id.to_wire().into())
            .with_producer_epoch(producer.epoch.to_wire()),
        Err(code) => {
            InitProducerIdResponse::default().with_error_code(code.code()).with_producer_epoch(-1)
        }
    };
    broker.respond(id, response);
}
