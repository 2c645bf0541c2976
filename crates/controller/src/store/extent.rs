//! What it takes to compare one store with another.

use hawser_model::MetadataLogId;
use hawser_model::metadata::Position;

use super::Stored;
use crate::image::MetadataImage;

/// Which cluster's log a store holds, and how much of it.
#[derive(Clone, Copy, Debug)]
pub struct Extent {
    /// `None` if the log does not reach the founding of a cluster.
    pub metadata_log_id: Option<MetadataLogId>,
    pub last: Position,
    pub term: u64,
}

impl Stored {
    pub fn extent(&self) -> Extent {
        let mut image = MetadataImage::restore(&self.snapshot);
        self.entries.iter().for_each(|entry| image.apply(entry.position, &entry.data));
        let (metadata_log_id, last) = (image.cluster.metadata_log_id(), image.applied);
        Extent { metadata_log_id, last, term: self.hard_state.term }
    }
}
