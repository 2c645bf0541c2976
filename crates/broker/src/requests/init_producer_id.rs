//! InitProducerId: a new id for an idempotent producer. No controller is needed for it.

use hawser_model::ProducerId;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::kafka::messages::{self, InitProducerIdRequest, InitProducerIdResponse};

use crate::{Broker, RequestId};

#[derive(Default)]
pub struct ProducerIds {
    issued: u32,
}

impl Broker {
    /// An id that no broker has issued or ever will. `None` once this run has used up its range.
    pub(crate) fn issue_producer_id(&mut self) -> Option<ProducerId> {
        self.producer_ids.issued = self.producer_ids.issued.checked_add(1)?;
        Some(ProducerId::issued_by(self.controller.incarnation()?, self.producer_ids.issued))
    }
}

pub fn handle(broker: &mut Broker, id: RequestId, request: InitProducerIdRequest) {
    let issued = match request.transactional_id {
        Some(_) => Err(ErrorCode::NotCoordinator),
        None => broker.issue_producer_id().ok_or(ErrorCode::CoordinatorNotAvailable),
    };
    let response = InitProducerIdResponse::default();
    let response = match issued {
        Ok(producer) => response.with_producer_id(messages::ProducerId(producer.to_wire())),
        Err(code) => response.with_error_code(code.code()).with_producer_epoch(-1),
    };
    broker.respond(id, response);
}
