//! A replica's segments by their ids, with their total size, which each tick asks for.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;

use crate::name::FileId;
use crate::segment::Segment;

/// Boxed, since most replicas have one or two, and a node of the map has room for eleven.
type ById = BTreeMap<FileId, Box<Segment>>;

/// A clone shares the map, until one of the two changes.
#[derive(Clone, Default)]
pub struct Segments {
    by_id: Arc<ById>,
    /// It wraps, since a checkpoint's sizes may be any.
    bytes: u64,
}

hawser_format::schema! {
    converted Segments(Arc<ById>)
}

impl Segments {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Replaces the one of its id, if there is one.
    pub fn put(&mut self, segment: Segment) {
        let mut replaced = 0;
        let replace = |it: &mut Box<_>| replaced = std::mem::replace(&mut **it, segment).size();
        let entry = Arc::make_mut(&mut self.by_id).entry(segment.id);
        entry.and_modify(replace).or_insert_with(|| segment.into());
        self.bytes = self.bytes.wrapping_add(segment.size()).wrapping_sub(replaced);
    }

    pub fn remove(&mut self, id: FileId) {
        let removed = Arc::make_mut(&mut self.by_id).remove(&id);
        self.bytes = self.bytes.wrapping_sub(removed.map_or(0, |it| it.size()));
    }
}

impl Deref for Segments {
    type Target = ById;

    fn deref(&self) -> &ById {
        &self.by_id
    }
}

impl From<Arc<ById>> for Segments {
    fn from(by_id: Arc<ById>) -> Self {
        Self { bytes: by_id.values().map(|it| it.size()).fold(0, u64::wrapping_add), by_id }
    }
}

impl From<&Segments> for Arc<ById> {
    fn from(segments: &Segments) -> Self {
        Arc::clone(&segments.by_id)
    }
}
