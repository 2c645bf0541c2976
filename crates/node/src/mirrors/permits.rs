//! Follows the source's ACLs and quotas, if the mirror is to.
//!
//! # Invariant
//!
//! No ACL is copied unless every denial that could matter here is, or the copy would allow more than its source.

use std::collections::BTreeSet;
use std::num::NonZeroU64;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail};
use hawser_broker::AclFields;
use hawser_mirror::topics::{self, Selector};
use hawser_mirror::{bans, caution};
use hawser_model::metadata::{
    Cluster, Entity, EntityName, Mirror, Operation, Permission, Permits, Quota, QuotaKind,
    ResourceKind, Selection,
};
use hawser_model::mirroring;
use hawser_protocol::kafka::messages::DescribeClientQuotasRequest;
use hawser_protocol::peer::admin::MirrorChange;

use super::confirmed;
use super::topics::repeat;
use super::worker::Worker;
use crate::client::{Remote, check};
use crate::clock;

const DESCRIBE_CLIENT_QUOTAS_VERSION: i16 = 1;

pub fn follow(worker: &Arc<Worker>, mut source: Remote, _: Selector) {
    let name = &worker.mirror.name;
    repeat(worker, "following the source's ACLs and quotas", |cluster| {
        source.doubt_listing();
        if topics::steward(cluster) == Some(worker.home.id)
            && let Some(mirror) = cluster.mirror(name)
            && let Some(permits) = uncopied(&mut source, cluster, name)?
        {
            let history = confirmed::check_all(worker, &mut source, cluster);
            let due = match history {
                Ok(()) => Some(permits),
                Err(_) => {
                    unless_copied(cluster, mirror, caution::permits(&mirror.permits, permits))
                }
            };
            if let Some(permits) = due {
                let outcomes = worker.change(cluster, MirrorChange::Permit(permits))?;
                outcomes.into_iter().try_for_each(|it| it.map_err(|why| anyhow!(why.message)))?;
            }
            history.context("only revocations and new denials are followed")?;
        }
        Ok(())
    });
}

/// The source's ACLs and quotas, unless this cluster is up to date with them.
pub fn uncopied(source: &mut Remote, cluster: &Cluster, mirror: &str) -> Result<Option<Permits>> {
    let Some(mirror) = cluster.mirror(mirror) else { return Ok(None) };
    Ok(unless_copied(cluster, mirror, read(source, &mirror.selection, cluster)?.0))
}

fn unless_copied(cluster: &Cluster, mirror: &Mirror, mut permits: Permits) -> Option<Permits> {
    permits.acls.retain(|it| !bans::is_left_behind(cluster, it));
    let copies = Vec::from_iter(topics::copies(cluster, &mirror.name).map(|(it, _)| &*it.name));
    permits.bans = bans::after(&mirror.permits, &permits, &copies, clock::now().wall);
    let (followed, records) = mirroring::follow(mirror, cluster, permits.clone());
    let is_copied = followed == mirror.permits && records.is_empty();
    (!is_copied).then_some(permits)
}

/// Also says what cannot be copied.
pub fn read(
    source: &mut Remote,
    selection: &Selection,
    cluster: &Cluster,
) -> Result<(Permits, BTreeSet<String>)> {
    let (mut permits, mut remarks) = Default::default();
    if selection.acls {
        add_acls(source, cluster, &mut permits, &mut remarks)
            .context("cannot copy the source's ACLs")?;
    }
    if selection.quotas {
        add_quotas(source, &mut permits, &mut remarks)
            .context("cannot copy the source's quotas")?;
    }
    Ok((permits, remarks))
}

fn add_acls(
    source: &mut Remote,
    cluster: &Cluster,
    permits: &mut Permits,
    remarks: &mut BTreeSet<String>,
) -> Result<()> {
    for on in source.acls()? {
        for it in &on.acls {
            let fields = AclFields {
                kind: on.resource_type,
                matching: on.pattern_type,
                name: Some(&on.resource_name),
                principal: Some(&it.principal),
                host: Some(&it.host),
                operation: it.operation,
                permission: it.permission_type,
            };
            let may_deny = it.permission_type != Permission::Allow as i8
                && ResourceKind::from_wire(fields.kind).is_some()
                && Operation::from_wire(fields.operation).is_some();
            let (who, what) = (it.principal.as_str(), on.resource_name.as_str());
            match fields.acl(cluster.feature_level()).map_err(|why| why.message) {
                Ok(acl) => _ = permits.acls.insert(acl),
                Err(why) if may_deny => {
                    bail!("the denial for {who:?} on {what:?} would not hold here: {why}")
                }
                Err(why) => {
                    _ = remarks
                        .insert(format!("an ACL for {who:?} on {what:?} is not copied: {why}"))
                }
            }
        }
    }
    Ok(())
}

fn add_quotas(
    source: &mut Remote,
    permits: &mut Permits,
    remarks: &mut BTreeSet<String>,
) -> Result<()> {
    let answer =
        source.call_any(&DescribeClientQuotasRequest::default(), DESCRIBE_CLIENT_QUOTAS_VERSION)?;
    check(answer.error_code)?;
    for entry in answer.entries.into_iter().flatten() {
        let [user, client_id] = [Entity::USER, Entity::CLIENT_ID].map(|kind| {
            let name = &entry.entity.iter().find(|it| it.entity_type.as_str() == kind)?.entity_name;
            Some(name.as_ref().map_or(EntityName::Default, |it| EntityName::Named(it.to_string())))
        });
        let entity = Entity { user, client_id };
        for it in &entry.values {
            let measure = QuotaKind::ALL.into_iter().find(|kind| kind.key() == it.key.as_str());
            let per_second = NonZeroU64::new(it.value.ceil().max(1.0) as u64);
            match measure.filter(|_| entity.parts().count() == entry.entity.len()) {
                Some(measure) => {
                    _ = permits.quotas.insert(Quota { entity: entity.clone(), measure, per_second })
                }
                None => {
                    _ = remarks.insert(format!(
                        "{:?} is not copied: Hawser has no such quota",
                        it.key.as_str()
                    ))
                }
            }
        }
    }
    Ok(())
}
