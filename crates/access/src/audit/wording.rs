//! Puts a request to the controller into words, a line for each change.

use std::fmt::{self, Display};

use hawser_model::dynamic::DynamicSetting;
use hawser_model::metadata::{Cluster, Quota, Throttle};
use hawser_model::{PartitionId, TopicId, TopicSetting};
use hawser_protocol::peer::admin::{
    Edit, MirrorChange, NewTopic, Operation, Request, SettingsChange,
};

use super::Author;

/// Whether an operator or a client means to change something by it.
pub fn is_change(request: &Request) -> bool {
    !request.is_harmless_to_repeat() || matches!(request, Request::Recover(_))
}

macro_rules! asks {
    ($author:expr, $($words:tt)+) => { $author.asks_to(format_args!($($words)+)) };
}

pub fn describe(author: &Author, cluster: &Cluster, request: &Request) {
    match request {
        Request::CreateTopics { topics, .. } => {
            for NewTopic { name, settings, .. } in topics {
                let known = settings.iter().filter(|(name, _)| TopicSetting::named(name).is_some());
                let configs = fmt::from_fn(|f| f.debug_map().entries(known.clone()).finish());
                asks!(author, "create the topic {name:?} with {configs}");
            }
        }
        Request::DeleteTopics(ids) => {
            ids.iter().for_each(|&id| asks!(author, "delete {}", topic(cluster, id)));
        }
        Request::CreatePartitions { topics, .. } => {
            for it in topics {
                asks!(author, "grow {} to {} partitions", topic(cluster, it.topic), it.total);
            }
        }
        Request::AlterTopics { topics, .. } => {
            for it in topics {
                let is_known = |name: &str| TopicSetting::named(name).is_some();
                edits(author, topic(cluster, it.topic), it.replace_all, &it.edits, is_known);
            }
        }
        Request::AlterSettings { changes, .. } => {
            changes.iter().for_each(|it| settings(author, it))
        }
        Request::ChangeAccess(lists) => lists.iter().flatten().for_each(|it| author.asks_to(it)),
        Request::SetQuotas(lists) => lists.iter().flatten().for_each(|it| quota(author, it)),
        Request::Operate { operations, .. } => {
            operations.iter().for_each(|it| operation(author, cluster, it));
        }
        Request::Recover(consent) => asks!(author, "recover the controllers: {consent:?}"),
        Request::Mirror(name, change) => {
            let verb = match change {
                MirrorChange::Create(_) => "create",
                MirrorChange::Pause => "pause",
                MirrorChange::Resume => "resume",
                MirrorChange::Promote(_) => "promote",
                MirrorChange::Delete => "delete",
                MirrorChange::Close { .. } => "close topics for",
                MirrorChange::Reopen { .. } => "reopen the topics that were closed for",
                MirrorChange::Discard { .. } => "set aside the topics that were closed for",
                MirrorChange::Show { .. } => "plan a reversal for",
                _ => "change",
            };
            asks!(author, "{verb} the mirror {name:?}");
        }
        Request::Barrier
        | Request::DescribeController
        | Request::Status
        | Request::TransactionsInDoubt(_)
        | Request::AdvanceLogStarts(_)
        | Request::Tier(_) => {}
    }
}

fn topic(cluster: &Cluster, id: TopicId) -> impl Display {
    fmt::from_fn(move |f| match cluster.topic(id) {
        Some(topic) => write!(f, "the topic {:?}", topic.name),
        None => write!(f, "the topic with the id {id}"),
    })
}

/// The value of an unknown config is left out, since Kafka has some that are passwords.
fn edits(
    author: &Author,
    owner: impl Display,
    replace_all: bool,
    edits: &[(String, Edit)],
    is_known: impl Fn(&str) -> bool,
) {
    if replace_all {
        asks!(author, "replace all configs of {owner}");
    }
    for (name, edit) in edits {
        match edit {
            _ if !is_known(name) => asks!(author, "change {owner}: the unknown config {name:?}"),
            Edit::Set(value) => asks!(author, "set {name} of {owner} to {value:?}"),
            Edit::Delete => asks!(author, "unset {name} of {owner}"),
            Edit::Append(items) => asks!(author, "add to {name} of {owner}: {items:?}"),
            Edit::Subtract(items) => asks!(author, "remove from {name} of {owner}: {items:?}"),
        }
    }
}

fn settings(author: &Author, change: &SettingsChange) {
    let owner = fmt::from_fn(|f| match &change.group {
        Some(group) => write!(f, "the group {group:?}"),
        None => f.write_str("the cluster"),
    });
    let is_known = |name: &str| DynamicSetting::named(change.group.is_some(), name).is_ok();
    edits(author, owner, change.replace_all, &change.edits, is_known);
    for Throttle { broker, flow, bytes_per_second } in &change.throttles {
        let whose = broker.map_or("all brokers".to_owned(), |id| format!("broker {id}"));
        match bytes_per_second {
            Some(rate) => asks!(author, "set the throttle {flow:?} of {whose} to {rate}"),
            None => asks!(author, "unset the throttle {flow:?} of {whose}"),
        }
    }
}

fn quota(author: &Author, Quota { entity, measure, per_second }: &Quota) {
    let parts = || entity.parts().map(|(kind, name)| (kind, name.unwrap_or("<default>")));
    let (key, whose) = (measure.key(), fmt::from_fn(|f| f.debug_map().entries(parts()).finish()));
    match per_second {
        Some(rate) => asks!(author, "set {key} to {rate} for {whose}"),
        None => asks!(author, "unset {key} for {whose}"),
    }
}

fn operation(author: &Author, cluster: &Cluster, operation: &Operation) {
    let name = |&PartitionId { topic: id, index }| {
        fmt::from_fn(move |f| write!(f, "partition {index} of {}", topic(cluster, id)))
    };
    match operation {
        Operation::Reassign { partition, brokers, .. } => {
            asks!(author, "move {} to {brokers:?}", name(partition));
        }
        Operation::MoveToDisk { partition, to } => {
            asks!(author, "move {} to disk {} of broker {}", name(partition), to.disk, to.broker);
        }
        Operation::Cancel(id) => asks!(author, "stop moving {}", name(id)),
        Operation::ElectPreferred(id) => {
            asks!(author, "elect the preferred leader of {}", name(id))
        }
        Operation::ElectUnclean(id)
        | Operation::ElectUncleanWith { partition: id, .. }
        | Operation::ElectSurvivor(id) => {
            asks!(author, "hold an unclean election for {}", name(id));
        }
        Operation::DecideTransaction { partition, producer, outcome, .. } => {
            asks!(author, "end a transaction of {producer} in {}: {outcome:?}", name(partition));
        }
        other => asks!(author, "carry out {other:?}"),
    }
}
