//! The parts of a Metadata response that depend on who asks, and so cannot be cached or shared.

use hawser_access::{Resource, Rights};
use hawser_protocol::kafka::messages::MetadataResponse;
use hawser_protocol::kafka::messages::metadata_response::MetadataResponseTopic;
use hawser_protocol::kafka::{ErrorCode, TopicRef};

use super::describe::refusal;

#[derive(Debug)]
pub struct Extras {
    pub rights: Rights,
    pub denied: Vec<(TopicRef, ErrorCode)>,
    pub topic_operations: bool,
    pub cluster_operations: bool,
}

impl Extras {
    pub fn are_none(&self) -> bool {
        self.denied.is_empty() && !self.topic_operations && !self.cluster_operations
    }

    pub fn add_to_topic(&self, topic: &mut MetadataResponseTopic) {
        let name = topic.name.as_ref().map_or("", |name| name.as_str());
        topic.topic_authorized_operations =
            self.rights.operations(self.topic_operations, Resource::Topic(name));
    }

    pub fn add_to(&self, mut response: MetadataResponse) -> MetadataResponse {
        response.topics.iter_mut().for_each(|topic| self.add_to_topic(topic));
        response.topics.extend(self.denied.iter().map(|(topic, code)| refusal(topic, *code)));
        response.with_cluster_authorized_operations(
            self.rights.operations(self.cluster_operations, Resource::Cluster),
        )
    }
}
