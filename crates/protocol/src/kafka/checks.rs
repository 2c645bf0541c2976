//! What the caller of a decoder says about the work that may be spent on a request.

use super::{ErrorCode, TopicRef};
use crate::batch::{Allowance, FingerprintKey};

/// How the batches of a Produce are checked while it is decoded.
pub struct Checks<'a> {
    pub allowance: Allowance,
    pub screen: &'a Screen<'a>,
    pub key: Option<&'a FingerprintKey>,
    /// Is set to about the memory that any other request's fields take once they are decoded.
    pub field_bytes: usize,
}

impl<'a> Checks<'a> {
    pub fn new(allowance: Allowance, screen: &'a Screen<'a>) -> Self {
        Self { allowance, screen, key: None, field_bytes: 0 }
    }
}

/// Is given the request's transactional id and one of its topics. If it refuses, that topic's batches
/// are not even decompressed.
pub type Screen<'a> = dyn Fn(Option<&str>, &TopicRef) -> Result<(), Denial> + 'a;

/// An error code, and a message if there is one.
pub type Denial = (ErrorCode, Option<&'static str>);
