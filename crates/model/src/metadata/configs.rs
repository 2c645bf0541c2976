//! The [dynamic settings](crate::dynamic) that have been set, for the cluster and for groups.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::dynamic::Values;

static NONE: Values = Values::new();

/// Cloning is cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Configs {
    cluster: Arc<Values>,
    /// None is empty. As in Kafka, they need not exist yet, and their configs outlive them.
    groups: Arc<BTreeMap<String, Values>>,
}

hawser_format::schema! {
    struct Configs { 0 cluster: Arc<Values>, 1 groups: Arc<BTreeMap<String, Values>> }
}

impl Configs {
    pub(super) fn replace(&mut self, group: Option<&str>, values: &Values) {
        match group {
            None => self.cluster = values.clone().into(),
            Some(group) if values.is_empty() => _ = Arc::make_mut(&mut self.groups).remove(group),
            Some(group) => _ = Arc::make_mut(&mut self.groups).insert(group.into(), values.clone()),
        }
    }

    pub fn of_cluster(&self) -> &Arc<Values> {
        &self.cluster
    }

    /// Those of a group, or else of the cluster.
    pub fn of(&self, group: Option<&str>) -> &Values {
        group.map_or(&self.cluster, |group| self.groups.get(group).unwrap_or(&NONE))
    }

    pub fn groups(&self) -> impl Iterator<Item = &str> {
        self.groups.keys().map(String::as_str)
    }
}
