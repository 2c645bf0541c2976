//! The steps by which a reversal gets rid of a site's old topics.
//!
//! # Invariant
//!
//! A run deletes only topics that it has closed itself, and that have taken no write since. It deletes all or none.

use hawser_model::metadata::{AccessChange, MirrorState, Permits, Quota, Record, SourceTopicId};
use hawser_model::{TopicId, mirroring};
use hawser_protocol::kafka::ErrorCode;

use super::{edit_origins, new_origin};
use crate::state_machine::held_names::HeldNames;
use crate::state_machine::outcome::{Outcome, reject};
use crate::state_machine::pending::PendingImage;
use crate::state_machine::topics;

pub fn close(
    pending: &mut PendingImage,
    name: &str,
    run: u64,
    topics: &[SourceTopicId],
) -> Outcome {
    let found = topics.iter().map(|&id| {
        let topic = pending.cluster().topic_with_uuid(id.into()).filter(|it| !it.is_internal())?;
        topic.mirrored().is_none_or(|it| it.source_id.is_closure()).then_some(topic.id)
    });
    let Some(found) = found.collect::<Option<Vec<TopicId>>>() else {
        let why = "one of those topics has just been deleted, or is the copy of another mirror";
        return reject(ErrorCode::InvalidRequest, why);
    };
    let origin = new_origin(name, SourceTopicId::of_closure(run), Default::default());
    found.into_iter().for_each(|id| pending.record(Record::Origin(id, origin.clone().into())));
    Ok(())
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
    let closed =
        cluster.topics().filter(|it| it.mirrored().is_some_and(|it| it.source_id == closure));
    let closed = Vec::from_iter(closed.map(|it| it.id));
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
    closed.into_iter().try_for_each(|id| topics::delete_topic(pending, held, id))
}
