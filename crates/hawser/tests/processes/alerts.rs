//! The shipped alert rules, as Prometheus itself evaluates them.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use anyhow::Result;
use serde_json::{Value, json};

/// A series, and its value in each minute, in the notation of `promtool test rules`.
type Series<'a> = (&'a str, &'a str);

const NODE_IS_READY: Series = ("hawser_ready{}", "1x60");
/// For each alert, what must set it off, and no other, within an hour.
const TROUBLES: &[(&str, &[Series])] = &[
    ("HawserClusterDown", &[("hawser_ready{}", "1x50 stale")]),
    ("HawserPartitionsOffline", &[("hawser_cluster_partitions_offline{}", "1x60")]),
    ("HawserPartitionsUnderMinIsr", &[("hawser_cluster_partitions_under_min_isr{}", "1x60")]),
    ("HawserNoActiveController", &[("hawser_active_controller{}", "0x60")]),
    ("HawserWrongClock", &[("hawser_cluster_wrong_clocks{}", "1x60")]),
    ("HawserClocksLeapt", &[("hawser_cluster_clock_leap_seconds{}", "-600x60")]),
    ("HawserNodeNotReady", &[("hawser_ready{}", "0x60")]),
    ("HawserTransactionsInDoubt", &[("hawser_cluster_transactions_in_doubt{}", "1x60")]),
    (
        "HawserPartitionsUnderReplicated",
        &[("hawser_cluster_partitions_under_replicated{}", "1x60")],
    ),
    ("HawserPartitionsPoorlySpread", &[("hawser_cluster_partitions_poorly_spread{}", "1x60")]),
    ("HawserBrokerDown", &[(r#"hawser_cluster_brokers{state="down"}"#, "1x60")]),
    ("HawserControllerMissing", &[("hawser_cluster_controllers_missing{}", "1x60")]),
    ("HawserDiskOffline", &[("hawser_disk_online{}", "0x60")]),
    ("HawserUploadsBehind", &[("hawser_tier_upload_overdue_seconds{}", "0+60x60")]),
    (
        "HawserTieredRecordsUnreadable",
        &[
            ("hawser_object_store_failures_total{}", "0+5x60"),
            ("hawser_object_store_requests_total{}", "0+10x60"),
        ],
    ),
    ("HawserTieredRecordsUnreadable", &[("hawser_object_store_corruptions_total{}", "0+1x60")]),
    ("HawserMirrorInTrouble", &[("hawser_mirror_troubles{}", "1x60")]),
    ("HawserMirrorBehind", &[("hawser_mirror_lag_seconds{}", "0+60x60")]),
    ("HawserDiskSlow", &[(r#"hawser_cluster_slow_disk_wait_seconds{broker="2"}"#, "0.3x60")]),
    ("HawserMoveStalled", &[("hawser_cluster_moves_stalled{}", "1x60")]),
    (
        "HawserDiskFilling",
        &[("hawser_disk_size_bytes{}", "1000x60"), ("hawser_disk_free_bytes{}", "200-1x60")],
    ),
    (
        "HawserCommitsSlow",
        &[
            (r#"hawser_commit_wait_seconds_bucket{le="0.25"}"#, "0x60"),
            (r#"hawser_commit_wait_seconds_bucket{le="1"}"#, "0+10x60"),
            (r#"hawser_commit_wait_seconds_bucket{le="+Inf"}"#, "0+10x60"),
        ],
    ),
    ("HawserBrokerSaturated", &[("hawser_broker_step_microseconds_total{}", "0+55000000x60")]),
    ("HawserCertificateExpiring", &[("hawser_certificate_expiry_timestamp_seconds{}", "86400x60")]),
    ("HawserTokenKeysUnavailable", &[("hawser_jwks_fetches_failed_total{}", "0+1x60")]),
    ("HawserConnectionsRefused", &[("hawser_client_connections_refused_total{}", "0+1x60")]),
    ("HawserGroupRebalancing", &[("hawser_group_rebalances_total{}", "0+1x60")]),
    ("HawserGroupFallingBehind", &[("hawser_group_lag_records{}", "200000+1000x60")]),
    (
        "HawserGroupLagUnknown",
        &[("hawser_group_partitions_unmeasured{}", "1x60"), ("hawser_group_members{}", "1x60")],
    ),
];

/// One test for `promtool`: after an hour of these series, exactly these alerts fire.
pub fn case(jobs: &[(&str, &[Series])], firing: &[&str]) -> Value {
    let series = jobs.iter().flat_map(|(job, series)| {
        let labelled = move |name: &str| name.replace('{', &format!(r#"{{job="{job}","#));
        series
            .iter()
            .map(move |(name, values)| json!({ "series": labelled(name), "values": values }))
    });
    let samples = firing
        .iter()
        .map(|name| json!({ "labels": format!(r#"{{alertname="{name}"}}"#), "value": 1 }));
    json!({
        "interval": "1m",
        "input_series": Vec::from_iter(series),
        "promql_expr_test": [{
            "expr": r#"count by (alertname) (ALERTS{alertstate="firing"})"#,
            "eval_time": "59m",
            "exp_samples": Vec::from_iter(samples),
        }],
    })
}

fn rules() -> std::path::PathBuf {
    hawser_stock::root().join("deploy/alerts.yml")
}

pub fn check(cases: Vec<Value>) -> Result<()> {
    hawser_stock::require("promtool", "prometheus")?;
    let file = tempfile::NamedTempFile::new()?;
    fs::write(&file, json!({ "rule_files": [rules()], "tests": cases }).to_string())?;
    hawser_harness::run(Command::new("promtool").args(["test", "rules"]).arg(file.path())).map(drop)
}

#[test]
fn every_alert_fires_for_its_trouble_and_none_for_a_sound_cluster() -> Result<()> {
    let text = fs::read_to_string(rules())?;
    let shipped = text.lines().filter_map(|line| line.trim().strip_prefix("- alert: "));
    assert_eq!(BTreeSet::from_iter(shipped), TROUBLES.iter().map(|it| it.0).collect());

    let sound: (_, &[_]) = ("depot", &[NODE_IS_READY]);
    let troubled =
        TROUBLES.iter().map(|&(alert, series)| case(&[sound, ("billing", series)], &[alert]));
    check(troubled.chain([case(&[sound], &[])]).collect())
}

#[test]
fn a_cluster_that_is_wholly_down_pages_even_if_no_node_was_ever_scraped() -> Result<()> {
    let died: (_, &[_]) = ("billing", &[("hawser_ready{}", "1x50 stale")]);
    check(vec![case(&[died], &["HawserClusterDown"]), case(&[], &["HawserClusterDown"])])
}
