//! Limits on the number of topics and replicas, and on the bytes of configs, ACLs and quotas.
//!
//! # Invariant
//!
//! No client makes the metadata, or a broker's share of the replicas, outgrow these settings or a
//! controller's disk. What exists already is never touched, and repairs and moves are not held back.

use hawser_model::metadata::{Quota, Record};
use hawser_protocol::kafka::{ErrorCode, MAX_STRING_BYTES};

use super::outcome::{Outcome, reject};
use super::pending::PendingImage;

pub fn check_limit_on_topic(pending: &PendingImage) -> Outcome {
    let (have, most) = (pending.cluster().topics().len(), pending.settings().max_topics);
    if have < most {
        return Ok(());
    }
    let why = format!("the cluster has {have} topics; delete some, or raise controller.max_topics");
    reject(ErrorCode::PolicyViolation, why)
}

/// Records all of these or none. Records that add no bytes are accepted even at the limit.
pub fn record_configs(pending: &mut PendingImage, records: Vec<Record>) -> Outcome {
    let cluster = pending.cluster();
    if let Err(too_new) = hawser_format::check(&records, cluster.feature_level()) {
        return reject(
            ErrorCode::InvalidRequest,
            format!("{too_new}; see `hawser features upgrade`"),
        );
    }
    check_limit_on_configs(pending, records.iter().map(|it| cluster.config_growth(it)).sum())?;
    let added = records.iter().filter(|it| !matches!(it, Record::Throttle(_)));
    check_space(pending, added.map(|it| cluster.config_growth(it)).sum())?;
    records.into_iter().for_each(|record| pending.record(record));
    Ok(())
}

/// A name that is longer than one of Kafka's strings can only have come over HTTP. No client has it,
/// and DescribeClientQuotas could not list it. Such a quota may still be removed.
pub fn record_quotas(pending: &mut PendingImage, quotas: Vec<Quota>) -> Outcome {
    let set = quotas.iter().filter(|quota| quota.per_second.is_some());
    let names = set.flat_map(|quota| quota.entity.parts()).filter_map(|(_, name)| name);
    if names.map(str::len).max() > Some(MAX_STRING_BYTES) {
        let why = format!("a user's name or a client id has at most {MAX_STRING_BYTES} bytes");
        return reject(ErrorCode::InvalidRequest, why);
    }
    record_configs(pending, quotas.into_iter().map(Box::new).map(Record::Quota).collect())
}

pub fn check_limit_on_configs(pending: &PendingImage, new_bytes: usize) -> Outcome {
    let (have, most) = (pending.cluster().config_bytes(), pending.settings().max_config_bytes);
    if new_bytes == 0 || have + new_bytes <= most {
        return Ok(());
    }
    let why = format!(
        "the cluster has {have} bytes of topic configs, ACLs, users and quotas, and {new_bytes} \
         more do not fit; delete some, or raise controller.max_config_bytes"
    );
    reject(ErrorCode::PolicyViolation, why)
}

pub fn check_limit_on_replicas(pending: &PendingImage, new: usize) -> Outcome {
    check_space(pending, new)?;
    let (have, brokers) = (pending.index().replicas, pending.cluster().brokers().len());
    let by_brokers = pending.settings().max_replicas_per_broker.saturating_mul(brokers);
    let limits = [
        (pending.settings().max_replicas, "or raise controller.max_replicas"),
        (by_brokers, "add brokers, or raise controller.max_replicas_per_broker"),
    ];
    let Some((most, mend)) = limits.iter().find(|(most, _)| have.saturating_add(new) > *most)
    else {
        return Ok(());
    };
    let why = format!(
        "the cluster has {have} replicas of partitions and takes {most}, so {new} more do not \
         fit; delete topics, {mend}"
    );
    reject(ErrorCode::PolicyViolation, why)
}

/// A full controller keeps the space that it has set aside for failovers, and for what frees space:
/// deletions, moves and topic configs.
fn check_space(pending: &PendingImage, growth: usize) -> Outcome {
    let Some(full) = pending.full_controllers.first().filter(|_| growth > 0) else { return Ok(()) };
    let why = format!("the disk of controller {full} is full; free space on its file system");
    reject(ErrorCode::PolicyViolation, why)
}
