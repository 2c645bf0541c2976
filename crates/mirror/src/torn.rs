//! Has a copy hide the transactions that its source hides, since an accepted loss has taken one of their batches. The
//! source withholds their other batches from then on, but the copy may already have some.
//!
//! # Invariant
//!
//! A copied marker keeps its serial number, so a transaction has one name in all of a copy's partitions.

use std::collections::BTreeSet;

use hawser_model::metadata::Cluster;
use hawser_model::{ProducerId, TransactionSerial};

/// The topic config that lists all of a cluster's, to a DescribeConfigs that asks for nothing else.
pub const CONFIG: &str = "hawser.torn.transactions";

pub type Torn = BTreeSet<(ProducerId, TransactionSerial)>;

/// The value of [`CONFIG`].
pub fn config(cluster: &Cluster) -> String {
    let all = cluster.intents().torn().into_iter();
    let all = Vec::from_iter(all.map(|(producer, serial)| (producer.to_wire(), serial.to_wire())));
    serde_json::to_string(&all).expect("it is a list of numbers")
}

/// Those in the `config` of the cluster `source` that this one does not hide yet. `None` if it is garbled.
pub fn unhidden(cluster: &Cluster, source: &str, config: &str) -> Option<Torn> {
    let listed = serde_json::from_str::<Vec<(i64, i32)>>(config).ok()?.into_iter();
    let copied = listed.map(|(producer, serial)| {
        Some((
            ProducerId::from_wire(producer)?.copied_from(source),
            TransactionSerial::from_wire(serial)?,
        ))
    });
    Some(&copied.collect::<Option<Torn>>()? - &cluster.intents().torn())
}
