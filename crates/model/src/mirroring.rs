//! A mirror within its cluster: which rights and quotas it may change there, and [how it fares](complaints).
//!
//! # Invariant
//!
//! Deleting a mirror removes only what it has added. Its source can also take away a right that this cluster had before,
//! but only one that serves nothing except the mirror's copies. No denial goes while a right that it limits outlasts the
//! source's.

mod troubles;

use std::collections::{BTreeMap, BTreeSet};

pub use self::troubles::{complaints, complaints_by_topic};
use crate::metadata::{
    AccessChange, Acl, Cluster, Mirror, MirrorState, Permission, Permits, Quota, Record,
    ResourceKind, Selection,
};

/// Whether an application of that topic may need this. Any group or transactional id may be its own.
pub fn may_serve(acl: &Acl, topic: &str) -> bool {
    acl.pattern.kind != ResourceKind::Topic || acl.pattern.covers(topic)
}

/// Whether this applies to the applications of some `copies`, and to those of none of the `others`.
pub fn serves_only(acl: &Acl, copies: &[&str], others: &[&str]) -> bool {
    let serves = |topics: &[&str]| topics.iter().any(|it| may_serve(acl, it));
    acl.pattern.kind != ResourceKind::Cluster && serves(copies) && !serves(others)
}

/// Whether this is a denial that limits a right among those.
pub fn limits_any<'a>(acl: &Acl, those: impl IntoIterator<Item = &'a Acl>) -> bool {
    !is_right(acl) && those.into_iter().any(|it| is_right(it) && Permits::overlap(it, acl))
}

/// The ACLs and quotas of the selected kinds that a cluster has, and that are not among these.
pub fn surplus_of(permits: &Permits, cluster: &Cluster, selection: &Selection) -> Permits {
    let acls = cluster.access().acls().filter(|it| selection.acls && !permits.acls.contains(it));
    let known = BTreeSet::from_iter(permits.quotas.iter().map(lifted));
    let quotas = quotas_of(cluster).filter(|it| selection.quotas && !known.contains(&lifted(it)));
    Permits { acls: acls.collect(), quotas: quotas.collect(), ..Permits::default() }
}

/// Makes whatever the applications of these topics may need this cluster's own.
pub fn let_go_of(permits: &mut Permits, topics: &[String]) {
    let needed = permits.acls.iter().filter(|acl| topics.iter().any(|it| may_serve(acl, it)));
    permits.own_acls.extend(needed.cloned());
    permits.own_quotas.clone_from(&permits.quotas);
}

/// As they can be stored at the cluster's feature level.
pub fn fit_for(permits: Permits, cluster: &Cluster) -> Permits {
    let (own_acls, own_quotas) = Default::default();
    if cluster.feature_level().admits(&permits) {
        permits
    } else {
        Permits { own_acls, own_quotas, ..permits }
    }
}

fn has_added(permits: &Permits, acl: &Acl) -> bool {
    permits.acls.contains(acl) && !permits.own_acls.contains(acl)
}

/// The names of the mirror's copies, and of the cluster's other topics.
fn copies_and_others<'a>(mirror: &Mirror, cluster: &'a Cluster) -> [Vec<&'a str>; 2] {
    let (mut copies, mut others) = (Vec::new(), Vec::new());
    for topic in cluster.topics().filter(|it| it.is_for_applications()) {
        let is_copy = topic.mirrored().is_some_and(|it| it.mirror == mirror.name);
        if is_copy { &mut copies } else { &mut others }.push(&*topic.name);
    }
    [copies, others]
}

/// The permits of a reversal's mirror. What serves only the topics that it replaces counts as added by it, and so goes
/// when the source drops it, even before the mirror has first looked.
pub fn take_over(mirror: &Mirror, cluster: &Cluster) -> Permits {
    let [copies, others] = copies_and_others(mirror, cluster);
    let here = surplus_of(&Permits::default(), cluster, &mirror.selection);
    let (taken, staying): (Vec<_>, Vec<_>) =
        here.acls.into_iter().partition(|it| serves_only(it, &copies, &others));
    let mut permits = mirror.permits.clone();
    for acl in taken.into_iter().filter(|it| !limits_any(it, &staying)) {
        permits.own_acls.remove(&acl);
        permits.acls.insert(acl);
    }
    if others.is_empty() {
        (permits.quotas, permits.own_quotas) = (here.quotas, BTreeSet::new());
    }
    permits
}

/// A mirror's permits once the source has those that were `seen`, and what that changes in the cluster.
pub fn follow(mirror: &Mirror, cluster: &Cluster, mut seen: Permits) -> (Permits, Vec<Record>) {
    let [copies, others] = copies_and_others(mirror, cluster);
    let mut records = follow_acls(mirror, cluster, &mut seen, |it| {
        is_right(it) && serves_only(it, &copies, &others)
    });
    records.extend(follow_quotas(mirror, cluster, &mut seen, !others.is_empty()));
    (fit_for(seen, cluster), records)
}

/// What a mirror's deletion changes. Nothing would follow the source's revocations any more, so the rights that it has added
/// go, unless the applications of a promoted topic may need them. So do its denials that then limit no right. The
/// others are [left](Cluster::denials_left_by) to the next mirror of that source.
pub fn withdraw(mirror: &Mirror, cluster: &Cluster) -> Vec<Record> {
    let promoted = promoted_topics(cluster);
    let withdrawn = mirror.permits.acls.iter().filter(|acl| {
        has_added(&mirror.permits, acl)
            && !neighbours(mirror, cluster).any(|it| it.acls.contains(acl))
            && !promoted.iter().any(|it| may_serve(acl, it))
    });
    let withdrawn = BTreeSet::from_iter(withdrawn);
    let staying = Vec::from_iter(cluster.access().acls().filter(|it| !withdrawn.contains(it)));
    let (left, revoked): (Vec<_>, Vec<_>) =
        withdrawn.into_iter().partition(|it| limits_any(it, &staying));
    let revoked =
        revoked.into_iter().map(|it| Record::Access(AccessChange::RemoveAcl(it.clone()).into()));
    let left = (!left.is_empty() && cluster.remembers_left_denials()).then(|| {
        let left = left.into_iter().filter(|it| cluster.access().has(it));
        let denials =
            left.chain(cluster.denials_left_by(&mirror.source_cluster)).cloned().collect();
        Record::LeftDenials { source_cluster: mirror.source_cluster.clone(), denials }
    });
    revoked
        .chain(left)
        .chain(follow_quotas(mirror, cluster, &mut Permits::default(), true))
        .collect()
}

/// Has a new mirror take over the denials that its source's earlier mirrors have left. Returns the record that says so.
pub fn inherit(mirror: &mut Mirror, cluster: &Cluster) -> Option<Record> {
    cluster.denials_left_by(&mirror.source_cluster).next().filter(|_| mirror.selection.acls)?;
    let promoted = promoted_topics(cluster);
    let left = cluster.denials_left_by(&mirror.source_cluster);
    let left = left.filter(|acl| !promoted.iter().any(|it| may_serve(acl, it)));
    mirror.permits.acls.extend(left.cloned());
    let source_cluster = mirror.source_cluster.clone();
    Some(Record::LeftDenials { source_cluster, denials: BTreeSet::new() })
}

fn promoted_topics(cluster: &Cluster) -> Vec<&str> {
    let promoted =
        cluster.topics().filter(|it| it.origin.as_ref().is_some_and(|it| it.is_promoted));
    promoted.map(|it| &*it.name).collect()
}

/// The ACLs that hold here and not at the source, though the source had them, or they name a copy.
pub fn surplus(mirror: &Mirror, cluster: &Cluster) -> Vec<Acl> {
    let copies = Vec::from_iter(
        cluster.topics().filter(|it| it.mirrored().is_some_and(|it| it.mirror == mirror.name)),
    );
    let names_a_copy = |acl: &Acl| {
        acl.pattern.kind == ResourceKind::Topic
            && copies.iter().any(|it| acl.pattern.covers(&it.name))
    };
    let surplus = cluster
        .access()
        .acls()
        .filter(|it| mirror.selection.acls && !mirror.permits.acls.contains(it));
    surplus.filter(|it| mirror.permits.own_acls.contains(it) || names_a_copy(it)).collect()
}

/// Those of the other mirrors that still follow a source.
fn neighbours<'a>(mirror: &Mirror, cluster: &'a Cluster) -> impl Iterator<Item = &'a Permits> {
    cluster
        .mirrors()
        .filter(|it| it.name != mirror.name && it.state != MirrorState::Promoted)
        .map(|it| &it.permits)
}

fn follow_acls(
    mirror: &Mirror,
    cluster: &Cluster,
    seen: &mut Permits,
    is_the_sources: impl Fn(&Acl) -> bool,
) -> Vec<Record> {
    let (old, is_here) = (&mirror.permits, |it: &&Acl| cluster.access().has(it));
    let found = seen
        .acls
        .difference(&old.acls)
        .filter(|acl| !neighbours(mirror, cluster).any(|it| has_added(it, acl)));
    let mut own = BTreeSet::from_iter(found.chain(&old.own_acls).filter(is_here).cloned());
    let dropped = old.acls.union(&own).filter(|it| is_here(it) && !seen.acls.contains(it)).cloned();
    let (staying, mut revoked): (Vec<_>, Vec<_>) = dropped.partition(|acl| {
        !is_the_sources(acl)
            && (own.contains(acl) || neighbours(mirror, cluster).any(|it| it.acls.contains(acl)))
    });
    own.extend(revoked.extract_if(.., |it| limits_any(it, &staying)));
    revoked.iter().for_each(|it| _ = own.remove(it));
    seen.own_acls = own;
    let added = seen.acls.iter().filter(|it| !is_here(it)).cloned().map(AccessChange::AddAcl);
    revoked
        .into_iter()
        .map(AccessChange::RemoveAcl)
        .chain(added)
        .map(|it| Record::Access(it.into()))
        .collect()
}

/// A quota that the source drops is lifted, unless it `restores` this cluster's own.
fn follow_quotas(
    mirror: &Mirror,
    cluster: &Cluster,
    seen: &mut Permits,
    restores: bool,
) -> Vec<Record> {
    let by_subject =
        |all: &BTreeSet<Quota>| BTreeMap::from_iter(all.iter().map(|it| (lifted(it), it.clone())));
    let [old, new, mut own] =
        [&mirror.permits.quotas, &seen.quotas, &mirror.permits.own_quotas].map(by_subject);
    let shared =
        BTreeMap::from_iter(neighbours(mirror, cluster).flat_map(|it| by_subject(&it.quotas)));
    let found = quotas_of(cluster).filter(|it| !shared.contains_key(&lifted(it)));
    let found = found
        .chain(neighbours(mirror, cluster).flat_map(|it| it.own_quotas.clone()))
        .map(|it| (lifted(&it), it));
    own.extend(found.filter(|(it, _)| new.contains_key(it) && !old.contains_key(it)));
    let dropped = old.into_keys().filter(|it| !new.contains_key(it) && !shared.contains_key(it));
    let dropped = dropped.map(|it| own.get(&it).filter(|_| restores).cloned().unwrap_or(it));
    let changed = dropped.chain(new.values().filter(|it| !cluster.quotas().has(it)).cloned());
    let records = changed.map(|it| Record::Quota(it.into())).collect();
    seen.own_quotas = own.into_values().filter(|it| new.contains_key(&lifted(it))).collect();
    records
}

fn is_right(acl: &Acl) -> bool {
    acl.rule.permission == Permission::Allow
}

/// Without its rate, a quota names what it limits.
fn lifted(quota: &Quota) -> Quota {
    Quota { per_second: None, ..quota.clone() }
}

fn quotas_of(cluster: &Cluster) -> impl Iterator<Item = Quota> {
    cluster.quotas().iter().flat_map(|(entity, rates)| {
        rates.iter().map(|(&measure, &rate)| Quota {
            entity: entity.clone(),
            measure,
            per_second: Some(rate),
        })
    })
}
