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
    pages: Vec<Vec<T>>,
    len: usize,
}

impl<T> Paged<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn push(&mut self, item: T) {
        if self.len.is_multiple_of(PAGE_ITEMS) {
            self.pages.reserve_exact(1);
            self.pages.push(Vec::with_capacity(if self.len == 0 { 1 } else { PAGE_ITEMS }));
        }
        self.pages[self.len / PAGE_ITEMS].push(item);
        self.len += 1;
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.pages.iter().flatten()
    }
}

impl<T> Default for Paged<T> {
    fn default() -> Self {
        Self { pages: Vec::new(), len: 0 }
    }
}

impl<T> Index<usize> for Paged<T> {
    type Output = T;

    fn index(&self, place: usize) -> &T {
        &self.pages[place / PAGE_ITEMS][place % PAGE_ITEMS]
    }
}

impl<T> IndexMut<usize> for Paged<T> {
    fn index_mut(&mut self, place: usize) -> &mut T {
        &mut self.pages[place / PAGE_ITEMS][place % PAGE_ITEMS]
    }
}
