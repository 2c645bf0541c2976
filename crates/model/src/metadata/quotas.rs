//! Client quotas: how much a user or a client id may ask of each broker in a second.
//!
//! # Invariant
//!
//! For each kind of quota, only the most specific entity that matches a client applies to it, as in
//! Kafka.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// The user, client id, or pair of both that a quota applies to. All clients that match on the
/// parts that are set share one allowance.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Entity {
    pub user: Option<EntityName>,
    pub client_id: Option<EntityName>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum EntityName {
    /// The default, which applies to each name that has no quota of its own.
    Default,
    Named(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum QuotaKind {
    ProducedBytes,
    FetchedBytes,
    Requests,
}

/// Sets one quota, or removes it if `per_second` is `None`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Quota {
    pub entity: Entity,
    pub measure: QuotaKind,
    pub per_second: Option<NonZeroU64>,
}

pub type Rates = BTreeMap<QuotaKind, NonZeroU64>;

/// All client quotas. Cloning is cheap.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Quotas(Arc<BTreeMap<Entity, Rates>>);

hawser_format::schema! { newtype Quotas(Arc<BTreeMap<Entity, Rates>>) }

impl Entity {
    /// Kafka's names for the two parts.
    pub const USER: &str = "user";
    pub const CLIENT_ID: &str = "client-id";

    /// Each part that is set, as Kafka's name for the entity type and the entity's name. The name
    /// is `None` for the default.
    pub fn parts(&self) -> impl Iterator<Item = (&'static str, Option<&str>)> {
        let parts = [(Self::USER, &self.user), (Self::CLIENT_ID, &self.client_id)];
        parts.into_iter().filter_map(|(kind, whom)| match whom.as_ref()? {
            EntityName::Default => Some((kind, None)),
            EntityName::Named(name) => Some((kind, Some(name.as_str()))),
        })
    }
}

impl QuotaKind {
    pub const ALL: [Self; 3] = [Self::ProducedBytes, Self::FetchedBytes, Self::Requests];

    /// The quota's config key. The two byte rates are Kafka's, and `request_rate` is Hawser's own.
    pub const fn key(self) -> &'static str {
        match self {
            Self::ProducedBytes => "producer_byte_rate",
            Self::FetchedBytes => "consumer_byte_rate",
            Self::Requests => "request_rate",
        }
    }
}

impl Quotas {
    pub fn apply(&mut self, Quota { entity, measure, per_second }: &Quota) {
        let all = Arc::make_mut(&mut self.0);
        let rates = all.entry(entity.clone()).or_default();
        match per_second {
            Some(rate) => rates.insert(*measure, *rate),
            None => rates.remove(measure),
        };
        if rates.is_empty() {
            all.remove(entity);
        }
    }

    pub fn contains(&self, entity: &Entity, measure: QuotaKind) -> bool {
        self.0.get(entity).is_some_and(|rates| rates.contains_key(&measure))
    }

    pub fn has(&self, Quota { entity, measure, per_second }: &Quota) -> bool {
        self.0.get(entity).and_then(|rates| rates.get(measure)) == per_second.as_ref()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Entity, &Rates)> {
        self.0.iter()
    }

    pub fn in_force(
        &self,
        user: &str,
        client_id: &str,
        measure: QuotaKind,
    ) -> Option<(&Entity, NonZeroU64)> {
        let choices = |name: &str| {
            [Some(EntityName::Named(name.to_owned())), Some(EntityName::Default), None]
        };
        let mut most_specific_first = choices(user).into_iter().flat_map(|user| {
            choices(client_id).map(|client_id| Entity { user: user.clone(), client_id })
        });
        most_specific_first.find_map(|entity| {
            let (entity, rates) = self.0.get_key_value(&entity)?;
            Some((entity, *rates.get(&measure)?))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn as_each_quota_is_lifted_the_next_in_kafkas_order_takes_over() {
        let whom = |name: &str| match name {
            "" => None,
            "*" => Some(EntityName::Default),
            name => Some(EntityName::Named(name.to_owned())),
        };
        let order = ["ann/van", "ann/*", "ann/", "*/van", "*/*", "*/", "/van", "/*"].map(|text| {
            let (user, client_id) = text.split_once('/').unwrap();
            Entity { user: whom(user), client_id: whom(client_id) }
        });
        let measure = QuotaKind::ProducedBytes;
        let quota = |entity: &Entity, rate| Quota {
            entity: entity.clone(),
            measure,
            per_second: NonZeroU64::new(rate),
        };
        let mut quotas = Quotas::default();
        order.iter().for_each(|entity| quotas.apply(&quota(entity, 1)));
        assert_eq!(quotas.in_force("ann", "van", QuotaKind::FetchedBytes), None);
        for entity in &order {
            assert_eq!(quotas.in_force("ann", "van", measure).unwrap().0, entity);
            quotas.apply(&quota(entity, 0));
        }
        assert!(quotas.is_empty());
    }
}
