//! DescribeClientQuotas and AlterClientQuotas. The I/O layer enforces the quotas.

use std::num::NonZeroU64;

use hawser_access::Operation::{AlterConfigs, DescribeConfigs};
use hawser_access::Resource;
use hawser_model::metadata::{Entity, EntityName, Quota, QuotaKind, Rates};
use hawser_protocol::kafka::messages::alter_client_quotas_request::{EntryData, OpData};
use hawser_protocol::kafka::messages::describe_client_quotas_request::ComponentData;
use hawser_protocol::kafka::messages::{
    AlterClientQuotasRequest, AlterClientQuotasResponse, DescribeClientQuotasRequest,
    DescribeClientQuotasResponse, alter_client_quotas_response as altered,
    describe_client_quotas_response as described,
};
use hawser_protocol::kafka::{ErrorCode, StrBytes};
use hawser_protocol::peer::admin::{Rejection, Request};

use super::controller::{self, Admin, Checked, NO_TIMEOUT};
use crate::requests::wire::text;

/// Kafka's match types: how a filter's component matches an entity's name.
const EXACTLY: i8 = 0;
const THE_DEFAULT: i8 = 1;
const ANY: i8 = 2;

/// Kafka's third entity type. Filters may name it, but Hawser has no quotas of this type.
const ADDRESS: &str = "ip";

/// Kafka's quotas that Hawser lacks. None is ever set, so removing one succeeds.
const UNENFORCED: [&str; 2] = ["request_percentage", "controller_mutation_rate"];

pub fn describe(
    admin: &mut Admin,
    request: &DescribeClientQuotasRequest,
) -> Option<DescribeClientQuotasResponse> {
    let confirmed = admin.confirm_metadata()?;
    let permitted = admin.rights.demand(DescribeConfigs, Resource::Cluster).and(confirmed);
    let valid = permitted.and_then(|()| request.components.iter().try_for_each(check_filter));
    let quotas = admin.view.cluster.quotas();
    let entries =
        valid.map(|()| quotas.iter().filter(|(it, _)| passes(it, request)).map(entry).collect());
    let (code, message) = controller::on_the_wire(&entries);
    let response = DescribeClientQuotasResponse::default().with_error_code(code);
    Some(response.with_error_message(message).with_entries(entries.ok()))
}

fn check_filter(filter: &ComponentData) -> Checked<()> {
    if ![Entity::USER, Entity::CLIENT_ID, ADDRESS].contains(&filter.entity_type.as_str()) {
        return Err(invalid(format!("there is no entity type called {}", filter.entity_type)));
    }
    match (filter.match_type, &filter._match) {
        (EXACTLY, Some(_)) | (THE_DEFAULT | ANY, None) => Ok(()),
        _ => Err(invalid("an exact match needs a name, and other match types must have none")),
    }
}

fn passes(entity: &Entity, request: &DescribeClientQuotasRequest) -> bool {
    let matches = |filter: &ComponentData, (kind, name): (&str, Option<&str>)| {
        filter.entity_type.as_str() == kind
            && (filter.match_type == ANY || filter._match.as_deref() == name)
    };
    let filters = &request.components;
    filters.iter().all(|filter| entity.parts().any(|part| matches(filter, part)))
        && (!request.strict
            || entity.parts().all(|part| filters.iter().any(|it| matches(it, part))))
}

fn entry((entity, rates): (&Entity, &Rates)) -> described::EntryData {
    let parts = entity.parts().map(|(kind, name)| {
        described::EntityData::default()
            .with_entity_type(kind.into())
            .with_entity_name(name.map(text))
    });
    let values = rates.iter().map(|(measure, rate)| {
        described::ValueData::default().with_key(measure.key().into()).with_value(rate.get() as f64)
    });
    described::EntryData::default().with_entity(parts.collect()).with_values(values.collect())
}

pub fn alter(
    admin: &mut Admin,
    request: &AlterClientQuotasRequest,
) -> Option<AlterClientQuotasResponse> {
    let permitted = admin.rights.demand(AlterConfigs, Resource::Cluster);
    let changes = request.entries.iter().map(|entry| {
        permitted.clone()?;
        let entity = entity(entry)?;
        let ops =
            entry.ops.iter().filter(|it| !(it.remove && UNENFORCED.contains(&it.key.as_str())));
        let mut quotas: Vec<_> = ops.map(|it| quota(&entity, it)).collect::<Checked<_>>()?;
        quotas.retain(|_| !request.validate_only);
        Ok(quotas)
    });
    let results = admin.forward::<_, ()>(changes, NO_TIMEOUT, Request::SetQuotas)?;
    let entries = request.entries.iter().zip(results).map(|(asked, result)| {
        let (code, message) = controller::on_the_wire(&result);
        let parts = asked.entity.iter().map(|part| {
            let echo = altered::EntityData::default().with_entity_type(part.entity_type.clone());
            echo.with_entity_name(part.entity_name.clone())
        });
        let entry = altered::EntryData::default().with_entity(parts.collect());
        entry.with_error_code(code).with_error_message(message)
    });
    Some(AlterClientQuotasResponse::default().with_entries(entries.collect()))
}

fn entity(entry: &EntryData) -> Checked<Entity> {
    let mut entity = Entity::default();
    for part in &entry.entity {
        let place = match part.entity_type.as_str() {
            Entity::USER => &mut entity.user,
            Entity::CLIENT_ID => &mut entity.client_id,
            ADDRESS => {
                return Err(invalid(
                    "IP addresses have no quotas; see clients.max_connections_per_address",
                ));
            }
            other => return Err(invalid(format!("there is no entity type called {other}"))),
        };
        let name = part.entity_name.as_ref().map(StrBytes::to_string);
        if place.replace(name.map_or(EntityName::Default, EntityName::Named)).is_some() {
            return Err(invalid(format!("{} is given twice", part.entity_type)));
        }
    }
    if entry.entity.is_empty() {
        Err(invalid("name a user, a client-id or both"))
    } else {
        Ok(entity)
    }
}

fn quota(entity: &Entity, OpData { key, value, remove, .. }: &OpData) -> Checked<Quota> {
    let measure = QuotaKind::ALL.into_iter().find(|measure| measure.key() == key.as_str());
    let measure = measure.ok_or_else(|| {
        let known = QuotaKind::ALL.map(QuotaKind::key).join(", ");
        invalid(format!("Hawser does not enforce {key}, so leave that out; it enforces {known}"))
    })?;
    let per_second = match NonZeroU64::new(*value as u64).filter(|_| value.fract() == 0.0) {
        _ if *remove => None,
        None => return Err(invalid(format!("{key} must be a whole number, and at least 1"))),
        rate => rate,
    };
    Ok(Quota { entity: entity.clone(), measure, per_second })
}

fn invalid(why: impl Into<String>) -> Rejection {
    Rejection::new(ErrorCode::InvalidRequest, why)
}
