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
    browser.open(&format!("http://{}/#/mirrors", broker.http))?;
    browser.expect("[data-card=mirrors] tbody", &[words, "unknown"])?;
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
