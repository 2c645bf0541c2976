//! Tells the I/O layer which topics' batches it must read again, or compress anew, so that the
//! broker's own thread never does.

use std::collections::BTreeMap;

use hawser_model::metadata::{Cluster, Record};
use hawser_model::{Intake, TimestampKind, TopicSettings};
use hawser_protocol::kafka::TopicRef;

/// Each such topic, under its name and under its id.
pub type Intakes = BTreeMap<TopicRef, Intake>;

fn of_topic(settings: &TopicSettings) -> Option<Intake> {
    let intake = match settings.timestamps {
        TimestampKind::CreateTime => settings.intake,
        TimestampKind::LogAppendTime => {
            Intake { most_before: None, most_after: None, ..settings.intake }
        }
    };
    Some(intake).filter(|it| *it != Intake::default())
}

pub fn are_changed_by(cluster: &Cluster, record: &Record) -> bool {
    let (id, new) = match record {
        Record::Topic { id, settings, .. } => (id, of_topic(settings)),
        Record::RemoveTopic(id) | Record::SetAside { id, .. } => (id, None),
        _ => return false,
    };
    cluster.topic(*id).and_then(|it| of_topic(&it.settings)) != new
}

pub fn of(cluster: &Cluster) -> Intakes {
    let topics = cluster.topics().filter_map(|it| Some((it, of_topic(&it.settings)?)));
    let named = topics.flat_map(|(topic, intake)| {
        [TopicRef::Name(topic.name.clone().into()), TopicRef::Id(cluster.uuid_of(topic.id))]
            .map(|it| (it, intake))
    });
    named.collect()
}
