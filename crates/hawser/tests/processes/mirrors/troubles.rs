//! Each kind of trouble degrades the status, shows in the console, and fires an alert.

use anyhow::Result;
use hawser_harness::{Cluster, wait_until};

use super::{catch_up, pair, write};
use crate::browser::Browser;
use crate::shell::{command, say};
use crate::{alerts, one_broker};

/// Waits until the status and the console have these words, and has Prometheus judge the metrics of that moment.
pub fn expect_trouble(copy: &Cluster, words: &str) -> Result<()> {
    wait_until(words, || {
        let output = command(copy, "status").output();
        output.is_ok_and(|it| {
            it.status.code() == Some(2) && String::from_utf8_lossy(&it.stdout).contains(words)
        })
    })?;
    let broker = copy.brokers().find(|it| copy.is_running(it.id)).expect("one has answered");
    let sum = |name| broker.metrics().ok()?.sum(name);
    wait_until("the metrics", || {
        sum("hawser_mirror_troubles") > Some(0.0)
            && sum("hawser_mirror_lag_records").is_some_and(f64::is_nan)
    })?;
    let troubles = format!("{}x60", sum("hawser_mirror_troubles").unwrap_or_default());
    let series = [("hawser_ready{}", "1x60"), ("hawser_mirror_troubles{}", &troubles)];
    alerts::check(vec![alerts::case(&[("copy", &series)], &["HawserMirrorInTrouble"])])?;

    let mut browser = Browser::start()?;
    browser.resize(1280)?;
    browser.open(&format!("http://{}/#/mirrors", broker.http))?;
    browser.expect("[data-card=mirrors] tbody", &[words, "unknown"])?;
    assert_eq!(browser.overflow("[data-card=mirrors] .scroll")?, 0, "the lag is off the screen");
    browser.open(&format!("http://{}/#/", broker.http))?;
    browser.expect("body", &["1 mirror in trouble"])
}

#[test]
fn a_deleted_topic_and_a_refused_config_are_troubles_until_they_are_mended() -> Result<()> {
    let (source, copy) = pair()?;
    say(&source, "topic create bills --partitions 1").and_then(|_| catch_up(&copy))?;
    say(&copy, "config set controller.max_config_bytes=1")?;

    say(&source, "topic settings scans --set retention.bytes=123456789")?;
    say(&source, "topic delete bills")?;

    expect_trouble(&copy, "2 of its topics are not being copied")?;
    say(&copy, "config unset controller.max_config_bytes").and(say(&copy, "topic delete bills"))?;
    wait_until("its health", || say(&copy, "status").is_ok())?;
    write(&source, 10..20).and_then(|()| catch_up(&copy))?;
    copy.finish().and(source.finish())
}

#[test]
fn a_pattern_that_matches_no_topic_is_a_trouble() -> Result<()> {
    let (source, copy) = (one_broker().start()?, one_broker().start()?);

    say(&copy, &format!("mirror create old --from {}", source.bootstrap()))?;

    expect_trouble(&copy, "it has trouble following the source's topics")?;
    copy.finish().and(source.finish())
}

/// Waits until the events, and the page of the topic `scans`, have these words.
fn expect_of_scans(copy: &Cluster, words: &str) -> Result<()> {
    let mut browser = Browser::start()?;
    browser.open(&format!("http://{}/#/topic/1", copy.node(1).http))?;
    browser.expect(".verdict.bad", &["scans", words])?;
    browser.open(&format!("http://{}/#/events", copy.node(1).http))?;
    browser.expect("body", &["Mirror old has trouble with 1 of its topics: scans", words])
}

#[test]
fn a_topic_that_the_source_has_re_created_is_named_with_the_reason() -> Result<()> {
    const WORDS: &str = "stopped, because the source has deleted and re-created this topic";
    let (source, copy) = pair()?;

    say(&source, "topic delete scans").and_then(|_| say(&source, "topic create scans"))?;

    expect_trouble(&copy, &format!("scans: {WORDS}"))?;
    expect_of_scans(&copy, WORDS)?;
    copy.finish().and(source.finish())
}

#[test]
fn a_write_at_the_source_after_the_promotion_is_a_trouble_until_the_mirror_is_deleted() -> Result<()>
{
    const WORDS: &str = "the source has taken writes since the promotion, as at offset 10";
    let (source, mut copy) = pair()?;
    say(&copy, "mirror promote old").and_then(|_| write(&copy, 10..20))?;
    say(&copy, "status").and_then(|_| say(&copy, "mirror status old"))?;

    write(&source, 100..101)?;

    expect_trouble(&copy, &format!("scans: {WORDS}"))?;
    expect_of_scans(&copy, WORDS)?;
    source.down().and_then(|()| copy.down()).and_then(|()| copy.up())?;
    super::expect_status(&copy, WORDS)?;
    say(&copy, "mirror delete old")?;
    wait_until("its health", || say(&copy, "status").is_ok())?;
    copy.finish().and(source.finish())
}

#[test]
fn after_a_failover_only_new_writes_at_the_source_are_a_trouble_until_the_reversal() -> Result<()> {
    let (source, copy) = pair()?;
    say(&copy, "mirror pause old").and_then(|_| write(&source, 10..15))?;
    say(&copy, "mirror promote old --force")?;

    let status = || {
        command(&copy, "mirror status old")
            .output()
            .map(|it| String::from_utf8_lossy(&it.stdout).into_owned())
    };
    wait_until("the write to be noticed", || {
        write(&source, 0..1).is_ok() && status().is_ok_and(|it| it.contains("since the promotion"))
    })?;

    assert!(!status()?.contains("as at offset 10 "));
    let reverse = format!("mirror reverse back --from {}", copy.bootstrap());
    for option in ["--plan", "--accept-loss"] {
        say(&source, &format!("{reverse} {option}"))?;
    }
    wait_until("its health", || say(&copy, "status").is_ok())?;
    copy.finish().and(source.finish())
}
