//! Tiered storage: leaders upload committed records to the object store and expire them there, and
//! any replica reads from there what its disk no longer has.
//!
//! # Invariant
//!
//! Each step rests on a commit by the controller. An object is written and read back, then its
//! manifest's name is committed, and only then may the local start pass it. A log start offset is
//! committed, then a manifest without the objects before it, and only then are those deleted. So a
//! crash or a change of leader at any point only leaves work to be done again.

mod expiry;
mod lag;
mod notes;
mod policy;
mod proposals;
mod purges;
mod reads;
mod store;
mod sweeps;
mod turns;
mod uploads;

use std::ops::Range;

use hawser_model::metadata::{Partition, Tiered, Topic, TopicFolder, Uploaded};
use hawser_model::{LeaderEpoch, Offset, PartitionId, ReplicaId, Timestamp};
use hawser_protocol::peer::admin::UploadLag;
use hawser_storage::ReadError;
use hawser_tiering::{Command, Failure, Horizons, Reply};

use self::expiry::Expiry;
use self::lag::LagSurvey;
use self::proposals::Proposals;
use self::purges::Purges;
use self::reads::Reads;
use self::store::Store;
use self::sweeps::Sweep;
use self::turns::Turns;
use self::uploads::Upload;
use crate::disks::{Disks, Query};
use crate::env::Env;
use crate::log_start::StartProposals;
use crate::replicas::{Hosted, Replicas};
use crate::view::View;
use crate::waiter::{Outcome, TierTask, Waiter};

#[derive(Default)]
pub struct Tier {
    store: Store,
    reads: Reads,
    uploads: Turns<Upload>,
    expiries: Turns<Expiry>,
    sweeps: Turns<Sweep>,
    proposals: Proposals,
    purges: Purges,
    lag: LagSurvey,
    /// The cluster time at the last tick.
    time: Timestamp,
}

/// The replica manager's other parts that tiering uses.
pub struct Parts<'a> {
    pub replicas: &'a mut Replicas,
    pub disks: &'a mut Disks,
    pub starts: &'a mut StartProposals,
}

/// All that a leader's upload or expiry can use.
struct Work<'a, 'env> {
    env: &'a mut Env<'env>,
    parts: Parts<'a>,
    store: &'a mut Store,
    proposals: &'a mut Proposals,
}

/// The metadata of a tiered partition that a replica here leads.
#[derive(Clone, Copy)]
struct Led<'a> {
    id: PartitionId,
    replica_id: ReplicaId,
    topic: &'a Topic,
    partition: &'a Partition,
    folder: TopicFolder,
    /// Whether the feature level has [`Tiered::expired_end`].
    tracks_expiry: bool,
}

impl<'a> Led<'a> {
    fn by(view: &'a View, hosted: &Hosted) -> Option<Self> {
        let (id, replica_id) = (hosted.replica.partition, hosted.replica.id);
        let epoch = hosted.replica.log.tier().and(hosted.replica.leader())?.epoch();
        let partition = view.cluster.partition(id).filter(|it| it.epoch == epoch)?;
        let (topic, folder) = (view.cluster.topic(id.topic)?, view.cluster.folder_of(id.topic)?);
        let tracks_expiry = view.cluster.feature_level() >= Tiered::LEVEL;
        Some(Self { id, replica_id, topic, partition, folder, tracks_expiry })
    }

    /// What the metadata can have of this [`Tiered::expired_end`].
    fn recorded(self, expired_end: Offset) -> Offset {
        if self.tracks_expiry { expired_end } else { Offset::ZERO }
    }

    fn uploaded(self) -> Option<&'a Uploaded> {
        Some(&self.partition.tiered.as_ref()?.uploaded)
    }
}

impl Tier {
    /// The replica's metadata may have changed, or it is gone.
    pub fn follow(&mut self, env: &mut Env, replica_id: ReplicaId, hosted: Option<&Hosted>) {
        let led = hosted.and_then(|it| Led::by(env.view, it));
        self.uploads.follow(env, replica_id, led);
        self.expiries.follow(env, replica_id, led);
        self.sweeps.follow(env, replica_id, led);
    }

    pub fn wake_upload(&mut self, replica_id: ReplicaId) {
        self.uploads.wake(replica_id);
    }

    /// The records before this offset are past the local retention.
    pub fn expire_locally(&mut self, view: &View, hosted: &mut Hosted, before: Offset) {
        hosted.replica.log.expire_locally(before);
        self.spare(view, hosted, before, before);
        self.uploads.wake(hosted.replica.id);
        self.expiries.wake(hosted.replica.id);
    }

    /// No other replica can fill a gap of this leader's. What the object store has need not be filled.
    pub fn spare_gaps(&mut self, view: &View, hosted: &Hosted) {
        let end = Led::by(view, hosted).and_then(Led::uploaded).map(|it| it.end);
        if let Some(gap) = hosted.replica.log.gaps().iter().rfind(|it| Some(it.start) < end) {
            self.spare(view, hosted, gap.end, Offset::ZERO);
        }
    }

    /// A leader proposes to raise the local start to this offset, as far as that is uploaded.
    fn spare(&mut self, view: &View, hosted: &Hosted, before: Offset, expired_end: Offset) {
        if let Some(led) = Led::by(view, hosted)
            && let Some(tiered) = &led.partition.tiered
            && (tiered.local_start < before.min(tiered.uploaded.end)
                || tiered.expired_end < led.recorded(expired_end).min(tiered.uploaded.end))
        {
            self.proposals.advance(led, &tiered.uploaded, before, expired_end);
        }
    }

    /// Like [`Disks::read`], for a range that starts before the replica's own records. Batches come as
    /// `Outcome::ReadRemote` for a fetch.
    pub fn read(
        &mut self,
        env: &mut Env,
        hosted: &Hosted,
        range: Range<Offset>,
        query: Query,
        waiter: Waiter,
    ) {
        self.reads.begin(env, &mut self.store, hosted.replica.partition, range, query, waiter);
    }

    /// The wait ends with `Outcome::FoundEpoch` or `Outcome::ReadFailed`.
    pub fn find_epoch(
        &mut self,
        env: &mut Env,
        id: PartitionId,
        epoch: LeaderEpoch,
        waiter: Waiter,
    ) {
        let Some(tiered) = env.view.cluster.partition(id).and_then(|it| it.tiered.as_ref()) else {
            return env.out.wake(waiter, Outcome::ReadFailed(ReadError::Missing));
        };
        let command = Command::FindEpoch { manifest: tiered.uploaded.manifest, epoch };
        self.reads.search(env, &mut self.store, command, waiter);
    }

    pub fn take_result(&mut self, env: &mut Env, id: u64, result: Result<Reply, Failure>) {
        if let Some(result) = self.store.finish(env, id, result) {
            self.reads.finish(env, &mut self.store, id, result.ok());
        }
    }

    pub fn resume(&mut self, env: &mut Env, parts: Parts, task: TierTask, outcome: Outcome) {
        let Self { store, proposals, .. } = self;
        let work = &mut Work { env, parts, store, proposals };
        match task {
            TierTask::Upload(turn) => self.uploads.resume(work, turn, outcome),
            TierTask::Expire(turn) => self.expiries.resume(work, turn, outcome),
            TierTask::Sweep(turn) => self.sweeps.resume(work, turn, outcome),
            TierTask::Proposed => proposals.finish(),
            TierTask::Purged => self.purges.finish(env.view, proposals, outcome),
        }
    }

    /// Gives waiting leaders their turns.
    pub fn settle(&mut self, env: &mut Env, parts: Parts) {
        let Self { store, proposals, .. } = self;
        let work = &mut Work { env, parts, store, proposals };
        self.uploads.settle(work);
        self.expiries.settle(work);
        self.sweeps.settle(work);
        proposals.send(env);
    }

    pub fn is_settled(&self) -> bool {
        self.uploads.is_settled() && self.expiries.is_settled() && self.sweeps.is_settled()
    }

    pub fn tick(&mut self, env: &mut Env, replicas: &Replicas, disks: &Disks) {
        let (broker, partitions) =
            (env.view.config.id, self.lag.tick(env.view, replicas, &mut self.uploads));
        if !partitions.is_empty() {
            let horizons = Horizons {
                partitions,
                torn: env.view.cluster.intents().torn().into_iter().collect(),
            };
            self.store.call(env, Command::Vouch { broker, horizons }, Waiter::Nobody);
        }
        let time = env.view.clock.cluster_now().earliest;
        if time < std::mem::replace(&mut self.time, time) {
            for leader in
                Vec::from_iter(self.expiries.states_from(ReplicaId::default()).map(|it| it.0))
            {
                self.expiries.state_mut(leader).into_iter().for_each(Expiry::forget_date);
                self.expiries.wake(leader);
            }
        }
        self.reads.tick(env);
        self.purges.tick(env, &mut self.store, disks.stored_metadata());
    }

    /// See [`hawser_mirror::calls::CopiedLog::backlog_bytes`].
    pub fn restore_backlog_bytes(&self, view: &View, hosted: &Hosted) -> Option<u64> {
        let led = Led::by(view, hosted).filter(|it| view.cluster.restores_past_disks(it.topic))?;
        let next = self.uploads.states_from(led.replica_id).next();
        let (_, upload) = next.filter(|it| it.0 == led.replica_id)?;
        Some(upload.backlog.ready(led, hosted).1)
    }

    /// `None` if this broker leads no tiered partition, and has had no failure lately.
    pub fn lag(&self, view: &View) -> Option<UploadLag> {
        let failure = self.store.late_failure(view);
        let lag = self.lag.last.clone().or_else(|| failure.is_some().then(UploadLag::default))?;
        Some(UploadLag { failure, ..lag })
    }
}
