//! The controller state machine: it turns what brokers and operators say into metadata records. It
//! knows nothing of Raft or the network.
//!
//! # Invariant
//!
//! All state that must outlive a controller is in the records and the [notes](crate::notes).
//! Brokers repeat the rest to each new controller: their heartbeats, the sizes of replicas, and the
//! candidates for elections.

mod access;
mod balance;
mod brokers;
mod controllers;
mod disks;
mod drain;
mod index;
mod leadership;
mod limits;
mod liveness;
mod log_start;
mod mover;
mod old_disks;
mod operations;
mod overview;
mod pending;
mod placement;
mod racks;
mod relief;
mod repair;
mod replicas;
mod reporter;
mod spread;
mod status;
mod time;
mod topics;
mod unclean;

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_model::metadata::{Position, Record};
use hawser_model::{Instant, Map, MetadataLogId, NodeId, Now, ReplicaId, TopicSettings};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{ClockStatus, Place, Rejection, Reply, Request};
use hawser_protocol::peer::control::{AskId, ReplicaReport};

use self::balance::Balancer;
pub use self::brokers::Admission;
use self::liveness::Contact;
pub use self::pending::PendingImage;
use self::repair::Repair;
use self::reporter::EventReporter;
pub use self::reporter::EventText;
use crate::Settings;
use crate::image::{Decisions, MetadataImage};
use crate::notes::Note;
use crate::timekeeper::Timekeeper;

const LIVENESS_INTERVAL: Duration = Duration::from_millis(50);
const POSITION_INTERVAL: Duration = Duration::from_secs(2);
const TIME_INTERVAL: Duration = Duration::from_secs(60);
const REPAIR_INTERVAL: Duration = Duration::from_millis(200);
const LEADERSHIP_INTERVAL: Duration = Duration::from_millis(250);
const BALANCE_INTERVAL: Duration = Duration::from_millis(500);
/// Within this time of a takeover, every running broker has reported the sizes of its replicas and
/// disks.
const REPORTS_WAIT: Duration = Duration::from_millis(1500);
/// A longer answer is not written to the log, so a repeat of its request is served again.
const LONGEST_REMEMBERED_ANSWER_BYTES: usize = 16 << 10;

type Outcome<T = ()> = Result<T, Rejection>;

pub struct StateMachine {
    settings: Settings,
    topic_defaults: TopicSettings,
    pending: PendingImage,
    /// The metadata position that includes all the decisions of earlier controllers.
    took_over_at: Position,
    contacts: Map<NodeId, Contact>,
    /// The disks' write counters that have been reported but not yet written to the notes.
    positions: BTreeMap<Place, u64>,
    /// The replicas that are backfilling or in conflict.
    progress: BTreeMap<ReplicaId, ReplicaReport>,
    liveness_check: PeriodicTask,
    position_noting: PeriodicTask,
    time_noting: PeriodicTask,
    repair_pass: PeriodicTask,
    leadership_pass: PeriodicTask,
    balance_pass: PeriodicTask,
    repair: Repair,
    balancer: Balancer,
    reporter: EventReporter,
    timekeeper: Timekeeper,
    /// The clock status that was last written to the event log.
    reported_clocks: ClockStatus,
    /// Those that the quorum has not heard from lately, as of the request that is being served.
    pub missing_controllers: Vec<NodeId>,
}

/// A task that runs at a fixed interval.
struct PeriodicTask {
    interval: Duration,
    due: Instant,
}

impl StateMachine {
    /// `metadata_log_id` is used if the log is new.
    pub fn new(
        id: NodeId,
        mut pending: PendingImage,
        image: &MetadataImage,
        settings: Settings,
        metadata_log_id: MetadataLogId,
    ) -> Self {
        pending.take_over(image);
        let now = pending.now;
        let contact = |id| (id, Contact::new(now, settings.broker_session_timeout));
        let mut state_machine = Self {
            topic_defaults: settings.default_topic_settings().expect("the settings were checked"),
            pending,
            took_over_at: image.cluster.position,
            contacts: image.cluster.brokers().map(|broker| contact(broker.id)).collect(),
            positions: BTreeMap::new(),
            progress: BTreeMap::new(),
            liveness_check: PeriodicTask { interval: LIVENESS_INTERVAL, due: now },
            position_noting: PeriodicTask { interval: POSITION_INTERVAL, due: now },
            time_noting: PeriodicTask { interval: TIME_INTERVAL, due: now + REPORTS_WAIT },
            repair_pass: PeriodicTask { interval: REPAIR_INTERVAL, due: now + REPORTS_WAIT },
            leadership_pass: PeriodicTask { interval: LEADERSHIP_INTERVAL, due: now },
            balance_pass: PeriodicTask { interval: BALANCE_INTERVAL, due: now + REPORTS_WAIT },
            repair: Repair::default(),
            balancer: Balancer::default(),
            reporter: EventReporter::default(),
            timekeeper: Timekeeper::new(id, image.notes.steady_time(), now),
            reported_clocks: ClockStatus::default(),
            missing_controllers: Vec::new(),
            settings,
        };
        if image.cluster.metadata_log_id().is_none() {
            state_machine.pending.record(Record::Genesis(metadata_log_id));
        }
        state_machine.refresh_defaults();
        state_machine.refresh_racks();
        state_machine
    }

    /// Runs the periodic tasks that are due, and returns all that was decided since the last call.
    pub fn finish_step(&mut self, Now { instant: now, wall }: Now) -> Decisions {
        self.pending.now = now;
        if self.liveness_check.is_due(now) {
            self.fence_timed_out_brokers();
        }
        if self.position_noting.is_due(now) {
            self.note_positions();
            self.forget_dropped_replicas();
        }
        self.note_time(now);
        if self.repair_pass.is_due(now) {
            self.refresh_racks();
            self.repair();
        }
        if self.leadership_pass.is_due(now) {
            self.elect_preferred_leaders();
        }
        if self.balance_pass.is_due(now) {
            self.balance();
        }
        let event_log = self.take_events(wall);
        Decisions { event_log, ..self.pending.take_decisions() }
    }

    /// Serves an admin request. A request that changed something gets the same reply if it is
    /// repeated.
    pub fn ask(&mut self, now: Instant, id: AskId, request: Request) -> Reply {
        self.pending.now = now;
        let remembered = self.pending.notes().answer(id);
        if let Some(reply) = remembered.and_then(|bytes| postcard::from_bytes(bytes).ok()) {
            return reply;
        }
        let records_before = self.pending.unproposed().len();
        let reply = self.serve(request);
        // A request that has only one possible reply is safe to serve again.
        if self.pending.unproposed().len() > records_before && reply != Reply::Done {
            let bytes = postcard::to_stdvec(&reply).expect("a reply encodes");
            if bytes.len() <= LONGEST_REMEMBERED_ANSWER_BYTES {
                self.pending.note(Note::Answered(id, bytes));
            }
        }
        reply
    }

    /// How many records have been decided in this step.
    pub fn pending_records(&self) -> usize {
        self.pending.unproposed().len()
    }

    fn serve(&mut self, request: Request) -> Reply {
        match request {
            Request::Barrier => Reply::Done,
            Request::CreateTopics { topics, validate_only } => {
                Reply::Created(self.create_topics(&topics, validate_only))
            }
            Request::DeleteTopics(ids) => {
                Reply::Each(ids.into_iter().map(|id| self.delete_topic(id)).collect())
            }
            Request::CreatePartitions { topics, validate_only } => {
                Reply::Each(self.grow_topics(&topics, validate_only))
            }
            Request::AlterTopics { topics, validate_only } => {
                Reply::Each(self.alter_topics(&topics, validate_only))
            }
            Request::AdvanceLogStarts(proposals) => {
                proposals.into_iter().for_each(|proposal| self.advance_log_start(proposal));
                Reply::Done
            }
            Request::Operate { operations, dry_run } => {
                Reply::Plans(self.operate(&operations, dry_run))
            }
            Request::ChangeAccess(lists) => {
                Reply::Each(lists.into_iter().map(|it| self.change_access(it)).collect())
            }
            Request::Status => Reply::Status(Box::new(self.status())),
            Request::SetQuotas(lists) => {
                let records = |list: Vec<_>| list.into_iter().map(Box::new).map(Record::Quota);
                let set = |list| self.record_configs(records(list).collect());
                Reply::Each(lists.into_iter().map(set).collect())
            }
            Request::SetThrottles(throttles) => {
                let records = throttles.into_iter().map(Record::Throttle).collect();
                Reply::Each(vec![self.record_configs(records)])
            }
        }
    }
}

impl PeriodicTask {
    fn is_due(&mut self, now: Instant) -> bool {
        let is_due = now >= self.due;
        if is_due {
            self.due = now + self.interval;
        }
        is_due
    }
}

fn reject<T>(code: ErrorCode, why: impl Into<String>) -> Outcome<T> {
    Err(Rejection::new(code, why))
}
