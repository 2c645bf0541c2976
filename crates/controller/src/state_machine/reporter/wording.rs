//! The wording of each event.

use std::time::Duration;

use hawser_model::metadata::{BrokerState, DiskState};
use hawser_model::{NodeId, Timestamp};
use hawser_protocol::peer::admin::{ClockStatus, Operation, Slowness};
use hawser_protocol::peer::status_query::{ClusterEvent, Severity};

/// How many items a list names. A longer list ends in a count.
const MOST_NAMED: usize = 6;

/// An entry of the event log that has no timestamp yet.
#[derive(Clone)]
pub struct EventText(ClusterEvent);

impl EventText {
    pub(super) fn new(severity: Severity, title: String, detail: impl Into<String>) -> Self {
        Self(ClusterEvent { severity, title, detail: detail.into(), ..ClusterEvent::default() })
    }

    pub(super) fn at(self, at: Timestamp) -> ClusterEvent {
        ClusterEvent { at, ..self.0 }
    }

    pub(super) fn about(self, brokers: &[NodeId]) -> Self {
        Self(ClusterEvent { brokers: brokers.to_vec(), ..self.0 })
    }

    fn of_departure(self, brokers: &[NodeId]) -> Self {
        Self(ClusterEvent { is_departure: true, ..self.about(brokers).0 })
    }

    pub(super) fn with(mut self, more: impl IntoIterator<Item = String>) -> Self {
        let own = Some(self.0.detail).filter(|detail| !detail.is_empty());
        self.0.detail = own.into_iter().chain(more).collect::<Vec<_>>().join("; ");
        self
    }

    pub fn controller_took_over(id: NodeId, term: u64) -> Self {
        Self::new(
            Severity::Recovery,
            format!("controller {id} is now active"),
            format!("term {term}"),
        )
    }

    pub(super) fn failover_ended(took: Duration) -> Self {
        let title = format!("the rest of a large failover took {:.1} s", took.as_secs_f64());
        Self::new(Severity::Routine, title, "")
    }

    pub fn metadata_salvaged() -> Self {
        let title = "the controllers lost decisions, and have salvaged the metadata".to_owned();
        Self::new(Severity::Warning, title, "every partition elects its leader again")
    }

    pub fn clocks(status: &ClockStatus) -> Self {
        match status.warnings().as_slice() {
            [] => Self::new(Severity::Recovery, "the nodes' clocks agree again".to_owned(), ""),
            all => Self::new(
                Severity::Warning,
                "the nodes' clocks disagree with each other, or show an outage".to_owned(),
                list(all),
            ),
        }
    }

    /// A broker has restarted before its old process was fenced.
    pub fn broker_restarted(id: NodeId) -> Self {
        let why = "a new process has registered in its place";
        Self::new(Severity::Warning, format!("broker {id} has restarted"), why).of_departure(&[id])
    }

    pub fn broker_ended(id: NodeId, was: BrokerState) -> Self {
        let (severity, what, why) = match was {
            BrokerState::Stopping => (Severity::Routine, "has stopped", ""),
            _ => (Severity::Failure, "is down", "its process has ended"),
        };
        Self::new(severity, format!("broker {id} {what}"), why).of_departure(&[id])
    }

    pub fn brokers_silent(ids: &[NodeId], silence: Duration) -> Self {
        let title =
            format!("{} {} down", name_brokers(ids), if ids.len() == 1 { "is" } else { "are" });
        Self::new(Severity::Failure, title, format!("no heartbeat for {silence:.1?}"))
            .of_departure(ids)
    }

    pub fn broker_heard(id: NodeId, state: BrokerState) -> Self {
        let (severity, what, why) = match state {
            BrokerState::Stopping => {
                (Severity::Warning, "is stopping", "it was asked to shut down")
            }
            _ => (Severity::Recovery, "is back", "its heartbeats have resumed"),
        };
        Self::new(severity, format!("broker {id} {what}"), why).about(&[id])
    }

    /// Each disk with its new state, and whether it has just been opened with writes missing.
    pub fn disks_changed(broker: NodeId, disks: &[(&str, DiskState, bool)]) -> Self {
        let words = |&(_, state, is_lossy): &(&str, _, _)| match (state, is_lossy) {
            (DiskState::Failed, _) => (Severity::Failure, "failed"),
            (DiskState::Replaced, _) => (Severity::Warning, "turned out to be replaced"),
            (DiskState::Starved, _) => (Severity::Warning, "waited for file descriptors or memory"),
            (DiskState::Stalled, _) => (Severity::Warning, "stalled"),
            (DiskState::Full, _) => (Severity::Warning, "filled up"),
            (_, true) => (Severity::Warning, "opened with writes missing"),
            (_, false) => (Severity::Recovery, "recovered"),
        };
        let most_severe = disks.iter().map(words).min_by_key(|(severity, _)| *severity);
        let (severity, verb) = most_severe.expect("some disk has changed");
        let (named, others): (Vec<(&str, _, _)>, Vec<_>) =
            disks.iter().copied().partition(|it| words(it).1 == verb);
        let subject = count_disks(named.len());
        let paths: Vec<_> = named.iter().map(|disk| disk.0).collect();
        let others = others.iter().map(|disk| format!("{} {}", disk.0, words(disk).1));
        Self::new(severity, format!("{subject} of broker {broker} {verb}"), list(&paths))
            .about(&[broker])
            .with(others)
    }

    pub fn disks_turned_slow(broker: NodeId, paths: &[String], slowness: Slowness) -> Self {
        let verb = if paths.len() == 1 { "is" } else { "are" };
        let title = format!("{} of broker {broker} {verb} slow", count_disks(paths.len()));
        Self::new(Severity::Warning, title, format!("{}: {slowness}", list(paths))).about(&[broker])
    }

    pub fn disks_untried(broker: NodeId, paths: &[String]) -> Self {
        let title = format!("{} of broker {broker} may still be slow", count_disks(paths.len()));
        let detail =
            "nothing is written that could show it, so balancing passes it over for an hour";
        Self::new(Severity::Warning, title, format!("{}: {detail}", list(paths))).about(&[broker])
    }

    pub fn move_given_up(partition: &str, why: String) -> Self {
        let title = format!("the move of {partition} will not reach its target");
        Self::new(Severity::Warning, title, why)
    }

    pub fn disks_kept_up(broker: NodeId, paths: &[String]) -> Self {
        let verb = if paths.len() == 1 { "is" } else { "are" };
        let title =
            format!("{} of broker {broker} {verb} no longer slow", count_disks(paths.len()));
        Self::new(Severity::Recovery, title, list(paths)).about(&[broker])
    }

    /// `waits` are its own and its peers'.
    pub fn broker_overloaded(id: NodeId, sign: &str, waits: [Duration; 2]) -> Self {
        let [wait, peers_wait] = waits.map(|it| it.as_millis());
        let detail =
            format!("{sign} {wait} ms, against {peers_wait} ms on its peers, so it leads less");
        Self::new(Severity::Warning, format!("broker {id} is overloaded"), detail).about(&[id])
    }

    pub fn broker_bears_its_share(id: NodeId) -> Self {
        let title = format!("broker {id} is no longer overloaded");
        Self::new(Severity::Recovery, title, "it has all its leaders back").about(&[id])
    }

    pub fn controllers_changed(id: NodeId, has_joined: bool) -> Self {
        let change = if has_joined { "is now a voter" } else { "has left the quorum" };
        Self::new(Severity::Routine, format!("controller {id} {change}"), "")
    }

    pub fn topic_created(name: &str, partitions: usize, replicas: usize) -> Self {
        let shape =
            [count(partitions, "partition", "partitions"), count(replicas, "replica", "replicas")];
        Self::new(Severity::Routine, format!("topic {name} was created"), shape.join(", "))
    }

    pub fn topic_deleted(name: &str) -> Self {
        Self::new(Severity::Routine, format!("topic {name} was deleted"), "")
    }

    pub fn topic_set_aside(old: &str, new: &str) -> Self {
        Self::new(Severity::Routine, format!("topic {old} was set aside as {new}"), "")
    }

    pub fn mirror_changed(name: &str, what: &str) -> Self {
        Self::new(Severity::Routine, format!("mirror {name} was {what}"), "")
    }

    pub fn mirror_troubled(name: &str, count: usize, first: &str) -> Self {
        let text = format!("mirror {name} has trouble with {count} of its topics: {first}");
        Self::new(Severity::Warning, text, "")
    }

    pub fn mirror_hides(name: &str, count: usize) -> Self {
        let text = format!(
            "mirror {name} hides {count} more of its transactions, which a loss has torn at its source"
        );
        Self::new(Severity::Warning, text, "")
    }

    pub fn mirror_halted(name: &str, count: usize, first: &str) -> Self {
        let text = format!("mirror {name} has stopped copying {count} of its partitions: {first}");
        Self::new(Severity::Warning, text, "")
    }

    /// `subjects` are what the operations of this kind name.
    pub fn operator_asked(operation: &Operation, subjects: &[String], remarks: &[&String]) -> Self {
        let (severity, action) = match operation {
            Operation::Reassign { .. } | Operation::MoveToDisk { .. } => {
                (Severity::Routine, "move")
            }
            Operation::Cancel(_) => (Severity::Routine, "stop moving"),
            Operation::ElectPreferred(_) => (Severity::Routine, "restore the preferred leader of"),
            Operation::ElectUnclean(_)
            | Operation::ElectUncleanWith { .. }
            | Operation::ElectSurvivor(_) => (Severity::Failure, "hold an unclean election for"),
            Operation::DecideTransaction { .. } | Operation::DoubtTransactions { .. } => {
                (Severity::Warning, "decide a transaction in")
            }
            Operation::Drain { .. } | Operation::DrainBrokers(_) => (Severity::Routine, "drain"),
            Operation::Undrain { .. } => (Severity::Routine, "stop draining"),
            Operation::AddController(..) => (Severity::Routine, "add"),
            Operation::RemoveBroker(_)
            | Operation::RemoveDisk(_)
            | Operation::RemoveController(_) => (Severity::Warning, "remove"),
            Operation::Resume(_) => (Severity::Warning, "end the wait of offline partitions, by"),
            Operation::Rebalance => (Severity::Routine, "rebalance"),
            Operation::SetReplicationFactor { .. } => {
                (Severity::Routine, "change the replication factor of")
            }
            Operation::TrustClocks => (Severity::Warning, "trust the clocks of"),
            Operation::RaiseFeatureLevel(_) => (Severity::Warning, "raise the feature level of"),
        };
        Self::new(
            severity,
            format!("an operator asked to {action} {}", list(subjects)),
            list(remarks),
        )
    }

    pub(super) fn fully_replicated(after: Duration) -> Self {
        let title = "every partition has all its replicas in sync".to_owned();
        Self::new(Severity::Recovery, title, format!("after {after:.1?}"))
    }
}

pub fn count(number: usize, one: &str, many: &str) -> String {
    format!("{number} {}", if number == 1 { one } else { many })
}

fn count_disks(number: usize) -> String {
    if number == 1 { "a disk".into() } else { format!("{number} disks") }
}

pub fn name_brokers(ids: &[NodeId]) -> String {
    format!("{} {}", if ids.len() == 1 { "broker" } else { "brokers" }, list(ids))
}

fn list(items: &[impl ToString]) -> String {
    let named: Vec<_> = items.iter().take(MOST_NAMED).map(ToString::to_string).collect();
    match items.len() - named.len() {
        0 => named.join(", "),
        more => format!("{} and {more} more", named.join(", ")),
    }
}
