//! A group's configs, which stand in for the coordinator's settings.

use hawser_access::{Operation, Resource, Rights};
use hawser_model::dynamic::{Field, HEARTBEAT_INTERVAL, SESSION_TIMEOUT, Values};
use hawser_model::share;
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{Edit, Rejection, SettingsChange};

use crate::view::View;

/// Each config's value in a group.
pub fn in_force(view: &View, group: &str) -> Vec<(&'static str, String)> {
    let configs = view.cluster.configs().of(Some(group));
    let settings = &view.config.settings.coordinator;
    let mut all = vec![
        (HEARTBEAT_INTERVAL, settings.heartbeat_interval(configs).get()),
        (SESSION_TIMEOUT, settings.session_timeout(configs).get()),
    ];
    if view.serves_share_groups() {
        all.extend(view.share_config(group).values());
    }
    // A tool that compares it with what it has set must find the same notation.
    for (_, value) in all.iter_mut().filter(|(name, _)| *name == share::RESET) {
        configs.get(share::RESET).inspect(|it| value.clone_from(it));
    }
    all
}

/// Refuses a value that is out of this broker's bounds, and a change after which a group's members
/// would expire between their heartbeats. Brokers write dead letters in their own name, so whoever names
/// their topic must have the right to write there.
pub fn check_group_change(
    view: &View,
    rights: &Rights,
    change: &SettingsChange,
) -> Result<(), Rejection> {
    let Some(group) = &change.group else { return Ok(()) };
    let configs = change.applied_to(view.cluster.configs().of(Some(group)))?;
    for (name, edit) in &change.edits {
        check_share_config(view, name, edit, &configs)
            .map_err(|why| Rejection::new(ErrorCode::InvalidConfig, why))?;
        if let Some(topic) =
            configs.get(name).filter(|it| name == share::DEAD_LETTER_TOPIC && !it.is_empty())
        {
            rights.demand(Operation::Write, Resource::Topic(topic))?;
        }
    }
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

fn check_share_config(view: &View, name: &str, edit: &Edit, all: &Values) -> Result<(), String> {
    let is_of_consumers = matches!(name, HEARTBEAT_INTERVAL | SESSION_TIMEOUT);
    if !is_of_consumers && !matches!(edit, Edit::Delete) && !view.serves_share_groups() {
        let level = share::SINCE.get();
        return Err(format!("{name} needs broker.share_groups, and feature level {level}"));
    }
    view.config.settings.coordinator.share.check(name, all)
}
