//! How far this broker's share of each mirror is behind its source.

use std::fmt;

use hawser_mirror::progress::Lags;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;

type Series = (&'static str, &'static str, fn(&Lags) -> f64);

const SERIES: [Series; 6] = [
    (
        "mirror_troubles",
        "Kinds of trouble that keep the mirror from copying, such as a source that does not answer, a halted \
         partition or a topic that is not copied. After the promotion, writes at the source. Every broker gives the same. `hawser mirror status` says more.",
        |it| it.complaints as f64,
    ),
    (
        "mirror_lag_records",
        "Offsets that the source had at its last answer and the copy lacks, summed over the partitions \
         that this broker leads. A forced promotion would lose them. It is NaN in place of 0 while some lag is unknown.",
        |it| {
            if it.records == 0 && it.unmeasured + it.complaints > 0 {
                f64::NAN
            } else {
                it.records as f64
            }
        },
    ),
    (
        "mirror_lag_seconds",
        "The longest that a partition of this broker has gone without having all that the source had. \
         It is under 1 while the mirror keeps up, and grows while the source is out of reach.",
        |it| it.seconds,
    ),
    (
        "mirror_partitions_unmeasured",
        "Partitions of this broker about which the source has not answered lately, so that their lag is \
         unknown. If it stays above 0, `hawser mirror status` says why.",
        |it| it.unmeasured as f64,
    ),
    (
        "mirror_partitions_uncompared",
        "Partitions of this broker that are being compared with the source, as after a pause, a new \
         leader or a broken link. Only a forced promotion is possible until it is 0.",
        |it| it.uncompared as f64,
    ),
    (
        "mirror_partitions_halted",
        "Partitions of this broker that have stopped copying until an operator acts, for example because \
         the source was truncated. `hawser mirror status` says why.",
        |it| it.halted as f64,
    ),
];

#[derive(Debug)]
pub struct Reading(pub Vec<(String, Lags)>);

impl Collector for Reading {
    fn encode(&self, mut out: DescriptorEncoder) -> fmt::Result {
        for (name, help, value) in SERIES.iter().filter(|_| !self.0.is_empty()) {
            let mut series = out.encode_descriptor(name, help, None, MetricType::Gauge)?;
            for (mirror, lags) in &self.0 {
                series.encode_family(&[("mirror", mirror.as_str())])?.encode_gauge(&value(lags))?;
            }
        }
        Ok(())
    }
}
