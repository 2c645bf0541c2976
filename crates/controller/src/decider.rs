//! Turns what brokers and operators say into records. It knows nothing of Raft or the network.
//!
//! # Invariant
//!
//! All that must outlive a controller is in the records and notes. The rest (who was heard when,
//! sizes, candidacies) brokers repeat to each new controller.

mod access;
mod balance;
mod brokers;
mod ceilings;
mod chronicle;
mod controllers;
mod disks;
mod draft;
mod drain;
mod index;
mod leadership;
mod liveness;
mod log_start;
mod mover;
mod old_disks;
mod operations;
mod overview;
mod placement;
mod racks;
mod relief;
mod repair;
mod replicas;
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
use self::chronicle::Chronicle;
pub use self::chronicle::News;
pub use self::draft::Draft;
use self::liveness::Contact;
use self::repair::Repair;
use crate::Settings;
use crate::ledger::{Decisions, Ledger};
use crate::notes::Note;
use crate::timekeeper::Timekeeper;

const LIVENESS_INTERVAL: Duration = Duration::from_millis(50);
const POSITION_INTERVAL: Duration = Duration::from_secs(2);
const TIME_INTERVAL: Duration = Duration::from_secs(60);
const REPAIR_INTERVAL: Duration = Duration::from_millis(200);
const LEADERSHIP_INTERVAL: Duration = Duration::from_millis(250);
const BALANCE_INTERVAL: Duration = Duration::from_millis(500);
/// By then every running broker has told a new controller the size of its replicas and disks.
const FIGURES_WAIT: Duration = Duration::from_millis(1500);
/// A longer answer is not worth a place in the log.
const LONGEST_REMEMBERED_ANSWER_BYTES: usize = 16 << 10;

type Outcome<T = ()> = Result<T, Rejection>;

pub struct Decider {
    settings: Settings,
    topic_defaults: TopicSettings,
    draft: Draft,
    /// The metadata that holds all the decisions of earlier controllers.
    took_over_at: Position,
    contacts: Map<NodeId, Contact>,
    /// Disk positions that have been reported and not yet noted.
    positions: BTreeMap<Place, u64>,
    /// The replicas that are backfilling or in conflict.
    progress: BTreeMap<ReplicaId, ReplicaReport>,
    liveness_check: Chore,
    position_noting: Chore,
    time_noting: Chore,
    repair_round: Chore,
    leadership_round: Chore,
    balance_round: Chore,
    repair: Repair,
    balancer: Balancer,
    chronicle: Chronicle,
    timekeeper: Timekeeper,
    /// As the event log last said.
    reported_clocks: ClockStatus,
    /// Those that the quorum has not heard from lately, as of the request that is being served.
    pub missing_controllers: Vec<NodeId>,
}

/// Something to do every so often.
struct Chore {
    interval: Duration,
    due: Instant,
}

impl Decider {
    /// `metadata_log_id` is used if the log is new.
    pub fn new(
        id: NodeId,
        mut draft: Draft,
        ledger: &Ledger,
        settings: Settings,
        metadata_log_id: MetadataLogId,
    ) -> Self {
        draft.take_over(ledger);
        let now = draft.now;
        let contact = |id| (id, Contact::new(now, settings.broker_session_timeout));
        let mut decider = Self {
            topic_defaults: settings.default_topic_settings().expect("the settings were checked"),
            draft,
            took_over_at: ledger.cluster.position,
            contacts: ledger.cluster.brokers().map(|broker| contact(broker.id)).collect(),
            positions: BTreeMap::new(),
            progress: BTreeMap::new(),
            liveness_check: Chore { interval: LIVENESS_INTERVAL, due: now },
            position_noting: Chore { interval: POSITION_INTERVAL, due: now },
            time_noting: Chore { interval: TIME_INTERVAL, due: now + FIGURES_WAIT },
            repair_round: Chore { interval: REPAIR_INTERVAL, due: now + FIGURES_WAIT },
            leadership_round: Chore { interval: LEADERSHIP_INTERVAL, due: now },
            balance_round: Chore { interval: BALANCE_INTERVAL, due: now + FIGURES_WAIT },
            repair: Repair::default(),
            balancer: Balancer::default(),
            chronicle: Chronicle::default(),
            timekeeper: Timekeeper::new(id, ledger.notes.steady_time(), now),
            reported_clocks: ClockStatus::default(),
            missing_controllers: Vec::new(),
            settings,
        };
        if ledger.cluster.metadata_log_id().is_none() {
            decider.draft.record(Record::Genesis(metadata_log_id));
        }
        decider.refresh_defaults();
        decider.survey_racks();
        decider
    }

    /// Does the chores that are due, and hands over all that was decided since the last call.
    pub fn finish_step(&mut self, Now { instant: now, wall }: Now) -> Decisions {
        self.draft.now = now;
        if self.liveness_check.is_due(now) {
            self.fence_the_silent();
        }
        if self.position_noting.is_due(now) {
            self.note_positions();
            self.forget_dropped_replicas();
        }
        self.note_time(now);
        if self.repair_round.is_due(now) {
            self.survey_racks();
            self.repair();
        }
        if self.leadership_round.is_due(now) {
            self.return_leadership();
        }
        if self.balance_round.is_due(now) {
            self.balance();
        }
        let timeline = self.take_entries(wall);
        Decisions { timeline, ..self.draft.take_decisions() }
    }

    /// A request that changed something gets the same reply if it is repeated.
    pub fn ask(&mut self, now: Instant, id: AskId, request: Request) -> Reply {
        self.draft.now = now;
        let remembered = self.draft.notes().answer(id);
        if let Some(reply) = remembered.and_then(|bytes| postcard::from_bytes(bytes).ok()) {
            return reply;
        }
        let records_before = self.draft.pending().len();
        let reply = self.serve(request);
        // A request that has only one possible reply is safe to serve again.
        if self.draft.pending().len() > records_before && reply != Reply::Done {
            let bytes = postcard::to_stdvec(&reply).expect("a reply encodes");
            if bytes.len() <= LONGEST_REMEMBERED_ANSWER_BYTES {
                self.draft.note(Note::Answered(id, bytes));
            }
        }
        reply
    }

    /// Decided in this step.
    pub fn pending_records(&self) -> usize {
        self.draft.pending().len()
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

impl Chore {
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
