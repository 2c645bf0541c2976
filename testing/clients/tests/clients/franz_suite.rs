//! franz-go's own tests, unmodified. Those of features that we do not advertise skip themselves.

use anyhow::Result;
use hawser_clients::*;

/// A tenth of its default, for the sake of small machines. `KGO_TEST_RECORDS` overrides it.
const RECORDS: &str = "50000";

/// It stops reading once it has seen two topics, and forgets that `__consumer_offsets` may be one
/// of them. It fails against Kafka too.
const RACY: &str = "Test848RegexBrokerResolves";

/// It uses no broker. If the collector runs, it closes a decoder that the test is using, which
/// hangs.
const HANGS: &str = "TestDecompressPools";

/// These get a cluster of their own.
const SHARE: &str = "Share";

#[test]
fn passes() -> Result<()> {
    let mut suite = hawser_stock::franz_suite()?;
    let cluster = Subject::start(3)?;
    let records = std::env::var("KGO_TEST_RECORDS").unwrap_or(RECORDS.into());
    suite.env("KGO_SEEDS", cluster.bootstrap()).env("KGO_TEST_RECORDS", records);
    hawser_harness::run(
        suite.args([&format!("-test.skip={RACY}|{HANGS}|{SHARE}"), "-test.timeout=20m"]),
    )?;
    cluster.finish()
}

#[test]
fn its_share_groups_pass() -> Result<()> {
    let mut suite = hawser_stock::franz_suite()?;
    let cluster = Subject::start_with_share_groups(3)?;
    let records = std::env::var("KGO_TEST_RECORDS").unwrap_or(RECORDS.into());
    suite.env("KGO_SEEDS", cluster.bootstrap()).env("KGO_TEST_RECORDS", records);
    let report = hawser_harness::run(suite.args([
        &format!("-test.run={SHARE}"),
        "-test.v",
        "-test.timeout=10m",
    ]))?;
    assert!(report.contains("--- PASS: TestShareGroupETL"), "{report}");
    cluster.finish()
}
