//! The wording of each event.

use std::time::Duration;

use hawser_model::NodeId;
use hawser_model::metadata::{Address, BrokerState, DiskState};
use hawser_protocol::peer::admin::Operation;
use hawser_protocol::peer::survey::Tone;

use crate::rules::Reopening;

/// A longer list ends in a count.
const MOST_NAMED: usize = 8;

pub struct News {
    pub tone: Tone,
    pub title: String,
    pub detail: String,
}

impl News {
    fn new(tone: Tone, title: String, detail: impl Into<String>) -> Self {
        Self { tone, title, detail: detail.into() }
    }

    pub(super) fn with(mut self, more: impl IntoIterator<Item = String>) -> Self {
        let own = Some(self.detail).filter(|detail| !detail.is_empty());
        self.detail = own.into_iter().chain(more).collect::<Vec<_>>().join("; ");
        self
    }

    pub fn controller_took_over(id: NodeId, term: u64) -> Self {
        Self::new(Tone::Recovery, format!("controller {id} is now active"), format!("term {term}"))
    }

    pub fn broker_joined(id: NodeId, address: &Address) -> Self {
        Self::new(Tone::Routine, format!("broker {id} joined"), format!("at {address}"))
    }

    pub fn broker_restarted(id: NodeId) -> Self {
        Self::new(Tone::Recovery, format!("broker {id} has restarted"), "")
    }

    pub fn broker_ended(id: NodeId, was: BrokerState) -> Self {
        match was {
            BrokerState::Stopping => {
                Self::new(Tone::Warning, format!("broker {id} has stopped"), "")
            }
            _ => Self::new(Tone::Failure, format!("broker {id} is down"), "its process has ended"),
        }
    }

    pub fn brokers_silent(ids: &[NodeId], silence: Duration) -> Self {
        let title = match ids {
            [id] => format!("broker {id} is down"),
            _ => format!("brokers {} are down", list(ids)),
        };
        Self::new(Tone::Failure, title, format!("out of touch for {silence:.1?}"))
    }

    pub fn broker_heard(id: NodeId, state: BrokerState) -> Self {
        match state {
            BrokerState::Stopping => {
                Self::new(Tone::Warning, format!("broker {id} is stopping"), "it hands over first")
            }
            _ => Self::new(Tone::Recovery, format!("broker {id} is back"), "it is in touch again"),
        }
    }

    /// Each disk with its new state, and how it was found if it has just been opened.
    pub fn disks_changed(broker: NodeId, disks: &[(&str, DiskState, Option<Reopening>)]) -> Self {
        let words = |&(_, state, opening): &(&str, _, _)| match (state, opening) {
            (DiskState::Failed, _) => (Tone::Failure, "failed"),
            (DiskState::Replaced, _) => (Tone::Warning, "turned out to be replaced"),
            (DiskState::Stalled, _) => (Tone::Warning, "stalled"),
            (DiskState::Full, _) => (Tone::Warning, "filled up"),
            (_, Some(Reopening::Lossy)) => (Tone::Warning, "opened with writes missing"),
            (_, Some(Reopening::Unclean)) => (Tone::Recovery, "opened after a crash"),
            (_, Some(Reopening::Intact)) => (Tone::Routine, "opened"),
            (_, None) => (Tone::Recovery, "recovered"),
        };
        let gravest = disks.iter().map(words).min_by_key(|(tone, _)| *tone);
        let (tone, verb) = gravest.expect("some disk has changed");
        let (named, others): (Vec<(&str, _, _)>, Vec<_>) =
            disks.iter().copied().partition(|it| words(it).1 == verb);
        let subject =
            if named.len() == 1 { "a disk".into() } else { format!("{} disks", named.len()) };
        let paths: Vec<_> = named.iter().map(|disk| disk.0).collect();
        let others = others.iter().map(|disk| format!("{} {}", disk.0, words(disk).1));
        Self::new(tone, format!("{subject} of broker {broker} {verb}"), list(&paths)).with(others)
    }

    pub fn topic_created(name: &str, partitions: usize, copies: usize) -> Self {
        let shape = [count(partitions, "partition", "partitions"), count(copies, "copy", "copies")];
        Self::new(Tone::Routine, format!("topic {name} was created"), shape.join(", "))
    }

    pub fn topic_deleted(name: &str) -> Self {
        Self::new(Tone::Routine, format!("topic {name} was deleted"), "")
    }

    /// `subjects` are what the operations of this kind name.
    pub fn operator_asked(operation: &Operation, subjects: &[String], remarks: &[&String]) -> Self {
        let (tone, wish) = match operation {
            Operation::Reassign { .. } | Operation::MoveToDisk { .. } => (Tone::Routine, "move"),
            Operation::Cancel(_) => (Tone::Routine, "stop moving"),
            Operation::ElectPreferred(_) => (Tone::Routine, "restore the preferred leader of"),
            Operation::ElectUnclean(_) | Operation::ElectSurvivor(_) => {
                (Tone::Failure, "hold an unclean election for")
            }
            Operation::Drain { .. } => (Tone::Routine, "drain"),
            Operation::Undrain { .. } => (Tone::Routine, "stop draining"),
            Operation::RemoveBroker(_) => (Tone::Warning, "remove"),
            Operation::Rebalance => (Tone::Routine, "rebalance"),
        };
        Self::new(tone, format!("an operator asked to {wish} {}", list(subjects)), list(remarks))
    }

    pub(super) fn whole_again(after: Duration) -> Self {
        let title = "every partition has all its copies in sync".to_owned();
        Self::new(Tone::Recovery, title, format!("after {:.1} s", after.as_secs_f64()))
    }
}

pub(super) fn count(number: usize, one: &str, many: &str) -> String {
    format!("{number} {}", if number == 1 { one } else { many })
}

fn list(items: &[impl ToString]) -> String {
    let named: Vec<_> = items.iter().take(MOST_NAMED).map(ToString::to_string).collect();
    match items.len() - named.len() {
        0 => named.join(", "),
        more => format!("{} and {more} more", named.join(", ")),
    }
}
