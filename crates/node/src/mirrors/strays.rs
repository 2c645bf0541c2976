//! Notices the clients that go on writing at the source after the promotion. A mirror's user may only read there, so
//! nothing here can refuse them.
//!
//! # Invariant
//!
//! A topic that has been written is reported until the mirror is deleted, or the source no longer has that topic. A
//! source that is out of reach is no trouble, since it is meant to be switched off.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use hawser_mirror::topics::{Selector, steward};
use hawser_model::Offset;
use hawser_model::metadata::{Cluster, Findings, Origin};
use hawser_protocol::peer::admin::MirrorChange;

use super::worker::Worker;
use crate::client::Remote;

const LEAST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(20);
const PAUSE_PER_WORK: u32 = 10;

/// Where each of the source's logs ended when this broker first saw it.
type FirstSeen = BTreeMap<(String, u32), Offset>;

pub fn watch(worker: &Arc<Worker>, mut source: Remote, _: Selector) {
    let mut first_seen = FirstSeen::new();
    while let Some(cluster) = worker.cluster() {
        let began = Instant::now();
        if steward(&cluster) == Some(worker.home.id)
            && let Err(why) = look(worker, &mut source, &cluster, &mut first_seen)
        {
            tracing::debug!(
                mirror = worker.mirror.name,
                "cannot look at the former source: {why:#}"
            );
        }
        drop(cluster);
        sleep((began.elapsed() * PAUSE_PER_WORK).clamp(LEAST_PAUSE, LONGEST_PAUSE));
    }
}

fn look(
    worker: &Worker,
    source: &mut Remote,
    cluster: &Cluster,
    first_seen: &mut FirstSeen,
) -> Result<()> {
    let Some(mirror) = cluster.mirror(&worker.mirror.name) else { return Ok(()) };
    let origin = |name: &str| -> Option<&Origin> {
        let origin = cluster.topic_named(name)?.origin.as_deref();
        origin.filter(|it| it.is_promoted && it.mirror == mirror.name)
    };
    source.doubt_listing();
    let mut catalog = source.catalog(None)?;
    catalog.retain(|name, listed| origin(name).is_some_and(|it| it.source_id == listed.id));
    // Such a promotion has already said that the source may have more than the copy.
    let has_named_a_loss = mirror.findings.missing.as_ref().is_some_and(|it| !it.is_empty());
    let mut strays = mirror.findings.strays.clone();
    strays.retain(|name, _| catalog.contains_key(name));
    for (name, topic) in source.ends(&catalog) {
        let forks = origin(&name).map_or(&[][..], |it| &it.forks);
        for (index, end) in (0..).zip(topic.ends).filter_map(|(index, it)| Some((index, it?))) {
            let end = end.high_watermark + end.uncommitted;
            let known = match has_named_a_loss {
                true => *first_seen.entry((name.clone(), index)).or_insert(end),
                false => forks.get(index as usize).copied().unwrap_or_default(),
            };
            if end > known && strays.len() < Findings::MOST_FAULTS {
                strays.entry(name.clone()).or_insert((index, known));
            }
        }
    }
    let (is_news, change) = (strays != mirror.findings.strays, MirrorChange::Strays(strays));
    if is_news && cluster.feature_level().admits(&change) {
        worker.change(cluster, change)?;
    }
    Ok(())
}
