//! Creates, pauses, promotes and deletes mirrors, and keeps their topics like the source's.
//!
//! # Invariant
//!
//! A promotion is one entry of the metadata log, so no crash leaves it half done. A mirror changes only
//! topics that it has created itself, from the same topic of the source, and it deletes none.

mod doubts;
mod reversal;

use std::collections::{BTreeMap, BTreeSet};

use hawser_model::metadata::{
    AccessChange, Acl, Findings, Halt, Intent, Mirror, MirrorState, Origin, Permission, Permits,
    Record, Source, SourceTopicId, Topic,
};
use hawser_model::mirroring;
use hawser_model::{
    LeaderEpoch, PartitionId, ProducerId, TopicId, TopicSettings, TransactionSerial,
};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::{
    CutOver, Judged, Layout, MOST_NEW_PARTITIONS, MirrorChange, NewPartitions, NewTopic,
    SourceTopic,
};

use super::held_names::HeldNames;
use super::limits::record_configs;
use super::outcome::{Outcome, reject};
use super::pending::PendingImage;
use super::reporter::EventText;
use super::topics;

/// Each costs every broker a few threads, and one more for each broker of its source.
const MOST_MIRRORS: usize = 32;
/// Each takes about 30 bytes of the metadata, for good.
const MOST_TORN: usize = 100_000;
const MOST_MIRROR_BYTES: usize = 1 << 20;
const MOST_TROUBLE_BYTES: usize = 64 << 10;

/// Returns one outcome, or for [`MirrorChange::Follow`] one for each topic that it came to.
pub fn change(
    pending: &mut PendingImage,
    held: &mut HeldNames,
    name: &str,
    change: MirrorChange,
) -> Vec<Outcome> {
    let state = pending.cluster().mirror(name).map(|it| it.state);
    let can_seal = pending.cluster().feature_level() >= Source::SEALED_FROM;
    let too_early = || reject(ErrorCode::InvalidRequest, "run `hawser features upgrade` first");
    let (outcome, what) = match change {
        MirrorChange::Create(it) if it.source.is_sealed && !can_seal => return vec![too_early()],
        MirrorChange::Reseal { .. } if !can_seal => return vec![too_early()],
        MirrorChange::Show { .. } | MirrorChange::Close { .. } | MirrorChange::Discard { .. }
            if pending.cluster().feature_level() < Origin::REVERSED_FROM =>
        {
            return vec![too_early()];
        }
        MirrorChange::Cuts(_) | MirrorChange::Doubt(_)
            if pending.cluster().feature_level() < Origin::DOUBTS_FROM =>
        {
            return vec![too_early()];
        }
        MirrorChange::Cuts(cuts) => return vec![doubts::advance(pending, name, cuts)],
        MirrorChange::Doubt(partitions) => return vec![doubts::add(pending, partitions)],
        MirrorChange::Create(mirror) => (create(pending, name, *mirror), "created"),
        MirrorChange::Pause => (set_state(pending, name, MirrorState::Paused), "paused"),
        MirrorChange::Resume => (resume(pending, name), "resumed"),
        MirrorChange::Promote(cut_over) => (promote(pending, name, cut_over), "promoted"),
        MirrorChange::Delete => (delete(pending, name), "deleted"),
        MirrorChange::Show { topics, losses } => {
            return vec![reversal::show(pending, &topics, losses)];
        }
        MirrorChange::Close { run, topics, losses } => {
            return vec![reversal::close(pending, name, run, &topics, losses)];
        }
        MirrorChange::Reopen { run } => return vec![reversal::reopen(pending, name, run)],
        MirrorChange::Discard { run, revoked } => {
            return vec![reversal::discard(pending, held, name, run, revoked)];
        }
        MirrorChange::Trouble { broker, activities } => {
            edit_findings(pending, name, |it| {
                it.troubles.insert(broker, Findings::shortened(activities, MOST_TROUBLE_BYTES));
                it.troubles.retain(|_, it| !it.is_empty());
            });
            return vec![Ok(())];
        }
        MirrorChange::Conclude(missing) => {
            if state == Some(MirrorState::Promoted) {
                edit_findings(pending, name, |it| {
                    _ = it
                        .missing
                        .get_or_insert(Findings::shortened(missing, Findings::MOST_MISSING_BYTES))
                });
            }
            return vec![Ok(())];
        }
        MirrorChange::Strays(strays) => {
            if state == Some(MirrorState::Promoted) {
                let strays = strays.into_iter().take(Findings::MOST_FAULTS).collect();
                edit_and_announce(pending, name, |it| it.strays = strays);
            }
            return vec![Ok(())];
        }
        MirrorChange::Reseal { old, new } => {
            if let Some(mut mirror) = pending
                .cluster()
                .mirror(name)
                .filter(|it| it.source == *old && new.is_sealed >= old.is_sealed)
                .cloned()
            {
                let Source { login, tls, is_sealed, .. } = *new;
                mirror.source = Source { login, tls, is_sealed, ..mirror.source };
                // The removal has every disk drop the old secrets.
                pending.record(Record::RemoveMirror(name.to_owned()));
                pending.record(Record::Mirror(mirror.into()));
            }
            return vec![Ok(())];
        }
        _ if state != Some(MirrorState::Running) => return Vec::new(),
        MirrorChange::Follow(topics) => return follow_all(pending, held, name, &topics),
        MirrorChange::Permit(permits) => return vec![permit(pending, name, permits)],
        MirrorChange::Fault(faults) => {
            let faults = faults.into_iter().take(Findings::MOST_FAULTS).collect();
            edit_and_announce(pending, name, |it| it.faults = faults);
            return vec![Ok(())];
        }
        MirrorChange::Hide(torn) => return vec![hide(pending, name, &torn)],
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
        let mut mirror = Mirror { name: name.to_owned(), state: MirrorState::Running, ..mirror };
        let inherited = mirroring::inherit(&mut mirror, cluster);
        record_configs(pending, vec![Record::Mirror(mirror.into())])?;
        inherited.into_iter().for_each(|it| pending.record(it));
        if !is_continued {
            disown_promoted(pending, name);
        }
        return Ok(());
    };
    reject(ErrorCode::InvalidRequest, why)
}

/// The topics that an earlier mirror of this name has promoted are not the new one's.
fn disown_promoted(pending: &mut PendingImage, name: &str) {
    let disowned = Vec::from_iter(pending.cluster().topics().filter_map(|topic| {
        let mut origin = topic.origin.clone().filter(|it| it.is_promoted && it.mirror == name)?;
        origin.mirror.clear();
        Some(Record::Origin(topic.id, origin))
    }));
    disowned.into_iter().for_each(|it| pending.record(it));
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

fn edit_findings(pending: &mut PendingImage, name: &str, edit: impl FnOnce(&mut Findings)) {
    let Some(old) = pending.cluster().mirror(name) else { return };
    let mut new = old.clone();
    edit(&mut new.findings);
    // Each kind of finding has its own limit.
    if new.findings != old.findings && pending.cluster().feature_level().admits(&new) {
        pending.record(Record::Mirror(new.into()));
    }
}

/// Logs an event for the topics that are in new trouble after the edit.
fn edit_and_announce(pending: &mut PendingImage, name: &str, edit: impl FnOnce(&mut Findings)) {
    let troubles = |pending: &PendingImage| {
        let (cluster, line) = (pending.cluster(), |(topic, why)| format!("{topic}: {why}"));
        let all = cluster.mirror(name).map(|it| mirroring::complaints_by_topic(it, cluster));
        BTreeSet::from_iter(all.into_iter().flatten().map(line))
    };
    let before = troubles(pending);
    edit_findings(pending, name, edit);
    let new = &troubles(pending) - &before;
    if let Some(first) = new.first() {
        pending.log_event(EventText::mirror_troubled(name, new.len(), first));
    }
}

/// Fails if the mirror is not as the promotion has judged it.
fn check_judged(
    pending: &PendingImage,
    name: &str,
    CutOver { forks, judged, .. }: &CutOver,
) -> Outcome {
    let Some(Judged { is_running, halts }) = judged else { return Ok(()) };
    let (cluster, halts) = (pending.cluster(), BTreeMap::from_iter(halts.iter().copied()));
    let copies =
        cluster.topics().filter_map(|it| Some((it, it.mirrored().filter(|it| it.mirror == name)?)));
    let (copies, state) = (Vec::from_iter(copies), cluster.mirror(name).map(|it| it.state));
    let is_judged = |(topic, origin): &(&Topic, &Origin)| {
        halts.get(&cluster.uuid_of(topic.id).into()) == Some(&(origin.halts.len() as u32))
            && forks.get(&topic.name).map(Vec::len) == Some(topic.partitions.len())
    };
    if copies.len() == forks.len()
        && copies.iter().all(is_judged)
        && *is_running == (state == Some(MirrorState::Running))
    {
        return Ok(());
    }
    reject(
        ErrorCode::InvalidRequest,
        format!("the mirror '{name}' has changed since this command looked at it; run it again"),
    )
}

/// The topics of a deleted mirror can be promoted too.
fn promote(pending: &mut PendingImage, name: &str, cut_over: CutOver) -> Outcome {
    check_judged(pending, name, &cut_over)?;
    let CutOver { forks, lifted, missing, mut tails, .. } = cut_over;
    lift_bans(pending, name, lifted.into_iter().collect())?;
    let_go(pending, name, &Vec::from_iter(forks.keys().cloned()));
    let missing = missing.map(|it| Findings::shortened(it, Findings::MOST_MISSING_BYTES));
    edit_findings(pending, name, |it| it.missing = it.missing.take().or(missing));
    let by_id = |(topic, forks): (String, _)| {
        let tails = tails.remove(&topic).unwrap_or_default();
        Some((pending.cluster().topic_named(&topic)?.id, (forks, tails)))
    };
    let mut forks = BTreeMap::from_iter(forks.into_iter().filter_map(by_id));
    super::tiers::keep_in_doubt(pending, name);
    let level = pending.cluster().feature_level();
    let plan = pending.cluster().mirror(name).filter(|_| level >= Origin::DOUBTS_FROM);
    let given_up = plan.map(|it| it.source.losses.clone()).unwrap_or_default();
    let has_topics = edit_origins(pending, name, |id, origin| {
        (origin.cuts, origin.given_up) = (Vec::new(), given_up.clone());
        (origin.forks, origin.tails) = forks.remove(&id).unwrap_or_default();
        if !level.admits(origin) {
            origin.tails.clear();
        }
        origin.trimmed.clear();
        origin.is_promoted = true;
        origin.halts.clear();
    });
    set_state(pending, name, MirrorState::Promoted)
        .or_else(|why| has_topics.then_some(()).ok_or(why))
}

/// The other mirrors' sources have no more say over these topics' rights.
fn let_go(pending: &mut PendingImage, name: &str, topics: &[String]) {
    let cluster = pending.cluster();
    let others = cluster
        .mirrors()
        .filter(|it| it.name != name && it.state != MirrorState::Promoted && !topics.is_empty());
    let changed = Vec::from_iter(others.filter_map(|old| {
        let mut permits = old.permits.clone();
        mirroring::let_go_of(&mut permits, topics);
        Some(Mirror { permits: mirroring::fit_for(permits, cluster), ..old.clone() })
            .filter(|new| new != old)
    }));
    changed.into_iter().for_each(|it| pending.record(Record::Mirror(it.into())));
}

fn lift_bans(pending: &mut PendingImage, name: &str, lifted: BTreeSet<Acl>) -> Outcome {
    let mirror = pending.cluster().mirror(name).filter(|it| it.state != MirrorState::Promoted);
    let bans = mirror.into_iter().flat_map(|it| &it.permits.bans).map(|(acl, _)| acl);
    let is_own = |acl| mirror.is_some_and(|it| it.permits.own_acls.contains(acl));
    let undone =
        bans.filter(|it| lifted.contains(it) && !is_own(*it)).map(|it| match it.rule.permission {
            Permission::Deny => AccessChange::RemoveAcl(it.clone()),
            Permission::Allow => AccessChange::AddAcl(it.clone()),
        });
    let records = Vec::from_iter(undone.map(|it| Record::Access(it.into())));
    if records.is_empty() { Ok(()) } else { record_configs(pending, records) }
}

fn delete(pending: &mut PendingImage, name: &str) -> Outcome {
    let Some(mirror) = pending.cluster().mirror(name) else { return unknown(name) };
    if mirror.state != MirrorState::Promoted {
        mirroring::withdraw(mirror, pending.cluster())
            .into_iter()
            .for_each(|it| pending.record(it));
    }
    pending.record(Record::RemoveMirror(name.to_owned()));
    Ok(())
}

/// One entry, so that no allowance is ever here without a denial that came with it.
fn permit(pending: &mut PendingImage, name: &str, permits: Permits) -> Outcome {
    let cluster = pending.cluster();
    let Some(old) = cluster.mirror(name) else { return unknown(name) };
    if permits.bytes() > MOST_MIRROR_BYTES {
        let why = format!("a mirror copies up to {MOST_MIRROR_BYTES} bytes of ACLs and quotas");
        return reject(ErrorCode::InvalidRequest, why);
    }
    let (permits, mut records) = mirroring::follow(old, cluster, permits);
    records.push(Record::Mirror(Mirror { permits, ..old.clone() }.into()));
    record_configs(pending, records)
}

/// A source can name only its own transactions, so none with an id that this cluster may have issued is taken.
fn hide(
    pending: &mut PendingImage,
    name: &str,
    torn: &BTreeSet<(ProducerId, TransactionSerial)>,
) -> Outcome {
    let known = pending.cluster().intents().torn();
    if known.len() + torn.len() > MOST_TORN {
        return reject(
            ErrorCode::InvalidRequest,
            format!("a cluster hides up to {MOST_TORN} transactions"),
        );
    }
    let new = Vec::from_iter(torn.difference(&known).filter(|it| !it.0.may_be_issued_here()));
    for &&(producer, serial) in &new {
        pending.record(Record::Intent(
            Intent::Hide(producer, serial, PartitionId::default()),
            Some(0),
        ));
    }
    if !new.is_empty() {
        pending.log_event(EventText::mirror_hides(name, new.len()));
    }
    Ok(())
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
    let copies = pending.cluster().topics().filter(|it| !it.is_set_aside());
    let copies = copies.filter_map(|it| Some((it.id, it.mirrored()?)));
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
    let (mut room, before) = (MOST_NEW_PARTITIONS, pending.cluster().topics().len());
    let follow = |topic| (room > 0).then(|| follow(pending, held, name, topic, &mut room));
    let outcomes = topics.iter().take(MOST_NEW_PARTITIONS as usize).map_while(follow).collect();
    // A copy that is made afresh lacks what the cuts have counted on. The brokers know which still hold.
    if pending.cluster().topics().len() > before {
        edit_origins(pending, name, |_, it| it.cuts.clear());
    }
    outcomes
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
        fit_tiering(&topic.settings, &mut configs, false);
        let growth = NewPartitions { topic: topic.id, total: have + added, assigned: None };
        topics::override_configs(pending, growth.topic, configs, false)?;
        if added > 0 {
            topics::grow_topic(pending, &growth, false, &mut { usize::MAX })?;
            origin.trimmed.extend(trimmed);
            pending.record(Record::Origin(growth.topic, origin));
        }
    } else {
        let defaults = pending.cluster().topic_defaults().cloned().unwrap_or_default();
        let replicas = reversal::inherit(pending, &source.name, &mut configs);
        fit_tiering(
            &TopicSettings::default().overridden(defaults).unwrap_or_default(),
            &mut configs,
            true,
        );
        let layout = Layout::Counts { partitions: Some(added), replicas };
        let new = NewTopic { name: source.name.clone(), layout, settings: configs };
        let created = topics::create_copy(pending, held, &new)?;
        if pending.notes().reserved_for(&source.name).is_some() {
            pending.note(crate::notes::Note::Reserved { topic: source.name.clone(), mirror: None });
        }
        let origin = new_origin(mirror, source.id, trimmed.collect());
        pending.record(Record::Origin(created.id.expect("it was created"), origin.into()));
    }
    *room -= added;
    Ok(())
}

fn new_origin(mirror: &str, source_id: SourceTopicId, trimmed: BTreeSet<u32>) -> Origin {
    let (mirror, (halts, forks, tails, cuts, given_up)) = (mirror.to_owned(), Default::default());
    Origin { mirror, source_id, is_promoted: false, halts, trimmed, forks, tails, cuts, given_up }
}

/// A copy is tiered as this cluster's topics are, but that gives way to its source's policy and retention.
fn fit_tiering(base: &TopicSettings, configs: &mut BTreeMap<String, String>, is_new: bool) {
    let Ok(wanted) = base.overridden(configs.clone()) else { return };
    let (total, local) = (wanted.retention, wanted.tiering.local_retention(wanted.retention));
    let conflicts = [
        (
            "remote.storage.enable",
            "false",
            is_new && wanted.tiering.is_enabled && wanted.cleanup.compact,
        ),
        (
            "local.retention.ms",
            "-2",
            total.age.is_some() && local.age.is_none_or(|it| Some(it) > total.age),
        ),
        (
            "local.retention.bytes",
            "-2",
            total.bytes.is_some() && local.bytes.is_none_or(|it| Some(it) > total.bytes),
        ),
    ];
    let conflicts = conflicts.into_iter().filter(|it| it.2);
    configs.extend(conflicts.map(|(name, value, _)| (name.to_owned(), value.to_owned())));
}
