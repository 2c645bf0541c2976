//! Traffic by topic, by type of request, and by the rack that it goes to.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use hawser_broker::WaitHistogram;
use hawser_model::NodeId;
use hawser_model::metadata::Cluster;
use hawser_protocol::kafka::messages::ApiKey;
use hawser_protocol::peer::status_query::Load;
use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::Counter;

use super::broker::histogram;
use super::escape;
use crate::usage::Accounts;

#[derive(Default)]
pub struct Traffic {
    pub accounts: Accounts,
    /// By the number of the request's type.
    request_times: Mutex<BTreeMap<i16, (ApiKey, WaitHistogram)>>,
    sent_to_peers: Mutex<BTreeMap<NodeId, Counter>>,
}

#[derive(Debug)]
pub struct Reading {
    topics: BTreeMap<String, Load>,
    request_times: Vec<(ApiKey, WaitHistogram)>,
    sent_to_racks: BTreeMap<String, u64>,
}

impl Traffic {
    pub fn note_answers(&self, answers: impl IntoIterator<Item = (ApiKey, Duration)>) {
        let mut times = self.request_times.lock();
        for (key, took) in answers {
            let new = || (key, WaitHistogram::default());
            times.entry(key as i16).or_insert_with(new).1.observe(took);
        }
    }

    pub fn bytes_sent_to(&self, peer: NodeId) -> Counter {
        self.sent_to_peers.lock().entry(peer).or_default().clone()
    }

    pub fn reading(&self, cluster: &Cluster) -> Reading {
        let mut sent_to_racks = BTreeMap::new();
        for (&peer, sent) in self.sent_to_peers.lock().iter() {
            let rack = cluster.broker(peer).and_then(|it| it.rack.clone());
            *sent_to_racks.entry(rack.unwrap_or_default()).or_default() += sent.get();
        }
        let request_times = self.request_times.lock().values().cloned().collect();
        Reading { topics: self.accounts.topic_totals(), request_times, sent_to_racks }
    }
}

impl Collector for Reading {
    fn encode(&self, mut out: DescriptorEncoder) -> fmt::Result {
        let help = "Bytes of batches that producers sent to this broker for the topic, retries \
                    included. It advances every 5 s. The empty name has the topics beyond 2,000.";
        let sent = self.topics.iter().map(|(name, load)| (name, load.bytes_in));
        counters(&mut out, ["topic_received_bytes", "topic", help], sent)?;
        let help = "Bytes of the topic's batches that this broker served to consumers. It advances \
                    every 5 s. The empty name has the topics beyond 2,000.";
        let served = self.topics.iter().map(|(name, load)| (name, load.bytes_out));
        counters(&mut out, ["topic_sent_bytes", "topic", help], served)?;
        let help = "Bytes that this node sent to the brokers of a rack. Where racks are zones, \
                    those to other racks than its own are what a cloud bills. The empty name has \
                    the controllers, and brokers without a rack.";
        let racks = self.sent_to_racks.iter().map(|(rack, bytes)| (rack, *bytes));
        counters(&mut out, ["rack_sent_bytes", "to_rack", help], racks)?;

        let help = "Seconds from a request's admission until its response is ready, by its type. \
                    A Fetch's include its wait for new records, and a JoinGroup's the rebalance.";
        let mut family =
            out.encode_descriptor("request_seconds", help, None, MetricType::Histogram)?;
        self.request_times.iter().try_for_each(|(key, times)| {
            histogram(family.encode_family(&[("request", format!("{key:?}"))])?, times)
        })
    }
}

fn counters<'a>(
    out: &mut DescriptorEncoder,
    [name, label, help]: [&str; 3],
    mut counts: impl Iterator<Item = (&'a String, u64)>,
) -> fmt::Result {
    let mut family = out.encode_descriptor(name, help, None, MetricType::Counter)?;
    counts.try_for_each(|(value, count)| {
        let labels = [(label, escape(value))];
        family.encode_family(&labels)?.encode_counter::<NoLabelSet, _, u64>(&count, None)
    })
}
