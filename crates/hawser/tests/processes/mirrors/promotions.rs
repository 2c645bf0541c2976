//! What a promotion says is missing.

use anyhow::Result;
use hawser_harness::{Cluster, wait_until};

use super::{catch_up, pair, write};
use crate::client;
use crate::shell::{command, say};

/// Waits until the cluster's status and its metrics say that the mirror is in trouble.
fn expect_trouble(copy: &Cluster, words: &str) -> Result<()> {
    wait_until(words, || {
        let output = command(copy, "status").output();
        output.is_ok_and(|it| {
            it.status.code() == Some(2) && String::from_utf8_lossy(&it.stdout).contains(words)
        })
    })?;
    let sum = |name| copy.node(1).metrics().ok()?.sum(name);
    wait_until("the metrics", || {
        sum("hawser_mirror_troubles") > Some(0.0)
            && sum("hawser_mirror_lag_records").is_some_and(f64::is_nan)
    })
}

#[test]
fn a_forced_promotion_names_the_offsets_that_a_live_source_has_and_does_so_again() -> Result<()> {
    let (source, copy) = pair()?;
    client::leave_a_transaction_open(source.bootstrap(), "undecided")?;
    catch_up(&copy).and_then(|()| say(&copy, "mirror pause old"))?;
    write(&source, 11..15)?;

    let said = say(&copy, "mirror promote old --force")?;

    assert!(said.contains("scans: the source's offsets 11 to 15 of partition 0"), "{said}");
    for words in ["mirror promote old --force", "mirror status old"] {
        let said = say(&copy, words)?;
        assert!(said.contains("11 to 15") && said.contains("from offset 10 on"), "{said}");
    }
    assert!(say(&copy, "mirror promote old").is_err());
    copy.finish().and(source.finish())
}

#[test]
fn topics_that_are_not_copied_degrade_the_status_and_are_named_once_the_source_is_lost()
-> Result<()> {
    let (source, copy) = pair()?;
    say(&copy, "topic create orders --partitions 1")?;
    for words in ["topic create orders", "topic delete scans", "topic create scans"] {
        say(&source, words)?;
    }
    expect_trouble(&copy, "2 of its topics are not being copied")?;

    source.kill(1)?;
    expect_trouble(&copy, "it has trouble reaching the source")?;
    say(&copy, "status --wait 60s")?;

    let said = say(&copy, "mirror promote old --force")?;
    for words in ["scans, perhaps as a whole: stopped", "orders, perhaps as a whole: not copied"] {
        assert!(said.contains(words), "{said}");
    }
    say(&copy, "status")?;
    copy.finish()
}

#[test]
fn a_halted_partition_degrades_the_status() -> Result<()> {
    let (source, copy) = pair()?;
    say(&copy, "mirror pause old").and_then(|_| write(&source, 10..20))?;
    assert_eq!(super::delete_before(&source, 15)?, None);

    say(&copy, "mirror resume old")?;

    expect_trouble(&copy, "1 of its partitions have halted")?;
    copy.finish().and(source.finish())
}
