//! Kafka's tools for share groups. With `AGAINST=kafka` the same texts are expected of Kafka.

use anyhow::{Result, ensure};
use hawser_clients::*;

use super::{GROUP_RESOURCE, configure, progress};

/// Runs a line that begins with a tool's class, and returns its output with single spaces.
fn run(cluster: &Subject, line: &str, input: &str) -> Result<String> {
    let mut words = line.split_whitespace();
    let mut command =
        tool(&format!("org.apache.kafka.tools.{}", words.next().unwrap_or_default()))?;
    let output = Program::run(
        command.args(["--bootstrap-server", &cluster.bootstrap()]).args(words),
        input,
    )?;
    Ok(output.split_whitespace().collect::<Vec<_>>().join(" "))
}

#[test]
fn a_group_is_read_described_reset_and_deleted() -> Result<()> {
    let cluster = Subject::start_with_share_groups(3)?;
    let admin = cluster.admin();
    configure(
        &admin,
        (GROUP_RESOURCE, "depot"),
        &[("share.auto.offset.reset", "by_duration:PT1H")],
    )?;
    admin.create_topic("jobs", 1)?;
    let expect = |line: &str, wanted: &str| {
        let output = run(&cluster, line, "")?;
        ensure!(output.contains(wanted), "`{line}` printed `{output}`, without `{wanted}`");
        Ok(())
    };
    let groups = |options: &str, wanted: &str| {
        expect(&format!("consumer.group.ShareGroupCommand {options}"), wanted)
    };
    let consume = |count: usize, wanted: &str| {
        expect(
            &format!(
                "consumer.ConsoleShareConsumer --topic jobs --group depot --max-messages {count}"
            ),
            wanted,
        )
    };
    run(&cluster, "ConsoleProducer --topic jobs", "a\nb\nc\nd\ne\n")?;
    consume(5, "a b c d e")?;
    run(&cluster, "ConsoleProducer --topic jobs", "f\ng\n")?;
    retry(|| groups("--list --state", "GROUP STATE depot Empty"))?;
    groups("--describe --group depot", "LAG depot jobs 0 ")?;
    let (start, lag) = progress(&admin, "depot")?[0];
    // The start that Kafka has stored can trail.
    ensure!(lag == 2 && (start == 5 || matches!(cluster, Subject::Kafka(..))), "{start}, {lag}");

    let reset = "--reset-offsets --group depot --topic jobs";
    groups(&format!("{reset} --to-latest --dry-run"), "NEW-OFFSET depot jobs 0 7")?;
    groups(&format!("{reset} --to-earliest --execute"), "NEW-OFFSET depot jobs 0 0")?;
    groups("--describe --group depot", "START-OFFSET LAG depot jobs 0 0 7")?;
    consume(7, "a b c d e f g")?;
    groups("--reset-offsets --group unborn --topic jobs --to-latest --execute", "unborn jobs 0 7")?;
    groups("--describe --group unborn", "START-OFFSET LAG unborn jobs 0 7 0")?;

    retry(|| {
        groups("--delete-offsets --group depot --topic jobs", "TOPIC STATUS jobs Successful")
    })?;
    ensure!(progress(&admin, "depot")?.is_empty());
    consume(7, "a b c d e f g")?;
    retry(|| groups("--delete --group depot", "('depot') was successful"))?;
    ensure!(run(&cluster, "consumer.group.ShareGroupCommand --list", "")? == "unborn");
    consume(7, "a b c d e f g")?;
    cluster.finish()
}
