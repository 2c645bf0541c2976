//! The cluster's feature level, which decides the formats that nodes may store.
//!
//! # Invariant
//!
//! Every registered broker supports the cluster's level: the level rises only if they all support
//! the new one, and a broker that does not support it cannot register. Both are decided in the order
//! of the log. The controllers must have said lately that they support it too; one that is
//! downgraded all the same cannot read the log, and stops. The level never falls.

use hawser_model::metadata::{Cluster, Record};
use hawser_model::{FeatureLevel, FeatureLevels};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{FeatureStatus, Plan};

use super::outcome::{Outcome, reject, remark};
use super::pending::PendingImage;
use crate::heard::HeardControllers;

pub fn feature_status(cluster: &Cluster, heard: &HeardControllers) -> FeatureStatus {
    let levels_of = |id| heard.iter().find(|it| it.id == id).map(|it| it.levels);
    FeatureStatus {
        level: cluster.feature_level(),
        controllers: cluster.controllers().iter().map(|it| (it.id, levels_of(it.id))).collect(),
        brokers: cluster.brokers().map(|it| (it.id, it.feature_levels)).collect(),
    }
}

pub fn raise_feature_level(
    pending: &mut PendingImage,
    heard: &HeardControllers,
    level: FeatureLevel,
    dry_run: bool,
) -> Outcome<Plan> {
    let status = feature_status(pending.cluster(), heard);
    if level == status.level {
        return Ok(remark(format!("The feature level is {level} already.")));
    }
    if level < status.level {
        let why = format!("the feature level is {}, and cannot be lowered", status.level);
        return reject(ErrorCode::InvalidUpdateVersion, why);
    }
    let obstacles = status.obstacles_to(level);
    if !obstacles.is_empty() {
        let why = format!(
            "upgrade, start or remove these nodes before raising the feature level to {level}: {}",
            obstacles.join("; ")
        );
        return reject(ErrorCode::InvalidUpdateVersion, why);
    }
    if !dry_run {
        let has_intents = pending.cluster().brokers_store_everything();
        pending.record(Record::FeatureLevel(level));
        if !has_intents {
            pending.notes().records().into_iter().for_each(|record| pending.record(record));
        }
    }
    Ok(remark(format!(
        "The feature level rises from {} to {level}. Builds that do not support it can no longer \
         run in this cluster.",
        status.level
    )))
}

/// Why a broker that supports these levels cannot register, if it cannot.
pub fn refusal_of(cluster: &Cluster, supported: FeatureLevels) -> Option<String> {
    let level = cluster.feature_level();
    (!supported.contains(level)).then(|| {
        format!(
            "the cluster is at feature level {level}, and this build supports {supported}; start a \
             release that supports level {level}"
        )
    })
}
