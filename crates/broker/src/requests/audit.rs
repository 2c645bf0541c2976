//! Logs the administrative changes that are not [forwarded](super::admin) to the controller.

use std::fmt;

use hawser_access::Rights;
use hawser_access::audit::Author;
use hawser_protocol::kafka::{RequestBody, TopicRef};

use super::connections::Connection;
use super::metadata;
use crate::view::View;

/// A change that the client has no right to is followed in the log by its denial.
pub fn note(view: &View, sender: &Connection, rights: &Rights, request: &RequestBody) {
    let log = |change: fmt::Arguments| Author::new(&sender.user, sender.client).asks_to(change);
    match request {
        RequestBody::Metadata(it) => {
            for name in metadata::to_be_created(view, rights, it) {
                log(format_args!("create the topic {name:?}, by using it"));
            }
        }
        RequestBody::DeleteRecords(it) => {
            for topic in &it.topics {
                let offsets = topic.partitions.iter().map(|it| (it.partition_index, it.offset));
                let offsets = fmt::from_fn(|f| f.debug_map().entries(offsets.clone()).finish());
                let name = topic.name.as_str();
                log(format_args!("delete the records of the topic {name:?} before {offsets}"));
            }
        }
        RequestBody::DeleteGroups(it) => {
            for group in &it.groups_names {
                log(format_args!("delete the group {:?}", group.as_str()));
            }
        }
        RequestBody::OffsetCommit(it)
            if it.member_id.is_empty() && view.config.security.authenticates =>
        {
            let offsets = it.topics.iter().flat_map(|topic| {
                let by_id =
                    view.find_topic(&TopicRef::Id(topic.topic_id)).map(|it| it.name.as_str());
                let name = by_id.unwrap_or(topic.name.as_str());
                topic
                    .partitions
                    .iter()
                    .map(move |it| ((name, it.partition_index), it.committed_offset))
            });
            let offsets = fmt::from_fn(|f| f.debug_map().entries(offsets.clone()).finish());
            Author::new(&sender.user, sender.client).sets_offsets(&it.group_id, offsets);
        }
        RequestBody::OffsetDelete(it) => {
            for topic in &it.topics {
                let (topic, group) = (topic.name.as_str(), it.group_id.as_str());
                log(format_args!("delete offsets in the topic {topic:?} of the group {group:?}"));
            }
        }
        RequestBody::AlterShareGroupOffsets(it) => {
            let starts = it.topics.iter().flat_map(|topic| {
                topic
                    .partitions
                    .iter()
                    .map(|it| ((topic.topic_name.as_str(), it.partition_index), it.start_offset))
            });
            let starts = fmt::from_fn(|f| f.debug_map().entries(starts.clone()).finish());
            log(format_args!("reset the share group {:?} to {starts}", it.group_id.as_str()));
        }
        RequestBody::DeleteShareGroupOffsets(it) => {
            for topic in &it.topics {
                let (topic, group) = (topic.topic_name.as_str(), it.group_id.as_str());
                log(format_args!(
                    "delete offsets in the topic {topic:?} of the share group {group:?}"
                ));
            }
        }
        RequestBody::WriteTxnMarkers(it) => {
            for marker in &it.markers {
                let verb = if marker.transaction_result { "commit" } else { "abort" };
                for topic in &marker.topics {
                    let (id, topic) = (*marker.producer_id, topic.name.as_str());
                    log(format_args!("{verb} a transaction of {id} in the topic {topic:?}"));
                }
            }
        }
        _ => {}
    }
}
