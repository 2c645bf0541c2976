//! What a recovery undoes by giving up another history of the metadata, in words for the operator.

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::metadata::{Cluster, Intent, Topic};
use hawser_protocol::peer::admin::MetadataWait;

const MOST_LINES: usize = 100;

/// How the `kept` history differs from those that are given up. It leaves failovers out.
pub fn describe<'a>(kept: &Cluster, given_up: impl Iterator<Item = &'a Cluster>) -> Vec<String> {
    let mut seen = BTreeSet::new();
    let all = given_up.flat_map(|lost| [access(kept, lost), rest(kept, lost), topics(kept, lost)]);
    let mut lines = Vec::from_iter(all.flatten().filter(|it| seen.insert(it.clone())));
    if lines.len() > MOST_LINES {
        let more = lines.split_off(MOST_LINES).len();
        lines.push(format!("and {more} more"));
    }
    lines
}

/// A line for each name that only one side has, or that `differs`.
fn compare<T>(
    kind: &str,
    [kept, lost]: [BTreeMap<String, T>; 2],
    differs: impl Fn(&T, &T) -> Vec<&'static str>,
) -> Vec<String> {
    let lines =
        BTreeSet::from_iter(kept.keys().chain(lost.keys())).into_iter().filter_map(|name| {
            let fates = match (kept.get(name), lost.get(name)) {
                (Some(kept), Some(lost)) => differs(kept, lost),
                (Some(_), None) => vec![MetadataWait::KEPT],
                (None, _) => vec!["is gone"],
            };
            (!fates.is_empty()).then(|| format!("{kind} {name:?} {}", fates.join(", and ")))
        });
    lines.collect()
}

fn those<const N: usize>(cases: [(bool, &'static str); N]) -> Vec<&'static str> {
    cases.into_iter().filter(|it| it.0).map(|it| it.1).collect()
}

fn access(kept: &Cluster, lost: &Cluster) -> Vec<String> {
    let both = [kept, lost].map(Cluster::access);
    let users = both.map(|it| it.accounts().map(|(name, it)| (name.clone(), it)).collect());
    let acls = both.map(|it| it.acls().map(|it| (it.to_string(), ())).collect());
    let users = compare("user", users, |a, b| those([(a != b, "has other credentials")]));
    [users, compare("ACL", acls, |_, _| Vec::new())].concat()
}

fn topics(kept: &Cluster, lost: &Cluster) -> Vec<String> {
    let topics = [kept, lost].map(|it| it.topics().map(|it| (it.name.clone(), it)).collect());
    compare("topic", topics, |a: &&Topic, b| {
        if kept.uuid_of(a.id) != lost.uuid_of(b.id) {
            return vec!["is another topic of that name"];
        }
        let pairs = || a.partitions.iter().zip(&b.partitions);
        let has_moved = pairs().any(|(a, b)| {
            let [a, b] = [a, b].map(|it| it.replicas.iter().map(|it| (it.node, it.disk)));
            a.ne(b)
        });
        let has_other_losses = pairs().any(|(a, b)| {
            (&a.written_off, &a.evidence.forced) != (&b.written_off, &b.evidence.forced)
        });
        those([
            (a.settings != b.settings, "has other settings"),
            (a.partitions.len() != b.partitions.len(), "has another number of partitions"),
            (has_moved, "has replicas elsewhere"),
            (has_other_losses, "has other forced elections or decisions on transactions"),
        ])
    })
}

fn rest(kept: &Cluster, lost: &Cluster) -> Vec<String> {
    let [a, b] =
        [kept, lost].map(|it| it.intents().iter().filter(|it| matches!(it.0, Intent::Drain(..))));
    let differing = those([
        (kept.quotas() != lost.quotas(), "quotas"),
        (kept.throttles() != lost.throttles(), "throttles"),
        (kept.configs() != lost.configs(), "settings of the cluster or of groups"),
        (kept.mirrors().ne(lost.mirrors()), "mirrors"),
        (kept.brokers().map(|it| it.id).ne(lost.brokers().map(|it| it.id)), "brokers"),
        (kept.controllers() != lost.controllers(), "controllers"),
        (kept.feature_level() != lost.feature_level(), "feature levels"),
        (a.ne(b), "drains"),
    ]);
    differing.into_iter().map(|it| format!("the {it} differ")).collect()
}
