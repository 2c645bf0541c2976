//! SaslHandshake and SaslAuthenticate, out of place.
//!
//! The shell answers those of a login itself. One that gets here comes from a client that is
//! already let in.

use hawser_protocol::kafka::ErrorCode::IllegalSaslState;
use hawser_protocol::kafka::messages::{SaslAuthenticateResponse, SaslHandshakeResponse};

use super::wire::text;
use crate::{Broker, RequestId};

pub fn handshake(broker: &mut Broker, id: RequestId) {
    broker.respond(id, SaslHandshakeResponse::default().with_error_code(IllegalSaslState.code()));
}

pub fn authenticate(broker: &mut Broker, id: RequestId) {
    let refusal = SaslAuthenticateResponse::default().with_error_code(IllegalSaslState.code());
    broker.respond(id, refusal.with_error_message(Some(text("this connection needs no login"))));
}
