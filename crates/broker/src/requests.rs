//! The handlers of Kafka's requests, with a file for each request or close family. Handlers only
//! translate; the replicas, the coordinators and the controller make the decisions.
//!
//! Each handler authorizes its request before it looks at anything else.

mod admin;
mod describe_producers;
mod fetch;
mod find_coordinator;
mod group_admin;
mod init_producer_id;
mod list_offsets;
mod membership;
mod metadata;
mod offset_commit;
mod offset_fetch;
mod offset_for_leader_epoch;
mod produce;
mod sasl;
mod transaction_admin;
mod transactions;
mod wire;
mod write_txn_markers;

use hawser_protocol::kafka::{Request, RequestBody, Response, api_versions};

use self::admin::{
    acls, alter_configs, alter_partition_reassignments, alter_replica_log_dirs, client_quotas,
    create_partitions, create_topics, delete_records, delete_topics, describe_cluster,
    describe_configs, describe_log_dirs, elect_leaders, list_partition_reassignments,
    scram_credentials,
};
use crate::{Broker, RequestId};
pub use fetch::Fetches;
pub use metadata::MetadataCache;
pub use produce::ResumePoints;

impl Broker {
    pub(crate) fn serve(&mut self, id: RequestId, Request { header, body }: Request) {
        if !self.review_rights(id.connection) {
            return self.respond(id, Response::HangUp);
        }
        let version = header.version;
        match body {
            RequestBody::Produce(request) => produce::handle(self, id, version, request),
            RequestBody::Fetch(request) => fetch::handle(self, id, version, request),
            RequestBody::ListOffsets(request) => list_offsets::handle(self, id, version, request),
            RequestBody::Metadata(request) => metadata::handle(self, id, version, request),
            RequestBody::ApiVersions(_) => self.respond(id, api_versions(version)),
            RequestBody::CreateTopics(request) => create_topics::handle(self, id, request),
            RequestBody::DeleteTopics(request) => delete_topics::handle(self, id, request),
            RequestBody::InitProducerId(request) => {
                init_producer_id::handle(self, id, version, request)
            }
            RequestBody::OffsetForLeaderEpoch(request) => {
                offset_for_leader_epoch::handle(self, id, request);
            }
            RequestBody::CreatePartitions(request) => create_partitions::handle(self, id, request),
            RequestBody::DeleteRecords(request) => delete_records::handle(self, id, request),
            RequestBody::DescribeConfigs(request) => describe_configs::handle(self, id, request),
            RequestBody::AlterConfigs(request) => alter_configs::replace(self, id, request),
            RequestBody::IncrementalAlterConfigs(request) => alter_configs::edit(self, id, request),
            RequestBody::AlterReplicaLogDirs(request) => {
                alter_replica_log_dirs::handle(self, id, request)
            }
            RequestBody::DescribeLogDirs(request) => describe_log_dirs::handle(self, id, request),
            RequestBody::ElectLeaders(request) => elect_leaders::handle(self, id, version, request),
            RequestBody::AlterPartitionReassignments(request) => {
                alter_partition_reassignments::handle(self, id, request)
            }
            RequestBody::ListPartitionReassignments(request) => {
                list_partition_reassignments::handle(self, id, request)
            }
            RequestBody::DescribeCluster(request) => describe_cluster::handle(self, id, request),
            RequestBody::FindCoordinator(request) => {
                find_coordinator::handle(self, id, version, request)
            }
            RequestBody::JoinGroup(request) => membership::join(self, id, &header, request),
            RequestBody::SyncGroup(request) => membership::sync(self, id, request),
            RequestBody::Heartbeat(request) => membership::heartbeat(self, id, request),
            RequestBody::LeaveGroup(request) => membership::leave(self, id, version, request),
            RequestBody::ConsumerGroupHeartbeat(request) => {
                membership::consumer_heartbeat(self, id, &header, request)
            }
            RequestBody::OffsetCommit(request) => offset_commit::handle(self, id, version, request),
            RequestBody::OffsetFetch(request) => offset_fetch::handle(self, id, version, request),
            RequestBody::OffsetDelete(request) => group_admin::delete_offsets(self, id, request),
            RequestBody::ListGroups(request) => group_admin::list(self, id, request),
            RequestBody::DescribeGroups(request) => {
                group_admin::describe(self, id, version, request)
            }
            RequestBody::ConsumerGroupDescribe(request) => {
                group_admin::describe_consumers(self, id, request)
            }
            RequestBody::DeleteGroups(request) => group_admin::delete(self, id, request),
            RequestBody::AddPartitionsToTxn(request) => {
                transactions::add_partitions(self, id, version, request)
            }
            RequestBody::AddOffsetsToTxn(request) => {
                transactions::add_offsets(self, id, version, request)
            }
            RequestBody::TxnOffsetCommit(request) => {
                offset_commit::in_transaction(self, id, version, request)
            }
            RequestBody::EndTxn(request) => transactions::end(self, id, version, request),
            RequestBody::WriteTxnMarkers(request) => write_txn_markers::handle(self, id, request),
            RequestBody::ListTransactions(request) => transaction_admin::list(self, id, request),
            RequestBody::DescribeTransactions(request) => {
                transaction_admin::describe(self, id, request)
            }
            RequestBody::SaslHandshake(_) => sasl::handshake(self, id),
            RequestBody::SaslAuthenticate(_) => sasl::authenticate(self, id),
            RequestBody::DescribeAcls(request) => acls::describe(self, id, request),
            RequestBody::CreateAcls(request) => acls::create(self, id, request),
            RequestBody::DeleteAcls(request) => acls::delete(self, id, request),
            RequestBody::DescribeUserScramCredentials(request) => {
                scram_credentials::describe(self, id, request)
            }
            RequestBody::AlterUserScramCredentials(request) => {
                scram_credentials::alter(self, id, request)
            }
            RequestBody::DescribeClientQuotas(request) => {
                client_quotas::describe(self, id, request)
            }
            RequestBody::AlterClientQuotas(request) => client_quotas::alter(self, id, request),
            RequestBody::DescribeProducers(request) => {
                describe_producers::handle(self, id, request)
            }
        }
    }
}
