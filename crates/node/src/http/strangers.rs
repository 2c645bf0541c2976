//! Keeps strangers from a node that asks for no login, while it cannot tell whether its cluster has ACLs.
//!
//! # Invariant
//!
//! A node with a node secret or `tls.peer_ca` serves a caller without a login only while it is up to date, or if the
//! caller shows the operator's token. Any other node trusts all who reach its peer port, so no token would help.

use axum::http::{HeaderMap, StatusCode};
use base64::prelude::{BASE64_STANDARD, Engine};

use super::Refusal;
use crate::api::OPERATORS_TOKEN;
use crate::authenticator::Authenticator;

pub async fn admit(authenticator: &Authenticator, headers: &HeaderMap) -> Result<(), Refusal> {
    let Some(proof) = &authenticator.operators_proof else { return Ok(()) };
    let token = headers.get(OPERATORS_TOKEN).and_then(|it| BASE64_STANDARD.decode(it).ok());
    if token.is_some_and(|it| proof.is_shown_by(&it)) || authenticator.is_up_to_date().await {
        return Ok(());
    }
    let why = "this node is out of touch with the cluster, which may have ACLs by now. It serves only \
               the admin, and a command that is given the nodes' secret, or else this node's TLS key, \
               with --node-secret-file";
    Err((StatusCode::SERVICE_UNAVAILABLE, why.to_owned()))
}
