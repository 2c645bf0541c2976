//! A group's configs, which stand in for the coordinator's settings.

use std::time::Duration;

use hawser_model::dynamic::{HEARTBEAT_INTERVAL, SESSION_TIMEOUT, Values};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{Rejection, SettingsChange};

use crate::view::View;

/// Each config's value in a group that has set these.
pub fn in_force(view: &View, configs: &Values) -> [(&'static str, Duration); 2] {
    let settings = &view.config.settings.coordinator;
    [
        (HEARTBEAT_INTERVAL, settings.heartbeat_interval(configs)),
        (SESSION_TIMEOUT, settings.session_timeout(configs)),
    ]
}

/// Refuses a change after which a group's members would expire between their heartbeats.
pub fn check_group_change(view: &View, change: &SettingsChange) -> Result<(), Rejection> {
    let Some(group) = &change.group else { return Ok(()) };
    let configs = change.applied_to(view.cluster.configs().of(Some(group)))?;
    let settings = &view.config.settings.coordinator;
    let (interval, timeout) =
        (settings.asked_heartbeat_interval(&configs), settings.session_timeout(&configs));
    if interval < timeout {
        return Ok(());
    }
    let why = format!(
        "{SESSION_TIMEOUT} would be {}, and must exceed {HEARTBEAT_INTERVAL}, {}",
        timeout.as_millis(),
        interval.as_millis()
    );
    Err(Rejection::new(ErrorCode::InvalidConfig, why))
}
