//! Tells the controller of the source's new topics, new partitions, changed configs and torn transactions, and of the topics that
//! cannot be copied.

use std::collections::BTreeMap;

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use hawser_mirror::caution;
use hawser_mirror::progress::NO_TOPIC;
use hawser_mirror::survey::Catalog;
use hawser_mirror::topics::{self, Selector};
use hawser_mirror::torn::{self, Torn};
use hawser_model::Offset;
use hawser_model::metadata::{Cluster, Findings};
use hawser_protocol::peer::admin::{MirrorChange, SourceTopic};

use super::confirmed;
use super::worker::Worker;
use crate::client::{Remote, check};

const LEAST_PAUSE: Duration = Duration::from_millis(500);
/// A large source is looked at less often, so that this takes at most a fifth of the time.
const PAUSE_PER_WORK: u32 = 4;
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

/// Repeats a look at the source for as long as the mirror lasts, except while it is paused.
pub fn repeat(worker: &Worker, activity: &str, mut look: impl FnMut(&Cluster) -> Result<()>) {
    while let Some(cluster) = worker.cluster() {
        let began = Instant::now();
        worker.note(activity, if worker.is_running(&cluster) { look(&cluster) } else { Ok(()) });
        drop(cluster);
        sleep((began.elapsed() * PAUSE_PER_WORK).clamp(LEAST_PAUSE, LONGEST_PAUSE));
    }
}

pub fn follow(worker: &Arc<Worker>, mut source: Remote, selector: Selector) {
    let name = &worker.mirror.name;
    repeat(worker, "following the source's topics", |cluster| {
        if topics::steward(cluster) != Some(worker.home.id) {
            return Ok(());
        }
        source.doubt_listing();
        let mut catalog = source.catalog(None)?;
        catalog.retain(|topic, it| selector.covers((cluster, name), topic, it));
        let copies = topics::copies(cluster, name).map(|(it, _)| it);
        let local = copies.chain(catalog.keys().filter_map(|it| cluster.topic_named(it)));
        let mut faults = Faults::from_iter(local.filter_map(|topic| {
            let origin = topic.mirrored().filter(|it| it.mirror == *name);
            let why = topics::fault(origin, catalog.get(&topic.name).map(|it| it.id))?;
            Some((topic.name.clone(), why.to_owned()))
        }));
        worker.note(
            "following the source's torn transactions",
            follow_torn(worker, &mut source, cluster, &catalog),
        );
        catalog.retain(|topic, _| !faults.contains_key(topic));
        follow_each(worker, &mut source, cluster, &catalog, &mut faults)?;
        let faults = Faults::from_iter(faults.into_iter().take(Findings::MOST_FAULTS));
        let is_recorded = cluster.mirror(name).is_none_or(|it| it.findings.faults == faults);
        let first = faults.first_key_value().map(|(topic, why)| anyhow!("{topic}: {why}"));
        let change = MirrorChange::Fault(faults);
        if !cluster.feature_level().admits(&change) {
            first.map_or(Ok(()), Err)?;
        } else if !is_recorded {
            worker.change(cluster, change)?;
        }
        anyhow::ensure!(
            !catalog.is_empty() || topics::copies(cluster, name).next().is_some(),
            NO_TOPIC
        );
        source.check_sight_of_topics(&selector)?;
        source.check_sight_of_groups(&worker.mirror.selection.groups).map(drop)
    });
}

fn follow_torn(
    worker: &Worker,
    source: &mut Remote,
    cluster: &Cluster,
    catalog: &Catalog,
) -> Result<()> {
    let torn = unhidden(source, cluster, catalog)?;
    if torn.is_empty() {
        return Ok(());
    }
    let change = MirrorChange::Hide(torn);
    anyhow::ensure!(cluster.feature_level().admits(&change), "run `hawser features upgrade`");
    worker
        .change(cluster, change)?
        .into_iter()
        .try_for_each(|it| it.map_err(|why| anyhow!(why.message)))
}

/// The transactions that the source hides, and this cluster does not yet.
fn unhidden(source: &mut Remote, cluster: &Cluster, catalog: &Catalog) -> Result<Torn> {
    let Some(listed) = source.torn_transactions(catalog.keys().map(String::as_str))? else {
        return Ok(Torn::new());
    };
    torn::unhidden(cluster, source.cluster(), &listed)
        .context("its list of torn transactions is garbled")
}

/// See [`Findings::faults`].
type Faults = BTreeMap<String, String>;

fn follow_each(
    worker: &Worker,
    source: &mut Remote,
    cluster: &Cluster,
    catalog: &Catalog,
    faults: &mut Faults,
) -> Result<()> {
    let mut changed = Vec::new();
    for (name, described) in describe(source, cluster, catalog)? {
        match described {
            Ok((topic, _)) => changed.extend(Some(topic).filter(|it| topics::differs(cluster, it))),
            Err(why) => _ = faults.insert(name, format!("not copied: {why:#}")),
        }
    }
    let held_back = hold_back_configs(worker, source, cluster, &mut changed);
    worker.note("following the source's retention and cleanup policies", held_back);
    if changed.is_empty() {
        return Ok(());
    }
    // Configs are described by a topic's name, which may meanwhile have become another's.
    let names = Vec::from_iter(changed.iter().map(|it| &*it.name));
    let again = source.catalog(Some(&names))?;
    changed.retain(|topic| again.get(&topic.name).is_some_and(|it| it.id == topic.id));
    let starts = source.starts(&again);
    for SourceTopic { name, partitions, trimmed, .. } in &mut changed {
        let start = |index: &u32| starts.get(name)?.get(&index.cast_signed()).copied();
        trimmed.extend((0..*partitions).filter(|it| start(it) != Some(Offset::ZERO)));
    }
    let names = Vec::from_iter(changed.iter().map(|it| it.name.clone()));
    let answers = worker.change(cluster, MirrorChange::Follow(changed))?;
    let refused = names.into_iter().zip(answers).filter_map(|(name, it)| Some((name, it.err()?)));
    faults.extend(refused.map(|(name, why)| {
        (name, format!("this cluster refuses its partitions or configs: {}", why.message))
    }));
    Ok(())
}

/// See [`confirmed`]. Says why, if it holds any back.
fn hold_back_configs(
    worker: &Worker,
    source: &mut Remote,
    cluster: &Cluster,
    changed: &mut Vec<SourceTopic>,
) -> Result<()> {
    let mut history = None;
    changed.retain_mut(|wanted| {
        let copy = cluster.topic_named(&wanted.name);
        if let Some(safe) =
            copy.and_then(|it| caution::configs(cluster, &it.settings, &wanted.configs))
            && history.get_or_insert_with(|| confirmed::check_all(worker, source, cluster)).is_err()
        {
            wanted.configs = safe;
        }
        topics::differs(cluster, wanted)
    });
    history.unwrap_or(Ok(())).context("some copies have configs that keep more than the source's")
}

/// Fails if a copy lacks a config of its source, perhaps since the controller refuses it, or may show a transaction that
/// its source hides.
pub fn check_configs(source: &mut Remote, cluster: &Cluster, mirror: &str) -> Result<()> {
    let mut catalog = source.catalog(None)?;
    catalog.retain(|topic, it| topics::copy_of(cluster, mirror, topic, it).is_some());
    for (_, described) in describe(source, cluster, &catalog)? {
        let (topic, _) = described?;
        anyhow::ensure!(
            !topics::differs(cluster, &topic),
            "{}: its configs or partitions are not yet those of the source",
            topic.name
        );
    }
    anyhow::ensure!(
        unhidden(source, cluster, &catalog)?.is_empty(),
        "some transactions that the source has torn have yet to be hidden here"
    );
    Ok(())
}

type Described = (SourceTopic, Vec<String>);

/// What each topic's copy is to be like, and how it will differ from its source.
pub fn describe(
    source: &mut Remote,
    cluster: &Cluster,
    catalog: &Catalog,
) -> Result<Vec<(String, Result<Described>)>> {
    let described = source.topic_configs(&Vec::from_iter(catalog.keys().map(String::as_str)))?;
    let described = described.into_iter().filter_map(|result| {
        let (name, listed) = catalog.get_key_value(result.resource_name.as_str())?;
        let allowed =
            check(result.error_code).with_context(|| format!("cannot read the configs of {name}"));
        let described = allowed.map(|()| {
            let topics::Configs { copied, remarks } =
                topics::configs(cluster, name, &result.configs);
            let partitions = listed.leaders.len() as u32;
            (
                SourceTopic {
                    name: name.clone(),
                    id: listed.id,
                    partitions,
                    configs: copied,
                    trimmed: Default::default(),
                },
                remarks,
            )
        });
        Some((name.clone(), described))
    });
    Ok(described.collect())
}
