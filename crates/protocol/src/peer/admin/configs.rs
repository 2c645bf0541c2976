//! Changes to dynamic settings, and what only the active controller knows of itself.

use std::collections::BTreeMap;

use hawser_model::NodeId;
use hawser_model::dynamic::{DynamicSetting, POLICY_PREFIX, TOPIC_PREFIX, Values};
use hawser_model::metadata::{Position, Throttle};
use serde::{Deserialize, Serialize};

use super::{Edit, Rejection};
use crate::kafka::ErrorCode;

/// A change to the dynamic settings of a group, or else of the cluster, under either of their names.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SettingsChange {
    pub group: Option<String>,
    /// If set, every setting that `edits` does not name is deleted.
    pub replace_all: bool,
    pub edits: Vec<(String, Edit)>,
    /// They are set with the rest, or not at all, since Kafka counts them among the configs of brokers.
    pub throttles: Vec<Throttle>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActiveController {
    pub id: NodeId,
    pub committed: Position,
    /// The last index of the metadata log that each controller in touch has stored.
    pub stored: BTreeMap<NodeId, u64>,
    /// The last index that each broker in touch has applied.
    pub applied: BTreeMap<NodeId, u64>,
    /// The dynamic settings of controllers, as they are in force.
    pub settings: Values,
}

impl SettingsChange {
    /// What the `old` values become.
    pub fn applied_to(&self, old: &Values) -> Result<Values, Rejection> {
        self.apply(old).map_err(|why| Rejection::new(ErrorCode::InvalidConfig, why))
    }

    fn apply(&self, old: &Values) -> Result<Values, String> {
        let mut named = BTreeMap::new();
        for (name, edit) in &self.edits {
            let setting = DynamicSetting::named(self.group.is_some(), name)?;
            let value = match edit {
                Edit::Set(given) => Some(setting.parse(name, given)?),
                Edit::Delete => None,
                _ => return Err(format!("{name} can only be set or deleted as a whole")),
            };
            if named.insert(setting.key.clone(), value).is_some() {
                return Err(format!("the request names {} twice", setting.key));
            }
        }
        let mut values = old.clone();
        values.retain(|key, _| !named.contains_key(key));
        if self.replace_all {
            // A tool that only means to set a throttle would otherwise change every topic's retention,
            // or end its protection.
            let binds_topics =
                |key: &&String| [TOPIC_PREFIX, POLICY_PREFIX].iter().any(|it| key.starts_with(it));
            if let Some(key) = values.keys().find(binds_topics) {
                return Err(format!(
                    "this would reset {key} on every topic; name it too, or use IncrementalAlterConfigs"
                ));
            }
            values.clear();
        }
        values.extend(named.into_iter().filter_map(|(key, value)| Some((key, value?))));
        Ok(values)
    }
}

hawser_format::schema! {
    struct SettingsChange {
        0 group: Option<String>, 1 replace_all: bool, 2 edits: Vec<(String, Edit)>,
        3 throttles: Vec<Throttle>,
    }
    struct ActiveController {
        0 id: NodeId, 1 committed: Position, 2 stored: BTreeMap<NodeId, u64>,
        3 applied: BTreeMap<NodeId, u64>, 4 settings: Values,
    }
}
