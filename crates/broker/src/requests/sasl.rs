//! Refuses SaslHandshake and SaslAuthenticate requests that are not part of a login.
//!
//! The I/O layer handles logins itself. So a request that reaches the broker comes from a client
//! that is already authenticated, or that does not need to be.

use hawser_protocol::kafka::ErrorCode::IllegalSaslState;
use hawser_protocol::kafka::messages::{SaslAuthenticateResponse, SaslHandshakeResponse};

use super::wire::text;

pub fn handshake() -> SaslHandshakeResponse {
    SaslHandshakeResponse::default().with_error_code(IllegalSaslState.code())
}

pub fn authenticate() -> SaslAuthenticateResponse {
    let advice = text("this connection is already authenticated, or needs no authentication");
    let refusal = SaslAuthenticateResponse::default().with_error_code(IllegalSaslState.code());
    refusal.with_error_message(Some(advice))
}
