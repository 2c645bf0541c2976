//! The consumer groups that this broker coordinates, as metrics. There is no series for each
//! partition, since a large cluster would have millions.
//!
//! Clients choose the groups' ids and their number, so a long id is shortened, and the groups with the
//! most series are left out once the text would grow too large.

use std::fmt;

use hawser_model::hash_of;
use hawser_protocol::peer::status_query::{GroupLag, TopicLag};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;

use super::escape;

/// About 60,000 groups with two topics each.
const MOST_TEXT_BYTES: usize = 80 << 20;
/// The size of a series without its labels' values.
const SERIES_BYTES: usize = 64;
const SERIES_PER_TOPIC: usize = 5;
const MOST_ID_BYTES: usize = 255;

#[derive(Debug)]
pub struct Reading {
    /// Each with its label in place of its id.
    groups: Vec<GroupLag>,
    left_out: usize,
}

impl Reading {
    pub fn of(mut groups: Vec<GroupLag>) -> Self {
        groups.iter_mut().for_each(|it| it.group = label(&it.group));
        groups.sort_by_cached_key(text_bytes);
        let (count, mut bytes) = (groups.len(), 0);
        groups.retain(|group| {
            bytes += text_bytes(group);
            bytes <= MOST_TEXT_BYTES
        });
        Self { left_out: count - groups.len(), groups }
    }
}

/// A long id is cut, and ends in a hash of the whole so that it stays distinct.
fn label(id: &str) -> String {
    if id.len() <= MOST_ID_BYTES {
        return escape(id);
    }
    let hash = hash_of(id);
    format!("{}...{hash:016x}", escape(&id[..id.floor_char_boundary(MOST_ID_BYTES)]))
}

fn text_bytes(GroupLag { group, topics, rebalances, .. }: &GroupLag) -> usize {
    let series = SERIES_BYTES + group.len();
    series * (1 + rebalances.len())
        + topics
            .iter()
            .map(|it| {
                (SERIES_PER_TOPIC + 2 * it.deliveries.iter().len()) * (series + it.topic.len())
            })
            .sum::<usize>()
}

impl Collector for Reading {
    fn encode(&self, mut out: DescriptorEncoder) -> fmt::Result {
        let help = "Consumer groups that have no series here, because this broker coordinates too many. \
                    Above 0, their lag is not watched.";
        out.encode_descriptor("groups_left_out", help, None, MetricType::Gauge)?
            .encode_gauge(&(self.left_out as u64))?;
        let help = "Members of the consumer group. At 0, no consumer has joined it.";
        let mut family = out.encode_descriptor("group_members", help, None, MetricType::Gauge)?;
        for GroupLag { group, members, .. } in &self.groups {
            family.encode_family(&[("group", group.as_str())])?.encode_gauge(members)?;
        }
        let help = "Rebalances of the group since this broker became its coordinator, by what set them \
                    off. If it keeps rising, consumers spend their time rebalancing, and this broker's \
                    log names the members.";
        let mut family =
            out.encode_descriptor("group_rebalances", help, None, MetricType::Counter)?;
        for GroupLag { group, rebalances, .. } in &self.groups {
            for (reason, count) in rebalances {
                let labels = [("group", group.as_str()), ("reason", reason)];
                family.encode_family(&labels)?.encode_counter::<NoLabelSet, _, u64>(count, None)?;
            }
        }
        type Value = fn(&TopicLag) -> Option<u64>;
        let gauges: [(_, _, Value); 7] = [
            (
                "group_lag_records",
                "The group's lag in the topic, in offsets: the high watermark minus the committed \
                 offset, summed over partitions. If it keeps growing, the consumers cannot keep \
                 up.",
                |it| (it.unmeasured < it.partitions).then_some(it.records),
            ),
            (
                "group_max_lag_records",
                "The group's greatest lag in any one partition of the topic, in offsets. If it is \
                 most of the total lag, one consumer is stuck or one partition is hot.",
                |it| (it.unmeasured < it.partitions).then_some(it.worst_records),
            ),
            (
                "group_lag_seconds",
                "How long ago the oldest record of the topic that the group has not read was appended. \
                 If it grows by a second each second, a consumer is stuck.",
                |it| it.lag_ms.map(|ms| ms / 1000),
            ),
            (
                "group_open_transaction_seconds",
                "The age of the oldest transaction that is open ahead of the group in the topic. If it \
                 is near the lag in seconds, read_committed consumers are waiting for that transaction.",
                |it| it.open_transaction_ms.map(|ms| ms / 1000),
            ),
            (
                "group_records_in_flight",
                "Records of the topic that the members of a share group hold. If it stays at the \
                 group's limit on locks while the lag grows, that limit holds the group back.",
                |it| Some(it.deliveries.as_ref()?.in_flight),
            ),
            (
                "group_dead_letters_waiting",
                "Records of the topic that a share group has given up, and whose dead letters have yet \
                 to be written. If it stays above 0, `hawser status` says why.",
                |it| Some(it.deliveries.as_ref()?.waiting_letters),
            ),
            (
                "group_partitions_unmeasured",
                "Partitions of the topic that are left out of the group's lag because it has committed no offset there, \
                 or no leader reported their high watermark. Above 0, the true lag may be greater than shown.",
                |it| Some(it.unmeasured.into()),
            ),
        ];
        for (name, help, value) in gauges {
            let mut family = out.encode_descriptor(name, help, None, MetricType::Gauge)?;
            for GroupLag { group, topics, .. } in &self.groups {
                for lag in topics {
                    let Some(value) = value(lag) else { continue };
                    let labels = [("group", group.clone()), ("topic", escape(&lag.topic))];
                    family.encode_family(&labels)?.encode_gauge(&value)?;
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use prometheus_client::registry::Registry;

    use super::*;

    fn scrape(ids: impl Iterator<Item = String>) -> String {
        let lag = TopicLag { topic: "scans".into(), partitions: 1, ..TopicLag::default() };
        let group = |group| GroupLag { group, topics: vec![lag.clone()], ..GroupLag::default() };
        let (mut registry, mut text) = (Registry::default(), String::new());
        registry.register_collector(Box::new(Reading::of(ids.map(group).collect())));
        prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
        text
    }

    #[test]
    fn long_ids_are_shortened_and_stay_distinct() {
        let text = scrape(["a", "b"].into_iter().map(|end| "\u{1}".repeat(32_000) + end));
        let members = Vec::from_iter(text.lines().filter(|it| it.starts_with("group_members{")));
        assert!(text.len() < 20_000 && members.len() == 2 && members[0] != members[1]);
    }

    #[test]
    fn a_flood_of_groups_neither_swells_a_scrape_nor_hides_an_ordinary_group() {
        let flood = (0..10_000).map(|it| format!("{it}{}", "\u{1}".repeat(250)));
        let text = scrape(flood.chain(["billing".into()]));
        assert!(text.len() < MOST_TEXT_BYTES && text.contains(r#"{group="billing"}"#));
        assert!(!text.contains("groups_left_out 0"));
    }
}
