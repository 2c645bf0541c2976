//! Keeps what was read from the store, and lets readers of one thing share one request.
//!
//! # Invariant
//!
//! The entries, loaded or not, exceed the limit only if there is just one. No failure is kept.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::rc::Rc;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, Shared};
use hawser_model::Offset;
use hawser_model::metadata::ManifestName;
use lru::LruCache;

use crate::command::Failure;

type Load = Shared<LocalBoxFuture<'static, Result<Rc<dyn Any>, Failure>>>;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Key {
    Head(ManifestName),
    /// With the block's end offset.
    Block(ManifestName, Offset),
}

pub struct Cache {
    most_bytes: usize,
    bytes: Cell<usize>,
    entries: RefCell<LruCache<Key, (usize, Load)>>,
}

impl Cache {
    pub fn new(most_bytes: usize) -> Self {
        Self { most_bytes, bytes: Cell::new(0), entries: RefCell::new(LruCache::unbounded()) }
    }

    pub fn bytes(&self) -> usize {
        self.bytes.get()
    }

    /// Marks an entry as used, and returns whether there is one, loaded or not.
    pub fn touch(&self, key: Key) -> bool {
        self.entries.borrow_mut().get(&key).is_some()
    }

    pub fn loaded<V: Any>(&self, key: Key) -> Option<Rc<V>> {
        self.entries.borrow_mut().get(&key)?.1.peek()?.clone().ok()?.downcast().ok()
    }

    /// Runs `load` unless there is an entry already.
    pub async fn get<V: Any>(
        &self,
        key: Key,
        bytes: usize,
        load: impl Future<Output = Result<V, Failure>> + 'static,
    ) -> Result<Rc<V>, Failure> {
        let new = || {
            self.bytes.update(|it| it + bytes);
            (bytes, load.map(|it| Ok(Rc::new(it?) as Rc<dyn Any>)).boxed_local().shared())
        };
        let load = self.entries.borrow_mut().get_or_insert(key, new).1.clone();
        while self.bytes() > self.most_bytes && self.entries.borrow().len() > 1 {
            self.release(self.entries.borrow_mut().pop_lru().map(|(_, entry)| entry));
        }
        let value =
            load.await.inspect_err(|_| self.release(self.entries.borrow_mut().pop(&key)))?;
        Ok(value.downcast().expect("each kind of key has one type of value"))
    }

    fn release(&self, entry: Option<(usize, Load)>) {
        self.bytes.update(|it| it - entry.map_or(0, |(bytes, _)| bytes));
    }
}
