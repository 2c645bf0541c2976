//! Follows the configs of share groups.
//!
//! # Invariant
//!
//! A group that is in use here keeps its configs. So does one whose configs cannot be read at the source. The
//! promotion compares those.

use anyhow::{Context, Result, anyhow, bail, ensure};
use hawser_access::Rights;
use hawser_mirror::groups::config_edits;
use hawser_model::metadata::Cluster;
use hawser_protocol::peer::admin::{Reply, Request, SettingsChange};

use super::confirmed;
use super::worker::Worker;
use crate::client::Remote;

/// The `groups` must have nothing here but the starts that this mirror has copied.
pub fn follow(
    worker: &Worker,
    source: &mut Remote,
    cluster: &Cluster,
    groups: &[String],
) -> Result<()> {
    let home = &worker.home;
    let Some(settings) = &home.share_groups else { return Ok(()) };
    let change = |(group, there): (String, Result<_>)| {
        let edits = config_edits(settings, &there.ok()?, cluster.configs().of(Some(&group)));
        (!edits.is_empty()).then(|| SettingsChange {
            group: Some(group),
            edits,
            ..Default::default()
        })
    };
    let changes = Vec::from_iter(source.group_configs(groups)?.into_iter().filter_map(change));
    if changes.is_empty() {
        return Ok(());
    }
    confirmed::check_all(worker, source, cluster).context("no group's config is changed")?;
    let latest = home.status.thread.block_on(home.latest_metadata())?;
    ensure!(
        worker.goes_on(&latest) && worker.is_running(&latest),
        "this cluster has changed during the look"
    );
    let request = Request::AlterSettings { changes, validate_only: false };
    let Some(Reply::Plans(outcomes)) =
        home.status.thread.block_on(home.relay.ask(Rights::UNLIMITED, request))
    else {
        bail!("no controller of this cluster answered in time")
    };
    let refusal = outcomes.into_iter().find_map(Result::err);
    refusal
        .map_or(Ok(()), |it| Err(anyhow!("this cluster refuses a group's configs: {}", it.message)))
}
