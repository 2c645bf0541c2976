//! One coordinator's time in office: it loads its partition, serves, and is dismissed.
//!
//! # Invariant
//!
//! An office lasts for one leader epoch, and opens only when it has replayed the whole log, all of
//! it committed, and no predecessor's writes can come back. From then on nobody else appends to
//! that log, so its machine is always the replay of the log's end.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use hawser_coordinator::{Entry, Reply, Ticket, Unreadable};
use hawser_model::{Instant, LeaderEpoch, Offset, ReplicaId};
use hawser_protocol::batch::{Batch, Outcome, up_to_bytes};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::backfill::Chunk;
use hawser_storage::Priority;

use super::{Intent, Kind};
use crate::Broker;
use crate::broker::Then;
use crate::lookup::Leading;
use crate::timers::Timer;

const LOAD_CHUNK_BYTES: u32 = 1 << 20;
/// Ends the step, so that a long load holds nothing else up.
const BREATHER: Duration = Duration::from_millis(1);
const RETRY_PAUSE: Duration = Duration::from_millis(10);

/// One leadership of one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tenure {
    pub index: u32,
    pub replica_id: ReplicaId,
    pub epoch: LeaderEpoch,
}

pub struct Office<M> {
    tenure: Tenure,
    pub is_open: bool,
    pub machine: M,
    /// The requests that the machine is keeping waiting.
    pub tickets: BTreeMap<Ticket, Then<Reply>>,
    alarm: Option<(Instant, Timer)>,
}

impl Broker {
    /// The partitions that this broker's metadata says it leads.
    pub(super) fn partitions_led<M: Kind>(&self) -> Vec<u32> {
        let all = self.cluster.topic_named(M::TOPIC).into_iter().flat_map(|it| it.partitions());
        let led = all.filter(|(_, partition)| {
            partition.leading_replica().is_some_and(|leader| leader.node == self.config.id)
        });
        led.map(|(id, _)| id.index).collect()
    }

    fn current_tenure<M: Kind>(&self, index: u32) -> Option<Tenure> {
        let partition = self.cluster.topic_named(M::TOPIC)?.partitions.get(index as usize)?;
        let leading = self.leading(partition).ok()?;
        Some(Tenure { index, replica_id: leading.replica_id, epoch: leading.leader.epoch() })
    }

    /// `None` once the tenure is over.
    pub(super) fn office<M: Kind>(&mut self, tenure: Tenure) -> Option<&mut Office<M>> {
        self.as_leading(tenure.replica_id)
            .filter(|leading| leading.leader.epoch() == tenure.epoch)?;
        let office = M::department(&mut self.coordinators).offices.get_mut(&tenure.index);
        office.filter(|office| office.tenure == tenure)
    }

    pub(crate) fn office_for<M: Kind>(
        &mut self,
        key: &str,
        intent: Intent,
    ) -> Result<Tenure, ErrorCode> {
        let partition = self.coordinating_partition::<M>(key).ok_or(ErrorCode::NotCoordinator)?;
        self.open_office::<M>(partition.index, intent)
    }

    pub(super) fn open_office<M: Kind>(
        &mut self,
        index: u32,
        intent: Intent,
    ) -> Result<Tenure, ErrorCode> {
        let tenure = self.current_tenure::<M>(index).ok_or(ErrorCode::NotCoordinator)?;
        if !self.office::<M>(tenure).is_some_and(|office| office.is_open) {
            return Err(ErrorCode::CoordinatorLoadInProgress);
        }
        if intent == Intent::Write && !self.can_commit(tenure.replica_id) {
            return Err(ErrorCode::CoordinatorNotAvailable);
        }
        Ok(tenure)
    }

    /// Whether what is appended now stands a chance.
    pub(super) fn can_commit(&self, replica_id: ReplicaId) -> bool {
        self.as_leading(replica_id).is_some_and(|leading| {
            !leading.leader.is_cut_off()
                && leading.leader.meets_min_isr()
                && self.takes_records(replica_id).is_ok()
        })
    }

    pub(super) fn append_entry(&mut self, replica_id: ReplicaId, entry: &Entry) {
        let now = self.clock.cluster_now().latest;
        let (leader, log) =
            self.replicas.edit_leader(replica_id).expect("it was just seen to lead");
        leader.append(log, entry.to_batch(now), now);
    }

    pub(super) fn review_offices<M: Kind>(&mut self) {
        let offices = M::department(&mut self.coordinators).offices.values();
        for tenure in offices.map(|office| office.tenure).collect::<Vec<_>>() {
            if self.office::<M>(tenure).is_none() {
                self.dismiss::<M>(tenure);
            }
        }
        for index in self.partitions_led::<M>() {
            if let Some(tenure) = self.current_tenure::<M>(index)
                && self.office::<M>(tenure).is_none()
            {
                let (machine, tickets) = Default::default();
                let office = Office::<M> { tenure, is_open: false, machine, tickets, alarm: None };
                M::department(&mut self.coordinators).offices.insert(index, office);
                self.load::<M>(tenure, Offset::ZERO);
            }
        }
    }

    fn dismiss<M: Kind>(&mut self, tenure: Tenure) {
        let offices = &mut M::department(&mut self.coordinators).offices;
        let office = offices.remove(&tenure.index).expect("it was just listed");
        if let Some((_, timer)) = office.alarm {
            self.timers.cancel(timer);
        }
        for then in office.tickets.into_values() {
            then(self, Reply::Refused(ErrorCode::NotCoordinator));
        }
    }

    /// Replays the log from `next` on, a chunk at a time, and then opens the office.
    fn load<M: Kind>(&mut self, tenure: Tenure, next: Offset) {
        let cut = self.truncated_at::<M>(tenure.index);
        let Some(office) = self.office::<M>(tenure) else { return };
        if cut == Some(next) {
            office.machine.replay_truncation();
        }
        let Leading { leader, log, .. } =
            self.as_leading(tenure.replica_id).expect("an office has one");
        let next = next.max(log.start());
        let rest = next..cut.filter(|&cut| cut > next).map_or(log.end(), |cut| cut.min(log.end()));
        let first_chunk = |batches| up_to_bytes(batches, LOAD_CHUNK_BYTES as usize);
        if !leader.has_taken_over(log) {
            self.load_after::<M>(RETRY_PAUSE, tenure, next);
        } else if rest.is_empty() {
            self.office::<M>(tenure).expect("it was just found").is_open = true;
            self.prompt(tenure, M::resume);
        } else if let Some(chunk) = log.in_memory(rest.clone()).map(first_chunk) {
            let end = chunk.last().expect("the range is not empty").header.end();
            if self.replay::<M>(tenure, &chunk) {
                self.load_after::<M>(BREATHER, tenure, end);
            }
        } else {
            self.load_from_disk::<M>(tenure, rest);
        }
    }

    fn truncated_at<M: Kind>(&self, index: u32) -> Option<Offset> {
        let partition = self.cluster.topic_named(M::TOPIC)?.partitions.get(index as usize)?;
        Some(partition.truncation()?.at)
    }

    fn load_from_disk<M: Kind>(&mut self, tenure: Tenure, rest: Range<Offset>) {
        let next = rest.start;
        let then = move |broker: &mut Self, read: Result<Chunk, _>| {
            // What is missing, backfill is fetching.
            let Ok(chunk) = read else { return broker.load_after::<M>(RETRY_PAUSE, tenure, next) };
            if broker.replay::<M>(tenure, &chunk.batches) {
                broker.load::<M>(tenure, chunk.range.end);
            }
        };
        self.read_from_disk(tenure.replica_id, rest, LOAD_CHUNK_BYTES, Priority::Client, then);
    }

    fn load_after<M: Kind>(&mut self, pause: Duration, tenure: Tenure, next: Offset) {
        self.timers.set(self.clock.now() + pause, move |broker| broker.load::<M>(tenure, next));
    }

    /// False if the load cannot go on.
    fn replay<M: Kind>(&mut self, tenure: Tenure, batches: &[Batch]) -> bool {
        let Some(_) = self.office::<M>(tenure) else { return false };
        let log = &self.replicas.get(tenure.replica_id).expect("an office has one").replica.log;
        let office = M::department(&mut self.coordinators).offices.get_mut(&tenure.index);
        let machine = &mut office.expect("it was just found").machine;
        let mut replay = |batch: &Batch| -> Result<(), Unreadable> {
            // The producer state knows how a transaction ended even if its marker was given up.
            match Entry::from_batch(batch)? {
                Entry::Transactional(producer, records) => {
                    match log
                        .producer_state()
                        .transactions
                        .outcome_at(producer.id, batch.header.base)
                    {
                        Some(Outcome::Commit) => machine.replay(&Entry::Records(records)),
                        Some(Outcome::Abort) => Ok(()),
                        None => machine.replay(&Entry::Transactional(producer, records)),
                    }
                }
                entry => machine.replay(&entry),
            }
        };
        batches.iter().all(|batch| {
            let (topic, index, offset) = (M::TOPIC, tenure.index, batch.header.base);
            let complain =
                |error: &_| tracing::error!(topic, index, %offset, "cannot load: {error}");
            replay(batch).inspect_err(complain).is_ok()
        })
    }

    pub(super) fn set_alarm<M: Kind>(&mut self, tenure: Tenure) {
        let offices = &mut M::department(&mut self.coordinators).offices;
        let office = offices.get_mut(&tenure.index).expect("the office is open");
        let Some(due) = office.machine.next_wake() else { return };
        if office.alarm.is_some_and(|(set, _)| set <= due) {
            return;
        }
        let timer = self.timers.set(due, move |broker| {
            if let Some(office) = broker.office::<M>(tenure) {
                office.alarm = None;
                broker.prompt(tenure, M::wake);
            }
        });
        if let Some((_, later)) = office.alarm.replace((due, timer)) {
            self.timers.cancel(later);
        }
    }
}
