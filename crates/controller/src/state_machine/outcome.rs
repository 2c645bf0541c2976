//! The outcome of an admin request, or of one item in it.

use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{Plan, Rejection};

pub type Outcome<T = ()> = Result<T, Rejection>;

pub fn reject<T>(code: ErrorCode, why: impl Into<String>) -> Outcome<T> {
    Err(Rejection::new(code, why))
}

/// The plan of an operation that moves no replica.
pub fn remark(words: String) -> Plan {
    Plan { remarks: vec![words], ..Plan::default() }
}
