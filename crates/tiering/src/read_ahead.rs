//! Fetches blocks before a consumer asks for them, so that a replay does not wait for each request.
//!
//! A read that begins where another ended continues a *run*. The longer the run, the further ahead
//! of it blocks are fetched.
//!
//! # Invariant
//!
//! All runs together look ahead by at most half the cache, so that they do not evict each other's
//! blocks. Nothing is fetched ahead of a single read, or while requests wait for their turn.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use futures::executor::LocalSpawner;
use futures::task::LocalSpawnExt;
use hawser_model::Offset;
use hawser_model::metadata::{ManifestName, TopicFolder};
use lru::LruCache;

use crate::cache::Key;
use crate::command::Failure;
use crate::object::Head;
use crate::objects::{Objects, head_memory_bytes};

const MOST_RUNS: usize = 4096;
/// Bounds the requests for a partition whose objects are small.
const MOST_OBJECTS_AHEAD: usize = 16;
/// How far a run looks ahead, as a multiple of what it has read.
const GROWTH: usize = 4;
/// A run has ended if each of the others could have had this many reads since its last.
const MOST_TURNS_MISSED: usize = 16;

pub struct ReadAhead {
    spawner: LocalSpawner,
    runs: RefCell<Runs>,
}

struct Runs {
    /// By partition and next offset.
    all: LruCache<(TopicFolder, u32, Offset), Run>,
    /// How many of them are long.
    long: usize,
    reads: usize,
}

struct Run {
    bytes: usize,
    /// Whether it has more than one read.
    is_long: bool,
    last_read: usize,
}

pub fn spawn(spawner: &LocalSpawner, task: impl Future + 'static) {
    spawner.spawn_local(async { drop(task.await) }).expect("tasks end with their executor");
}

impl ReadAhead {
    pub fn new(spawner: LocalSpawner) -> Self {
        let runs = Runs { all: LruCache::unbounded(), long: 0, reads: 0 };
        Self { spawner, runs: RefCell::new(runs) }
    }

    /// Notes that `bytes` were read at `from`, by a reader that may go on through `rest`.
    pub fn follow(
        &self,
        objects: &Rc<Objects>,
        manifest: ManifestName,
        from: Offset,
        rest: Range<Offset>,
        bytes: usize,
    ) {
        let Runs { all, long, reads } = &mut *self.runs.borrow_mut();
        let key = |offset| (manifest.folder, manifest.partition, offset);
        let earlier = all.pop(&key(from));
        let is_long = earlier.is_some();
        let bytes = bytes.saturating_add(earlier.as_ref().map_or(0, |it| it.bytes));
        *reads += 1;
        *long += usize::from(is_long);
        let replaced = all.put(key(rest.start), Run { bytes, is_long, last_read: *reads });
        let mut ended = Vec::from_iter(earlier.into_iter().chain(replaced));
        while all.peek_lru().is_some_and(|(_, oldest)| {
            all.len() > MOST_RUNS || *reads - oldest.last_read > MOST_TURNS_MISSED * all.len()
        }) {
            ended.extend(all.pop_lru().map(|(_, run)| run));
        }
        *long -= ended.iter().filter(|it| it.is_long).count();

        if is_long && !objects.port.is_full() {
            // A lone run leaves room for the first reads of others.
            let half = objects.limits.cache_bytes / 2;
            let share = (half / (*long).max(1)).min(half / 4 * 3);
            let window = share.min(bytes.saturating_mul(GROWTH));
            let task = look_ahead(objects.clone(), self.spawner.clone(), manifest, rest, window);
            spawn(&self.spawner, task);
        }
    }
}

/// Starts to load the blocks in `rest` that fit in `window` bytes of memory. Heads are loaded twice as far
/// ahead, so that no block's request has to wait for one.
async fn look_ahead(
    objects: Rc<Objects>,
    spawner: LocalSpawner,
    manifest: ManifestName,
    mut rest: Range<Offset>,
    window: usize,
) -> Result<(), Failure> {
    let mut ahead = 0_usize;
    for _ in 0..MOST_OBJECTS_AHEAD {
        if rest.is_empty() || ahead / 2 >= window {
            break;
        }
        let Some(entry) = objects.find(manifest, rest.start, |_| true).await? else { break };
        let name = entry.name(manifest);
        ahead += head_memory_bytes(name);
        if let Some(head) = objects.cache.loaded::<Head>(Key::Head(name)) {
            for block in &head.blocks[head.blocks_in(&rest)] {
                ahead += block.memory_bytes();
                if ahead <= window && !objects.cache.touch(Key::Block(name, block.end)) {
                    let (objects, block) = (objects.clone(), block.clone());
                    spawn(&spawner, async move { objects.block(name, &block).await });
                }
            }
        } else {
            let (objects, bytes) = (objects.clone(), entry.summary.bytes);
            spawn(&spawner, async move { objects.head(name).await });
            ahead = ahead.saturating_add((bytes.end - bytes.start) as usize);
        }
        rest.start = name.end;
    }
    Ok(())
}
