//! What the status and the log say while the controllers wait, or refuse a broker.

use hawser_model::metadata::{Cluster, Position, Witness};
use hawser_model::{MetadataLogId, NodeId};
use hawser_protocol::peer::admin::{MetadataWait, Recovery};

use crate::witnesses::{Roster, Witnesses};

const RECOVER: &str = "`hawser controller recover`";

/// The nodes whose word the controllers lack.
pub struct Missing {
    pub controllers: Vec<NodeId>,
    pub brokers: Vec<NodeId>,
    /// Those of them that run, and cannot open a disk.
    with_unopened_disks: Vec<NodeId>,
    /// See [`MetadataWait::emptied`]. They are among the `brokers` only if they are enough to wait for.
    emptied: Vec<NodeId>,
}

impl Missing {
    pub fn new(
        controllers: Vec<NodeId>,
        brokers: Vec<NodeId>,
        witnesses: &Witnesses,
        roster: &Roster,
        log: Option<MetadataLogId>,
    ) -> Self {
        let unopened = |broker| Some(witnesses.of(broker)?.disks.as_ref()?.1);
        let with_unopened_disks =
            brokers.iter().copied().filter(|&it| unopened(it) > Some(0)).collect();
        Self { controllers, brokers, with_unopened_disks, emptied: witnesses.emptied(roster, log) }
    }

    /// For a recovery that goes on from `cluster`.
    pub fn for_recovery(
        controllers: Vec<NodeId>,
        witnesses: &Witnesses,
        cluster: &Cluster,
    ) -> Self {
        let (roster, log) = (Roster::of(cluster), cluster.metadata_log_id());
        Self::new(controllers, witnesses.silent(&roster, log), witnesses, &roster, log)
    }

    /// Sentences that each end with a space. Empty if no node is missing.
    fn advice(&self) -> String {
        if self.controllers.is_empty() && self.brokers.is_empty() {
            return String::new();
        }
        let runs = |it: &NodeId| self.with_unopened_disks.contains(it) || self.emptied.contains(it);
        let unheard = Vec::from_iter(self.brokers.iter().copied().filter(|it| !runs(it)));
        let nodes = [("controller", &self.controllers), ("broker", &unheard)].into_iter();
        let nodes = Vec::from_iter(nodes.filter(|it| !it.1.is_empty()).map(|it| name(it.0, it.1)));
        let mut text = String::new();
        if !nodes.is_empty() {
            text += &format!("Start {}. ", nodes.join(" and "));
        }
        if !self.with_unopened_disks.is_empty() {
            let brokers = name("broker", &self.with_unopened_disks);
            text += &format!(
                "Mount the disks that {brokers} cannot open, and `hawser disk open` them. "
            );
        }
        if !self.emptied.is_empty() {
            let brokers = name("broker", &self.emptied);
            text += &format!(
                "Empty or other disks are in the place of those that {brokers} had: mount the right \
                 ones and restart, if they still exist. "
            );
        }
        text + "What only those have seen would be lost. "
    }

    fn wait(&self, text: String, undone: Option<Position>) -> MetadataWait {
        let without = [&self.controllers[..], &self.brokers].concat();
        let recovery = Some(Recovery { without, undone, ..Recovery::default() });
        MetadataWait { recovery, emptied: self.emptied.clone(), ..plain(text) }
    }
}

pub fn for_controllers(absent: &[NodeId]) -> MetadataWait {
    plain(match absent {
        [] => "no controller is active; they wait for a broker, or for an election".to_owned(),
        _ => format!(
            "no controller is active; start {}, with an empty disk if its own is lost",
            name("controller", absent)
        ),
    })
}

pub fn for_founding(absent: &[NodeId]) -> MetadataWait {
    let others = match absent {
        [] => String::new(),
        _ => format!(", and start {}", name("controller", absent)),
    };
    plain(format!(
        "the controllers have no metadata, and wait for a cluster to be founded. If this cluster has run \
         before, mount its disks and start all its nodes. Only if it is new, run `hawser init --config \
         FILE` once, on one controller's machine{others}"
    ))
}

/// The controllers have no metadata, and the missing brokers run, but are still opening their disks.
pub fn for_opening_disks(missing: &Missing) -> MetadataWait {
    let text = format!(
        "the cluster is founded once {} have opened, since they may hold an earlier one. If a disk \
         hangs, restart its broker without it",
        name("the disks of broker", &missing.brokers)
    );
    MetadataWait { is_precaution: true, ..missing.wait(text, None) }
}

pub fn for_any_copy() -> MetadataWait {
    let text = "the controllers have lost the metadata, and no running broker has a copy; start the \
                brokers with their disks, or restore a controller's disk from a backup";
    plain(text.to_owned())
}

pub fn for_half_of_the_brokers() -> MetadataWait {
    let text = "fewer than half of the brokers run with a disk, so topics, settings and users cannot be \
                changed, no new replica joins an ISR, and no record is deleted, even on a full disk. \
                Brokers that were added since do not count. \
                Start the others, or `hawser remove-broker` those that are gone for good";
    plain(text.to_owned())
}

pub fn for_space() -> MetadataWait {
    let text = "most brokers have no space to store the metadata, so changes of topics, settings and users \
                take effect but are not acknowledged. Free some space";
    plain(text.to_owned())
}

/// The controllers have restarted, and cannot tell yet whether they have lost decisions.
pub fn after_restart(missing: &Missing) -> MetadataWait {
    let text = format!(
        "the controllers have restarted, and cannot tell whether they have lost decisions. {}To go \
         on regardless, run {RECOVER}",
        missing.advice()
    );
    MetadataWait { is_precaution: missing.controllers.is_empty(), ..missing.wait(text, None) }
}

pub fn for_recovery(missing: &Missing, undone: Option<Position>) -> MetadataWait {
    let mut text = format!("the controllers have lost decisions. {}", missing.advice());
    if undone.is_some() {
        text += "A disk has seen changes of topics, replicas, settings or users of which no copy is at \
                 hand. They would be undone, and their replicas kept but not served. ";
    }
    text += &format!("To go on from the newest copy at hand, run {RECOVER}");
    missing.wait(text, undone)
}

/// The brokers have two histories, of which `one` is either.
pub fn for_a_choice(witnesses: &Witnesses, one: &Cluster) -> MetadataWait {
    let histories = witnesses.all().filter_map(|(id, said)| Some((id, *said.offered.first()?)));
    let is_of_one = |(_, it): &(NodeId, Witness)| {
        one.metadata_log_id() == Some(it.metadata_log_id) && one.descends_from(it.position)
    };
    let [these, others] = [true, false].map(|side| {
        let brokers = histories.clone().filter(|it| is_of_one(it) == side).map(|it| it.0);
        match &Vec::from_iter(brokers)[..] {
            [] => "no running broker".to_owned(),
            brokers => name("broker", brokers),
        }
    });
    let text = format!(
        "the metadata has two histories, that of {these} and that of {others}. Choose one with \
         `hawser controller recover --from BROKER`. The other's disks are then refused, and left as \
         they are"
    );
    MetadataWait { histories: histories.collect(), ..plain(text) }
}

pub fn for_the_chosen_history() -> MetadataWait {
    plain("no copy of the chosen history is at hand; start the broker that has it".to_owned())
}

/// Such a broker cannot testify yet, and a disk that hangs would keep it so for good.
pub fn for_opening(broker: NodeId) -> MetadataWait {
    let text = format!(
        "broker {broker} has seen decisions that the controllers have lost, and is refused until all \
         its disks have opened or failed. If one hangs, restart the broker without it"
    );
    MetadataWait { text, is_refusal: true, ..MetadataWait::default() }
}

/// The active controller refuses these brokers, or disks of theirs. Its own history may be `unused`.
/// Theirs may be a branch of the same log.
pub fn for_refusal(
    brokers: &[NodeId],
    histories: Vec<(NodeId, Witness)>,
    unused: bool,
    is_branch: bool,
) -> MetadataWait {
    let newest = histories.iter().max_by_key(|it| it.1.position);
    let advice = match newest {
        None => "Empty those disks to use them again".to_owned(),
        Some(_) if unused => {
            format!("The controllers' own has no topic. To go on with the other, run {RECOVER}")
        }
        Some((broker, _)) => format!(
            "They may have the only copies of acknowledged changes and records. To keep their history \
             and give up the controllers', run `hawser controller recover --from {broker}`. Empty \
             those disks only to give theirs up"
        ),
    };
    let cause = match is_branch {
        true => {
            "The controllers have lost decisions that those disks have, and gone on without them. "
        }
        false => "",
    };
    let text = format!(
        "disks of {} have another history of the metadata than the controllers, so they are refused \
         and left as they are. {cause}{advice}",
        name("broker", brokers)
    );
    let from = newest.filter(|_| unused).map(|it| it.1);
    let recovery = from.map(|_| Recovery { from, ..Recovery::default() });
    MetadataWait { recovery, histories, is_refusal: true, ..plain(text) }
}

fn plain(text: String) -> MetadataWait {
    MetadataWait { text, ..MetadataWait::default() }
}

/// As in "broker 3" and "brokers 1, 2".
fn name(role: &str, nodes: &[NodeId]) -> String {
    let ids = Vec::from_iter(nodes.iter().map(NodeId::to_string));
    format!("{role}{} {}", if ids.len() == 1 { "" } else { "s" }, ids.join(", "))
}
