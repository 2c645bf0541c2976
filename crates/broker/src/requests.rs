//! Kafka's requests, a file to each. They translate; the copies and the controller decide.

mod admin;
mod create_partitions;
mod create_topics;
mod delete_topics;
mod describe_cluster;
mod fetch;
mod init_producer_id;
mod list_offsets;
mod metadata;
mod offset_for_leader_epoch;
mod produce;
mod setbacks;

use hawser_protocol::kafka::{Request, RequestBody, StrBytes, api_versions};

use crate::{Broker, RequestId};
pub use fetch::Fetches;
pub use init_producer_id::ProducerIds;
pub use metadata::MetadataCache;
pub use setbacks::Setbacks;

/// The topics that only the coordinators write to.
const INTERNAL_TOPICS: [&str; 2] = ["__consumer_offsets", "__transaction_state"];

impl Broker {
    pub(crate) fn serve(&mut self, id: RequestId, Request { header, body }: Request) {
        let version = header.version;
        match body {
            RequestBody::Produce(request) => produce::handle(self, id, request),
            RequestBody::Fetch(request) => fetch::handle(self, id, version, request),
            RequestBody::ListOffsets(request) => list_offsets::handle(self, id, version, request),
            RequestBody::Metadata(request) => metadata::handle(self, id, version, request),
            RequestBody::ApiVersions(_) => self.respond(id, api_versions(version)),
            RequestBody::CreateTopics(request) => create_topics::handle(self, id, request),
            RequestBody::DeleteTopics(request) => delete_topics::handle(self, id, request),
            RequestBody::InitProducerId(request) => init_producer_id::handle(self, id, request),
            RequestBody::OffsetForLeaderEpoch(request) => {
                offset_for_leader_epoch::handle(self, id, request);
            }
            RequestBody::CreatePartitions(request) => create_partitions::handle(self, id, request),
            RequestBody::DescribeCluster(request) => describe_cluster::handle(self, id, request),
        }
    }
}

fn text(value: impl Into<String>) -> StrBytes {
    StrBytes::from_string(value.into())
}
