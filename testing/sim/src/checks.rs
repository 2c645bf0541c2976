//! Watches everything that crosses a wire or goes to a disk, and panics at the first broken
//! promise.
//!
//! # Invariant
//!
//! The checks never look inside a broker or a controller, and share none of their reasoning. They
//! know only what an observer with a tap on every link and every disk could know, and the true
//! time. What may be gone they work out for themselves, from what clients sent and asked for.

mod adoption;
mod answers;
mod commits;
mod compaction;
mod disks;
mod entry;
mod groups;
mod history;
mod metadata;
mod operator;
mod policy;
mod producers;
mod retention;
mod shadow_log;
mod shares;
mod tiers;
mod time;
mod traces;
mod transactions;

use std::collections::BTreeMap;

use hawser_model::metadata::{Cluster, Position};
use hawser_model::{
    DiskId, LeaderEpoch, Map, MetadataLogId, Offset, PartitionId, ProducerId, ReplicaId, Set,
};
use hawser_protocol::kafka::StrBytes;
use hawser_protocol::peer::Message;
use hawser_protocol::peer::control::{FromBroker, FromController};
use hawser_protocol::peer::pull::{Feed, Step};

pub use self::answers::Question;
pub use self::disks::ShadowImage;
pub use self::entry::{Entry, Fingerprint};
pub use self::history::History;
pub(crate) use self::metadata::describe;
pub use self::shares::{DEAD_LETTER_TOPIC, DECODER};
pub use self::time::{RIGHT_CLOCK_ERROR_MILLIS, TrueTime};
pub use self::traces::Written;
pub use self::transactions::{TransactionId, Transactions};
use crate::agenda::Time;
use crate::coverage::Coverage;
use crate::setup::Setup;

#[derive(Default)]
pub struct Checks {
    /// The operator runs `hawser init` at each start of a controller, although a cluster exists.
    pub founds_by_mistake: bool,
    pub coverage: Coverage,
    pub time: TrueTime,
    /// As the operator configured it.
    setup: Setup,
    pub transactions: Transactions,
    pub offsets: groups::Offsets,
    pub shares: shares::Shares,
    pub tiers: tiers::Tiers,
    /// By group and generation, each with the time when it was first named.
    group_leaders: BTreeMap<(StrBytes, i32), (StrBytes, Time)>,
    metadata: metadata::Metadata,
    orders: operator::Orders,
    histories: BTreeMap<PartitionId, History>,
    policies: policy::Policies,
    /// What has become of each batch that a client has sent.
    fates: Map<Fingerprint, history::Fate>,
    /// When each leader's log grew to each end, which may be long before any disk is given the batch.
    led_ends: Map<(PartitionId, LeaderEpoch), Vec<(Offset, Time)>>,
    disks: Map<DiskId, disks::Shadow>,
    reaches: Map<ReplicaId, disks::Reach>,
    /// The epoch in which each replica last asked to follow.
    followed: Map<ReplicaId, LeaderEpoch>,
    producer_ids: Set<ProducerId>,
    /// The producers that have gone on in a re-created topic.
    resumed: Set<ProducerId>,
}

impl Checks {
    pub fn new(setup: Setup) -> Self {
        Self { setup, ..Self::default() }
    }

    /// The metadata on which the latest write was decided, for each disk that has this replica.
    fn metadata_followed_by(
        &self,
        replica_id: ReplicaId,
    ) -> impl Iterator<Item = (Option<MetadataLogId>, Position)> {
        self.disks.values().filter_map(move |shadow| shadow.metadata_followed_by(replica_id))
    }

    pub fn cluster(&self) -> &Cluster {
        &self.metadata.cluster
    }

    /// `None` until something has been written to the partition.
    pub fn history(&self, partition: PartitionId) -> Option<&History> {
        self.histories.get(&partition)
    }

    /// The latest start that a disk was given or a client told.
    pub fn log_start(&self, partition: PartitionId) -> Offset {
        self.history(partition).map_or(Offset::ZERO, |history| history.start)
    }

    pub(crate) fn message_sent(&mut self, message: &Message) {
        match message {
            Message::ToBroker(FromController::Changes { after, changes, metadata_log_id }) => {
                let stray = self.metadata.stray.clone();
                self.changes_published(*metadata_log_id, *after, changes);
                if let Some((before, next)) = stray.zip(self.metadata.stray.clone()) {
                    self.tiers_published(&before, &next);
                    // A disk is not told of a start that lies in the object store.
                    for (id, it) in next.partitions().filter(|it| it.1.tiered.is_some()) {
                        if before.partition(id).is_some_and(|before| before.start != it.start) {
                            self.start_claimed(id, it.start.offset);
                        }
                    }
                }
            }
            Message::ToBroker(FromController::Snapshot(cluster)) => {
                self.tiers_in_snapshot(cluster);
                self.snapshot_published(cluster)
            }
            Message::ToBroker(FromController::Alive { time: Some(time), .. }) => {
                self.cluster_time_told(time.uptime.current)
            }
            Message::ToController(FromBroker::Heartbeat(heartbeat)) => {
                self.heartbeat_sent(heartbeat);
                heartbeat.candidates.iter().for_each(|candidate| self.candidacy_sent(candidate));
            }
            Message::ToController(FromBroker::Ask { id, request, .. }) => {
                self.uploads_proposed(request);
                self.order_sent(*id, request)
            }
            Message::ToController(FromBroker::Recover(consent)) => {
                self.metadata.may_undo_topics |= consent.undone.is_some();
                self.recovery_ordered();
            }
            Message::Pull(pull) => {
                pull.updates
                    .iter()
                    .for_each(|(replica_id, update)| self.update_sent(*replica_id, update));
            }
            Message::Feed(Feed::Reset(_)) => self.coverage.count("stream: session reset"),
            Message::Feed(Feed::Items { items, .. }) => {
                for item in items {
                    let conflict = matches!(item.step, Step::Conflict)
                        && !self.has_lost_records(item.replica_id);
                    assert!(
                        !conflict,
                        "replica {} has committed records that its leader lacks",
                        item.replica_id
                    );
                }
            }
            _ => {}
        }
    }
}
