//! The consumer groups that this broker coordinates, as metrics. There is no series for each
//! partition, since a large cluster would have millions.

use std::fmt;

use hawser_protocol::peer::status_query::{GroupLag, TopicLag};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;

use super::escape;

#[derive(Debug)]
pub struct Reading(pub Vec<GroupLag>);

impl Collector for Reading {
    fn encode(&self, mut out: DescriptorEncoder) -> fmt::Result {
        let help = "Members of the consumer group. At 0, no consumer has joined it.";
        let mut family = out.encode_descriptor("group_members", help, None, MetricType::Gauge)?;
        for GroupLag { group, members, .. } in &self.0 {
            family.encode_family(&[("group", escape(group))])?.encode_gauge(members)?;
        }
        type Value = fn(&TopicLag) -> u64;
        let gauges: [(_, _, Value); 3] = [
            (
                "group_lag_records",
                "The group's lag in the topic, in offsets: the high watermark minus the committed \
                 offset, summed over partitions. If it keeps growing, the consumers cannot keep \
                 up.",
                |it| it.records,
            ),
            (
                "group_max_lag_records",
                "The group's greatest lag in any one partition of the topic, in offsets. If it is \
                 most of the total lag, one consumer is stuck or one partition is hot.",
                |it| it.worst_records,
            ),
            (
                "group_partitions_unmeasured",
                "Partitions of the topic that are left out of the group's lag because no leader \
                 reported their high watermark. Above 0, the true lag may be greater than shown.",
                |it| it.unmeasured.into(),
            ),
        ];
        for (name, help, value) in gauges {
            let mut family = out.encode_descriptor(name, help, None, MetricType::Gauge)?;
            for GroupLag { group, topics, .. } in &self.0 {
                for lag in topics {
                    let labels = [("group", escape(group)), ("topic", escape(&lag.topic))];
                    family.encode_family(&labels)?.encode_gauge(&value(lag))?;
                }
            }
        }
        Ok(())
    }
}
