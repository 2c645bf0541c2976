//! Asks the processor for memory ahead of its use.
//!
//! A broker's replicas do not fit in a core's cache, and an edit of one follows a dozen pointers,
//! each of which waits for the last. A step knows many of its replicas beforehand, so it asks for
//! their memory together, and the waits overlap (`journal/slim-step.md`).
//!
//! # Invariant
//!
//! This changes nothing but speed.

const CACHE_LINE_BYTES: usize = 64;

/// Begins to fetch all of a value, but nothing that it points to.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// Begins to fetch the room for a list's next item.
#[inline]
pub fn prefetch_next<T>(items: &[T]) {
    prefetch_bytes(items.as_ptr_range().end.cast(), size_of::<T>());
}

#[inline]
fn prefetch_bytes(start: *const u8, bytes: usize) {
    let skipped = start.addr() % CACHE_LINE_BYTES;
    for place in (0..skipped + bytes).step_by(CACHE_LINE_BYTES) {
        branches::prefetch_read_data::<_, 0>(start.wrapping_sub(skipped).wrapping_add(place));
    }
}

/// Begins to fetch the place of a list's next item, or else its last item.
#[inline]
pub fn prefetch_end<T>(items: &[T]) {
    let end = items.as_ptr_range().end.cast::<u8>();
    branches::prefetch_read_data::<_, 0>(end.wrapping_sub(usize::from(!items.is_empty())));
}
