//! The steps by which a reversal replaces a site's old topics.
//!
//! # Invariant
//!
//! A run deletes nothing. It sets aside only topics that it has closed itself, and that have taken no write since, and
//! either all of them or none. It closes none that would lose more than the last plan showed.

use std::collections::BTreeMap;

use hawser_model::metadata::{
    AccessChange, MirrorState, Origin, Permits, Quota, Record, SourceTopicId,
};
use hawser_model::{PartitionId, Tiering, TopicId, mirroring};
use hawser_protocol::kafka::ErrorCode;
use hawser_protocol::peer::admin::Unshared;

use super::{edit_origins, new_origin};
use crate::loss::Loss;
use crate::notes::Note;
use crate::policy::Shape;
use crate::state_machine::held_names::HeldNames;
use crate::state_machine::outcome::{Outcome, reject};
use crate::state_machine::pending::PendingImage;
use crate::state_machine::reporter::EventText;

/// Remembers what a plan has said of each partition of these topics.
pub fn show(
    pending: &mut PendingImage,
    topics: &[SourceTopicId],
    losses: Vec<Unshared>,
) -> Outcome {
    let (found, mut losses) = (replaceable(pending, topics)?, by_partition(pending, losses));
    let topics = found.into_iter().filter_map(|id| pending.cluster().topic(id));
    for id in Vec::from_iter(topics.flat_map(|it| it.partitions().map(|(id, _)| id))) {
        let loss = losses.remove(&id);
        if pending.notes().unshared(id) != loss.as_ref() {
            pending.note(Note::Unshared(id, loss));
        }
    }
    Ok(())
}

pub fn close(
    pending: &mut PendingImage,
    name: &str,
    run: u64,
    topics: &[SourceTopicId],
    losses: Vec<Unshared>,
) -> Outcome {
    let found = replaceable(pending, topics)?;
    for (id, loss) in by_partition(pending, losses) {
        let why = match pending.notes().unshared(id) {
            Some(shown) if loss.is_within(shown) => continue,
            Some(_) => "would now lose more than the last plan showed",
            None => "would lose records that no plan has shown",
        };
        let partition = pending.name(id);
        let why = format!("{partition} {why}, so nothing was done; first run this with --plan");
        return reject(ErrorCode::PolicyViolation, why);
    }
    let origin = new_origin(name, SourceTopicId::of_closure(run), Default::default());
    found.into_iter().for_each(|id| pending.record(Record::Origin(id, origin.clone().into())));
    Ok(())
}

fn replaceable(pending: &PendingImage, topics: &[SourceTopicId]) -> Outcome<Vec<TopicId>> {
    let found = topics.iter().map(|&id| {
        let topic =
            pending.cluster().topic_with_uuid(id.into()).filter(|it| it.is_for_applications())?;
        topic.mirrored().is_none_or(|it| it.source_id.is_closure()).then_some(topic.id)
    });
    let why = "one of those topics has just been deleted, or is the copy of another mirror";
    found.collect::<Option<_>>().map_or_else(|| reject(ErrorCode::InvalidRequest, why), Ok)
}

fn by_partition(pending: &PendingImage, losses: Vec<Unshared>) -> BTreeMap<PartitionId, Loss> {
    let loss = |Unshared { topic, partition: index, offsets }| {
        let topic = pending.cluster().topic_with_uuid(topic.into())?.id;
        Some((PartitionId { topic, index }, Loss { gaps: vec![offsets], ..Loss::default() }))
    };
    losses.into_iter().filter_map(loss).collect()
}

pub fn reopen(pending: &mut PendingImage, name: &str, run: u64) -> Outcome {
    edit_origins(pending, name, |_, it| {
        it.is_promoted = it.source_id == SourceTopicId::of_closure(run)
    });
    Ok(())
}

pub fn discard(
    pending: &mut PendingImage,
    held: &mut HeldNames,
    name: &str,
    run: u64,
    revoked: Permits,
) -> Outcome {
    let (cluster, closure) = (pending.cluster(), SourceTopicId::of_closure(run));
    let closed = cluster
        .topics()
        .filter(|it| it.mirrored().is_some_and(|it| it.source_id == closure) && !it.is_set_aside());
    let closed =
        Vec::from_iter(closed.map(|it| (it.id, it.name.clone(), it.name_once_set_aside())));
    if closed.is_empty() || cluster.mirror(name).is_none_or(|it| it.state == MirrorState::Promoted)
    {
        let why = format!(
            "the mirror '{name}' has changed since this command looked at it; run it again"
        );
        return reject(ErrorCode::InvalidRequest, why);
    }
    for acl in revoked.acls {
        pending.record(Record::Access(AccessChange::RemoveAcl(acl).into()));
    }
    for quota in revoked.quotas {
        pending.record(Record::Quota(Quota { per_second: None, ..quota }.into()));
    }
    let cluster = pending.cluster();
    let mut mirror = cluster.mirror(name).expect("it was found above").clone();
    mirror.permits = mirroring::take_over(&mirror, cluster);
    pending.record(Record::Mirror(mirror.into()));
    for (id, old, new) in closed {
        held.hold(&old);
        // A client that has waited for the topic would otherwise have it created anew, empty and writable.
        pending.note(Note::Reserved { topic: old.clone(), mirror: Some(name.to_owned()) });
        pending.log_event(EventText::topic_set_aside(&old, &new));
        pending.record(Record::Origin(id, new_origin("", closure, Default::default()).into()));
        pending.record(Record::SetAside { id, name: new });
    }
    Ok(())
}

/// Adds the configs that no source dictates, of the topic that a reversal replaces by this copy. Returns its
/// replication factor, unless too few brokers are left for that.
pub fn inherit(
    pending: &PendingImage,
    name: &str,
    configs: &mut BTreeMap<String, String>,
) -> Option<u16> {
    let cluster = pending.cluster();
    let replaced = pending.notes().reserved_for(name).and_then(|_| cluster.last_set_aside(name))?;
    let own = replaced.settings.overrides.iter().filter(|(name, _)| !Origin::dictates(name));
    configs.extend(own.map(|(name, value)| (name.clone(), value.clone())));
    if configs.get("cleanup.policy").is_some_and(|it| it.contains("compact")) {
        configs.retain(|name, _| !Tiering::has_config(name));
    }
    let replicas = Shape::of(replaced).replicas;
    u16::try_from(replicas).ok().filter(|_| replicas <= cluster.brokers().len())
}
