//! A batch that is durable, but may yet be truncated.

use bytes::Bytes;
use hawser_protocol::batch::{Batch, BatchHeader};
use serde::{Deserialize, Serialize};

use crate::record::Placement;
use crate::segment::Spot;

#[derive(Serialize, Deserialize)]
pub struct Uncommitted {
    pub header: BatchHeader,
    pub body: Body,
}

/// The bytes are `None` only during recovery: they have rotted, or have yet to be read.
#[derive(Serialize, Deserialize)]
pub enum Body {
    /// A checkpoint has to carry it, since it frees the journal.
    Journaled(Option<Bytes>, #[serde(skip)] Option<Spot>),
    Placed(Placement, #[serde(skip)] Option<Bytes>),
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
