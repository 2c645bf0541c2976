//! A batch that is durable, but may yet be truncated.

use bytes::Bytes;
use hawser_protocol::batch::{Batch, BatchHeader};

use crate::journal::JournalLocation;
use crate::record::Placement;

pub struct Uncommitted {
    pub header: BatchHeader,
    pub body: Body,
}

/// The bytes are `None` only during recovery, if they are corrupt or have not been read yet.
pub enum Body {
    Journaled(Option<Bytes>, Option<JournalLocation>),
    Placed(Placement, Option<Bytes>),
}

impl Uncommitted {
    pub fn batch(&self) -> Option<Batch> {
        let (Body::Journaled(body, _) | Body::Placed(_, body)) = &self.body;
        Some(Batch { header: self.header, body: body.clone()? })
    }

    pub fn placement(&self) -> Option<Placement> {
        if let Body::Placed(placement, _) = self.body { Some(placement) } else { None }
    }
}
