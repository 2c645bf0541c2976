//! A vector that grows a page at a time.
//!
//! # Invariant
//!
//! Every page but the last is full. So a push copies at most one page, and at most one page of
//! capacity is unused, however long the vector is.

use std::ops::{Index, IndexMut};

/// A power of two, so that the first page's capacity reaches it exactly by doubling.
const PAGE_ITEMS: usize = 256;

#[derive(Debug)]
pub struct Paged<T> {
    /// Apart, since most vectors have no other page, and each pointer followed is a cache miss.
    first: Vec<T>,
    later: Vec<Vec<T>>,
    len: usize,
}

impl<T> Paged<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn push(&mut self, item: T) {
        if self.len == 0 {
            self.first.reserve_exact(1);
        } else if self.len.is_multiple_of(PAGE_ITEMS) {
            self.later.push(Vec::with_capacity(PAGE_ITEMS));
        }
        self.later.last_mut().unwrap_or(&mut self.first).push(item);
        self.len += 1;
    }

    pub fn first_page(&self) -> &[T] {
        &self.first
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.first.iter().chain(self.later.iter().flatten())
    }
}

impl<T> Default for Paged<T> {
    fn default() -> Self {
        Self { first: Vec::new(), later: Vec::new(), len: 0 }
    }
}

impl<T> Index<usize> for Paged<T> {
    type Output = T;

    fn index(&self, place: usize) -> &T {
        let page = (place / PAGE_ITEMS).checked_sub(1).map_or(&self.first, |it| &self.later[it]);
        &page[place % PAGE_ITEMS]
    }
}

impl<T> IndexMut<usize> for Paged<T> {
    fn index_mut(&mut self, place: usize) -> &mut T {
        let later = (place / PAGE_ITEMS).checked_sub(1);
        &mut later.map_or(&mut self.first, |it| &mut self.later[it])[place % PAGE_ITEMS]
    }
}
