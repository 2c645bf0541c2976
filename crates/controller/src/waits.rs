//! What the status and the log say while the controllers wait, or refuse a broker.

use hawser_model::NodeId;
use hawser_model::metadata::{Cluster, Position, Witness};
use hawser_protocol::peer::admin::{MetadataWait, Recovery};

use crate::witnesses::Witnesses;

const RECOVER: &str = "`hawser controller recover`";

pub fn for_controllers(absent: &[NodeId]) -> MetadataWait {
    plain(match absent {
        [] => "no controller is active; they wait for a broker, or for an election".to_owned(),
        _ => format!(
            "no controller is active; start {}, with an empty disk if its own is lost",
            name("controller", absent)
        ),
    })
}

pub fn for_any_copy() -> MetadataWait {
    let text = "the controllers have lost the metadata, and no running broker has a copy; start the \
                brokers with their disks, or restore a controller's disk from a backup";
    plain(text.to_owned())
}

pub fn for_half_of_the_brokers() -> MetadataWait {
    let text = "fewer than half of the brokers run with a disk, so topics, settings and users cannot be \
                changed, and no new replica joins an ISR. Start the others, or `hawser remove-broker` \
                those that are gone for good";
    plain(text.to_owned())
}

/// The controllers have restarted, and cannot tell yet whether they have lost decisions.
pub fn after_restart(controllers: &[NodeId], brokers: &[NodeId]) -> MetadataWait {
    let text = format!(
        "the controllers have restarted, and cannot tell whether they have lost decisions. {} To go \
         on regardless, run {RECOVER}",
        missing(controllers, brokers)
    );
    let recovery = Recovery { without: [controllers, brokers].concat(), ..Recovery::default() };
    MetadataWait { recovery: Some(recovery), is_precaution: controllers.is_empty(), ..plain(text) }
}

pub fn for_recovery(
    controllers: &[NodeId],
    brokers: &[NodeId],
    undone: Option<Position>,
) -> MetadataWait {
    let mut text = "the controllers have lost decisions. ".to_owned();
    let without = [controllers, brokers].concat();
    if !without.is_empty() {
        text += &format!("{} ", missing(controllers, brokers));
    }
    if undone.is_some() {
        text += "A disk has seen changes of topics, replicas, settings or users of which no copy is at \
                 hand. They would be undone, and their replicas kept but not served. ";
    }
    text += &format!("To go on from the newest copy at hand, run {RECOVER}");
    MetadataWait { recovery: Some(Recovery { without, undone, from: None }), ..plain(text) }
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

/// Such a broker cannot testify yet, and a disk that hangs would keep it so for good.
pub fn for_opening(broker: NodeId) -> MetadataWait {
    let text = format!(
        "broker {broker} has seen decisions that the controllers have lost, and is refused until all \
         its disks have opened or failed. If one hangs, restart the broker without it"
    );
    MetadataWait { text, is_refusal: true, ..MetadataWait::default() }
}

/// The active controller refuses these brokers, or disks of theirs. Its own history may be `unused`.
pub fn for_refusal(
    brokers: &[NodeId],
    histories: Vec<(NodeId, Witness)>,
    unused: bool,
) -> MetadataWait {
    let newest = histories.iter().max_by_key(|it| it.1.position);
    let advice = match newest {
        None => "Empty those disks to use them again".to_owned(),
        Some(_) if unused => {
            format!("The controllers' own has no topic. To go on with the other, run {RECOVER}")
        }
        Some((broker, _)) => format!(
            "Empty those disks to give theirs up. To give up the controllers' instead, run \
             `hawser controller recover --from {broker}`"
        ),
    };
    let text = format!(
        "disks of {} have another history of the metadata than the controllers, so they are refused \
         and left as they are. {advice}",
        name("broker", brokers)
    );
    let from = newest.filter(|_| unused).map(|it| it.1);
    let recovery = from.map(|_| Recovery { from, ..Recovery::default() });
    MetadataWait { text, recovery, histories, is_refusal: true, is_precaution: false }
}

fn plain(text: String) -> MetadataWait {
    MetadataWait { text, ..MetadataWait::default() }
}

fn missing(controllers: &[NodeId], brokers: &[NodeId]) -> String {
    let nodes = [("controller", controllers), ("broker", brokers)].into_iter();
    let nodes = Vec::from_iter(nodes.filter(|it| !it.1.is_empty()).map(|it| name(it.0, it.1)));
    format!(
        "Start {}, or mount their disks and `hawser disk open` them: what only those have seen would be lost.",
        nodes.join(" and ")
    )
}

/// As in "broker 3" and "brokers 1, 2".
fn name(role: &str, nodes: &[NodeId]) -> String {
    let ids = Vec::from_iter(nodes.iter().map(NodeId::to_string));
    format!("{role}{} {}", if ids.len() == 1 { "" } else { "s" }, ids.join(", "))
}
