//! What is wrong with a mirror, for the status, the console and the metrics.
//!
//! # Invariant
//!
//! Whoever may describe the cluster reads this. So it names only topics that this cluster has, and no group, and it
//! quotes nothing of the source's.

use std::collections::{BTreeMap, BTreeSet};

use crate::metadata::{Cluster, Mirror, MirrorState};

const MOST_NAMED: usize = 3;

/// One for each kind of trouble.
pub fn complaints(mirror: &Mirror, cluster: &Cluster) -> Vec<String> {
    let findings = &mirror.findings;
    if mirror.state == MirrorState::Promoted {
        let what = "topics are still written at the source";
        return Vec::from_iter(summary(findings.strays.len(), what, strays(mirror, cluster)));
    }
    let copies = cluster.topics().filter_map(|it| it.mirrored());
    let halted = copies.filter(|it| it.mirror == mirror.name).map(|it| it.halts.len()).sum();
    let counts = [
        summary(halted, "partitions have halted", halts(mirror, cluster)),
        summary(findings.faults.len(), "topics are not being copied", faults(mirror, cluster)),
    ];
    let troubles = findings.troubles.iter().filter(|(id, _)| cluster.is_up(**id));
    let troubles = BTreeSet::from_iter(troubles.flat_map(|(_, it)| it));
    let troubles = troubles.into_iter().map(|it| format!("it has trouble {it}"));
    counts.into_iter().flatten().chain(troubles).collect()
}

/// One for each of this cluster's topics that the mirror has trouble with.
pub fn complaints_by_topic<'a>(
    mirror: &'a Mirror,
    cluster: &'a Cluster,
) -> BTreeMap<&'a str, String> {
    match mirror.state {
        MirrorState::Promoted => strays(mirror, cluster).collect(),
        _ => halts(mirror, cluster).chain(faults(mirror, cluster)).collect(),
    }
}

type Named<'a> = (&'a str, String);

fn summary<'a>(count: usize, what: &str, named: impl Iterator<Item = Named<'a>>) -> Option<String> {
    let named = named.take(MOST_NAMED).map(|(topic, why)| format!(" ({topic}: {why})"));
    (count > 0).then(|| format!("{count} of its {what}{}", String::from_iter(named)))
}

fn halts<'a>(mirror: &'a Mirror, cluster: &'a Cluster) -> impl Iterator<Item = Named<'a>> {
    cluster.topics().filter_map(|topic| {
        let origin = topic.mirrored().filter(|it| it.mirror == mirror.name)?;
        let (index, halt) = origin.halts.first_key_value()?;
        Some((&*topic.name, format!("partition {index} {halt}")))
    })
}

fn faults<'a>(mirror: &'a Mirror, cluster: &'a Cluster) -> impl Iterator<Item = Named<'a>> {
    let here =
        mirror.findings.faults.iter().filter(|(name, _)| cluster.topic_named(name).is_some());
    // What follows a colon may quote the source's configs.
    here.map(|(name, why)| (&**name, why.split_once(": ").map_or(&**why, |it| it.0).to_owned()))
}

fn strays<'a>(mirror: &'a Mirror, cluster: &'a Cluster) -> impl Iterator<Item = Named<'a>> {
    let here =
        mirror.findings.strays_in_words().filter(|(it, _)| cluster.topic_named(it).is_some());
    here.map(|(name, what)| (&**name, what))
}
