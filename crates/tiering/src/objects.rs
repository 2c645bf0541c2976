//! What all operations share: fetching heads and blocks, and walking a manifest.

pub mod histories;
pub mod listing;

use std::cell::{Cell, RefCell};
use std::num::NonZeroUsize;
use std::rc::Rc;

use hawser_model::metadata::ManifestName;
use hawser_model::{Nonce, Offset};
use hawser_protocol::batch::Batch;
use lru::LruCache;

use crate::cache::{Cache, Key};
use crate::command::Failure;
use crate::condition::{MISSING, damage_in, fetch_block, fetch_head, unless_lost};
use crate::manifest::{Entry, Summary};
use crate::object::{Block, Head, Start, corrupt};
use crate::port::Port;
use crate::store::StoreError;

const MOST_STAND_INS: NonZeroUsize = NonZeroUsize::new(4096).unwrap();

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
    /// For each head that is lost, the newest manifest before it.
    stand_ins: RefCell<LruCache<ManifestName, ManifestName>>,
}

/// Where a walk through a manifest ends.
pub enum Found {
    Object(Entry),
    /// Both copies of this head are lost, and the walk needs what only it lists. `run` describes the objects that
    /// end with it, unless it is the manifest's own.
    LostHead {
        name: ManifestName,
        why: String,
        run: Option<Summary>,
    },
    Nothing,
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
            stand_ins: LruCache::new(MOST_STAND_INS).into(),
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
        let load = async move { fetch_block(&port, name, &block).await };
        self.cache.get(Key::Block(name, it.end), it.memory_bytes(), load).await
    }

    /// Asks the store, and not the cache.
    pub async fn has_lost_head(&self, name: ManifestName) -> Result<bool, Failure> {
        Ok(unless_lost(fetch_head(self.port.clone(), name).await)?.is_none())
    }

    /// See [`histories::before`].
    pub async fn stand_in(&self, lost: ManifestName) -> Result<Option<ManifestName>, Failure> {
        if let Some(&known) = self.stand_ins.borrow_mut().get(&lost) {
            return Ok(Some(known));
        }
        let found = Box::pin(histories::before(self, lost)).await?;
        found.map(|it| self.stand_ins.borrow_mut().put(lost, it));
        Ok(found)
    }

    /// The first wanted object that ends after `from`. A run must be wanted if any of its objects is.
    pub async fn look_for(
        &self,
        manifest: ManifestName,
        mut from: Offset,
        is_wanted: impl Fn(&Summary) -> bool,
    ) -> Result<Found, Failure> {
        let root = (manifest, u8::MAX, None);
        let (mut name, mut height, mut run) = root.clone();
        loop {
            let head = match damage_in(self.head(name).await)? {
                Ok(head) => head,
                Err(why) => {
                    let Some(earlier) = self.stand_in(name).await?.filter(|it| it.end > from)
                    else {
                        return Ok(Found::LostHead { name, why, run });
                    };
                    (name, height) = (earlier, u8::MAX);
                    self.head(name).await.inspect_err(|_| self.stand_ins.borrow_mut().clear())?
                }
            };
            let mut later = head.entries(name).filter(|it| it.summary.range.end > from);
            let found = later.find(|it| is_wanted(&it.summary));
            drop(later);
            match found {
                Some(entry) if entry.height == 0 => return Ok(Found::Object(entry)),
                Some(entry) if entry.height < height => {
                    from = from.max(entry.summary.range.start);
                    (name, height, run) = (entry.name(manifest), entry.height, Some(entry.summary));
                }
                Some(_) => return Err(corrupt(name, "has a manifest that leads nowhere")),
                None if name.end >= manifest.end => return Ok(Found::Nothing),
                None => {
                    from = name.end;
                    (name, height, run) = root.clone();
                }
            }
        }
    }

    /// The same, for one who cannot go on without it.
    pub async fn find(
        &self,
        manifest: ManifestName,
        from: Offset,
        is_wanted: impl Fn(&Summary) -> bool,
    ) -> Result<Option<Entry>, Failure> {
        match self.look_for(manifest, from, is_wanted).await? {
            Found::Object(entry) => Ok(Some(entry)),
            Found::LostHead { why, .. } => Err(blame_root(Failure::Corrupt(why), manifest)),
            Found::Nothing => Ok(None),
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
        let (oldest, head) = match self.look_for(manifest, offset, |_| true).await? {
            Found::Object(it) => {
                (it.summary.clone(), unless_lost(self.head(it.name(manifest)).await)?)
            }
            Found::LostHead { run: Some(run), .. } => (run, None),
            Found::LostHead { why, .. } => return Err(blame_root(Failure::Corrupt(why), manifest)),
            Found::Nothing => return Ok(None),
        };
        // Without the head, the epoch at the earlier start is the latest that is known not to be too late.
        let earlier = self.root(manifest).await?.start;
        let epoch = head.map_or(earlier.epoch, |it| it.epoch_at(offset));
        Ok(Some(Start { offset, epoch, expired_bytes: oldest.bytes.start }))
    }
}
