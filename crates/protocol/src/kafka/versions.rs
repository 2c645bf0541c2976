//! ApiVersions: tells a client which requests it may send.

use hawser_model::NodeId;
use kafka_protocol::messages::api_versions_response::{
    ApiVersion, FinalizedFeatureKey, SupportedFeatureKey,
};
use kafka_protocol::messages::{ApiKey, ApiVersionsRequest, ApiVersionsResponse};

use super::api::{is_of_share_groups, is_served};
use super::{ErrorCode, SERVED};

/// Clients use transactions v2 and the KIP-848 consumer protocol only if they see these.
const FEATURES: [(&str, i16); 2] = [("group.version", 1), ("transaction.version", 2)];
const SHARE_FEATURE: (&str, i16) = ("share.version", 2);

/// The answer to an ApiVersions of `version`. One that is too new gets an error, encoded as
/// version 0, and only the versions of ApiVersions itself. Given the whole list, franz-go would not ask
/// again, and so would neither give its name nor see the features.
pub fn api_versions(version: i16, has_share_groups: bool) -> ApiVersionsResponse {
    let error = (!is_served(ApiKey::ApiVersions, version)).then_some(ErrorCode::UnsupportedVersion);
    let listed = SERVED.iter().filter(|(key, _)| error.is_none() || *key == ApiKey::ApiVersions);
    let listed = listed.filter(|(key, _)| has_share_groups || !is_of_share_groups(*key));
    let ranges = listed.map(|(key, versions)| {
        // As Kafka does: librdkafka before 2.11 compresses only if it sees Produce 0 offered,
        // though it then sends the newest version.
        let min = if *key == ApiKey::Produce { 0 } else { *versions.start() };
        ApiVersion::default()
            .with_api_key(*key as i16)
            .with_min_version(min)
            .with_max_version(*versions.end())
    });
    let features = FEATURES.into_iter().chain(has_share_groups.then_some(SHARE_FEATURE));
    let supported = features.clone().map(|(name, level)| {
        let feature = SupportedFeatureKey::default().with_name(name.into());
        feature.with_min_version(level).with_max_version(level)
    });
    let finalized = features.map(|(name, level)| {
        let feature = FinalizedFeatureKey::default().with_name(name.into());
        feature.with_min_version_level(level).with_max_version_level(level)
    });
    ApiVersionsResponse::default()
        .with_error_code(error.map_or(0, |error| error.code()))
        .with_api_keys(ranges.collect())
        .with_supported_features(supported.collect())
        .with_finalized_features(finalized.collect())
        .with_finalized_features_epoch(0)
}

/// From version 5 on, a client may say which broker of which cluster it means to reach (KIP-1242). If
/// that is not this one, it is sent back to its bootstrap servers before it can write here.
pub fn refuse_if_misrouted(
    request: &ApiVersionsRequest,
    cluster: &str,
    node: NodeId,
) -> Option<ApiVersionsResponse> {
    let code = match (request.cluster_id.as_deref(), NodeId::from_wire(request.node_id)) {
        (None, None) => return None,
        (Some(meant), Some(id)) if (meant, id) == (cluster, node) => return None,
        (Some(_), Some(_)) => ErrorCode::RebootstrapRequired,
        _ => ErrorCode::InvalidRequest,
    };
    Some(ApiVersionsResponse::default().with_error_code(code.code()))
}
