//! Which brokers must hear of a change at once.
//!
//! # Invariant
//!
//! This decides only how soon a broker is sent a change. Every broker is sent every one, in order.

use hawser_model::NodeId;
use hawser_model::metadata::{Cluster, Intent, Partition, Record};

/// A change of more partitions concerns most brokers, and a large failover waits for all of them.
const MOST_RECORDS: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Audience {
    /// Those that have or had a replica of its partitions, perhaps repeatedly.
    Only(Vec<NodeId>),
    Everyone,
}

impl Audience {
    /// Of records that are about to be applied to `cluster`.
    pub fn of(cluster: &Cluster, records: &[Record]) -> Self {
        let add = |mut brokers: Vec<NodeId>, record| {
            let versions = narrow_change(cluster, record)?;
            brokers.extend(versions.iter().flat_map(|it| &it.replicas).map(|it| it.node));
            Some(brokers)
        };
        match records.len() <= MOST_RECORDS {
            true => records.iter().try_fold(Vec::new(), add).map_or(Self::Everyone, Self::Only),
            false => Self::Everyone,
        }
    }
}

/// The partition before and after, if the record leaves it with its leader. Clients ask any broker
/// who leads, and get on without the rest.
fn narrow_change<'a>(cluster: &'a Cluster, record: &'a Record) -> Option<[&'a Partition; 2]> {
    match record {
        Record::Partition(id, new) => {
            let old = cluster.partition(*id)?;
            ((old.leader, old.epoch) == (new.leader, new.epoch)).then_some([old, new])
        }
        Record::LogStart(id, _) | Record::Intent(Intent::Pin(id) | Intent::Start(id, _), _) => {
            cluster.partition(*id).map(|it| [it, it])
        }
        _ => None,
    }
}
