//! ApiVersions: tells a client which requests it may send.

use kafka_protocol::messages::api_versions_response::{
    ApiVersion, FinalizedFeatureKey, SupportedFeatureKey,
};
use kafka_protocol::messages::{ApiKey, ApiVersionsResponse};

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
