//! Kafka compacts later than Hawser would, and drops records that Hawser keeps.

use anyhow::{Result, ensure};
use hawser_clients::*;
use hawser_harness::run;

use super::{QUICK, mirror, records};

const COMPACTED: &str = "cleanup.policy=compact,segment.ms=100,min.cleanable.dirty.ratio=0";

fn configure(cluster: &Subject, topic: &str, configs: &str) -> Result<()> {
    let mut java = tool("org.apache.kafka.tools.ConfigCommand")?;
    java.args(["--bootstrap-server", &cluster.bootstrap(), "--alter", "--topic", topic]);
    run(java.args(["--add-config", configs])).map(drop)
}

fn write(cluster: &Subject, topic: &str, lines: &str) -> Result<()> {
    let mut kcat = hawser_stock::kcat()?;
    Program::run(kcat.args(["-P", "-b", &cluster.bootstrap(), "-t", topic, "-K="]), lines).map(drop)
}

/// Writes to `written` until `read` has no record whose value is `old`.
fn write_until_compacted(written: &Subject, read: &Subject, topic: &str) -> Result<()> {
    retry(|| {
        write(written, topic, "a=new\n")?;
        ensure!(!records(read, topic)?.iter().any(|it| it.ends_with("old")), "it is not compacted");
        Ok(())
    })
}

#[test]
fn a_copy_is_not_compacted_before_its_source_is() -> Result<()> {
    let old = Subject::kafka_with(1, &["log.cleaner.backoff.ms=3600000"])?;
    let new = Subject::hawser(1)?;
    for (cluster, topic) in [(&old, "scans"), (&new, "own")] {
        cluster
            .admin()
            .create_topic(topic, 1)
            .and_then(|()| configure(cluster, topic, COMPACTED))?;
    }
    write(&old, "scans", &"a=old\n".repeat(10))?;
    mirror(&new, &format!("create old --from {}", old.bootstrap()))?;
    mirror(&new, "status old --wait 3m")?;

    // By then the copy has had its turn.
    for _ in 0..2 {
        write(&new, "own", "a=old\n").and_then(|()| write_until_compacted(&new, &new, "own"))?;
    }
    configure(&old, "scans", "cleanup.policy=delete")?;
    mirror(&new, "promote old --wait 3m")?;

    assert_eq!(records(&new, "scans")?, records(&old, "scans")?);
    new.finish()
}

#[test]
fn a_copy_is_compacted_after_its_source_and_goes_on_though_kafka_drops_keyless_records()
-> Result<()> {
    let (old, new) = (Subject::kafka_with(1, &QUICK)?, Subject::hawser(1)?);
    old.admin().create_topic("scans", 1)?;
    write(&old, "scans", "keyless\na=old\n")?;
    mirror(&new, &format!("create old --from {}", old.bootstrap()))?;
    mirror(&new, "status old --wait 3m")?;

    configure(&old, "scans", COMPACTED)?;
    write_until_compacted(&old, &new, "scans")?;
    write_until_compacted(&old, &old, "scans")?;

    run(std::process::Command::new(hawser_harness::binary()?).args([
        "verify",
        "-b",
        &new.bootstrap(),
    ]))?;
    mirror(&new, "promote old --wait 3m")?;
    new.finish()
}
