//! The whole contents of a partition, or of one replica of it.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Tag;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Log {
    pub start: i64,
    pub end: i64,
    /// In the order found.
    pub records: Vec<Stored>,
    /// Why it could not all be read.
    pub corruption: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stored {
    pub offset: i64,
    pub leader_epoch: i32,
    pub producer: i64,
    pub producer_epoch: i16,
    pub content: Content,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Content {
    Data { record: Tag, key: Option<String>, digest: Option<u32>, transactional: bool },
    Commit,
    Abort,
}

impl Log {
    pub fn at(&self, offset: i64) -> Option<&Stored> {
        self.within(offset..offset + 1).first()
    }

    pub fn within(&self, range: Range<i64>) -> &[Stored] {
        let place = |offset| self.records.partition_point(|stored| stored.offset < offset);
        self.records.get(place(range.start)..place(range.end)).unwrap_or_default()
    }

    /// The records that clients wrote, without the markers.
    pub fn data(&self) -> impl Iterator<Item = (&Stored, &Tag)> {
        self.records.iter().filter_map(|stored| Some((stored, stored.tag()?)))
    }

    /// What a `read_committed` consumer should be given, worked out from the markers alone.
    pub fn visible(&self) -> Vec<&Stored> {
        let mut commits_next = std::collections::HashMap::new();
        let mut visible = Vec::new();
        for stored in self.records.iter().rev() {
            match stored.content {
                Content::Data { transactional, .. } => {
                    if !transactional || commits_next.get(&stored.producer) == Some(&true) {
                        visible.push(stored);
                    }
                }
                Content::Commit | Content::Abort => {
                    commits_next.insert(stored.producer, stored.content == Content::Commit);
                }
            }
        }
        visible.reverse();
        visible
    }
}

impl Stored {
    pub fn key(&self) -> Option<&str> {
        match &self.content {
            Content::Data { key, .. } => key.as_deref(),
            Content::Commit | Content::Abort => None,
        }
    }

    pub fn tag(&self) -> Option<&Tag> {
        match &self.content {
            Content::Data { record, .. } => Some(record),
            Content::Commit | Content::Abort => None,
        }
    }
}
