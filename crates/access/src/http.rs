//! Encodes and parses SCRAM messages in HTTP headers (RFC 7804), for both client and server.
//!
//! An exchange is tied to its connection, so it needs no session id (`sid`). One that a client
//! sends is ignored.

use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use hawser_model::metadata::ScramHash;

use crate::sasl::Mechanism;

/// The header in which a server proves that it knows the password too.
pub const AUTHENTICATION_INFO: &str = "authentication-info";

/// The value of an `Authorization` or a `WWW-Authenticate` header.
pub fn scram_header(hash: ScramHash, message: &str) -> String {
    format!("{} {}", Mechanism::Scram(hash).name(), data_parameter(message))
}

pub fn parse_scram_header(value: &str) -> Option<(ScramHash, String)> {
    let (scheme, parameters) = value.split_once(' ')?;
    let Mechanism::Scram(hash) = Mechanism::named(scheme)? else { return None };
    Some((hash, parse_data_parameter(parameters)?))
}

/// The value of an [`AUTHENTICATION_INFO`] header.
pub fn data_parameter(message: &str) -> String {
    format!("data={}", BASE64.encode(message))
}

pub fn parse_data_parameter(parameters: &str) -> Option<String> {
    let data = parameters.split(',').find_map(|it| it.trim().strip_prefix("data="))?;
    String::from_utf8(BASE64.decode(data.trim_matches('"')).ok()?).ok()
}
