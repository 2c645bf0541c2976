//! The table of requests that Hawser serves.
//!
//! # Invariant
//!
//! What is advertised, what is decoded and what the broker must match on all come from this one
//! table, so nothing can be advertised and not served.

use std::ops::RangeInclusive;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use kafka_protocol::messages::{self as m, ApiKey};

use super::codec::{Decode, Encode, LENGTH_BYTES, framed};
use super::outgoing::Outgoing;
use super::{Header, Malformed, Unencodable, fetch, produce, share_fetch};

/// Response headers of this version and later end in tagged fields.
const FLEXIBLE_RESPONSE_HEADER: i16 = 1;

macro_rules! served {
    ($($key:ident $versions:expr, $request:ty => $response:ty;)*) => {
        pub const SERVED: &[(ApiKey, RangeInclusive<i16>)] = &[$((ApiKey::$key, $versions)),*];

        #[derive(Clone, Debug)]
        pub enum RequestBody {
            $($key($request),)*
        }

        #[derive(Clone, Debug)]
        pub enum Response {
            $($key($response),)*
            /// A body already encoded for the request's version, shared by many clients.
            Encoded(Bytes),
            /// No response is sent, because the client expects none (`acks=0`).
            Silence,
            /// Closes the connection, once the answers before this one have been sent.
            HangUp,
        }

        impl RequestBody {
            pub(super) fn decode(
                header: &Header,
                body: Bytes,
                checks: &mut produce::Checks,
            ) -> Result<Self, Malformed> {
                let &Header { key, version, .. } = header;
                match key {
                    $(ApiKey::$key => Decode::decode_body(body, header, checks).map(Self::$key),)*
                    _ => Err(Malformed::Unsupported { key: key as i16, version }),
                }
            }
        }

        impl Response {
            pub(super) fn write_body(
                &self,
                version: i16,
                out: &mut BytesMut,
            ) -> Result<(), Unencodable> {
                match self {
                    $(Self::$key(body) => body.write_body(version, out)?,)*
                    Self::Encoded(body) => out.put_slice(body),
                    Self::Silence | Self::HangUp => {}
                }
                Ok(())
            }
        }

        $(impl From<$response> for Response {
            fn from(response: $response) -> Self {
                Self::$key(response)
            }
        })*
    };
}

served! {
    Produce 3..=13, produce::Request => produce::Response;
    Fetch 4..=18, m::FetchRequest => fetch::Response;
    ListOffsets 1..=11, m::ListOffsetsRequest => m::ListOffsetsResponse;
    Metadata 0..=13, m::MetadataRequest => m::MetadataResponse;
    ApiVersions 0..=5, m::ApiVersionsRequest => m::ApiVersionsResponse;
    CreateTopics 2..=7, m::CreateTopicsRequest => m::CreateTopicsResponse;
    DeleteTopics 1..=6, m::DeleteTopicsRequest => m::DeleteTopicsResponse;
    InitProducerId 0..=5, m::InitProducerIdRequest => m::InitProducerIdResponse;
    OffsetForLeaderEpoch 2..=4, m::OffsetForLeaderEpochRequest => m::OffsetForLeaderEpochResponse;
    CreatePartitions 0..=3, m::CreatePartitionsRequest => m::CreatePartitionsResponse;
    DeleteRecords 0..=2, m::DeleteRecordsRequest => m::DeleteRecordsResponse;
    DescribeConfigs 1..=4, m::DescribeConfigsRequest => m::DescribeConfigsResponse;
    AlterConfigs 0..=2, m::AlterConfigsRequest => m::AlterConfigsResponse;
    IncrementalAlterConfigs 0..=1,
        m::IncrementalAlterConfigsRequest => m::IncrementalAlterConfigsResponse;
    AlterReplicaLogDirs 1..=2, m::AlterReplicaLogDirsRequest => m::AlterReplicaLogDirsResponse;
    DescribeLogDirs 1..=5, m::DescribeLogDirsRequest => m::DescribeLogDirsResponse;
    ElectLeaders 0..=2, m::ElectLeadersRequest => m::ElectLeadersResponse;
    AlterPartitionReassignments 0..=1,
        m::AlterPartitionReassignmentsRequest => m::AlterPartitionReassignmentsResponse;
    ListPartitionReassignments 0..=0,
        m::ListPartitionReassignmentsRequest => m::ListPartitionReassignmentsResponse;
    DescribeCluster 0..=2, m::DescribeClusterRequest => m::DescribeClusterResponse;
    FindCoordinator 0..=6, m::FindCoordinatorRequest => m::FindCoordinatorResponse;
    JoinGroup 0..=9, m::JoinGroupRequest => m::JoinGroupResponse;
    SyncGroup 0..=5, m::SyncGroupRequest => m::SyncGroupResponse;
    Heartbeat 0..=4, m::HeartbeatRequest => m::HeartbeatResponse;
    LeaveGroup 0..=5, m::LeaveGroupRequest => m::LeaveGroupResponse;
    ConsumerGroupHeartbeat 0..=1,
        m::ConsumerGroupHeartbeatRequest => m::ConsumerGroupHeartbeatResponse;
    OffsetCommit 1..=10, m::OffsetCommitRequest => m::OffsetCommitResponse;
    OffsetFetch 1..=10, m::OffsetFetchRequest => m::OffsetFetchResponse;
    OffsetDelete 0..=0, m::OffsetDeleteRequest => m::OffsetDeleteResponse;
    ListGroups 0..=5, m::ListGroupsRequest => m::ListGroupsResponse;
    DescribeGroups 0..=6, m::DescribeGroupsRequest => m::DescribeGroupsResponse;
    ConsumerGroupDescribe 0..=1,
        m::ConsumerGroupDescribeRequest => m::ConsumerGroupDescribeResponse;
    DeleteGroups 0..=3, m::DeleteGroupsRequest => m::DeleteGroupsResponse;
    AddPartitionsToTxn 0..=3, m::AddPartitionsToTxnRequest => m::AddPartitionsToTxnResponse;
    AddOffsetsToTxn 0..=4, m::AddOffsetsToTxnRequest => m::AddOffsetsToTxnResponse;
    TxnOffsetCommit 0..=6, m::TxnOffsetCommitRequest => m::TxnOffsetCommitResponse;
    EndTxn 0..=5, m::EndTxnRequest => m::EndTxnResponse;
    WriteTxnMarkers 1..=2, m::WriteTxnMarkersRequest => m::WriteTxnMarkersResponse;
    ListTransactions 0..=2, m::ListTransactionsRequest => m::ListTransactionsResponse;
    DescribeTransactions 0..=0, m::DescribeTransactionsRequest => m::DescribeTransactionsResponse;
    SaslHandshake 0..=1, m::SaslHandshakeRequest => m::SaslHandshakeResponse;
    SaslAuthenticate 0..=2, m::SaslAuthenticateRequest => m::SaslAuthenticateResponse;
    DescribeAcls 1..=3, m::DescribeAclsRequest => m::DescribeAclsResponse;
    CreateAcls 1..=3, m::CreateAclsRequest => m::CreateAclsResponse;
    DeleteAcls 1..=3, m::DeleteAclsRequest => m::DeleteAclsResponse;
    DescribeUserScramCredentials 0..=0,
        m::DescribeUserScramCredentialsRequest => m::DescribeUserScramCredentialsResponse;
    AlterUserScramCredentials 0..=0,
        m::AlterUserScramCredentialsRequest => m::AlterUserScramCredentialsResponse;
    DescribeProducers 0..=0, m::DescribeProducersRequest => m::DescribeProducersResponse;
    DescribeClientQuotas 0..=1, m::DescribeClientQuotasRequest => m::DescribeClientQuotasResponse;
    AlterClientQuotas 0..=1, m::AlterClientQuotasRequest => m::AlterClientQuotasResponse;
    DescribeQuorum 0..=2, m::DescribeQuorumRequest => m::DescribeQuorumResponse;
    ListConfigResources 0..=1, m::ListConfigResourcesRequest => m::ListConfigResourcesResponse;
    DescribeTopicPartitions 0..=0,
        m::DescribeTopicPartitionsRequest => m::DescribeTopicPartitionsResponse;
    ShareGroupHeartbeat 1..=1, m::ShareGroupHeartbeatRequest => m::ShareGroupHeartbeatResponse;
    ShareGroupDescribe 1..=1, m::ShareGroupDescribeRequest => m::ShareGroupDescribeResponse;
    ShareFetch 1..=2, m::ShareFetchRequest => share_fetch::Response;
    ShareAcknowledge 1..=2, m::ShareAcknowledgeRequest => m::ShareAcknowledgeResponse;
    DescribeShareGroupOffsets 0..=1,
        m::DescribeShareGroupOffsetsRequest => m::DescribeShareGroupOffsetsResponse;
    AlterShareGroupOffsets 0..=0,
        m::AlterShareGroupOffsetsRequest => m::AlterShareGroupOffsetsResponse;
    DeleteShareGroupOffsets 0..=0,
        m::DeleteShareGroupOffsetsRequest => m::DeleteShareGroupOffsetsResponse;
}

/// A broker that does not serve share groups neither advertises nor answers these.
pub fn is_of_share_groups(key: ApiKey) -> bool {
    use ApiKey::*;
    matches!(
        key,
        ShareGroupHeartbeat
            | ShareGroupDescribe
            | ShareFetch
            | ShareAcknowledge
            | DescribeShareGroupOffsets
            | AlterShareGroupOffsets
            | DeleteShareGroupOffsets
    )
}

pub fn is_served(key: ApiKey, version: i16) -> bool {
    SERVED.iter().any(|(served, versions)| *served == key && versions.contains(&version))
}

/// Whether a request must wait for the answer to an `earlier` one on its connection, so that the two
/// take effect in the order in which they were sent.
///
/// Writes need not wait for each other, since they reach each log in order. A Fetch changes nothing
/// and may wait long for records, so it holds up nothing. ApiVersions depends on no state.
pub fn must_await(earlier: ApiKey, later: ApiKey) -> bool {
    use ApiKey::{ApiVersions, Fetch, Produce};
    !matches!((earlier, later), (Produce, Produce) | (Fetch | ApiVersions, _) | (_, ApiVersions))
}

impl RequestBody {
    /// The limit on the response's size, if it is a fetch of either kind.
    pub fn max_bytes_mut(&mut self) -> Option<&mut i32> {
        match self {
            Self::Fetch(it) => Some(&mut it.max_bytes),
            Self::ShareFetch(it) => Some(&mut it.max_bytes),
            _ => None,
        }
    }
}

impl Response {
    /// Appends the frame that answers `request`: nothing for `Silence`, `HangUp`, or on error.
    pub fn encode(&self, request: &Header, out: &mut BytesMut) -> Result<(), Unencodable> {
        if matches!(self, Self::Silence | Self::HangUp) {
            return Ok(());
        }
        framed(out, |out| self.write_body(write_header(request, out), out))
    }

    /// The same, without a copy of any large batch or encoded body.
    pub fn encode_shared(&self, request: &Header, out: &mut Outgoing) -> Result<(), Unencodable> {
        let is_large =
            matches!(self, Self::Encoded(body) if body.len() >= fetch::LEAST_SHARED_BYTES);
        if !is_large && !matches!(self, Self::Fetch(_) | Self::ShareFetch(_)) {
            return self.encode(request, &mut out.last);
        }
        let (start, mut left_out) = (out.remaining(), Vec::new());
        let place = out.last.len();
        out.last.put_u32(0);
        let version = write_header(request, &mut out.last);
        match self {
            Self::Fetch(fetch) => fetch.write(version, &mut out.last, Some(&mut left_out)),
            Self::ShareFetch(fetch) => fetch.write(&mut out.last, Some(&mut left_out)),
            _ => left_out.push((out.last.len(), self.encode_body(version)?)),
        }
        let left_out_bytes: usize = left_out.iter().map(|(_, body)| body.len()).sum();
        let length = out.remaining() + left_out_bytes - start - LENGTH_BYTES;
        (&mut out.last[place..]).put_u32(length as u32);
        out.splice(left_out);
        Ok(())
    }

    /// Encodes only the body, for use in a [`Response::Encoded`].
    pub fn encode_body(&self, version: i16) -> Result<Bytes, Unencodable> {
        if let Self::Encoded(body) = self {
            return Ok(body.clone());
        }
        let mut body = BytesMut::new();
        self.write_body(version, &mut body)?;
        Ok(body.freeze())
    }
}

/// Returns the version in which the body is to be written.
fn write_header(request: &Header, out: &mut BytesMut) -> i16 {
    let &Header { key, version, correlation_id, .. } = request;
    let version = if is_served(key, version) { version } else { 0 };
    out.put_i32(correlation_id);
    if key.response_header_version(version) >= FLEXIBLE_RESPONSE_HEADER {
        out.put_u8(0);
    }
    version
}
