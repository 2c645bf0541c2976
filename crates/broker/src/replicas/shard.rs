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
use smallvec::SmallVec;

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

/// How much of a replica may have changed, and so must be settled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Touch {
    /// Only how far it and its followers have fsynced, or the time. That concerns its role alone, which
    /// takes a fraction of its memory. Most visits are such.
    Role,
    Whole,
}

/// What a replica is prefetched for.
#[derive(Clone, Copy)]
pub enum Access {
    Edit,
    /// For no more than [`Touch::Role`] covers.
    Role,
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
            prefetch_all(
                next.filter_map(|(id, post)| Some((&**self.hosted.get(id)?, post.access()?))),
            );
            for (replica_id, post) in posts.by_ref().take(PREFETCHED) {
                if let Some(hosted) = self.hosted.get_mut(&replica_id)
                    && let Some(touch) = post.deliver(hosted)
                {
                    hosted.touch(touch, &mut self.touched);
                }
            }
        }
        drop(posts);
        self.posts.shrink_to(RETAINED_POSTS);
    }

    /// Calls `settle` on each touched replica, in the order in which they were touched.
    pub fn settle(&mut self, mut settle: impl FnMut(&mut Hosted, Touch) -> Touch) {
        self.take_posts();
        for next in self.touched.chunks(PREFETCHED) {
            // The others have taken a post, so their roles are in this core's cache.
            let whole = next.iter().filter_map(|id| self.hosted.get(id));
            let whole = whole.filter(|it| it.touch == Some(Touch::Whole));
            prefetch_all(whole.map(|it| (&**it, Access::Edit)));
            for replica_id in next {
                let Some(hosted) = self.hosted.get_mut(replica_id) else { continue };
                // It may have been replaced since it was touched.
                let touch = hosted.touch.take().unwrap_or(Touch::Whole);
                if settle(hosted, touch) == Touch::Whole {
                    let bytes = hosted.replica.log.producer_state().memory_bytes();
                    self.producer_bytes -= std::mem::replace(&mut hosted.producer_bytes, bytes);
                    self.producer_bytes += bytes;
                }
            }
        }
        self.touched.clear();
    }
}

impl Post {
    fn access(&self) -> Option<Access> {
        match self {
            Self::Step(_) | Self::NoteCommit => Some(Access::Edit),
            Self::Progress(..) | Self::Fsynced(_) | Self::EndWatch => Some(Access::Role),
            Self::Evict(_) => None,
        }
    }

    /// Returns how much of the replica must be settled.
    fn deliver(self, hosted: &mut Hosted) -> Option<Touch> {
        let replica = &mut hosted.replica;
        let is_whole = match self {
            Self::Step(step) => {
                take_step(replica, step);
                true
            }
            Self::Progress(follower, progress) => {
                let (leader, log) = replica.as_leader()?;
                leader.record_progress(follower, progress);
                leader.may_commit(log)
            }
            Self::Fsynced(ticket) => {
                let has_awaited_pages = !replica.log.are_pages_durable();
                replica.log.fsynced(ticket);
                has_awaited_pages || replica.leader().is_some_and(|it| it.may_commit(&replica.log))
            }
            Self::Evict(end) => {
                replica.log.forget_before(end);
                return None;
            }
            Self::EndWatch => {
                hosted.is_watched = false;
                hosted.needs_watching.then_some(!hosted.waits.is_empty())?
            }
            Self::NoteCommit => {
                hosted.is_unnoted = false;
                replica.log.note_commit();
                true
            }
        };
        Some(if is_whole { Touch::Whole } else { Touch::Role })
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
pub fn prefetch_all<'a>(replicas: impl Iterator<Item = (&'a Hosted, Access)>) {
    let mut found = SmallVec::<[_; PREFETCHED]>::new();
    for (hosted, access) in replicas.take(PREFETCHED) {
        match access {
            Access::Edit | Access::Read => prefetch(hosted),
            Access::Role => {
                prefetch(&hosted.touch);
                prefetch(&hosted.waits);
                prefetch(&hosted.settled_bounds);
                hosted.replica.prefetch_standing();
            }
        }
        found.push((hosted, access));
    }
    for &(hosted, access) in &found {
        match access {
            Access::Edit => {
                hosted.replica.prefetch();
                hosted.waits.prefetch();
            }
            Access::Role => hosted.replica.prefetch_role(),
            Access::Read => hosted.replica.prefetch_for_read(),
        }
    }
    for &(hosted, access) in &found {
        match access {
            Access::Read => hosted.replica.log.prefetch_newest_records(),
            _ => hosted.replica.leader().into_iter().for_each(|it| prefetch(it.peers())),
        }
    }
}
