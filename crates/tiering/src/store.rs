//! What tiered storage needs of an object store, and a store in memory for tests.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;

/// Pairs a request with its response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Call(pub u64);

/// A `folder` ends in a slash, or is empty for the whole store.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// Stores the parts, joined, durably. No key is put twice.
    Put { key: String, parts: Vec<Bytes> },
    /// Reads a range of bytes, which is never empty.
    Get { key: String, range: Range<u64> },
    /// Lists the first `most` keys that sort after `after`, ascending, at any depth in the folder.
    List { folder: String, after: String, most: usize },
    /// Lists the folders directly within one.
    Folders { folder: String },
    /// A key that does not exist counts as deleted. After a failure, any of them may be left.
    Delete { keys: Vec<String> },
}

impl Request {
    /// How much of an object it writes or reads.
    pub fn bytes(&self) -> u64 {
        match self {
            Self::Put { parts, .. } => parts.iter().map(|it| it.len() as u64).sum(),
            Self::Get { range, .. } => range.end - range.start,
            Self::List { .. } | Self::Folders { .. } | Self::Delete { .. } => 0,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Response {
    Done,
    Bytes(Bytes),
    Keys(Vec<String>),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    #[error("not found")]
    NotFound,
    /// The request may yet take effect, at any later time.
    #[error("{0}")]
    Failed(String),
}

#[derive(Clone, Debug, Default)]
pub struct MemoryStore {
    pub objects: BTreeMap<String, Bytes>,
}

impl MemoryStore {
    pub fn apply(&mut self, request: &Request) -> Result<Response, StoreError> {
        Ok(match request {
            Request::Put { key, parts } => {
                self.objects.insert(key.clone(), parts.concat().into());
                Response::Done
            }
            Request::Get { key, range } => {
                let object = self.objects.get(key).ok_or(StoreError::NotFound)?;
                let [start, end] = [range.start, range.end].map(|it| object.len().min(it as usize));
                Response::Bytes(object.slice(start..end))
            }
            Request::List { folder, after, most } => {
                let keys = self.keys_in(folder).filter(|&key| key > after);
                Response::Keys(keys.take(*most).cloned().collect())
            }
            Request::Folders { folder } => {
                let folders = self.keys_in(folder).filter_map(|key| {
                    let slash = key[folder.len()..].find('/')?;
                    Some(key[..=folder.len() + slash].to_owned())
                });
                Response::Keys(BTreeSet::from_iter(folders).into_iter().collect())
            }
            Request::Delete { keys } => {
                keys.iter().for_each(|key| _ = self.objects.remove(key));
                Response::Done
            }
        })
    }

    fn keys_in(&self, folder: &str) -> impl Iterator<Item = &String> {
        let keys = self.objects.range(folder.to_owned()..).map(|(key, _)| key);
        keys.take_while(move |key| key.starts_with(folder))
    }
}
