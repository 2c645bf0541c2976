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
        let mut family =
            out.encode_descriptor("group_members", "Members.", None, MetricType::Gauge)?;
        for GroupLag { group, members, .. } in &self.0 {
            family.encode_family(&[("group", escape(group))])?.encode_gauge(members)?;
        }
        type Figure = fn(&TopicLag) -> u64;
        let gauges: [(_, _, Figure); 3] = [
            ("group_lag_records", "Committed, and beyond the group's offsets.", |it| it.records),
            ("group_max_lag_records", "In the partition furthest behind.", |it| it.worst_records),
            ("group_partitions_unmeasured", "Left out of the lag, for want of a leader.", |it| {
                it.unmeasured.into()
            }),
        ];
        for (name, help, figure) in gauges {
            let mut family = out.encode_descriptor(name, help, None, MetricType::Gauge)?;
            for GroupLag { group, topics, .. } in &self.0 {
                for lag in topics {
                    let labels = [("group", escape(group)), ("topic", escape(&lag.topic))];
                    family.encode_family(&labels)?.encode_gauge(&figure(lag))?;
                }
            }
        }
        Ok(())
    }
}
