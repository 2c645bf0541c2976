//! Creates, pauses, promotes and deletes mirrors, and keeps their topics like the source's.
//!
//! # Invariant
//!
//! A promotion is one entry of the metadata log, so no crash leaves it half done. A mirror changes only
//! topics that it has created itself, from the same topic of the source, and it deletes none.

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::metadata::{
    AccessChange, Acl, Halt, Mirror, MirrorState, Origin, Permission, Permits, Quota, Record,
    ResourceKind, Topic,
};
use hawser_model::{LeaderEpoch, PartitionId, TopicId};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{
    CutOver, Layout, MOST_NEW_PARTITIONS, MirrorChange, NewPartitions, NewTopic, SourceTopic,
};

use super::held_names::HeldNames;
use super::limits::record_configs;
use super::outcome::{Outcome, reject};
use super::pending::PendingImage;
use super::reporter::EventText;
use super::topics;

/// Each costs every broker a few threads, and one more for each broker of its source.
const MOST_MIRRORS: usize = 32;
const MOST_MIRROR_BYTES: usize = 1 << 20;

/// Returns one outcome, or for [`MirrorChange::Follow`] one for each topic that it came to.
pub fn change(
    pending: &mut PendingImage,
    held: &HeldNames,
    name: &str,
    change: MirrorChange,
) -> Vec<Outcome> {
    let state = pending.cluster().mirror(name).map(|it| it.state);
    let (outcome, what) = match change {
        MirrorChange::Create(mirror) => (create(pending, name, *mirror), "created"),
        MirrorChange::Pause => (set_state(pending, name, MirrorState::Paused), "paused"),
        MirrorChange::Resume => (resume(pending, name), "resumed"),
        MirrorChange::Promote(cut_over) => (promote(pending, name, cut_over), "promoted"),
        MirrorChange::Delete => (delete(pending, name), "deleted"),
        _ if state != Some(MirrorState::Running) => return Vec::new(),
        MirrorChange::Follow(topics) => return follow_all(pending, held, name, &topics),
        MirrorChange::Permit(permits) => return vec![permit(pending, name, permits)],
        MirrorChange::Halt(halts) => return vec![halt(pending, name, halts)],
    };
    if outcome.is_ok() {
        pending.log_event(EventText::mirror_changed(name, what));
    }
    vec![outcome]
}

fn create(pending: &mut PendingImage, name: &str, mirror: Mirror) -> Outcome {
    topics::check_name(name)?;
    let cluster = pending.cluster();
    let is_continued = super::tiers::check_restore(cluster, name, &mirror.source)?;
    let why = if cluster.mirror(name).is_some() && !is_continued {
        format!("there is a mirror '{name}' already; delete it first, or choose another name")
    } else if cluster.mirrors().count() >= MOST_MIRRORS && !is_continued {
        format!("a cluster can have {MOST_MIRRORS} mirrors; delete one first")
    } else if mirror.bytes() > MOST_MIRROR_BYTES && !mirror.source.is_restore() {
        "the mirror's patterns and certificates are too long".to_owned()
    } else {
        let mirror = Mirror { name: name.to_owned(), state: MirrorState::Running, ..mirror };
        return record_configs(pending, vec![Record::Mirror(mirror.into())]);
    };
    reject(ErrorCode::InvalidRequest, why)
}

fn unknown<T>(name: &str) -> Outcome<T> {
    reject(ErrorCode::ResourceNotFound, format!("there is no mirror '{name}'"))
}

fn set_state(pending: &mut PendingImage, name: &str, state: MirrorState) -> Outcome {
    let Some(old) = pending.cluster().mirror(name) else { return unknown(name) };
    if old.state == state {
        return Ok(());
    }
    if old.state == MirrorState::Promoted {
        let why = format!("the mirror '{name}' has been promoted, which cannot be undone");
        return reject(ErrorCode::InvalidRequest, why);
    }
    pending.record(Record::Mirror(Mirror { state, ..old.clone() }.into()));
    Ok(())
}

fn resume(pending: &mut PendingImage, name: &str) -> Outcome {
    set_state(pending, name, MirrorState::Running)?;
    edit_origins(pending, name, |_, origin| origin.halts.clear());
    Ok(())
}

/// The topics of a deleted mirror can be promoted too.
fn promote(pending: &mut PendingImage, name: &str, CutOver { forks, lifted }: CutOver) -> Outcome {
    lift_bans(pending, name, lifted.into_iter().collect())?;
    let by_id = |(topic, it): (String, _)| Some((pending.cluster().topic_named(&topic)?.id, it));
    let mut forks = BTreeMap::from_iter(forks.into_iter().filter_map(by_id));
    let has_topics = edit_origins(pending, name, |id, origin| {
        origin.forks = forks.remove(&id).unwrap_or_default();
        origin.trimmed.clear();
        origin.is_promoted = true;
        origin.halts.clear();
    });
    set_state(pending, name, MirrorState::Promoted)
        .or_else(|why| has_topics.then_some(()).ok_or(why))
}

fn lift_bans(pending: &mut PendingImage, name: &str, lifted: BTreeSet<Acl>) -> Outcome {
    let mirror = pending.cluster().mirror(name).filter(|it| it.state != MirrorState::Promoted);
    let bans = mirror.into_iter().flat_map(|it| &it.permits.bans).map(|(acl, _)| acl);
    let undone = bans.filter(|it| lifted.contains(it)).map(|it| match it.rule.permission {
        Permission::Deny => AccessChange::RemoveAcl(it.clone()),
        Permission::Allow => AccessChange::AddAcl(it.clone()),
    });
    let records = Vec::from_iter(undone.map(|it| Record::Access(it.into())));
    if records.is_empty() { Ok(()) } else { record_configs(pending, records) }
}

fn delete(pending: &mut PendingImage, name: &str) -> Outcome {
    let Some(mirror) = pending.cluster().mirror(name) else { return unknown(name) };
    // Nothing would follow the source's revocations any more. A new mirror grants again what is left.
    if mirror.state != MirrorState::Promoted {
        let rights =
            mirror.permits.acls.iter().filter(|it| it.rule.permission == Permission::Allow);
        let is_promoted = |it: &&Topic| it.origin.as_ref().is_some_and(|it| it.is_promoted);
        let live = Vec::from_iter(pending.cluster().topics().filter(is_promoted));
        // The applications of an earlier promotion run here, and any group or transactional id may be theirs.
        let rights = rights.filter(|Acl { pattern, .. }| {
            !live.iter().any(|it| pattern.kind != ResourceKind::Topic || pattern.covers(&it.name))
        });
        let revoked = Vec::from_iter(rights.cloned().map(AccessChange::RemoveAcl));
        let lifted =
            mirror.permits.quotas.iter().map(|it| Quota { per_second: None, ..it.clone() });
        Vec::from_iter(lifted).into_iter().for_each(|it| pending.record(Record::Quota(it.into())));
        revoked.into_iter().for_each(|it| pending.record(Record::Access(it.into())));
    }
    pending.record(Record::RemoveMirror(name.to_owned()));
    Ok(())
}

/// One entry, so that no allowance is ever here without a denial that came with it.
fn permit(pending: &mut PendingImage, name: &str, permits: Permits) -> Outcome {
    let cluster = pending.cluster();
    let Some(old) = cluster.mirror(name) else { return unknown(name) };
    let new = Mirror { permits, ..old.clone() };
    if new.bytes() > MOST_MIRROR_BYTES {
        let why = format!("a mirror copies up to {MOST_MIRROR_BYTES} bytes of ACLs and quotas");
        return reject(ErrorCode::InvalidRequest, why);
    }
    let (Permits { acls, quotas, .. }, old) = (&new.permits, &old.permits);
    let revoked = old.acls.difference(acls).cloned().map(AccessChange::RemoveAcl);
    let added = acls.iter().filter(|it| !cluster.access().has(it)).cloned();
    let access = revoked.chain(added.map(AccessChange::AddAcl)).map(|it| Record::Access(it.into()));
    let lifted = old.quotas.difference(quotas).map(|it| Quota { per_second: None, ..it.clone() });
    let is_due = |it: &&Quota| !old.quotas.contains(it) || !cluster.quotas().has(it);
    let quotas = lifted.chain(quotas.iter().filter(is_due).cloned());
    let mut records = Vec::from_iter(access.chain(quotas.map(|it| Record::Quota(it.into()))));
    records.push(Record::Mirror(new.into()));
    record_configs(pending, records)
}

fn halt(
    pending: &mut PendingImage,
    name: &str,
    halts: Vec<(PartitionId, (LeaderEpoch, Halt))>,
) -> Outcome {
    let mut by_topic: BTreeMap<TopicId, BTreeMap<u32, Halt>> = BTreeMap::new();
    let mut first = None;
    for (id, (epoch, halt)) in halts {
        let cluster = pending.cluster();
        let origin = cluster.topic(id.topic).and_then(Topic::mirrored);
        if origin.is_some_and(|it| it.mirror == name && !it.halts.contains_key(&id.index))
            && cluster.partition(id).is_some_and(|it| it.epoch == epoch)
        {
            by_topic.entry(id.topic).or_default().insert(id.index, halt);
            first.get_or_insert((pending.name(id), halt));
        }
    }
    if let Some((partition, halt)) = first {
        let count = by_topic.values().map(BTreeMap::len).sum();
        edit_origins(pending, name, |id, it| {
            it.halts.extend(by_topic.remove(&id).unwrap_or_default())
        });
        pending.log_event(EventText::mirror_halted(name, count, &format!("{partition} {halt}")));
    }
    Ok(())
}

/// Edits those of the mirror's topics that are still read-only. Returns false if there are none.
fn edit_origins(
    pending: &mut PendingImage,
    name: &str,
    mut edit: impl FnMut(TopicId, &mut Origin),
) -> bool {
    let copies = pending.cluster().topics().filter_map(|it| Some((it.id, it.mirrored()?)));
    let copies = Vec::from_iter(copies.filter(|(_, it)| it.mirror == name));
    let has_topics = !copies.is_empty();
    let changed = Vec::from_iter(copies.into_iter().filter_map(|(id, old)| {
        let mut new = old.clone();
        edit(id, &mut new);
        (new != *old).then(|| Record::Origin(id, new.into()))
    }));
    changed.into_iter().for_each(|record| pending.record(record));
    has_topics
}

/// The broker asks again for whatever does not fit into one request.
fn follow_all(
    pending: &mut PendingImage,
    held: &HeldNames,
    name: &str,
    topics: &[SourceTopic],
) -> Vec<Outcome> {
    let mut room = MOST_NEW_PARTITIONS;
    let follow = |topic| (room > 0).then(|| follow(pending, held, name, topic, &mut room));
    topics.iter().take(MOST_NEW_PARTITIONS as usize).map_while(follow).collect()
}

fn follow(
    pending: &mut PendingImage,
    held: &HeldNames,
    mirror: &str,
    source: &SourceTopic,
    room: &mut u32,
) -> Outcome {
    let is_copy = |it: &Origin| it.mirror == mirror && it.source_id == source.id;
    let local = pending.cluster().topic_named(&source.name);
    if Topic::is_internal_name(&source.name)
        || local.is_some_and(|it| !it.mirrored().is_some_and(is_copy))
    {
        let why = format!("this cluster has another topic '{}'", source.name);
        return reject(ErrorCode::TopicAlreadyExists, why);
    }
    let have = local.map_or(0, |it| it.partitions.len() as u32);
    let added = source.partitions.saturating_sub(have).min(*room);
    let mut configs = source.configs.clone();
    configs.retain(|name, _| Origin::dictates(name));
    let trimmed = source.trimmed.range(have..have + added).copied();
    if let Some((topic, mut origin)) = local.and_then(|it| Some((it, it.origin.clone()?))) {
        let own = topic.settings.overrides.iter().filter(|(name, _)| !Origin::dictates(name));
        configs.extend(own.map(|(name, value)| (name.clone(), value.clone())));
        let growth = NewPartitions { topic: topic.id, total: have + added, assigned: None };
        topics::override_configs(pending, growth.topic, configs, false)?;
        if added > 0 {
            topics::grow_topic(pending, &growth, false, &mut { usize::MAX })?;
            origin.trimmed.extend(trimmed);
            pending.record(Record::Origin(growth.topic, origin));
        }
    } else {
        let layout = Layout::Counts { partitions: Some(added), replicas: None };
        let new = NewTopic { name: source.name.clone(), layout, settings: configs };
        let created = topics::create_topics(pending, held, &[new], false).remove(0)?;
        let (mirror, source_id) = (mirror.to_owned(), source.id);
        let origin = Origin {
            mirror,
            source_id,
            is_promoted: false,
            halts: BTreeMap::new(),
            trimmed: trimmed.collect(),
            forks: Vec::new(),
        };
        pending.record(Record::Origin(created.id.expect("it was created"), origin.into()));
    }
    *room -= added;
    Ok(())
}
