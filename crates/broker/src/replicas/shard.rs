//! A shard: a fixed part of a broker's replicas, on which one thread works at a time.
//!
//! What peers, disks and the clock have to tell a replica is *posted* to its shard. The replica takes
//! it when the shard is settled, so its memory is fetched once for both, and by any thread.
//!
//! # Invariant
//!
//! A replica takes its posts in order, in the step in which they were posted, and before its role or
//! its followers' subscriptions change. Until then it is as if they were still on their way.

use hawser_model::{Map, Offset, ReplicaId};
use hawser_protocol::peer::pull::{Progress, Step};
use hawser_replication::{LocalReplica, prefetch};
use hawser_storage::Ticket;

use super::Hosted;

/// So many replicas fit in a core's own cache with room to spare.
pub const PREFETCHED: usize = 32;
/// Room for more posts than this is freed after a burst.
const RETAINED_POSTS: usize = 2048;

pub enum Post {
    /// For a follower, from its leader.
    Step(Step),
    /// For a leader, from this follower.
    Progress(ReplicaId, Progress),
    Fsynced(Ticket),
    /// Frees the memory of the committed batches before this offset.
    Evict(Offset),
    /// Settles a watched replica, unless what it was watched for is over, as a commit usually is.
    EndWatch,
    /// Writes the high watermark to the disk.
    NoteCommit,
}

/// What a replica is prefetched for.
#[derive(Clone, Copy)]
pub enum Access {
    Edit,
    Read,
}

/// Aligned, so that two threads write to no cache line in common.
#[derive(Default)]
#[repr(align(128))]
pub struct Shard {
    pub hosted: Map<ReplicaId, Box<Hosted>>,
    pub touched: Vec<ReplicaId>,
    pub posts: Vec<(ReplicaId, Post)>,
    /// The sum of its replicas' `producer_bytes`.
    pub producer_bytes: usize,
}

impl Shard {
    pub fn visits_due(&self) -> usize {
        self.posts.len() + self.touched.len()
    }

    pub fn take_posts(&mut self) {
        let mut posts = self.posts.drain(..);
        while posts.len() > 0 {
            let next = posts.as_slice().iter().take(PREFETCHED);
            let next = next.filter(|(_, post)| !matches!(post, Post::Evict(_)));
            prefetch_all(
                next.filter_map(|(id, _)| self.hosted.get(id).map(Box::as_ref)),
                Access::Edit,
            );
            for (replica_id, post) in posts.by_ref().take(PREFETCHED) {
                if let Some(hosted) = self.hosted.get_mut(&replica_id)
                    && post.deliver(hosted)
                {
                    hosted.touch(&mut self.touched);
                }
            }
        }
        drop(posts);
        self.posts.shrink_to(RETAINED_POSTS);
    }

    /// Calls `settle` on each touched replica, in the order in which they were touched.
    pub fn settle(&mut self, mut settle: impl FnMut(&mut Hosted)) {
        // The others are in this core's cache once they have taken their posts.
        let edited = self.touched.len();
        self.take_posts();
        for (place, replica_id) in self.touched.iter().enumerate() {
            if place < edited && place.is_multiple_of(PREFETCHED) {
                let next = self.touched[place..edited].iter();
                prefetch_all(
                    next.filter_map(|id| self.hosted.get(id).map(Box::as_ref)),
                    Access::Edit,
                );
            }
            if let Some(hosted) = self.hosted.get_mut(replica_id) {
                hosted.is_touched = false;
                settle(hosted);
                let bytes = hosted.replica.log.producer_state().memory_bytes();
                self.producer_bytes -= std::mem::replace(&mut hosted.producer_bytes, bytes);
                self.producer_bytes += bytes;
            }
        }
        self.touched.clear();
    }
}

impl Post {
    /// Returns whether the replica must be settled.
    fn deliver(self, hosted: &mut Hosted) -> bool {
        let replica = &mut hosted.replica;
        match self {
            Self::Step(step) => take_step(replica, step),
            Self::Progress(follower, progress) => {
                let Some((leader, _)) = replica.as_leader() else { return false };
                leader.record_progress(follower, progress);
            }
            Self::Fsynced(ticket) => replica.log.fsynced(ticket),
            Self::Evict(end) => {
                replica.log.forget_before(end);
                return false;
            }
            Self::EndWatch => {
                hosted.is_watched = false;
                return hosted.needs_watching;
            }
            Self::NoteCommit => {
                hosted.is_unnoted = false;
                replica.log.note_commit();
            }
        }
        true
    }
}

fn take_step(replica: &mut LocalReplica, step: Step) {
    let (partition, replica_id) = (replica.partition, replica.id);
    let (follower, log) = replica.as_follower().expect("a following replica is a follower");
    let was_in_conflict = follower.is_in_conflict();
    follower.take(log, step);
    if follower.is_in_conflict() && !was_in_conflict {
        tracing::error!(
            %partition, %replica_id, leader = %follower.leader, committed = %log.committed(),
            "the leader lacks records that this replica knows to be committed; it has stopped \
             following and keeps them"
        );
    }
}

/// [Prefetches](hawser_replication::prefetch) the first [`PREFETCHED`]. Each pass reads what the
/// last has asked for.
pub fn prefetch_all<'a>(replicas: impl Iterator<Item = &'a Hosted>, access: Access) {
    let mut found: [Option<&Hosted>; PREFETCHED] = [None; _];
    for (place, hosted) in found.iter_mut().zip(replicas) {
        prefetch(hosted);
        *place = Some(hosted);
    }
    let found = || found.iter().map_while(|it| *it);
    if let Access::Read = access {
        return found().for_each(|it| it.replica.prefetch_for_read());
    }
    for hosted in found() {
        hosted.replica.prefetch();
        hosted.waits.prefetch();
    }
    found().filter_map(|it| it.replica.leader()).for_each(|it| prefetch(it.peers()));
}
