//! Follows the [dynamic settings](hawser_model::dynamic) that concern the I/O layer.

use std::sync::Arc;

use hawser_model::dynamic::{Dynamic, Values};
use hawser_model::dynamic_fields;
use hawser_model::metadata::Cluster;

use crate::config::{ClientLimits, Config, ProcessSettings};

dynamic_fields!(ProcessSettings, "process": log_level);
dynamic_fields! {
    ClientLimits, "clients": max_connections, max_connections_per_address, new_producers_per_second,
    idle_timeout,
}

/// Each of a node's loops has one. Unless they have changed, a look compares two pointers.
#[derive(Default)]
pub struct Watch(Arc<Values>);

impl Watch {
    /// The cluster's dynamic settings, if they may have changed since the last call.
    pub fn news(&mut self, cluster: &Cluster) -> Option<&Values> {
        let values = cluster.configs().of_cluster();
        if Arc::ptr_eq(&self.0, values) {
            return None;
        }
        self.0 = Arc::clone(values);
        Some(&self.0)
    }
}

/// The broker describes the I/O layer's settings too.
pub fn broker_settings(config: &Config) -> hawser_broker::Settings {
    let in_file = config.process.values().into_iter().chain(config.clients.values()).collect();
    hawser_broker::Settings { in_file, ..config.broker.clone() }
}

#[cfg(test)]
mod tests {
    use hawser_model::dynamic::{Kind, OF_CLUSTER};

    use super::*;

    #[test]
    fn every_dynamic_setting_has_a_field_that_holds_its_largest_value() {
        let largest = Values::from_iter(OF_CLUSTER.iter().filter_map(|it| {
            let value = match &it.kind {
                Kind::Number(range) | Kind::Milliseconds(range) => range.end().to_string(),
                Kind::Switch => "false".to_owned(),
                Kind::LogLevel => "TRACE".to_owned(),
                Kind::Limit | Kind::Name | Kind::Names | Kind::OrNone(_) => "7".to_owned(),
                Kind::TopicDefault(_) | Kind::OneOf(_) | Kind::Reset | Kind::Topic => return None,
            };
            assert_eq!(it.parse(&it.key, &it.show(&it.key, &value)).as_ref(), Ok(&value));
            Some((it.key.clone(), value))
        }));
        let Config { process, clients, broker, controller, .. } = Config::default();
        let held = [
            process.with(&largest).values(),
            clients.with(&largest).values(),
            broker.with(&largest).values(),
            controller.with(&largest).values(),
        ];
        assert_eq!(Values::from_iter(held.into_iter().flatten()), largest);
    }
}
