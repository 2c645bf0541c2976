//! Goes through a list that concerns many replicas, and [prefetches](hawser_replication::prefetch)
//! those of the next few items.

use hawser_model::ReplicaId;
use hawser_replication::prefetch;

use super::{Hosted, Replicas};

/// So many replicas fit in a core's own cache with room to spare.
pub const PREFETCHED: usize = 32;

pub struct Ahead<T> {
    items: std::vec::IntoIter<T>,
    prefetched: usize,
}

impl<T> Ahead<T> {
    pub fn of(items: Vec<T>) -> Self {
        Self { items: items.into_iter(), prefetched: 0 }
    }

    pub fn next(
        &mut self,
        replicas: &Replicas,
        replica_of: impl Fn(&T) -> Option<ReplicaId>,
    ) -> Option<T> {
        if self.prefetched == 0 {
            replicas.prefetch(self.items.as_slice().iter().take(PREFETCHED).filter_map(replica_of));
            self.prefetched = PREFETCHED;
        }
        self.prefetched -= 1;
        self.items.next()
    }
}

impl Replicas {
    /// Takes no more than the first [`PREFETCHED`]. Each pass reads what the last has asked for.
    pub fn prefetch(&self, replica_ids: impl Iterator<Item = ReplicaId>) {
        let mut found: [Option<&Hosted>; PREFETCHED] = [None; _];
        for (place, hosted) in found.iter_mut().zip(replica_ids.filter_map(|it| self.get(it))) {
            prefetch(hosted);
            *place = Some(hosted);
        }
        let found = || found.iter().map_while(|it| *it);
        for hosted in found() {
            hosted.replica.prefetch();
            hosted.waits.prefetch();
        }
        found().filter_map(|it| it.replica.leader()).for_each(|it| prefetch(it.peers()));
    }
}
