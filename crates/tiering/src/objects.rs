//! What all operations share: fetching heads and blocks, and walking a manifest.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use hawser_model::metadata::ManifestName;
use hawser_model::{Nonce, Offset};
use hawser_protocol::batch::Batch;

use crate::cache::{Cache, Key};
use crate::command::Failure;
use crate::keys::{object_key, spare_key};
use crate::manifest::{Entry, Summary};
use crate::object::{Block, Head, Start, corrupt};
use crate::port::Port;
use crate::store::{Request, Response, StoreError};

const MISSING: &str = "is missing";

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// A block, which is read by one request, has at most this much of batches, or else one batch.
    pub block_bytes: usize,
    /// How many entries of a manifest are joined into one. At least 2.
    pub fanout: usize,
    /// The memory for heads and blocks. Reads under way take up to half as much again.
    pub cache_bytes: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self { block_bytes: 1 << 20, fanout: 32, cache_bytes: 256 << 20 }
    }
}

pub struct Objects {
    pub limits: Limits,
    pub port: Rc<Port>,
    pub cache: Cache,
    pub attempt: Cell<(Nonce, u64)>,
}

impl From<StoreError> for Failure {
    fn from(error: StoreError) -> Self {
        Self::Unavailable(error.to_string())
    }
}

/// Tells the loss of the head that a command names from that of any other.
pub fn blame_root(failure: Failure, root: ManifestName) -> Failure {
    if failure == corrupt(root, MISSING) { Failure::NoManifest } else { failure }
}

pub async fn fetch(port: &Port, name: ManifestName, range: Range<u64>) -> Result<Bytes, Failure> {
    fetch_key(port, object_key(name), range).await
}

pub async fn fetch_key(port: &Port, key: String, range: Range<u64>) -> Result<Bytes, Failure> {
    let size = range.end - range.start;
    match port.call(Request::Get { key: key.clone(), range }).await {
        Ok(Response::Bytes(bytes)) if bytes.len() as u64 == size => Ok(bytes),
        Ok(_) => Err(Failure::about(&key, "is cut short")),
        Err(StoreError::NotFound) => Err(Failure::about(&key, MISSING)),
        Err(error) => Err(error.into()),
    }
}

/// A head leads to other objects, so the loss of its object must not take it too.
pub async fn fetch_head(port: Rc<Port>, name: ManifestName) -> Result<Head, Failure> {
    match fetch_head_at(&port, name, object_key(name)).await {
        Err(damage @ Failure::Corrupt(_)) => {
            let spare = fetch_head_at(&port, name, spare_key(name)).await;
            spare.map_err(|it| if matches!(it, Failure::Corrupt(_)) { damage } else { it })
        }
        outcome => outcome,
    }
}

pub async fn fetch_head_at(port: &Port, name: ManifestName, key: String) -> Result<Head, Failure> {
    let bytes = fetch_key(port, key.clone(), 0..name.head_bytes.into()).await?;
    Head::decode(name, &bytes).map_err(|what| Failure::about(&key, what))
}

/// About the memory that a decoded head takes.
pub fn head_memory_bytes(name: ManifestName) -> usize {
    3 * name.head_bytes as usize + size_of::<Head>()
}

impl Objects {
    pub fn new(limits: Limits, boot: Nonce) -> Self {
        assert!(limits.fanout >= 2);
        Self {
            limits,
            port: Rc::new(Port::new(limits.cache_bytes as u64 / 2)),
            cache: Cache::new(limits.cache_bytes),
            attempt: Cell::new((boot, 0)),
        }
    }

    pub async fn head(&self, name: ManifestName) -> Result<Rc<Head>, Failure> {
        self.cache
            .get(Key::Head(name), head_memory_bytes(name), fetch_head(self.port.clone(), name))
            .await
    }

    /// The head that a command names.
    pub async fn root(&self, name: ManifestName) -> Result<Rc<Head>, Failure> {
        self.head(name).await.map_err(|it| blame_root(it, name))
    }

    pub async fn block(&self, name: ManifestName, it: &Block) -> Result<Rc<Vec<Batch>>, Failure> {
        let (port, block) = (self.port.clone(), it.clone());
        let load =
            async move { block.decode(name, &fetch(&port, name, block.extent(name)).await?) };
        self.cache.get(Key::Block(name, it.end), it.memory_bytes(), load).await
    }

    /// The first wanted object that ends after `from`. A run must be wanted if any of its objects is.
    pub async fn find(
        &self,
        manifest: ManifestName,
        mut from: Offset,
        is_wanted: impl Fn(&Summary) -> bool,
    ) -> Result<Option<Entry>, Failure> {
        let root = (manifest, self.root(manifest).await?, u8::MAX);
        let (mut name, mut head, mut height) = root.clone();
        loop {
            let mut later = head.entries(name).filter(|it| it.summary.range.end > from);
            let found = later.find(|it| is_wanted(&it.summary));
            drop(later);
            match found {
                Some(entry) if entry.height == 0 => return Ok(Some(entry)),
                Some(entry) if entry.height < height => {
                    from = from.max(entry.summary.range.start);
                    (name, height) = (entry.name(manifest), entry.height);
                    head = self.head(name).await?;
                }
                Some(_) => return Err(corrupt(name, "has a manifest that leads nowhere")),
                None if name.end >= manifest.end => return Ok(None),
                None => {
                    from = name.end;
                    (name, head, height) = root.clone();
                }
            }
        }
    }

    /// The object that has an offset.
    pub async fn at(&self, manifest: ManifestName, offset: Offset) -> Result<Entry, Failure> {
        let found = self.find(manifest, offset, |_| true).await?;
        let found = found.filter(|it| it.summary.range.contains(&offset));
        found.ok_or_else(|| corrupt(manifest, format!("lists no object with the offset {offset}")))
    }

    /// Describes a log start offset that is not before the manifest's own. `None` if no object ends
    /// after it.
    pub async fn start_at(
        &self,
        manifest: ManifestName,
        offset: Offset,
    ) -> Result<Option<Start>, Failure> {
        if offset == manifest.start && offset < manifest.end {
            return Ok(Some(self.root(manifest).await?.start));
        }
        let Some(oldest) = self.find(manifest, offset, |_| true).await? else { return Ok(None) };
        let epoch = self.head(oldest.name(manifest)).await?.epoch_at(offset);
        Ok(Some(Start { offset, epoch, expired_bytes: oldest.summary.bytes.start }))
    }
}
