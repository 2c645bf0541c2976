//! Tells the changes that can cost records.

use hawser_model::TopicSetting;
use hawser_model::metadata::Cluster;

use super::{ConfigChange, Edit, Request};

impl Request {
    pub fn may_destroy_records(&self, cluster: &Cluster) -> bool {
        let shortens = |it: &ConfigChange| {
            ConfigChange::OF_RETENTION.iter().any(|key| it.shortens(cluster, key) == Some(true))
        };
        match self {
            Self::AlterTopics { topics, .. } => topics.iter().any(shortens),
            other => matches!(other, Self::DeleteTopics(_)),
        }
    }
}

impl ConfigChange {
    pub const OF_RETENTION: [&str; 3] = ["retention.ms", "retention.bytes", "cleanup.policy"];

    /// Whether it lowers this limit of the topic's retention, or changes its cleanup policy. A negative value sets no limit.
    /// `None` if it leaves that alone.
    pub fn shortens(&self, cluster: &Cluster, key: &str) -> Option<bool> {
        let setting = TopicSetting::named(key)?;
        let old = setting.value_in(&cluster.topic(self.topic)?.settings);
        let new = match self.edits.iter().find(|it| it.0 == key) {
            Some((_, Edit::Set(value))) => value.clone(),
            Some((_, Edit::Append(_) | Edit::Subtract(_))) => return Some(true),
            None if !self.replace_all => return None,
            _ => setting.value_in(&Default::default()),
        };
        let limit = |value: &str| value.trim().parse().unwrap_or(u64::MAX);
        Some(if key == "cleanup.policy" { new != old } else { limit(&new) < limit(&old) })
    }
}
